//! Frames in and out: our own, and those that we relay for the processes attached to us.

use std::time::Duration;

use crate::node::{Effect, Node};
use crate::protocol::frame::{Frame, HealthReport, Packet, RoutedFrame};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{DriverState, DriverStatus, GossipUpdate};
use crate::protocol::timing::SUSPECT_AFTER;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Links {
    /// The processes whose way into the cluster is, or last was, this node.
    guests: Map<OwnerId, Guest>,
}

#[derive(Debug, Default)]
struct Guest {
    moves: u32,
    attached: bool,
    /// The verdicts that it was last sent. It may stop asking, so it must be told when they no longer hold.
    last_told: Vec<(Endpoint, Health)>,
    /// Everyone it has exchanged packets with. They are told when it dies.
    contacts: Set<Endpoint>,
}

impl Links {
    pub fn is_empty(&self) -> bool {
        self.guests.is_empty()
    }

    pub fn is_attached(&self, owner: OwnerId) -> bool {
        self.guests.get(&owner).is_some_and(|guest| guest.attached)
    }

    pub fn drivers(&self) -> usize {
        self.guests.iter().filter(|(id, guest)| id.is_driver() && guest.attached).count()
    }

    /// The drivers that are attached here, or were last attached here, each with its count of moves.
    pub fn drivers_last_here(&self) -> impl Iterator<Item = (OwnerId, u32)> {
        self.guests.iter().filter(|(id, _)| id.is_driver()).map(|(id, guest)| (*id, guest.moves))
    }

    pub fn detach(&mut self, owner: OwnerId) {
        self.guests.get_mut(&owner).into_iter().for_each(|guest| guest.attached = false);
    }

    pub fn note_health_report_sent(&mut self, owner: OwnerId, health_report: &HealthReport) {
        if let Some(guest) = self.guests.get_mut(&owner) {
            guest.last_told =
                health_report.iter().map(|peer_health| (peer_health.endpoint, peer_health.health)).collect();
        }
    }

    /// The processes that believe some party to be unhealthy, each with what it believes.
    pub fn worried(&self) -> impl Iterator<Item = (OwnerId, &[(Endpoint, Health)])> {
        let worried = self.guests.iter().filter(|(_, guest)| guest.attached && !guest.last_told.is_empty());
        worried.map(|(id, guest)| (*id, guest.last_told.as_slice()))
    }

    /// A driver has turned up at another node. Returns whether it was last attached to this one.
    pub fn moved_on(&mut self, owner: OwnerId, moves: u32) -> bool {
        self.guests.get(&owner).is_some_and(|guest| guest.moves < moves) && self.guests.remove(&owner).is_some()
    }

    fn note_contact(&mut self, guest: Endpoint, contact: Endpoint) {
        if let Endpoint::Owner(owner) = guest
            && let Some(guest) = self.guests.get_mut(&owner)
        {
            guest.contacts.insert(contact);
        }
    }
}

impl Node {
    pub(crate) fn on_frame(&mut self, link: Endpoint, frame: Frame) {
        // A worker's socket cannot be cut one way, so any frame will do, and its answer to a ping may be far behind.
        if matches!(link, Endpoint::Owner(owner) if !owner.is_driver()) {
            self.liveness.round_trip(self.now, link);
        }
        match (frame, link) {
            // It may have found a node that has not heard of its death. It must not wait for us for ever.
            (Frame::Packet(Packet { from: Endpoint::Owner(owner), .. }), _)
                if owner.is_driver() && self.transport.is_dead(owner.into()) =>
            {
                self.disown(owner, link);
            }
            (Frame::Packet(packet), _) if packet.to == self.me.id.into() => self.on_packet(link, packet),
            (Frame::Packet(packet), _) => self.relay(packet),
            (Frame::OwnerDied { owner, to }, _) => {
                self.send_owner_died(owner, to);
                self.on_death(owner.into());
            }
            (Frame::Relay { node, routed_frame, interval }, Endpoint::Node(sender)) => {
                self.pass_on(sender, node, routed_frame, interval)
            }
            (Frame::RelayStatus { node, status }, Endpoint::Node(crossing)) => {
                self.on_relay_status(crossing, node, status)
            }
            (Frame::UseDirectLink { from }, Endpoint::Node(_)) => self.keep_direct(from),
            (Frame::TestTransfer { lane, echo, .. }, Endpoint::Node(node)) => self.on_test_transfer(node, lane, echo),
            (Frame::WatchRequest { watching }, Endpoint::Owner(owner)) => self.on_watch_request(owner, watching),
            (Frame::KeepAlive, Endpoint::Owner(owner)) => self.liveness.round_trip(self.now, owner.into()),
            (Frame::Probes(probes), Endpoint::Node(link)) => self.on_probes(link, probes),
            (Frame::Goodbye, Endpoint::Owner(owner)) => self.on_exited(owner, "it shut down"),
            (frame, _) => debug_assert!(false, "{link:?} sent a node {frame:?}"),
        }
    }

    /// A stream of bytes moves only while both ends hear each other, so it counts as a round trip.
    pub(crate) fn on_mid_frame(&mut self, owner: OwnerId) {
        if self.links.is_attached(owner) {
            self.liveness.round_trip(self.now, owner.into());
            self.send_to_guest(owner, Frame::KeepAlive);
        }
    }

    fn on_packet(&mut self, link: Endpoint, packet: Packet) {
        let from = packet.from;
        self.note_way_in(link, &packet);
        self.note_business(from, &packet);
        let delivery = self.transport.receive(self.now, packet);
        if delivery.round_trip {
            self.liveness.round_trip(self.now, from);
        }
        for message in delivery.messages {
            self.on_message(from, message);
        }
    }

    pub(crate) fn send_packets(&mut self) {
        for packet in self.transport.flush(self.now) {
            self.note_business(packet.to, &packet);
            self.relay(packet);
        }
    }

    fn relay(&mut self, packet: Packet) {
        if let Endpoint::Owner(owner) = packet.to
            && self.is_gone(owner)
        {
            self.on_death(packet.to);
            return self.send_owner_died(owner, packet.from);
        }
        self.links.note_contact(packet.from, packet.to);
        self.links.note_contact(packet.to, packet.from);
        self.send_routed_frame(RoutedFrame::Packet(packet));
    }

    /// Whether the process is one of this node's workers, or a driver that is attached here or last was.
    pub(super) fn hosts(&self, owner: OwnerId) -> bool {
        self.links.guests.contains_key(&owner) || self.workers.exists(owner)
    }

    pub(super) fn is_gone(&self, owner: OwnerId) -> bool {
        let should_be_here = || owner.home == self.me.id && self.membership.driver(owner).is_none();
        self.transport.is_dead(owner.into()) || (should_be_here() && !self.hosts(owner))
    }

    fn send_owner_died(&mut self, owner: OwnerId, to: Endpoint) {
        if let Endpoint::Owner(guest) = to
            && let Some(guest) = self.links.guests.get_mut(&guest)
        {
            guest.contacts.remove(&owner.into());
        }
        self.send_routed_frame(RoutedFrame::OwnerDied { owner, to });
    }

    /// Tells an owner that it has been taken for dead, on the link that it spoke on: no route leads to the dead.
    fn disown(&mut self, owner: OwnerId, link: Endpoint) {
        self.effects.push(Effect::Send { link, frame: Frame::OwnerDied { owner, to: owner.into() } });
    }

    pub(crate) fn send_to_guest(&mut self, owner: OwnerId, frame: Frame) {
        if self.links.is_attached(owner) {
            self.effects.push(Effect::Send { link: owner.into(), frame });
        }
    }

    /// Drops the parcel if there is no way to its addressee just now.
    fn send_routed_frame(&mut self, routed_frame: RoutedFrame) {
        let node = match routed_frame.addressee() {
            Endpoint::Owner(owner) if self.links.is_attached(owner) => {
                routed_frame.sender().into_iter().for_each(|from| self.fan_out.note_received(owner, from));
                return self.send_to_guest(owner, routed_frame.into());
            }
            endpoint => self.node_of(endpoint),
        };
        let crossing = self.relay_to(node);
        if let (Some(_), RoutedFrame::Packet(Packet { from: Endpoint::Owner(owner), to, messages: Some(_), .. })) =
            (crossing, &routed_frame)
        {
            self.fan_out.note_sent(*owner, *to);
        }
        let interval = routed_frame.sender().map_or(Duration::ZERO, |sender| self.fan_out.interval_from(sender));
        if let Some(crossing) = crossing {
            self.ways.add_load(self.now, node, routed_frame.weight());
            return self.send_hop(crossing, routed_frame, interval, |routed_frame| Frame::Relay {
                node,
                routed_frame,
                interval,
            });
        }
        // A neighbour's own packets share the link with those that it relays.
        match interval.max(self.fan_out.interval_to(routed_frame.addressee())) {
            Duration::ZERO => self.send_directly(node, routed_frame.into()),
            interval => self.send_hop(node, routed_frame, interval, Frame::from),
        }
    }

    /// The relay to send to `node` through just now, if there is one. It is watched from now on.
    pub(super) fn relay_to(&mut self, node: NodeId) -> Option<NodeId> {
        let relay = self.crossing_to(node).filter(|_| self.is_addressable(node))?;
        self.liveness.watch(self.now, relay.into());
        Some(relay)
    }

    pub(crate) fn is_addressable(&self, node: NodeId) -> bool {
        node != self.me.id && self.member(node).is_some() && !self.transport.is_dead(node.into())
    }

    pub(crate) fn node_of(&self, endpoint: Endpoint) -> NodeId {
        match endpoint {
            Endpoint::Owner(owner) => self.membership.node_of(owner),
            Endpoint::Node(node) => node,
        }
    }

    pub(crate) fn on_attached(&mut self, owner: OwnerId, moves: u32) {
        if self.membership.was_stopped(owner) {
            return self.dismiss_driver(owner);
        }
        if self.transport.is_dead(owner.into()) {
            return self.disown(owner, owner.into());
        }
        // A call that the driver gave up on can arrive after it has settled elsewhere. Its closing means nothing.
        if self.membership.has_moved_since(owner, moves) {
            return;
        }
        let guest = self.links.guests.entry(owner).or_default();
        (guest.moves, guest.attached) = (moves, true);
        self.liveness.monitor(self.now, owner);
        self.liveness.round_trip(self.now, owner.into());
        if !owner.is_driver() {
            self.on_worker_attached(owner);
        } else if moves > 0 {
            self.hear(
                GossipUpdate::Driver(DriverState {
                    owner,
                    moves,
                    incarnation: 0,
                    status: DriverStatus::At(self.me.id),
                }),
                None,
            );
        }
    }

    pub(crate) fn on_exited(&mut self, owner: OwnerId, reason: &str) {
        self.on_worker_exited(owner, reason);
        if self.membership.driver(owner).is_some() {
            self.hear(GossipUpdate::Driver(DriverState::ended(owner, DriverStatus::Ended)), None);
        }
        self.on_death(owner.into());
    }

    /// Tells everyone who dealt with a dead guest.
    pub(crate) fn announce_death(&mut self, owner: OwnerId) {
        for contact in self.links.guests.remove(&owner).map(|guest| guest.contacts).unwrap_or_default() {
            self.send_owner_died(owner, contact);
        }
    }

    /// No word of a dead node, or of the workers that died with it, passes through to a guest.
    pub(crate) fn forget_dead_contacts(&mut self) {
        for guest in self.links.guests.values_mut() {
            guest.contacts.retain(|&contact| !self.transport.is_dead(contact));
        }
    }

    /// A driver can reach the cluster only through its node, so it must be told when it would be better off at another.
    pub(crate) fn tell_drivers_if_cut_off(&mut self) {
        // A node that is merely slow still relays, and a driver on a slow machine would gain nothing by moving.
        let is_listed_degraded = self.membership.own().status == MemberStatus::Degraded && self.transfers.is_degraded();
        if self.links.drivers() > 0 && (is_listed_degraded || self.is_cut_off_with_a_minority()) {
            // Failing links can make this node seem cut off a moment before it lists itself as degraded.
            let is_degraded = self.transfers.unhealthy().next().is_some();
            for (driver, _) in self.links.drivers_last_here().collect::<Vec<_>>() {
                self.send_to_guest(driver, Frame::NodeIsolated { is_degraded });
            }
        }
    }

    /// Whether most members are on other machines, and none of those that this node watches answers. In a cluster on one
    /// machine, each node counts as a machine.
    fn is_cut_off_with_a_minority(&self) -> bool {
        let answers = |node: NodeId| {
            self.health(node.into()) == Health::Healthy && self.liveness.silence(self.now, node.into()) < SUSPECT_AFTER
        };
        if self.liveness.watched_nodes().all(answers) {
            return false;
        }
        let is_on_this_machine = |node: NodeId| node.machine() == self.me.id.machine();
        let spans_machines = !self.membership.others().all(is_on_this_machine);
        let is_elsewhere = |&node: &NodeId| !(spans_machines && is_on_this_machine(node));
        let (elsewhere, here): (Vec<NodeId>, Vec<NodeId>) = self.membership.others().partition(is_elsewhere);
        elsewhere.len() > here.len() + 1
            && !self.liveness.watched_nodes().filter(is_elsewhere).all(answers)
            && !self.liveness.answering_nodes().filter(is_elsewhere).any(answers)
    }
}
