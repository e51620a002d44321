//! The owners that place tasks here and the jobs that they belong to, from their first message to their death.

use std::sync::Arc;

use super::queues::JobQueues;
use crate::Map;
use crate::node::Node;
use crate::protocol::ids::{FunctionId, InputListId, JobId, OwnerId};
use crate::protocol::message::{ChildPolicy, InputIndices, Sources};
use crate::protocol::piece::{ColumnHashes, IdHash};
use crate::protocol::task::{Function, Job};
use crate::protocol::wire::{self, Blob};

/// What one owner has sent ahead of its tasks.
#[derive(Debug, Default)]
pub(crate) struct Client {
    job: Option<JobId>,
    functions: Map<FunctionId, Arc<Function>>,
    input_lists: Map<InputListId, Arc<InputList>>,
}

#[derive(Debug)]
pub(crate) struct InputList {
    pub id: InputListId,
    pub sources: Arc<Sources>,
    pub expected_bytes: u64,
    column_hashes: ColumnHashes,
}

impl InputList {
    /// The hash of the ids of the objects that a task picks from this table.
    pub fn id_hash(&self, input_indices: &InputIndices) -> IdHash {
        match input_indices {
            InputIndices::Same(index) => self.column_hashes.at(*index),
            InputIndices::Each(indices) => {
                let objects = self.sources.0.iter().zip(indices).map(|((record, _), &index)| record.object(index));
                objects.map(IdHash::of).fold(IdHash::default(), IdHash::followed_by)
            }
        }
    }
}

impl Client {
    pub fn job(&self) -> Option<JobId> {
        self.job
    }

    pub fn function(&self, id: FunctionId) -> Option<Arc<Function>> {
        self.functions.get(&id).cloned()
    }

    pub fn input_list(&self, id: InputListId) -> Arc<InputList> {
        self.input_lists[&id].clone()
    }

    pub fn define(&mut self, id: FunctionId, code: Blob) {
        self.functions.insert(id, Arc::new(Function { id, code }));
    }

    pub fn undefine(&mut self, id: FunctionId) {
        self.functions.remove(&id);
    }

    pub fn set_input_list(&mut self, id: InputListId, encoded: &[u8]) {
        let sources: Sources = wire::from_bytes(encoded).expect("an owner of our own version encoded it");
        let column_hashes = ColumnHashes::of(sources.0.iter().map(|(record, _)| *record));
        self.input_lists.insert(
            id,
            Arc::new(InputList {
                id,
                expected_bytes: sources.expected_bytes(),
                sources: sources.into(),
                column_hashes,
            }),
        );
    }

    pub fn forget_input_list(&mut self, id: InputListId) {
        self.input_lists.remove(&id);
    }
}

impl Node {
    pub(crate) fn client(&mut self, owner: OwnerId) -> &mut Client {
        self.clients.entry(owner).or_default()
    }

    pub(crate) fn on_job(&mut self, owner: OwnerId, job: Arc<Job>) {
        self.client(owner).job = Some(job.id);
        if !self.transport.is_dead(job.id.driver.into()) {
            self.make_contact(job.id.driver);
            let amend = |known: &mut JobQueues| known.job = job.clone();
            self.jobs.entry(job.id).and_modify(amend).or_insert_with(|| JobQueues::new(job));
        }
    }

    /// Nobody is left to hear how a dead owner's tasks went. Calls that it made to actors still run, if they can.
    pub(crate) fn drop_client(&mut self, owner: OwnerId) {
        if self.clients.remove(&owner).is_some() {
            let orphans = self.tasks.iter().filter(|(id, task)| id.record.owner == owner && task.batch.call.is_none());
            for attempt_id in orphans.map(|(attempt_id, _)| *attempt_id).collect::<Vec<_>>() {
                self.on_cancel(attempt_id, false, ChildPolicy::Unwanted);
            }
        }
    }

    pub(crate) fn end_job(&mut self, job: JobId) {
        if self.jobs.remove(&job).is_some() {
            self.kill_workers_of(job);
            let waiting = self.tasks.iter().filter(|(_, task)| task.job == job && task.worker().is_none());
            for attempt_id in waiting.map(|(attempt_id, _)| *attempt_id).collect::<Vec<_>>() {
                self.remove_task(attempt_id);
            }
            if self.jobs.is_empty() {
                self.cache.drop_unused(self.now, Default::default());
                self.tasks.shrink_to_fit();
            }
        }
    }
}
