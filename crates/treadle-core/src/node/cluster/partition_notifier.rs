//! Tells this node's processes which nodes it reaches only through relays, because of a partial partition.
//!
//! Such a node is healthy, so nothing that depends on it fails. But every byte to it loads a third node, and it may be
//! unable to reach the inputs of a new task. So a process treats it as degraded, and gives it no new work while another
//! node can take that work.

use super::peers::Peers;
use crate::Set;
use crate::node::context::Context;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::message::NodeToOwner;

#[derive(Debug, Default)]
pub(super) struct PartitionNotifier {
    /// The partitioned nodes, as the subscribers were last told.
    partitioned: Set<NodeId>,
}

impl PartitionNotifier {
    pub fn tick(&mut self, ctx: &mut Context, peers: &Peers, subscribers: impl Iterator<Item = OwnerId>) {
        let candidates = peers.detector.nodes_on_fallback_paths().chain(peers.membership.nodes_with_gateways());
        let partitioned: Set<NodeId> = candidates.filter(|&node| peers.is_partitioned_from(ctx, node)).collect();
        if partitioned != self.partitioned {
            self.partitioned = partitioned;
            subscribers.for_each(|owner| self.inform(ctx, owner));
        }
    }

    pub fn inform_new_subscriber(&self, ctx: &mut Context, owner: OwnerId) {
        if !self.partitioned.is_empty() {
            self.inform(ctx, owner);
        }
    }

    fn inform(&self, ctx: &mut Context, owner: OwnerId) {
        ctx.send_to_owner(owner, NodeToOwner::PartitionedNodes(self.partitioned.iter().copied().collect()));
    }
}
