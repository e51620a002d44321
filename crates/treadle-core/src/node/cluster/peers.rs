//! The cluster as the higher components see it.
//!
//! With `&Peers` a component can ask anything about the members and their health. With `&mut Peers` it can also say
//! which endpoints it depends on and contribute what it has measured. It cannot change a member's status or declare an
//! endpoint dead, because only `Cluster` does those things.

use std::sync::Arc;
use std::time::Duration;

use super::dormancy::Dormancy;
use super::failure_detector::{FailureDetector, RelayRoute};
use super::grid::{Grid, GridCache};
use super::local_health::{ISOLATION_SAMPLE, LocalHealth};
use super::local_processes::LocalProcesses;
use super::membership::Membership;
use super::outliers::{OutlierDetector, Transfer};
use super::transfer_monitor::TransferMonitor;
use crate::node::context::Context;
use crate::protocol::frame::ProcessReport;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, Member, MemberStatus};
use crate::protocol::message::GossipUpdate;
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::{Map, Set};

/// How many of a machine's nodes must have been given up on before the rest are taken to be silent too.
const MACHINE_SAMPLE: usize = 8;

#[derive(Debug)]
pub(crate) struct Peers {
    pub(super) membership: Membership,
    pub(super) processes: LocalProcesses,
    pub(super) detector: FailureDetector,
    pub(super) dormancy: Dormancy,
    pub(super) transfer_monitor: TransferMonitor,
    pub(super) outliers: OutlierDetector,
    pub(super) grid: GridCache,
}

/// With these methods, any component can ask about the members and their health.
impl Peers {
    pub(super) fn new(me: &Arc<Member>) -> Self {
        let (processes, dormancy, transfer_monitor, outliers, grid) = Default::default();
        let (membership, detector) = (Membership::new(me.clone()), FailureDetector::new(me.id));
        Self { membership, processes, detector, dormancy, transfer_monitor, outliers, grid }
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn processes(&self) -> &LocalProcesses {
        &self.processes
    }

    pub fn detector(&self) -> &FailureDetector {
        &self.detector
    }

    pub fn transfer_monitor(&self) -> &TransferMonitor {
        &self.transfer_monitor
    }

    pub fn member(&self, node: NodeId) -> Option<&Arc<Member>> {
        self.membership.member_state(node).map(|state| &state.member)
    }

    pub fn status(&self, node: NodeId) -> MemberStatus {
        self.membership.status(node)
    }

    /// Returns the node through which an endpoint is reached.
    pub fn node_of(&self, endpoint: impl Into<Endpoint>) -> NodeId {
        match endpoint.into() {
            Endpoint::Owner(owner) => self.membership.node_of(owner),
            Endpoint::Node(node) => node,
        }
    }

    /// Returns whether this node is draining or has left.
    pub fn is_leaving(&self) -> bool {
        matches!(self.membership.own().status, MemberStatus::Draining | MemberStatus::Dead)
    }

    /// Returns whether `node` is another node that the shell can dial.
    pub fn is_addressable(&self, ctx: &Context, node: NodeId) -> bool {
        node != ctx.me() && self.member(node).is_some() && !ctx.is_dead(node)
    }

    /// Returns whether the endpoint's node vanished long ago, and is to be sent nothing just now.
    pub fn is_dormant(&self, endpoint: impl Into<Endpoint>) -> bool {
        self.dormancy.is_dormant(self.node_of(endpoint))
    }

    /// Returns whether the cluster is large enough for far nodes to be reached through relays.
    pub fn uses_relays(&self) -> bool {
        self.grid.has_several_rows(&self.membership)
    }

    /// Returns the grid that `grid` last returned.
    pub fn latest_grid(&self) -> &Grid {
        self.grid.latest()
    }

    /// Combines all the evidence about an endpoint. An endpoint that nothing watches counts as healthy.
    pub fn health(&self, ctx: &Context, endpoint: impl Into<Endpoint>) -> Health {
        let endpoint = endpoint.into();
        if ctx.is_dead(endpoint) {
            return Health::Dead;
        }
        let is_new = || ctx.now() - self.detector.counts_faults_from(endpoint) < GIVE_UP_AFTER;
        let of_transfers = match self.health_of_transfers(self.node_of(endpoint)) {
            Health::GivenUp if matches!(endpoint, Endpoint::Owner(_)) && is_new() => Health::Suspect,
            health => health,
        };
        self.detector.health(endpoint).max(of_transfers)
    }

    /// Returns the transfer monitor's conclusion about the link to `node`, unless a fallback path avoids that link.
    pub fn health_of_transfers(&self, node: NodeId) -> Health {
        let health = self.transfer_monitor.health(node);
        if health != Health::Healthy && self.detector.is_on_fallback_path(node) { Health::Healthy } else { health }
    }

    /// Returns whether a partial partition leaves `node` reachable only through relays. A node that has announced a
    /// gateway is presumed to be so until it answers, unless that gateway is this node or is this node's gateway too.
    pub fn is_partitioned_from(&self, ctx: &Context, node: NodeId) -> bool {
        let is_foreign = |gateway| gateway != ctx.me() && Some(gateway) != self.membership.gateway_of(ctx.me());
        self.detector.is_on_fallback_path(node)
            || (self.membership.gateway_of(node).is_some_and(is_foreign)
                && !self.detector.answers_on_preferred_path(node))
    }

    pub fn is_healthy(&self, ctx: &Context, endpoint: impl Into<Endpoint>) -> bool {
        self.health(ctx, endpoint) == Health::Healthy
    }

    /// Returns when the endpoint was last known to be good. That is the present for a healthy endpoint.
    ///
    /// Under heavy packet loss an endpoint is heard now and then while a message to it waits. So an endpoint that is not
    /// healthy has not been good since the oldest message that it has yet to acknowledge was sent.
    pub fn last_known_good(&self, ctx: &Context, endpoint: impl Into<Endpoint>) -> Time {
        let endpoint = endpoint.into();
        let heard_at = self.detector.last_known_good(ctx.now(), endpoint);
        let node = self.node_of(endpoint);
        let transferred_at =
            self.transfer_monitor.last_known_good(node).filter(|_| !self.detector.is_on_fallback_path(node));
        let transferred_at = transferred_at.map(|at| at.max(self.detector.counts_faults_from(endpoint)));
        let asked_at = ctx.transport.unacknowledged_since(endpoint).filter(|_| !self.is_healthy(ctx, endpoint));
        transferred_at.into_iter().chain(asked_at).fold(heard_at, Time::min)
    }

    /// Returns how long nothing at all has been heard from the endpoint. Use it for steering, and not for deadlines.
    pub fn silence(&self, ctx: &Context, endpoint: impl Into<Endpoint>) -> Duration {
        self.detector.silence(ctx.now(), endpoint.into())
    }

    /// Returns how well this node itself seems to be connected, judging by how many of its peers answer.
    pub fn local_health(&self) -> LocalHealth {
        self.detector.local_health()
    }

    /// Lists the other nodes that are staying and have not been given up on, by themselves or with their machines.
    ///
    /// A machine is given up on once a sample of its nodes has been, and none of its nodes answers. The machines that
    /// were never tried are given up on once a sample of machines has been, and no other machine answers.
    /// Neither applies to a node that has announced itself since its machine, or every machine, fell silent.
    pub fn within_reach(&self, ctx: &Context) -> impl Iterator<Item = NodeId> {
        // For each machine, how many of its nodes have been given up on, and when the last of those was heard.
        let mut given_up = Map::<u32, (usize, Time)>::default();
        for node in self.detector.watched_nodes().filter(|&node| !ctx.is_on_this_machine(node)) {
            if self.detector.health(node.into()) == Health::GivenUp {
                let (count, since) = given_up.entry(node.machine()).or_default();
                (*count, *since) = (*count + 1, self.detector.last_known_good(ctx.now(), node.into()).max(*since));
            }
        }
        let is_isolated = self.local_health() == LocalHealth::LongIsolated
            && given_up.len() >= self.membership.other_machines().min(ISOLATION_SAMPLE);
        let isolated_since = given_up.values().map(|&(_, since)| since).max().filter(|_| is_isolated);
        given_up.retain(|_, (count, _)| *count >= MACHINE_SAMPLE);
        self.detector.answering_nodes().for_each(|node| _ = given_up.remove(&node.machine()));
        self.membership.others().filter(move |&node| {
            let silent_since = given_up.get(&node.machine()).map(|&(_, since)| since).or(isolated_since);
            let is_presumed_silent = |since| !self.membership.has_announced_itself_after(node, since);
            (ctx.is_on_this_machine(node) || !silent_since.is_some_and(is_presumed_silent))
                && self.health(ctx, node) < Health::GivenUp
        })
    }

    /// Returns whether transfers with `node` should go to another peer, if there is a peer that is not slow too.
    pub fn is_slow(&self, ctx: &Context, node: NodeId) -> bool {
        self.status(node) == MemberStatus::Degraded
            || self.outliers.is_ejected(ctx.now(), node)
            || self.is_partitioned_from(ctx, node)
    }

    /// Returns whether a process is known to be dead, or could only be on this node and is not here.
    pub fn is_gone(&self, ctx: &Context, owner: OwnerId) -> bool {
        let should_be_here = || owner.home == ctx.me() && self.membership.driver(owner).is_none();
        ctx.is_dead(owner) || (should_be_here() && !self.processes.is_hosted(owner))
    }

    /// Describes a process to a node that asked about it. Returns `None` for a driver that has left this node and
    /// attached to another, so the asking node goes on counting the driver's silence until it hears of the move.
    pub(super) fn report_on(&self, ctx: &Context, owner: OwnerId) -> Option<ProcessReport> {
        if self.is_gone(ctx, owner) {
            return Some(ProcessReport::Dead);
        }
        self.processes.is_hosted(owner).then(|| match self.detector.health(owner.into()) {
            Health::Healthy => ProcessReport::Answering,
            _ => ProcessReport::SilentFor(self.silence(ctx, owner)),
        })
    }

    /// Call this when there is a new link or route to these nodes. The old one may have lost packets for the nodes or
    /// their processes, which should be sent again without waiting.
    pub fn reset_retransmission_backoff(&self, ctx: &mut Context, nodes: &Set<NodeId>) {
        if !nodes.is_empty() {
            let affected = ctx.transport.undelivered().filter(|&endpoint| nodes.contains(&self.node_of(endpoint)));
            affected.collect::<Vec<_>>().into_iter().for_each(|endpoint| ctx.transport.forget_probes(endpoint));
        }
    }

    pub(super) fn check_invariants(&self, ctx: &Context) {
        self.membership.check_invariants();
        self.detector.check_invariants();
        self.transfer_monitor.check_invariants();
        for state in self.membership.member_states().filter(|state| state.member.id != ctx.me()) {
            let is_listed_dead = state.status == MemberStatus::Dead;
            assert!(!is_listed_dead || ctx.is_dead(state.member.id), "a dead node has no tombstone: {state:?}");
        }
        for owner in self.processes.last_attached_here() {
            assert!(!ctx.is_dead(owner), "a dead process is still attached: {owner:?}");
        }
    }
}

/// With these methods, a component says which endpoints it depends on, and contributes what it has measured.
impl Peers {
    /// Says that something depends on the endpoint. Repeat it at least every `WATCH_FOR` for as long as that is true.
    pub fn watch(&mut self, ctx: &Context, endpoint: impl Into<Endpoint>) {
        self.detector.watch(ctx.now(), endpoint.into());
    }

    /// Says that something needs to know if the node stops, but awaits nothing from it. In a crowd this sends no packet until
    /// the node is in doubt, and does not notice a partition between the two nodes alone. Repeat it like `watch`.
    pub fn rely_on(&mut self, ctx: &Context, node: NodeId) {
        self.detector.rely_on(ctx.now(), node, self.membership.status(node).is_running());
    }

    /// Watches a sample of the other machines while many of the watched nodes are silent. That shows whether this node
    /// is isolated sooner than trying the others one by one would, and it finds the nodes that can still be reached.
    pub fn probe_for_isolation(&mut self, ctx: &mut Context) {
        if self.local_health() >= LocalHealth::Degraded {
            let remote = self.membership.others().filter(|&node| !ctx.is_on_this_machine(node)).collect();
            self.in_order_of_probing(ctx, remote).take(ISOLATION_SAMPLE).for_each(|node| self.watch(ctx, node));
        }
    }

    /// Watches a sample of these nodes, to find one that answers. A node that is given up on yields its place to
    /// another, so a caller that repeats this at every tick tries them all in the end. A node that seems to be
    /// isolated tries only a few at a time.
    pub fn search_among(&mut self, ctx: &mut Context, nodes: Vec<NodeId>) {
        let untried = self.in_order_of_probing(ctx, nodes).filter(|&node| self.health(ctx, node) < Health::GivenUp);
        let count = if self.local_health() >= LocalHealth::Isolated { MACHINE_SAMPLE } else { ISOLATION_SAMPLE };
        untried.take(count).collect::<Vec<_>>().into_iter().for_each(|node| self.watch(ctx, node));
    }

    /// Returns up to `count` of the peers whose links are not known to fail.
    pub(super) fn sample_of_healthy_peers(&self, ctx: &mut Context, count: usize) -> Vec<NodeId> {
        let healthy = Vec::from_iter(self.membership.others().filter(|&node| self.is_healthy(ctx, node)));
        if healthy.len() <= count { healthy } else { self.in_order_of_probing(ctx, healthy).take(count).collect() }
    }

    /// The nodes of one machine fall silent together, so every machine has a turn before any has a second. The nodes
    /// that are watched already come first, which keeps a sample the same from one tick to the next.
    fn in_order_of_probing(&self, ctx: &mut Context, mut nodes: Vec<NodeId>) -> impl Iterator<Item = NodeId> + use<> {
        let watched: Set<NodeId> = self.detector.watched_nodes().collect();
        ctx.rng.shuffle(&mut nodes);
        nodes.sort_by_key(|node| !watched.contains(node));
        NodeId::interleave_machines(&mut nodes);
        nodes.into_iter()
    }

    /// Tells the failure detector how a watched node is reached. Returns whether that has changed.
    pub fn set_relay_route(&mut self, ctx: &Context, node: NodeId, route: Option<RelayRoute>) -> bool {
        self.detector.set_relay(ctx.now(), node, route)
    }

    /// Tells the failure detector whether a watched node is reached through the relays of a fallback path.
    pub fn set_on_fallback_path(&mut self, node: NodeId, is_on_fallback_path: bool) {
        self.detector.set_on_fallback_path(node, is_on_fallback_path);
    }

    /// Records how long a push or a fetch took, for outlier detection.
    pub fn record_transfer(&mut self, ctx: &Context, node: NodeId, transfer: Transfer) {
        self.outliers.on_completed(ctx.now(), node, transfer);
    }

    /// Publishes that the cluster has stored a replica. From then on, every node that joins waits for repairs.
    pub fn publish_that_replicas_exist(&mut self, ctx: &Context) {
        self.membership.merge(ctx.now(), GossipUpdate::ReplicasExist, None);
    }

    /// Returns the grid of the membership as it is now, or as it was at most `max_age` ago.
    pub fn grid(&mut self, ctx: &Context, max_age: Duration) -> &Arc<Grid> {
        self.grid.get(ctx, &self.membership, max_age)
    }
}
