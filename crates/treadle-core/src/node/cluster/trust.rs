//! Decides when a node has too many peers to ping them all, and which of them it must look at all the same.
//!
//! Such a node is *in a crowd*. It pings its gossip neighbours, and tells everybody when one of them falls silent. It takes the
//! other nodes' lives on trust, until such a *doubt* arrives or an answer of its own is overdue. So every node that stops is
//! noticed by all who rely on it, unless its neighbours stop with it, which is a case for `witness`. A node whose own neighbours
//! are mostly late pings all whom it awaits.
//!
//! No waiter depends on any of this: the nodes that a process waits for are probed from end to end, in a crowd too.

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{LATE_AFTER, VANISHED_AFTER, WATCH_FOR};

/// The most peers that a node of a large cluster pings all the time.
const FEW_PEERS: usize = 24;
/// How many gossip neighbours each node chooses, and so the fewest that watch it.
pub(super) const NEIGHBOURS: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Standing {
    pub is_cluster_large: bool,
    pub neighbours_answer: bool,
}

#[derive(Debug)]
pub(super) struct Trust {
    standing: Standing,
    few_peers: usize,
    is_in_crowd: bool,
    /// When something last relied on each node.
    relied_on: Map<NodeId, Time>,
    /// When each node was last put in doubt, unless it has made a round trip with this one since.
    doubts: Map<NodeId, Time>,
    /// So many of the nodes that this one answers for are silent that it may soon have to ask all the others.
    is_shaken: bool,
    suspended_until: Time,
}

impl Default for Trust {
    fn default() -> Self {
        let (standing, is_in_crowd, relied_on, doubts, is_shaken, suspended_until) = Default::default();
        Self { standing, few_peers: FEW_PEERS, is_in_crowd, relied_on, doubts, is_shaken, suspended_until }
    }
}

impl Trust {
    pub fn limit_few_peers(&mut self, most: usize) {
        self.few_peers = FEW_PEERS.min(most);
    }

    pub fn tick(
        &mut self,
        now: Time,
        standing: Standing,
        watched: impl Iterator<Item = NodeId>,
        is_listed_silent: impl Fn(NodeId) -> bool,
    ) {
        self.relied_on.retain(|_, at| now - *at <= WATCH_FOR);
        self.doubts.retain(|&node, at| now - *at < VANISHED_AFTER || is_listed_silent(node));
        let peers = self.relied_on.len() + watched.filter(|node| !self.relied_on.contains_key(node)).count();
        (self.standing, self.is_in_crowd) = (standing, standing.is_cluster_large && peers > self.few_peers);
    }

    pub fn is_in_crowd(&self) -> bool {
        self.is_in_crowd
    }

    /// Whether this node is in a crowd, and would hear of it if one of its peers stopped.
    pub fn can_count_on_gossip(&self) -> bool {
        self.is_in_crowd && self.standing.neighbours_answer
    }

    pub fn needs_close_watch(&self, node: NodeId) -> bool {
        !self.can_count_on_gossip() || self.is_in_doubt(node)
    }

    /// Returns whether the node is taken on trust. Otherwise the caller must watch it.
    pub fn rely_on(&mut self, now: Time, node: NodeId) -> bool {
        self.relied_on.insert(node, now);
        self.is_in_crowd && now >= self.suspended_until && !self.is_in_doubt(node)
    }

    pub fn relied_on(&self) -> impl Iterator<Item = NodeId> {
        self.relied_on.keys().copied()
    }

    pub fn doubt(&mut self, now: Time, node: NodeId) {
        self.doubts.insert(node, now);
    }

    /// Trusts nobody for long enough that each node which is relied on is asked, and not so long that any is asked twice.
    pub fn suspend(&mut self, now: Time) {
        self.suspended_until = now + LATE_AFTER;
    }

    pub fn set_shaken(&mut self, is_shaken: bool) {
        self.is_shaken = is_shaken;
    }

    pub fn is_shaken(&self) -> bool {
        self.is_shaken
    }

    pub fn on_round_trip(&mut self, node: NodeId) {
        if !self.doubts.is_empty() {
            self.doubts.remove(&node);
        }
    }

    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        !self.doubts.is_empty() && self.doubts.contains_key(&node)
    }
}
