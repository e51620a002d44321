//! The one deadline for waiters: [`LOSS_DEADLINE`] after a source was last known to be good, whatever the cause.
//!
//! A source is a record's set of copies, a node's disk, or a holder as one reader's node sees it. Each has an outage
//! from when it was last good until it is good again. A further fault during an outage never makes the deadline later.
//! The clock belongs to the source, so waiters whose turn to read has not come are told together with the rest.
//!
//! A reader also has an [`Outage`] of its own. That is a backstop for misses that no source explains, and it carries the
//! start of an outage from one fault to the next, as when a stalled disk at last gives a damaged copy.
//!
//! This module only keeps time. `recovery` and `cuts` act on it, and tell the waiters.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use crate::Map;
use crate::protocol::ids::{AttemptId, Endpoint, NodeId, RecordId};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    GIVE_UP_AFTER, LONGEST_GAP_BETWEEN_MISSES, LONGEST_STALLED_READ, LOSS_DEADLINE, PARTITION_BELIEVED_FOR,
    TIME_TO_LOCATE,
};

#[derive(Debug, Default)]
pub(crate) struct Availability {
    /// When the waiters of each unavailable record are told, until that has been reported.
    deadlines: Map<RecordId, Deadline>,
    /// The outage of the reader that most lately missed each record.
    missed: Map<RecordId, Outage>,
    /// The outages of tasks that have lately missed an input, by serial.
    tasks: Map<u64, Outage>,
    /// By the reader's node, and the holder that it cannot reach.
    cuts: Map<(NodeId, Endpoint), Cut>,
    disks: Map<NodeId, StalledDisk>,
}

#[derive(Debug)]
struct Deadline {
    last_good: Time,
    noticed_at: Time,
    is_reported: bool,
}

#[derive(Debug, Default)]
struct Cut {
    outage: Outage,
    /// Whether it stood at the last tick.
    stood: bool,
}

#[derive(Debug)]
struct StalledDisk {
    last_good: Time,
    copies: Map<AttemptId, Vec<Range<u32>>>,
    is_given_up: bool,
}

/// What has changed with the passing of time.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Changes {
    /// The records whose deadlines have passed, and those on disks that have now been stalled for too long.
    pub records: Vec<RecordId>,
    /// Whether any cut has begun to stand, or has ceased to.
    pub cuts: bool,
}

/// An unbroken series of reads that missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outage {
    last_good: Time,
    /// When the latest miss came, and of which record.
    latest: Option<(Time, RecordId)>,
}

impl Outage {
    /// Counts a miss of a record whose sources have made no progress for `stalled_for`.
    fn add_miss(&mut self, now: Time, record: RecordId, stalled_for: Duration) {
        let last_good = now.earlier_by(stalled_for);
        self.last_good = match self.latest.filter(|_| self.is_current(now)) {
            // One miss never ends the wait: the reader may have gone to holders that the object has long since left.
            None => last_good.max(now.earlier_by(GIVE_UP_AFTER)),
            // The record has been out of reach all along, even if the cause has changed.
            Some((_, missed)) if missed == record => self.last_good,
            Some(_) => self.last_good.max(last_good),
        };
        self.latest = Some((now, record));
    }

    /// Counts a read that began at `since` and was dropped unanswered. A long one may have made progress until lately.
    /// This says nothing about the record's holders. Returns whether it is time to tell the reader.
    pub(crate) fn read_was_abandoned(&mut self, now: Time, record: RecordId, since: Time) -> bool {
        self.add_miss(now, record, (now - since).min(LONGEST_STALLED_READ));
        self.is_overdue(now)
    }

    fn was_met_within(&self, now: Time, duration: Duration) -> bool {
        self.latest.is_some_and(|(at, _)| now - at <= duration)
    }

    fn is_current(&self, now: Time) -> bool {
        self.was_met_within(now, LONGEST_GAP_BETWEEN_MISSES)
    }

    fn is_overdue(&self, now: Time) -> bool {
        self.was_met_within(now, PARTITION_BELIEVED_FOR) && now - self.last_good >= LOSS_DEADLINE
    }
}

impl Deadline {
    /// However old the outage is, the record's owner has a moment to say where a copy is, or to make one.
    fn has_passed(&self, now: Time) -> bool {
        now - self.last_good >= LOSS_DEADLINE && now - self.noticed_at >= TIME_TO_LOCATE
    }
}

impl Availability {
    /// No copy of the record is known to be in reach. The last one was at `last_good`, or before a reader began to miss it.
    pub fn record_is_unavailable(&mut self, now: Time, id: RecordId, last_good: Time) {
        let last_good = self.missed.get(&id).map_or(last_good, |outage| outage.last_good.min(last_good));
        let deadline = self.deadlines.entry(id).or_insert(Deadline { last_good, noticed_at: now, is_reported: false });
        deadline.last_good = deadline.last_good.min(last_good);
    }

    /// The record can be read again, or is no longer wanted.
    pub fn end_outage(&mut self, id: RecordId) {
        self.deadlines.remove(&id);
    }

    pub fn is_overdue(&self, now: Time, id: RecordId) -> bool {
        self.deadlines.get(&id).is_some_and(|deadline| deadline.has_passed(now))
    }

    /// Counts a miss against a reader's outage. Returns whether it is time to tell the reader.
    pub fn reader_missed(&mut self, now: Time, outage: &mut Outage, record: RecordId, stalled_for: Duration) -> bool {
        outage.add_miss(now, record, stalled_for);
        self.missed.insert(record, *outage);
        if let Some(deadline) = self.deadlines.get_mut(&record) {
            deadline.last_good = deadline.last_good.min(outage.last_good);
        }
        outage.is_overdue(now)
    }

    /// The same for a task, whose outage is kept here.
    pub fn task_missed(&mut self, now: Time, serial: u64, record: RecordId, stalled_for: Duration) -> bool {
        let mut outage = self.tasks.remove(&serial).unwrap_or_default();
        let is_overdue = self.reader_missed(now, &mut outage, record, stalled_for);
        self.tasks.insert(serial, outage);
        is_overdue
    }

    /// The reader's node has missed a record because it has heard nothing from the holder for `silent_for`.
    pub fn met_cut(&mut self, now: Time, reader: NodeId, holder: Endpoint, record: RecordId, silent_for: Duration) {
        let outage = &mut self.cuts.entry((reader, holder)).or_default().outage;
        outage.add_miss(now, record, silent_for);
        // Unlike a record, a holder was good whenever the reader's node last heard from it.
        outage.last_good = outage.last_good.max(now.earlier_by(silent_for));
    }

    pub fn has_cuts(&self) -> bool {
        !self.cuts.is_empty()
    }

    /// Whether this reader has lately found this holder silent.
    pub fn has_met_cut(&self, reader: NodeId, holder: Endpoint) -> bool {
        self.cuts.contains_key(&(reader, holder))
    }

    /// Whether the cut has outlasted the deadline, and has just been met. Nothing has to announce that it has healed.
    pub fn cut_stands(&self, now: Time, reader: NodeId, holder: Endpoint) -> bool {
        self.cuts.get(&(reader, holder)).is_some_and(|cut| cut.outage.is_overdue(now))
    }

    /// These copies are on a disk that has finished nothing since `last_good`.
    pub fn disk_stalled(&mut self, node: NodeId, last_good: Time, copies: Vec<(AttemptId, Range<u32>)>) {
        let new = StalledDisk { last_good, copies: Map::default(), is_given_up: false };
        let disk = self.disks.entry(node).or_insert(new);
        // The next tick reports the new copies too, if the disk has been given up on.
        disk.is_given_up = false;
        copies.into_iter().for_each(|(attempt_id, indices)| disk.copies.entry(attempt_id).or_default().push(indices));
    }

    /// The disk has made progress, or its node has died. Returns the records that had copies on it.
    pub fn end_stall(&mut self, node: NodeId) -> impl Iterator<Item = RecordId> + use<> {
        self.disks
            .remove(&node)
            .into_iter()
            .flat_map(|disk| disk.copies.into_keys())
            .map(|attempt_id| attempt_id.record)
    }

    pub fn has_stalled_disks(&self) -> bool {
        !self.disks.is_empty()
    }

    /// When this node's copy of the piece was last good, if it is on a disk that has stalled.
    pub fn stalled_since(&self, node: NodeId, attempt_id: AttemptId, index: u32) -> Option<Time> {
        let disk = self.disks.get(&node)?;
        disk.copies.get(&attempt_id)?.iter().any(|indices| indices.contains(&index)).then_some(disk.last_good)
    }

    pub fn tick(&mut self, now: Time) -> Changes {
        let mut changes = Changes::default();
        for (&id, deadline) in self.deadlines.iter_mut().filter(|(_, it)| !it.is_reported && it.has_passed(now)) {
            deadline.is_reported = true;
            changes.records.push(id);
        }
        for disk in self.disks.values_mut().filter(|it| !it.is_given_up && now - it.last_good >= GIVE_UP_AFTER) {
            disk.is_given_up = true;
            changes.records.extend(disk.copies.keys().map(|attempt_id| attempt_id.record));
        }
        self.cuts.retain(|_, cut| {
            let stands = cut.outage.is_overdue(now);
            changes.cuts |= mem::replace(&mut cut.stood, stands) != stands;
            cut.outage.is_current(now)
        });
        self.missed.retain(|_, outage| outage.is_current(now));
        self.tasks.retain(|_, outage| outage.is_current(now));
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::{Attempt, OwnerId};

    const DEADLINE: u64 = LOSS_DEADLINE.as_secs();

    /// The clock starts late enough that any outage can be dated back.
    fn at(second: u64) -> Time {
        Time(0) + Duration::from_secs(1000 + second)
    }

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    fn node(bits: u64) -> NodeId {
        NodeId::from_bits(bits)
    }

    fn record(serial: u64) -> RecordId {
        RecordId { owner: OwnerId::worker(node(1), 1), serial, item: 0 }
    }

    /// The first second, counting from `from`, at which a tick reports the record.
    fn reported_at(availability: &mut Availability, from: u64) -> Option<u64> {
        (from..100).find(|&second| availability.tick(at(second)).records.contains(&record(1)))
    }

    #[test]
    fn the_deadline_counts_from_when_the_source_was_good_however_late_that_is_noticed() {
        for noticed in [2, 8, 15] {
            let mut availability = Availability::default();
            availability.record_is_unavailable(at(noticed), record(1), at(0));
            assert_eq!(reported_at(&mut availability, noticed), Some(DEADLINE));
            assert_eq!(reported_at(&mut availability, DEADLINE), None);
            assert!(availability.is_overdue(at(100), record(1)));
        }
    }

    #[test]
    fn a_further_fault_does_not_restart_the_clock_but_a_recovery_does() {
        let mut availability = Availability::default();
        availability.record_is_unavailable(at(2), record(1), at(0));
        availability.record_is_unavailable(at(14), record(1), at(14));
        assert_eq!(reported_at(&mut availability, 14), Some(DEADLINE));
        availability.end_outage(record(1));
        availability.record_is_unavailable(at(42), record(1), at(40));
        assert_eq!(reported_at(&mut availability, 42), Some(40 + DEADLINE));
    }

    #[test]
    fn a_rerun_has_only_what_is_left_after_the_misses_that_came_before_it() {
        let mut availability = Availability::default();
        assert!(!availability.task_missed(at(8), 9, record(1), seconds(8)));
        assert!(!availability.task_missed(at(15), 9, record(1), seconds(0)));
        availability.record_is_unavailable(at(15), record(1), at(15));
        assert_eq!(reported_at(&mut availability, 15), Some(DEADLINE));
    }

    #[test]
    fn one_miss_is_never_enough_and_a_miss_long_ago_does_not_count() {
        let (mut availability, mut outage) = (Availability::default(), Outage::default());
        assert!(!availability.reader_missed(at(0), &mut outage, record(1), seconds(900)));
        assert!(!availability.reader_missed(at(40), &mut outage, record(1), seconds(0)));
        let told = (41..100).find(|&second| availability.reader_missed(at(second), &mut outage, record(1), seconds(0)));
        assert_eq!(told, Some(40 + DEADLINE));
    }

    #[test]
    fn misses_of_different_records_add_up_only_while_their_sources_stay_silent() {
        let mut availability = Availability::default();
        assert!(!(0..100).any(|second| availability.task_missed(at(second), 8, record(second), seconds(3))));
        let told = (2..100).find(|&second| availability.task_missed(at(second), 9, record(second), seconds(second)));
        assert_eq!(told, Some(DEADLINE));
    }

    #[test]
    fn a_cut_stands_only_while_its_holder_stays_silent_and_readers_keep_meeting_it() {
        let (mut availability, holder) = (Availability::default(), Endpoint::Node(node(2)));
        for second in 0..100 {
            availability.met_cut(at(second), node(1), holder, record(1), seconds(second % 10));
            assert!(!availability.tick(at(second)).cuts);
        }
        for second in 100..=100 + DEADLINE {
            availability.met_cut(at(second), node(1), holder, record(1), seconds(second - 100));
            assert_eq!(availability.tick(at(second)).cuts, second == 100 + DEADLINE);
        }
        assert!(availability.cut_stands(at(100 + DEADLINE), node(1), holder));
        assert!(availability.tick(at(105 + DEADLINE)).cuts);
        assert!(!availability.cut_stands(at(105 + DEADLINE), node(1), holder));
        availability.tick(at(200));
        assert!(!availability.has_cuts());
    }

    #[test]
    fn a_stalled_disk_is_given_up_on_when_a_silent_node_would_be() {
        let (mut availability, attempt_id) =
            (Availability::default(), AttemptId { record: record(1), attempt: Attempt(0) });
        availability.disk_stalled(node(2), at(0), vec![(attempt_id, 2..4)]);
        assert_eq!([1, 2].map(|index| availability.stalled_since(node(2), attempt_id, index)), [None, Some(at(0))]);
        assert_eq!(reported_at(&mut availability, 3), Some(GIVE_UP_AFTER.as_secs()));
        assert!(availability.end_stall(node(2)).eq([record(1)]));
        assert_eq!(availability.stalled_since(node(2), attempt_id, 2), None);
    }
}
