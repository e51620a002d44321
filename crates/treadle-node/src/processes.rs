//! Finds, signals and waits for processes that are not children of this one, and hides this one's arguments.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use procfs::process::FDTarget;
use rustix::process::{Pid, Signal, kill_process};

use crate::timing::POLL_PROCESSES_EVERY;

/// The kernel reuses process ids, so a process is identified by its id and the time at which it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    pub pid: u32,
    pub started: u64,
}

impl Process {
    /// Returns `None` if the process has ended, even if it has not been reaped yet.
    pub fn running(pid: u32) -> Option<Self> {
        let stat = procfs::process::Process::new(pid as i32).and_then(|process| process.stat()).ok()?;
        // The main thread shows as a zombie while the others are still closing files.
        let ended = matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1;
        (!ended).then_some(Self { pid, started: stat.starttime })
    }

    /// Finds every other process that started with the environment variable `variable` set to one of `values`.
    pub fn marked(variable: &str, values: &HashSet<&Path>) -> Vec<Self> {
        let has_mark = |process: &procfs::process::Process| {
            let environment = process.environ().unwrap_or_default();
            environment.get(OsStr::new(variable)).is_some_and(|value| values.contains(Path::new(value)))
        };
        let marked = procfs::process::all_processes().into_iter().flatten().flatten().filter(has_mark);
        let others = marked.map(|process| process.pid as u32).filter(|&pid| pid != std::process::id());
        others.filter_map(Self::running).collect()
    }

    /// Finds the processes whose first argument is `command`, and that have one of these canonical paths open.
    pub fn holding(command: &str, paths: &HashSet<PathBuf>) -> Vec<Self> {
        let holds = |process: &procfs::process::Process| {
            let files = || process.fd().into_iter().flatten().flatten();
            process.cmdline().unwrap_or_default().get(1).is_some_and(|first| first == command)
                && files().any(|file| matches!(file.target, FDTarget::Path(path) if paths.contains(&path)))
        };
        let holders = procfs::process::all_processes().into_iter().flatten().flatten().filter(holds);
        holders.filter_map(|process| Self::running(process.pid as u32)).collect()
    }

    /// Adds the descendants of these processes.
    pub fn with_descendants(mut processes: Vec<Self>) -> Vec<Self> {
        let mut children = HashMap::<u32, Vec<u32>>::new();
        for stat in procfs::process::all_processes().into_iter().flatten().flatten().flat_map(|it| it.stat()) {
            children.entry(stat.ppid as u32).or_default().push(stat.pid as u32);
        }
        let mut parents: Vec<u32> = processes.iter().map(|process| process.pid).collect();
        while let Some(parent) = parents.pop() {
            let found = children.remove(&parent).unwrap_or_default();
            processes.extend(found.iter().copied().filter_map(Self::running));
            parents.extend(found);
        }
        processes
    }

    pub fn is_running(self) -> bool {
        Self::running(self.pid) == Some(self)
    }
}

/// Blanks the arguments that follow `word` in this process's command line, which every user of the machine can read.
pub fn hide_arguments_after(word: &str) {
    let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) else { return };
    let (Some(start @ 1..), Some(end)) = (stat.arg_start, stat.arg_end) else { return };
    // SAFETY: the kernel says that the arguments are here, on the main thread's stack. They have been parsed into
    // strings of their own, and no other thread has started.
    let line = unsafe { std::slice::from_raw_parts_mut(start as *mut u8, (end - start) as usize) };
    let hidden = line.split_mut(|&byte| byte == 0).skip_while(|argument| *argument != word.as_bytes()).skip(1);
    hidden.for_each(|argument| argument.fill(0));
}

/// Sends `signal` to the processes, and returns those that are still running after `time_limit`.
pub fn end(mut processes: Vec<Process>, signal: Signal, time_limit: Duration) -> Vec<Process> {
    let running = processes.iter().filter(|process| process.is_running());
    for pid in running.filter_map(|process| Pid::from_raw(process.pid as i32)) {
        // A stopped process must be continued before it acts on the signal. A process that this user may not signal is
        // returned as a survivor.
        let _ = kill_process(pid, signal).and_then(|()| kill_process(pid, Signal::CONT));
    }
    let deadline = Instant::now() + time_limit;
    while let Some(last) = processes.last().filter(|_| Instant::now() < deadline) {
        if last.is_running() {
            sleep(POLL_PROCESSES_EVERY);
        } else {
            processes.pop();
        }
    }
    processes.retain(|process| process.is_running());
    processes
}
