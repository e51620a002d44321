//! Private memory in huge pages, because the first touch of a small page costs more than filling it.
//!
//! Slabs are cut into leases. A range that comes back is lent again while it is warm. One that stays free for a second
//! goes back to the kernel for good, and a slab is unmapped once all of it has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::mm::Advice;
use rustix::param::page_size;

use super::mapping::{Mapping, advise, pointer};

const POOL_FROM_BYTES: usize = 32 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const SLAB_BYTES: usize = 32 << 20;
const KEEP_WARM: Duration = Duration::from_secs(1);
const SWEEP_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Lease(Range<usize>);

impl Lease {
    pub fn start(&self) -> *mut u8 {
        pointer(self.0.start)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        pool().take_back(self.0.clone());
    }
}

/// `None` if the heap would serve better.
pub(super) fn lease(len: usize) -> io::Result<Option<Lease>> {
    if len < POOL_FROM_BYTES {
        return Ok(None);
    }
    let len = len.next_multiple_of(page_size());
    let mut pool = pool();
    if let Some(range) = pool.take_warm(len) {
        return Ok(Some(Lease(range)));
    }
    pool.is_worth_a_slab(len).then(|| pool.take_new(len).map(Lease)).transpose()
}

struct Pool {
    /// By first address.
    slabs: BTreeMap<usize, Slab>,
    /// For the start of each warm range: its end, and when any of it was last used.
    warm: BTreeMap<usize, (usize, Instant)>,
    /// The same ranges, as (length, start).
    warm_by_length: BTreeSet<(usize, usize)>,
    /// How many bytes were lately asked for in vain, and since when.
    demand: Option<(usize, Instant)>,
    sweeping: bool,
}

struct Slab {
    /// Longer than what is lent from it, so ranges of two slabs never touch.
    mapping: Mapping,
    /// Bytes that are lent or warm.
    in_use: usize,
}

fn pool() -> MutexGuard<'static, Pool> {
    static POOL: Mutex<Pool> = Mutex::new(Pool {
        slabs: BTreeMap::new(),
        warm: BTreeMap::new(),
        warm_by_length: BTreeSet::new(),
        demand: None,
        sweeping: false,
    });
    POOL.lock().expect("nothing panics with the pool locked")
}

impl Pool {
    fn take_warm(&mut self, len: usize) -> Option<Range<usize>> {
        let &(_, start) = self.warm_by_length.range((len, 0)..).next()?;
        let end = self.remove_warm(start);
        self.add_warm(start + len..end);
        Some(start..start + len)
    }

    /// A trickle of small buffers would clear a huge page, and pin a slab, for each.
    fn is_worth_a_slab(&mut self, len: usize) -> bool {
        let recent = self.demand.filter(|(_, since)| since.elapsed() < KEEP_WARM);
        let (bytes, since) = recent.unwrap_or((0, Instant::now()));
        self.demand = Some((bytes + len, since));
        bytes + len >= HUGE_PAGE_BYTES / 2
    }

    fn take_new(&mut self, len: usize) -> io::Result<Range<usize>> {
        let in_use = len.max(SLAB_BYTES).next_multiple_of(HUGE_PAGE_BYTES);
        let mapping = Mapping::anonymous(in_use + HUGE_PAGE_BYTES)?;
        // SAFETY: just mapped, and this advice changes no contents.
        unsafe { advise(&mapping.addresses, Advice::LinuxHugepage) };
        let start = mapping.addresses.start.next_multiple_of(HUGE_PAGE_BYTES);
        self.slabs.insert(mapping.addresses.start, Slab { mapping, in_use });
        self.add_warm(start + len..start + in_use);
        Ok(start..start + len)
    }

    fn take_back(&mut self, Range { mut start, mut end }: Range<usize>) {
        if let Some((&before, _)) = self.warm.range(..start).next_back().filter(|(_, (until, _))| *until == start) {
            self.remove_warm(before);
            start = before;
        }
        if self.warm.contains_key(&end) {
            end = self.remove_warm(end);
        }
        self.add_warm(start..end);
    }

    fn add_warm(&mut self, range: Range<usize>) {
        if range.is_empty() {
            return;
        }
        self.warm.insert(range.start, (range.end, Instant::now()));
        self.warm_by_length.insert((range.len(), range.start));
        if !self.sweeping {
            self.sweeping = thread::Builder::new().name("treadle-sweep".into()).spawn(sweep).is_ok();
        }
    }

    /// Returns the range's end.
    fn remove_warm(&mut self, start: usize) -> usize {
        let (end, _) = self.warm.remove(&start).expect("the caller found this range");
        self.warm_by_length.remove(&(end - start, start));
        end
    }

    /// Stops lending the ranges that have gone cold, and says what to do about each.
    fn take_cold(&mut self) -> Vec<Cold> {
        let now = Instant::now();
        let cold = self.warm.iter().filter(|(_, (_, used))| now - *used >= KEEP_WARM);
        let starts: Vec<usize> = cold.map(|(&start, _)| start).collect();
        let retire = |start| {
            let range = start..self.remove_warm(start);
            let (&first, slab) = self.slabs.range_mut(..=start).next_back().expect("every range is in a slab");
            slab.in_use -= range.len();
            match slab.in_use {
                0 => Cold::Slab(self.slabs.remove(&first).expect("it was just found")),
                _ => Cold::Part { range, slab: slab.mapping.addresses.clone() },
            }
        };
        starts.into_iter().map(retire).collect()
    }
}

enum Cold {
    Slab(Slab),
    Part { range: Range<usize>, slab: Range<usize> },
}

/// Runs for as long as anything is warm, so an idle process has neither the memory nor the thread.
fn sweep() {
    loop {
        thread::sleep(SWEEP_EVERY);
        let cold = pool().take_cold();
        for cold in cold {
            match cold {
                Cold::Slab(slab) => drop(slab),
                // SAFETY: the range will never be lent again, and only this thread unmaps slabs, in this same order.
                Cold::Part { range, slab } => unsafe {
                    // Or the kernel would in time fill the hole again, to make a huge page of what is around it.
                    advise(&slab, Advice::LinuxNoHugepage);
                    // Splits the huge pages at the range's ends, which are otherwise kept whole until memory is short.
                    advise(&range, Advice::LinuxCold);
                    advise(&range, Advice::LinuxDontNeed);
                },
            }
        }
        let mut pool = pool();
        if pool.warm.is_empty() {
            pool.sweeping = false;
            return;
        }
    }
}
