//! A range of address space that is unmapped when dropped.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::{io, ptr};

use memmap2::{MmapOptions, MmapRaw};
use rustix::mm::{self, Advice};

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

    pub fn writable(file: BorrowedFd<'_>, len: usize) -> io::Result<Self> {
        MmapOptions::new().len(len).map_raw(&file).map(Self::of)
    }

    fn of(map: MmapRaw) -> Self {
        let start = map.as_mut_ptr().expose_provenance();
        Self { addresses: start..start + map.len(), _unmapped_when_dropped: map }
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
