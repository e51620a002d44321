//! Memory for payloads: shared files for large values, a pool of private pages for the rest, and hatches through which
//! the rest cross a Unix link. `journal/store-memory.md` and `journal/hatch.md` have the measurements behind them.

mod blocks;
mod forks;
mod hatch;
mod mapping;
mod pool;
mod ranges;
mod shared;
mod spares;
mod sweeper;

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, slice};

use bytes::Bytes;
use rustix::mm::Advice;
use rustix::param::page_size;
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

pub use blocks::{fill_blocks, read_blocks};
pub use forks::expect_forks;
pub(crate) use hatch::FarHatch;
pub use hatch::{Hatch, to_keep};
pub use pool::{has_freed_pages, keep_freed_pages_for};
pub use shared::raise_descriptor_limit;
pub(crate) use shared::{Place, locate, map};

/// Below this, rounding up to whole pages would waste too much.
const POOL_FROM_BYTES: usize = 32 << 10;
/// Pages that the kernel has just cleared are still in the cache when this much is copied over them.
const COPY_STEP_BYTES: usize = 256 << 10;

static MANY_THREADS: AtomicBool = AtomicBool::new(false);

/// Asking for many pages in one call is cheapest, but it holds the lock on the address space, and then whoever
/// maps more memory holds up everyone. Faults take no such lock. So a process with many threads filling buffers says so.
pub fn expect_many_threads() {
    MANY_THREADS.store(true, Ordering::Relaxed);
}

/// Bytes to be filled and then frozen, aligned to 16. Until they are filled they hold anything.
#[derive(Debug)]
pub struct Buffer {
    backing: Backing,
    len: usize,
}

#[derive(Debug)]
enum Backing {
    Heap(Box<[Aligned]>),
    Pooled(pool::Lease),
    Shared(shared::Draft),
    Hatch(hatch::Block),
}

#[derive(Clone, Copy, Debug)]
#[repr(C, align(16))]
struct Aligned([u8; 16]);

impl Buffer {
    /// Memory of this process alone. What is dropped is used again, or goes back to the kernel within seconds.
    pub fn private(len: usize) -> io::Result<Self> {
        let backing = match len {
            ..POOL_FROM_BYTES => Backing::Heap(vec![Aligned([0; 16]); len.div_ceil(16)].into()),
            _ => Backing::Pooled(pool::Lease::new(len)?),
        };
        Ok(Self { backing, len })
    }

    /// Once frozen, any large part of this crosses a Unix link without a copy. If it has no large part, or descriptors
    /// are scarce, it is private instead.
    pub fn shared(len: usize) -> io::Result<Self> {
        match (len >= SHARE_FROM_BYTES).then(|| shared::Draft::new(len)).flatten() {
            Some(draft) => Ok(Self { backing: Backing::Shared(draft), len }),
            None => Self::private(len),
        }
    }

    /// As [`Self::shared`], for a process that makes values: a large one may take the pages of an earlier one, which
    /// are kept for a moment to that end. A store should not use this, since it could not count them.
    pub fn recycled(len: usize) -> io::Result<Self> {
        match spares::SIZES.contains(&len).then(|| shared::Draft::recycled(len)).flatten() {
            Some(draft) => Ok(Self { backing: Backing::Shared(draft), len }),
            None => Self::shared(len),
        }
    }

    /// Has the kernel supply the pages for a range that is about to be filled, and whose contents do not matter yet.
    pub fn prepare(&mut self, range: Range<usize>) {
        let is_cold = match &self.backing {
            Backing::Heap(_) => false,
            Backing::Pooled(pool::Lease { is_cold, .. }) | Backing::Hatch(hatch::Block { is_cold, .. }) => *is_cold,
            Backing::Shared(_) => true,
        };
        if !is_cold {
            return;
        }
        if MANY_THREADS.load(Ordering::Relaxed) {
            std::hint::black_box(&mut self[range]).iter_mut().step_by(page_size()).for_each(|byte| *byte = 0);
        } else {
            let Range { start, end } = self[range].as_ptr_range();
            // SAFETY: every page that the range touches is mapped, and this advice changes no contents.
            unsafe {
                mapping::advise(&(start.addr() - start.addr() % page_size()..end.addr()), Advice::LinuxPopulateWrite)
            };
        }
    }

    /// Takes a range that has been filled out of this process's page table, if the buffer is shared. The bytes stay in the
    /// file, so a value that is only being built for another process is never resident in this one.
    pub fn unmap_filled(&mut self, range: Range<usize>) {
        if matches!(self.backing, Backing::Shared(_)) {
            let Range { start, end } = self[range].as_ptr_range();
            // SAFETY: every page that the range touches is mapped, and in a shared file this advice discards nothing.
            unsafe { mapping::advise(&(start.addr() - start.addr() % page_size()..end.addr()), Advice::LinuxDontNeed) };
        }
    }

    /// `bytes` in private memory.
    pub(crate) fn copy_of(bytes: &[u8]) -> io::Result<Bytes> {
        let mut copy = Self::private(bytes.len())?;
        for (start, step) in (0..).step_by(COPY_STEP_BYTES).zip(bytes.chunks(COPY_STEP_BYTES)) {
            copy.prepare(start..start + step.len());
            copy[start..start + step.len()].copy_from_slice(step);
        }
        Ok(copy.freeze())
    }

    pub fn freeze(self) -> Bytes {
        match self.backing {
            Backing::Shared(draft) => draft.freeze().slice(..self.len),
            _ => Bytes::from_owner(self),
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        let start = match &self.backing {
            Backing::Heap(words) => words.as_ptr().cast(),
            Backing::Pooled(lease) => lease.start().cast_const(),
            Backing::Shared(draft) => draft.start().cast_const(),
            Backing::Hatch(block) => block.start().cast_const(),
        };
        // SAFETY: each backing holds at least `len` initialised bytes, which nobody else can reach.
        unsafe { slice::from_raw_parts(start, self.len) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        let start = match &mut self.backing {
            Backing::Heap(words) => words.as_mut_ptr().cast(),
            Backing::Pooled(lease) => lease.start(),
            Backing::Shared(draft) => draft.start(),
            Backing::Hatch(block) => block.start(),
        };
        // SAFETY: each backing holds at least `len` initialised and writable bytes, which nobody else can reach.
        unsafe { slice::from_raw_parts_mut(start, self.len) }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
