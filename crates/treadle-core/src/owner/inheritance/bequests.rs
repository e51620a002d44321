//! The lineage that a worker has yet to get to the driver, so that no heir has a result whose task could still be lost.
//!
//! The lineage goes to the driver in numbered messages, in order. A standby record waits until the driver has confirmed
//! all of the earlier ones. If the driver is slow to do so, the record's heir is sent them too and confirms them in the
//! driver's place. The heir then treats them as its own: it sends them to the driver, and holds back its standby records.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use crate::owner::session::Context;
use crate::protocol::ids::OwnerId;
use crate::protocol::message::{Inheritance, LineageEntry, SavedLineage, SavedRecord};
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;
use crate::{Map, Set};

/// A message has no more than about this many bytes of tasks.
const MOST_BYTES_IN_A_MESSAGE: usize = 16 << 20;

#[derive(Debug, Default)]
pub(super) struct Bequests {
    /// The messages that the driver has yet to confirm. The first has the position after `confirmed`.
    unconfirmed: VecDeque<Unconfirmed>,
    confirmed: u64,
    /// The position of the last message that has been sent to the driver.
    sent: u64,
    stand_ins: Map<OwnerId, StandIn>,
    /// For each other creator, the number of its last message that is or was among the unconfirmed ones.
    relayed: Map<OwnerId, u64>,
}

#[derive(Debug)]
struct Unconfirmed {
    lineage: Arc<SavedLineage>,
    /// It is false while values that the tasks need are being stored.
    is_complete: bool,
    queued_at: Time,
}

/// How far an heir has been sent the messages, and how far it has confirmed them.
#[derive(Debug, Default)]
struct StandIn {
    sent: u64,
    confirmed: u64,
}

impl Bequests {
    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn last_position(&self) -> u64 {
        self.confirmed + self.unconfirmed.len() as u64
    }

    pub fn confirmed_position(&self) -> u64 {
        self.confirmed
    }

    /// Queues entries of this worker's lineage. Returns the position of the first message, which waits for
    /// [`Self::complete`].
    pub fn add(&mut self, ctx: &Context, entries: Vec<LineageEntry>) -> u64 {
        let (first, mut part) = (self.last_position() + 1, Vec::new());
        let (mut functions, mut bytes) = (Set::default(), 0);
        for mut entry in entries {
            if bytes >= MOST_BYTES_IN_A_MESSAGE {
                self.add_own(ctx, mem::take(&mut part), first);
                (functions, bytes) = Default::default();
            }
            if let LineageEntry::Task(task) = &mut entry {
                task.function.take_if(|_| !functions.insert(task.template.function));
            }
            bytes += entry.weight();
            part.push(entry);
        }
        self.add_own(ctx, part, first);
        first
    }

    fn add_own(&mut self, ctx: &Context, entries: Vec<LineageEntry>, first: u64) {
        let number = self.last_position() + 1;
        let lineage = Arc::new(SavedLineage { creator: ctx.id(), number, entries, records: Vec::new() });
        self.unconfirmed.push_back(Unconfirmed { lineage, is_complete: number != first, queued_at: ctx.now() });
    }

    /// Gives a message the standby records of the objects that its tasks need.
    pub fn complete(&mut self, position: u64, records: Vec<SavedRecord>) {
        let message = &mut self.unconfirmed[(position - self.confirmed - 1) as usize];
        (Arc::make_mut(&mut message.lineage).records, message.is_complete) = (records, true);
    }

    /// Queues a message unless it has been here before, as it has if workers are each other's heirs.
    pub fn relay(&mut self, ctx: &Context, lineage: Arc<SavedLineage>) {
        let last = self.relayed.entry(lineage.creator).or_default();
        if lineage.creator != ctx.id() && lineage.number > *last {
            *last = lineage.number;
            self.unconfirmed.push_back(Unconfirmed { lineage, is_complete: true, queued_at: ctx.now() });
        }
    }

    pub fn can_send(&self) -> bool {
        self.unconfirmed.get((self.sent - self.confirmed) as usize).is_some_and(|message| message.is_complete)
    }

    pub fn send(&mut self, ctx: &mut Context) {
        while self.can_send() {
            self.sent += 1;
            self.send_one(ctx, ctx.driver_id(), self.sent);
        }
    }

    fn send_one(&self, ctx: &mut Context, to: OwnerId, position: u64) {
        let lineage = self.unconfirmed[(position - self.confirmed - 1) as usize].lineage.clone();
        ctx.send_inheritance(to, Inheritance::Lineage { position, lineage });
    }

    pub fn on_confirmed(&mut self, by: OwnerId, position: u64) {
        if by.is_driver() {
            self.unconfirmed.drain(..(position - self.confirmed) as usize);
            self.confirmed = position;
            self.stand_ins.retain(|_, stand_in| stand_in.sent > position);
            if self.unconfirmed.is_empty() {
                self.relayed.clear();
            }
        } else if let Some(stand_in) = self.stand_ins.get_mut(&by) {
            stand_in.confirmed = position;
        }
    }

    /// Whether the messages up to this position no longer depend on this process, for as long as `heir` lives.
    pub fn is_safe_with(&self, heir: OwnerId, position: u64) -> bool {
        position <= self.stand_ins.get(&heir).map_or(0, |it| it.confirmed).max(self.confirmed)
    }

    pub fn has_sent(&self, position: u64) -> bool {
        position <= self.sent
    }

    /// Sends an heir the messages up to this position, if the driver has taken a tick or more to confirm one.
    pub fn ask_to_stand_in(&mut self, ctx: &mut Context, heir: OwnerId, position: u64) {
        if heir.is_driver() || self.unconfirmed.front().is_none_or(|first| ctx.now() - first.queued_at < TICK) {
            return;
        }
        let (stand_in, last) = (self.stand_ins.entry(heir).or_default(), position.min(self.sent));
        let first = stand_in.sent.max(self.confirmed) + 1;
        stand_in.sent = stand_in.sent.max(last);
        (first..=last).for_each(|position| self.send_one(ctx, heir, position));
    }
}
