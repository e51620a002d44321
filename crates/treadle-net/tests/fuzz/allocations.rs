//! An allocator that counts each thread's heap allocations, so that a test can bound what a decoder allocates.
//!
//! Buffers for large attachments are mapped and not allocated, so they are not counted. Their pages are supplied only as
//! their bytes arrive.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

/// One byte of input can stand for an enum that takes a few hundred bytes in memory, in a vector that grows by doubling.
const BYTES_FOR_EACH_INPUT_BYTE: usize = 1024;
/// This covers a reader's scratch space, and the buffer for one small attachment whose bytes never come.
const FIXED_BYTES: usize = 512 << 10;

thread_local!(static ALLOCATED: Cell<usize> = const { Cell::new(0) });

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get().wrapping_add(layout.size()));
        // SAFETY: the caller has made the promises that this call needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the pointer came from `System`, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Runs `decode`, and panics if it allocates more than an input of this length justifies.
pub fn in_proportion_to<T>(input_bytes: usize, decode: impl FnOnce() -> T) -> T {
    let before = ALLOCATED.get();
    let result = decode();
    let allocated = ALLOCATED.get().wrapping_sub(before);
    let limit = FIXED_BYTES + input_bytes * BYTES_FOR_EACH_INPUT_BYTE;
    assert!(allocated <= limit, "{input_bytes} bytes of input made the decoder allocate {allocated}");
    result
}

#[test]
#[should_panic(expected = "made the decoder allocate")]
fn an_allocation_out_of_proportion_is_caught() {
    in_proportion_to(100, || std::hint::black_box(Vec::<u8>::with_capacity(1 << 20)));
}
