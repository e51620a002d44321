//! The last few large memory files that this process wrote, kept for a moment in case it writes another like them.
//! Filling pages that are already mapped is several times faster than getting new ones.
//!
//! A file may be written again only when nobody can read it, and the kernel knows when that is. Readers are lent a
//! description of the file that holds a shared lock, which lasts until its last descriptor or mapping, in any process
//! or in any socket, is gone.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, process};

use rustix::fs::{self, FlockOperation, Mode, OFlags};

use super::mapping::Mapping;
use super::sweeper;

/// The latest is usually still being read when the next is written.
const MOST_FILES: usize = 2;
pub(super) const SIZES: std::ops::RangeInclusive<usize> = 16 << 20..=512 << 20;
const KEEP: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Spare {
    file: OwnedFd,
    mapping: Arc<Mapping>,
    since: Instant,
}

#[derive(Debug)]
pub(super) struct Spares {
    /// Oldest first.
    files: Vec<Spare>,
    /// A forked child shares its parent's files, and must write none of them.
    process: u32,
    sweeping: bool,
}

pub(super) fn spares() -> MutexGuard<'static, Spares> {
    static SPARES: Mutex<Spares> = Mutex::new(Spares { files: Vec::new(), process: 0, sweeping: false });
    let mut spares = SPARES.lock().expect("nothing panics with the spares locked");
    if spares.process != process::id() {
        *spares = Spares { files: Vec::new(), process: process::id(), sweeping: false };
    }
    spares
}

/// A file of `len` bytes or a few more that nobody reads any longer, and its writable mapping.
pub(super) fn take(len: usize) -> Option<(OwnedFd, Arc<Mapping>)> {
    let is_free = |spare: &mut Spare| {
        (len..=len + len / 8).contains(&spare.mapping.addresses.len())
            && Arc::get_mut(&mut spare.mapping).is_some()
            && fs::flock(&spare.file, FlockOperation::NonBlockingLockExclusive).is_ok()
    };
    let Spare { file, mapping, .. } = spares().files.extract_if(.., is_free).next()?;
    Some((file, mapping))
}

/// Keeps a file that has just been written, and returns the descriptor to give its readers.
pub(super) fn keep(file: OwnedFd, mapping: &Arc<Mapping>) -> OwnedFd {
    let Ok(lent) = lend(&file) else { return file };
    let mut spares = spares();
    if !spares.sweeping {
        spares.sweeping = sweeper::enlist(sweep);
    }
    if spares.sweeping {
        spares.files.push(Spare { file, mapping: mapping.clone(), since: Instant::now() });
    }
    if spares.files.len() > MOST_FILES {
        super::shared::drop_aside(spares.files.remove(0));
    }
    lent
}

fn lend(file: &OwnedFd) -> io::Result<OwnedFd> {
    fs::flock(file, FlockOperation::Unlock)?;
    // A duplicate would share our description, and so our lock.
    let lent =
        fs::open(format!("/proc/self/fd/{}", file.as_raw_fd()), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
    fs::flock(&lent, FlockOperation::NonBlockingLockShared)?;
    Ok(lent)
}

fn sweep() -> bool {
    let mut spares = spares();
    let old: Vec<_> = spares.files.extract_if(.., |spare| spare.since.elapsed() >= KEEP).collect();
    let any_left = !spares.files.is_empty();
    spares.sweeping = any_left;
    drop(spares);
    drop(old); // With the spares unlocked.
    any_left
}
