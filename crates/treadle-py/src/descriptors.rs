//! Tells the descriptors that the program has opened from those that Treadle keeps in its process.

use std::os::fd::RawFd;
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, mem, ptr};

use pyo3::prelude::*;

use crate::sync::lock;
use crate::timing::LEAST_TIME_TO_OPEN;

/// It is quicker to list a larger table than to ask about each of its numbers.
const LARGEST_POLLED_TABLE: usize = 512;
const READY: libc::c_short = libc::POLLIN | libc::POLLOUT;

static OWN: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());
static WATCH: Mutex<Watch> =
    Mutex::new(Watch { at_start: Vec::new(), numbers: Vec::new(), own: 0, reach: 0, table: 64 });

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
    let mut watch = lock(&WATCH);
    watch.at_start = of_program().unwrap_or_default().into_iter().filter(is_lasting).collect();
    watch.own = usize::MAX;
}

/// Misses none, whatever its number.
pub fn new() -> New {
    let mut watch = lock(&WATCH);
    while watch.table <= LARGEST_POLLED_TABLE && !is_beyond_the_table(watch.table) {
        watch.table *= 2;
    }
    let table = watch.table;
    let polled = (table <= LARGEST_POLLED_TABLE).then(|| watch.poll_first(table)).flatten();
    polled.unwrap_or_else(|| watch.list())
}

/// Like [`new`], if the program has run for only so long since the last look. The kernel gives out the lowest free
/// numbers, so one system call about a few of them is enough.
pub fn new_after(time: Duration) -> New {
    let mut watch = lock(&WATCH);
    let count = watch.reach + 1 + (time.as_nanos() / LEAST_TIME_TO_OPEN.as_nanos()) as usize;
    watch.poll_first(count).unwrap_or_else(|| watch.list())
}

/// Linux's `select` passes over a number for which the process's table has no room. That table only grows.
fn is_beyond_the_table(number: usize) -> bool {
    // SAFETY: the number is below `FD_SETSIZE`, the sets are plain data, and neither call waits or changes a descriptor.
    unsafe {
        let (mut set, mut no_time, none) = (mem::zeroed(), mem::zeroed(), ptr::null_mut());
        libc::FD_SET(number as RawFd, &mut set);
        libc::select(number as RawFd + 1, &mut set, none, none, &mut no_time) == 0
            && libc::fcntl(number as RawFd, libc::F_GETFD) < 0
    }
}

struct Watch {
    at_start: Vec<RawFd>,
    /// The lowest numbers that the program could have, in order.
    numbers: Vec<libc::pollfd>,
    /// How many of Treadle's own descriptors those leave out.
    own: usize,
    /// How many of them it takes to include all that were last open.
    reach: usize,
    /// The size of the kernel's table, when that was last asked for.
    table: usize,
}

impl Watch {
    /// Fails if the process may not have so many descriptors.
    fn poll_first(&mut self, count: usize) -> Option<New> {
        let own = lock(&OWN);
        if mem::replace(&mut self.own, own.len()) != own.len() {
            let free = (0..).filter(|it| !self.at_start.contains(it) && !own.contains(it));
            self.numbers = free.take(LARGEST_POLLED_TABLE).map(entry).collect();
        }
        let asked = self.numbers.get_mut(..count)?;
        let new = poll(asked)?;
        self.reach = asked.iter().rposition(is_open).map_or(0, |last| last + 1);
        Some(new)
    }

    fn list(&mut self) -> New {
        let all = of_program().unwrap_or_default().into_iter();
        let mut asked: Vec<_> = all.filter(|it| !self.at_start.contains(it)).map(entry).collect();
        let new = poll(&mut asked);
        self.reach = asked.iter().filter(|it| is_open(it)).map(|it| it.fd as usize + 1).max().unwrap_or(0);
        new.unwrap_or_else(|| New { may_be_files: asked.iter().map(|it| it.fd).collect(), has_others: false })
    }
}

fn entry(descriptor: RawFd) -> libc::pollfd {
    libc::pollfd { fd: descriptor, events: READY, revents: 0 }
}

fn is_open(entry: &libc::pollfd) -> bool {
    entry.revents & libc::POLLNVAL == 0
}

fn poll(entries: &mut [libc::pollfd]) -> Option<New> {
    // SAFETY: the length is the slice's own, and the call does not wait.
    (unsafe { libc::poll(entries.as_mut_ptr(), entries.len() as libc::nfds_t, 0) } >= 0).then_some(())?;
    let mut new = New::default();
    for it in entries.iter().filter(|it| is_open(it)) {
        match it.revents & READY == READY {
            true => new.may_be_files.push(it.fd),
            false => new.has_others = true,
        }
    }
    Some(new)
}
