//! Tells the descriptors that the program has opened from those that Treadle keeps in its process.

use std::fs;
use std::os::fd::RawFd;
use std::sync::Mutex;

use pyo3::prelude::*;

use crate::sync::lock;

const LOW: usize = 256;
const READY: libc::c_short = libc::POLLIN | libc::POLLOUT;

static OWN: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());
static AT_START: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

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

/// The descriptors that the program has opened since its worker started.
#[derive(Debug, Default)]
pub struct New {
    /// Those that never block, as no regular file does.
    pub may_be_files: Vec<RawFd>,
    pub has_others: bool,
}

/// Leaves out what the link's thread has just received or is reading. Once closed, its number may be a kept file's.
pub fn note_start() {
    let is_lasting = |descriptor: &RawFd| {
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}"));
        path.is_ok_and(|it| !["/memfd:", "/proc/", "/sys/"].iter().any(|start| it.to_string_lossy().starts_with(start)))
    };
    *lock(&AT_START) = low().map(|it| it.fd).filter(is_lasting).collect();
}

/// Takes one system call while there are few. A program gets a high descriptor only while all the low ones are open.
pub fn new() -> New {
    let mut new = New::default();
    let (mut open, at_start) = (0, lock(&AT_START));
    for it in low().inspect(|_| open += 1).filter(|it| !at_start.contains(&it.fd) && !lock(&OWN).contains(&it.fd)) {
        match it.revents & READY == READY {
            true => new.may_be_files.push(it.fd),
            false => new.has_others = true,
        }
    }
    if open > LOW / 2 {
        new.may_be_files = of_program().unwrap_or(new.may_be_files);
    }
    new
}

fn low() -> impl Iterator<Item = libc::pollfd> {
    let mut all: [_; LOW] = std::array::from_fn(|it| libc::pollfd { fd: it as RawFd, events: READY, revents: 0 });
    // SAFETY: the length is the array's own, and the call does not wait.
    unsafe { libc::poll(all.as_mut_ptr(), all.len() as libc::nfds_t, 0) };
    all.into_iter().filter(|it| it.revents & libc::POLLNVAL == 0)
}
