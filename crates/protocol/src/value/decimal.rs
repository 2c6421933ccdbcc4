//! The text of a `DECIMAL`, which is stored as its value times 10 to the power of its scale.

use std::iter::repeat_n;

use super::{ValueError, ValueText};

/// Accepts a sign, digits and a decimal point. Digits beyond `scale` must be zeros.
pub(super) fn parse_decimal(text: &[u8], scale: u8) -> Result<i64, ValueError> {
    let (sign, digits) = match text {
        [b'-', digits @ ..] => (-1, digits),
        [b'+', digits @ ..] | digits => (1, digits),
    };
    let mut parts = digits.splitn(2, |&byte| byte == b'.');
    let [whole, fraction] = [parts.next(), parts.next()].map(Option::unwrap_or_default);
    if whole.len() + fraction.len() == 0 || !whole.iter().chain(fraction).all(u8::is_ascii_digit) {
        return Err(ValueError::NotDecimal);
    }
    let (fraction, excess) = fraction.split_at(fraction.len().min(scale.into()));
    if excess.iter().any(|&digit| digit != b'0') {
        return Err(ValueError::Inexact(scale));
    }
    let padding = repeat_n(&b'0', usize::from(scale) - fraction.len());
    (whole.iter().chain(fraction).chain(padding))
        .try_fold(0_i64, |units, digit| {
            (units.checked_mul(10)?).checked_add(sign * i64::from(digit - b'0'))
        })
        .ok_or(ValueError::OutOfRange)
}

/// Writes exactly `scale` digits after the decimal point.
pub(super) fn format_decimal(units: i64, scale: u8) -> ValueText {
    let mut buffer = itoa::Buffer::new();
    let (digits, scale) = (
        buffer.format(units.unsigned_abs()).as_bytes(),
        usize::from(scale),
    );
    let mut text = ValueText::from_slice(if units < 0 { b"-" } else { b"" });
    text.extend(repeat_n(b'0', (scale + 1).saturating_sub(digits.len())));
    text.extend_from_slice(digits);
    if scale > 0 {
        text.insert(text.len() - scale, b'.');
    }
    text
}
