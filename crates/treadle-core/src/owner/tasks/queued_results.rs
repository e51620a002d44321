//! The results of a stage wait in their nodes' outboxes, to leave in large batches. Their tasks take up no room meanwhile, and
//! a result that somebody waits for directly is flushed. See journal/outboxes.md.

use std::time::Duration;

use super::Tasks;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, RecordId};
use crate::protocol::message::OwnerToNode;

impl Tasks {
    pub fn on_result_queued(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        took: Option<Duration>,
    ) {
        let Some(&attempt) = self.in_flight.get(attempt_id) else { return };
        if let Some((node, room)) = self.in_flight.take_room(attempt_id) {
            placement.vacate(ctx, &self.table[attempt_id.record].template, node, room, took);
        }
        if objects.may_be_saved_at_leisure(attempt_id.record) {
            objects.report_when_awaited(attempt_id.record, true);
        } else {
            ctx.send_to_node(attempt.node, OwnerToNode::FlushResult(attempt_id));
        }
    }

    /// Handles [`ObjectEvent::Awaited`](crate::owner::objects::ObjectEvent::Awaited).
    pub fn flush_result(&self, ctx: &mut Context, id: RecordId) {
        for attempt in self.in_flight.of(id.serial) {
            ctx.send_to_node(attempt.node, OwnerToNode::FlushResult(attempt.attempt_id(id)));
        }
    }
}
