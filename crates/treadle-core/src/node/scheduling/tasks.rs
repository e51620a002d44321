//! The attempts that owners have placed here, from their arrival until a worker has them or they are handed back.

use std::cmp::Reverse;
use std::sync::Arc;

use super::clients::Table;
use super::inputs::Inputs;
use super::queues::Rank;
use crate::failure::Failure;
use crate::ids::{JobId, OwnerId, RecordId, Version};
use crate::message::{Batch, Children, Ended, Fate, NodeToOwner, Order, Picks};
use crate::node::Node;
use crate::task::Function;
use crate::time::Time;
use crate::wire::Blob;

#[derive(Debug)]
pub(crate) struct Task {
    pub batch: Arc<Batch>,
    pub function: Option<Arc<Function>>,
    pub job: JobId,
    pub rank: Rank,
    pub arrived_at: Time,
    pub may_bounce: bool,
    /// It was among several that a worker held when it crashed, so it must run alone to be blamed or cleared.
    pub alone: bool,
    /// Its owner cancelled it after it had been sent to a worker.
    pub is_cancelled: bool,
    pub arguments: Blob,
    pub inputs: Inputs,
    pub stage: Stage,
    /// Orders the tasks that a worker has been sent.
    pub sent_as: u64,
    pub table: Option<(Arc<Table>, Picks)>,
    pub prefetched_bytes: u64,
    /// The worker that has been sent some of its inputs ahead of the task itself.
    pub streamed_to: Option<OwnerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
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
    pub(crate) fn on_run(&mut self, owner: OwnerId, batch: Arc<Batch>, orders: Vec<Order>) {
        // If the job has ended, the sender is about to be killed.
        let Some(job) = self.client(owner).job().filter(|job| self.jobs.contains_key(job)) else { return };
        let function = self.clients[&owner].function(batch.template.function);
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
                is_cancelled: false,
                arguments,
                inputs: Inputs::NotAskedFor,
                stage: Stage::Queued,
                sent_as: 0,
                table: inputs.map(|(table, picks)| (self.clients[&owner].table(table), picks)),
                prefetched_bytes: 0,
                streamed_to: None,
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
            last.into_iter().for_each(|version| self.crowding.time_the_wait_of(self.now, version));
        }
    }

    pub(crate) fn enqueue(&mut self, version: Version) {
        if self.is_leaving() {
            return self.end_task(version, Fate::Unstarted);
        }
        self.withdraw_streamed_inputs(version);
        let task = self.tasks.get_mut(&version).expect("only a known task is queued");
        task.stage = Stage::Queued;
        match self.jobs.get_mut(&task.job) {
            Some(job) => job.insert(&task.batch.template.demand, task.rank, version),
            // Its worker handed it back after the job had ended.
            None => _ = self.remove_task(version),
        }
        self.dispatch.stir();
    }

    pub(crate) fn on_cancel(&mut self, version: Version, force: bool, children: Children) {
        let cancelled = Failure::Cancelled { task: version.record };
        let Some(task) = self.tasks.get_mut(&version) else { return };
        task.is_cancelled = true;
        match task.stage {
            Stage::Sent(worker) if force => self.kill_worker_for(worker, version, cancelled),
            Stage::Sent(worker) => self.tell_owner(worker, NodeToOwner::Interrupt { version, children }),
            _ => self.end_task(version, Fate::failed(cancelled)),
        }
    }

    pub(crate) fn on_reclaim(&mut self, version: Version) {
        if self.tasks.get(&version).is_some_and(|task| !task.has_inputs() && !matches!(task.stage, Stage::Sent(_))) {
            self.end_task(version, Fate::Unstarted);
        }
    }

    /// For an attempt that no worker will report on.
    pub(crate) fn end_task(&mut self, version: Version, fate: Fate) {
        self.note_fate(version, &fate);
        if self.remove_task(version).is_some() {
            self.report_ended(Ended::new(version, fate));
        }
    }

    pub(crate) fn remove_task(&mut self, version: Version) -> Option<Box<Task>> {
        let task = self.tasks.remove(&version)?;
        self.dispatch.prefetched_bytes -= task.prefetched_bytes;
        if matches!(task.inputs, Inputs::Coming) {
            self.gathering.abandon(version);
        }
        if let Some(worker) = task.streamed_to {
            self.tell_owner(worker, NodeToOwner::DropInputs(version));
        }
        if task.has_bulk_inputs() {
            self.dispatch.stir();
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

    pub(crate) fn hand_back_queued_tasks(&mut self) {
        let queues = self.jobs.values().flat_map(|job| &job.queues);
        for version in queues.flat_map(|(_, queue)| queue.values().copied()).collect::<Vec<_>>() {
            self.end_task(version, Fate::Unstarted);
        }
    }
}
