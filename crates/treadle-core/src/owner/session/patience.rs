//! Decides whether a waiter is given an error that is not final, or goes on waiting. Whatever hands a loss to a waiter asks here.

use std::time::Duration;

use super::context::Context;
use crate::protocol::failure::{Failure, Loss};
use crate::protocol::ids::ObjectId;
use crate::protocol::patience::Patience;
use crate::protocol::timing::PROMISED_LIMIT;

impl Context {
    fn patience(&self) -> Patience {
        self.job().map(|job| job.origin.patience).unwrap_or_default()
    }

    pub fn has_patience(&self) -> bool {
        !self.patience().0.is_zero()
    }

    /// What [`Self::sits_out`] would return.
    pub fn would_sit_out(&self, failure: &Failure) -> bool {
        matches!(*failure, Failure::Lost { object, cause }
            if !cause.is_final() && self.setbacks.age(self.now(), object.record) < self.patience().0)
    }

    /// A waiter has met this failure. Returns whether it must go on waiting, and ask again for as long as the failure lasts.
    pub fn sits_out(&mut self, failure: &Failure) -> bool {
        let Failure::Lost { object, cause } = *failure else { return false };
        if cause.is_final() || !self.has_patience() {
            return false;
        }
        let (now, is_patient) = (self.now(), self.would_sit_out(failure));
        self.setbacks.meet(now, object.record);
        // Hundreds of workers may wait for one object, so each speaks only once.
        let interval = if self.is_driver() { PROMISED_LIMIT } else { Duration::MAX };
        if is_patient && self.setbacks.take_turn_to_announce(now, interval) {
            let (waited, patience) = (self.setbacks.age(now, object.record).as_secs(), self.patience());
            let who = if self.is_driver() { "The driver" } else { "A task or an actor" };
            self.warn(format!("{who} is waiting for {} ({waited} s of patience={patience}).", awaited(object, cause)));
        }
        is_patient
    }

    pub fn has_setbacks(&self) -> bool {
        !self.setbacks.is_empty()
    }

    pub fn tick_setbacks(&mut self) {
        self.setbacks.tick(self.now);
    }
}

fn awaited(object: ObjectId, cause: Loss) -> String {
    match cause {
        Loss::RerunTooSlow => format!("object {object} to be computed again"),
        Loss::OwnerSilent => format!("the process that created object {object} to answer"),
        Loss::ActorSilent => format!("actor {} to answer", object.record),
        Loss::ActorOwnerSilent => format!("the process that created actor {} to answer", object.record),
        Loss::Unreachable | Loss::OwnerDied | Loss::NoCopy | Loss::Freed => {
            format!("a copy of object {object} to come within reach")
        }
    }
}
