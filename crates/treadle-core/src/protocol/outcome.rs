//! What a ready record is, as told to anyone but its owner.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::protocol::failure::Failure;
use crate::protocol::ids::{Endpoint, ObjectId};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::wire::Blob;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The record's only piece, small enough to travel with the news.
    Value(Blob),
    /// Small pieces that the owner keeps in its own memory.
    WithOwner,
    Stored(Arc<ReplicaLocations>),
    Failed(Arc<Failure>),
}

impl Outcome {
    /// Those who could serve this object.
    pub(crate) fn sources(&self, object: ObjectId) -> SmallVec<[Endpoint; 2]> {
        match self {
            Self::Stored(locations) => {
                locations.holders(locations.stripe_of(object.index)).into_iter().map(Endpoint::Node).collect()
            }
            Self::WithOwner => smallvec![object.record.owner.into()],
            Self::Value(_) | Self::Failed(_) => SmallVec::new(),
        }
    }
}
