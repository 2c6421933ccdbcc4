//! The reply to `COMMAND DOCS`, from which `valkey-cli` takes its help.

use waybill_protocol::ReplyWriter;

/// The name and summary of each command.
const COMMANDS: &[(&str, &str)] = &[
    (
        "table.create",
        "table column type ... [REQUIRED n column ...] [KEYPREFIX n]: creates a table",
    ),
    (
        "table.addcolumn",
        "table column type: adds a nullable column",
    ),
    (
        "table.renamecolumn",
        "id [AFTER lsn] [VERSION lsn] table column new_name: renames a column",
    ),
    (
        "table.dropcolumn",
        "id [AFTER lsn] [VERSION lsn] table column: drops a column with its values",
    ),
    (
        "table.purge",
        "table [PREFIX p]: makes every node remove the deleted values from its files",
    ),
    (
        "purge.status",
        "returns the LSN through which this node has finished its purges",
    ),
    (
        "table.setlog",
        "table ROWS|CHANGES: sets what the log and the feed hold for an update",
    ),
    (
        "table.guard",
        "id [AFTER lsn] [VERSION lsn] command ...: gives an id to TABLE.CREATE, ADDCOLUMN or SETLOG",
    ),
    (
        "table.drop",
        "id [AFTER lsn] [VERSION lsn] table: drops a table",
    ),
    (
        "table.expire",
        "id [AFTER lsn] table AGE duration | BEFORE lsn | COLUMN column BEFORE time: deletes the old rows of a table",
    ),
    (
        "table.list",
        "[table]: lists the tables, or that one, and their columns",
    ),
    (
        "index.create",
        "id table index n column ... [UNIQUE]: creates an index, which builds in the background",
    ),
    ("index.drop", "id table index: drops an index"),
    ("index.list", "[table]: lists the indexes and their states"),
    (
        "commit",
        "id [AFTER lsn] operation ...: applies the operations atomically and returns the commit LSN",
    ),
    (
        "commit.resolve",
        "id [AFTER lsn]: returns the LSN of a commit, or makes sure that it never commits",
    ),
    ("import.begin", "opens an import and returns its id"),
    (
        "import.part",
        "import_id part_index operation ...: adds rows to an import",
    ),
    ("import.abort", "import_id: discards an import"),
    (
        "read",
        "[LATEST] [MINLSN lsn] [TIMEOUT ms] [MAXLAG ms] [SNAPSHOT id] query ...: reads at one LSN",
    ),
    (
        "snapshot.open",
        "[LATEST] [MINLSN lsn]: pins the current state for later reads",
    ),
    ("snapshot.close", "snapshot_id: releases a snapshot"),
    (
        "snapshot.split",
        "snapshot_id table [PREFIX p] [AFTER key]: returns keys that divide a scan",
    ),
    (
        "feed.read",
        "cursor [LIMIT n] [WAIT ms]: returns the transactions that committed after a cursor",
    ),
    (
        "user.create",
        "id name: creates a user, and returns its secret",
    ),
    (
        "user.rotate",
        "id name [GRACE duration]: replaces the secret of a user, and returns the new one",
    ),
    (
        "user.grant",
        "id name READ|INSERT|WRITE|MANAGE [table [PREFIX p]]: gives a user a right",
    ),
    (
        "user.revoke",
        "id name READ|INSERT|WRITE|MANAGE [table [PREFIX p]]: takes a right from a user",
    ),
    (
        "user.drop",
        "id name: drops a user, and closes its connections",
    ),
    ("user.list", "lists the users and their grants"),
    (
        "user.whoami",
        "[RECEIPTPREFIX]: returns the user of the connection, or null for a role",
    ),
    ("db.digest", "[AT lsn]: hashes all stored data"),
    (
        "db.digestrange",
        "snapshot_id table from before: hashes the rows of a key range",
    ),
    ("db.pin", "lsn: opens a snapshot once this node reaches lsn"),
    ("db.checkpoint", "writes a checkpoint and returns its LSN"),
    (
        "cluster.promote",
        "[ACCEPTLOSS [NOMAJORITY]]: makes this node the primary",
    ),
    ("cluster.add", "node: makes a follower a voter"),
    ("cluster.remove", "node: removes a voter"),
    (
        "cluster.sync",
        "count: sets the number of followers that must sync a commit",
    ),
    (
        "table.stats",
        "returns the approximate row count and the size of each table",
    ),
    (
        "slowlog",
        "GET [count]: lists the most recent slow requests",
    ),
    (
        "backup.report",
        "lsn: tells the node that a backup has reached an LSN",
    ),
    ("info", "describes the node"),
    (
        "config",
        "GET pattern ... | RELOAD: shows the settings, or reads them again",
    ),
    ("role", "returns the node's role as Redis would"),
    (
        "sentinel",
        "subcommand [cluster_name]: names the primary or the followers, for Redis drivers",
    ),
    ("subscribe", "+switch-master: reports each new primary"),
    (
        "hello",
        "[2|3] [AUTH user password]: selects the protocol version",
    ),
    ("auth", "[user] password: authenticates the connection"),
    ("ping", "[message]: checks the connection"),
    ("echo", "message: returns the message"),
    ("quit", "closes the connection"),
    (
        "client",
        "SETNAME name | LIST | KILL ID id: names, lists or closes connections",
    ),
    ("command", "DOCS: lists the commands"),
];

pub fn write_command_docs(writer: &mut ReplyWriter<'_>) {
    writer.begin_map(COMMANDS.len());
    for (name, summary) in COMMANDS {
        writer.write_bytes(name.as_bytes());
        writer.begin_map(3);
        for text in ["summary", summary, "since", "0.1.0", "group", "waybill"] {
            writer.write_bytes(text.as_bytes());
        }
    }
}
