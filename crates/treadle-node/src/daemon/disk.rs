//! Performs the store's blocking I/O jobs in the spill folders.
//!
//! A plain file goes through the kernel's page cache. A run is read in bands, and bypasses that cache if the store says so.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use treadle_core::node::{Access, Extent, FileId, IoError, IoJob, IoResult, RunLayout, RunRow, StoredPieces};
use treadle_net::memory::Buffer;

use super::band_cache::BandCache;
use super::loader::{Loader, steps};
use super::run_table::{Freed, RunTable};
use super::spill_files::{SpillFiles, failed_write, refuses_holes};
use super::write_back::WriteBack;
use super::{Error, direct_io};

const WRITE_TOGETHER_BYTES: usize = 32 << 10;

pub struct Disk {
    pub files: SpillFiles,
    pub runs: RunTable,
    pub bands: BandCache,
    /// Some folder's file system cannot free part of a file. The store then rewrites the files that are mostly waste.
    cannot_punch: bool,
}

impl Disk {
    pub fn wiped(folders: &[PathBuf], limit: Option<u64>) -> Result<Self, Error> {
        for folder in folders {
            wipe(folder).map_err(|cause| Error::File { path: folder.clone(), cause })?;
        }
        let (runs, cannot_punch) = (RunTable::default(), folders.iter().any(|folder| refuses_holes(folder)));
        Ok(Self { files: SpillFiles::new(folders, limit), runs, bands: BandCache::new(), cannot_punch })
    }

    /// Performs the job, and calls `on_progress` after each step that it reads or writes.
    pub fn perform(&self, job: IoJob, on_progress: &dyn Fn()) -> Vec<IoResult> {
        let Self { files, runs, bands, .. } = self;
        let loader = Loader { files, runs, bands, allocate_large: Buffer::shared, on_progress };
        let written = |result: Result<(), IoError>| vec![result.map(|()| Bytes::new())];
        match job {
            IoJob::Spill { file, extents } => {
                written(
                    files.create(file, extents.iter().map(Extent::bytes).sum(), |path| write(path, &extents, &loader)),
                )
            }
            IoJob::SpillRun { file, rows, data, is_cached } => {
                written(self.write_run(file, &rows, &data, is_cached, on_progress))
            }
            IoJob::WriteStep { file, size, from: 0, data } => {
                written(files.create(file, size, |path| append(path, size, &data)))
            }
            IoJob::WriteStep { file, size, data, .. } => written(append(&files.path(file), size, &data)),
            IoJob::Trim { from, to, rows } => {
                let run = runs.trim(from, to, &rows);
                vec![IoJob::trimmed_to(if self.cannot_punch { run.layout.size() } else { run.size_without_holes() })]
            }
            // Shared memory is always fresh pages, which cost more than the copy that they would save one reader.
            IoJob::Load(extents, access @ (Access::Passing | Access::Bulk)) => {
                Loader { allocate_large: Buffer::private, ..loader }.load(extents, access)
            }
            IoJob::Load(extents, access) => loader.load(extents, access),
            IoJob::Pack(extents) => vec![loader.pack(extents)],
            IoJob::Verify(replicas) => verify(&replicas, &Loader { allocate_large: Buffer::private, ..loader }),
        }
    }

    fn write_run(
        &self,
        file: FileId,
        rows: &[RunRow],
        data: &[Bytes],
        is_cached: bool,
        on_progress: &dyn Fn(),
    ) -> Result<(), IoError> {
        self.files.create(file, data.iter().map(|it| it.len() as u64).sum(), |path| {
            let (layout, order) = RunLayout::new(rows, |row| data[row].as_ptr().addr() as u64);
            let pieces = order.map(|it| (it.offset, &data[it.row][it.bytes.start as usize..it.bytes.end as usize]));
            let is_direct = direct_io::write(path, pieces, layout.size(), is_cached, on_progress);
            self.files.note_run(file, is_direct.map_err(failed_write)?);
            self.runs.insert(file, layout);
            Ok(())
        })
    }

    pub fn delete(&self, file: FileId) {
        match self.runs.remove(file) {
            Freed::File(file) => {
                self.bands.forget(file);
                self.files.delete(file);
            }
            Freed::Holes { file, holes, size } => {
                // After an error, the blocks are freed with the rest of the file.
                let _ = self.files.punch(file, holes.into_iter(), size);
            }
            Freed::Nothing => {}
        }
    }
}

fn wipe(folder: &Path) -> io::Result<()> {
    if folder.try_exists()? {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)
}

fn in_memory(extent: Extent, loader: &Loader) -> IoResult {
    match extent {
        Extent::Memory(bytes) => Ok(bytes),
        on_disk => loader.pack(vec![on_disk]),
    }
}

fn write(path: &Path, extents: &[Extent], loader: &Loader) -> Result<(), IoError> {
    let mut out = BufWriter::with_capacity(WRITE_TOGETHER_BYTES, File::create(path).map_err(failed_write)?);
    let mut write_back = WriteBack::for_file_of(extents.iter().map(Extent::bytes).sum());
    for step in extents.iter().flat_map(steps) {
        let bytes = in_memory(step, loader)?;
        out.write_all(&bytes).and_then(|()| write_back.wrote(out.get_ref(), bytes.len())).map_err(failed_write)?;
        (loader.on_progress)();
    }
    out.into_inner().map_err(io::Error::from).and_then(|file| write_back.close(file)).map_err(failed_write)
}

/// The file is read back against its checksums once it is whole, which also finds a write that was lost.
fn append(path: &Path, size: u64, data: &[u8]) -> Result<(), IoError> {
    let mut out = File::options().create(true).append(true).open(path).map_err(failed_write)?;
    out.write_all(data).and_then(|()| WriteBack::for_file_of(size).close(out)).map_err(failed_write)
}

/// Neighbours in a file are loaded together, and a replica that is too large for that is read a block at a time.
fn verify(replicas: &[StoredPieces], loader: &Loader) -> Vec<IoResult> {
    let place = |nth: usize| match &replicas[nth].extent {
        Extent::Disk { file, range } => Some((*file, range.start)),
        Extent::Memory(_) => None,
    };
    let (mut order, mut results) = (Vec::from_iter(0..replicas.len()), vec![Ok(Bytes::new()); replicas.len()]);
    order.sort_by_key(|&nth| place(nth));
    let mut batched_bytes = 0;
    let batches = order.chunk_by(|&last, &next| {
        batched_bytes += replicas[last].extent.bytes();
        let joins = place(last).zip(place(next)).is_some_and(|(last, next)| last.0 == next.0)
            && batched_bytes + replicas[next].extent.bytes() <= IoJob::VERIFY_AT_ONCE_BYTES;
        batched_bytes = if joins { batched_bytes } else { 0 };
        joins
    });
    for batch in batches {
        if let &[only] = batch {
            results[only] = replicas[only].verify(|extent| in_memory(extent, loader));
            continue;
        }
        let extents = batch.iter().map(|&nth| replicas[nth].extent.clone()).collect();
        for (&nth, loaded) in batch.iter().zip(loader.load(extents, Access::Parts)) {
            let (record, contents) = (replicas[nth].record, replicas[nth].contents.clone());
            let replica = loaded.map(|bytes| StoredPieces { record, contents, extent: Extent::Memory(bytes) });
            results[nth] = replica.and_then(|it| it.verify(|extent| in_memory(extent, loader)));
        }
    }
    results
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::os::unix::fs::MetadataExt;
    use std::thread;

    use treadle_core::node::KeptRow;
    use treadle_core::protocol::ids::{NodeId, OwnerId};
    use treadle_core::protocol::segment::Contents;

    use super::*;

    impl Disk {
        fn run(&self, job: IoJob) -> Vec<IoResult> {
            self.perform(job, &|| {})
        }
    }

    fn load(extents: Vec<Extent>) -> IoJob {
        IoJob::Load(extents, Access::Passing)
    }

    fn spill(disk: &Disk, file: FileId, text: &'static str) {
        assert_eq!(disk.run(IoJob::Spill { file, extents: vec![Extent::Memory(text.into())] }), [Ok(Bytes::new())]);
    }

    #[test]
    fn what_was_spilled_is_read_back_until_it_is_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(&[folder.path().into()], None).unwrap();
        let file = FileId(7);
        let on_disk = |range| Extent::Disk { file, range };
        spill(&disk, file, "warp and weft");

        let packed = disk.run(IoJob::Pack(vec![on_disk(9..13), Extent::Memory("+".into()), on_disk(0..4)]));
        assert_eq!(packed, [Ok("weft+warp".into())]);
        let loaded = disk.run(load(vec![on_disk(5..8), on_disk(9..14)]));
        assert_eq!(loaded, [Ok("and".into()), Err(IoError::Damaged)]);

        disk.delete(file);
        assert_eq!(disk.run(IoJob::Pack(vec![on_disk(0..4)])), [Err(IoError::Damaged)]);
    }

    #[test]
    fn an_error_other_than_a_missing_or_short_file_is_transient() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(&[folder.path().into()], None).unwrap();
        let file = FileId(7);
        fs::create_dir(disk.files.path(file)).unwrap();
        assert_eq!(disk.run(load(vec![Extent::Disk { file, range: 0..1 }])), [Err(IoError::Transient)]);
    }

    #[test]
    fn an_extent_that_cannot_be_read_does_not_fail_those_that_are_loaded_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(&[folder.path().into()], None).unwrap();
        let (bad, good) = (FileId(7), FileId(8));
        fs::create_dir(disk.files.path(bad)).unwrap();
        spill(&disk, good, "weft");
        let extents = [bad, good].map(|file| Extent::Disk { file, range: 0..4 });
        assert_eq!(disk.run(load(extents.into())), [Err(IoError::Transient), Ok("weft".into())]);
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
        let rows =
            vec![RunRow { owner: OwnerId::driver(NodeId::from_bits(1), 0), contents, merged: None }; ROWS as usize];
        assert_eq!(disk.run(IoJob::SpillRun { file, rows, data: data.clone(), is_cached }), [Ok(Bytes::new())]);
        data
    }

    #[test]
    fn a_run_is_read_by_row_and_by_column_from_many_threads() {
        for is_cached in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let (disk, file) = (&Disk::wiped(&[folder.path().into()], None).unwrap(), FileId(7));
            let rows = spill_run(disk, file, is_cached);
            thread::scope(|scope| {
                for (row, whole) in (0..).zip(rows) {
                    scope.spawn(move || {
                        assert!(disk.run(IoJob::Pack(vec![place(file, row, 0..COLUMNS)])) == [Ok(whole)]);
                        for column in (row..COLUMNS).step_by(ROWS as usize) {
                            let twice = || (0..ROWS).rev().chain(0..ROWS);
                            let extents = twice().map(|row| place(file, row, column..column + 1)).collect();
                            assert!(disk.run(load(extents)).into_iter().eq(twice().map(|it| Ok(piece(it, column)))));
                        }
                    });
                }
            });
            disk.delete(file);
            assert!(disk.runs.get(file).is_none());
        }
    }

    #[test]
    fn a_bulk_read_of_a_long_column_reads_nothing_ahead() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, file, lengths) =
            (Disk::wiped(&[folder.path().into()], None).unwrap(), FileId(7), [90_000, 700_000, 16, 450_000]);
        let pieces = lengths.map(|length| Bytes::from_iter((0..length).map(|offset| (offset % 251) as u8)));
        let row = |length| RunRow {
            owner: OwnerId::driver(NodeId::from_bits(1), 0),
            contents: Contents::packed([(0, length), (1, length)]),
            merged: None,
        };
        let data = pieces.iter().map(|piece| piece.repeat(2).into()).collect();
        disk.run(IoJob::SpillRun { file, rows: lengths.map(row).into(), data, is_cached: false });
        let start_of = |row: usize| 2 * lengths[..row].iter().sum::<u64>();
        let column = (0..4).map(|row| Extent::Disk { file, range: start_of(row)..start_of(row) + lengths[row] });
        assert!(disk.run(IoJob::Load(column.collect(), Access::Bulk)) == pieces.map(Ok));
        File::create(disk.files.path(file)).unwrap();
        assert_eq!(disk.run(load(vec![Extent::Disk { file, range: 90_000..90_001 }])), [Err(IoError::Damaged)]);
    }

    #[test]
    fn a_run_that_is_cut_short_loses_only_the_pieces_beyond_the_cut() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, file) = (Disk::wiped(&[folder.path().into()], None).unwrap(), FileId(7));
        spill_run(&disk, file, false);
        let kept = 20 * ROWS + 3;
        File::options().write(true).open(disk.files.path(file)).unwrap().set_len(kept * PIECE_BYTES + 1).unwrap();
        for column in 0..COLUMNS {
            let loaded = disk.run(load((0..ROWS).map(|row| place(file, row, column..column + 1)).collect()));
            let expected =
                |row| if column * ROWS + row < kept { Ok(piece(row, column)) } else { Err(IoError::Damaged) };
            assert!(loaded.into_iter().eq((0..ROWS).map(expected)));
        }
    }

    #[test]
    fn a_trimmed_run_gives_its_blocks_back_once_no_older_name_can_be_read() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(&[folder.path().into()], None).unwrap();
        spill_run(&disk, FileId(0), false);
        let path = disk.files.path(FileId(0));
        let from_column = |first: u64| Contents::packed((first..COLUMNS).map(|index| (index as u32, PIECE_BYTES)));
        // The run that is called `first` has the columns from there on.
        let has_its_columns = |first: u64| {
            let (size, row) = (from_column(first).bytes(), |row| (first..COLUMNS).flat_map(move |it| piece(row, it)));
            let extents =
                (0..ROWS).map(|row| Extent::Disk { file: FileId(first), range: row * size..(row + 1) * size });
            disk.run(IoJob::Load(extents.collect(), Access::Parts))
                .into_iter()
                .eq((0..ROWS).map(|it| Ok(row(it).collect())))
        };
        for (from, to) in [(0, 16), (16, 48)] {
            let (before, after) = (from_column(from), from_column(to));
            let row = |row| KeptRow { address: row * before.bytes(), before: before.clone(), after: after.clone() };
            disk.run(IoJob::Trim { from: FileId(from), to: FileId(to), rows: (0..ROWS).map(row).collect() });
        }
        assert!([0, 16, 48].into_iter().all(has_its_columns));
        disk.delete(FileId(16));
        assert!(has_its_columns(0));
        disk.delete(FileId(0));
        assert!(has_its_columns(48) && path.metadata().unwrap().blocks() * 512 < ROWS * 17 * PIECE_BYTES);
        disk.delete(FileId(48));
        assert!(!path.exists());
    }

    #[test]
    fn files_of_an_earlier_run_are_never_read() {
        let folder = tempfile::tempdir().unwrap();
        let file = FileId(0);
        spill(&Disk::wiped(&[folder.path().into()], None).unwrap(), file, "old");
        let loaded =
            Disk::wiped(&[folder.path().into()], None).unwrap().run(load(vec![Extent::Disk { file, range: 0..3 }]));
        assert_eq!(loaded, [Err(IoError::Damaged)]);
    }
}
