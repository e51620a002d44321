//! Limits what is copied for the sake of holders that are suspect, and have not been given up on. See journal/waves.md.
//!
//! Most silences end, and their copies are then wasted. So a node may copy only a little at first. While one machine is
//! suspect, that doubles with each second. While several are, it does not grow: the likelier cause is then a pause or a
//! congested network, which a flood of copies would make worse.

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;

pub(super) const FIRST_ALLOWANCE_BYTES: u64 = 8 << 20;

#[derive(Debug, Default)]
pub(super) struct EarlyRepairs {
    suspect_since: Map<NodeId, Time>,
    allowance: u64,
    /// What has been copied since the latest time at which no holder was suspect, or the longest suspicion ended.
    spent: u64,
}

impl EarlyRepairs {
    pub fn review(&mut self, now: Time, me: NodeId, suspects: impl Iterator<Item = NodeId>) {
        let earliest_before = self.suspect_since.values().min().copied();
        self.suspect_since =
            suspects.map(|node| (node, self.suspect_since.get(&node).copied().unwrap_or(now))).collect();
        let earliest = self.suspect_since.iter().min_by_key(|(_, since)| **since);
        if earliest.map(|(_, &since)| since) != earliest_before {
            self.spent = 0;
        }
        let Some((&first, &since)) = earliest else { return };
        let fails_with_first =
            |&node: &NodeId| node == first || (node.machine() == first.machine() && node.machine() != me.machine());
        let doublings =
            if self.suspect_since.keys().all(fails_with_first) { (now - since).as_secs().min(32) } else { 0 };
        self.allowance = FIRST_ALLOWANCE_BYTES << doublings;
    }

    pub fn try_to_spend(&mut self, bytes: u64) -> bool {
        let fits = self.spent + bytes <= self.allowance;
        self.spent += if fits { bytes } else { 0 };
        fits
    }
}
