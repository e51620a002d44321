//! Allocates memory for payloads. Large values live in sealed memory files (memfds), and the rest come from a pool of
//! private pages and cross a Unix link through a shared arena. `journal/store-memory.md` and
//! `journal/shared-memory-arena.md` have the measurements.

mod arena;
mod blocks;
mod forks;
mod mapping;
mod memfd_cache;
mod parts;
mod pool;
mod ranges;
mod readers;
mod shared;
mod sweeper;

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, slice};

use bytes::Bytes;
use rustix::mm::Advice;
use rustix::param::page_size;
use treadle_core::protocol::wire::{self, SHARE_FROM_BYTES};

pub(crate) use arena::{PeerArena, SMALLEST_BLOCK};
pub use arena::{STEP_BYTES, SharedArena};
pub use blocks::{fill_blocks, read_blocks};
pub use forks::expect_forks;
pub(crate) use parts::{Part, Parted};
pub use pool::{
    freed_bytes, keep_freed_pages_for, keep_pages, lacks_pages, leave_pool_out_of_forks, obtain_pages,
    release_freed_pages_beyond,
};
pub(crate) use readers::for_new_reader;
pub use readers::{has_readers, track_readers};
pub(crate) use shared::{FileLocation, blank, locate, map, map_whole};
pub use shared::{private_view, raise_descriptor_limit};

/// Below this size, rounding up to whole pages would waste too much memory.
const POOL_FROM_BYTES: usize = 32 << 10;
/// Pages that the kernel has just cleared are still in the cache when this much is copied over them.
const COPY_STEP_BYTES: usize = 256 << 10;

static MANY_THREADS: AtomicBool = AtomicBool::new(false);

/// Declares that many threads of this process fill buffers, so that pages are obtained by touching them. Requesting
/// many pages in one system call is cheaper, but that call holds the lock on the address space, and a thread that then
/// maps more memory holds up all the others. Page faults take no such lock.
pub fn expect_many_threads() {
    MANY_THREADS.store(true, Ordering::Relaxed);
}

/// A buffer, aligned to 16 bytes, that is filled and then frozen. Its contents are arbitrary until they are filled.
#[derive(Debug)]
pub struct Buffer {
    backing: Backing,
    len: usize,
}

#[derive(Debug)]
enum Backing {
    Heap(Box<[Aligned]>),
    Pooled(pool::PooledRange),
    Shared(shared::WritableMemfd),
    Arena(arena::Block),
}

#[derive(Clone, Copy, Debug)]
#[repr(C, align(16))]
struct Aligned([u8; 16]);

impl Buffer {
    /// Returns a buffer in this process's private memory. Once dropped, the memory is reused or goes back to the kernel
    /// within seconds.
    pub fn private(len: usize) -> io::Result<Self> {
        let backing = match len {
            ..POOL_FROM_BYTES => Backing::Heap(vec![Aligned([0; 16]); len.div_ceil(16)].into()),
            _ => Backing::Pooled(pool::PooledRange::new(len)?),
        };
        Ok(Self { backing, len })
    }

    /// Returns a buffer in a memory file. Once the buffer is frozen, any large part of it crosses a Unix link without a
    /// copy. A private buffer is returned instead if `len` is small or descriptors are scarce.
    pub fn shared(len: usize) -> io::Result<Self> {
        match (len >= SHARE_FROM_BYTES).then(|| shared::WritableMemfd::new(len)).flatten() {
            Some(memfd) => Ok(Self { backing: Backing::Shared(memfd), len }),
            None => Self::private(len),
        }
    }

    /// Works like [`Self::shared`], but may reuse the pages of an earlier large buffer, which are cached for a moment.
    /// It is meant for processes that create values. A store should not use it, since the store could not account for
    /// the cached pages.
    pub fn recycled(len: usize) -> io::Result<Self> {
        match memfd_cache::SIZES.contains(&len).then(|| shared::WritableMemfd::recycled(len)).flatten() {
            Some(memfd) => Ok(Self { backing: Backing::Shared(memfd), len }),
            None => Self::shared(len),
        }
    }

    /// Makes the kernel supply the pages for a range that is about to be filled. The range's contents may be
    /// overwritten.
    pub fn prepare(&mut self, range: Range<usize>) {
        if self.is_cold() {
            obtain(&mut self[range]);
        }
    }

    fn is_cold(&self) -> bool {
        match &self.backing {
            Backing::Heap(_) => false,
            Backing::Pooled(pool::PooledRange { is_cold, .. }) | Backing::Arena(arena::Block { is_cold, .. }) => {
                *is_cold
            }
            Backing::Shared(_) => true,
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

    /// Fills the part of the buffer that begins at `offset`.
    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        for (start, step) in (offset..).step_by(COPY_STEP_BYTES).zip(bytes.chunks(COPY_STEP_BYTES)) {
            self.prepare(start..start + step.len());
            self[start..start + step.len()].copy_from_slice(step);
        }
    }

    /// Returns a copy of `bytes` in private memory.
    pub(crate) fn copy_of(bytes: &[u8]) -> io::Result<Bytes> {
        let mut copy = Self::private(bytes.len())?;
        copy.write_at(0, bytes);
        Ok(copy.freeze())
    }

    pub fn freeze(self) -> Bytes {
        match self.backing {
            Backing::Shared(memfd) => memfd.freeze().slice(..self.len),
            _ => Bytes::from_owner(self),
        }
    }
}

/// Makes the kernel supply the pages of these bytes, which may be overwritten.
fn obtain(bytes: &mut [u8]) {
    if MANY_THREADS.load(Ordering::Relaxed) {
        std::hint::black_box(bytes).iter_mut().step_by(page_size()).for_each(|byte| *byte = 0);
    } else {
        let Range { start, end } = bytes.as_ptr_range();
        // SAFETY: every page that the range touches is mapped, and this advice changes no contents.
        unsafe {
            mapping::advise(&(start.addr() - start.addr() % page_size()..end.addr()), Advice::LinuxPopulateWrite)
        };
    }
}

impl wire::Buffer for Buffer {
    fn freeze(self: Box<Self>) -> Bytes {
        Buffer::freeze(*self)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        let start = match &self.backing {
            Backing::Heap(words) => words.as_ptr().cast(),
            Backing::Pooled(range) => range.start().cast_const(),
            Backing::Shared(memfd) => memfd.start().cast_const(),
            Backing::Arena(block) => block.start().cast_const(),
        };
        // SAFETY: each backing holds at least `len` initialised bytes, which nobody else can reach.
        unsafe { slice::from_raw_parts(start, self.len) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        let start = match &mut self.backing {
            Backing::Heap(words) => words.as_mut_ptr().cast(),
            Backing::Pooled(range) => range.start(),
            Backing::Shared(memfd) => memfd.start(),
            Backing::Arena(block) => block.start(),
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
