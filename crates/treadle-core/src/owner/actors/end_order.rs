//! The order in which an actor's own actors end with it. Their deaths would otherwise race with their last calls to each other.
//!
//! An actor ends once nobody is left who may call it on their own way out. Where handles give no order, as in a cycle, the
//! actors that may make last calls end first, a class at a time and the youngest first, and then the others together. The
//! creator's process stays until theirs have exited, so its exit tells its own creator that its whole family has ended. If the
//! job is about to end, all that are left end at once, since it would kill them unflushed.

use std::collections::VecDeque;
use std::mem;

use super::Actors;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::tasks::{Tasks, actor_died};
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::OwnerToOwner;
use crate::protocol::time::Time;
use crate::protocol::timing::ENDED_ACTOR_AWAITED_FOR;
use crate::{Map, Set};

/// The processes of this worker's actors that have lately ended in good order, each with the time of that end.
#[derive(Debug, Default)]
pub(super) struct EndedProcesses(VecDeque<(OwnerId, Time)>);

impl EndedProcesses {
    pub fn add(&mut self, ctx: &Context, process: OwnerId) {
        while self.0.pop_front_if(|(_, at)| ctx.now() - *at >= ENDED_ACTOR_AWAITED_FOR).is_some() {}
        self.0.push_back((process, ctx.now()));
    }

    fn recent(&self, ctx: &Context) -> impl Iterator<Item = OwnerId> {
        self.0.iter().filter(|(_, at)| ctx.now() - *at < ENDED_ACTOR_AWAITED_FOR).map(|&(process, _)| process)
    }
}

impl Actors {
    /// The processes whose exit [`Self::end_with_their_creator`] may wait for.
    pub fn ended_processes(&self, ctx: &Context) -> impl Iterator<Item = OwnerId> {
        self.ended_processes.recent(ctx)
    }

    pub fn expect_last_calls(&mut self, id: RecordId) {
        self.expects_last_calls = true;
        self.all.entry(id).and_modify(|actor| actor.may_make_last_calls = true);
    }

    /// This worker's actor is about to let go of its handles. Its named actors must still wait for their turns, since a last
    /// call may look them up. A last task may need what they hold, so they lend their CPUs, and one that holds more is not kept.
    pub fn keep_named_actors(&mut self, ctx: &mut Context, objects: &mut Objects, tasks: &Tasks) {
        let needs_only_cpus = |id| tasks.get(id).is_some_and(|task| task.template.resources.named().next().is_none());
        let is_kept = |id: &RecordId| self.expects_last_calls && self.all[id].is_named && needs_only_cpus(*id);
        for id in Vec::from_iter(self.living().filter(is_kept)) {
            self.all.entry(id).and_modify(|actor| actor.is_kept_for_its_name = true);
            objects.add_refs(ctx, &[id.span(0..1)]);
            self.let_name_lapse(ctx, id);
        }
    }

    /// Ends those of these actors whose turn has come. Returns whether this process must stay, and call this again.
    pub fn end_with_their_creator(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        actors: &[RecordId],
    ) -> bool {
        actors.iter().for_each(|&id| self.let_name_lapse(ctx, id));
        let (uncalled, called): (Vec<_>, Vec<_>) =
            actors.iter().partition(|&&id| self.possible_last_callers(ctx, objects, id).next().is_none());
        let (findable, unreachable): (Vec<_>, Vec<_>) =
            uncalled.into_iter().partition(|id| self.expects_last_calls && self.all[id].is_named);
        let due = if self.wind_down.is_last_turn() {
            actors.to_vec()
        } else if !unreachable.is_empty() || self.is_any_winding_down(ctx) {
            // A caller that is not one of these actors may be working for one that has ended, so those are waited for first.
            unreachable
        } else if !findable.is_empty() {
            self.likeliest_callers(tasks, findable)
        } else {
            self.likeliest_callers(tasks, first_to_end(&self.last_calls_among(ctx, objects, &called)))
        };
        for id in due {
            self.stop_instance(ctx, id, false);
            self.end(ctx, objects, placement, tasks, id, actor_died(id, "its owner, the actor that created it, ended"));
        }
        actors.iter().any(|&id| self.is_alive(id)) || self.is_any_winding_down(ctx)
    }

    /// The creator's successor may want the name, and must not find an actor that only waits for its turn.
    fn let_name_lapse(&mut self, ctx: &mut Context, id: RecordId) {
        if self.all.get_mut(&id).is_some_and(|it| it.is_named && !mem::replace(&mut it.has_name_lapsed, true)) {
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::ActorNameLapsed(id));
        }
    }

    /// Chooses among actors that handles do not order. Any choice beats ending them together, which fails every last call
    /// among them. An actor is usually made after those that it uses, and a class at a time keeps the turns few.
    fn likeliest_callers(&self, tasks: &Tasks, mut actors: Vec<RecordId>) -> Vec<RecordId> {
        let class_of = |id| tasks.get(id).map(|constructor| constructor.template.function);
        let may_call = |id: &RecordId| self.all[id].may_make_last_calls;
        if let Some(youngest) = actors.iter().copied().filter(may_call).max_by_key(|id| id.serial) {
            actors.retain(|id| may_call(id) && class_of(*id) == class_of(youngest));
        }
        actors
    }

    fn is_any_winding_down(&self, ctx: &Context) -> bool {
        self.ended_processes(ctx).any(|process| ctx.health(process) < Health::GivenUp)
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

type Graph = Map<RecordId, Vec<RecordId>>;

/// Returns the actors that have no callers outside their own cycle, which are the graph's source components.
fn first_to_end(callers: &Graph) -> Vec<RecordId> {
    let mut callees = Graph::default();
    for (&id, callers) in callers {
        callers.iter().for_each(|&caller| callees.entry(caller).or_default().push(id));
    }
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
