//! What happens when no copy of a saved record can be reached. Only its owner decides: it runs the task again if it
//! can, and accepts the result only if it is the same bytes; otherwise it waits for the holders until it gives up on
//! them. A loss fails those who wait, and deletes nothing: if a copy comes back, later readers get it.
//! Only the stripes that have no copy in reach are lost. The rest of their record can still be read.
//!
//! `availability` says when waiters have waited long enough. A borrower whose owner has not answered by then tells its own.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::availability::Availability;
use super::repair::Reports;
use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::owner::waiting::operations::Question;
use crate::protocol::failure::Loss;
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::OwnerToOwner;
use crate::protocol::outcome::Outcome;
use crate::protocol::time::Time;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    troubles: Map<RecordId, Trouble>,
    to_examine: VecDeque<RecordId>,
    /// The records below this position have yet to be examined. Removals move records down, so none is missed.
    unscanned: usize,
    /// Something that was readable no longer is, and those who counted on it have not looked since.
    sweep_due: bool,
    /// How many records are partly lost, and whether that has changed since the last sweep. Tables know nothing of pieces.
    partly_lost: usize,
    pieces_changed: bool,
    pub availability: Availability,
    /// Borrowed inputs whose owners have been asked where they are, since they seemed to lie beyond cuts.
    pub located_across_cuts: Set<RecordId>,
    pub reruns: u64,
}

#[derive(Debug, Default)]
struct Trouble {
    /// Until something is declared lost, readers wait.
    declared: Option<Declared>,
    /// The borrowers that asked where it is, or were told that it is lost.
    concerned: Set<OwnerId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Declared {
    /// Every piece that anyone holds is lost.
    Whole(Loss),
    /// These pieces are lost, in ascending order, and the others may be read.
    Pieces(Vec<(Range<u32>, Loss)>),
}

impl Recovery {
    pub fn is_troubled(&self, id: RecordId) -> bool {
        !self.troubles.is_empty() && self.troubles.contains_key(&id)
    }

    fn declared(&self, id: RecordId) -> Option<&Declared> {
        if self.troubles.is_empty() { None } else { self.troubles.get(&id)?.declared.as_ref() }
    }

    /// Whether readers must wait until the record is found, made again or declared lost.
    pub fn is_in_doubt(&self, id: RecordId) -> bool {
        self.is_troubled(id) && self.declared(id).is_none()
    }

    /// The loss of the whole record.
    pub fn loss(&self, id: RecordId) -> Option<Loss> {
        if let Some(&Declared::Whole(cause)) = self.declared(id) { Some(cause) } else { None }
    }

    pub fn has_partial_losses(&self) -> bool {
        self.partly_lost > 0
    }

    /// The parts of `span` that are lost, if only some of its record is.
    pub fn lost_parts(&self, span: Span) -> impl Iterator<Item = (Span, Loss)> {
        let pieces = match self.has_partial_losses().then(|| self.declared(span.record)) {
            Some(Some(Declared::Pieces(pieces))) => &pieces[..],
            _ => &[],
        };
        let clip = move |(lost, cause): &(Range<u32>, Loss)| {
            let overlap = lost.start.max(span.start)..lost.end.min(span.end);
            (!overlap.is_empty()).then(|| (span.record.span(overlap), *cause))
        };
        pieces.iter().filter_map(clip)
    }

    fn is_partly_lost(&self, id: RecordId) -> bool {
        matches!(self.declared(id), Some(Declared::Pieces(_)))
    }

    /// Replaces what has been declared of a record that is in trouble.
    fn set_declared(&mut self, id: RecordId, declared: Option<Declared>) {
        let (was_partial, is_partial) = (self.is_partly_lost(id), matches!(declared, Some(Declared::Pieces(_))));
        let Some(trouble) = self.troubles.get_mut(&id).filter(|trouble| trouble.declared != declared) else { return };
        trouble.declared = declared;
        self.partly_lost = self.partly_lost + usize::from(is_partial) - usize::from(was_partial);
        self.sweep_due = true;
        self.pieces_changed |= was_partial || is_partial;
    }

    pub fn forget(&mut self, id: RecordId) {
        if !self.troubles.is_empty() {
            self.take_trouble(id);
        }
    }

    fn take_trouble(&mut self, id: RecordId) -> Option<Trouble> {
        self.set_declared(id, None);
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
        if self.judges_copies_of(id) {
            self.examine_after_miss(id);
        } else if self.records.contains_key(&id) && !self.recovery.is_troubled(id) {
            self.recovery.trouble(self.now, id);
            self.lookups.clear_cache();
            self.tell_owner(self.owner_of(id), OwnerToOwner::Locate(object));
        } else if self.recovery.is_partly_lost(id) {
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
        // Replicas move while a creator is back, so an heir's last search says nothing of that creator's next silence.
        if !self.judges_copies_of(id) {
            self.repairs.forget_flush_of(id);
        }
        if self.owns(id) && self.has_no_node() && self.records[&id].is_pending() {
            self.fire_local_watchers(id);
        } else if self.judges_copies_of(id) {
            self.examine(id);
        } else if self.required_owner(id).is_some_and(|owner| self.health(owner) >= Health::GivenUp) {
            self.fire_watchers(id);
        }
        true
    }

    fn examine_after_miss(&mut self, id: RecordId) {
        // An heir's list of holders may be out of date, even if every node on it is healthy.
        if id.owner != self.id {
            self.repairs.search_for_holders(id);
        }
        self.examine(id);
    }

    /// Works out afresh how one of our own records stands, or one whose silent creator we stand in for, from its seal
    /// and what we believe of its holders.
    pub(super) fn examine(&mut self, id: RecordId) {
        if !self.records.get(&id).is_some_and(|record| !record.refs.is_empty() && self.judges_copies_of(id)) {
            return;
        }
        if let Some(locations) = self.records[&id].locations().filter(|_| !self.owns(id)) {
            self.repairs.watch_holders_of(locations);
        }
        let Some(health) = self.health_of_copies(id) else { return };
        let reports = self.replica_reports(id, health);
        let awaits_reports = reports == Reports::Awaited;
        if health != Health::Healthy || self.records[&id].lacks_wanted_pieces() {
            self.forget_task_if_its_refs_are_gone(id);
        }
        let record = &self.records[&id];
        // Pieces that were trimmed are wanted only by a rerun. If they cannot be made in time, that rerun has to wait,
        // and the pieces that were kept are as readable as ever.
        let is_overdue = || self.recovery.availability.is_overdue(self.now, id);
        let remaking = record.lacks_wanted_pieces() && record.task.is_some() && !is_overdue();
        if health == Health::Healthy && !remaking {
            return self.end_trouble(id);
        }
        let may_rerun = record.task.as_ref().is_some_and(|task| !task.is_active());
        let last_good = self.copies_last_good(id);
        self.recovery.trouble(self.now, id);
        self.recovery.availability.record_is_unavailable(self.now, id, last_good);
        if may_rerun && !awaits_reports {
            self.recovery.reruns += 1;
            self.rerun(id);
        }
        if let Some(declared) = self.what_is_lost(id, reports) {
            self.declare_lost(id, declared);
        } else if !awaits_reports && self.recovery.declared(id).is_some() {
            // What was lost is back, and another stripe has only just become suspect.
            self.end_trouble(id);
            self.recovery.examine_soon(id);
        }
    }

    /// For one of our records that is in trouble.
    fn what_is_lost(&self, id: RecordId, reports: Reports) -> Option<Declared> {
        let is_overdue = self.recovery.availability.is_overdue(self.now, id);
        let is_partial = self.recovery.is_partly_lost(id);
        let loss = |pieces: &Range<u32>, health| {
            // The deadline of a stripe that was lost long ago says nothing of one that has been readable until now.
            let is_new = is_partial && self.recovery.lost_parts(id.span(pieces.clone())).next().is_none();
            let cause = match health {
                Health::Healthy => None,
                Health::Suspect if is_new => None,
                _ if self.task(id).is_some() => is_overdue.then_some(Loss::RerunTooSlow),
                Health::Dead if reports == Reports::Complete => Some(Loss::NoCopy),
                Health::Dead | Health::GivenUp if reports != Reports::Awaited => Some(Loss::Unreachable),
                _ => is_overdue.then_some(Loss::Unreachable),
            };
            // A silent creator may yet come back and compute the record again.
            cause.map(|cause| if self.owns(id) { cause } else { Loss::OwnerSilent })
        };
        if matches!(self.records[&id].state, State::Freed) {
            return loss(&(0..0), Health::Dead).map(Declared::Whole);
        }
        let stripes = self.health_by_stripe(id);
        let lost = stripes.iter().filter_map(|(pieces, health)| Some((pieces.clone(), loss(pieces, *health)?)));
        let lost: Vec<_> = lost.collect();
        let &(_, cause) = lost.first()?;
        let is_whole = lost.len() == stripes.len() && lost.iter().all(|&(_, other)| other == cause);
        Some(if is_whole { Declared::Whole(cause) } else { Declared::Pieces(lost) })
    }

    pub(crate) fn on_disk_stalled(
        &mut self,
        node: NodeId,
        stalled_for: Duration,
        copies: Vec<(AttemptId, Range<u32>)>,
    ) {
        self.recovery.availability.disk_stalled(node, self.now.earlier_by(stalled_for), copies);
    }

    /// The node's disk has made progress, or the node has died.
    pub(crate) fn forget_stall(&mut self, node: NodeId) {
        self.recovery.to_examine.extend(self.recovery.availability.end_stall(node));
    }

    fn declare_lost(&mut self, id: RecordId, declared: Declared) {
        let trouble = self.recovery.trouble(self.now, id);
        if trouble.declared.as_ref() == Some(&declared) {
            return;
        }
        trouble.concerned.extend(self.borrowers.of(id));
        let concerned = trouble.concerned.clone();
        self.recovery.set_declared(id, Some(declared));
        concerned.into_iter().for_each(|borrower| self.tell_of_any_loss(id, borrower));
        self.fire_watchers(id);
    }

    pub(crate) fn tell_of_any_loss(&mut self, id: RecordId, borrower: OwnerId) {
        let message = match self.recovery.declared(id).cloned() {
            Some(Declared::Whole(cause)) => OwnerToOwner::Lost { record: id, cause },
            Some(Declared::Pieces(pieces)) => {
                OwnerToOwner::PartlyLost { record: id, outcome: self.outcome_of(id), pieces }
            }
            None => return,
        };
        self.recovery.trouble(self.now, id).concerned.insert(borrower);
        self.tell_owner(borrower, message);
    }

    pub(crate) fn end_trouble(&mut self, id: RecordId) {
        if let Some(mut trouble) = self.recovery.take_trouble(id) {
            trouble.concerned.extend(self.borrowers.of(id));
            for borrower in trouble.concerned {
                self.tell_owner(borrower, OwnerToOwner::Located { record: id, outcome: self.outcome_for_borrower(id) });
            }
            self.fire_watchers(id);
        }
    }

    /// Whether this one piece was freed, though others of its record live, and nothing can make it again.
    pub(crate) fn is_gone(&self, object: ObjectId) -> bool {
        self.records
            .get(&object.record)
            .is_some_and(|record| !record.can_remake_pieces() && record.has_let_go(object.index))
    }

    pub(crate) fn on_piece_freed(&mut self, object: ObjectId) {
        if let Some(record) = self.records.get_mut(&object.record).filter(|it| !it.has_trimmed(object.index)) {
            record.rare().trimmed.add(object.index..object.index + 1);
        }
    }

    pub(crate) fn on_locate(&mut self, from: OwnerId, object: ObjectId) {
        let id = object.record;
        if self.is_gone(object) {
            self.tell_owner(from, OwnerToOwner::PieceFreed(object));
        }
        if self.judges_copies_of(id) {
            self.examine_after_miss(id);
        } else if self.answer_locate_as_heir(from, object) {
            return;
        }
        let Some(trouble) = self.recovery.troubles.get_mut(&id) else {
            return self.tell_owner(from, OwnerToOwner::Located { record: id, outcome: self.outcome_for_borrower(id) });
        };
        trouble.concerned.insert(from);
        self.tell_of_any_loss(id, from);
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
            self.declare_lost(id, Declared::Whole(cause));
        }
    }

    pub(crate) fn on_partly_lost(&mut self, id: RecordId, outcome: Outcome, pieces: Vec<(Range<u32>, Loss)>) {
        if self.records.contains_key(&id) && !self.owns(id) {
            self.records[&id].state = outcome.into();
            self.declare_lost(id, Declared::Pieces(pieces));
        }
    }

    pub(crate) fn tend_recovery(&mut self) {
        let changes = self.recovery.availability.tick(self.now);
        self.recovery.sweep_due |= changes.cuts;
        if !self.recovery.availability.has_cuts() {
            self.recovery.located_across_cuts = Set::default();
        }
        for id in changes.records {
            if self.judges_copies_of(id) {
                self.recovery.examine_soon(id);
            } else if self.recovery.is_in_doubt(id) && self.recovery.availability.is_overdue(self.now, id) {
                self.on_lost(id, Loss::Unreachable);
            }
        }

        // Nothing watches a record that was readable, so after a loss everyone who is still waiting looks again.
        if mem::take(&mut self.recovery.sweep_due) {
            self.input_lists.reconsider_all();
            self.loose.reconsider_all();
            if mem::take(&mut self.recovery.pieces_changed) {
                self.input_lists.all.values().for_each(|input_list| self.tasks.review_all(&input_list.tasks));
            }
            for operation in self.operations.those(|question| matches!(question, Question::Wait { .. })) {
                self.wake(operation);
            }
            for operation in self.operations.those(|question| matches!(question, Question::Get(_))) {
                self.advance_get(operation);
            }
        }
    }
}
