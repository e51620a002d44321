//! A range of address space that is unmapped when dropped.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, io, ptr};

use memmap2::{MmapOptions, MmapRaw};
use rustix::mm::{self, Advice, MprotectFlags};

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
    /// This is `None` if the addresses were not mapped by memmap2, and so must be unmapped here.
    unmapped_when_dropped: Option<MmapRaw>,
}

impl Mapping {
    pub fn anonymous(len: usize) -> io::Result<Self> {
        Ok(Self::of(MmapOptions::new().len(len).map_anon()?.into()))
    }

    /// The mapping is private, for the sake of [`Self::taking_pages_of`]. Nothing is written to it, so it shows the file's own pages.
    pub fn read_only(file: BorrowedFd<'_>, offset: u64, len: usize) -> io::Result<Self> {
        // SAFETY: the mapping is handed out only as raw addresses.
        let map = unsafe { MmapOptions::new().offset(offset).len(len).no_reserve_swap().map_copy_read_only(&file) }?;
        Ok(Self::of(map.into()))
    }

    /// Works like [`Self::copy_on_write`] for the part of a file that is mapped at these addresses, and takes over their entries in
    /// the page table. What has been read there does not fault again, and the old addresses stay readable. It needs Linux 5.13.
    ///
    /// # Safety
    ///
    /// The addresses must be whole pages of a live [`Self::read_only`] mapping.
    pub unsafe fn taking_pages_of(old: Range<usize>) -> io::Result<Self> {
        let (len, flags) = (old.len(), libc::MREMAP_MAYMOVE | libc::MREMAP_DONTUNMAP);
        // SAFETY: the old mapping stays, and has no page of its own to lose. The kernel chooses the new addresses.
        let start = unsafe { libc::mremap(pointer(old.start).cast(), len, len, flags, ptr::null_mut::<u8>()) };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let new = Self::at(start.expose_provenance(), len, None);
        // SAFETY: the new mapping is private, and nothing else has its addresses.
        unsafe { mm::mprotect(start, len, MprotectFlags::READ | MprotectFlags::WRITE) }?;
        Ok(new)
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
        Self::at(map.as_mut_ptr().expose_provenance(), map.len(), Some(map))
    }

    fn at(start: usize, len: usize, unmapped_when_dropped: Option<MmapRaw>) -> Self {
        LIVE.fetch_add(1, Ordering::Relaxed);
        Self { addresses: start..start + len, unmapped_when_dropped }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        LIVE.fetch_sub(1, Ordering::Relaxed);
        if self.unmapped_when_dropped.is_none() {
            // SAFETY: these addresses are this mapping's alone.
            let _ = unsafe { mm::munmap(pointer(self.addresses.start).cast(), self.addresses.len()) };
        }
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
