//! LZ4 blocks that refer to the input of the preceding blocks. No safe binding compresses those
//! without hashing or copying that input again for each block.

use std::ffi::c_int;
use std::ptr::NonNull;

use lz4_sys::{LZ4_createStream, LZ4_freeStream, LZ4StreamEncode};

// `lz4-sys` links these functions, but does not declare them.
unsafe extern "C" {
    fn LZ4_resetStream_fast(stream: *mut LZ4StreamEncode);
    fn LZ4_compress_fast_continue(
        stream: *mut LZ4StreamEncode,
        input: *const u8,
        output: *mut u8,
        input_length: c_int,
        output_capacity: c_int,
        acceleration: c_int,
    ) -> c_int;
    fn LZ4_decompress_safe_usingDict(
        input: *const u8,
        output: *mut u8,
        input_length: c_int,
        output_capacity: c_int,
        dictionary: *const u8,
        dictionary_length: c_int,
    ) -> c_int;
}

fn convert_length(length: usize) -> c_int {
    c_int::try_from(length).expect("the buffers of the log are small")
}

/// Compresses consecutive blocks, up to a total length.
#[derive(Debug)]
pub(crate) struct Compressor {
    stream: NonNull<LZ4StreamEncode>,
    /// Starts with the input since the last reset, into which `stream` points.
    history: Box<[u8]>,
    history_length: usize,
}

// SAFETY: the stream is plain memory that this value owns, and only `&mut self` accesses it.
unsafe impl Send for Compressor {}
// SAFETY: as for `Send`.
unsafe impl Sync for Compressor {}

impl Compressor {
    /// Creates a compressor that takes `history_bytes` of input between two resets.
    pub fn new(history_bytes: usize) -> Self {
        // SAFETY: the function has no preconditions.
        let stream = unsafe { LZ4_createStream() };
        Self {
            stream: NonNull::new(stream).expect("cannot allocate an LZ4 stream"),
            history: vec![0; history_bytes].into(),
            history_length: 0,
        }
    }

    /// Makes the next block independent of the earlier ones.
    pub fn reset(&mut self) {
        // SAFETY: the stream is initialized. A failed compression leaves it valid for a reset.
        unsafe { LZ4_resetStream_fast(self.stream.as_ptr()) };
        self.history_length = 0;
    }

    /// Writes the block of `input` to `output` and returns its length. Returns `None` if `output`
    /// or the history has no room for it.
    #[inline]
    pub fn compress(&mut self, input: &[u8], output: &mut [u8]) -> Option<usize> {
        let range = self.history_length..self.history_length + input.len();
        self.history.get_mut(range.clone())?.copy_from_slice(input);
        self.history_length = range.end;
        // SAFETY: both buffers have the stated lengths. The stream also reads the input since the
        // last reset, which is unchanged and at its earlier address.
        let length = unsafe {
            LZ4_compress_fast_continue(
                self.stream.as_ptr(),
                self.history.as_ptr().add(range.start),
                output.as_mut_ptr(),
                convert_length(input.len()),
                convert_length(output.len()),
                1,
            )
        };
        if length <= 0 {
            // The stream is invalid until then.
            self.reset();
            return None;
        }
        Some(length as usize)
    }
}

impl Drop for Compressor {
    fn drop(&mut self) {
        // SAFETY: `LZ4_createStream` returned the stream, which is not used again.
        unsafe { LZ4_freeStream(self.stream.as_ptr()) };
    }
}

/// Decompresses `block`, whose references point into `history`, and returns the length that it
/// has written to `output`. Returns `None` if the block is invalid or too long.
#[inline]
pub(crate) fn decompress(block: &[u8], history: &[u8], output: &mut [u8]) -> Option<usize> {
    // SAFETY: all buffers have the stated lengths, and the function checks every access.
    let length = unsafe {
        LZ4_decompress_safe_usingDict(
            block.as_ptr(),
            output.as_mut_ptr(),
            convert_length(block.len()),
            convert_length(output.len()),
            history.as_ptr(),
            convert_length(history.len()),
        )
    };
    usize::try_from(length).ok()
}
