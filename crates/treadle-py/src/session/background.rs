//! The thread that keeps the owner answering while Python is busy. It never takes the GIL, and wakes only for the link
//! and the alarm.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::{io, mem, process, ptr, thread};

use super::{Session, reattach};

pub fn start(session: Arc<Session>) -> io::Result<()> {
    let run = move || {
        leave_signals_to_python();
        // With this thread gone, waiters in other processes would hang on an owner that looks alive.
        if panic::catch_unwind(AssertUnwindSafe(|| serve(&session))).is_err() {
            process::abort();
        }
    };
    thread::Builder::new().name("treadle-link".into()).spawn(run).map(drop)
}

fn serve(session: &Arc<Session>) {
    let mut events = Vec::with_capacity(2);
    while session.ledger.is_open() {
        session.flush();
        reattach::attend(session);
        let readable = session.link.wait_in_background(&mut events);
        session.ledger.alarm.silence();
        if readable && session.ledger.is_open() {
            session.receive();
        }
    }
}

/// A signal then interrupts the sleep of a thread that can act on it.
pub fn leave_signals_to_python() {
    // SAFETY: a set of signals is plain data, which `sigfillset` fills before it is read.
    unsafe {
        let mut all = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, ptr::null_mut());
    }
}
