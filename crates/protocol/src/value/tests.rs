use proptest::prelude::*;

use super::ColumnType::{Bool, Decimal, Timestamp};
use super::ValueError::*;
use super::*;

fn normalize_text(column_type: ColumnType, text: &str) -> Result<String, ValueError> {
    let Value::Integer(integer) = column_type.parse_value(text.as_bytes())? else {
        panic!("{column_type} has no integers");
    };
    Ok(column_type
        .format_integer(integer)
        .escape_ascii()
        .to_string())
}

#[test]
fn values_are_exact_or_refused() {
    let (money, whole, fine) = (
        Decimal { scale: 2 },
        Decimal { scale: 0 },
        Decimal { scale: 18 },
    );
    let cases = [
        (Bool, "TRUE", Ok("true")),
        (Bool, "0", Ok("false")),
        (Bool, "2", Err(NotBool)),
        (Bool, "", Err(NotBool)),
        (money, "9.5", Ok("9.50")),
        (money, "+009.500", Ok("9.50")),
        (money, "-.05", Ok("-0.05")),
        (money, "-0.00", Ok("0.00")),
        (money, "7.", Ok("7.00")),
        (money, "-92233720368547758.08", Ok("-92233720368547758.08")),
        (money, "92233720368547758.08", Err(OutOfRange)),
        (money, "9.501", Err(Inexact(2))),
        (whole, "7.0", Ok("7")),
        (whole, "7.5", Err(Inexact(0))),
        (fine, "0.000000000000000001", Ok("0.000000000000000001")),
        (fine, "10", Err(OutOfRange)),
        (
            Timestamp,
            "2027-03-01T00:30:00.5+01:00",
            Ok("2027-02-28T23:30:00.500000Z"),
        ),
        (
            Timestamp,
            "1969-12-31 23:59:59.999999000z",
            Ok("1969-12-31T23:59:59.999999Z"),
        ),
        (
            Timestamp,
            "0001-01-01T00:00:00Z",
            Ok("0001-01-01T00:00:00.000000Z"),
        ),
        (
            Timestamp,
            "9999-12-31T23:59:59.999999Z",
            Ok("9999-12-31T23:59:59.999999Z"),
        ),
        (Timestamp, "0001-01-01T00:00:00+00:01", Err(OutOfRange)),
        (Timestamp, "9999-12-31T23:59:00-00:01", Err(OutOfRange)),
        (Timestamp, "2027-03-01T00:00:00.0000001Z", Err(Inexact(6))),
        (
            Timestamp,
            "2027-03-01T00:00:00.0000000001Z",
            Err(Inexact(6)),
        ),
        (Timestamp, "2016-12-31T23:59:60Z", Err(LeapSecond)),
        (Timestamp, "2027-03-01T00:00:00", Err(NotTimestamp)),
        (Timestamp, "2027-02-29T00:00:00Z", Err(NotTimestamp)),
    ];
    for (column_type, text, expected) in cases {
        assert_eq!(
            normalize_text(column_type, text),
            expected.map(String::from),
            "{text}"
        );
    }
    for text in ["", "-", ".", "1.2.3", "1,5", "1e2", " 1", "--1", "NaN"] {
        assert_eq!(normalize_text(money, text), Err(NotDecimal), "{text}");
    }
}

#[test]
fn only_supported_scales_are_types() {
    assert_eq!(
        ColumnType::parse(b"DECIMAL(18)"),
        Some(Decimal { scale: 18 })
    );
    for keyword in ["DECIMAL", "DECIMAL(19)", "DECIMAL(10,2)", "DECIMAL(-1)"] {
        assert_eq!(ColumnType::parse(keyword.as_bytes()), None, "{keyword}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn decimal_round_trips(units: i64, shift in 0..64, scale in 0..=MAX_DECIMAL_SCALE) {
        let (column_type, units) = (Decimal { scale }, units >> shift);
        let text = column_type.format_integer(units);
        prop_assert_eq!(column_type.parse_value(&text), Ok(Value::Integer(units)));
    }

    #[test]
    fn timestamp_has_the_text_of_the_library_and_round_trips(
        microseconds in -62_135_596_800_000_000..253_402_300_800_000_000_i64,
    ) {
        let time = chrono::DateTime::from_timestamp_micros(microseconds).unwrap();
        let expected = time.to_rfc3339_opts(chrono::SecondsFormat::Micros, true);
        prop_assert_eq!(&Timestamp.format_integer(microseconds)[..], expected.as_bytes());
        prop_assert_eq!(Timestamp.parse_value(expected.as_bytes()), Ok(Value::Integer(microseconds)));
    }
}
