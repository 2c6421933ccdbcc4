//! Sequences the commands that change a user.

use waybill_protocol::Error;
use waybill_wal::Lsn;

use super::{Sequencer, SequencerInput};
use crate::UserRequest;
use crate::format::payload::CommitHeader;
use crate::format::schema::SchemaChange;

impl Sequencer {
    /// An import does not remember which rights its parts needed, so the loss of any grant aborts it.
    #[cold]
    pub(super) fn commit_user_command(
        &mut self,
        input: &SequencerInput<'_>,
        request: &UserRequest,
        header: CommitHeader<'_>,
    ) -> Result<Lsn, Error> {
        let next_lsn = self.builder.get_last().lsn + 1;
        let users = self.catalog.get_users();
        let (change, removes_grant) = users.plan_command(request, next_lsn, input.unix_time)?;
        if removes_grant {
            (self.imports).abort_imports_of(&mut self.builder, &request.command.name);
        }
        Ok(self.log_schema_change(SchemaChange::ChangeUser(change.into()), header))
    }
}
