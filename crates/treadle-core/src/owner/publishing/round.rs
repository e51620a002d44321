//! One question to every node that can answer.
//!
//! A node may have pushed a replica to a newcomer just before it was asked. So a round also waits for the nodes that only the
//! answers name. Whatever a node pushes after it has been asked takes the pins along.

use std::sync::Arc;

use super::copies::Replies;
use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::OwnerToNode;
use crate::protocol::publishing::{PinReply, PinRequest, RoundId, fingerprint};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;

#[derive(Debug)]
pub(super) struct Round {
    id: RoundId,
    request: PinRequest,
    ends_at: Time,
    awaited: Set<NodeId>,
    /// The nodes that the answers have named, and that this process has yet to hear of.
    strangers: Set<NodeId>,
    pub replies: Replies,
}

/// Sends a request that has no answer to every node that may be alive.
pub(super) fn tell_all(ctx: &mut Context, request: &PinRequest) {
    for node in Vec::from_iter(ctx.cluster().known_nodes().filter(|&node| ctx.may_be_alive(node))) {
        ctx.send_to_node(node, OwnerToNode::Pins(request.clone().into()));
    }
}

impl Round {
    pub fn new(ctx: &mut Context, request: impl FnOnce(RoundId) -> PinRequest) -> Self {
        ctx.subscribe_to_membership();
        let running = ctx.cluster().member_states().filter(|it| it.status.is_running()).map(|it| it.member.id);
        let id = RoundId { running: fingerprint(running), serial: ctx.new_request().0 };
        let (awaited, strangers, replies) = Default::default();
        Self { id, request: request(id), ends_at: ctx.now() + GIVE_UP_AFTER, awaited, strangers, replies }
    }

    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.awaited.iter().copied()
    }

    /// Returns whether the round may be over now.
    pub fn on_reply(&mut self, ctx: &Context, node: NodeId, reply: &Arc<PinReply>) -> bool {
        if reply.round != self.id {
            return false;
        }
        self.awaited.remove(&node);
        self.replies.insert(node, reply.clone());
        self.strangers.extend(reply.running.iter().filter(|&&it| ctx.cluster().status(it).is_none()));
        !self.awaited().any(|node| ctx.may_answer(node))
    }

    /// Asks the nodes that have not been asked, and returns whether the round is over. A silent node is asked too, but is not
    /// waited for.
    pub fn advance(&mut self, ctx: &mut Context) -> bool {
        let unanswered =
            ctx.cluster().known_nodes().filter(|it| ctx.may_be_alive(*it) && !self.replies.contains_key(it));
        for node in Vec::from_iter(unanswered.filter(|&node| self.awaited.insert(node))) {
            ctx.send_to_node(node, OwnerToNode::Pins(self.request.clone().into()));
        }
        self.strangers.retain(|&node| ctx.cluster().status(node).is_none() && !ctx.is_dead(node));
        let knows_all = ctx.cluster().has_membership() && self.strangers.is_empty();
        ctx.now() >= self.ends_at || (knows_all && !self.awaited().any(|node| ctx.may_answer(node)))
    }
}
