//! Whether a record is ready, and telling whoever waits when it becomes so.
//!
//! Resolving a record costs the same however many wait: its list of watchers is queued whole, and fired under the budget.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::owner::objects::record::{Record, State, Watcher};
use crate::owner::{Owner, Status};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{ObjectId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::outcome::Outcome;

#[derive(Debug, Default)]
pub(crate) struct Readiness {
    fired: VecDeque<(RecordId, SmallVec<[Watcher; 1]>)>,
}

/// What a reader may do with an object just now.
#[derive(Debug)]
pub(crate) enum Readability {
    Pending,
    /// Saved, but no copy is known to be reachable. Readers wait until it is found, made again or lost.
    Doubted,
    Readable,
    Failed(Arc<Failure>),
}

impl Readiness {
    pub fn has_work(&self) -> bool {
        !self.fired.is_empty()
    }
}

impl Owner {
    /// Of the record as a whole. If only some of its pieces are lost it is `Saved`, and `status_of` tells them apart.
    pub fn status(&self, record: RecordId) -> Status {
        match self.readability(record.object(0)) {
            Readability::Pending => Status::Pending,
            Readability::Doubted | Readability::Readable => Status::Saved,
            Readability::Failed(failure) => Status::Failed(failure),
        }
    }

    pub fn status_of(&self, object: ObjectId) -> Status {
        match self.status(object.record) {
            Status::Saved => self.lost_parts(object.span()).next().map_or(Status::Saved, |(_, it)| Status::Failed(it)),
            status => status,
        }
    }

    /// The parts of `span` that are lost although their record is `Saved`, in order, each with its loss.
    pub fn lost_parts(&self, span: Span) -> impl Iterator<Item = (Span, Arc<Failure>)> {
        self.recovery.lost_parts(span).map(|(part, cause)| (part, lost(part.first(), cause)))
    }

    /// Of the object's record as a whole. The pieces of a readable record that are lost are in `lost_parts`.
    pub(crate) fn readability(&self, object: ObjectId) -> Readability {
        match self.readability_as_input(object) {
            // With no node, nothing that is pending can come.
            Readability::Pending if self.has_no_node() => Readability::Failed(lost(object, Loss::Unreachable)),
            readability => readability,
        }
    }

    /// A task that has not started can wait out our having no node, as nobody can wait for the task meanwhile.
    pub(crate) fn readability_as_input(&self, object: ObjectId) -> Readability {
        let (id, failed) = (object.record, |cause| Readability::Failed(lost(object, cause)));
        let Some(record) = self.records.get(&id) else { return failed(Loss::Freed) };
        match &record.state {
            State::Value(_) | State::Pieces(_) => return Readability::Readable,
            State::Failed(failure) => return Readability::Failed(failure.clone()),
            _ => {}
        }
        let owner_health = self.required_owner(id).map_or(Health::Healthy, |owner| self.health(owner));
        match (owner_health, self.recovery.loss(id), &record.state) {
            (Health::Dead, ..) => failed(Loss::OwnerDied),
            (Health::GivenUp, ..) => failed(Loss::OwnerSilent),
            (_, Some(cause), _) => failed(cause),
            (.., State::Pending | State::Watched) => {
                self.blocked.loss(id).map_or(Readability::Pending, |loss| Readability::Failed(loss.clone()))
            }
            _ if self.recovery.is_in_doubt(id) => Readability::Doubted,
            (.., State::Freed) => failed(Loss::Freed),
            _ => Readability::Readable,
        }
    }

    /// The caller has found the record pending or doubted.
    pub(crate) fn watch(&mut self, id: RecordId, watcher: Watcher) {
        let Record { state, watchers, .. } = &mut self.records[&id];
        if matches!(state, State::Pending) && id.owner != self.id {
            *state = State::Watched;
            self.subscriptions.subscribe_to(id);
        }
        // Waits that timed out leave their watchers behind. Sweeping before the list grows keeps that cheap and bounded.
        if watchers.len() == watchers.capacity() {
            let mut watchers = mem::take(watchers);
            watchers.retain(|watcher| self.is_waiting(*watcher));
            watchers.reserve(watchers.len());
            self.records[&id].watchers = watchers;
        }
        self.records[&id].watchers.push(watcher);
    }

    fn is_waiting(&self, watcher: Watcher) -> bool {
        match watcher {
            Watcher::InputList(input_list) => self.input_lists.is_in_use(input_list),
            Watcher::Task(serial) => self.is_loose(self.own_record(serial)),
            Watcher::OperationId(operation, _) => self.operations.is_open(operation),
            Watcher::Feed { feed, .. } => self.operations.is_open(super::wait::feed_operation(feed)),
            Watcher::Subscriber(_) | Watcher::Heirs => true,
        }
    }

    /// Records the outcome of one of our own pending records. It never changes again.
    pub(crate) fn resolve(&mut self, id: RecordId, state: State) {
        debug_assert!(self.records[&id].is_pending(), "an outcome is recorded once");
        debug_assert!(!matches!(&state, State::Failed(failure) if failure.is_transient()), "{state:?} is no outcome");
        self.set_state(id, state);
        self.set_blocked_by(id, None);
        self.fire_watchers(id);
        let record = &self.records[&id];
        match (&record.task, &record.state) {
            (None, _) => {}
            (Some(_), State::Failed(_)) => self.task_counter.task_counts.failed += 1,
            (Some(_), _) => self.task_counter.task_counts.succeeded += 1,
        }
        let pieces = match &record.state {
            State::Stored(locations) => locations.pieces,
            State::Pieces(pieces) => pieces.len() as u32,
            _ => 1,
        };
        if !record.refs.covers(0..pieces) {
            self.lifetimes.unsettle(id);
        }
        if record.locations().is_some() {
            self.recovery.examine_soon(id);
        }
    }

    /// Takes in news of a borrowed record. If we have asked to be its heir, it is ready here only once we are.
    pub(crate) fn learn(&mut self, id: RecordId, outcome: Outcome) {
        if self.standby.is_requested(id) {
            return;
        }
        if let Some(record) = self.records.get_mut(&id).filter(|record| record.is_pending() && id.owner != self.id) {
            record.state = outcome.into();
            self.fire_watchers(id);
        }
    }

    pub(crate) fn fire_watchers(&mut self, id: RecordId) {
        if let Some(record) = self.records.get_mut(&id).filter(|record| !record.watchers.is_empty()) {
            self.readiness.fired.push_back((id, mem::take(&mut record.watchers)));
        }
    }

    /// Wakes this process's own waiters and tasks. Subscribers and heirs go on waiting, since the record has no outcome for them.
    pub(crate) fn fire_local_watchers(&mut self, id: RecordId) {
        let watchers = &mut self.records[&id].watchers;
        let local: SmallVec<_>;
        (local, *watchers) =
            mem::take(watchers).into_iter().partition(|it| !matches!(it, Watcher::Subscriber(_) | Watcher::Heirs));
        self.readiness.fired.extend((!local.is_empty()).then_some((id, local)));
    }

    pub(crate) fn fire_one(&mut self) -> bool {
        let Some((id, watchers)) = self.readiness.fired.front_mut() else { return false };
        let (id, watcher) = (*id, watchers.pop().expect("no empty list is queued"));
        if watchers.is_empty() {
            self.readiness.fired.pop_front();
        }
        match watcher {
            Watcher::InputList(input_list) => self.on_input_changed(input_list, id),
            Watcher::Task(serial) => self.on_loose_input_changed(self.own_record(serial), id),
            Watcher::OperationId(operation, weight) => self.on_awaited_changed(operation, id, weight),
            Watcher::Feed { feed, token } => self.feed(feed, token),
            Watcher::Subscriber(node) => self.subscriptions.owe(node, id),
            Watcher::Heirs => self.on_requested_record_changed(id),
        }
        true
    }

    pub(crate) fn outcome_for_borrower(&self, id: RecordId) -> Outcome {
        self.records.get(&id).and_then(Record::outcome_for_borrower).unwrap_or_else(|| self.outcome_of(id))
    }

    pub(crate) fn outcome_of(&self, id: RecordId) -> Outcome {
        let known = self.records.get(&id).and_then(Record::outcome);
        known.unwrap_or_else(|| Outcome::Failed(lost(id.object(0), Loss::Freed)))
    }
}
