//! Where submitted tasks wait for the owner. The thread that submits and the link's thread would otherwise hand the
//! owner's lock back and forth, at the price of a wake-up each time.
//!
//! Whoever takes that lock empties this queue first, so nobody can tell that a task was ever in it.

use std::mem;
use std::sync::Mutex;
use std::time::Duration;

use pyo3::prelude::*;
use treadle_core::owner::{Backpressure, Owner, Permit, Submission};
use treadle_core::protocol::ids::{OwnerId, RecordId};

use super::Session;
use super::waiting::{Look, Slot};
use crate::hooks::Problem;
use crate::{clock, lock};

/// How long a submission waits for room in the backlog.
const BACKPRESSURE_LIMIT: Duration = Duration::from_secs(10);
const BACKLOG_FULL: &str = "This task was not submitted, because too many earlier ones are still waiting to run. Wait \
    for some of them to finish, for example with wait() or as_completed(), and submit it again.";

#[derive(Debug)]
pub struct Intake(Mutex<Queue>);

#[derive(Debug)]
struct Queue {
    permit: Permit,
    /// No more than one permit admits.
    tasks: Vec<(RecordId, Submission)>,
}

impl Intake {
    pub fn new(owner: OwnerId) -> Self {
        Self(Mutex::new(Queue { permit: Permit::new(owner), tasks: Vec::new() }))
    }

    pub fn empty_into(&self, owner: &mut Owner) {
        let tasks = mem::take(&mut lock(&self.0).tasks);
        tasks.into_iter().for_each(|(task, submission)| owner.submit(task, submission));
    }
}

impl Session {
    /// Waits for room if the backlog is full. The caller gets one count on each object that the task returns.
    pub fn submit(&self, py: Python<'_>, submission: Submission) -> PyResult<RecordId> {
        loop {
            self.check_open()?;
            let mut queue = lock(&self.intake.0);
            if let Some(task) = queue.permit.admit(&submission) {
                queue.tasks.push((task, submission));
                drop(queue);
                self.flush_soon();
                return Ok(task);
            }
            drop(queue);
            self.renew_permit(py)?;
        }
    }

    fn renew_permit(&self, py: Python<'_>) -> PyResult<()> {
        let renewed = self.block_on(py, clock::now() + BACKPRESSURE_LIMIT, |state, visit| {
            let renewal = state.owner.renew(&mut lock(&self.intake.0).permit);
            renewal.map_or_else(
                |Backpressure(operation)| visit.hold(&mut state.owner, operation, Slot::GiveUp),
                Look::Found,
            )
        })?;
        renewed.ok_or_else(|| Problem::Backpressure.error(BACKLOG_FULL))
    }
}
