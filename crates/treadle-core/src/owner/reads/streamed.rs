//! The pieces of a large read that this process's node has sent ahead, so that the node need not keep them in its memory.
//! They wait here, and are put in their places when the message that completes the read arrives. Meanwhile the process
//! may replace them with whatever it likes, such as copies.

use std::mem;

use bytes::Bytes;

use crate::Map;
use crate::protocol::message::{Execution, InputPieces, ReadMiss, RequestId, StreamId};
use crate::protocol::wire::Blobs;

#[derive(Debug, Default)]
pub(super) struct StreamedPieces(Map<StreamId, Stream>);

#[derive(Debug, Default)]
struct Stream {
    /// The pieces that have arrived, each with its position in the read.
    pieces: Vec<(u32, Bytes)>,
    /// How many of them have been in an [`Arrival`].
    announced: usize,
}

/// Pieces that have newly arrived for a read which is not complete yet.
#[derive(Debug)]
pub struct Arrival {
    pub pieces: Vec<Bytes>,
    stream: StreamId,
    first: usize,
}

impl StreamedPieces {
    pub fn add(&mut self, stream: StreamId, positions: Vec<u32>, pieces: Blobs) {
        self.0.entry(stream).or_default().pieces.extend(positions.into_iter().zip(pieces.0));
    }

    pub fn has_arrivals(&self) -> bool {
        self.0.values().any(|it| it.announced < it.pieces.len())
    }

    pub fn take_arrivals(&mut self) -> Vec<Arrival> {
        let arrival = |(&stream, Stream { pieces, announced }): (&StreamId, &mut Stream)| {
            let first = mem::replace(announced, pieces.len());
            Arrival { pieces: pieces[first..].iter().map(|(_, piece)| piece.clone()).collect(), stream, first }
        };
        self.0.iter_mut().map(arrival).filter(|it| !it.pieces.is_empty()).collect()
    }

    /// This does nothing if the read has since been completed, or has begun again.
    pub fn replace(&mut self, arrival: &Arrival, replacements: Vec<Bytes>) {
        let held = self.0.get_mut(&arrival.stream).into_iter().flat_map(|it| it.pieces.iter_mut().skip(arrival.first));
        for (((_, held), arrived), replacement) in held.zip(&arrival.pieces).zip(replacements) {
            if held.as_ptr_range() == arrived.as_ptr_range() {
                *held = replacement;
            }
        }
    }

    pub fn complete_read(&mut self, id: RequestId, result: Result<Blobs, ReadMiss>) -> Result<Blobs, ReadMiss> {
        let streamed = self.0.remove(&StreamId::Read(id)).unwrap_or_default();
        result.map(|last| fill_gaps(last.0, streamed))
    }

    pub fn complete_inputs(&mut self, executions: &mut [Execution]) {
        if self.0.is_empty() {
            return;
        }
        for execution in executions {
            if let Some(streamed) = self.0.remove(&StreamId::Task(execution.attempt_id)) {
                let last = mem::take(&mut execution.inputs).into_list();
                execution.inputs = InputPieces::Listed(fill_gaps(last, streamed));
            }
        }
    }

    pub fn discard(&mut self, stream: StreamId) {
        self.0.remove(&stream);
    }

    /// Discards the pieces of every `get`, and keeps the inputs of tasks.
    pub fn discard_reads(&mut self) {
        self.0.retain(|stream, _| matches!(stream, StreamId::Task(_)));
    }
}

fn fill_gaps(mut pieces: Vec<Bytes>, streamed: Stream) -> Blobs {
    streamed.pieces.into_iter().for_each(|(position, piece)| pieces[position as usize] = piece);
    Blobs(pieces)
}
