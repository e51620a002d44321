//! What a node can say of a job's tasks: where one stands now, and when the latest ran.
//!
//! The past is kept here rather than by owners, since a node sees every owner's tasks, and a driver is busy enough.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::node::Node;
use crate::node::scheduling::tasks::Stage;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::message::{
    AttemptReport, AttemptResult, ExplainTarget, Explanation, HistoryPage, LIST_LIMIT, PastRun, PendingReason,
};
use crate::protocol::resources::UNIT;
use crate::protocol::time::Time;

/// For each job, at 40 bytes a run.
const RUNS_A_CPU: u64 = 4096;
const MOST_RUNS: u64 = 1 << 16;

#[derive(Debug, Default)]
pub(crate) struct History {
    /// Oldest first.
    runs: VecDeque<Run>,
    forgotten: u64,
}

#[derive(Debug)]
struct Run {
    name: Arc<str>,
    /// By the clock that counts pauses.
    ended_at: Time,
    micros: u64,
    worker: u32,
    failed: bool,
}

impl History {
    fn add(&mut self, most: usize, run: Run) {
        if self.runs.len() >= most {
            self.runs.pop_front();
            self.forgotten += 1;
        }
        self.runs.push_back(run);
    }

    /// Neighbours mostly have the same name, and share it.
    fn name(&self, name: &str) -> Arc<str> {
        self.runs.back().filter(|last| *last.name == *name).map_or_else(|| name.into(), |last| last.name.clone())
    }

    fn page(&self, now: Time, before: u64) -> HistoryPage {
        let end = before.saturating_sub(self.forgotten).min(self.runs.len() as u64) as usize;
        let start = end.saturating_sub(LIST_LIMIT);
        let describe = |run: &Run| PastRun {
            name: run.name.clone(),
            worker: run.worker,
            ended_ago: now - run.ended_at,
            took: Duration::from_micros(run.micros),
            failed: run.failed,
        };
        let earlier = before.min(self.forgotten + start as u64);
        HistoryPage { runs: self.runs.range(start..end).rev().map(describe).collect(), earlier }
    }
}

impl Node {
    /// Takes the time out of `report`, since it means nothing on another machine.
    pub(crate) fn remember_run(&mut self, job: JobId, worker: OwnerId, name: &str, report: &mut AttemptReport) {
        let (Some(ended_at), Some(took), Some(job)) = (report.at.take(), report.took, self.jobs.get_mut(&job)) else {
            return;
        };
        let most = (self.me.resources.cpu.div_ceil(UNIT).max(1) * RUNS_A_CPU).min(MOST_RUNS);
        let (name, failed) = (
            job.history.name(name),
            matches!(report.result, AttemptResult::Failed { .. } | AttemptResult::Interrupted { .. }),
        );
        let run = Run { name, ended_at, micros: took.as_micros() as u64, worker: worker.number, failed };
        job.history.add(most as usize, run);
    }

    pub(crate) fn history(&self, job: JobId, before: u64) -> HistoryPage {
        self.jobs.get(&job).map(|job| job.history.page(self.clock.real(), before)).unwrap_or_default()
    }

    pub(crate) fn explain(&self, attempt_id: AttemptId) -> Explanation {
        let Some(task) = self.tasks.get(&attempt_id) else { return Explanation::of(PendingReason::InTransit) };
        let cause = match task.stage {
            Stage::Sent(worker) => {
                return Explanation::of(PendingReason::SentOnward).see(Some(ExplainTarget::Worker(worker, attempt_id)));
            }
            Stage::Queued if task.batch.call.is_none() => {
                PendingReason::WaitingForResources(task.batch.template.demand.clone())
            }
            _ if !task.has_inputs() => PendingReason::Fetching,
            Stage::Queued => PendingReason::WaitingForEarlierCall,
            Stage::Assigned(_) => PendingReason::WorkerStarting,
        };
        Explanation::of(cause).lasting(Some(self.now - task.arrived_at))
    }
}
