//! Keeps a task that needs much from being passed over for ever by tasks that need little, as a backfill scheduler
//! does.
//!
//! The large task reserves the resources that come free, but only while those look like being enough. An actor is not
//! expected to end, and neither is a task that has run for more than half as long as the large task has waited. So
//! among tasks of a given length, the large task waits about three times that length. A reservation never leaves slots
//! idle for longer than its task had already waited. A second reservation, which holds back only actors, expects young actors to end.

use super::shares::Turn;
use super::slots::{SlotGrant, Slots};
use crate::node::context::Context;
use crate::node::executor::tasks::Task;
use crate::protocol::resources::Resources;

#[derive(Debug)]
pub(super) struct Reservation<'t> {
    task: &'t Task,
    /// The turn of the task's job.
    turn: Turn,
    available: Resources,
}

impl<'t> Reservation<'t> {
    /// Of the queue heads that do not fit while some other head does, this chooses the first in turn that can expect to
    /// fit soon. Each of the `grants` comes with whether an actor or a bundle holds it.
    pub fn choose<'g>(
        ctx: &Context,
        slots: &Slots,
        heads: impl Iterator<Item = (Turn, &'t Task)> + Clone,
        grants: impl Iterator<Item = (&'g SlotGrant, bool)> + Clone,
    ) -> Option<Self> {
        heads.clone().find(|(_, task)| slots.fits(task.resources()))?;
        let candidates =
            heads.filter(|(_, task)| !slots.fits(task.resources()) && would_fit_soon(ctx, task, grants.clone()));
        let (turn, task) = candidates.min_by_key(|(turn, task)| (turn.place, task.rank))?;
        Some(Self { task, turn, available: slots.available() })
    }

    /// Returns whether `other` comes after the reserving task, and would take something that the reserving task needs.
    pub fn holds_back(&self, turn: Turn, other: &Task) -> bool {
        let is_later =
            if other.job == self.task.job { other.rank > self.task.rank } else { turn.stays_behind(&self.turn) };
        let spare = |name| self.available.get(name).saturating_sub(self.task.resources().get(name));
        is_later && other.resources().iter().any(|(name, amount)| amount > spare(name))
    }
}

/// Each of the `grants` comes with whether it is expected to last however young it is.
pub(super) fn would_fit_soon<'g>(
    ctx: &Context,
    task: &Task,
    grants: impl Iterator<Item = (&'g SlotGrant, bool)>,
) -> bool {
    let (patience, mut expected) = ((ctx.now() - task.arrived_at) / 2, ctx.member().resources.clone());
    for (grant, _) in grants.filter(|(grant, is_lasting)| *is_lasting || ctx.now() - grant.since() >= patience) {
        expected.subtract(&grant.in_use());
    }
    expected.fits(task.resources()) > 0
}
