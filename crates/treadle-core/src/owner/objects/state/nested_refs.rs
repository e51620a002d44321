//! The refs inside tasks' results that this process has yet to count.
//!
//! One value may have millions of refs inside, so they are counted a part at a time. The worker that made the value keeps
//! them alive until all of them are counted and registered.

use std::collections::VecDeque;

use crate::protocol::ids::{AttemptId, OwnerId, RecordId, Span};
use crate::protocol::message::RefsByPiece;

#[derive(Debug, Default)]
pub struct NestedRefQueue {
    results: VecDeque<UncountedRefs>,
}

/// What is left to count of one result's refs.
#[derive(Debug)]
pub struct UncountedRefs {
    record: RecordId,
    attempt_id: AttemptId,
    worker: OwnerId,
    by_piece: RefsByPiece,
    /// How many of the last piece's refs are counted already.
    counted: usize,
}

impl UncountedRefs {
    pub fn new(record: RecordId, attempt_id: AttemptId, worker: OwnerId, by_piece: RefsByPiece) -> Self {
        Self { record, attempt_id, worker, by_piece, counted: 0 }
    }

    pub fn record(&self) -> RecordId {
        self.record
    }

    pub fn attempt_id(&self) -> AttemptId {
        self.attempt_id
    }

    pub fn worker(&self) -> OwnerId {
        self.worker
    }

    pub fn is_empty(&self) -> bool {
        self.by_piece.is_empty()
    }

    /// Takes at most `most` refs of one piece, and returns them with the index of that piece.
    pub fn take_part(&mut self, most: usize) -> Option<(u32, Vec<Span>)> {
        let (index, spans) = self.by_piece.last()?;
        let end = spans.len().min(self.counted + most);
        let part = (*index, spans[self.counted..end].to_vec());
        self.counted = end;
        if end == spans.len() {
            self.by_piece.pop();
            self.counted = 0;
        }
        Some(part)
    }
}

impl NestedRefQueue {
    pub fn is_empty(&self) -> bool {
        self.results.is_empty()
    }

    pub fn push(&mut self, refs: UncountedRefs) {
        self.results.push_back(refs);
    }

    pub fn pop(&mut self) -> Option<UncountedRefs> {
        self.results.pop_front()
    }

    /// The refs inside this record's pieces that have yet to be counted, and so are not yet listed in the record.
    pub fn uncounted_in(&self, id: RecordId) -> impl Iterator<Item = (u32, Vec<Span>)> {
        self.results.iter().filter(move |refs| refs.record == id).flat_map(|refs| {
            let mut by_piece = refs.by_piece.clone();
            by_piece.last_mut().into_iter().for_each(|(_, spans)| drop(spans.drain(..refs.counted)));
            by_piece
        })
    }
}
