//! Keeps a socket open in such a way that it closes as soon as the process is killed.
//!
//! The last thread of a process frees its memory before it closes the descriptors, which takes about
//! 100 ms per GiB. Every other thread exits at once, and closes a descriptor table that is its own.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::{Stream, get_accepted_socket};

/// Starts a thread that has a descriptor of the accepted `stream` in a table of its own, and returns
/// once the caller may drop `stream`. The thread discards all input. It ends when the peer closes
/// the connection, or sends nothing for `timeout`.
pub fn start_socket_holder(
    stream: &mut dyn Stream,
    timeout: Duration,
) -> io::Result<JoinHandle<()>> {
    let descriptor = get_accepted_socket(stream)?.as_raw_fd();
    let timeout_ms = timeout.as_millis().try_into().map_err(io::Error::other)?;
    // Unlike the waker of a task, this channel needs no descriptor.
    let (result_sender, result_receiver) = mpsc::channel();
    let hold_socket = move || {
        // SAFETY: This thread uses no other descriptor.
        let result = unsafe { isolate_descriptor(descriptor) };
        let is_isolated = result.is_ok();
        if result_sender.send(result).is_ok() && is_isolated {
            discard_input(descriptor, timeout_ms);
        }
    };
    let thread = (thread::Builder::new().name("socket-holder".to_owned())).spawn(hold_socket)?;
    result_receiver.recv().map_err(io::Error::other)??;
    Ok(thread)
}

fn discard_input(descriptor: RawFd, timeout_ms: libc::c_int) {
    let mut request = libc::pollfd {
        fd: descriptor,
        events: libc::POLLIN,
        revents: 0,
    };
    let mut buffer = [0_u8; 256];
    // SAFETY: Each pointer is valid for the given number of elements.
    while unsafe {
        libc::poll(&raw mut request, 1, timeout_ms) > 0
            && libc::read(descriptor, buffer.as_mut_ptr().cast(), buffer.len()) > 0
    } {}
}

/// Gives the calling thread a table of its own that holds only `descriptor`. Needs Linux 5.9.
///
/// # Safety
///
/// The thread must use no other descriptor afterwards, even if the call fails.
unsafe fn isolate_descriptor(descriptor: RawFd) -> io::Result<()> {
    // A signal handler writes to a pipe, so it must run on another thread.
    let mut signals = MaybeUninit::uninit();
    // SAFETY: The first call initializes `signals`, and the second one only reads it.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
    for (first, last) in [(descriptor + 1, RawFd::MAX), (0, descriptor - 1)] {
        let flags = libc::CLOSE_RANGE_UNSHARE;
        // SAFETY: With this flag, the descriptors stay open for all other threads.
        if unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn thread_holds_only_the_socket_until_the_peer_closes_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut peer = TcpStream::connect(address).await.unwrap();
        let (mut stream, _) = listener.accept().await.unwrap();
        let socket_name = fs::read_link(format!("/proc/self/fd/{}", stream.as_raw_fd())).unwrap();
        let holder = start_socket_holder(&mut stream, Duration::from_secs(3600)).unwrap();
        drop(stream);

        let thread_directory = (fs::read_dir("/proc/self/task").unwrap())
            .map(|entry| entry.unwrap().path())
            .find(|path| fs::read(path.join("comm")).is_ok_and(|name| name == b"socket-holder\n"));
        let open_files: Vec<_> = (fs::read_dir(thread_directory.unwrap().join("fd")).unwrap())
            .map(|entry| fs::read_link(entry.unwrap().path()).unwrap())
            .collect();
        assert_eq!(open_files, [socket_name]);
        assert_eq!(listener.local_addr().unwrap(), address);

        peer.write_all(&[0; 1000]).await.unwrap();
        peer.shutdown().await.unwrap();
        assert_eq!(peer.read(&mut [0]).await.unwrap(), 0);
        holder.join().unwrap();
    }
}
