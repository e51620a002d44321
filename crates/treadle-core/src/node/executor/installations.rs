//! Which environments have had their packages installed for each job, and the tasks that wait for the others.
//!
//! An installation can take minutes, so it is done by a worker that has no task and no slot. The tasks that need the
//! packages wait here, outside the scheduler's queues, where they hold up no other task. How packages are installed and
//! cached is left to Python. Every worker checks for itself that its packages are there, so this table only saves time.

use std::collections::BTreeSet;

use super::tasks::{Task, TaskState, TaskTable};
use crate::Map;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::wire::Blob;

/// A job's finished installations are forgotten when there are this many of them.
const MOST_FINISHED: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Installations {
    /// The installations that have not ended, by the worker that does each. No two have the same job and settings.
    running: Map<OwnerId, Installation>,
    /// The settings of each living job's environments whose installation has succeeded.
    finished: Map<JobId, Vec<Blob>>,
}

#[derive(Debug)]
struct Installation {
    job: JobId,
    settings: Blob,
    waiting: BTreeSet<AttemptId>,
}

impl Installations {
    pub fn is_needed_by(&self, task: &Task) -> bool {
        let environment = &task.batch.template.environment;
        environment.installs_packages && !self.has_finished(task.job, &environment.settings)
    }

    /// Returns the worker that is already installing the packages which this task needs.
    pub fn worker_for(&self, task: &Task) -> Option<OwnerId> {
        let settings = &task.batch.template.environment.settings;
        self.running.iter().find(|(_, it)| it.job == task.job && it.settings == *settings).map(|(&worker, _)| worker)
    }

    pub fn workers(&self) -> impl Iterator<Item = OwnerId> {
        self.running.keys().copied()
    }

    pub fn waiting_for(&self, worker: OwnerId) -> impl Iterator<Item = AttemptId> {
        self.running.get(&worker).into_iter().flat_map(|installation| installation.waiting.iter().copied())
    }

    /// Makes a task wait for `worker`, whose installation begins now if it has not begun already.
    pub fn add_waiting(&mut self, worker: OwnerId, attempt_id: AttemptId, task: &Task) {
        let (job, settings) = (task.job, task.batch.template.environment.settings.clone());
        let installation = self.running.entry(worker).or_insert(Installation { job, settings, waiting: [].into() });
        installation.waiting.insert(attempt_id);
    }

    /// The installation goes on even if no task is left waiting, because the job is likely to send another.
    pub fn remove_waiting(&mut self, worker: OwnerId, attempt_id: AttemptId) {
        self.running.get_mut(&worker).into_iter().for_each(|installation| _ = installation.waiting.remove(&attempt_id));
    }

    /// Ends the worker's installation, and returns the tasks that waited for it. A failure is not remembered, so the
    /// next task that needs the packages starts another installation.
    pub fn end(&mut self, worker: OwnerId, has_succeeded: bool) -> BTreeSet<AttemptId> {
        let Some(Installation { job, settings, waiting }) = self.running.remove(&worker) else { return [].into() };
        if has_succeeded {
            let finished = self.finished.entry(job).or_default();
            if finished.len() >= MOST_FINISHED {
                finished.clear();
            }
            finished.push(settings);
        }
        waiting
    }

    /// Call this when an environment's last worker has gone, since its files may then be evicted.
    pub fn forget(&mut self, job: JobId, settings: &Blob) {
        self.finished.get_mut(&job).into_iter().for_each(|finished| finished.retain(|it| it != settings));
    }

    pub fn has_finished(&self, job: JobId, settings: &Blob) -> bool {
        self.finished.get(&job).is_some_and(|finished| finished.contains(settings))
    }

    pub fn remove_job(&mut self, job: JobId) {
        self.finished.remove(&job);
    }

    pub fn check_invariants(&self, tasks: &TaskTable, is_living: impl Fn(JobId) -> bool) {
        let listed = self.workers().flat_map(|worker| self.waiting_for(worker).map(move |it| (it, worker)));
        let waiting = tasks.iter().filter_map(|(attempt_id, task)| match task.state {
            TaskState::AwaitingPackages(worker) => Some((attempt_id, worker)),
            _ => None,
        });
        assert_eq!(Map::from_iter(listed), Map::from_iter(waiting), "a task waits for no installation");
        assert!(self.finished.keys().all(|&job| is_living(job)), "an ended job's installations are remembered");
    }
}
