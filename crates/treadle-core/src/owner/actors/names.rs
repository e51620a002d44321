//! Actors' names. They live with the job's driver, which lives as long as anything that could ask for one.

use crate::Map;
use crate::failure::{Loss, lost};
use crate::ids::{OwnerId, RecordId, Ticket};
use crate::member::Health;
use crate::message::OwnerToOwner;
use crate::owner::waiting::tickets::Question;
use crate::owner::{Answer, NamedActor, Owner, Step};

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
        let ticket = self.tickets.issue(Question::Name { driver: driver.into(), claimant });
        self.tell_owner(driver, OwnerToOwner::Name { ticket, name, claim });
        self.fail_names_if_driver_is_lost();
        Step::Pending(ticket)
    }

    pub(super) fn unname(&mut self, actor: RecordId) {
        self.tell_owner(self.driver_id(), OwnerToOwner::Unname(actor));
    }

    pub(crate) fn on_name(&mut self, from: OwnerId, ticket: Ticket, name: String, claim: Option<NamedActor>) {
        let holder = self.names.actors.get(&name).cloned();
        if let Some(claim) = claim.filter(|_| holder.is_none()) {
            self.names.names.insert(claim.actor, name.clone());
            self.names.actors.insert(name, claim);
        }
        self.tell_owner(from, OwnerToOwner::Named { ticket, holder });
    }

    pub(crate) fn on_named(&mut self, ticket: Ticket, holder: Option<NamedActor>) {
        if let Some(&Question::Name { claimant, .. }) = self.tickets.open.get(&ticket) {
            let granted = claimant.filter(|_| holder.is_none());
            claimant.filter(|_| holder.is_some()).into_iter().for_each(|actor| self.withdraw_claim(actor));
            self.answer(ticket, Answer::Name(holder));
            self.tickets.open.extend(granted.map(|actor| (ticket, Question::Granted(actor))));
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
        for ticket in self.tickets.those(|question| matches!(question, Question::Name { .. })) {
            let cause = match self.health(self.driver_id()) {
                Health::Healthy | Health::Suspect => return,
                Health::GivenUp => Loss::OwnerSilent,
                Health::Dead => Loss::OwnerDied,
            };
            if let Some(&Question::Name { claimant: Some(actor), .. }) = self.tickets.open.get(&ticket) {
                self.withdraw_claim(actor);
            }
            let registry = RecordId { owner: self.driver_id(), serial: 0, item: 0 }.object(0);
            self.answer(ticket, Answer::Failed(registry, lost(registry, cause)));
        }
    }
}
