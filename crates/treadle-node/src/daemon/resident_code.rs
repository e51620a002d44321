//! Keeps the node's code in memory. A task that writes files quickly can have the kernel evict it, and no heartbeat is
//! answered until it has been read back, behind those writes.

use std::ptr;

use procfs::process::{MMPermissions, MMapPath, Process};
use rustix::mm::{MlockFlags, mlock_with};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Locks the pages of the program and its libraries as they are first used, as far as this user's limit allows.
pub fn lock() {
    let limit = getrlimit(Resource::Memlock);
    let _ = setrlimit(Resource::Memlock, Rlimit { current: limit.maximum, ..limit });
    let maps = Process::myself().and_then(|process| process.maps()).into_iter().flatten();
    let mut files = Vec::from_iter(maps.filter(|map| matches!(map.pathname, MMapPath::Path(_))));
    files.sort_by_key(|map| !map.perms.contains(MMPermissions::EXECUTE));
    for (start, end) in files.iter().map(|map| map.address) {
        let (address, len) = (ptr::without_provenance_mut(start as usize), (end - start) as usize);
        // SAFETY: locking changes no contents, and the kernel checks the range.
        let _may_pass_the_limit = unsafe { mlock_with(address, len, MlockFlags::ONFAULT) };
    }
}
