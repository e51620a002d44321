//! Byte credit for fallback paths, which bounds what a relay holds between a fast link and a slow one.
//!
//! A sender asks for credit by sending a request down the path, behind its data and on the same lane. The destination
//! sends the request back, and each relay on the way back grants it or refuses it. Links keep order, so the reply also
//! shows that everything before the request has left the relays, and the flow's earlier credit is free again. A lost
//! request or reply is made up for by asking again.
//!
//! A relay holds at most [`RELAY_LIMIT_BYTES`] and one grant more, plus [`UNRESERVED_BYTES`] for each flow. Flows take
//! turns when the limit is reached. Nothing here sends data again, because the channels do that.

use std::collections::VecDeque;

use crate::Map;
use crate::protocol::frame::{Credit, Lane, SourceRoutedBody as Body};
use crate::protocol::ids::NodeId;
use crate::protocol::portion::LARGEST_WHOLE_BYTES;
use crate::protocol::time::Time;
use crate::protocol::timing::{HEARTBEAT_INTERVAL, TICK, UNACKNOWLEDGED_LIMIT};

pub(super) const RELAY_LIMIT_BYTES: u64 = 32 << 20;
/// A flow asks for no more than this at a time.
const GRANT_BYTES: u64 = LARGEST_WHOLE_BYTES as u64;
/// A flow may always have this much under way, so that small messages do not wait for a round trip.
const UNRESERVED_BYTES: u64 = 64 << 10;
/// What a frame is charged on top of its messages.
const FRAME_BYTES: u64 = 64;
/// The channels' own windows keep a queue far shorter than this. Beyond it frames are dropped, as on a link that is stuck.
const MOST_QUEUED_FRAMES: usize = 1 << 20;

/// The sender's end of one lane of one path.
#[derive(Debug, Default)]
pub(super) struct SendWindow {
    /// The frames that wait for credit, each with its charge.
    queue: VecDeque<(Body, u64)>,
    /// The charges of all the frames that have been sent.
    sent: u64,
    /// How much of `sent` is known to have left the relays.
    delivered: u64,
    /// How much the relays have reserved beyond `delivered`.
    granted: u64,
    /// The request that has had no reply, with the value that `sent` had when the request was first made.
    request: Option<(Credit, u64)>,
    next_request_at: Time,
}

impl SendWindow {
    pub fn push(&mut self, frame: Body) {
        if self.queue.len() < MOST_QUEUED_FRAMES {
            let charge = FRAME_BYTES + frame.weight() as u64;
            self.queue.push_back((frame, charge));
        }
    }

    /// The next frame, if it may be sent now.
    pub fn pop(&mut self) -> Option<Body> {
        let room = self.limit().saturating_sub(self.sent);
        let (frame, charge) = self.queue.pop_front_if(|(_, charge)| *charge <= room)?;
        self.sent += charge;
        Some(frame)
    }

    /// The request to send behind the frames that `pop` has given, if one is due. One for no bytes returns credit.
    pub fn take_request(&mut self, now: Time, lane: Lane) -> Option<Credit> {
        let is_needed =
            !self.queue.is_empty() || self.granted > 0 || self.sent - self.delivered >= UNRESERVED_BYTES / 2;
        if !is_needed || now < self.next_request_at {
            return None;
        }
        self.next_request_at = now + HEARTBEAT_INTERVAL;
        let fresh = (Credit { lane, asked_at: now, bytes: self.wanted_bytes() }, self.sent);
        Some(self.request.get_or_insert(fresh).0)
    }

    pub fn on_reply(&mut self, now: Time, grant: Credit) {
        if let Some((asked, sent_before)) = self.request.take_if(|(asked, _)| asked.asked_at == grant.asked_at) {
            (self.delivered, self.granted) = (sent_before, grant.bytes.min(asked.bytes));
            self.next_request_at = if grant.bytes < asked.bytes { now + TICK } else { now };
        }
    }

    fn limit(&self) -> u64 {
        self.delivered + UNRESERVED_BYTES + self.granted
    }

    fn wanted_bytes(&self) -> u64 {
        let mut wanted = 0;
        for &(_, charge) in &self.queue {
            if wanted > 0 && wanted + charge > GRANT_BYTES {
                break;
            }
            wanted += charge;
        }
        wanted
    }

    pub fn check_invariants(&self) {
        assert!(
            self.delivered <= self.sent && self.sent <= self.limit(),
            "a flow has sent more than its credit allows"
        );
    }
}

/// The frames of one lane from one node to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Flow {
    pub from: NodeId,
    pub to: NodeId,
    pub lane: Lane,
}

/// A relay's account of the credit that it has granted.
#[derive(Debug, Default)]
pub(super) struct RelayCredit {
    reservations: Map<Flow, Reservation>,
    /// The sum of the reservations.
    reserved: u64,
    /// The flows that were refused, each with the time when it last asked.
    waiting: Map<Flow, Time>,
}

#[derive(Debug)]
struct Reservation {
    /// Identifies the request, so that a second reply to the same request changes nothing.
    asked_at: Time,
    bytes: u64,
    renewed_at: Time,
}

impl RelayCredit {
    /// A request of this flow is passing on its way to the destination, so the sender is still there.
    pub fn renew(&mut self, now: Time, flow: Flow) {
        self.reservations.get_mut(&flow).into_iter().for_each(|reservation| reservation.renewed_at = now);
    }

    /// A reply is passing on its way back to the sender. It is changed to grant nothing if this relay has no room.
    pub fn reserve(&mut self, now: Time, flow: Flow, grant: &mut Credit) {
        if let Some(known) = self.reservations.get(&flow).filter(|known| known.asked_at >= grant.asked_at) {
            return grant.bytes = grant.bytes.min(known.bytes);
        }
        self.reserved -= self.reservations.remove(&flow).map_or(0, |earlier| earlier.bytes);
        let is_its_turn = self.waiting.remove(&flow).is_some() || self.waiting.is_empty();
        if grant.bytes == 0 {
            return;
        }
        if is_its_turn && self.reserved < RELAY_LIMIT_BYTES {
            self.reserved += grant.bytes;
            let reservation = Reservation { asked_at: grant.asked_at, bytes: grant.bytes, renewed_at: now };
            self.reservations.insert(flow, reservation);
        } else {
            self.waiting.insert(flow, now);
            grant.bytes = 0;
        }
    }

    /// Takes back the credit of the flows whose senders have gone away, or have moved to another path.
    pub fn tick(&mut self, now: Time) {
        let lapsed = self.reservations.extract_if(|_, it| now - it.renewed_at > UNACKNOWLEDGED_LIMIT);
        self.reserved -= lapsed.map(|(_, reservation)| reservation.bytes).sum::<u64>();
        self.waiting.retain(|_, asked_at| now - *asked_at <= TICK + HEARTBEAT_INTERVAL);
    }

    pub fn check_invariants(&self) {
        let sizes = || self.reservations.values().map(|reservation| reservation.bytes);
        assert_eq!(self.reserved, sizes().sum::<u64>(), "a relay has miscounted its reservations");
        assert!(self.reserved - sizes().max().unwrap_or(0) < RELAY_LIMIT_BYTES, "a relay has granted too much credit");
    }
}
