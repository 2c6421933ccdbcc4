//! The value of a `TIMESTAMP`, and its text.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, Datelike, Timelike};

use super::{ValueError, ValueText};

/// 0001-01-01T00:00:00Z.
const MIN_UNIX_MICROSECONDS: i64 = -62_135_596_800_000_000;
/// 9999-12-31T23:59:59.999999Z.
const MAX_UNIX_MICROSECONDS: i64 = 253_402_300_799_999_999;
const FRACTION_DIGIT_COUNT: u8 = 6;

/// A point in time, in whole microseconds, from the year 1 to the year 9999 in UTC.
///
/// It is parsed from RFC 3339 with any offset, and displayed in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(i64);

impl Timestamp {
    /// Returns the current time, without its nanoseconds.
    pub fn now() -> Self {
        Self::clamp_unix_microseconds(
            DateTime::<chrono::Utc>::from(SystemTime::now()).timestamp_micros(),
        )
    }

    /// Returns the time `microseconds` after the Unix epoch.
    pub fn from_unix_microseconds(microseconds: i64) -> Result<Self, ValueError> {
        let timestamp = Self::clamp_unix_microseconds(microseconds);
        (timestamp.0 == microseconds)
            .then_some(timestamp)
            .ok_or(ValueError::OutOfRange)
    }

    pub(super) fn clamp_unix_microseconds(microseconds: i64) -> Self {
        Self(microseconds.clamp(MIN_UNIX_MICROSECONDS, MAX_UNIX_MICROSECONDS))
    }

    /// Returns the microseconds since the Unix epoch.
    pub fn get_unix_microseconds(self) -> i64 {
        self.0
    }

    pub(super) fn parse(text: &[u8]) -> Result<Self, ValueError> {
        let text = str::from_utf8(text).map_err(|_| ValueError::NotTimestamp)?;
        let time = DateTime::parse_from_rfc3339(text).map_err(|_| ValueError::NotTimestamp)?;
        if time.nanosecond() >= 1_000_000_000 {
            return Err(ValueError::LeapSecond);
        }
        // The parser ignores the digits after the ninth.
        let (_, fraction) = text.split_once('.').unwrap_or_default();
        let digits = fraction.bytes().take_while(u8::is_ascii_digit);
        if digits
            .skip(FRACTION_DIGIT_COUNT.into())
            .any(|digit| digit != b'0')
        {
            return Err(ValueError::Inexact(FRACTION_DIGIT_COUNT));
        }
        Self::from_unix_microseconds(time.timestamp_micros())
    }

    /// Returns RFC 3339 of a fixed length, so that the texts are in time order too.
    pub fn format(self) -> ValueText {
        let time =
            (DateTime::from_timestamp_micros(self.0).expect("a timestamp is in range")).naive_utc();
        let mut text = *b"0000-00-00T00:00:00.000000Z";
        for (range, mut number) in [
            (0..4, time.year().cast_unsigned()),
            (5..7, time.month()),
            (8..10, time.day()),
            (11..13, time.hour()),
            (14..16, time.minute()),
            (17..19, time.second()),
            (20..26, time.nanosecond() / 1000),
        ] {
            for digit in text[range].iter_mut().rev() {
                *digit += (number % 10) as u8;
                number /= 10;
            }
        }
        ValueText::from_slice(&text)
    }
}

impl FromStr for Timestamp {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        Self::parse(text.as_bytes())
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.format().escape_ascii().fmt(formatter)
    }
}

impl From<Timestamp> for SystemTime {
    fn from(Timestamp(microseconds): Timestamp) -> Self {
        let distance = Duration::from_micros(microseconds.unsigned_abs());
        match microseconds {
            ..0 => Self::UNIX_EPOCH - distance,
            _ => Self::UNIX_EPOCH + distance,
        }
    }
}
