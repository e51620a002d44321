//! Room in the backlog is handed out in advance, together with ids, so that a thread can submit a burst of tasks and have
//! their refs without waiting for the owner each time.

use std::ops::Range;

use crate::owner::session::Context;
use crate::owner::types::{Submission, Target};
use crate::protocol::ids::{FunctionId, OwnerId, RecordId};

/// One permit admits this many tasks and bytes, which bounds how much the owner may have to take in at once.
const PERMIT_TASKS: u64 = 1024;
const PERMIT_BYTES: usize = 1 << 20;
/// Shorter code adds little to what one permit admits, and a program may alternate between such functions.
const COUNT_CODE_FROM_BYTES: usize = 16 << 10;

/// Permission to submit some tasks. A process has only one permit, so that ids ascend in the order of submission.
#[derive(Debug)]
pub struct Permit {
    owner: OwnerId,
    serials: Range<u64>,
    bytes: usize,
    /// The function of the latest task, whose code has been counted.
    function: Option<FunctionId>,
}

impl Permit {
    /// A new permit admits nothing until it is renewed.
    pub fn new(owner: OwnerId) -> Self {
        Self { owner, serials: 0..0, bytes: 0, function: None }
    }

    /// Returns the task's id, unless the permit is used up. The owner must be given the task before it is told of that id,
    /// or of the release of anything that the task needs.
    pub fn admit(&mut self, submission: &Submission) -> Option<RecordId> {
        if self.bytes == 0 {
            return None;
        }
        let serial = self.serials.next()?;
        let Submission { arguments, inputs, nested, put_bytes, .. } = submission;
        let bytes = arguments.len() + size_of_val(&inputs[..]) + size_of_val(&nested[..]) + *put_bytes as usize;
        self.bytes = self.bytes.saturating_sub(bytes);
        if let Target::Function(function) = &submission.target
            && self.function.replace(function.id) != Some(function.id)
            && function.code.len() >= COUNT_CODE_FROM_BYTES
        {
            self.bytes = self.bytes.saturating_sub(function.code.len());
        }
        Some(RecordId { owner: self.owner, serial, item: 0 })
    }

    pub(crate) fn refill(&mut self, ctx: &mut Context) {
        if self.serials.is_empty() {
            self.serials = ctx.reserve_serials(PERMIT_TASKS);
        }
        self.bytes = PERMIT_BYTES;
    }
}
