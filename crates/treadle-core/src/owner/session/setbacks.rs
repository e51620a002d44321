//! The clocks against which a job's patience runs: one for each record whose transient loss has reached a waiter.
//!
//! A clock belongs to the record and not to a call, so it runs alike for one long `get`, for a loop of short `wait`s, and for
//! the million futures that depend on one lost object.

use std::time::Duration;

use crate::Map;
use crate::protocol::failure::Loss;
use crate::protocol::ids::{ObjectId, RecordId};
use crate::protocol::time::Time;
use crate::protocol::timing::PROMISED_LIMIT;

#[derive(Debug, Default)]
pub struct Setbacks {
    by_record: Map<RecordId, Setback>,
    announced_at: Option<Time>,
    pruned_at: Time,
}

#[derive(Clone, Copy, Debug)]
struct Setback {
    since: Time,
    last_met_at: Time,
}

impl Setback {
    /// A waiter meets a fault that lasts at least once in every `PROMISED_LIMIT`.
    fn is_over(self, now: Time) -> bool {
        now - self.last_met_at > PROMISED_LIMIT
    }
}

impl Setbacks {
    pub fn is_empty(&self) -> bool {
        self.by_record.is_empty()
    }

    /// For how long waiters have been meeting this record's loss.
    pub fn age(&self, now: Time, record: RecordId) -> Duration {
        self.by_record.get(&record).filter(|it| !it.is_over(now)).map_or(Duration::ZERO, |it| now - it.since)
    }

    pub fn meet(&mut self, now: Time, record: RecordId) {
        self.by_record.insert(record, Setback { since: now.earlier_by(self.age(now, record)), last_met_at: now });
    }

    /// Returns whether to tell the user of a setback now: at the first one, and then at most once in each `interval`.
    pub fn take_turn_to_announce(&mut self, now: Time, interval: Duration) -> bool {
        let is_due = self.announced_at.is_none_or(|at| now - at >= interval);
        if is_due {
            self.announced_at = Some(now);
        }
        is_due
    }

    pub fn tick(&mut self, now: Time) {
        if now - self.pruned_at >= PROMISED_LIMIT {
            self.by_record.retain(|_, setback| !setback.is_over(now));
            if self.is_empty() {
                *self = Self::default();
            }
            self.pruned_at = now;
        }
    }
}

/// Names what a waiter that sits out this loss is waiting for.
pub fn awaited(object: ObjectId, cause: Loss) -> String {
    match cause {
        Loss::RerunTooSlow => format!("object {object} to be computed again"),
        Loss::OwnerSilent => format!("the process that created object {object} to answer"),
        Loss::ActorSilent => format!("actor {} to answer", object.record),
        Loss::ActorOwnerSilent => format!("the process that created actor {} to answer", object.record),
        Loss::Unreachable | Loss::OwnerDied | Loss::NoCopy | Loss::Freed => {
            format!("a copy of object {object} to come within reach")
        }
    }
}
