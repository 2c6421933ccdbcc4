//! The grammar of `READ`.

use std::borrow::Cow;
use std::time::Duration;

use crate::{Arguments, Error, Find};

const DEFAULT_MIN_LSN_TIMEOUT: Duration = Duration::from_secs(1);

/// The options of `READ` and `SNAPSHOT.OPEN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadOptions {
    /// The LSN to wait for, or 0.
    pub min_lsn: u64,
    /// Whether the read must reflect every commit that was acknowledged before it was sent.
    pub is_latest: bool,
    /// How long to wait for `min_lsn` and for `is_latest`.
    pub timeout: Duration,
    /// The largest acceptable lag of the node.
    pub max_lag: Option<Duration>,
    /// The snapshot to read from.
    pub snapshot_id: Option<u64>,
}

/// One query of a `READ`.
#[derive(Debug)]
pub enum Query<'a> {
    /// Reads one row.
    Get {
        /// The table name.
        table: &'a [u8],
        /// The key of the row.
        key: &'a [u8],
    },
    /// Reads consecutive rows.
    Scan {
        /// The table name.
        table: &'a [u8],
        /// The intersection of all bounds of the query.
        range: KeyRange<'a>,
        /// Whether keys descend.
        is_reverse: bool,
        /// The maximum row count.
        limit: u64,
    },
    /// Finds or counts the rows that satisfy conditions.
    Find(Box<Find<'a>>),
    /// Reads the columns of a table.
    Schema {
        /// The table name.
        table: &'a [u8],
        /// The argument of `UNLESS`: the version whose columns the client has.
        known_version: Option<u64>,
    },
}

/// The keys from `lower` up to, but excluding, `upper`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRange<'a> {
    /// The inclusive lower bound.
    pub lower: Cow<'a, [u8]>,
    /// The exclusive upper bound, if any.
    pub upper: Option<Cow<'a, [u8]>>,
}

impl<'a> KeyRange<'a> {
    /// Returns whether no key is in the range.
    pub fn is_empty(&self) -> bool {
        self.upper
            .as_ref()
            .is_some_and(|upper| *upper <= self.lower)
    }

    /// Returns whether `key` is in the range.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        *self.lower <= *key && self.upper.as_ref().is_none_or(|upper| *key < **upper)
    }

    /// Removes the keys below `lower`.
    pub fn restrict_lower(&mut self, lower: Cow<'a, [u8]>) {
        // `memcmp` takes over 100 ns on the dangling pointer of an empty slice.
        if self.lower.is_empty() || lower > self.lower {
            self.lower = lower;
        }
    }

    /// Removes the keys from `upper` on.
    pub fn restrict_upper(&mut self, upper: Cow<'a, [u8]>) {
        if self.upper.as_ref().is_none_or(|current| upper < *current) {
            self.upper = Some(upper);
        }
    }

    /// Removes the keys that do not start with `prefix`.
    pub fn restrict_to_prefix(&mut self, prefix: Cow<'a, [u8]>) {
        if let Some(index) = prefix.iter().rposition(|&byte| byte != u8::MAX) {
            let mut upper = prefix[..=index].to_vec();
            upper[index] += 1;
            self.restrict_upper(upper.into());
        }
        self.restrict_lower(prefix);
    }

    /// Removes `key` and the keys that precede it in ascending order or, if `is_reverse`, in descending order.
    pub fn continue_after(&mut self, key: &[u8], is_reverse: bool) {
        match is_reverse {
            true => self.restrict_upper(key.to_vec().into()),
            false => self.restrict_lower([key, &[0]].concat().into()),
        }
    }
}

impl<'a> Arguments<'a> {
    pub(crate) fn take_read_options(&mut self) -> Result<ReadOptions, Error> {
        let mut options = ReadOptions {
            min_lsn: 0,
            is_latest: false,
            timeout: DEFAULT_MIN_LSN_TIMEOUT,
            max_lag: None,
            snapshot_id: None,
        };
        loop {
            if self.take_if_keyword("MINLSN") {
                options.min_lsn = self.take_number("MINLSN")?;
            } else if self.take_if_keyword("LATEST") {
                options.is_latest = true;
            } else if self.take_if_keyword("TIMEOUT") {
                options.timeout = Duration::from_millis(self.take_number::<u32>("TIMEOUT")?.into());
            } else if self.take_if_keyword("MAXLAG") {
                options.max_lag = Some(Duration::from_millis(self.take_number("MAXLAG")?));
            } else if self.take_if_keyword("SNAPSHOT") {
                options.snapshot_id = Some(self.take_number("snapshot_id")?);
            } else if options.is_latest && options.snapshot_id.is_some() {
                return Err(Error::invalid(
                    "LATEST cannot be combined with SNAPSHOT; pass it to SNAPSHOT.OPEN",
                ));
            } else {
                return Ok(options);
            }
        }
    }

    /// Takes one query.
    pub fn take_query(&mut self) -> Result<Query<'a>, Error> {
        let keyword = self.take_keyword("query")?;
        match keyword.as_bytes() {
            b"GET" => Ok(Query::Get {
                table: self.take_bytes("table")?,
                key: self.take_key("key")?,
            }),
            b"SCAN" => self.take_scan(),
            b"FIND" => Ok(Query::Find(Box::new(self.take_find()?))),
            b"SCHEMA" => Ok(Query::Schema {
                table: self.take_bytes("table")?,
                known_version: (self.take_if_keyword("UNLESS"))
                    .then(|| self.take_number("UNLESS"))
                    .transpose()?,
            }),
            b"LATEST" | b"MINLSN" | b"TIMEOUT" | b"MAXLAG" | b"SNAPSHOT" => {
                Err(keyword.reject("the options of READ before its first query"))
            }
            b"REV" => Err(keyword.reject("LIMIT as the last option of a SCAN")),
            b"INDEX" | b"WHERE" | b"COLUMNS" | b"CURSOR" => {
                Err(keyword.reject("LIMIT or COUNT as the last option of a FIND"))
            }
            _ => Err(keyword.reject("GET, SCAN, FIND or SCHEMA")),
        }
    }

    fn take_scan(&mut self) -> Result<Query<'a>, Error> {
        let table = self.take_bytes("table")?;
        let (mut range, mut is_reverse) = (KeyRange::default(), false);
        loop {
            let keyword = self.take_keyword("LIMIT, which ends a SCAN")?;
            match keyword.as_bytes() {
                b"PREFIX" => range.restrict_to_prefix(self.take_key("PREFIX")?.into()),
                b"FROM" => range.restrict_lower(self.take_key("FROM")?.into()),
                b"AFTER" => range.continue_after(self.take_key("AFTER")?, false),
                b"BEFORE" => range.restrict_upper(self.take_key("BEFORE")?.into()),
                b"REV" => is_reverse = true,
                b"LIMIT" => {
                    let limit = self.take_number("LIMIT")?;
                    return Ok(Query::Scan {
                        table,
                        range,
                        is_reverse,
                        limit,
                    });
                }
                _ => return Err(keyword.reject("PREFIX, FROM, AFTER, BEFORE, REV or LIMIT")),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;
    use crate::{RequestParser, encode_request};

    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        vec(select(&[0, 1, 254, 255][..]), 0..3)
    }

    proptest! {
        #[test]
        fn range_contains_exactly_keys_that_satisfy_all_bounds(
            bounds in vec((select(&["prefix", "FROM", "After", "BEFORE"][..]), generate_key()), 0..3),
            key in generate_key(),
        ) {
            let mut words: Vec<&[u8]> = vec![b"SCAN", b"table"];
            words.extend(bounds.iter().flat_map(|(keyword, bound)| [keyword.as_bytes(), bound]));
            words.extend([&b"LIMIT"[..], b"1"]);
            let (request, mut parser) = (encode_request(&words), RequestParser::default());
            parser.parse(&request).unwrap();
            let Query::Scan { range, .. } = parser.get_arguments(&request).take_query().unwrap() else {
                panic!("expected a scan");
            };
            let expected = bounds.iter().all(|(keyword, bound)| match *keyword {
                "prefix" => key.starts_with(bound),
                "FROM" => key >= *bound,
                "After" => key > *bound,
                _ => key < *bound,
            });
            prop_assert_eq!(range.contains_key(&key), expected);
        }
    }
}
