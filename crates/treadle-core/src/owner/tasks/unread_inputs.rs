//! Tells the waiters of a task that streams its inputs when one that it has yet to read is lost.
//!
//! The task may not come to that input for hours, so its own loop cannot be left to raise. Only its node knows how far it has
//! read. The node says so once it has been sent `RecallAttempt`, so a job that loses nothing pays nothing.

use std::ops::Range;
use std::sync::Arc;

use super::Tasks;
use super::state::in_flight::AttemptInFlight;
use crate::Map;
use crate::owner::objects::{Objects, Readability};
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, RecordId};
use crate::protocol::time::Time;
use crate::protocol::timing::REVIEW_UNREAD_INPUTS_EVERY;

#[derive(Debug, Default)]
pub(super) struct UnreadInputs {
    positions: Map<AttemptId, Vec<Range<u32>>>,
    next_review_at: Time,
}

impl Tasks {
    pub fn on_inputs_unread(&mut self, attempt_id: AttemptId, positions: Vec<Range<u32>>) {
        if self.unread_inputs.positions.insert(attempt_id, positions).is_none() {
            self.to_advance.push_back(attempt_id.record.serial);
        }
    }

    pub fn review_unread_inputs(&mut self, ctx: &Context) {
        let UnreadInputs { positions, next_review_at } = &mut self.unread_inputs;
        if !positions.is_empty() && ctx.now() >= *next_review_at {
            *next_review_at = ctx.now() + REVIEW_UNREAD_INPUTS_EVERY;
            positions.retain(|id, _| self.in_flight.of(id.record.serial).iter().any(|it| it.attempt == id.attempt));
            self.to_advance.extend(positions.keys().map(|id| id.record.serial));
        }
    }

    /// The task is only as badly off as the best of its attempts.
    pub(super) fn loss_of_unread_input(&self, ctx: &Context, objects: &Objects, id: RecordId) -> Option<Arc<Failure>> {
        let task = &self.table[id];
        let worst_loss = |attempt: &AttemptInFlight| {
            let unread = self.unread_inputs.positions.get(&attempt.attempt_id(id))?;
            let inputs = self.inputs(task).zip(0..).filter(|(_, at)| unread.iter().any(|range| range.contains(at)));
            let losses = inputs.flat_map(|(input, _)| {
                let of_record = match objects.readability_as_input(ctx, input) {
                    Readability::Failed(loss) => Some(loss),
                    _ => None,
                };
                of_record.into_iter().chain(objects.lost_parts(input.span()).map(|(_, loss)| loss))
            });
            losses.min_by_key(|loss| loss.is_transient())
        };
        let losses: Option<Vec<_>> = self.in_flight.of(id.serial).iter().map(worst_loss).collect();
        losses?.into_iter().max_by_key(|loss| loss.is_transient())
    }
}
