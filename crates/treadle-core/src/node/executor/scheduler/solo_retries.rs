//! Lets a task that was killed for lack of memory run again without the tasks that it competed with.
//!
//! Such a task waits until its competitors have ended, and no other task of its job starts while it waits or runs. Other
//! jobs are held back too only if their tasks get the same task killed a second time. A blocked or frozen task is never
//! waited for and holds nothing back, because it may need other tasks to run first.
//!
//! Actors are not competitors, since they do not end, and calls to actors are never held back.

use crate::Map;
use crate::node::executor::tasks::{Task, TaskTable};
use crate::node::executor::worker_pool::{Worker, WorkerPool};
use crate::protocol::ids::{AttemptId, JobId};

/// A task that keeps meeting new competitors fails when it has been retried this often.
const MOST_RETRIES: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct SoloRetries(Map<AttemptId, SoloRetry>);

#[derive(Debug, Default)]
struct SoloRetry {
    retries: u32,
    /// The tasks that must end before this task starts.
    competitors: Vec<AttemptId>,
    /// The jobs whose other tasks may not start. This includes the task's own job.
    held_jobs: Vec<JobId>,
}

impl SoloRetries {
    /// Makes a task wait for its competitors. Returns false if the task has been retried too often.
    pub fn add(&mut self, tasks: &TaskTable, attempt_id: AttemptId, competitors: Vec<AttemptId>) -> bool {
        let retry = self.0.entry(attempt_id).or_default();
        let held = competitors.iter().filter(|_| retry.retries > 0).chain([&attempt_id]);
        retry.held_jobs.extend(held.filter_map(|&it| Some(tasks.get(it)?.job)));
        retry.held_jobs.sort_unstable();
        retry.held_jobs.dedup();
        (retry.retries, retry.competitors) = (retry.retries + 1, competitors);
        retry.retries <= MOST_RETRIES
    }

    /// Returns whether the end of this task may let another task start.
    pub fn on_task_removed(&mut self, attempt_id: AttemptId) -> bool {
        !self.0.is_empty() && (self.0.remove(&attempt_id).is_some() || self.is_awaited(attempt_id))
    }

    fn is_awaited(&self, attempt_id: AttemptId) -> bool {
        self.0.values().any(|retry| retry.competitors.contains(&attempt_id))
    }

    pub fn contains(&self, attempt_id: AttemptId) -> bool {
        self.0.contains_key(&attempt_id)
    }

    /// Returns whether a queued task must stay queued, for its own sake or for the sake of another task.
    pub fn holds_back(&self, tasks: &TaskTable, workers: &WorkerPool, queued: AttemptId, job: JobId) -> bool {
        let is_running = |attempt_id: &AttemptId| {
            tasks.get(*attempt_id).and_then(Task::worker).and_then(|it| workers.get(it)).is_some_and(Worker::is_active)
        };
        self.0.iter().filter(|(_, retry)| retry.held_jobs.contains(&job)).any(|(attempt_id, retry)| {
            let is_waiting = || tasks[*attempt_id].worker().is_none() && retry.competitors.iter().any(is_running);
            (*attempt_id != queued && is_running(attempt_id)) || is_waiting()
        })
    }

    pub fn check_invariants(&self, tasks: &TaskTable) {
        for (&attempt_id, retry) in &self.0 {
            let holds_its_job = tasks.get(attempt_id).is_some_and(|task| retry.held_jobs.contains(&task.job));
            assert!(holds_its_job, "a solo retry has ended, or does not hold back its own job: {attempt_id:?}");
        }
    }
}
