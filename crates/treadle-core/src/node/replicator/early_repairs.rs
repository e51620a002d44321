//! Limits what is copied for the sake of holders that are suspect, and have not been given up on. See journal/waves.md.
//!
//! Most silences end, and their copies are then wasted. So a silence counts only once it is longer than any that has lately
//! ended, and a node may copy only a little at first. While one machine is silent, that doubles with each second. While several
//! are, it does not grow: the likelier cause is then a pause or a congested network, which a flood of copies would make worse.

use std::time::Duration;

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::REMEMBER_FALSE_ALARMS_FOR;

const FIRST_ALLOWANCE_BYTES: u64 = 8 << 20;

#[derive(Debug, Default)]
pub(super) struct EarlyRepairs {
    suspect_since: Map<NodeId, Time>,
    /// The longest suspicion that a holder has lately come back from, and when it did.
    false_alarm: (Duration, Time),
    /// When the longest of the present suspicions began, and what has been copied while it has been the longest.
    spent: (Time, u64),
    allowance: u64,
}

impl EarlyRepairs {
    pub fn review(
        &mut self,
        now: Time,
        me: NodeId,
        suspects: impl Iterator<Item = NodeId>,
        answers: impl Fn(NodeId) -> bool,
    ) {
        if now - self.false_alarm.1 >= REMEMBER_FALSE_ALARMS_FOR {
            self.false_alarm = (Duration::ZERO, now);
        }
        let ended = self.suspect_since.iter().filter(|(node, _)| answers(**node));
        self.false_alarm = ended.map(|(_, &since)| (now - since, now)).fold(self.false_alarm, Ord::max);
        self.suspect_since =
            suspects.map(|node| (node, self.suspect_since.get(&node).copied().unwrap_or(now))).collect();

        self.allowance = 0;
        let alarming = || self.suspect_since.iter().filter(|(_, since)| now - **since >= self.false_alarm.0);
        let Some((&first, &since)) = alarming().min_by_key(|(_, since)| **since) else { return };
        let fails_with_first = |(&node, _): (&NodeId, _)| {
            node == first || (node.machine() == first.machine() && node.machine() != me.machine())
        };
        let doublings = if alarming().all(fails_with_first) { (now - since - self.false_alarm.0).as_secs() } else { 0 };
        self.allowance = FIRST_ALLOWANCE_BYTES << doublings.min(32);
        if self.spent.0 != since {
            self.spent = (since, 0);
        }
    }

    /// Whether this holder's silence is a reason to copy anything.
    pub fn is_alarming(&self, now: Time, holder: NodeId) -> bool {
        self.suspect_since.get(&holder).is_none_or(|&since| now - since >= self.false_alarm.0)
    }

    pub fn try_to_spend(&mut self, bytes: u64) -> bool {
        let fits = self.spent.1 + bytes <= self.allowance;
        self.spent.1 += if fits { bytes } else { 0 };
        fits
    }
}
