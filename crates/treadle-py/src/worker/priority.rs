//! Lowers the CPU priority of a thread whose tasks return large results.
//!
//! A node's daemon receives the stripes of other nodes' results on the same cores on which its workers make new ones. With
//! equal priorities, the slowest machine of a shuffle goes on making results while all the others wait for it to accept
//! theirs. With the workers at a lower priority, each machine makes results only in the time that it has to spare, so the
//! faster machines make more of them (journal/saturated-machines.md).

use std::cell::Cell;

const LARGE_RESULT_BYTES: usize = 1 << 20;
/// This leaves the thread a third of the weight of another. Larger steps ended a shuffle no sooner.
const ADDED_NICENESS: i32 = 5;

/// The priority stays low for the life of the thread, because only a privileged process could raise it again.
pub fn lower_if_result_is_large(result_bytes: usize) {
    thread_local!(static IS_LOWERED: Cell<bool> = const { Cell::new(false) });
    if result_bytes >= LARGE_RESULT_BYTES && !IS_LOWERED.replace(true) {
        // On Linux this changes only the calling thread. If the kernel refuses, the only cost is time.
        let _ = rustix::process::nice(ADDED_NICENESS);
    }
}
