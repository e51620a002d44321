//! What happens when no copy of a saved record can be reached. Only its owner decides: it runs the task again if it
//! can, and accepts the result only if it is the same bytes; otherwise it waits for the holders until it gives up on
//! them. A loss fails those who wait, and deletes nothing: if a copy comes back, later readers get it.
//!
//! `availability` says when waiters have waited long enough. A borrower whose owner has not answered by then tells its own.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::availability::Availability;
use crate::failure::Loss;
use crate::ids::{NodeId, ObjectId, OwnerId, RecordId, Version};
use crate::member::Health;
use crate::message::OwnerToOwner;
use crate::outcome::Outcome;
use crate::owner::Owner;
use crate::owner::objects::record::{Record, State};
use crate::owner::waiting::tickets::Question;
use crate::seal::Seal;
use crate::time::Time;
use crate::timing::{GIVE_UP_AFTER, LOSS_DEADLINE};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    troubles: Map<RecordId, Trouble>,
    to_examine: VecDeque<RecordId>,
    /// The records below this position have yet to be examined. Removals move records down, so none is missed.
    unscanned: usize,
    /// Something that was readable no longer is, and those who counted on it have not looked since.
    sweep_due: bool,
    pub availability: Availability,
    /// Borrowed inputs whose owners have been asked where they are, since they seemed to lie beyond cuts.
    pub located_across_cuts: Set<RecordId>,
    pub reruns: u64,
}

#[derive(Debug, Default)]
struct Trouble {
    loss: Option<Loss>,
    /// The borrowers that asked where it is, or were told that it is lost.
    concerned: Set<OwnerId>,
}

impl Recovery {
    pub fn is_troubled(&self, id: RecordId) -> bool {
        !self.troubles.is_empty() && self.troubles.contains_key(&id)
    }

    pub fn loss(&self, id: RecordId) -> Option<Loss> {
        if self.troubles.is_empty() { None } else { self.troubles.get(&id)?.loss }
    }

    pub fn forget(&mut self, id: RecordId) {
        if !self.troubles.is_empty() {
            self.take_trouble(id);
        }
    }

    fn take_trouble(&mut self, id: RecordId) -> Option<Trouble> {
        self.troubles.remove(&id).inspect(|_| self.availability.end_outage(id))
    }

    pub fn examine_soon(&mut self, id: RecordId) {
        self.to_examine.push_back(id);
    }

    /// Has everyone who is waiting look at their objects again, at the next tick.
    pub fn sweep_soon(&mut self) {
        self.sweep_due = true;
    }

    pub fn examine_all(&mut self, records: usize, owners_changed: bool) {
        self.unscanned = records;
        self.sweep_due |= owners_changed;
    }

    fn trouble(&mut self, now: Time, id: RecordId) -> &mut Trouble {
        self.troubles.entry(id).or_insert_with(|| {
            self.sweep_due = true;
            self.availability.record_is_unavailable(now, id, now);
            Trouble::default()
        })
    }
}

impl Owner {
    /// A read of this object missed.
    pub(crate) fn doubt(&mut self, object: ObjectId) {
        let id = object.record;
        if self.owns(id) {
            self.examine(id);
        } else if self.records.contains_key(&id) && !self.recovery.is_troubled(id) {
            self.recovery.trouble(self.now, id);
            self.tell_owner(self.owner_of(id), OwnerToOwner::Locate(object));
        }
    }

    /// A rerun wants this input again. Its own rerun is queued, not started, so a long lineage does not recurse.
    pub(crate) fn doubt_if_freed(&mut self, object: ObjectId) {
        let record = &self.records[&object.record];
        let trimmed = self.owns(object.record) && record.has_trimmed(object.index);
        if matches!(record.state, State::Freed) || trimmed {
            self.recovery.trouble(self.now, object.record);
            self.recovery.examine_soon(object.record);
        }
    }

    pub(crate) fn examine_one_record(&mut self) -> bool {
        if let Some(id) = self.recovery.to_examine.pop_front() {
            self.examine(id);
            return true;
        }
        let Some(position) = self.recovery.unscanned.min(self.records.len()).checked_sub(1) else {
            self.recovery.unscanned = 0;
            return false;
        };
        self.recovery.unscanned = position;
        let id = self.records.id_at(position).expect("it is in range");
        if self.owns(id) && self.has_no_node() && self.records[&id].is_pending() {
            self.fire_local_watchers(id);
        } else if self.owns(id) {
            self.examine(id);
        } else if self.required_owner(id).is_some_and(|owner| self.health(owner) >= Health::GivenUp) {
            self.fire_watchers(id);
        }
        true
    }

    /// Works out afresh how one of our own records stands, from its seal and what we believe of its holders.
    pub(super) fn examine(&mut self, id: RecordId) {
        let Some(record) = self.records.get(&id).filter(|record| !record.refs.is_empty() && self.owns(id)) else {
            return;
        };
        let Some(health) = self.health_of_copies(id, record) else { return };
        if self.awaits_replica_reports(id, health) {
            self.recovery.trouble(self.now, id);
            return;
        }
        let record = &self.records[&id];
        // Pieces that were trimmed are wanted only by a rerun. If they cannot be made in time, that rerun fails, and
        // the pieces that were kept are as readable as ever.
        let is_overdue = || self.recovery.availability.is_overdue(self.now, id);
        let remaking = record.lacks_wanted_pieces() && record.task.is_some() && !is_overdue();
        if health == Health::Healthy && !remaking {
            return self.end_trouble(id);
        }
        let (has_task, running) = (record.task.is_some(), record.task.as_ref().is_some_and(|task| task.is_active()));
        let last_good = self.copies_last_good(id, record);
        self.recovery.trouble(self.now, id);
        self.recovery.availability.record_is_unavailable(self.now, id, last_good);
        let is_overdue = self.recovery.availability.is_overdue(self.now, id);
        let loss = match health {
            _ if has_task => is_overdue.then_some(Loss::RerunTooSlow),
            Health::Dead => Some(Loss::NoCopy),
            _ => (health == Health::GivenUp || is_overdue).then_some(Loss::Unreachable),
        };
        if has_task && !running {
            self.recovery.reruns += 1;
            self.rerun(id);
        }
        if let Some(cause) = loss.filter(|&cause| self.recovery.loss(id) != Some(cause)) {
            self.declare_lost(id, cause);
        }
    }

    /// The health of the best holder of the worst stripe that anyone wants, or `None` if it needs no holder.
    fn health_of_copies(&self, id: RecordId, record: &Record) -> Option<Health> {
        let seal = match &record.state {
            State::Stored(seal) => seal,
            State::Freed => return Some(Health::Dead),
            _ => return None,
        };
        let wanted = (0..seal.stripes()).filter(|&stripe| record.wants_kept_pieces(seal.indices_of(stripe)));
        let best = |stripe| {
            let health = |node| match self.disk_stalled_since(node, id, seal, stripe) {
                Some(since) if self.now - since >= GIVE_UP_AFTER => self.health(node).max(Health::GivenUp),
                _ => self.health(node),
            };
            seal.holders(stripe).into_iter().map(health).min().unwrap_or(Health::Dead)
        };
        // If only trimmed pieces are wanted, no holder can fail us, but those must still be made again.
        wanted.map(best).max().or(record.lacks_wanted_pieces().then_some(Health::Healthy))
    }

    /// When every wanted stripe was last known to have a good copy.
    fn copies_last_good(&self, id: RecordId, record: &Record) -> Time {
        let Some(seal) = record.seal() else { return self.now };
        let wanted = (0..seal.stripes()).filter(|&stripe| record.wants_kept_pieces(seal.indices_of(stripe)));
        let last_good = |stripe| {
            let of_copy = |node| {
                self.last_known_good(node).min(self.disk_stalled_since(node, id, seal, stripe).unwrap_or(self.now))
            };
            // Any silence that old was noticed long ago, so a better copy must have been struck off just now.
            seal.holders(stripe).into_iter().map(of_copy).max().filter(|&at| self.now - at < LOSS_DEADLINE)
        };
        wanted.filter_map(last_good).min().unwrap_or(self.now)
    }

    fn disk_stalled_since(&self, node: NodeId, id: RecordId, seal: &Seal, stripe: u32) -> Option<Time> {
        let availability = &self.recovery.availability;
        availability
            .has_stalled_disks()
            .then(|| availability.stalled_since(node, seal.version(id), seal.indices_of(stripe).start))?
    }

    pub(crate) fn on_disk_stalled(&mut self, node: NodeId, stalled_for: Duration, copies: Vec<(Version, Range<u32>)>) {
        self.recovery.availability.disk_stalled(node, self.now.earlier_by(stalled_for), copies);
    }

    /// The node's disk has made progress, or the node has died.
    pub(crate) fn forget_stall(&mut self, node: NodeId) {
        self.recovery.to_examine.extend(self.recovery.availability.end_stall(node));
    }

    fn declare_lost(&mut self, id: RecordId, cause: Loss) {
        let trouble = self.recovery.trouble(self.now, id);
        trouble.loss = Some(cause);
        trouble.concerned.extend(self.borrowers.of(id));
        for borrower in trouble.concerned.clone() {
            self.tell_owner(borrower, OwnerToOwner::Lost { record: id, cause });
        }
        self.recovery.sweep_due = true;
        self.fire_watchers(id);
    }

    pub(crate) fn end_trouble(&mut self, id: RecordId) {
        if let Some(mut trouble) = self.recovery.take_trouble(id) {
            self.recovery.sweep_due |= trouble.loss.is_some();
            trouble.concerned.extend(self.borrowers.of(id));
            for borrower in trouble.concerned {
                self.tell_owner(borrower, OwnerToOwner::Located { record: id, outcome: self.outcome_of(id) });
            }
            self.fire_watchers(id);
        }
    }

    /// A loss is declared for a whole record. This is for one piece of a record whose others can still be read.
    pub(crate) fn is_gone(&self, object: ObjectId) -> bool {
        self.records.get(&object.record).is_some_and(|record| record.task.is_none() && record.has_let_go(object.index))
    }

    pub(crate) fn on_gone(&mut self, object: ObjectId) {
        if let Some(record) = self.records.get_mut(&object.record).filter(|it| !it.has_trimmed(object.index)) {
            record.rare().trimmed.add(object.index..object.index + 1);
        }
    }

    pub(crate) fn on_locate(&mut self, from: OwnerId, object: ObjectId) {
        let id = object.record;
        if self.is_gone(object) {
            self.tell_owner(from, OwnerToOwner::Gone(object));
        }
        if self.owns(id) {
            self.examine(id);
        } else if self.answer_locate_as_heir(from, object) {
            return;
        }
        let Some(trouble) = self.recovery.troubles.get_mut(&id) else {
            return self.tell_owner(from, OwnerToOwner::Located { record: id, outcome: self.outcome_of(id) });
        };
        trouble.concerned.insert(from);
        if let Some(cause) = trouble.loss {
            self.tell_owner(from, OwnerToOwner::Lost { record: id, cause });
        }
    }

    pub(crate) fn on_located(&mut self, id: RecordId, outcome: Outcome) {
        if self.records.contains_key(&id) && !self.owns(id) {
            self.records[&id].state = outcome.into();
            self.end_trouble(id);
            self.fire_watchers(id);
        }
    }

    pub(crate) fn on_lost(&mut self, id: RecordId, cause: Loss) {
        if self.records.contains_key(&id) && !self.owns(id) {
            self.declare_lost(id, cause);
        }
    }

    pub(crate) fn tend_recovery(&mut self) {
        let changes = self.recovery.availability.tick(self.now);
        self.recovery.sweep_due |= changes.cuts;
        if !self.recovery.availability.has_cuts() {
            self.recovery.located_across_cuts = Set::default();
        }
        for id in changes.records {
            if self.owns(id) {
                self.recovery.examine_soon(id);
            } else if self.recovery.loss(id).is_none() && self.recovery.availability.is_overdue(self.now, id) {
                self.on_lost(id, Loss::Unreachable);
            }
        }

        // Nothing watches a record that was readable, so after a loss everyone who is still waiting looks again.
        if mem::take(&mut self.recovery.sweep_due) {
            self.tables.reconsider_all();
            self.loose.reconsider_all();
            for ticket in self.tickets.those(|question| matches!(question, Question::Wait { .. })) {
                self.wake(ticket);
            }
            for ticket in self.tickets.those(|question| matches!(question, Question::Get(_))) {
                self.advance_get(ticket);
            }
        }
    }
}
