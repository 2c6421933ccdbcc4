//! A connection that uploads imports, and commits, aborts or abandons them.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_engine::{Database, ImportPart, Outcome, PendingOutcomes, WriteRequest};
use waybill_protocol::{self as protocol, Error, ErrorCode};
use waybill_wal::Lsn;

use super::generator::{generate_import_parts, generate_operations};
use super::{Client, parse_command, poll_replies};
use crate::Result;
use crate::model::request::{Command, Import, Operation, Request};
use crate::violation::ensure;
use crate::world::World;

/// An open import.
struct Upload {
    id: Lsn,
    parts: Rc<[Vec<Operation>]>,
    sent_part_count: usize,
}

/// A client that sends one import at a time.
#[derive(Default)]
pub struct Importer {
    upload: Option<Upload>,
    /// The replies to `IMPORT.BEGIN`, `IMPORT.PART` and `IMPORT.ABORT`.
    pending: VecDeque<PendingOutcomes>,
    /// Sends the commits.
    client: Client,
    paused_until: Duration,
}

impl Importer {
    pub fn is_idle(&self) -> bool {
        self.upload.is_none() && self.pending.is_empty() && self.client.is_idle()
    }

    /// See [`Client::run_step`].
    pub fn run_step(
        &mut self,
        world: &mut World,
        primary: Option<&Arc<Database>>,
        creates_requests: bool,
    ) -> Result {
        self.client.run_step(world, primary, false)?;
        while let Some(mut replies) = self.pending.front_mut().and_then(poll_replies) {
            self.pending.pop_front();
            self.handle_reply(world, replies.remove(0))?;
        }
        let Some(database) = primary.filter(|_| world.get_time() >= self.paused_until) else {
            return Ok(());
        };
        if world.choose_one_in(4) && !world.settings.targets_operands {
            self.paused_until = world.choose_deadline(200);
        }
        if let Some(upload) = self.upload.take() {
            self.advance_upload(world, database, upload)?;
        } else if creates_requests && self.is_idle() {
            self.pending
                .push_back(database.submit(WriteRequest::BeginImport));
        }
        Ok(())
    }

    fn advance_upload(
        &mut self,
        world: &mut World,
        database: &Database,
        mut upload: Upload,
    ) -> Result {
        let view = database.get_view();
        if world.choose_one_in(40) {
            // Without an abort, the import ends by its timeout or its log limit.
            if world.random.random() {
                self.pending
                    .push_back(database.submit(WriteRequest::AbortImport(upload.id)));
            }
        } else if upload.sent_part_count < upload.parts.len() {
            let part_index = match world.choose_one_in(8) {
                true => world.random.random_range(0..=upload.sent_part_count),
                false => upload.sent_part_count,
            };
            upload.sent_part_count = upload.sent_part_count.max(part_index + 1);
            let mut command = Command::new(&[&"IMPORT.PART", &upload.id, &part_index]);
            command.push_operations(&upload.parts[part_index]);
            let part = parse_command(&command, |command| match command {
                protocol::Command::AddImportPart {
                    import_id,
                    part_index,
                    operations,
                } => ImportPart::encode(view.get_schema(), import_id, part_index, operations),
                command => unreachable!("{command:?} is not a part"),
            });
            // Encoding fails if a table or a column of the part does not exist.
            if let Ok(mut part) = part {
                if part.has_inserts() {
                    database.prefetch_part(&mut part);
                }
                self.pending
                    .push_back(database.submit(WriteRequest::AddImportPart(part)));
                self.upload = Some(upload);
            }
        } else {
            let operations = match world.random.random() && !world.settings.targets_operands {
                true => generate_operations(world, &view)?,
                false => Vec::new(),
            };
            let import = Import {
                id: upload.id,
                parts: upload.parts,
                is_confirmed: self.pending.is_empty(),
            };
            let (request, now) = (
                Request::Commit {
                    has_id: true,
                    import: Some(import),
                    operations,
                },
                world.get_time(),
            );
            self.client
                .queue_request(world.model.add_request(request, now));
        }
        Ok(())
    }

    fn handle_reply(&mut self, world: &mut World, reply: Result<Outcome, Error>) -> Result {
        match reply {
            Ok(Outcome::ImportOpened(id)) => {
                ensure!(
                    (world.model.get_entry(id))
                        .is_some_and(|entry| entry.state.open_imports.contains(&id)),
                    WitnessedBeforeExposure,
                    "import {id} is acknowledged, but LSN {id} is not a durable start of an import"
                );
                let parts = generate_import_parts(world).into();
                self.upload = Some(Upload {
                    id,
                    parts,
                    sent_part_count: 0,
                });
            }
            Ok(outcome) => ensure!(
                outcome == Outcome::Logged,
                Serializability,
                "an import command is answered with {outcome:?}"
            ),
            Err(error) => {
                ensure!(
                    error.code != ErrorCode::Corrupt || world.has_stored_damage,
                    NoFalseError,
                    "an import command is answered with \"{error}\""
                );
                self.upload = None;
            }
        }
        Ok(())
    }
}
