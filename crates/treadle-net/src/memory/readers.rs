//! Tells a node whether any other process still has a memory file that the node passed to it.
//!
//! Readers are given an open file description that holds a read lock. The kernel releases the lock when the description's last
//! descriptor or mapping is gone, in whichever process or socket that was. The node keeps that description as its own, and
//! gives it to every reader until it next asks who is left. The kernel searches a file's locks one by one, so a description for each
//! reader would take quadratic time. These are record locks, which the `flock` of `memfd_cache` neither sees nor disturbs.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::memfd_cache;
use super::shared::{FileLocation, locate, replace_description};

static IS_TRACKING: AtomicBool = AtomicBool::new(false);

/// Makes [`has_readers`] work in this process. It costs a few system calls for each file that is passed on.
pub fn track_readers() {
    IS_TRACKING.store(true, Ordering::Relaxed);
}

/// Returns whether a process that was passed the file of these bytes still has it, or has yet to receive it.
pub fn has_readers(bytes: &[u8]) -> bool {
    let Some(mut location) = locate(bytes) else { return false };
    if location.is_locked {
        let Ok(unlocked) = reopen(bytes, &location, false) else { return false };
        location = unlocked;
    }
    lock(&location.file, libc::F_OFD_GETLK, libc::F_WRLCK).is_ok_and(|kind| kind != libc::F_UNLCK)
}

/// Returns the location to pass to a reader of `bytes`. If descriptors have run out, that reader is not tracked.
pub(crate) fn for_new_reader(bytes: &[u8], location: FileLocation) -> FileLocation {
    let needs_lock = !location.is_locked && IS_TRACKING.load(Ordering::Relaxed);
    needs_lock.then(|| reopen(bytes, &location, true)).and_then(Result::ok).unwrap_or(location)
}

/// Puts a new description in the place of the one that this process keeps for the file of `bytes`.
fn reopen(bytes: &[u8], old: &FileLocation, is_locked: bool) -> io::Result<FileLocation> {
    let file = Arc::new(memfd_cache::reopen_for_readers(&old.file)?);
    if is_locked {
        lock(&file, libc::F_OFD_SETLK, libc::F_RDLCK)?;
    }
    let location = FileLocation { file, is_locked, ..*old };
    replace_description(bytes, &location);
    Ok(location)
}

/// Sets or tests a lock on the whole file, and returns the kind of lock that the kernel reports.
fn lock(file: &OwnedFd, command: libc::c_int, kind: libc::c_int) -> io::Result<libc::c_int> {
    let (l_type, l_whence) = (kind as libc::c_short, libc::SEEK_SET as libc::c_short);
    let mut lock = libc::flock { l_type, l_whence, l_start: 0, l_len: 0, l_pid: 0 };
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

    fn pass(bytes: &[u8]) -> FileLocation {
        track_readers();
        for_new_reader(bytes, locate(bytes).unwrap())
    }

    #[test]
    fn a_file_has_a_reader_until_its_last_mapping_has_gone() {
        let bytes = Buffer::shared(4 << 20).unwrap().freeze();
        let map = || Mapping::copy_on_write(pass(&bytes).file.as_fd(), 0, bytes.len()).unwrap();
        assert!(!has_readers(&bytes));
        let (first, second) = (map(), map());
        assert!(has_readers(&bytes));
        let third = map();
        drop((first, second));
        assert!(has_readers(&bytes));
        drop(third);
        assert!(!has_readers(&bytes));
    }

    #[test]
    fn readers_share_one_lock_and_keep_their_own_offsets() {
        let bytes = Buffer::shared(4 << 20).unwrap().freeze();
        let (second, first) = (pass(&bytes[2 << 20..]), pass(&bytes[..2 << 20]));
        assert!(Arc::ptr_eq(&first.file, &second.file));
        assert_eq!([first.offset, second.offset], [0, 2 << 20]);
    }
}
