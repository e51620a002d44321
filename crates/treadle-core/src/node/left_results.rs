//! Leaves the results that silent owners have not acknowledged with a node that stays, their *keeper*.
//!
//! The keeper only queues them for their owners, so they last as long as its channels do, and it passes them on in the same way if
//! it is drained in turn. An owner takes them in when it hears that their node has left (`owner/left_results.rs`).

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, NodeId, OwnerId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{LeftResult, NodeToNode};
use crate::transport::Receipt;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct LeftResults {
    keeper: Option<(NodeId, Receipt)>,
    sent: Set<AttemptId>,
}

impl LeftResults {
    /// Returns whether the node need not stay for any result. It does not stay if no other node could keep them.
    pub fn hand_over(&mut self, ctx: &mut Context, peers: &mut Peers) -> bool {
        let owners: Set<OwnerId> = ctx.undelivered_results().map(|(_, it)| it.attempt_id.record.owner).collect();
        owners.iter().for_each(|&owner| peers.watch(ctx, owner));
        if owners.iter().all(|&owner| peers.is_healthy(ctx, owner)) {
            return owners.is_empty();
        }
        let can_keep = |&node: &NodeId| peers.status(node) < MemberStatus::Draining && peers.is_healthy(ctx, node);
        if self.keeper.take_if(|(node, _)| !can_keep(node)).is_some() {
            self.sent.clear();
        }
        // The other nodes of this machine are likely to go next.
        let best = || peers.membership().others().filter(can_keep).min_by_key(|&it| ctx.is_on_this_machine(it));
        let Some(keeper) = self.keeper.map(|(node, _)| node).or_else(best) else { return true };
        peers.watch(ctx, keeper);
        self.send_unsent(ctx, keeper);
        self.are_kept(ctx)
    }

    fn send_unsent(&mut self, ctx: &mut Context, keeper: NodeId) {
        let unsent = ctx.undelivered_results().filter(|(_, report)| self.sent.insert(report.attempt_id));
        let unsent = Vec::from_iter(unsent.map(|(node, report)| (node, report.clone())));
        let last: Map<_, _> =
            unsent.iter().map(|(node, it)| ((*node, it.attempt_id.record.owner), it.attempt_id)).collect();
        for (node, report) in unsent {
            let is_last = last[&(node, report.attempt_id.record.owner)] == report.attempt_id;
            ctx.send_to_node(keeper, NodeToNode::KeepResult(LeftResult { node, report, is_last }.into()));
        }
        if !last.is_empty() {
            self.keeper = Some((keeper, ctx.transport.request_receipt(keeper.into())));
        }
    }

    /// Whether a keeper has been sent any results, and has them all.
    pub fn are_kept(&self, ctx: &Context) -> bool {
        self.keeper.is_some_and(|(node, receipt)| !ctx.is_dead(node) && ctx.transport.is_delivered(receipt))
    }

    pub fn are_all_kept(&self, ctx: &Context) -> bool {
        self.are_kept(ctx) && ctx.undelivered_results().all(|(_, report)| self.sent.contains(&report.attempt_id))
    }
}
