//! A task's input pieces on their way to a worker.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::RequestId;
use crate::protocol::ids::AttemptId;
use crate::protocol::segment::Segment;
use crate::protocol::wire::Blobs;

/// Identifies the large read that some streamed pieces belong to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamId {
    /// The pieces are inputs of this attempt, and its `Execute` completes them.
    Task(AttemptId),
    /// The pieces belong to this read, and its `ReadResult` completes them.
    Read(RequestId),
}

/// The streamed inputs that a running task has yet to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputCursor {
    pub next: u32,
    pub end: u32,
    /// How many pieces of unknown size the next batch may have. Those of a hot reducer are far above their records' means, so
    /// this starts low, and follows what the batches turn out to weigh.
    pub most_unmeasured: u32,
}

impl InputCursor {
    /// Two batches fit in a link's shared arena, and neither is a bulk read.
    pub const BATCH_BYTES: u64 = 8 << 20;
    const GROWTH: u32 = 4;

    pub fn over(positions: std::ops::Range<u32>) -> Self {
        Self { next: positions.start, end: positions.end, most_unmeasured: 1 }
    }

    pub fn is_at_end(&self) -> bool {
        self.next >= self.end
    }

    pub fn advance(&mut self, pieces: usize, bytes: usize) {
        let fitting = pieces as u64 * Self::BATCH_BYTES / bytes.max(1) as u64;
        self.next += pieces as u32;
        self.most_unmeasured = fitting.clamp(1, self.most_unmeasured.saturating_mul(Self::GROWTH).into()) as u32;
    }
}

/// The inputs of one task. They always arrive as `Listed`.
#[derive(Clone, Debug)]
pub enum InputPieces {
    Listed(Blobs),
    /// Stands for the piece with this index in each segment. Every segment has that piece. The pieces are picked out
    /// when the message is encoded, which many threads can do at once, so the node's one core loop does no work for
    /// each piece.
    Column {
        segments: Arc<[Segment]>,
        index: u32,
        expected_bytes: usize,
    },
}

impl Default for InputPieces {
    fn default() -> Self {
        Self::Listed(Blobs::default())
    }
}

impl InputPieces {
    pub fn into_list(self) -> Vec<Bytes> {
        match self {
            Self::Listed(pieces) => pieces.0,
            Self::Column { segments, index, .. } => {
                segments.iter().map(|segment| segment.piece(index).expect("every segment has it")).collect()
            }
        }
    }

    pub(crate) fn expected_bytes(&self) -> usize {
        match self {
            Self::Listed(pieces) => pieces.bytes(),
            Self::Column { expected_bytes, .. } => *expected_bytes,
        }
    }
}

impl Serialize for InputPieces {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Listed(pieces) => pieces.serialize(serializer),
            column => Blobs(column.clone().into_list()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for InputPieces {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Blobs::deserialize(deserializer).map(Self::Listed)
    }
}
