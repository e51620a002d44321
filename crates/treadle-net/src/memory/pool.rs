//! A pool of private memory. Memory is reused because the first touch of a page costs several times more than filling
//! the page.
//!
//! Buffers are allocated from large slabs. A freed range is *warm*, meaning that it still has its pages, and is reused
//! first. A range that stays free becomes *cold*, and the kernel gets its pages back. A slab is unmapped once all of it
//! is cold.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use rustix::mm::Advice;
use rustix::param::page_size;
use treadle_core::protocol::timing::PROCESS_KEEPS_FREED_PAGES_FOR;

use super::mapping::{Mapping, advise, pointer};
use super::ranges::Ranges;
use super::sweeper;

const SLAB_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct PooledRange {
    addresses: Range<usize>,
    /// Whether the kernel has yet to supply the range's pages.
    pub is_cold: bool,
}

impl PooledRange {
    pub fn new(len: usize) -> io::Result<Self> {
        let len = len.next_multiple_of(page_size());
        let mut pool = pool();
        match pool.warm.take(len) {
            Some(addresses) => Ok(Self { addresses, is_cold: false }),
            None => Ok(Self { addresses: pool.take_cold(len)?, is_cold: true }),
        }
    }

    pub fn start(&self) -> *mut u8 {
        pointer(self.addresses.start)
    }
}

impl Drop for PooledRange {
    fn drop(&mut self) {
        let mut pool = pool();
        pool.warm.add(self.addresses.clone());
        if !pool.sweeping {
            pool.sweeping = sweeper::register(sweep);
        }
    }
}

pub(super) struct Pool {
    /// The slabs, keyed by the bounds of their usable part. That part leaves out a slab's last page, so the ranges of
    /// two slabs never touch.
    slabs: BTreeMap<(usize, usize), Mapping>,
    warm: Ranges,
    cold: Ranges,
    keep_warm: Duration,
    sweeping: bool,
}

pub(super) fn pool() -> MutexGuard<'static, Pool> {
    static POOL: Mutex<Pool> = Mutex::new(Pool {
        slabs: BTreeMap::new(),
        warm: Ranges::new(),
        cold: Ranges::new(),
        keep_warm: PROCESS_KEEPS_FREED_PAGES_FOR,
        sweeping: false,
    });
    POOL.lock().expect("nothing panics with the pool locked")
}

impl Pool {
    fn take_cold(&mut self, len: usize) -> io::Result<Range<usize>> {
        if let Some(range) = self.cold.take(len) {
            return Ok(range);
        }
        let slab = Mapping::anonymous(len.max(SLAB_BYTES) + page_size())?;
        // The kernel keeps a whole huge page while any part of it is used, and in a virtual machine huge pages may be
        // slower too.
        //
        // SAFETY: the slab was just mapped, and this advice changes no contents.
        unsafe { advise(&slab.addresses, Advice::LinuxNoHugepage) };
        let (start, end) = (slab.addresses.start, slab.addresses.end - page_size());
        self.slabs.insert((start, end), slab);
        self.cold.add(start..end);
        Ok(self.cold.take(len).expect("the slab is long enough"))
    }

    /// Records a range as cold. If its whole slab is now cold, removes the slab and returns it to be unmapped.
    fn add_cold(&mut self, range: Range<usize>) -> Option<Mapping> {
        let joined = self.cold.add(range);
        let slab = self.slabs.remove(&(joined.start, joined.end))?;
        self.cold.remove(joined.start);
        Some(slab)
    }
}

/// Sets how long freed pages are kept for reuse. The setting also applies to pages that were freed earlier.
pub fn keep_freed_pages_for(duration: Duration) {
    pool().keep_warm = duration;
}

pub fn has_freed_pages() -> bool {
    !pool().warm.is_empty()
}

/// Gives freed pages back to the kernel now, until only this many bytes of them are kept.
pub fn release_freed_pages_beyond(bytes: usize) {
    let surplus = pool().warm.take_beyond(bytes);
    release(surplus);
}

/// Makes ranges cold that have been taken off the warm list.
fn release(ranges: Vec<Range<usize>>) {
    for range in ranges {
        // SAFETY: the range is neither allocated nor on a free list, so no other thread can use it or unmap its slab.
        unsafe { advise(&range, Advice::LinuxDontNeed) };
        let emptied = pool().add_cold(range);
        drop(emptied); // The slab is unmapped while the pool is unlocked.
    }
}

fn sweep() -> bool {
    let keep_warm = pool().keep_warm;
    let unused = pool().warm.take_older_than(keep_warm);
    release(unused);
    let mut pool = pool();
    pool.sweeping = !pool.warm.is_empty();
    pool.sweeping
}
