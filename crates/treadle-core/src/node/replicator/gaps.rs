//! Keeps track of the pieces that each holder of a stripe cannot serve, because they are damaged or unreadable.
//!
//! A replica with gaps is kept for the sake of its other pieces. It counts as a second replica only for a holder that has
//! none of the missing pieces itself. Two replicas with different gaps therefore each call for a repair, and fill each
//! other's gaps. Once a piece is lost everywhere, the replicas count for each other again.

use super::replica_table::ReplicaTable;
use crate::Map;
use crate::node::context::Context;
use crate::node::store::{Store, StripeId};
use crate::protocol::ids::NodeId;
use crate::protocol::message::NodeToNode;

#[derive(Debug, Default)]
pub(super) struct Gaps {
    /// What each holder has last said of its gaps, including this node. No list is empty.
    by_stripe: Map<StripeId, Map<NodeId, Vec<u32>>>,
    /// What holders have said of stripes that are not in the table yet, in order.
    deferred: Vec<(StripeId, NodeId, Vec<u32>)>,
}

impl Gaps {
    pub fn set(&mut self, stripe: &StripeId, holder: NodeId, gaps: Vec<u32>) {
        if !gaps.is_empty() {
            self.by_stripe.entry(stripe.clone()).or_default().insert(holder, gaps);
        } else if let Some(by_holder) = self.by_stripe.get_mut(stripe) {
            by_holder.remove(&holder);
        }
    }

    pub fn defer(&mut self, stripe: &StripeId, holder: NodeId, gaps: Vec<u32>) {
        self.deferred.push((stripe.clone(), holder, gaps));
    }

    pub fn apply_deferred(&mut self, stripe: &StripeId) {
        for (_, holder, gaps) in Vec::from_iter(self.deferred.extract_if(.., |(of, ..)| of == stripe)) {
            self.set(stripe, holder, gaps);
        }
    }

    pub fn keep_deferred(&mut self, may_enter_table: impl Fn(&StripeId) -> bool) {
        self.deferred.retain(|(stripe, ..)| may_enter_table(stripe));
    }

    /// Tells a new co-holder of this node's gaps, if it has any.
    pub fn tell(&self, ctx: &mut Context, stripe: &StripeId, co_holder: NodeId) {
        if let Some(gaps) = self.by_stripe.get(stripe).and_then(|by_holder| by_holder.get(&ctx.me())) {
            send(ctx, co_holder, stripe, gaps);
        }
    }

    /// Tells the co-holders if this node's gaps have changed, and works out which of them are lacking. Call it after any
    /// change of the stripe's pieces, co-holders or gaps.
    pub fn review(&mut self, ctx: &mut Context, store: &Store, table: &mut ReplicaTable, stripe: &StripeId) {
        let own = store.parts().gaps_in(stripe);
        if own.is_empty() && self.by_stripe.is_empty() {
            return;
        }
        let mut by_holder = self.by_stripe.remove(stripe).unwrap_or_default();
        let Some((_, set)) = table.get(stripe) else { return };
        if by_holder.remove(&ctx.me()).unwrap_or_default() != own {
            set.co_holders().iter().for_each(|&node| send(ctx, node, stripe, &own));
        }
        if !by_holder.is_empty() || !set.lacking().is_empty() {
            let is_here = |&index: &u32| store.parts().find(stripe.attempt_id, index).is_some();
            table.set_lacking(stripe, |node| by_holder.get(&node).is_some_and(|gaps| gaps.iter().any(is_here)));
        }
        by_holder.extend((!own.is_empty()).then_some((ctx.me(), own)));
        self.by_stripe.extend((!by_holder.is_empty()).then(|| (stripe.clone(), by_holder)));
    }

    pub fn check_invariants(&self, table: &ReplicaTable) {
        assert!(self.by_stripe.keys().all(|stripe| table.get(stripe).is_some()), "gaps have outlived their stripe");
    }
}

fn send(ctx: &mut Context, to: NodeId, stripe: &StripeId, gaps: &[u32]) {
    let StripeId { attempt_id, indices } = stripe.clone();
    ctx.send_to_node(to, NodeToNode::ReplicaGaps { attempt_id, indices, gaps: gaps.to_vec() });
}
