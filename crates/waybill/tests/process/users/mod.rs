//! Named users, through real connections.

mod isolation;
mod life_cycle;
mod rights;
mod sharing;
mod subcommands;
mod undo;

use crate::harness::{Connection, Disk, Node, PASSWORD_SUFFIX, Secrets, wait_until};

/// A primary with the table `t (n INT, s TEXT)` and all passwords, without TLS.
struct Fixture {
    secrets: Secrets,
    primary: Node,
    admin: Connection,
}

impl Fixture {
    fn start(arguments: &str) -> Self {
        let (secrets, mut primary) = (Secrets::generate(), Node::create_primary(""));
        primary.kill();
        primary.arguments = format!("{} {arguments}", secrets.get_password_options());
        let admin = start_node(&mut primary);
        Self {
            secrets,
            primary,
            admin,
        }
    }

    fn start_follower(&self) -> Node {
        let (address, passwords) = (&self.primary.address, self.secrets.get_password_options());
        let mut node = Node::new(
            Disk::create_plain(),
            &format!("--follow {address} {passwords}"),
        );
        start_node(&mut node);
        node
    }

    fn restart_primary(&mut self) {
        self.primary.kill();
        self.admin = start_node(&mut self.primary);
    }

    /// Creates a user with the grants that `;` separates, and returns its secret.
    #[track_caller]
    fn create_user(&mut self, name: &str, grants: &str) -> String {
        let secret = self.admin.execute(&format!("USER.CREATE - {name}"));
        assert!(secret.starts_with("wbu_"), "{secret}");
        for grant in grants.split_terminator(';') {
            self.admin
                .execute_for_number(&format!("USER.GRANT - {name} {grant}"));
        }
        secret
    }

    #[track_caller]
    fn connect_new_user(&mut self, name: &str, grants: &str) -> Connection {
        let secret = self.create_user(name, grants);
        connect_with(&self.primary, &secret)
    }
}

/// Returns an admin's connection once the node serves.
fn start_node(node: &mut Node) -> Connection {
    node.spawn();
    let mut admin = connect_with(node, &format!("admin{PASSWORD_SUFFIX}"));
    wait_until("the node serves", || admin.get_info("state") == "serving");
    admin
}

#[track_caller]
fn connect_with(node: &Node, password: &str) -> Connection {
    let mut connection = node.connect();
    assert_eq!(connection.execute(&format!("AUTH {password}")), "OK");
    connection
}

/// Asserts that the reply to `request` starts with `expected`, and returns it.
#[track_caller]
fn assert_reply(connection: &mut Connection, request: &str, expected: &str) -> String {
    let reply = connection.execute(request);
    assert!(
        reply.starts_with(expected),
        "{request}: expected {expected:?}, got {reply:?}"
    );
    reply
}
