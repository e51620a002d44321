//! The totals of the owned records' replicas, and telling their holders to delete them.

use std::sync::Arc;

use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::message::OwnerToNode;
use crate::protocol::replica_locations::ReplicaLocations;

/// The replicas of a record with this many stripes are deleted only at the next tick. The end of a shuffle then costs each
/// node a packet or two, instead of one for every record.
const BATCH_DELETIONS_FROM_STRIPES: usize = 8;

/// The results of a stage have the same holders, of which there may be a thousand, so this many share their messages.
const MOST_DELETED_TOGETHER: usize = 256;

type Deletion = (AttemptId, Arc<ReplicaLocations>);

#[derive(Debug, Default)]
pub struct OwnedReplicas {
    stored_records: usize,
    /// What those records take up, with two replicas of each.
    stored_bytes: u64,
    /// Every node that has had a replica since this process last had no stored record.
    holders: Set<NodeId>,
    deletions_for_next_tick: Vec<Deletion>,
    due_deletions: Vec<Deletion>,
}

impl OwnedReplicas {
    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn has_any(&self) -> bool {
        self.stored_records > 0
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.iter().copied()
    }

    pub fn has_deletions_for_next_tick(&self) -> bool {
        !self.deletions_for_next_tick.is_empty()
    }

    pub fn has_due_deletions(&self) -> bool {
        !self.due_deletions.is_empty()
    }

    pub(super) fn add(&mut self, locations: &ReplicaLocations) {
        self.stored_records += 1;
        self.stored_bytes += 2 * locations.bytes;
        self.watch_holders_of(locations);
    }

    pub(super) fn remove(&mut self, locations: &ReplicaLocations) {
        self.stored_bytes -= 2 * locations.bytes;
        self.stored_records -= 1;
        if self.stored_records == 0 {
            self.holders.clear();
        }
    }

    pub(super) fn watch_holders_of(&mut self, locations: &ReplicaLocations) {
        self.watch(locations.striping.nodes().chain(locations.other_holders()));
    }

    pub(super) fn watch(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.holders.extend(nodes);
    }

    /// Tells the holders to delete an attempt's replicas. No later attempt has the same id, so it does not matter what
    /// overtakes a deletion.
    pub(super) fn delete(&mut self, ctx: &mut Context, id: RecordId, locations: Arc<ReplicaLocations>) {
        let deletion = (locations.stored_as(id), locations);
        if deletion.1.holdings().len() < BATCH_DELETIONS_FROM_STRIPES {
            send_deletions(ctx, &[deletion]);
        } else {
            self.deletions_for_next_tick.push(deletion);
        }
    }

    pub(super) fn delete_at_next_tick(&mut self, id: RecordId, locations: Arc<ReplicaLocations>) {
        self.deletions_for_next_tick.push((locations.stored_as(id), locations));
    }

    pub(super) fn make_deletions_due(&mut self) {
        self.due_deletions.append(&mut self.deletions_for_next_tick);
    }

    pub(super) fn send_one_deletion(&mut self, ctx: &mut Context) {
        let Some((_, last)) = self.due_deletions.last() else { return };
        let is_sibling = |(_, it): &&Deletion| it.is_of_stage() && it.striping == last.striping;
        let count = self.due_deletions.iter().rev().take(MOST_DELETED_TOGETHER).take_while(is_sibling).count().max(1);
        send_deletions(ctx, &self.due_deletions.split_off(self.due_deletions.len() - count));
    }

    pub(super) fn check_invariants<'a>(&self, stored: impl Iterator<Item = &'a ReplicaLocations>) {
        let (mut records, mut bytes) = (0, 0);
        for locations in stored {
            (records, bytes) = (records + 1, bytes + 2 * locations.bytes);
            let is_watched = |node| self.holders.contains(node);
            assert!(locations.all_holders().iter().all(is_watched), "a holder is not watched: {locations:?}");
        }
        assert_eq!((self.stored_records, self.stored_bytes), (records, bytes), "the stored records are miscounted");
    }
}

/// The records must have the same striping.
fn send_deletions(ctx: &mut Context, deletions: &[Deletion]) {
    let mut holders = deletions[0].1.all_holders();
    holders.extend(deletions[1..].iter().flat_map(|(_, locations)| locations.other_holders()));
    holders.extend(deletions.get(1).into_iter().flat_map(|(_, locations)| locations.striping.nodes()));
    holders.sort_unstable();
    holders.dedup();
    let attempt_ids: Arc<[AttemptId]> = deletions.iter().map(|&(attempt_id, _)| attempt_id).collect();
    holders.into_iter().for_each(|node| ctx.send_to_node(node, OwnerToNode::DeleteReplicas(attempt_ids.clone())));
}
