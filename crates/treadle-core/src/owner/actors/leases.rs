//! Leases. A node runs calls to this process's actors only while it has a lease from this process, so an actor on a silent
//! node can be restarted elsewhere once that lease has run out.

use std::mem;
use std::time::Duration;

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
    /// If another process may take this one's place: when that had last been known not to have happened.
    mandate: Option<Time>,
}

impl Leases {
    /// Answers a node's request for a lease. A suspect node is granted nothing, so that its lease has run out by the
    /// time that this process gives up on the node.
    pub fn on_request(&mut self, ctx: &mut Context, node: NodeId, asked: Time) {
        match ctx.health(node) {
            Health::Healthy => {
                // The grant is backdated, so that it ends no later than one made when the mandate was confirmed.
                let age = self.age_of_mandate(ctx);
                let granted_at = self.granted_at.entry(node).or_default();
                *granted_at = ctx.real_now().earlier_by(age).max(*granted_at);
                ctx.send_to_node(node, OwnerToNode::GrantLease { asked: asked.earlier_by(age) });
            }
            Health::Suspect | Health::GivenUp => _ = self.deferred.insert(node, asked),
            Health::Dead => _ = self.granted_at.remove(&node),
        }
    }

    pub fn retry_deferred_requests(&mut self, ctx: &mut Context) {
        mem::take(&mut self.deferred).into_iter().for_each(|(node, asked)| self.on_request(ctx, node, asked));
    }

    pub fn set_mandate(&mut self, confirmed_at: Time) {
        self.mandate = Some(confirmed_at);
    }

    pub fn has_mandate_run_out(&self, ctx: &Context) -> bool {
        self.age_of_mandate(ctx) > LEASE
    }

    fn age_of_mandate(&self, ctx: &Context) -> Duration {
        match self.mandate {
            None => Duration::ZERO,
            // A keeper is about to end with its node, so an instance that it started now would only lose calls.
            Some(_) if ctx.is_dead(ctx.id().home) => Duration::MAX,
            Some(confirmed_at) => ctx.real_now() - confirmed_at,
        }
    }

    pub fn holders(&self, ctx: &Context) -> Vec<NodeId> {
        self.granted_at.keys().copied().filter(|&node| !ctx.is_dead(node) && !self.has_run_out(ctx, node)).collect()
    }

    pub fn has_run_out(&self, ctx: &Context, node: NodeId) -> bool {
        self.granted_at.get(&node).is_none_or(|&at| ctx.real_now() - at > LEASE + LEASE_SLACK)
    }
}
