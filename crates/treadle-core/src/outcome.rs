//! What a ready record is, as told to anyone but its owner.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::failure::Failure;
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
