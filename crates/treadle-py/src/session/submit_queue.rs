//! The queue in which submitted tasks wait until the owner takes them.
//!
//! Without it, the submitting thread and the background thread would hand the owner's lock back and forth, and each
//! handover costs a wake-up. A thread that locks the owner for a call or a poll empties this queue first, so no caller
//! can tell that a task was ever queued. The owner bounds the queue with the permit that it issues.

use std::mem;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use treadle_core::owner::{Backpressure, Owner, Permit, Submission};
use treadle_core::protocol::ids::{OwnerId, RecordId};

use crate::sync::lock;

#[derive(Debug)]
pub struct SubmitQueue {
    queue: Mutex<Queue>,
    /// This changes only under the lock, and spares the lock to the many calls that find the queue empty.
    has_tasks: AtomicBool,
}

#[derive(Debug)]
struct Queue {
    permit: Permit,
    /// The tasks that `permit` has admitted, oldest first.
    tasks: Vec<(RecordId, Submission)>,
}

impl SubmitQueue {
    pub fn new(owner: OwnerId) -> Self {
        Self { queue: Mutex::new(Queue { permit: Permit::new(owner), tasks: Vec::new() }), has_tasks: false.into() }
    }

    /// Takes the task out of `submission`, queues it and returns its id. If the permit is used up, this leaves the task
    /// where it is and returns `None`.
    #[inline]
    pub fn try_push(&self, submission: &mut Option<Submission>) -> Option<RecordId> {
        let mut queue = lock(&self.queue);
        let task = queue.permit.admit(submission.as_ref()?)?;
        queue.tasks.push((task, submission.take()?));
        self.has_tasks.store(true, Ordering::Release);
        Some(task)
    }

    /// Asks the owner for a new permit, which it refuses while its backlog is full.
    pub fn renew_permit(&self, owner: &mut Owner) -> Result<(), Backpressure> {
        owner.renew(&mut lock(&self.queue).permit)
    }

    /// The next task then gets a higher serial than any record so far.
    pub fn discard_permit(&self, owner: &Owner) {
        lock(&self.queue).permit = Permit::new(owner.id());
    }

    #[inline]
    pub fn empty_into(&self, owner: &mut Owner) {
        if self.has_tasks.load(Ordering::Acquire) {
            self.hand_over(owner);
        }
    }

    fn hand_over(&self, owner: &mut Owner) {
        let tasks = {
            let Queue { permit, tasks } = &mut *lock(&self.queue);
            self.has_tasks.store(false, Ordering::Relaxed);
            // A thread that is in a burst then goes on beside the owner's work, and need not take turns with it.
            if tasks.len() > 1 {
                owner.extend(permit);
            }
            // The next burst is likely to be as long as this one.
            mem::replace(tasks, Vec::with_capacity(tasks.len()))
        };
        tasks.into_iter().for_each(|(task, submission)| owner.submit(task, submission));
    }
}
