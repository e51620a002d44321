//! The driver's list of the hooks that have yet to begin, and what the creators of actors tell it for that list.
//!
//! An actor that is paused, cut off or killed cannot say that its `__ray_shutdown__` is due. So its creator lists it when it is
//! constructed, and says when it ends. From then on the hook counts as lost until the actor itself says otherwise.

use std::collections::BTreeSet;

use super::Actors;
use crate::Map;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{EndingNews, ListedActor, OwnerToOwner, Standing};

/// The listed actors, by their workers. One without a hook is listed for the sake of its own actors, its unfinished calls or
/// its output.
#[derive(Debug, Default)]
pub(super) struct Hooks(Map<OwnerId, ListedActor>);

impl Hooks {
    pub fn list(&mut self, ctx: &Context, worker: OwnerId, listed: ListedActor) {
        if let Some(known) = self.0.get_mut(&worker) {
            known.standing = known.standing.max(listed.standing);
        } else if !ctx.is_dead(worker) {
            self.0.insert(worker, listed);
        }
    }

    /// The actor now answers for its hook itself. Its word may overtake its creator's, so it stays listed until it has exited.
    pub fn on_begun(&mut self, worker: OwnerId, actor: RecordId) {
        let (class, standing) = (self.0.remove(&worker).map(|it| it.class).unwrap_or_default(), Standing::Ended);
        self.0.insert(
            worker,
            ListedActor { actor, class, has_hook: false, standing, group: None, made_by: None, works_for: Vec::new() },
        );
    }

    pub fn on_replaced_by(&mut self, next: AttemptId) {
        let is_replaced = |it: &AttemptId| it.record == next.record && it.attempt < next.attempt;
        for listed in self.0.values_mut().filter(|it| it.made_by.iter().chain(&it.works_for).any(is_replaced)) {
            listed.standing = listed.standing.max(Standing::OfReplacedAttempt);
        }
    }

    /// The actor has not ended in good order, so neither it nor its living actors owe a hook.
    pub fn excuse(&mut self, worker: OwnerId) {
        let mut excused = vec![worker];
        while let Some(worker) = excused.pop() {
            self.0.remove(&worker);
            let own = self.0.iter().filter(|(_, it)| it.actor.owner == worker && it.standing != Standing::Ended);
            excused.extend(own.map(|(&worker, _)| worker));
        }
    }

    /// Forgets the dead, and returns those of them that had ended in good order.
    pub fn take_dead(&mut self, ctx: &Context) -> Vec<(OwnerId, ListedActor)> {
        let mut lost = Vec::new();
        while let Some(worker) = { self.ended().find(|&worker| ctx.is_dead(worker)) } {
            lost.extend(self.0.remove_entry(&worker));
            self.0.values_mut().filter(|it| it.actor.owner == worker).for_each(|it| it.standing = Standing::Ended);
        }
        // An actor that has died by itself stays, since its creator may have ended it first.
        self.0.retain(|_, it| it.standing == Standing::Ended || !ctx.is_dead(it.actor.owner));
        lost
    }

    pub fn ended(&self) -> impl Iterator<Item = OwnerId> {
        self.0.iter().filter(|(_, it)| it.standing == Standing::Ended).map(|(&worker, _)| worker)
    }

    /// The workers whose unfinished functions have created actors, and the submitters of those. [`Self::owed`] needs their health.
    pub fn running_creators(&self) -> impl Iterator<Item = OwnerId> {
        let living = self.0.values().filter(|it| it.standing == Standing::Living);
        living.filter_map(|it| Some([it.actor.owner, it.made_by?.record.owner])).flatten()
    }

    /// The workers whose hooks are due, or would be but for an unfinished call or a silent creator.
    pub fn owed(&self, ctx: &Context, objects: &Objects) -> impl Iterator<Item = OwnerId> {
        self.unwanted(ctx, objects).filter(|(_, it)| it.has_hook).map(|(worker, _)| worker)
    }

    /// The actors that have ended, or would have but for an unfinished call or a silent creator.
    pub fn unwanted(&self, ctx: &Context, objects: &Objects) -> impl Iterator<Item = (OwnerId, &ListedActor)> {
        let creator_of = |it: &ListedActor| self.0.get(&it.actor.owner);
        let is_unwanted = move |it: &ListedActor| {
            let is_held_here = objects.get(it.actor).is_some_and(|record| record.refs().contains(0));
            let has_silent_creator = creator_of(it).is_none() && ctx.health(it.actor.owner) == Health::GivenUp;
            let has_lost_submitter = it.made_by.is_some_and(|by| ctx.health(by.record.owner) >= Health::GivenUp);
            match it.standing {
                Standing::OfReplacedAttempt => false,
                // Nobody is left to replace such a subtask. Its parent is replaced with all its work, or fails with an error.
                Standing::Living if has_lost_submitter => false,
                // The silence may hide that the task has dropped the actor, or has ended.
                Standing::Living | Standing::LeftByItsTask => has_silent_creator && !is_held_here,
                Standing::OnlyCalled | Standing::Ended => true,
            }
        };
        let is_owed = move |it| std::iter::successors(Some(it), |&it| creator_of(it)).any(is_unwanted);
        self.0.iter().filter(move |(_, it)| is_owed(*it)).map(|(&worker, it)| (worker, it))
    }

    /// Whether an owed hook has yet to begin, and is not held up by a creator that has been given up on.
    pub fn may_yet_begin(&self, ctx: &Context, worker: OwnerId) -> bool {
        let is_held_up =
            |it: &ListedActor| it.standing != Standing::Ended && ctx.health(it.actor.owner) >= Health::GivenUp;
        self.0.get(&worker).is_some_and(|it| it.has_hook && !is_held_up(it))
    }

    pub fn creators_in(&self, group: RecordId) -> BTreeSet<OwnerId> {
        self.0.values().filter(|it| it.has_hook && it.group == Some(group)).map(|it| it.actor.owner).collect()
    }

    pub fn take_if_not_begun(&mut self, worker: OwnerId) -> Option<ListedActor> {
        self.0.get(&worker)?.has_hook.then(|| self.0.remove(&worker))?
    }

    pub fn only_called(&self) -> impl Iterator<Item = (OwnerId, &ListedActor)> {
        self.0.iter().filter(|(_, it)| it.standing == Standing::OnlyCalled).map(|(&worker, it)| (worker, it))
    }
}

impl Actors {
    pub fn set_origin(&mut self, id: RecordId, made_by: Option<AttemptId>, works_for: Vec<AttemptId>) {
        self.all.entry(id).and_modify(|actor| (actor.made_by, actor.works_for) = (made_by, works_for));
    }

    /// Tells the driver how the actor's present instance stands, if the end of the job may have to know.
    pub(super) fn list_with_driver(&mut self, ctx: &mut Context, id: RecordId, standing: Standing) {
        let Some(actor) = self.all.get_mut(&id) else { return };
        let is_left = id.serial < self.first_serial_of_running_task;
        let standing = if is_left { standing.max(Standing::LeftByItsTask) } else { standing };
        let matters = actor.may_make_last_calls
            || actor.must_be_listed
            || actor.listed.is_some()
            || standing == Standing::OnlyCalled;
        if let (Some(worker), Some((_, epoch))) = (actor.process, actor.instance.or(actor.exiting))
            && matters
            && actor.killed != Some(epoch)
            && actor.listed < Some(standing)
        {
            actor.listed = Some(standing);
            let (class, has_hook, made_by) = (actor.class.clone(), actor.has_hook, actor.made_by);
            let listed = ListedActor {
                actor: id,
                class,
                has_hook,
                standing,
                group: actor.group,
                made_by,
                works_for: actor.works_for.clone(),
            };
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Ending(EndingNews::Listed(worker, listed.into())));
        }
    }

    pub fn list_from_now_on(&mut self, ctx: &mut Context, id: RecordId) {
        let Some(actor) = self.all.get_mut(&id) else { return };
        // After a removal, the actor is listed as ended only if it had been dropped.
        if !std::mem::replace(&mut actor.must_be_listed, true) {
            self.list_with_driver(ctx, id, if self.is_alive(id) { Standing::Living } else { Standing::Ended });
        }
    }

    /// Call this before one of this worker's functions is reported as ended.
    pub fn list_those_left_by_task(&mut self, ctx: &mut Context) {
        let first = std::mem::replace(&mut self.first_serial_of_running_task, ctx.next_serial());
        if first < ctx.next_serial() && self.family.expects_last_calls() {
            for id in Vec::from_iter(self.living().filter(|id| id.serial >= first)) {
                self.list_with_driver(ctx, id, Standing::LeftByItsTask);
            }
        }
    }

    /// The present instance has crashed, or has been killed or replaced. Its callers are told of that, so its hook is not owed.
    pub(super) fn excuse_hook(&mut self, ctx: &mut Context, id: RecordId) {
        self.removals.remove(&id);
        if let Some(worker) = self.all.get_mut(&id).and_then(|actor| actor.listed.take().and(actor.process)) {
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Ending(EndingNews::Excused(worker)));
        }
    }
}
