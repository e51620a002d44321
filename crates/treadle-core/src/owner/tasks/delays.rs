//! Finds the tasks that wait for an input which is out of reach, so that their borrowers know when the fault began.

use super::Tasks;
use super::state::table::{Task, TaskState};
use crate::Map;
use crate::owner::objects::{Objects, RecordScan};
use crate::owner::session::Context;
use crate::protocol::ids::{InputListId, RecordId};
use crate::protocol::time::Time;
use crate::protocol::timing::REVIEW_DELAYS_EVERY;

/// One pass over the waiting tasks. It lists them newest first, and then judges them oldest first, so that a delay reaches
/// the end of a chain of tasks in one pass.
#[derive(Debug, Default)]
pub(super) struct DelayReview {
    scan: RecordScan,
    listed: Vec<RecordId>,
    judged_lists: Map<InputListId, Option<Time>>,
    next_at: Time,
}

impl Tasks {
    pub fn start_reviewing_delays_if_due(&mut self, ctx: &Context, objects: &Objects) {
        if ctx.now() >= self.delay_review.next_at && !self.is_reviewing_delays() && objects.may_have_delays(ctx) {
            let (scan, next_at) = (RecordScan::over(objects.len()), ctx.now() + REVIEW_DELAYS_EVERY);
            self.delay_review = DelayReview { scan, next_at, ..DelayReview::default() };
        }
    }

    pub fn is_reviewing_delays(&self) -> bool {
        self.delay_review.scan.is_running() || !self.delay_review.listed.is_empty()
    }

    pub fn review_one_delay(&mut self, ctx: &mut Context, objects: &mut Objects) {
        let is_awaited = |id: RecordId| id.owner == ctx.id() && objects.get(id).is_some_and(|it| it.is_pending());
        if let Some(id) = objects.next_in_scan(&mut self.delay_review.scan) {
            self.delay_review.listed.extend(is_awaited(id).then_some(id));
        } else if let Some(id) = self.delay_review.listed.pop().filter(|&id| is_awaited(id)) {
            let since = self.delayed_since(ctx, objects, id.task());
            objects.set_delayed_since(ctx, id, since);
        }
    }

    fn delayed_since(&mut self, ctx: &Context, objects: &Objects, id: RecordId) -> Option<Time> {
        let task: &Task = self.table.get(id).filter(|task| task.state() == TaskState::Waiting)?;
        let inputs = self.input_lists.inputs_of(task).iter();
        let earliest = || inputs.filter_map(|input| objects.out_of_reach_since(ctx, input.record)).min();
        match task.input_list() {
            Some(list) => *self.delay_review.judged_lists.entry(list).or_insert_with(earliest),
            None => earliest(),
        }
    }
}
