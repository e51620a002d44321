//! Keeps the spills that go through the kernel's cache from filling the memory that they are meant to free.
//!
//! A page that is not on the disk yet counts as available, but the kernel cannot drop it. When such pages are all that is
//! left, the kernel evicts the node's own code instead, and puts every thread that needs a page to sleep.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::sync::Mutex;
use std::time::Instant;

use treadle_core::protocol::timing::SPILLS_SHARE_A_LOOK_FOR;
use treadle_net::memory_limits;

const STEP_BYTES: u64 = 1 << 20;
/// Later files may take this fraction of the room that one look has found, since other nodes may have found it too.
const SHARE_DIVISOR: u64 = 32;

/// What is left of that share, and when it was found.
static SHARE: Mutex<Option<(u64, Instant)>> = Mutex::new(None);

/// A look takes more system calls than a small file does, so such files share one.
fn has_room_for(bytes: u64) -> bool {
    let share = || SHARE.lock().expect("a panic ends the daemon");
    if let Some((left, found_at)) = &mut *share()
        && bytes <= *left
        && found_at.elapsed() < SPILLS_SHARE_A_LOOK_FOR
    {
        *left -= bytes;
        return true;
    }
    let rest = memory_limits::room_for_unwritten_pages().checked_sub(bytes);
    *share() = rest.map(|rest| (rest / SHARE_DIVISOR, Instant::now()));
    rest.is_some()
}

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
        self.must_wait.get_or_insert_with(|| !has_room_for(self.file_bytes));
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
