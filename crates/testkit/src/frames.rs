//! Locates the frames in the log of a stopped node.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::Process;

/// One line of `waybill wal dump --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct DumpedFrame {
    /// The LSN.
    pub lsn: u64,
    /// The name of the frame's kind.
    pub kind: String,
    /// The checksum, in hexadecimal.
    pub checksum: String,
    /// The segment, including the data directory.
    #[serde(rename = "file")]
    pub path: PathBuf,
    /// The offset of the frame in the segment.
    pub offset: u64,
    /// The length of the frame in bytes. The frames in a packed frame have its offset and length.
    pub length: u64,
    /// The length of the payload before packing.
    pub payload_length: u64,
    /// The first LSN that is stored at `offset`, and so the first that damage there makes unreadable.
    #[serde(skip)]
    pub first_stored_lsn: u64,
}

impl DumpedFrame {
    /// Inverts bit `bit_index % 8` of the frame's byte `bit_index / 8`. A second call undoes the first.
    pub fn flip_bit_at(&self, bit_index: u64) -> io::Result<()> {
        let file = File::options().read(true).write(true).open(&self.path)?;
        let offset = self.offset + bit_index / 8;
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1 << (bit_index % 8)], offset)?;
        file.sync_data()
    }

    /// Inverts a bit in the middle of the frame.
    ///
    /// # Panics
    /// If the segment cannot be changed.
    pub fn flip_bit(&self) {
        let bit_index = self.length / 2 * 8 + self.offset % 8;
        self.flip_bit_at(bit_index)
            .expect("the segment is writable");
    }

    /// Returns where the next group starts if this frame is the last of its group.
    pub fn get_next_group_offset(&self) -> u64 {
        (self.offset + self.length).next_multiple_of(4096)
    }
}

/// Calls `visit` for each frame that `binary` finds in `data_directory`.
pub fn visit_frames(
    binary: &Path,
    data_directory: &Path,
    mut visit: impl FnMut(DumpedFrame),
) -> Result<()> {
    let mut command = Command::new(binary);
    command.args(["wal", "dump", "--json", "--data-dir"]);
    let mut process = Process::spawn(command.arg(data_directory).stdout(Stdio::piped()))?;
    let mut first_stored: Option<DumpedFrame> = None;
    for line in BufReader::new(process.take_stdout().expect("stdout is piped")).lines() {
        let mut frame: DumpedFrame = serde_json::from_str(&line?)?;
        frame.path = data_directory.join(frame.path);
        first_stored.take_if(|first| (&first.path, first.offset) != (&frame.path, frame.offset));
        frame.first_stored_lsn = first_stored.get_or_insert_with(|| frame.clone()).lsn;
        visit(frame);
    }
    let status = process.wait_for_exit()?;
    ensure!(status.success(), "waybill wal dump failed with {status}");
    Ok(())
}
