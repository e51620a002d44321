//! Keeps the cost of vanished machines from growing with their number.
//!
//! A node has *vanished* once it is listed as silent and it has made no round trip with this node for [`VANISHED_AFTER`]. The vanished
//! take turns to be looked for. The others are *dormant*: they are sent no frames, and only the one lost last is pinged. They stay
//! given up on, so no deadline depends on this.
//!
//! A sign of life from one wakes them all, since a partition may have ended. One that is listed as running again wakes too. A node
//! that is cut off itself looks for all of them.

use std::cmp::Reverse;

use super::failure_detector::FailureDetector;
use super::membership::Membership;
use crate::Set;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{LOOK_FOR_A_VANISHED_NODE_FOR, SEARCH_FOR_LOST_NODES_EVERY, VANISHED_AFTER};

/// How many are pinged. They do not take turns, because after many losses the end of a partition would then be noticed late.
const PINGED: usize = 1;

#[derive(Debug, Default)]
pub(super) struct Dormancy {
    vanished: Set<NodeId>,
    pinged: Vec<NodeId>,
    /// The node that was looked for last, and when that began.
    turn: Option<(NodeId, Time)>,
    is_turn_over: bool,
    awake_until: Time,
}

impl Dormancy {
    /// Returns whether the nodes to ping may have changed.
    pub fn tick(&mut self, now: Time, detector: &FailureDetector, membership: &Membership, is_cut_off: bool) -> bool {
        // Heartbeats do not count here, because a relay's stand in for those of a far node.
        let has_vanished = |&node: &NodeId| {
            now - detector.last_known_good(now, node.into()) >= VANISHED_AFTER && !membership.status(node).is_running()
        };
        let may_rest = !is_cut_off && now >= self.awake_until;
        let vanished: Set<NodeId> = detector.watched_nodes().filter(|node| may_rest && has_vanished(node)).collect();
        if self.turn.is_none_or(|(_, began_at)| now - began_at >= SEARCH_FOR_LOST_NODES_EVERY) {
            let last = self.turn.map(|(node, _)| node);
            self.turn = vanished.iter().min_by_key(|&&node| (Some(node) <= last, node)).map(|&node| (node, now));
        }
        self.is_turn_over = self.turn.is_none_or(|(_, began_at)| now - began_at >= LOOK_FOR_A_VANISHED_NODE_FOR);
        let has_changed = vanished != self.vanished;
        if has_changed {
            self.pinged = vanished.iter().copied().collect();
            self.pinged.sort_by_key(|&node| (Reverse(detector.last_known_good(now, node.into())), node));
            self.pinged.truncate(PINGED);
            self.vanished = vanished;
        }
        has_changed
    }

    /// Call this for any sign of life. Returns whether the nodes to ping have changed.
    pub fn on_heard(&mut self, now: Time, node: NodeId) -> bool {
        let is_back = self.has_vanished(node);
        if is_back {
            *self = Self { awake_until: now + SEARCH_FOR_LOST_NODES_EVERY, ..Self::default() };
        }
        is_back
    }

    pub fn has_vanished(&self, node: NodeId) -> bool {
        !self.vanished.is_empty() && self.vanished.contains(&node)
    }

    pub fn is_dormant(&self, node: NodeId) -> bool {
        self.has_vanished(node) && (self.is_turn_over || self.turn.is_none_or(|(awake, _)| awake != node))
    }

    pub fn may_ping(&self, node: NodeId) -> bool {
        !self.has_vanished(node) || self.pinged.contains(&node)
    }
}
