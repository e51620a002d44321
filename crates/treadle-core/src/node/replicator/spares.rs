//! Gives up spare replicas when their room is needed.
//!
//! A result whose lineage is forgotten can no longer rely on a rerun, so it is given a *spare* replica as soon as some node
//! has room. A spare replica must never be the cause of a full disk, so a node that needs room offers its spare to another
//! holder, and deletes it once that holder has agreed to do without it. A holder agrees only if it is staying, has every
//! piece, and knows of as many replicas as the stripe asked for. Of two that offer to each other only one agrees.

use std::ops::Range;

use super::refuges::Refuges;
use super::replica_table::{ReplicaSet, ReplicaTable};
use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::store::{Store, StripeId};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::{LIST_LIMIT, NodeToNode};

type Stripes = Vec<(AttemptId, Range<u32>)>;

#[derive(Debug, Default)]
pub(super) struct Spares {
    /// The replicas that this node has offered to delete, each with the holder that has yet to answer.
    offered: Map<StripeId, NodeId>,
}

fn stripe_id((attempt_id, indices): (AttemptId, Range<u32>)) -> StripeId {
    StripeId { attempt_id, indices }
}

impl Spares {
    pub fn offer_all(&mut self, ctx: &mut Context, peers: &Peers, table: &ReplicaTable) {
        for (set, group) in table.groups().filter(|(set, _)| set.is_spare()) {
            let Some(holder) = set.whole().find(|&node| peers.is_healthy(ctx, node)) else { continue };
            let unoffered = group.stripes.iter().filter(|stripe| !self.offered.contains_key(stripe));
            let stripes = Stripes::from_iter(unoffered.map(|stripe| (stripe.attempt_id, stripe.indices.clone())));
            self.offered.extend(stripes.iter().map(|stripe| (stripe_id(stripe.clone()), holder)));
            for stripes in stripes.chunks(LIST_LIMIT) {
                ctx.send_to_node(holder, NodeToNode::OfferSpares(stripes.to_vec()));
            }
        }
    }

    /// Answers an offer, and returns the stripes for which the sender no longer counts as a holder.
    pub fn on_offer(
        &self,
        ctx: &mut Context,
        peers: &Peers,
        (store, table, refuges): (&Store, &ReplicaTable, &Refuges),
        from: NodeId,
        stripes: Stripes,
    ) -> Vec<StripeId> {
        let is_dependable = !peers.is_leaving() && store.disk_unreadable_for(ctx).is_zero();
        let is_staying = |node: &NodeId| {
            peers.is_healthy(ctx, *node)
                && peers.membership().member_state(*node).is_some_and(|state| !state.has_begun_to_drain())
        };
        let has_enough = |set: &ReplicaSet| {
            1 + set.whole().filter(|node| *node != from && is_staying(node)).count() >= set.copies_wanted()
                && !refuges.relies_on(from, set)
        };
        let (agreed, refused): (Stripes, Stripes) = stripes.into_iter().partition(|stripe| {
            let stripe = &stripe_id(stripe.clone());
            let will_keep = self.offered.get(stripe).is_none_or(|&to| to == from && ctx.me() < from);
            let is_whole = || store.parts().gaps_in(stripe).is_empty();
            is_dependable && will_keep && table.get(stripe).is_some_and(|(_, set)| has_enough(set)) && is_whole()
        });
        let stripes = agreed.iter().cloned().map(stripe_id).collect();
        ctx.send_to_node(from, NodeToNode::SparesAnswered { agreed, refused });
        stripes
    }

    pub fn on_answer(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        table: &ReplicaTable,
        (agreed, refused): (Stripes, Stripes),
    ) {
        agreed.iter().chain(&refused).for_each(|stripe| _ = self.offered.remove(&stripe_id(stripe.clone())));
        for stripe in agreed.into_iter().map(stripe_id) {
            let Some((_, set)) = table.get(&stripe) else { continue };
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
