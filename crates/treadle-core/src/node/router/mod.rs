//! Decides which link each frame leaves on, and when. It carries this node's own packets, the packets of the processes
//! that are attached to this node, and the frames that this node relays for other nodes.
//!
//! The router guarantees that frames which take the same route stay in order, and that it holds no frame for longer
//! than a tick. It does not guarantee delivery. It drops a frame for which it has no route, and the channels retransmit
//! from end to end. No other component knows whether a node is reached directly or through a relay, except that the
//! failure detector is told so that it can do without heartbeats.
//!
//! - `route_table` chooses between a direct link and a relay. A new rule about routes belongs there.
//! - `relay` watches the nodes for which this node is a relay.
//! - `fan_out` decides how long a process's packets may wait to share a write, and `batcher` holds them.
//!
//! The failure detector's probes and their replies take the same routes as packets. A round trip therefore shows that
//! messages can pass, which a heartbeat on its own socket does not.

mod batcher;
mod fan_out;
mod relay;
mod route_table;

use std::collections::VecDeque;
use std::time::Duration;

use self::batcher::Batcher;
use self::fan_out::FanOut;
use self::relay::RelayMonitor;
use self::route_table::RouteTable;
use crate::node::cluster::{Peers, RelayRoute};
use crate::node::context::Context;
use crate::node::event::Effect;
use crate::protocol::frame::{Frame, Packet, Probe, RelayStatus, RoutedFrame};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::Member;
use crate::protocol::resources::UNIT;
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug)]
pub(crate) struct Router {
    routes: RouteTable,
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
}

impl Router {
    pub fn new(me: &Member) -> Self {
        let (routes, relay, batcher, contacts, events) = Default::default();
        Self { routes, relay, fan_out: FanOut::new((me.resources.cpu / UNIT) as u32), batcher, contacts, events }
    }

    pub fn next_event(&mut self) -> Option<RouterEvent> {
        self.events.pop_front()
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) {
        for node in self.routes.tick(ctx, peers) {
            self.batcher.send_now(ctx, peers, node, Frame::UseDirectLink { from: ctx.me() });
        }
        for (sender, frame) in self.relay.tick(ctx, peers, &mut self.routes) {
            self.batcher.send_now(ctx, peers, sender, frame);
        }
        self.fan_out.tick(ctx.now());
        self.batcher.tick(ctx.now());
    }

    pub fn check_invariants(&self, peers: &Peers) {
        self.batcher.check_invariants();
        let mut processes = 0;
        for owner in peers.processes().last_attached_here() {
            assert!(self.contacts.contains_key(&owner), "a process's death would not be announced: {owner:?}");
            processes += 1;
        }
        assert_eq!(self.contacts.len(), processes, "the router keeps the contacts of a process that has left");
    }
}

/// Packets.
impl Router {
    /// Sends everything that this node's own channels have ready.
    pub fn send_packets(&mut self, ctx: &mut Context, peers: &mut Peers) {
        let now = ctx.now();
        for packet in ctx.transport.flush(now) {
            self.note_own_traffic(ctx, peers, packet.to, &packet);
            self.forward(ctx, peers, packet);
        }
    }

    /// Call this for each packet that is addressed to this node, with the link that the packet came on.
    pub fn note_received(&mut self, ctx: &mut Context, peers: &Peers, link: Endpoint, packet: &Packet) {
        if let (Endpoint::Node(link), Endpoint::Node(sender), Some(_)) = (link, packet.from, &packet.messages) {
            self.routes.note_arrival(ctx.now(), sender, link);
        }
        self.note_own_traffic(ctx, peers, packet.from, packet);
    }

    fn note_own_traffic(&mut self, ctx: &mut Context, peers: &Peers, peer: Endpoint, packet: &Packet) {
        if let Endpoint::Node(node) = peer
            && let Some(relay) = self.routes.note_own_traffic(ctx.now(), node, packet)
        {
            let routed_frame = RoutedFrame::UseDirectLink { from: ctx.me(), to: node };
            self.batcher.send_now(ctx, peers, relay, Frame::Relay { node, routed_frame, interval: Duration::ZERO });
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

    fn route(&mut self, ctx: &mut Context, peers: &mut Peers, routed_frame: RoutedFrame) {
        let node = match routed_frame.addressee() {
            Endpoint::Owner(owner) if peers.processes().is_attached(owner) => {
                routed_frame.sender().into_iter().for_each(|sender| self.fan_out.note_received(owner, sender));
                return ctx.emit(Effect::Send { link: owner.into(), frame: routed_frame.into() });
            }
            addressee => peers.node_of(addressee),
        };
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

    /// Returns the relay to use for `node`, if there is one, and has the failure detector watch that relay.
    fn watched_relay_to(&mut self, ctx: &Context, peers: &mut Peers, node: NodeId) -> Option<NodeId> {
        let relay = self.routes.relay_to(ctx, peers, node).filter(|_| peers.is_addressable(ctx, node))?;
        peers.watch(ctx, relay);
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

/// The failure detector's probes. A lost probe is not sent again, because the detector sends a new one.
impl Router {
    /// Tells the failure detector how each node that it watches is reached just now.
    pub fn update_relays_of_watched_nodes(&mut self, ctx: &mut Context, peers: &mut Peers) {
        let mut rerouted = Set::default();
        for node in peers.detector().watched_nodes().collect::<Vec<_>>() {
            let relay = self.routes.relay_to(ctx, peers, node);
            let route = relay.map(|relay| RelayRoute { node: relay, is_blocked: self.routes.has_blocked_relay(node) });
            rerouted.extend(peers.set_relay_route(ctx, node, route).then_some(node));
        }
        peers.reset_retransmission_backoff(ctx, &rerouted);
    }

    /// Sends these probes, together with the relayed probes and replies that have waited for this tick.
    pub fn send_probes(&mut self, ctx: &mut Context, peers: &mut Peers, probes: Vec<Probe>) {
        for probe in probes {
            let link = self.watched_relay_to(ctx, peers, probe.to).unwrap_or(probe.to);
            self.batcher.add_probe(link, probe);
        }
        self.batcher.send_probes(ctx, peers);
    }

    pub fn send_probe_reply(&mut self, ctx: &mut Context, peers: &mut Peers, reply: Probe) {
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

/// Death notices. A notice is sent only once, so the cluster also checks on every known process once a minute.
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
