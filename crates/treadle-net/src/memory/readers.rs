//! Tells a node whether any other process still has bytes that the node passed to it in a memory file.
//!
//! Each reader is given an open file description of its own, which holds a read lock on those bytes. The kernel releases the
//! lock when the description's last descriptor or mapping is gone, in whichever process or socket that was. These are record
//! locks, which the `flock` of `memfd_cache` neither sees nor disturbs.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::memfd_cache;
use super::shared::{FileLocation, locate};

static IS_TRACKING: AtomicBool = AtomicBool::new(false);

/// Makes [`has_readers`] work in this process. It costs a few system calls for each file that is passed on.
pub fn track_readers() {
    IS_TRACKING.store(true, Ordering::Relaxed);
}

/// Returns whether a process that was passed any of these bytes still has them, or has yet to receive them.
pub fn has_readers(bytes: &[u8]) -> bool {
    let holder =
        |FileLocation { file, offset }| lock(&file, libc::F_OFD_GETLK, libc::F_WRLCK, offset, bytes.len()).ok();
    locate(bytes).and_then(holder).is_some_and(|kind| kind != libc::F_UNLCK)
}

/// Returns the location to pass to a reader of `len` bytes. If descriptors have run out, that reader is not tracked.
pub(crate) fn for_new_reader(location: FileLocation, len: usize) -> FileLocation {
    let tracked = || {
        let file = memfd_cache::reopen_for_readers(&location.file)?;
        lock(&file, libc::F_OFD_SETLK, libc::F_RDLCK, location.offset, len)?;
        io::Result::Ok(FileLocation { file: Arc::new(file), offset: location.offset })
    };
    IS_TRACKING.load(Ordering::Relaxed).then(tracked).and_then(Result::ok).unwrap_or(location)
}

/// Sets or tests a lock, and returns the kind of lock that the kernel reports.
fn lock(file: &OwnedFd, command: libc::c_int, kind: libc::c_int, offset: u64, len: usize) -> io::Result<libc::c_int> {
    let (l_type, l_whence) = (kind as libc::c_short, libc::SEEK_SET as libc::c_short);
    let mut lock = libc::flock { l_type, l_whence, l_start: offset as _, l_len: len as _, l_pid: 0 };
    // SAFETY: the descriptor is open, and both commands take a pointer to this structure.
    let status = unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) };
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(lock.l_type.into()) }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::super::Buffer;
    use super::super::mapping::Mapping;
    use super::*;

    #[test]
    fn bytes_have_a_reader_until_its_last_mapping_has_gone() {
        track_readers();
        let bytes = Buffer::shared(4 << 20).unwrap().freeze();
        let (first, second) = bytes.split_at(2 << 20);
        let passed = for_new_reader(locate(first).unwrap(), first.len());
        let mapping = Mapping::copy_on_write(passed.file.as_fd(), 0, first.len()).unwrap();
        drop(passed);
        assert_eq!([has_readers(first), has_readers(second)], [true, false]);
        drop(mapping);
        assert!(!has_readers(first));
    }
}
