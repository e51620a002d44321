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
use crate::protocol::job::JobOrigin;
use crate::protocol::message::AttemptResult;
use crate::protocol::progress::Progress;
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
    /// The latest progress of each of the job's living processes on this node.
    progress_of_living: Map<OwnerId, Progress>,
    /// The sum of the last progress of the job's dead processes.
    progress_of_dead: Progress,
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
            let (history, progress_of_living, progress_of_dead) = Default::default();
            JobRecord { definition: definition.clone(), history, progress_of_living, progress_of_dead }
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

    pub fn set_progress(&mut self, job: JobId, owner: OwnerId, progress: Progress) {
        self.0.entry(job).and_modify(|record| _ = record.progress_of_living.insert(owner, progress));
    }

    /// Call this when a process has died. The tasks that it had pending will never end, so they stop counting as
    /// submitted.
    pub fn close_progress(&mut self, job: JobId, owner: OwnerId) {
        if let Some(record) = self.0.get_mut(&job)
            && let Some(mut last) = record.progress_of_living.remove(&owner)
        {
            last.functions.iter_mut().for_each(|function| function.tasks.submitted = function.tasks.ended());
            record.progress_of_dead.merge(&last);
        }
    }

    /// Adds up the progress of the job's dead processes, and of those living processes that `is_counted` selects.
    pub fn progress(&self, job: JobId, is_counted: impl Fn(OwnerId) -> bool) -> Progress {
        let Some(record) = self.0.get(&job) else { return Progress::default() };
        let mut total = record.progress_of_dead.clone();
        let counted = record.progress_of_living.iter().filter(|(owner, _)| is_counted(**owner));
        counted.for_each(|(_, progress)| total.merge(progress));
        total
    }

    /// Lists the jobs whose drivers were started by a submitted command, each with that command.
    pub fn submitted(&self) -> impl Iterator<Item = (JobId, JobId)> {
        self.0.values().filter_map(|record| Some((record.definition.id, record.definition.origin.submission?)))
    }

    pub fn origin(&self, job: JobId) -> Option<&JobOrigin> {
        Some(&self.0.get(&job)?.definition.origin)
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
        let has_failed = matches!(
            result,
            AttemptResult::Failed { .. } | AttemptResult::Interrupted { .. } | AttemptResult::Hindered { .. }
        );
        record.history.add(history_capacity(ctx), &task.batch.template.name, worker, has_failed, ended_at, took);
    }

    /// Records as failed the runs that have ended with their worker's program, which reports no times for them. One
    /// whose start was not announced is taken to have begun when it was sent, or when the worker's last reported run ended if
    /// it had to wait for that.
    pub fn record_runs_cut_short<'t>(
        &mut self,
        ctx: &Context,
        job: JobId,
        worker: OwnerId,
        tasks: impl Iterator<Item = &'t Task>,
    ) {
        let Some(JobRecord { history, .. }) = self.0.get_mut(&job) else { return };
        let (now, mut free_since) = (ctx.real_now(), None);
        for task in tasks {
            let free_since = *free_since.get_or_insert_with(|| history.last_end_on(worker).unwrap_or_default());
            let ran_alone = task.batch.template.concurrency <= 1;
            let estimate = if ran_alone { task.sent_at.max(free_since) } else { task.sent_at };
            let took = now - task.started_at.unwrap_or(estimate);
            history.add(history_capacity(ctx), &task.batch.template.name, worker, true, now, took);
        }
    }

    /// Counts and logs an attempt if it has failed. An attempt that was killed because its job had ended did not fail.
    pub fn count_if_failed(&self, ctx: &mut Context, task: &Task, result: &AttemptResult) {
        let cause = match result {
            AttemptResult::Failed { failure: Failure::Raised(_), .. } | AttemptResult::Hindered { .. } => {
                "raised an exception".to_owned()
            }
            AttemptResult::Failed { failure: Failure::WorkerCrashed { reason }, .. }
            | AttemptResult::NodeUnfit { failure: Failure::WorkerCrashed { reason }, .. } => {
                // People who may not read a job's output can see incidents, so the worker's last words are left out.
                format!("lost its worker: {}", reason.split(", after printing ").next().unwrap_or_default())
            }
            AttemptResult::Failed { failure: Failure::TimedOut(limit), .. } => {
                format!("ran for more than its {limit:?}")
            }
            AttemptResult::Failed { failure: Failure::OutOfMemory { .. }, .. } => "ran out of memory".to_owned(),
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

fn history_capacity(ctx: &Context) -> usize {
    (ctx.cpus().max(1) * RUNS_PER_CPU).min(MOST_RUNS)
}
