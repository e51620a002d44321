//! A cache of the last few large memory files that this process wrote, kept for a moment in case it writes another
//! value of the same size. Filling pages that are already mapped is several times faster than getting new pages.
//!
//! A file may be rewritten only when no process can read it any more, and a file lock shows when that is. Readers are
//! given an open file description that holds a shared lock. The kernel releases that lock when the description's last
//! descriptor or mapping, in any process or socket, is gone.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;
use std::{io, process};

use rustix::fs::{self, FlockOperation, Mode, OFlags};

use super::mapping::Mapping;
use super::sweeper;
use crate::timing::KEEP_MEMORY_FILES_FOR;

/// Two files are cached, because the latest is usually still being read when the next is written.
const MOST_FILES: usize = 2;
pub(super) const SIZES: std::ops::RangeInclusive<usize> = 16 << 20..=512 << 20;

#[derive(Debug)]
struct CachedFile {
    file: OwnedFd,
    mapping: Arc<Mapping>,
    since: Instant,
}

#[derive(Debug)]
pub(super) struct MemfdCache {
    /// The oldest file comes first.
    files: Vec<CachedFile>,
    /// The process that wrote the files. A forked child shares its parent's files, and must write none of them.
    process: u32,
    sweeping: bool,
}

pub(super) fn locked_cache() -> MutexGuard<'static, MemfdCache> {
    static CACHE: Mutex<MemfdCache> = Mutex::new(MemfdCache { files: Vec::new(), process: 0, sweeping: false });
    let mut cache = CACHE.lock().expect("nothing panics with the cache locked");
    if cache.process != process::id() {
        *cache = MemfdCache { files: Vec::new(), process: process::id(), sweeping: false };
    }
    cache
}

/// Takes a cached file of `len` bytes or a few more that no process reads any longer, with its writable mapping.
pub(super) fn take(len: usize) -> Option<(OwnedFd, Arc<Mapping>)> {
    let is_free = |cached: &mut CachedFile| {
        (len..=len + len / 8).contains(&cached.mapping.addresses.len())
            && Arc::get_mut(&mut cached.mapping).is_some()
            && fs::flock(&cached.file, FlockOperation::NonBlockingLockExclusive).is_ok()
    };
    let CachedFile { file, mapping, .. } = locked_cache().files.extract_if(.., is_free).next()?;
    Some((file, mapping))
}

/// Caches a file that has just been written, and returns the descriptor to give to its readers.
pub(super) fn keep(file: OwnedFd, mapping: &Arc<Mapping>) -> OwnedFd {
    let Ok(for_readers) = open_for_readers(&file) else { return file };
    let mut cache = locked_cache();
    if !cache.sweeping {
        cache.sweeping = sweeper::register(sweep);
    }
    if cache.sweeping {
        cache.files.push(CachedFile { file, mapping: mapping.clone(), since: Instant::now() });
    }
    if cache.files.len() > MOST_FILES {
        super::shared::drop_in_background(cache.files.remove(0));
    }
    for_readers
}

fn open_for_readers(file: &OwnedFd) -> io::Result<OwnedFd> {
    fs::flock(file, FlockOperation::Unlock)?;
    reopen_for_readers(file)
}

/// Returns a new description of a file, which keeps the file's writer from reusing it.
pub(super) fn reopen_for_readers(file: &OwnedFd) -> io::Result<OwnedFd> {
    // The file is opened again, because a duplicated descriptor would share the writer's description and so its lock.
    let for_readers =
        fs::open(format!("/proc/self/fd/{}", file.as_raw_fd()), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
    fs::flock(&for_readers, FlockOperation::NonBlockingLockShared)?;
    Ok(for_readers)
}

fn sweep() -> bool {
    let mut cache = locked_cache();
    let old: Vec<_> = cache.files.extract_if(.., |cached| cached.since.elapsed() >= KEEP_MEMORY_FILES_FOR).collect();
    let any_left = !cache.files.is_empty();
    cache.sweeping = any_left;
    drop(cache);
    drop(old); // The files are freed while the cache is unlocked.
    any_left
}
