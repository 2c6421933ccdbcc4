//! A certificate authority, node certificates and password files.

use std::fs;
use std::path::PathBuf;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;
use waybill_client::{Connector, Password};

use super::{Disk, Node, build_command, run_command, wait_until};

/// The password of each role is its name followed by this.
pub const PASSWORD_SUFFIX: &str = "-s3cret";

pub struct Secrets {
    directory: TempDir,
    authority: CertifiedIssuer<'static, KeyPair>,
}

impl Secrets {
    /// Writes `ca.pem`, and the password files `admin`, `write` and `read`.
    pub fn generate() -> Self {
        Self::generate_expiring(4096)
    }

    /// As [`Self::generate`], with an authority that expires when `end_year` begins.
    pub fn generate_expiring(end_year: i32) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.not_after = rcgen::date_time_ymd(end_year, 1, 1);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let name = format!("test authority {}", rand::random::<u64>());
        parameters.distinguished_name.push(DnType::CommonName, name);
        let key = KeyPair::generate().unwrap();
        let secrets = Self {
            directory: TempDir::new().unwrap(),
            authority: CertifiedIssuer::self_signed(parameters, key).unwrap(),
        };
        secrets.write_file("ca.pem", &secrets.authority.pem());
        for role in ["admin", "write", "read"] {
            secrets.write_file(role, &format!("{role}{PASSWORD_SUFFIX}\n"));
        }
        secrets
    }

    pub fn get_path(&self, name: &str) -> String {
        let path: PathBuf = self.directory.path().join(name);
        path.to_str().unwrap().to_owned()
    }

    /// Returns the path of the file.
    pub fn write_file(&self, name: &str, text: &str) -> String {
        fs::write(self.get_path(name), text).unwrap();
        self.get_path(name)
    }

    /// Returns the options of `serve` that turn on all three passwords.
    pub fn get_password_options(&self) -> String {
        let format_option = |role| format!("--{role}-password-file {}", self.get_path(role));
        ["admin", "write", "read"].map(format_option).join(" ")
    }

    /// Returns the options of `serve` that turn on TLS, with a new certificate for `host`.
    pub fn issue_tls_options(&self, host: &str) -> String {
        self.issue_expiring_tls_options(host, 4000)
    }

    /// As [`Self::issue_tls_options`], with a certificate that expires when `end_year` begins.
    pub fn issue_expiring_tls_options(&self, host: &str, end_year: i32) -> String {
        let key = KeyPair::generate().unwrap();
        let mut parameters = CertificateParams::new([host.to_owned()]).unwrap();
        parameters.not_after = rcgen::date_time_ymd(end_year, 1, 1);
        let certificate = parameters.signed_by(&key, &self.authority).unwrap();
        format!(
            "--tls-cert {} --tls-key {} --tls-ca {}",
            self.write_file(&format!("{host}.pem"), &certificate.pem()),
            self.write_file(&format!("{host}.key"), &key.serialize_pem()),
            self.get_path("ca.pem")
        )
    }

    /// Returns the options of a client subcommand that uses TLS and the password of `role`.
    pub fn get_client_options(&self, role: &str) -> String {
        let (ca_file, password_file) = (self.get_path("ca.pem"), self.get_path(role));
        format!("--tls-ca {ca_file} --password-file {password_file}")
    }

    pub fn get_tls_connector(&self) -> Connector {
        Connector::default()
            .with_tls(self.get_path("ca.pem"))
            .unwrap()
    }

    pub fn get_connector(&self, role: &str) -> Connector {
        let password = Password::new(format!("{role}{PASSWORD_SUFFIX}"));
        self.get_tls_connector().with_password(password)
    }

    /// Returns a stopped node with TLS and all passwords.
    pub fn prepare_node(&self, arguments: &str) -> Node {
        let mut node = Node::new(Disk::create_plain(), "");
        let tls_options = self.issue_tls_options(node.address.split_once(':').unwrap().0);
        node.arguments = format!("{tls_options} {} {arguments}", self.get_password_options());
        node
    }

    /// Starts a node with TLS and all passwords: a new primary, unless `arguments` has `--follow`.
    pub fn start_node(&self, arguments: &str) -> Node {
        let mut node = self.prepare_node(arguments);
        if !arguments.contains("--follow") {
            node.create_database();
        }
        node.spawn();
        self.wait_until_serving(&node);
        node
    }

    pub fn wait_until_serving(&self, node: &Node) {
        let (address, options) = (&node.address, self.get_client_options("read"));
        let arguments = format!("status --no-discovery --address {address} {options}");
        wait_until("the node serves", || {
            run_command(&mut build_command(&arguments)).status == Some(0)
        });
    }
}
