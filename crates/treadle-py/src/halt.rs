//! Stops a worker's program for good, while the extension's own threads go on serving what the worker owns.
//!
//! Python code stops when the GIL is taken and never given back. A native call does not need the GIL, or does not let go of
//! it, so its thread is parked in a signal handler. That is done only while it is outside the libraries that the extension's
//! threads use, since it may have one of their locks there.

use std::collections::BTreeSet;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::{fs, mem, process, ptr, thread};

use pyo3::prelude::*;
use rustix::process::{Resource, Rlimit, setrlimit};
use treadle_core::protocol::timing::SUSPECT_AFTER;

use crate::threads;
use crate::timing::LOOK_AT_HALTED_THREADS_EVERY;

/// This is the highest bit that is set in a mark.
const MARKED_BIT: u32 = 62;
const SYSTEM_LIBRARIES: [&str; 8] = ["libc.", "libc-", "libm.", "libm-", "ld-", "libgcc_s", "libpthread", "[vdso]"];

/// The addresses at which no thread is parked.
static SHARED_CODE: OnceLock<Vec<Range<usize>>> = OnceLock::new();

/// The other members of this worker's process group, which its tasks have started, are told to end. All its descendants and
/// its native calls are stopped by force a moment later.
pub fn halt() {
    // This tells the node that whatever ends from now on has not ended by itself.
    if let Some(mark) = mark_of(0) {
        _ = setrlimit(Resource::Locks, Rlimit { current: Some(mark), maximum: Some(mark) });
    }
    let spawn = |run: fn()| _ = thread::Builder::new().name("treadle-halt".to_owned()).spawn(run);
    spawn(|| _ = Python::try_attach::<_, ()>(keep_the_gil));
    spawn(stop_by_force);
}

fn keep_the_gil(_: Python<'_>) {
    // SAFETY: these calls only change how this process treats a signal, and then send that signal.
    unsafe {
        libc::signal(libc::SIGTERM, libc::SIG_IGN);
        libc::killpg(libc::getpid(), libc::SIGTERM);
    }
    loop {
        thread::park();
    }
}

fn stop_by_force() {
    threads::block_signals();
    thread::sleep(SUSPECT_AFTER);
    kill_rest_of_process_group();
    kill_marked_descendants();
    let Some(code) = find_shared_code() else { return };
    SHARED_CODE.get_or_init(|| code);
    // SAFETY: the action is plain data, and its handler does only what a signal handler may.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = park_if_safe as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART | libc::SA_ONSTACK;
        libc::sigfillset(&mut action.sa_mask);
        libc::sigaction(libc::SIGURG, &action, ptr::null_mut());
    }
    // A call that is blocked now may compute later.
    loop {
        for id in threads::ids().filter(|id| threads::is_runnable(&threads::stat(format!("/proc/self/task/{id}")))) {
            // SAFETY: this only sends a signal, to a thread of this process if there still is one with that id.
            unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), id, libc::SIGURG) };
        }
        thread::sleep(LOOK_AT_HALTED_THREADS_EVERY);
    }
}

fn kill_rest_of_process_group() {
    // SAFETY: this process steps out of its group while the group is killed, and touches no memory.
    unsafe {
        if libc::setpgid(0, libc::getpgid(libc::getppid())) == 0 && libc::getpgid(0) != libc::getpid() {
            libc::killpg(libc::getpid(), libc::SIGKILL);
            libc::setpgid(0, 0);
        }
    }
}

/// Reaches those that have left the group, by the mark that `python/treadle/_worker/descendants.py` describes.
fn kill_marked_descendants() {
    let worker = process::id() as libc::pid_t;
    let Some(mark) = mark_of(worker) else { return };
    let mut seen = BTreeSet::from([worker]);
    // A process may start another just before it is killed.
    loop {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let marked: Vec<_> = pids.filter(|&pid| mark_of(pid) == Some(mark) && seen.insert(pid)).collect();
        if marked.is_empty() {
            return;
        }
        // SAFETY: this only sends a signal.
        marked.into_iter().for_each(|pid| _ = unsafe { libc::kill(pid, libc::SIGKILL) });
    }
}

fn mark_of(pid: libc::pid_t) -> Option<u64> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call changes nothing, and writes only to `limit`.
    let is_read = unsafe { libc::prlimit(pid, libc::RLIMIT_LOCKS, ptr::null(), &mut limit) } == 0;
    (is_read && limit.rlim_cur >> MARKED_BIT == 1).then_some(limit.rlim_cur)
}

/// Finds the system's libraries, the allocator and the extension itself.
fn find_shared_code() -> Option<Vec<Range<usize>>> {
    let maps = fs::read("/proc/self/maps").ok()?;
    let ours = [halt as *const () as usize, libc::malloc as *const () as usize];
    let shared_range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        let name = line.trim_end_matches(" (deleted)").rsplit(['/', ' ']).next()?;
        let is_system = SYSTEM_LIBRARIES.iter().any(|library| name.starts_with(library));
        (is_system || ours.iter().any(|address| range.contains(address))).then_some(range)
    };
    Some(String::from_utf8_lossy(&maps).lines().filter_map(shared_range).collect())
}

extern "C" fn park_if_safe(_signal: c_int, _info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes the interrupted thread's context to a handler that has `SA_SIGINFO`.
    let at = next_instruction(unsafe { &*context.cast() });
    if at.zip(SHARED_CODE.get()).is_some_and(|(at, code)| !code.iter().any(|range| range.contains(&at))) {
        loop {
            // SAFETY: a signal handler may call this.
            unsafe { libc::pause() };
        }
    }
}

#[allow(unreachable_code, unused_variables, reason = "which lines are used depends on the processor")]
fn next_instruction(context: &libc::ucontext_t) -> Option<usize> {
    #[cfg(target_arch = "x86_64")]
    return Some(context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize);
    #[cfg(target_arch = "aarch64")]
    return Some(context.uc_mcontext.pc as usize);
    None
}
