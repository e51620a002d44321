//! Has a worker's C heap keep one task's pages for the next, and give them back when no next task comes.
//!
//! By default glibc returns the top of its heap as soon as a little of it is free. Every task that makes or takes tens of MiB
//! would then obtain all those pages again, which costs several times more than filling them (`journal/deposits.md`).

use std::mem;
use std::sync::LazyLock;

use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::NODE_KEEPS_FREED_PAGES_FOR;
use treadle_net::memory_limits;

use crate::clock::{self, NEVER};

/// A worker keeps this fraction of one core's share of the memory, or [`MOST_KEPT_BYTES`] if that is less.
const KEPT_DIVISOR: usize = 24;
pub const MOST_KEPT_BYTES: usize = 160 << 20;
/// This is the most that glibc allows. A larger allocation gets a mapping of its own.
const LARGEST_ALLOCATION: usize = 32 << 20;
/// Trimming visits every free chunk, so it is done only for a heap that has grown by this much.
const TRIM_FROM_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub struct Heap {
    end_after_trimming: usize,
}

impl Heap {
    pub fn set_up() -> Self {
        let kept = (memory_limits::tightest() as usize / treadle_net::cores() / KEPT_DIVISOR).min(MOST_KEPT_BYTES);
        #[cfg(target_env = "gnu")]
        // SAFETY: this only changes settings of the allocator, under the allocator's own lock.
        unsafe {
            // Setting either threshold stops glibc from raising them by itself, which it does up to this.
            if kept > 2 * LARGEST_ALLOCATION {
                libc::mallopt(libc::M_TRIM_THRESHOLD, kept as libc::c_int);
                libc::mallopt(libc::M_MMAP_THRESHOLD, LARGEST_ALLOCATION as libc::c_int);
            }
            // A task with thousands of Arrow tables frees tens of thousands of small C++ objects at once. glibc would put them in
            // its fastbins and visit them all again at the next large allocation, which took a sixth of such a task's time.
            libc::mallopt(libc::M_MXFAST, 0);
        }
        Self { end_after_trimming: end() }
    }

    /// Returns when to call [`Self::trim`], if no task comes before then.
    pub fn time_to_trim(&self) -> Time {
        if end() > self.end_after_trimming + TRIM_FROM_BYTES {
            clock::now() + NODE_KEEPS_FREED_PAGES_FOR
        } else {
            NEVER
        }
    }

    pub fn trim(&mut self) {
        release_free_pages_beyond(0);
        self.end_after_trimming = end();
    }
}

pub fn release_free_pages_beyond(bytes: usize) {
    #[cfg(target_env = "gnu")]
    // SAFETY: this only releases free memory, under the allocator's own lock.
    unsafe {
        libc::malloc_trim(bytes)
    };
}

/// A number that grows with the heap.
fn end() -> usize {
    static PRELOADED: LazyLock<Option<extern "C" fn() -> usize>> = LazyLock::new(|| {
        // SAFETY: the symbol is missing, or is the function of `treadle-alloc`, which has this type.
        unsafe { mem::transmute_copy(&libc::dlsym(libc::RTLD_DEFAULT, c"treadle_alloc_growth".as_ptr())) }
    });
    // SAFETY: with zero, this only reads a variable.
    let end = unsafe { libc::sbrk(0) }.addr();
    end + PRELOADED.map_or(0, |growth| growth())
}
