//! What stands in for pickled values and arguments.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treadle_core::owner::Hints;
use treadle_core::protocol::ids::{ObjectId, RecordId, Span};
use treadle_core::protocol::{piece, wire};

use super::Context;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ref {
    Object(ObjectId),
    Actor(RecordId),
}

impl Ref {
    pub fn object(self) -> ObjectId {
        match self {
            Self::Object(object) => object,
            Self::Actor(actor) => actor.object(0),
        }
    }

    pub fn unless_actor(self) -> Option<ObjectId> {
        if let Self::Object(object) = self { Some(object) } else { None }
    }
}

pub fn spans(objects: impl IntoIterator<Item = ObjectId>) -> Vec<Span> {
    let mut spans = Vec::new();
    objects.into_iter().for_each(|object| Span::push(&mut spans, object));
    spans
}

pub fn spans_of(refs: &[Ref]) -> Vec<Span> {
    spans(refs.iter().map(|held| held.object()))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Value {
    /// The same for all that one attempt made, and for any attempt that is deterministic.
    pub stamp: u64,
    /// Its place among a task's returns.
    pub index: u32,
    pub refs: Vec<Ref>,
    pub hints: Hints,
}

impl Value {
    /// `id` is given the piece's length, and says which object it is to be.
    pub fn to_piece(&self, padding: usize, id: impl FnOnce(usize) -> ObjectId) -> Bytes {
        let mut piece = Vec::new();
        piece::write(&mut piece, 0, &padded(self, padding));
        let object = id(piece.len());
        piece::bind(&mut piece, piece::IdHash::of(object));
        piece.into()
    }

    /// `None` if its checksum fails.
    pub fn from_piece(piece: &[u8], object: ObjectId) -> Option<Self> {
        piece::open(piece, object).map(|(_, body)| wire::from_bytes(body).expect("a sound piece holds a value"))
    }
}

/// A task's arguments: the refs that it is given, and what it is to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Call {
    pub refs: Vec<Ref>,
    pub hints: Hints,
    pub depth: u32,
    pub under_actor: bool,
    pub steps: u32,
    pub sleep: Duration,
    /// For all its returns together, or for each item of a stream.
    pub result_bytes: usize,
    pub items: u32,
    pub deterministic: bool,
    pub end: CallEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallEnd {
    Return,
    Raise,
    /// Raises something retryable, on about half of its attempts.
    Flake,
    ExitActor,
}

pub fn padded(value: &impl Serialize, padding: usize) -> Vec<u8> {
    let mut bytes = wire::to_bytes(value);
    bytes.resize(bytes.len() + padding, 0);
    bytes
}

impl Context<'_> {
    /// Either side of each size at which the runtime treats values differently.
    pub(super) fn draw_size(&mut self) -> usize {
        match self.features.stored_values {
            true if self.features.huge_values && self.rng.one_in(4) => wire::SHARE_FROM_BYTES,
            true => self.rng.of([0, 0, 3_000, 34_000, 34_000, 66_000, 66_000]),
            false => self.rng.of([0, 0, 3_000]),
        }
    }
}
