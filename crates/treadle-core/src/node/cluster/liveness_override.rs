//! Lets this node's own evidence override gossip, for this node's processes only.
//!
//! In a partial partition, the membership may list a node as silent although that node still answers this one. The
//! local processes are told so, and go on using that node. Other nodes are not told, because a node that most others
//! cannot reach is best left out of their plans.

use super::peers::Peers;
use crate::Set;
use crate::node::context::Context;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::NodeToOwner;

#[derive(Debug, Default)]
pub(super) struct LivenessOverride {
    /// The nodes that are listed as silent but answer this node, as the subscribers were last told.
    still_reachable: Set<NodeId>,
}

impl LivenessOverride {
    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers, subscribers: impl Iterator<Item = OwnerId>) {
        let is_listed_silent =
            |&node: &NodeId| peers.membership.member_state(node).is_some_and(|it| it.status == MemberStatus::Silent);
        let reachable: Set<NodeId> = peers.detector.answering_nodes().filter(is_listed_silent).collect();
        // These nodes stay watched, so that the override does not lapse merely because traffic with them has paused.
        reachable.iter().for_each(|&node| peers.watch(ctx, node));
        if reachable != self.still_reachable {
            self.still_reachable = reachable;
            subscribers.for_each(|owner| self.inform(ctx, owner));
        }
    }

    pub fn inform_new_subscriber(&self, ctx: &mut Context, owner: OwnerId) {
        if !self.still_reachable.is_empty() {
            self.inform(ctx, owner);
        }
    }

    fn inform(&self, ctx: &mut Context, owner: OwnerId) {
        ctx.send_to_owner(owner, NodeToOwner::StillReachable(self.still_reachable.iter().copied().collect()));
    }
}
