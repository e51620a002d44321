//! Cuts the inputs that a task streams into batches, by the real sizes of the pieces that this node holds.
//!
//! The first batch goes with the task, as ordinary inputs do. So a stream that fits in one batch costs what plain arguments cost,
//! and the node keeps nothing more for it.

use std::ops::Range;
use std::sync::Arc;

use super::clients::InputList;
use super::input_size::{InputSize, Piece};
use crate::node::context::Context;
use crate::node::reader::BULK_FROM_BYTES;
use crate::node::store::PartTable;
use crate::protocol::ids::{AttemptId, ObjectId};
use crate::protocol::message::{InputCursor, InputIndices, NodeToOwner, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::scale::Scale;

/// A larger piece is read only when its task asks for it.
const MOST_BYTES_AHEAD: u64 = 64 << 20;
/// A batch has no more than this, even if each piece whose size is unknown is the largest of its record.
const MOST_BYTES_AT_WORST: u64 = 4 * InputCursor::BATCH_BYTES;

/// All the inputs of a task that has more than one batch to read.
#[derive(Debug)]
pub(super) struct StreamedInputs {
    list: Arc<InputList>,
    indices: InputIndices,
    /// How many of them go with the task.
    given: usize,
    /// The positions of the others, less those that the task has read. A task may read its several streams in any order.
    unread: Vec<Range<u32>>,
    /// Whether the owner has lost some input, and so needs to know which are unread.
    is_reporting: bool,
}

impl StreamedInputs {
    /// Leaves in `inputs` those that go with the task, whose inputs are streamed from position `from` on.
    pub fn split_off(
        scale: Scale,
        parts: &PartTable,
        inputs: &mut Option<(Arc<InputList>, InputIndices)>,
        from: u32,
    ) -> Option<Box<Self>> {
        let (list, indices) = inputs.clone()?;
        let (count, mut all) =
            (list.sources.0.len(), Self { list, indices, given: 0, unread: Vec::new(), is_reporting: false });
        all.given = all.next_batch(scale, parts, InputCursor::over(from..count as u32), true).end;
        if all.given == count {
            return None;
        }
        all.unread.push(all.given as u32..count as u32);
        // The reader takes `Same` for a column of the whole list that has this id.
        let each = InputIndices::Each((0..all.given).map(|position| all.indices.at(position)).collect());
        *inputs = (all.given > 0).then(|| (Arc::new(InputList::new(all.list.id, all.slice(0..all.given).0)), each));
        Some(Box::new(all))
    }

    /// Adds what the task will hold beside its first batch. A loop still has one value while it asks for the next, by which
    /// time the one after that is on its way.
    pub fn add_budget(&self, scale: Scale, parts: &PartTable, size: &mut InputSize) {
        let largest = (self.given..self.list.sources.0.len()).map(|position| self.weigh(parts, position).0).max();
        size.bytes += (3 * largest.unwrap_or(0)).max(scale.of(InputCursor::BATCH_BYTES));
        size.is_bulk = size.bytes > scale.of(BULK_FROM_BYTES);
    }

    pub fn next_batch(&self, scale: Scale, parts: &PartTable, cursor: InputCursor, is_ahead: bool) -> Range<usize> {
        let end = self.list.sources.0.len().min(cursor.end as usize);
        let (start, mut total, mut unmeasured) = (end.min(cursor.next as usize), 0, 0);
        let mut at_worst = 0;
        let is_too_much = |&position: &usize| {
            let (bytes, is_exact) = self.weigh(parts, position);
            (total, unmeasured) = (total + bytes, unmeasured + u32::from(!is_exact));
            at_worst += match &self.list.sources.0[position].1 {
                Outcome::Stored(locations) if !is_exact => bytes.max(u64::from(locations.largest_kib) << 10),
                _ => bytes,
            };
            if position == start {
                is_ahead && bytes > scale.of(MOST_BYTES_AHEAD)
            } else {
                total > scale.of(InputCursor::BATCH_BYTES)
                    || unmeasured > cursor.most_unmeasured
                    || at_worst > MOST_BYTES_AT_WORST
            }
        };
        start..(start..end).find(is_too_much).unwrap_or(end)
    }

    pub fn note_read(&mut self, ctx: &mut Context, attempt_id: AttemptId, read: Range<u32>) {
        let around = |it: &Range<u32>| [it.start..it.end.min(read.start), it.start.max(read.end)..it.end];
        self.unread = self.unread.iter().flat_map(around).filter(|it| !it.is_empty()).collect();
        if self.is_reporting {
            self.report(ctx, attempt_id);
        }
    }

    pub fn start_reporting(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        if !std::mem::replace(&mut self.is_reporting, true) {
            self.report(ctx, attempt_id);
        }
    }

    fn report(&self, ctx: &mut Context, attempt_id: AttemptId) {
        let positions = self.unread.clone();
        ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::InputsUnread { attempt_id, positions });
    }

    pub fn last(&self) -> ObjectId {
        let position = self.list.sources.0.len() - 1;
        self.list.sources.0[position].0.object(self.indices.at(position))
    }

    pub fn slice(&self, positions: Range<usize>) -> (Sources, InputIndices) {
        let indices = InputIndices::of(positions.clone().map(|position| self.indices.at(position)));
        (Sources(self.list.sources.0[positions].to_vec()), indices)
    }

    /// Returns a piece's size, and whether that is exact.
    fn weigh(&self, parts: &PartTable, position: usize) -> (u64, bool) {
        match &self.list.sources.0[position].1 {
            Outcome::Value(piece) => (piece.len() as u64, true),
            Outcome::Values(pieces) => {
                (pieces.0.get(self.indices.at(position) as usize).map_or(0, |piece| piece.len() as u64), true)
            }
            Outcome::Stored(locations) => {
                let piece = Piece::look_up(parts, &self.list.sources, &self.indices, position);
                (piece.bytes, piece.is_here || locations.pieces == 1)
            }
            _ => (0, false),
        }
    }
}
