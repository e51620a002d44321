//! Getting a task its inputs: ahead of its slot if there is room for them, and otherwise once it has one.

use std::time::Duration;

use crate::node::Node;
use crate::node::cluster::local_health::LocalHealth;
use crate::node::reading::gather::Purpose;
use crate::protocol::ids::{AttemptId, Endpoint, ObjectId, OwnerId};
use crate::protocol::member::Health;
use crate::protocol::message::{AttemptResult, InputPieces, NodeToOwner, ReadMiss, RequestId, Sources};

/// The most input that is fetched ahead for tasks that have no slot yet.
const PREFETCH_BYTES: u64 = 256 << 20;

#[derive(Debug)]
pub(crate) enum Inputs {
    NotAskedFor,
    Coming,
    Here(InputPieces),
    /// Only an actor's call waits in this state, for its turn to be handed back.
    Missing(ReadMiss),
}

impl Node {
    pub(super) fn prefetch(&mut self, attempt_id: AttemptId) {
        let Some(task) = self.tasks.get_mut(&attempt_id) else { return };
        let Some((input_list, _)) = &task.input_list else { return };
        if self.dispatch.prefetched_bytes + input_list.expected_bytes <= PREFETCH_BYTES.min(self.me.store_bytes / 4) {
            task.prefetched_bytes = input_list.expected_bytes;
            self.dispatch.prefetched_bytes += input_list.expected_bytes;
            self.fetch_inputs(attempt_id);
        }
    }

    pub(crate) fn fetch_inputs(&mut self, attempt_id: AttemptId) {
        if let Some(task) = self.tasks.get_mut(&attempt_id)
            && let (Some((input_list, input_indices)), Inputs::NotAskedFor) = (&task.input_list, &task.inputs)
        {
            let (input_list, input_indices) = (input_list.clone(), input_indices.clone());
            task.inputs = Inputs::Coming;
            match self.pick_resolved_inputs(
                (attempt_id.record.owner, input_list.id),
                &input_list.sources,
                &input_indices,
            ) {
                Some(column) => self.on_inputs(attempt_id, Ok(column)),
                None => self.gather(Purpose::Task(attempt_id), &input_list.sources, &input_indices, false),
            }
        }
    }

    /// The worker that will run this task, if that is settled and it can be sent anything.
    pub(crate) fn worker_for_inputs(&self, attempt_id: AttemptId) -> Option<OwnerId> {
        let task = self.tasks.get(&attempt_id)?;
        let worker = task.batch.call.map_or(task.worker(), |call| self.actors.worker_of(call))?;
        self.workers.all.get(&worker).is_some_and(|worker| worker.attached).then_some(worker)
    }

    pub(crate) fn note_inputs_streamed(&mut self, attempt_id: AttemptId, worker: OwnerId) {
        self.tasks.get_mut(&attempt_id).expect("its worker was just looked up").streamed_to = Some(worker);
    }

    /// Call this when a task leaves a worker that it was never sent to. What was streamed there must be read again.
    pub(super) fn withdraw_streamed_inputs(&mut self, attempt_id: AttemptId) {
        let Some(task) = self.tasks.get_mut(&attempt_id) else { return };
        if let Some(worker) = task.streamed_to.take() {
            task.inputs = Inputs::NotAskedFor;
            self.gathering.abandon(attempt_id);
            self.tell_owner(worker, NodeToOwner::DropInputs(attempt_id));
        }
    }

    pub(crate) fn on_inputs(&mut self, attempt_id: AttemptId, result: Result<InputPieces, ReadMiss>) {
        let Some(task) = self.tasks.get_mut(&attempt_id) else { return };
        match (result, task.batch.call) {
            (result, Some(call)) => {
                task.inputs = result.map_or_else(Inputs::Missing, Inputs::Here);
                self.actors.stir(call.actor, attempt_id.record.owner);
            }
            (Ok(pieces), None) => {
                task.inputs = Inputs::Here(pieces);
                self.workers.stir(task.worker());
            }
            (Err(miss), None) => self.end_task(attempt_id, AttemptResult::InputMissing(miss)),
        }
    }

    pub(crate) fn miss(&self, sources: &Sources, object: ObjectId, sought_for: Duration) -> ReadMiss {
        let outcome = sources.0.iter().find(|(record, _)| *record == object.record).map(|(_, outcome)| outcome);
        let is_silent = |holder: &Endpoint| self.health(*holder) != Health::Healthy;
        let holders = outcome.map(|outcome| outcome.sources(object)).unwrap_or_default();
        let cut_off = outcome.is_some() && holders.iter().all(is_silent);
        let heard_at = holders.iter().map(|&holder| self.last_known_good(holder)).max().filter(|_| cut_off);
        ReadMiss {
            object,
            sought_for: heard_at.map_or(sought_for, |at| self.now - at),
            cut_off,
            isolated: self.local_health() >= LocalHealth::Degraded,
        }
    }

    pub(crate) fn on_reread(&mut self, worker: OwnerId, id: RequestId, attempt_id: AttemptId) {
        match self.tasks.get(&attempt_id).and_then(|task| task.input_list.clone()) {
            Some((input_list, input_indices)) => {
                self.gather(Purpose::Read(worker, id), &input_list.sources, &input_indices, true)
            }
            None => {
                let miss = self.miss(&Sources::default(), attempt_id.record.object(0), Duration::ZERO);
                self.deliver(Purpose::Read(worker, id), Err(miss));
            }
        }
    }
}
