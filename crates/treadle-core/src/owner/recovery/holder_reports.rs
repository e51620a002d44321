//! Keeping the owner's lists of holders true, while the holders replace lost replicas by themselves.
//!
//! Each node reports its own replicas, at once when it takes one in a repair, and again whenever it looks for orphans. The
//! owner lists any node that has a replica of the attempt that counts. It never has such a replica deleted, because other
//! holders may be counting on it.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use crate::Set;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::replica_locations::ReplicaLocations;

#[derive(Debug, Default)]
pub(super) struct HolderReports {
    /// The reports that overtook the result which they are about. Each is applied once that result has arrived.
    early: Set<(NodeId, AttemptId, Range<u32>)>,
    /// The unavailable records with a new holder for a stripe that had a healthy one. After a wave there are hundreds of such
    /// reports for each record, so they share one examination at the next tick.
    reinforced: Set<RecordId>,
}

/// Where an attempt's replicas are, if this is the attempt that counts.
fn locations_of(objects: &Objects, attempt_id: AttemptId) -> Option<Arc<ReplicaLocations>> {
    objects.get(attempt_id.record)?.locations().filter(|locations| locations.attempt == attempt_id.attempt).cloned()
}

impl HolderReports {
    /// Takes in that a node has a replica, and returns whether the replica is wanted. `is_expected` says whether the
    /// attempt's result is still on its way.
    pub fn on_replica(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        node: NodeId,
        (attempt_id, indices): (AttemptId, Range<u32>),
        is_expected: bool,
    ) -> bool {
        let id = attempt_id.record;
        let is_named_by_standby_record = objects.add_standby_holder(node, attempt_id, indices.clone());
        if let Some(locations) = locations_of(objects, attempt_id) {
            self.add_holder(ctx, objects, id, locations, node, indices);
            // The driver may know where a dead worker's replicas are only because it once read them as a borrower.
            return is_named_by_standby_record || objects.owns(id) || !ctx.is_dead(id.owner);
        }
        if is_expected {
            self.early.insert((node, attempt_id, indices));
        }
        is_named_by_standby_record || is_expected || objects.is_former_attempt(attempt_id)
    }

    pub fn examine_reinforced(&mut self, objects: &mut Objects) {
        self.reinforced.drain().for_each(|id| objects.examine_soon(id));
    }

    pub fn take_early_reports(&mut self) -> Set<(NodeId, AttemptId, Range<u32>)> {
        mem::take(&mut self.early)
    }

    pub fn on_replica_lost(&mut self, objects: &mut Objects, node: NodeId, attempt_id: AttemptId, indices: Range<u32>) {
        let Some(locations) = locations_of(objects, attempt_id) else {
            return self.early.retain(|report| (report.0, report.1) != (node, attempt_id));
        };
        // An heir is not told which pieces their creator trims. It finds out when a rerun reads one of them.
        let (id, is_one_piece) = (attempt_id.record, indices.len() == 1 && locations.pieces > 1);
        if is_one_piece && objects.owns(id) && objects[id].is_possibly_freed(indices.clone()) {
            objects.on_piece_freed(id.object(indices.start));
            objects.ask_for_if_trimmed(id.object(indices.start));
            objects.examine_soon(id);
        }
        if objects[id].has_trimmed(indices.clone()) {
            return;
        }
        for (held, holders) in locations.holdings_with(indices) {
            if holders.contains(&node) {
                objects.set_holders(id, held.start, holders.into_iter().filter(|&it| it != node).collect());
                objects.examine_soon(id);
            }
        }
    }

    pub fn check_invariants(&self, ctx: &Context) {
        let is_own = |(_, attempt_id, _): &(_, AttemptId, _)| attempt_id.record.owner == ctx.id() || ctx.is_driver();
        assert!(self.early.iter().all(is_own), "a result is expected for another process's record");
    }

    fn add_holder(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        id: RecordId,
        locations: Arc<ReplicaLocations>,
        node: NodeId,
        indices: Range<u32>,
    ) {
        if node == locations.home && locations.is_as_planned() {
            return;
        }
        let holdings = Vec::from_iter(locations.holdings_with(indices).filter(|(_, holders)| !holders.contains(&node)));
        // The locations would have to be copied if they were changed while this still shared them.
        drop(locations);
        for (held, mut holders) in holdings {
            if holders.iter().all(|&holder| ctx.health(holder) != Health::Healthy) {
                objects.examine_soon(id);
            } else if objects.unavailable().contains(id) {
                self.reinforced.insert(id);
            }
            if holders.iter().filter(|&&holder| ctx.health(holder) == Health::Healthy).count() < 2 {
                objects.on_holder_replaced(id);
            }
            holders.retain(|&mut holder| ctx.health(holder) != Health::Dead);
            holders.push(node);
            objects.set_holders(id, held.start, holders);
            // The new holder was not among those who were told to delete the pieces that have been freed.
            objects.repeat_trim(id, node);
        }
    }
}
