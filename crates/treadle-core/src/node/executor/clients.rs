//! What one owner has defined on this node ahead of its tasks: its job, its functions and its input lists.

use std::sync::Arc;

use super::input_size::InputMeter;
use crate::Map;
use crate::protocol::ids::{FunctionId, InputListId, JobId};
use crate::protocol::message::{InputIndices, Sources};
use crate::protocol::piece::{ColumnHashes, IdHash};
use crate::protocol::task::Function;
use crate::protocol::wire;
use crate::protocol::wire::Blob;

#[derive(Debug, Default)]
pub(crate) struct Client {
    job: Option<JobId>,
    functions: Map<FunctionId, Arc<Function>>,
    input_lists: Map<InputListId, Arc<InputList>>,
}

/// The records from which several tasks each read one piece.
#[derive(Debug)]
pub(super) struct InputList {
    pub id: InputListId,
    pub sources: Arc<Sources>,
    pub meter: InputMeter,
    column_hashes: ColumnHashes,
}

impl InputList {
    pub fn new(id: InputListId, sources: Sources) -> Self {
        let column_hashes = ColumnHashes::of(sources.0.iter().map(|(record, outcome)| outcome.stored_as(*record)));
        Self { id, meter: InputMeter::new(&sources), sources: sources.into(), column_hashes }
    }

    /// Returns the hash of the ids of the objects that a task reads from this list.
    pub fn id_hash(&self, input_indices: &InputIndices) -> IdHash {
        match input_indices {
            InputIndices::Same(index) => self.column_hashes.at(*index),
            InputIndices::Each(indices) => {
                let objects = self
                    .sources
                    .0
                    .iter()
                    .zip(indices)
                    .map(|((record, it), &index)| it.stored_as(*record).object(index));
                objects.map(IdHash::of).fold(IdHash::default(), IdHash::followed_by)
            }
        }
    }
}

impl Client {
    pub(super) fn job(&self) -> Option<JobId> {
        self.job
    }

    pub(super) fn set_job(&mut self, job: JobId) {
        self.job = Some(job);
    }

    pub(super) fn function(&self, id: FunctionId) -> Option<Arc<Function>> {
        self.functions.get(&id).cloned()
    }

    pub(super) fn input_list(&self, id: InputListId) -> Arc<InputList> {
        self.input_lists[&id].clone()
    }

    pub fn define_function(&mut self, id: FunctionId, code: Blob) {
        self.functions.insert(id, Arc::new(Function { id, code }));
    }

    pub fn forget_function(&mut self, id: FunctionId) {
        self.functions.remove(&id);
    }

    pub fn define_input_list(&mut self, id: InputListId, encoded: &[u8]) {
        let sources: Sources = wire::from_bytes(encoded).expect("an owner with this protocol version encoded the list");
        self.input_lists.insert(id, Arc::new(InputList::new(id, sources)));
    }

    pub fn forget_input_list(&mut self, id: InputListId) {
        self.input_lists.remove(&id);
    }
}
