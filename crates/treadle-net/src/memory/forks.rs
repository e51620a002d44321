//! Keeps this module's locks usable after a `fork`. A forked child inherits its parent's locks, but none of the threads
//! that would release them, and it needs these locks even to drop an array. So the forking thread holds all of them
//! during the fork.

use std::any::Any;
use std::cell::Cell;
use std::sync::Once;

use super::{memfd_cache, pool, shared, sweeper};

thread_local!(static HELD: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) });

/// Installs the fork handlers. A process that runs users' code must call this.
pub fn expect_forks() {
    static ONCE: Once = Once::new();
    // SAFETY: the handlers only take locks before a fork, and release them afterwards on the same thread.
    ONCE.call_once(|| assert_eq!(unsafe { libc::pthread_atfork(Some(hold), Some(let_go), Some(let_go)) }, 0));
}

/// The sweep list is locked last, because it is the only lock that is ever taken while another is held.
extern "C" fn hold() {
    HELD.set(Some(Box::new((memfd_cache::locked_cache(), pool::pool(), shared::registry(), sweeper::sweep_list()))));
}

extern "C" fn let_go() {
    HELD.set(None);
}
