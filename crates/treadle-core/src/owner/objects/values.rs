//! How an owned record gets its value: from a put, or from what an attempt made.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};

use super::Objects;
use super::state::arrivals::Arrival;
use super::state::borrowed_refs::register_with_result_worker;
use super::state::kept_arguments::KeptArguments;
use super::state::nested_refs::UncountedRefs;
use super::state::table::{Record, RecordState};
use crate::BUDGET;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, RecordId, Span};
use crate::protocol::message::{
    AttemptResult, NestedRefs, OutputBody, OwnerToNode, OwnerToOwner, RequestId, TaskOutput,
};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::timing::ARGUMENT_COPY_LIMIT;
use crate::protocol::wire::Blobs;

pub const INLINE_BYTES: u32 = 32 << 10;
const INLINE_BYTES_WHEN_FULL: u32 = 256;

/// The largest result that a process with this many bytes in its memory takes in a message. A larger result is stored.
pub fn inline_limit(ctx: &Context, bytes_in_memory: usize) -> u32 {
    if bytes_in_memory < ctx.value_memory_budget() { INLINE_BYTES } else { INLINE_BYTES_WHEN_FULL }
}

fn budget_for_arguments(ctx: &Context) -> u64 {
    (ctx.lineage_memory_budget() / 2).min(ctx.lineage_store_budget())
}

/// These methods give a record the value that the program has passed to `put`.
impl Objects {
    pub fn next_put_id(&self, ctx: &Context, piece_bytes: usize, has_refs_inside: bool) -> ObjectId {
        self.puts.next_id(ctx, &self.table, piece_bytes, has_refs_inside)
    }

    pub fn buffer_for_put(&mut self, object: ObjectId, piece_bytes: usize) -> BytesMut {
        self.puts.buffer(object, piece_bytes)
    }

    pub fn put(&mut self, ctx: &mut Context, piece: Bytes, nested: Vec<Span>, second_copy: bool) -> ObjectId {
        let object = self.next_put_id(ctx, piece.len(), !nested.is_empty());
        self.puts.put(ctx, &mut self.table, object, piece, second_copy);
        self.keep_puts_if_out_of_touch(ctx);
        if !nested.is_empty() {
            self.add_refs(ctx, &nested);
            self.table[object.record].add_nested_refs(object.index, nested);
        }
        object
    }

    pub fn has_filled_run_to_store(&self, ctx: &Context, put: ObjectId) -> bool {
        self.puts.has_filled_run_to_store(ctx, &self.table, put)
    }

    pub fn put_in_memory(&mut self, ctx: &mut Context, piece: Bytes) -> ObjectId {
        let object = self.next_put_id(ctx, piece.len(), true);
        ctx.reserve_serials(1);
        self.table.create(object.record, 1);
        self.table.set_state(ctx, object.record, RecordState::Pieces(vec![piece]));
        object
    }

    pub fn make_put_optional(&mut self, id: RecordId) {
        self.puts.make_optional(id);
    }

    /// Keeps a copy of an argument that has just been put, unless the put has stayed in memory anyway.
    pub fn keep_argument(&mut self, ctx: &Context, id: RecordId, piece: Bytes) {
        if self.is_unstored_put(id) {
            self.kept_arguments.insert(ctx.now(), id, piece, budget_for_arguments(ctx));
        }
    }

    pub fn arguments_mut(&mut self) -> &mut KeptArguments {
        &mut self.kept_arguments
    }

    /// Returns those of these objects that were passed by value.
    pub fn arguments_among(&self, spans: &[Span]) -> Vec<RecordId> {
        spans.iter().map(|span| span.record).filter(|&id| self.kept_arguments.is_argument(id)).collect()
    }

    /// A task that a worker has left to the driver needs this argument. It gets a further copy unless it is soon fetched.
    pub fn inherit_argument(&mut self, ctx: &Context, id: RecordId) {
        if self.contains(id) && !self.kept_arguments.is_argument(id) {
            self.kept_arguments.insert_unkept(ctx.now() + ARGUMENT_COPY_LIMIT, id);
            self.want_copy_of_argument(ctx, id);
        }
    }

    /// Has the driver fetch its own copy of a stored argument, if it can.
    pub fn want_copy_of_argument(&mut self, ctx: &Context, id: RecordId) {
        if ctx.is_driver() && self.contains(id) && self.kept_arguments.get(id).is_none() {
            self.kept_arguments.wanted.insert(id);
        }
    }

    pub fn wanted_arguments(&self) -> &BTreeSet<RecordId> {
        &self.kept_arguments.wanted
    }

    pub fn next_wanted_argument(&mut self) -> Option<RecordId> {
        self.kept_arguments.wanted.pop_first()
    }

    pub fn room_for_arguments(&self, ctx: &Context) -> u64 {
        budget_for_arguments(ctx).saturating_sub(self.kept_arguments.bytes())
    }

    pub fn keep_fetched_argument(&mut self, ctx: &Context, id: RecordId, piece: Bytes) {
        self.kept_arguments.take(id);
        self.kept_arguments.insert(ctx.now(), id, piece, budget_for_arguments(ctx));
    }

    /// Whether an argument of this size may be kept in this process's memory alone.
    pub fn can_withdraw_argument(&self, ctx: &Context, bytes: u64) -> bool {
        ctx.is_driver()
            && self.table.value_bytes() as u64 + bytes
                <= budget_for_arguments(ctx).min(ctx.value_memory_budget() as u64 / 2)
    }

    /// Whether these are the replicas that an argument had before it was restored.
    pub fn is_former_attempt(&self, attempt_id: AttemptId) -> bool {
        self.kept_arguments.former.get(&attempt_id.record).is_some_and(|it| it.attempt == attempt_id.attempt)
    }

    /// Serves an argument from this process's own copy from now on. Returns `false` if there is none.
    pub fn restore_argument(&mut self, ctx: &mut Context, id: RecordId) -> bool {
        let Some(piece) = self.kept_arguments.get(id).cloned() else { return false };
        if !self.owns(id) {
            // Its creator may come back, and then has the last word on where the record is.
            self.table[id].set_remade(true);
            self.on_located(ctx, id, Outcome::Value(piece.into()));
            return true;
        }
        self.kept_arguments.take(id);
        // A node asks only a record's creator for its pieces, so an inherited one must travel with its task.
        let state = if id.owner == ctx.id() { RecordState::Pieces(vec![piece]) } else { RecordState::Value(piece) };
        match self.table.replace_state(id, state) {
            Some(former) if ctx.is_driver() => self.table.delete_replicas(ctx, id, former),
            former => self.kept_arguments.former.extend(former.map(|it| (id, it))),
        }
        self.mark_available(ctx, id);
        self.on_saved_record_changed(id);
        true
    }

    pub fn has_unstored_puts(&self) -> bool {
        !self.puts.is_idle()
    }

    pub fn has_large_upload(&self) -> bool {
        self.puts.has_large_upload()
    }

    /// Whether this record is a put whose value is on its way to the store.
    pub fn is_unstored_put(&self, id: RecordId) -> bool {
        self.puts.attempt_being_stored(id).is_some()
    }

    pub fn is_storing_put(&self, attempt_id: AttemptId) -> bool {
        self.puts.attempt_being_stored(attempt_id.record) == Some(attempt_id.attempt)
    }

    pub fn on_put_ended(&mut self, ctx: &mut Context, attempt_id: AttemptId, result: AttemptResult) {
        let id = attempt_id.record;
        match self.puts.on_store_ended(ctx, &self.table, id) {
            Some(piece) if matches!(result, AttemptResult::Failed { .. }) && self.awaits_outcome(id) => {
                self.resolve(ctx, id, RecordState::Pieces(vec![piece]));
            }
            _ => self.accept_result(ctx, attempt_id, result),
        }
    }

    /// With no node to take them in time, the values that were on their way to the store stay in memory, and count as saved.
    pub fn keep_puts_if_out_of_touch(&mut self, ctx: &mut Context) {
        if !ctx.is_out_of_touch() && !self.puts.is_overdue(ctx) {
            return;
        }
        for (id, piece) in self.puts.take_unstored() {
            if self.awaits_outcome(id) {
                self.resolve(ctx, id, RecordState::Pieces(vec![piece]));
            }
        }
    }

    pub fn on_put_invited(&self, ctx: &mut Context, attempt_id: AttemptId) {
        self.puts.send(ctx, attempt_id);
    }

    /// Lets no more values join this record, if it is a run of puts.
    pub fn close_run_of_puts(&mut self, id: RecordId) {
        self.puts.close_run(id);
    }

    /// Repeats the requests that a driver's old node may never answer.
    pub fn on_reattached(&mut self, ctx: &mut Context) {
        self.subscriptions.subscribe_again(&self.table);
        self.puts.store_again(ctx);
    }

    /// A node asks whether these objects are worth keeping in its cache.
    pub fn on_asked_about_refs(&self, ctx: &mut Context, node: NodeId, objects: Vec<ObjectId>) {
        let has_refs = |ObjectId { record, index }| {
            self.get(record).is_some_and(|it| it.is_pinned() || it.keeps(index..index + 1))
        };
        ctx.send_to_node(node, OwnerToNode::HasRefs(objects.into_iter().map(|it| (it, has_refs(it))).collect()));
    }

    /// A node asks for pieces that are in this process's memory.
    pub fn on_fetch(&self, ctx: &mut Context, node: NodeId, id: RequestId, objects: &[ObjectId]) {
        let piece = |object: &ObjectId| self.get(object.record)?.piece(object.index).cloned();
        let pieces = Blobs(objects.iter().map(|object| piece(object).unwrap_or_default()).collect());
        ctx.send_to_node(node, OwnerToNode::Fetched { id, pieces });
    }
}

/// These methods give a record the value that an attempt made, or discard that value.
impl Objects {
    pub fn set_wants_one_replica(&mut self, id: RecordId) {
        if let Some(record) = self.table.get_mut(id) {
            record.set_wants_one_replica(true);
        }
    }

    /// Records the outcome of an owned, pending record. The outcome never changes again.
    pub fn resolve(&mut self, ctx: &mut Context, id: RecordId, state: RecordState) {
        debug_assert!(self.table[id].is_pending(), "an outcome is recorded once");
        debug_assert!(!matches!(&state, RecordState::Failed(it) if it.is_transient()), "{state:?} is no outcome");
        if let RecordState::Failed(failure) = &state {
            self.unread_errors.track(id, failure);
            if let Some(cause) = failure.stored_cause() {
                self.keep_stored_cause(ctx, id, cause);
            }
        }
        self.table.set_state(ctx, id, state);
        self.set_blocked_by(ctx, id, None);
        self.table.fire_watchers(id);
        let record = &self.table[id];
        let is_stored = record.locations().is_some();
        if !record.refs().covers(0..record.piece_count()) {
            self.table.mark_for_gc(id);
        }
        if is_stored {
            self.unavailable.examine_soon(id);
        }
    }

    /// A record that was freed while it was pending is here again, as freed, if a late borrow has named it.
    fn awaits_outcome(&self, id: RecordId) -> bool {
        self.get(id).is_some_and(Record::is_pending)
    }

    /// Records what a put or a stream's item was stored as, or why that failed, if its record is still wanted.
    pub fn accept_result(&mut self, ctx: &mut Context, attempt_id: AttemptId, result: AttemptResult) {
        let state = match result {
            _ if !self.awaits_outcome(attempt_id.record) => return self.discard_result(ctx, attempt_id, result),
            AttemptResult::Succeeded(output) => self.accept_output(ctx, attempt_id, output),
            AttemptResult::Failed { failure, .. } => RecordState::Failed(Arc::new(failure)),
            result => unreachable!("a value that is being stored cannot end as {result:?}"),
        };
        self.resolve(ctx, attempt_id.record, state);
    }

    /// Begins to count the refs inside an output. Returns the state that the caller must give to the output's record.
    pub fn accept_output(&mut self, ctx: &mut Context, attempt_id: AttemptId, output: TaskOutput) -> RecordState {
        self.accept_output_as(ctx, attempt_id.record, attempt_id, output)
    }

    fn accept_output_as(
        &mut self,
        ctx: &mut Context,
        id: RecordId,
        attempt_id: AttemptId,
        output: TaskOutput,
    ) -> RecordState {
        if let Some(nested) = output.nested {
            let NestedRefs { worker, by_piece, records } = *nested;
            self.accept_standby_records(ctx, worker, records.expect("a node reports a result only with its records"));
            // The first part is counted at once, so that the record is known to have refs inside.
            let arrival = Some(ctx.last_request());
            self.count_nested_refs(ctx, UncountedRefs::new(id, attempt_id, worker, by_piece), arrival);
        }
        match output.body {
            OutputBody::Restored => unreachable!("restored stripes join the result that has been accepted"),
            OutputBody::Stored(locations) => RecordState::Stored(locations),
            OutputBody::Inline(segment) if segment.contents.count() == 1 => RecordState::Value(segment.data.0),
            OutputBody::Inline(segment) => {
                let indices = 0..segment.contents.count() as u32;
                RecordState::Pieces(indices.filter_map(|index| segment.piece(index)).collect())
            }
        }
    }

    /// Hands refs that the caller has counted to a record of one piece, as the refs inside that piece.
    pub fn move_refs_into(&mut self, id: RecordId, spans: Vec<Span>) {
        if !spans.is_empty() {
            self.table[id].add_nested_refs(0, spans);
        }
    }

    /// Replaces a record's lost replicas with those that a rerun made. The attempt may be one at a replacement.
    pub fn accept_recomputed_output(
        &mut self,
        ctx: &mut Context,
        id: RecordId,
        attempt_id: AttemptId,
        output: TaskOutput,
    ) {
        let state = self.accept_output_as(ctx, id, attempt_id, output);
        self.table.set_state(ctx, id, state);
        self.table[id].clear_trimmed();
        self.table.mark_for_gc(id);
        self.on_saved_record_changed(id);
    }

    pub fn is_unavailable_with_silent_creator(&self, ctx: &Context, id: RecordId) -> bool {
        !self.owns(id) && self.judges_replicas_of(ctx, id) && self.unavailable.contains(id)
    }

    /// Lets the readers of a borrowed record have what a replacement has made. Any refs inside it are those of the first
    /// result, which its creator keeps alive.
    pub fn accept_output_for_silent_creator(
        &mut self,
        ctx: &mut Context,
        id: RecordId,
        attempt_id: AttemptId,
        mut output: TaskOutput,
    ) {
        if let Some(nested) = output.nested.take() {
            ctx.send_to_owner(nested.worker, OwnerToOwner::UnpinResultRefs(attempt_id));
        }
        let outcome = match self.accept_output_as(ctx, id, attempt_id, output) {
            RecordState::Stored(locations) => Outcome::Stored(locations),
            RecordState::Value(piece) => Outcome::Value(piece.into()),
            RecordState::Pieces(pieces) => Outcome::Values(Arc::new(Blobs(pieces))),
            state => unreachable!("an output cannot be {state:?}"),
        };
        self.table[id].set_remade(true);
        self.set_search_result(id, None);
        self.on_located(ctx, id, outcome);
        self.examine_soon(id);
    }

    /// Frees whatever an attempt that does not count has made.
    pub fn discard_result(&mut self, ctx: &mut Context, attempt_id: AttemptId, result: AttemptResult) {
        if let AttemptResult::Succeeded(output) = result {
            self.discard_output(ctx, attempt_id.record, attempt_id, output);
        }
    }

    /// Frees what an attempt has made of this record.
    pub fn discard_output(&mut self, ctx: &mut Context, id: RecordId, attempt_id: AttemptId, output: TaskOutput) {
        if let Some(nested) = output.nested {
            ctx.send_to_owner(nested.worker, OwnerToOwner::UnpinResultRefs(attempt_id));
        }
        if let OutputBody::Stored(locations) = output.body {
            self.table.delete_replicas(ctx, id, locations);
        }
    }

    /// Deletes a result of an earlier life that will not be adopted.
    pub fn delete_replicas(&mut self, ctx: &mut Context, id: RecordId, locations: Arc<ReplicaLocations>) {
        self.table.delete_replicas(ctx, id, locations);
    }

    pub fn has_uncounted_nested_refs(&self) -> bool {
        !self.nested.is_empty()
    }

    pub fn count_more_nested_refs(&mut self, ctx: &mut Context) {
        if let Some(refs) = self.nested.pop() {
            // Some or all of the record may have been released since the last part was counted.
            self.table.mark_for_gc(refs.record());
            self.count_nested_refs(ctx, refs, None);
        }
    }

    fn count_nested_refs(&mut self, ctx: &mut Context, mut refs: UncountedRefs, arrival: Arrival) {
        let (id, attempt_id, worker, mut budget) = (refs.record(), refs.attempt_id(), refs.worker(), BUDGET);
        while !refs.is_empty() && self.table.contains(id) {
            let Some((index, part)) = (budget > 0).then(|| refs.take_part(budget)).flatten() else {
                return self.nested.push(refs);
            };
            budget -= part.len();
            self.add_refs(ctx, &part);
            register_with_result_worker(ctx, &mut self.table, worker, &part);
            part.iter().for_each(|span| self.request_standby_record(ctx, span.record));
            self.note_cycle_candidate(ctx, id, &part);
            self.table[id].add_nested_refs(index, part);
        }
        self.borrowed.release_once_registered(worker, OwnerToOwner::UnpinResultRefs(attempt_id), arrival);
    }
}
