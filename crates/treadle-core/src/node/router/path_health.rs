//! Decides when the path to a node is failing, and shows the `fallback` paths what the cluster knows about each node.
//!
//! The rules here must not mistake a slow node or a full link for a partition, because every search adds traffic. A node
//! that still answers heartbeats is therefore searched for only after a long lack of progress.

use super::fallback::{FallbackPaths, NetworkView};
use super::route_table::{RelayState, RouteTable};
use crate::node::cluster::{Peers, Relays};
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::timing::{HARMLESS_PAUSE, SUSPECT_AFTER, SUSPECT_AT_THE_LATEST};

#[derive(Clone, Copy)]
pub(super) struct PathHealth<'a> {
    pub ctx: &'a Context,
    pub peers: &'a Peers,
    pub routes: &'a RouteTable,
}

impl PathHealth<'_> {
    /// Returns whether the path that is in use for `node` is failing, so that another should be searched for.
    pub fn is_failing(&self, fallback: &FallbackPaths, node: NodeId) -> bool {
        let Self { ctx, peers, routes } = *self;
        if fallback.is_relayed(node) {
            return !self.answers(node);
        }
        let grid_relay = routes.preferred_relay(ctx, peers, node).filter(|_| fallback.relays_to(node).is_none());
        let is_broken = match grid_relay {
            None => !self.answers(node) && peers.silence(ctx, node) >= SUSPECT_AFTER,
            Some((_, RelayState::Open)) => false,
            Some((_, RelayState::Blocked)) => routes.has_waited_for_relays(ctx, peers, node),
            Some((_, RelayState::Unreachable)) => true,
        };
        is_broken || ctx.now() - peers.last_known_good(ctx, node) >= HARMLESS_PAUSE
    }

    /// Counts the peers that answer over their preferred paths. The nodes of this machine count only if some of them are
    /// partitioned too, because a whole machine can be nearly isolated.
    pub fn peers_without_fallback(&self) -> usize {
        let (ctx, detector) = (self.ctx, self.peers.detector());
        let counts_this_machine = detector.nodes_on_fallback_paths().any(|node| ctx.is_on_this_machine(node));
        let counted = detector.watched_nodes().filter(|&node| counts_this_machine || !ctx.is_on_this_machine(node));
        counted.filter(|&node| detector.answers_on_preferred_path(node)).count()
    }
}

impl NetworkView for PathHealth<'_> {
    fn is_member(&self, node: NodeId) -> bool {
        self.peers.is_addressable(self.ctx, node)
    }

    fn answers(&self, node: NodeId) -> bool {
        self.peers.detector().health(node.into()) == Health::Healthy
    }

    fn is_long_silent(&self, node: NodeId) -> bool {
        self.peers.silence(self.ctx, node) >= SUSPECT_AT_THE_LATEST
    }

    fn is_listed_running(&self, node: NodeId) -> bool {
        self.peers.status(node).is_running()
    }

    fn is_link_failing(&self, node: NodeId) -> bool {
        self.peers.transfer_monitor().health(node) != Health::Healthy
    }

    fn is_either_end_lossy(&self, node: NodeId) -> bool {
        self.is_link_failing(node)
            && (self.peers.transfer_monitor().is_degraded() || self.peers.status(node) == MemberStatus::Degraded)
    }

    fn preferred_path(&self, node: NodeId) -> Relays {
        self.routes.preferred_relay(self.ctx, self.peers, node).map(|(relay, _)| relay).into_iter().collect()
    }

    fn untried_grid_relays(&self, node: NodeId) -> Relays {
        let detector = self.peers.detector();
        let is_tried = detector.answers_on_preferred_path(node) || detector.is_on_fallback_path(node);
        if is_tried { Relays::new() } else { self.routes.grid_relays(self.ctx, self.peers, node) }
    }

    fn gateway_of(&self, node: NodeId) -> Option<NodeId> {
        self.peers.membership().gateway_of(node)
    }

    fn spare_relays(&self) -> Vec<NodeId> {
        let is_spare = |&node: &NodeId| self.peers.status(node) == MemberStatus::Alive;
        if self.peers.uses_relays() { Vec::new() } else { self.peers.membership().others().filter(is_spare).collect() }
    }
}
