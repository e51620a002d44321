//! What follows when a stream's source is given up on, although it may be alive.
//!
//! Only the source is sure to be able to continue its stream. So it stays in flight, and is superseded only once it is proved
//! dead, or a retry beside it has repeated all its items. While there is no such retry, the stream's waiters have a transient
//! loss. If the source answers again first, it goes on and the retry is stopped.

use std::sync::Arc;

use super::Tasks;
use super::state::in_flight::Yielded;
use super::state::table::TaskState;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{AttemptId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::progress::Repeat;
use crate::protocol::task::Kind;

/// What has been given up on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Silence {
    Node,
    /// The worker's node may be silent too.
    Worker,
}

impl Tasks {
    /// Returns false if the attempt is not the source of a stream, and must be abandoned like any other.
    pub(super) fn keep_if_source(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        silence: Silence,
    ) -> bool {
        let (id, task) = (attempt_id.record, &self.table[attempt_id.record]);
        if self.source_of_stream(id) != Some(attempt_id.attempt)
            || task.template.kind != Kind::Function
            || task.is_cancelled
        {
            return false;
        }
        if let Some(known) = self.silent_sources.get_mut(&attempt_id) {
            *known = silence.max(*known);
            return true;
        }
        self.silent_sources.insert(attempt_id, silence);
        if task.may_retry() {
            self.mark_straggler(attempt_id, Repeat::LostAttempt);
            self.try_again(ctx, objects, placement, id);
        } else {
            self.advance(ctx, objects, placement, id);
        }
        true
    }

    pub(super) fn silent_source_of(&self, id: RecordId) -> Option<AttemptId> {
        let attempt = (!self.silent_sources.is_empty()).then(|| self.source_of_stream(id))??;
        Some(AttemptId { record: id, attempt }).filter(|it| self.silent_sources.contains_key(it))
    }

    /// The transient loss of a task that has been sent, if its only attempt is a silent source.
    pub(super) fn loss_of_source(&self, id: RecordId) -> Option<Arc<Failure>> {
        let source = self.silent_source_of(id).filter(|_| self.in_flight.of(id.serial).len() == 1)?;
        Some(lost(source.record.object(0), Loss::Unreachable))
    }

    /// Call this when an attempt that has `yielded` so much goes on to another item, returns or raises.
    pub(super) fn supersede_source_if_matched(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
        yielded: Yielded,
    ) {
        let Some(source) = self.silent_source_of(attempt_id.record).filter(|&it| it != attempt_id) else { return };
        if self.streams.get(source.record.serial).is_some_and(|stream| stream.arrived == yielded) {
            self.abandon(ctx, objects, placement, source);
        }
    }

    pub fn on_worker_thawed(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        attempt_id: AttemptId,
    ) {
        if let Some(silence) = self.silent_sources.get_mut(&attempt_id) {
            *silence = Silence::Node;
            self.resume_sources_that_answer(ctx, objects, placement);
        }
    }

    pub(super) fn resume_sources_that_answer(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
    ) {
        let answers = |source| self.in_flight.get(source).is_some_and(|it| ctx.health(it.node) == Health::Healthy);
        let back = self.silent_sources.extract_if(|&source, silence| *silence == Silence::Node && answers(source));
        for (source, _) in back.collect::<Vec<_>>() {
            let id = source.record;
            // The retry is needed only to compute lost items again.
            if !self.streams.repeatable_items(id).any(|item| objects.unavailable().contains(item)) {
                for retry in self.in_flight.of(id.serial).to_vec().iter().filter(|it| it.attempt != source.attempt) {
                    self.abandon(ctx, objects, placement, retry.attempt_id(id));
                }
                self.in_flight.unmark_straggler(source);
                self.table[id].set_state(TaskState::Placed);
            }
            self.set_blocked_by(ctx, objects, id, None);
            self.advance(ctx, objects, placement, id);
        }
    }
}
