//! Takes in the replicas that other nodes push to this node.
//!
//! A push is acknowledged only after the store has admitted its replica. A replica that comes from a repair is also
//! announced to the other holders and to the owner, because the node that pushed it may be about to leave.
//!
//! The pushes of a batch are acknowledged together, when the last has come. A batch that comes slowly is acknowledged at each tick
//! as far as it has come, in the packet that its channel sends then anyway.

use super::replica_table::{ReplicaSet, ReplicaTable};
use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::store::{Admission, Store, StripeId};
use crate::protocol::ids::NodeId;
use crate::protocol::message::{Message, NodeToNode, PushOrigin, PushResult, RequestId};
use crate::protocol::segment::Segment;
use crate::protocol::time::Time;
use crate::protocol::timing::DISK_UNUSABLE_AFTER;

#[derive(Debug, Default)]
pub(super) struct Receiver {
    /// The pushes that have arrived and have not been answered, by their sender and id, each with when it arrived.
    unanswered: Map<(NodeId, RequestId), (StripeId, PushOrigin, Time)>,
    /// The nodes that are amid a batch, each with those of its pushes that have been stored and not acknowledged.
    held: Map<NodeId, Vec<RequestId>>,
}

fn acknowledge(ctx: &mut Context, to: NodeId, ids: impl IntoIterator<Item = RequestId>) {
    for id in ids {
        let reply = NodeToNode::Pushed { id, push_result: PushResult::Stored };
        ctx.transport.send_reply(to.into(), Message::NodeToNode(reply));
    }
}

impl Receiver {
    pub fn follow_batch(&mut self, ctx: &mut Context, from: NodeId, is_amid_batch: bool) {
        if is_amid_batch {
            self.held.entry(from).or_default();
        } else {
            acknowledge(ctx, from, self.held.remove(&from).unwrap_or_default());
        }
    }

    pub fn send_all_answers(&mut self, ctx: &mut Context) {
        self.held.drain().for_each(|(to, ids)| acknowledge(ctx, to, ids));
    }

    /// Declines a push, or returns true. The caller must then call `answer` later. `unverified` has the replica's bytes, unless
    /// they have been checked already.
    pub fn accept(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &Store,
        (from, id): (NodeId, RequestId),
        (stripe, unverified): (&StripeId, Option<&Segment>),
        origin: PushOrigin,
    ) -> bool {
        let is_draining = |node| peers.membership().member_state(node).is_some_and(|state| state.has_begun_to_drain());
        // A repair is verified here, and so is anything from a draining node, because a drain or a rolling restart may
        // destroy the source as soon as the push is acknowledged.
        let was_intact = match &origin {
            PushOrigin::Repair(repair) => repair.was_intact,
            PushOrigin::Commit { .. } => is_draining(from),
        };
        let is_damaged = was_intact && unverified.is_some_and(|segment| !ctx.is_intact(segment, stripe.attempt_id));
        ctx.counters.corrupt_copies += u64::from(is_damaged);
        let replaces_a_copy = matches!(&origin, PushOrigin::Repair(repair)
            if repair.is_from_a_drain
                || !repair.holders.contains(&from)
                || repair.holders.iter().any(|&holder| is_draining(holder)));
        // Owners take all the stripes on a failing disk to be out of reach, so new pieces would be of no use to one.
        // Any other repair may be spilled there too, so no sound copy may be given up for it. One that only adds a copy is
        // better than none, and a single bad file can make a sound disk look dead.
        let is_on_failing_disk = store.disk_unreadable_for(ctx) >= DISK_UNUSABLE_AFTER
            && (replaces_a_copy || store.parts().is_on_disk(stripe));
        // Spilling frees no metadata, so spare replicas leave half of the room for that to others.
        let is_crowded = || ctx.memory.metadata_bytes() > ctx.memory.metadata_limit(ctx.member().store_bytes) / 2;
        let is_in_the_way = origin.is_spare() && (store.is_making_room(ctx) || is_crowded());
        if is_damaged
            || is_on_failing_disk
            || (matches!(origin, PushOrigin::Repair(_)) && store.declines_repairs(ctx))
            || is_in_the_way
            || peers.is_leaving()
            || store.is_abandoned(ctx, stripe.attempt_id)
        {
            let push_result = if is_damaged { PushResult::Damaged } else { PushResult::Declined };
            ctx.send_to_node(from, NodeToNode::Pushed { id, push_result });
            return false;
        }
        self.unanswered.insert((from, id), (stripe.clone(), origin, ctx.now()));
        true
    }

    /// Whether an irreplaceable replica that had arrived by this time has yet to be admitted.
    pub fn has_unanswered_from_before(&self, time: Time) -> bool {
        self.unanswered.values().any(|(_, origin, at)| *at <= time && origin.is_irreplaceable())
    }

    /// Tells the node that pushed a replica whether the store has kept it, and records a kept replica in the table.
    /// Returns the replica's stripe.
    pub fn answer(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        table: &mut ReplicaTable,
        (from, id): (NodeId, RequestId),
        admission: Admission,
    ) -> StripeId {
        let (stripe, origin, _) = self.unanswered.remove(&(from, id)).expect("each push is answered once");
        let push_result = match admission {
            // This node began to drain while the store was making room. It may be about to leave, so it must not be
            // counted on.
            Admission::Admitted if peers.is_leaving() => PushResult::Declined,
            Admission::Admitted => PushResult::Stored,
            Admission::Full if store.may_make_room() => PushResult::NoRoomUnlessMade,
            Admission::Full => PushResult::NoRoom,
            Admission::Stalled => PushResult::Stalled,
        };
        if push_result == PushResult::Stored {
            let (holders, second_copy) = match &origin {
                PushOrigin::Commit { .. } => (&[from][..], true),
                PushOrigin::Repair(repair) => (&repair.holders[..], repair.second_copy),
            };
            let known = table.get(&stripe).map_or(&[][..], |(_, set)| set.co_holders());
            let set =
                ReplicaSet::new(holders.iter().chain(known).copied().filter(|&node| node != ctx.me()), second_copy);
            let is_spare = table.get(&stripe).map_or(origin.is_spare(), |(_, set)| set.is_spare());
            let wants_spare = table.get(&stripe).is_some_and(|(_, set)| set.wants_spare())
                || matches!(&origin, PushOrigin::Repair(repair) if repair.wants_spare);
            let set = set.spare_if(is_spare).recomputable_if(origin.is_recomputable());
            table.insert(stripe.clone(), store.parts().bytes_of(&stripe), set);
            if wants_spare {
                table.want_spare(&stripe);
            }
            peers.publish_that_replicas_exist(ctx);
            if let PushOrigin::Repair(repair) = &origin {
                let (attempt_id, replaces) = (stripe.attempt_id, Some(from).filter(|from| !holders.contains(from)));
                for node in holders.iter().copied().filter(|&node| node != ctx.me()).collect::<Vec<_>>() {
                    let (indices, gaps) = (stripe.indices.clone(), store.parts().gaps_in(&stripe));
                    ctx.send_to_node(node, NodeToNode::ReplicaAdded { attempt_id, indices, replaces, gaps });
                }
                // After a wave, hundreds of nodes would each send the same driver a packet for every stripe.
                let is_source_staying = replaces.is_none() && !repair.is_from_a_drain;
                let may_wait = peers.uses_relays() && is_source_staying && repair.is_recomputable && !wants_spare;
                store.report_added(ctx, stripe.clone(), may_wait);
            }
        }
        match (origin, push_result, self.held.get_mut(&from)) {
            (PushOrigin::Commit { .. }, PushResult::Stored, Some(held)) => held.push(id),
            (PushOrigin::Commit { .. }, PushResult::Stored, None) => acknowledge(ctx, from, [id]),
            _ => ctx.send_to_node(from, NodeToNode::Pushed { id, push_result }),
        }
        stripe
    }
}
