//! Whether a read is making progress, which gives it a deadline even while every node and link looks healthy.
//!
//! A process asks its node about a read that has been quiet for a while. The reply takes the same lane as the read's pieces. So
//! it either shows that the node is still at work and that the lane moves, or comes behind all that the node will ever send.
//! While the question or the reply waits behind other data, the movement of that data counts as progress.

use crate::protocol::time::Time;
use crate::protocol::timing::{CHECK_READ_AFTER, IDLE_READ_DEADLINE};

#[derive(Clone, Copy, Debug)]
pub(super) struct ReadProgress {
    progressed_at: Time,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    UnderWay,
    /// The node has been asked about the read, and has not replied.
    InDoubt,
    /// The node will send no more pieces. Only a miss, which takes the main lane, may still come.
    Dropped,
}

impl ReadProgress {
    pub fn new(now: Time) -> Self {
        Self { progressed_at: now, state: State::UnderWay }
    }

    /// Returns whether it is time to ask the node about the read. If so, the question is counted as asked.
    pub fn take_turn_to_ask(&mut self, now: Time) -> bool {
        let is_due = self.state == State::UnderWay && now - self.progressed_at >= CHECK_READ_AFTER;
        if is_due {
            self.state = State::InDoubt;
        }
        is_due
    }

    pub fn is_in_doubt(&self) -> bool {
        self.state == State::InDoubt
    }

    pub fn on_reply(&mut self, now: Time, is_under_way: bool) {
        if is_under_way { *self = Self::new(now) } else { self.state = State::Dropped }
    }

    /// Data that the question or the reply may be waiting behind was moving at this time.
    pub fn on_queue_moved(&mut self, at: Time) {
        if self.is_in_doubt() {
            self.progressed_at = self.progressed_at.max(at);
        }
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        now - self.progressed_at >= IDLE_READ_DEADLINE
    }
}
