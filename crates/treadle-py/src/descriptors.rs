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

/// Counts the open descriptors below 256, with one system call. A program gets a higher one only while all of those are open.
pub fn count_low() -> usize {
    low().count()
}

/// Leaves out what the link's thread has just received or is reading. Once closed, that would hide a file that a task keeps.
pub fn count_low_and_lasting() -> usize {
    let paths = low().filter_map(|it| fs::read_link(format!("/proc/self/fd/{it}")).ok());
    paths
        .filter(|it| !["/memfd:", "/proc/", "/sys/"].iter().any(|start| it.to_string_lossy().starts_with(start)))
        .count()
}

fn low() -> impl Iterator<Item = RawFd> {
    let mut all: [_; 256] = std::array::from_fn(|number| libc::pollfd { fd: number as RawFd, events: 0, revents: 0 });
    // SAFETY: the length is the array's own, and the call does not wait.
    unsafe { libc::poll(all.as_mut_ptr(), all.len() as libc::nfds_t, 0) };
    all.into_iter().filter(|it| it.revents & libc::POLLNVAL == 0).map(|it| it.fd)
}
