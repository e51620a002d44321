//! Private memory that is used again, because the first touch of a page costs several times more than filling it.
//!
//! Slabs are cut into leases. A range that comes back is warm, and is lent again first. If it stays free it goes cold:
//! the kernel gets its pages back. A slab is unmapped once all of it is cold.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::mm::Advice;
use rustix::param::page_size;

use super::mapping::{Mapping, advise, pointer};
use super::ranges::Ranges;
use super::sweeper;

const SLAB_BYTES: usize = 64 << 20;
const KEEP_WARM: Duration = Duration::from_secs(2);
/// A trickle of small leases keeps the whole of a long range looking used. So this often, all that is free goes cold.
const COOL_ALL_EVERY: Duration = Duration::from_secs(20);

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
            let mut all_cooled_at = Instant::now();
            pool.sweeping = sweeper::enlist(move || sweep(&mut all_cooled_at));
        }
    }
}

pub(super) struct Pool {
    /// By the bounds of what is lent from each. That leaves out its last page, so ranges of two slabs never touch.
    slabs: BTreeMap<(usize, usize), Mapping>,
    warm: Ranges,
    cold: Ranges,
    sweeping: bool,
}

pub(super) fn pool() -> MutexGuard<'static, Pool> {
    static POOL: Mutex<Pool> =
        Mutex::new(Pool { slabs: BTreeMap::new(), warm: Ranges::new(), cold: Ranges::new(), sweeping: false });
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

fn sweep(all_cooled_at: &mut Instant) -> bool {
    let cools_all = all_cooled_at.elapsed() >= COOL_ALL_EVERY;
    if cools_all {
        *all_cooled_at = Instant::now();
    }
    let unused = pool().warm.take_unchanged(|since| cools_all || since.elapsed() >= KEEP_WARM);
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
