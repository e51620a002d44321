//! Batches the results of brief tasks for an owner on another node, whose machine pays for every packet.
//!
//! The results wait for each other while more of the job's tasks are queued here than have ended. So a node that is
//! kept supplied reports half of what it holds at a time, and is sent as much again in one packet. The last results
//! never wait.

use crate::Map;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::message::{AttemptReport, AttemptResult, Batch, OutputBody, TaskOutput};
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::HOLD_RESULTS_FOR;

#[derive(Debug, Default)]
pub(super) struct ResultBatcher(Map<OwnerId, HeldResults>);

#[derive(Debug)]
struct HeldResults {
    job: JobId,
    due: Time,
    reports: Vec<AttemptReport>,
}

impl ResultBatcher {
    /// Returns whether this result may wait in a batch. Other messages may overtake a result that is held. That is safe
    /// only for a function's small result that involves no refs. The end of a stream must stay behind its items, and a
    /// constructor's result must stay ahead of the news that its actor has ended.
    pub fn accepts(batch: &Batch, report: &AttemptReport) -> bool {
        let AttemptResult::Succeeded(TaskOutput { body: OutputBody::Inline(segment), nested: None, .. }) =
            &report.result
        else {
            return false;
        };
        batch.is_brief()
            && batch.template.kind == Kind::Function
            && !batch.template.returns.yields_items()
            && segment.data.len() <= batch.inline_bytes as usize
            && report.borrower.is_none()
    }

    pub fn add(&mut self, now: Time, job: JobId, report: AttemptReport) {
        let new = || HeldResults { job, due: now + HOLD_RESULTS_FOR, reports: Vec::new() };
        self.0.entry(report.attempt_id.record.owner).or_insert_with(new).reports.push(report);
    }

    pub fn due_at(&self) -> Option<Time> {
        self.0.values().map(|held| held.due).min()
    }

    pub fn take_due(&mut self, now: Time, queued_tasks: impl Fn(JobId) -> usize) -> Vec<Vec<AttemptReport>> {
        let due = self.0.extract_if(|_, held| held.due <= now || held.reports.len() >= queued_tasks(held.job));
        due.map(|(_, held)| held.reports).collect()
    }
}
