//! Finds the files of a dead disk, on a node that has several disks.
//!
//! The store judges its disks as one, which works for as long as any read succeeds. Left to that, it would find a dead disk's
//! replicas only by scrubbing them, and they would have one copy until then.

use std::sync::Weak;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use treadle_core::Set;
use treadle_core::node::{Event, FileId};
use treadle_core::protocol::timing::{DISK_PROBE_EVERY, REPLACE_UNREADABLE_AFTER};

use super::direct_io;
use super::disk::Disk;
use super::inbox::Inbox;

/// Probes the disk of the folder at this position. A probe that hangs holds up only the next probe of that disk.
pub async fn watch(disk: Weak<Disk>, folder: usize, inbox: Inbox) {
    for turn in 0.. {
        let Some(disk) = disk.upgrade() else { return };
        let Ok(failing) = spawn_blocking(move || failing_files(&disk, folder, turn)).await else { return };
        if failing.is_empty() {
            sleep(DISK_PROBE_EVERY).await;
        } else {
            inbox.send(Event::FilesFailing(failing)).await;
            sleep(REPLACE_UNREADABLE_AFTER).await;
        }
    }
}

/// Tries one file, and all of them if that one fails. Returns the store's names for those that fail.
fn failing_files(Disk { files, runs, .. }: &Disk, folder: usize, turn: usize) -> Set<FileId> {
    let fails = |&file: &FileId| {
        // A hole is read without the disk.
        let run = runs.names_of(file).last().and_then(|&name| runs.get(name));
        let at = run.and_then(|run| run.layout.first_offset()).unwrap_or(0);
        files.read(file, |open| direct_io::read(open, at..at + 1)).is_err()
    };
    let written = files.quota.written_in(folder);
    let has_failed = !written.is_empty() && fails(&written[turn % written.len()]);
    files.quota.set_fails_reads(folder, has_failed);
    if !has_failed {
        return Set::default();
    }
    written.into_iter().filter(fails).flat_map(|file| runs.names_of(file)).collect()
}
