//! Commits that return values.

use bytes::Bytes;

use crate::{Client, Error, FromColumn, Lsn, Result, Transaction, Value};

/// The result of a commit with [`Transaction::return_columns`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitReply {
    /// The commit LSN.
    pub lsn: Lsn,
    /// The text of each returned column, in the order of the transaction. `None` is null.
    pub values: Vec<Option<Bytes>>,
}

impl CommitReply {
    /// Converts the value at `index`. Request an `Option` if it may be null.
    pub fn get<T: FromColumn>(&self, index: usize) -> Result<T> {
        let value = (self.values.get(index)).ok_or(Error::InvalidArgument(
            "the commit has returned no value with this index",
        ))?;
        T::from_column(value.as_ref()).ok_or_else(|| Error::ColumnType {
            key: b"RETURN".to_vec(),
            column: index.to_string(),
            expected: std::any::type_name::<T>(),
        })
    }
}

/// Returns the LSN and the values of a `reply` in either form.
pub(crate) fn split_commit_reply(reply: Value) -> Result<(Value, Vec<Option<Bytes>>)> {
    let Value::Array(elements) = reply else {
        return Ok((reply, Vec::new()));
    };
    let mut elements = elements.into_iter();
    let lsn = elements.next().unwrap_or(Value::Null);
    let values = elements.map(|value| match value {
        Value::Null => Ok(None),
        value => value.into_bytes().map(Some),
    });
    Ok((lsn, values.collect::<Result<_>>()?))
}

impl Client {
    /// As [`Self::commit`], with the values of [`Transaction::return_columns`].
    pub async fn commit_returning(&self, transaction: &Transaction) -> Result<CommitReply> {
        (self.fetch_commit_reply("COMMIT", None, &transaction.operations)).await
    }

    /// As [`Self::commit_with_id`]. A repeated call returns the values of the first one.
    pub async fn commit_returning_with_id(
        &self,
        commit_id: impl AsRef<[u8]>,
        transaction: &Transaction,
    ) -> Result<CommitReply> {
        (self.fetch_commit_reply("COMMIT", Some(commit_id.as_ref()), &transaction.operations)).await
    }
}
