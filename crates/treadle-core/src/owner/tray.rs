//! Mail that has arrived faster than it can be dealt with. It is read off the link all the same and waits here, in
//! order, so that a reader's question can be seen and answered first: a million subscriptions or results are seconds
//! of work, and a small get must not wait behind them. An owner that keeps up never uses the tray.

use std::collections::VecDeque;

use crate::protocol::frame::HealthReport;
use crate::protocol::ids::{Endpoint, OwnerId};
use crate::protocol::message::{Message, NodeToOwner, SHORT_LIST};

/// How much mail is dealt with for each poll, by weight: about as much work as the poll itself may do.
const ALLOWANCE: usize = 256 << 10;
/// Beyond this, mail is dealt with as it comes, and the link's credit holds back its senders.
const CAPACITY: usize = 256 << 20;

/// News of a party waits its turn too, so that its last messages are heard before its death.
#[derive(Debug)]
pub(super) enum Mail {
    Message(Endpoint, Message),
    OwnerDied(OwnerId),
    HealthReport(HealthReport),
}

impl Mail {
    /// These only ask about a record, so they mean the same whatever they overtake.
    pub fn is_question(&self) -> bool {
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
pub(super) struct Tray {
    waiting: VecDeque<(Mail, usize)>,
    weight: usize,
    spent: usize,
}

impl Tray {
    pub fn has_work(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn put(&mut self, mail: Mail) {
        let weight = mail.weight();
        self.weight += weight;
        self.waiting.push_back((mail, weight));
    }

    /// The oldest, if there is allowance left for it or no room to keep it.
    pub fn take(&mut self) -> Option<Mail> {
        let (mail, weight) = self.waiting.pop_front_if(|_| self.spent < ALLOWANCE || self.weight > CAPACITY)?;
        self.weight -= weight;
        self.spent += weight;
        if self.waiting.is_empty() {
            self.waiting.shrink_to(64);
        }
        Some(mail)
    }

    pub fn renew_allowance(&mut self) {
        self.spent = 0;
    }
}
