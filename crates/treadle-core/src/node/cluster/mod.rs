//! Knows which nodes are members of the cluster, and which endpoints are answering.
//!
//! The cluster component guarantees three things:
//!
//! - Nodes that can reach each other, directly or through others, end up with the same membership.
//! - An endpoint that something here watches is given up on within a fixed time of falling silent.
//! - Silence never makes an endpoint dead. Only proof of death does, a person's word, or the end of the endpoint's job.
//!
//! It does not act on what it finds. Higher components read its conclusions through [`Peers`], and hear of changes
//! through [`ClusterEvent`]s. It leaves to the router how a frame reaches another node.
//!
//! - `membership`, `gossip`, `cluster_merge`, `expiry` and `lost_neighbours` maintain the list of members, and `grid`
//!   lays the list out.
//! - `failure_detector`, with `process_monitor` and `local_health`, judges silence, and `scout` finds a way out
//!   when every peer is silent. `trust` spares a node with many peers from pinging them, `witness` limits whom it may
//!   accuse, and `dormancy` rests the search for nodes that have vanished.
//! - `transfer_monitor` and `link_tester` judge links by the progress of their transfers.
//! - `speed_monitor` and `outliers` find slow machines. Slowness steers work and never changes an endpoint's health.
//! - `local_processes`, `health_report` and `partition_notifier` serve the processes that are attached to this node.
//!
//! A new kind of evidence about a peer belongs in a monitor of its own, whose conclusion [`Peers::health`] combines
//! with the others. A new fact that every node must learn is a `GossipUpdate`, handled in [`Cluster::merge`].

mod cluster_merge;
mod dormancy;
mod expiry;
mod failure_detector;
mod gossip;
mod grid;
mod health_report;
mod link_tester;
mod local_health;
mod local_processes;
mod lost_neighbours;
mod membership;
mod outliers;
mod partition_notifier;
mod peers;
mod process_monitor;
mod scout;
mod speed_monitor;
#[cfg(test)]
mod tests;
mod transfer_monitor;
mod trust;
mod witness;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use self::cluster_merge::ClusterMerge;
use self::expiry::{Expiry, ExpiryResult};
use self::failure_detector::Attention;
pub(super) use self::failure_detector::RelayRoute;
use self::gossip::Gossip;
pub(super) use self::grid::{Grid, Relays};
use self::link_tester::LinkTester;
use self::local_health::ISOLATION_SAMPLE;
pub(super) use self::local_health::LocalHealth;
use self::lost_neighbours::LostNeighbours;
pub(super) use self::membership::Membership;
pub(super) use self::outliers::Transfer;
use self::partition_notifier::PartitionNotifier;
pub(super) use self::peers::Peers;
use self::scout::Scout;
use self::speed_monitor::{SPEED_CONTROL_GROUP_SIZE, SpeedMonitor, SpeedMonitorAction};
use self::transfer_monitor::LinkTest;
use self::trust::Standing;
use self::witness::Witness;
use crate::node::context::Context;
use crate::node::event::{Effect, JobEvent};
use crate::node::incident::Incident;
use crate::protocol::frame::{Frame, Lane, Probe, ProbeBody, ProcessReport, TEST_TRANSFER_BYTES};
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::link_quality::{LinkSample, StallNotice};
use crate::protocol::member::{Health, Isolation, Member, MemberState, MemberStatus};
use crate::protocol::message::{Demand, DriverState, DriverStatus, GossipUpdate, NodeToNode, NodeToOwner};
use crate::protocol::speed::Speed;
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, HEARTBEAT_STALE_AFTER};
use crate::{Map, Set};

#[derive(Debug)]
pub(crate) struct Cluster {
    peers: Peers,
    gossip: Gossip,
    cluster_merge: ClusterMerge,
    expiry: Expiry,
    lost_neighbours: LostNeighbours,
    scout: Scout,
    witness: Witness,
    link_tester: LinkTester,
    /// How many links this node has set out to test since it last became degraded.
    links_tested: usize,
    speed_monitor: SpeedMonitor,
    partition_notifier: PartitionNotifier,
    /// The node has been told to join a cluster, and has not reached any member yet.
    is_looking_for_cluster: bool,
    /// The other nodes have been told that this node waits for their repairs.
    has_announced_catching_up: bool,
    /// Another node has said that the cluster lists this one as dead.
    was_declared_dead: bool,
    /// The draining nodes that this node has found dead, and when. The goodbye of one that had finished may still arrive.
    awaited_goodbyes: Map<NodeId, Time>,
    events: VecDeque<ClusterEvent>,
}

#[derive(Debug)]
pub(crate) enum ClusterEvent {
    /// This node has received the membership of the cluster that it asked to join.
    Joined,
    /// Another node's state has changed. If that node has this node's address, then this node has replaced it.
    MemberChanged {
        has_same_address: bool,
    },
    DemandChanged {
        demand: Demand,
        had_demand: bool,
    },
    /// A claim to room, or the size of a disk, has changed.
    RoomChanged,
    ProcessAttached(OwnerId),
    /// A driver that was last attached to this node has attached to another.
    DriverMovedAway(OwnerId),
    /// The failure detector has changed its mind about a process, which may be local or remote.
    ProcessHealthChanged(OwnerId, Health),
    /// Some endpoint's health has changed, so transfers that are under way may need other peers.
    HealthChanged,
    /// These are the drivers that the whole cluster finds silent. The event is repeated at every review.
    SilentDriversReviewed {
        silent: Set<OwnerId>,
        has_changed: bool,
    },
    /// This node has listed itself as degraded because its machine is slow.
    FoundSlow,
    NodeDied(NodeId),
    ProcessDied(OwnerId),
    /// The cluster exchanges heartbeats with this node, so frames for the node must not go through a relay.
    DirectLinkNeeded(NodeId),
    /// This frame tests the link to the node, so it must not go through a relay.
    SendOnDirectLink(NodeId, Frame),
}

impl Cluster {
    pub fn new(me: &Arc<Member>) -> Self {
        let (gossip, cluster_merge, expiry, link_tester, speed_monitor, partition_notifier, events) =
            Default::default();
        Self {
            peers: Peers::new(me),
            gossip,
            cluster_merge,
            expiry,
            lost_neighbours: LostNeighbours::default(),
            scout: Scout::default(),
            witness: Witness::default(),
            link_tester,
            links_tested: 0,
            speed_monitor,
            partition_notifier,
            is_looking_for_cluster: false,
            has_announced_catching_up: false,
            was_declared_dead: false,
            awaited_goodbyes: Map::default(),
            events,
        }
    }

    pub fn set_one_row_up_to(&mut self, nodes: usize) {
        self.peers.grid.set_one_row_up_to(nodes);
        self.peers.detector.trust.limit_few_peers(nodes);
    }

    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    /// Returns a node that the shell may be asked to dial.
    pub fn member_to_dial(&self, node: NodeId) -> Option<&Arc<Member>> {
        self.peers.member(node).or_else(|| self.lost_neighbours.get(node))
    }

    pub fn peers_mut(&mut self) -> &mut Peers {
        &mut self.peers
    }

    pub fn next_event(&mut self) -> Option<ClusterEvent> {
        self.events.pop_front()
    }

    pub fn check_invariants(&self, ctx: &Context) {
        self.peers.check_invariants(ctx);
        self.gossip.check_invariants(&self.peers.membership);
    }
}

/// These methods join a cluster, and keep the membership up to date.
impl Cluster {
    pub fn is_joining(&self) -> bool {
        self.is_looking_for_cluster || self.gossip.is_joining()
    }

    pub fn look_for_cluster(&mut self, ctx: &Context) {
        self.is_looking_for_cluster = true;
        self.peers.membership.begin_joining(ctx.now());
    }

    /// Publishes whether this node is catching up, if that has changed. A node that is joining is catching up too.
    pub fn publish_catching_up(&mut self, ctx: &Context, awaits_repairs: bool) {
        let (own, is_catching_up) = (self.peers.membership.own(), awaits_repairs || self.is_joining());
        let must_announce = awaits_repairs && !self.has_announced_catching_up;
        if must_announce || own.is_catching_up != is_catching_up {
            // Having caught up supersedes catching up, so only the start needs a new incarnation.
            let state =
                MemberState { incarnation: own.incarnation + u32::from(is_catching_up), is_catching_up, ..own.clone() };
            self.has_announced_catching_up |= awaits_repairs;
            self.peers.membership.merge(ctx.now(), GossipUpdate::Node(state), None);
            self.gossip.send_without_delay();
        }
    }

    pub fn join_through(&mut self, ctx: &mut Context, member: Arc<Member>) {
        self.is_looking_for_cluster = false;
        if member.id == ctx.me() {
            return ctx.emit(Effect::Joined);
        }
        self.peers.membership.begin_joining(ctx.now());
        self.gossip.ask_to_join(ctx, &self.peers.membership, member.id);
        self.on_handshake_completed(ctx, member);
    }

    pub fn on_handshake_completed(&mut self, ctx: &mut Context, member: Arc<Member>) {
        // A node that was replaced while it was cut off would otherwise run on by itself for good.
        if ctx.is_dead(member.id) {
            ctx.emit(Effect::Send { link: member.id.into(), frame: Frame::Goodbye });
        }
        self.wake_if_vanished(ctx, member.id);
        self.peers.reset_retransmission_backoff(ctx, &Set::from_iter([member.id]));
        if self.peers.member(member.id).is_none() {
            // The node has not said how it is. It must not be listed as alive if it may have to catch up.
            let is_catching_up = self.is_joining() || self.peers.membership.may_have_lost_replicas();
            let state = MemberState { is_catching_up, ..MemberState::new(member, 0, MemberStatus::Alive) };
            self.merge(ctx, GossipUpdate::Node(state), None);
        }
    }

    /// Takes another node's word that this one is dead, and returns whether this node must now leave.
    pub fn on_declared_dead(&mut self, ctx: &Context, by: NodeId) -> bool {
        self.was_declared_dead |= !ctx.is_dead(by) && self.peers.membership.own().status != MemberStatus::Dead;
        self.was_declared_dead
    }

    pub fn was_declared_dead(&self) -> bool {
        self.was_declared_dead
    }

    /// Lists a node that only a driver remembers as silent, and dials it. The answer at its address may prove it dead.
    pub fn on_member_recalled(&mut self, ctx: &mut Context, member: Arc<Member>) {
        let node = member.id;
        if self.peers.membership.member_state(node).is_none() {
            self.merge(ctx, GossipUpdate::Node(MemberState::new(member, 0, MemberStatus::Silent)), None);
            self.publish_silence(ctx, node);
        }
    }

    pub fn on_misdirected_dial(&mut self, caller: Arc<Member>, wanted: NodeId) {
        self.cluster_merge.on_misdirected_dial(&self.peers.membership, caller, wanted);
    }

    pub fn on_join(&mut self, ctx: &mut Context, state: MemberState) {
        let node = state.member.id;
        self.merge(ctx, GossipUpdate::Node(state), Some(node));
        Gossip::answer_join(ctx, &self.peers.membership, node);
    }

    pub fn on_welcome(&mut self, ctx: &mut Context, from: NodeId, updates: Vec<GossipUpdate>) {
        self.on_join_answered(ctx, from, updates);
        self.finish_joining(ctx);
    }

    pub fn on_introduction(&mut self, ctx: &mut Context, from: NodeId, updates: Vec<GossipUpdate>) {
        self.gossip.on_introduced_by(from);
        self.on_join_answered(ctx, from, updates);
    }

    fn on_join_answered(&mut self, ctx: &mut Context, from: NodeId, updates: Vec<GossipUpdate>) {
        updates.into_iter().for_each(|update| self.merge(ctx, update, Some(from)));
        self.gossip.on_join_answered();
        self.choose_and_watch_neighbours(ctx);
    }

    fn finish_joining(&mut self, ctx: &mut Context) {
        self.events.push_back(ClusterEvent::Joined);
        ctx.emit(Effect::Joined);
    }

    pub fn set_chosen_by(&mut self, node: NodeId, is_chosen: bool) {
        self.gossip.set_chosen_by(node, is_chosen);
    }

    pub fn on_chosen_at_random(&mut self, ctx: &mut Context, by: NodeId) {
        self.gossip.on_chosen_at_random(ctx, &self.peers, by);
    }

    pub fn choose_instead(&mut self, ctx: &mut Context, crowded: NodeId, state: MemberState) {
        let stand_in = state.member.id;
        self.merge(ctx, GossipUpdate::Node(state), Some(crowded));
        self.gossip.choose_instead(ctx, &self.peers, crowded, stand_in);
        if self.peers.member(stand_in).is_some() && stand_in != ctx.me() {
            self.watch_over_direct_link(ctx, stand_in);
        }
    }

    pub fn on_gossip(&mut self, ctx: &mut Context, from: NodeId, mut updates: Vec<GossipUpdate>) {
        // A node that was isolated has listed all the others as silent, so those updates are ignored when it returns.
        if self.peers.detector.was_lately_unhealthy(ctx.now(), from) {
            let accuses_another =
                |state: &MemberState| state.status == MemberStatus::Silent && state.member.id != ctx.me();
            updates.retain(|update| !update.member_state().is_some_and(accuses_another));
        }
        updates.into_iter().for_each(|update| self.merge(ctx, update, Some(from)));
        if self.gossip.completes_introduction(&self.peers.membership) {
            self.finish_joining(ctx);
        }
    }

    /// Merges an update into the membership, and acts on the update if it is news. `from` is the node that sent it, or
    /// `None` if this node is its origin.
    pub fn merge(&mut self, ctx: &mut Context, update: GossipUpdate, from: Option<NodeId>) {
        let membership = &mut self.peers.membership;
        match update {
            GossipUpdate::Node(state) if state.member.id == ctx.me() => {
                // As in SWIM, a node refutes a claim that it is silent by publishing a higher incarnation.
                let own = membership.own();
                if matches!(state.status, MemberStatus::Silent | MemberStatus::Expired) && state.supersedes(own) {
                    let status = own.status;
                    self.publish_own_state(ctx, status, state.incarnation + 1);
                }
            }
            GossipUpdate::Demand(ref demand) => {
                let demand = demand.clone();
                let had_demand = membership.demand_of(demand.owner).is_some_and(|known| known.cpu > 0);
                if membership.merge(ctx.now(), update, from) {
                    self.events.push_back(ClusterEvent::DemandChanged { demand, had_demand });
                }
            }
            GossipUpdate::Driver(state) => {
                let has_moved = state.moves > membership.driver_state(state.owner).map_or(0, |known| known.moves);
                if membership.merge(ctx.now(), update, from) {
                    self.on_driver_changed(ctx, state, has_moved);
                }
            }
            _ if !membership.merge(ctx.now(), update.clone(), from) => {}
            GossipUpdate::ReplicasExist => {}
            GossipUpdate::Room(_) | GossipUpdate::Disk(_) => self.events.push_back(ClusterEvent::RoomChanged),
            GossipUpdate::Doubt { node, .. } => self.doubt_with_its_machine(ctx, node),
            GossipUpdate::Node(state) => {
                if state.status == MemberStatus::Silent {
                    self.peers.detector.trust.doubt(ctx.now(), state.member.id);
                }
                if matches!(state.status, MemberStatus::Silent | MemberStatus::Dead) && !state.has_drained() {
                    self.witness.on_loss(ctx.now(), state.member.id);
                }
                // The node itself says that it is leaving, and has not finished a drain.
                if state.status == MemberStatus::Dead && from == Some(state.member.id) && !state.has_drained() {
                    self.awaited_goodbyes.remove(&state.member.id);
                    self.record_loss_of(ctx, state.member.id, Incident::NodeDied);
                }
                let MemberState { member, status, .. } = state;
                let has_same_address = (member.port, &member.host) == (ctx.member().port, &ctx.member().host);
                self.events.push_back(ClusterEvent::MemberChanged { has_same_address });
                if status == MemberStatus::Dead {
                    self.mark_dead(ctx, member.id.into());
                } else if has_same_address && self.is_joining() {
                    // The predecessor must not pass for this node in a listing until a dial has proved its death.
                    self.publish_status_of(ctx, member.id, status.max(MemberStatus::Silent));
                }
            }
        }
    }

    fn on_driver_changed(&mut self, ctx: &mut Context, state: DriverState, has_moved: bool) {
        let driver = state.owner;
        let Some(node) = state.node() else {
            if state.status == DriverStatus::Stopped {
                self.peers.processes.send(ctx, driver, Frame::Goodbye);
            }
            return self.mark_dead(ctx, driver.into());
        };
        if self.peers.processes.remove_if_moved(driver, state.moves) {
            self.peers.detector.driver_moved(driver);
            self.events.push_back(ClusterEvent::DriverMovedAway(driver));
            ctx.emit(Effect::Job { job: JobId { driver }, event: JobEvent::DriverMovedOn { moves: state.moves } });
        }
        if node != ctx.me() {
            self.gossip.forget(driver.into());
        }
        // Only a move changes the route. On the same link, a second copy would queue behind the first.
        if has_moved {
            ctx.transport.resend(|peer| peer == driver.into());
        }
    }

    pub fn publish_own_status(&mut self, ctx: &Context, status: MemberStatus) {
        let least = if status == MemberStatus::Draining { MemberState::FIRST_DRAINING_INCARNATION } else { 0 };
        self.publish_own_state(ctx, status, self.peers.membership.own().incarnation.max(least) + 1);
    }

    /// Publishes that this node has left, and has taken no replica with it.
    pub fn publish_end_of_drain(&mut self, ctx: &Context, has_left_results: bool) {
        let incarnation = match has_left_results {
            true => MemberState::FIRST_INCARNATION_WITH_LEFT_RESULTS,
            false => MemberState::FIRST_DRAINED_INCARNATION,
        };
        self.publish_own_state(ctx, MemberStatus::Dead, incarnation);
    }

    /// Publishes that this node has left, and that no owner need wait for results from its keepers.
    pub fn publish_leaving_without_keepers(&mut self, ctx: &Context) {
        let incarnation = self.peers.membership.own().incarnation.max(MemberState::FIRST_INCARNATION_WITHOUT_KEEPERS);
        self.publish_own_state(ctx, MemberStatus::Dead, incarnation + 1);
    }

    /// Announces the node through which this node is reached while it is partitioned from most others.
    pub fn publish_gateway(&mut self, ctx: &Context, gateway: Option<NodeId>) {
        let own = self.peers.membership.own();
        let state = MemberState { incarnation: own.incarnation + 1, gateway, ..own.clone() };
        self.peers.membership.merge(ctx.now(), GossipUpdate::Node(state), None);
    }

    fn publish_own_state(&mut self, ctx: &Context, status: MemberStatus, incarnation: u32) {
        let state = MemberState { incarnation, status, ..self.peers.membership.own().clone() };
        self.peers.membership.merge(ctx.now(), GossipUpdate::Node(state), None);
        self.gossip.send_without_delay();
    }

    fn publish_status_of(&mut self, ctx: &mut Context, node: NodeId, status: MemberStatus) {
        if let Some(state) = self.peers.membership.member_state(node).cloned() {
            self.merge(ctx, GossipUpdate::Node(MemberState { status, ..state }), None);
        }
    }

    /// A name may still lead to a machine that was itself replaced while it was cut off. Its answer proves nothing.
    pub fn on_replaced(&mut self, ctx: &mut Context, node: NodeId, by: NodeId) {
        if ctx.is_dead(by) { self.on_connection_refused(ctx, node) } else { self.publish_death(ctx, node) }
    }

    pub fn publish_death(&mut self, ctx: &mut Context, node: NodeId) {
        match self.peers.status(node) {
            MemberStatus::Draining => _ = self.awaited_goodbyes.insert(node, ctx.now()),
            MemberStatus::Expired | MemberStatus::Dead => {}
            _ => self.record_loss_of(ctx, node, Incident::NodeDied),
        }
        self.publish_status_of(ctx, node, MemberStatus::Dead);
        if self.lost_neighbours.get(node).is_some() {
            self.mark_dead(ctx, node.into());
        }
    }

    /// Takes a person's word as proof that these nodes are dead.
    pub fn forget(&mut self, ctx: &mut Context, mut nodes: Vec<NodeId>) {
        nodes.retain(|&node| node != ctx.me());
        nodes.into_iter().for_each(|node| self.publish_death(ctx, node));
        self.gossip.send_without_delay();
    }

    fn publish_silence(&mut self, ctx: &mut Context, node: NodeId) {
        if self.peers.status(node) < MemberStatus::Silent {
            self.record_loss_of(ctx, node, Incident::NodeSilent);
        }
        self.publish_status_of(ctx, node, MemberStatus::Silent);
        // The silent node is also told directly, so that it can refute the update however few other nodes pass it on.
        if let Some(state) = self.peers.membership.member_state(node).cloned() {
            ctx.send_to_node(node, NodeToNode::Gossip(vec![GossipUpdate::Node(state)]));
        }
    }

    fn record_loss_of(&self, ctx: &mut Context, node: NodeId, incident: fn(String) -> Incident) {
        if let Some(state) = self.peers.membership.member_state(node).filter(|state| !state.has_drained()) {
            ctx.record_incident(incident(state.member.address()));
            ctx.counters.peers_lost += 1;
        }
    }

    /// Publishes that the job's driver has ended. Every node acts on that, so the job stops even if its driver is
    /// frozen.
    pub fn stop_job(&mut self, ctx: &mut Context, job: JobId) {
        self.merge(ctx, GossipUpdate::Driver(DriverState::ended(job.driver, DriverStatus::Stopped)), None);
    }

    pub fn is_driver_silent(&self, job: JobId) -> bool {
        self.expiry.is_silent(job.driver)
    }

    /// Tells every node that the job's driver is gone.
    pub fn end_job(&mut self, ctx: &mut Context, job: JobId) {
        self.merge(ctx, GossipUpdate::Driver(DriverState::ended(job.driver, DriverStatus::Ended)), None);
    }

    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> {
        self.gossip.neighbours()
    }

    pub fn maintain_neighbours(&mut self, ctx: &mut Context) {
        for caller in self.cluster_merge.take_callers_of_this_cluster(&self.peers.membership) {
            let node = caller.id;
            self.on_handshake_completed(ctx, caller);
            self.gossip.add_neighbour(ctx, node);
        }
        self.choose_and_watch_neighbours(ctx);
    }

    fn choose_and_watch_neighbours(&mut self, ctx: &mut Context) {
        self.gossip.choose_neighbours(ctx, &self.peers);
        let listed: Vec<NodeId> = self.gossip.neighbours().filter(|&node| self.peers.member(node).is_some()).collect();
        for node in listed {
            self.events.push_back(ClusterEvent::DirectLinkNeeded(node));
            self.peers.detector.watch_with(ctx.now(), node, Attention::Close);
        }
    }

    fn watch_over_direct_link(&mut self, ctx: &Context, node: NodeId) {
        self.events.push_back(ClusterEvent::DirectLinkNeeded(node));
        self.peers.detector.watch_with(ctx.now(), node, Attention::Pinged);
    }

    pub fn gossip_due_at(&self, now: Time) -> Option<Time> {
        self.gossip.due_at(now, &self.peers.membership)
    }

    pub fn send_gossip(&mut self, ctx: &mut Context) {
        self.gossip.send(ctx, &self.peers.membership);
    }

    /// Publishes the silences that have lasted long enough to matter, if a review is due. `jobs` are the jobs that have
    /// tasks or workers on this node.
    pub fn review_silences(&mut self, ctx: &mut Context, jobs: impl Iterator<Item = JobId>) {
        if !self.expiry.start_review_if_due(ctx.now()) {
            return;
        }
        for state in Expiry::changed_states_of_local_drivers(ctx, &self.peers) {
            self.merge(ctx, GossipUpdate::Driver(state), None);
        }
        let ExpiryResult { silent_drivers: silent, has_changed, ended_drivers, expired_nodes } =
            self.expiry.review(ctx, &self.peers, jobs);
        self.events.push_back(ClusterEvent::SilentDriversReviewed { silent, has_changed });
        ended_drivers.into_iter().for_each(|driver| self.end_job(ctx, JobId { driver }));
        expired_nodes.into_iter().for_each(|node| self.publish_status_of(ctx, node, MemberStatus::Expired));
        self.look_for_lost_neighbours(ctx);
        let overdue: Vec<_> = self.awaited_goodbyes.extract_if(|_, at| ctx.now() - *at >= GIVE_UP_AFTER).collect();
        overdue.into_iter().for_each(|(node, _)| self.record_loss_of(ctx, node, Incident::NodeDied));
    }

    /// Sends each lost neighbour a probe, so that the shell dials it. A handshake lists the neighbour again. It is then
    /// sent the whole membership, because it may have forgotten nodes about which there has been no news.
    fn look_for_lost_neighbours(&mut self, ctx: &mut Context) {
        for node in self.lost_neighbours.nodes().collect::<Vec<_>>() {
            if self.peers.member(node).is_none() {
                let probe =
                    Probe { from: ctx.me(), to: node, asked_at: ctx.now(), body: ProbeBody::Request(Vec::new()) };
                ctx.emit(Effect::Send { link: node.into(), frame: Frame::Probes(vec![probe]) });
            } else if self.peers.status(node).is_running() {
                self.lost_neighbours.forget(node);
                ctx.send_to_node(node, NodeToNode::Gossip(self.peers.membership.since(0, None).cloned().collect()));
            }
        }
    }

    /// Does the cleaning up that is needed only about once a minute.
    pub fn prune(&mut self, ctx: &mut Context) {
        // A death notice can be lost, and a machine that vanishes sends none. So every process for which this node may
        // be keeping something is watched until its node has reported on it once.
        for endpoint in ctx.transport.peers().filter(|endpoint| matches!(endpoint, Endpoint::Owner(_))) {
            if self.peers.member(self.peers.node_of(endpoint)).is_some() {
                self.peers.watch(ctx, endpoint);
            }
        }
        let now = ctx.now();
        ctx.transport.forget_old_tombstones(now);
        // An expired node is no longer watched, and is dialled only by its neighbours. Its channels and replicas are
        // kept, so that it can carry on if it returns after all.
        for member in self.peers.membership.prune(now) {
            let node = member.id;
            let processes = self.peers.detector.watched_processes().filter(|&owner| self.peers.node_of(owner) == node);
            for endpoint in processes.map(Endpoint::Owner).chain([node.into()]).collect::<Vec<_>>() {
                self.peers.detector.forget(endpoint);
            }
            ctx.emit(Effect::Disconnect(node));
            if self.gossip.neighbours().any(|neighbour| neighbour == node) {
                let displaced = self.lost_neighbours.remember(member).filter(|&it| self.peers.member(it).is_none());
                displaced.into_iter().for_each(|node| ctx.emit(Effect::Disconnect(node)));
            }
        }
    }
}

/// These methods track the workers and drivers that are attached to this node.
impl Cluster {
    pub fn on_worker_started(&mut self, worker: OwnerId) {
        self.peers.processes.add_started_worker(worker);
    }

    pub fn on_attached(&mut self, ctx: &mut Context, owner: OwnerId, moves: u32) {
        if self.peers.membership.was_stopped(owner) || ctx.is_dead(owner) {
            return self.fence(ctx, owner, owner.into());
        }
        // A connection that a driver abandoned can arrive after the driver has attached to another node.
        if self.peers.membership.has_moved_since(owner, moves) {
            return;
        }
        self.peers.processes.attach(owner, moves);
        self.peers.detector.monitor(ctx.now(), owner);
        self.on_round_trip(ctx, owner.into());
        self.events.push_back(ClusterEvent::ProcessAttached(owner));
        if owner.is_driver() && moves > 0 {
            let state = DriverState { owner, moves, incarnation: 0, status: DriverStatus::At(ctx.me()) };
            self.merge(ctx, GossipUpdate::Driver(state), None);
        }
    }

    /// Tells a process that it has been stopped or declared dead. The frame goes on the link that the process used, because no
    /// route leads to a dead process.
    pub fn fence(&self, ctx: &mut Context, owner: OwnerId, link: Endpoint) {
        // A node that has passed the packet on would take a goodbye for news of its own death.
        let frame = match link == owner.into() && self.peers.membership.was_stopped(owner) {
            true => Frame::Goodbye,
            false => Frame::OwnerDied { owner, to: owner.into() },
        };
        ctx.emit(Effect::Send { link, frame });
    }

    pub fn on_detached(&mut self, owner: OwnerId) {
        self.peers.processes.detach(owner);
    }

    /// Part of a long frame has arrived. A stream moves only while both ends hear each other, so that is a round trip.
    pub fn on_partial_frame(&mut self, ctx: &mut Context, owner: OwnerId) {
        if self.peers.processes.is_attached(owner) {
            self.on_round_trip(ctx, owner.into());
            self.peers.processes.send(ctx, owner, Frame::KeepAlive);
        }
    }

    pub fn on_worker_suspended(&mut self, ctx: &mut Context, worker: OwnerId) {
        if self.peers.processes.is_attached(worker) {
            self.on_round_trip(ctx, worker.into());
        }
    }

    /// A signal has stopped a worker. A worker that has not attached cannot be pinged, and a slow start is no sign of
    /// freezing, so this is the only reason to count the silence of such a worker.
    pub fn on_worker_stopped(&mut self, ctx: &Context, worker: OwnerId) {
        if self.peers.processes.is_started_worker(worker) {
            self.peers.detector.monitor(ctx.now(), worker);
        }
    }

    pub fn on_exited(&mut self, ctx: &mut Context, owner: OwnerId) {
        self.peers.processes.remove_started_worker(owner);
        // Any node may have the job's replicas, and one that is cut off now may find this node gone when it asks.
        let is_news = owner.is_driver() && !ctx.is_dead(owner) && self.peers.membership.others().next().is_some();
        if is_news || self.peers.membership.driver(owner).is_some() {
            self.end_job(ctx, JobId { driver: owner });
        }
        self.mark_dead(ctx, owner.into());
    }

    pub fn subscribe_to_membership(&mut self, ctx: &mut Context, owner: OwnerId) {
        if owner.is_driver() && self.peers.processes.attached_drivers() <= ctx.cpus() {
            ctx.send_to_owner(owner, NodeToOwner::PreferLocalNode);
        }
        self.partition_notifier.inform_new_subscriber(ctx, owner);
        self.gossip.add_subscriber(owner);
    }

    pub fn on_watch_request(&mut self, ctx: &mut Context, owner: OwnerId, watching: Vec<Endpoint>) {
        self.peers.processes.note_watching(owner, &watching);
        health_report::answer_watch_request(ctx, &mut self.peers, owner, watching);
    }

    pub fn isolation(&self, ctx: &Context) -> Option<Isolation> {
        health_report::isolation(ctx, &self.peers)
    }

    pub fn warn_drivers_if_isolated(&self, ctx: &mut Context) {
        health_report::warn_drivers_if_isolated(ctx, &self.peers);
    }

    /// Corrects what this node's processes and its heartbeat thread have been told, where that is out of date.
    pub fn refresh_health_reports(&mut self, ctx: &mut Context) {
        self.partition_notifier.tick(ctx, &self.peers, self.gossip.subscribers());
        health_report::correct_stale_reports(ctx, &mut self.peers);
        let is_cut_off = scout::is_cut_off(ctx, &self.peers);
        let Peers { dormancy, detector, membership, .. } = &mut self.peers;
        if dormancy.tick(ctx.now(), detector, membership, is_cut_off) | self.scout.tick(ctx, &self.peers) {
            self.peers.detector.repeat_heartbeat_targets();
        }
        self.scout.found().to_vec().into_iter().for_each(|node| self.watch_over_direct_link(ctx, node));
        if let Some(mut nodes) = self.peers.detector.take_heartbeat_targets() {
            nodes.retain(|&node| self.peers.dormancy.may_ping(node));
            if self.scout.is_sweeping() {
                nodes =
                    nodes.into_iter().chain(self.peers.membership.others()).collect::<Set<_>>().into_iter().collect();
            }
            ctx.emit(Effect::Watch(nodes.into_iter().filter_map(|node| self.peers.member(node).cloned()).collect()));
        }
    }
}

/// These methods run the failure detector, and record which endpoints are silent or dead.
impl Cluster {
    pub fn on_round_trip(&mut self, ctx: &Context, endpoint: Endpoint) {
        self.peers.detector.round_trip(ctx.now(), endpoint);
    }

    /// Call this for every frame that comes from another node over a direct link.
    pub fn on_heard(&mut self, ctx: &Context, node: NodeId) {
        self.wake_if_vanished(ctx, node);
        self.peers.detector.heard(ctx.now(), node);
    }

    fn wake_if_vanished(&mut self, ctx: &Context, node: NodeId) {
        if self.peers.dormancy.on_heard(ctx.now(), node) {
            self.peers.detector.repeat_heartbeat_targets();
        }
    }

    pub fn set_link_lossy(&mut self, ctx: &mut Context, process: OwnerId, lossy_for: Option<Duration>) {
        self.peers.detector.set_link_lossy(ctx.now(), process, lossy_for);
        if lossy_for.is_some() {
            ctx.send_to_owner(process, NodeToOwner::Echo(ctx.now()));
        }
    }

    pub fn on_echoed(&mut self, ctx: &Context, driver: OwnerId, sent_at: Time) {
        self.peers.detector.echoed(ctx.now(), driver, sent_at);
    }

    pub fn on_transfer_progress(&mut self, ctx: &Context, node: NodeId) {
        self.peers.detector.transfer_progressed(ctx.now(), node);
    }

    pub fn on_heartbeats(&mut self, ctx: &mut Context, round_trips: Vec<(NodeId, Duration)>) {
        for (node, round_trip) in round_trips {
            self.wake_if_vanished(ctx, node);
            if round_trip >= HEARTBEAT_STALE_AFTER {
                self.peers.detector.stale_heartbeat(ctx.now(), node, round_trip);
                self.peers.transfer_monitor.on_stale_heartbeat(ctx.now(), node, round_trip);
                continue;
            }
            if self.scout.on_heartbeat(ctx, &self.peers, node) {
                self.watch_over_direct_link(ctx, node);
                // Gossip is never relayed, so it makes the other end use the direct link too.
                ctx.send_to_node(node, NodeToNode::Gossip(Vec::new()));
            }
            if self.peers.detector.awaits_first_heartbeat(node) {
                self.peers.transfer_monitor.on_first_contact(ctx.now(), node);
            }
            self.peers.detector.heartbeat(ctx.now(), node);
            self.peers.transfer_monitor.on_heartbeat(ctx.now(), node, round_trip);
        }
    }

    pub fn on_connection_refused(&mut self, ctx: &Context, node: NodeId) {
        if self.peers.member(node).is_some() {
            self.peers.detector.refused(ctx.now(), node);
        }
    }

    /// Takes a probe or a reply that is addressed to this node. Returns the reply to a probe.
    pub fn on_probe(&mut self, ctx: &mut Context, probe: Probe) -> Option<Probe> {
        self.wake_if_vanished(ctx, probe.from);
        if let ProbeBody::Reply(_) = probe.body {
            self.peers.detector.probe_answered(ctx.now(), probe.from, probe.asked_at);
        }
        self.exchange_reports(ctx, probe)
    }

    pub fn on_overtaking_probe(&mut self, ctx: &mut Context, mut probe: Probe) {
        // News of a death must follow what the process has sent, since a dead sender's packets are discarded.
        if let ProbeBody::Reply(reports) = &mut probe.body {
            reports.retain(|(_, report)| !matches!(report, ProcessReport::Dead));
        }
        if let Some(reply) = self.exchange_reports(ctx, probe) {
            self.send_overtaking_probe(ctx, reply);
        }
    }

    fn send_overtaking_probe(&self, ctx: &mut Context, probe: Probe) {
        if self.peers.is_addressable(ctx, probe.to) {
            ctx.emit(Effect::Send { link: probe.to.into(), frame: Frame::OvertakingProbe(Box::new(probe)) });
        }
    }

    fn exchange_reports(&mut self, ctx: &mut Context, Probe { from, asked_at, body, .. }: Probe) -> Option<Probe> {
        match body {
            ProbeBody::Request(processes) => {
                let reports =
                    processes.into_iter().filter_map(|owner| Some((owner, self.peers.report_on(ctx, owner)?)));
                Some(Probe { from: ctx.me(), to: from, asked_at, body: ProbeBody::Reply(reports.collect()) })
            }
            ProbeBody::Reply(reports) => {
                reports.into_iter().for_each(|(owner, report)| self.on_process_report(ctx, from, owner, report));
                None
            }
        }
    }

    fn on_process_report(&mut self, ctx: &mut Context, reporter: NodeId, owner: OwnerId, report: ProcessReport) {
        match report {
            ProcessReport::Dead => self.mark_dead(ctx, owner.into()),
            // The driver has moved to another node since the probe was sent.
            _ if reporter != self.peers.node_of(owner) => {}
            ProcessReport::Answering => self.peers.detector.reported(ctx.now(), owner, None),
            ProcessReport::SilentFor(silence) => self.peers.detector.reported(ctx.now(), owner, Some(silence)),
        }
    }

    /// Works out which node to probe about each watched process.
    pub fn locate_processes(&mut self, ctx: &mut Context) {
        // No other node can report on a process that should be attached here, so this node checks that itself.
        let here = self.peers.detector.watched_processes().filter(|&owner| self.peers.node_of(owner) == ctx.me());
        for owner in here.collect::<Vec<_>>() {
            match self.peers.report_on(ctx, owner) {
                Some(ProcessReport::Dead) => self.mark_dead(ctx, owner.into()),
                _ => self.peers.detector.forget(owner.into()),
            }
        }
        let Peers { detector, membership, .. } = &mut self.peers;
        detector.locate_processes(ctx.now(), |endpoint| ctx.is_dead(endpoint), |owner| membership.node_of(owner));
    }

    /// Judges every watched endpoint, pings local processes, and returns the probes that the router must send.
    pub fn run_failure_detector(&mut self, ctx: &mut Context, is_idle_worker: impl Fn(OwnerId) -> bool) -> Vec<Probe> {
        ctx.transport.set_unhurried(self.peers.uses_relays());
        let standing =
            Standing { is_cluster_large: self.peers.uses_relays(), neighbours_answer: self.neighbours_answer(ctx) };
        let neighbours: Vec<NodeId> = self.gossip.neighbours().collect();
        for node in self.witness.tick(ctx.now(), &mut self.peers, &neighbours) {
            self.on_node_suspected(ctx, node);
        }
        let Peers { detector, dormancy, membership, .. } = &mut self.peers;
        detector.review_trust(ctx.now(), standing, |node| {
            membership.member_state(node).is_some_and(|it| it.status == MemberStatus::Silent)
        });
        let mut due = detector.tick(ctx.now(), ctx.real_now(), is_idle_worker, |node| dormancy.has_vanished(node));
        due.probes.retain(|&(node, _)| !dormancy.is_dormant(node));
        for owner in due.pings {
            if !owner.is_driver() {
                self.peers.processes.send(ctx, owner, Frame::Ping);
            } else if self.peers.processes.is_attached(owner) {
                ctx.transport.probe(ctx.now(), owner.into());
            }
        }
        let (from, asked_at) = (ctx.me(), ctx.now());
        let probe = |(to, owners)| Probe { from, to, asked_at, body: ProbeBody::Request(owners) };
        due.overtaking_probes.into_iter().for_each(|due| self.send_overtaking_probe(ctx, probe(due)));
        due.probes.into_iter().map(probe).collect()
    }

    /// If most do not, the fault is probably this node's own. It then does not count on hearing of others' faults.
    fn neighbours_answer(&self, ctx: &Context) -> bool {
        let (detector, is_elsewhere) = (&self.peers.detector, scout::is_elsewhere(ctx, &self.peers));
        let (mut answering, mut late, mut given_up) = (0, 0, 0);
        for node in self.gossip.neighbours().filter(|&node| is_elsewhere(node)) {
            match detector.health(node.into()) {
                Health::GivenUp | Health::Dead => given_up += 1,
                _ if detector.is_late(ctx.now(), node) || detector.is_on_fallback_path(node) => late += 1,
                _ => answering += usize::from(detector.answers_on_preferred_path(node)),
            }
        }
        // Neighbours that have vanished pile up, so they count only if no other answers.
        answering >= late && (answering > 0 || given_up == 0)
    }

    /// A node in trouble goes on choosing neighbours, so one that it has chosen is its ward only once it has answered.
    fn wards(&self) -> impl Iterator<Item = NodeId> {
        let is_ward = |&node: &NodeId| self.gossip.is_chosen_by(node) || self.peers.detector.has_answered(node);
        self.gossip.neighbours().filter(is_ward).chain(self.witness.called())
    }

    /// A node that hears none of its neighbours publishes no doubt, since that would arrive only when its own trouble is over.
    fn on_node_suspected(&mut self, ctx: &mut Context, node: NodeId) {
        // The doubt about a node that is being called may be an old one, which those who rely on the node have settled.
        let is_news = !self.peers.detector.trust.is_in_doubt(node) || self.witness.is_calling(node);
        if is_news
            && self.peers.status(node).is_running()
            && self.peers.uses_relays()
            && self.wards().any(|ward| ward == node)
            && witness::is_in_touch(ctx.now(), &self.peers.detector, self.gossip.neighbours())
        {
            self.merge(ctx, self.peers.membership.next_doubt_about(node), None);
            self.gossip.send_without_delay();
        }
    }

    /// The nodes of another machine usually stop together.
    fn doubt_with_its_machine(&mut self, ctx: &Context, node: NodeId) {
        let Peers { membership, detector, .. } = &mut self.peers;
        let mates = membership.others().filter(|it| it.machine() == node.machine() && !ctx.is_on_this_machine(node));
        for doubted in mates.chain([node]) {
            detector.trust.doubt(ctx.now(), doubted);
            self.witness.on_loss(ctx.now(), doubted);
        }
    }

    /// Lists a node that this one has given up on, if it is a ward or was lost with a ward's machine. `test_links` tries again if this node may not do so yet.
    fn list_as_silent(&mut self, ctx: &mut Context, node: NodeId) {
        let is_in_doubt = self.peers.detector.trust.is_in_doubt(node);
        let is_ward = self.wards().any(|ward| ward == node || (is_in_doubt && ward.machine() == node.machine()));
        if !self.peers.uses_relays()
            || !self.peers.status(node).is_running()
            || self.witness.may_list(ctx.now(), &self.peers, node, is_ward)
        {
            self.publish_silence(ctx, node);
        }
    }

    pub fn has_health_changes(&self) -> bool {
        self.peers.detector.has_changes() || self.peers.transfer_monitor.has_changes()
    }

    /// Counts and publishes the changes that the monitors have found, and reports them to this node's processes.
    pub fn apply_health_changes(&mut self, ctx: &mut Context) {
        if !self.has_health_changes() {
            return;
        }
        for (node, health) in self.peers.transfer_monitor.take_changes() {
            let is_in_use = !self.peers.detector.is_on_fallback_path(node);
            ctx.counters.peers_given_up += u64::from(health == Health::GivenUp && is_in_use);
            if let Some(member) = self.peers.member(node).filter(|_| health == Health::Suspect) {
                let mut ends = [ctx.member().address(), member.address()];
                ends.sort();
                ctx.counters.links_stalled += 1;
                ctx.record_incident(Incident::TransfersStalled(ends));
            }
        }
        for (endpoint, health) in self.peers.detector.take_changes() {
            match health {
                Health::Healthy => ctx.transport.forget_probes(endpoint),
                Health::Suspect => ctx.counters.peers_suspected += 1,
                Health::GivenUp => ctx.counters.peers_given_up += 1,
                Health::Dead => unreachable!("silence is never proof of death"),
            }
            match endpoint {
                Endpoint::Owner(owner) => self.events.push_back(ClusterEvent::ProcessHealthChanged(owner, health)),
                Endpoint::Node(node) if health == Health::GivenUp && !self.is_degraded_but_heard(ctx, node) => {
                    self.list_as_silent(ctx, node);
                }
                Endpoint::Node(node) if health == Health::Suspect => self.on_node_suspected(ctx, node),
                Endpoint::Node(_) => {}
            }
        }
        self.events.push_back(ClusterEvent::HealthChanged);
        health_report::report_changes(ctx, &mut self.peers, self.gossip.subscribers());
    }

    /// Probes may fail to reach a degraded node whose heartbeats still arrive. Listing that node as silent would hide
    /// the better diagnosis.
    fn is_degraded_but_heard(&self, ctx: &Context, node: NodeId) -> bool {
        self.peers.status(node) == MemberStatus::Degraded && self.peers.silence(ctx, node) < GIVE_UP_AFTER
    }

    /// Records that an endpoint is dead, for good. A node's workers die with it, but its drivers may move elsewhere.
    pub fn mark_dead(&mut self, ctx: &mut Context, endpoint: Endpoint) {
        let processes: Vec<OwnerId> = match endpoint {
            _ if endpoint == ctx.me().into() || ctx.is_dead(endpoint) => return,
            Endpoint::Owner(owner) => vec![owner],
            Endpoint::Node(node) => {
                self.lost_neighbours.forget(node);
                ctx.emit(Effect::Forget(node));
                self.events.push_back(ClusterEvent::NodeDied(node));
                let worker_there = |peer| match peer {
                    Endpoint::Owner(owner) if !owner.is_driver() && owner.home == node => Some(owner),
                    _ => None,
                };
                ctx.transport.peers().filter_map(worker_there).collect()
            }
        };
        let now = ctx.now();
        ctx.transport.mark_dead(now, endpoint);
        self.gossip.forget(endpoint);
        for owner in processes {
            self.peers.processes.remove(owner);
            self.peers.detector.forget(owner.into());
            self.events.push_back(ClusterEvent::ProcessDied(owner));
            if owner.is_driver() {
                let event = JobEvent::Ended { was_stopped: self.peers.membership.was_stopped(owner) };
                ctx.emit(Effect::Job { job: JobId { driver: owner }, event });
            }
        }
        self.events.push_back(ClusterEvent::HealthChanged);
    }

    /// Takes the processes of a job that has ended. Each node kills its own workers of the job, but an unreachable node
    /// will never report those deaths.
    pub fn mark_unreachable_workers_dead(&mut self, ctx: &mut Context, processes: impl Iterator<Item = OwnerId>) {
        for worker in processes.filter(|process| !process.is_driver()) {
            if !self.peers.status(worker.home).is_running() {
                self.mark_dead(ctx, worker.into());
            }
        }
    }
}

/// These methods find the links whose transfers fail, and find out whether this node's machine is slow.
impl Cluster {
    pub fn on_link_sample(&mut self, ctx: &Context, node: NodeId, lane: Lane, sample: &LinkSample) {
        if self.peers.is_addressable(ctx, node) {
            if sample.shows_progress() && !sample.is_bad() {
                self.on_transfer_progress(ctx, node);
            }
            self.peers.transfer_monitor.on_sample(ctx.now(), node, lane, sample);
            self.send_due_link_tests(ctx);
        }
    }

    pub fn on_stall_notice(&mut self, ctx: &mut Context, node: NodeId, notice: StallNotice) {
        let known = self.peers.membership.member_state(node).filter(|_| self.peers.is_addressable(ctx, node));
        let Some(known) = known.cloned() else { return };
        self.peers.transfer_monitor.on_stall_notice(ctx.now(), node, notice.is_sending_stalled);
        if let Some(incarnation) = notice.degraded_incarnation {
            let state = MemberState { incarnation, status: MemberStatus::Degraded, gateway: None, ..known };
            self.merge(ctx, GossipUpdate::Node(state), Some(node));
        }
    }

    pub fn on_test_transfer(&mut self, node: NodeId, lane: Lane, echo: bool) {
        if echo {
            self.send_link_test(LinkTest { node, lane, padding_bytes: TEST_TRANSFER_BYTES, echo: false });
        }
    }

    pub fn test_links(&mut self, ctx: &mut Context) {
        // A node's last announcement can arrive after it has been given up on, and then supersedes its silence.
        let lately = ctx.now().earlier_by(GIVE_UP_AFTER);
        let has_fallen_silent = |&node: &NodeId| {
            self.peers.detector.health(node.into()) == Health::GivenUp
                && self.peers.silence(ctx, node) >= GIVE_UP_AFTER
                && match self.peers.status(node) {
                    MemberStatus::Degraded => true,
                    status => status.is_running() && !self.peers.membership.has_announced_itself_after(node, lately),
                }
        };
        for node in self.peers.detector.watched_nodes().filter(has_fallen_silent).collect::<Vec<_>>() {
            self.list_as_silent(ctx, node);
        }
        LinkTester::update_monitor(ctx, &mut self.peers);
        for node in self.peers.transfer_monitor.nodes_to_watch().collect::<Vec<_>>() {
            self.watch_over_direct_link(ctx, node);
        }
        self.send_due_link_tests(ctx);
        if let Some(test) = LinkTester::spot_check(ctx, &mut self.peers, self.gossip.neighbours()) {
            self.send_link_test(test);
        }
        self.publish_degradation(ctx);
        self.link_tester.update_stall_notices(ctx, &self.peers);
    }

    fn send_due_link_tests(&mut self, ctx: &Context) {
        self.peers.transfer_monitor.take_tests(ctx.now()).into_iter().for_each(|test| self.send_link_test(test));
    }

    fn send_link_test(&mut self, test: LinkTest) {
        self.events.push_back(ClusterEvent::SendOnDirectLink(test.node, LinkTester::frame(test)));
    }

    /// Lists this node as degraded while its links fail or its machine is slow. Owners then place nothing here and
    /// start speculative attempts elsewhere, and other nodes prefer other replicas. A draining node already takes no
    /// work, so it stays listed as draining.
    fn publish_degradation(&mut self, ctx: &mut Context) {
        let is_slow = self.speed_monitor.is_slow();
        match (self.peers.membership.own().status, is_slow || self.peers.transfer_monitor.is_degraded()) {
            (MemberStatus::Alive, true) => {
                let address = ctx.member().address();
                ctx.record_incident(if is_slow {
                    Incident::NodeSlow(address)
                } else {
                    Incident::NodeDegraded(address)
                });
                ctx.counters.times_found_slow += u64::from(is_slow);
                self.publish_own_status(ctx, MemberStatus::Degraded);
                self.events.extend(is_slow.then_some(ClusterEvent::FoundSlow));
                self.links_tested = 0;
                if !is_slow {
                    self.test_other_links(ctx);
                }
            }
            (MemberStatus::Degraded, true) if self.links_tested >= ISOLATION_SAMPLE => self.test_other_links(ctx),
            (MemberStatus::Degraded, false) => self.publish_own_status(ctx, MemberStatus::Alive),
            _ => {}
        }
    }

    /// Heartbeats pass on a link that loses packets, so only a transfer shows that it fails. A commit would otherwise find that
    /// out for one peer after another, and wait until the last had been given up on. The sample doubles only once as many
    /// links have failed as were tested, so a large cluster is dialled whole only if most of it is out of reach.
    fn test_other_links(&mut self, ctx: &mut Context) {
        if self.peers.transfer_monitor.unhealthy().count() < self.links_tested {
            return;
        }
        let count = self.links_tested.max(ISOLATION_SAMPLE);
        self.links_tested += count;
        for node in self.peers.sample_of_healthy_peers(ctx, count) {
            self.watch_over_direct_link(ctx, node);
            self.send_link_test(LinkTest { node, lane: Lane::Bulk, padding_bytes: TEST_TRANSFER_BYTES, echo: false });
        }
    }

    pub fn find_outliers(&mut self, ctx: &Context, in_flight: impl Iterator<Item = (NodeId, Transfer)>) {
        self.peers.outliers.tick(ctx.now(), in_flight);
    }

    pub fn monitor_speed(&mut self, ctx: &Context, tick_late_by: Duration, has_work: bool) {
        let has_peers = self.gossip.neighbours().next().is_some();
        self.speed_monitor.tick(ctx.now(), tick_late_by, has_work && has_peers);
    }

    pub fn on_speed_measured(&mut self, ctx: &Context, speed: Speed, burned: Duration) {
        self.speed_monitor.on_measured(ctx.now(), speed, burned);
    }

    pub fn on_speed_asked(&mut self, ctx: &Context, node: NodeId) {
        self.speed_monitor.on_asked(ctx.now(), node);
    }

    pub fn on_speed_answered(&mut self, ctx: &Context, node: NodeId, speed: Speed) {
        self.speed_monitor.on_control_answered(ctx.now(), node, speed);
    }

    pub fn has_speed_tests_to_run(&self) -> bool {
        self.speed_monitor.has_actions()
    }

    pub fn run_speed_tests(&mut self, ctx: &mut Context) {
        for action in self.speed_monitor.take_actions() {
            match action {
                SpeedMonitorAction::Test { enough } => ctx.emit(Effect::TestSpeed { enough }),
                SpeedMonitorAction::AskControls => self.ask_controls_for_their_speed(ctx),
                SpeedMonitorAction::Answer { node, speed } => ctx.send_to_node(node, NodeToNode::Speed(speed)),
            }
        }
        if self.speed_monitor.is_slow() {
            self.publish_degradation(ctx);
        }
    }

    /// Asks a few other nodes, the control group, to measure their speed for comparison. They are drawn from the
    /// watched nodes. Nodes on other machines come first, because the nodes of one machine are slow together.
    fn ask_controls_for_their_speed(&mut self, ctx: &mut Context) {
        let is_running =
            |&node: &NodeId| self.peers.is_healthy(ctx, node) && self.peers.status(node) <= MemberStatus::Degraded;
        let mut controls: Vec<NodeId> = self.peers.detector.watched_nodes().filter(is_running).collect();
        ctx.rng.shuffle(&mut controls);
        controls.sort_by_key(|&node| ctx.is_on_this_machine(node));
        controls.truncate(SPEED_CONTROL_GROUP_SIZE);
        self.speed_monitor.on_controls_asked(&controls);
        controls.into_iter().for_each(|node| ctx.send_to_node(node, NodeToNode::AskSpeed));
    }
}
