//! Serves a running task the next batch of its streamed inputs.

use std::ops::Range;

use super::{Executor, ExecutorEvent};
use crate::node::context::Context;
use crate::node::store::PartTable;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::{InputCursor, InputIndices, NodeToOwner, RequestId, Sources};
use crate::protocol::piece::IdHash;

impl Executor {
    pub fn read_input_batch(
        &mut self,
        ctx: &mut Context,
        parts: &PartTable,
        (worker, id): (OwnerId, RequestId),
        attempt_id: AttemptId,
        cursor: InputCursor,
        is_ahead: bool,
    ) {
        let (sources, input_indices) = match self.tasks.get(attempt_id).and_then(|task| task.streamed_inputs.as_ref()) {
            Some(inputs) => inputs.slice(inputs.next_batch(ctx.scale(), parts, cursor, is_ahead)),
            None => (Sources::default(), InputIndices::Same(0)),
        };
        let objects = sources.0.iter().enumerate().map(|(at, (record, _))| record.object(input_indices.at(at)));
        let stored = sources
            .0
            .iter()
            .zip(objects.clone())
            .map(|((record, it), object)| it.stored_as(*record).object(object.index));
        let ids = stored.map(IdHash::of).fold(IdHash::default(), IdHash::followed_by);
        ctx.send_to_owner(worker, NodeToOwner::InputBatchChosen { id, objects: objects.collect(), ids });
        self.events.push_back(ExecutorEvent::ReadNeeded {
            worker,
            id,
            sources: sources.into(),
            input_indices,
            verify: false,
        });
    }

    pub fn on_inputs_read(&mut self, ctx: &mut Context, attempt_id: AttemptId, positions: Range<u32>) {
        if let Some(inputs) = self.tasks.streamed_inputs_mut(attempt_id) {
            inputs.note_read(ctx, attempt_id, positions);
        }
    }

    /// Keeps the attempt's owner informed, from now on, of which streamed inputs the attempt still needs.
    pub fn report_unread_inputs(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        if let Some(inputs) = self.tasks.streamed_inputs_mut(attempt_id) {
            inputs.start_reporting(ctx, attempt_id);
        }
    }
}
