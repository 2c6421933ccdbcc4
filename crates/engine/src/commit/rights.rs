//! Checks the commits of a user against its grants: when they are bound, and again in the sequencer if
//! the users have changed since. So no commit follows the revocation of a right that it needs.

use std::sync::Arc;

use waybill_protocol::{Error, KeyRange, Right};
use waybill_wal::Lsn;

use super::Span;
use super::action::BoundAction;
use super::batch::{CommitBatch, CommitBody};
use super::rebind::reject_dropped_table;
use crate::{Access, Catalog};

/// The user of a batch. The sequencer reads only the copies, which are in the batch's own memory.
#[derive(Debug)]
pub(super) struct Author {
    pub access: Arc<Access>,
    name: Span,
    version: Lsn,
}

impl CommitBatch {
    /// Makes the commands that are added from now on those of a user. The batch must be empty.
    pub fn set_author(&mut self, access: Arc<Access>) {
        debug_assert!(self.commits.is_empty());
        self.reserve_lists();
        self.author = Some(Author {
            name: Span::append(&mut self.arena, access.get_name().as_bytes()),
            version: access.version,
            access,
        });
    }

    #[inline]
    pub(super) fn get_access(&self) -> Option<&Access> {
        self.author.as_ref().map(|author| &*author.access)
    }

    #[inline]
    pub(super) fn get_user_name(&self) -> Option<&[u8]> {
        Some(self.author.as_ref()?.name.get_bytes(&self.arena))
    }

    /// Fails unless the user of the batch, if it has one, may run `body` under the sequencer's `catalog`.
    #[inline]
    pub(super) fn authorize_commit(
        &self,
        body: &CommitBody,
        catalog: &Catalog,
    ) -> Result<(), Error> {
        match (&self.author, body) {
            (None, _) => Ok(()),
            (Some(author), CommitBody::Transaction(_))
                if author.version == catalog.get_users().get_version() =>
            {
                Ok(())
            }
            (Some(author), _) => self.check_body(
                &catalog.get_users().renew_access(&author.access)?,
                body,
                catalog,
            ),
        }
    }

    #[cold]
    fn check_body(
        &self,
        access: &Access,
        body: &CommitBody,
        catalog: &Catalog,
    ) -> Result<(), Error> {
        let transaction = match body {
            CommitBody::Transaction(transaction) => transaction,
            CommitBody::Resolve | CommitBody::Result(_) => {
                return access.check_any_row(Right::Insert);
            }
            CommitBody::Schema(command) => return access.check_schema_command(command),
            CommitBody::User(_) => return Err(access.reject("cannot manage users")),
        };
        let indexes = usize::from(transaction.import.is_some())..;
        for (index, operation) in indexes.zip(&self.operations[transaction.operations.clone()]) {
            let slot = &self.rows[transaction.rows.start + operation.row_index];
            let table =
                (catalog.get_table(slot.table)).ok_or_else(|| reject_dropped_table(index))?;
            let (table, key) = (table.name.as_bytes(), slot.key.get_bytes(&self.arena));
            (self.check_action(access, table, key, operation.action))
                .map_err(|error| error.at_row(index, table, key))?;
        }
        check_writer(access)
    }

    /// Checks the result of binding an operation. A user without a right on `table` learns nothing from a failure.
    #[inline]
    pub(super) fn authorize_action(
        &self,
        table: &[u8],
        key: &[u8],
        action: Option<BoundAction>,
    ) -> Result<(), Error> {
        match (self.get_access(), action) {
            (None, _) => Ok(()),
            (Some(access), Some(action)) => self.check_action(access, table, key, action),
            (Some(access), None) => access.check_table(table),
        }
    }

    fn check_action(
        &self,
        access: &Access,
        table: &[u8],
        key: &[u8],
        action: BoundAction,
    ) -> Result<(), Error> {
        let check = |right| access.check_key(right, table, key);
        let result = match action {
            BoundAction::Insert(_) | BoundAction::PutIfAbsent(_) => check(Right::Insert),
            BoundAction::Put(_)
            | BoundAction::Update(_)
            | BoundAction::Merge(_)
            | BoundAction::Fill(_)
            | BoundAction::Delete => check(Right::Write),
            // An overflow reveals the value.
            BoundAction::Increment { .. } => check(Right::Write).and_then(|()| check(Right::Read)),
            BoundAction::Check(_)
            | BoundAction::Require { .. }
            | BoundAction::If { .. }
            | BoundAction::Return(_) => check(Right::Read),
            BoundAction::CheckColumns(_) => access.check_table(table),
            BoundAction::DeleteRange { before } => {
                let upper = Some(before.get_bytes(&self.arena).into());
                access.check_range(
                    Right::Manage,
                    table,
                    &KeyRange {
                        lower: key.into(),
                        upper,
                    },
                )
            }
        };
        // The same error as for a table that does not exist.
        result.map_err(|error| access.check_table(table).err().unwrap_or(error))
    }
}

/// Even a commit that changes no row is logged, so it needs a user that may write.
#[inline]
pub(super) fn check_writer(access: &Access) -> Result<(), Error> {
    (access.check_any_row(Right::Insert)).map_err(|error| error.at_operation(0))
}
