//! The queue of messages that have arrived faster than they can be handled.
//!
//! Frames are read off the link all the same, and wait here in order, so that a reader's query can be seen and answered
//! first. A million subscriptions or results are seconds of work, and a small `get` must not wait behind them. In an owner
//! that keeps up, the queue is always empty.

use std::collections::VecDeque;

use crate::protocol::frame::HealthReport;
use crate::protocol::ids::{Endpoint, OwnerId};
use crate::protocol::message::{Message, NodeToOwner, SHORT_LIST};

/// The weight that one poll handles. It is about as much work as the poll's own worklists may do.
const WEIGHT_PER_POLL: usize = 256 << 10;
/// Beyond this weight, items are handled as they arrive, and the link's credit holds back their senders.
const MOST_QUEUED_WEIGHT: usize = 256 << 20;

/// News of an endpoint's health waits its turn too, so that an endpoint's last messages are handled before its death.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly all are messages, and a box would cost each an allocation")]
pub enum Inbound {
    Message(Endpoint, Message),
    OwnerDied(OwnerId),
    HealthReport(HealthReport),
}

impl Inbound {
    /// Whether this item only asks about a record, and so means the same whatever it overtakes.
    pub fn may_skip_the_queue(&self) -> bool {
        match self {
            Self::Message(_, Message::NodeToOwner(NodeToOwner::Fetch { .. })) => true,
            Self::Message(_, Message::NodeToOwner(NodeToOwner::Subscribe(records))) => records.count() <= SHORT_LIST,
            _ => false,
        }
    }

    fn weight(&self) -> usize {
        if let Self::Message(_, message) = self { message.weight() } else { size_of::<Self>() }
    }
}

#[derive(Debug, Default)]
pub(super) struct InboundQueue {
    /// Each item is kept with its weight.
    items: VecDeque<(Inbound, usize)>,
    queued_weight: usize,
    /// The weight that has been handled since the last poll.
    handled_weight: usize,
}

impl InboundQueue {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn push(&mut self, item: Inbound) {
        let weight = item.weight();
        self.queued_weight += weight;
        self.items.push_back((item, weight));
    }

    /// The oldest item, if this poll may still handle one or the queue has no room to keep it.
    pub fn pop(&mut self) -> Option<Inbound> {
        let may_handle = self.handled_weight < WEIGHT_PER_POLL || self.queued_weight > MOST_QUEUED_WEIGHT;
        let (item, weight) = self.items.pop_front_if(|_| may_handle)?;
        self.queued_weight -= weight;
        self.handled_weight += weight;
        if self.items.is_empty() {
            self.items.shrink_to(64);
        }
        Some(item)
    }

    pub fn renew_allowance(&mut self) {
        self.handled_weight = 0;
    }

    pub fn check_invariants(&self) {
        let weight: usize = self.items.iter().map(|(_, weight)| weight).sum();
        assert_eq!(self.queued_weight, weight, "the inbound queue's weight is miscounted");
    }
}
