//! The tasks of a placement group whose creator has been given up on.
//!
//! No node starts such a task, since the leases of the group's bundles have run out. So the task is blocked, as it would be by an
//! input that is out of reach. Nodes hand back those that they have queued. A task that is running goes on.

use std::sync::Arc;

use super::Tasks;
use super::state::table::Task;
use crate::Set;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::RecordId;
use crate::protocol::member::Health;

impl Tasks {
    pub fn review_silent_groups(&mut self, ctx: &Context, placement: &Placement) {
        let is_silent = |it: &RecordId| it.owner != ctx.id() && ctx.health_for_waiters(it.owner) == Health::GivenUp;
        let silent = Set::from_iter(placement.groups().living().filter(is_silent));
        if silent != self.silent_groups {
            let has_changed = |group| silent.contains(&group) != self.silent_groups.contains(&group);
            let affected = self.unfinished().filter(|(_, it)| it.template.resources.group().is_some_and(has_changed));
            let serials = Vec::from_iter(affected.map(|(id, _)| id.serial));
            self.to_advance.extend(serials);
            self.silent_groups = silent;
        }
    }

    #[inline]
    pub(super) fn loss_of_group(&self, task: &Task) -> Option<Arc<Failure>> {
        let group = (!self.silent_groups.is_empty()).then(|| task.template.resources.group())??;
        let is_blocked = self.silent_groups.contains(&group) && task.target.actor().is_none();
        is_blocked.then(|| lost(group.object(0), Loss::OwnerSilent))
    }
}
