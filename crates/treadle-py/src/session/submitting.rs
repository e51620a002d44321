//! Submits a task through the submit queue, and applies backpressure when the owner's backlog is full.

use pyo3::prelude::*;
use treadle_core::owner::{Backpressure, Submission};
use treadle_core::protocol::ids::RecordId;

use super::Session;
use super::state::State;
use super::waiting::{Poll, SlotPolicy};
use crate::clock;
use crate::hooks::Problem;
use crate::timing::BACKPRESSURE_LIMIT;

const BACKLOG_FULL: &str = "This task was not submitted, because too many earlier ones are still waiting to run. Wait \
    for some of them to finish, for example with wait() or as_completed(), and submit it again.";

impl Session {
    /// Queues a task, and first waits for room if the backlog is full. The caller gets one reference count on each
    /// object that the task returns. No Python code runs between a successful `check` and the queueing of the task.
    pub fn submit(
        &self,
        py: Python<'_>,
        submission: Submission,
        check: impl Fn() -> PyResult<()>,
    ) -> PyResult<RecordId> {
        let mut submission = Some(submission);
        loop {
            self.check_open()?;
            check()?;
            if let Some(task) = self.submit_queue.try_push(&mut submission) {
                self.note_new_record();
                self.flush_soon();
                return Ok(task);
            }
            self.wait_for_permit(py)?;
        }
    }

    /// The owner knows a last call by its serial, so none may take a serial that was reserved before now.
    pub fn begin_last_calls(&self) -> PyResult<()> {
        Ok(self.with(|owner| {
            self.submit_queue.discard_permit(owner);
            owner.begin_last_calls();
        })?)
    }

    fn wait_for_permit(&self, py: Python<'_>) -> PyResult<()> {
        let renewed = self.block_on(py, clock::now() + BACKPRESSURE_LIMIT, |State { owner, .. }, guard| {
            let Err(Backpressure(operation)) = self.submit_queue.renew_permit(owner) else {
                return Poll::Ready(());
            };
            guard.wait_for(owner, operation, SlotPolicy::Release)
        })?;
        renewed.ok_or_else(|| Problem::Backpressure.error(BACKLOG_FULL))
    }
}
