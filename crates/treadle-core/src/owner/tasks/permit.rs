//! Backpressure. Room in the backlog is handed out ahead, with ids to go with it, so that a thread can submit a burst
//! of tasks and have their refs without waiting for the owner each time.

use std::mem;
use std::ops::Range;

use crate::owner::waiting::operations::Question;
use crate::owner::{Backpressure, Owner, Submission};
use crate::protocol::ids::{OwnerId, RecordId};

/// Room for well over a million small tasks.
const BACKLOG_BYTES: usize = 768 << 20;
/// What one permit is good for, and so how much the owner may have to take in at once.
const PERMIT_TASKS: u64 = 1024;
const PERMIT_BYTES: usize = 1 << 20;

/// Leave to submit some tasks. A process has one, so that ids ascend in the order of submission.
#[derive(Debug)]
pub struct Permit {
    owner: OwnerId,
    serials: Range<u64>,
    bytes: usize,
}

impl Permit {
    /// Good for nothing until it is renewed.
    pub fn new(owner: OwnerId) -> Self {
        Self { owner, serials: 0..0, bytes: 0 }
    }

    /// The task's id, unless the permit is used up. The owner must be given the task before it is told of that id, or
    /// of the release of anything that the task needs.
    pub fn admit(&mut self, submission: &Submission) -> Option<RecordId> {
        if self.bytes == 0 {
            return None;
        }
        let serial = self.serials.next()?;
        let Submission { arguments, inputs, nested, put_bytes, .. } = submission;
        let bytes = arguments.len() + size_of_val(&inputs[..]) + size_of_val(&nested[..]) + *put_bytes as usize;
        self.bytes = self.bytes.saturating_sub(bytes);
        Some(RecordId { owner: self.owner, serial, item: 0 })
    }
}

impl Owner {
    /// Makes the permit good for at least one more task, if there is room.
    pub fn renew(&mut self, permit: &mut Permit) -> Result<(), Backpressure> {
        if !self.has_room() {
            let operation = self.operations.issue(Question::Room);
            self.operations.blocked.push(operation);
            return Err(Backpressure(operation));
        }
        if permit.serials.is_empty() {
            permit.serials = self.last_serial + 1..self.last_serial + 1 + PERMIT_TASKS;
            self.last_serial += PERMIT_TASKS;
        }
        permit.bytes = PERMIT_BYTES;
        Ok(())
    }

    fn has_room(&self) -> bool {
        let all_stores = || self.view.members().iter().map(|member| member.store_bytes).sum();
        let puts_fit = self.tasks.put_bytes < BACKLOG_BYTES as u64 || self.tasks.put_bytes < all_stores();
        (self.tasks.backlog_bytes + self.input_lists.bytes < BACKLOG_BYTES && puts_fit) || self.tasks.active == 0
    }

    pub(super) fn wake_submitters_if_room(&mut self) {
        if !self.operations.blocked.is_empty() && self.has_room() {
            mem::take(&mut self.operations.blocked).into_iter().for_each(|operation| self.wake(operation));
        }
    }
}
