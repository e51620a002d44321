//! Tells the core what the spill files may take, even while nothing is spilled. Other programs fill and free the same disks.

use std::sync::Weak;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use treadle_core::node::Event;
use treadle_core::protocol::room::DiskSize;
use treadle_core::protocol::timing::SURVEY_DISK_EVERY;

use super::disk::Disk;
use super::inbox::Inbox;

/// A smaller change is not worth waking the core for.
const NEWS_ONE_IN: u64 = 64;

pub async fn survey(disk: Weak<Disk>, inbox: Inbox) -> Option<()> {
    let mut told: Option<DiskSize> = None;
    loop {
        let surveyed = disk.upgrade()?;
        let size = spawn_blocking(move || surveyed.files.quota.survey()).await.ok()?;
        let is_news = |new: &DiskSize| {
            told.is_none_or(|old| old.device != new.device || old.bytes.abs_diff(new.bytes) > old.bytes / NEWS_ONE_IN)
        };
        if let Some(size) = size.filter(is_news) {
            told = Some(size);
            inbox.send(Event::DiskSurveyed(size)).await;
        }
        sleep(SURVEY_DISK_EVERY).await;
    }
}
