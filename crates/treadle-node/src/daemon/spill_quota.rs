//! Decides whether a spill file may be written. The files stay within the node's limit, if it has one, and leave a reserve
//! of their disk free, since users' own files and the job history are often on the same disk.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use treadle_core::Map;
use treadle_core::node::{FileId, IoError};

/// The reserve is this fraction of the disk, up to a size. A large disk that others have nearly filled is still usable.
const RESERVE_ONE_IN: u64 = 10;
const LARGEST_RESERVE_BYTES: u64 = 2 << 30;
/// Nor is it more than this fraction of the most room that the node has seen, so a disk that was nearly full still takes spills.
const ROOM_RESERVED_ONE_IN: u64 = 4;

pub struct SpillQuota {
    limit: Option<u64>,
    usage: Mutex<Usage>,
    most_free_bytes: AtomicU64,
}

#[derive(Default)]
struct Usage {
    sizes: Map<FileId, u64>,
    total: u64,
    /// The part of `total` that is being written, which the file system may still count as free.
    unwritten: u64,
}

impl SpillQuota {
    pub fn new(folder: &Path, limit: Option<u64>) -> Self {
        let most_free_bytes = size_and_free_bytes(folder).map_or(0, |(_, free)| free).into();
        Self { limit, usage: Mutex::default(), most_free_bytes }
    }

    /// Calls `write` if a file of this size fits in `folder`. The file counts until it is released, even if that call fails.
    pub fn spend(
        &self,
        folder: &Path,
        (file, bytes): (FileId, u64),
        write: impl FnOnce() -> Result<(), IoError>,
    ) -> Result<(), IoError> {
        let (total, unwritten) = {
            let mut usage = self.usage();
            usage.sizes.insert(file, bytes);
            usage.total += bytes;
            usage.unwritten += bytes;
            (usage.total, usage.unwritten)
        };
        let fits = self.limit.is_none_or(|limit| total <= limit) && self.leaves_the_reserve(folder, unwritten);
        let result = if fits { write() } else { Err(IoError::Full) };
        self.usage().unwritten -= bytes;
        result
    }

    pub fn release(&self, file: FileId) {
        let mut usage = self.usage();
        usage.total -= usage.sizes.remove(&file).unwrap_or(0);
    }

    /// A disk that gives no size is left to refuse the write itself, and so to say what is wrong with it.
    fn leaves_the_reserve(&self, folder: &Path, bytes: u64) -> bool {
        size_and_free_bytes(folder).is_none_or(|(size, free)| {
            let most_free = self.most_free_bytes.fetch_max(free, Ordering::Relaxed).max(free);
            free >= bytes + (size / RESERVE_ONE_IN).min(LARGEST_RESERVE_BYTES).min(most_free / ROOM_RESERVED_ONE_IN)
        })
    }

    fn usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("a panic ends the process")
    }
}

fn size_and_free_bytes(folder: &Path) -> Option<(u64, u64)> {
    let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)?;
    Some((disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_beyond_the_limit_are_refused_until_others_are_released() {
        let folder = tempfile::tempdir().unwrap();
        let quota = SpillQuota::new(folder.path(), Some(10));
        let spend = |file, bytes| quota.spend(folder.path(), (FileId(file), bytes), || Ok(()));
        assert_eq!([spend(1, 6), spend(2, 4), spend(3, 1)], [Ok(()), Ok(()), Err(IoError::Full)]);
        [1, 3].into_iter().for_each(|file| quota.release(FileId(file)));
        assert_eq!(spend(4, 6), Ok(()));
    }
}
