//! A shared-memory arena for one direction of a Unix link. The sender fills a block of the arena, the receiver reads
//! the block, and the same pages are reused for later payloads. A socket would copy each byte twice, through pages that
//! it allocates anew each time.
//!
//! Each block begins with a reference count that both processes update, and the sender reuses a block only when its
//! count is zero. The receiver may keep a block for any time, so nobody waits for one. A payload that gets no block is
//! deposited instead, in steps. Those are blocks in a zone of their own, which the receiver copies as soon as it reads of them.
//!
//! The file ends with one more word, the *last word*, which the receiver can read even after the sender has crashed.

use std::collections::VecDeque;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Instant;
use std::{io, ops::Range, process, slice};

use bytes::{Buf, Bytes};
use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::Advice;
use rustix::param::page_size;

use super::mapping::{Mapping, advise, pointer};
use super::{Backing, Buffer, sweeper};
use crate::timing::KEEP_ARENA_WARM_FOR;

/// The zone for whole payloads. Its size also bounds how long the sender can be kept busy copying.
const PAYLOADS: Range<usize> = 0..24 << 20;
/// The longest step. It is still in the CPU's cache when it is copied out, and copying it delays nothing for long.
pub const STEP_BYTES: usize = (1 << 20) - COUNT_BYTES;
/// The zone for steps. A task can leave a result of this size behind, and need not wait for its node.
const STEPS: Range<usize> = PAYLOADS.end..PAYLOADS.end + (8 << 20);
/// No thread waits for a payload that is in memory anyway, and a node may be sending those on many links.
const COPIED_STEPS: Range<usize> = STEPS.start..STEPS.start + (2 << 20);
const COPIED_STEP_BYTES: usize = (512 << 10) - COUNT_BYTES;
const CAPACITY: usize = STEPS.end;
const FILE_BYTES: usize = CAPACITY + size_of::<u64>();
/// A payload smaller than this crosses a socket in one of the kernel's buffers, and gains nothing from the arena.
pub(crate) const SMALLEST_BLOCK: usize = 64 << 10;
/// A block's reference count has a cache line to itself.
const COUNT_BYTES: usize = 64;

/// One process's mapping of an arena. The sender and the receiver each have one.
#[derive(Debug)]
struct ArenaMapping {
    mapping: Mapping,
    /// The process that made the mapping. A forked child shares these pages, and must not change their reference
    /// counts.
    process: u32,
}

impl ArenaMapping {
    fn open(file: &OwnedFd) -> io::Result<Arc<Self>> {
        let mapping = Mapping::writable(file.as_fd(), FILE_BYTES)?;
        Ok(Arc::new(Self { mapping, process: process::id() }))
    }

    fn is_ours(&self) -> bool {
        self.process == process::id()
    }

    fn last_word(&self) -> &AtomicU64 {
        // SAFETY: the address is aligned and stays mapped while `self` lives, and both ends access it only atomically.
        unsafe { AtomicU64::from_ptr(pointer(self.mapping.addresses.start + CAPACITY).cast()) }
    }

    fn ref_count(&self, offset: usize) -> &AtomicU32 {
        assert!(offset < CAPACITY && offset.is_multiple_of(page_size()), "a block begins on a page of the arena");
        // SAFETY: the address is aligned and stays mapped while `self` lives, and both ends access it only atomically.
        unsafe { AtomicU32::from_ptr(pointer(self.mapping.addresses.start + offset).cast()) }
    }
}

/// One counted reference to a block.
#[derive(Debug)]
pub(super) struct Block {
    memory: Arc<ArenaMapping>,
    offset: usize,
    len: usize,
    /// Whether the kernel has yet to supply some of the block's pages.
    pub is_cold: bool,
}

impl Block {
    pub fn start(&self) -> *mut u8 {
        pointer(self.memory.mapping.addresses.start + self.offset + COUNT_BYTES)
    }
}

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the block lies inside the mapping, and the sender does not refill it while this reference is counted.
        unsafe { slice::from_raw_parts(self.start(), self.len) }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if self.memory.is_ours() {
            self.memory.ref_count(self.offset).fetch_sub(1, Ordering::Release);
        }
    }
}

/// The sender's end of an arena, which allocates the blocks.
#[derive(Clone, Debug)]
pub struct SharedArena(Arc<Allocator>);

#[derive(Debug)]
struct Allocator {
    memory: Arc<ArenaMapping>,
    allocations: Mutex<Allocations>,
}

#[derive(Debug)]
struct Allocations {
    /// The blocks that may still be referenced, in the order of their offsets.
    blocks: Vec<Range<usize>>,
    /// For each zone, the kernel has supplied the pages before this offset.
    warm_until: [usize; 2],
    used_at: Instant,
    sweeping: bool,
}

impl SharedArena {
    /// Creates an arena, and returns the file to send to the other end. The arena has no pages until it is used.
    pub(crate) fn new() -> io::Result<(Self, OwnedFd)> {
        let file = fs::memfd_create("treadle-arena", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, FILE_BYTES as u64)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        let allocations =
            Allocations { blocks: Vec::new(), warm_until: [0; 2], used_at: Instant::now(), sweeping: false };
        Ok((
            Self(Arc::new(Allocator { memory: ArenaMapping::open(&file)?, allocations: Mutex::new(allocations) })),
            file,
        ))
    }

    /// Returns a buffer that crosses this arena's link without a copy, if there is room. The buffer should not be kept
    /// for long.
    pub fn buffer(&self, len: usize) -> Option<Buffer> {
        if len < SMALLEST_BLOCK { None } else { self.block_in(PAYLOADS, len) }
    }

    pub(crate) fn step(&self, len: usize) -> Option<Buffer> {
        assert!(len <= STEP_BYTES, "there would never be room for such a step");
        self.block_in(STEPS, len)
    }

    /// Moves the first of the `len` bytes in `slices` to a step, if there is room.
    pub(crate) fn step_from(&self, slices: &mut VecDeque<Bytes>, len: usize) -> Option<Buffer> {
        let mut step = self.block_in(COPIED_STEPS, len.min(COPIED_STEP_BYTES))?;
        step.prepare(0..step.len);
        let mut rest = &mut step[..];
        while let Some(slice) = slices.front_mut().filter(|_| !rest.is_empty()) {
            slice.copy_to_slice(rest.split_off_mut(..slice.len().min(rest.len())).expect("that much is left"));
            if slice.is_empty() {
                slices.pop_front();
            }
        }
        Some(step)
    }

    fn block_in(&self, zone: Range<usize>, len: usize) -> Option<Buffer> {
        let memory = &self.0.memory;
        if !memory.is_ours() {
            return None;
        }
        let (mut allocations, size) = (self.0.allocations(), (COUNT_BYTES + len).next_multiple_of(page_size()));
        // First fit keeps reusing the same few pages, which stay in the CPU's cache.
        let within = |gap: Range<usize>| gap.start.max(zone.start)..gap.end.min(zone.end);
        let (position, gap) = allocations.gaps().map(within).enumerate().find(|(_, gap)| gap.len() >= size)?;
        let (offset, end) = (gap.start, gap.start + size);
        memory.ref_count(offset).store(1, Ordering::Relaxed);
        allocations.blocks.insert(position, offset..end);
        let warm_until = &mut allocations.warm_until[usize::from(zone != PAYLOADS)];
        let is_cold = end > *warm_until;
        *warm_until = end.max(*warm_until);
        allocations.used_at = Instant::now();
        if !allocations.sweeping {
            let allocator = Arc::downgrade(&self.0);
            allocations.sweeping =
                sweeper::register(move || Weak::upgrade(&allocator).is_some_and(|allocator| allocator.sweep()));
        }
        Some(Buffer { backing: Backing::Arena(Block { memory: memory.clone(), offset, len, is_cold }), len })
    }

    pub fn set_last_word(&self, word: u64) {
        self.0.memory.last_word().store(word, Ordering::Release);
    }

    /// Gives the receiver a reference to a block with these bytes, and returns the block's offset. The bytes are copied
    /// into a new block unless they already are one.
    pub(crate) fn pass(&self, slices: &[Bytes], len: usize) -> Option<usize> {
        if let [only] = slices
            && let Some(offset) = self.add_reference(only)
        {
            return Some(offset);
        }
        let mut block = self.block_in(PAYLOADS, len)?;
        block.prepare(0..len);
        let mut rest = &mut block[..];
        for slice in slices {
            rest.split_off_mut(..slice.len()).expect("`len` is their sum").copy_from_slice(slice);
        }
        self.add_reference(&block)
    }

    /// Gives the receiver a reference to the block that these bytes are, if they are one, and returns its offset.
    pub(crate) fn add_reference(&self, bytes: &[u8]) -> Option<usize> {
        let offset = bytes.as_ptr().addr().checked_sub(self.0.memory.mapping.addresses.start + COUNT_BYTES)?;
        self.0.allocations().blocks.iter().find(|block| block.start == offset)?;
        self.0.memory.ref_count(offset).fetch_add(1, Ordering::Relaxed);
        Some(offset)
    }
}

impl Allocator {
    /// Locks the allocations, and frees the blocks whose reference count is zero.
    fn allocations(&self) -> MutexGuard<'_, Allocations> {
        let mut allocations = self.allocations.lock().expect("nothing panics with the allocations locked");
        allocations.blocks.retain(|block| self.memory.ref_count(block.start).load(Ordering::Acquire) > 0);
        allocations
    }

    fn sweep(&self) -> bool {
        if !self.memory.is_ours() {
            return false;
        }
        let mut allocations = self.allocations();
        if allocations.used_at.elapsed() >= KEEP_ARENA_WARM_FOR {
            let start = self.memory.mapping.addresses.start;
            // SAFETY: a gap is mapped and unreferenced, and it cannot be allocated while the allocations are locked.
            allocations
                .gaps()
                .for_each(|gap| unsafe { advise(&(start + gap.start..start + gap.end), Advice::LinuxRemove) });
            (allocations.warm_until, allocations.used_at, allocations.sweeping) =
                ([0; 2], Instant::now(), !allocations.blocks.is_empty());
        }
        allocations.sweeping
    }
}

impl Allocations {
    /// Returns the gap before each block, and the gap after the last block. Some gaps are empty.
    fn gaps(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = [0].into_iter().chain(self.blocks.iter().map(|block| block.end));
        starts.zip(self.blocks.iter().map(|block| block.start).chain([CAPACITY])).map(|(start, end)| start..end)
    }
}

/// The receiver's end of an arena.
#[derive(Debug)]
pub(crate) struct PeerArena(Arc<ArenaMapping>);

impl PeerArena {
    pub fn open(file: &OwnedFd) -> io::Result<Self> {
        super::shared::check_length(file, FILE_BYTES as u64)?;
        ArenaMapping::open(file).map(Self)
    }

    pub fn addresses(&self) -> Range<usize> {
        self.0.mapping.addresses.clone()
    }

    pub fn last_word(&self) -> u64 {
        self.0.last_word().load(Ordering::Acquire)
    }

    /// Takes over the reference to a block that the sender counted for this process. Returns `None` if no block can
    /// have this offset and length.
    pub fn receive(&self, offset: usize, len: usize) -> Option<Bytes> {
        let inside = offset.is_multiple_of(page_size()) && offset.checked_add(COUNT_BYTES + len)? <= CAPACITY;
        inside.then(|| Bytes::from_owner(Block { memory: self.0.clone(), offset, len, is_cold: false }))
    }
}
