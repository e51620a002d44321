//! The clock that a reader keeps while its reads miss. A waiter is told of a loss `LOSS_DEADLINE` after its source was last
//! known to be good, whatever the cause, and a further fault never makes that deadline later.

use std::time::Duration;

use crate::protocol::ids::RecordId;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    GIVE_UP_AFTER, LONGEST_GAP_BETWEEN_READ_MISSES, LONGEST_STALLED_READ, LOSS_DEADLINE, PARTITION_BELIEVED_FOR,
};

/// An unbroken series of reads that missed.
///
/// A reader's outage covers misses that no known fault explains. It also carries the start of an outage from one fault to
/// the next, for example when a stalled disk at last returns a corrupt replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outage {
    last_good: Time,
    /// When the latest miss happened, and which record it missed.
    latest_miss: Option<(Time, RecordId)>,
}

impl Outage {
    pub(super) fn last_good(&self) -> Time {
        self.last_good
    }

    /// Counts a miss of a record whose sources have made no progress for `stalled_for`.
    pub(super) fn add_miss(&mut self, now: Time, record: RecordId, stalled_for: Duration) {
        let last_good = now.earlier_by(stalled_for);
        self.last_good = match self.latest_miss.filter(|_| self.is_current(last_good)) {
            // One miss never ends the wait, because the reader may have gone to nodes that the object left long ago.
            None => last_good.max(now.earlier_by(GIVE_UP_AFTER)),
            // The record has been out of reach all along, even if the cause has changed.
            Some((_, missed)) if missed == record => self.last_good,
            Some(_) => self.last_good.max(last_good),
        };
        self.latest_miss = Some((now, record));
    }

    /// Counts a read that began at `since` and was dropped unanswered. A long read may have made progress until lately,
    /// so only its last part counts.
    pub(super) fn add_abandoned_read(&mut self, now: Time, record: RecordId, since: Time) {
        self.add_miss(now, record, (now - since).min(LONGEST_STALLED_READ));
    }

    /// Takes in evidence that the source was still good at this time.
    pub(super) fn was_good_at(&mut self, time: Time) {
        self.last_good = self.last_good.max(time);
    }

    /// Whether a miss that happened now would continue this outage.
    pub(super) fn is_current(&self, now: Time) -> bool {
        self.has_missed_within(now, LONGEST_GAP_BETWEEN_READ_MISSES)
    }

    /// Whether the source has not been good for `LOSS_DEADLINE`, and a read has missed very recently.
    pub(super) fn is_overdue(&self, now: Time) -> bool {
        self.has_just_missed(now) && now - self.last_good >= LOSS_DEADLINE
    }

    /// How long the source has not been good, if a read that began at `since` is part of this outage.
    pub(super) fn age_for_read(&self, now: Time, since: Time) -> Option<Duration> {
        self.is_current(since).then(|| now - self.last_good)
    }

    pub(super) fn has_just_missed(&self, now: Time) -> bool {
        self.has_missed_within(now, PARTITION_BELIEVED_FOR)
    }

    /// The record that the reader missed last, unless that was so long ago that the outage is over.
    pub(super) fn missed_record(&self, now: Time) -> Option<RecordId> {
        self.latest_miss.filter(|_| self.is_current(now)).map(|(_, record)| record)
    }

    fn has_missed_within(&self, now: Time, duration: Duration) -> bool {
        self.latest_miss.is_some_and(|(at, _)| now - at <= duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::{at_second, sample_record};

    fn is_overdue_after_miss(outage: &mut Outage, second: u64, serial: u64, stalled_for: u64) -> bool {
        outage.add_miss(at_second(second), sample_record(serial), Duration::from_secs(stalled_for));
        outage.is_overdue(at_second(second))
    }

    #[test]
    fn a_read_that_stalled_for_long_continues_the_outage_that_came_before_it() {
        let mut outage = Outage::default();
        assert!(!is_overdue_after_miss(&mut outage, 7, 1, 7));
        assert!(is_overdue_after_miss(&mut outage, 21, 1, 7));
    }

    #[test]
    fn one_miss_is_never_enough_and_a_miss_long_ago_does_not_count() {
        let mut outage = Outage::default();
        assert!(!is_overdue_after_miss(&mut outage, 0, 1, 900));
        assert!(!is_overdue_after_miss(&mut outage, 40, 1, 0));
        let told = (41..100).find(|&second| is_overdue_after_miss(&mut outage, second, 1, 0));
        assert_eq!(told, Some(40 + LOSS_DEADLINE.as_secs()));
    }

    #[test]
    fn misses_of_different_records_add_up_only_while_their_sources_stay_silent() {
        let (mut progressing, mut silent) = (Outage::default(), Outage::default());
        assert!(!(0..100).any(|second| is_overdue_after_miss(&mut progressing, second, second, 3)));
        let told = (2..100).find(|&second| is_overdue_after_miss(&mut silent, second, second, second));
        assert_eq!(told, Some(LOSS_DEADLINE.as_secs()));
    }
}
