//! The *leftovers* of a rerun, which are the unfinished tasks and calls that it has started, at any depth.
//!
//! A rerun that lacked time or anything else is tried again without limit, and each try could leave work that never ends. So
//! the next try waits for the leftovers of the last. They are cancelled after `LEFTOVERS_LIMIT`, or when the result is no
//! longer wanted. A task names the rerun that it serves, and its owner tells the rerun's owner whether it has any such task.

use super::Tasks;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{ChildPolicy, OwnerToOwner};
use crate::protocol::time::Time;
use crate::protocol::timing::LEFTOVERS_LIMIT;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Leftovers {
    /// This process's unfinished tasks, by the rerun that they serve.
    own: Map<AttemptId, Set<RecordId>>,
    /// For each unfinished task that this process is running again, the processes that have leftovers of each attempt.
    holders: Map<RecordId, Set<(AttemptId, OwnerId)>>,
    /// The reruns that have been put off, each with the time at which its leftovers are cancelled.
    deadlines: Map<RecordId, Time>,
}

/// These methods run in the process that has submitted a leftover.
impl Tasks {
    pub(super) fn add_leftover(&mut self, ctx: &mut Context, id: RecordId, rerun: AttemptId) {
        let tasks = self.leftovers.own.entry(rerun).or_default();
        if tasks.is_empty() {
            ctx.send_to_owner(rerun.record.owner, OwnerToOwner::HasLeftovers { rerun, has_any: true });
        }
        tasks.insert(id);
    }

    pub(super) fn remove_leftover(&mut self, ctx: &mut Context, id: RecordId, rerun: AttemptId) {
        if self.leftovers.own.get_mut(&rerun).is_some_and(|tasks| tasks.remove(&id) && tasks.is_empty()) {
            self.leftovers.own.remove(&rerun);
            ctx.send_to_owner(rerun.record.owner, OwnerToOwner::HasLeftovers { rerun, has_any: false });
        }
    }

    pub fn on_cancel_leftovers(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        rerun: AttemptId,
    ) {
        for id in self.leftovers.own.get(&rerun).cloned().unwrap_or_default() {
            _ = self.cancel(ctx, objects, placement, id, false, ChildPolicy::Cancelled);
        }
    }
}

/// These methods run in the rerun's owner.
impl Tasks {
    pub fn on_has_leftovers(&mut self, holder: OwnerId, rerun: AttemptId, has_any: bool) {
        if self.is_unfinished(rerun.record) {
            let holders = self.leftovers.holders.entry(rerun.record).or_default();
            _ = if has_any { holders.insert((rerun, holder)) } else { holders.remove(&(rerun, holder)) };
        }
    }

    /// The rerun has ended without a result. Call this before the task is parked.
    pub(super) fn start_waiting_for_leftovers(&mut self, ctx: &Context, id: RecordId) {
        self.leftovers.deadlines.insert(id, ctx.now() + LEFTOVERS_LIMIT);
    }

    /// Whether a parked task must stay parked. Leftovers that ignore their cancellation keep it so, and never pile up.
    pub(super) fn waits_for_leftovers(&mut self, ctx: &mut Context, id: RecordId) -> bool {
        let Some(&deadline) = self.leftovers.deadlines.get(&id) else { return false };
        let mut holders = self.leftovers.holders.get(&id).into_iter().flatten();
        if !holders.any(|&(_, holder)| ctx.health(holder) < Health::GivenUp) {
            self.leftovers.deadlines.remove(&id);
            return false;
        }
        if ctx.now() >= deadline {
            self.cancel_leftovers(ctx, id);
            self.start_waiting_for_leftovers(ctx, id);
        }
        true
    }

    /// The processes whose deaths this process must hear of.
    pub fn awaited_holders_of_leftovers(&self) -> impl Iterator<Item = OwnerId> {
        let holders = self.leftovers.deadlines.keys().filter_map(|id| self.leftovers.holders.get(id));
        holders.flatten().map(|&(_, holder)| holder)
    }

    /// The task has finished. If it was waiting for its leftovers, nobody wants their work any more.
    pub(super) fn forget_leftovers(&mut self, ctx: &mut Context, id: RecordId) {
        if !self.leftovers.deadlines.is_empty() && self.leftovers.deadlines.remove(&id).is_some() {
            self.cancel_leftovers(ctx, id);
        }
        if !self.leftovers.holders.is_empty() {
            self.leftovers.holders.remove(&id);
        }
    }

    fn cancel_leftovers(&self, ctx: &mut Context, id: RecordId) {
        for &(rerun, holder) in self.leftovers.holders.get(&id).into_iter().flatten() {
            ctx.send_to_owner(holder, OwnerToOwner::CancelLeftovers(rerun));
        }
    }
}
