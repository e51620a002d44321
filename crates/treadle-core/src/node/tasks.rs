//! The attempts that owners have placed here, from their arrival until a worker has them or they are handed back.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use super::Node;
use super::gather::Purpose;
use super::queues::{JobQueues, Rank};
use crate::Map;
use crate::failure::Failure;
use crate::ids::{FunctionId, JobId, ObjectId, OwnerId, Party, RecordId, TableId, Version};
use crate::member::Health;
use crate::message::{Batch, Children, Ended, Fate, Miss, NodeToOwner, Order, Picks, Pieces, RequestId, Sources};
use crate::task::{Function, Job};
use crate::time::Time;
use crate::wire::{self, Blob};

/// The most input that is fetched ahead for tasks that have no slot yet.
const PREFETCH_BYTES: u64 = 256 << 20;

/// What one owner has sent ahead of its tasks.
#[derive(Debug, Default)]
pub(super) struct Client {
    job: Option<JobId>,
    functions: Map<FunctionId, Arc<Function>>,
    tables: Map<TableId, Arc<Table>>,
}

#[derive(Debug)]
struct Table {
    id: TableId,
    sources: Sources,
    expected_bytes: u64,
}

impl Client {
    pub fn job(&self) -> Option<JobId> {
        self.job
    }

    pub fn define(&mut self, function: Arc<Function>) {
        self.functions.insert(function.id, function);
    }

    pub fn undefine(&mut self, id: FunctionId) {
        self.functions.remove(&id);
    }

    pub fn set_table(&mut self, id: TableId, encoded: &[u8]) {
        let sources: Sources = wire::from_bytes(encoded).expect("an owner of our own version encoded it");
        self.tables.insert(id, Arc::new(Table { id, expected_bytes: sources.expected_bytes(), sources }));
    }

    pub fn forget_table(&mut self, id: TableId) {
        self.tables.remove(&id);
    }
}

#[derive(Debug)]
pub(super) struct Task {
    pub batch: Arc<Batch>,
    pub function: Option<Arc<Function>>,
    pub job: JobId,
    pub rank: Rank,
    pub arrived_at: Time,
    pub may_bounce: bool,
    /// It was among several that a worker held when it crashed, so it must run alone to be blamed or cleared.
    pub alone: bool,
    pub arguments: Blob,
    pub inputs: Inputs,
    pub stage: Stage,
    /// Orders the tasks that a worker has been sent.
    pub sent_as: u64,
    table: Option<(Arc<Table>, Picks)>,
    prefetched_bytes: u64,
}

#[derive(Debug)]
pub(super) enum Inputs {
    NotAskedFor,
    /// Since then.
    Coming(Time),
    Here(Pieces),
    /// Only an actor's call waits in this state, for its turn to be handed back.
    Missing(Miss),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Queued,
    /// It has a slot, and waits for its worker to start or its inputs to come.
    Assigned(OwnerId),
    Sent(OwnerId),
}

impl Task {
    pub fn worker(&self) -> Option<OwnerId> {
        match self.stage {
            Stage::Queued => None,
            Stage::Assigned(worker) | Stage::Sent(worker) => Some(worker),
        }
    }

    pub fn has_inputs(&self) -> bool {
        self.table.is_none() || matches!(self.inputs, Inputs::Here(_))
    }
}

impl Node {
    pub(super) fn client(&mut self, owner: OwnerId) -> &mut Client {
        self.clients.entry(owner).or_default()
    }

    pub(super) fn on_job(&mut self, owner: OwnerId, job: Arc<Job>) {
        self.client(owner).job = Some(job.id);
        if !self.post.is_dead(job.id.driver.into()) {
            self.make_contact(job.id.driver);
            let amend = |known: &mut JobQueues| known.job = job.clone();
            self.jobs.entry(job.id).and_modify(amend).or_insert_with(|| JobQueues::new(job));
        }
    }

    pub(super) fn on_run(&mut self, owner: OwnerId, batch: Arc<Batch>, orders: Vec<Order>) {
        // If the job has ended, the sender is about to be killed.
        let Some(job) = self.client(owner).job.filter(|job| self.jobs.contains_key(job)) else { return };
        let function = self.clients[&owner].functions.get(&batch.template.function).cloned();
        let mut last = None;
        for Order { serial, attempt, depth, may_bounce, arguments, inputs } in orders {
            let version = Version { record: RecordId { owner, serial, item: 0 }, attempt };
            let task = Task {
                batch: batch.clone(),
                function: function.clone(),
                job,
                rank: Rank { depth: Reverse(depth), arrival: self.new_id() },
                arrived_at: self.now,
                may_bounce,
                alone: false,
                arguments,
                inputs: Inputs::NotAskedFor,
                stage: Stage::Queued,
                sent_as: 0,
                table: inputs.map(|(table, picks)| (self.clients[&owner].tables[&table].clone(), picks)),
                prefetched_bytes: 0,
            };
            self.tasks.insert(version, Box::new(task));
            match batch.call {
                Some(call) => self.queue_call(call, version),
                None => self.enqueue(version),
            }
            self.prefetch(version);
            last = Some(version);
        }
        if batch.call.is_none() {
            last.into_iter().for_each(|version| self.dispatch.time_the_wait_of(self.now, version));
        }
    }

    pub(super) fn enqueue(&mut self, version: Version) {
        if self.is_leaving() {
            return self.end_task(version, Fate::Unstarted);
        }
        let task = self.tasks.get_mut(&version).expect("only a known task is queued");
        task.stage = Stage::Queued;
        match self.jobs.get_mut(&task.job) {
            Some(job) => job.insert(&task.batch.template.demand, task.rank, version),
            // Its worker handed it back after the job had ended.
            None => _ = self.remove_task(version),
        }
        self.dispatch.stir();
    }

    fn prefetch(&mut self, version: Version) {
        let Some(task) = self.tasks.get_mut(&version) else { return };
        let Some((table, _)) = &task.table else { return };
        if self.dispatch.prefetched_bytes + table.expected_bytes <= PREFETCH_BYTES.min(self.me.store_bytes / 4) {
            task.prefetched_bytes = table.expected_bytes;
            self.dispatch.prefetched_bytes += table.expected_bytes;
            self.fetch_inputs(version);
        }
    }

    pub(super) fn fetch_inputs(&mut self, version: Version) {
        if let Some(task) = self.tasks.get_mut(&version)
            && let (Some((table, picks)), Inputs::NotAskedFor) = (&task.table, &task.inputs)
        {
            let (table, picks) = (table.clone(), picks.clone());
            task.inputs = Inputs::Coming(self.now);
            match self.column((version.record.owner, table.id), &table.sources, &picks) {
                Some(column) => self.on_inputs(version, Ok(column)),
                None => self.gather(Purpose::Task(version), &table.sources, &picks, false),
            }
        }
    }

    pub(super) fn on_inputs(&mut self, version: Version, result: Result<Pieces, ObjectId>) {
        let Some(task) = self.tasks.get(&version) else { return };
        let result = result.map_err(|object| self.miss(task, object));
        let task = self.tasks.get_mut(&version).expect("it was just seen");
        match (result, task.batch.call) {
            (result, Some(call)) => {
                task.inputs = result.map_or_else(Inputs::Missing, Inputs::Here);
                self.actors.stir(call.actor, version.record.owner);
            }
            (Ok(pieces), None) => {
                task.inputs = Inputs::Here(pieces);
                self.workers.stir(task.worker());
            }
            (Err(miss), None) => self.end_task(version, Fate::InputMissing(miss)),
        }
    }

    fn miss(&self, task: &Task, object: ObjectId) -> Miss {
        let sought_for = if let Inputs::Coming(since) = task.inputs { self.now - since } else { Duration::ZERO };
        let mut sources = task.table.iter().flat_map(|(table, _)| &table.sources.0);
        let outcome = sources.find(|(record, _)| *record == object.record).map(|(_, outcome)| outcome);
        let is_silent = |keeper: &Party| self.health(*keeper) != Health::Fine;
        Miss {
            object,
            sought_for,
            may_pass: outcome.is_some_and(|it| it.has_suspect_keeper(object, |who| self.health(who))),
            cut_off: outcome.is_some_and(|it| it.keepers(object).iter().all(is_silent)),
            isolated: self.liveness.misses_many(),
        }
    }

    pub(super) fn on_reread(&mut self, worker: OwnerId, id: RequestId, version: Version) {
        match self.tasks.get(&version).and_then(|task| task.table.clone()) {
            Some((table, picks)) => self.gather(Purpose::Read(worker, id), &table.sources, &picks, true),
            None => self.deliver(Purpose::Read(worker, id), Err(version.record.object(0))),
        }
    }

    pub(super) fn on_cancel(&mut self, version: Version, force: bool, children: Children) {
        let cancelled = Failure::Cancelled { task: version.record };
        match self.tasks.get(&version).map(|task| task.stage) {
            None => {}
            Some(Stage::Sent(worker)) if force => self.kill_worker_for(worker, version, cancelled),
            Some(Stage::Sent(worker)) => self.tell_owner(worker, NodeToOwner::Interrupt { version, children }),
            Some(_) => self.end_task(version, Fate::failed(cancelled)),
        }
    }

    pub(super) fn on_reclaim(&mut self, version: Version) {
        if self.tasks.get(&version).is_some_and(|task| !task.has_inputs() && !matches!(task.stage, Stage::Sent(_))) {
            self.end_task(version, Fate::Unstarted);
        }
    }

    /// For an attempt that no worker will report on.
    pub(super) fn end_task(&mut self, version: Version, fate: Fate) {
        self.note_fate(version, &fate);
        if self.remove_task(version).is_some() {
            self.report_ended(Ended::new(version, fate));
        }
    }

    pub(super) fn remove_task(&mut self, version: Version) -> Option<Box<Task>> {
        let task = self.tasks.remove(&version)?;
        self.dispatch.prefetched_bytes -= task.prefetched_bytes;
        if matches!(task.inputs, Inputs::Coming(_)) {
            self.gathering.abandon(Purpose::Task(version));
        }
        match (task.worker(), task.batch.call) {
            (Some(worker), _) => self.unassign(worker, version),
            (None, Some(call)) => self.actors.stir(call.actor, version.record.owner),
            (None, None) => {
                if let Some(job) = self.jobs.get_mut(&task.job) {
                    job.remove(&task.batch.template.demand, task.rank);
                }
            }
        }
        Some(task)
    }

    pub(super) fn hand_back_queued_tasks(&mut self) {
        let queues = self.jobs.values().flat_map(|job| &job.queues);
        for version in queues.flat_map(|(_, queue)| queue.values().copied()).collect::<Vec<_>>() {
            self.end_task(version, Fate::Unstarted);
        }
    }

    /// Nobody is left to hear how a dead owner's tasks went. Calls that it made to actors still run, if they can.
    pub(super) fn drop_client(&mut self, owner: OwnerId) {
        if self.clients.remove(&owner).is_some() {
            let orphans = self.tasks.iter().filter(|(id, task)| id.record.owner == owner && task.batch.call.is_none());
            for version in orphans.map(|(version, _)| *version).collect::<Vec<_>>() {
                self.on_cancel(version, false, Children::Unwanted);
            }
        }
    }

    pub(super) fn end_job(&mut self, job: JobId) {
        if self.jobs.remove(&job).is_some() {
            self.kill_workers_of(job);
            let waiting = self.tasks.iter().filter(|(_, task)| task.job == job && task.worker().is_none());
            for version in waiting.map(|(version, _)| *version).collect::<Vec<_>>() {
                self.remove_task(version);
            }
            if self.jobs.is_empty() {
                self.cache.drop_unused(self.now, Default::default());
                self.tasks.shrink_to_fit();
            }
        }
    }
}
