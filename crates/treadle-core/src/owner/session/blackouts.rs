//! Dates the silences that span a blackout, which is a time in which this process's node could tell it nothing.
//!
//! A node does not count its own pauses, and a node that a driver has just moved to has watched nobody for that driver.
//! Either node reports a silence as shorter than this process has felt it. So an endpoint that has not answered since a
//! blackout ended is dated from before that blackout, and neither a pause nor a move restarts a waiter's
//! `LOSS_DEADLINE`.
//!
//! Only the deadlines of waiters use these dates. The node alone still decides whether an endpoint is given up on.

use std::collections::VecDeque;
use std::ops::Range;

use crate::Map;
use crate::protocol::ids::Endpoint;
use crate::protocol::time::Time;
use crate::protocol::timing::{LATE_AFTER, PROMISED_LIMIT, SUSPECT_AT_THE_LATEST};

#[derive(Debug, Default)]
pub(super) struct HealthReportGaps {
    /// The blackouts that ended within `PROMISED_LIMIT` of the latest one, oldest first.
    recent: VecDeque<Range<Time>>,
    /// The endpoints that were unhealthy when the latest blackouts ended, each with when it was last known to be good.
    already_silent: Map<Endpoint, Time>,
}

impl HealthReportGaps {
    /// The node answers again, or the driver has moved. `unhealthy` comes from the last report before that.
    pub fn add(&mut self, blackout: Range<Time>, unhealthy: impl Iterator<Item = (Endpoint, Time)>) {
        // A driver may move on again before its node has had time to suspect anybody.
        if self.recent.back().is_some_and(|latest| blackout.end - latest.end > SUSPECT_AT_THE_LATEST) {
            self.already_silent.clear();
        }
        self.already_silent.extend(unhealthy);
        self.recent.retain(|earlier| blackout.end - earlier.end < PROMISED_LIMIT);
        self.recent.push_back(blackout);
    }

    /// The endpoint has been heard since the latest blackout, so any further silence is a new one.
    pub fn on_recovered(&mut self, endpoint: Endpoint) {
        self.already_silent.remove(&endpoint);
    }

    pub fn last_end(&self) -> Option<Time> {
        self.recent.back().map(|latest| latest.end)
    }

    pub fn has_silent_endpoints(&self) -> bool {
        !self.already_silent.is_empty()
    }

    /// Returns when an endpoint was last good, given when the node says that it was.
    pub fn last_good(&self, endpoint: Endpoint, reported: Time) -> Time {
        // A node that has only just begun to watch an endpoint counts from then, which is soon after the blackout.
        let spans = |last_good: Time, blackout: &Range<Time>| last_good <= blackout.end + LATE_AFTER;
        if !self.recent.back().is_some_and(|latest| spans(reported, latest)) {
            return reported;
        }
        let skip = |last_good: Time, blackout: &Range<Time>| match spans(last_good, blackout) {
            true => last_good.earlier_by(blackout.end - blackout.start),
            false => last_good,
        };
        let last_good = self.recent.iter().rev().fold(reported, skip);
        self.already_silent.get(&endpoint).map_or(last_good, |&at| at.min(last_good))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::NodeId;

    fn at(second: u64) -> Time {
        Time((100 + second) * 1_000_000)
    }

    #[test]
    fn only_an_endpoint_that_has_not_answered_since_a_blackout_is_dated_from_before_it() {
        let (mut blackouts, [silent, other]) =
            (HealthReportGaps::default(), [1, 2].map(|it| NodeId::from_bits(it).into()));
        blackouts.add(at(10)..at(20), [(silent, at(3))].into_iter());
        assert_eq!([silent, other].map(|it| blackouts.last_good(it, at(20))), [at(3), at(10)]);
        assert_eq!([silent, other].map(|it| blackouts.last_good(it, at(23))), [at(23); 2]);
        blackouts.add(at(22)..at(32), std::iter::empty());
        assert_eq!([at(30), at(32)].map(|reported| blackouts.last_good(other, reported)), [at(10), at(22)]);
    }
}
