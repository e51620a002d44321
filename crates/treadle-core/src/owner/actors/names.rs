//! Actors' names. They live with the job's driver, which lives as long as anything that could ask for one.

use crate::Map;
use crate::owner::waiting::operations::Question;
use crate::owner::{Answer, Owner, Step};
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{OperationId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{NamedActor, OwnerToOwner};

#[derive(Debug, Default)]
pub(crate) struct Names {
    actors: Map<String, NamedActor>,
    names: Map<RecordId, String>,
}

impl Names {
    pub fn remove(&mut self, actor: RecordId) {
        self.names.remove(&actor).and_then(|name| self.actors.remove(&name));
    }

    pub fn remove_those_of(&mut self, is_dead: impl Fn(OwnerId) -> bool) {
        self.names.retain(|actor, _| !is_dead(actor.owner));
        self.actors.retain(|_, named| !is_dead(named.actor.owner));
    }
}

impl Owner {
    /// Looks a name up at the job's driver and, if it is free and there is a `claim`, takes it.
    /// `Answer::Name`, or `Answer::Failed` if the driver is lost.
    pub fn resolve_name(&mut self, name: String, claim: Option<NamedActor>) -> Step {
        let (driver, claimant) = (self.driver_id(), claim.as_ref().map(|claim| claim.actor));
        claimant.into_iter().for_each(|actor| self.conceive(actor, true));
        let operation = self.operations.issue(Question::Name { driver: driver.into(), claimant });
        self.tell_owner(driver, OwnerToOwner::ResolveActorName { operation, name, claim });
        self.fail_names_if_driver_is_lost();
        Step::Pending(operation)
    }

    pub(super) fn remove_actor_name(&mut self, actor: RecordId) {
        self.tell_owner(self.driver_id(), OwnerToOwner::RemoveActorName(actor));
    }

    pub(crate) fn on_resolve_actor_name(
        &mut self,
        from: OwnerId,
        operation: OperationId,
        name: String,
        claim: Option<NamedActor>,
    ) {
        let existing = self.names.actors.get(&name).cloned();
        if let Some(claim) = claim.filter(|_| existing.is_none()) {
            self.names.names.insert(claim.actor, name.clone());
            self.names.actors.insert(name, claim);
        }
        self.tell_owner(from, OwnerToOwner::ActorNameResolved { operation, existing });
    }

    pub(crate) fn on_actor_name_resolved(&mut self, operation: OperationId, existing: Option<NamedActor>) {
        if let Some(&Question::Name { claimant, .. }) = self.operations.open.get(&operation) {
            let granted = claimant.filter(|_| existing.is_none());
            claimant.filter(|_| existing.is_some()).into_iter().for_each(|actor| self.withdraw_claim(actor));
            self.answer(operation, Answer::Name(existing));
            self.operations.open.extend(granted.map(|actor| (operation, Question::Granted(actor))));
        }
    }

    /// Others may have found the actor by its name already, and must not wait for a constructor that never comes.
    pub(crate) fn withdraw_claim(&mut self, actor: RecordId) {
        if self.actors.is_alive(actor) {
            self.end_actor(actor, "its creation was interrupted".to_owned(), None);
        }
        self.release(actor.span(0..1));
    }

    pub(crate) fn fail_names_if_driver_is_lost(&mut self) {
        for operation in self.operations.those(|question| matches!(question, Question::Name { .. })) {
            let cause = match self.health(self.driver_id()) {
                Health::Healthy | Health::Suspect => return,
                Health::GivenUp => Loss::OwnerSilent,
                Health::Dead => Loss::OwnerDied,
            };
            if let Some(&Question::Name { claimant: Some(actor), .. }) = self.operations.open.get(&operation) {
                self.withdraw_claim(actor);
            }
            let registry = RecordId { owner: self.driver_id(), serial: 0, item: 0 }.object(0);
            self.answer(operation, Answer::Failed(registry, lost(registry, cause)));
        }
    }
}
