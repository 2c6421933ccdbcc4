//! The named users of the load, and a client that checks grants, revocations and drops while faults occur.
//!
//! That client writes no row, so it needs no model: its requests are not recorded, and it checks each reply at once.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::Rng;

use super::client::Client;
use crate::connection::{Connection, wait_until};
use crate::load::RECOVERY_TIMEOUT;
use crate::resp::{
    Request, Value, format_message, get_error_code, get_reported_lsn, is_indeterminate, is_refusal,
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// The user that is dropped and created again in each round, and its grants.
const CHANGED_USER: &str = "changed";
const GRANTED_ROWS: &str = "markers PREFIX absent";
const OPERATION: &str = "DELETE markers absent";
/// The commits that are in flight when their right is revoked.
const RACING_COMMIT_COUNT: usize = 200;

/// Creates a user that may read and write all tables, and returns its secret. No fault may occur meanwhile.
pub fn create_user(admin: &mut Client) -> Result<String> {
    let name = admin.generate_name();
    let secret = parse_secret(
        &admin.execute_with_retries(&Request::new(&format!("USER.CREATE {name} {name}"))),
    )?;
    for right in ["READ", "MANAGE"] {
        let request = format!("USER.GRANT {name}-{right} {name} {right}");
        super::audit::require_reply(admin, &Request::new(&request))?;
    }
    Ok(secret)
}

fn parse_secret(reply: &[u8]) -> Result<String> {
    Ok(str::from_utf8(Value::parse(reply)?.as_bytes()?)?.to_owned())
}

/// Returns the reply to `words` on a new connection, or the error of its `AUTH`. It is empty after a failure.
fn execute_once(address: SocketAddr, secret: Option<&str>, words: &str) -> Bytes {
    let execute = || {
        let mut connection = Connection::open(address, REPLY_TIMEOUT)?;
        if let Some(secret) = secret {
            let reply = connection.request_reply(&format!("AUTH {secret}"))?;
            if get_error_code(&reply).is_some() {
                return Ok(reply);
            }
        }
        connection.request_reply(words)
    };
    execute().unwrap_or_default()
}

fn is_definite(reply: &[u8]) -> bool {
    !is_indeterminate(reply) && !is_refusal(reply)
}

fn ensure_error(reply: &[u8], expected_code: &str, description: &str) -> Result<()> {
    ensure!(
        get_error_code(reply) == Some(expected_code.as_bytes()),
        "{description}: expected {expected_code}, got {}",
        format_message(reply)
    );
    Ok(())
}

struct UserChanger<'r> {
    client: Client<'r>,
    /// The secret of the dropped user, and a request that it has committed.
    dropped_user: Option<(String, String)>,
}

impl UserChanger<'_> {
    fn get_primary_address(&self) -> SocketAddr {
        let recorder = self.client.recorder;
        recorder.addresses[recorder.get_primary().1]
    }

    /// Resends `words` until it has a definite reply. Without `secret`, the admin sends it.
    fn execute_on_primary(&self, secret: Option<&str>, words: &str) -> Result<Bytes> {
        let mut reply = Bytes::new();
        while !wait_until(RECOVERY_TIMEOUT, || {
            reply = execute_once(self.get_primary_address(), secret, words);
            Ok(is_definite(&reply))
        })? {
            ensure!(
                self.client.recorder.may_retry(),
                "{words} got no definite reply"
            );
        }
        Ok(reply)
    }

    fn change_user(&mut self, action: &str, arguments: &str) -> Result<Bytes> {
        let id = self.client.generate_name();
        let words = format!("USER.{action} {id} {CHANGED_USER} {arguments}");
        self.execute_on_primary(None, words.trim_end())
    }

    fn change_right(&mut self, action: &str, right: &str) -> Result<u64> {
        let reply = self.change_user(action, &format!("{right} {GRANTED_ROWS}"))?;
        get_reported_lsn(&reply)
            .with_context(|| format!("USER.{action} got {}", format_message(&reply)))
    }

    fn build_commit(&mut self) -> String {
        format!("COMMIT {} {OPERATION}", self.client.generate_name())
    }

    /// Returns the reply of a random node that has applied `min_lsn`, if it gives one.
    fn read_on_any_node(&mut self, secret: &str, min_lsn: u64) -> Option<Bytes> {
        let addresses = &self.client.recorder.addresses;
        let address = addresses[self.client.random.random_range(0..addresses.len())];
        let words = format!("READ MINLSN {min_lsn} GET markers absent");
        Some(execute_once(address, Some(secret), &words)).filter(|reply| is_definite(reply))
    }

    /// Revokes `WRITE` while commits are in flight, and checks that none of them follows the revocation.
    fn revoke_beside_commits(&mut self, secret: &str) -> Result<()> {
        let requests =
            [(); RACING_COMMIT_COUNT].map(|()| Request::new(&self.build_commit()).encode());
        let send_commits = || -> Result<Connection> {
            let mut connection = Connection::open(self.get_primary_address(), REPLY_TIMEOUT)?;
            connection.execute_command(&format!("AUTH {secret}"))?;
            connection.send_requests(&requests[1..])?;
            Ok(connection)
        };
        let connection = send_commits();
        let revocation_lsn = self.change_right("REVOKE", "WRITE")?;
        let Ok(mut connection) = connection else {
            return Ok(());
        };
        let _ = connection.send_requests(&requests[..1]);
        for reply in requests
            .iter()
            .map_while(|_| connection.receive_reply().ok())
        {
            let lsn = get_reported_lsn(&reply);
            ensure!(
                lsn.is_none_or(|lsn| lsn < revocation_lsn),
                "a commit at LSN {lsn:?} used a right that was revoked at LSN {revocation_lsn}"
            );
        }
        Ok(())
    }

    fn run_round(&mut self) -> Result<()> {
        let mut reply = self.change_user("CREATE", "")?;
        while get_error_code(&reply) == Some(b"COMMITTED") {
            reply = self.change_user("ROTATE", "")?;
        }
        let secret = parse_secret(&reply)?;
        if let Some((old_secret, old_commit)) = self.dropped_user.take() {
            let reply = self.execute_on_primary(Some(&old_secret), &old_commit)?;
            ensure_error(&reply, "WRONGPASS", "the secret of a dropped user")?;
            let reply = self.execute_on_primary(Some(&secret), &old_commit)?;
            ensure_error(&reply, "NOPERM", "the commit id of a dropped user")?;
        }

        self.change_right("GRANT", "WRITE")?;
        let grant_lsn = self.change_right("GRANT", "READ")?;
        let commit = self.build_commit();
        let commit_reply = self.execute_on_primary(Some(&secret), &commit)?;
        for reply in self
            .read_on_any_node(&secret, grant_lsn)
            .iter()
            .chain([&commit_reply])
        {
            ensure!(
                get_reported_lsn(reply) >= Some(grant_lsn),
                "a request after the grant at LSN {grant_lsn} got {}",
                format_message(reply)
            );
        }

        self.revoke_beside_commits(&secret)?;
        let revocation_lsn = self.change_right("REVOKE", "READ")?;
        if let Some(reply) = self.read_on_any_node(&secret, revocation_lsn) {
            ensure_error(&reply, "NOPERM", "a read after the revocation")?;
        }
        let new_commit = self.build_commit();
        let reply = self.execute_on_primary(Some(&secret), &new_commit)?;
        ensure_error(&reply, "NOPERM", "a commit after the revocation")?;
        let reply = self.execute_on_primary(Some(&secret), &commit)?;
        ensure!(
            reply == commit_reply,
            "a resend after the revocation got {}, expected {}",
            format_message(&reply),
            format_message(&commit_reply)
        );

        let reply = self.change_user("DROP", "")?;
        get_reported_lsn(&reply)
            .with_context(|| format!("USER.DROP got {}", format_message(&reply)))?;
        self.dropped_user = Some((secret, commit));
        Ok(())
    }
}

/// Fails at the first reply that contradicts an acknowledged change of the user.
pub fn run_user_changer(client: Client) -> Result<()> {
    let recorder = client.recorder;
    let mut changer = UserChanger {
        client,
        dropped_user: None,
    };
    let mut round_count = 0;
    while recorder.sleep_while_running(Duration::from_millis(50)) {
        changer.run_round()?;
        round_count += 1;
    }
    println!("  checked {round_count} life cycles of a user");
    Ok(())
}
