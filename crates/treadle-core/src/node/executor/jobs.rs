//! The jobs that have placed tasks on this node and have not ended, and what people are shown about each of them.

use std::sync::Arc;
use std::time::Duration;

use super::history::History;
use super::tasks::Task;
use crate::Map;
use crate::node::context::Context;
use crate::node::incident::Incident;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::job::TaskCounts;
use crate::protocol::message::AttemptResult;
use crate::protocol::task::Job;
use crate::protocol::time::Time;

/// A job's history has room for this many runs for each CPU of the node, at 40 bytes a run.
const RUNS_PER_CPU: usize = 4096;
const MOST_RUNS: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct JobTable(Map<JobId, JobRecord>);

#[derive(Debug)]
struct JobRecord {
    /// What a new worker needs in order to run the job's tasks.
    definition: Arc<Job>,
    history: History,
    /// The latest task counts of each of the job's living processes on this node.
    counts_of_living: Map<OwnerId, TaskCounts>,
    /// The sum of the last task counts of the job's dead processes.
    counts_of_dead: TaskCounts,
}

impl JobTable {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, job: JobId) -> bool {
        self.0.contains_key(&job)
    }

    pub fn ids(&self) -> impl Iterator<Item = JobId> {
        self.0.keys().copied()
    }

    /// Adds a job, or replaces the definition of a job that is known already.
    pub fn define(&mut self, definition: Arc<Job>) {
        let new = || {
            let (history, counts_of_living, counts_of_dead) = Default::default();
            JobRecord { definition: definition.clone(), history, counts_of_living, counts_of_dead }
        };
        self.0.entry(definition.id).or_insert_with(new).definition = definition.clone();
    }

    pub fn definition(&self, job: JobId) -> Option<&Arc<Job>> {
        self.0.get(&job).map(|record| &record.definition)
    }

    /// Returns whether the job was known.
    pub fn remove(&mut self, job: JobId) -> bool {
        self.0.remove(&job).is_some()
    }

    pub fn set_task_counts(&mut self, job: JobId, owner: OwnerId, counts: TaskCounts) {
        self.0.entry(job).and_modify(|record| _ = record.counts_of_living.insert(owner, counts));
    }

    /// Call this when a process has died. The tasks that it had pending will never end, so they stop counting as
    /// submitted.
    pub fn close_task_counts(&mut self, job: JobId, owner: OwnerId) {
        if let Some(record) = self.0.get_mut(&job)
            && let Some(last) = record.counts_of_living.remove(&owner)
        {
            record.counts_of_dead += TaskCounts { submitted: last.ended(), ..last };
        }
    }

    /// Adds up the counts of the job's dead processes, and of those living processes that `is_counted` selects.
    pub fn task_counts(&self, job: JobId, is_counted: impl Fn(OwnerId) -> bool) -> TaskCounts {
        let Some(record) = self.0.get(&job) else { return TaskCounts::default() };
        let mut total = record.counts_of_dead;
        record
            .counts_of_living
            .iter()
            .filter(|(owner, _)| is_counted(**owner))
            .for_each(|(_, counts)| total += *counts);
        total
    }

    pub fn history(&self, job: JobId) -> Option<&History> {
        self.0.get(&job).map(|record| &record.history)
    }

    /// `ended_at` is by the clock that includes pauses.
    pub fn record_run(
        &mut self,
        ctx: &Context,
        task: &Task,
        worker: OwnerId,
        result: &AttemptResult,
        ended_at: Time,
        took: Duration,
    ) {
        let Some(record) = self.0.get_mut(&task.job) else { return };
        let has_failed = matches!(result, AttemptResult::Failed { .. } | AttemptResult::Interrupted { .. });
        let capacity = (ctx.cpus().max(1) * RUNS_PER_CPU).min(MOST_RUNS);
        record.history.add(capacity, &task.batch.template.name, worker, has_failed, ended_at, took);
    }

    /// Counts and logs an attempt if it has failed. An attempt that was killed because its job had ended did not fail.
    pub fn count_if_failed(&self, ctx: &mut Context, task: &Task, result: &AttemptResult) {
        let cause = match result {
            AttemptResult::Failed { failure: Failure::Raised(_), .. } => "raised an exception".to_owned(),
            AttemptResult::Failed { failure: Failure::WorkerCrashed { reason }, .. } => {
                format!("lost its worker: {reason}")
            }
            AttemptResult::Failed { failure: Failure::TimedOut(limit), .. } => {
                format!("ran for more than its {limit:?}")
            }
            AttemptResult::Interrupted { by, .. } => format!("could not reach {}", by.object),
            AttemptResult::ActorGone { may_have_run: true } => "was running when its actor ended".to_owned(),
            _ => return,
        };
        if self.contains(task.job) {
            ctx.counters.tasks_failed += 1;
            ctx.record_incident(Incident::task_failed(task.job, &task.batch.template.name, &cause));
        }
    }
}
