//! What happens when no copy of a saved record can be reached. Only its owner decides: it runs the task again if it
//! can, and accepts the result only if it is the same bytes; otherwise it waits for the holders until it gives up on
//! them. A loss fails those who wait, and deletes nothing: if a copy comes back, later readers get it.

use std::collections::VecDeque;
use std::mem;

use crate::failure::{Loss, lost};
use crate::ids::{ObjectId, OwnerId, RecordId};
use crate::member::Health;
use crate::message::OwnerToOwner;
use crate::outcome::Outcome;
use crate::owner::Owner;
use crate::owner::objects::record::{Record, State};
use crate::owner::waiting::tickets::Question;
use crate::time::Time;
use crate::timing::RECOVERY_LIMIT;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    troubles: Map<RecordId, Trouble>,
    to_examine: VecDeque<RecordId>,
    /// The records below this position have yet to be examined. Removals move records down, so none is missed.
    unscanned: usize,
    /// Something that was readable no longer is, and those who counted on it have not looked since.
    sweep_due: bool,
    /// Tasks that lately could not read an input, and which.
    pub missed_inputs: Map<RecordId, ObjectId>,
    pub reruns: u64,
}

#[derive(Debug)]
struct Trouble {
    since: Time,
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

    fn is_overdue(&self, now: Time, id: RecordId) -> bool {
        self.troubles.get(&id).is_some_and(|trouble| now - trouble.since >= RECOVERY_LIMIT)
    }

    pub fn forget(&mut self, id: RecordId) {
        if !self.troubles.is_empty() {
            self.troubles.remove(&id);
        }
    }

    pub fn examine_soon(&mut self, id: RecordId) {
        self.to_examine.push_back(id);
    }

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
            Trouble { since: now, loss: None, concerned: Set::default() }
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
        let Some(record) = self.records.get(&id).filter(|record| !record.refs.is_empty()) else { return };
        let Some(health) = self.health_of_copies(record) else { return };
        if self.awaits_replica_reports(id, health) {
            self.recovery.trouble(self.now, id);
            return;
        }
        let record = &self.records[&id];
        // Pieces that were trimmed are wanted only by a rerun. If they cannot be made in time, that rerun fails, and
        // the pieces that were kept are as readable as ever.
        let remaking = record.lacks_wanted_pieces() && record.task.is_some() && !self.recovery.is_overdue(self.now, id);
        if health == Health::Healthy && !remaking {
            if !self.is_behind_stalled_disks(id) {
                self.end_trouble(id);
            } else if self.recovery.loss(id) != Some(Loss::Unreachable) {
                self.declare_lost(id, Loss::Unreachable);
            }
            return;
        }
        let (has_task, running) = (record.task.is_some(), record.task.as_ref().is_some_and(|task| task.is_active()));
        self.recovery.trouble(self.now, id);
        let loss = if has_task {
            self.recovery.is_overdue(self.now, id).then_some(Loss::RerunTooSlow)
        } else {
            match health {
                Health::Dead => Some(Loss::NoCopy),
                Health::GivenUp => Some(Loss::Unreachable),
                Health::Suspect | Health::Healthy => None,
            }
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
    fn health_of_copies(&self, record: &Record) -> Option<Health> {
        let seal = match &record.state {
            State::Stored(seal) => seal,
            State::Freed => return Some(Health::Dead),
            _ => return None,
        };
        let wanted = (0..seal.stripes()).filter(|&stripe| record.wants_kept_pieces(seal.indices_of(stripe)));
        let best =
            |stripe| seal.holders(stripe).into_iter().map(|node| self.health(node)).min().unwrap_or(Health::Dead);
        // If only trimmed pieces are wanted, no holder can fail us, but those must still be made again.
        wanted.map(best).max().or(record.lacks_wanted_pieces().then_some(Health::Healthy))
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

    fn end_trouble(&mut self, id: RecordId) {
        if let Some(mut trouble) = self.recovery.troubles.remove(&id) {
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
        self.examine(id);
        let Some(trouble) = self.recovery.troubles.get_mut(&id) else {
            return self.tell_owner(from, OwnerToOwner::Located { record: id, outcome: self.outcome_of(id) });
        };
        trouble.concerned.insert(from);
        if let Some(cause) = trouble.loss {
            self.tell_owner(from, OwnerToOwner::Lost { record: id, cause });
        }
    }

    pub(crate) fn on_located(&mut self, id: RecordId, outcome: Outcome) {
        if let Some(record) = self.records.get_mut(&id) {
            record.state = outcome.into();
            self.recovery.sweep_due |= self.recovery.loss(id).is_some();
            self.recovery.forget(id);
            self.fire_watchers(id);
        }
    }

    pub(crate) fn on_lost(&mut self, id: RecordId, cause: Loss) {
        if self.records.contains_key(&id) {
            self.recovery.trouble(self.now, id).loss = Some(cause);
            self.recovery.sweep_due = true;
            self.fire_watchers(id);
        }
    }

    /// Fails each task whose input is still being made again, when the task's own time has run out.
    fn tend_missed_inputs(&mut self) {
        for (id, input) in mem::take(&mut self.recovery.missed_inputs) {
            let Some(task) = self.task(id).filter(|_| self.records[&id].is_pending()) else { continue };
            if !task.needs.as_ref().is_some_and(|needs| needs.misses.are_overdue(self.now)) {
                self.recovery.missed_inputs.insert(id, input);
            } else if self.recovery.is_troubled(input.record)
                && !self.has_suspect_keeper(input)
                && !self.flights.has_any(id.serial)
            {
                self.park(id, None, Some(lost(input, Loss::RerunTooSlow)));
                self.recovery.missed_inputs.insert(id, input);
                self.review(id);
            }
        }
    }

    pub(crate) fn tend_recovery(&mut self) {
        self.tend_missed_inputs();
        let Recovery { troubles, to_examine, .. } = &mut self.recovery;
        let overdue = |trouble: &Trouble| trouble.loss.is_none() && self.now - trouble.since >= RECOVERY_LIMIT;
        to_examine
            .extend(troubles.iter().filter(|(id, trouble)| id.owner == self.id && overdue(trouble)).map(|(id, _)| id));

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
