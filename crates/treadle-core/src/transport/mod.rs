//! One party's channels to all others, and the names of the dead, whose letters are neither sent nor opened.

mod channel;
mod tombstones;

use self::channel::{Channel, Delivery};
use self::tombstones::Tombstones;
use crate::protocol::frame::{Lane, Packet};
use crate::protocol::ids::Endpoint;
use crate::protocol::message::Message;
use crate::protocol::time::Time;
use crate::{Map, Set};

const BULK_FROM_BYTES: usize = 32 << 10;

#[derive(Debug)]
pub(crate) struct Transport {
    me: Endpoint,
    channels: Map<(Endpoint, Lane), Channel>,
    /// Channels that may have something to send. Short, and may repeat itself.
    stirred: Vec<(Endpoint, Lane)>,
    /// Channels that wait for an acknowledgement, or owe one.
    unsettled: Set<(Endpoint, Lane)>,
    dead: Tombstones,
    pub messages_sent: u64,
    pub packets_sent: u64,
}

/// Stands for all that had been sent to one peer at some moment, on each lane.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Receipt {
    peer: Endpoint,
    marks: [(Lane, u64); 2],
}

impl Transport {
    pub fn new(me: Endpoint) -> Self {
        let (channels, stirred, unsettled, dead) = Default::default();
        Self { me, channels, stirred, unsettled, dead, messages_sent: 0, packets_sent: 0 }
    }

    fn channel(&mut self, peer: Endpoint, lane: Lane) -> Option<&mut Channel> {
        if self.is_dead(peer) {
            return None;
        }
        if self.stirred.last() != Some(&(peer, lane)) {
            self.stirred.push((peer, lane));
        }
        Some(self.channels.entry((peer, lane)).or_default())
    }

    pub fn send(&mut self, to: Endpoint, message: Message) {
        debug_assert_ne!(to, self.me);
        let weight = message.weight();
        let lane = if weight >= BULK_FROM_BYTES && message.may_be_overtaken() { Lane::Bulk } else { Lane::Main };
        self.messages_sent += 1;
        if let Some(channel) = self.channel(to, lane) {
            channel.send(message, weight);
        }
    }

    pub fn probe(&mut self, now: Time, to: Endpoint) {
        if let Some(channel) = self.channel(to, Lane::Main) {
            channel.probe(now);
        }
    }

    /// The peer is back, or there is another way to it, so the next probe need not wait.
    pub fn forget_probes(&mut self, to: Endpoint) {
        for lane in [Lane::Main, Lane::Bulk] {
            self.channels.get_mut(&(to, lane)).into_iter().for_each(Channel::forget_probes);
        }
    }

    /// The path to these peers has changed.
    pub fn resend(&mut self, to: impl Fn(Endpoint) -> bool) {
        for (&key, channel) in self.channels.iter_mut().filter(|((peer, _), _)| to(*peer)) {
            channel.resend();
            self.stirred.push(key);
        }
    }

    pub fn receive(&mut self, now: Time, packet: Packet) -> Delivery {
        self.channel(packet.from, packet.lane).map(|channel| channel.receive(now, packet)).unwrap_or_default()
    }

    pub fn flush(&mut self, now: Time) -> Vec<Packet> {
        let mut packets = Vec::new();
        for (peer, lane) in self.stirred.drain(..) {
            let Some(channel) = self.channels.get_mut(&(peer, lane)) else { continue };
            channel.flush(now, (self.me, peer, lane), &mut packets);
            if channel.needs_ticks() {
                self.unsettled.insert((peer, lane));
            }
        }
        self.packets_sent += packets.len() as u64;
        packets
    }

    pub fn tick(&mut self, now: Time) {
        self.unsettled.retain(|key| {
            let Some(channel) = self.channels.get_mut(key) else { return false };
            channel.tick(now);
            if channel.has_output() {
                self.stirred.push(*key);
            }
            channel.needs_ticks()
        });
    }

    pub fn needs_ticks(&self) -> bool {
        !self.unsettled.is_empty()
    }

    pub fn has_credit(&self, to: Endpoint) -> bool {
        self.channels.get(&(to, Lane::Main)).is_none_or(Channel::has_credit)
    }

    /// Asks the peer to acknowledge promptly all that has been sent to it so far.
    pub fn request_receipt(&mut self, peer: Endpoint) -> Receipt {
        let marks = [Lane::Main, Lane::Bulk].map(|lane| {
            let is_open = self.channels.contains_key(&(peer, lane));
            (lane, is_open.then(|| self.channel(peer, lane)).flatten().map_or(0, Channel::request_acknowledgement))
        });
        Receipt { peer, marks }
    }

    /// Whether the messages that a receipt stands for are no longer kept: they were acknowledged, or the peer has died.
    pub fn is_delivered(&self, Receipt { peer, marks }: Receipt) -> bool {
        let has_delivered = |(lane, mark)| self.channels.get(&(peer, lane)).is_none_or(|it| it.has_delivered(mark));
        self.is_dead(peer) || marks.into_iter().all(has_delivered)
    }

    pub fn has_unsent(&self, to: Endpoint) -> bool {
        [Lane::Main, Lane::Bulk].iter().any(|&lane| self.channels.get(&(to, lane)).is_some_and(Channel::has_unsent))
    }

    /// The messages on the main lane that this peer has not acknowledged.
    pub fn undelivered_to(&self, peer: Endpoint) -> impl Iterator<Item = &Message> {
        self.channels.get(&(peer, Lane::Main)).into_iter().flat_map(Channel::undelivered_messages)
    }

    /// The peers that have not acknowledged everything.
    pub fn undelivered(&self) -> impl Iterator<Item = Endpoint> {
        let waiting = |key: &&(Endpoint, Lane)| self.channels.get(key).is_some_and(|channel| !channel.is_delivered());
        self.unsettled.iter().chain(&self.stirred).filter(waiting).map(|&(peer, _)| peer)
    }

    /// Every message, to any peer, that has not been acknowledged.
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

    /// Returns whether this is news.
    pub fn mark_dead(&mut self, now: Time, peer: Endpoint) -> bool {
        if self.is_dead(peer) {
            return false;
        }
        self.dead.insert(now, peer);
        self.channels.remove(&(peer, Lane::Main));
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
}
