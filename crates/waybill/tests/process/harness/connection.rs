//! A blocking RESP2 client that renders replies as text.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;

use waybill_client::encode_command;
use waybill_faultfs::generate_filler;

use super::{TIMEOUT, wait_until};

pub struct Connection(BufReader<TcpStream>);

impl Connection {
    pub fn connect(address: &str) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        Self(BufReader::new(stream))
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.get_mut().write_all(bytes).unwrap();
    }

    /// Sends commands in one write. Their arguments are separated by spaces.
    pub fn send(&mut self, commands: &[&str]) {
        self.send_bytes(&encode_commands(commands));
    }

    /// Returns whether [`Self::receive`] would find a reply or the end of the stream.
    pub fn has_reply(&mut self) -> bool {
        self.0.get_ref().set_nonblocking(true).unwrap();
        let error_kind = self.0.fill_buf().err().map(|error| error.kind());
        self.0.get_ref().set_nonblocking(false).unwrap();
        error_kind != Some(ErrorKind::WouldBlock)
    }

    /// Asserts that the node closes the connection next. [`Self::receive`] cannot show that, as it
    /// also returns `EOF` after its timeout.
    #[track_caller]
    pub fn assert_closed(&mut self) {
        wait_until("the connection is closed", || self.has_reply());
        assert_eq!(self.receive(), "EOF");
    }

    /// Returns the next reply, with arrays in `[]`, pushes in `<>` and maps in `{}`, or `EOF`.
    pub fn receive(&mut self) -> String {
        let mut line = String::new();
        if self.0.read_line(&mut line).unwrap_or(0) == 0 {
            return "EOF".into();
        }
        let (marker, text) = line.trim_end().split_at(1);
        let mut receive_elements = |count: usize| {
            (0..count)
                .map(|_| self.receive())
                .collect::<Vec<_>>()
                .join(" ")
        };
        match (marker, text.parse::<usize>()) {
            ("*", Ok(length)) => format!("[{}]", receive_elements(length)),
            (">", Ok(length)) => format!("<{}>", receive_elements(length)),
            ("%", Ok(length)) => format!("{{{}}}", receive_elements(2 * length)),
            ("$", Ok(length)) => {
                let mut bytes = vec![0; length + 2];
                self.0.read_exact(&mut bytes).unwrap();
                String::from_utf8_lossy(&bytes[..length]).into()
            }
            ("$" | "_", _) => "null".into(),
            _ => text.into(),
        }
    }

    pub fn execute(&mut self, command: &str) -> String {
        self.send(&[command]);
        self.receive()
    }

    /// Executes a command that must return an integer.
    #[track_caller]
    pub fn execute_for_number(&mut self, command: &str) -> u64 {
        let reply = self.execute(command);
        reply
            .parse()
            .unwrap_or_else(|_| panic!("expected an integer, got {reply:?}"))
    }

    pub fn get_info(&mut self, name: &str) -> String {
        let info = self.execute("INFO");
        let value = info
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        value
            .unwrap_or_else(|| panic!("no field {name} in {info}"))
            .into()
    }

    pub fn get_info_number(&mut self, name: &str) -> u64 {
        self.get_info(name).parse().unwrap()
    }

    /// Commits `row_count` rows of 1 kB to the table `t`.
    pub fn put_rows(&mut self, prefix: &str, row_count: usize) -> u64 {
        self.execute_for_number(&format!("COMMIT - {}", generate_puts(prefix, row_count)))
    }

    /// Adds `row_count` rows of 1 kB to an import.
    pub fn add_import_part(&mut self, import_id: u64, part_index: usize, row_count: usize) {
        let puts = generate_puts(&format!("import/{part_index}-"), row_count);
        assert_eq!(
            self.execute(&format!("IMPORT.PART {import_id} {part_index} {puts}")),
            "OK"
        );
    }

    /// Writes and checkpoints until the log no longer holds `lsn`.
    pub fn truncate_log_past(&mut self, lsn: u64) {
        wait_until("the log is truncated", || {
            self.put_rows("filler/", 1000);
            self.execute_for_number("DB.CHECKPOINT");
            self.get_info_number("first_retained_lsn") > lsn
        });
    }

    #[track_caller]
    pub fn get_digest(&mut self) -> String {
        let digest = self.execute("DB.DIGEST");
        assert!(digest.starts_with('['), "{digest}");
        digest
    }

    /// Counts the rows of `t` whose key starts with `prefix`.
    pub fn count_rows(&mut self, prefix: &str) -> usize {
        let reply = self.execute(&format!("READ SCAN t PREFIX {prefix} LIMIT 1000000"));
        assert!(reply.starts_with('['), "{reply}");
        reply.matches(&format!("[{prefix}")).count()
    }
}

pub fn encode_commands(commands: &[&str]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for command in commands {
        let arguments: Vec<_> = command.split(' ').map(str::as_bytes).collect();
        encode_command(&mut bytes, &arguments);
    }
    bytes
}

pub fn generate_puts(prefix: &str, row_count: usize) -> String {
    let keys = (0..row_count).map(|index| format!("{prefix}{index:05}"));
    let puts = keys.map(|key| format!("PUT t {key} 1 s {}", generate_filler(&key, 1000)));
    puts.collect::<Vec<_>>().join(" ")
}
