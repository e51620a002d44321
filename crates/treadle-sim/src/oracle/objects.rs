//! Checks that a reader gets bytes that were really made for the object it asked for, and that all readers agree.

use std::sync::Arc;

use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::ids::{ObjectId, OwnerId};
use treadle_core::protocol::time::Time;

use super::errors::ErrorSeen;
use super::{Oracle, Waiter};
use crate::python::Value;

/// What the attempts at one task, or one put, have made, and what readers have been told of it.
#[derive(Debug, Default)]
pub(super) struct Made {
    /// A stamp is a number in each simulated value that identifies the bytes of the attempt that made it. This lists
    /// one stamp for each attempt that made different bytes.
    stamps: Vec<u64>,
    has_refs: bool,
    outcome: Option<AgreedOutcome>,
    /// When a reader was first told the outcome.
    told_at: Option<Time>,
}

#[derive(Debug)]
pub(super) struct Put {
    pub at: Time,
    pub second_copy: bool,
}

/// The outcome that one reader has been told, and that every other reader must therefore be told.
#[derive(Debug, PartialEq, Eq)]
enum AgreedOutcome {
    /// The object is saved. The stamp of its value is known once any reader has read it.
    Saved(Option<u64>),
    Failed(Arc<Failure>),
}

impl Oracle {
    pub fn put(&mut self, object: ObjectId, value: &Value, second_copy: bool) {
        assert!(
            self.puts.insert(object, Put { at: self.now, second_copy }).is_none(),
            "an id was used twice: {object:?}"
        );
        self.made(object, value);
    }

    pub fn made(&mut self, object: ObjectId, value: &Value) {
        self.records.entry(object.record).or_default();
        for handle in value.refs.iter().filter(|held| held.unless_actor().is_none()) {
            self.actors.entry(handle.object().record).or_default().is_inside_a_value = true;
        }
        let made = self.made.entry(self.origin(object)).or_default();
        made.has_refs |= !value.refs.is_empty();
        if !made.stamps.contains(&value.stamp) {
            made.stamps.push(value.stamp);
        }
    }

    pub fn saw_saved(&mut self, object: ObjectId) {
        self.to_confirm.push(object);
        self.records.entry(object.record).or_default().saved_at.get_or_insert(self.now);
        let made = self.made.entry(self.origin(object)).or_default();
        assert!(!made.stamps.is_empty(), "an object was ready before it was made: {object:?}");
        made.told_at.get_or_insert(self.now);
        let outcome = made.outcome.get_or_insert(AgreedOutcome::Saved(None));
        assert!(
            matches!(outcome, AgreedOutcome::Saved(_)),
            "readers disagree: {object:?} is saved, and was {outcome:?}"
        );
    }

    /// A process has reported the object as ready without knowing its outcome.
    pub fn saw_ready(&mut self, object: ObjectId) {
        self.to_confirm.push(object);
    }

    pub fn saw_value(&mut self, object: ObjectId, value: &Value) {
        self.stats.values_read += 1;
        self.saw_saved(object);
        value.refs.iter().for_each(|held| self.read_returned_ref(object, value.stamp, held.object()));
        let origin = self.origin(object);
        let made = self.made.entry(origin).or_default();
        let genuine = made.stamps.contains(&value.stamp) && value.index == object.index - origin.index;
        assert!(genuine, "a reader got another object's bytes: {object:?} gave {value:?}");
        if let Some(AgreedOutcome::Saved(agreed)) = &mut made.outcome {
            let agreed = *agreed.get_or_insert(value.stamp);
            assert!(agreed == value.stamp, "readers disagree: {object:?} gave the bytes of two attempts");
        }
        if object.record.item > 0 && !self.puts.contains_key(&object) {
            self.saw_item(object.record, value.stamp);
        }
    }

    pub fn saw_failure(&mut self, reader: OwnerId, waiter: &Waiter, object: ObjectId, failure: &Arc<Failure>) {
        self.stats.failures_read += 1;
        self.errors_to_judge.push(ErrorSeen { reader, object, failure: failure.clone() });
        if self.job_has_ended(reader) {
            return;
        }
        if failure.is_loss() {
            self.check_was_patient(reader, failure);
            self.check_was_told_in_time(reader, waiter, object);
        } else {
            let told = AgreedOutcome::Failed(failure.clone());
            let made = self.made.entry(self.origin(object)).or_default();
            made.told_at.get_or_insert(self.now);
            let outcome = made.outcome.get_or_insert(AgreedOutcome::Failed(failure.clone()));
            assert!(*outcome == told, "readers disagree: {object:?} is {told:?}, and was {outcome:?}");
        }
    }

    /// Returns when any program was first told that the object is ready.
    pub(super) fn ready_since(&self, object: ObjectId) -> Option<Time> {
        self.made.get(&self.origin(object))?.told_at
    }

    /// Whether the object is ready and contains no refs, so that reading it cannot lead to a wait for any task.
    pub fn is_settled(&self, object: ObjectId) -> bool {
        self.made.get(&self.origin(object)).is_some_and(|made| made.outcome.is_some() && !made.has_refs)
    }

    fn origin(&self, object: ObjectId) -> ObjectId {
        if self.puts.contains_key(&object) { object } else { object.record.object(0) }
    }
}
