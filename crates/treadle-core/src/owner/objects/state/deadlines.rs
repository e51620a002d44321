//! The deadline of each unavailable record: `LOSS_DEADLINE` after its replicas were last known to be good.
//!
//! A further fault during an outage never makes the deadline later. The clock belongs to the record, so waiters whose turn
//! to read has not come are told together with the rest. This module only keeps time, and `recovery` acts on it.

use crate::Map;
use crate::owner::outage::Outage;
use crate::protocol::ids::RecordId;
use crate::protocol::time::Time;
use crate::protocol::timing::{LOSS_DEADLINE, TIME_TO_LOCATE};

#[derive(Debug, Default)]
pub(super) struct LossDeadlines {
    deadlines: Map<RecordId, Deadline>,
    /// For each record, the outage of a reader that has just missed it. An older miss says nothing of a later fault,
    /// because its reader may have succeeded in between.
    missed: Map<RecordId, Outage>,
}

#[derive(Debug)]
struct Deadline {
    last_good: Time,
    noticed_at: Time,
    /// Whether a tick has returned this record as overdue.
    is_reported: bool,
}

impl Deadline {
    /// However old the outage is, the record's owner has a moment to say where a replica is, or to make one.
    fn has_passed(&self, now: Time) -> bool {
        now - self.last_good >= LOSS_DEADLINE && now - self.noticed_at >= TIME_TO_LOCATE
    }
}

impl LossDeadlines {
    /// No replica of the record is known to be within reach. The outage began at `last_good`, or earlier if a reader has
    /// been missing the record for longer.
    pub fn start(&mut self, now: Time, id: RecordId, last_good: Time) {
        let last_good = self.missed.get(&id).map_or(last_good, |outage| outage.last_good().min(last_good));
        let deadline = self.deadlines.entry(id).or_insert(Deadline { last_good, noticed_at: now, is_reported: false });
        deadline.last_good = deadline.last_good.min(last_good);
    }

    /// The record can be read again, or is no longer wanted.
    pub fn cancel(&mut self, id: RecordId) {
        self.deadlines.remove(&id);
    }

    pub fn len(&self) -> usize {
        self.deadlines.len()
    }

    pub fn last_good(&self, id: RecordId) -> Option<Time> {
        self.deadlines.get(&id).map(|deadline| deadline.last_good)
    }

    pub fn is_overdue(&self, now: Time, id: RecordId) -> bool {
        self.deadlines.get(&id).is_some_and(|deadline| deadline.has_passed(now))
    }

    /// A reader has missed the record. `outage` is the reader's outage, including that miss.
    pub fn on_miss(&mut self, id: RecordId, outage: Outage) {
        self.missed.insert(id, outage);
        if let Some(deadline) = self.deadlines.get_mut(&id) {
            deadline.last_good = deadline.last_good.min(outage.last_good());
        }
    }

    /// Returns the records whose deadlines have passed since the last tick.
    pub fn tick(&mut self, now: Time) -> Vec<RecordId> {
        self.missed.retain(|_, outage| outage.has_just_missed(now));
        let mut overdue = Vec::new();
        for (&id, deadline) in self.deadlines.iter_mut().filter(|(_, it)| !it.is_reported && it.has_passed(now)) {
            deadline.is_reported = true;
            overdue.push(id);
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    use crate::owner::samples::{at_second, sample_record};

    const DEADLINE: u64 = LOSS_DEADLINE.as_secs();

    /// The first second, counting from `from`, at which a tick reports record 1.
    fn reported_at(deadlines: &mut LossDeadlines, from: u64) -> Option<u64> {
        (from..100).find(|&second| deadlines.tick(at_second(second)).contains(&sample_record(1)))
    }

    #[test]
    fn the_misses_of_an_outage_that_has_ended_do_not_shorten_the_deadline_of_the_next() {
        let (mut deadlines, mut outage, id) = (LossDeadlines::default(), Outage::default(), sample_record(1));
        for second in 0..=14 {
            outage.add_miss(at_second(second), id, Duration::ZERO);
            deadlines.on_miss(id, outage);
        }
        deadlines.tick(at_second(19));
        deadlines.start(at_second(19), id, at_second(17));
        assert_eq!(reported_at(&mut deadlines, 19), Some(17 + DEADLINE));
    }

    #[test]
    fn the_deadline_counts_from_when_the_source_was_good_however_late_that_is_noticed() {
        for noticed in [2, 8, 15] {
            let mut deadlines = LossDeadlines::default();
            deadlines.start(at_second(noticed), sample_record(1), at_second(0));
            assert_eq!(reported_at(&mut deadlines, noticed), Some(DEADLINE));
            assert_eq!(reported_at(&mut deadlines, DEADLINE), None);
            assert!(deadlines.is_overdue(at_second(100), sample_record(1)));
        }
    }

    #[test]
    fn a_further_fault_does_not_restart_the_clock_but_a_recovery_does() {
        let mut deadlines = LossDeadlines::default();
        deadlines.start(at_second(2), sample_record(1), at_second(0));
        deadlines.start(at_second(14), sample_record(1), at_second(14));
        assert_eq!(reported_at(&mut deadlines, 14), Some(DEADLINE));
        deadlines.cancel(sample_record(1));
        deadlines.start(at_second(42), sample_record(1), at_second(40));
        assert_eq!(reported_at(&mut deadlines, 42), Some(40 + DEADLINE));
    }

    #[test]
    fn a_rerun_has_only_what_is_left_after_the_misses_that_came_before_it() {
        let (mut deadlines, mut outage) = (LossDeadlines::default(), Outage::default());
        for (second, stalled_for) in [(8, 8), (15, 0)] {
            outage.add_miss(at_second(second), sample_record(1), Duration::from_secs(stalled_for));
            deadlines.on_miss(sample_record(1), outage);
            assert!(!outage.is_overdue(at_second(second)));
        }
        deadlines.start(at_second(15), sample_record(1), at_second(15));
        assert_eq!(reported_at(&mut deadlines, 15), Some(DEADLINE));
    }
}
