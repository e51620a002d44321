//! The actors that have lost their last handle, and that only unfinished calls keep alive.
//!
//! Such an actor ends in good order as soon as its calls have, so the end of the job waits for those. A program may well leave
//! an endless call behind, so an actor with no last calls to make is waited for only while its calls keep finishing.

use super::Actors;
use crate::Map;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::tasks::Tasks;
use crate::protocol::ids::{NodeId, OwnerId, RecordId};
use crate::protocol::message::{EndingNews, OwnerToOwner, Standing, actor_name};
use crate::protocol::time::Time;
use crate::protocol::timing::KILLED_CALLS_LIMIT;

#[derive(Debug, Default)]
pub(super) struct OnlyCalled {
    /// For each holder that has answered the present question, how many unfinished calls it has in place of each handle.
    pub of_holders: Map<OwnerId, Map<RecordId, u64>>,
    /// How many unfinished calls each such actor was last found to have, and since when.
    progress: Map<RecordId, (u64, Time)>,
    /// Actors that were created after the first question do not count, since the job may go on making them for ever.
    first_late_serial: Option<u64>,
}

/// Lists the creator's actors to which this process has unfinished calls and no handle, each with the number of those calls.
pub(super) fn only_called_of(creator: OwnerId, objects: &Objects, tasks: &Tasks) -> Vec<(RecordId, u64)> {
    let called = tasks.calls().unfinished_counts().filter(|&(id, _)| id.owner == creator);
    called.filter(|&(id, _)| has_only_refs(objects, id, 1)).map(|(id, calls)| (id, calls as u64)).collect()
}

pub(super) fn has_only_refs(objects: &Objects, id: RecordId, count: usize) -> bool {
    objects.get(id).is_some_and(|record| !record.is_pinned() && record.refs().count_of(0) as usize == count)
}

impl Actors {
    /// Returns the number of the actor's unfinished calls, if nothing else keeps it alive. Each caller has one ref for its calls.
    pub(super) fn calls_that_alone_keep(&self, objects: &Objects, tasks: &Tasks, id: RecordId) -> Option<u64> {
        let own = Some(tasks.calls().unfinished_count(id) as u64).filter(|&calls| calls > 0);
        let callers = self.only_called.of_holders.values().filter_map(|calls| calls.get(&id).copied()).chain(own);
        has_only_refs(objects, id, callers.clone().count()).then(|| callers.sum())
    }

    /// Returns whether the job's end must wait for the calls to some actor on this node. If it `is_out_of_time`, the actors are
    /// ended without their queued calls, which saves what the earlier calls have given them.
    pub(super) fn await_calls_on(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        node: NodeId,
        is_out_of_time: bool,
    ) -> bool {
        let (first_late, mut must_wait) = (*self.only_called.first_late_serial.get_or_insert(ctx.next_serial()), false);
        for id in Vec::from_iter(self.running_on(node).filter(|id| id.serial < first_late)) {
            let Some(calls) = self.calls_that_alone_keep(objects, tasks, id) else { continue };
            self.list_with_driver(ctx, id, Standing::OnlyCalled);
            let progress = self.only_called.progress.entry(id).or_insert((calls, ctx.now()));
            if progress.0 != calls {
                *progress = (calls, ctx.now());
            }
            if !self.all[&id].may_make_last_calls && ctx.now() - progress.1 >= KILLED_CALLS_LIMIT {
                continue;
            }
            must_wait = true;
            if is_out_of_time {
                let what = format!(
                    "{} had no handle left, but {calls} unfinished call(s), when the job ended. Have the driver wait for them.",
                    actor_name(&self.all[&id].class, id)
                );
                match self.all[&id].has_hook {
                    true => ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Ending(EndingNews::Failed(id, what))),
                    false => ctx.warn(what),
                }
                self.on_last_handle_dropped(ctx, objects, placement, tasks, id);
            }
        }
        must_wait
    }
}
