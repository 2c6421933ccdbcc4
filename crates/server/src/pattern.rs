//! The glob patterns of `PSUBSCRIBE` and `CONFIG GET`.

/// Returns whether `pattern` matches `text`. A malformed pattern matches nothing.
pub fn matches_pattern(pattern: &[u8], text: &str) -> bool {
    glob::Pattern::new(&String::from_utf8_lossy(pattern)).is_ok_and(|glob| glob.matches(text))
}
