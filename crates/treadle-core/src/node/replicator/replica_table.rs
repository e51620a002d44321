//! Lists, for each stripe that this node holds, the other nodes that hold it too (its co-holders), and how many
//! replicas it should have.
//!
//! Stripes with the same co-holders are indexed together. A node has few peers, so there are few such groups however
//! many stripes the node holds, and the `repair_planner` can judge all the groups at every tick.
//!
//! The table only records what it is told. It does not know which co-holders are alive, and it holds no bytes.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::Map;
use crate::collections::count_down;
use crate::node::store::{StripeId, StripeMap, StripeSet};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::replica_locations::Holders;

/// Where a stripe's other replicas are, and how many replicas it should have in all.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ReplicaSet {
    /// The co-holders are sorted, so that equal sets compare equal. Some of these nodes may have died since they were
    /// listed.
    co_holders: Holders,
    /// The co-holders that cannot serve some piece that this node has, and so do not count as a replica. They are
    /// sorted too.
    lacking: Holders,
    second_copy: bool,
    /// The stripe should have one more replica than it was made with, while there is room for it.
    wants_spare: bool,
    /// The co-holder that makes that replica, for as long as it stays.
    spare_left_to: Option<NodeId>,
    /// The nodes that this node has yet to give a spare replica, for a checkpoint.
    wanted_on: Holders,
    /// This node's replica came to it as a spare one.
    is_spare: bool,
    /// The stripe is from a task that may be run again.
    is_recomputable: bool,
}

impl ReplicaSet {
    pub fn new(co_holders: impl IntoIterator<Item = NodeId>, second_copy: bool) -> Self {
        let mut co_holders: Holders = co_holders.into_iter().collect();
        co_holders.sort_unstable();
        co_holders.dedup();
        Self {
            co_holders,
            lacking: Holders::new(),
            second_copy,
            wants_spare: false,
            spare_left_to: None,
            wanted_on: Holders::new(),
            is_spare: false,
            is_recomputable: false,
        }
    }

    pub fn co_holders(&self) -> &[NodeId] {
        &self.co_holders
    }

    pub fn lacking(&self) -> &[NodeId] {
        &self.lacking
    }

    /// Lists the co-holders that have every piece that this node has.
    pub fn whole(&self) -> impl Iterator<Item = NodeId> {
        self.co_holders.iter().copied().filter(|node| !self.lacking.contains(node))
    }

    pub fn second_copy(&self) -> bool {
        self.second_copy
    }

    pub fn wants_spare(&self) -> bool {
        self.wants_spare
    }

    pub fn spare_left_to(&self) -> Option<NodeId> {
        self.spare_left_to
    }

    pub fn wanted_on(&self) -> &[NodeId] {
        &self.wanted_on
    }

    pub fn is_spare(&self) -> bool {
        self.is_spare
    }

    pub fn spare_if(self, is_spare: bool) -> Self {
        Self { is_spare, ..self }
    }

    pub fn is_recomputable(&self) -> bool {
        self.is_recomputable
    }

    /// Whether only its copies keep the stripe, and it is meant to outlive a node.
    pub fn is_irreplaceable(&self) -> bool {
        (!self.is_recomputable || self.wants_spare) && self.copies_wanted() > 1
    }

    pub fn recomputable_if(self, is_recomputable: bool) -> Self {
        Self { is_recomputable, ..self }
    }

    pub fn copies_wanted(&self) -> usize {
        1 + usize::from(self.second_copy)
    }
}

#[derive(Debug, Default)]
pub(super) struct ReplicaTable {
    stripes: StripeMap<Stripe>,
    groups: Map<Arc<ReplicaSet>, Group>,
    /// How many groups each co-holder is in. Repairs after a wave make thousands of groups of the same few hundred nodes.
    co_holders: Map<NodeId, usize>,
}

#[derive(Debug)]
struct Stripe {
    bytes: u64,
    /// The stripes of a group share this with the group's key.
    set: Arc<ReplicaSet>,
}

/// The stripes that have the same replica set. A group is never empty.
#[derive(Debug, Default)]
pub(super) struct Group {
    pub bytes: u64,
    pub stripes: StripeSet,
}

impl ReplicaTable {
    /// Records a stripe, in place of any earlier entry for it. A stripe with no bytes left needs no entry.
    pub fn insert(&mut self, id: StripeId, bytes: u64, set: ReplicaSet) {
        self.remove(&id);
        if bytes == 0 {
            return;
        }
        let set = self.groups.get_key_value(&set).map_or_else(|| Arc::new(set), |(shared, _)| shared.clone());
        let group = self.groups.entry(set.clone()).or_insert_with(|| {
            set.co_holders.iter().for_each(|&node| *self.co_holders.entry(node).or_default() += 1);
            Group::default()
        });
        group.bytes += bytes;
        group.stripes.insert(id.clone(), ());
        self.stripes.insert(id, Stripe { bytes, set });
    }

    /// Returns the stripe's size and its replica set, if the table had it.
    pub fn remove(&mut self, id: &StripeId) -> Option<(u64, ReplicaSet)> {
        let stripe = self.stripes.remove(id)?;
        let group = self.groups.get_mut(&stripe.set).expect("every stripe is in the group of its replica set");
        group.bytes -= stripe.bytes;
        group.stripes.remove(id);
        if group.stripes.is_empty() {
            self.groups.remove(&stripe.set);
            stripe.set.co_holders.iter().for_each(|&node| count_down(&mut self.co_holders, node));
        }
        Some((stripe.bytes, Arc::unwrap_or_clone(stripe.set)))
    }

    pub fn get(&self, id: &StripeId) -> Option<(u64, &ReplicaSet)> {
        self.stripes.get(id).map(|stripe| (stripe.bytes, &*stripe.set))
    }

    pub fn metadata_bytes(&self) -> u64 {
        self.stripes.bytes() + self.groups.values().map(|group| group.stripes.bytes()).sum::<u64>()
    }

    /// Adds the co-holder `added`, if there is one, and keeps those of the others that pass `keep`.
    pub fn update_co_holders(&mut self, id: &StripeId, added: Option<NodeId>, keep: impl Fn(NodeId) -> bool) {
        if let Some((bytes, mut set)) = self.remove(id) {
            set.wanted_on.retain(|node| Some(*node) != added);
            let kept = set.co_holders.iter().copied().filter(|&node| keep(node));
            let ReplicaSet { co_holders, lacking, .. } = ReplicaSet::new(kept.chain(added), set.second_copy);
            self.insert(id.clone(), bytes, ReplicaSet { co_holders, lacking, ..set });
        }
    }

    /// Notes that this node should give a stripe a spare replica.
    pub fn want_spare(&mut self, id: &StripeId) {
        if self.get(id).is_some_and(|(_, set)| !set.wants_spare || set.spare_left_to.is_some())
            && let Some((bytes, set)) = self.remove(id)
        {
            self.insert(id.clone(), bytes, ReplicaSet { wants_spare: true, spare_left_to: None, ..set });
        }
    }

    /// Notes that a co-holder should. Only the first such news counts, or two holders could leave it to each other.
    pub fn leave_spare_to(&mut self, id: &StripeId, maker: NodeId) {
        if self.get(id).is_some_and(|(_, set)| !set.wants_spare)
            && let Some((bytes, set)) = self.remove(id)
        {
            self.insert(id.clone(), bytes, ReplicaSet { wants_spare: true, spare_left_to: Some(maker), ..set });
        }
    }

    /// Notes that this node should give a stripe a spare replica on each of these nodes.
    pub fn want_on(&mut self, id: &StripeId, nodes: &[NodeId]) {
        if let Some((bytes, set)) = self.remove(id) {
            let wanted_on = nodes.iter().copied().filter(|node| !set.co_holders.contains(node)).collect();
            self.insert(id.clone(), bytes, ReplicaSet { wanted_on, ..set });
        }
    }

    /// Says afresh which co-holders are lacking. Call it after anything that gives the stripe a new set.
    pub fn set_lacking(&mut self, id: &StripeId, is_lacking: impl Fn(NodeId) -> bool) {
        if let Some((bytes, set)) = self.remove(id) {
            let lacking = set.co_holders.iter().copied().filter(|&node| is_lacking(node)).collect();
            self.insert(id.clone(), bytes, ReplicaSet { lacking, ..set });
        }
    }

    /// Measures an attempt's stripes again, after the store has removed or compacted some of its parts.
    pub fn resize(&mut self, attempt_id: AttemptId, bytes_within: impl Fn(Range<u32>) -> u64) {
        for id in self.stripes_of(attempt_id) {
            let bytes = bytes_within(id.indices.clone());
            if self.get(&id).is_some_and(|(recorded, _)| recorded != bytes)
                && let Some((_, set)) = self.remove(&id)
            {
                self.insert(id, bytes, set);
            }
        }
    }

    pub fn stripes_of(&self, attempt_id: AttemptId) -> SmallVec<[StripeId; 1]> {
        self.stripes.stripes_of(attempt_id).collect()
    }

    pub fn group(&self, set: &ReplicaSet) -> Option<&Group> {
        self.groups.get(set)
    }

    pub fn groups(&self) -> impl Iterator<Item = (&ReplicaSet, &Group)> {
        self.groups.iter().map(|(set, group)| (&**set, group))
    }

    /// Lists every node that shares a stripe with this node.
    pub fn co_holders(&self) -> impl Iterator<Item = NodeId> {
        self.co_holders.keys().copied()
    }

    pub fn check_invariants(&self, stored_bytes: impl Fn(&StripeId) -> u64) {
        for (set, group) in self.groups() {
            let mut group_bytes = 0;
            for ref id in group.stripes.iter() {
                let stored = stored_bytes(id);
                assert!(stored > 0, "the replica table lists a stripe that is not stored: {id:?}");
                let listed = self.get(id).filter(|(_, listed)| *listed == set);
                group_bytes += listed.unwrap_or_else(|| panic!("a stripe is in the wrong group: {id:?}")).0;
            }
            assert!(group_bytes > 0 && group_bytes == group.bytes, "a group has miscounted its bytes: {set:?}");
        }
        let listed: usize = self.groups.keys().map(|set| set.co_holders.len()).sum();
        assert_eq!(listed, self.co_holders.values().sum(), "the co-holders are miscounted");
        let grouped: usize = self.groups.values().map(|group| group.stripes.len()).sum();
        assert_eq!(self.stripes.len(), grouped, "a stripe would never be repaired");
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::protocol::ids::{Attempt, OwnerId, RecordId};

    pub fn stripe(serial: u64, indices: Range<u32>) -> StripeId {
        let record = RecordId { owner: OwnerId::driver(NodeId::from_bits(0), 0), serial, item: 0 };
        StripeId { attempt_id: AttemptId { record, attempt: Attempt(0) }, indices }
    }

    fn set(co_holders: &[u64]) -> ReplicaSet {
        ReplicaSet::new(co_holders.iter().copied().map(NodeId::from_bits), true)
    }

    fn sizes(table: &ReplicaTable, sets: &[&[u64]]) -> Vec<Option<u64>> {
        sets.iter().map(|co_holders| table.group(&set(co_holders)).map(|group| group.bytes)).collect()
    }

    #[test]
    fn a_stripe_moves_between_groups_as_its_co_holders_change() {
        let mut table = ReplicaTable::default();
        table.insert(stripe(1, 0..2), 10, set(&[2]));
        table.insert(stripe(2, 0..2), 5, set(&[2]));
        table.update_co_holders(&stripe(1, 0..2), Some(NodeId::from_bits(1)), |_| true);
        assert_eq!(sizes(&table, &[&[2], &[2, 1], &[]]), [Some(5), Some(10), None]);
        table.update_co_holders(&stripe(2, 0..2), None, |_| false);
        assert_eq!(sizes(&table, &[&[2], &[2, 1], &[]]), [None, Some(10), Some(5)]);
    }

    #[test]
    fn a_freed_stripe_leaves_the_table_and_a_compacted_one_shrinks() {
        let mut table = ReplicaTable::default();
        table.insert(stripe(1, 0..2), 10, set(&[2]));
        table.insert(stripe(1, 2..4), 10, set(&[3]));
        table.resize(stripe(1, 0..2).attempt_id, |indices| if indices.start == 0 { 0 } else { 4 });
        assert_eq!(sizes(&table, &[&[2], &[3]]), [None, Some(4)]);
        table.resize(stripe(1, 0..2).attempt_id, |_| 0);
        assert!(table.stripes.is_empty() && table.groups.is_empty() && table.co_holders.is_empty());
    }
}
