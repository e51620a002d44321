//! Finds the files of a disk that is dead, hung or gone.
//!
//! The store judges its disks as one, which works for as long as any read gets an answer, even that a file is missing. Left to
//! that, it would find such a disk's replicas only by scrubbing them, and they would have one copy until then.

use std::sync::Weak;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::Set;
use treadle_core::node::{Event, FileId};
use treadle_core::protocol::timing::{DISK_PROBE_EVERY, DISK_UNUSABLE_AFTER, REPLACE_UNREADABLE_AFTER};

use super::direct_io;
use super::disk::Disk;
use super::inbox::Inbox;
use super::spill_quota::Reads;

/// Probes the disk of the folder at this position. A probe that hangs holds up only the next probe of that disk.
pub async fn watch(disk: Weak<Disk>, folder: usize, inbox: Inbox) -> Option<()> {
    let mut next_search_at = Instant::now();
    let mut failing_since = None;
    for turn in 0.. {
        // Needless probes would keep the pool's idle threads from ending.
        while disk.upgrade()?.files.quota.is_empty() {
            disk.upgrade()?.files.quota.set_reads(folder, Reads::Work);
            failing_since = None;
            sleep(DISK_PROBE_EVERY).await;
        }
        let probed = disk.upgrade()?;
        let began_at = Instant::now();
        let mut probe = spawn_blocking(move || has_failed(&probed, folder, turn));
        let has_failed = loop {
            if let Ok(has_failed) = timeout(DISK_UNUSABLE_AFTER, &mut probe).await {
                break has_failed.ok()?;
            }
            let hung = give_up_on_reads(&*disk.upgrade()?, folder);
            inbox.send(Event::FilesFailing(hung)).await;
        };
        let probed = disk.upgrade()?;
        failing_since = has_failed.then(|| failing_since.unwrap_or(began_at));
        let reads = match failing_since {
            None => Reads::Work,
            Some(since) if Instant::now() < since + DISK_UNUSABLE_AFTER => Reads::Falter,
            Some(_) => Reads::Fail,
        };
        probed.files.quota.set_reads(folder, reads);
        let mut failing = Set::default();
        // Only the search of all the files is put off. The probes go on, since the disk gets no files until one succeeds.
        if has_failed && Instant::now() >= next_search_at {
            failing = spawn_blocking(move || failing_files(&probed, folder)).await.ok()?;
        } else {
            drop(probed);
        }
        if !failing.is_empty() {
            inbox.send(Event::FilesFailing(failing)).await;
            next_search_at = Instant::now() + REPLACE_UNREADABLE_AFTER;
        }
        sleep(DISK_PROBE_EVERY).await;
    }
    None
}

/// Has every read of a hung disk fail at once, or the store would wait out each of its replicas in turn. Returns the store's
/// names for the disk's files. A node's only disk is left to the store, which sees that it hangs.
fn give_up_on_reads(Disk { files, runs, .. }: &Disk, folder: usize) -> Set<FileId> {
    files.quota.set_reads(folder, Reads::Hang);
    let hung = files.quota.written_in(folder).into_iter().filter(|&file| files.quota.is_on_hung_disk(file));
    hung.flat_map(|file| runs.names_of(file)).collect()
}

/// A file that is open can still be read when its folder has gone, so it is looked for as well.
fn has_failed(disk: &Disk, folder: usize, turn: usize) -> bool {
    let written = disk.files.quota.written_in(folder);
    let probed = turn.checked_rem(written.len()).map(|nth| written[nth]);
    // The store may have deleted the file meanwhile.
    probed.is_some_and(|file| {
        (!disk.files.path(file).exists() || fails(disk, file)) && disk.files.quota.written_in(folder).contains(&file)
    })
}

/// Returns the store's names for the files that fail.
fn failing_files(disk: &Disk, folder: usize) -> Set<FileId> {
    let failing = disk.files.quota.written_in(folder).into_iter().filter(|&file| fails(disk, file));
    failing.flat_map(|file| disk.runs.names_of(file)).collect()
}

fn fails(Disk { files, runs, .. }: &Disk, file: FileId) -> bool {
    // A hole is read without the disk.
    let run = runs.names_of(file).last().and_then(|&name| runs.get(name));
    let at = run.and_then(|run| run.layout.first_offset()).unwrap_or(0);
    files.read(file, |open| direct_io::read(open, at..at + 1)).is_err()
}
