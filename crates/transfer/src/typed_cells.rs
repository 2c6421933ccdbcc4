//! Reads the values that are stored as integers, in the forms in which other programs write them.

use std::borrow::Cow;

use anyhow::{Result, bail, ensure};
use waybill_protocol::{ColumnType, Value, ValueError};

use crate::notation::{parse_integer, quote_excerpt};

/// Returns the stored form of `text`. `column_type` is not `TEXT` or `BYTES`.
#[inline]
pub fn parse_typed_cell(column_type: ColumnType, text: &str) -> Result<i64> {
    parse_usual_form(column_type, text)
        .or_else(|error| parse_other_number(column_type, text.trim())?.ok_or(error))
}

/// Reads a number with a typographic minus sign, or with an exponent if its digits reach the column's
/// scale, so that none can have been rounded away. Returns `None` for any other text.
#[cold]
fn parse_other_number(column_type: ColumnType, text: &str) -> Result<Option<i64>> {
    let scale = match column_type {
        ColumnType::Int => 0,
        ColumnType::Decimal { scale } => scale,
        _ => return Ok(None),
    };
    let is_in_parentheses = text.starts_with('(') && text.ends_with(')');
    ensure!(
        !(is_in_parentheses || text.ends_with('-')) || !text.contains(char::is_numeric),
        "a negative number needs a leading minus sign, got {}",
        quote_excerpt(text)
    );
    if let Some(magnitude) = text.strip_prefix('\u{2212}') {
        return parse_typed_cell(column_type, &format!("-{magnitude}")).map(Some);
    }
    let parse_scientific = || {
        let (mantissa, exponent) = text.split_once(['e', 'E'])?;
        let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
        let digits: i128 = format!("{whole}{fraction}").parse().ok()?;
        let last_power = i64::from(exponent.parse::<i16>().ok()?) - fraction.len() as i64;
        let divisor = 10_i128.checked_pow((-last_power - i64::from(scale)).try_into().ok()?)?;
        let is_valid = digits % divisor == 0 && whole.ends_with(|last: char| last.is_ascii_digit());
        is_valid.then(|| (digits / divisor).try_into().ok())?
    };
    Ok(parse_scientific())
}

fn parse_usual_form(column_type: ColumnType, text: &str) -> Result<i64> {
    let trimmed = text.trim();
    let normalized = match column_type {
        ColumnType::Bool => normalize_bool(trimmed).into(),
        ColumnType::Timestamp => normalize_offset(trimmed),
        ColumnType::Decimal { scale } => normalize_decimal(trimmed, scale)?,
        ColumnType::Int | ColumnType::Text | ColumnType::Bytes => return parse_integer(text),
    };
    match column_type.parse_value(normalized.as_bytes()) {
        Ok(Value::Integer(integer)) => Ok(integer),
        Ok(Value::Bytes(_)) => unreachable!("{column_type} is stored as an integer"),
        Err(error) => {
            let hint = match error {
                ValueError::NotBool => "; --null names a value that means null",
                _ if !text.contains(char::is_numeric) => "; --null names a value that means null",
                _ => "",
            };
            bail!(
                "the column has type {column_type}, and {} {error}{hint}",
                quote_excerpt(text)
            )
        }
    }
}

/// PostgreSQL writes `t` and `f`, and a column of 1, 0 and nulls can become `1.0` and `0.0`.
fn normalize_bool(text: &str) -> &str {
    let is_among = |words: [&str; 4]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
    match text {
        _ if is_among(["t", "y", "yes", "1.0"]) => "true",
        _ if is_among(["f", "n", "no", "0.0"]) => "false",
        _ => text,
    }
}

/// Converts the offsets `+01`, `+0100` and ` UTC`, also after a space, to those of RFC 3339.
fn normalize_offset(text: &str) -> Cow<'_, str> {
    const DATE_AND_TIME_LENGTH: usize = "2027-03-01T14:00:00".len();
    if let Some(time) = text.strip_suffix(" UTC") {
        return format!("{time}Z").into();
    }
    let Some(sign_index) = (text.rfind(['+', '-'])).filter(|&index| index >= DATE_AND_TIME_LENGTH)
    else {
        return text.into();
    };
    let (time, offset) = text.split_at(sign_index);
    match offset.split_at_checked("+01".len()) {
        Some((hours, "")) => format!("{}{hours}:00", time.trim_end()).into(),
        Some((hours, minutes)) if !minutes.starts_with(':') || time.ends_with(' ') => format!(
            "{}{hours}:{}",
            time.trim_end(),
            minutes.strip_prefix(':').unwrap_or(minutes)
        )
        .into(),
        _ => text.into(),
    }
}

/// Accepts a decimal comma, and refuses what could be a group of thousands.
fn normalize_decimal(text: &str, scale: u8) -> Result<Cow<'_, str>> {
    let Some((whole, fraction)) = text.split_once(['.', ',']) else {
        return Ok(text.into());
    };
    let has_comma = text[whole.len()..].starts_with(',');
    let may_be_grouped = fraction.len() == 3
        && matches!(whole.trim_start_matches(['+', '-']).as_bytes(), [b'1'..=b'9', rest @ ..] if rest.len() < 3);
    ensure!(
        !may_be_grouped || (!has_comma && scale >= 3),
        "the column has type DECIMAL({scale}), and the three digits after the separator of {} may be a \
         group of thousands; write it without digit grouping, with a point and at most {scale} digits after it",
        quote_excerpt(text)
    );
    Ok(match has_comma {
        true => format!("{whole}.{fraction}").into(),
        false => text.into(),
    })
}

#[cfg(test)]
mod tests {
    use super::ColumnType::{Bool, Decimal, Int, Timestamp};
    use super::*;

    #[test]
    fn reads_the_forms_of_other_programs_and_refuses_ambiguous_ones() {
        let (money, weight, hour) = (Decimal { scale: 2 }, Decimal { scale: 3 }, 3_600_000_000);
        let cases = [
            (Bool, " TRUE ", Ok(1)),
            (Bool, "f", Ok(0)),
            (Bool, "Yes", Ok(1)),
            (Bool, "N/A", Err("--null")),
            (money, "-9,5", Ok(-950)),
            (money, "1234.500", Ok(123_450)),
            (money, "1.200", Err("group of thousands")),
            (money, "1,200.50", Err("digit grouping")),
            (money, "1.200,50", Err("digit grouping")),
            (money, "1.2E+15", Err("exponent")),
            (money, "1.250E+01", Ok(1250)),
            (money, "-1e-2", Ok(-1)),
            (money, "1.25E+01", Err("exponent")),
            (money, "1.2503E+01", Err("exponent")),
            (money, "\u{2212}9,5", Ok(-950)),
            (Int, "1.2000E+03", Ok(1200)),
            (Int, "1.2E3", Err("exponent")),
            (Int, "9.223372036854775808E+18", Err("exponent")),
            (Int, "1e-32768", Err("exponent")),
            (Int, "\u{2212}7", Ok(-7)),
            (Int, "(7)", Err("leading minus sign")),
            (Int, "7-", Err("leading minus sign")),
            (Int, "-", Err("--null")),
            (money, "€9.50", Err("unit")),
            (money, "0.30000000000000004", Err("more than 2 digits")),
            (weight, "1.200", Ok(1200)),
            (weight, "0,125", Ok(125)),
            (weight, "1,200", Err("group of thousands")),
            (Timestamp, "1970-01-01 02:00:00+01", Ok(hour)),
            (Timestamp, "1970-01-01 00:00:00.5 -0100", Ok(hour + 500_000)),
            (Timestamp, "1970-01-01T02:30:00 +01:30", Ok(hour)),
            (Timestamp, "1970-01-01 01:00:00 UTC", Ok(hour)),
            (Timestamp, "1970-01-01 01:00:00", Err("with an offset")),
            (Timestamp, "1970-01-01", Err("with an offset")),
            (Timestamp, "1970-01-01 01:00:00+é", Err("RFC 3339")),
        ];
        for (column_type, text, expected) in cases {
            match (parse_typed_cell(column_type, text), expected) {
                (Err(error), Err(cause)) => assert!(error.to_string().contains(cause), "{error}"),
                (result, expected) => assert_eq!(result.ok(), expected.ok(), "{text}"),
            }
        }
    }
}
