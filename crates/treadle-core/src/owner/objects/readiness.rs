//! Whether a record can be read, and telling whoever waits for it when that changes.

use std::sync::Arc;

use super::state::table::{Record, RecordState, Watcher};
use super::{ObjectEvent, Objects};
use crate::Map;
use crate::owner::session::Context;
use crate::owner::types::Status;
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{NodeId, ObjectId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{LIST_LIMIT, OwnerToOwner, RecordBlock};
use crate::protocol::outcome::Outcome;

/// What a reader may do with an object just now.
#[derive(Debug)]
pub enum Readability {
    Pending,
    /// The object is saved, but no replica is known to be within reach. Readers wait until it is found, computed again or
    /// declared lost.
    BeingLocated,
    Readable,
    Failed(Arc<Failure>),
}

/// A long list of inputs is what a stage's readers have, and they gain nothing from any one result.
fn is_direct(watcher: Watcher) -> bool {
    !matches!(watcher, Watcher::InputList(_) | Watcher::Candidates | Watcher::Heirs)
}

impl Objects {
    /// The status of the record as a whole. A record of which only some pieces are lost is `Saved`.
    pub fn status(&self, ctx: &Context, id: RecordId) -> Status {
        match self.readability(ctx, id.object(0)) {
            Readability::Pending => Status::Pending,
            Readability::BeingLocated | Readability::Readable => Status::Saved,
            Readability::Failed(failure) => Status::Failed(failure),
        }
    }

    /// The readability of the object's whole record, for a `get` or a `wait`. [`Self::lost_parts`] lists the lost pieces of
    /// a readable record.
    pub fn readability(&self, ctx: &Context, object: ObjectId) -> Readability {
        match self.readability_as_input(ctx, object) {
            // Nothing that is pending can arrive in time while this process is out of touch.
            Readability::Pending if ctx.is_out_of_touch() => Readability::Failed(lost(object, Loss::Unreachable)),
            readability => readability,
        }
    }

    /// The readability for a task that has not started. Such a task can wait until this process has a node again, because
    /// nobody can wait for the task meanwhile.
    pub fn readability_as_input(&self, ctx: &Context, object: ObjectId) -> Readability {
        let (id, failed) = (object.record, |cause| Readability::Failed(lost(object, cause)));
        let Some(record) = self.get(id) else { return failed(Loss::Freed) };
        match record.state() {
            _ if record.is_in_memory() => return Readability::Readable,
            RecordState::Failed(failure) => return Readability::Failed(failure.clone()),
            _ => {}
        }
        let owner_health = self.required_owner(ctx, id).map_or(Health::Healthy, |owner| ctx.health_for_waiters(owner));
        match (owner_health, self.unavailable.loss(id)) {
            (Health::Dead, _) => failed(Loss::OwnerDied),
            (Health::GivenUp, _) => failed(Loss::OwnerSilent),
            (_, Some(cause)) => failed(cause),
            _ if record.is_pending() && (self.is_lookup_overdue(ctx, id) || self.is_delay_overdue(ctx, id)) => {
                failed(Loss::OwnerSilent)
            }
            _ if record.is_pending() => {
                self.blocked.loss(id).map_or(Readability::Pending, |loss| Readability::Failed(loss.clone()))
            }
            _ if self.unavailable.is_being_located(id) => Readability::BeingLocated,
            _ if record.is_freed() => failed(Loss::Freed),
            _ => Readability::Readable,
        }
    }

    /// Whether a record is known to be ready, even if this process has forgotten its outcome or has yet to learn it.
    pub fn is_known_to_be_ready(&self, id: RecordId) -> bool {
        self.get(id).is_some_and(Record::is_ready) || self.known_ready.contains(id)
    }

    /// Lets `wait` count a pending record as ready, since its value is made only if somebody needs it.
    pub fn count_as_ready(&mut self, id: RecordId) {
        self.known_ready.insert(id);
        self.table.fire_local_watchers(id);
    }

    pub fn is_known_ready_review_due(&self) -> bool {
        self.known_ready.is_review_due()
    }

    /// Asks the owners of the records that are remembered as ready which of them no longer exist, if that is due.
    pub fn review_known_ready(&mut self, ctx: &mut Context) {
        if !self.known_ready.is_review_due() {
            return;
        }
        let mut by_owner = Map::<OwnerId, Vec<RecordBlock>>::default();
        for block in self.known_ready.begin_review() {
            let owner = if ctx.is_dead(block.key.owner) { ctx.driver_id() } else { block.key.owner };
            by_owner.entry(owner).or_default().push(block);
        }
        for (owner, blocks) in by_owner {
            for blocks in blocks.chunks(LIST_LIMIT / 64) {
                ctx.send_to_owner(owner, OwnerToOwner::AskWhichAreGone(blocks.to_vec()));
            }
        }
    }

    /// Tells a process which of these records this one neither has, nor may yet inherit from their creator.
    pub fn on_asked_which_are_gone(
        &self,
        ctx: &mut Context,
        from: OwnerId,
        mut blocks: Vec<RecordBlock>,
        may_have_heirs: impl Fn(OwnerId) -> bool,
    ) {
        blocks.iter_mut().for_each(|it| *it = it.only(|id| !self.contains(id) && self.standby.get(id).is_none()));
        blocks.retain(|block| block.bits != 0 && !may_have_heirs(block.key.owner));
        ctx.send_to_owner(from, OwnerToOwner::Gone(blocks));
    }

    pub fn on_gone(&mut self, blocks: Vec<RecordBlock>) {
        blocks.into_iter().for_each(|block| self.known_ready.remove(block));
    }

    /// The outcome of a record that is not pending. A record that is not here has been freed.
    pub fn outcome_of(&self, id: RecordId) -> Outcome {
        self.get(id).and_then(Record::outcome).unwrap_or_else(|| Outcome::Failed(lost(id.object(0), Loss::Freed)))
    }

    /// Has a watcher fired when the record changes. The caller has found that the record is pending or being located.
    pub fn watch(&mut self, ctx: &Context, id: RecordId, watcher: Watcher) {
        self.subscribe_if_borrowed(ctx, id);
        if !self.unhurried.is_empty() && is_direct(watcher) && self.unhurried.remove(&id) {
            self.events.push_back(ObjectEvent::Awaited(id));
        }
        // Waits that timed out leave their watchers behind. Pruning those before the list grows keeps the list bounded.
        if self.table.add_watcher(id, watcher) {
            self.events.push_back(ObjectEvent::WatchersAtCapacity(id));
        }
    }

    /// Whether this is the record's first result, and nobody waits for it directly.
    pub fn may_be_saved_at_leisure(&self, id: RecordId) -> bool {
        self.get(id).is_some_and(|record| record.is_pending() && !record.watchers().iter().any(|&it| is_direct(it)))
    }

    /// Has [`ObjectEvent::Awaited`] raised for the record's next direct waiter, or withdraws that.
    #[inline]
    pub fn report_when_awaited(&mut self, id: RecordId, is_wanted: bool) {
        if is_wanted {
            self.unhurried.insert(id);
        } else if !self.unhurried.is_empty() {
            self.unhurried.remove(&id);
        }
    }

    pub fn subscribe_if_borrowed(&mut self, ctx: &Context, id: RecordId) {
        if id.owner != ctx.id() && matches!(self.table[id].state(), RecordState::Pending) {
            self.table[id].set_borrowed_state(RecordState::Subscribed);
            self.subscriptions.subscribe_to(id);
        }
    }

    pub fn retain_watchers(&mut self, id: RecordId, is_wanted: impl Fn(Watcher) -> bool) {
        self.table.retain_watchers(id, is_wanted);
    }

    pub fn fire_watchers(&mut self, id: RecordId) {
        self.table.fire_watchers(id);
    }

    /// Fires this process's own waiters and tasks, but not those in other processes.
    pub fn fire_local_watchers(&mut self, id: RecordId) {
        self.table.fire_local_watchers(id);
    }

    pub fn has_fired_watchers(&self) -> bool {
        self.table.has_fired_watchers()
    }

    pub fn next_fired_watcher(&mut self) -> Option<(RecordId, Watcher)> {
        self.table.next_fired_watcher()
    }

    /// Takes in the outcome of a borrowed record. If this process has asked to be the record's heir, the record becomes
    /// ready here only when the standby record arrives.
    pub fn learn_outcome(&mut self, ctx: &Context, id: RecordId, outcome: Outcome) {
        if self.standby.is_requested(id) {
            return;
        }
        if let Some(record) = self.table.get_mut(id).filter(|record| record.is_pending() && id.owner != ctx.id()) {
            record.set_borrowed_state(outcome.into());
            self.table.fire_watchers(id);
        }
    }

    pub fn on_subscribe(&mut self, ctx: &Context, node: NodeId, records: Vec<RecordId>) {
        for id in records {
            if self.get(id).is_some_and(Record::is_pending) {
                self.watch(ctx, id, Watcher::Subscriber(node));
            } else {
                self.mark_any_error_read(id);
                self.subscriptions.notify_first(node, id);
            }
        }
    }

    pub fn notify_subscriber(&mut self, node: NodeId, id: RecordId) {
        self.mark_any_error_read(id);
        self.subscriptions.notify(node, id);
    }

    pub fn forget_subscriber(&mut self, node: NodeId) {
        self.subscriptions.forget_subscriber(node);
    }

    pub fn has_unsent_subscriptions(&self) -> bool {
        self.subscriptions.has_unsent_subscriptions()
    }

    pub fn send_subscriptions(&mut self, ctx: &mut Context) {
        self.subscriptions.send_subscriptions(ctx);
    }

    pub fn can_send_notifications(&self, ctx: &Context) -> bool {
        self.subscriptions.can_send_notifications(ctx)
    }

    pub fn send_notifications(&mut self, ctx: &mut Context) {
        self.subscriptions.send_notifications(ctx, &self.table);
    }
}
