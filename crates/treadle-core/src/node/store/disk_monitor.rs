//! Judges this node's disk by the progress of its I/O jobs. The shell reports each step of a long read or write, so a
//! large one needs no more time than a small one, and a disk that is slow but moving is never called stalled.
//!
//! Reads and writes are judged separately, because a disk can block one kind and not the other. The monitor only
//! answers questions. The `io_scheduler` fails the loads that have stalled, and the `spill_manager` refuses new parts.

use std::time::Duration;

use crate::Map;
use crate::node::event::{IoError, IoJobId};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    DISK_PROBE_EVERY, DISK_SUSPECT_AFTER, DISK_UNUSABLE_AFTER, GIVE_UP_AFTER, RETRY_SPILL_AFTER,
};

#[derive(Debug, Default)]
pub(super) struct DiskMonitor {
    /// The reads that are running, each with the time of its start or its latest progress.
    reads: Map<IoJobId, Time>,
    read_started_at: Time,
    probed_at: Time,
    /// When the disk last returned any bytes. Probes keep this time recent while the disk is healthy.
    read_progress_at: Time,
    /// How long those bytes had been waited for.
    read_took: Duration,
    /// A read has failed with a transient error, and none has made progress since.
    are_reads_failing: bool,
    /// The writes that are running, each with the time of its start or its latest progress.
    writes: Map<IoJobId, Time>,
    /// When a write last made progress, or was started while no other write was running.
    write_progress_at: Time,
    next_write_at: Time,
    /// When a write last found no space, unless a later one has shown otherwise.
    found_full_at: Option<Time>,
}

impl DiskMonitor {
    pub fn read_started(&mut self, now: Time, id: IoJobId) {
        self.reads.insert(id, now);
        self.read_started_at = now;
    }

    pub fn write_started(&mut self, now: Time, id: IoJobId) {
        if self.writes.is_empty() {
            self.write_progress_at = now;
        }
        self.writes.insert(id, now);
    }

    /// Notes that an I/O job has moved some bytes. I/O jobs that do not touch the disk are ignored, here and in
    /// `ended`.
    pub fn progressed(&mut self, now: Time, id: IoJobId) {
        if let Some(progress_at) = self.reads.get_mut(&id) {
            let since = std::mem::replace(progress_at, now);
            self.note_answer(now, now - since);
        } else if let Some(progress_at) = self.writes.get_mut(&id) {
            (*progress_at, self.write_progress_at) = (now, now);
        }
    }

    pub fn ended(&mut self, now: Time, id: IoJobId, error: Option<IoError>) {
        if let Some(since) = self.reads.remove(&id) {
            if error.is_some() { self.are_reads_failing = true } else { self.note_answer(now, now - since) }
        } else if self.writes.remove(&id).is_some() {
            self.write_progress_at = now;
            // A write that was under way when another found no space does not show that there is any left.
            if error.is_some() || self.may_write(now) {
                self.found_full_at = (error == Some(IoError::Full)).then_some(now);
            }
            if error.is_some() {
                self.postpone_writes(now);
            }
        }
    }

    /// Notes that the disk is readable now. Call this also while nothing is on disk, because there is nothing to probe
    /// then.
    pub fn note_readable(&mut self, now: Time) {
        self.note_answer(now, Duration::ZERO);
    }

    fn note_answer(&mut self, now: Time, took: Duration) {
        (self.read_progress_at, self.read_took, self.are_reads_failing) = (now, took, false);
    }

    pub fn reads_running(&self) -> usize {
        self.reads.len()
    }

    /// Lists the reads that have made no progress for too long. Other reads may be going well, for example from the
    /// kernel's page cache.
    pub fn stalled_reads(&self, now: Time) -> impl Iterator<Item = IoJobId> {
        self.reads.iter().filter(move |(_, at)| now - **at >= DISK_SUSPECT_AFTER).map(|(id, _)| *id)
    }

    /// Returns whether a read has stalled and no other read has made progress since, so that starting one more read is
    /// futile.
    pub fn are_reads_stalled(&self, now: Time) -> bool {
        self.stalled_reads(now).any(|id| self.reads[&id] >= self.read_progress_at)
    }

    /// Returns how long ago the disk was last known to be readable, or zero if there is no sign of trouble.
    pub fn unreadable_for(&self, now: Time) -> Duration {
        if self.are_reads_failing || self.are_reads_stalled(now) { now - self.read_progress_at } else { Duration::ZERO }
    }

    /// Reads that fail do not put a probe off, because they may all be of one bad file.
    pub fn is_probe_due(&self, now: Time) -> bool {
        let tried_at = if self.are_reads_failing { self.probed_at } else { self.read_started_at };
        now - tried_at.max(self.read_progress_at) >= DISK_PROBE_EVERY
    }

    /// Returns whether the disk is known to have worked at `time` or later. An answer that stalled first counts for as
    /// long as it took to come, since the next may take as long again.
    pub fn has_been_read_since(&self, time: Time) -> bool {
        let counts_for = if self.read_took >= DISK_SUSPECT_AFTER { self.read_took } else { Duration::ZERO };
        self.read_progress_at + counts_for >= time && !self.are_reads_failing
    }

    /// Returns whether that is not known yet, and reads are running that will show it.
    pub fn may_yet_be_read_since(&self, time: Time) -> bool {
        !self.has_been_read_since(time) && !self.are_reads_failing && !self.reads.is_empty()
    }

    pub fn note_probe(&mut self, now: Time) {
        self.probed_at = now;
    }

    /// Returns false for a moment after a write has failed, so that a full disk is not tried in a loop.
    pub fn may_write(&self, now: Time) -> bool {
        now >= self.next_write_at
    }

    /// The write that has just found no space was too large, and smaller ones may succeed.
    pub fn note_room(&mut self) {
        (self.found_full_at, self.next_write_at) = (None, Time(0));
    }

    pub fn postpone_writes(&mut self, now: Time) {
        self.next_write_at = now + RETRY_SPILL_AFTER;
    }

    /// Returns when a write last found no space, unless a later one has shown otherwise.
    pub fn found_full_at(&self) -> Option<Time> {
        self.found_full_at
    }

    /// Returns whether it is futile to wait for spills to make room in memory.
    pub fn is_unwritable(&self, now: Time) -> bool {
        if self.writes.is_empty() { !self.may_write(now) } else { self.are_writes_stalled(now) }
    }

    /// Writes to one disk may go well while those to another hang, and keep the memory that they were to free.
    pub fn are_writes_stalled(&self, now: Time) -> bool {
        let has_none_moved = now - self.write_progress_at >= DISK_UNUSABLE_AFTER;
        self.writes.values().any(|&progress_at| has_none_moved || now - progress_at >= GIVE_UP_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: IoJobId = IoJobId(1);
    const SECOND: IoJobId = IoJobId(2);

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn a_job_of_any_length_is_healthy_while_it_makes_progress_and_stalled_soon_after_it_stops() {
        let mut disk = DiskMonitor::default();
        disk.read_started(at(0), FIRST);
        disk.write_started(at(0), SECOND);
        for second in 1..=100 {
            assert!(!disk.are_reads_stalled(at(second)) && !disk.is_unwritable(at(second)));
            [FIRST, SECOND].into_iter().for_each(|id| disk.progressed(at(second), id));
        }
        assert_eq!(disk.unreadable_for(at(100) + DISK_SUSPECT_AFTER), DISK_SUSPECT_AFTER);
        assert!(disk.is_unwritable(at(100) + DISK_UNUSABLE_AFTER));
    }

    #[test]
    fn one_hung_read_is_stalled_alone_while_others_go_well() {
        let mut disk = DiskMonitor::default();
        disk.read_started(at(0), FIRST);
        disk.read_started(at(1), SECOND);
        disk.ended(at(1), SECOND, None);
        assert!(disk.stalled_reads(at(10)).eq([FIRST]));
        assert_eq!(disk.unreadable_for(at(10)), Duration::ZERO);
    }

    #[test]
    fn errors_are_not_progress_and_count_from_the_last_good_read() {
        let mut disk = DiskMonitor::default();
        disk.note_readable(at(1));
        for second in 2..=9 {
            disk.read_started(at(second), FIRST);
            disk.ended(at(second), FIRST, Some(IoError::Transient));
        }
        assert_eq!(disk.unreadable_for(at(9)), Duration::from_secs(8));
        assert!(!disk.are_reads_stalled(at(9)), "a disk that answers with errors is still worth trying");
    }

    #[test]
    fn a_disk_stays_full_although_a_write_that_was_under_way_succeeds() {
        let mut disk = DiskMonitor::default();
        [FIRST, SECOND].into_iter().for_each(|id| disk.write_started(at(1), id));
        disk.ended(at(1), FIRST, Some(IoError::Full));
        disk.ended(at(1), SECOND, None);
        assert_eq!(disk.found_full_at(), Some(at(1)));
        disk.write_started(at(9), FIRST);
        disk.ended(at(9), FIRST, None);
        assert_eq!(disk.found_full_at(), None);
    }

    #[test]
    fn writes_that_go_well_do_not_hide_one_that_hangs() {
        let mut disk = DiskMonitor::default();
        disk.write_started(at(0), FIRST);
        for second in 1..=20 {
            disk.write_started(at(second), SECOND);
            disk.ended(at(second), SECOND, None);
            assert_eq!(disk.are_writes_stalled(at(second)), second >= GIVE_UP_AFTER.as_secs());
        }
        disk.progressed(at(20), FIRST);
        assert!(!disk.are_writes_stalled(at(20)));
    }

    #[test]
    fn reads_that_go_well_do_not_hide_stalled_writes() {
        let mut disk = DiskMonitor::default();
        disk.write_started(at(0), FIRST);
        disk.read_started(at(9), SECOND);
        disk.ended(at(9), SECOND, None);
        assert!(disk.is_unwritable(at(9)));
    }
}
