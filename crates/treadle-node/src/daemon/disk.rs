//! Performs the store's blocking I/O jobs in the spill folder. The files are never synced, because a restarted node
//! never reads the files of an earlier run.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use bytes::Bytes;
use treadle_core::Map;
use treadle_core::node::{Caching, Extent, FileId, IoError, IoJob, IoResult};
use treadle_core::protocol::timing::DISK_SUSPECT_AFTER;
use treadle_core::protocol::wire::SHARE_FROM_BYTES;
use treadle_net::memory::Buffer;

use super::direct_io;
use super::spill_quota::SpillQuota;

const MOST_OPEN_FILES: usize = 256;
/// While this many reads of a file hang, further reads of it fail at once. The core cannot apply this rule, because it does
/// not know on which of its files a load hangs.
const HUNG_READS_FOR_EACH_FILE: usize = 4;
const LOAD_TOGETHER_BYTES: usize = 256 << 10;
const WRITE_TOGETHER_BYTES: usize = 32 << 10;
/// Long reads and writes are made in steps of this size, so that their progress can be seen.
const STEP_BYTES: usize = 512 << 10;
/// A buffer larger than this is nearly always for a local process, so the daemon does not keep its pages mapped.
const MOST_MAPPED_BYTES: usize = 16 << 20;

pub struct Disk {
    folder: PathBuf,
    quota: SpillQuota,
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

impl Disk {
    pub fn wiped(folder: &Path, limit: Option<u64>) -> io::Result<Self> {
        if folder.try_exists()? {
            fs::remove_dir_all(folder)?;
        }
        fs::create_dir_all(folder)?;
        Ok(Self {
            folder: folder.to_owned(),
            quota: SpillQuota::new(limit),
            open: Mutex::default(),
            reads: Mutex::default(),
        })
    }

    /// Performs the job, and calls `on_progress` after each step that it reads or writes.
    pub fn perform(&self, job: IoJob, on_progress: &dyn Fn()) -> Vec<IoResult> {
        match job {
            IoJob::Spill { file, extents, caching } => {
                let size = extents.iter().map(Extent::bytes).sum();
                let written = self.quota.spend(&self.folder, (file, size), || match (&extents[..], caching) {
                    ([Extent::Memory(bytes)], Caching::Only(cached)) => {
                        direct_io::write(&self.path(file), bytes, cached, STEP_BYTES, on_progress).map_err(failed_write)
                    }
                    _ => self.write(file, &extents, on_progress),
                });
                vec![written.map(|()| Bytes::new()).inspect_err(|_| self.delete(file))]
            }
            IoJob::Load(extents) => runs(&extents).flat_map(|run| self.load_together(run, on_progress)).collect(),
            IoJob::Pack(extents) => vec![self.pack(extents, on_progress)],
            IoJob::Verify(replicas) => {
                let read = |extent| match extent {
                    Extent::Memory(bytes) => Ok(bytes),
                    on_disk => self.pack(vec![on_disk], on_progress),
                };
                replicas.iter().map(|replica| replica.verify(read)).collect()
            }
        }
    }

    fn write(&self, file: FileId, extents: &[Extent], on_progress: &dyn Fn()) -> Result<(), IoError> {
        let mut out =
            BufWriter::with_capacity(WRITE_TOGETHER_BYTES, File::create(self.path(file)).map_err(failed_write)?);
        for step in extents.iter().flat_map(steps) {
            let bytes = if let Extent::Memory(bytes) = step { bytes } else { self.pack(vec![step], on_progress)? };
            out.write_all(&bytes).map_err(failed_write)?;
            on_progress();
        }
        out.flush().map_err(failed_write)
    }

    /// Loads several small extents into one pooled buffer. Separate heap allocations would leave each I/O thread's heap
    /// as large as it had ever been.
    fn load_together(&self, extents: &[Extent], on_progress: &dyn Fn()) -> Vec<IoResult> {
        match self.pack(extents.to_vec(), on_progress) {
            Ok(mut packed) => extents.iter().map(|extent| Ok(packed.split_to(length(extent)))).collect(),
            // An error must count only against the extent that has it, so each is read again alone.
            Err(_) if extents.len() > 1 => {
                extents.chunks(1).flat_map(|it| self.load_together(it, on_progress)).collect()
            }
            Err(error) => vec![Err(error)],
        }
    }

    /// Copies the extents into one buffer. Each extent is dropped as soon as it has been copied, so joining buffers
    /// does not need twice their memory.
    fn pack(&self, extents: Vec<Extent>, on_progress: &dyn Fn()) -> IoResult {
        let total = extents.iter().map(length).sum();
        let has_large = extents.iter().any(|extent| length(extent) >= SHARE_FROM_BYTES);
        let mut buffer = if has_large { Buffer::shared(total) } else { Buffer::private(total) }.map_err(transient)?;
        let mut filled = 0;
        for extent in extents {
            for step in steps(&extent) {
                let place = filled..filled + length(&step);
                filled = place.end;
                buffer.prepare(place.clone());
                match step {
                    Extent::Memory(bytes) => buffer[place.clone()].copy_from_slice(&bytes),
                    Extent::Disk { file, range } => self.read(file, range.start, &mut buffer[place.clone()])?,
                }
                if total > MOST_MAPPED_BYTES {
                    buffer.unmap_filled(place);
                }
                on_progress();
            }
        }
        Ok(buffer.freeze())
    }

    fn read(&self, file: FileId, offset: u64, into: &mut [u8]) -> Result<(), IoError> {
        let (now, mut reads) = (Instant::now(), self.reads());
        let hung = reads.iter().filter(|&&(other, began_at)| other == file && now - began_at >= DISK_SUSPECT_AFTER);
        if hung.count() >= HUNG_READS_FOR_EACH_FILE {
            return Err(IoError::Transient);
        }
        reads.push((file, now));
        drop(reads);
        let result = self.open(file).and_then(|open| open.read_exact_at(into, offset));
        self.reads().extract_if(.., |read| *read == (file, now)).next();
        result.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
                tracing::warn!(?file, %error, "a spill file is missing or too short");
                IoError::Damaged
            }
            _ => transient(error),
        })
    }

    fn open(&self, file: FileId) -> io::Result<Arc<File>> {
        if let Some(open) = self.open_files().get(&file) {
            return Ok(open.file.clone());
        }
        let opened = Arc::new(File::open(self.path(file))?);
        self.keep_open(file, opened.clone());
        // If the file was deleted meanwhile, nothing else would close it, and its blocks would stay allocated.
        if opened.metadata()?.nlink() == 0 {
            self.open_files().remove(&file);
        }
        Ok(opened)
    }

    /// A file that has been unlinked is never evicted, since the checks that it has passed have told others to rely on it.
    fn keep_open(&self, id: FileId, file: Arc<File>) {
        while let Some((evicted, open)) = self.next_to_evict() {
            // This may hang on a stalled disk, so the table is not locked meanwhile.
            if !self.is_at_its_path(evicted, &open.file) {
                self.open_files().entry(evicted).and_modify(|open| open.is_unlinked = true);
            } else {
                self.open_files().remove(&evicted);
            }
        }
        self.open_files().insert(id, OpenFile { file, is_unlinked: false });
    }

    fn is_at_its_path(&self, id: FileId, file: &File) -> bool {
        match fs::metadata(self.path(id)) {
            Ok(there) => file.metadata().ok().is_none_or(|open| (open.dev(), open.ino()) == (there.dev(), there.ino())),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// The choice is arbitrary. A shuffle reads its files in cycles, for which evicting the oldest is the worst policy.
    fn next_to_evict(&self) -> Option<(FileId, OpenFile)> {
        let open = self.open_files();
        let linked = || open.iter().filter(|(_, open)| !open.is_unlinked);
        linked().next().filter(|_| linked().count() >= MOST_OPEN_FILES).map(|(id, open)| (*id, open.clone()))
    }

    /// Unlinks the file before closing it. If another thread opens the file at the same time, then either this function
    /// finds the file in the table of open files, or that thread finds the file unlinked.
    pub fn delete(&self, file: FileId) {
        // A file that cannot be removed now is removed with the folder when the node exits.
        let _ = fs::remove_file(self.path(file));
        self.quota.release(file);
        let _closed_with_the_rest_unlocked = self.open_files().remove(&file);
    }

    fn open_files(&self) -> MutexGuard<'_, Map<FileId, OpenFile>> {
        self.open.lock().expect("a panic ends the process")
    }

    fn reads(&self) -> MutexGuard<'_, Vec<(FileId, Instant)>> {
        self.reads.lock().expect("a panic ends the process")
    }

    fn path(&self, file: FileId) -> PathBuf {
        self.folder.join(file.0.to_string())
    }
}

/// Groups neighbouring extents that may share a buffer. Each group is small, because a reader of any one extent keeps
/// the whole buffer alive.
fn runs(extents: &[Extent]) -> impl Iterator<Item = &[Extent]> {
    let mut before_last = 0;
    extents.chunk_by(move |last, next| {
        let so_far = before_last + length(last);
        let joins = so_far + length(next) <= LOAD_TOGETHER_BYTES;
        before_last = if joins { so_far } else { 0 };
        joins
    })
}

/// Splits an extent into extents of at most [`STEP_BYTES`].
fn steps(extent: &Extent) -> impl Iterator<Item = Extent> {
    (0..length(extent)).step_by(STEP_BYTES).map(move |start| {
        let end = length(extent).min(start + STEP_BYTES);
        match extent {
            Extent::Memory(bytes) => Extent::Memory(bytes.slice(start..end)),
            Extent::Disk { file, range } => {
                Extent::Disk { file: *file, range: range.start + start as u64..range.start + end as u64 }
            }
        }
    })
}

fn length(extent: &Extent) -> usize {
    extent.bytes() as usize
}

fn transient(error: io::Error) -> IoError {
    tracing::warn!(%error, "the store could not write or read, and will try again");
    IoError::Transient
}

fn failed_write(error: io::Error) -> IoError {
    let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
    let otherwise = transient(error);
    if is_full { IoError::Full } else { otherwise }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    impl Disk {
        fn run(&self, job: IoJob) -> Vec<IoResult> {
            self.perform(job, &|| {})
        }
    }

    fn spill(disk: &Disk, file: FileId, text: &'static str) {
        assert_eq!(
            disk.run(IoJob::Spill { file, extents: vec![Extent::Memory(text.into())], caching: Caching::All }),
            [Ok(Bytes::new())]
        );
    }

    #[test]
    fn what_was_spilled_is_read_back_until_it_is_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(folder.path(), None).unwrap();
        let file = FileId(7);
        let on_disk = |range| Extent::Disk { file, range };
        spill(&disk, file, "warp and weft");

        let packed = disk.run(IoJob::Pack(vec![on_disk(9..13), Extent::Memory("+".into()), on_disk(0..4)]));
        assert_eq!(packed, [Ok("weft+warp".into())]);
        let loaded = disk.run(IoJob::Load(vec![on_disk(5..8), on_disk(9..14)]));
        assert_eq!(loaded, [Ok("and".into()), Err(IoError::Damaged)]);

        disk.delete(file);
        assert_eq!(disk.run(IoJob::Pack(vec![on_disk(0..4)])), [Err(IoError::Damaged)]);
    }

    #[test]
    fn an_open_file_that_someone_else_has_deleted_or_moved_stays_readable_however_many_others_are_opened() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(folder.path(), None).unwrap();
        let read = |file| disk.run(IoJob::Pack(vec![Extent::Disk { file, range: 0..4 }]));
        let files = Vec::from_iter((0..3 * MOST_OPEN_FILES as u64).map(FileId));
        let (deleted, others) = files.split_at(MOST_OPEN_FILES / 4);
        files.iter().for_each(|&file| spill(&disk, file, "warp"));
        for &file in deleted {
            read(file);
            let (path, elsewhere) = (disk.path(file), disk.path(file).with_extension("moved"));
            if file.0 % 2 == 0 { fs::remove_file(path) } else { fs::rename(path, elsewhere) }.unwrap();
        }
        assert!(others.iter().chain(deleted).all(|&file| read(file) == [Ok("warp".into())]));
    }

    #[test]
    fn an_error_other_than_a_missing_or_short_file_is_transient() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(folder.path(), None).unwrap();
        let file = FileId(7);
        fs::create_dir(disk.path(file)).unwrap();
        assert_eq!(disk.run(IoJob::Load(vec![Extent::Disk { file, range: 0..1 }])), [Err(IoError::Transient)]);
    }

    #[test]
    fn an_extent_that_cannot_be_read_does_not_fail_those_that_are_loaded_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(folder.path(), None).unwrap();
        let (bad, good) = (FileId(7), FileId(8));
        fs::create_dir(disk.path(bad)).unwrap();
        spill(&disk, good, "weft");
        let extents = [bad, good].map(|file| Extent::Disk { file, range: 0..4 });
        assert_eq!(disk.run(IoJob::Load(extents.into())), [Err(IoError::Transient), Ok("weft".into())]);
    }

    #[test]
    fn a_file_that_is_deleted_as_it_is_read_does_not_stay_open() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(folder.path(), None).unwrap();
        let together = Barrier::new(2);
        for file in (0..2000).map(FileId) {
            spill(&disk, file, "weft");
            thread::scope(|scope| {
                scope.spawn(|| (together.wait(), disk.open(file)));
                together.wait();
                disk.delete(file);
            });
        }
        assert_eq!(disk.open_files().len(), 0);
    }

    #[test]
    fn files_of_an_earlier_run_are_never_read() {
        let folder = tempfile::tempdir().unwrap();
        let file = FileId(0);
        spill(&Disk::wiped(folder.path(), None).unwrap(), file, "old");
        let loaded =
            Disk::wiped(folder.path(), None).unwrap().run(IoJob::Load(vec![Extent::Disk { file, range: 0..3 }]));
        assert_eq!(loaded, [Err(IoError::Damaged)]);
    }
}
