//! Who may connect, and which commands each role may run.

use std::collections::HashMap;
use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ring::digest::{Digest, SHA256, digest};
use subtle::ConstantTimeEq;
use tokio::net::TcpStream;
use waybill_net::{Connector, Password, Stream};
use waybill_protocol::{CommandKind, Credentials, parse_duration};

use crate::ServerError;
use crate::certificate::Certificate;

/// The user name that stock clients send when they are given only a password.
pub const DEFAULT_USER: &[u8] = b"default";

/// The TLS and password settings of a node.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityOptions {
    /// Passwords, one per line, for all commands. A follower sends the first one to its upstream.
    /// WAYBILL_ADMIN_PASSWORD can hold the password instead
    #[arg(long, value_name = "FILE")]
    pub admin_password_file: Option<PathBuf>,
    /// Passwords for commits, imports and reads. WAYBILL_WRITE_PASSWORD can hold one instead
    #[arg(long, value_name = "FILE")]
    pub write_password_file: Option<PathBuf>,
    /// Passwords for reads, INFO and metrics. WAYBILL_READ_PASSWORD can hold one instead
    #[arg(long, value_name = "FILE")]
    pub read_password_file: Option<PathBuf>,
    /// Listen on a non-loopback address without passwords: anyone who connects is an admin
    #[arg(long)]
    pub insecure_no_auth: bool,
    /// Accept and send passwords without TLS also on addresses other than loopback
    #[arg(long)]
    pub insecure_no_tls: bool,
    /// Close a connection that has not finished its TLS handshake and AUTH after this long
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    pub auth_timeout: Duration,
    /// Require TLS on all connections, and present this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// PEM private key of --tls-cert
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Connect to other nodes with TLS, and trust these PEM certificates [default: --tls-cert]
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
}

/// What a connection may do. Each role includes the ones before it. A named user has `Write`, within its grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Unauthenticated,
    Read,
    Write,
    Admin,
}

impl Role {
    /// Returns the lowest role that may run `command`.
    #[inline]
    #[deny(
        clippy::wildcard_enum_match_arm,
        clippy::match_wildcard_for_single_variants,
        reason = "a new command must not compile until it names its role"
    )]
    pub fn get_required(command: CommandKind) -> Self {
        match command {
            CommandKind::Authenticate
            | CommandKind::Hello
            | CommandKind::Quit
            | CommandKind::DisableReplies => Self::Unauthenticated,
            CommandKind::Read
            | CommandKind::ReadFeed
            | CommandKind::ListTables
            | CommandKind::ListIndexes
            | CommandKind::ListTableSizes
            | CommandKind::OpenSnapshot
            | CommandKind::CloseSnapshot
            | CommandKind::SplitSnapshot
            | CommandKind::GetUserName
            | CommandKind::Info
            | CommandKind::DescribeRole
            | CommandKind::QuerySentinel
            | CommandKind::ChangeSubscriptions
            | CommandKind::Ping
            | CommandKind::Echo
            | CommandKind::SetClientAttribute
            | CommandKind::SetClientName
            | CommandKind::BeginMulti
            | CommandKind::ExecuteMulti
            | CommandKind::DiscardMulti
            | CommandKind::SelectDatabase
            | CommandKind::DescribeCommands => Self::Read,
            CommandKind::Commit
            | CommandKind::ResolveCommit
            | CommandKind::ChangeSchema
            | CommandKind::BeginImport
            | CommandKind::AddImportPart
            | CommandKind::AbortImport => Self::Write,
            CommandKind::DropSchemaObject
            | CommandKind::ChangeUser
            | CommandKind::ListUsers
            | CommandKind::Digest
            | CommandKind::DigestRange
            | CommandKind::PinView
            | CommandKind::ReadForRepair
            | CommandKind::ListCachedQueries
            | CommandKind::Checkpoint
            | CommandKind::GetPurgeStatus
            | CommandKind::ListSettings
            | CommandKind::ReloadSettings
            | CommandKind::ListClients
            | CommandKind::KillClient
            | CommandKind::ListSlowRequests
            | CommandKind::ReportBackup
            | CommandKind::Replicate
            | CommandKind::Promote
            | CommandKind::AddMember
            | CommandKind::RemoveMember
            | CommandKind::SetSyncFollowers => Self::Admin,
        }
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Unauthenticated => "unauthenticated",
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

impl SecurityOptions {
    /// Returns how this node connects to the other nodes of its cluster.
    pub fn load_connector(&self) -> Result<Connector, ServerError> {
        Ok(Security::load(self, None)?.1)
    }

    fn load_certificate(&self) -> Result<Option<Arc<Certificate>>, ServerError> {
        let Some((certificate_file, key_file)) = self.tls_cert.as_ref().zip(self.tls_key.as_ref())
        else {
            return Ok(None);
        };
        let ca_file = self.tls_ca.as_ref().unwrap_or(certificate_file);
        Ok(Some(
            Certificate::load(certificate_file, key_file, ca_file)?.into(),
        ))
    }

    fn build_connector(&self, admin_password: Option<&Password>) -> Result<Connector, ServerError> {
        let mut connector = Connector::default().with_insecure_no_tls(self.insecure_no_tls);
        // A node that requires TLS never sends its password in plain text.
        if let Some(ca_file) = self.tls_ca.as_ref().or(self.tls_cert.as_ref()) {
            connector = connector.with_tls(ca_file)?;
        }
        if let Some(password) = admin_password {
            connector = connector.with_password(password.clone());
        }
        Ok(connector)
    }
}

/// A password of this node, and the role that it gives.
#[derive(Clone, Copy)]
pub struct Grant {
    pub role: Role,
    /// The position of the password among those of `role`, from 1.
    pub password_number: usize,
    /// Digests have one length, so that a comparison does not reveal that of a password.
    digest: Digest,
}

/// The loaded passwords and certificate, which all listeners share. A reload replaces the whole.
#[derive(Clone)]
pub struct Security {
    grants: Vec<Grant>,
    /// The contents of the password files that are pipes, which a reload cannot read again.
    piped_passwords: HashMap<PathBuf, Vec<Password>>,
    /// The one that this node sends to others.
    admin_password: Option<Password>,
    pub certificate: Option<Arc<Certificate>>,
    allows_open_access: bool,
    allows_clear_text: bool,
}

impl Security {
    /// Also returns how this node connects to others. Each password file is read once, so it can be a pipe.
    /// A drained pipe keeps the passwords that it has in `previous`.
    pub fn load(
        options: &SecurityOptions,
        previous: Option<&Self>,
    ) -> Result<(Self, Connector), ServerError> {
        let mut piped_passwords = HashMap::new();
        let is_pipe =
            |path: &&PathBuf| path.metadata().is_ok_and(|file| file.file_type().is_fifo());
        let mut load_passwords = |file: &Option<PathBuf>, name| {
            let Some(path) = file.as_ref().filter(is_pipe) else {
                return Password::load_all(file.as_deref(), name);
            };
            let drained = previous.and_then(|security| security.piped_passwords.get(path));
            let passwords =
                Password::reload_all(Some(path), name, drained.map_or(&[], Vec::as_slice))?;
            piped_passwords.insert(path.clone(), passwords.clone());
            Ok(passwords)
        };
        let admin = load_passwords(&options.admin_password_file, "WAYBILL_ADMIN_PASSWORD")?;
        let admin_password = admin.first().cloned();
        let write = load_passwords(&options.write_password_file, "WAYBILL_WRITE_PASSWORD")?;
        let read = load_passwords(&options.read_password_file, "WAYBILL_READ_PASSWORD")?;
        if admin.is_empty() && !(write.is_empty() && read.is_empty()) {
            return Err(ServerError::MissingAdminPassword);
        }
        let mut grants = Vec::new();
        for (role, passwords) in [
            (Role::Admin, admin),
            (Role::Write, write),
            (Role::Read, read),
        ] {
            for (password, password_number) in passwords.iter().zip(1..) {
                let digest = digest(&SHA256, password.expose_secret());
                if find_grant(&grants, &digest).is_some_and(|other| other.role != role) {
                    return Err(ServerError::SharedPassword);
                }
                grants.push(Grant {
                    role,
                    password_number,
                    digest,
                });
            }
        }
        let connector = options.build_connector(admin_password.as_ref())?;
        let security = Self {
            grants,
            piped_passwords,
            admin_password,
            certificate: options.load_certificate()?,
            allows_open_access: options.insecure_no_auth,
            allows_clear_text: options.insecure_no_tls,
        };
        Ok((security, connector))
    }

    /// As [`Self::load`], but keeps the passwords.
    pub fn reload_tls_files(
        &self,
        options: &SecurityOptions,
    ) -> Result<(Self, Connector), ServerError> {
        let security = Self {
            certificate: options.load_certificate()?,
            ..self.clone()
        };
        Ok((
            security,
            options.build_connector(self.admin_password.as_ref())?,
        ))
    }

    pub fn has_passwords(&self) -> bool {
        !self.grants.is_empty()
    }

    /// Returns the role of a new connection.
    pub fn get_initial_role(&self) -> Role {
        match self.has_passwords() {
            true => Role::Unauthenticated,
            false => Role::Admin,
        }
    }

    /// Returns the grant of the password. A user name must be `default` or the name of its role.
    pub fn authenticate(&self, credentials: &Credentials<'_>) -> Option<Grant> {
        let grant = find_grant(&self.grants, &digest(&SHA256, credentials.password))?;
        let user = credentials.user.unwrap_or(DEFAULT_USER);
        (user == DEFAULT_USER || user == grant.role.get_name().as_bytes()).then_some(grant)
    }

    /// Returns the current grant of the password of `previous`, if that still gives the same role.
    pub fn renew_grant(&self, previous: &Grant) -> Option<Grant> {
        // Both digests are this node's own, so the time of the comparison reveals nothing.
        let is_same = |grant: &&Grant| {
            grant.role == previous.role && grant.digest.as_ref() == previous.digest.as_ref()
        };
        self.grants.iter().find(is_same).copied()
    }

    /// Fails if listening on `address` would give other machines access without a password, or let
    /// them send one without TLS.
    pub fn check_listen_address(&self, address: SocketAddr) -> Result<(), ServerError> {
        if address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        match (self.has_passwords(), &self.certificate) {
            (false, _) if !self.allows_open_access => return Err(ServerError::OpenAccess(address)),
            (false, _) => tracing::warn!(%address, "anyone who can connect has full access"),
            (true, None) if !self.allows_clear_text => return Err(ServerError::ClearText(address)),
            (true, None) => tracing::warn!(%address, "passwords travel in clear text"),
            (true, Some(_)) => {}
        }
        Ok(())
    }

    /// Performs the TLS handshake, if TLS is on. See [`waybill_net::TlsAcceptor::accept`].
    pub async fn accept_stream(
        &self,
        socket: TcpStream,
        plain_text_reply: &[u8],
    ) -> io::Result<Box<dyn Stream>> {
        match &self.certificate {
            // Boxed to keep the state of the handshake out of every connection's future.
            Some(certificate) => {
                Box::pin(certificate.acceptor.accept(socket, plain_text_reply)).await
            }
            None => Ok(Box::new(socket)),
        }
    }
}

/// Compares `digest` with all of `grants`, each in constant time.
fn find_grant(grants: &[Grant], digest: &Digest) -> Option<Grant> {
    let matches =
        (grants.iter()).filter(|grant| grant.digest.as_ref().ct_eq(digest.as_ref()).into());
    matches.min_by_key(|grant| grant.password_number).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn non_loopback_address_needs_a_password_and_tls_or_their_opt_outs() {
        let is_allowed =
            |address: &str,
             has_password: bool,
             [allows_open_access, allows_clear_text]: [bool; 2]| {
                let grant = has_password.then(|| Grant {
                    role: Role::Admin,
                    password_number: 1,
                    digest: digest(&SHA256, b"secret"),
                });
                let security = Security {
                    grants: grant.into_iter().collect(),
                    piped_passwords: HashMap::new(),
                    admin_password: None,
                    certificate: None,
                    allows_open_access,
                    allows_clear_text,
                };
                security
                    .check_listen_address(address.parse().unwrap())
                    .is_ok()
            };
        for address in ["127.1.2.3:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            assert!(is_allowed(address, false, [false, false]), "{address}");
            assert!(is_allowed(address, true, [false, false]), "{address}");
        }
        for address in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"] {
            assert!(!is_allowed(address, false, [false, true]), "{address}");
            assert!(is_allowed(address, false, [true, false]), "{address}");
            assert!(!is_allowed(address, true, [true, false]), "{address}");
            assert!(is_allowed(address, true, [false, true]), "{address}");
        }
    }
}
