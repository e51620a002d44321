//! Keeps the node's code in memory. On a full machine the kernel would evict it, and no heartbeat is answered until it has
//! been read back, behind whatever else the disk has to do.

use std::ffi::c_void;
use std::ptr;

use procfs::process::{MMPermissions, MMapPath, Process};
use rustix::mm::{MlockFlags, MprotectFlags, mlock_with, mprotect};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Locks the pages of the program and its libraries as they are first used, which lets a machine's nodes share them. Most
/// users may not lock that much. If the node `may_copy`, it then has ordinary memory of its own for the rest of the code.
pub fn keep(may_copy: bool) {
    let limit = getrlimit(Resource::Memlock);
    let _ = setrlimit(Resource::Memlock, Rlimit { current: limit.maximum, ..limit });
    let maps = Process::myself().and_then(|process| process.maps()).into_iter().flatten();
    let mut files = Vec::from_iter(maps.filter(|map| matches!(map.pathname, MMapPath::Path(_))));
    // Constants come first, since they are never copied.
    files.sort_by_key(|map| map.perms.contains(MMPermissions::EXECUTE));
    for map in files {
        let (start, end) = map.address;
        let (address, len) = (ptr::with_exposed_provenance_mut(start as usize), (end - start) as usize);
        // SAFETY: locking changes no contents, and the kernel checks the range.
        let is_locked = unsafe { mlock_with(address, len, MlockFlags::ONFAULT) }.is_ok();
        if !is_locked && may_copy && map.perms == MMPermissions::READ | MMPermissions::EXECUTE | MMPermissions::PRIVATE
        {
            // SAFETY: the range is code, and the node unloads no library.
            unsafe { copy_in_place(address, len) };
        }
    }
}

/// Has the kernel give this process its own copy of each page. A system that forbids writable code leaves it as it is.
///
/// # Safety
///
/// The range must be a whole private mapping of code, which stays mapped.
unsafe fn copy_in_place(address: *mut c_void, len: usize) {
    let usual = MprotectFlags::READ | MprotectFlags::EXEC;
    // SAFETY: the pages stay executable throughout, and the advice changes none of their bytes.
    unsafe {
        if mprotect(address, len, usual | MprotectFlags::WRITE).is_ok() {
            libc::madvise(address, len, libc::MADV_POPULATE_WRITE);
            let _ = mprotect(address, len, usual);
        }
    }
}
