//! A range of address space that is unmapped when dropped.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, io, ptr};

use memmap2::{MmapOptions, MmapRaw};
use rustix::mm::{self, Advice};

/// How many mappings this process holds.
static LIVE: AtomicUsize = AtomicUsize::new(0);

/// Whether this process holds fewer than this many eighths of the mappings that the kernel allows it. A process that
/// reaches the kernel's limit can allocate no memory and start no thread.
pub(super) fn fewer_than_eighths(eighths: usize) -> bool {
    const USUAL_LIMIT: usize = 65_530;
    static LIMIT: LazyLock<usize> = LazyLock::new(|| {
        let limit = fs::read_to_string("/proc/sys/vm/max_map_count").ok();
        limit.and_then(|text| text.trim().parse().ok()).unwrap_or(USUAL_LIMIT)
    });
    LIVE.load(Ordering::Relaxed) < *LIMIT / 8 * eighths
}

#[derive(Debug)]
pub(super) struct Mapping {
    pub addresses: Range<usize>,
    _unmapped_when_dropped: MmapRaw,
}

impl Mapping {
    pub fn anonymous(len: usize) -> io::Result<Self> {
        Ok(Self::of(MmapOptions::new().len(len).map_anon()?.into()))
    }

    pub fn read_only(file: BorrowedFd<'_>, offset: u64, len: usize) -> io::Result<Self> {
        MmapOptions::new().offset(offset).len(len).map_raw_read_only(&file).map(Self::of)
    }

    /// Maps the file so that a write changes only this mapping's own copy of the page.
    pub fn copy_on_write(file: BorrowedFd<'_>, offset: u64, len: usize) -> io::Result<Self> {
        // SAFETY: the mapping is handed out only as raw addresses.
        let map = unsafe { MmapOptions::new().offset(offset).len(len).no_reserve_swap().map_copy(&file) }?;
        Ok(Self::of(map.into()))
    }

    pub fn writable(file: BorrowedFd<'_>, len: usize) -> io::Result<Self> {
        MmapOptions::new().len(len).map_raw(&file).map(Self::of)
    }

    fn of(map: MmapRaw) -> Self {
        LIVE.fetch_add(1, Ordering::Relaxed);
        let start = map.as_mut_ptr().expose_provenance();
        Self { addresses: start..start + map.len(), _unmapped_when_dropped: map }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        LIVE.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(super) fn pointer(address: usize) -> *mut u8 {
    ptr::with_exposed_provenance_mut(address)
}

/// Advice only affects speed and size, so a kernel that does not take it is no error.
///
/// # Safety
///
/// The range must be mapped and, if the advice discards its contents, lent to nobody.
pub(super) unsafe fn advise(addresses: &Range<usize>, advice: Advice) {
    // SAFETY: the caller promises that the range is mapped, and that nobody needs what the advice discards.
    let _ = unsafe { mm::madvise(pointer(addresses.start).cast(), addresses.len(), advice) };
}
