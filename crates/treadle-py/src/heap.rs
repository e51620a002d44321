//! Has a worker's C heap keep one task's pages for the next, and give them back when no next task comes.
//!
//! By default glibc returns the top of its heap as soon as a little of it is free. Every task that makes or takes tens of MiB
//! would then obtain all those pages again, which costs several times more than filling them (`journal/deposits.md`).
//!
//! What is kept is a share of one core's memory, and a core may have any number of actors, of tasks that ask for less than a CPU,
//! and of tasks that wait. So those keep nothing. Idle workers may be many too, but their node ends them when memory is short.

use std::mem;
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering};

use treadle_core::protocol::resources::UNIT;
use treadle_core::protocol::task::{Kind, Template};
use treadle_net::memory_limits;

/// A worker keeps this fraction of one core's share of the memory, or [`MOST_KEPT_BYTES`] if that is less.
const KEPT_DIVISOR: usize = 24;
pub const MOST_KEPT_BYTES: usize = 160 << 20;
/// This is the most that glibc allows. A larger allocation gets a mapping of its own.
const LARGEST_ALLOCATION: usize = 32 << 20;
/// Trimming visits every free chunk, so it is done only for a heap that has grown by this much.
const TRIM_FROM_BYTES: usize = 4 << 20;

static END_AFTER_TRIMMING: AtomicUsize = AtomicUsize::new(0);

pub fn set_up() {
    // A task with thousands of Arrow tables frees tens of thousands of small C++ objects at once. glibc would put them in
    // its fastbins and visit them all again at the next large allocation, which took a sixth of such a task's time.
    #[cfg(target_env = "gnu")]
    // SAFETY: this only changes a setting of the allocator, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MXFAST, 0)
    };
    END_AFTER_TRIMMING.store(end(), Ordering::Relaxed);
}

/// The heap keeps its pages from the first function on that holds a whole CPU.
pub fn prepare_for(template: &Template) {
    static KEEPING: Once = Once::new();
    if template.kind == Kind::Function && template.resources.cpu >= UNIT {
        KEEPING.call_once(raise_thresholds);
    }
}

fn raise_thresholds() {
    let kept = (memory_limits::tightest() as usize / treadle_net::cores() / KEPT_DIVISOR).min(MOST_KEPT_BYTES);
    // Setting either threshold stops glibc from raising them by itself, which it does up to this.
    if kept > 2 * LARGEST_ALLOCATION {
        #[cfg(target_env = "gnu")]
        // SAFETY: this only changes settings of the allocator, under the allocator's own lock.
        unsafe {
            libc::mallopt(libc::M_TRIM_THRESHOLD, kept as libc::c_int);
            libc::mallopt(libc::M_MMAP_THRESHOLD, LARGEST_ALLOCATION as libc::c_int);
        }
    }
}

/// Returns whether [`trim`] may be worth its time.
pub fn may_keep_much() -> bool {
    end() > END_AFTER_TRIMMING.load(Ordering::Relaxed) + TRIM_FROM_BYTES
}

pub fn trim() {
    // SAFETY: this only releases free memory.
    unsafe { libmimalloc_sys::mi_collect(true) };
    release_free_pages_beyond(0);
    END_AFTER_TRIMMING.store(end(), Ordering::Relaxed);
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
    // SAFETY: with zero, this only reads a variable.
    let end = unsafe { libc::sbrk(0) }.addr();
    // SAFETY: the struct may be zero, and the call only fills it.
    let faults = unsafe {
        let mut usage: libc::rusage = mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage.ru_minflt as usize
    };
    end + faults * 4096
}

/// Serves the extension's own small allocations from mimalloc, and the others from the C heap.
struct SmallFromMimalloc;

#[global_allocator]
static ALLOCATOR: SmallFromMimalloc = SmallFromMimalloc;
const SMALL_BYTES: usize = 1024;

// SAFETY: a block's size says which allocator it came from.
unsafe impl std::alloc::GlobalAlloc for SmallFromMimalloc {
    unsafe fn alloc(&self, layout: std::alloc::Layout) -> *mut u8 {
        unsafe {
            if layout.size() <= SMALL_BYTES {
                mimalloc::MiMalloc.alloc(layout)
            } else {
                std::alloc::System.alloc(layout)
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: std::alloc::Layout) -> *mut u8 {
        unsafe {
            if layout.size() <= SMALL_BYTES {
                mimalloc::MiMalloc.alloc_zeroed(layout)
            } else {
                std::alloc::System.alloc_zeroed(layout)
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: std::alloc::Layout) {
        unsafe {
            if layout.size() <= SMALL_BYTES {
                mimalloc::MiMalloc.dealloc(block, layout)
            } else {
                std::alloc::System.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: std::alloc::Layout, size: usize) -> *mut u8 {
        unsafe {
            if layout.size().min(size) > SMALL_BYTES {
                return std::alloc::System.realloc(block, layout, size);
            }
            let moved = self.alloc(std::alloc::Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
