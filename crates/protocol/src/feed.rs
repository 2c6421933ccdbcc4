//! The arguments of `FEED.READ`.

use std::fmt;
use std::time::Duration;

use crate::{Arguments, Error, Quoted};

const DEFAULT_CHANGE_LIMIT: u32 = 1000;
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

    fn parse(text: &[u8]) -> Option<Self> {
        let numbers = str::from_utf8(text).ok()?.splitn(4, '-');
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

/// A parsed `FEED.READ`.
#[derive(Clone, Copy, Debug)]
pub struct FeedRequest {
    /// Where the page starts. `None` stands for `NOW`.
    pub cursor: Option<FeedCursor>,
    /// The number of changes after which the page ends.
    pub change_limit: u32,
    /// How long to wait for a commit if there is none after the cursor.
    pub wait_timeout: Duration,
    /// Whether the client applies changes that are not whole rows.
    pub accepts_partial_changes: bool,
}

impl Arguments<'_> {
    pub(crate) fn take_feed_request(&mut self) -> Result<FeedRequest, Error> {
        let mut request = FeedRequest {
            cursor: None,
            change_limit: DEFAULT_CHANGE_LIMIT,
            wait_timeout: Duration::ZERO,
            accepts_partial_changes: false,
        };
        if !self.take_if_keyword("NOW") {
            let text = self.take_bytes("cursor")?;
            request.cursor = Some(FeedCursor::parse(text).ok_or_else(|| {
                Error::invalid(format_args!(
                    "cursor must be NOW, an LSN or the cursor of a reply, got {}",
                    Quoted(text)
                ))
            })?);
        }
        loop {
            if self.take_if_keyword("LIMIT") {
                request.change_limit = self.take_number("LIMIT")?;
                if request.change_limit == 0 {
                    return Err(Error::invalid("LIMIT is 0, expected at least 1"));
                }
            } else if self.take_if_keyword("WAIT") {
                let wait_ms: u32 = self.take_number("WAIT")?;
                request.wait_timeout = Duration::from_millis(wait_ms.into()).min(MAX_WAIT_TIMEOUT);
            } else if self.take_if_keyword("PARTIAL") {
                request.accepts_partial_changes = true;
            } else {
                return Ok(request);
            }
        }
    }
}
