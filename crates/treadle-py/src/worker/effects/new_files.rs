//! Notices that this worker has read a file which has changed since its run's script was started.
//!
//! Such a file is no outside input: the script or a task may have written it, and may write something else in the next life. A
//! worker can keep what it has read, so none of its later attempts is adopted either.

use std::ffi::{CStr, OsStr};
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;
use rustix::fs::{AtFlags, FileType, statat};

/// In seconds since 1970.
static LIFE_BEGAN: OnceLock<f64> = OnceLock::new();
static IS_EXCUSED: AtomicBool = AtomicBool::new(false);
static HAS_READ_ANY: AtomicBool = AtomicBool::new(false);

#[pyfunction]
pub fn note_start_of_life(time: f64) {
    _ = LIFE_BEGAN.set(time);
}

/// Says whether the next task's reads are to be overlooked, as they are if it vouches for itself.
pub fn excuse_reads(is_excused: bool) {
    IS_EXCUSED.store(is_excused, Ordering::Relaxed);
}

pub(super) fn has_read_any() -> bool {
    HAS_READ_ANY.load(Ordering::Relaxed)
}

/// A thread is about to open this file for reading. It may hold the allocator's lock, so this must not allocate.
pub(super) fn on_open(folder: RawFd, name: &CStr) {
    let path = Path::new(OsStr::from_bytes(name.to_bytes()));
    let is_the_kernels = path.starts_with("/proc") || path.starts_with("/sys");
    // A job's own packages are installed after it has begun, and are part of each call's key.
    let is_installed = path.iter().any(|name| name == "site-packages");
    if IS_EXCUSED.load(Ordering::Relaxed) || has_read_any() || is_the_kernels || is_installed {
        return;
    }
    // SAFETY: the number is not -1, and goes only to a call that changes nothing and refuses a bad one.
    let folder = unsafe { BorrowedFd::borrow_raw(if folder < 0 { libc::AT_FDCWD } else { folder }) };
    if let (Some(&began), Ok(file)) = (LIFE_BEGAN.get(), statat(folder, name, AtFlags::empty()))
        && FileType::from_raw_mode(file.st_mode).is_file()
        && file.st_mtime as f64 + file.st_mtime_nsec as f64 / 1e9 > began
    {
        HAS_READ_ANY.store(true, Ordering::Relaxed);
    }
}
