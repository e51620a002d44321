//! Ending workers: asking those that are idle to retire, and killing those that must stop now.

use std::cmp::Reverse;
use std::time::Duration;

use crate::node::{Effect, Node};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::message::{NodeToOwner, RetirePolicy};
use crate::protocol::timing::{KEEP_IDLE_WORKER, KEEP_SURPLUS_WORKER, SUSPECT_AFTER, TICK};

/// This many jobs may each keep an idle worker here, or one job for each CPU if that is more.
const JOBS_WITH_IDLE_WORKER: usize = 64;

impl Node {
    /// Gives the worker no more tasks.
    pub(super) fn stop_using(&mut self, id: OwnerId) {
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        worker.retiring = true;
        if let Some(job) = self.jobs.get_mut(&worker.job) {
            job.idle_workers.retain(|&idle| idle != id);
        }
    }

    pub(super) fn retire(&mut self, id: OwnerId, when: RetirePolicy) {
        self.stop_using(id);
        self.tell_owner(id, NodeToOwner::Retire(when));
    }

    /// The idle workers that the node has no room for. It has room for one for each of the jobs that ran last, so that
    /// their next task starts at once, and for one more for each CPU, which all the jobs share.
    fn surplus_workers(&self) -> Vec<OwnerId> {
        let (mut latest, mut spare) = (Vec::new(), Vec::new());
        for (last, others) in self.jobs.values().filter_map(|job| job.idle_workers.split_last()) {
            latest.push(*last);
            spare.extend(others);
        }
        let beyond = |mut workers: Vec<OwnerId>, room: usize| {
            workers.sort_by_key(|id| Reverse(self.workers.all[id].idle_since));
            workers.split_off(room.min(workers.len()))
        };
        [beyond(latest, JOBS_WITH_IDLE_WORKER.max(self.cpus())), beyond(spare, self.cpus())].concat()
    }

    pub(super) fn retire_long_idle_workers(&mut self) {
        let idle = self.jobs.values().flat_map(|job| job.idle_workers.iter().copied()).collect();
        self.retire_if_idle_for(idle, KEEP_IDLE_WORKER);
        self.retire_if_idle_for(self.surplus_workers(), KEEP_SURPLUS_WORKER);
    }

    /// A surplus worker is kept for a moment in case its job needs it again, but not while other workers must be started.
    pub(super) fn retire_surplus_workers_of_other_jobs(&mut self, job: JobId) {
        let mut surplus = self.surplus_workers();
        surplus.retain(|id| self.workers.all[id].job != job);
        self.retire_if_idle_for(surplus, Duration::ZERO);
    }

    fn retire_if_idle_for(&mut self, idle: Vec<OwnerId>, least: Duration) {
        for id in idle {
            let worker = &self.workers.all[&id];
            if worker.attached && self.now - worker.idle_since >= least {
                self.retire(id, RetirePolicy::WhenUnneeded);
            }
        }
    }

    pub(crate) fn retire_idle_workers(&mut self) {
        let idle = self.jobs.values().flat_map(|job| job.idle_workers.iter().copied());
        let when = if self.is_leaving() { RetirePolicy::BeforeItsNodeLeaves } else { RetirePolicy::WhenUnneeded };
        for id in idle.filter(|id| self.workers.all[id].attached).collect::<Vec<_>>() {
            self.retire(id, when);
        }
    }

    /// For a node that starts to drain. Workers that retired earlier may have stayed only to serve their objects.
    pub(crate) fn hurry_retiring_workers(&mut self) {
        let retiring = self.workers.all.iter().filter(|(_, worker)| worker.retiring && worker.attached);
        for id in retiring.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.retire(id, RetirePolicy::BeforeItsNodeLeaves);
        }
    }

    pub(crate) fn relieve_memory(&mut self) {
        self.retire_idle_workers();
        self.cache.drop_unused(self.now, TICK);
    }

    pub(super) fn kill_worker(&mut self, id: OwnerId) {
        self.stop_using(id);
        self.effects.push(Effect::KillWorker(id));
    }

    /// Kills a worker to stop one task. If an earlier task's result still waits for the worker to supply its records,
    /// the worker is first given a moment to do so, since that task would otherwise fail through no fault of its own.
    pub(crate) fn kill_worker_for(&mut self, id: OwnerId, task: AttemptId, failure: Failure) {
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        let may_wait = worker.killed_for.is_none() && self.commits.tasks_awaiting(id).any(|other| other != task);
        worker.killed_for.get_or_insert((task, failure));
        if may_wait {
            self.stop_using(id);
            self.workers.set_deadline(id, Some(self.now + SUSPECT_AFTER));
        } else {
            self.kill_worker(id);
        }
    }

    /// The worker has supplied the records for a result, which may be all that its killing waited for.
    pub(crate) fn kill_worker_if_due(&mut self, id: OwnerId) {
        let killed_for = self.workers.all.get(&id).and_then(|worker| worker.killed_for.as_ref());
        if killed_for.is_some_and(|(task, _)| self.commits.tasks_awaiting(id).all(|other| other == *task)) {
            self.kill_worker(id);
        }
    }

    pub(crate) fn kill_workers_of(&mut self, job: JobId) {
        let doomed: Vec<_> =
            self.workers.all.iter().filter(|(_, worker)| worker.job == job).map(|(id, _)| *id).collect();
        doomed.into_iter().for_each(|id| self.kill_worker(id));
    }

    /// A deadline is a task's timeout, or the time that an actor was given to exit.
    pub(crate) fn kill_overdue_workers(&mut self) {
        while let Some(id) = self.workers.first_overdue(self.now) {
            self.workers.set_deadline(id, None);
            let timeout = |attempt_id: &AttemptId| Some((*attempt_id, self.tasks[attempt_id].batch.template.timeout?));
            match self.workers.all[&id].sent.iter().find_map(timeout) {
                Some((attempt_id, timeout)) => self.kill_worker_for(id, attempt_id, Failure::TimedOut(timeout)),
                None => self.kill_worker(id),
            }
        }
    }
}
