//! The clock that puts jobs in order.
//!
//! The time of day cannot do that, because it differs between machines and can be set back. This clock advances with the
//! machine's steady clock. A node that joins a cluster takes that cluster's reading, and a node moves its clock forward
//! whenever it sees a later reading, so all the nodes of a cluster stay close together.

use serde::{Deserialize, Serialize};

use crate::protocol::time::Time;

/// A reading of the history's clock, in microseconds. Records from before there was such a clock have zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

#[derive(Debug, Default)]
pub struct Clock {
    reading: Stamp,
    /// The latest reading that has been put on a record, or seen at another node. The clock is never set to before it.
    latest: Stamp,
    /// The steady clock's time at which `reading` was right.
    read_at: Option<Time>,
}

impl Clock {
    pub fn advance_to(&mut self, now: Time) {
        self.reading.0 += self.read_at.replace(now).map_or(0, |earlier| now.0.saturating_sub(earlier.0));
    }

    pub fn reading(&self) -> Stamp {
        self.reading
    }

    pub fn set(&mut self, reading: Stamp) {
        self.reading = reading.max(self.latest);
    }

    pub fn observe(&mut self, stamp: Stamp) {
        (self.reading, self.latest) = (self.reading.max(stamp), self.latest.max(stamp));
    }

    /// Returns a reading for a record. It is later than all that this node has seen.
    pub fn stamp(&mut self) -> Stamp {
        self.observe(Stamp(self.reading.0 + 1));
        self.reading
    }
}
