//! Whether an actor whose group has been removed owes its hook.
//!
//! To remove the group of an actor that is still in use is to kill it, even if its hook may then get to run. One that has only
//! unfinished calls left has ended in good order. A borrower's ref looks the same in both cases, so the borrowers are asked.
//! That happens only once the node has reported the removal, so the remover says beforehand which handles it has.

use super::Actors;
use super::only_called::has_only_refs;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::owner::tasks::Tasks;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::{LIST_LIMIT, OwnerToOwner, Standing};
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct Removal {
    group: Option<RecordId>,
    awaited: Set<OwnerId>,
    /// The borrowers that have answered that they have unfinished calls, and no handle.
    callers: Set<OwnerId>,
}

fn group_of(tasks: &Tasks, actor: RecordId) -> Option<RecordId> {
    tasks.get(actor)?.template.resources.group()
}

fn refs_of_own_calls(tasks: &Tasks, id: RecordId) -> usize {
    tasks.calls().unfinished_count(id).min(1)
}

impl Actors {
    pub fn announce_removal(&mut self, ctx: &mut Context, tasks: &Tasks, group: RecordId, held: &[RecordId]) {
        let mut by_creator = Map::<OwnerId, Vec<RecordId>>::default();
        held.iter().for_each(|&id| by_creator.entry(id.owner).or_default().push(id));
        for (creator, held) in by_creator {
            if creator == ctx.id() {
                self.on_held_at_removal(ctx, tasks, group, &held);
            } else if !ctx.is_dead(creator) {
                held.chunks(LIST_LIMIT)
                    .for_each(|it| ctx.send_to_owner(creator, OwnerToOwner::HeldAtRemoval(group, it.to_vec())));
            }
        }
    }

    pub fn on_held_at_removal(&mut self, ctx: &mut Context, tasks: &Tasks, group: RecordId, held: &[RecordId]) {
        for &id in held {
            if self.removals.get(&id).is_some_and(|it| it.group == Some(group)) {
                self.excuse_hook(ctx, id);
            } else if group_of(tasks, id) == Some(group) {
                self.all.entry(id).and_modify(|actor| actor.is_killed_with_its_group = true);
            }
        }
    }

    pub(super) fn on_group_removed(&mut self, ctx: &mut Context, objects: &Objects, tasks: &Tasks, id: RecordId) {
        // A call that the removal cuts short may have an output that nobody has heard of yet.
        self.list_from_now_on(ctx, id);
        let of_calls_at_most = objects.other_holders_of(id).count() + refs_of_own_calls(tasks, id);
        let awaited = Set::from_iter(objects.other_holders_of(id).filter(|&holder| !ctx.is_dead(holder)));
        if self.all[&id].is_killed_with_its_group {
            self.excuse_hook(ctx, id);
        } else if self.calls_that_alone_keep(objects, tasks, id).is_some() {
            self.list_with_driver(ctx, id, Standing::Ended);
        } else if awaited.is_empty() || objects[id].refs().count_of(0) as usize > of_calls_at_most {
            self.excuse_hook(ctx, id);
        } else if self.all[&id].listed.is_some() {
            awaited.iter().for_each(|&holder| ctx.send_to_owner(holder, OwnerToOwner::SendReleases));
            self.removals.insert(id, Removal { group: group_of(tasks, id), awaited, callers: Set::default() });
        }
    }

    /// Takes a borrower's answer to `SendReleases`.
    pub fn judge_removals(
        &mut self,
        ctx: &mut Context,
        objects: &Objects,
        tasks: &Tasks,
        holder: OwnerId,
        only_called: &[(RecordId, u64)],
    ) {
        for (id, _) in only_called {
            self.removals.entry(*id).and_modify(|removal| _ = removal.callers.insert(holder));
        }
        let answered = self.removals.extract_if(|_, it| it.awaited.remove(&holder) && it.awaited.is_empty());
        for (id, Removal { callers, .. }) in Vec::from_iter(answered) {
            let of_callers = objects.other_holders_of(id).filter(|it| callers.contains(it)).count();
            if has_only_refs(objects, id, of_callers + refs_of_own_calls(tasks, id)) {
                self.list_with_driver(ctx, id, Standing::Ended);
            } else {
                self.excuse_hook(ctx, id);
            }
        }
    }
}
