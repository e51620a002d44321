//! The order in which an actor's own actors, its *family*, end with it. Their deaths would otherwise race with their last calls.
//!
//! They take *turns*: each runs its `__ray_shutdown__`, and then stays, with its name. One that has another's handle goes first.
//! Those that can be called by name or from outside the family go last, and otherwise the youngest goes first. They exit once
//! every hook has returned, again in the order of handles. An actor without a hook makes its last calls as it exits, so it exits
//! before the hooks that it may be able to call, if nobody can call it. The creator's process stays until theirs have exited, so
//! its exit tells its own creator that its whole family has ended. If the job is about to end, all that are left end at once,
//! since it would kill them unflushed.

use std::collections::VecDeque;
use std::mem;

use super::Actors;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::tasks::{Tasks, actor_died};
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToOwner, Standing};
use crate::protocol::time::Time;
use crate::protocol::timing::ENDED_ACTOR_AWAITED_FOR;
use crate::{Map, Set};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FamilyGoal {
    /// The creator is taking a turn of its own. It may yet serve a call with the help of its actors, so they stay too.
    RunHooks,
    End,
}

#[derive(Debug, Default)]
pub(super) struct Family {
    /// The processes that have lately ended in good order, each with the time of that end.
    ended: VecDeque<(OwnerId, Time)>,
    /// The processes that are taking their turns, each with the time at which it was given that.
    in_turn: Map<OwnerId, Time>,
    /// Whether any of this process's actors, living or not, has said that it may make last calls.
    expects_last_calls: bool,
    /// When the creator's own hook returned.
    ending_since: Option<Time>,
    /// The creator's own tasks have ended, so nothing but the turns is left to wait for.
    have_turns_begun: bool,
}

impl Family {
    pub fn on_ended(&mut self, ctx: &Context, process: OwnerId) {
        while self.ended.pop_front_if(|(_, at)| ctx.now() - *at >= ENDED_ACTOR_AWAITED_FOR).is_some() {}
        self.ended.push_back((process, ctx.now()));
    }

    pub fn expects_last_calls(&self) -> bool {
        self.expects_last_calls
    }

    pub fn is_ending(&self) -> bool {
        self.ending_since.is_some()
    }

    /// Whether the creator's own tasks have kept the turns from beginning for as long as a turn may take.
    fn is_held_up(&self, now: Time) -> bool {
        !self.have_turns_begun && self.ending_since.is_some_and(|since| now - since >= ENDED_ACTOR_AWAITED_FOR)
    }
}

impl Actors {
    /// The processes whose exit, or the end of whose turn, [`Self::advance_family`] may wait for.
    pub fn awaited_processes(&self, ctx: &Context) -> impl Iterator<Item = OwnerId> {
        let all = self.family.ended.iter().copied().chain(self.family.in_turn.iter().map(|(&it, &at)| (it, at)));
        all.filter(|&(_, at)| ctx.now() - at < ENDED_ACTOR_AWAITED_FOR).map(|(process, _)| process)
    }

    pub fn expect_last_calls(&mut self, ctx: &mut Context, id: RecordId, has_hook: bool) {
        self.family.expects_last_calls = true;
        self.all.entry(id).and_modify(|actor| (actor.may_make_last_calls, actor.has_hook) = (true, has_hook));
        self.list_with_driver(ctx, id, if self.is_alive(id) { Standing::Living } else { Standing::Ended });
    }

    pub fn on_turn_taken(&mut self, process: OwnerId) {
        self.family.in_turn.remove(&process);
    }

    /// This worker's actor is about to let go of its handles. Its actors must stay for their turns, and since a last call may look
    /// them up. One without a name that has yet to be constructed ends with its last handle, as it does at any time.
    pub fn keep_family(&mut self, ctx: &mut Context, objects: &mut Objects) {
        if self.family.is_ending() {
            return;
        }
        self.family.ending_since = Some(ctx.now());
        // An actor says whether it has a hook only as it is constructed.
        if self.family.expects_last_calls || self.living().any(|id| self.all[&id].process.is_none()) {
            let has_turns = self.has_any_hook();
            let stays = |it: &super::Actor| it.is_alive() && (it.is_named || (has_turns && it.process.is_some()));
            for (id, actor) in self.all.iter_mut().filter(|(_, actor)| stays(actor)) {
                actor.is_kept = true;
                objects.add_refs(ctx, &[id.span(0..1)]);
            }
        }
    }

    /// The turns wait for the creator's own tasks, and those may be waiting for a GPU that a kept actor cannot lend.
    pub(super) fn release_kept_resources(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: &Tasks) {
        if self.family.is_held_up(ctx.now()) {
            for (&id, actor) in self.all.iter_mut().filter(|(id, _)| !needs_only_cpus(tasks, **id)) {
                if mem::take(&mut actor.is_kept) {
                    objects.release(ctx, id.span(0..1));
                }
            }
        }
    }

    /// Whether a process that wants this actor's name should wait for that, since the actor will soon end. The family itself must not.
    pub fn will_free_name_for(&self, ctx: &Context, id: RecordId, claimant: OwnerId) -> bool {
        let is_ending = |actor: &super::Actor| {
            self.family.have_turns_begun || (actor.is_kept && !self.family.is_held_up(ctx.now()))
        };
        self.all.get(&id).is_some_and(|actor| actor.is_alive() && is_ending(actor))
            && claimant != ctx.id()
            && self.all.values().all(|actor| actor.process != Some(claimant))
    }

    /// Gives these actors their turns, and ends them, as each becomes due. Returns whether it must be called again.
    pub fn advance_family(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        actors: &[RecordId],
        goal: FamilyGoal,
    ) -> bool {
        self.family.have_turns_begun = true;
        let (is_uncalled, may_end) =
            (|id: &RecordId| self.possible_last_callers(ctx, objects, *id).next().is_none(), goal == FamilyGoal::End);
        let uncalled = Vec::from_iter(actors.iter().copied().filter(is_uncalled));
        let waiting = Vec::from_iter(actors.iter().copied().filter(|id| !self.all[id].has_had_its_turn));
        let early = if may_end { self.exiting_before_hooks(ctx, objects, &uncalled, &waiting) } else { Vec::new() };
        let due_to_end = if may_end && self.wind_down.is_last_turn() {
            actors.to_vec()
        } else if !early.is_empty() || self.awaits_any_process(ctx) {
            // A caller that is not one of these actors may be working for one that has ended, so those are waited for first.
            early
        } else if waiting.iter().any(|id| self.all[id].may_make_last_calls) {
            self.next_turn(ctx, objects, &waiting).into_iter().for_each(|id| self.give_turn(ctx, id));
            return true;
        } else if !may_end {
            return false;
        } else if uncalled.is_empty() {
            first_to_end(&self.last_calls_among(ctx, objects, actors))
        } else {
            uncalled
        };
        for id in due_to_end {
            self.stop_instance(ctx, id, false);
            self.end(ctx, objects, placement, tasks, id, actor_died(id, "its owner, the actor that created it, ended"));
        }
        actors.iter().any(|&id| self.is_alive(id)) || self.awaits_any_process(ctx)
    }

    /// A group's removal ends all its actors at once. So the hooks that may call one of them get their turns first. Returns
    /// whether this must be called again.
    pub fn advance_hooks_in(&mut self, ctx: &mut Context, objects: &Objects, tasks: &Tasks, group: RecordId) -> bool {
        if !self.family.expects_last_calls {
            return false;
        }
        let is_inside = |id: &RecordId| tasks.get(*id).is_some_and(|it| it.template.resources.group() == Some(group));
        let members = Vec::from_iter(self.living().filter(is_inside));
        let callers = Set::from_iter(members.iter().flat_map(|&id| self.possible_last_callers(ctx, objects, id)));
        if self.awaited_processes(ctx).any(|it| callers.contains(&it)) {
            return true;
        }
        let is_due = |it: &super::Actor| {
            it.has_hook && !it.has_had_its_turn && it.process.is_some_and(|process| callers.contains(&process))
        };
        let due = Vec::from_iter(members.into_iter().filter(|id| is_due(&self.all[id])));
        self.next_turn(ctx, objects, &due).into_iter().for_each(|id| self.give_turn(ctx, id));
        !due.is_empty()
    }

    fn has_any_hook(&self) -> bool {
        self.all.values().any(|it| it.is_alive() && it.has_hook)
    }

    /// Chooses those of the uncalled actors that have no hook to wait for, or whose exit handlers could otherwise call a sibling
    /// after its hook.
    fn exiting_before_hooks(
        &self,
        ctx: &Context,
        objects: &Objects,
        uncalled: &[RecordId],
        waiting: &[RecordId],
    ) -> Vec<RecordId> {
        let mut early =
            Vec::from_iter(uncalled.iter().copied().filter(|id| !self.all[id].is_named && !self.all[id].has_hook));
        if early.is_empty() || !self.has_any_hook() {
            return early;
        }
        let callers = self.last_calls_among(ctx, objects, waiting);
        let hooks = || waiting.iter().copied().filter(|id| self.all[id].may_make_last_calls);
        let exposed = self.exposed_among(ctx, objects, &callers);
        if !hooks().any(|id| exposed.contains(&id)) {
            let (_, feeders) = search(&callers, hooks().flat_map(|id| callers[&id].iter().copied()));
            // One that has not been constructed has no hook to wait for.
            early.retain(|id| feeders.contains(id) || self.all[id].process.is_none());
        }
        early
    }

    /// The actors that can be reached by a name, or through a handle that is outside the family.
    fn exposed_among(&self, ctx: &Context, objects: &Objects, callers: &Graph) -> Set<RecordId> {
        let siblings: Set<_> = self.all.values().filter_map(|it| it.process).collect();
        let is_exposed = |id: &RecordId| {
            self.all[id].is_named || self.possible_last_callers(ctx, objects, *id).any(|it| !siblings.contains(&it))
        };
        search(&reversed(callers), callers.keys().copied().filter(is_exposed)).1
    }

    fn next_turn(&self, ctx: &Context, objects: &Objects, waiting: &[RecordId]) -> Vec<RecordId> {
        let (callers, has_hook) =
            (self.last_calls_among(ctx, objects, waiting), |id| self.all[&id].may_make_last_calls);
        let exposed = self.exposed_among(ctx, objects, &callers);
        // The others may be among the unknown callers of those.
        let others: Set<_> = waiting.iter().copied().filter(|id| !exposed.contains(id)).collect();
        if others.iter().copied().any(has_hook) {
            return next_in_order(&restricted(&callers, &others), has_hook);
        }
        // Those without a hook may still be passing calls on.
        let relays = first_to_end(&restricted(&callers, &others));
        if relays.is_empty() { next_in_order(&callers, has_hook) } else { relays }
    }

    fn give_turn(&mut self, ctx: &mut Context, id: RecordId) {
        let actor = self.all.get_mut(&id).expect("only a living actor is given a turn");
        actor.has_had_its_turn = true;
        if let Some(process) = actor.process {
            ctx.send_to_owner(process, OwnerToOwner::TakeTurn);
            self.family.in_turn.insert(process, ctx.now());
            self.wind_down.on_turn_begun(ctx);
        }
    }

    fn awaits_any_process(&self, ctx: &Context) -> bool {
        self.awaited_processes(ctx).any(|process| ctx.health(process) < Health::GivenUp)
    }

    /// The other workers that have an actor's handle, and that can still use it.
    fn possible_last_callers(&self, ctx: &Context, objects: &Objects, id: RecordId) -> impl Iterator<Item = OwnerId> {
        let is_another_worker = move |holder: &OwnerId| !holder.is_driver() && Some(*holder) != self.all[&id].process;
        objects.other_holders_of(id).filter(is_another_worker).filter(|&holder| ctx.health(holder) < Health::GivenUp)
    }

    /// Lists, for each of these actors, those among them that have its handle.
    fn last_calls_among(&self, ctx: &Context, objects: &Objects, actors: &[RecordId]) -> Graph {
        let by_process: Map<_, _> = actors.iter().filter_map(|&id| Some((self.all[&id].process?, id))).collect();
        let callers = |id| self.possible_last_callers(ctx, objects, id).filter_map(|it| by_process.get(&it).copied());
        actors.iter().map(|&id| (id, callers(id).collect())).collect()
    }
}

/// Only such an actor lends what it holds while it is kept. A GPU that is lent may have no free memory.
pub(super) fn needs_only_cpus(tasks: &Tasks, id: RecordId) -> bool {
    tasks.get(id).is_some_and(|task| task.template.resources.named().next().is_none())
}

type Graph = Map<RecordId, Vec<RecordId>>;

/// Chooses the youngest actor with a hook that no other hook can reach, except from within its own cycle. If actors without a
/// hook can reach it, they are returned instead, since they may still be passing an earlier hook's calls on.
fn next_in_order(callers: &Graph, has_hook: impl Fn(RecordId) -> bool) -> Vec<RecordId> {
    let callees = reversed(callers);
    let (_, downstream) = search(&callees, callers.keys().copied().filter(|&id| has_hook(id)));
    let unpreceded = first_to_end(&restricted(callers, &downstream));
    let youngest = unpreceded.into_iter().filter(|&id| has_hook(id)).max_by_key(|id| id.serial);
    let (before, after) = (search(callers, youngest.into_iter()).1, search(&callees, youngest.into_iter()).1);
    let relays = first_to_end(&restricted(callers, &before.difference(&after).copied().collect()));
    if relays.is_empty() { Vec::from_iter(youngest) } else { relays }
}

fn reversed(graph: &Graph) -> Graph {
    let mut reversed = Graph::default();
    for (&from, targets) in graph {
        targets.iter().for_each(|&to| reversed.entry(to).or_default().push(from));
    }
    reversed
}

fn restricted(graph: &Graph, to: &Set<RecordId>) -> Graph {
    to.iter().map(|id| (*id, graph[id].iter().copied().filter(|it| to.contains(it)).collect())).collect()
}

/// Returns the actors that have no callers outside their own cycle, which are the graph's source components.
fn first_to_end(callers: &Graph) -> Vec<RecordId> {
    let callees = reversed(callers);
    // No root can be reached from an earlier one. So those that a search in reverse leaves can be reached from no other.
    let (roots, _) = search(&callees, callers.keys().copied());
    let (sources, _) = search(&callees, roots.into_iter().rev());
    search(callers, sources.into_iter()).1.into_iter().collect()
}

/// Searches from each start in turn. Returns the starts that no earlier search had reached, and all that was reached.
fn search(graph: &Graph, starts: impl Iterator<Item = RecordId>) -> (Vec<RecordId>, Set<RecordId>) {
    let (mut roots, mut reached) = (Vec::new(), Set::default());
    for start in starts {
        roots.extend((!reached.contains(&start)).then_some(start));
        let mut to_visit = vec![start];
        while let Some(id) = to_visit.pop() {
            if reached.insert(id) {
                to_visit.extend(graph.get(&id).into_iter().flatten());
            }
        }
    }
    (roots, reached)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the pairs of a holder and an actor whose handle it has. A greater number is younger.
    fn turns(count: u64, handles: &[(u64, u64)], without_hook: &[u64]) -> Vec<u64> {
        let ctx = Context::sample_worker();
        let holders = |held| handles.iter().filter(|it| it.1 == held).map(|it| ctx.own_record(it.0)).collect();
        let mut callers: Graph = (1..=count).map(|serial| (ctx.own_record(serial), holders(serial))).collect();
        let mut order = Vec::new();
        while let due @ [_, ..] = &next_in_order(&callers, |id| !without_hook.contains(&id.serial))[..] {
            order.extend(due.iter().map(|id| id.serial));
            callers = restricted(&callers, &callers.keys().copied().filter(|id| !due.contains(id)).collect());
        }
        order
    }

    #[test]
    fn hooks_run_in_the_order_of_handles_and_otherwise_youngest_first() {
        assert_eq!(turns(3, &[], &[]), [3, 2, 1]);
        assert_eq!(turns(3, &[(1, 3)], &[]), [2, 1, 3]);
        assert_eq!(turns(3, &[(1, 2), (2, 1), (1, 3)], &[]), [2, 1, 3]);
        assert_eq!(turns(3, &[(1, 2), (2, 3)], &[2]), [1, 2, 3]);
        // A holder without a hook does not put the younger hook behind the older one.
        assert_eq!(turns(3, &[(1, 3)], &[1]), [1, 3, 2]);
    }
}
