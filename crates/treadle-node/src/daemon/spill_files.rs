//! Makes, opens and deletes the spill files, in one folder on each of the node's disks. The files are never synced, because
//! a restarted node never reads the files of an earlier run.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use rustix::fs::{FallocateFlags, fallocate};
use treadle_core::Map;
use treadle_core::node::{FileId, IoError};
use treadle_core::protocol::timing::DISK_SUSPECT_AFTER;

use super::direct_io;
use super::spill_quota::SpillQuota;

const MOST_OPEN_FILES: usize = 256;
/// While this many reads of a file hang, further reads of it fail at once. The core cannot apply this rule, because it does
/// not know on which of its files a load hangs.
const HUNG_READS_FOR_EACH_FILE: usize = 4;

pub struct SpillFiles {
    pub quota: SpillQuota,
    /// Whether each file that was written as a run is read with direct I/O.
    is_direct: Mutex<Map<FileId, bool>>,
    open: Mutex<Map<FileId, OpenFile>>,
    /// The file of each read that is under way, and when that read began.
    reads: Mutex<Vec<(FileId, Instant)>>,
}

#[derive(Clone)]
struct OpenFile {
    file: Arc<File>,
    /// Someone else has deleted or moved the file, so only this descriptor leads to its bytes.
    is_unlinked: bool,
}

impl SpillFiles {
    pub fn new(folders: &[PathBuf], limit: Option<u64>) -> Self {
        let (is_direct, open, reads) = Default::default();
        Self { quota: SpillQuota::new(folders, limit), is_direct, open, reads }
    }

    /// Has `write` make a file of this size, on one disk after another until that succeeds. A failure leaves no file.
    pub fn create<T>(
        &self,
        file: FileId,
        size: u64,
        write: impl Fn(&Path) -> Result<T, IoError>,
    ) -> Result<T, IoError> {
        self.quota.spend((file, size), || {
            let path = self.path(file);
            write(&path).inspect_err(|_| _ = fs::remove_file(&path))
        })
    }

    pub fn note_run(&self, file: FileId, is_direct: bool) {
        lock(&self.is_direct).insert(file, is_direct);
    }

    pub fn read<T>(&self, file: FileId, read: impl FnOnce(&File) -> io::Result<T>) -> Result<T, IoError> {
        if self.quota.is_on_hung_disk(file) {
            return Err(IoError::Transient);
        }
        let (now, mut reads) = (Instant::now(), lock(&self.reads));
        let hung = reads.iter().filter(|&&(other, began_at)| other == file && now - began_at >= DISK_SUSPECT_AFTER);
        if hung.count() >= HUNG_READS_FOR_EACH_FILE {
            return Err(IoError::Transient);
        }
        reads.push((file, now));
        drop(reads);
        let result = self.open(file).and_then(|open| read(&open));
        lock(&self.reads).extract_if(.., |read| *read == (file, now)).next();
        result.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
                tracing::warn!(?file, %error, "a spill file is missing or too short");
                IoError::Damaged
            }
            _ => transient(error),
        })
    }

    fn open(&self, file: FileId) -> io::Result<Arc<File>> {
        if let Some(open) = lock(&self.open).get(&file) {
            return Ok(open.file.clone());
        }
        let is_direct = lock(&self.is_direct).get(&file).copied();
        let opened = Arc::new(match is_direct {
            Some(is_direct) => direct_io::open(&self.path(file), is_direct)?,
            None => File::open(self.path(file))?,
        });
        self.keep_open(file, opened.clone());
        // If the file was deleted meanwhile, nothing else would close it, and its blocks would stay allocated.
        if opened.metadata()?.nlink() == 0 {
            lock(&self.open).remove(&file);
        }
        Ok(opened)
    }

    /// A file that has been unlinked is never evicted, since the checks that it has passed have told others to rely on it.
    fn keep_open(&self, id: FileId, file: Arc<File>) {
        while let Some((evicted, open)) = self.next_to_evict() {
            // This may hang on a stalled disk, so the table is not locked meanwhile.
            if !self.is_at_its_path(evicted, &open.file) {
                lock(&self.open).entry(evicted).and_modify(|open| open.is_unlinked = true);
            } else {
                lock(&self.open).remove(&evicted);
            }
        }
        lock(&self.open).insert(id, OpenFile { file, is_unlinked: false });
    }

    fn is_at_its_path(&self, id: FileId, file: &File) -> bool {
        match fs::metadata(self.path(id)) {
            Ok(there) => file.metadata().ok().is_none_or(|open| (open.dev(), open.ino()) == (there.dev(), there.ino())),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// The choice is arbitrary. A shuffle reads its files in cycles, for which evicting the oldest is the worst policy.
    fn next_to_evict(&self) -> Option<(FileId, OpenFile)> {
        let open = lock(&self.open);
        let linked = || open.iter().filter(|(_, open)| !open.is_unlinked);
        linked().next().filter(|_| linked().count() >= MOST_OPEN_FILES).map(|(id, open)| (*id, open.clone()))
    }

    /// Frees these ranges of a file, which then takes `size` bytes.
    pub fn punch(&self, file: FileId, holes: impl Iterator<Item = Range<u64>>, size: u64) -> io::Result<()> {
        let open = File::options().write(true).open(self.path(file))?;
        for hole in holes {
            punch_hole(&open, hole)?;
        }
        self.quota.shrink(file, size);
        Ok(())
    }

    /// Unlinks the file before closing it. If another thread opens the file at the same time, then either this function
    /// finds the file in the table of open files, or that thread finds the file unlinked.
    pub fn delete(&self, file: FileId) {
        // A file that cannot be removed now is removed with the folder when the node exits.
        let _ = fs::remove_file(self.path(file));
        self.quota.release(file);
        lock(&self.is_direct).remove(&file);
        let _closed_with_the_rest_unlocked = lock(&self.open).remove(&file);
    }

    pub fn path(&self, file: FileId) -> PathBuf {
        self.quota.folder_of(file).join(file.0.to_string())
    }
}

fn punch_hole(file: &File, hole: Range<u64>) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, hole.start, hole.end - hole.start)?)
}

/// This must be known beforehand, because a trim tells the store its file's new size before any hole is punched.
pub fn refuses_holes(folder: &Path) -> bool {
    let path = folder.join("hole");
    let punched = File::create(&path).and_then(|file| punch_hole(&file, 0..1));
    let _ = fs::remove_file(path);
    punched.is_err_and(|error| error.kind() == io::ErrorKind::Unsupported)
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

pub fn transient(error: io::Error) -> IoError {
    tracing::warn!(%error, "the store could not write or read, and will try again");
    IoError::Transient
}

pub fn failed_write(error: io::Error) -> IoError {
    let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
    let otherwise = transient(error);
    if is_full { IoError::Full } else { otherwise }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    fn spill(files: &SpillFiles, file: FileId) {
        assert_eq!(files.create(file, 4, |path| fs::write(path, "warp").map_err(failed_write)), Ok(()));
    }

    #[test]
    fn an_open_file_that_someone_else_has_deleted_or_moved_stays_readable_however_many_others_are_opened() {
        let folder = tempfile::tempdir().unwrap();
        let disk = SpillFiles::new(&[folder.path().into()], None);
        let read = |file| disk.read(file, |open| direct_io::read(open, 0..4));
        let files = Vec::from_iter((0..3 * MOST_OPEN_FILES as u64).map(FileId));
        let (deleted, others) = files.split_at(MOST_OPEN_FILES / 4);
        files.iter().for_each(|&file| spill(&disk, file));
        for &file in deleted {
            read(file).unwrap();
            let (path, elsewhere) = (disk.path(file), disk.path(file).with_extension("moved"));
            if file.0 % 2 == 0 { fs::remove_file(path) } else { fs::rename(path, elsewhere) }.unwrap();
        }
        assert!(others.iter().chain(deleted).all(|&file| read(file) == Ok("warp".into())));
    }

    #[test]
    fn a_file_that_is_deleted_as_it_is_read_does_not_stay_open() {
        let folder = tempfile::tempdir().unwrap();
        let disk = SpillFiles::new(&[folder.path().into()], None);
        let together = Barrier::new(2);
        for file in (0..2000).map(FileId) {
            spill(&disk, file);
            thread::scope(|scope| {
                scope.spawn(|| (together.wait(), disk.open(file)));
                together.wait();
                disk.delete(file);
            });
        }
        assert_eq!(lock(&disk.open).len(), 0);
    }
}
