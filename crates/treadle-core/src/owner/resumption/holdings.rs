//! What the nodes said that they had of the earlier lives' results, as this life began.
//!
//! A ledger says where a result was put. Only its holders know whether it has been freed, trimmed, lost or copied since.

use std::ops::Range;
use std::sync::Arc;

use crate::Map;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, OwnerId};
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::resume::Holding;
use crate::ref_counts::RefCounts;

/// The holdings of each node that has answered, in order.
#[derive(Debug, Default)]
pub(super) struct Holdings(Map<NodeId, Vec<Holding>>);

fn place(AttemptId { record, attempt }: AttemptId, later_by: u32) -> (OwnerId, Attempt, u64) {
    (record.owner, attempt, record.serial.saturating_add(later_by.into()))
}

impl Holdings {
    pub fn insert(&mut self, node: NodeId, mut holdings: Vec<Holding>) {
        holdings.sort_unstable_by_key(|it| place(it.first, 0));
        self.0.insert(node, holdings);
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, holdings)| !holdings.is_empty()).map(|(node, _)| *node)
    }

    fn pieces(&self, node: NodeId, attempt_id: AttemptId) -> &[Range<u32>] {
        let holdings = self.0.get(&node).map_or(&[][..], Vec::as_slice);
        let before = &holdings[..holdings.partition_point(|it| place(it.first, 0) <= place(attempt_id, 0))];
        before.last().filter(|it| place(attempt_id, 0) < place(it.first, it.count)).map_or(&[], |it| &it.indices)
    }

    /// Returns the pieces that are left of a result, and corrects the holders of the stripes that have moved. The others were
    /// freed. If any was lost, none counts: somebody still wanted that piece, and it takes the whole task to make it.
    pub fn locate(&self, attempt_id: AttemptId, locations: &mut Arc<ReplicaLocations>) -> RefCounts {
        let mut left = RefCounts::default();
        if locations.is_as_planned() && self.pieces(locations.home, attempt_id).contains(&(0..locations.pieces)) {
            left.add(0..locations.pieces);
            return left;
        }
        // By the first index of each stripe, the pieces that each of its holders has.
        let mut found = Map::<u32, Vec<(NodeId, Range<u32>)>>::default();
        for &node in self.0.keys() {
            for pieces in self.pieces(node, attempt_id) {
                for (Range { start, end }, _) in locations.holdings_with(pieces.clone()) {
                    found.entry(start).or_default().push((node, start.max(pieces.start)..end.min(pieces.end)));
                }
            }
        }
        for (held, listed) in Vec::from_iter(locations.holdings()) {
            let found = found.remove(&held.start).unwrap_or_default();
            let by_node = || found.chunk_by(|a, b| a.0 == b.0);
            let count = |of_node: &[(NodeId, Range<u32>)]| of_node.iter().map(|(_, it)| it.len()).sum::<usize>();
            let Some(fullest) = by_node().max_by_key(|it| count(it)) else {
                if listed.iter().any(|node| self.0.contains_key(node)) {
                    continue;
                }
                return RefCounts::default();
            };
            fullest.iter().for_each(|(_, pieces)| left.add(pieces.clone()));
            let holders: Holders = by_node().filter(|it| count(it) == count(fullest)).map(|it| it[0].0).collect();
            if !holders.iter().any(|node| listed.contains(node)) {
                Arc::make_mut(locations).set_holders(held.start, holders);
            }
        }
        left
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::{sample_node, sample_record, stored_on};
    use crate::protocol::striping::Striping;

    /// Locates a result of eight pieces that node 1 made and striped over nodes 2 and 3, given what these nodes have.
    fn locate(answers: &[(u64, Range<u32>)]) -> (Vec<(u32, u32)>, Holders) {
        let attempt_id = |serial| AttemptId { record: sample_record(serial), attempt: Attempt(0) };
        let striping = Striping::even(&[sample_node(2), sample_node(3)], 8);
        let mut locations = Arc::new(ReplicaLocations { pieces: 8, striping, ..(*stored_on(0, [1, 2])).clone() });
        let mut holdings = Holdings::default();
        for (node, pieces) in answers {
            let holding = Holding { first: attempt_id(3), count: 4, indices: vec![pieces.clone()] };
            holdings.insert(sample_node(*node as _), vec![holding]);
        }
        assert!(holdings.locate(attempt_id(7), &mut locations).is_empty());
        let left = holdings.locate(attempt_id(6), &mut locations);
        (left.support().iter().map(|it| (it.start, it.end)).collect(), locations.holders_of(4))
    }

    #[test]
    fn a_stripe_that_was_freed_leaves_the_others_and_one_that_was_lost_does_not() {
        assert_eq!(locate(&[(2, 1..4), (3, 0..0)]).0, [(1, 4)]);
        assert_eq!(locate(&[(2, 0..4)]).0, []);
    }

    #[test]
    fn a_stripe_is_found_where_a_repair_has_put_it() {
        assert_eq!(locate(&[(2, 0..4), (4, 4..8)]), (vec![(0, 8)], [sample_node(4)][..].into()));
    }
}
