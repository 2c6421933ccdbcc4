//! Named users and their grants.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

use crate::commit::{build_command, generate_commit_id, report_unknown};
use crate::{Client, Command, Error, ErrorCode, Grant, Lsn, Password, Result, Right, Value};

/// A user, as the primary has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UserDescription {
    /// The name.
    pub name: String,
    /// The grants.
    pub grants: Vec<Grant>,
    /// The end of the grace period of each earlier secret.
    pub grace_end_times: Vec<SystemTime>,
}

impl UserDescription {
    fn from_reply(reply: Value) -> Result<Self> {
        let [name, grants, end_times] = reply.into_tuple()?;
        let parse_time =
            |time: Value| Ok(SystemTime::UNIX_EPOCH + Duration::from_micros(time.into_u64()?));
        Ok(Self {
            name: name.into_string()?,
            grants: (grants.into_array()?.into_iter().map(parse_grant)).collect::<Result<_>>()?,
            grace_end_times: (end_times.into_array()?.into_iter().map(parse_time))
                .collect::<Result<_>>()?,
        })
    }
}

fn parse_grant(reply: Value) -> Result<Grant> {
    let [right, table, prefix] = reply.into_tuple()?;
    Ok(Grant {
        right: Right::parse(&right.into_bytes()?)
            .map_err(|error| Error::Protocol(error.to_string()))?,
        table: skip_null(table).map(Value::into_string).transpose()?,
        prefix: (skip_null(prefix).map(Value::into_bytes).transpose()?)
            .unwrap_or_default()
            .into(),
    })
}

fn skip_null(value: Value) -> Option<Value> {
    (!matches!(value, Value::Null)).then_some(value)
}

fn encode_grant(user: &str, grant: &Grant) -> Result<Command> {
    let mut arguments = Command::default();
    arguments.add(user).add(grant.right.as_str());
    match (&grant.table, &grant.prefix[..]) {
        (None, []) => {}
        (None, _) => {
            return Err(Error::InvalidArgument(
                "a grant with a prefix needs a table",
            ));
        }
        (Some(table), []) => _ = arguments.add(table),
        (Some(table), prefix) => _ = arguments.add(table).add("PREFIX").add(prefix),
    }
    Ok(arguments)
}

impl Client {
    /// Creates a user without grants, and returns its secret, which is its password. Needs the admin role.
    pub async fn create_user(&self, user: &str) -> Result<Password> {
        self.request_secret(user, None).await
    }

    /// Returns a new secret of `user`. The earlier ones stay valid for at most `grace_period`.
    pub async fn rotate_secret(&self, user: &str, grace_period: Duration) -> Result<Password> {
        self.request_secret(user, Some(grace_period)).await
    }

    /// Gives `user` a right.
    pub async fn grant_right(&self, user: &str, grant: &Grant) -> Result<Lsn> {
        (self.execute_schema_command("USER.GRANT", &encode_grant(user, grant)?)).await
    }

    /// Takes a right from `user` on all rows of `grant`. Fails if another grant would keep it on some.
    pub async fn revoke_right(&self, user: &str, grant: &Grant) -> Result<Lsn> {
        (self.execute_schema_command("USER.REVOKE", &encode_grant(user, grant)?)).await
    }

    /// Drops a user, which closes its connections.
    pub async fn drop_user(&self, user: &str) -> Result<Lsn> {
        (self.execute_schema_command("USER.DROP", Command::default().add(user))).await
    }

    /// Returns the users that the primary has.
    pub async fn list_users(&self) -> Result<Vec<UserDescription>> {
        // A follower would answer too.
        self.get_router().find_primary().await?;
        let [_, users] = self
            .execute_on_primary(&Command::new("USER.LIST"))
            .await?
            .into_tuple()?;
        (users
            .into_array()?
            .into_iter()
            .map(UserDescription::from_reply))
        .collect()
    }

    /// Returns the user whose secret this client has, or `None` for the password of a role.
    pub async fn get_user_name(&self) -> Result<Option<String>> {
        let name = self
            .execute_on_primary(&Command::new("USER.WHOAMI"))
            .await?;
        skip_null(name).map(Value::into_string).transpose()
    }

    /// Returns the start of the keys of this user's import receipts, or `None` for the password of a role.
    pub async fn get_receipt_prefix(&self) -> Result<Option<String>> {
        let mut command = Command::new("USER.WHOAMI");
        let prefix = self
            .execute_on_primary(command.add("RECEIPTPREFIX"))
            .await?;
        skip_null(prefix).map(Value::into_string).transpose()
    }

    /// Creates the user unless `grace_period` is given. No node can repeat a secret, so one whose reply is lost
    /// is replaced.
    async fn request_secret(
        &self,
        user: &str,
        mut grace_period: Option<Duration>,
    ) -> Result<Password> {
        let router = self.get_router();
        let mut version = router.get_recent_primary_lsn().await?;
        let start_time = Instant::now();
        loop {
            let commit_id = generate_commit_id(version).into_bytes();
            let name = grace_period.map_or("USER.CREATE", |_| "USER.ROTATE");
            let mut command =
                build_command(name, &commit_id, router.get_recent_primary_lsn().await?);
            command.add("VERSION").add_integer(version).add(user);
            if let Some(period) = grace_period {
                command
                    .add("GRACE")
                    .add(format!("{}ms", period.as_nanos().div_ceil(1_000_000)));
            }
            let outcome = router.execute_on_primary(&command).await;
            let can_retry = start_time.elapsed() < router.get_options().retry_timeout;
            match outcome.result {
                Ok(secret) => return Ok(Password::new(secret.into_bytes()?)),
                Err(Error::Server(error))
                    if can_retry && let Some(lsn) = error.get_commit_lsn() =>
                {
                    (version, grace_period) = (lsn, grace_period.or(Some(Duration::ZERO)));
                }
                Err(Error::Server(error))
                    if can_retry && let Some(lsn) = error.get_schema_version() =>
                {
                    version = lsn
                }
                Err(error)
                    if outcome.is_ambiguous || error.get_code() == Some(ErrorCode::Expired) =>
                {
                    return Err(report_unknown(&commit_id, error));
                }
                Err(error) => return Err(error),
            }
        }
    }
}
