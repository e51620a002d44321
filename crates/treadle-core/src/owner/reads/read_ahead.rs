//! Reads ahead for a task that gets a long list of refs in order, a few at a time, as a kernel does for a file.
//!
//! Each `get` is a round trip to the node, which costs far more than its few small pieces do. So from the second `get` that
//! follows the list's order, the saved objects that come next are read in the background. That is only a cache. It waits for no
//! pending object, reports no miss, and delays a `get` by at most two ticks, so it never changes what a `get` returns or raises.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::owner::objects::{Objects, Readability};
use crate::owner::session::Context;
use crate::protocol::ids::{ObjectId, Span};
use crate::protocol::message::{InputCursor, InputIndices, OwnerToNode, RequestId, Sources};

const LEAST_LIST: usize = 64;
const LONGEST_LIST: usize = 1 << 20;
/// At most this many objects are read ahead for each that the task has asked for, which bounds the waste if it stops.
const AHEAD_PER_OBJECT_READ: usize = 16;

/// Positions count from the first list that this process was ever given, so that those of an old list match nothing.
#[derive(Debug, Default)]
pub(super) struct ReadAhead {
    /// The list, from the start of the latest `get` on. A piece is empty unless it has been read ahead.
    slots: VecDeque<(ObjectId, Bytes)>,
    first_slot: usize,
    list_start: usize,
    /// Where the next `get` must begin to be in order.
    next: usize,
    /// The end of what has been read ahead, or is being.
    read_to: usize,
    coming: Option<(RequestId, Vec<usize>)>,
    has_new_read: bool,
    /// The mean size of the pieces in the latest read. A hot reducer's are far above their records' means.
    seen_piece_bytes: u64,
    streamed_bytes: usize,
}

pub(super) enum Found {
    All(Vec<Bytes>),
    Coming,
    NotAll,
}

impl ReadAhead {
    /// A very long list arrives in several parts.
    pub fn on_refs_arrived(&mut self, ctx: &Context, spans: &[Span]) {
        let count: usize = spans.iter().map(|span| span.indices().len()).sum();
        if count < ctx.scale().of(LEAST_LIST).max(2) {
            return;
        }
        if self.next > self.list_start {
            self.clear();
        }
        let objects = spans.iter().flat_map(|span| span.objects()).take(LONGEST_LIST - self.slots.len());
        self.slots.extend(objects.map(|object| (object, Bytes::new())));
    }

    pub fn clear(&mut self) {
        if !self.slots.is_empty() {
            let end = self.first_slot + self.slots.len();
            *self = Self { first_slot: end, list_start: end, next: end, read_to: end, ..Self::default() };
        }
    }

    /// Returns the positions of a new `get`, if it asks for the next objects of the list.
    pub fn follow(&mut self, spans: &[Span]) -> Option<Range<usize>> {
        if self.slots.is_empty() {
            return None;
        }
        let (start, count) = (self.next, spans.iter().map(|span| span.indices().len()).sum());
        let listed = self.slots.range(start - self.first_slot..).take(count).map(|&(object, _)| object);
        listed.eq(spans.iter().flat_map(|span| span.objects())).then_some(())?;
        self.slots.drain(..start - self.first_slot);
        (self.first_slot, self.next, self.read_to) = (start, start + count, self.read_to.max(start + count));
        Some(start..self.next)
    }

    /// Begins another read once half of what was read ahead has been used. Call this after `follow`.
    pub fn top_up(&mut self, ctx: &mut Context, objects: &Objects) {
        let budget = ctx.scale().of(InputCursor::BATCH_BYTES);
        let fitting = (budget / self.seen_piece_bytes.max(1)) as usize;
        let window = fitting.min(AHEAD_PER_OBJECT_READ * (self.next - self.list_start));
        if self.first_slot == self.list_start || self.coming.is_some() || self.read_to - self.next > window / 2 {
            return;
        }
        let (mut positions, mut bytes) = (Vec::new(), 0);
        for &(object, _) in self.slots.range(self.read_to - self.first_slot..).take(self.next + window - self.read_to) {
            let Some(record) = objects.get(object.record).filter(|it| it.refs().contains(object.index)) else { break };
            let size = record.locations().map(|it| it.mean_piece_bytes().max(self.seen_piece_bytes));
            bytes += size.unwrap_or(0);
            if bytes > budget || !matches!(objects.readability(ctx, object), Readability::Readable) {
                break;
            }
            positions.extend(size.map(|_| self.read_to));
            self.read_to += 1;
        }
        if !positions.is_empty() {
            let wanted = positions.iter().map(|position| self.slots[position - self.first_slot].0);
            self.has_new_read = true;
            self.coming = Some((send_read(ctx, objects, wanted, false), positions));
        }
    }

    pub fn take_has_new_read(&mut self) -> bool {
        std::mem::take(&mut self.has_new_read)
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.coming.as_ref().is_some_and(|(awaited, _)| *awaited == id)
    }

    /// Pieces that come ahead of their read's end are weighed now, since the caller may replace them with something smaller.
    pub fn note_streamed(&mut self, bytes: usize) {
        self.streamed_bytes += if self.slots.is_empty() { 0 } else { bytes };
    }

    pub fn note_sizes(&mut self, pieces: &[Bytes]) {
        let bytes = std::mem::take(&mut self.streamed_bytes) + pieces.iter().map(Bytes::len).sum::<usize>();
        self.seen_piece_bytes = (bytes / pieces.len().max(1)) as u64;
    }

    /// After a miss the task's own reads take over, since they know what to do about it.
    pub fn on_read_result(&mut self, pieces: Option<Vec<Bytes>>) {
        let Some(((_, positions), pieces)) = self.coming.take().zip(pieces) else { return self.clear() };
        self.note_sizes(&pieces);
        for (position, piece) in positions.into_iter().zip(pieces).filter(|(at, _)| *at >= self.first_slot) {
            self.slots[position - self.first_slot].1 = piece;
        }
    }

    /// Looks for the pieces of a `get` that are empty in `have`.
    pub fn find(&self, positions: &Range<usize>, have: &[Bytes]) -> Found {
        let Some(start) = positions.start.checked_sub(self.first_slot) else { return Found::NotAll };
        let pieces = have.iter().zip(self.slots.range(start..));
        match pieces.map(|(had, (_, read))| [had, read].into_iter().find(|it| !it.is_empty()).cloned()).collect() {
            Some(all) => Found::All(all),
            None if self.coming.as_ref().is_some_and(|(_, coming)| overlaps(coming, positions)) => Found::Coming,
            None => Found::NotAll,
        }
    }
}

fn overlaps(coming: &[usize], positions: &Range<usize>) -> bool {
    coming[0] < positions.end && positions.start <= coming[coming.len() - 1]
}

/// Asks this process's node for objects that are readable.
pub(super) fn send_read(
    ctx: &mut Context,
    objects: &Objects,
    wanted: impl Iterator<Item = ObjectId> + Clone,
    verify: bool,
) -> RequestId {
    let (id, input_indices) = (ctx.new_request(), InputIndices::of(wanted.clone().map(|it| it.index)));
    let sources = Sources(wanted.map(|it| (it.record, objects.outcome_of(it.record))).collect());
    ctx.send_to_own_node(OwnerToNode::Read { id, sources, input_indices, verify });
    id
}
