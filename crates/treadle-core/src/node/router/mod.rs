//! Decides which link each frame leaves on, and when. It carries this node's own packets, the packets of the processes
//! that are attached to this node, and the frames that this node relays for other nodes.
//!
//! The router guarantees that frames which take the same route stay in order. It also routes round partial partitions:
//! if a reader's node reaches the node of an object's owner, and that node reaches a holder, then the reader's node
//! reaches that holder. It does not guarantee delivery. It drops a frame for which it has no route, and the channels
//! retransmit from end to end. Other components know of routes only through `Peers::is_partitioned_from`, which steers
//! new work and replicas, and through what the failure detector is told.
//!
//! - `route_table` chooses the preferred path, which is a direct link or a relay of the grid.
//! - `path_health` decides when a path is failing, and `fallback` then finds another and sends over it under credit.
//! - `relay` watches the nodes for which this node is a relay.
//! - `fan_out` decides how long a process's packets may wait to share a write, and `batcher` holds them.
//!
//! The failure detector's probes and their replies take the same routes as packets. A round trip therefore shows that
//! messages can pass, which a heartbeat on its own socket does not.

mod batcher;
mod fallback;
mod fan_out;
mod path_health;
mod relay;
mod route_table;

use std::collections::VecDeque;
use std::time::Duration;

use self::batcher::Batcher;
pub(super) use self::fallback::Arrival;
use self::fallback::FallbackPaths;
use self::fan_out::FanOut;
use self::path_health::PathHealth;
use self::relay::{RelayMonitor, watch_link};
use self::route_table::RouteTable;
use crate::node::cluster::{Peers, RelayRoute};
use crate::node::context::Context;
use crate::node::event::Effect;
use crate::node::incident::Incident;
use crate::protocol::frame::{Frame, Packet, Probe, RelayStatus, RoutedFrame, SourceRouted};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::Member;
use crate::protocol::resources::UNIT;
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;
use crate::protocol::wire::Allocator;
use crate::{Map, Set};

#[derive(Debug)]
pub(crate) struct Router {
    routes: RouteTable,
    fallback: FallbackPaths,
    relay: RelayMonitor,
    fan_out: FanOut,
    batcher: Batcher,
    /// For each process that was last attached to this node, the endpoints with which it has exchanged packets. Those
    /// endpoints are sent a notice when the process dies.
    contacts: Map<OwnerId, Set<Endpoint>>,
    events: VecDeque<RouterEvent>,
}

#[derive(Debug)]
pub(crate) enum RouterEvent {
    /// A packet was addressed to a process that no longer exists.
    AddresseeGone(OwnerId),
    /// This node should announce that it is reached through this gateway, or with `None` that it needs no gateway.
    GatewayChanged(Option<NodeId>),
}

impl Router {
    pub fn new(me: &Member) -> Self {
        let (routes, relay, batcher, contacts, events) = Default::default();
        let (fallback, fan_out) =
            (FallbackPaths::new(me.id, me.id.bits()), FanOut::new((me.resources.cpu / UNIT) as u32));
        Self { routes, fallback, relay, fan_out, batcher, contacts, events }
    }

    pub fn set_allocator(&mut self, allocator: Allocator) {
        self.fallback.set_allocator(allocator);
    }

    pub fn next_event(&mut self) -> Option<RouterEvent> {
        self.events.pop_front()
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) {
        self.routes.tick(ctx, peers);
        for (sender, frame) in self.relay.tick(ctx, peers, &mut self.routes, |node| self.fallback.has_heard(node)) {
            self.batcher.send_now(ctx, peers, sender, frame);
        }
        self.fan_out.tick(ctx.now());
        self.batcher.tick(ctx.now());
    }

    pub fn check_invariants(&self, peers: &Peers) {
        self.batcher.check_invariants();
        self.fallback.check_invariants();
        let mut processes = 0;
        for owner in peers.processes().last_attached_here() {
            assert!(self.contacts.contains_key(&owner), "a process's death would not be announced: {owner:?}");
            processes += 1;
        }
        assert_eq!(self.contacts.len(), processes, "the router keeps the contacts of a process that has left");
    }
}

/// These methods send, forward and relay packets.
impl Router {
    /// Sends everything that this node's own channels have ready.
    pub fn send_packets(&mut self, ctx: &mut Context, peers: &mut Peers) {
        let now = ctx.now();
        for packet in ctx.transport.flush(now) {
            if let Endpoint::Node(node) = packet.to {
                self.routes.note_own_traffic(now, node, &packet);
            }
            self.forward(ctx, peers, packet);
        }
    }

    /// Call this for each packet that is addressed to this node, with the link that the packet came on.
    pub fn note_received(&mut self, ctx: &Context, link: Endpoint, packet: &Packet) {
        match packet.from {
            Endpoint::Node(sender) if link == packet.from => self.routes.note_own_traffic(ctx.now(), sender, packet),
            Endpoint::Node(sender) => self.routes.note_arrival_through_relay(ctx.now(), sender),
            Endpoint::Owner(_) => {}
        }
    }

    /// Sends a packet towards its addressee, or tells its sender that the addressee is dead.
    pub fn forward(&mut self, ctx: &mut Context, peers: &mut Peers, packet: Packet) {
        if let Endpoint::Owner(owner) = packet.to
            && peers.is_gone(ctx, owner)
        {
            self.events.push_back(RouterEvent::AddresseeGone(owner));
            return self.send_death_notice(ctx, peers, owner, packet.from);
        }
        for (process, contact) in [(packet.from, packet.to), (packet.to, packet.from)] {
            self.contacts_of(process).into_iter().for_each(|contacts| _ = contacts.insert(contact));
        }
        self.route(ctx, peers, RoutedFrame::Packet(packet));
    }

    /// Sends a frame on its next hop, which is a local process's link, a fallback path, a relay or a direct link.
    fn route(&mut self, ctx: &mut Context, peers: &mut Peers, routed_frame: RoutedFrame) {
        let node = match routed_frame.addressee() {
            Endpoint::Owner(owner) if peers.processes().is_attached(owner) => {
                routed_frame.sender().into_iter().for_each(|sender| self.fan_out.note_received(owner, sender));
                return ctx.emit(Effect::Send { link: owner.into(), frame: routed_frame.into() });
            }
            addressee => peers.node_of(addressee),
        };
        if peers.is_dormant(node) {
            return;
        }
        if self.fallback.is_relayed(node) {
            self.fallback.send(ctx.now(), node, routed_frame);
            return self.flush_fallback(ctx, peers);
        }
        if peers.uses_relays() {
            self.routes.keep_direct_if_large(ctx.now(), node, &routed_frame);
        }
        let relay = self.watched_relay_to(ctx, peers, node);
        if let (Some(_), RoutedFrame::Packet(Packet { from: Endpoint::Owner(owner), to, messages: Some(_), .. })) =
            (relay, &routed_frame)
        {
            self.fan_out.note_sent(*owner, *to);
        }
        let interval = routed_frame.sender().map_or(Duration::ZERO, |sender| self.fan_out.interval_from(sender));
        if let Some(relay) = relay {
            self.routes.add_relayed_load(ctx.now(), node, routed_frame.weight());
            let wrap = |routed_frame| Frame::Relay { node, routed_frame, interval };
            return self.batcher.send(ctx, peers, relay, routed_frame, interval, wrap);
        }
        // A relay's own packets for a process share the link, and so the interval, with the packets that it relays.
        match interval.max(self.fan_out.interval_to(routed_frame.addressee())) {
            Duration::ZERO => self.batcher.send_now(ctx, peers, node, routed_frame.into()),
            interval => self.batcher.send(ctx, peers, node, routed_frame, interval, Frame::from),
        }
    }

    /// Returns the relay of the grid to use for `node`, unless a direct link or a fallback path is in use.
    fn grid_relay_to(&mut self, ctx: &Context, peers: &mut Peers, node: NodeId) -> Option<NodeId> {
        self.routes.use_preferred_path(ctx, peers, node).filter(|_| self.fallback.relays_to(node).is_none())
    }

    /// Returns the same as `grid_relay_to`, and has the failure detector watch the relay.
    fn watched_relay_to(&mut self, ctx: &Context, peers: &mut Peers, node: NodeId) -> Option<NodeId> {
        let relay = self.grid_relay_to(ctx, peers, node).filter(|_| peers.is_addressable(ctx, node))?;
        watch_link(ctx, peers, relay, self.fallback.has_heard(relay));
        Some(relay)
    }

    /// Passes on a frame that `sender` has asked this node to relay to `node`.
    pub fn relay(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        sender: NodeId,
        node: NodeId,
        routed_frame: RoutedFrame,
        interval: Duration,
    ) {
        self.relay.note_sender(ctx.now(), sender, node);
        if let Some(Endpoint::Owner(process)) = routed_frame.sender() {
            self.fan_out.note_asked(ctx.now(), process, interval);
        }
        let onward_interval = self.fan_out.interval_to(routed_frame.addressee());
        self.batcher.send(ctx, peers, node, routed_frame, onward_interval, Frame::from);
    }

    pub fn on_relay_status(&mut self, ctx: &Context, relay: NodeId, node: NodeId, status: RelayStatus) {
        self.routes.on_relay_status(ctx.now(), relay, node, status);
    }

    /// Uses a direct link to `node`, and no relay, for the next `KEEP_ROUTE_FOR`.
    pub fn keep_direct_link(&mut self, ctx: &Context, node: NodeId) {
        self.routes.keep_direct(ctx.now(), node);
    }

    pub fn send_on_direct_link(&mut self, ctx: &mut Context, peers: &Peers, node: NodeId, frame: Frame) {
        self.batcher.send_now(ctx, peers, node, frame);
    }

    pub fn held_frames_due_at(&self) -> Option<Time> {
        self.batcher.next_due()
    }

    pub fn release_held_frames(&mut self, ctx: &mut Context, peers: &Peers) {
        self.batcher.send_due_batches(ctx, peers);
    }
}

/// These methods find and use fallback paths, which go round a partial partition.
impl Router {
    /// Call this for every frame that comes from another node, because the nodes that are heard are the best relays.
    pub fn note_heard(&mut self, ctx: &Context, link: NodeId) {
        self.fallback.note_heard(ctx.now(), link);
    }

    /// Says that `relay` is believed to reach `node`, which this node cannot reach.
    pub fn suggest_relay(&mut self, ctx: &Context, node: NodeId, relay: NodeId) {
        self.fallback.suggest_relay(ctx.now(), node, relay);
    }

    /// Passes the frame on or answers it, or returns what it carries for this node.
    pub fn on_source_routed(&mut self, ctx: &mut Context, peers: &mut Peers, frame: SourceRouted) -> Option<Arrival> {
        if peers.uses_relays() {
            peers.grid(ctx, TICK);
        }
        let arrival = self.fallback.receive(ctx.now(), frame, &PathHealth { ctx, peers, routes: &self.routes });
        self.flush_fallback(ctx, peers);
        arrival
    }

    /// Searches for a path to each watched node whose path is failing, and gives up the fallback paths that are not
    /// needed any more.
    pub fn review_fallback_paths(&mut self, ctx: &mut Context, peers: &mut Peers) {
        let health = PathHealth { ctx, peers, routes: &self.routes };
        let is_failing = |&node: &NodeId| !peers.is_dormant(node) && health.is_failing(&self.fallback, node);
        let failing: Set<NodeId> = peers.detector().watched_nodes().filter(is_failing).collect();
        self.fallback.tick(ctx.now(), &failing, &health);
        let announced = peers.membership().own().gateway;
        let gateway = self.fallback.gateway(announced, || health.peers_without_fallback());
        self.events.extend((gateway != announced).then_some(RouterEvent::GatewayChanged(gateway)));
        self.flush_fallback(ctx, peers);

        // The only node that can serve as a relay may be one that this node has never talked to.
        if !failing.is_empty() {
            peers.probe_for_isolation(ctx);
        }
        for node in self.routes.nodes_to_watch(ctx.now()).chain(self.fallback.nodes_to_watch()) {
            if peers.is_addressable(ctx, node) {
                peers.watch(ctx, node);
            }
        }
    }

    pub fn has_fallback_paths_to_review(&self) -> bool {
        !self.fallback.is_idle()
    }

    /// Call this after each call of `fallback` that may have sent a frame or changed a path.
    fn flush_fallback(&mut self, ctx: &mut Context, peers: &Peers) {
        for (link, frame) in self.fallback.take_output() {
            self.batcher.send_now(ctx, peers, link, Frame::SourceRouted(frame.into()));
        }
        ctx.counters.bytes_relayed = self.fallback.bytes_relayed();
        let changed: Set<NodeId> = self.fallback.take_changes().into_iter().collect();
        for member in changed.iter().filter(|&&node| self.fallback.is_relayed(node)).filter_map(|&it| peers.member(it))
        {
            ctx.counters.partitions_bypassed += 1;
            ctx.record_incident(Incident::partition_bypassed(ctx.member(), member));
        }
        peers.reset_retransmission_backoff(ctx, &changed);
    }
}

/// These methods send the failure detector's probes. A lost probe is not sent again, because the detector sends a new
/// one.
impl Router {
    /// Tells the failure detector how each node that it watches is reached just now.
    pub fn update_relays_of_watched_nodes(&mut self, ctx: &mut Context, peers: &mut Peers) {
        let mut rerouted = Set::default();
        for node in peers.detector().watched_nodes().collect::<Vec<_>>() {
            let route = self.grid_relay_to(ctx, peers, node).map(|relay| RelayRoute {
                node: relay,
                is_blocked: self.routes.has_blocked_relay(node) || self.fallback.is_relayed(relay),
            });
            peers.set_on_fallback_path(node, self.fallback.is_relayed(node));
            rerouted.extend(peers.set_relay_route(ctx, node, route).then_some(node));
        }
        peers.reset_retransmission_backoff(ctx, &rerouted);
    }

    /// Sends these probes, together with the relayed probes and replies that have waited for this tick.
    pub fn send_probes(&mut self, ctx: &mut Context, peers: &mut Peers, probes: Vec<Probe>) {
        for probe in probes {
            if self.fallback.is_relayed(probe.to) {
                self.fallback.send_probe(probe);
            } else {
                let link = self.watched_relay_to(ctx, peers, probe.to).unwrap_or(probe.to);
                self.batcher.add_probe(link, probe);
            }
        }
        self.flush_fallback(ctx, peers);
        self.batcher.send_probes(ctx, peers);
    }

    /// `link` is the node over whose link the probe came.
    pub fn send_probe_reply(&mut self, ctx: &mut Context, peers: &mut Peers, link: NodeId, reply: Probe) {
        if link != reply.to {
            self.routes.note_arrival_through_relay(ctx.now(), reply.to);
        }
        if self.fallback.is_relayed(reply.to) {
            self.fallback.send_probe(reply);
            return self.flush_fallback(ctx, peers);
        }
        match self.watched_relay_to(ctx, peers, reply.to) {
            Some(relay) => self.batcher.add_probe(relay, reply),
            None => self.batcher.send_now(ctx, peers, reply.to, Frame::Probes(vec![reply])),
        }
    }

    pub fn relay_probe(&mut self, ctx: &Context, sender: NodeId, probe: Probe) {
        self.relay.note_sender(ctx.now(), sender, probe.to);
        self.batcher.add_probe(probe.to, probe);
    }

    pub fn has_probes_to_send(&self) -> bool {
        self.batcher.has_probes()
    }
}

/// These methods tell a dead process's contacts of its death. A notice is sent only once, so the cluster also checks on
/// every known process once a minute.
impl Router {
    pub fn on_process_attached(&mut self, owner: OwnerId) {
        self.contacts.entry(owner).or_default();
    }

    pub fn on_driver_moved_away(&mut self, driver: OwnerId) {
        self.contacts.remove(&driver);
    }

    /// If the dead process was attached to this node, this notifies every endpoint that exchanged packets with it.
    pub fn announce_death(&mut self, ctx: &mut Context, peers: &mut Peers, owner: OwnerId) {
        for contact in self.contacts.remove(&owner).unwrap_or_default() {
            self.send_death_notice(ctx, peers, owner, contact);
        }
    }

    pub fn send_death_notice(&mut self, ctx: &mut Context, peers: &mut Peers, owner: OwnerId, to: Endpoint) {
        self.contacts_of(to).into_iter().for_each(|contacts| _ = contacts.remove(&owner.into()));
        self.route(ctx, peers, RoutedFrame::OwnerDied { owner, to });
    }

    /// Forgets the contacts that died without a notice, as a dead node and its workers do.
    pub fn prune(&mut self, ctx: &Context) {
        self.contacts.values_mut().for_each(|contacts| contacts.retain(|&contact| !ctx.is_dead(contact)));
    }

    fn contacts_of(&mut self, endpoint: Endpoint) -> Option<&mut Set<Endpoint>> {
        if let Endpoint::Owner(owner) = endpoint { self.contacts.get_mut(&owner) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::node::testing::{cluster_with, driver, effects, node};
    use crate::protocol::frame::{Lane, PacketFlags};

    fn packet(from: OwnerId, to: OwnerId) -> Packet {
        let (from, to, flags) = (from.into(), to.into(), PacketFlags::default());
        Packet { from, to, lane: Lane::Main, sequence: 0, acknowledged: 0, flags, messages: Some(Arc::default()) }
    }

    fn is_death_notice_for_the_driver(effects: &[Effect]) -> bool {
        matches!(effects, [Effect::Send { link, frame: Frame::OwnerDied { to, .. } }]
            if *link == node(1).into() && *to == driver().into())
    }

    #[test]
    fn an_endpoint_that_sent_a_packet_to_a_process_is_told_when_that_process_dies() {
        let ((mut ctx, mut cluster), worker) = (cluster_with([node(1)]), OwnerId::worker(node(0), 1));
        let mut router = Router::new(ctx.member());
        cluster.on_attached(&mut ctx, worker, 0);
        router.on_process_attached(worker);
        router.forward(&mut ctx, cluster.peers_mut(), packet(driver(), worker));
        assert!(matches!(effects(&mut ctx)[..], [Effect::Send { link, .. }] if link == worker.into()));
        router.check_invariants(cluster.peers());

        cluster.on_exited(&mut ctx, worker);
        router.announce_death(&mut ctx, cluster.peers_mut(), worker);
        assert!(is_death_notice_for_the_driver(&effects(&mut ctx)));
        router.check_invariants(cluster.peers());
    }

    #[test]
    fn a_packet_for_a_local_process_that_does_not_exist_is_answered_with_a_death_notice() {
        let ((mut ctx, mut cluster), worker) = (cluster_with([node(1)]), OwnerId::worker(node(0), 1));
        let mut router = Router::new(ctx.member());
        router.forward(&mut ctx, cluster.peers_mut(), packet(driver(), worker));
        assert!(is_death_notice_for_the_driver(&effects(&mut ctx)));
        assert!(matches!(router.next_event(), Some(RouterEvent::AddresseeGone(owner)) if owner == worker));
    }
}
