//! The spill folder. Its files are never synced: no later run of a node believes them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use treadle_core::Map;
use treadle_core::node::{Chore, Extent, FileId};
use treadle_core::wire::SHARE_FROM_BYTES;
use treadle_net::memory::Buffer;

const MOST_OPEN_FILES: usize = 256;
const LOAD_TOGETHER_BYTES: usize = 256 << 10;

pub struct Disk {
    folder: PathBuf,
    open: Mutex<Map<FileId, Arc<File>>>,
}

impl Disk {
    pub fn wiped(folder: &Path) -> io::Result<Self> {
        if folder.try_exists()? {
            fs::remove_dir_all(folder)?;
        }
        fs::create_dir_all(folder)?;
        Ok(Self { folder: folder.to_owned(), open: Mutex::default() })
    }

    pub fn perform(&self, chore: Chore) -> io::Result<Vec<Option<Bytes>>> {
        match chore {
            Chore::Spill { file, data } => {
                fs::write(self.path(file), data).inspect_err(|_| self.delete(file))?;
                Ok(Vec::new())
            }
            Chore::Load(extents) => Ok(runs(&extents).flat_map(|run| self.load_together(run)).collect()),
            Chore::Pack(extents) => Ok(vec![Some(self.pack(&extents)?)]),
        }
    }

    /// Small pieces share a buffer from the pool. Each thread's own heap would stay as large as it had ever been.
    fn load_together(&self, extents: &[Extent]) -> Vec<Option<Bytes>> {
        match self.pack(extents) {
            Ok(mut packed) => extents.iter().map(|extent| Some(packed.split_to(length(extent)))).collect(),
            Err(_) => extents.iter().map(|extent| self.load(extent.clone())).collect(),
        }
    }

    fn load(&self, extent: Extent) -> Option<Bytes> {
        match extent {
            Extent::Memory(bytes) => Some(bytes),
            Extent::Disk { file, .. } => {
                self.pack(&[extent]).inspect_err(|error| tracing::warn!(?file, %error, "cannot read a spill file")).ok()
            }
        }
    }

    fn pack(&self, extents: &[Extent]) -> io::Result<Bytes> {
        let total = extents.iter().map(length).sum();
        let has_large = extents.iter().any(|extent| length(extent) >= SHARE_FROM_BYTES);
        let mut buffer = if has_large { Buffer::shared(total)? } else { Buffer::private(total)? };
        buffer.prepare(0..total);
        let mut rest = &mut buffer[..];
        for extent in extents {
            let place = rest.split_off_mut(..length(extent)).expect("the buffer is as long as the extents");
            match extent {
                Extent::Memory(bytes) => place.copy_from_slice(bytes),
                Extent::Disk { file, range } => self.open(*file)?.read_exact_at(place, range.start)?,
            }
        }
        Ok(buffer.freeze())
    }

    fn open(&self, file: FileId) -> io::Result<Arc<File>> {
        if let Some(open) = self.open_files().get(&file) {
            return Ok(open.clone());
        }
        let opened = Arc::new(File::open(self.path(file))?);
        self.keep_open(file, opened.clone());
        // If it was deleted meanwhile, nothing else would close it, and its blocks would stay taken.
        if opened.metadata()?.nlink() == 0 {
            self.open_files().remove(&file);
        }
        Ok(opened)
    }

    fn keep_open(&self, file: FileId, opened: Arc<File>) {
        let mut open = self.open_files();
        if open.len() >= MOST_OPEN_FILES {
            // Any one will do. A shuffle reads its files in cycles, and for those, evicting by age is the worst choice.
            open.extract_if(|_, _| true).next();
        }
        open.insert(file, opened);
    }

    /// In this order, so that either we find it open, or whoever opens it finds it deleted.
    pub fn delete(&self, file: FileId) {
        // What cannot be removed now goes with the folder.
        let _ = fs::remove_file(self.path(file));
        let _closed_with_the_rest_unlocked = self.open_files().remove(&file);
    }

    fn open_files(&self) -> MutexGuard<'_, Map<FileId, Arc<File>>> {
        self.open.lock().expect("a panic ends the process")
    }

    fn path(&self, file: FileId) -> PathBuf {
        self.folder.join(file.0.to_string())
    }
}

/// Neighbours that together are not too large to keep for the sake of any one of them.
fn runs(extents: &[Extent]) -> impl Iterator<Item = &[Extent]> {
    let mut before_last = 0;
    extents.chunk_by(move |last, next| {
        let so_far = before_last + length(last);
        let joins = so_far + length(next) <= LOAD_TOGETHER_BYTES;
        before_last = if joins { so_far } else { 0 };
        joins
    })
}

fn length(extent: &Extent) -> usize {
    match extent {
        Extent::Memory(bytes) => bytes.len(),
        Extent::Disk { range, .. } => (range.end - range.start) as usize,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    #[test]
    fn what_was_spilled_is_read_back_until_it_is_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(folder.path()).unwrap();
        let file = FileId(7);
        let on_disk = |range| Extent::Disk { file, range };
        disk.perform(Chore::Spill { file, data: "warp and weft".into() }).unwrap();

        let packed = disk.perform(Chore::Pack(vec![on_disk(9..13), Extent::Memory("+".into()), on_disk(0..4)]));
        assert_eq!(packed.unwrap(), [Some("weft+warp".into())]);
        let loaded = disk.perform(Chore::Load(vec![on_disk(5..8), on_disk(9..14)]));
        assert_eq!(loaded.unwrap(), [Some("and".into()), None]);

        disk.delete(file);
        assert!(disk.perform(Chore::Pack(vec![on_disk(0..4)])).is_err());
    }

    #[test]
    fn a_file_that_is_deleted_as_it_is_read_does_not_stay_open() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::wiped(folder.path()).unwrap();
        let together = Barrier::new(2);
        for file in (0..2000).map(FileId) {
            disk.perform(Chore::Spill { file, data: "weft".into() }).unwrap();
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
        Disk::wiped(folder.path()).unwrap().perform(Chore::Spill { file, data: "old".into() }).unwrap();
        assert_eq!(Disk::wiped(folder.path()).unwrap().load(Extent::Disk { file, range: 0..3 }), None);
    }
}
