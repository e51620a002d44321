//! Keeps the spills that go through the kernel's cache from filling the memory that they are meant to free.
//!
//! A page that is not on the disk yet counts as available, but the kernel cannot drop it. When such pages are all that is
//! left, the kernel evicts the node's own code instead, and puts every thread that needs a page to sleep.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, IntoRawFd};

use treadle_net::memory_limits;

const STEP_BYTES: u64 = 1 << 20;

/// Paces the writing of one file.
pub struct WriteBack {
    file_bytes: u64,
    /// This takes many system calls to find, and a file that is written directly never needs it.
    must_wait: Option<bool>,
    unwritten_bytes: u64,
}

impl WriteBack {
    pub fn for_file_of(bytes: u64) -> Self {
        Self { file_bytes: bytes, must_wait: None, unwritten_bytes: 0 }
    }

    pub fn wrote(&mut self, file: &File, bytes: usize) -> io::Result<()> {
        self.must_wait.get_or_insert_with(|| self.file_bytes > memory_limits::room_for_unwritten_pages());
        self.unwritten_bytes += bytes as u64;
        if self.unwritten_bytes >= STEP_BYTES { self.wait(file) } else { Ok(()) }
    }

    /// NFS may report a full disk or quota only as the file is closed, and dropping a [`File`] ignores that.
    pub fn close(mut self, file: File) -> io::Result<()> {
        self.wait(&file)?;
        // SAFETY: the descriptor is open, and nothing else owns it.
        if unsafe { libc::close(file.into_raw_fd()) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Waits for the disk, unless there was room for the whole file. Unlike `fdatasync`, this waits for no other file's data.
    fn wait(&mut self, file: &File) -> io::Result<()> {
        self.unwritten_bytes = 0;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the descriptor is open, and the call touches none of this process's memory.
        if self.must_wait == Some(true) && unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }
}
