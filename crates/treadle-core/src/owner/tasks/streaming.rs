//! Generator tasks. Each item is a record of its own, so it becomes ready, is stored and is freed by itself.

use std::sync::Arc;

use super::Tasks;
use super::state::streams::Stream;
use crate::owner::objects::{Objects, RecordState};
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, ObjectId, OwnerId, RecordId};
use crate::protocol::message::AttemptResult;

impl Tasks {
    /// Returns the next item of an open stream, with one ref to it.
    pub fn next_item(&mut self, ctx: &mut Context, objects: &mut Objects, task: RecordId) -> ObjectId {
        let stream = self.streams.take_item(task.serial).expect("the stream is open");
        let id = RecordId { item: stream.taken, ..task };
        if id.item > stream.arrived {
            objects.create(id, 1);
            if stream.has_ended {
                resolve_unyielded_item(ctx, objects, id, stream.arrived);
            } else {
                let loss = objects.blocked_by(task).cloned();
                objects.set_blocked_by(ctx, id, loss.as_ref());
            }
        }
        id.object(0)
    }

    pub fn mark_item_read(&mut self, ctx: &mut Context, task: RecordId) -> bool {
        self.streams.mark_item_read(ctx, task.serial)
    }

    pub fn on_subscribe_to_reads(&mut self, ctx: &mut Context, worker: OwnerId, task: RecordId) {
        self.streams.subscribe(ctx, worker, task.serial);
    }

    /// Releases the items that the caller has not taken.
    pub fn close_stream(&mut self, ctx: &mut Context, objects: &mut Objects, task: RecordId) {
        if let Some(Stream { taken, arrived, .. }) = self.streams.close(ctx, task.serial) {
            (taken + 1..=arrived).for_each(|item| objects.release(ctx, RecordId { item, ..task }.span(0..1)));
        }
    }

    pub(super) fn on_item(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        attempt_id: AttemptId,
        result: AttemptResult,
    ) {
        let id = attempt_id.record;
        let Some(stream) = self.in_flight.contains(attempt_id).then(|| self.streams.accept_item(id)).flatten() else {
            return objects.discard_result(ctx, attempt_id, result);
        };
        if id.item > stream.taken && !stream.is_closed {
            objects.create(id, 1);
        }
        if !self.table[id.task()].template.second_copy {
            objects.set_wants_one_replica(id);
        }
        objects.accept_result(ctx, attempt_id, result);
    }

    pub(super) fn end_stream(&mut self, ctx: &mut Context, objects: &mut Objects, task: RecordId) {
        let Some(stream) = self.streams.end(task.serial) else { return };
        for id in stream.awaited_items(task) {
            if objects.contains(id) {
                resolve_unyielded_item(ctx, objects, id, stream.arrived);
            }
        }
    }
}

/// If the task failed, the first item that it did not yield carries the failure. Every other such item marks the end.
fn resolve_unyielded_item(ctx: &mut Context, objects: &mut Objects, id: RecordId, yielded: u32) {
    let failure = match objects[id.task()].state() {
        RecordState::Failed(failure) if id.item == yielded + 1 => failure.clone(),
        _ => Arc::new(Failure::EndOfStream),
    };
    objects.resolve(ctx, id, RecordState::Failed(failure));
}
