//! Obtains the store's pages while the node is idle, so that no job has to wait for them. The first touch of a page costs
//! several times more than filling it, and many times more in a virtual machine (`journal/warm-store.md`).
//!
//! The pages that the node keeps, whether obtained in advance or freed, go back as soon as anything else needs them.

use std::thread::{self, JoinHandle};

use treadle_net::{memory, memory_limits};

/// The machine's memory is looked at again after this much.
const STEP_BYTES: usize = 8 << 20;
const LOWEST_PRIORITY: i32 = 19;
/// Kept pages go back while less than this fraction of the memory is available.
const KEEP_PAGES_DIVISOR: u64 = 6;

#[derive(Debug)]
pub struct PageWarmer(Option<JoinHandle<()>>);

impl PageWarmer {
    pub fn new(warm_bytes: u64) -> Self {
        // SAFETY: the daemon forks only to start another program.
        unsafe { memory::leave_pool_out_of_forks() };
        memory::keep_pages(warm_bytes as usize);
        Self(None)
    }

    pub fn is_warming(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Call this while the node is idle. If no thread can be started, the next call tries again.
    pub fn top_up(&mut self) {
        if !self.is_warming() && memory::lacks_pages() && has_memory_to_spare() {
            self.0 = thread::Builder::new().name("treadle-warm".into()).spawn(warm).ok();
        }
    }
}

fn warm() {
    // On Linux this changes only the calling thread.
    let _ = rustix::process::nice(LOWEST_PRIORITY);
    while has_memory_to_spare() && memory::obtain_pages(STEP_BYTES) {}
}

/// This is twice what [`give_way`] keeps available, so that the two do not undo each other's work.
fn has_memory_to_spare() -> bool {
    let (limit, available) = memory_limits::tightest_and_least_available();
    available > limit / KEEP_PAGES_DIVISOR * 2
}

/// Gives back one step of the kept pages if too little is available, or less than `wanted`. Returns whether it has.
pub fn give_way(limit: u64, available: u64, wanted: u64) -> bool {
    let kept = memory::freed_bytes();
    let must = kept > 0 && available < wanted.max(limit / KEEP_PAGES_DIVISOR);
    if must {
        memory::release_freed_pages_beyond(kept.saturating_sub(STEP_BYTES));
    }
    must
}
