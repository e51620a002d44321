//! Generators. Each item is a record of its own, so it is ready, stored and freed by itself.

use std::sync::Arc;

use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, ObjectId, RecordId};
use crate::protocol::message::AttemptResult;

/// Items count from one. The stream itself holds those that have arrived and have not been taken.
#[derive(Debug, Default)]
pub(crate) struct Stream {
    arrived: u32,
    taken: u32,
    ended: bool,
    closed: bool,
}

impl Owner {
    /// The next item of a stream whose record the caller holds. It fails with `EndOfStream` if there is none; if the
    /// task fails, the first item that it did not yield carries the failure, and the one after is the end.
    /// The caller gets one count on it.
    pub fn next_item(&mut self, task: RecordId) -> ObjectId {
        let stream = self.streams.get_mut(&task.serial).expect("the stream is open");
        stream.taken += 1;
        let (id, arrived, ended) = (RecordId { item: stream.taken, ..task }, stream.arrived, stream.ended);
        if id.item > arrived {
            self.create(id, 1);
            if ended {
                self.resolve_unyielded(id, arrived);
            } else {
                self.set_blocked_by(id, self.blocked.loss(task).cloned());
            }
        }
        id.object(0)
    }

    /// The generator is gone: items not yet taken are dropped. Call before releasing the task's own record.
    pub fn close_stream(&mut self, task: RecordId) {
        let Some(stream) = self.streams.get_mut(&task.serial) else { return };
        let untaken = stream.taken + 1..=stream.arrived;
        // Items that were taken early and are still to come must find the stream.
        stream.closed = true;
        if stream.ended {
            self.streams.remove(&task.serial);
        }
        untaken.for_each(|item| self.release(RecordId { item, ..task }.span(0..1)));
    }

    pub(super) fn on_item(&mut self, attempt_id: AttemptId, result: AttemptResult) {
        let id = attempt_id.record;
        // A retry yields again what an earlier attempt already has.
        let next = |stream: &&mut Stream| id.item == stream.arrived + 1 && self.flights.is_out(attempt_id);
        let Some(stream) = self.streams.get_mut(&id.serial).filter(next) else {
            return self.discard(attempt_id, result);
        };
        stream.arrived = id.item;
        if id.item > stream.taken && !stream.closed {
            self.create(id, 1);
        }
        if self.task(id.task()).is_some_and(|task| !task.template.second_copy)
            && let Some(record) = self.records.get_mut(&id)
        {
            record.rare().one_copy = true;
        }
        self.take_result(attempt_id, result);
    }

    /// The items of a stream that have been taken and have yet to arrive. For any other task there are none.
    pub(crate) fn awaited_items(&self, task: RecordId) -> Vec<RecordId> {
        let items = self.streams.get(&task.serial).into_iter().flat_map(|stream| stream.arrived + 1..=stream.taken);
        let is_awaited = |id: &RecordId| self.records.get(id).is_some_and(|record| record.is_pending());
        items.map(|item| RecordId { item, ..task }).filter(is_awaited).collect()
    }

    /// Whether an item that was taken from one of our streams is known to exist, or not to. Only then may its ref be
    /// handed out, since a transient loss does not say whether there will be such an item.
    pub fn is_item_decided(&self, item: RecordId) -> bool {
        self.records.get(&item).is_some_and(|record| !record.is_pending())
    }

    pub(crate) fn end_stream(&mut self, task: RecordId) {
        let Some(stream) = self.streams.get_mut(&task.serial) else { return };
        stream.ended = true;
        let (arrived, taken) = (stream.arrived, stream.taken);
        if stream.closed {
            self.streams.remove(&task.serial);
        }
        for id in (arrived + 1..=taken).map(|item| RecordId { item, ..task }) {
            if self.records.contains_key(&id) {
                self.resolve_unyielded(id, arrived);
            }
        }
    }

    fn resolve_unyielded(&mut self, id: RecordId, yielded: u32) {
        let failure = match &self.records[&id.task()].state {
            State::Failed(failure) if id.item == yielded + 1 => failure.clone(),
            _ => Arc::new(Failure::EndOfStream),
        };
        self.resolve(id, State::Failed(failure));
    }
}
