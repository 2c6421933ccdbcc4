//! A primary that runs only the steps that a test asks for.

use std::ops::ControlFlow;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use waybill_engine::*;
use waybill_faultfs::{FaultFileSystem, generate_filler};
use waybill_protocol::{Command, RequestParser, encode_request};
use waybill_store::{IoMode, ScanOptions};
use waybill_vfs::StorageError;
use waybill_wal::DatabaseId;

const DATABASE_ID: DatabaseId = DatabaseId(7);
pub const DIRECTORY: &str = "/data";

#[derive(Default)]
pub struct ManualClock(AtomicU64);

impl ManualClock {
    pub fn advance(&self, seconds: u64) {
        self.0.fetch_add(seconds, Relaxed);
    }
}

impl Clock for ManualClock {
    fn get_monotonic_time(&self) -> Duration {
        Duration::from_secs(self.0.load(Relaxed))
    }

    fn get_unix_time(&self) -> Duration {
        self.get_monotonic_time()
    }
}

pub struct Primary {
    pub database: Arc<Database>,
    pub disk: FaultFileSystem,
    pub clock: Arc<ManualClock>,
    /// Whether a stage may fail with corruption.
    pub is_damaged: bool,
    options: DatabaseOptions,
}

/// A submitted command.
pub struct Pending(pub PendingOutcomes);

impl Pending {
    /// Returns the reply as text, or `None` if it is still withheld.
    pub fn poll_reply(&mut self) -> Option<String> {
        self.poll_replies().map(|mut replies| replies.remove(0))
    }

    pub fn poll_replies(&mut self) -> Option<Vec<String>> {
        let Poll::Ready(outcomes) =
            Pin::new(&mut self.0).poll(&mut Context::from_waker(Waker::noop()))
        else {
            return None;
        };
        let format_outcome = |outcome: &Result<_, waybill_protocol::Error>| match outcome {
            Ok(Outcome::Committed(number) | Outcome::ImportOpened(number)) => number.to_string(),
            Ok(Outcome::Returned(lsn, values)) => (values.iter_values())
                .fold(lsn.to_string(), |reply, text| {
                    format!("{reply} {}", text.unwrap_or(b"null").escape_ascii())
                }),
            Ok(Outcome::Fenced) => "null".into(),
            Ok(Outcome::Logged) => "OK".into(),
            Err(error) => error.to_string(),
        };
        Some(outcomes.iter().map(format_outcome).collect())
    }
}

impl Primary {
    /// Starts a new database with the table `t (n INT, s TEXT)`.
    pub fn create() -> Self {
        Self::create_with_options(DatabaseOptions::default())
    }

    pub fn create_with_options(options: DatabaseOptions) -> Self {
        let primary = Self::open(create_disk(), Arc::default(), options, false);
        primary.commit("TABLE.CREATE t n INT s TEXT");
        primary
    }

    fn open(
        disk: FaultFileSystem,
        clock: Arc<ManualClock>,
        options: DatabaseOptions,
        is_damaged: bool,
    ) -> Self {
        let database = open_database(&disk, &clock, &options).unwrap();
        database.append_epoch(&waybill_engine::EpochStart {
            id: database.get_applied_lsn(),
            term: 1,
            ..Default::default()
        });
        database.accept_writes();
        let primary = Self {
            database,
            disk,
            clock,
            is_damaged,
            options,
        };
        primary.run_until_idle();
        primary
    }

    pub fn open_empty_follower(&self) -> Arc<Database> {
        self.open_follower(&create_disk())
    }

    pub fn open_follower(&self, disk: &FaultFileSystem) -> Arc<Database> {
        self.try_open_follower(disk).unwrap()
    }

    pub fn try_open_follower(&self, disk: &FaultFileSystem) -> Result<Arc<Database>, StorageError> {
        open_database(disk, &self.clock, &self.options)
    }

    pub fn restart_after_power_loss(self) -> Self {
        Self::open(
            self.disk.simulate_power_loss(),
            self.clock,
            self.options,
            self.is_damaged,
        )
    }

    pub fn run_stages(&self, stages: &[Stage]) -> bool {
        stages.iter().fold(false, |has_worked, &stage| {
            match self.database.run_stage(stage) {
                Err(error) if self.is_damaged && error.is_corruption() => has_worked,
                result => result.unwrap() | has_worked,
            }
        })
    }

    pub fn run_until_idle(&self) {
        while self.run_stages(&Stage::ALL) {}
    }

    pub fn take_checkpoint(&self) {
        drop(self.database.request_checkpoint());
        self.run_stages(&[Stage::Apply, Stage::Publish]);
        self.run_until_idle();
        assert_eq!(
            self.database.get_checkpoint_lsn(),
            self.database.get_view().get_lsn()
        );
    }

    /// Parses and prefetches a command whose arguments are separated by spaces.
    pub fn try_prepare(&self, command: &str) -> Result<WriteRequest, waybill_protocol::Error> {
        let request = encode_request(&command.split(' ').collect::<Vec<_>>());
        let mut parser = RequestParser::default();
        parser.parse(&request).unwrap();
        let (view, mut batch) = (self.database.get_view(), CommitBatch::default());
        match Command::parse(parser.get_arguments(&request))? {
            Command::Commit { id, operations, .. } => {
                batch.add_commit(view.get_schema(), id, operations)
            }
            Command::ResolveCommit { id, .. } => batch.add_resolve(id),
            Command::ChangeSchema(command) | Command::DropSchemaObject(command) => {
                batch.add_schema_command(command)
            }
            Command::BeginImport => return Ok(WriteRequest::BeginImport),
            Command::AbortImport { import_id } => return Ok(WriteRequest::AbortImport(import_id)),
            Command::AddImportPart {
                import_id,
                part_index,
                operations,
            } => {
                let mut part =
                    ImportPart::encode(view.get_schema(), import_id, part_index, operations)?;
                self.database.prefetch_part(&mut part);
                return Ok(WriteRequest::AddImportPart(part));
            }
            command => panic!("{command:?} is not a write"),
        }
        assert!(self.database.prefetch(&mut batch, IoMode::Blocking));
        Ok(WriteRequest::Commits(batch))
    }

    /// Binds and prefetches one batch with a `COMMIT id` for each of `commits`.
    pub fn prepare_batch(
        &self,
        client_id: ClientId,
        id: Option<&[u8]>,
        commits: &[&str],
    ) -> CommitBatch {
        let mut batch = self.bind_batch(client_id, id, commits);
        assert!(self.database.prefetch(&mut batch, IoMode::Blocking));
        batch
    }

    /// As [`Self::prepare_batch`], without the prefetch.
    pub fn bind_batch(
        &self,
        client_id: ClientId,
        id: Option<&[u8]>,
        commits: &[&str],
    ) -> CommitBatch {
        let view = self.database.get_view();
        let mut batch = CommitBatch::new(client_id);
        for operations in commits {
            let request = encode_request(&operations.split(' ').collect::<Vec<_>>());
            let mut parser = RequestParser::default();
            parser.parse(&request).unwrap();
            batch.add_commit(view.get_schema(), id, parser.get_arguments(&request));
        }
        batch
    }

    pub fn submit_batch(&self, client_id: ClientId, commits: &[&str]) -> Pending {
        let batch = self.prepare_batch(client_id, None, commits);
        Pending(self.database.submit(WriteRequest::Commits(batch)))
    }

    pub fn prepare(&self, command: &str) -> WriteRequest {
        self.try_prepare(command).unwrap()
    }

    pub fn submit(&self, command: &str) -> Pending {
        Pending(self.database.submit(self.prepare(command)))
    }

    pub fn finish(&self, request: WriteRequest) -> String {
        let mut pending = Pending(self.database.submit(request));
        self.run_until_idle();
        pending.poll_reply().expect("the database is idle")
    }

    pub fn execute(&self, command: &str) -> String {
        self.try_prepare(command)
            .map_or_else(|error| error.to_string(), |request| self.finish(request))
    }

    /// Executes a command that must return a number.
    #[track_caller]
    pub fn commit(&self, command: &str) -> u64 {
        let reply = self.execute(command);
        reply
            .parse()
            .unwrap_or_else(|_| panic!("expected a number, got {reply:?}"))
    }

    /// Opens an import with one part.
    pub fn stage_import(&self, operations: &str) -> u64 {
        let import_id = self.commit("IMPORT.BEGIN");
        assert_eq!(
            self.execute(&format!("IMPORT.PART {import_id} 0 {operations}")),
            "OK"
        );
        import_id
    }

    /// Returns the rows of `t` as `key=value,value`, with their versions.
    pub fn list_versioned_rows(&self) -> Vec<(String, u64)> {
        let (view, mut rows) = (self.database.get_view(), Vec::new());
        let table = view.get_schema().find_table(b"t").unwrap();
        view.scan(
            table.id,
            ScanOptions::ALL,
            IoMode::Blocking,
            |key, version, row| {
                let values = table.decode_row(row).map(|(_, _, value)| match value {
                    Value::Integer(integer) => integer.to_string(),
                    Value::Bytes(bytes) => bytes.escape_ascii().to_string(),
                });
                rows.push((
                    format!(
                        "{}={}",
                        key.escape_ascii(),
                        values.collect::<Vec<_>>().join(",")
                    ),
                    version,
                ));
                ControlFlow::Continue(())
            },
        )
        .unwrap();
        rows
    }

    pub fn list_rows(&self) -> Vec<String> {
        self.list_versioned_rows()
            .into_iter()
            .map(|row| row.0)
            .collect()
    }
}

/// Returns `row_count` `PUT`s of 1 kB each.
pub fn generate_puts(prefix: &str, row_count: usize) -> String {
    let keys = (0..row_count).map(|index| format!("{prefix}{index:05}"));
    let puts = keys.map(|key| format!("PUT t {key} 1 s {}", generate_filler(&key, 1000)));
    puts.collect::<Vec<_>>().join(" ")
}

/// Returns a disk with an empty database.
pub fn create_disk() -> FaultFileSystem {
    let disk = FaultFileSystem::with_seed(1);
    create_database(&disk.to_shared(), Path::new(DIRECTORY), DATABASE_ID).unwrap();
    disk.sync_all();
    disk
}

fn open_database(
    disk: &FaultFileSystem,
    clock: &Arc<ManualClock>,
    options: &DatabaseOptions,
) -> Result<Arc<Database>, StorageError> {
    Database::open(
        &disk.to_shared(),
        Path::new(DIRECTORY),
        DATABASE_ID,
        options.clone(),
        clock.clone(),
    )
}
