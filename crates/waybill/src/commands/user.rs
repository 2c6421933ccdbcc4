//! `waybill user`

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Subcommand};
use waybill_client::{Client, Grant, Password, Right};
use waybill_protocol::parse_duration;

use crate::discovery::AddressOptions;
use crate::table::print_table;

#[derive(Args)]
pub struct Options {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Show the users and their grants.
    List(AddressOptions),
    /// Create a user without grants, and print its secret, which is not shown again.
    Create(UserOptions),
    /// Print a new secret of a user. The earlier ones end, and so do their connections.
    Rotate {
        #[command(flatten)]
        user: UserOptions,
        /// Keep the earlier secrets valid for this long.
        #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
        grace: Duration,
    },
    /// Give a user a right.
    Grant(GrantOptions),
    /// Take a right from a user, also on its open connections.
    Revoke(GrantOptions),
    /// Drop a user, and close its connections.
    Drop(UserOptions),
}

#[derive(Args)]
struct UserOptions {
    /// The name of the user.
    name: String,
    #[command(flatten)]
    nodes: AddressOptions,
}

#[derive(Args)]
struct GrantOptions {
    #[command(flatten)]
    user: UserOptions,
    /// read, insert, write or manage. Each of the last three includes those before it, but not read.
    #[arg(value_parser = |text: &str| Right::parse(text.as_bytes()).map_err(|error| error.message.to_string()))]
    right: Right,
    /// [default: all tables]
    table: Option<String>,
    /// Only the rows whose key starts with this text.
    #[arg(long, value_name = "TEXT", requires = "table", value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
}

impl GrantOptions {
    fn build_grant(&self) -> Grant {
        Grant {
            right: self.right,
            table: self.table.clone(),
            prefix: self.prefix.clone().unwrap_or_default().into(),
        }
    }
}

pub async fn run(options: Options) -> Result<ExitCode> {
    match options.action {
        Action::List(nodes) => print_users(&nodes.connect_client().await?, None).await?,
        Action::Create(UserOptions { name, nodes }) => {
            print_secret(&nodes.connect_client().await?.create_user(&name).await?)?;
        }
        Action::Rotate { user, grace } => {
            let client = user.nodes.connect_client().await?;
            print_secret(&client.rotate_secret(&user.name, grace).await?)?;
        }
        Action::Grant(options) => {
            let (client, name) = (
                options.user.nodes.connect_client().await?,
                &options.user.name,
            );
            client.grant_right(name, &options.build_grant()).await?;
            print_users(&client, Some(name)).await?;
        }
        Action::Revoke(options) => {
            let (client, name) = (
                options.user.nodes.connect_client().await?,
                &options.user.name,
            );
            client.revoke_right(name, &options.build_grant()).await?;
            print_users(&client, Some(name)).await?;
        }
        Action::Drop(UserOptions { name, nodes }) => {
            let lsn = nodes.connect_client().await?.drop_user(&name).await?;
            writeln!(io::stdout(), "dropped user {name} at LSN {lsn}")?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_secret(secret: &Password) -> Result<()> {
    let result = io::stdout().write_all(&[secret.expose_secret(), b"\n"].concat());
    result.context("cannot print the new secret; `waybill user rotate` makes another")
}

/// Prints all users, or the one with `name`.
async fn print_users(client: &Client, name: Option<&str>) -> Result<()> {
    let mut users = client.list_users().await?;
    users.retain(|user| name.is_none_or(|name| user.name == name));
    let rows = users.into_iter().map(|user| {
        let grace_end = user.grace_end_times.iter().max();
        let grants = Vec::from_iter(user.grants.iter().map(Grant::to_string));
        [
            user.name,
            grace_end.map_or("-".into(), |&time| {
                humantime::format_rfc3339_seconds(time).to_string()
            }),
            if grants.is_empty() {
                "-".into()
            } else {
                grants.join(", ")
            },
        ]
    });
    Ok(print_table(
        ["USER", "GRACE UNTIL", "GRANTS"],
        &Vec::from_iter(rows),
    )?)
}
