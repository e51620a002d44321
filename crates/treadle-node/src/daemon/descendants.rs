//! Marks the descendants of a zygote or of a job's runner, so that they can be killed if that dies without doing so.
//! `python/treadle/_worker/descendants.py` describes the mark, and has the zygote's side.

use std::{fs, ptr};

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use treadle_core::Set;

/// A worker's number is added to its zygote's mark, and fills these bits.
const NUMBER_BITS: u32 = 32;
/// This is the highest bit that is set in a mark.
const MARKED_BIT: u32 = 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mark(u64);

impl Mark {
    pub fn new() -> Self {
        Self(1 << MARKED_BIT | u64::from(u32::from_le_bytes(treadle_net::random()) >> 2) << NUMBER_BITS)
    }

    /// Marks the calling process, and has it adopt its descendants' orphans. It may be called between fork and exec. If
    /// the kernel refuses, only a worker's process group is killed with the worker.
    pub fn apply(self) {
        let _ = setrlimit(Resource::Locks, Rlimit { current: Some(self.0), ..getrlimit(Resource::Locks) });
        // SAFETY: this only sets a flag of the calling process.
        unsafe { libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1) };
    }

    /// Kills every process that carries the mark, including any that they start meanwhile.
    pub fn kill_all(self) {
        let mut killed = Set::default();
        loop {
            let marked: Vec<Pid> = self.carriers().filter(|&pid| killed.insert(pid)).collect();
            if marked.is_empty() {
                return;
            }
            marked.into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
        }
    }

    pub fn carriers(self) -> impl Iterator<Item = Pid> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        pids.filter(move |&pid| self.is_on(pid))
    }

    fn is_on(self, pid: Pid) -> bool {
        Self::of(pid.as_raw_pid() as u32).is_some_and(|mark| mark.0 >> NUMBER_BITS == self.0 >> NUMBER_BITS)
    }

    /// Returns a process's mark, which a worker shares with its descendants and with no other process.
    pub fn of(pid: u32) -> Option<Self> {
        limit_with_mark(pid).map(|limit| Self(limit.rlim_cur))
    }
}

fn limit_with_mark(pid: u32) -> Option<libc::rlimit> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call changes nothing, and writes only to `limit`.
    let is_read = unsafe { libc::prlimit(pid as libc::pid_t, libc::RLIMIT_LOCKS, ptr::null(), &mut limit) } == 0;
    (is_read && limit.rlim_cur >> MARKED_BIT == 1).then_some(limit)
}
