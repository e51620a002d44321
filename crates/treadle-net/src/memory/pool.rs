//! A pool of private memory. Memory is reused because the first touch of a page costs several times more than filling
//! the page.
//!
//! Buffers are allocated from large slabs. A freed range is *warm*, meaning that it still has its pages, and is reused
//! first. A range that stays free becomes *cold*, and the kernel gets its pages back. A slab is unmapped once all of it
//! is cold. A node may have the pool obtain some pages in advance, and keep that many however long they stay free.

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
        let (addresses, is_cold) = match pool.warm.take(len) {
            Some(addresses) => (addresses, false),
            None => (pool.take_cold(len)?, true),
        };
        pool.used_bytes += len;
        if is_cold {
            pool.sweep_if_needed();
        }
        Ok(Self { addresses, is_cold })
    }

    pub fn start(&self) -> *mut u8 {
        pointer(self.addresses.start)
    }
}

impl Drop for PooledRange {
    fn drop(&mut self) {
        let mut pool = pool();
        pool.warm.add(self.addresses.clone());
        pool.used_bytes -= self.addresses.len();
        pool.sweep_if_needed();
    }
}

pub(super) struct Pool {
    /// The slabs, keyed by the bounds of their usable part. That part leaves out a slab's last page, so the ranges of
    /// two slabs never touch.
    slabs: BTreeMap<(usize, usize), Mapping>,
    warm: Ranges,
    cold: Ranges,
    used_bytes: usize,
    /// No range becomes cold by its age while the used and the warm ranges come to no more than this.
    kept_bytes: usize,
    keep_warm: Duration,
    sweeping: bool,
    is_left_out_of_forks: bool,
}

pub(super) fn pool() -> MutexGuard<'static, Pool> {
    static POOL: Mutex<Pool> = Mutex::new(Pool {
        slabs: BTreeMap::new(),
        warm: Ranges::new(),
        cold: Ranges::new(),
        used_bytes: 0,
        kept_bytes: 0,
        keep_warm: PROCESS_KEEPS_FREED_PAGES_FOR,
        sweeping: false,
        is_left_out_of_forks: false,
    });
    POOL.lock().expect("nothing panics with the pool locked")
}

impl Pool {
    /// Returns how many of the warm bytes may become cold by their age.
    fn surplus(&self) -> usize {
        self.warm.bytes().saturating_sub(self.kept_bytes.saturating_sub(self.used_bytes))
    }

    fn lack(&self) -> usize {
        self.kept_bytes.saturating_sub(self.used_bytes + self.warm.bytes())
    }

    fn sweep_if_needed(&mut self) {
        if !self.sweeping && self.surplus() > 0 {
            self.sweeping = sweeper::register(sweep);
        }
    }

    fn take_cold(&mut self, len: usize) -> io::Result<Range<usize>> {
        if let Some(range) = self.cold.take(len) {
            return Ok(range);
        }
        // Freed ranges merge only within a slab, so slabs grow with the pool, unless its address space is limited.
        let roomy = len.max(SLAB_BYTES).max(self.used_bytes).max(self.kept_bytes);
        let slab = Mapping::anonymous(roomy + page_size()).or_else(|_| Mapping::anonymous(len + page_size()))?;
        // The kernel keeps a whole huge page while any part of it is used, and in a virtual machine huge pages may be
        // slower too.
        //
        // SAFETY: the slab was just mapped, and this advice changes no contents.
        unsafe { advise(&slab.addresses, Advice::LinuxNoHugepage) };
        if self.is_left_out_of_forks {
            // SAFETY: as above.
            unsafe { advise(&slab.addresses, Advice::LinuxDontFork) };
        }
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

/// Keeps the pool's later slabs out of forked children. A fork would copy their page tables, and every page would then fault again
/// at its next write.
///
/// # Safety
///
/// No forked child of this process may use a buffer.
pub unsafe fn leave_pool_out_of_forks() {
    pool().is_left_out_of_forks = true;
}

/// Makes the pool keep pages for this many bytes, used or not, unless [`release_freed_pages_beyond`] takes them.
pub fn keep_pages(bytes: usize) {
    pool().kept_bytes = bytes - bytes % page_size();
}

/// Returns whether the pool has fewer pages than it is to keep.
pub fn lacks_pages() -> bool {
    pool().lack() > 0
}

/// Obtains up to `most_bytes` of the pages that the pool lacks, and returns whether it has obtained any.
pub fn obtain_pages(most_bytes: usize) -> bool {
    let len = pool().lack().min(most_bytes.next_multiple_of(page_size()));
    let Some(Ok(range)) = (len > 0).then(|| pool().take_cold(len)) else { return false };
    // Faults take no lock on the whole address space, which a thread of low priority might then hold for long.
    //
    // SAFETY: the range is mapped and on no list, so no other thread can use it or unmap its slab.
    range.clone().step_by(page_size()).for_each(|page| unsafe { pointer(page).write_volatile(0) });
    pool().warm.add(range);
    true
}

/// Returns the bytes of the pages that the pool has, and that no buffer uses.
pub fn freed_bytes() -> usize {
    pool().warm.bytes()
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
    let unused = {
        let mut pool = pool();
        let (age, surplus) = (pool.keep_warm, pool.surplus());
        pool.warm.take_older_than(age, surplus)
    };
    release(unused);
    let mut pool = pool();
    pool.sweeping = pool.surplus() > 0;
    pool.sweeping
}
