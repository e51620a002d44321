//! Does the work of `init` when the program is process 1, as it is in a container. That process adopts every orphan, and
//! an orphan that is never reaped keeps its process id for ever.

use std::{mem, process, ptr};

/// If this is process 1, it forks, and only the child returns. The parent passes signals on to the child, reaps orphans,
/// and exits as the child does. Call this before any thread has started.
pub fn leave_reaping_to_a_parent() {
    if process::id() != 1 {
        return;
    }
    // SAFETY: the process has one thread, and every pointer is to a local value or is null where that is allowed.
    unsafe {
        let (mut all, mut before) = (mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_BLOCK, &all, &mut before);
        let child = libc::fork();
        if child <= 0 {
            libc::sigprocmask(libc::SIG_SETMASK, &before, ptr::null_mut());
            return;
        }
        loop {
            let mut signal: libc::siginfo_t = mem::zeroed();
            match libc::sigwaitinfo(&all, &mut signal) {
                libc::SIGCHLD => reap(child),
                // A terminal sends its signals to the child as well.
                number if number > 0 && signal.si_code != libc::SI_KERNEL => _ = libc::kill(child, number),
                _ => {}
            }
        }
    }
}

fn reap(child: libc::pid_t) {
    let mut status = 0;
    // SAFETY: the call writes only to `status`.
    while let ended @ 1.. = unsafe { libc::waitpid(-1, &mut status, libc::WNOHANG) } {
        if ended == child {
            process::exit(if libc::WIFEXITED(status) {
                libc::WEXITSTATUS(status)
            } else {
                128 + libc::WTERMSIG(status)
            });
        }
    }
}
