//! Room in the backlog is handed out in advance, together with ids, so that a thread can submit a burst of tasks and have
//! their refs without waiting for the owner each time.

use std::mem;
use std::ops::Range;

use crate::owner::session::Context;
use crate::owner::types::{Submission, Target};
use crate::protocol::ids::{FunctionId, OwnerId, RecordId};

/// One permit admits this many bytes, and this many tasks or twice as many if it has been extended. That bounds how much the
/// owner may have to take in at once.
const PERMIT_TASKS: u64 = 1024;
const PERMIT_BYTES: usize = 1 << 20;
/// Shorter code adds little to what one permit admits, and a program may alternate between such functions.
const COUNT_CODE_FROM_BYTES: usize = 16 << 10;

/// Permission to submit some tasks. A process has only one permit, so that ids ascend in the order of submission.
#[derive(Debug)]
pub struct Permit {
    owner: OwnerId,
    serials: Range<u64>,
    /// The serials that follow, if the permit has been extended.
    next_serials: Range<u64>,
    bytes: usize,
    /// The function of the latest task, whose code has been counted.
    function: Option<FunctionId>,
}

impl Permit {
    /// A new permit admits nothing until it is renewed.
    pub fn new(owner: OwnerId) -> Self {
        Self { owner, serials: 0..0, next_serials: 0..0, bytes: 0, function: None }
    }

    /// Returns the task's id, unless the permit is used up. The owner must be given the task before it is told of that id,
    /// or of the release of anything that the task needs.
    pub fn admit(&mut self, submission: &Submission) -> Option<RecordId> {
        if self.bytes == 0 {
            return None;
        }
        let serial = self.serials.next()?;
        if self.serials.is_empty() {
            self.serials = mem::take(&mut self.next_serials);
        }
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

    /// Adds ids until over one permit's worth are left. It adds no bytes, so the permit must still be renewed for those.
    pub(crate) fn extend(&mut self, ctx: &mut Context) {
        for serials in [&mut self.serials, &mut self.next_serials].into_iter().filter(|it| Range::is_empty(it)) {
            *serials = ctx.reserve_serials(PERMIT_TASKS);
        }
    }

    pub(crate) fn refill(&mut self, ctx: &mut Context) {
        if self.serials.is_empty() {
            self.serials = ctx.reserve_serials(PERMIT_TASKS);
        }
        self.bytes = PERMIT_BYTES;
    }
}
