//! The worker processes: starting them, what each is holding, and retiring them.

use std::collections::BTreeSet;
use std::time::Duration;

use super::slots::Grant;
use super::tasks::{Inputs, Stage, Task};
use super::{Effect, Node};
use crate::failure::Failure;
use crate::ids::{FunctionId, JobId, OwnerId, RecordId, Version};
use crate::message::{Fate, NodeToOwner};
use crate::resources::UNIT;
use crate::task::{Kind, Strategy};
use crate::time::Time;
use crate::{Map, Set};

const MOST_WORKERS: usize = 8192;
/// An idle worker is kept this long if the job could use it at once, and briefly if the job has one for every CPU.
const KEEP_IDLE: Duration = Duration::from_secs(60);
const KEEP_SURPLUS: Duration = Duration::from_secs(2);
/// With no worker starting for this long, as on a stalled disk, the tasks that wait for one are better off elsewhere.
const START_WITHIN: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Workers {
    pub all: Map<OwnerId, Worker>,
    started: u32,
    starting: usize,
    /// When a worker last attached, or was started with no other on its way.
    progress_at: Time,
    /// Those that may now have something to be sent.
    pub stirred: Vec<OwnerId>,
    /// Those that are running a short task, and have not been sent the next.
    pub on_last_task: Set<OwnerId>,
    /// When each is to be killed, soonest first.
    deadlines: BTreeSet<(Time, OwnerId)>,
}

#[derive(Debug)]
pub(super) struct Worker {
    pub job: JobId,
    pub attached: bool,
    pub grant: Option<Grant>,
    /// Assigned, and waiting to be sent.
    pub unsent: Vec<Version>,
    pub sent: Set<Version>,
    pub functions: Set<FunctionId>,
    pub function_bytes: usize,
    pub calls: Map<FunctionId, u32>,
    pub actor: Option<RecordId>,
    pub retiring: bool,
    /// The task that it was killed to stop, and what its owner is told.
    pub killed_for: Option<(Version, Failure)>,
    deadline: Option<Time>,
    idle_since: Time,
}

impl Workers {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn exists(&self, worker: OwnerId) -> bool {
        self.all.contains_key(&worker)
    }

    pub fn stir(&mut self, worker: Option<OwnerId>) {
        self.stirred.extend(worker);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.deadlines.first().map(|(at, _)| *at)
    }

    pub fn set_deadline(&mut self, id: OwnerId, deadline: Option<Time>) {
        let Some(worker) = self.all.get_mut(&id) else { return };
        if let Some(old) = std::mem::replace(&mut worker.deadline, deadline) {
            self.deadlines.remove(&(old, id));
        }
        self.deadlines.extend(deadline.map(|at| (at, id)));
    }

    pub fn remove(&mut self, id: OwnerId) -> Option<Worker> {
        self.set_deadline(id, None);
        self.on_last_task.remove(&id);
        let worker = self.all.remove(&id)?;
        self.starting -= usize::from(!worker.attached);
        Some(worker)
    }
}

impl Node {
    pub(super) fn cpus(&self) -> usize {
        self.me.resources.cpu.div_ceil(UNIT) as usize
    }

    pub(super) fn may_start_worker(&self) -> bool {
        self.workers.starting < self.cpus() + 8 && self.workers.count() < MOST_WORKERS
    }

    pub(super) fn start_worker(&mut self, job: JobId) -> OwnerId {
        if self.workers.starting == 0 {
            self.workers.progress_at = self.now;
        }
        self.workers.started += 1;
        self.workers.starting += 1;
        self.counters.workers_started += 1;
        let id = OwnerId::worker(self.me.id, self.workers.started);
        let worker = Worker {
            job,
            attached: false,
            grant: None,
            unsent: Vec::new(),
            sent: Set::default(),
            functions: Set::default(),
            function_bytes: 0,
            calls: Map::default(),
            actor: None,
            retiring: false,
            killed_for: None,
            deadline: None,
            idle_since: self.now,
        };
        self.workers.all.insert(id, worker);
        self.effects.push(Effect::StartWorker(id));
        id
    }

    pub(super) fn on_worker_attached(&mut self, id: OwnerId) {
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        worker.attached = true;
        self.workers.starting -= 1;
        self.workers.progress_at = self.now;
        if let Some(job) = self.jobs.get(&worker.job) {
            self.tell_owner(id, NodeToOwner::Job(job.job.clone()));
        }
        self.workers.stir(Some(id));
        self.dispatch.stir();
    }

    pub(super) fn assign(&mut self, id: OwnerId, grant: Grant, tasks: Vec<Version>) {
        for version in &tasks {
            self.tasks.get_mut(version).expect("it was just queued").stage = Stage::Assigned(id);
        }
        let worker = self.workers.all.get_mut(&id).expect("it is idle or new");
        (worker.grant, worker.unsent) = (Some(grant), tasks);
        self.workers.stir(Some(id));
    }

    /// The worker no longer has this task. If that was its last, its slot is free.
    pub(super) fn unassign(&mut self, id: OwnerId, version: Version) {
        // A worker that hands a task back is busy with a long one, and would hand back the next as well.
        let handed_back = self.tasks.contains_key(&version);
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        if !worker.sent.remove(&version) {
            worker.unsent.retain(|&unsent| unsent != version);
            self.workers.stirred.push(id);
        }
        if worker.sent.len() == 1 && worker.actor.is_none() && !handed_back {
            self.workers.on_last_task.insert(id);
        } else {
            self.workers.on_last_task.remove(&id);
        }
        if worker.actor.is_some() || !worker.sent.is_empty() || !worker.unsent.is_empty() {
            return;
        }
        worker.idle_since = self.now;
        let (job, grant) = (worker.job, worker.grant.take());
        if let Some(job) = self.jobs.get_mut(&job).filter(|_| !worker.retiring) {
            job.idle_workers.push(id);
        }
        self.workers.set_deadline(id, None);
        self.give_back(job, grant);
    }

    pub(super) fn give_back(&mut self, job: JobId, grant: Option<Grant>) {
        let change = grant.map_or(0, |grant| self.slots.give_back(grant));
        self.count_cpus(job, change);
    }

    pub(super) fn on_blocked(&mut self, id: OwnerId, blocked: bool) {
        let Some(Worker { job, grant: Some(grant), actor: None, sent, .. }) = self.workers.all.get_mut(&id) else {
            return;
        };
        let (job, change, task) = (*job, self.slots.lend(grant, blocked), sent.iter().next().copied());
        self.count_cpus(job, change);
        if let Some(version) = task.filter(|_| blocked) {
            self.tell_owner(version.record.owner, NodeToOwner::Blocked(version));
        }
    }

    fn count_cpus(&mut self, job: JobId, change: i64) {
        if let Some(job) = self.jobs.get_mut(&job) {
            job.cpu_used = job.cpu_used.strict_add_signed(change);
        }
        self.dispatch.stir();
    }

    /// Gives the worker no more tasks.
    pub(super) fn stop_using(&mut self, id: OwnerId) {
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        worker.retiring = true;
        if let Some(job) = self.jobs.get_mut(&worker.job) {
            job.idle_workers.retain(|&idle| idle != id);
        }
    }

    pub(super) fn retire(&mut self, id: OwnerId, now: bool) {
        self.stop_using(id);
        self.tell_owner(id, NodeToOwner::Retire { now });
    }

    pub(super) fn kill_worker(&mut self, id: OwnerId) {
        self.stop_using(id);
        self.effects.push(Effect::KillWorker(id));
    }

    pub(super) fn kill_worker_for(&mut self, id: OwnerId, task: Version, failure: Failure) {
        if let Some(worker) = self.workers.all.get_mut(&id) {
            worker.killed_for.get_or_insert((task, failure));
            self.kill_worker(id);
        }
    }

    pub(super) fn kill_workers_of(&mut self, job: JobId) {
        let doomed: Vec<_> =
            self.workers.all.iter().filter(|(_, worker)| worker.job == job).map(|(id, _)| *id).collect();
        doomed.into_iter().for_each(|id| self.kill_worker(id));
    }

    /// A deadline is a task's timeout, or the time that an actor was given to exit.
    pub(super) fn kill_overdue_workers(&mut self) {
        while let Some(&(_, id)) = self.workers.deadlines.first().filter(|(at, _)| *at <= self.now) {
            self.workers.set_deadline(id, None);
            let timeout = |version: &Version| Some((*version, self.tasks[version].batch.template.timeout?));
            match self.workers.all[&id].sent.iter().find_map(timeout) {
                Some((version, timeout)) => self.kill_worker_for(id, version, Failure::TimedOut(timeout)),
                None => self.kill_worker(id),
            }
        }
    }

    pub(super) fn tend_workers(&mut self) {
        let mut unneeded = Vec::new();
        for job in self.jobs.values() {
            for (recency, id) in job.idle_workers.iter().rev().enumerate() {
                let keep = if recency < self.cpus() { KEEP_IDLE } else { KEEP_SURPLUS };
                let worker = &self.workers.all[id];
                if worker.attached && self.now - worker.idle_since > keep {
                    unneeded.push(*id);
                }
            }
        }
        unneeded.into_iter().for_each(|id| self.retire(id, false));
        if self.workers.starting > 0 && self.now - self.workers.progress_at >= START_WITHIN {
            self.hand_back_tasks_with_no_worker();
        }
    }

    /// One whose inputs are still coming is left, so that a miss is reported as one.
    fn hand_back_tasks_with_no_worker(&mut self) {
        let may_move = |task: &Task| {
            let template = &task.batch.template;
            template.kind == Kind::Function
                && !matches!(template.strategy, Strategy::OnNode { .. })
                && !matches!(task.inputs, Inputs::Coming(_))
                && self.now - task.arrived_at >= START_WITHIN
        };
        let waiting = self.workers.all.values().filter(|worker| !worker.attached).flat_map(|worker| &worker.unsent);
        for version in waiting.copied().filter(|version| may_move(&self.tasks[version])).collect::<Vec<_>>() {
            self.end_task(version, Fate::NoWorker);
        }
    }

    pub(super) fn retire_idle_workers(&mut self) {
        let idle = self.jobs.values().flat_map(|job| job.idle_workers.iter().copied());
        for id in idle.filter(|id| self.workers.all[id].attached).collect::<Vec<_>>() {
            self.retire(id, false);
        }
    }

    pub(super) fn relieve_memory(&mut self) {
        self.retire_idle_workers();
        self.cache.drop_unused(self.now, crate::time::TICK);
    }
}
