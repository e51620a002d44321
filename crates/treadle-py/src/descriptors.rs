//! Tells the descriptors that the program has opened from those that Treadle keeps in its process.

use std::fs;
use std::os::fd::RawFd;
use std::sync::Mutex;

use pyo3::prelude::*;

use crate::sync::lock;

static OWN: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

#[pyfunction]
pub fn note_own_descriptor(descriptor: RawFd) {
    lock(&OWN).push(descriptor);
}

/// Lists all the descriptors but those of Treadle's own files.
pub fn of_program() -> std::io::Result<Vec<RawFd>> {
    let own = lock(&OWN).clone();
    let all = fs::read_dir("/proc/self/fd")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    Ok(all.filter(|it| !own.contains(it)).collect())
}

/// The number that the next descriptor would get. It shows most openings and closings for a fraction of a listing's cost.
pub fn lowest_free() -> RawFd {
    // SAFETY: this duplicates a descriptor, and closes only the duplicate.
    unsafe {
        let duplicate = libc::fcntl(libc::STDERR_FILENO, libc::F_DUPFD_CLOEXEC, 0);
        libc::close(duplicate);
        duplicate
    }
}
