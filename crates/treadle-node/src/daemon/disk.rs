//! Performs the store's blocking I/O jobs in the spill folder. The files are never synced, because a restarted node
//! never reads the files of an earlier run.
//!
//! A plain file goes through the kernel's page cache. A run is read in bands, and bypasses that cache if the store says so.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use bytes::Bytes;
use treadle_core::Map;
use treadle_core::node::{Extent, FileId, IoError, IoJob, IoResult, RunLayout, RunRow};
use treadle_core::protocol::timing::DISK_SUSPECT_AFTER;
use treadle_core::protocol::wire::SHARE_FROM_BYTES;
use treadle_net::memory::Buffer;

use super::band_cache::BandCache;
use super::direct_io;
use super::spill_quota::SpillQuota;

const MOST_OPEN_FILES: usize = 256;
/// While this many reads of a file hang, further reads of it fail at once. The core cannot apply this rule, because it does
/// not know on which of its files a load hangs.
const HUNG_READS_FOR_EACH_FILE: usize = 4;
const LOAD_TOGETHER_BYTES: usize = 256 << 10;
const PREPARE_FROM_BYTES: usize = 16 << 10;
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
    runs: Mutex<Map<FileId, Arc<Run>>>,
    pub bands: BandCache,
}

struct Run {
    layout: RunLayout,
    size: u64,
    is_direct: bool,
}

/// A range of a run's file, and where in a buffer it is wanted.
struct Span {
    range: Range<u64>,
    to: usize,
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
            runs: Mutex::default(),
            bands: BandCache::new(),
        })
    }

    /// Performs the job, and calls `on_progress` after each step that it reads or writes.
    pub fn perform(&self, job: IoJob, on_progress: &dyn Fn()) -> Vec<IoResult> {
        match job {
            IoJob::Spill { file, extents } => {
                self.spill(file, extents.iter().map(Extent::bytes).sum(), || self.write(file, &extents, on_progress))
            }
            IoJob::SpillRun { file, rows, data, is_cached } => {
                let size = data.iter().map(|it| it.len() as u64).sum();
                self.spill(file, size, || self.write_run((file, size), &rows, &data, is_cached, on_progress))
            }
            IoJob::Load(extents) => groups(&extents).flat_map(|it| self.load_together(it, on_progress)).collect(),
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

    fn spill(&self, file: FileId, size: u64, write: impl FnOnce() -> Result<(), IoError>) -> Vec<IoResult> {
        let written = self.quota.spend(&self.folder, (file, size), write);
        vec![written.map(|()| Bytes::new()).inspect_err(|_| self.delete(file))]
    }

    fn write_run(
        &self,
        (file, size): (FileId, u64),
        rows: &[RunRow],
        data: &[Bytes],
        is_cached: bool,
        on_progress: &dyn Fn(),
    ) -> Result<(), IoError> {
        let (layout, order) = RunLayout::new(rows);
        let pieces = order.map(|(row, range)| &data[row][range.start as usize..range.end as usize]);
        let is_direct = direct_io::write(&self.path(file), pieces, is_cached, on_progress).map_err(failed_write)?;
        self.runs().insert(file, Arc::new(Run { layout, size, is_direct }));
        Ok(())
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
        // The pieces in runs are read last, file by file, since neighbours in a file need not be neighbours here.
        let (mut filled, mut in_runs) = (0, Map::<FileId, Option<(Arc<Run>, Vec<Span>)>>::default());
        let mut last_index = 0;
        for extent in extents {
            if let Extent::Disk { file, range } = &extent
                && let Some((run, spans)) =
                    in_runs.entry(*file).or_insert_with(|| Some((self.run_in(*file)?, Vec::new())))
            {
                for range in run.layout.locate(range.clone(), &mut last_index) {
                    let to = filled;
                    filled += (range.end - range.start) as usize;
                    spans.push(Span { range, to });
                }
                continue;
            }
            for step in steps(&extent) {
                let place = filled..filled + length(&step);
                filled = place.end;
                fill(&mut buffer, place, on_progress, |into| match step {
                    Extent::Memory(bytes) => copy(&bytes, into),
                    Extent::Disk { file, range } => self.read(file, |open| open.read_exact_at(into, range.start)),
                })?;
            }
        }
        for (file, (run, spans)) in in_runs.into_iter().filter_map(|(file, run)| Some((file, run?))) {
            self.read_run(file, &run, spans, &mut buffer, on_progress)?;
        }
        Ok(buffer.freeze())
    }

    fn read_run(
        &self,
        file: FileId,
        run: &Run,
        mut spans: Vec<Span>,
        buffer: &mut Buffer,
        on_progress: &dyn Fn(),
    ) -> Result<(), IoError> {
        spans.sort_unstable_by_key(|span| span.range.start);
        let (mut spans, run_count) = (&mut spans[..], self.runs().len());
        while let [first, ..] = spans {
            let start = first.range.start;
            let is_joined = |one: &Span, next: &Span| {
                one.range.end == next.range.start && one.range.end < start + STEP_BYTES as u64
            };
            let end = spans.chunk_by(is_joined).next().and_then(<[_]>::last).map_or(start, |last| last.range.end);
            let band = self.bands.band((file, run.size), start..end, run_count);
            let loaded = self
                .read(file, |open| Ok(band.get_or_load(|| direct_io::read(open, band.range.clone()).ok()).cloned()))?;
            // An error must count only against the pieces that have it, so they are read again without their band.
            let (held, bytes) = match loaded {
                Some(bytes) => (band.range.clone(), bytes),
                None => {
                    self.bands.note_taken(&band, band.range.end - band.range.start);
                    let exact = start..end.min(band.range.end);
                    (exact.clone(), self.read(file, |open| direct_io::read(open, exact))?)
                }
            };
            let mut taken = 0;
            while let [Span { range, to }, ..] = spans
                && held.contains(&range.start)
            {
                let from = &bytes[(range.start - held.start) as usize..(range.end.min(held.end) - held.start) as usize];
                fill(buffer, *to..*to + from.len(), on_progress, |into| copy(from, into))?;
                (range.start, *to, taken) =
                    (range.start + from.len() as u64, *to + from.len(), taken + from.len() as u64);
                if range.is_empty() {
                    spans = &mut spans[1..];
                }
            }
            self.bands.note_taken(&band, taken);
        }
        Ok(())
    }

    fn read<T>(&self, file: FileId, read: impl FnOnce(&File) -> io::Result<T>) -> Result<T, IoError> {
        let (now, mut reads) = (Instant::now(), self.reads());
        let hung = reads.iter().filter(|&&(other, began_at)| other == file && now - began_at >= DISK_SUSPECT_AFTER);
        if hung.count() >= HUNG_READS_FOR_EACH_FILE {
            return Err(IoError::Transient);
        }
        reads.push((file, now));
        drop(reads);
        let result = self.open(file).and_then(|open| read(&open));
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
        let opened = Arc::new(match self.run_in(file) {
            Some(run) => direct_io::open(&self.path(file), run.is_direct)?,
            None => File::open(self.path(file))?,
        });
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
        let _freed_with_the_rest_unlocked = self.runs().remove(&file);
        let _closed_with_the_rest_unlocked = self.open_files().remove(&file);
    }

    fn open_files(&self) -> MutexGuard<'_, Map<FileId, OpenFile>> {
        self.open.lock().expect("a panic ends the process")
    }

    fn runs(&self) -> MutexGuard<'_, Map<FileId, Arc<Run>>> {
        self.runs.lock().expect("a panic ends the process")
    }

    fn run_in(&self, file: FileId) -> Option<Arc<Run>> {
        self.runs().get(&file).cloned()
    }

    fn reads(&self) -> MutexGuard<'_, Vec<(FileId, Instant)>> {
        self.reads.lock().expect("a panic ends the process")
    }

    fn path(&self, file: FileId) -> PathBuf {
        self.folder.join(file.0.to_string())
    }
}

/// Has `write` fill a range of a buffer.
fn fill(
    buffer: &mut Buffer,
    place: Range<usize>,
    on_progress: &dyn Fn(),
    write: impl FnOnce(&mut [u8]) -> Result<(), IoError>,
) -> Result<(), IoError> {
    // Either call costs more than the pages of a small piece do.
    let is_large = place.len() >= PREPARE_FROM_BYTES;
    if is_large {
        buffer.prepare(place.clone());
    }
    write(&mut buffer[place.clone()])?;
    if is_large && buffer.len() > MOST_MAPPED_BYTES {
        buffer.unmap_filled(place);
    }
    on_progress();
    Ok(())
}

fn copy(from: &[u8], into: &mut [u8]) -> Result<(), IoError> {
    into.copy_from_slice(from);
    Ok(())
}

/// Groups neighbouring extents that may share a buffer. Each group is small, because a reader of any one extent keeps
/// the whole buffer alive.
fn groups(extents: &[Extent]) -> impl Iterator<Item = &[Extent]> {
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

    use treadle_core::protocol::ids::{NodeId, OwnerId};
    use treadle_core::protocol::segment::Contents;

    use super::*;

    impl Disk {
        fn run(&self, job: IoJob) -> Vec<IoResult> {
            self.perform(job, &|| {})
        }
    }

    fn spill(disk: &Disk, file: FileId, text: &'static str) {
        assert_eq!(disk.run(IoJob::Spill { file, extents: vec![Extent::Memory(text.into())] }), [Ok(Bytes::new())]);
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

    const ROWS: u64 = 8;
    const COLUMNS: u64 = 64;
    const PIECE_BYTES: u64 = 5000;

    fn piece(row: u64, column: u64) -> Bytes {
        (0..PIECE_BYTES).map(|offset| (offset % 251 + row * 7 + column * 13) as u8).collect()
    }

    fn place(file: FileId, row: u64, columns: Range<u64>) -> Extent {
        let at = |column| (row * COLUMNS + column) * PIECE_BYTES;
        Extent::Disk { file, range: at(columns.start)..at(columns.end) }
    }

    fn spill_run(disk: &Disk, file: FileId, is_cached: bool) -> Vec<Bytes> {
        let row = |row| Bytes::from_iter((0..COLUMNS).flat_map(|column| piece(row, column)));
        let data = Vec::from_iter((0..ROWS).map(row));
        let contents = Contents::packed((0..COLUMNS as u32).map(|index| (index, PIECE_BYTES)));
        let rows = vec![RunRow { owner: OwnerId::driver(NodeId::from_bits(1), 0), contents }; ROWS as usize];
        assert_eq!(disk.run(IoJob::SpillRun { file, rows, data: data.clone(), is_cached }), [Ok(Bytes::new())]);
        data
    }

    #[test]
    fn a_run_is_read_by_row_and_by_column_from_many_threads() {
        for is_cached in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let (disk, file) = (&Disk::wiped(folder.path(), None).unwrap(), FileId(7));
            let rows = spill_run(disk, file, is_cached);
            thread::scope(|scope| {
                for (row, whole) in (0..).zip(rows) {
                    scope.spawn(move || {
                        assert!(disk.run(IoJob::Pack(vec![place(file, row, 0..COLUMNS)])) == [Ok(whole)]);
                        for column in (row..COLUMNS).step_by(ROWS as usize) {
                            let twice = || (0..ROWS).rev().chain(0..ROWS);
                            let extents = twice().map(|row| place(file, row, column..column + 1)).collect();
                            assert!(
                                disk.run(IoJob::Load(extents)).into_iter().eq(twice().map(|it| Ok(piece(it, column))))
                            );
                        }
                    });
                }
            });
            disk.delete(file);
            assert!(disk.runs().is_empty());
        }
    }

    #[test]
    fn a_run_that_is_cut_short_loses_only_the_pieces_beyond_the_cut() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, file) = (Disk::wiped(folder.path(), None).unwrap(), FileId(7));
        spill_run(&disk, file, false);
        let kept = 20 * ROWS + 3;
        File::options().write(true).open(disk.path(file)).unwrap().set_len(kept * PIECE_BYTES + 1).unwrap();
        for column in 0..COLUMNS {
            let loaded = disk.run(IoJob::Load((0..ROWS).map(|row| place(file, row, column..column + 1)).collect()));
            let expected =
                |row| if column * ROWS + row < kept { Ok(piece(row, column)) } else { Err(IoError::Damaged) };
            assert!(loaded.into_iter().eq((0..ROWS).map(expected)));
        }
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
