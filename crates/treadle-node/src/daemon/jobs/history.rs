//! This node's part of the job history, and how far it has got in saving and copying that.
//!
//! The whole history is in memory and no caller waits for the disk for more than a second, so a stalled or full disk costs
//! only this node's saved copy.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use treadle_core::job_history::{JobState, Milestone, Recorder, Stamp};
use treadle_core::node::JobRecordCopies;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::job::{JobOrigin, JobStats};
use treadle_core::protocol::progress::exception_line;
use treadle_core::protocol::timing::LONGEST_WAIT_FOR_HISTORY_DISK;

use super::messages::Gap;

#[derive(Debug)]
pub struct History {
    /// Receivers are woken when the table of records changes.
    pub(super) recorder: watch::Sender<Recorder>,
    /// The generation of the table that the disk has. It is `None` until the disk's own records have been read, and
    /// `u64::MAX` while there is no disk that is worth waiting for.
    pub(super) saved: watch::Sender<Option<u64>>,
    /// Ends the pause between two writes.
    pub(super) save_is_awaited: Notify,
    pub(super) has_read_disk: AtomicBool,
    pub(super) has_damaged_file: AtomicBool,
    /// Which replicas have the table, for the core loop.
    pub(super) copies: watch::Sender<JobRecordCopies>,
    /// Wakes the task that chooses the replicas.
    pub(super) review: Notify,
    /// Makes that task offer every record again.
    pub(super) must_confirm: AtomicBool,
}

impl History {
    pub(super) fn new(node: NodeId, has_disk: bool) -> Self {
        let mut recorder = Recorder::new(node);
        recorder.advance_clock(treadle_net::now());
        recorder.set_clock(Stamp(now_ms() * 1000));
        Self {
            recorder: watch::Sender::new(recorder),
            saved: watch::Sender::new((!has_disk).then_some(u64::MAX)),
            save_is_awaited: Notify::new(),
            has_read_disk: (!has_disk).into(),
            has_damaged_file: false.into(),
            copies: watch::Sender::new(JobRecordCopies { is_reading_disk: has_disk, ..Default::default() }),
            review: Notify::new(),
            must_confirm: false.into(),
        }
    }

    pub(super) fn gap(&self) -> Option<Gap> {
        let unread = (!self.has_read_disk.load(Ordering::Acquire)).then_some(Gap::UnreadDisk);
        unread.or(self.has_damaged_file.load(Ordering::Acquire).then_some(Gap::DamagedFile))
    }

    pub fn copies(&self) -> watch::Receiver<JobRecordCopies> {
        let mut copies = self.copies.subscribe();
        copies.mark_changed();
        copies
    }

    /// Has the replicas chosen again without delay, because the membership may have changed.
    pub fn review_replicas(&self) {
        self.review.notify_one();
    }

    /// Has each replica say again that it has this node's records.
    pub fn confirm_copies(&self) {
        self.must_confirm.store(true, Ordering::Release);
        self.review_replicas();
    }

    /// Notes that the disk has answered, with its records or with an error. Its records must be in the table by now.
    pub(super) fn on_disk_answered(&self) {
        self.copies.send_if_modified(|copies| std::mem::take(&mut copies.is_reading_disk));
    }

    pub(super) fn on_saved_to_lasting_disk(&self, generation: u64) {
        let recorder = self.recorder.borrow();
        if recorder.table().generation() == generation {
            self.copies.send_modify(|copies| copies.is_on_lasting_disk = true);
        }
    }

    /// Waits until the records on the disk have been read, or until the disk has proved too slow.
    pub(super) async fn await_loaded(&self) {
        let _ = timeout(LONGEST_WAIT_FOR_HISTORY_DISK, self.saved.subscribe().wait_for(Option::is_some)).await;
    }

    /// Adds what the history says of the origin of each silent job that has run nothing here.
    pub fn name_silent_jobs(&self, mut job_stats: Vec<JobStats>) -> Vec<JobStats> {
        let recorder = self.recorder.borrow();
        for stats in job_stats.iter_mut().filter(|stats| stats.driver_is_silent && stats.origin.is_none()) {
            stats.origin = recorder.table().get(stats.job).map(|record| record.origin.clone());
        }
        job_stats
    }

    /// Lists the commands that are running on this node.
    pub fn running_commands(&self) -> Vec<(JobId, JobOrigin)> {
        let recorder = self.recorder.borrow();
        recorder.active().filter(|record| record.command.is_some()).map(|it| (it.id, it.origin.clone())).collect()
    }

    /// Pairs the id of each such command that has retries with the id of its job.
    pub fn running_lives(&self) -> Vec<(JobId, JobId)> {
        self.recorder.borrow().active().filter_map(|record| Some((record.id, record.life?.job))).collect()
    }

    /// Changes the recorder, wakes the tasks that follow its table, and logs what has happened to jobs.
    pub fn update(&self, change: impl FnOnce(&mut Recorder)) {
        let mut milestones = Vec::new();
        self.recorder.send_if_modified(|recorder| {
            let generation = recorder.table().generation();
            recorder.advance_clock(treadle_net::now());
            change(recorder);
            milestones = recorder.take_milestones();
            let has_changed = recorder.table().generation() != generation;
            if has_changed {
                self.copies
                    .send_modify(|it| (it.changed_at, it.is_on_lasting_disk) = (Some(treadle_net::now()), false));
            }
            has_changed
        });
        milestones.into_iter().for_each(log);
    }

    pub(super) fn read_clock(&self) -> Stamp {
        let mut reading = Stamp::default();
        self.update(|recorder| reading = recorder.read_clock());
        reading
    }

    /// Has the saved copy looked at although no record has changed, because its file may have been deleted or overwritten.
    pub(super) fn save_again(&self) {
        self.saved
            .send_modify(|saved| *saved = saved.map(|generation| if generation == u64::MAX { generation } else { 0 }));
        self.recorder.send_modify(|_| {});
    }

    /// Waits until the disk has the table as it is now, or until the disk has proved too slow.
    pub(super) async fn await_saved(&self) {
        self.save_is_awaited.notify_one();
        let generation = Some(self.recorder.borrow().table().generation());
        let _ =
            timeout(LONGEST_WAIT_FOR_HISTORY_DISK, self.saved.subscribe().wait_for(|saved| *saved >= generation)).await;
    }
}

pub fn log(milestone: Milestone) {
    match milestone {
        Milestone::TaskFailed(job, group) => {
            tracing::warn!(%job, function = &*group.function, error = exception_line(&group.message), "a task failed");
        }
        // The end of a submitted job is logged once, when its command ends.
        Milestone::StateChanged(record) if record.origin.submission.is_some() => {}
        Milestone::StateChanged(record) => {
            let (job, name, exit_status) = (record.id, &record.origin.name, record.ending.exit_status);
            let error = record.ending.error.as_deref().map(exception_line);
            match record.state {
                JobState::Running => tracing::info!(%job, name, "job is running again"),
                JobState::Succeeded => tracing::info!(%job, name, "job succeeded"),
                state => tracing::warn!(%job, name, exit_status, error, "job {}", state.name()),
            }
        }
    }
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
