//! Divides the nodes that hold this process's replicas into small *circles*, which a wave is unlikely to take whole.
//!
//! The stripes of a stage are on every pair of machines, so any two losses destroy some, and a third copy in a random place
//! helps little. A stripe that is on every node of a circle is lost only with that circle, and there are few circles.

use std::cmp::Reverse;

use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberState};
use crate::protocol::replica_locations::Holders;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct Circles {
    /// All have the same size. The few nodes that are left over are in none.
    all: Vec<Holders>,
    of_node: Map<NodeId, usize>,
}

/// The least size at which losing a tenth of the nodes takes a whole circle once in a hundred times.
fn size_for(nodes: usize) -> usize {
    (3..).find(|&size| nodes <= size * 10_usize.pow(size as u32 - 2)).expect("the bound grows without limit").min(nodes)
}

impl Circles {
    pub fn renew(&mut self, ctx: &Context, holders: impl Iterator<Item = NodeId>) {
        let is_leaving = |node| ctx.cluster().member_state(node).is_some_and(MemberState::has_begun_to_drain);
        self.deal(holders.filter(|&node| ctx.health(node) == Health::Healthy && !is_leaving(node)).collect());
    }

    /// A circle that is whole stays, so that what it has need not be copied again.
    fn deal(&mut self, mut nodes: Set<NodeId>) {
        let size = size_for(nodes.len());
        self.all.retain(|circle| circle.len() == size && circle.iter().all(|node| nodes.contains(node)));
        self.all.iter().flatten().for_each(|node| _ = nodes.remove(node));
        // Neighbours in this order fail together, so each circle takes nodes that are far apart in it.
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_unstable_by_key(|node| (node.zone(), node.machine(), *node));
        let count = nodes.len() / size.max(1);
        self.all.extend((0..count).map(|first| (0..size).map(|nth| nodes[first + nth * nodes.len() / size]).collect()));
        self.of_node = (0..).zip(&self.all).flat_map(|(nth, circle)| circle.iter().map(move |&it| (it, nth))).collect();
    }

    pub fn size(&self) -> usize {
        self.all.first().map_or(0, Holders::len)
    }

    pub fn node_count(&self) -> usize {
        self.of_node.len()
    }

    /// The circle that has most of a stripe's holders. Makers have even shares of a stage, so theirs wins a tie.
    pub fn for_stripe(&self, holders: &[NodeId], maker: NodeId) -> &[NodeId] {
        let theirs = holders.iter().filter_map(|node| self.of_node.get(node)).map(|&nth| &self.all[nth]);
        let best =
            theirs.min_by_key(|it| Reverse((it.iter().filter(|it| holders.contains(it)).count(), it.contains(&maker))));
        best.or_else(|| self.all.get(maker.machine() as usize % self.all.len().max(1))).map_or(&[], |it| it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(machines: impl Iterator<Item = u32>) -> Set<NodeId> {
        machines.flat_map(|machine| (0..2).map(move |nth| NodeId::new(machine, nth))).collect()
    }

    #[test]
    fn circles_grow_with_the_cluster() {
        assert_eq!([0, 2, 3, 30, 31, 400, 401, 5000].map(size_for), [0, 2, 3, 3, 4, 4, 5, 5]);
    }

    #[test]
    fn a_circle_spans_machines_and_only_a_broken_one_changes() {
        let mut circles = Circles::default();
        circles.deal(nodes(0..13));
        let before = circles.all.clone();
        assert!(before.iter().all(|it| Set::from_iter(it.iter().map(|node| node.machine())).len() == 3));
        assert_eq!(circles.node_count(), 24);
        circles.deal(nodes(1..14));
        assert_eq!(before.iter().filter(|it| circles.all.contains(it)).count(), 6);
        assert_eq!(circles.node_count(), 24);
    }
}
