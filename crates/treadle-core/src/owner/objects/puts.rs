//! `put`. A small value stays in its owner's memory, which is as safe as anything can be, since it is lost only with
//! its owner; and a run of them shares one record. A large one goes to the store, like a task's result.

use bytes::{Bytes, BytesMut};

use super::record::{Record, State};
use crate::Map;
use crate::owner::Owner;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, ObjectId, RecordId, Span};
use crate::protocol::message::{AttemptResult, OwnerToNode, RequestId};
use crate::protocol::segment::Segment;
use crate::protocol::wire::Blobs;

const SMALL_BYTES: usize = 64 << 10;
/// Beyond this much in the owner's memory, small values go to the store too, where they can spill.
pub(crate) const HELD_BYTES: usize = 512 << 20;
const RUN_PIECES: usize = 2048;
const RUN_BYTES: usize = 4 << 20;
/// The pieces of a run are cut from blocks of up to this size, since allocating each one cost more than writing it.
const BLOCK_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct Puts {
    /// The record that the next small value joins, and its bytes so far.
    run: Option<(RecordId, usize)>,
    /// What is left of the block that the latest run's last pieces were cut from. No two runs share a block.
    rest_of_block: BytesMut,
    storing: Map<RecordId, Storing>,
}

#[derive(Debug)]
struct Storing {
    attempt: Attempt,
    piece: Bytes,
    second_copy: bool,
}

impl Puts {
    pub fn is_on_its_way(&self, record: RecordId) -> bool {
        self.storing.contains_key(&record)
    }

    /// Whether no value is on its way to the store.
    pub fn is_idle(&self) -> bool {
        self.storing.is_empty()
    }

    /// A block is never larger than the run before it, so a short run wastes little.
    fn buffer(&mut self, object: ObjectId, piece_bytes: usize) -> BytesMut {
        let run_bytes = self.run.filter(|_| object.index > 0).map_or(0, |(_, bytes)| bytes);
        if run_bytes == 0 || piece_bytes > BLOCK_BYTES / 4 {
            return BytesMut::zeroed(piece_bytes);
        }
        if self.rest_of_block.len() < piece_bytes {
            self.rest_of_block = BytesMut::zeroed(run_bytes.clamp(piece_bytes, BLOCK_BYTES));
        }
        self.rest_of_block.split_to(piece_bytes)
    }

    /// Lets no more values join this record.
    pub fn close_run(&mut self, record: RecordId) {
        self.run.take_if(|(open, _)| *open == record);
    }

    pub fn is_storing(&self, attempt_id: AttemptId) -> bool {
        self.storing.get(&attempt_id.record).is_some_and(|storing| storing.attempt == attempt_id.attempt)
    }
}

impl Owner {
    /// The id that `put` would give to a piece of this length now. The caller binds the piece to that id, and then puts
    /// it with no other call in between.
    pub fn next_put_id(&self, piece_bytes: usize, has_refs_inside: bool) -> ObjectId {
        let new = self.own_record(self.last_serial + 1);
        // A value with refs inside stays alone, so that a neighbour never keeps those refs alive.
        if has_refs_inside || !self.may_keep_in_memory(piece_bytes) {
            return new.object(0);
        }
        if let Some((id, ..RUN_BYTES)) = self.puts.run
            && let Some(Record { state: State::Pieces(pieces), pins: 0, mentions: 0, .. }) = self.records.get(&id)
            && pieces.len() < RUN_PIECES
        {
            return id.object(pieces.len() as u32);
        }
        RecordId { item: RecordId::RUN_OF_PUTS, ..new }.object(0)
    }

    /// Memory to write a small piece in, whose id `next_put_id` has just given.
    pub fn buffer_for_put(&mut self, object: ObjectId, piece_bytes: usize) -> BytesMut {
        self.puts.buffer(object, piece_bytes)
    }

    fn may_keep_in_memory(&self, piece_bytes: usize) -> bool {
        piece_bytes <= SMALL_BYTES && self.lifetimes.held_bytes < HELD_BYTES
    }

    /// A small value is saved on return. A large one is pending until it is stored, and fails if there is no room.
    /// The caller gets one count on the object.
    pub fn put(&mut self, piece: Bytes, nested: Vec<Span>, second_copy: bool) -> ObjectId {
        let object = self.next_put_id(piece.len(), !nested.is_empty());
        let id = object.record;
        if object.index > 0 {
            self.extend_run(object, piece);
        } else {
            self.last_serial = id.serial;
            self.create(id, 1);
            if id.is_run_of_puts() {
                (self.puts.run, self.puts.rest_of_block) = (Some((id, piece.len())), BytesMut::new());
                self.set_state(id, State::Pieces(vec![piece]));
            } else if self.may_keep_in_memory(piece.len()) {
                self.set_state(id, State::Value(piece));
            } else {
                self.records[&id].rare().one_copy = !second_copy;
                self.subscribe_to_membership();
                self.store(id, Storing { attempt: Attempt::default(), piece, second_copy });
            }
        }
        if !nested.is_empty() {
            self.hold(&nested);
            self.records[&id].rare().nested.push((object.index, nested));
        }
        object
    }

    fn extend_run(&mut self, object: ObjectId, piece: Bytes) {
        let (Some((_, run_bytes)), Record { refs, state: State::Pieces(pieces), .. }) =
            (&mut self.puts.run, &mut self.records[&object.record])
        else {
            unreachable!("the id was chosen because the run is open")
        };
        *run_bytes += piece.len();
        self.lifetimes.held_bytes += piece.len();
        refs.add(object.span().indices());
        pieces.push(piece);
    }

    fn store(&mut self, record: RecordId, storing: Storing) {
        let (attempt_id, segment) =
            (AttemptId { record, attempt: storing.attempt }, Segment::single(storing.piece.clone()));
        self.tell_own_node(OwnerToNode::Put { attempt_id, segment, second_copy: storing.second_copy });
        self.puts.storing.insert(record, storing);
        if self.has_no_node() {
            self.keep_unstored_puts();
        }
    }

    /// After a move: the old node may never answer.
    pub(crate) fn put_again(&mut self) {
        for (record, storing) in std::mem::take(&mut self.puts.storing) {
            self.store(record, Storing { attempt: Attempt(storing.attempt.0 + 1), ..storing });
        }
    }

    /// With no node to take them, values on their way to the store stay here instead, and are saved all the same.
    pub(crate) fn keep_unstored_puts(&mut self) {
        for (record, storing) in std::mem::take(&mut self.puts.storing) {
            if self.records.contains_key(&record) {
                self.resolve(record, State::Pieces(vec![storing.piece]));
            }
        }
    }

    pub(crate) fn on_put_ended(&mut self, attempt_id: AttemptId, result: AttemptResult) {
        self.puts.storing.remove(&attempt_id.record);
        self.take_result(attempt_id, result);
    }

    pub(crate) fn on_fetch(&mut self, node: NodeId, id: RequestId, objects: &[ObjectId]) {
        let piece = |object: &ObjectId| self.records.get(&object.record)?.piece(object.index).cloned();
        let pieces = Blobs(objects.iter().map(|object| piece(object).unwrap_or_default()).collect());
        self.tell_node(node, OwnerToNode::Fetched { id, pieces });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::OwnerId;

    #[test]
    fn a_run_holds_little_more_memory_than_its_pieces_need() {
        let record =
            RecordId { owner: OwnerId::worker(NodeId::from_bits(0), 1), serial: 1, item: RecordId::RUN_OF_PUTS };
        let (mut puts, mut run_bytes) = (Puts::default(), 0);
        for (index, bytes) in (0..500).zip([48, 2048, 16, BLOCK_BYTES / 4, SMALL_BYTES].into_iter().cycle()) {
            assert_eq!(puts.buffer(record.object(index), bytes).len(), bytes);
            run_bytes += bytes;
            puts.run = Some((record, run_bytes));
            assert!(puts.rest_of_block.len() <= run_bytes.min(BLOCK_BYTES));
        }
    }
}
