//! Private memory that is used again, because the first touch of a page costs several times more than filling it.
//!
//! Slabs are cut into leases. A range that comes back is warm, and is lent again first. If it stays free it goes cold:
//! the kernel gets its pages back. A slab is unmapped once all of it is cold.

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
pub(super) struct Lease {
    addresses: Range<usize>,
    /// Its pages have yet to be supplied.
    pub is_cold: bool,
}

impl Lease {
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

impl Drop for Lease {
    fn drop(&mut self) {
        let mut pool = pool();
        pool.warm.add(self.addresses.clone());
        if !pool.sweeping {
            pool.sweeping = sweeper::enlist(sweep);
        }
    }
}

pub(super) struct Pool {
    /// By the bounds of what is lent from each. That leaves out its last page, so ranges of two slabs never touch.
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
        // A huge page is kept whole for the sake of any part of it, and in a virtual machine it may be slower too.
        // SAFETY: just mapped, and this advice changes no contents.
        unsafe { advise(&slab.addresses, Advice::LinuxNoHugepage) };
        let (start, end) = (slab.addresses.start, slab.addresses.end - page_size());
        self.slabs.insert((start, end), slab);
        self.cold.add(start..end);
        Ok(self.cold.take(len).expect("the slab is long enough"))
    }

    /// Returns the range's slab, if all of that is now cold.
    fn add_cold(&mut self, range: Range<usize>) -> Option<Mapping> {
        let joined = self.cold.add(range);
        let slab = self.slabs.remove(&(joined.start, joined.end))?;
        self.cold.remove(joined.start);
        Some(slab)
    }
}

/// Sets how long freed pages are kept for reuse. It applies to those that are being kept already too.
pub fn keep_freed_pages_for(duration: Duration) {
    pool().keep_warm = duration;
}

pub fn has_freed_pages() -> bool {
    !pool().warm.is_empty()
}

fn sweep() -> bool {
    let keep_warm = pool().keep_warm;
    let unused = pool().warm.take_older_than(keep_warm);
    for range in unused {
        // SAFETY: the range is neither lent nor free, so nobody else can use it or unmap its slab.
        unsafe { advise(&range, Advice::LinuxDontNeed) };
        let emptied = pool().add_cold(range);
        drop(emptied); // With the pool unlocked.
    }
    let mut pool = pool();
    pool.sweeping = !pool.warm.is_empty();
    pool.sweeping
}
