//! The messages with which a saved object outlives the worker that created it.
//!
//! The *creator* is the worker that owns a record. An *heir* is a process that keeps a standby copy of the record's
//! metadata. If the creator dies, the heirs give their copies to the driver, which becomes the owner.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{IdRuns, RefsByPiece, RequestId, Sources};
use crate::protocol::ids::{Attempt, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::outcome::Outcome;
use crate::protocol::task::{Function, Template};
use crate::protocol::wire::Blob;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inheritance {
    /// From an heir to a creator: asks for standby copies of these records once they are saved. Values of up to
    /// `inline_bytes` may be included. Answered by `StandbyRecords`.
    RequestStandby { records: IdRuns<RecordId>, inline_bytes: u32 },
    /// From a creator to an heir, in answer to `RequestStandby`. `declined` lists the records that cannot be inherited.
    /// The creator also sends this unasked when a record that the heir has accepted has changed.
    StandbyRecords { saved: Vec<SavedRecord>, declined: Vec<RecordId> },
    /// From an heir to a creator: says that the heir keeps standby copies of these records. Answered by `Freed`, when
    /// the creator frees them.
    StandbyAccepted(IdRuns<RecordId>),
    /// From a creator to an heir: says that these records have been freed, so the heir can drop its standby copies.
    Freed(IdRuns<RecordId>),

    /// From a worker to the driver: asks the driver to keep standby copies of these records. `no_other_borrowers` means
    /// that the worker is exiting, and that no process but the driver borrows from it. Answered by `HandedOver`.
    /// The driver keeps the `escaped` objects until the job ends, because refs to them were pickled by hand.
    HandOver { id: RequestId, saved: Vec<SavedRecord>, escaped: Vec<Span>, no_other_borrowers: bool },
    /// From the driver to a worker, in answer to `HandOver`: says that the driver has the records.
    HandedOver(RequestId),
    /// From a worker to the driver: says that a borrowed ref has been pickled by hand. The driver keeps the object until the
    /// job ends, since the worker's own borrow would end if it crashed.
    Escaped(Span),

    /// From a worker to the driver, or to an heir that is to pass it on to a slow driver: gives the next part of a worker's
    /// lineage. The sender numbers its messages by `position`. Answered by `LineageKept`.
    Lineage { position: u64, lineage: Arc<SavedLineage> },
    /// Answers the `Lineage` that had this position.
    LineageKept(u64),

    /// From a worker to the driver: says that the worker has standby copies of this creator's records, or no longer has
    /// any.
    IsHeir { creator: OwnerId, is_heir: bool },

    /// From a borrower to the driver, when a creator does not answer: asks where these records are. Answered by `Found`
    /// and `NotFound`.
    Lookup { creator_died: bool, records: IdRuns<RecordId> },
    /// From the driver to a borrower, in answer to `Lookup`: gives the outcomes of the records that the driver knows.
    Found(Sources),
    /// From the driver to a borrower, in answer to `Lookup`: lists the records of which the driver has no standby copy.
    NotFound { creator_died: bool, records: IdRuns<RecordId> },
    /// From the driver to a borrower: says that a `Lookup` which found nothing, or has not been answered, would now
    /// have another answer. The borrower repeats its lookups.
    LookAgain,
}

/// Everything that a process needs in order to become the owner of a saved record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRecord {
    pub id: RecordId,
    /// The outcome is never `WithOwner`, since the pieces must outlive their owner.
    pub outcome: Outcome,
    pub nested: RefsByPiece,
    pub one_copy: bool,
}

/// One part of what a worker tells the driver of its lineage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedLineage {
    pub creator: OwnerId,
    /// It rises with each part of one creator. A part that an heir has passed on may arrive twice.
    pub number: u64,
    pub entries: Vec<LineageEntry>,
    /// The workers' records that the tasks need, and cannot compute again.
    pub records: Vec<SavedRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LineageEntry {
    /// A task comes after the results that are its inputs.
    Task(Box<SavedTask>),
    /// The digest of an earlier task's own record, or of one of its items.
    Result { id: RecordId, digest: u64 },
    /// The creator no longer keeps this task or this item.
    Forgotten(RecordId),
    /// An earlier task needs this object, which was passed by value. The driver keeps a copy, or has the nodes make one more.
    Argument(RecordId),
}

impl LineageEntry {
    /// Returns roughly the bytes that the entry keeps in memory.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Self>() + if let Self::Task(task) = self { task.weight() } else { 0 }
    }
}

/// Everything that the driver needs in order to run a worker's task again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedTask {
    pub id: RecordId,
    pub template: Arc<Template>,
    /// The function, unless an earlier task in the same message has it.
    pub function: Option<Arc<Function>>,
    pub arguments: Blob,
    pub inputs: Vec<ObjectId>,
    /// The refs inside the arguments and inside the function.
    pub nested: Vec<Span>,
    /// The inputs that cannot be computed again, and then those refs. The driver keeps these refs, some of which are weak.
    pub held: Vec<Span>,
}

/// An unfinished task that a worker gives to the driver. Its inputs and its actor may be earlier tasks of the same message.
/// Everything else that it needs is among its `held` refs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferredTask {
    pub task: SavedTask,
    /// The actor that is called, if the task is a method.
    pub actor: Option<RecordId>,
}

impl SavedTask {
    /// Returns roughly the bytes that the task keeps in memory.
    pub(crate) fn weight(&self) -> usize {
        let code = self.function.as_ref().map_or(0, |function| function.code.len());
        let refs = size_of_val(&self.inputs[..]) + size_of_val(&self.nested[..]) + size_of_val(&self.held[..]);
        size_of::<Self>() + code + self.arguments.len() + refs
    }
}

impl SavedRecord {
    pub(crate) fn records_inside(&self) -> impl Iterator<Item = RecordId> {
        self.nested.iter().flat_map(|(_, spans)| spans).map(|span| span.record)
    }

    /// Returns the attempt whose replicas the outcome names, if the record is stored.
    pub(crate) fn attempt(&self) -> Option<Attempt> {
        if let Outcome::Stored(locations) = &self.outcome { Some(locations.attempt) } else { None }
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        let copies = if self.one_copy { 1 } else { 2 };
        if let Outcome::Stored(locations) = &self.outcome { copies * locations.bytes } else { 0 }
    }

    pub(crate) fn value_bytes(&self) -> usize {
        self.outcome.value_bytes()
    }

    /// Returns roughly the bytes that these records keep in memory.
    pub(crate) fn weight_of(records: &[Self]) -> usize {
        records.iter().map(|record| size_of::<Self>() + record.value_bytes()).sum()
    }

    #[cfg(test)]
    pub(crate) fn sample(id: RecordId, value: &[u8]) -> Self {
        Self { id, outcome: Outcome::Value(value.to_vec().into()), nested: Vec::new(), one_copy: false }
    }
}
