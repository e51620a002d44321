//! The pieces of a large read that this process's node has sent ahead, so that the node need not keep them in its memory.
//! They wait here, and are put in their places when the message that completes the read arrives.

use std::mem;

use bytes::Bytes;

use crate::Map;
use crate::protocol::message::{Execution, InputPieces, ReadMiss, RequestId, StreamId};
use crate::protocol::wire::Blobs;

/// For each read, the pieces that have arrived, each with its position in the read.
#[derive(Debug, Default)]
pub(super) struct StreamedPieces(Map<StreamId, Vec<(u32, Bytes)>>);

impl StreamedPieces {
    pub fn add(&mut self, stream: StreamId, positions: Vec<u32>, pieces: Blobs) {
        self.0.entry(stream).or_default().extend(positions.into_iter().zip(pieces.0));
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

fn fill_gaps(mut pieces: Vec<Bytes>, streamed: Vec<(u32, Bytes)>) -> Blobs {
    streamed.into_iter().for_each(|(position, piece)| pieces[position as usize] = piece);
    Blobs(pieces)
}
