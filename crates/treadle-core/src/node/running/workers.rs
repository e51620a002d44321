//! The worker processes: what each is holding, and starting them.

use std::collections::BTreeSet;

use crate::node::reading::gather::Purpose;
use crate::node::scheduling::inputs::Inputs;
use crate::node::scheduling::slots::Grant;
use crate::node::{Effect, Node};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, FunctionId, JobId, OwnerId, RecordId};
use crate::protocol::message::{AttemptResult, NodeToOwner};
use crate::protocol::resources::UNIT;
use crate::protocol::task::Strategy;
use crate::protocol::time::Time;
use crate::protocol::timing::DISK_UNUSABLE_AFTER;
use crate::protocol::wire::Blob;
use crate::{Map, Set};

const MOST_WORKERS: usize = 8192;

#[derive(Debug, Default)]
pub(crate) struct Workers {
    pub all: Map<OwnerId, Worker>,
    started: u32,
    starting: usize,
    /// Those that may now have something to be sent.
    pub stirred: Vec<OwnerId>,
    /// Those that are running a short task, and have not been sent the next.
    pub on_last_task: Set<OwnerId>,
    /// When each is to be killed, soonest first.
    deadlines: BTreeSet<(Time, OwnerId)>,
}

#[derive(Debug)]
pub(crate) struct Worker {
    pub job: JobId,
    pub attached: bool,
    pub grant: Option<Grant>,
    /// Assigned, and waiting to be sent.
    pub unsent: Vec<AttemptId>,
    pub sent: Set<AttemptId>,
    pub functions: Set<FunctionId>,
    pub function_bytes: usize,
    /// Counted only for functions that have a `max_calls`.
    pub calls: Map<FunctionId, u32>,
    pub actor: Option<RecordId>,
    pub retiring: bool,
    /// Its task is waiting in `get` or `wait`.
    pub blocked: bool,
    /// It has stopped answering, so it is given no tasks (`frozen`).
    pub frozen: bool,
    /// The task that it was killed to stop, and what its owner is told.
    pub killed_for: Option<(AttemptId, Failure)>,
    deadline: Option<Time>,
    pub idle_since: Time,
}

impl Worker {
    fn new(job: JobId, now: Time) -> Self {
        Self {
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
            blocked: false,
            frozen: false,
            killed_for: None,
            deadline: None,
            idle_since: now,
        }
    }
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

    pub fn first_overdue(&self, now: Time) -> Option<OwnerId> {
        self.deadlines.first().filter(|(at, _)| *at <= now).map(|&(_, id)| id)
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
    pub(crate) fn cpus(&self) -> usize {
        self.me.resources.cpu.div_ceil(UNIT) as usize
    }

    pub(crate) fn may_start_worker(&self) -> bool {
        self.workers.starting < self.cpus() + 8 && self.workers.count() < MOST_WORKERS
    }

    pub(crate) fn start_worker(&mut self, job: JobId, preload: Blob) -> OwnerId {
        self.retire_surplus_workers_of_other_jobs(job);
        if self.workers.starting == 0 {
            self.disk.note_worker_progress(self.now);
        }
        self.workers.started += 1;
        self.workers.starting += 1;
        self.counters.workers_started += 1;
        let id = OwnerId::worker(self.me.id, self.workers.started);
        self.workers.all.insert(id, Worker::new(job, self.now));
        self.effects.push(Effect::StartWorker { worker: id, preload });
        id
    }

    pub(crate) fn on_worker_attached(&mut self, id: OwnerId) {
        let Some(worker) = self.workers.all.get_mut(&id) else { return };
        worker.attached = true;
        self.workers.starting -= 1;
        self.disk.note_worker_progress(self.now);
        if let Some(job) = self.jobs.get(&worker.job) {
            self.tell_owner(id, NodeToOwner::DefineJob(job.job.clone()));
        }
        self.workers.stir(Some(id));
        self.dispatch.stir();
    }

    pub(crate) fn tend_workers(&mut self) {
        self.retire_long_idle_workers();
        if self.workers.starting > 0 && self.disk.are_worker_starts_stalled(self.now) {
            self.hand_back_tasks_with_no_worker();
        }
    }

    /// Tasks and actors that wait for a worker are better off elsewhere. One whose inputs are still coming is left, so that
    /// a miss is reported as one; but a bulk read pauses until there is a worker to stream it to.
    fn hand_back_tasks_with_no_worker(&mut self) {
        let may_move = |attempt_id: AttemptId| {
            let task = &self.tasks[&attempt_id];
            !matches!(task.batch.template.strategy, Strategy::OnNode { soft: false, .. })
                && (!matches!(task.inputs, Inputs::Coming) || self.is_gather_paused(Purpose::Task(attempt_id)))
                && self.now - task.arrived_at >= DISK_UNUSABLE_AFTER
        };
        let waiting = self.workers.all.values().filter(|worker| !worker.attached).flat_map(|worker| &worker.unsent);
        for attempt_id in waiting.copied().filter(|&attempt_id| may_move(attempt_id)).collect::<Vec<_>>() {
            self.end_task(attempt_id, AttemptResult::NoWorker);
        }
    }
}
