//! A range of address space that is unmapped when dropped.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::{io, ptr};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

#[derive(Debug)]
pub(super) struct Mapping {
    pub addresses: Range<usize>,
}

impl Mapping {
    pub fn anonymous(len: usize) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so nothing that exists is replaced.
        Ok(Self::at(unsafe { mm::mmap_anonymous(ptr::null_mut(), len, access, MapFlags::PRIVATE)? }.cast(), len))
    }

    pub fn of_file(file: BorrowedFd<'_>, offset: u64, len: usize, access: ProtFlags) -> io::Result<Self> {
        // SAFETY: the kernel chooses the address, so nothing that exists is replaced.
        Ok(Self::at(unsafe { mm::mmap(ptr::null_mut(), len, access, MapFlags::SHARED, file, offset)? }.cast(), len))
    }

    fn at(start: *mut u8, len: usize) -> Self {
        let start = start.expose_provenance();
        Self { addresses: start..start + len }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this value mapped the range, and every borrower of the range keeps this value alive.
        let _ = unsafe { mm::munmap(pointer(self.addresses.start).cast(), self.addresses.len()) };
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
