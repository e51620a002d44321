//! Runs the store's I/O jobs on threads that may block, and reports their progress and results to the core loop.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::node::{Event, FileId, IoJob, IoJobId};
use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;

use super::disk::Disk;
use super::inbox::Inbox;
use super::{Error, disk_survey, disk_watch};
use crate::timing::EXPIRE_BANDS_EVERY;

const MOST_DELETES_AT_ONCE: usize = 16;

pub struct IoPool {
    disk: Arc<Disk>,
    /// Each disk has permits of its own, or deletes that hang on one disk would hold up those of all.
    deleting: Arc<[Semaphore]>,
    inbox: Inbox,
}

impl IoPool {
    pub fn new(folders: &[PathBuf], limit: Option<u64>, inbox: Inbox) -> Result<Self, Error> {
        let disk = Arc::new(Disk::wiped(folders, limit)?);
        let expiring = Arc::downgrade(&disk);
        tokio::spawn(async move {
            while expiring.upgrade().inspect(|disk| disk.bands.expire(Instant::now())).is_some() {
                sleep(EXPIRE_BANDS_EVERY).await;
            }
        });
        tokio::spawn(disk_survey::survey(Arc::downgrade(&disk), inbox.clone()));
        for folder in 0..folders.len() {
            tokio::spawn(disk_watch::watch(Arc::downgrade(&disk), folder, inbox.clone()));
        }
        Ok(Self { disk, deleting: folders.iter().map(|_| Semaphore::new(MOST_DELETES_AT_ONCE)).collect(), inbox })
    }

    pub fn limit_read_ahead(&self, unused_store_bytes: u64) {
        self.disk.bands.set_room(unused_store_bytes);
    }

    /// Returns how much memory the lowest limit would free.
    pub fn read_ahead_bytes(&self) -> u64 {
        self.disk.bands.droppable_bytes()
    }

    /// Starts the job at once. The core limits how many jobs run, and it would mistake a wait for a thread for a
    /// stalled disk.
    pub fn start(&self, id: IoJobId, job: IoJob, unused_store_bytes: u64) {
        self.limit_read_ahead(unused_store_bytes);
        let (disk, inbox, has_moved) = (self.disk.clone(), self.inbox.clone(), Arc::new(AtomicBool::new(false)));
        let progress = has_moved.clone();
        let mut work = spawn_blocking(move || {
            // Other jobs may not touch the disk, and so must not hang with it.
            let (is_write, is_load) = (job.is_write(), matches!(job, IoJob::Load(..)));
            let results = disk.perform(job, &|| progress.store(true, Ordering::Relaxed));
            (results, (is_write || is_load).then(|| disk.files.quota.measure(is_write)).flatten())
        });
        tokio::spawn(async move {
            loop {
                match timeout(HEARTBEAT_INTERVAL, &mut work).await {
                    Ok(Ok((results, disk_bytes))) => {
                        if let Some(bytes) = disk_bytes {
                            inbox.send(Event::DiskMeasured(bytes)).await;
                        }
                        return inbox.send(Event::IoDone { id, results }).await;
                    }
                    Ok(Err(_shutting_down)) => return,
                    Err(_) if has_moved.swap(false, Ordering::Relaxed) => inbox.send(Event::IoProgress(id)).await,
                    Err(_) => {}
                }
            }
        });
    }

    pub fn delete(&self, file: FileId) {
        let (disk, deleting) = (self.disk.clone(), self.deleting.clone());
        tokio::spawn(async move {
            let written_as = disk.runs.get(file).map_or(file, |run| run.file);
            let _thread = deleting[disk.files.quota.position_of(written_as)].acquire().await;
            let _ = spawn_blocking(move || disk.delete(file)).await;
        });
    }
}
