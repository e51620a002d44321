//! Where a put's value goes.
//!
//! A small value stays in its owner's memory, where it is lost only together with its owner. Small values that follow each
//! other share one record, which is called a run of puts. A large value goes to the store, like a task's result.
//!
//! A process whose budget for values is spent stores each small value as a record of its own, which is many times slower. So
//! a worker that is near its budget has each run stored whole as that fills.

use std::mem;

use bytes::{Bytes, BytesMut};

use super::table::{ObjectTable, RecordState};
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::failure::{Failure, Loss};
use crate::protocol::ids::{Attempt, AttemptId, ObjectId, RecordId};
use crate::protocol::message::OwnerToNode;
use crate::protocol::segment::Segment;
use crate::protocol::time::Time;
use crate::protocol::timing::BYTES_WITHIN_DEADLINE;

const SMALL_PUT_BYTES: usize = 64 << 10;
/// A run ends at either of these limits, because none of a pinned record's pieces is freed. The limits are high, because
/// each further record of a task's puts is stored, striped and tracked separately.
const MOST_PIECES_IN_RUN: usize = 16 << 10;
const MOST_BYTES_IN_RUN: usize = 32 << 20;
/// The pieces of a run are sliced from blocks of up to this size, because allocating each piece cost more than writing
/// it.
const BLOCK_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub struct Puts {
    /// The record that the next small value joins, and the bytes that it has so far.
    open_run: Option<(RecordId, usize)>,
    /// What is left of the block that the latest run's last pieces were sliced from. No two runs share a block.
    rest_of_block: BytesMut,
    /// The values that this process's node has been asked to store.
    storing: Map<RecordId, LargePut>,
    /// The most bytes that `storing` has held since it was last empty, and the bytes that it holds now.
    peak_bytes: u64,
    storing_bytes: u64,
}

#[derive(Debug)]
struct LargePut {
    attempt: Attempt,
    piece: Bytes,
    second_copy: bool,
    /// The value is put only to keep the lineage small, so a lack of room must not fail its task.
    is_optional: bool,
    made_at: Time,
}

fn may_keep_in_memory(ctx: &Context, table: &ObjectTable, piece_bytes: usize) -> bool {
    piece_bytes <= SMALL_PUT_BYTES && table.value_bytes() < ctx.value_memory_budget()
}

fn is_full(ctx: &Context, pieces: usize, bytes: usize) -> bool {
    pieces >= ctx.scale().of(MOST_PIECES_IN_RUN) || bytes >= ctx.scale().of(MOST_BYTES_IN_RUN)
}

impl Puts {
    pub fn is_idle(&self) -> bool {
        self.storing.is_empty()
    }

    /// Whether so much is on its way to the node that a slow link may need longer for it than a waiter's deadline.
    pub fn has_large_upload(&self) -> bool {
        !self.is_idle() && self.peak_bytes > BYTES_WITHIN_DEADLINE
    }

    /// Whether a lossy link has held up some value for as long as anybody may be left to wait for it.
    pub fn is_overdue(&self, ctx: &Context) -> bool {
        self.storing.values().any(|put| ctx.is_overdue_under_loss(put.made_at))
    }

    /// The attempt under which this record's value is on its way to the store.
    pub fn attempt_being_stored(&self, id: RecordId) -> Option<Attempt> {
        if self.storing.is_empty() { None } else { self.storing.get(&id).map(|put| put.attempt) }
    }

    pub fn next_id(&self, ctx: &Context, table: &ObjectTable, piece_bytes: usize, has_refs_inside: bool) -> ObjectId {
        let new = ctx.own_record(ctx.next_serial());
        // A value with refs inside has a record to itself, so that a neighbour never keeps those refs alive.
        if has_refs_inside || !may_keep_in_memory(ctx, table, piece_bytes) {
            return new.object(0);
        }
        if let Some((id, run_bytes)) = self.open_run
            && let Some(record) = table.get(id).filter(|record| !record.is_pinned() && !record.is_in_lineage())
            && let RecordState::Pieces(pieces) = record.state()
            && !is_full(ctx, pieces.len(), run_bytes)
        {
            return id.object(pieces.len() as u32);
        }
        RecordId { item: RecordId::RUN_OF_PUTS, ..new }.object(0)
    }

    /// Memory for a small piece. A block is never larger than the run before it, so a short run wastes little.
    pub fn buffer(&mut self, object: ObjectId, piece_bytes: usize) -> BytesMut {
        let run_bytes = self.open_run.filter(|_| object.index > 0).map_or(0, |(_, bytes)| bytes);
        if run_bytes == 0 || piece_bytes > BLOCK_BYTES / 4 {
            return BytesMut::zeroed(piece_bytes);
        }
        if self.rest_of_block.len() < piece_bytes {
            self.rest_of_block = BytesMut::zeroed(run_bytes.clamp(piece_bytes, BLOCK_BYTES));
        }
        self.rest_of_block.split_to(piece_bytes)
    }

    /// Saves a value under the id that [`Self::next_id`] has just returned, or begins to store it.
    pub fn put(
        &mut self,
        ctx: &mut Context,
        table: &mut ObjectTable,
        object: ObjectId,
        piece: Bytes,
        second_copy: bool,
    ) {
        let id = object.record;
        if let Some((_, run_bytes)) = self.open_run.as_mut().filter(|_| object.index > 0) {
            *run_bytes += piece.len();
            return table.append_piece(object, piece);
        }
        ctx.reserve_serials(1);
        table.create(id, 1);
        if id.is_run_of_puts() {
            (self.open_run, self.rest_of_block) = (Some((id, piece.len())), BytesMut::new());
            table.set_state(ctx, id, RecordState::Pieces(vec![piece]));
        } else if may_keep_in_memory(ctx, table, piece.len()) {
            table.set_state(ctx, id, RecordState::Value(piece));
        } else {
            table[id].set_wants_one_replica(!second_copy);
            ctx.subscribe_to_membership();
            self.store(
                ctx,
                id,
                LargePut { attempt: Attempt::default(), piece, second_copy, is_optional: false, made_at: ctx.now() },
            );
        }
    }

    /// Whether the value that was just put has filled a run that should leave this process's memory. A driver's runs never
    /// do, since other processes know by their ids where they are.
    pub fn has_filled_run_to_store(&self, ctx: &Context, table: &ObjectTable, put: ObjectId) -> bool {
        !ctx.is_driver()
            && self.open_run.is_some_and(|(id, bytes)| id == put.record && is_full(ctx, put.index as usize + 1, bytes))
            && !table.has_room_for_puts(ctx)
    }

    /// Lets no more values join this record.
    pub fn close_run(&mut self, id: RecordId) {
        self.open_run.take_if(|(open, _)| *open == id);
    }

    fn store(&mut self, ctx: &mut Context, record: RecordId, put: LargePut) {
        let (attempt_id, bytes) = (AttemptId { record, attempt: put.attempt }, put.piece.len() as u64);
        if self.is_idle() {
            (self.peak_bytes, self.storing_bytes) = (0, 0);
        }
        self.storing_bytes += bytes;
        self.peak_bytes = self.peak_bytes.max(self.storing_bytes);
        self.storing.insert(record, put);
        // A process on the node's machine shares the value's memory with the node, so only a remote driver must ask.
        if ctx.is_remote {
            ctx.send_to_own_node(OwnerToNode::OfferPut { attempt_id, bytes });
        } else {
            self.send(ctx, attempt_id);
        }
    }

    /// Sends a value to the node, unless a later attempt has taken the place of this one.
    pub fn send(&self, ctx: &mut Context, attempt_id: AttemptId) {
        if let Some(put) = self.storing.get(&attempt_id.record).filter(|put| put.attempt == attempt_id.attempt) {
            let segment = Segment::single(put.piece.clone());
            let put = OwnerToNode::Put { attempt_id, segment, second_copy: put.second_copy };
            if ctx.is_remote { ctx.upload_to_own_node(put) } else { ctx.send_to_own_node(put) }
        }
    }

    /// Sends the unstored values to a driver's new node, because the old node may never answer.
    pub fn store_again(&mut self, ctx: &mut Context) {
        for (record, put) in mem::take(&mut self.storing) {
            self.store(ctx, record, LargePut { attempt: Attempt(put.attempt.0 + 1), ..put });
        }
    }

    pub fn make_optional(&mut self, id: RecordId) {
        self.storing.entry(id).and_modify(|put| put.is_optional = true);
    }

    /// Returns the value, if it may stay in memory instead.
    pub fn on_store_ended(&mut self, ctx: &Context, table: &ObjectTable, id: RecordId) -> Option<Bytes> {
        let put = self.storing.remove(&id)?;
        self.storing_bytes -= put.piece.len() as u64;
        (put.is_optional && table.value_bytes() < ctx.value_memory_budget()).then_some(put.piece)
    }

    /// Stops waiting for the node, and returns the values that were on their way to it.
    pub fn take_unstored(&mut self) -> impl Iterator<Item = (RecordId, Bytes)> + use<> {
        mem::take(&mut self.storing).into_iter().map(|(id, put)| (id, put.piece))
    }

    pub fn check_invariants(&self, table: &ObjectTable) {
        let is_resolved = |&id: &RecordId| {
            table.get(id).is_some_and(|record| match record.state() {
                RecordState::Failed(failure) => !matches!(**failure, Failure::Lost { cause: Loss::Freed, .. }),
                _ => !record.is_pending(),
            })
        };
        assert!(!self.storing.keys().any(is_resolved), "a put has an outcome while it is being stored");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::sample_record;

    #[test]
    fn a_run_holds_little_more_memory_than_its_pieces_need() {
        let record = RecordId { item: RecordId::RUN_OF_PUTS, ..sample_record(1) };
        let (mut puts, mut run_bytes) = (Puts::default(), 0);
        for (index, bytes) in (0..500).zip([48, 2048, 16, BLOCK_BYTES / 4, SMALL_PUT_BYTES].into_iter().cycle()) {
            assert_eq!(puts.buffer(record.object(index), bytes).len(), bytes);
            run_bytes += bytes;
            puts.open_run = Some((record, run_bytes));
            assert!(puts.rest_of_block.len() <= run_bytes.min(BLOCK_BYTES));
        }
    }
}
