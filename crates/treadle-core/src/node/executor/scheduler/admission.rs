//! Admits tasks by the size of their inputs, which their workers must hold in memory.
//!
//! The bulk inputs of the running tasks come to no more than the size of the store. One task is always admitted,
//! however large its inputs are. A task that is blocked does not count, because it may be waiting for the task that is
//! next. Nor does a running constructor, since an actor never says when it is blocked.
//!
//! Tasks with small inputs are never held back, because the slots bound what those tasks need.

use std::time::Duration;

use crate::node::context::Context;
use crate::node::executor::tasks::{Task, TaskTable};
use crate::node::executor::worker_pool::WorkerPool;
use crate::protocol::ids::{AttemptId, ObjectId};
use crate::protocol::time::Time;
use crate::protocol::wire::SHARE_FROM_BYTES;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// The tasks with bulk inputs that have been given a slot, and when. Some may have ended since the last `review`.
    admitted: Map<AttemptId, Time>,
}

impl Admission {
    pub fn note_admitted(&mut self, now: Time, attempt_id: AttemptId, task: &Task) {
        if task.has_bulk_inputs() {
            self.admitted.insert(attempt_id, now);
        }
    }

    /// Call this before `admits`. It returns the arrival of the oldest queue head that waits for memory and can expect
    /// to get it, provided that later tasks do not take it first. As with a reservation of slots, a task that has run
    /// for long is not expected to end.
    pub fn review<'t>(
        &mut self,
        ctx: &Context,
        tasks: &TaskTable,
        workers: &WorkerPool,
        heads: impl Iterator<Item = &'t Task>,
    ) -> Option<u64> {
        self.admitted.retain(|&attempt_id, _| tasks.get(attempt_id).is_some_and(|task| task.worker().is_some()));
        if self.admitted.is_empty() {
            return None;
        }
        let would_fit_soon = |task: &&Task| {
            task.has_bulk_inputs()
                && !self.has_room(ctx, tasks, workers, task, Duration::ZERO)
                && self.has_room(ctx, tasks, workers, task, (ctx.now() - task.arrived_at) / 2)
        };
        heads.filter(would_fit_soon).map(|task| task.rank.arrival).min()
    }

    /// Returns whether there is memory for the task's inputs. `reserved_for` is the arrival that `review` returned.
    pub fn admits(
        &self,
        ctx: &Context,
        tasks: &TaskTable,
        workers: &WorkerPool,
        task: &Task,
        reserved_for: Option<u64>,
    ) -> bool {
        !task.has_bulk_inputs()
            || (reserved_for.is_none_or(|arrival| task.rank.arrival < arrival)
                && self.has_room(ctx, tasks, workers, task, Duration::ZERO))
    }

    /// Returns whether the task's inputs fit beside the inputs of the tasks that have been running for at least
    /// `running_for`.
    fn has_room(
        &self,
        ctx: &Context,
        tasks: &TaskTable,
        workers: &WorkerPool,
        task: &Task,
        running_for: Duration,
    ) -> bool {
        let is_active = |other: &&Task| {
            other
                .worker()
                .and_then(|worker| workers.get(worker))
                .is_some_and(|it| it.is_active() && it.actor().is_none())
        };
        let lasting = self.admitted.iter().filter(|(_, since)| ctx.now() - **since >= running_for);
        let mut counted = Set::default();
        let used: u64 = lasting
            .filter_map(|(&id, _)| tasks.get(id))
            .filter(is_active)
            .map(|other| added_bytes(other, &mut counted))
            .sum();
        let added = added_bytes(task, &mut counted);
        used == 0 || added < SHARE_FROM_BYTES as u64 || used + added <= ctx.member().store_bytes
    }
}

/// Returns the bytes that a task's inputs add to those of the shared objects that are already `counted`. In a short list, an
/// object in shared memory counts once however many tasks read it. A long list is counted whole.
fn added_bytes(task: &Task, counted: &mut Set<ObjectId>) -> u64 {
    let Some((list, input_indices)) = &task.input_list else { return task.input_size.bytes };
    let is_counted = |&(position, &bytes): &(usize, &u64)| {
        bytes >= SHARE_FROM_BYTES as u64
            && !counted.insert(list.sources.0[position].0.object(input_indices.at(position)))
    };
    task.input_size.bytes
        - task.input_size.items.iter().enumerate().filter(is_counted).map(|(_, bytes)| bytes).sum::<u64>()
}
