//! Runs the store's I/O jobs on threads that may block, and reports their progress and results to the core loop.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use treadle_core::node::{Event, FileId, IoJob, IoJobId};
use treadle_core::protocol::timing::HEARTBEAT_INTERVAL;

use super::Error;
use super::disk::Disk;
use super::inbox::Inbox;

const MOST_DELETES_AT_ONCE: usize = 16;
const EXPIRE_BANDS_EVERY: Duration = Duration::from_secs(1);

pub struct IoPool {
    disk: Arc<Disk>,
    deleting: Arc<Semaphore>,
    inbox: Inbox,
}

impl IoPool {
    pub fn new(folder: &Path, limit: Option<u64>, inbox: Inbox) -> Result<Self, Error> {
        let disk = Disk::wiped(folder, limit).map_err(|cause| Error::File { path: folder.to_owned(), cause })?;
        let disk = Arc::new(disk);
        let expiring = Arc::downgrade(&disk);
        tokio::spawn(async move {
            while expiring.upgrade().inspect(|disk| disk.bands.expire(Instant::now())).is_some() {
                sleep(EXPIRE_BANDS_EVERY).await;
            }
        });
        Ok(Self { disk, deleting: Arc::new(Semaphore::new(MOST_DELETES_AT_ONCE)), inbox })
    }

    /// Starts the job at once. The core limits how many jobs run, and it would mistake a wait for a thread for a
    /// stalled disk.
    pub fn start(&self, id: IoJobId, job: IoJob, unused_store_bytes: u64) {
        self.disk.bands.set_room(unused_store_bytes);
        let (disk, inbox, has_moved) = (self.disk.clone(), self.inbox.clone(), Arc::new(AtomicBool::new(false)));
        let progress = has_moved.clone();
        let mut work = spawn_blocking(move || disk.perform(job, &|| progress.store(true, Ordering::Relaxed)));
        tokio::spawn(async move {
            loop {
                match timeout(HEARTBEAT_INTERVAL, &mut work).await {
                    Ok(Ok(results)) => return inbox.send(Event::IoDone { id, results }).await,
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
            let _thread = deleting.acquire().await;
            let _ = spawn_blocking(move || disk.delete(file)).await;
        });
    }
}
