//! Says which nodes hold the replicas of a stored record.
//!
//! The first replica stays whole on the node that made the record. The second replica is divided by index into stripes,
//! as its `Striping` says. If the node that made the record had no room, every stripe is listed as moved, and that node
//! holds none.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId};
use crate::protocol::striping::Striping;

/// In a cluster of up to this many nodes the grid is a single row, so every node talks directly to every other.
pub const ONE_ROW_UP_TO: usize = 64;

/// The nodes that hold a replica of one stripe.
pub type Holders = SmallVec<[NodeId; 2]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaLocations {
    pub attempt: Attempt,
    /// The number of pieces in the record.
    pub pieces: u32,
    /// The total size of the pieces.
    pub bytes: u64,
    /// The size of the largest piece in KiB, rounded down.
    pub largest_kib: u32,
    /// The node that made the record, which holds the first replica of every stripe that is not in `moved`.
    pub home: NodeId,
    pub striping: Striping,
    /// The stripes whose holders are not the ones that `home` and `striping` imply, in ascending order.
    pub moved: Vec<(u32, Holders)>,
    /// For a result that was adopted from an earlier life of its run, the record that it was made as.
    pub origin: Option<Box<RecordId>>,
}

impl ReplicaLocations {
    pub fn attempt_id(&self, record: RecordId) -> AttemptId {
        AttemptId { record, attempt: self.attempt }
    }

    /// The id under which the holders keep the replicas, and which the pieces' checksums cover.
    pub fn stored_as(&self, record: RecordId) -> AttemptId {
        self.attempt_id(self.origin.as_deref().copied().unwrap_or(record))
    }

    pub fn stripes(&self) -> u32 {
        (self.striping.stripes().len() as u32).max(1)
    }

    pub fn stripe_of(&self, index: u32) -> u32 {
        self.striping.stripe_of(index)
    }

    pub fn indices_of(&self, stripe: u32) -> Range<u32> {
        self.striping.indices_of(stripe, self.pieces)
    }

    /// Returns the stripes that have any of these pieces.
    pub fn stripes_with(&self, indices: Range<u32>) -> Range<u32> {
        let end = indices.end.min(self.pieces);
        if indices.start < end { self.stripe_of(indices.start)..self.stripe_of(end - 1) + 1 } else { 0..0 }
    }

    /// Returns the nodes that were given this stripe, with the best one to read from first. Some may have died since.
    pub fn holders(&self, stripe: u32) -> Holders {
        match self.moved.binary_search_by_key(&stripe, |&(moved, _)| moved) {
            Ok(position) => self.moved[position].1.clone(),
            Err(_) => self.implied_holders(stripe),
        }
    }

    /// Returns the holders that a stripe has unless it is in `moved`.
    pub fn implied_holders(&self, stripe: u32) -> Holders {
        match self.second_holder(stripe) {
            Some(second) if Some(second) == self.striping.node_of(stripe) => smallvec![second, self.home],
            Some(second) => smallvec![self.home, second],
            None => smallvec![self.home],
        }
    }

    /// Returns the node for a stripe's second replica. That is the stripe's own node, unless it would fail
    /// together with `home` and another stripe's node would not.
    pub fn second_holder(&self, stripe: u32) -> Option<NodeId> {
        let (before, from) = self.striping.stripes().split_at_checked(stripe as usize)?;
        let candidates = || from.iter().chain(before).map(|stripe| stripe.node);
        let on_other_machines = || candidates().filter(|node| node.machine() != self.home.machine());
        let has_one_zone = self.striping.is_within_zone_of(self.home);
        on_other_machines()
            .find(|node| has_one_zone || !node.shares_zone_with(self.home))
            .or_else(|| on_other_machines().next())
            .or_else(|| candidates().find(|&node| node != self.home))
    }

    /// Whether no stripe is known to have fewer than two holders.
    pub fn has_second_replicas(&self) -> bool {
        (0..self.stripes()).all(|stripe| self.holders(stripe).len() > 1)
    }

    pub fn set_holders(&mut self, stripe: u32, holders: Holders) {
        match self.moved.binary_search_by_key(&stripe, |&(moved, _)| moved) {
            Ok(position) => self.moved[position].1 = holders,
            Err(position) => self.moved.insert(position, (stripe, holders)),
        }
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        (0..self.stripes()).any(|stripe| self.holders(stripe).contains(&node))
    }

    /// Returns every node that may hold any stripe, each once.
    pub fn all_holders(&self) -> Vec<NodeId> {
        let mut nodes: Vec<NodeId> = (0..self.stripes()).flat_map(|stripe| self.holders(stripe)).collect();
        nodes.push(self.home);
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    pub fn mean_piece_bytes(&self) -> u64 {
        self.bytes / u64::from(self.pieces.max(1))
    }
}
