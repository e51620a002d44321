//! What processes say to each other so that a saved object outlives the worker that created it (`owner/inheritance`).

use serde::{Deserialize, Serialize};

use super::{IdRuns, RefsByPiece, RequestId, Sources};
use crate::protocol::ids::{Attempt, OwnerId, RecordId};
use crate::protocol::outcome::Outcome;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inheritance {
    /// From an heir to a creator: send me these once they are saved. Values up to `inline_bytes` may come with them.
    RequestStandby {
        records: IdRuns<RecordId>,
        inline_bytes: u32,
    },
    /// Answers `Request`. It is also sent unasked when a record that the heir has accepted has changed.
    StandbyRecords {
        saved: Vec<SavedRecord>,
        declined: Vec<RecordId>,
    },
    /// From an heir to a creator: I have standby copies of these. Answered by `Freed`, when they are.
    StandbyAccepted(IdRuns<RecordId>),
    Freed(IdRuns<RecordId>),

    /// From a worker to the driver: keep standby copies of these. Answered by `HandedOver`. `no_other_borrowers` means
    /// that the worker is exiting, and that no process but the driver borrows from it.
    HandOver {
        id: RequestId,
        saved: Vec<SavedRecord>,
        no_other_borrowers: bool,
    },
    HandedOver(RequestId),

    /// From a worker to the driver: I have standby copies of this creator's records, or I no longer have any.
    IsHeir {
        creator: OwnerId,
        is_heir: bool,
    },

    /// From a borrower to the driver: where are these records? Answered by `Found` and `NotFound`.
    Lookup {
        creator_died: bool,
        records: IdRuns<RecordId>,
    },
    Found(Sources),
    NotFound {
        creator_died: bool,
        records: IdRuns<RecordId>,
    },
    /// From the driver: a `Lookup` that found nothing, or has not been answered, would now have another answer.
    LookAgain,
}

/// All that a process needs to become the owner of a saved record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRecord {
    pub id: RecordId,
    /// Never `WithOwner`.
    pub outcome: Outcome,
    pub nested: RefsByPiece,
    pub one_copy: bool,
}

impl SavedRecord {
    pub(crate) fn records_inside(&self) -> impl Iterator<Item = RecordId> {
        self.nested.iter().flat_map(|(_, spans)| spans).map(|span| span.record)
    }

    /// The attempt whose copies it names, if it is stored.
    pub(crate) fn attempt(&self) -> Option<Attempt> {
        if let Outcome::Stored(locations) = &self.outcome { Some(locations.attempt) } else { None }
    }

    pub(crate) fn value_bytes(&self) -> usize {
        if let Outcome::Value(piece) = &self.outcome { piece.len() } else { 0 }
    }

    /// Roughly the bytes that these keep in memory.
    pub(crate) fn weight_of(records: &[Self]) -> usize {
        records.iter().map(|record| size_of::<Self>() + record.value_bytes()).sum()
    }

    #[cfg(test)]
    pub(crate) fn sample(id: RecordId, value: &[u8]) -> Self {
        Self { id, outcome: Outcome::Value(value.to_vec().into()), nested: Vec::new(), one_copy: false }
    }
}
