//! The outcome of a ready record, in the form in which its owner tells other endpoints of it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::protocol::failure::Failure;
use crate::protocol::ids::{Endpoint, ObjectId, RecordId};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::wire::{Blob, Blobs};

/// Says where a ready record's pieces are, or why the record has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The record's only piece, which is small enough to travel inside the message.
    Value(Blob),
    /// All of the record's pieces, which are small and found no room on two machines. A piece that has been freed is
    /// empty.
    Values(Arc<Blobs>),
    /// The pieces are small, and the owner keeps them in its own memory.
    WithOwner,
    /// The pieces are in the stores of these nodes.
    Stored(Arc<ReplicaLocations>),
    Failed(Arc<Failure>),
}

impl Outcome {
    /// Returns the size of the pieces that the outcome itself carries.
    pub(crate) fn value_bytes(&self) -> usize {
        match self {
            Self::Value(piece) => piece.len(),
            Self::Values(pieces) => pieces.bytes(),
            Self::WithOwner | Self::Stored(_) | Self::Failed(_) => 0,
        }
    }

    /// See [`ReplicaLocations::stored_as`].
    pub(crate) fn stored_as(&self, record: RecordId) -> RecordId {
        if let Self::Stored(locations) = self { locations.stored_as(record).record } else { record }
    }

    /// Returns the endpoints from which this object can be fetched.
    pub(crate) fn sources(&self, object: ObjectId) -> SmallVec<[Endpoint; 2]> {
        match self {
            Self::Stored(locations) => locations.holders_of(object.index).into_iter().map(Endpoint::Node).collect(),
            Self::WithOwner => smallvec![object.record.owner.into()],
            Self::Value(_) | Self::Values(_) | Self::Failed(_) => SmallVec::new(),
        }
    }
}
