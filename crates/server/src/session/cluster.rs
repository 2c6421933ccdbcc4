//! Commands that change the role of the node or the membership of the cluster.

use waybill_protocol::{Error, ErrorCode};
use waybill_replication::{AdminCommand, AdminError, LoggedChange, PromoteOptions, Unavailable};

use super::{Failure, Session};
use crate::context::convert_unavailable;

impl Session<'_> {
    pub(super) async fn promote(&mut self, options: PromoteOptions) -> Result<(), Failure> {
        let change = self
            .execute_admin_command(AdminCommand::Promote(options))
            .await?;
        let mut writer = self.get_writer();
        writer.begin_array(3);
        for value in [change.term, change.lsn, change.may_lose_commits.into()] {
            writer.write_integer(value);
        }
        Ok(())
    }

    pub(super) async fn change_membership(&mut self, command: AdminCommand) -> Result<(), Failure> {
        let change = self.execute_admin_command(command).await?;
        self.get_writer().write_integer(change.lsn);
        Ok(())
    }

    async fn execute_admin_command(
        &mut self,
        command: AdminCommand,
    ) -> Result<LoggedChange, Failure> {
        self.wait_for_writes().await?;
        let result = self
            .transport
            .wait_for(self.context.node.execute_command(command))
            .await?;
        Ok(result.map_err(|error| match error {
            AdminError::NotPrimary(primary_address) => {
                convert_unavailable(Unavailable::ReadOnly { primary_address })
            }
            AdminError::Refused(reason) => Error::invalid(reason),
            AdminError::Unknown(reason) => Error::new(ErrorCode::Unknown, reason),
        })?)
    }
}
