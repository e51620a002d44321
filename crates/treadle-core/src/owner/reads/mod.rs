//! The calls with which Python waits for objects and reads them: `get`, `wait` and completion queues.
//!
//! **Guarantees.** Each call checks and subscribes in one step, and queues nothing for an object that is ready. A `get`
//! whose reads keep missing fails `LOSS_DEADLINE` after its source was last good, however often the cause changes or
//! the driver moves to another node. A read that makes no progress fails too, even if no fault is known.
//!
//! **Left to others.** `objects` says whether a record can be read, and `recovery` decides that it is lost. This
//! process's node finds the bytes. The caller verifies the checksums. `session` says whether a transient loss is sat out.
//!
//! **Where a new rule goes.** A rule about when a `get` reads, retries or fails goes in `get`. A rule about what counts
//! as ready goes in `wait`.

mod argument_copies;
mod get;
mod input_batches;
mod look_ahead;
mod progress;
mod read_ahead;
mod streamed;
#[cfg(test)]
mod tests;
mod wait;

use std::sync::Arc;

use self::argument_copies::ArgumentCopies;
use self::get::Gets;
pub use self::get::RereadResult;
use self::input_batches::InputBatches;
pub use self::look_ahead::LONG_GET_FAILED;
use self::look_ahead::LookAhead;
pub use self::streamed::Arrival;
use self::streamed::StreamedPieces;
use self::wait::Waits;
use super::objects::Objects;
use super::outage::Outage;
use super::session::Context;
use super::types::{Step, Waited};
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OperationId, RecordId, Span};
use crate::protocol::message::{Execution, InputCursor, ReadMiss, RequestId, StreamId};
use crate::protocol::piece::IdHash;
use crate::protocol::time::Time;
use crate::protocol::wire::Blobs;

#[derive(Debug, Default)]
pub struct Reads {
    gets: Gets,
    waits: Waits,
    input_batches: InputBatches,
    look_ahead: LookAhead,
    streamed: StreamedPieces,
    argument_copies: ArgumentCopies,
}

/// These methods implement Python's calls. The method of [`Owner`](super::Owner) with the same name documents each of
/// them.
impl Reads {
    pub fn get(&mut self, ctx: &mut Context, objects: &mut Objects, spans: &[Span], retry: Option<Outage>) -> Step {
        self.gets.start(ctx, objects, spans, retry)
    }

    pub fn wait(&mut self, ctx: &mut Context, objects: &mut Objects, spans: &[Span], needed: usize) -> Waited {
        self.waits.wait(ctx, objects, spans, needed)
    }

    pub fn open_completion_queue(&mut self, ctx: &mut Context) -> OperationId {
        self.waits.open_queue(ctx)
    }

    pub fn follow(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        queue: OperationId,
        object: ObjectId,
        token: u64,
    ) {
        self.waits.follow_piece(ctx, objects, queue, object, token);
    }

    pub fn unfollow(objects: &mut Objects, queue: OperationId, record: RecordId, token: u64) {
        Waits::unfollow(objects, queue, record, token);
    }

    pub fn push_token(&mut self, ctx: &mut Context, queue: OperationId, token: u64) {
        self.waits.push_token(ctx, queue, token);
    }

    pub fn take_tokens(&mut self, queue: OperationId, most: usize) -> Vec<u64> {
        self.waits.take_tokens(queue, most)
    }

    pub fn begin_long_get(&mut self, ctx: &mut Context, chunks: Vec<Arc<[Span]>>, queue: OperationId) -> OperationId {
        self.look_ahead.begin(ctx, chunks, queue)
    }

    pub fn get_chunk(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        long_get: OperationId,
        chunk: usize,
        retry: Option<Outage>,
    ) -> Step {
        self.look_ahead.get_chunk(ctx, objects, &mut self.gets, long_get, chunk, retry)
    }

    /// Asks the node for a running task's inputs again, because one of them failed its checksum.
    pub fn reread_inputs(&mut self, ctx: &mut Context, attempt_id: AttemptId) -> OperationId {
        self.gets.reread_inputs(ctx, attempt_id)
    }

    pub fn read_input_batch(
        &mut self,
        ctx: &mut Context,
        reader: (AttemptId, ObjectId),
        cursor: InputCursor,
        is_ahead: bool,
    ) -> OperationId {
        self.input_batches.start(ctx, reader, cursor, is_ahead)
    }

    pub fn get_after_miss(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        spans: &[Span],
        outage: Outage,
        is_corrupt: bool,
    ) -> Step {
        self.gets.start_for_streamed_inputs(ctx, objects, spans, outage, is_corrupt)
    }

    /// A running task has been given these refs.
    pub fn on_refs_arrived(&mut self, ctx: &Context, spans: &[Span]) {
        self.gets.read_ahead.on_refs_arrived(ctx, spans);
    }

    pub fn on_task_ended(&mut self) {
        self.gets.read_ahead.clear();
    }

    pub fn take_has_begun_to_read_ahead(&mut self) -> bool {
        self.gets.read_ahead.take_has_new_read()
    }

    /// Drops what this component keeps for an operation. Any other kind of operation is ignored.
    pub fn forget(&mut self, ctx: &mut Context, operation: OperationId) {
        self.gets.abandon(ctx, operation);
        self.waits.forget(operation);
        self.input_batches.forget(operation);
        self.look_ahead.forget(ctx, &mut self.gets, operation);
    }
}

/// These methods handle what a waiting call waits for: a record that has changed, a read that has ended, or a lost
/// node.
impl Reads {
    /// A [`Watcher::Operation`] has fired.
    pub fn on_awaited_record_changed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        operation: OperationId,
        record: RecordId,
        object_count: u32,
    ) {
        if ctx.is_unanswered(operation) {
            let readability = objects.readability(ctx, record.object(0));
            self.waits.on_record_changed(ctx, operation, &readability, object_count);
            self.gets.on_record_changed(ctx, objects, operation, &readability);
        }
    }

    /// A [`Watcher::CompletionQueue`] has fired.
    pub fn on_followed_record_changed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        queue: u32,
        record: RecordId,
        token: u64,
    ) {
        let queue = OperationId(queue.into());
        if ctx.has_patience() && ctx.is_open(queue) {
            self.waits.follow(ctx, objects, queue, record, token);
        } else {
            self.waits.push_token(ctx, queue, token);
        }
    }

    /// The node has finished a read. If the read was of a task's inputs, the worker must be told the returned result.
    pub fn on_read_result(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        id: RequestId,
        result: Result<Blobs, ReadMiss>,
    ) -> Option<RereadResult> {
        if result.is_ok() {
            self.on_bytes_arriving(ctx);
        }
        let result = self.streamed.complete_read(id, result);
        if self.input_batches.contains(id) {
            self.input_batches.on_read_result(ctx, id, result);
            return None;
        }
        self.gets.on_read_result(ctx, objects, id, result)
    }

    pub fn on_input_batch_chosen(&mut self, ctx: &mut Context, id: RequestId, objects: (Vec<ObjectId>, IdHash)) {
        self.input_batches.on_chosen(ctx, id, objects);
    }

    pub fn on_read_checked(&mut self, ctx: &Context, id: RequestId, is_under_way: bool) {
        self.gets.on_read_checked(ctx.now(), id, is_under_way);
    }

    /// Data is coming in that the answer to a read may be waiting behind.
    pub fn on_bytes_arriving(&mut self, ctx: &Context) {
        self.gets.on_bytes_arriving(ctx.now());
    }

    pub fn on_streamed(&mut self, ctx: &Context, stream: StreamId, positions: Vec<u32>, pieces: Blobs) {
        self.on_bytes_arriving(ctx);
        self.gets.read_ahead.note_streamed(pieces.bytes());
        match stream {
            StreamId::Read(id) if !self.gets.is_read_wanted(ctx, id) && !self.input_batches.contains(id) => {
                self.streamed.discard(stream)
            }
            _ => self.streamed.add(stream, positions, pieces),
        }
    }

    /// Puts the inputs that were streamed ahead into the tasks that have now arrived.
    pub fn complete_inputs(&mut self, executions: &mut [Execution]) {
        self.streamed.complete_inputs(executions);
    }

    pub fn has_arrivals(&self) -> bool {
        self.streamed.has_arrivals()
    }

    pub fn take_arrivals(&mut self) -> Vec<Arrival> {
        self.streamed.take_arrivals()
    }

    pub fn replace_arrival(&mut self, arrival: &Arrival, replacements: Vec<bytes::Bytes>) {
        self.streamed.replace(arrival, replacements);
    }

    pub fn drop_inputs(&mut self, attempt_id: AttemptId) {
        self.streamed.discard(StreamId::Task(attempt_id));
    }

    /// A driver has moved to another node, so its old node may never finish the reads that it was asked for.
    pub fn on_reattached(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.streamed.discard_reads();
        self.gets.read_again(ctx, objects);
    }

    /// This process has given up on its node, so every read that is under way fails with a transient loss. The
    /// worker must be told the returned results.
    pub fn fail_reads(&mut self, ctx: &mut Context) -> Vec<RereadResult> {
        self.input_batches.fail_all(ctx);
        self.gets.fail_reads(ctx)
    }

    /// Has every `wait` and `get` look at its objects again. See [`Recheck`].
    pub fn recheck(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.waits.wake_all(ctx);
        self.gets.advance_all(ctx, objects);
    }
}

/// The owner's schedule calls these methods, in a poll or at a tick.
impl Reads {
    pub fn retry_missed_reads(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.gets.count_waits(ctx, objects);
        self.gets.fail_overdue_reads(ctx, objects);
        self.gets.fail_idle_reads(ctx);
        self.gets.drop_unwanted_results(objects);
        self.gets.retry_missed(ctx, objects);
        self.gets.tick_probes(ctx, objects);
        self.copy_arguments(ctx, objects);
    }

    pub fn copy_arguments(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.argument_copies.advance(ctx, objects, &mut self.gets);
    }

    pub fn is_copying_argument(&self, objects: &Objects, id: RecordId) -> bool {
        objects.wanted_arguments().contains(&id) || self.argument_copies.is_reading(id)
    }

    pub fn is_copying_arguments(&self, objects: &Objects) -> bool {
        !objects.wanted_arguments().is_empty() || !self.argument_copies.is_idle()
    }

    /// Looks again at the losses that are being sat out. A `get` does so as it retries its missed reads.
    pub fn review_losses(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.waits.review_losses(ctx, objects);
        if ctx.has_no_node() {
            self.input_batches.fail_all(ctx);
        }
    }

    pub fn tick_long_gets(&mut self, ctx: &mut Context) {
        self.look_ahead.tick(ctx, &mut self.gets, &mut self.waits);
    }

    pub fn has_chunks_to_scan(&self) -> bool {
        self.look_ahead.has_chunks_to_scan()
    }

    pub fn scan_one_chunk(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.look_ahead.scan_one_chunk(ctx, objects, &mut self.gets, &mut self.waits);
    }

    /// The holders whose health a long get must know.
    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.look_ahead.watched_holders()
    }

    /// When the `get` that has been reading for longest began to read.
    pub fn oldest_read(&self) -> Option<Time> {
        self.gets.oldest_read()
    }

    pub fn check_invariants(&self, ctx: &Context) {
        self.gets.check_invariants(ctx);
        self.waits.check_invariants(ctx);
        self.input_batches.check_invariants(ctx);
        self.look_ahead.check_invariants(ctx);
    }
}
