//! One end of a channel, which delivers messages in both directions exactly once and in order, with flow control. The
//! links underneath keep order but may drop packets.
//!
//! A gap in the sequence numbers means a loss, or at worst a change of route, and the receiver then asks for a
//! go-back-N retransmission. No timer ever retransmits data. A sender that hears nothing sends only an empty probe,
//! which shows the receiver the gap if there is one.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::frame::{Lane, Packet, PacketFlags};
use crate::protocol::ids::Endpoint;
use crate::protocol::message::Message;
use crate::protocol::portion::{Joined, LARGEST_WHOLE_BYTES, PartialValue, Portion};
use crate::protocol::scale::Scale;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    ACKNOWLEDGE_IN_A_CROWD_WITHIN, ACKNOWLEDGE_REPLIES_IN_A_CROWD_WITHIN, ACKNOWLEDGE_REPLIES_WITHIN,
    HEARTBEAT_INTERVAL, LONGEST_PROBE_BACKOFF, PROBE_EVERY,
};
use crate::protocol::wire::ON_THE_HEAP;

/// The flow-control window. No new packet is sent while this many bytes are unacknowledged.
const WINDOW_BYTES: usize = 16 << 20;
/// The window from a node to its own worker. Their round trip is short, and fewer pages then carry all that is sent.
const WORKER_WINDOW_BYTES: usize = ACKNOWLEDGE_BYTES;
/// A packet takes no more messages once it has this many bytes, which also bounds the time that it takes to handle one.
const PACKET_BYTES: usize = 256 << 10;
/// Once this many bytes have arrived, they are acknowledged at once. Fewer are acknowledged with other traffic, or at
/// the next tick.
const ACKNOWLEDGE_BYTES: usize = 2 << 20;

#[derive(Debug, Default)]
pub(crate) struct Channel {
    scale: Scale,
    is_to_own_worker: bool,
    is_bulk: bool,
    /// See [`super::Transport::set_unhurried`].
    pub is_unhurried: bool,
    /// The messages that have not been put in a packet yet, each with its weight. A withdrawn one leaves its weight.
    waiting: VecDeque<(Option<Message>, usize)>,
    waiting_bytes: usize,
    /// Until this time the waiting messages leave only in a packet that something else causes.
    held_until: Option<Time>,
    /// The total weight of every message that has ever been queued.
    sent_bytes: u64,
    /// If this is set, the last packet of the next flush asks the peer to acknowledge at once.
    wants_acknowledgement: bool,
    /// The unacknowledged packets, each with its weight. The first has the sequence number `acknowledged`.
    in_flight: VecDeque<InFlight>,
    in_flight_bytes: usize,
    /// The number of this end's packets that the peer has acknowledged.
    acknowledged: u64,
    /// The time at which the peer last acknowledged anything, or this end last tried to probe.
    quiet_since: Time,
    /// A peer that does not answer is most likely behind, so unanswered probes are sent with exponential backoff.
    probe_backoff: Duration,
    next_probe_at: Time,
    /// If this is set, the next flush retransmits every unacknowledged packet.
    resend_due: bool,
    /// The time at which this end last acted on the peer's request to retransmit.
    resent_at: Option<Time>,

    /// The number of the peer's packets that have been delivered, which is also the next sequence number to accept.
    received: u64,
    /// The weight of the packets that have arrived since the last acknowledgement was sent, including duplicates.
    bytes_to_acknowledge: usize,
    /// No tick acknowledges them before this time.
    acknowledge_at: Time,
    /// They are not all replies, so the peer soon probes if no acknowledgement arrives.
    is_acknowledgement_awaited: bool,
    /// The sequence number of the missing packet that this end has already asked for.
    gap_reported: Option<u64>,
    /// The large message whose portions are arriving.
    partial: Option<Box<PartialValue>>,
    /// The flags for the next packet.
    flags: PacketFlags,
    acknowledge_due: bool,
}

/// The result of receiving one packet.
#[derive(Debug, Default)]
pub(crate) struct Delivery {
    pub messages: Vec<Message>,
    /// Whether the packet shows that the peer can hear this end too.
    pub round_trip: bool,
}

/// A packet that the peer has not acknowledged.
#[derive(Debug)]
struct InFlight {
    messages: Arc<Vec<Message>>,
    weight: usize,
    /// When the packet was first sent. A retransmission does not change this.
    sent_at: Time,
}

impl Channel {
    pub fn new(scale: Scale, (from, to, lane): (Endpoint, Endpoint, Lane)) -> Self {
        let is_to_own_worker = matches!(to, Endpoint::Owner(it) if !it.is_driver() && from == it.home.into());
        Self { scale, is_to_own_worker, is_bulk: lane == Lane::Bulk, ..Self::default() }
    }

    fn window(&self) -> usize {
        self.scale.of(if self.is_to_own_worker { WORKER_WINDOW_BYTES } else { WINDOW_BYTES })
    }

    pub fn send(&mut self, message: Message, weight: usize) {
        // The window then bounds what the sender's node holds of the message.
        if weight > self.scale.of(LARGEST_WHOLE_BYTES) && message.is_forwarded_unreserved() {
            for portion in Portion::cut(&message, self.scale).into_iter().map(Message::Portion) {
                let weight = portion.weight();
                self.send(portion, weight);
            }
            return;
        }
        self.waiting_bytes += weight;
        self.sent_bytes += weight as u64;
        self.waiting.push_back((Some(message), weight));
        self.held_until = None;
    }

    pub fn send_by(&mut self, time: Time, message: Message, weight: usize) {
        let held_until = if self.waiting.is_empty() { Some(time) } else { self.held_until.min(Some(time)) };
        self.send(message, weight);
        self.held_until = held_until;
    }

    pub fn probe(&mut self, now: Time) {
        if now >= self.next_probe_at {
            self.probe_backoff = (2 * self.probe_backoff.max(HEARTBEAT_INTERVAL)).min(LONGEST_PROBE_BACKOFF);
            self.next_probe_at = now + self.probe_backoff;
            self.flags.probe = true;
        }
    }

    /// Resets the backoff, so that the next probe need not wait.
    pub fn forget_probes(&mut self) {
        (self.probe_backoff, self.next_probe_at) = Default::default();
    }

    /// A link or a route has changed, and the old one may have lost packets. That is the only way to lose any, so an unhurried
    /// channel need hurry only now.
    pub fn probe_soon(&mut self) {
        self.forget_probes();
        if self.is_unhurried {
            self.quiet_since = self.quiet_since.earlier_by(self.probe_after() - HEARTBEAT_INTERVAL);
        }
    }

    fn acknowledge_replies_within(&self) -> Duration {
        if self.is_unhurried { ACKNOWLEDGE_REPLIES_IN_A_CROWD_WITHIN } else { ACKNOWLEDGE_REPLIES_WITHIN }
    }

    /// How long this end waits for an acknowledgement before it probes.
    fn probe_after(&self) -> Duration {
        let usual = if self.is_unhurried { PROBE_EVERY } else { HEARTBEAT_INTERVAL };
        if self.awaits_only_late_acknowledgements() { usual + self.acknowledge_replies_within() } else { usual }
    }

    /// Makes the next flush retransmit every unacknowledged packet. Call this when the route has changed, since the
    /// packets on the old route may be lost.
    pub fn resend(&mut self) {
        self.resend_due = true;
        self.flags.probe = true;
    }

    /// Removes obsolete messages from the queue, and from the packets that may have to be sent again. The packets keep their
    /// sequence numbers and their weights.
    pub fn withdraw(&mut self, is_obsolete: impl Fn(&Message) -> bool) {
        self.waiting.iter_mut().for_each(|(message, _)| _ = message.take_if(|message| is_obsolete(message)));
        for packet in self.in_flight.iter_mut().filter(|packet| packet.messages.iter().any(&is_obsolete)) {
            Arc::make_mut(&mut packet.messages).retain(|message| !is_obsolete(message));
        }
    }

    /// The messages that have never been in a packet. One that is shortened keeps its weight.
    pub fn unsent_messages_mut(&mut self) -> impl Iterator<Item = &mut Message> {
        self.waiting.iter_mut().filter_map(|(message, _)| message.as_mut())
    }

    pub fn could_carry_reply(&self) -> bool {
        self.is_acknowledgement_awaited && self.are_all_replies(self.undelivered_messages())
    }

    fn are_all_replies<'m>(&self, messages: impl IntoIterator<Item = &'m Message>) -> bool {
        self.is_bulk && messages.into_iter().all(Message::is_reply_to_bulk_data)
    }

    /// Whether a packet with these messages may be acknowledged late. One whose messages were all withdrawn still takes credit.
    fn is_in_no_hurry(&self, messages: &[Message]) -> bool {
        !messages.is_empty() && self.are_all_replies(messages)
    }

    /// Lists those of the first `count` unacknowledged packets that the peer acknowledges promptly.
    fn awaited(&self, count: usize) -> impl Iterator<Item = &InFlight> {
        self.in_flight.iter().take(count).filter(|packet| !self.is_in_no_hurry(&packet.messages))
    }

    fn awaits_only_late_acknowledgements(&self) -> bool {
        !self.in_flight.is_empty() && self.unacknowledged_since().is_none()
    }

    pub fn has_credit(&self) -> bool {
        self.waiting_bytes + self.in_flight_bytes < self.window()
    }

    pub fn is_far_behind(&self) -> bool {
        self.waiting_bytes + self.in_flight_bytes >= 2 * self.window()
    }

    /// Asks the peer to acknowledge promptly, and returns a mark for `has_delivered` that covers every message queued
    /// so far.
    pub fn request_acknowledgement(&mut self) -> u64 {
        self.wants_acknowledgement |= !self.is_delivered();
        self.held_until = None;
        self.sent_bytes
    }

    pub fn has_delivered(&self, mark: u64) -> bool {
        self.is_delivered() || self.sent_bytes - (self.waiting_bytes + self.in_flight_bytes) as u64 >= mark
    }

    pub fn has_unsent(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_delivered(&self) -> bool {
        self.waiting.is_empty() && self.in_flight.is_empty()
    }

    pub fn unacknowledged_since(&self) -> Option<Time> {
        self.awaited(usize::MAX).next().map(|packet| packet.sent_at)
    }

    pub fn undelivered_messages(&self) -> impl Iterator<Item = &Message> {
        let in_flight = self.in_flight.iter().flat_map(|packet| packet.messages.iter());
        in_flight.chain(self.waiting.iter().filter_map(|(message, _)| message.as_ref()))
    }

    pub fn needs_ticks(&self) -> bool {
        !self.is_delivered() || self.bytes_to_acknowledge > 0
    }

    pub fn has_output(&self) -> bool {
        self.resend_due
            || self.acknowledge_due
            || (self.wants_acknowledgement && self.waiting.is_empty())
            || self.flags != PacketFlags::default()
            || (!self.waiting.is_empty() && self.held_until.is_none() && self.in_flight_bytes < self.window())
    }

    pub fn tick(&mut self, now: Time) {
        self.held_until.take_if(|time| now >= *time);
        self.acknowledge_due |= self.bytes_to_acknowledge > 0 && now >= self.acknowledge_at;
        if !self.in_flight.is_empty() && now - self.quiet_since >= self.probe_after() {
            self.quiet_since = now;
            self.probe(now);
        }
    }

    pub fn receive(&mut self, now: Time, packet: Packet) -> Delivery {
        let newly_acknowledged = packet.acknowledged.saturating_sub(self.acknowledged).min(self.in_flight.len() as u64);
        // A late acknowledgement does not show that the peer still hears this end.
        let round_trip = self.awaited(newly_acknowledged as usize).next().is_some() || packet.flags.answer;
        if newly_acknowledged > 0 {
            let done = self.in_flight.drain(..newly_acknowledged as usize);
            self.in_flight_bytes -= done.map(|packet| packet.weight).sum::<usize>();
            self.acknowledged += newly_acknowledged;
            self.quiet_since = now;
        }
        // Probes that were already on their way at the last retransmission report the same gap again, so requests are
        // honoured at most once in a heartbeat interval.
        if packet.flags.resend && self.resent_at.is_none_or(|at| now - at >= HEARTBEAT_INTERVAL) {
            self.resent_at = Some(now);
            self.resend_due = true;
        }
        self.flags.answer |= packet.flags.probe;
        // The peer may be asking because a reply was lost, and on the bulk lane only a probe shows it the gap.
        self.flags.probe |= packet.flags.probe && !packet.flags.answer && self.awaits_only_late_acknowledgements();
        if packet.sequence > self.received && (packet.flags.probe || self.gap_reported != Some(self.received)) {
            self.gap_reported = Some(self.received);
            self.flags.resend = true;
        }

        let mut delivery = Delivery { messages: Vec::new(), round_trip };
        if delivery.round_trip {
            self.forget_probes();
        }
        match &packet.messages {
            Some(_) if self.is_acknowledgement_awaited => {}
            Some(messages) if !self.is_in_no_hurry(messages) => {
                self.is_acknowledgement_awaited = true;
                self.acknowledge_at = if self.is_unhurried { now + ACKNOWLEDGE_IN_A_CROWD_WITHIN } else { now };
            }
            Some(_) if self.bytes_to_acknowledge == 0 => self.acknowledge_at = now + self.acknowledge_replies_within(),
            _ => {}
        }
        // A packet whose messages were all withdrawn must be acknowledged too.
        self.bytes_to_acknowledge += packet.weight().max(usize::from(packet.messages.is_some()));
        if let Some(messages) = packet.messages {
            self.acknowledge_due |= self.bytes_to_acknowledge >= self.scale.of(ACKNOWLEDGE_BYTES);
            if packet.sequence == self.received {
                self.received += 1;
                delivery.messages = Arc::unwrap_or_clone(messages);
                if delivery.messages.iter().any(|message| matches!(message, Message::Portion(_))) {
                    delivery.messages = delivery.messages.into_iter().filter_map(|it| self.join(it)).collect();
                }
            }
        }
        delivery
    }

    /// Returns the message to deliver, which for a portion is the message that it completes.
    fn join(&mut self, message: Message) -> Option<Message> {
        let Message::Portion(portion) = message else { return Some(message) };
        match self.partial.take().unwrap_or_default().add(portion, ON_THE_HEAP)? {
            Joined::Whole(message) => Some(message),
            Joined::Partly(partial) => {
                self.partial = Some(partial.into());
                None
            }
        }
    }

    pub fn flush(&mut self, now: Time, (from, to, lane): (Endpoint, Endpoint, Lane), out: &mut Vec<Packet>) {
        if !self.has_output() {
            return;
        }
        let first_new = self.in_flight.len();
        while !self.waiting.is_empty() && self.in_flight_bytes < self.window() {
            self.pack(now);
        }
        let first = if mem::take(&mut self.resend_due) { 0 } else { first_new };
        let mut flags = mem::take(&mut self.flags);
        let mut packet = |offset: usize, messages| {
            let (sequence, flags) = (self.acknowledged + offset as u64, mem::take(&mut flags));
            Packet { from, to, lane, sequence, acknowledged: self.received, flags, messages }
        };
        if first == self.in_flight.len() {
            out.push(packet(first, None));
        }
        out.extend(
            (first..self.in_flight.len()).map(|offset| packet(offset, Some(self.in_flight[offset].messages.clone()))),
        );
        if let Some(last) = out.last_mut().filter(|_| self.waiting.is_empty()) {
            last.flags.probe |= mem::take(&mut self.wants_acknowledgement);
        }
        // A task's inputs are weighed by their expected size, so the worker may not see that they have filled the window.
        if let Some(last) = out.last_mut().filter(|last| self.is_to_own_worker && last.messages.is_some()) {
            last.flags.probe |= self.in_flight_bytes >= self.window();
        }
        if let Some(last) = out.last_mut().filter(|last| last.only_acknowledges_bulk_data()) {
            last.sequence = 0;
        }
        (self.bytes_to_acknowledge, self.acknowledge_due, self.is_acknowledgement_awaited) = (0, false, false);
    }

    /// Panics if the channel's accounting disagrees with its queues, or its window is overdrawn.
    pub fn check_invariants(&self) {
        assert_eq!(self.waiting_bytes, self.waiting.iter().map(|(_, weight)| weight).sum::<usize>());
        assert_eq!(self.in_flight_bytes, self.in_flight.iter().map(|packet| packet.weight).sum::<usize>());
        assert!((self.waiting_bytes + self.in_flight_bytes) as u64 <= self.sent_bytes);
        assert!(self.in_flight.iter().all(|packet| packet.weight > 0));
        let last_packet = self.in_flight.back().map_or(0, |packet| packet.weight);
        assert!(self.in_flight_bytes - last_packet < self.window(), "a packet was sent without credit");
        assert!(self.gap_reported.is_none_or(|gap| gap <= self.received));
        assert!(self.probe_backoff <= LONGEST_PROBE_BACKOFF);
    }

    /// Moves waiting messages into one new packet.
    fn pack(&mut self, now: Time) {
        let (mut messages, mut bytes) = (Vec::with_capacity(self.waiting.len().min(1024)), 0);
        while bytes < PACKET_BYTES
            && let Some((message, weight)) = self.waiting.pop_front()
        {
            messages.extend(message);
            bytes += weight;
        }
        if self.in_flight.is_empty() || (self.unacknowledged_since().is_none() && !self.is_in_no_hurry(&messages)) {
            self.quiet_since = now;
        }
        self.waiting_bytes -= bytes;
        self.in_flight_bytes += bytes;
        self.in_flight.push_back(InFlight { messages: Arc::new(messages), weight: bytes, sent_at: now });
        if self.waiting.is_empty() {
            self.waiting.shrink_to(64);
        }
    }
}

#[cfg(test)]
mod tests;
