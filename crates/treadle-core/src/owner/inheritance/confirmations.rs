//! The driver's confirmations of lineage that wait for its own copies of the tasks' large arguments.
//!
//! A worker gives no heir a result until the driver has confirmed that result's task. A small argument comes with the task, so this
//! makes a large one as safe. If workers leave arguments faster than the driver can fetch them, nothing waits until it has caught up.

use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::{Inheritance, LineageEntry};
use crate::protocol::time::Time;
use crate::protocol::timing::ARGUMENT_COPY_LIMIT;

#[derive(Debug, Default)]
pub(super) struct Confirmations {
    /// Oldest first, which is the order in which each worker must get them.
    held: Vec<Held>,
    is_behind: bool,
}

#[derive(Debug)]
struct Held {
    to: OwnerId,
    position: u64,
    arguments: Vec<RecordId>,
    since: Time,
}

impl Confirmations {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn add(&mut self, ctx: &mut Context, to: OwnerId, position: u64, entries: &[LineageEntry]) {
        let argument = |entry: &LineageEntry| if let LineageEntry::Argument(id) = *entry { Some(id) } else { None };
        let arguments = Vec::from_iter(entries.iter().filter_map(argument));
        if arguments.is_empty() && self.held.iter().all(|held| held.to != to) {
            ctx.send_inheritance(to, Inheritance::LineageKept(position));
        } else {
            self.held.push(Held { to, position, arguments, since: ctx.now() });
        }
    }

    /// Whether the copies should be fetched as fast as they come, and not only a few at each tick.
    pub fn awaits_copies(&self) -> bool {
        !self.held.is_empty() && !self.is_behind
    }

    pub fn on_all_copies_made(&mut self) {
        self.is_behind = false;
    }

    pub fn send_those_due(&mut self, ctx: &mut Context, is_being_copied: impl Fn(RecordId) -> bool) {
        self.is_behind |= self.held.first().is_some_and(|held| ctx.now() - held.since >= ARGUMENT_COPY_LIMIT);
        let mut waiting = Set::default();
        self.held.retain(|Held { to, position, arguments, .. }| {
            let waits = !self.is_behind && (waiting.contains(to) || arguments.iter().any(|&id| is_being_copied(id)));
            if waits {
                waiting.insert(*to);
            } else {
                ctx.send_inheritance(*to, Inheritance::LineageKept(*position));
            }
            waits
        });
    }
}
