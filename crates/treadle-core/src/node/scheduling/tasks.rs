//! The attempts that owners have placed here, from their arrival until a worker has them or they are handed back.

use std::cmp::Reverse;
use std::sync::Arc;

use super::clients::InputList;
use super::inputs::Inputs;
use super::queues::Rank;
use crate::node::Node;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, JobId, OwnerId, RecordId};
use crate::protocol::message::{AttemptReport, AttemptResult, Batch, ChildPolicy, InputIndices, NodeToOwner, TaskSpec};
use crate::protocol::task::Function;
use crate::protocol::time::Time;
use crate::protocol::wire::Blob;

#[derive(Debug)]
pub(crate) struct Task {
    pub batch: Arc<Batch>,
    pub function: Option<Arc<Function>>,
    pub job: JobId,
    pub rank: Rank,
    pub arrived_at: Time,
    pub may_spill_back: bool,
    /// It was among several that a worker held when it crashed, so it must run alone to be blamed or cleared.
    pub alone: bool,
    /// Its owner cancelled it after it had been sent to a worker.
    pub is_cancelled: bool,
    pub arguments: Blob,
    pub inputs: Inputs,
    pub stage: Stage,
    /// Orders the tasks that a worker has been sent.
    pub sent_as: u64,
    pub input_list: Option<(Arc<InputList>, InputIndices)>,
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
        self.input_list.is_none() || matches!(self.inputs, Inputs::Here(_))
    }
}

impl Node {
    pub(crate) fn on_run_tasks(&mut self, owner: OwnerId, batch: Arc<Batch>, specs: Vec<TaskSpec>) {
        // If the job has ended, the sender is about to be killed.
        let Some(job) = self.client(owner).job().filter(|job| self.jobs.contains_key(job)) else { return };
        let function = self.clients[&owner].function(batch.template.function);
        let mut last = None;
        for TaskSpec { serial, attempt, depth, may_spill_back, arguments, inputs } in specs {
            let attempt_id = AttemptId { record: RecordId { owner, serial, item: 0 }, attempt };
            let task = Task {
                batch: batch.clone(),
                function: function.clone(),
                job,
                rank: Rank { depth: Reverse(depth), arrival: self.new_id() },
                arrived_at: self.now,
                may_spill_back,
                alone: false,
                is_cancelled: false,
                arguments,
                inputs: Inputs::NotAskedFor,
                stage: Stage::Queued,
                sent_as: 0,
                input_list: inputs
                    .map(|(input_list, input_indices)| (self.clients[&owner].input_list(input_list), input_indices)),
                prefetched_bytes: 0,
                streamed_to: None,
            };
            self.tasks.insert(attempt_id, Box::new(task));
            match batch.call {
                Some(call) => self.queue_call(call, attempt_id),
                None => self.enqueue(attempt_id),
            }
            self.prefetch(attempt_id);
            last = Some(attempt_id);
        }
        if batch.call.is_none() {
            last.into_iter().for_each(|attempt_id| self.crowding.time_the_wait_of(self.now, attempt_id));
        }
    }

    pub(crate) fn enqueue(&mut self, attempt_id: AttemptId) {
        if self.is_leaving() {
            return self.end_task(attempt_id, AttemptResult::NotStarted);
        }
        self.withdraw_streamed_inputs(attempt_id);
        let task = self.tasks.get_mut(&attempt_id).expect("only a known task is queued");
        task.stage = Stage::Queued;
        match self.jobs.get_mut(&task.job) {
            Some(job) => job.insert(&task.batch.template.demand, task.rank, attempt_id),
            // Its worker handed it back after the job had ended.
            None => _ = self.remove_task(attempt_id),
        }
        self.dispatch.stir();
    }

    pub(crate) fn on_cancel(&mut self, attempt_id: AttemptId, force: bool, children: ChildPolicy) {
        let cancelled = Failure::Cancelled { task: attempt_id.record };
        let Some(task) = self.tasks.get_mut(&attempt_id) else { return };
        task.is_cancelled = true;
        match task.stage {
            Stage::Sent(worker) if force => self.kill_worker_for(worker, attempt_id, cancelled),
            Stage::Sent(worker) => self.tell_owner(worker, NodeToOwner::Interrupt { attempt_id, children }),
            _ => self.end_task(attempt_id, AttemptResult::failed(cancelled)),
        }
    }

    pub(crate) fn on_recall_attempt(&mut self, attempt_id: AttemptId) {
        if self.tasks.get(&attempt_id).is_some_and(|task| !task.has_inputs() && !matches!(task.stage, Stage::Sent(_))) {
            self.end_task(attempt_id, AttemptResult::NotStarted);
        }
    }

    /// For an attempt that no worker will report on.
    pub(crate) fn end_task(&mut self, attempt_id: AttemptId, result: AttemptResult) {
        self.note_result(attempt_id, &result);
        if self.remove_task(attempt_id).is_some() {
            self.report_ended(AttemptReport::new(attempt_id, result));
        }
    }

    pub(crate) fn remove_task(&mut self, attempt_id: AttemptId) -> Option<Box<Task>> {
        let task = self.tasks.remove(&attempt_id)?;
        self.dispatch.prefetched_bytes -= task.prefetched_bytes;
        if matches!(task.inputs, Inputs::Coming) {
            self.gathering.abandon(attempt_id);
        }
        if let Some(worker) = task.streamed_to {
            self.tell_owner(worker, NodeToOwner::DropInputs(attempt_id));
        }
        if task.has_bulk_inputs() {
            self.dispatch.stir();
        }
        match (task.worker(), task.batch.call) {
            (Some(worker), _) => self.unassign(worker, attempt_id),
            (None, Some(call)) => self.actors.stir(call.actor, attempt_id.record.owner),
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
        for attempt_id in queues.flat_map(|(_, queue)| queue.values().copied()).collect::<Vec<_>>() {
            self.end_task(attempt_id, AttemptResult::NotStarted);
        }
    }
}
