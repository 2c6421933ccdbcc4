//! Order-preserving abbreviation of keys.

/// Returns the 8 bytes of `key` after `prefix_length`, padded with zeros, as a big-endian integer.
///
/// Among keys that share the prefix, a lower head implies a lower key. Equal heads imply nothing.
#[inline]
pub(crate) fn get_head(key: &[u8], prefix_length: usize) -> u64 {
    let suffix = &key[prefix_length..];
    if let Some(head) = suffix.first_chunk() {
        return u64::from_be_bytes(*head);
    }
    let padding_bits = 8 * (8 - suffix.len() as u32);
    let unpadded = match key.last_chunk() {
        Some(last_bytes) => u64::from_be_bytes(*last_bytes),
        None => suffix
            .iter()
            .fold(0, |head, &byte| head << 8 | u64::from(byte)),
    };
    unpadded.unbounded_shl(padding_bits)
}

pub(crate) fn get_common_prefix_length(left: &[u8], right: &[u8]) -> usize {
    left.iter()
        .zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn head_is_the_zero_padded_suffix_for_every_length_and_prefix() {
        let bytes: Vec<u8> = (0xe0..0xf4).collect();
        for length in 0..=bytes.len() {
            for prefix_length in 0..=length {
                let padded = [&bytes[prefix_length..length], &[0; 8]].concat();
                let head = get_head(&bytes[..length], prefix_length);
                assert_eq!(head.to_be_bytes(), padded[..8], "{prefix_length}..{length}");
            }
        }
    }
}
