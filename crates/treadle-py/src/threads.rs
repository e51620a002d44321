//! Facts about the calling thread, which both the session and the worker need.

use std::{mem, ptr};

thread_local! {
    static IS_MAIN: bool = rustix::thread::gettid() == rustix::process::getpid();
}

pub fn on_main_thread() -> bool {
    IS_MAIN.with(|&is_main| is_main)
}

/// Blocks all signals on one of the extension's own threads. The kernel then delivers each signal to a Python thread,
/// which can act on it.
pub fn block_signals() {
    // SAFETY: a set of signals is plain data, which `sigfillset` fills before it is read.
    unsafe {
        let mut all = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, ptr::null_mut());
    }
}
