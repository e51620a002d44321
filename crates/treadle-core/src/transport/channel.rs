//! One direction-pair of ordered, exactly-once delivery, under credit, over links that are ordered but may drop.
//!
//! Links keep order, so a gap in the sequence means a loss, or at worst a change of way. Nothing is sent twice on a
//! guess: a sender that hears nothing sends only an empty probe, which shows the receiver the gap if there is one.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::frame::{Lane, Packet, PacketFlags};
use crate::protocol::ids::Endpoint;
use crate::protocol::message::Message;
use crate::protocol::time::Time;
use crate::protocol::timing::{HEARTBEAT_INTERVAL, LONGEST_PROBE_BACKOFF};

/// The credit: no new packet is sent while this much is unacknowledged.
const WINDOW_BYTES: usize = 16 << 20;
/// A packet takes no more messages once it has this much, which also bounds the time to handle one.
const PACKET_BYTES: usize = 256 << 10;
/// Less than this is acknowledged with other traffic, or at the next tick.
const ACKNOWLEDGE_BYTES: usize = 2 << 20;

#[derive(Debug, Default)]
pub(crate) struct Channel {
    waiting: VecDeque<(Message, usize)>,
    waiting_bytes: usize,
    /// The weight of every message that has ever been sent.
    sent_bytes: u64,
    /// The last packet of the next flush asks the peer to acknowledge at once.
    wants_acknowledgement: bool,
    /// The first has the sequence number `acknowledged`.
    in_flight: VecDeque<(Arc<Vec<Message>>, usize)>,
    in_flight_bytes: usize,
    acknowledged: u64,
    /// When the peer last acknowledged anything, or we last wanted to probe.
    quiet_since: Time,
    /// A peer that does not answer is most likely behind, so unanswered probes are sent with exponential backoff.
    probe_backoff: Duration,
    next_probe_at: Time,
    resend_due: bool,
    resent_at: Option<Time>,

    taken: u64,
    /// Taken, or taken again, since we last told the peer.
    owed_bytes: usize,
    /// The gap that we have already reported.
    gap_reported: Option<u64>,
    flags: PacketFlags,
    acknowledge_due: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Delivery {
    pub messages: Vec<Message>,
    /// The peer has shown that it hears us too.
    pub round_trip: bool,
}

impl Channel {
    pub fn send(&mut self, message: Message, weight: usize) {
        self.waiting_bytes += weight;
        self.sent_bytes += weight as u64;
        self.waiting.push_back((message, weight));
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

    /// The path has changed, so whatever was on the old one may be lost.
    pub fn resend(&mut self) {
        self.resend_due = true;
        self.flags.probe = true;
    }

    pub fn has_credit(&self) -> bool {
        self.waiting_bytes + self.in_flight_bytes < WINDOW_BYTES
    }

    /// Returns the mark to give to `has_delivered`, for all that has been sent so far.
    pub fn request_acknowledgement(&mut self) -> u64 {
        self.wants_acknowledgement |= !self.is_delivered();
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

    pub fn undelivered_messages(&self) -> impl Iterator<Item = &Message> {
        let in_flight = self.in_flight.iter().flat_map(|(messages, _)| messages.iter());
        in_flight.chain(self.waiting.iter().map(|(message, _)| message))
    }

    pub fn needs_ticks(&self) -> bool {
        !self.is_delivered() || self.owed_bytes > 0
    }

    pub fn has_output(&self) -> bool {
        self.resend_due
            || self.acknowledge_due
            || (self.wants_acknowledgement && self.waiting.is_empty())
            || self.flags != PacketFlags::default()
            || (!self.waiting.is_empty() && self.in_flight_bytes < WINDOW_BYTES)
    }

    pub fn tick(&mut self, now: Time) {
        self.acknowledge_due |= self.owed_bytes > 0;
        if !self.in_flight.is_empty() && now - self.quiet_since >= HEARTBEAT_INTERVAL {
            self.quiet_since = now;
            self.probe(now);
        }
    }

    pub fn receive(&mut self, now: Time, packet: Packet) -> Delivery {
        let newly_acknowledged = packet.acknowledged.saturating_sub(self.acknowledged).min(self.in_flight.len() as u64);
        if newly_acknowledged > 0 {
            let done = self.in_flight.drain(..newly_acknowledged as usize);
            self.in_flight_bytes -= done.map(|(_, weight)| weight).sum::<usize>();
            self.acknowledged += newly_acknowledged;
            self.quiet_since = now;
        }
        // Probes that were already on their way when we resent will report the same gap again.
        if packet.flags.resend && self.resent_at.is_none_or(|at| now - at >= HEARTBEAT_INTERVAL) {
            self.resent_at = Some(now);
            self.resend_due = true;
        }
        self.flags.answer |= packet.flags.probe;
        if packet.sequence > self.taken && (packet.flags.probe || self.gap_reported != Some(self.taken)) {
            self.gap_reported = Some(self.taken);
            self.flags.resend = true;
        }

        let mut delivery = Delivery { messages: Vec::new(), round_trip: newly_acknowledged > 0 || packet.flags.answer };
        if delivery.round_trip {
            self.forget_probes();
        }
        self.owed_bytes += packet.weight();
        if let Some(messages) = packet.messages {
            self.acknowledge_due |= self.owed_bytes >= ACKNOWLEDGE_BYTES;
            if packet.sequence == self.taken {
                self.taken += 1;
                delivery.messages = Arc::unwrap_or_clone(messages);
            }
        }
        delivery
    }

    pub fn flush(&mut self, now: Time, (from, to, lane): (Endpoint, Endpoint, Lane), out: &mut Vec<Packet>) {
        if !self.has_output() {
            return;
        }
        let first_new = self.in_flight.len();
        while !self.waiting.is_empty() && self.in_flight_bytes < WINDOW_BYTES {
            self.pack(now);
        }
        let first = if mem::take(&mut self.resend_due) { 0 } else { first_new };
        let mut flags = mem::take(&mut self.flags);
        let mut packet = |offset: usize, messages| {
            let (sequence, flags) = (self.acknowledged + offset as u64, mem::take(&mut flags));
            Packet { from, to, lane, sequence, acknowledged: self.taken, flags, messages }
        };
        if first == self.in_flight.len() {
            out.push(packet(first, None));
        }
        out.extend((first..self.in_flight.len()).map(|offset| packet(offset, Some(self.in_flight[offset].0.clone()))));
        if let Some(last) = out.last_mut().filter(|_| self.waiting.is_empty()) {
            last.flags.probe |= mem::take(&mut self.wants_acknowledgement);
        }
        (self.owed_bytes, self.acknowledge_due) = (0, false);
    }

    /// Makes one packet of whatever has piled up.
    fn pack(&mut self, now: Time) {
        let (mut messages, mut bytes) = (Vec::with_capacity(self.waiting.len().min(1024)), 0);
        while bytes < PACKET_BYTES
            && let Some((message, weight)) = self.waiting.pop_front()
        {
            messages.push(message);
            bytes += weight;
        }
        if self.in_flight.is_empty() {
            self.quiet_since = now;
        }
        self.waiting_bytes -= bytes;
        self.in_flight_bytes += bytes;
        self.in_flight.push_back((Arc::new(messages), bytes));
        if self.waiting.is_empty() {
            self.waiting.shrink_to(64);
        }
    }
}

#[cfg(test)]
mod tests;
