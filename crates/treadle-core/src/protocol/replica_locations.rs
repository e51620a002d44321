//! Says which nodes hold the replicas of a stored record.
//!
//! The first replica stays whole on the node that made the record. The second replica is divided by index into stripes,
//! as its `Striping` says. If the node that made the record had no room, every stripe is listed as moved, and that node
//! holds none.
//!
//! Only this file numbers stripes. Everything else names pieces by their indices, and asks who holds them. How the bytes
//! got there, by which link and in whose company, leaves no trace here.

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

    pub fn mean_piece_bytes(&self) -> u64 {
        self.bytes / u64::from(self.pieces.max(1))
    }
}

/// These methods say who holds which pieces. A holder is a node that was given the pieces, and may have died since.
impl ReplicaLocations {
    /// Returns the holders of a piece, with the best one to read from first.
    pub fn holders_of(&self, index: u32) -> Holders {
        self.holders(self.striping.stripe_of(index))
    }

    /// Lists the record's pieces in ranges, each with its holders. A range is copied, repaired and lost as a whole.
    pub fn holdings(&self) -> impl ExactSizeIterator<Item = (Range<u32>, Holders)> {
        (0..self.stripes()).map(|stripe| self.holding(stripe))
    }

    /// Lists those of the `holdings` that have any of these pieces.
    pub fn holdings_with(&self, indices: Range<u32>) -> impl Iterator<Item = (Range<u32>, Holders)> {
        let (first, end) = (self.striping.stripe_of(indices.start), indices.end.min(self.pieces));
        let stripes = if indices.start < end { first..self.striping.stripe_of(end - 1) + 1 } else { 0..0 };
        stripes.map(|stripe| self.holding(stripe))
    }

    /// Whether every piece has a holder that passes the test.
    pub fn is_all_held_by(&self, test: impl Fn(NodeId) -> bool) -> bool {
        (0..self.stripes()).all(|stripe| self.holders(stripe).into_iter().any(&test))
    }

    /// Whether no piece is known to have fewer than two holders.
    pub fn has_second_replicas(&self) -> bool {
        (0..self.stripes()).all(|stripe| self.holders(stripe).len() > 1)
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        (0..self.stripes()).any(|stripe| self.holders(stripe).contains(&node))
    }

    /// Returns every node that may hold any piece, each once.
    pub fn all_holders(&self) -> Vec<NodeId> {
        let mut nodes: Vec<NodeId> = (0..self.stripes()).flat_map(|stripe| self.holders(stripe)).collect();
        nodes.push(self.home);
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// Replaces the holders of the one of the `holdings` that has this piece.
    pub fn set_holders(&mut self, index: u32, holders: Holders) {
        let stripe = self.striping.stripe_of(index);
        match self.moved.binary_search_by_key(&stripe, |&(moved, _)| moved) {
            Ok(position) => self.moved[position].1 = holders,
            Err(position) => self.moved.insert(position, (stripe, holders)),
        }
    }

    fn stripes(&self) -> u32 {
        (self.striping.stripes().len() as u32).max(1)
    }

    fn holding(&self, stripe: u32) -> (Range<u32>, Holders) {
        (self.striping.indices_of(stripe, self.pieces), self.holders(stripe))
    }

    fn holders(&self, stripe: u32) -> Holders {
        match self.moved.binary_search_by_key(&stripe, |&(moved, _)| moved) {
            Ok(position) => self.moved[position].1.clone(),
            Err(_) => self.planned_holders(stripe),
        }
    }
}

/// These methods compare the holders with the ones that were planned. They take time only for what has moved.
impl ReplicaLocations {
    /// Whether the record was placed by its stage's map, so that its siblings' pieces of an index are on one node.
    pub fn is_of_stage(&self) -> bool {
        self.striping.is_of_stage()
    }

    /// Returns the node that was meant to have this piece's second replica.
    pub fn sink_of(&self, index: u32) -> Option<NodeId> {
        self.sink(self.striping.stripe_of(index))
    }

    /// Whether the maker holds every piece, and each sink its own.
    pub fn is_as_planned(&self) -> bool {
        self.moved.is_empty()
    }

    /// Lists the `holdings` that may not be as planned, each by its first index.
    pub fn moved_holdings(&self) -> impl ExactSizeIterator<Item = (u32, &Holders)> {
        self.moved.iter().map(|(stripe, holders)| (self.striping.indices_of(*stripe, self.pieces).start, holders))
    }

    /// Lists the `holdings` that have no holder which passes the test. It tries each sink only if the maker fails.
    pub fn holdings_held_by_none(&self, test: impl Fn(NodeId) -> bool) -> Vec<(Range<u32>, Holders)> {
        let (is_maker_good, mut stripes, mut next) = (test(self.home), Vec::new(), 0);
        let is_bad_as_planned = |stripe: &u32| !self.sink(*stripe).is_some_and(&test);
        for (stripe, holders) in &self.moved {
            if !is_maker_good {
                stripes.extend((next..*stripe).filter(is_bad_as_planned));
            }
            stripes.extend((!holders.iter().copied().any(&test)).then_some(*stripe));
            next = stripe + 1;
        }
        if !is_maker_good {
            stripes.extend((next..self.stripes()).filter(is_bad_as_planned));
        }
        stripes.into_iter().map(|stripe| self.holding(stripe)).collect()
    }

    /// Lists the nodes that hold anything without being a sink. A node may be listed more than once, and so may a sink.
    pub fn other_holders(&self) -> impl Iterator<Item = NodeId> {
        self.moved.iter().flat_map(|(_, holders)| holders).copied().chain([self.home])
    }

    /// Lists the sinks that lack pieces which were meant for them.
    pub fn sinks_passed_over(&self) -> impl Iterator<Item = NodeId> {
        self.moved.iter().filter_map(|(stripe, holders)| self.sink(*stripe).filter(|node| !holders.contains(node)))
    }

    /// Returns a copy that names the planned holders wherever `will_do`, which is given those and the real ones.
    pub fn abridged(&self, will_do: impl Fn(&Holders, &Holders) -> bool) -> Self {
        let moved = self.moved.iter().filter(|(stripe, holders)| !will_do(&self.planned_holders(*stripe), holders));
        Self { moved: moved.cloned().collect(), striping: self.striping.clone(), origin: self.origin.clone(), ..*self }
    }

    fn planned_holders(&self, stripe: u32) -> Holders {
        match self.sink(stripe) {
            Some(second) if Some(second) == self.striping.node_of(stripe) => smallvec![second, self.home],
            Some(second) => smallvec![self.home, second],
            None => smallvec![self.home],
        }
    }

    /// That is the stripe's own node, unless it would fail together with `home` and another stripe's node would not.
    fn sink(&self, stripe: u32) -> Option<NodeId> {
        let (before, from) = self.striping.stripes().split_at_checked(stripe as usize)?;
        let candidates = || from.iter().chain(before).map(|stripe| stripe.node);
        let on_other_machines = || candidates().filter(|node| node.machine() != self.home.machine());
        let has_one_zone = self.striping.is_within_zone_of(self.home);
        on_other_machines()
            .find(|node| has_one_zone || !node.shares_zone_with(self.home))
            .or_else(|| on_other_machines().next())
            .or_else(|| candidates().find(|&node| node != self.home))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_holdings_without_a_good_holder_are_the_same_as_if_each_were_looked_at() {
        let nodes = [1, 2, 3, 4].map(|machine| NodeId::new(machine, 0));
        let moves: [&[(u32, &[usize])]; 3] = [&[], &[(0, &[]), (7, &[2])], &[(2, &[1, 3]), (4, &[0, 1])]];
        for (sinks, moves) in [&nodes[..], &[]].into_iter().flat_map(|sinks| moves.map(|it| (sinks, it))) {
            let (attempt, striping, moved) = (Attempt(0), Striping::even(sinks, 8), Vec::new());
            let mut locations = ReplicaLocations {
                attempt,
                pieces: 8,
                bytes: 0,
                largest_kib: 0,
                home: nodes[0],
                striping,
                moved,
                origin: None,
            };
            moves
                .iter()
                .for_each(|(index, to)| locations.set_holders(*index, to.iter().map(|&it| nodes[it]).collect()));
            for good in 0..16 {
                let is_good = |node| (0..4).any(|nth| good >> nth & 1 == 1 && nodes[nth] == node);
                let expected = locations.holdings().filter(|(_, holders)| !holders.iter().copied().any(is_good));
                assert_eq!(locations.holdings_held_by_none(is_good), Vec::from_iter(expected));
            }
        }
    }
}
