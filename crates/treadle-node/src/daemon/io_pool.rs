//! Gives the store's work on bytes and files to threads that may block, and tells the core loop when it is done.

use std::path::Path;
use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use treadle_core::node::{Event, FileId, IoJob, IoJobId};

use super::Error;
use super::disk::Disk;
use super::inbox::Inbox;

const MOST_AT_ONCE: usize = 16;

pub struct IoPool {
    disk: Arc<Disk>,
    threads: Arc<Semaphore>,
    inbox: Inbox,
}

impl IoPool {
    pub fn new(folder: &Path, inbox: Inbox) -> Result<Self, Error> {
        let disk = Disk::wiped(folder).map_err(|cause| Error::File { path: folder.to_owned(), cause })?;
        Ok(Self { disk: Arc::new(disk), threads: Arc::new(Semaphore::new(MOST_AT_ONCE)), inbox })
    }

    pub fn start(&self, id: IoJobId, job: IoJob) {
        self.run(move |disk| Some(Event::IoDone { id, results: disk.perform(job) }));
    }

    pub fn delete(&self, file: FileId) {
        self.run(move |disk| {
            disk.delete(file);
            None
        });
    }

    fn run(&self, work: impl FnOnce(&Disk) -> Option<Event> + Send + 'static) {
        let (disk, threads, inbox) = (self.disk.clone(), self.threads.clone(), self.inbox.clone());
        tokio::spawn(async move {
            let _thread = threads.acquire().await;
            if let Ok(Some(event)) = spawn_blocking(move || work(&disk)).await {
                inbox.send(event).await;
            }
        });
    }
}
