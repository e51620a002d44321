//! Leases. A node runs calls to this process's actors only while it has a lease from this process, so an actor on a silent
//! node can be restarted elsewhere once that lease has run out.

use std::mem;

use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::Health;
use crate::protocol::message::OwnerToNode;
use crate::protocol::time::Time;
use crate::protocol::timing::{LEASE, LEASE_SLACK};

#[derive(Debug, Default)]
pub(super) struct Leases {
    /// When each node was last granted a lease, on the machine's clock.
    granted_at: Map<NodeId, Time>,
    /// The requests of nodes that were not healthy when they asked, each with the time of asking on the node's clock.
    deferred: Map<NodeId, Time>,
}

impl Leases {
    /// Answers a node's request for a lease. A suspect node is granted nothing, so that its lease has run out by the
    /// time that this process gives up on the node.
    pub fn on_request(&mut self, ctx: &mut Context, node: NodeId, asked: Time) {
        match ctx.health(node) {
            Health::Healthy => {
                self.granted_at.insert(node, ctx.real_now());
                ctx.send_to_node(node, OwnerToNode::GrantLease { asked });
            }
            Health::Suspect | Health::GivenUp => _ = self.deferred.insert(node, asked),
            Health::Dead => _ = self.granted_at.remove(&node),
        }
    }

    pub fn retry_deferred_requests(&mut self, ctx: &mut Context) {
        mem::take(&mut self.deferred).into_iter().for_each(|(node, asked)| self.on_request(ctx, node, asked));
    }

    pub fn has_run_out(&self, ctx: &Context, node: NodeId) -> bool {
        self.granted_at.get(&node).is_none_or(|&at| ctx.real_now() - at > LEASE + LEASE_SLACK)
    }
}
