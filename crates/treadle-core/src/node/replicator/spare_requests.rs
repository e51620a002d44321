//! The owners that wait for spare replicas to be made, before they forget the tasks that could make those results again.

use super::repair_planner::RepairPlanner;
use super::replica_table::ReplicaTable;
use crate::node::context::Context;
use crate::node::store::StripeId;
use crate::protocol::ids::OwnerId;
use crate::protocol::message::{NodeToOwner, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::{RETRY_REPAIR_AFTER, SHORTAGE_LASTS_AFTER};

#[derive(Debug, Default)]
pub(super) struct SpareRequests {
    /// Each request has the time from which a lack of room ends it, the stripes that may still be copied, and whether
    /// any has been given up on.
    waiting: Vec<(OwnerId, RequestId, Time, Vec<StripeId>, bool)>,
}

impl SpareRequests {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn add(&mut self, now: Time, owner: OwnerId, id: RequestId, stripes: Vec<StripeId>, waits_for_room: bool) {
        let since = if waits_for_room { now + SHORTAGE_LASTS_AFTER } else { now.earlier_by(RETRY_REPAIR_AFTER) };
        self.waiting.push((owner, id, since, stripes, false));
    }

    /// Call this just after the planner has assessed the table.
    pub fn answer_if_done(&mut self, ctx: &mut Context, table: &ReplicaTable, planner: &RepairPlanner) {
        self.waiting.retain_mut(|(owner, id, since, stripes, has_lacked_room)| {
            stripes.retain(|stripe| {
                let Some((_, set)) = table.get(stripe).filter(|(_, set)| planner.is_short(set)) else { return false };
                let is_expected = planner.expects_to_copy(set, *since);
                *has_lacked_room |= !is_expected;
                is_expected
            });
            if stripes.is_empty() {
                ctx.send_to_owner(*owner, NodeToOwner::SparesMade { id: *id, has_lacked_room: *has_lacked_room });
            }
            !stripes.is_empty() && !ctx.is_dead(*owner)
        });
    }
}
