//! The names of actors. They are kept by the job's driver, which lives as long as anything that could ask for a name.

use std::mem;

use super::Actors;
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::tasks::{Tasks, actor_died};
use crate::owner::types::{Answer, Step};
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{OperationId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{NamedActor, OwnerToOwner};
use crate::{Map, Set};

const INTERRUPTED: &str = "its creation was interrupted";

/// Only a driver's registry has entries. Each of the two maps is the inverse of the other.
#[derive(Debug, Default)]
pub(super) struct NameRegistry {
    actors: Map<String, NamedActor>,
    names: Map<RecordId, String>,
    /// The actors that have been given a name, and whose constructors have yet to be submitted. A creator that is halted just
    /// then never submits one, so nobody else is given such an actor.
    unconfirmed: Set<RecordId>,
    /// The requests for those actors' names, oldest first.
    waiting: Vec<NameRequest>,
}

#[derive(Debug)]
pub struct NameRequest {
    pub asker: OwnerId,
    pub operation: OperationId,
    pub name: String,
    pub claim: Option<NamedActor>,
}

/// This process's requests to the driver's registry.
#[derive(Debug, Default)]
pub(super) struct NameRequests {
    /// The requests that the driver has yet to answer, each with the actor that claims the name, if any does.
    unanswered: Map<OperationId, Option<RecordId>>,
    /// The claims that succeeded, until their answers are taken. A claim whose answer is never taken is withdrawn.
    granted: Map<OperationId, RecordId>,
}

impl NameRegistry {
    pub fn check_invariants(&self) {
        let is_listed = |(name, named): (&String, &NamedActor)| self.names.get(&named.actor) == Some(name);
        assert!(self.actors.len() == self.names.len() && self.actors.iter().all(is_listed), "a name is misfiled");
    }
}

impl NameRequests {
    pub fn check_invariants(&self, ctx: &Context) {
        assert!(self.unanswered.keys().all(|&it| ctx.is_unanswered(it)), "a request for a name has no caller");
        assert!(self.granted.keys().all(|&it| ctx.is_open(it)), "a claim would never be withdrawn");
    }
}

/// These methods run in the driver, which keeps the registry of names and answers requests about it.
impl Actors {
    /// A request waits for an unconfirmed claim, unless the claimant has been given up on.
    pub fn on_name_request(&mut self, ctx: &mut Context, request: NameRequest) {
        let is_awaited = |it: &NamedActor| {
            self.registry.unconfirmed.contains(&it.actor)
                && it.actor.owner != request.asker
                && ctx.health(it.actor.owner) < Health::GivenUp
        };
        if self.registry.actors.get(&request.name).is_some_and(is_awaited) {
            return self.registry.waiting.push(request);
        }
        let NameRequest { asker, operation, name, claim } = request;
        // A driver is never halted.
        let claimant = claim.as_ref().map(|claim| claim.actor).filter(|actor| !actor.owner.is_driver());
        let existing = self.look_up_or_claim(name, claim);
        self.registry.unconfirmed.extend(claimant.filter(|_| existing.is_none()));
        ctx.send_to_owner(asker, OwnerToOwner::ActorNameResolved { operation, existing });
    }

    pub fn confirm_name(&mut self, ctx: &mut Context, actor: RecordId) {
        self.registry.unconfirmed.remove(&actor);
        self.review_name_requests(ctx);
    }

    pub fn review_name_requests(&mut self, ctx: &mut Context) {
        for request in mem::take(&mut self.registry.waiting) {
            if !ctx.is_dead(request.asker) {
                self.on_name_request(ctx, request);
            }
        }
    }

    pub fn unconfirmed_claimants(&self) -> impl Iterator<Item = OwnerId> {
        self.registry.unconfirmed.iter().map(|actor| actor.owner)
    }

    /// Returns the actor that has the name. If none has, the name is given to `claim`.
    pub fn look_up_or_claim(&mut self, name: String, claim: Option<NamedActor>) -> Option<NamedActor> {
        let existing = self.registry.actors.get(&name).cloned();
        if let Some(claim) = claim.filter(|_| existing.is_none()) {
            self.registry.names.insert(claim.actor, name.clone());
            self.registry.actors.insert(name, claim);
        }
        existing
    }

    pub fn names(&self) -> Vec<String> {
        self.registry.actors.keys().cloned().collect()
    }

    pub fn remove_name(&mut self, actor: RecordId) {
        self.registry.unconfirmed.remove(&actor);
        self.registry.waiting.retain(|request| request.claim.as_ref().is_none_or(|claim| claim.actor != actor));
        self.registry.names.remove(&actor).and_then(|name| self.registry.actors.remove(&name));
    }

    pub fn remove_names_of_dead_owners(&mut self, ctx: &Context) {
        self.registry.unconfirmed.retain(|actor| !ctx.is_dead(actor.owner));
        self.registry.names.retain(|actor, _| !ctx.is_dead(actor.owner));
        self.registry.actors.retain(|_, named| !ctx.is_dead(named.actor.owner));
    }
}

/// These methods run in any process that looks a name up, or claims one, at the driver.
impl Actors {
    pub fn resolve_name(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        name: String,
        claim: Option<NamedActor>,
    ) -> OperationId {
        let (operation, claimant) = (ctx.open_operation(), claim.as_ref().map(|claim| claim.actor));
        if let Some(actor) = claimant {
            self.register(objects, actor, true);
        }
        self.name_requests.unanswered.insert(operation, claimant);
        ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::ResolveActorName { operation, name, claim });
        operation
    }

    /// A name outlasts its actor until the driver hears of the end. The question follows the registration of this process's
    /// handle, so an actor that is said to live cannot then end for want of handles.
    pub fn ask_if_alive(ctx: &mut Context, objects: &mut Objects, actor: RecordId) -> Step {
        objects.start_registering_new_refs();
        while objects.has_borrows_to_register() {
            objects.register_borrows(ctx);
        }
        Step::Pending(ctx.ask_process(actor.owner, |operation| OwnerToOwner::AskIfActorLives(operation, actor)))
    }

    pub fn release_name(ctx: &mut Context, actor: RecordId) {
        ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::RemoveActorName(actor));
    }

    pub fn list_names(&mut self, ctx: &mut Context) -> OperationId {
        let operation = ctx.open_operation();
        self.name_requests.unanswered.insert(operation, None);
        ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::ListActorNames(operation));
        operation
    }

    pub fn on_names_listed(&mut self, ctx: &mut Context, operation: OperationId, names: Vec<String>) {
        if self.name_requests.unanswered.remove(&operation).is_some() {
            ctx.answer(operation, Answer::Names(names));
        }
    }

    pub fn awaits_driver(&self) -> bool {
        !self.name_requests.unanswered.is_empty()
    }

    pub fn on_name_resolved(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        operation: OperationId,
        existing: Option<NamedActor>,
    ) {
        match self.name_requests.unanswered.remove(&operation) {
            None => return,
            Some(Some(actor)) if existing.is_some() => self.withdraw_claim(ctx, objects, placement, tasks, actor),
            Some(Some(actor)) => _ = self.name_requests.granted.insert(operation, actor),
            Some(None) => {}
        }
        ctx.answer(operation, Answer::Name(existing));
    }

    pub fn on_answer_taken(&mut self, operation: OperationId) {
        self.name_requests.granted.remove(&operation);
    }

    pub fn forget_operation(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        operation: OperationId,
    ) {
        let NameRequests { unanswered, granted } = &mut self.name_requests;
        if let Some(actor) = unanswered.remove(&operation).flatten().or_else(|| granted.remove(&operation)) {
            self.withdraw_claim(ctx, objects, placement, tasks, actor);
        }
    }

    /// This process's program has stopped, so it will submit no constructor for a name that it has claimed.
    pub fn end_unsubmitted(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
    ) {
        for actor in Vec::from_iter(self.living().filter(|&actor| tasks.get(actor).is_none())) {
            self.end(ctx, objects, placement, tasks, actor, actor_died(actor, INTERRUPTED));
        }
    }

    /// Gives up a name that was claimed for an actor whose constructor will not be submitted. Other processes may have
    /// found the actor by its name already, and must not wait for a constructor that never comes.
    fn withdraw_claim(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
        actor: RecordId,
    ) {
        self.end(ctx, objects, placement, tasks, actor, actor_died(actor, INTERRUPTED));
        objects.release(ctx, actor.span(0..1));
    }

    pub fn fail_name_requests_if_driver_is_lost(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        tasks: &mut Tasks,
    ) {
        let cause = match self.awaits_driver().then(|| ctx.health(ctx.driver_id())) {
            None | Some(Health::Healthy | Health::Suspect) => return,
            Some(Health::GivenUp) => Loss::OwnerSilent,
            Some(Health::Dead) => Loss::OwnerDied,
        };
        let registry = RecordId { owner: ctx.driver_id(), serial: 0, item: 0 }.object(0);
        if ctx.sits_out(&lost(registry, cause)) {
            return;
        }
        for (operation, claimant) in mem::take(&mut self.name_requests.unanswered) {
            if let Some(actor) = claimant {
                self.withdraw_claim(ctx, objects, placement, tasks, actor);
            }
            ctx.answer(operation, Answer::Failed(registry, lost(registry, cause)));
        }
    }
}
