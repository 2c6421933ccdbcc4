//! The arguments of `FEED.READ`.

use std::fmt;
use std::time::Duration;

use crate::limits::{MAX_KEY_BYTES, MAX_NAME_BYTES};
use crate::{Arguments, Error, Quoted};

const DEFAULT_CHANGE_LIMIT: u32 = 1000;
/// Each change is compared with every selection of its table.
const MAX_SELECTION_COUNT: usize = 256;
/// A waiting request keeps its connection open, also if the client is gone.
const MAX_WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A point in the change feed. It means the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedCursor {
    /// After all commits through this LSN.
    After(u64),
    /// Between two records of a transaction that spans several frames.
    Inside {
        /// The LSN of the commit frame.
        commit_lsn: u64,
        /// The next record starts in the transaction's first frame at or after this LSN.
        frame_lsn: u64,
        /// The offset of that record among the frame's record bytes.
        offset: usize,
    },
}

impl FeedCursor {
    /// Returns the LSN that a node must have applied to continue from here.
    pub fn get_lsn(self) -> u64 {
        match self {
            Self::After(lsn) => lsn,
            Self::Inside { commit_lsn, .. } => commit_lsn,
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let numbers = text.splitn(4, '-');
        let numbers: Option<Vec<u64>> = numbers.map(|number| number.parse().ok()).collect();
        match numbers?[..] {
            [lsn] => Some(Self::After(lsn)),
            [commit_lsn @ 1..=u64::MAX, frame_lsn, offset] => Some(Self::Inside {
                commit_lsn,
                frame_lsn,
                offset: offset.try_into().ok()?,
            }),
            _ => None,
        }
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::After(lsn) => write!(formatter, "{lsn}"),
            Self::Inside {
                commit_lsn,
                frame_lsn,
                offset,
            } => write!(formatter, "{commit_lsn}-{frame_lsn}-{offset}"),
        }
    }
}

/// Splits `POSITION@EPOCH` into the position and the id of the epoch that has logged its LSN. A text
/// without `@` has no epoch. Returns `None` if the id is malformed.
pub fn split_epoch_id(cursor: &str) -> Option<(&str, Option<u64>)> {
    let Some((position, digits)) = cursor.split_once('@') else {
        return Some((cursor, None));
    };
    let is_valid = digits.len() == 16 && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    let id = u64::from_str_radix(digits, 16).ok().filter(|_| is_valid)?;
    Some((position, Some(id)))
}

/// Displays what [`split_epoch_id`] removes from a cursor.
#[derive(Clone, Copy, Debug)]
pub struct EpochSuffix(pub Option<u64>);

impl fmt::Display for EpochSuffix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.map_or(Ok(()), |id| write!(formatter, "@{id:016x}"))
    }
}

/// The tables, each with a key prefix, whose changes a request selects. Empty selects all.
#[derive(Clone, Debug, Default)]
pub struct FeedFilter(Vec<(Vec<u8>, Vec<u8>)>);

impl FeedFilter {
    /// Takes each table with its prefix.
    pub fn new<'a>(selections: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Self {
        Self(Vec::from_iter(
            selections.map(|(table, prefix)| (table.to_vec(), prefix.to_vec())),
        ))
    }

    /// Returns whether it selects every change.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns each table with its prefix.
    pub fn iter_selections(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0
            .iter()
            .map(|(table, prefix)| (&table[..], &prefix[..]))
    }

    /// Returns whether it selects any change of `table`.
    pub fn selects_table(&self, table: &str) -> bool {
        self.has_prefix(table, |_| true)
    }

    /// Returns whether it selects the row with `key`.
    pub fn selects_key(&self, table: &str, key: &[u8]) -> bool {
        self.has_prefix(table, |prefix| key.starts_with(prefix))
    }

    /// Returns whether it selects any key in `from..before`, which is not empty.
    pub fn selects_range(&self, table: &str, from: &[u8], before: &[u8]) -> bool {
        self.has_prefix(table, |prefix| {
            from.starts_with(prefix) || (from..before).contains(&prefix)
        })
    }

    #[inline]
    fn has_prefix(&self, table: &str, is_match: impl Fn(&[u8]) -> bool) -> bool {
        let mut selections = self.0.iter();
        self.is_empty()
            || selections.any(|(name, prefix)| name == table.as_bytes() && is_match(prefix))
    }
}

/// A parsed `FEED.READ`.
#[derive(Clone, Debug)]
pub struct FeedRequest {
    /// Where the page starts. `None` stands for `NOW`.
    pub cursor: Option<FeedCursor>,
    /// The epoch that must have logged the LSN of `cursor`.
    pub epoch_id: Option<u64>,
    /// Whether the next cursor names its epoch, which then is that of the whole page.
    pub includes_epoch: bool,
    /// The number of changes after which the page ends. 0 needs `includes_epoch`.
    pub change_limit: u32,
    /// How long to wait for a commit if there is none after the cursor.
    pub wait_timeout: Duration,
    /// The arguments of `TABLE` and `PREFIX`.
    pub filter: FeedFilter,
    /// Whether the column types of a table precede its rows.
    pub includes_types: bool,
    /// Whether each transaction ends with its user.
    pub includes_users: bool,
}

impl Arguments<'_> {
    pub(crate) fn take_feed_request(&mut self) -> Result<FeedRequest, Error> {
        let mut request = FeedRequest {
            cursor: None,
            epoch_id: None,
            includes_epoch: false,
            change_limit: DEFAULT_CHANGE_LIMIT,
            wait_timeout: Duration::ZERO,
            filter: FeedFilter::default(),
            includes_types: false,
            includes_users: false,
        };
        if !self.take_if_keyword("NOW") {
            let text = self.take_bytes("cursor")?;
            let parse = || {
                let (position, epoch_id) = split_epoch_id(str::from_utf8(text).ok()?)?;
                Some((Some(FeedCursor::parse(position)?), epoch_id))
            };
            (request.cursor, request.epoch_id) = parse().ok_or_else(|| {
                Error::invalid(format_args!(
                    "cursor must be NOW, an LSN or the cursor of a reply, got {}",
                    Quoted(text)
                ))
            })?;
        }
        loop {
            if self.take_if_keyword("LIMIT") {
                request.change_limit = self.take_number("LIMIT")?;
            } else if self.take_if_keyword("EPOCH") {
                request.includes_epoch = true;
            } else if self.take_if_keyword("WAIT") {
                let wait_ms: u32 = self.take_number("WAIT")?;
                request.wait_timeout = Duration::from_millis(wait_ms.into()).min(MAX_WAIT_TIMEOUT);
            } else if self.take_if_keyword("TABLE") {
                let table = self.take_bytes("TABLE")?;
                let prefix = match self.take_if_keyword("PREFIX") {
                    true => self.take_bytes("PREFIX")?,
                    false => &[],
                };
                let selections = &mut request.filter.0;
                if table.len() > MAX_NAME_BYTES
                    || prefix.len() > MAX_KEY_BYTES
                    || selections.len() == MAX_SELECTION_COUNT
                {
                    return Err(Error::invalid(format_args!(
                        "FEED.READ takes at most {MAX_SELECTION_COUNT} TABLE options, each with a name of at \
                         most {MAX_NAME_BYTES} bytes and a PREFIX of at most {MAX_KEY_BYTES}"
                    )));
                }
                selections.push((table.to_vec(), prefix.to_vec()));
            } else if self.take_if_keyword("USERS") {
                request.includes_users = true;
            } else if self.take_if_keyword("TYPES") {
                request.includes_types = true;
            } else if !self.take_if_keyword("PARTIAL") {
                return match request.change_limit > 0 || request.includes_epoch {
                    true => Ok(request),
                    false => Err(Error::invalid("LIMIT is 0, expected at least 1")),
                };
            }
        }
    }
}
