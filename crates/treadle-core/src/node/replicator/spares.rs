//! Gives up spare replicas when their room is needed.
//!
//! Once a job has had to forget some of its lineage, its results with one replica can no longer rely on a rerun. Each is
//! given a *spare* replica as soon as some node has room. A spare replica must never be the cause of a full disk, so a node
//! that needs room offers its spare to the other holder, and deletes it once that holder has agreed to do without it.
//! A holder agrees only if it is staying and has every piece, and of two that offer to each other only one agrees.

use super::replica_table::{ReplicaSet, ReplicaTable};
use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::store::{Store, StripeId};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::{LIST_LIMIT, NodeToNode};

#[derive(Debug, Default)]
pub(super) struct Spares {
    /// The replicas that this node has offered to delete, each with the holder that has yet to answer.
    offered: Map<AttemptId, NodeId>,
}

/// An output with one replica has a single stripe.
fn stripe_of(table: &ReplicaTable, attempt_id: AttemptId) -> Option<(StripeId, &ReplicaSet)> {
    let stripe = table.stripes_of(attempt_id).pop()?;
    let (_, set) = table.get(&stripe).filter(|(_, set)| set.wants_spare())?;
    Some((stripe, set))
}

impl Spares {
    pub fn offer_all(&mut self, ctx: &mut Context, peers: &Peers, table: &ReplicaTable) {
        for (set, group) in table.groups().filter(|(set, _)| set.is_spare()) {
            let Some(holder) = set.whole().find(|&node| peers.is_healthy(ctx, node)) else { continue };
            let attempt_ids = group.stripes.iter().map(|stripe| stripe.attempt_id);
            let attempt_ids = Vec::from_iter(attempt_ids.filter(|it| !self.offered.contains_key(it)));
            self.offered.extend(attempt_ids.iter().map(|&attempt_id| (attempt_id, holder)));
            for attempt_ids in attempt_ids.chunks(LIST_LIMIT) {
                ctx.send_to_node(holder, NodeToNode::OfferSpares(attempt_ids.to_vec()));
            }
        }
    }

    /// Answers an offer, and returns the stripes for which the sender no longer counts as a holder.
    pub fn on_offer(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        (store, table): (&Store, &ReplicaTable),
        from: NodeId,
        attempt_ids: Vec<AttemptId>,
    ) -> Vec<StripeId> {
        let is_dependable = !peers.is_leaving() && store.disk_unreadable_for(ctx).is_zero();
        let (mut stripes, mut refused) = (Vec::new(), Vec::new());
        for attempt_id in attempt_ids {
            let will_keep = self.offered.get(&attempt_id).is_none_or(|&to| to == from && ctx.me() < from);
            match stripe_of(table, attempt_id).filter(|_| is_dependable && will_keep) {
                Some((stripe, _)) if store.parts().gaps_in(&stripe).is_empty() => stripes.push(stripe),
                _ => refused.push(attempt_id),
            }
        }
        let agreed = stripes.iter().map(|stripe| stripe.attempt_id).collect();
        ctx.send_to_node(from, NodeToNode::SparesAnswered { agreed, refused });
        stripes
    }

    pub fn on_answer(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        table: &ReplicaTable,
        (agreed, refused): (Vec<AttemptId>, Vec<AttemptId>),
    ) {
        agreed.iter().chain(&refused).for_each(|attempt_id| _ = self.offered.remove(attempt_id));
        for (stripe, set) in agreed.into_iter().filter_map(|attempt_id| stripe_of(table, attempt_id)) {
            for &node in set.co_holders() {
                let StripeId { attempt_id, indices } = stripe.clone();
                ctx.send_to_node(node, NodeToNode::ReplicaLost { attempt_id, indices });
            }
            store.remove_spare(ctx, stripe);
        }
    }

    pub fn on_node_died(&mut self, node: NodeId) {
        self.offered.retain(|_, to| *to != node);
    }
}
