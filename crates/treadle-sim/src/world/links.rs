//! Simulates TCP connections. Each link delivers frames in order at its own speed, stalls during a partition, and drops
//! the frames in flight when it breaks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use treadle_core::node::Event;
use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::{Endpoint, NodeId, OwnerId};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::wire;

use super::topology::Drops;
use super::{Phase, SimEvent, Site, World};

/// A link that can deliver nothing for this long breaks.
const LINK_TIMEOUT: Duration = Duration::from_secs(20);
/// The most bytes of a frame that fit in a packet of 1,500.
const SMALL_PACKET_BYTES: usize = 1400;
/// The percentage of packets that a lossy site drops.
const RANDOM_LOSS_PERCENT: u32 = 30;
/// TCP's minimum retransmission timeout, which doubles with each consecutive loss.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// One direction of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wire {
    pub from: Endpoint,
    pub to: Endpoint,
    pub lane: Lane,
}

impl Wire {
    pub fn main(from: impl Into<Endpoint>, to: impl Into<Endpoint>) -> Self {
        Self { from: from.into(), to: to.into(), lane: Lane::Main }
    }

    fn reversed(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

#[derive(Debug)]
pub enum Payload {
    Frame(Frame),
    /// The sender has ended, and has closed the connection.
    Hangup,
}

#[derive(Debug, Default)]
pub struct Links {
    /// The payloads in flight on each open wire, each with the time at which it is due.
    open: BTreeMap<Wire, VecDeque<(Time, Payload)>>,
    /// The frames that wait for each wire that is being dialled.
    dialling: BTreeMap<Wire, Vec<Frame>>,
    lags: BTreeMap<Wire, Duration>,
    /// For each wire that is losing packets at random, the time at which all of its first frame will have arrived.
    retransmitting: BTreeMap<Wire, Time>,
}

impl Links {
    pub fn connect(&mut self, wire: Wire) {
        self.open.entry(wire).or_default();
        self.open.entry(wire.reversed()).or_default();
    }

    pub fn disconnect(&mut self, wire: Wire) -> bool {
        self.retransmitting.remove(&wire);
        self.retransmitting.remove(&wire.reversed());
        self.open.remove(&wire.reversed());
        self.open.remove(&wire).is_some()
    }

    pub fn has_backlog(&self, wire: Wire) -> bool {
        self.open.get(&wire).is_some_and(|queue| !queue.is_empty()) || self.dialling.contains_key(&wire)
    }

    pub fn wires_from(&self, endpoint: Endpoint) -> Vec<Wire> {
        self.open.keys().copied().filter(|wire| wire.from == endpoint).collect()
    }
}

impl World {
    pub(super) fn send(&mut self, from: Endpoint, to: Endpoint, frame: Frame) {
        let between_nodes = matches!((from, to), (Endpoint::Node(_), Endpoint::Node(_)));
        let wire = Wire { from, to, lane: if between_nodes { frame.lane() } else { Lane::Main } };
        assert_ne!(from, to, "a node sent a frame to itself: {frame:?}");
        self.note_sent(wire, &frame);
        if self.links.open.contains_key(&wire) {
            let frame = if self.rng.one_in(8) { through_the_codec(&frame) } else { frame };
            self.enqueue(wire, Payload::Frame(frame));
        } else if between_nodes {
            self.start_dialling(wire).push(frame);
        }
    }

    /// Closes an endpoint's links, after the frames that it has already sent.
    pub(super) fn hang_up(&mut self, endpoint: Endpoint) {
        for wire in self.links.wires_from(endpoint) {
            self.enqueue(wire, Payload::Hangup);
        }
    }

    fn enqueue(&mut self, wire: Wire, payload: Payload) {
        let due = self.now() + self.travel_time(wire);
        let queue = self.links.open.get_mut(&wire).expect("the wire is open");
        if queue.is_empty() {
            self.event_queue.at(due, SimEvent::Arrive(wire));
        }
        queue.push_back((due, payload));
    }

    fn travel_time(&mut self, wire: Wire) -> Duration {
        let local = self.site_of(wire.from) == self.site_of(wire.to);
        let slowest = if local { 100 } else { self.plan.slowest_hop_micros };
        let delay_spike = if self.rng.one_in(100) { self.rng.millis(1..100) } else { Duration::ZERO };
        let may_lag = self.plan.has_slow_wires && self.phase != Phase::Forming;
        let draw_lag = || if self.rng.one_in(4) { self.rng.millis(30..300) } else { Duration::ZERO };
        let lag = if may_lag { *self.links.lags.entry(wire).or_insert_with(draw_lag) } else { Duration::ZERO };
        let queueing = if self.is_slow_link(wire) { self.rng.millis(400..700) } else { Duration::ZERO };
        self.rng.micros(10..slowest) + delay_spike + lag + queueing
    }

    fn is_slow_link(&self, wire: Wire) -> bool {
        let is_slow = |end| matches!(end, Endpoint::Node(node) if self.daemons.get(&node).is_some_and(|it| self.now() < it.slow_link_until));
        (is_slow(wire.from) || is_slow(wire.to)) && self.site_of(wire.from) != self.site_of(wire.to)
    }

    /// Delivers the first frame on a wire. If a fault blocks the wire, this tries again later, or breaks the link once
    /// it has timed out.
    pub(super) fn arrive(&mut self, wire: Wire) {
        let now = self.now();
        let clear = self.lets_first_frame_through(wire);
        let is_retransmitting = clear && self.is_retransmitting(wire);
        if is_retransmitting || !clear {
            self.start_sampling(wire);
        }
        if is_retransmitting {
            return;
        }
        let Some(queue) = self.links.open.get_mut(&wire) else { return };
        // This event may be left over from an earlier link between the same two endpoints.
        let Some(&(due, _)) = queue.front().filter(|(due, _)| *due <= now) else { return };
        if !clear && now - due > LINK_TIMEOUT {
            return self.break_link(wire);
        } else if !clear {
            return self.event_queue.after(self.rng.millis(200..1_000), SimEvent::Arrive(wire));
        }
        let (_, payload) = queue.pop_front().expect("it was just seen");
        if let Some(&(due, _)) = queue.front() {
            self.event_queue.at(due, SimEvent::Arrive(wire));
        }
        if let Payload::Frame(frame) = &payload {
            self.note_delivered(wire, frame);
        }
        match (payload, wire.to) {
            (Payload::Frame(frame), Endpoint::Node(node)) => self.tell(node, Event::Frame { link: wire.from, frame }),
            (Payload::Frame(frame), Endpoint::Owner(owner)) => self.deliver(owner, wire.from, frame),
            (Payload::Hangup, _) => self.break_link(wire),
        }
    }

    /// Whether the first frame on a wire can get through just now.
    fn lets_first_frame_through(&self, wire: Wire) -> bool {
        let (now, from, to) = (self.now(), self.site_of(wire.from), self.site_of(wire.to));
        let too_large =
            self.topology.drops(Drops::LargePackets, now, from, to) && self.packets_in_first_frame(wire) > 1;
        self.topology.carries(now, from, to) && !too_large
    }

    /// Whether lost packets are keeping a wire, or the dial that is to open it, from making progress.
    pub(super) fn is_held_up(&self, wire: Wire) -> bool {
        if self.links.open.contains_key(&wire) {
            self.links.has_backlog(wire)
                && (!self.lets_first_frame_through(wire) || self.links.retransmitting.contains_key(&wire))
        } else {
            let (here, there) = (self.site_of(wire.from), self.site_of(wire.to));
            self.links.dialling.contains_key(&wire) && !self.topology.connects(self.now(), here, there)
        }
    }

    /// Draws whether one heartbeat datagram gets through.
    pub(super) fn passes_datagram(&mut self, from: Site, to: Site) -> bool {
        let is_lossy = self.topology.drops(Drops::RandomPackets, self.now(), from, to);
        let is_dropped = is_lossy && self.rng.within(0..100) < RANDOM_LOSS_PERCENT;
        !is_dropped && !self.topology.drops(Drops::Everything, self.now(), from, to)
    }

    fn packets_in_first_frame(&self, wire: Wire) -> usize {
        let Some((_, Payload::Frame(frame))) = self.links.open.get(&wire).and_then(VecDeque::front) else { return 0 };
        let encoded = wire::encode(frame);
        let attached: usize = encoded.attachments.iter().flatten().map(Bytes::len).sum();
        (encoded.head.len() + attached).div_ceil(SMALL_PACKET_BYTES)
    }

    /// Whether random loss is delaying the first frame on a wire. If so, the frame's arrival is on the event queue.
    ///
    /// With this much loss, TCP's window stays at about two packets, and most losses cost a timeout.
    fn is_retransmitting(&mut self, wire: Wire) -> bool {
        let now = self.now();
        if let Some(&through_at) = self.links.retransmitting.get(&wire) {
            return now < through_at || self.links.retransmitting.remove(&wire).is_none();
        }
        let (from, to) = (self.site_of(wire.from), self.site_of(wire.to));
        let Some(heals_at) = self.topology.dropping_until(Drops::RandomPackets, now, from, to) else { return false };
        let mut delay = Duration::ZERO;
        for _ in 0..self.packets_in_first_frame(wire).div_ceil(2) {
            let mut timeout = RETRANSMISSION_TIMEOUT;
            while self.rng.within(0..100) < RANDOM_LOSS_PERCENT && timeout < LINK_TIMEOUT {
                delay += timeout;
                timeout *= 2;
            }
        }
        if delay > Duration::ZERO {
            let through_at = (now + delay).min(heals_at + RETRANSMISSION_TIMEOUT);
            self.links.retransmitting.insert(wire, through_at);
            self.event_queue.at(through_at, SimEvent::Arrive(wire));
        }
        delay > Duration::ZERO
    }

    pub(super) fn break_link(&mut self, wire: Wire) {
        if !self.links.disconnect(wire) {
            return;
        }
        self.note(format_args!("link breaks: {wire:?}"));
        match (wire.from, wire.to) {
            (Endpoint::Node(one), Endpoint::Node(other)) => {
                // Each end dials again at once. A node learns of its peer's death from the result of that dial.
                self.start_dialling(Wire::main(one, other));
                self.start_dialling(Wire::main(other, one));
            }
            (Endpoint::Owner(owner), Endpoint::Node(node)) | (Endpoint::Node(node), Endpoint::Owner(owner)) => {
                self.owner_link_ended(owner, node);
            }
            (Endpoint::Owner(_), Endpoint::Owner(_)) => unreachable!("owners have no links to each other"),
        }
    }

    pub(super) fn owner_link_ended(&mut self, owner: OwnerId, node: NodeId) {
        // A node sees a driver exit only if the two share a machine.
        let is_seen_to_exit =
            !self.processes.contains_key(&owner) && self.site_of(owner.into()) == self.site_of(node.into());
        if owner.is_driver() && !is_seen_to_exit {
            self.tell(node, Event::Detached(owner));
            self.driver_lost_link(owner, node);
        } else {
            self.tell(node, Event::Exited { owner, reason: "exited".to_owned() });
        }
    }

    fn start_dialling(&mut self, wire: Wire) -> &mut Vec<Frame> {
        if !self.links.dialling.contains_key(&wire) {
            let handshake = self.rng.micros(10..self.plan.slowest_hop_micros) * 4;
            self.event_queue.after(handshake, SimEvent::Dial(wire));
        }
        self.links.dialling.entry(wire).or_default()
    }

    pub(super) fn dial(&mut self, wire: Wire) {
        let (Endpoint::Node(caller), Endpoint::Node(wanted)) = (wire.from, wire.to) else {
            unreachable!("only nodes dial")
        };
        let waiting = self.links.dialling.remove(&wire).unwrap_or_default();
        let (here, there) = (self.site_of(wire.from), self.site_of(wire.to));
        if !self.daemons.get(&caller).is_some_and(|daemon| daemon.may_dial(wanted)) {
            return;
        }
        let answerer = self.topology.listener(there).filter(|listener| self.daemons.contains_key(listener));
        let stalled = self.is_paused(caller) || answerer.is_some_and(|answerer| self.is_paused(answerer));
        match answerer {
            _ if stalled || !self.topology.connects(self.now(), here, there) => {
                let kept = if self.rng.one_in(4) { Vec::new() } else { waiting };
                self.links.dialling.insert(wire, kept);
                self.start_sampling(wire);
                self.event_queue.after(self.rng.millis(200..1_000), SimEvent::Dial(wire));
            }
            None if !self.plan.loopback => self.tell(caller, Event::Refused(wanted)),
            Some(answerer) if answerer == wanted => {
                self.links.connect(wire);
                self.tell(caller, Event::HandshakeCompleted(self.daemons[&wanted].member.clone()));
                self.tell(wanted, Event::HandshakeCompleted(self.daemons[&caller].member.clone()));
                waiting.into_iter().for_each(|frame| self.send(wire.from, wire.to, frame));
            }
            Some(successor) => {
                self.tell(caller, Event::Replaced { node: wanted, by: successor });
                let caller = self.daemons[&caller].member.clone();
                self.tell_at_once(successor, Event::MisdirectedDial { caller, wanted });
            }
            None => self.tell(caller, Event::ProvedDead(wanted)),
        }
    }

    pub(super) fn site_of(&self, endpoint: Endpoint) -> Site {
        self.oracle.site_of(endpoint)
    }
}

fn through_the_codec(frame: &Frame) -> Frame {
    let encoded = wire::encode(frame);
    let attachments = encoded.attachments.iter().map(|slices| Bytes::from(slices.concat())).collect();
    wire::decode(&encoded.head, attachments).expect("a frame decodes as it was encoded")
}
