//! Writes the failure message for an error that is not allowed. Nothing here decides whether a seed passes.

use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::ObjectId;

use super::Oracle;
use super::errors::ErrorSeen;

pub(super) const POSSIBLY_DANGLING: &str = "a ref that came out of a rerun's arguments or a dead owner's value";

fn variant_name(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

impl Oracle {
    /// Returns one line that says what went wrong, followed by the history of the object and of the likeliest cause.
    pub(super) fn diagnose(&self, error: &ErrorSeen) -> String {
        let ErrorSeen { reader, object, failure } = error;
        let culprit = match **failure {
            Failure::Lost { object, .. } => object,
            Failure::ActorDied { actor, .. } => actor.object(0),
            _ => self.ancestry(*object).into_iter().rfind(|it| self.failed_at(it.record).is_some()).unwrap_or(*object),
        };
        let mut text = format!("{}: {reader:?} read {object:?} as {failure:?} at {:?}", self.describe(error), self.now);
        for object in std::iter::once(*object).chain((culprit != *object).then_some(culprit)) {
            text += &format!("\n{}", self.truth_about(object));
        }
        text
    }

    /// Returns a headline under which a search can group the seeds that failed in the same way.
    fn describe(&self, ErrorSeen { reader, object, failure }: &ErrorSeen) -> String {
        let Failure::Lost { object: named, cause } = **failure else {
            return format!("no allowed error explains {}", variant_name(failure));
        };
        let kind = variant_name(cause);
        let is_lost = |index| self.is_unreadable(*reader, named.record.object(index), self.now);
        let has_lost_sibling = |index| !is_lost(named.index) && is_lost(index);
        let pieces = self.tasks.get(&named.record).map_or(1, |task| task.template.returns.pieces());
        let circumstance = if self.heirs(named).next().is_some() && !self.is_alive(named.record.owner.into()) {
            "an object that a living caller had acknowledged"
        } else if cause == Loss::Freed && self.possibly_dangling.contains(&named.record) {
            POSSIBLY_DANGLING
        } else if (0..pieces).any(has_lost_sibling) {
            "a piece whose sibling has no replica in reach"
        } else if !self.was_saved(object.record, self.now) {
            "a task that may be retried"
        } else if self.was_destroyed(*object) {
            "an object whose last replica was destroyed"
        } else {
            "a saved object"
        };
        format!("no allowed error explains {kind} for {circumstance}")
    }

    /// Returns what the oracle knows of an object, for the person who has to work out why a seed failed.
    fn truth_about(&self, object: ObjectId) -> String {
        let replicas = self.piece_history(object, self.now);
        let task = self
            .tasks
            .get(&object.record.task())
            .map(|it| (it.template.kind, it.template.retries, it.raises, &it.inputs, &it.attempts));
        format!(
            "{:?}\n{replicas:?}\nkind, retries, raises, inputs and attempts: {task:?}",
            self.records.get(&object.record)
        )
    }
}
