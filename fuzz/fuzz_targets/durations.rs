//! No text makes the parser of durations panic, and each result can be added to the clock.

#![no_main]

use std::time::Instant;

use libfuzzer_sys::fuzz_target;
use waybill_protocol::parse_duration;

/// The numbers are at the limits of the arithmetic, which random digits would not reach.
const WORDS: &str = "18446744073709551615,307445734561825860,584542046090,1000000000,999999999,500,\
    0,1,5,9,., ,ns,µs,ms,s,m,h,d,w,M,y,é,-";

fuzz_target!(|word_indexes: &[u8]| {
    let words: Vec<_> = WORDS.split(',').collect();
    let get_word = |&index: &u8| words[usize::from(index) % words.len()];
    if let Ok(duration) = parse_duration(&word_indexes.iter().map(get_word).collect::<String>()) {
        assert!(Instant::now().checked_add(duration).is_some());
    }
});
