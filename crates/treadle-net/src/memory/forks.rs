//! A forked child has its parent's locks, and none of the threads that would let go of them. Yet it needs ours, if only
//! to drop an array. So the thread that forks holds them all while it does.

use std::any::Any;
use std::cell::Cell;
use std::sync::Once;

use super::{hatch, pool, shared, spares, sweeper};

thread_local!(static HELD: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) });

/// For a process that runs other people's code.
pub fn expect_forks() {
    static ONCE: Once = Once::new();
    // SAFETY: the handlers only take locks before a fork, and release them afterwards on the same thread.
    ONCE.call_once(|| assert_eq!(unsafe { libc::pthread_atfork(Some(hold), Some(let_go), Some(let_go)) }, 0));
}

/// The rota is last, because it is the only one that is ever taken inside another.
extern "C" fn hold() {
    HELD.set(Some(Box::new((
        spares::spares(),
        pool::pool(),
        shared::registry(),
        hatch::far_windows(),
        sweeper::rota(),
    ))));
}

extern "C" fn let_go() {
    HELD.set(None);
}
