//! Durations in requests and settings.

use std::time::Duration;

/// 1,000 years. A multiple of it can be added to any clock reading without overflow.
const MAX_DURATION: Duration = Duration::from_secs(1000 * 31_557_600);

/// Parses a duration such as `90d` or `1h 30m`, of at most 1,000 years.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let (mut remainder, mut total) = (text.trim_end(), Duration::ZERO);
    // `humantime` panics on some sums that overflow, so it gets one number and its unit at a time.
    loop {
        let after_unit = remainder
            .trim_start_matches(|character: char| !character.is_alphabetic())
            .trim_start_matches(char::is_alphabetic);
        let term = &remainder[..remainder.len() - after_unit.len()];
        let duration = humantime::parse_duration(term).map_err(|error| error.to_string())?;
        (remainder, total) = (after_unit, total.saturating_add(duration));
        if total > MAX_DURATION {
            return Err("expected at most 1000y".to_owned());
        }
        if remainder.is_empty() {
            return Ok(total);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn refuses_durations_that_overflow_a_sum_or_a_clock() {
        for text in [
            "18446744073709551615s 1000000000ns",
            "500ms 18446744073709551615.5s",
            "500000000000y",
            "1000y 1ns",
        ] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
        assert_eq!(parse_duration("1000y"), Ok(MAX_DURATION));
    }

    proptest! {
        #[test]
        fn agrees_with_humantime(text in r"( ?[1-9]{1,2}(\.5)? ?(ns|µs|ms|s|min|h|days|x) ?){0,4}7?") {
            prop_assert_eq!(parse_duration(&text).ok(), humantime::parse_duration(&text).ok());
        }
    }
}
