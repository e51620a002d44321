//! Brief tasks' results on their way to an owner on another node, whose machine pays for every packet.
//!
//! They wait for each other while more tasks are queued here than have ended. So a node that is kept supplied reports
//! half of what it holds at a time, and is sent as much again in one packet. The last results never wait.

use std::time::Duration;

use crate::Map;
use crate::node::Node;
use crate::node::copying::commit::Storage;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::message::{AttemptReport, AttemptResult, Batch, OutputBody, TaskOutput};
use crate::protocol::time::Time;

const LONGEST_WAIT: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(crate) struct Convoys(Map<OwnerId, Convoy>);

#[derive(Debug)]
struct Convoy {
    job: JobId,
    leaves_by: Time,
    results: Vec<AttemptReport>,
}

impl Node {
    /// Only a small result that has nothing to do with refs may be passed by other news.
    pub(super) fn report_in_convoy(&mut self, job: JobId, batch: &Batch, report: AttemptReport, storage: Storage) {
        let owner = report.attempt_id.record.owner;
        let is_plain = matches!(&report.result, AttemptResult::Succeeded(TaskOutput { body: OutputBody::Inline(segment), nested: None, .. })
            if segment.data.len() <= storage.inline_bytes as usize && report.borrower.is_none());
        if !(is_plain && batch.is_brief() && batch.call.is_none()) || self.links.is_attached(owner) {
            return self.report_result(report, storage);
        }
        let new = || Convoy { job, leaves_by: self.now + LONGEST_WAIT, results: Vec::new() };
        self.convoys.0.entry(owner).or_insert_with(new).results.push(report);
    }

    /// Returns when to look again.
    pub(crate) fn send_convoys(&mut self) -> Option<Time> {
        let queued = |job| self.jobs.get(&job).map_or(0, |job| job.queues.iter().map(|(_, queue)| queue.len()).sum());
        let is_due = |_: &OwnerId, it: &mut Convoy| it.leaves_by <= self.now || it.results.len() >= queued(it.job);
        for (_, convoy) in self.convoys.0.extract_if(is_due).collect::<Vec<_>>() {
            convoy.results.into_iter().for_each(|report| self.report_ended(report));
        }
        self.convoys.0.values().map(|convoy| convoy.leaves_by).min()
    }
}
