//! Decides whether a spill file may be written, and to which disk.
//! The files stay within the node's limit, if it has one, and leave a reserve
//! of their disk free, since users' own files and the job history are often on the same disk.

use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Instant;

use treadle_core::node::{FileId, IoError};
use treadle_core::protocol::room::DiskSize;
use treadle_core::{Map, Set};
use treadle_net::memory_limits;

use crate::timing::{MEASURE_SPILL_DISK_EVERY, SPILL_DISK_ANSWERS_WITHIN};

/// The reserve is this fraction of the disk, up to a size. A large disk that others have nearly filled is still usable.
const RESERVE_ONE_IN: u64 = 10;
const LARGEST_RESERVE_BYTES: u64 = 2 << 30;
/// Nor is it more than this fraction of the most room that the node has seen, so a disk that was nearly full still takes spills.
const ROOM_RESERVED_ONE_IN: u64 = 4;
/// By default Kubernetes evicts a pod once less than 15% of its disk is free, or 10% if images have a disk of their own.
const RESERVE_IN_A_POD_PERCENT: u64 = 16;

pub struct SpillQuota {
    limit: Option<u64>,
    disks: Vec<SpillDisk>,
    usage: Mutex<Usage>,
}

struct SpillDisk {
    folder: PathBuf,
    /// The device that had the folder when the node started.
    device: Option<u64>,
    most_free_bytes: AtomicU64,
    is_in_memory: bool,
    is_in_pod: bool,
    /// What is being written, which the file system may still count as free.
    unwritten: AtomicU64,
    reads: AtomicU8,
    /// The answer to a question about the disk's size that is overdue. No other question is asked until it has come.
    overdue: Mutex<Option<Receiver<Option<Space>>>>,
}

struct Space {
    device: u64,
    size: u64,
    free: u64,
}

/// How the latest probe of a disk has gone, from best to worst.
#[derive(Clone, Copy)]
pub enum Reads {
    Work,
    /// They have failed, but too briefly for the disk to count as dead.
    Falter,
    Fail,
    Hang,
}

#[derive(Default)]
struct Usage {
    /// The disk and the size of each file.
    files: Map<FileId, (usize, u64)>,
    being_written: Set<FileId>,
    total: u64,
    turn: usize,
    measured_at: Option<Instant>,
}

impl SpillQuota {
    pub fn new(folders: &[PathBuf], limit: Option<u64>) -> Self {
        let disk = |folder: &PathBuf| SpillDisk {
            folder: folder.clone(),
            device: space_of(folder).map(|space| space.device),
            most_free_bytes: space_of(folder).map_or(0, |space| space.free).into(),
            is_in_memory: memory_limits::is_in_memory(folder),
            is_in_pod: std::env::var_os("KUBERNETES_SERVICE_HOST").is_some(),
            unwritten: 0.into(),
            reads: (Reads::Work as u8).into(),
            overdue: Mutex::default(),
        };
        Self { limit, disks: folders.iter().map(disk).collect(), usage: Mutex::default() }
    }

    /// Gives a file of this size a disk that has room for it, and calls `write`. If that fails it tries the other disks. They
    /// take turns, but one that has more left to write comes later, so a slow disk gets fewer files. One that fails its reads
    /// gets none, unless they all do.
    pub fn spend<T>(&self, (file, bytes): (FileId, u64), write: impl Fn() -> Result<T, IoError>) -> Result<T, IoError> {
        let mut order = Vec::from_iter(self.disks.iter().enumerate());
        order.rotate_left(self.next_turn());
        order.sort_by_cached_key(|(_, disk)| {
            (disk.reads.load(Ordering::Relaxed), disk.unwritten.load(Ordering::Relaxed))
        });
        if order.iter().any(|(_, disk)| disk.is_readable()) {
            order.retain(|(_, disk)| disk.is_readable());
        }
        let mut errors = Vec::new();
        for (nth, disk) in order {
            let (total, unwritten) =
                (self.charge(file, nth, bytes), disk.unwritten.fetch_add(bytes, Ordering::Relaxed));
            // A disk that gives no size is left to refuse the write itself, and so to say what is wrong with it.
            let result = self.space_on(disk).and_then(|space| {
                let fits = self.limit.is_none_or(|it| total <= it)
                    && space.is_none_or(|it| unwritten + bytes <= disk.room(&it));
                if !fits {
                    return Err(IoError::Full);
                }
                disk.restore_folder();
                write()
            });
            disk.unwritten.fetch_sub(bytes, Ordering::Relaxed);
            match result {
                Ok(written) => {
                    self.usage().being_written.remove(&file);
                    return Ok(written);
                }
                Err(error) => errors.push(error),
            }
            self.release(file);
        }
        Err(if errors.contains(&IoError::Full) {
            IoError::Full
        } else {
            errors.first().copied().unwrap_or(IoError::Transient)
        })
    }

    /// Returns what all the files together may take. Unless `has_written`, it does so only if it has not lately.
    pub fn measure(&self, has_written: bool) -> Option<u64> {
        let mut usage = self.usage();
        if !has_written && (usage.files.is_empty() || usage.measured_at?.elapsed() < MEASURE_SPILL_DISK_EVERY) {
            return None;
        }
        usage.measured_at = Some(Instant::now());
        let unwritten: u64 = self.disks.iter().map(|disk| disk.unwritten.load(Ordering::Relaxed)).sum();
        // On average, the file system has counted half of a file that is being written.
        let written = usage.total.saturating_sub(unwritten / 2);
        drop(usage);
        // Several folders may be on one file system.
        let room_of = |disk: &SpillDisk| self.space_on(disk).ok()?.map(|space| (space.device, disk.room(&space)));
        let room = Map::from_iter(self.disks.iter().filter_map(room_of)).into_values().reduce(u64::saturating_add);
        room.map(|room| written + room).into_iter().chain(self.limit).min()
    }

    pub fn survey(&self) -> Option<DiskSize> {
        let bytes = self.measure(true)?;
        Some(DiskSize { bytes, device: self.disks[0].device.filter(|_| self.limit != Some(bytes)) })
    }

    /// A mount whose server has gone does not even give its size. One of several is therefore asked on another thread, so that
    /// it holds up no read or write of the others.
    fn space_on(&self, disk: &SpillDisk) -> Result<Option<Space>, IoError> {
        if self.disks.len() == 1 {
            return Ok(space_of(&disk.folder));
        }
        let overdue = || disk.overdue.lock().expect("a panic ends the process");
        if overdue().as_ref().is_some_and(|answer| matches!(answer.try_recv(), Err(TryRecvError::Empty))) {
            return Err(IoError::Transient);
        }
        let ((sender, answer), folder) = (channel(), disk.folder.clone());
        thread::Builder::new().spawn(move || sender.send(space_of(&folder))).map_err(|_| IoError::Transient)?;
        answer.recv_timeout(SPILL_DISK_ANSWERS_WITHIN).map_err(|_| {
            *overdue() = Some(answer);
            IoError::Transient
        })
    }

    fn next_turn(&self) -> usize {
        let mut usage = self.usage();
        usage.turn = (usage.turn + 1) % self.disks.len();
        usage.turn
    }

    /// Returns what all the files take, with this one.
    fn charge(&self, file: FileId, disk: usize, bytes: u64) -> u64 {
        let mut usage = self.usage();
        usage.files.insert(file, (disk, bytes));
        usage.being_written.insert(file);
        usage.total += bytes;
        usage.total
    }

    pub fn folder_of(&self, file: FileId) -> &Path {
        &self.disk_of(file).folder
    }

    pub fn is_on_hung_disk(&self, file: FileId) -> bool {
        self.disks.len() > 1 && self.disk_of(file).reads.load(Ordering::Relaxed) == Reads::Hang as u8
    }

    fn disk_of(&self, file: FileId) -> &SpillDisk {
        &self.disks[self.position_of(file)]
    }

    /// Returns the position of the folder that has this file.
    pub fn position_of(&self, file: FileId) -> usize {
        self.usage().files.get(&file).map_or(0, |&(disk, _)| disk)
    }

    /// Lists the complete files in the folder at this position.
    pub fn written_in(&self, folder: usize) -> Vec<FileId> {
        let Usage { files, being_written, .. } = &*self.usage();
        let in_folder = files.iter().filter(|(_, (disk, _))| *disk == folder).map(|(&file, _)| file);
        in_folder.filter(|file| !being_written.contains(file)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.usage().files.is_empty()
    }

    pub fn set_reads(&self, folder: usize, reads: Reads) {
        self.disks[folder].reads.store(reads as u8, Ordering::Relaxed);
    }

    pub fn shrink(&self, file: FileId, to_bytes: u64) {
        let Usage { files, total, .. } = &mut *self.usage();
        if let Some((_, bytes)) = files.get_mut(&file).filter(|(_, bytes)| *bytes > to_bytes) {
            *total -= std::mem::replace(bytes, to_bytes) - to_bytes;
        }
    }

    pub fn release(&self, file: FileId) {
        let mut usage = self.usage();
        usage.being_written.remove(&file);
        usage.total -= usage.files.remove(&file).map_or(0, |(_, bytes)| bytes);
    }

    fn usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("a panic ends the process")
    }
}

impl SpillDisk {
    fn is_readable(&self) -> bool {
        self.reads.load(Ordering::Relaxed) <= Reads::Falter as u8
    }

    /// A cleaner of old files may have removed the folder. What lies under an unmounted disk is not the node's to use.
    fn restore_folder(&self) {
        if self.folder.parent().and_then(|it| it.metadata().ok()).is_some_and(|it| Some(it.dev()) == self.device) {
            // If the folder is still missing, the write says so.
            let _ = DirBuilder::new().mode(0o700).create(&self.folder);
        }
    }

    /// Returns what is free beyond the reserve.
    fn room(&self, &Space { size, free, .. }: &Space) -> u64 {
        let most_free = self.most_free_bytes.fetch_max(free, Ordering::Relaxed).max(free);
        let reserve = (size / RESERVE_ONE_IN).min(LARGEST_RESERVE_BYTES).min(most_free / ROOM_RESERVED_ONE_IN);
        if self.is_in_memory {
            free.saturating_sub(reserve).min(memory_limits::room_for_files_in_memory())
        } else {
            free.saturating_sub(if self.is_in_pod { size / 100 * RESERVE_IN_A_POD_PERCENT } else { reserve })
        }
    }
}

fn space_of(folder: &Path) -> Option<Space> {
    let (disk, device) = (rustix::fs::statvfs(folder).ok()?, folder.metadata().ok()?.dev());
    if disk.f_blocks == 0 {
        // A ramfs, or a tmpfs with no size, is bounded only by the memory.
        return memory_limits::is_in_memory(folder).then_some(Space { device, size: u64::MAX, free: u64::MAX });
    }
    Some(Space { device, size: disk.f_blocks * disk.f_frsize, free: disk.f_bavail * disk.f_frsize })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disks_take_turns_and_one_that_fails_or_is_still_writing_is_passed_over() {
        let folders = ["a", "b"].map(PathBuf::from);
        let quota = SpillQuota::new(&folders, None);
        let spend = |file, failing: &str| {
            let folder = || Some(quota.folder_of(FileId(file)).to_str().unwrap()).filter(|&it| it != failing);
            quota.spend((FileId(file), 1), || folder().ok_or(IoError::Transient)).unwrap()
        };
        assert_eq!([spend(1, ""), spend(2, ""), spend(3, "b"), spend(4, "b")], ["b", "a", "a", "a"]);
        assert_eq!(quota.spend((FileId(5), 1), || Ok([spend(6, ""), spend(7, "")])), Ok(["a", "a"]));
        assert_eq!(quota.usage().total, 7);
    }

    #[test]
    fn a_disk_that_fails_its_reads_gets_no_file_although_the_other_is_full() {
        let quota = SpillQuota::new(&["full", "bad"].map(PathBuf::from), None);
        let write = || if quota.position_of(FileId(1)) == 0 { Err(IoError::Full) } else { Ok(()) };
        quota.set_reads(1, Reads::Fail);
        assert_eq!(quota.spend((FileId(1), 1), write), Err(IoError::Full));
        for reads in [Reads::Falter, Reads::Work] {
            quota.set_reads(1, reads);
            assert_eq!(quota.spend((FileId(1), 1), write), Ok(()));
            quota.release(FileId(1));
        }
    }

    #[test]
    fn files_beyond_the_limit_are_refused_until_others_are_released() {
        let folder = tempfile::tempdir().unwrap();
        let quota = SpillQuota::new(&[folder.path().into()], Some(10));
        let spend = |file, bytes| quota.spend((FileId(file), bytes), || Ok(()));
        assert_eq!([spend(1, 6), spend(2, 4), spend(3, 1)], [Ok(()), Ok(()), Err(IoError::Full)]);
        [1, 3].into_iter().for_each(|file| quota.release(FileId(file)));
        assert_eq!(spend(4, 6), Ok(()));
    }
}
