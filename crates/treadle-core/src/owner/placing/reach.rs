//! How many nodes a shape's tasks are spread over, when they have no reason to be anywhere in particular.
//!
//! An owner can feed only so many slots with brief tasks. Using more ends nothing sooner: it cuts the same tasks into
//! more and smaller packets, each of which the owner's machine pays for, and all of which a reader's question must
//! queue behind. So such tasks keep to the first few seats, and reach further only past those that have stopped moving.

use std::time::Duration;

use super::backlog::{Seat, Shape};
use crate::owner::Owner;
use crate::protocol::ids::FunctionId;
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;

/// Less than any owner spends on a task, so that one is never short of slots.
const OWNERS_TIME_A_TASK: Duration = Duration::from_micros(2);
const LEAST_SLOTS: u32 = 32;
/// With this many tasks to do, it is worth a moment to learn how long they take before calling on every node.
const SAMPLE_FROM_TASKS: usize = 1 << 16;
/// A shape that has had more functions than this is not held back.
const MOST_FUNCTIONS: usize = 8;
/// A seat that has stopped is made up for this many times over, so that a wrong guess is outgrown in a few ticks.
const STAND_INS: u32 = 3;

impl Shape {
    pub fn note_function(&mut self, function: FunctionId) {
        if self.functions.len() <= MOST_FUNCTIONS && !self.functions.contains(&function) {
            self.functions.push(function);
        }
    }

    /// The seats' indices, in the order in which they are tried.
    pub fn in_order(&self) -> impl Iterator<Item = usize> + use<> {
        (self.first_seat..self.seats.len()).chain(0..self.first_seat)
    }
}

impl Seat {
    fn has_stopped(&self, now: Time) -> bool {
        self.shunned_until.is_some() || (self.placed > 0 && now - self.moved_at >= TICK)
    }
}

impl Owner {
    /// How many of the shape's seats, in order, may be given tasks that could run anywhere.
    pub(super) fn reach(&self, shape: &Shape) -> usize {
        let Some(mut wanted) = self.slots_worth_using(shape) else { return shape.seats.len() };
        let is_wanted = |&seat: &usize| {
            let (seat, before) = (&shape.seats[seat], wanted);
            wanted = match seat.has_stopped(self.now) {
                _ if seat.is_outside_set => wanted,
                true => wanted.saturating_add(seat.slots * (STAND_INS - 1)),
                false => wanted.saturating_sub(seat.slots),
            };
            before > 0
        };
        shape.in_order().take_while(is_wanted).count()
    }

    /// `None` if there is no telling.
    pub(super) fn slots_worth_using(&self, shape: &Shape) -> Option<u32> {
        if shape.functions.len() > MOST_FUNCTIONS {
            return None;
        }
        let untried = (self.tasks.active >= SAMPLE_FROM_TASKS).then_some(Duration::ZERO);
        let longest = shape.functions.iter().try_fold(Duration::ZERO, |longest, &function| {
            Some(longest.max(self.estimates.usual(function).or(untried)?))
        })?;
        Some(LEAST_SLOTS.max(longest.div_duration_f32(OWNERS_TIME_A_TASK) as u32))
    }
}
