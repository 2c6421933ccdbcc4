//! The commands that manage users.

use waybill_engine::{Outcome, User, UserRequest};
use waybill_protocol::{Error, ErrorCode, ReplyWriter, UserAction, UserCommand};

use super::{Failure, Session};
use crate::user_secrets::{generate_secret, hash_secret};

impl Session<'_> {
    pub(super) async fn change_user(&mut self, command: Box<UserCommand>) -> Result<(), Failure> {
        if command.action == UserAction::Create && !self.context.get_security().has_passwords() {
            let message = "users need an admin password, without which every connection has all rights; set \
                           --admin-password-file or WAYBILL_ADMIN_PASSWORD";
            return Err(Error::invalid(message).into());
        }
        let database = self.context.get_writable()?;
        let secret = generate_secret();
        let secret_digest = hash_secret(secret.as_bytes()).expect("the secret has its form");
        let (name, action) = (command.name.clone(), command.action.clone());
        let request = UserRequest {
            command: *command,
            secret_digest,
            salt: rand::random(),
        };
        let outcome = self.execute_batch(move |_, batch| batch.add_user_command(request));
        let Outcome::Committed(lsn) = outcome.await? else {
            unreachable!("the command is a commit");
        };
        tracing::info!(user = name, ?action, lsn, client = %self.slot.client, "user changed");

        let view = database.get_view();
        match action {
            UserAction::Create | UserAction::Rotate { .. } => {
                if view
                    .get_schema()
                    .get_users()
                    .authenticate(&secret_digest)
                    .is_none()
                {
                    let message = format_args!(
                        "lsn={lsn}: the command has committed, and its secret is not stored; USER.ROTATE with a new id returns another"
                    );
                    return Err(Error::new(ErrorCode::Committed, message).into());
                }
                self.get_writer().write_bytes(secret.as_bytes());
            }
            _ => self.get_writer().write_integer(lsn),
        }
        Ok(())
    }

    pub(super) async fn list_users(&mut self) -> Result<(), Failure> {
        let view = self.get_database().await?.get_view();
        let users = view.get_schema().get_users().iter_users();
        let mut reservation = self.transport.replies.create_reservation();
        let mut output = Vec::new();
        let mut writer = ReplyWriter::new(&mut output, self.transport.replies.version);
        writer.begin_array(2);
        writer.write_integer(view.get_lsn());
        writer.begin_array(users.len());
        for user in users {
            write_user(&mut writer, user);
            reservation.reserve_reply(writer.get_offset())?;
        }
        self.get_writer().write_encoded(&output);
        Ok(())
    }

    pub(super) fn write_user_name(&mut self, is_receipt_prefix: bool) {
        let name = self.access.as_ref().map(|access| match is_receipt_prefix {
            true => access.format_receipt_prefix(),
            false => access.get_name().to_owned(),
        });
        write_optional(&mut self.get_writer(), name.as_deref().map(str::as_bytes));
    }
}

fn write_user(writer: &mut ReplyWriter<'_>, user: &User) {
    writer.begin_array(3);
    writer.write_bytes(user.name.as_bytes());
    writer.begin_array(user.grants.len());
    for grant in &user.grants {
        writer.begin_array(3);
        writer.write_bytes(grant.right.as_str().as_bytes());
        write_optional(writer, grant.table.as_ref().map(String::as_bytes));
        write_optional(
            writer,
            Some(&grant.prefix[..]).filter(|prefix| !prefix.is_empty()),
        );
    }
    let expiry_times = user
        .secrets
        .iter()
        .filter_map(|secret| secret.expiry_time_us);
    writer.begin_array(expiry_times.clone().count());
    expiry_times.for_each(|time_us| writer.write_integer(time_us));
}

pub(super) fn write_optional(writer: &mut ReplyWriter<'_>, bytes: Option<&[u8]>) {
    match bytes {
        Some(bytes) => writer.write_bytes(bytes),
        None => writer.write_null(),
    }
}
