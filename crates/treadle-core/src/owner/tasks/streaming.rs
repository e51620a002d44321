//! Generator tasks. Each item is a record of its own, so it becomes ready, is stored and is freed by itself.
//!
//! A stream is the output of one run. The attempt that yielded the latest item is the stream's *source*, and no other
//! attempt may add to the stream or end it while the source is in flight. After that, another attempt may do so only if it
//! has repeated all the items exactly. `silent_sources` says when a source that does not answer leaves flight. Any attempt may replace a lost item with one that has the same digest.
//!
//! A task with dynamic returns has no stream. Nobody sees its items before it ends, so those of the attempt that counts are
//! accepted together with its result.

use std::sync::Arc;

use super::Tasks;
use super::state::in_flight::Yielded;
use super::state::streams::Stream;
use super::state::table::{Task, TaskState};
use crate::owner::objects::{Objects, RecordState};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, AttemptId, ObjectId, OwnerId, RecordId};
use crate::protocol::message::AttemptResult;
use crate::protocol::progress::Repeat;
use crate::protocol::task::Returns;

/// These methods serve a stream's reader.
impl Tasks {
    /// Returns the next item of an open stream, with one ref to it.
    pub fn next_item(&mut self, ctx: &mut Context, objects: &mut Objects, task: RecordId) -> ObjectId {
        let stream = self.streams.take_item(task.serial).expect("the stream is open");
        let id = RecordId { item: stream.taken, ..task };
        if id.item > stream.arrived.count {
            objects.create(id, 1);
            if stream.has_ended {
                resolve_unyielded_item(ctx, objects, id, stream.arrived.count);
            } else {
                let loss = objects.blocked_by(task).cloned();
                objects.set_blocked_by(ctx, id, loss.as_ref());
            }
        } else if stream.is_abandoned {
            // A thread has outlasted its program, and is told that the item has been freed.
            objects.add_refs(ctx, &[id.span(0..1)]);
        }
        id.object(0)
    }

    pub fn mark_item_read(&mut self, ctx: &mut Context, task: RecordId) -> bool {
        self.streams.mark_item_read(ctx, task.serial)
    }

    pub fn on_subscribe_to_reads(&mut self, ctx: &mut Context, worker: OwnerId, task: RecordId) {
        self.streams.subscribe(ctx, worker, task.serial);
    }

    /// The program has stopped, and will neither read nor drop its streams. So their generators must not wait for it,
    /// and their further items must not be kept.
    pub fn abandon_streams(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.streams.abandon_all(ctx).into_iter().for_each(|item| objects.release(ctx, item.span(0..1)));
    }

    /// Releases the items that the caller has not taken.
    pub fn close_stream(&mut self, ctx: &mut Context, objects: &mut Objects, task: RecordId) {
        let kept = self.streams.get(task.serial).into_iter().flat_map(|stream| stream.kept_items(task));
        kept.for_each(|item| objects.release(ctx, item.span(0..1)));
        self.streams.close(ctx, task.serial);
    }
}

/// These methods decide which attempt's items make up a stream.
impl Tasks {
    fn running_stream(&self, task: RecordId) -> Option<Stream> {
        self.streams.get(task.serial).filter(|stream| !stream.has_ended)
    }

    pub(super) fn source_of_stream(&self, task: RecordId) -> Option<Attempt> {
        self.running_stream(task)?.source
    }

    /// Whether the stream's source is in flight, and is not this attempt.
    pub(super) fn has_other_source(&self, AttemptId { record, attempt }: AttemptId) -> bool {
        let is_in_flight = |attempt| self.in_flight.contains(AttemptId { record, attempt });
        self.source_of_stream(record).is_some_and(|source| source != attempt && is_in_flight(source))
    }

    pub(super) fn on_item(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        item: AttemptId,
        result: AttemptResult,
    ) {
        let (id, attempt_id) = (item.record, item.task());
        let digest = digest_of(&result);
        let Some(before) = self.in_flight.add_item(item, digest) else {
            return objects.discard_result(ctx, item, result);
        };
        if self.table[id.task()].template.replaces.is_some() {
            return self.on_replacement_item(ctx, objects, placement, item, result);
        }
        if self.table[id.task()].template.returns == Returns::Dynamic && objects[id.task()].is_pending() {
            return self.streams.hold(item, result);
        }
        let Some(stream) = self.running_stream(id.task()).filter(|stream| id.item > stream.arrived.count) else {
            self.on_repeated_item(ctx, objects, placement, item, result);
            let has_no_end = self.table.get(id.task()).is_some_and(Task::is_generator_cut_short);
            if has_no_end && self.in_flight.contains(attempt_id) && self.has_repeated_all(objects, id.task(), id.item) {
                self.finish(ctx, objects, placement, id.task(), true);
            }
            return;
        };
        self.supersede_source_if_matched(ctx, objects, placement, attempt_id, before);
        if before != stream.arrived || self.has_other_source(attempt_id) {
            objects.discard_result(ctx, item, result);
            self.abandon(ctx, objects, placement, attempt_id);
            return self.fail_if_no_attempt_is_left(ctx, objects, placement, id.task());
        }
        self.streams.accept_item(id.serial, item.attempt, digest);
        if id.item > stream.taken && stream.keeps_items() {
            objects.create(id, 1);
        }
        self.save_item(ctx, objects, item, result);
    }

    /// Gives an item its outcome, if its record is still wanted.
    fn save_item(&mut self, ctx: &mut Context, objects: &mut Objects, item: AttemptId, result: AttemptResult) {
        let (id, digest) = (item.record, digest_of(&result));
        let template = &self.table[id.task()].template;
        if !template.second_copy {
            objects.set_wants_one_replica(id);
        }
        objects.accept_result(ctx, item, result);
        // A small value with no refs inside is kept for other tasks' reruns, in place of its own task.
        let may_need_rerun = objects.get(id).is_some_and(|it| it.locations().is_some() || it.has_refs_inside());
        if may_need_rerun && template.may_be_rerun() {
            self.streams.keep_digest(id, digest);
            objects.set_has_task(id, true);
            objects.add_lineage_ref(id.task());
            self.owe_copy_if_doubtful(id.task(), id);
        }
    }

    /// An attempt at any task has left flight with this result. Returns the result, unless it has been dealt with here.
    pub(super) fn on_end_of_run(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        yielded: Yielded,
        result: AttemptResult,
    ) -> Option<AttemptResult> {
        let id = attempt_id.record;
        let has_returned = matches!(result, AttemptResult::Succeeded(_));
        // A rerun has done its work once it has repeated the items, even if it then fails in a way that could be retried.
        let has_raised = matches!(result, AttemptResult::Failed { failure: Failure::Raised(_), retryable: false })
            && !self.may_other_attempt_succeed(ctx, id)
            || matches!(result, AttemptResult::Failed { .. } | AttemptResult::Hindered { .. })
                && self.has_repeated_all(objects, id, yielded.count);
        let has_failed = matches!(result, AttemptResult::Failed { .. } | AttemptResult::Interrupted { .. });
        let (is_replacement, yields_items) =
            (self.table[id].template.replaces.is_some(), self.table[id].template.returns.yields_items());
        if is_replacement && (has_returned || (has_raised && yields_items)) {
            self.on_replacement_ended(ctx, objects, placement, (attempt_id, yielded.count), result);
            return None;
        }
        if has_returned || matches!(result, AttemptResult::Failed { failure: Failure::Raised(_), .. }) {
            self.supersede_source_if_matched(ctx, objects, placement, attempt_id, yielded);
        }
        match self.running_stream(id) {
            _ if is_replacement || !yields_items => return Some(result),
            None if objects[id].is_pending() => {
                if has_returned {
                    self.accept_held_items(ctx, objects, attempt_id)
                } else {
                    self.discard_held_items(ctx, objects, attempt_id)
                }
                return Some(result);
            }
            // The task's own record is wanted too. If it was freed, so were the items that a dynamic result names.
            None if has_returned && objects.unavailable().contains(id) => {
                if !objects[id].is_freed() {
                    return Some(result);
                }
                self.finish(ctx, objects, placement, id, false);
                objects.examine_soon(id);
            }
            None if has_returned || has_raised => {
                self.forget_items_after(objects, id, yielded.count);
                self.finish(ctx, objects, placement, id, true);
            }
            Some(_) if has_returned && self.has_other_source(attempt_id) => {
                self.forget_missing_items(objects, id, yielded.count);
                self.advance(ctx, objects, placement, id)
            }
            Some(_) if has_failed && self.silent_source_of(id).is_some() => return Some(result),
            Some(_) if has_failed && self.has_other_source(attempt_id) => {
                self.repeat_if_items_are_missing(ctx, objects, placement, id)
            }
            Some(stream) if has_returned && yielded != stream.arrived => {
                self.fail_if_no_attempt_is_left(ctx, objects, placement, id)
            }
            _ => return Some(result),
        }
        objects.discard_result(ctx, attempt_id, result);
        None
    }

    fn accept_held_items(&mut self, ctx: &mut Context, objects: &mut Objects, attempt_id: AttemptId) {
        let mut spans = Vec::new();
        for (item, result) in self.streams.take_held(attempt_id) {
            objects.create(item.record, 1);
            self.save_item(ctx, objects, item, result);
            spans.push(item.record.span(0..1));
        }
        objects.move_refs_into(attempt_id.record, spans);
    }

    pub(super) fn discard_held_items(&mut self, ctx: &mut Context, objects: &mut Objects, attempt_id: AttemptId) {
        self.streams.take_held(attempt_id).for_each(|(item, result)| objects.discard_result(ctx, item, result));
    }

    /// An attempt that could not continue the stream has been dropped. A further one would most likely differ too.
    fn fail_if_no_attempt_is_left(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        if !self.in_flight.has_any(id.serial) && self.table[id].state() == TaskState::Placed {
            self.retry_or_fail(ctx, objects, placement, id, Failure::StreamDiverged, false);
        } else {
            self.advance(ctx, objects, placement, id);
        }
    }

    /// The task has finished, for the first time or after a rerun.
    pub(super) fn end_stream(&mut self, ctx: &mut Context, objects: &mut Objects, task: RecordId) {
        self.examine_unavailable_items(objects, task);
        let Some(stream) = self.streams.end(ctx, task.serial) else { return };
        for id in stream.awaited_items(task) {
            if objects.contains(id) {
                resolve_unyielded_item(ctx, objects, id, stream.arrived.count);
            }
        }
    }
}

/// These methods compute lost items again.
impl Tasks {
    pub fn has_repeatable_items(&self, task: RecordId) -> bool {
        self.streams.repeatable_items(task).next().is_some()
    }

    /// Whether this is the rerun of a stream that has ended, and `yielded` items take it past all that could be lost.
    fn has_repeated_all(&self, objects: &Objects, task: RecordId, yielded: u32) -> bool {
        let (template, is_passed) = (&self.table[task].template, |id: RecordId| id.item <= yielded);
        template.returns.yields_items()
            && match template.replaces {
                Some(replaced) => self.inherited.records_of(replaced.record).next_back().is_none_or(is_passed),
                None => {
                    !objects[task].is_pending() && self.streams.repeatable_items(task).next_back().is_none_or(is_passed)
                }
            }
    }

    /// Whether the record's task is unfinished and, if the record is an item, some attempt has yet to come to that item.
    pub fn is_being_computed(&self, id: RecordId) -> bool {
        let Some(task) = self.table.get(id.task()).filter(|task| task.is_unfinished()) else {
            return self.is_replacing(id);
        };
        id.item == 0
            || task.state() != TaskState::Placed
            || self.in_flight.of(id.serial).iter().any(|attempt| attempt.yielded.count < id.item)
    }

    /// Starts another attempt beside those in flight. They may never end, since their reader waits for a lost item.
    pub(super) fn repeat_running_stream(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        for attempt in self.in_flight.of(id.serial).to_vec() {
            self.mark_straggler(attempt.attempt_id(id), Repeat::LostResult);
        }
        if !self.table[id].is_cancelled {
            self.try_again(ctx, objects, placement, id);
        }
    }

    fn missing_items(&self, objects: &Objects, task: RecordId) -> Vec<RecordId> {
        let is_missing = |&item: &RecordId| objects.unavailable().contains(item) && !self.is_being_computed(item);
        self.streams.repeatable_items(task).filter(is_missing).collect()
    }

    /// No attempt beside the source can get beyond the first `repeated` items. The reader of a later one must hear so, because
    /// the source may be waiting for that reader.
    pub(super) fn forget_missing_items(&mut self, objects: &mut Objects, task: RecordId, repeated: u32) {
        for id in self.missing_items(objects, task).into_iter().filter(|id| id.item > repeated) {
            self.forget_item(objects, id);
        }
    }

    /// An attempt beside the source has failed, perhaps only because the source holds a name or a lock. That is not the
    /// stream's failure, but it may have left work undone.
    fn repeat_if_items_are_missing(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        if !self.table[id].is_cancelled && !self.missing_items(objects, id).is_empty() {
            self.parked.back_off_further(ctx.now(), id.serial);
            self.repeat_running_stream(ctx, objects, placement, id);
        }
    }

    /// An attempt has yielded an item that an earlier attempt gave to the stream.
    fn on_repeated_item(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        item: AttemptId,
        result: AttemptResult,
    ) {
        let (id, task) = (item.record, item.record.task());
        let wanted = self.streams.digest_of(id).filter(|_| objects.unavailable().contains(id));
        match result {
            AttemptResult::Succeeded(output) if wanted == Some(output.digest) => {
                objects.accept_recomputed_output(ctx, id, item, output);
                if objects[id].is_in_memory() {
                    objects.mark_available(ctx, id);
                }
                objects.examine_soon(id);
            }
            // The node could not store the item, so nothing is known of this run's bytes.
            AttemptResult::Failed { failure, retryable } if wanted.is_some() || objects[task].is_pending() => {
                let (is_needed, is_call) = (
                    !self.has_other_source(item.task()) || self.silent_source_of(task).is_some(),
                    self.table[task].target.actor().is_some(),
                );
                self.abandon(ctx, objects, placement, item.task());
                if is_needed {
                    self.retry_or_fail(ctx, objects, placement, task, failure, retryable && !is_call);
                } else {
                    self.repeat_if_items_are_missing(ctx, objects, placement, task);
                }
            }
            result => {
                objects.discard_result(ctx, item, result);
                if wanted.is_some() {
                    self.forget_item(objects, id);
                }
            }
        }
    }

    /// Gives up the hope of computing an item again.
    pub(super) fn forget_item(&mut self, objects: &mut Objects, id: RecordId) {
        if self.streams.forget_digest(id) {
            self.bequeathed.forget(id);
            objects.set_has_task(id, false);
            objects.release_lineage_ref(id.task());
            if objects.unavailable().contains(id) {
                objects.examine_soon(id);
            }
        }
    }

    pub(super) fn forget_items_after(&mut self, objects: &mut Objects, task: RecordId, count: u32) {
        for id in self.streams.repeatable_items(task).filter(|id| id.item > count).collect::<Vec<_>>() {
            self.forget_item(objects, id);
        }
    }

    /// An item may have been lost after the attempt that has just ended had passed it.
    fn examine_unavailable_items(&self, objects: &mut Objects, task: RecordId) {
        for id in self.streams.repeatable_items(task) {
            if objects.unavailable().contains(id) {
                objects.examine_soon(id);
            }
        }
    }
}

fn digest_of(item: &AttemptResult) -> u64 {
    if let AttemptResult::Succeeded(output) = item { output.digest } else { 0 }
}

/// If the task failed, the first item that it did not yield carries the failure. Every other such item marks the end.
fn resolve_unyielded_item(ctx: &mut Context, objects: &mut Objects, id: RecordId, yielded: u32) {
    let failure = match objects[id.task()].state() {
        RecordState::Failed(failure) if id.item == yielded + 1 => failure.clone(),
        _ => Arc::new(Failure::EndOfStream),
    };
    objects.resolve(ctx, id, RecordState::Failed(failure));
}
