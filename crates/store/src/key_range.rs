//! Half-open ranges of keys.

/// The keys with `lower <= key < upper`. An `upper` of `None` is unbounded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyRange<'a> {
    pub lower: &'a [u8],
    pub upper: Option<&'a [u8]>,
}

impl KeyRange<'_> {
    pub const ALL: KeyRange<'static> = KeyRange {
        lower: &[],
        upper: None,
    };

    pub fn is_empty(&self) -> bool {
        !self.ends_after(self.lower)
    }

    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.upper.is_none_or(|upper| key < upper)
    }
}
