//! A serving hatch between the two ends of a Unix link: memory that one end fills, the other reads, and that is used
//! again and again. A socket would copy each byte twice, through pages that it allocates anew each time.
//!
//! Each direction has its own hatch, which the sender cuts into blocks. A block begins with a count of its holders in
//! both processes, and is filled again only when that is zero. What finds no room goes by the socket, so nobody waits.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use std::{io, ops::Range, process, slice};

use bytes::Bytes;
use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::{Advice, ProtFlags};
use rustix::param::page_size;

use super::mapping::{Mapping, advise, pointer};
use super::{Backing, Buffer, sweeper};

/// This also bounds how long either end can be kept copying.
const CAPACITY: usize = 24 << 20;
/// Less than this crosses a socket in one of the kernel's buffers.
const SMALLEST_BLOCK: usize = 64 << 10;
/// The count has a cache line to itself.
const COUNT_BYTES: usize = 64;
const KEEP_WARM: Duration = Duration::from_secs(1);

/// The memory, as either end sees it.
#[derive(Debug)]
pub(super) struct Window {
    mapping: Mapping,
    /// A forked child shares these pages, and must leave their counts alone.
    process: u32,
}

impl Window {
    fn open(file: &OwnedFd) -> io::Result<Arc<Self>> {
        let mapping = Mapping::of_file(file.as_fd(), 0, CAPACITY, ProtFlags::READ | ProtFlags::WRITE)?;
        Ok(Arc::new(Self { mapping, process: process::id() }))
    }

    fn is_ours(&self) -> bool {
        self.process == process::id()
    }

    fn holders(&self, offset: usize) -> &AtomicU32 {
        assert!(offset < CAPACITY && offset.is_multiple_of(page_size()), "a block begins on a page of the hatch");
        // SAFETY: the address is mapped for as long as we live and is aligned, and both ends use it only atomically.
        unsafe { AtomicU32::from_ptr(pointer(self.mapping.addresses.start + offset).cast()) }
    }
}

/// One holder's claim on a block.
#[derive(Debug)]
pub(super) struct Block {
    window: Arc<Window>,
    offset: usize,
    len: usize,
    /// Some of its pages have yet to be supplied.
    pub is_cold: bool,
}

impl Block {
    pub fn start(&self) -> *mut u8 {
        pointer(self.window.mapping.addresses.start + self.offset + COUNT_BYTES)
    }
}

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the block lies inside the mapping, and nobody fills it again while we are counted.
        unsafe { slice::from_raw_parts(self.start(), self.len) }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if self.window.is_ours() {
            self.window.holders(self.offset).fetch_sub(1, Ordering::Release);
        }
    }
}

/// The sender's end.
#[derive(Clone, Debug)]
pub struct Hatch(Arc<Shelf>);

#[derive(Debug)]
struct Shelf {
    window: Arc<Window>,
    plan: Mutex<Plan>,
}

#[derive(Debug)]
struct Plan {
    /// Those that may still be held, in order.
    blocks: Vec<Range<usize>>,
    /// Pages before this offset have been supplied.
    warm_until: usize,
    used_at: Instant,
    sweeping: bool,
}

impl Hatch {
    /// Also returns the file to give to the other end. It has no pages until it is used.
    pub(crate) fn new() -> io::Result<(Self, OwnedFd)> {
        let file = fs::memfd_create("treadle-hatch", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, CAPACITY as u64)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        let plan = Plan { blocks: Vec::new(), warm_until: 0, used_at: Instant::now(), sweeping: false };
        Ok((Self(Arc::new(Shelf { window: Window::open(&file)?, plan: Mutex::new(plan) })), file))
    }

    /// A buffer that crosses this hatch's link without a copy, if there is room. It should not be kept for long.
    pub fn buffer(&self, len: usize) -> Option<Buffer> {
        let window = &self.0.window;
        if len < SMALLEST_BLOCK || !window.is_ours() {
            return None;
        }
        let (mut plan, size) = (self.0.plan(), (COUNT_BYTES + len).next_multiple_of(page_size()));
        // The first gap that fits, so that the same few pages do all the work.
        let (position, gap) = plan.gaps().enumerate().find(|(_, gap)| gap.len() >= size)?;
        let (offset, end) = (gap.start, gap.start + size);
        window.holders(offset).store(1, Ordering::Relaxed);
        plan.blocks.insert(position, offset..end);
        let is_cold = end > plan.warm_until;
        (plan.warm_until, plan.used_at) = (plan.warm_until.max(end), Instant::now());
        if !plan.sweeping {
            let shelf = Arc::downgrade(&self.0);
            plan.sweeping = sweeper::enlist(move || Weak::upgrade(&shelf).is_some_and(|shelf| shelf.sweep()));
        }
        Some(Buffer { backing: Backing::Hatch(Block { window: window.clone(), offset, len, is_cold }), len })
    }

    /// Counts the other end as a holder of these bytes, copied into a block if they are not one, and says which.
    pub(crate) fn pass(&self, slices: &[Bytes], len: usize) -> Option<usize> {
        let count_in = |bytes: &[u8]| {
            let offset = bytes.as_ptr().addr().checked_sub(self.0.window.mapping.addresses.start + COUNT_BYTES)?;
            self.0.plan().blocks.iter().find(|block| block.start == offset)?;
            self.0.window.holders(offset).fetch_add(1, Ordering::Relaxed);
            Some(offset)
        };
        if let [only] = slices
            && let Some(offset) = count_in(only)
        {
            return Some(offset);
        }
        let mut block = self.buffer(len)?;
        block.prepare(0..len);
        let mut rest = &mut block[..];
        for slice in slices {
            rest.split_off_mut(..slice.len()).expect("`len` is their sum").copy_from_slice(slice);
        }
        count_in(&block)
    }
}

impl Shelf {
    /// Forgets the blocks that nobody holds.
    fn plan(&self) -> MutexGuard<'_, Plan> {
        let mut plan = self.plan.lock().expect("nothing panics with the plan locked");
        plan.blocks.retain(|block| self.window.holders(block.start).load(Ordering::Acquire) > 0);
        plan
    }

    fn sweep(&self) -> bool {
        if !self.window.is_ours() {
            return false;
        }
        let mut plan = self.plan();
        if plan.used_at.elapsed() >= KEEP_WARM {
            let start = self.window.mapping.addresses.start;
            // SAFETY: a gap is mapped and has no holder, and none can come while the plan is locked.
            plan.gaps().for_each(|gap| unsafe { advise(&(start + gap.start..start + gap.end), Advice::LinuxRemove) });
            (plan.warm_until, plan.used_at, plan.sweeping) = (0, Instant::now(), !plan.blocks.is_empty());
        }
        plan.sweeping
    }
}

impl Plan {
    /// The one before each block, and the one after the last. Some are empty.
    fn gaps(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = [0].into_iter().chain(self.blocks.iter().map(|block| block.end));
        starts.zip(self.blocks.iter().map(|block| block.start).chain([CAPACITY])).map(|(start, end)| start..end)
    }
}

/// The receiver's end.
#[derive(Debug)]
pub(crate) struct FarHatch(Arc<Window>);

/// Every hatch that this process may hold a block of.
pub(super) fn far_windows() -> MutexGuard<'static, Vec<Weak<Window>>> {
    static WINDOWS: Mutex<Vec<Weak<Window>>> = Mutex::new(Vec::new());
    WINDOWS.lock().expect("nothing panics with the windows locked")
}

impl FarHatch {
    pub fn open(file: &OwnedFd) -> io::Result<Self> {
        super::shared::check_length(file, CAPACITY as u64)?;
        let (window, mut windows) = (Window::open(file)?, far_windows());
        windows.retain(|window| window.strong_count() > 0);
        windows.push(Arc::downgrade(&window));
        Ok(Self(window))
    }

    /// A block that the sender has counted us as a holder of. `None` if there can be no such block.
    pub fn receive(&self, offset: usize, len: usize) -> Option<Bytes> {
        let inside = offset.is_multiple_of(page_size()) && offset.checked_add(COUNT_BYTES + len)? <= CAPACITY;
        inside.then(|| Bytes::from_owner(Block { window: self.0.clone(), offset, len, is_cold: false }))
    }
}

/// The same bytes, copied if they lie in another process's hatch. Use this for whatever the user's code can keep: a
/// child that it forks would hold the block uncounted, and see it change.
pub fn to_keep(bytes: Bytes) -> io::Result<Bytes> {
    let holds = |window: Arc<Window>| window.mapping.addresses.contains(&bytes.as_ptr().addr());
    let is_borrowed = far_windows().iter().filter_map(Weak::upgrade).any(holds);
    if is_borrowed { Buffer::copy_of(&bytes) } else { Ok(bytes) }
}
