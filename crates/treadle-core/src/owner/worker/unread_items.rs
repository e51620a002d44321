//! Applies backpressure to generators, by counting the items that they have yielded and their callers have not read.
//!
//! A generator reserves room for each item before it is resumed. The caller reports how many items it has read, and the
//! room is then free again. A generator stops waiting if its caller drops the stream or dies. A caller that has been
//! given up on may yet read on, so its stream is kept whole. But it holds up no other caller: its items do not count
//! against the actor's limit, and its generator runs on while others' calls are queued. Only the tasks that have a limit
//! are known here.

use crate::Map;
use crate::owner::session::Context;
use crate::owner::types::{Backpressure, UnreadLimits};
use crate::protocol::ids::{OperationId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::OwnerToOwner;

#[derive(Debug, Default)]
pub(super) struct UnreadItems {
    /// Every stream here is running, or has unread items that count towards an actor's limit.
    streams: Map<RecordId, ItemCounts>,
    /// The operations of the generators that are waiting for room. Some of them may have been forgotten.
    waiting: Vec<OperationId>,
}

#[derive(Debug, Default)]
struct ItemCounts {
    /// The items that the latest attempt has yielded, and the one that it has reserved room for.
    produced: u32,
    /// This may exceed `produced`, because the caller may have read the items of an earlier attempt.
    read: u32,
    is_running: bool,
    counts_for_actor: bool,
}

impl ItemCounts {
    fn unread(&self) -> u32 {
        self.produced.saturating_sub(self.read)
    }

    fn is_needed(&self) -> bool {
        self.is_running || (self.counts_for_actor && self.unread() > 0)
    }
}

impl UnreadItems {
    /// Returns the callers whose reports the generators depend on. A caller may be listed more than once.
    pub fn callers(&self) -> impl Iterator<Item = OwnerId> {
        self.streams.keys().map(|task| task.owner)
    }

    /// Reserves room for the item that follows the `yielded` ones.
    pub fn reserve(
        &mut self,
        ctx: &mut Context,
        task: RecordId,
        yielded: u32,
        limits: UnreadLimits,
        delays_others: impl FnOnce() -> bool,
    ) -> Result<(), Backpressure> {
        self.forget_dead_callers(ctx);
        if ctx.is_dead(task.owner) {
            return Ok(());
        }
        let read = self.streams.remove(&task).map(|counts| counts.read).unwrap_or_else(|| {
            ctx.send_to_owner(task.owner, OwnerToOwner::SubscribeToReads(task));
            0
        });
        let mut counts =
            ItemCounts { produced: yielded, read, is_running: true, counts_for_actor: limits.of_actor.is_some() };
        let is_silent = |caller| ctx.health(caller) >= Health::GivenUp;
        let others = self.streams.iter().filter(|(other, _)| other.owner == task.owner || !is_silent(other.owner));
        let unread_in_actor =
            || others.map(|(_, it)| it).chain([&counts]).map(|it| u64::from(it.unread())).sum::<u64>();
        let has_room = read > yielded
            || (is_silent(task.owner) && delays_others())
            || (limits.of_task.is_none_or(|limit| counts.unread() < limit)
                && limits.of_actor.is_none_or(|limit| unread_in_actor() < u64::from(limit)));
        counts.produced += u32::from(has_room);
        self.streams.insert(task, counts);
        if has_room {
            return Ok(());
        }
        let operation = ctx.open_operation();
        self.waiting.retain(|&waiting| ctx.is_open(waiting));
        self.waiting.push(operation);
        Err(Backpressure(operation))
    }

    pub fn on_items_read(&mut self, ctx: &mut Context, task: RecordId, count: u32) {
        self.update(ctx, task, |counts| counts.read = count);
    }

    /// Gives back any room that the task reserved and did not use.
    pub fn on_task_ended(&mut self, ctx: &mut Context, task: RecordId, yielded: u32) {
        if !self.streams.is_empty() {
            self.update(ctx, task, |counts| (counts.produced, counts.is_running) = (yielded, false));
        }
    }

    pub fn forget_dead_callers(&mut self, ctx: &mut Context) {
        if self.streams.extract_if(|task, _| ctx.is_dead(task.owner)).count() > 0 {
            self.wake_generators(ctx);
        }
    }

    /// Call this when a caller may have been given up on, or when calls have been queued.
    pub fn wake_generators_if_a_caller_is_silent(&mut self, ctx: &mut Context) {
        if !self.waiting.is_empty() && self.callers().any(|caller| ctx.health(caller) >= Health::GivenUp) {
            self.wake_generators(ctx);
        }
    }

    /// Has each waiting generator ask for room again.
    pub fn wake_generators(&mut self, ctx: &mut Context) {
        self.waiting.drain(..).for_each(|operation| ctx.wake_and_close(operation));
    }

    fn update(&mut self, ctx: &mut Context, task: RecordId, change: impl FnOnce(&mut ItemCounts)) {
        let Some(counts) = self.streams.get_mut(&task) else { return };
        change(counts);
        if !counts.is_needed() {
            self.streams.remove(&task);
        }
        self.wake_generators(ctx);
    }

    pub fn check_invariants(&self, is_running: impl Fn(RecordId) -> bool) {
        for (&task, counts) in &self.streams {
            assert!(counts.is_needed(), "the unread items of {task:?} are counted for no limit");
            assert!(!counts.is_running || is_running(task), "{task:?} has ended, and still has room reserved");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TWO_FOR_EACH_TASK: UnreadLimits = UnreadLimits { of_task: Some(2), of_actor: None };
    const TWO_FOR_THE_ACTOR: UnreadLimits = UnreadLimits { of_task: None, of_actor: Some(2) };

    /// Returns how many items the task has yielded when it has to wait.
    fn run_ahead(unread: &mut UnreadItems, ctx: &mut Context, task: RecordId, from: u32, limits: UnreadLimits) -> u32 {
        (from..10)
            .find(|&yielded| unread.reserve(ctx, task, yielded, limits, || false).is_err())
            .expect("the task has a limit")
    }

    #[test]
    fn a_generator_runs_ahead_of_its_reader_by_its_limit_and_a_retry_catches_up_at_once() {
        let (unread, ctx) = (&mut UnreadItems::default(), &mut Context::sample_worker());
        let task = RecordId { owner: ctx.driver_id(), serial: 1, item: 0 };
        assert_eq!(run_ahead(unread, ctx, task, 0, TWO_FOR_EACH_TASK), 2);
        unread.on_items_read(ctx, task, 2);
        assert_eq!(ctx.open_operations(), 0, "the generator was woken");
        assert_eq!(run_ahead(unread, ctx, task, 2, TWO_FOR_EACH_TASK), 4);
        assert_eq!(run_ahead(unread, ctx, task, 0, TWO_FOR_EACH_TASK), 4);
        unread.on_task_ended(ctx, task, 4);
        assert_eq!((unread.callers().count(), ctx.take_sent_to_owners().len()), (0, 1));
    }

    #[test]
    fn the_unread_items_of_a_task_that_has_ended_count_for_its_actor_until_they_are_read() {
        let (unread, ctx) = (&mut UnreadItems::default(), &mut Context::sample_worker());
        let [ended, running] = [1, 2].map(|serial| RecordId { owner: ctx.driver_id(), serial, item: 0 });
        (0..2).for_each(|yielded| {
            unread.reserve(ctx, ended, yielded, TWO_FOR_THE_ACTOR, || false).expect("there is room")
        });
        unread.on_task_ended(ctx, ended, 1);
        assert_eq!(run_ahead(unread, ctx, running, 0, TWO_FOR_THE_ACTOR), 1);
        unread.on_items_read(ctx, ended, 1);
        assert_eq!(run_ahead(unread, ctx, running, 1, TWO_FOR_THE_ACTOR), 2);
        unread.check_invariants(|task| task == running);
    }
}
