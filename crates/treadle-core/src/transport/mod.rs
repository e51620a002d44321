//! Delivers messages between endpoints exactly once and in order, for as long as both endpoints live.
//!
//! A [`Transport`] has all of one endpoint's channels, one for each peer and lane, and the tombstones of dead peers. It
//! sends nothing to a dead peer, and ignores packets from one. It leaves to its caller the routing of packets, and the
//! decision that a peer is dead. The order of messages is kept within each lane.

mod channel;
mod tombstones;

use self::channel::{Channel, Delivery};
use self::tombstones::Tombstones;
use crate::protocol::frame::{Lane, Packet};
use crate::protocol::ids::Endpoint;
use crate::protocol::message::Message;
use crate::protocol::scale::Scale;
use crate::protocol::time::Time;
use crate::{Map, Set};

/// A message of this weight or more takes the bulk lane, if later messages may overtake it.
const BULK_FROM_BYTES: usize = 32 << 10;

/// A driver's link may be slow, and news must not wait there behind a value. Short answers take the same lane as long
/// ones, because the parts of one read must stay in order.
fn lane_of_reads(reader: Endpoint) -> Lane {
    if matches!(reader, Endpoint::Owner(owner) if owner.is_driver()) { Lane::Bulk } else { Lane::Main }
}

#[derive(Debug)]
pub(crate) struct Transport {
    me: Endpoint,
    channels: Map<(Endpoint, Lane), Channel>,
    /// The channels that may have a packet to send. The list is short, and may have duplicates.
    dirty: Vec<(Endpoint, Lane)>,
    /// The channels that are waiting for an acknowledgement, or that owe one.
    needing_ticks: Set<(Endpoint, Lane)>,
    dead: Tombstones,
    is_unhurried: bool,
    pub scale: Scale,
    pub messages_sent: u64,
    pub packets_sent: u64,
}

/// Marks everything that had been sent to one peer at some moment, on each lane. See [`Transport::is_delivered`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Receipt {
    peer: Endpoint,
    marks: [(Lane, u64); 2],
}

impl Transport {
    pub fn new(me: Endpoint) -> Self {
        let (channels, dirty, needing_ticks, dead) = Default::default();
        Self {
            me,
            channels,
            dirty,
            needing_ticks,
            dead,
            is_unhurried: false,
            scale: Scale::default(),
            messages_sent: 0,
            packets_sent: 0,
        }
    }

    /// Returns a channel, which is created if necessary and is marked dirty. Returns `None` if the peer is dead.
    fn channel(&mut self, peer: Endpoint, lane: Lane) -> Option<&mut Channel> {
        if self.is_dead(peer) {
            return None;
        }
        if self.dirty.last() != Some(&(peer, lane)) {
            self.dirty.push((peer, lane));
        }
        let channel =
            self.channels.entry((peer, lane)).or_insert_with(|| Channel::new(self.scale, (self.me, peer, lane)));
        channel.is_unhurried = self.is_unhurried && matches!(peer, Endpoint::Node(_));
        Some(channel)
    }

    /// Has the channels to other nodes wait longer before they send a packet only to acknowledge or to probe. A node of a large
    /// cluster exchanges little with each peer, so such packets would be as many as those with messages.
    pub fn set_unhurried(&mut self, is_unhurried: bool) {
        self.is_unhurried = is_unhurried;
    }

    /// Queues a message, which leaves with the next `flush` for which the channel has credit.
    pub fn send(&mut self, to: Endpoint, message: Message) {
        debug_assert_ne!(to, self.me);
        let weight = message.weight();
        let lane = match &message {
            message if message.answers_read() => lane_of_reads(to),
            message if weight >= BULK_FROM_BYTES && message.may_be_overtaken() => Lane::Bulk,
            _ => Lane::Main,
        };
        self.send_on(to, lane, message, weight);
    }

    /// Queues a small message that waits for the next packet to that peer, but only until the first tick from this time on.
    /// It keeps its place in the order.
    pub fn send_by(&mut self, time: Time, to: Endpoint, message: Message) {
        self.messages_sent += 1;
        let weight = message.weight();
        if let Some(channel) = self.channel(to, Lane::Main) {
            channel.send_by(time, message, weight);
        }
    }

    /// Queues a message that means the same whatever it overtakes, and whatever overtakes it.
    pub fn send_in_bulk(&mut self, to: Endpoint, message: Message) {
        let weight = message.weight();
        self.send_on(to, Lane::Bulk, message, weight);
    }

    /// Queues messages that may be overtaken, but not by each other. They take the lane that one message of their weight would.
    pub fn send_together(&mut self, to: Endpoint, messages: Vec<Message>) {
        let is_bulk = messages.iter().map(Message::weight).sum::<usize>() >= BULK_FROM_BYTES;
        for message in messages {
            if is_bulk { self.send_in_bulk(to, message) } else { self.send(to, message) }
        }
    }

    /// Queues the reply to a message that may have been bulk. The reply must mean the same whatever overtakes it.
    ///
    /// It takes the bulk lane if that owes an acknowledgement and has no data for it to wait behind, so that one packet carries both.
    /// Nobody then waits for the reply's own acknowledgement: if the packet is lost, the peer's probe shows that.
    pub fn send_reply(&mut self, to: Endpoint, message: Message) {
        debug_assert!(message.is_reply_to_bulk_data());
        let is_free_ride = self.channels.get(&(to, Lane::Bulk)).is_some_and(Channel::could_carry_reply);
        let weight = message.weight();
        self.send_on(to, if is_free_ride { Lane::Bulk } else { Lane::Main }, message, weight);
    }

    fn send_on(&mut self, to: Endpoint, lane: Lane, message: Message, weight: usize) {
        self.messages_sent += 1;
        if let Some(channel) = self.channel(to, lane) {
            channel.send(message, weight);
        }
    }

    /// Asks the peer to answer, unless an unanswered probe is still backing off.
    pub fn probe(&mut self, now: Time, to: Endpoint) {
        if let Some(channel) = self.channel(to, Lane::Main) {
            channel.probe(now);
        }
    }

    /// Resets the backoff of the peer's probes. Call this when the peer has come back, or there is a new route to it.
    pub fn forget_probes(&mut self, to: Endpoint) {
        for lane in [Lane::Main, Lane::Bulk] {
            self.channels.get_mut(&(to, lane)).into_iter().for_each(Channel::probe_soon);
        }
    }

    /// Retransmits every unacknowledged packet to the selected peers. Call this when the route to them has changed.
    pub fn resend(&mut self, to: impl Fn(Endpoint) -> bool) {
        for (&key, channel) in self.channels.iter_mut().filter(|((peer, _), _)| to(*peer)) {
            channel.resend();
            self.dirty.push(key);
        }
    }

    pub fn receive(&mut self, now: Time, packet: Packet) -> Delivery {
        self.channel(packet.from, packet.lane).map(|channel| channel.receive(now, packet)).unwrap_or_default()
    }

    /// Returns the packets that are ready to be sent.
    pub fn flush(&mut self, now: Time) -> Vec<Packet> {
        let mut packets = Vec::new();
        for (peer, lane) in self.dirty.drain(..) {
            let Some(channel) = self.channels.get_mut(&(peer, lane)) else { continue };
            channel.flush(now, (self.me, peer, lane), &mut packets);
            if channel.needs_ticks() {
                self.needing_ticks.insert((peer, lane));
            }
        }
        self.packets_sent += packets.len() as u64;
        packets
    }

    /// Runs the channels' timers. Call this on every tick while `needs_ticks` is true.
    pub fn tick(&mut self, now: Time) {
        if cfg!(debug_assertions) {
            self.check_invariants();
        }
        self.needing_ticks.retain(|key| {
            let Some(channel) = self.channels.get_mut(key) else { return false };
            channel.tick(now);
            if channel.has_output() {
                self.dirty.push(*key);
            }
            channel.needs_ticks()
        });
    }

    /// Returns whether some channel may have something to send at the next `flush`.
    pub fn has_output(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn needs_ticks(&self) -> bool {
        !self.needing_ticks.is_empty()
    }

    /// Lists the peers for whose sake `needs_ticks` is true.
    pub fn peers_needing_ticks(&self) -> impl Iterator<Item = Endpoint> {
        self.needing_ticks.iter().map(|&(peer, _)| peer)
    }

    /// Stops the transmission of the messages that `is_obsolete` picks. The peer may still receive such a message from an
    /// earlier transmission, but never twice or out of order.
    pub fn withdraw(&mut self, peer: Endpoint, is_obsolete: impl Fn(&Message) -> bool) {
        for lane in [Lane::Main, Lane::Bulk] {
            self.channels.entry((peer, lane)).and_modify(|channel| channel.withdraw(&is_obsolete));
        }
    }

    /// Whether the main lane to this peer has room in its window. A sender of optional or bulky messages should wait
    /// until it has.
    pub fn has_credit(&self, to: Endpoint) -> bool {
        self.channels.get(&(to, Lane::Main)).is_none_or(Channel::has_credit)
    }

    /// Whether a whole further window of messages waits for room in the main lane to this peer.
    pub fn is_far_behind(&self, peer: Endpoint) -> bool {
        self.channels.get(&(peer, Lane::Main)).is_some_and(Channel::is_far_behind)
    }

    /// Whether the lane that carries the pieces which this process reads has room in its window.
    pub fn has_credit_for_reads(&self, reader: Endpoint) -> bool {
        self.channels.get(&(reader, lane_of_reads(reader))).is_none_or(Channel::has_credit)
    }

    /// Asks the peer to acknowledge promptly all that has been sent to it so far.
    pub fn request_receipt(&mut self, peer: Endpoint) -> Receipt {
        let marks = [Lane::Main, Lane::Bulk].map(|lane| {
            let is_open = self.channels.contains_key(&(peer, lane));
            (lane, is_open.then(|| self.channel(peer, lane)).flatten().map_or(0, Channel::request_acknowledgement))
        });
        Receipt { peer, marks }
    }

    /// Whether the messages that a receipt marks are no longer kept, because they were acknowledged or the peer has
    /// died.
    pub fn is_delivered(&self, Receipt { peer, marks }: Receipt) -> bool {
        let has_delivered = |(lane, mark)| self.channels.get(&(peer, lane)).is_none_or(|it| it.has_delivered(mark));
        self.is_dead(peer) || marks.into_iter().all(has_delivered)
    }

    pub fn has_unsent(&self, to: Endpoint) -> bool {
        [Lane::Main, Lane::Bulk].iter().any(|&lane| self.channels.get(&(to, lane)).is_some_and(Channel::has_unsent))
    }

    /// Returns when the oldest packet on the main lane that the peer has not acknowledged was first sent.
    pub fn unacknowledged_since(&self, peer: Endpoint) -> Option<Time> {
        self.channels.get(&(peer, Lane::Main))?.unacknowledged_since()
    }

    /// Returns the messages on the main lane that this peer has not acknowledged.
    pub fn undelivered_to(&self, peer: Endpoint) -> impl Iterator<Item = &Message> {
        self.channels.get(&(peer, Lane::Main)).into_iter().flat_map(Channel::undelivered_messages)
    }

    /// Returns the messages on the main lane that this peer cannot have received.
    pub fn unsent_to_mut(&mut self, peer: Endpoint) -> impl Iterator<Item = &mut Message> {
        self.channels.get_mut(&(peer, Lane::Main)).into_iter().flat_map(Channel::unsent_messages_mut)
    }

    /// Returns the peers that have not acknowledged everything. A peer may be listed more than once.
    pub fn undelivered(&self) -> impl Iterator<Item = Endpoint> {
        let waiting = |key: &&(Endpoint, Lane)| self.channels.get(key).is_some_and(|channel| !channel.is_delivered());
        self.needing_ticks.iter().chain(&self.dirty).filter(waiting).map(|&(peer, _)| peer)
    }

    /// Returns every message, to any peer, that has not been acknowledged.
    pub fn undelivered_messages(&self) -> impl Iterator<Item = &Message> {
        self.channels.values().flat_map(Channel::undelivered_messages)
    }

    pub fn peers(&self) -> impl Iterator<Item = Endpoint> {
        self.channels.keys().filter(|(_, lane)| *lane == Lane::Main).map(|&(peer, _)| peer)
    }

    pub fn knows(&self, peer: Endpoint) -> bool {
        self.channels.contains_key(&(peer, Lane::Main))
    }

    pub fn is_dead(&self, peer: Endpoint) -> bool {
        self.dead.contains(peer)
    }

    /// Drops a dead peer's channels and leaves a tombstone. A dead node's workers are dead too. Returns whether the
    /// death was news.
    pub fn mark_dead(&mut self, now: Time, peer: Endpoint) -> bool {
        if self.is_dead(peer) {
            return false;
        }
        self.dead.insert(now, peer);
        self.channels.remove(&(peer, Lane::Main));
        self.channels.remove(&(peer, Lane::Bulk));
        if let Endpoint::Node(node) = peer {
            self.channels.retain(|(other, _), _| match other {
                Endpoint::Node(other) => *other != node,
                Endpoint::Owner(owner) => owner.is_driver() || owner.home != node,
            });
        }
        true
    }

    pub fn forget_old_tombstones(&mut self, now: Time) {
        self.dead.forget_old_workers(now);
    }

    /// Panics if a dead peer still has a channel, or if a channel has work that neither `flush` nor `tick` would find.
    /// Builds with debug assertions, such as the simulator's, run this on every tick.
    pub fn check_invariants(&self) {
        let dirty: Set<_> = self.dirty.iter().collect();
        for (key @ (peer, _), channel) in &self.channels {
            channel.check_invariants();
            assert!(!self.is_dead(*peer), "{peer:?} is dead, but has a channel");
            assert!(!channel.has_output() || dirty.contains(key), "{key:?} would not be flushed");
            let will_tick = dirty.contains(key) || self.needing_ticks.contains(key);
            assert!(!channel.needs_ticks() || will_tick, "{key:?} would not be ticked");
        }
    }
}

#[cfg(test)]
mod tests;
