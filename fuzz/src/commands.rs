//! Runs commands on a primary, without a server.

use std::pin::pin;
use std::task::{Context, Waker};

use waybill_engine::{CommitBatch, Database, ImportPart, UserRequest, WriteRequest};
use waybill_protocol::{Command, Parsed, RequestParser, encode_request};
use waybill_store::IoMode;

use crate::run_stages;

fn create_write(database: &Database, command: Command<'_>) -> Option<WriteRequest> {
    let (view, mut batch) = (database.get_view(), CommitBatch::default());
    match command {
        Command::Commit {
            id,
            after_lsn,
            operations,
        } => {
            batch.add_commit(view.get_schema(), id, operations);
            batch.set_after_lsn(after_lsn);
        }
        Command::ResolveCommit { id, after_lsn } => {
            batch.add_resolve(id);
            batch.set_after_lsn(after_lsn);
        }
        Command::ChangeSchema(command) | Command::DropSchemaObject(command) => {
            batch.add_schema_command(command)
        }
        Command::ChangeUser(command) => batch.add_user_command(UserRequest {
            command: *command,
            secret_digest: [view.get_lsn() as u8; 32],
            salt: [1; 16],
        }),
        Command::BeginImport => return Some(WriteRequest::BeginImport),
        Command::AbortImport { import_id } => return Some(WriteRequest::AbortImport(import_id)),
        Command::AddImportPart {
            import_id,
            part_index,
            operations,
        } => {
            let mut part =
                ImportPart::encode(view.get_schema(), import_id, part_index, operations).ok()?;
            database.prefetch_part(&mut part);
            return Some(WriteRequest::AddImportPart(part));
        }
        Command::Read { mut queries, .. } => {
            while !queries.is_empty() && queries.take_query().is_ok() {}
            return None;
        }
        _ => return None,
    }
    assert!(database.prefetch(&mut batch, IoMode::Blocking));
    Some(WriteRequest::Commits(batch))
}

/// Runs a command to its end, if it is a valid write.
pub fn run_command(database: &Database, arguments: &[&[u8]]) {
    let (request, mut parser) = (encode_request(arguments), RequestParser::default());
    if parser.parse(&request).unwrap() != Parsed::Request(request.len()) {
        return assert!(arguments.is_empty());
    }
    let command = Command::parse(parser.get_arguments(&request)).ok();
    if let Some(write) = command.and_then(|command| create_write(database, command)) {
        assert!(write.estimate_pending_memory() > write.get_size_bytes());
        let outcomes = pin!(database.submit(write));
        run_stages(database).unwrap();
        assert!(
            outcomes
                .poll(&mut Context::from_waker(Waker::noop()))
                .is_ready()
        );
    }
}

pub fn split_phrase(phrase: &str) -> Vec<&[u8]> {
    phrase.split(' ').map(str::as_bytes).collect()
}
