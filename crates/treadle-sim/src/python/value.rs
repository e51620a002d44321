//! The simulator's stand-ins for pickled values and task arguments.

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
    /// Identifies the attempt that made the value. All deterministic attempts at one task have the same stamp.
    pub stamp: u64,
    /// The value's position among its task's return values.
    pub index: u32,
    pub refs: Vec<Ref>,
    pub hints: Hints,
}

impl Value {
    /// Serialises the value. The function `id` is given the piece's length, and returns the id of the object.
    pub fn to_piece(&self, padding: usize, id: impl FnOnce(usize) -> ObjectId) -> Bytes {
        let mut piece = Vec::new();
        piece::write(&mut piece, 0, &padded(self, padding));
        let object = id(piece.len());
        piece::bind(&mut piece, piece::IdHash::of(object));
        piece.into()
    }

    /// Deserialises a value, or returns `None` if the piece fails its checksum.
    pub fn from_piece(piece: &[u8], object: ObjectId) -> Option<Self> {
        piece::open(piece, object).map(|(_, body)| wire::from_bytes(body).expect("a sound piece holds a value"))
    }
}

/// A task's arguments, which are the refs that the task is given and a description of what it is to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Call {
    pub refs: Vec<Ref>,
    pub hints: Hints,
    pub depth: u32,
    pub under_actor: bool,
    pub steps: u32,
    pub sleep: Duration,
    /// The size of all the return values together, or of each item of a stream.
    pub result_bytes: usize,
    pub items: u32,
    pub deterministic: bool,
    pub end: CallEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallEnd {
    Return,
    Raise,
    /// The task raises a retryable exception on about half of its attempts.
    Flake,
    ExitActor,
}

pub fn padded(value: &impl Serialize, padding: usize) -> Vec<u8> {
    let mut bytes = wire::to_bytes(value);
    bytes.resize(bytes.len() + padding, 0);
    bytes
}

impl Context<'_> {
    /// Draws a value's size. The choices lie on both sides of each size at which the runtime treats values differently.
    pub(super) fn draw_size(&mut self) -> usize {
        match self.features.stored_values {
            true if self.features.huge_values && self.rng.one_in(4) => wire::SHARE_FROM_BYTES,
            true => self.rng.of([0, 0, 3_000, 34_000, 34_000, 66_000, 66_000]),
            false => self.rng.of([0, 0, 3_000]),
        }
    }
}
