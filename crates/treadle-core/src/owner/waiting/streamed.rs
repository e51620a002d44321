//! The pieces of a bulk read that this process's node has sent ahead of the read's end, so that the node need not hold them.
//! They wait here, and are put in their places when the read completes.

use bytes::Bytes;

use crate::Map;
use crate::owner::Owner;
use crate::protocol::ids::AttemptId;
use crate::protocol::message::{Execution, InputPieces, ReadMiss, RequestId, StreamId};
use crate::protocol::wire::Blobs;

#[derive(Debug, Default)]
pub(crate) struct StreamedPieces(Map<StreamId, Vec<(u32, Bytes)>>);

impl StreamedPieces {
    pub fn complete_read(&mut self, id: RequestId, result: Result<Blobs, ReadMiss>) -> Result<Blobs, ReadMiss> {
        let streamed = self.0.remove(&StreamId::Read(id)).unwrap_or_default();
        result.map(|last| merge(last.0, streamed))
    }

    pub fn complete_inputs(&mut self, executions: &mut [Execution]) {
        if self.0.is_empty() {
            return;
        }
        for execution in executions {
            if let Some(streamed) = self.0.remove(&StreamId::Task(execution.attempt_id)) {
                execution.inputs =
                    InputPieces::Listed(merge(std::mem::take(&mut execution.inputs).into_list(), streamed));
            }
        }
    }

    pub fn drop_inputs(&mut self, attempt_id: AttemptId) {
        self.0.remove(&StreamId::Task(attempt_id));
    }

    /// For a driver that has moved, and whose old node may never complete its reads.
    pub fn drop_reads(&mut self) {
        self.0.retain(|stream, _| matches!(stream, StreamId::Task(_)));
    }
}

fn merge(mut pieces: Vec<Bytes>, streamed: Vec<(u32, Bytes)>) -> Blobs {
    streamed.into_iter().for_each(|(position, piece)| pieces[position as usize] = piece);
    Blobs(pieces)
}

impl Owner {
    pub(crate) fn on_streamed(&mut self, stream: StreamId, positions: Vec<u32>, pieces: Blobs) {
        let is_wanted = match stream {
            StreamId::Task(_) => true,
            StreamId::Read(id) => {
                self.operations.reads.get(&id).is_some_and(|&operation| self.operations.is_open(operation))
            }
        };
        if is_wanted {
            self.streamed.0.entry(stream).or_default().extend(positions.into_iter().zip(pieces.0));
        } else {
            self.streamed.0.remove(&stream);
        }
    }
}
