//! Leaves the results that silent owners have not acknowledged with two nodes that stay, their *keepers*.
//!
//! A keeper only queues them for their owners, so they last as long as its channels do, and it passes them on in the same way if
//! it is drained in turn. An owner takes them in when it hears that their node has gone (`owner/left_results.rs`).

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, NodeId, OwnerId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{LeftResult, NodeToNode};
use crate::transport::Receipt;
use crate::{Map, Set};

const KEEPERS: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct LeftResults {
    keepers: Vec<Keeper>,
    /// A keeper that has been replaced may still deliver what it was sent.
    has_had_keepers: bool,
}

#[derive(Debug)]
struct Keeper {
    node: NodeId,
    sent: Set<AttemptId>,
    receipt: Option<Receipt>,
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
        self.keepers.retain(|keeper| can_keep(&keeper.node));
        while self.keepers.len() < KEEPERS {
            let is_new = |node: &NodeId| self.keepers.iter().all(|keeper| keeper.node != *node);
            // The other nodes of this machine are likely to go next.
            let exposure = |&node: &NodeId| {
                (ctx.is_on_this_machine(node), self.keepers.iter().any(|it| it.node.machine() == node.machine()))
            };
            let Some(node) = peers.membership().others().filter(can_keep).filter(is_new).min_by_key(exposure) else {
                break;
            };
            self.keepers.push(Keeper { node, sent: Set::default(), receipt: None });
            self.has_had_keepers = true;
        }
        for keeper in &mut self.keepers {
            peers.watch(ctx, keeper.node);
            keeper.send_unsent(ctx);
        }
        self.keepers.iter().all(|keeper| keeper.has_all_that_was_sent(ctx))
    }

    pub fn has_had_keepers(&self) -> bool {
        self.has_had_keepers
    }

    /// Whether some keeper has been sent any results, and has them all.
    pub fn are_kept(&self, ctx: &Context) -> bool {
        self.keepers.iter().any(|keeper| keeper.has_all_that_was_sent(ctx))
    }

    /// Counts the keepers that have every result which is still undelivered.
    pub fn complete_keepers(&self, ctx: &Context) -> usize {
        let has_all = |keeper: &&Keeper| ctx.undelivered_results().all(|(_, it)| keeper.sent.contains(&it.attempt_id));
        self.keepers.iter().filter(|keeper| keeper.has_all_that_was_sent(ctx)).filter(has_all).count()
    }
}

impl Keeper {
    fn send_unsent(&mut self, ctx: &mut Context) {
        let unsent = ctx.undelivered_results().filter(|(_, report)| self.sent.insert(report.attempt_id));
        let unsent = Vec::from_iter(unsent.map(|(node, report)| (node, report.clone())));
        let last: Map<_, _> =
            unsent.iter().map(|(node, it)| ((*node, it.attempt_id.record.owner), it.attempt_id)).collect();
        for (node, report) in unsent {
            let is_last = last[&(node, report.attempt_id.record.owner)] == report.attempt_id;
            ctx.send_to_node(self.node, NodeToNode::KeepResult(LeftResult { node, report, is_last }.into()));
        }
        if !last.is_empty() {
            self.receipt = Some(ctx.transport.request_receipt(self.node.into()));
        }
    }

    fn has_all_that_was_sent(&self, ctx: &Context) -> bool {
        self.receipt.is_some_and(|receipt| !ctx.is_dead(self.node) && ctx.transport.is_delivered(receipt))
    }
}
