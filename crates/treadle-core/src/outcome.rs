//! What a ready record is, as told to anyone but its owner.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::failure::Failure;
use crate::ids::{ObjectId, Party};
use crate::seal::Seal;
use crate::wire::Blob;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The record's only piece, small enough to travel with the news.
    Value(Blob),
    /// Small pieces that the owner keeps in its own memory.
    WithOwner,
    Stored(Arc<Seal>),
    Failed(Arc<Failure>),
}

impl Outcome {
    /// Those who could serve this object.
    pub(crate) fn keepers(&self, object: ObjectId) -> SmallVec<[Party; 2]> {
        match self {
            Self::Stored(seal) => seal.holders(seal.stripe_of(object.index)).into_iter().map(Party::Node).collect(),
            Self::WithOwner => smallvec![object.record.owner.into()],
            Self::Value(_) | Self::Failed(_) => SmallVec::new(),
        }
    }
}
