//! Ready tasks that have not been sent, and what we know of the room for them on each node.
//!
//! A node is sent only enough to cover the round trip, measured in expected run time: a few long tasks a slot, or
//! hundreds of brief ones. The rest stay here, where any node can still have them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::columns::{Affinity, Column};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{FunctionId, NodeId};
use crate::protocol::resources::Resources;
use crate::protocol::task::{Kind, Strategy, Template};
use crate::protocol::time::Time;

/// The work that may be on its way to, or waiting for, one slot.
pub(crate) const WINDOW: Duration = Duration::from_millis(8);
/// An idle slot is given at least this much at once, if there is that much.
pub(super) const HANDFUL: Duration = Duration::from_micros(500);

#[derive(Debug, Default)]
pub(crate) struct Shapes {
    pub all: IndexMap<Key, Shape, FxBuildHasher>,
    /// Whether any shape is stirred.
    pub stirred: bool,
    /// Queued tasks that no node will ever take, and why. They are failed under the budget.
    pub doomed: Vec<(VecDeque<u64>, Arc<Failure>)>,
}

/// Tasks that are placed alike.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Key {
    pub demand: Resources,
    pub strategy: Strategy,
}

/// The backlog of one [`Key`].
#[derive(Debug, Default)]
pub(crate) struct Shape {
    pub seats: IndexMap<NodeId, Seat, FxBuildHasher>,
    /// Serials, as are the seats' queues. One that is no longer queued is skipped when its turn comes.
    pub anywhere: VecDeque<u64>,
    /// The total length of the seats' queues.
    pub nearby: usize,
    /// The seat that is tried first. It moves only to spread, so a light job keeps to its warm workers.
    pub first_seat: usize,
    /// Those that it has queued since it last had nothing to do.
    pub functions: Vec<FunctionId>,
    /// Something has changed that may let a task be placed.
    pub stirred: bool,
    pub used_at: Time,
    /// A leaky bucket of the short tasks that were lately queued. It will be empty at this time (see `locality`).
    pub trickle_drains_at: Time,
    pub stuck_since: Option<Time>,
    pub warned: bool,
}

/// One node's room for one shape's tasks.
#[derive(Debug, Default)]
pub(crate) struct Seat {
    /// How many of these tasks the node can run at once; zero if it is not to be given any.
    pub slots: u32,
    /// Whether it could run one, were it well.
    pub feasible: bool,
    /// The node is not in the job's node set, so it is given only tasks whose inputs it has.
    pub is_outside_set: bool,
    pub placed: u32,
    pub placed_work: Duration,
    /// When one of its tasks last ended, or it was given one while it had none.
    pub moved_at: Time,
    /// Tasks whose inputs are mostly there.
    pub nearby: VecDeque<u64>,
    /// What was last sent there.
    pub latest: Option<FunctionId>,
    /// Whose readers it has been given, since the shape last had nothing to do.
    pub column: Option<Column>,
    /// Why the tasks that were last queued for it are better off there, if it has no column.
    pub affinity: Option<Affinity>,
    /// The most that its tasks have lately been delayed on their way there and back. It is `None` until one has ended.
    pub delay: Option<Duration>,
    /// Until then its tasks are not recalled, and only its own column may steal them.
    pub keeps_until: Option<Time>,
    /// Until then its tasks go only to its own column.
    pub bound_until: Option<Time>,
    /// The node has said that our tasks wait there, and has not yet said otherwise.
    pub full: bool,
    /// Some of those that wait there may be worth recalling.
    pub has_waiting: bool,
    /// The slots that a recall under way is meant to fill.
    pub recalling: u32,
    /// It could not read an input that we can reach, had no room for a result, or could not start a worker.
    pub shunned_until: Option<Time>,
}

impl Key {
    pub fn of(template: &Template) -> Self {
        // These use no slot to speak of, so filling one node before the next would put them all on one.
        let weightless = template.kind == Kind::Actor || template.demand == Resources::default();
        let spread = weightless && template.strategy == Strategy::Default;
        Self { demand: template.demand.clone(), strategy: if spread { Strategy::Spread } else { template.strategy } }
    }
}

impl Shapes {
    pub fn has_work(&self) -> bool {
        self.stirred
    }

    pub fn of(&self, template: &Template) -> Option<&Shape> {
        self.all.get(&Key::of(template))
    }

    pub fn stir(&mut self, index: usize) {
        (self.all[index].stirred, self.stirred) = (true, true);
    }

    pub fn has_other_seat(&self, template: &Template, than: NodeId) -> bool {
        let mut seats = self.all.get(&Key::of(template)).into_iter().flat_map(|shape| &shape.seats);
        seats.any(|(&node, seat)| node != than && seat.slots > 0 && seat.shunned_until.is_none())
    }

    pub fn update_seat(&mut self, template: &Template, node: NodeId, update: impl FnOnce(&mut Seat)) {
        if let Some(shape) = self.all.get_mut(&Key::of(template)) {
            shape.seats.get_mut(&node).map(update);
            (shape.stirred, self.stirred) = (true, true);
        }
    }

    pub fn update_seats(&mut self, node: NodeId, demand: &Resources, update: impl Fn(&mut Seat)) {
        for (_, shape) in self.all.iter_mut().filter(|(key, _)| key.demand == *demand) {
            shape.seats.get_mut(&node).map(&update);
            (shape.stirred, self.stirred) = (true, true);
        }
    }
}

impl Shape {
    pub fn queued(&self) -> usize {
        self.anywhere.len() + self.nearby
    }

    /// The tasks that are queued here, or have been sent and have not ended.
    pub fn ready_tasks(&self) -> usize {
        self.queued() + self.seats.values().map(|seat| seat.placed as usize).sum::<usize>()
    }

    pub fn is_busy(&self) -> bool {
        self.queued() > 0 || self.seats.values().any(|seat| seat.placed > 0)
    }

    pub fn is_feasible(&self) -> bool {
        self.seats.values().any(|seat| seat.feasible)
    }

    pub fn take_all(&mut self) -> VecDeque<u64> {
        self.nearby = 0;
        self.anywhere.drain(..).chain(self.seats.values_mut().flat_map(|seat| seat.nearby.drain(..))).collect()
    }
}

impl Seat {
    pub fn backlog(&self) -> usize {
        self.nearby.len() + self.placed as usize
    }

    pub fn set_full(&mut self, full: bool) {
        (self.full, self.has_waiting) = (full, full);
    }

    pub fn occupy(&mut self, now: Time, work: Duration) {
        if self.placed == 0 {
            self.moved_at = now;
        }
        (self.placed, self.placed_work) = (self.placed + 1, self.placed_work + work);
        self.has_waiting |= self.full;
    }

    pub fn vacate(&mut self, work: Duration) {
        (self.placed, self.placed_work) = (self.placed - 1, self.placed_work - work);
    }

    pub fn recalled(&mut self, more: bool) {
        (self.recalling, self.has_waiting) = (0, more && self.full);
    }

    pub fn idle_slots(&self) -> u32 {
        if self.full || self.is_outside_set || self.shunned_until.is_some() {
            0
        } else {
            self.slots.saturating_sub(self.placed)
        }
    }

    /// Whether a task sent now would start at once, or as good as.
    pub fn is_hungry(&self) -> bool {
        self.idle_slots() > 0 || (!self.full && self.takes(HANDFUL))
    }

    pub fn takes(&self, work_a_slot: Duration) -> bool {
        self.shunned_until.is_none() && self.placed_work < work_a_slot * self.slots
    }
}
