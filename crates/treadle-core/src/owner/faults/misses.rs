//! How long reads may go on missing an object that its owner has not declared lost.

use std::time::Duration;

use crate::time::Time;
use crate::timing::{GIVE_UP_AFTER, SUSPECT_AFTER, UNREACHABLE_AFTER};

/// A stalled disk takes a long time to miss, so that time counts. But a long read may have gone well until its holder
/// died a moment ago, so enough is left for the owner to hear of that, and run the task again.
const LONGEST_COUNTED_READ: Duration = UNREACHABLE_AFTER.saturating_sub(SUSPECT_AFTER.saturating_mul(2));
/// A damaged copy is found only by reading, so a rerun may begin after a long run of misses. The promise is 30 s.
const LONGEST_HOPE: Duration = Duration::from_secs(26);
/// Whatever caused a miss this long ago was got over, or the reader would have been told by now. Unless suspicions have
/// put that off, and then the misses have gone on, with no gap longer than one suspicion lasts.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

/// A run of reads that missed: one get's, one task's, or all those across one cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Misses {
    since: Option<Time>,
    last: Time,
    /// The last one rested on a suspicion. That may be no more than slowness, which must not become an error.
    may_pass: bool,
}

impl Misses {
    /// Counts a read that has just missed, after `took`. Returns whether it is time to tell the reader.
    pub(crate) fn add(&mut self, now: Time, took: Duration, may_pass: bool) -> bool {
        let began = now.earlier_by(took);
        self.since.take_if(|since| began - *since > FORGOTTEN_AFTER && began - self.last > GIVE_UP_AFTER);
        (self.last, self.may_pass) = (now, may_pass);
        self.since.get_or_insert(now.earlier_by(took.min(LONGEST_COUNTED_READ)));
        self.have_lasted(now, UNREACHABLE_AFTER)
    }

    /// The reader is waiting for an object that others have missed. Should it then miss too, that wait counts.
    pub(crate) fn join(&mut self, now: Time) {
        if self.since.is_none() {
            *self = Self { since: Some(now), last: now, may_pass: true };
        }
    }

    /// Whether the reader can wait no longer, even for an object that is being made again.
    pub(crate) fn are_overdue(&self, now: Time) -> bool {
        self.have_lasted(now, LONGEST_HOPE)
    }

    fn have_lasted(&self, now: Time, limit: Duration) -> bool {
        !self.may_pass && self.since.is_some_and(|since| now - since >= limit)
    }
}
