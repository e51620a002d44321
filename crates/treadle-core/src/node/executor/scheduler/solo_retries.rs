//! Lets a task that was killed for lack of memory run again without the tasks that it competed with.
//!
//! Such a task waits until its competitors have ended, and no other task of its job starts while it waits or runs. Other
//! jobs are held back too only if their tasks get the same task killed a second time. A blocked or frozen task is never
//! waited for and holds nothing back, because it may need other tasks to run first. Nor does a task hold back its own
//! subtasks or its competitors', which may be awaited in a way that does not show.
//!
//! A competitor may run for hours. So after its first kill, a task waits only until its remaining competitors are negligible.
//!
//! Actors are not competitors, since they do not end, and calls to actors are never held back.

use crate::node::executor::tasks::{Task, TaskTable};
use crate::node::executor::worker_pool::{Worker, WorkerPool};
use crate::protocol::ids::{AttemptId, JobId};
use crate::{Map, Set};

/// A task that keeps meeting new competitors fails when it has been retried this often.
const MOST_RETRIES: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct SoloRetries(Map<AttemptId, SoloRetry>);

#[derive(Debug, Default)]
struct SoloRetry {
    retries: u32,
    /// The tasks that this task waits for, and the memory that each used.
    competitors: Map<AttemptId, u64>,
    /// The task may start beside competitors that together used less than this.
    negligible: u64,
    /// The jobs whose other tasks may not start. This includes the task's own job.
    held_jobs: Vec<JobId>,
}

impl SoloRetry {
    /// Returns the memory that the competitors used which are still running, or `None` if none is.
    fn competition(&self, tasks: &TaskTable, workers: &WorkerPool) -> Option<u64> {
        let running = self.competitors.iter().filter(|&(&it, _)| is_running(tasks, workers, it));
        running.map(|(_, &bytes)| bytes).reduce(|sum, bytes| sum + bytes)
    }
}

impl SoloRetries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes a task wait for its competitors. Returns false if the task has been retried too often.
    pub fn add(
        &mut self,
        tasks: &TaskTable,
        attempt_id: AttemptId,
        competitors: &[(AttemptId, u64)],
        negligible: u64,
    ) -> bool {
        let retry = self.0.entry(attempt_id).or_default();
        let held = competitors.iter().map(|(it, _)| it).filter(|_| retry.retries > 0).chain([&attempt_id]);
        retry.held_jobs.extend(held.filter_map(|&it| Some(tasks.get(it)?.job)));
        retry.held_jobs.sort_unstable();
        retry.held_jobs.dedup();
        retry.competitors.extend(competitors.iter().copied());
        retry.negligible = if retry.retries == 0 { negligible } else { 0 };
        retry.retries += 1;
        retry.retries <= MOST_RETRIES
    }

    /// Returns whether the end of this task may let another task start.
    pub fn on_task_removed(&mut self, attempt_id: AttemptId) -> bool {
        !self.0.is_empty() && (self.0.remove(&attempt_id).is_some() || self.is_awaited(attempt_id))
    }

    fn is_awaited(&self, attempt_id: AttemptId) -> bool {
        self.0.values().any(|retry| retry.competitors.contains_key(&attempt_id))
    }

    pub fn contains(&self, attempt_id: AttemptId) -> bool {
        self.0.contains_key(&attempt_id)
    }

    /// Returns whether a task was started before all of its competitors had ended, and some of them still run.
    pub fn has_started_early(&self, tasks: &TaskTable, workers: &WorkerPool, attempt_id: AttemptId) -> bool {
        let retry = self.0.get(&attempt_id).filter(|retry| retry.negligible > 0);
        retry.is_some_and(|retry| retry.competition(tasks, workers).is_some())
    }

    /// Returns whether a queued task must stay queued, for its own sake or for the sake of another task.
    pub fn holds_back(&self, tasks: &TaskTable, workers: &WorkerPool, queued: AttemptId, job: JobId) -> bool {
        self.0.iter().filter(|(_, retry)| retry.held_jobs.contains(&job)).any(|(attempt_id, retry)| {
            let is_waiting = || {
                tasks[*attempt_id].worker().is_none()
                    && retry.competition(tasks, workers).is_some_and(|bytes| bytes >= retry.negligible)
            };
            let is_in_the_way =
                || is_running(tasks, workers, *attempt_id) && !works_for(workers, queued, |it| it == *attempt_id);
            let helps_competitor = || {
                queued != *attempt_id
                    && works_for(workers, queued, |it| it != queued && retry.competitors.contains_key(&it))
            };
            is_in_the_way() || (is_waiting() && !helps_competitor())
        })
    }

    pub fn check_invariants(&self, tasks: &TaskTable) {
        for (&attempt_id, retry) in &self.0 {
            let holds_its_job = tasks.get(attempt_id).is_some_and(|task| retry.held_jobs.contains(&task.job));
            assert!(holds_its_job, "a solo retry has ended, or does not hold back its own job: {attempt_id:?}");
        }
    }
}

/// Whether `task` is one of the ancestors, or was submitted by one or by what that has submitted, as far as this node's workers show.
fn works_for(workers: &WorkerPool, task: AttemptId, is_ancestor: impl Fn(AttemptId) -> bool) -> bool {
    let (mut to_visit, mut submitters) = (vec![task], Set::default());
    while let Some(task) = to_visit.pop() {
        if is_ancestor(task) {
            return true;
        }
        if submitters.insert(task.record.owner) {
            to_visit.extend(workers.get(task.record.owner).into_iter().flat_map(|worker| &worker.sent));
        }
    }
    false
}

fn is_running(tasks: &TaskTable, workers: &WorkerPool, attempt_id: AttemptId) -> bool {
    tasks.get(attempt_id).and_then(Task::worker).and_then(|it| workers.get(it)).is_some_and(Worker::is_active)
}
