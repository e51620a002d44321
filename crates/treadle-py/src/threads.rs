//! Facts about this process's threads, which both the session and the worker need.

use std::path::Path;
use std::{fs, mem};

thread_local! {
    static IS_MAIN: bool = rustix::thread::gettid() == rustix::process::getpid();
}

pub fn on_main_thread() -> bool {
    IS_MAIN.with(|&is_main| is_main)
}

/// The kernel's id of each of this process's threads.
pub fn ids() -> impl Iterator<Item = i32> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok())
}

/// Reads the `stat` file in a thread's folder under `/proc`.
pub fn stat(thread: impl AsRef<Path>) -> Vec<u8> {
    fs::read(thread.as_ref().join("stat")).unwrap_or_default()
}

pub fn is_runnable(stat: &[u8]) -> bool {
    // The state follows the name, which is in parentheses and may itself contain any bytes.
    stat.rsplit(|&byte| byte == b')').next().is_some_and(|fields| fields.starts_with(b" R"))
}

/// Blocks all signals on one of the extension's own threads. The kernel then delivers each signal to a Python thread,
/// which can act on it.
pub fn block_signals() {
    // SAFETY: a set of signals is plain data, which `sigfillset` fills before it is read.
    unsafe {
        let mut all = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
    }
}
