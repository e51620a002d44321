//! A borrower's side of inheritance: what it does when the worker that created a record does not answer.
//!
//! As soon as the creator is suspect, the borrower asks the driver whether the record has an heir. If it has, the answer
//! says where the bytes are, and the record stays readable. The record's waiters fail only when the creator has been
//! given up on or has died, *and* the driver has said that it knows of no heir. That answer is not final: the driver
//! tells the borrower to look again if a standby copy reaches it later.
//!
//! When the creator has died, the borrower also registers its hold again, with the driver. So does one that got
//! the ref from the driver, at once: the driver's own hold covers it, and it never deals with the creator.

use std::mem;

use crate::Map;
use crate::owner::Owner;
use crate::owner::objects::record::{Record, State};
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::message::{IdRuns, Inheritance, LIST_LIMIT};
use crate::protocol::outcome::Outcome;
use crate::protocol::time::Time;
use crate::protocol::timing::KEEP_LOCATIONS_FOR;

const MOST_CACHED_LOCATIONS: usize = 1 << 16;

/// The process that counts our hold on a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Lender {
    #[default]
    Creator,
    /// The job's driver. It has inherited the record, or else its own hold with the creator covers ours.
    Driver,
    /// This process is the driver, and has inherited the record.
    Nobody,
}

/// What a borrower knows about a record's heir.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Heir {
    #[default]
    Unknown,
    /// This process or the driver has a standby copy, or the driver has inherited the record.
    Known,
    /// The driver knew of none while the creator was silent.
    NoneDuringSilence,
    /// The driver knew of none after the creator died, when every heir had had time to report.
    NoneAfterDeath,
}

impl Heir {
    /// Whether the driver has yet to say if a record whose creator has this health is lost.
    fn is_awaited(self, creator: Health) -> bool {
        match creator {
            Health::Healthy | Health::Suspect => false,
            Health::GivenUp => self == Self::Unknown,
            Health::Dead => matches!(self, Self::Unknown | Self::NoneDuringSilence),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Lookups {
    /// The records below this position have yet to be looked at. Removals move records down, so none is missed.
    unscanned: usize,
    /// The records to ask the driver about, apart by whether their creators are known to be dead.
    of_living: Vec<RecordId>,
    of_dead: Vec<RecordId>,
    /// Whether this scan, or anything since, has found a record whose creator does not answer.
    relies_on_driver: bool,
    /// What the driver has said of the records in long lists, for the next task that is passed such a list. Like any
    /// hint it may be out of date, and a read that misses empties it.
    cache: Map<RecordId, Outcome>,
    cache_used_at: Time,
}

impl Lookups {
    pub fn has_work(&self) -> bool {
        self.unscanned > 0 || !self.of_living.is_empty() || !self.of_dead.is_empty()
    }

    pub fn needs_ticks(&self) -> bool {
        !self.cache.is_empty()
    }

    pub(super) fn tick(&mut self, now: Time) {
        if now - self.cache_used_at >= KEEP_LOCATIONS_FOR {
            self.clear_cache();
        }
    }

    pub fn clear_cache(&mut self) {
        self.cache = Map::default();
    }

    fn remember(&mut self, now: Time, id: RecordId, outcome: Outcome) {
        if self.cache.len() >= MOST_CACHED_LOCATIONS {
            self.clear_cache();
        }
        self.cache.insert(id, outcome);
        self.cache_used_at = now;
    }

    /// Whether the creator of some borrowed record does not answer.
    pub fn relies_on_driver(&self) -> bool {
        self.relies_on_driver
    }

    pub(super) fn rescan(&mut self, records: usize) {
        (self.unscanned, self.relies_on_driver) = (records, false);
    }
}

impl Owner {
    /// The process to ask about a record. It is not always the creator that the id names, so use this and not `id.owner`.
    pub(crate) fn owner_of(&self, id: RecordId) -> OwnerId {
        let Some(record) = self.records.get(&id).filter(|_| !id.owner.is_driver()) else { return id.owner };
        let driver_stands_in = match (record.lender, record.heir) {
            (Lender::Nobody, _) | (Lender::Driver, Heir::Known) => true,
            (Lender::Creator, Heir::Known) => {
                self.health(id.owner) != Health::Healthy && (self.id.is_driver() || self.standby.get(id).is_none())
            }
            _ => false,
        };
        if driver_stands_in { self.driver_id() } else { id.owner }
    }

    /// The process without which this record cannot be read, if there is one. Its silence or death fails the record's
    /// waiters. There is none if we own the record, or if it is saved, has an heir, and no read of it has missed.
    pub(crate) fn required_owner(&self, id: RecordId) -> Option<OwnerId> {
        if id.owner == self.id {
            return None;
        }
        let Some(record) = self.records.get(&id).filter(|_| !id.owner.is_driver()) else { return Some(id.owner) };
        match record.heir {
            _ if record.lender == Lender::Nobody => None,
            Heir::Known => (record.is_pending() || self.recovery.is_troubled(id)).then(|| self.owner_of(id)),
            heir if heir.is_awaited(self.health(id.owner)) => Some(self.driver_id()),
            _ => Some(id.owner),
        }
    }

    /// The process that counts our hold on a borrowed record.
    pub(crate) fn lender_of(&self, id: RecordId) -> OwnerId {
        if self.records[&id].lender == Lender::Driver { self.driver_id() } else { id.owner }
    }

    /// We have just begun to borrow a record that a worker created.
    pub(crate) fn on_borrowed_from_worker(&mut self, id: RecordId) {
        if let Some(saved) = self.standby.get(id) {
            self.learn_from_heir(id, saved.outcome.clone());
        }
        self.look_up(id);
    }

    /// Takes in where a record's bytes are, from a source that does not depend on the creator.
    pub(super) fn learn_from_heir(&mut self, id: RecordId, outcome: Outcome) {
        let Some(record) = self.records.get_mut(&id).filter(|record| record.lender != Lender::Nobody) else { return };
        record.heir = Heir::Known;
        if record.is_pending() || matches!(record.state, State::WithOwner) {
            record.state = outcome.into();
            self.fire_watchers(id);
        }
    }

    /// Takes in a hint from the driver, or from a process that had it from the driver. Our hold then goes to the driver
    /// too, so a task that is passed refs from a thousand workers deals with none of them.
    pub(crate) fn borrow_from_driver(&mut self, id: RecordId, outcome: Outcome) {
        if self.id.is_driver() || id.owner == self.id {
            return self.learn(id, outcome);
        }
        self.learn_from_heir(id, outcome);
        if self.records.get(&id).is_some_and(|record| !record.has_registered_hold()) {
            self.move_hold_to_driver(id);
        }
    }

    /// Whether a process that is passed a ref to this record can deal with the driver in place of the creator.
    pub(crate) fn driver_stands_in_for(&self, record: &Record) -> bool {
        match record.lender {
            Lender::Creator => self.id.is_driver() && record.heir == Heir::Known,
            Lender::Driver => record.heir == Heir::Known,
            Lender::Nobody => true,
        }
    }

    /// Takes in the hint that the driver stands in for every worker that created one of these, which we have just held.
    pub(crate) fn borrow_all_from_driver(&mut self, spans: &[Span]) {
        if self.id.is_driver() {
            return;
        }
        self.lookups.cache_used_at = self.now;
        let me = self.id;
        for id in spans.iter().map(|span| span.record).filter(|id| !id.owner.is_driver() && id.owner != me) {
            let record = &mut self.records[&id];
            match self.lookups.cache.get(&id) {
                Some(outcome) => self.borrow_from_driver(id, outcome.clone()),
                None if matches!(record.state, State::Pending) && !record.has_registered_hold() => {
                    (record.state, record.heir) = (State::Watched, Heir::Known);
                    self.lookups.of_living.push(id);
                    self.move_hold_to_driver(id);
                }
                None => {}
            }
        }
    }

    fn move_hold_to_driver(&mut self, id: RecordId) {
        let driver = self.driver_id();
        let record = &mut self.records[&id];
        if mem::replace(&mut record.lender, Lender::Driver) == Lender::Creator {
            record.rare.iter_mut().for_each(|rare| rare.registered = Default::default());
            self.holds.change_lender(id, driver);
        }
    }

    pub(super) fn look_up_one(&mut self) -> bool {
        let Some(position) = self.lookups.unscanned.min(self.records.len()).checked_sub(1) else {
            self.lookups.unscanned = 0;
            return false;
        };
        self.lookups.unscanned = position;
        let id = self.records.id_at(position).expect("it is in range");
        if !id.owner.is_driver() && !self.owns(id) {
            self.look_up(id);
            self.locate_afresh(id);
        }
        true
    }

    /// Acts on the health of the creator of a borrowed record.
    fn look_up(&mut self, id: RecordId) {
        let health = self.health(id.owner);
        let record = &mut self.records[&id];
        if health == Health::Healthy {
            if record.heir == Heir::NoneDuringSilence {
                record.heir = Heir::Unknown;
            }
            return;
        }
        self.lookups.relies_on_driver = true;
        if record.heir != Heir::Known && !matches!(record.state, State::Value(_) | State::Failed(_)) {
            if health == Health::Dead { &mut self.lookups.of_dead } else { &mut self.lookups.of_living }.push(id);
        }
        if health == Health::Dead && !self.id.is_driver() {
            self.move_hold_to_driver(id);
        }
    }

    /// If a read has missed, whoever was asked about it may now never answer. And a loss that the driver declared in a
    /// silent creator's place is over when the creator is back, although the driver may have let go of the record by
    /// then and will not say so. Either way readers try again, and ask afresh.
    fn locate_afresh(&mut self, id: RecordId) {
        if self.records[&id].heir != Heir::Known || !self.recovery.is_troubled(id) || self.judges_copies_of(id) {
            return;
        }
        let causes = || self.recovery.lost_parts(id.span(0..u32::MAX)).map(|(_, cause)| cause);
        let was_silent = causes().chain(self.recovery.loss(id)).any(|it| it == Loss::OwnerSilent);
        let is_back = was_silent && (self.id.is_driver() || self.health(id.owner) == Health::Healthy);
        if is_back || self.recovery.is_in_doubt(id) || self.health(id.owner) == Health::Dead {
            self.on_located(id, self.outcome_of(id));
        }
    }

    pub(super) fn send_lookups(&mut self) {
        if !self.lookups.has_work() {
            return;
        }
        let (of_living, of_dead) = (mem::take(&mut self.lookups.of_living), mem::take(&mut self.lookups.of_dead));
        for (creator_died, records) in [(false, of_living), (true, of_dead)] {
            for records in records.chunks(LIST_LIMIT).map(IdRuns::of) {
                self.tell_about_inheritance(self.driver_id(), Inheritance::Lookup { creator_died, records });
            }
        }
    }

    pub(super) fn on_found(&mut self, outcomes: Vec<(RecordId, Outcome)>) {
        for (id, outcome) in outcomes {
            if self.records.contains_key(&id) && !self.owns(id) {
                let record = &mut self.records[&id];
                if mem::replace(&mut record.heir, Heir::Known) == Heir::Known && record.is_pending() {
                    self.lookups.remember(self.now, id, outcome.clone());
                } else {
                    self.recovery.sweep_soon();
                }
                self.on_located(id, outcome);
            }
        }
    }

    pub(super) fn on_not_found(&mut self, creator_died: bool, records: &[RecordId]) {
        for &id in records {
            let Some(record) = self.records.get_mut(&id) else { continue };
            if record.heir == Heir::Known {
                // The driver stood in for the record when the ref was passed on, so it must have been freed since.
                if record.is_pending() {
                    self.on_located(id, Outcome::Failed(lost(id.object(0), Loss::Freed)));
                }
                continue;
            }
            record.heir = if creator_died { Heir::NoneAfterDeath } else { Heir::NoneDuringSilence };
            if self.required_owner(id).is_some_and(|owner| self.health(owner) >= Health::GivenUp) {
                self.fire_watchers(id);
                self.recovery.sweep_soon();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::Status;
    use crate::protocol::frame::PeerHealth;
    use crate::protocol::ids::{Attempt, NodeId};
    use crate::protocol::replica_locations::ReplicaLocations;
    use crate::protocol::timing::GIVE_UP_AFTER;

    #[test]
    fn an_answer_from_before_the_death_does_not_fail_waiters_since_heirs_report_after_it() {
        assert!(Heir::Unknown.is_awaited(Health::GivenUp) && Heir::Unknown.is_awaited(Health::Dead));
        assert!(!Heir::NoneDuringSilence.is_awaited(Health::GivenUp));
        assert!(Heir::NoneDuringSilence.is_awaited(Health::Dead));
        assert!(!Heir::NoneAfterDeath.is_awaited(Health::Dead));
    }

    #[test]
    fn a_loss_that_the_driver_declared_in_a_silent_creators_place_ends_when_the_creator_is_back() {
        let (mut reader, home) = (Owner::sample_worker(), NodeId::from_bits(2));
        let id = RecordId { owner: OwnerId::worker(home, 1), serial: 1, item: 0 };
        let locations = ReplicaLocations {
            attempt: Attempt(0),
            pieces: 1,
            bytes: 1,
            home,
            row: Default::default(),
            moved: Vec::new(),
        };
        reader.hold(&[id.span(0..1)]);
        reader.learn_from_heir(id, Outcome::Stored(locations.into()));
        reader.on_health_report(vec![PeerHealth {
            endpoint: id.owner.into(),
            health: Health::GivenUp,
            silent_for: GIVE_UP_AFTER,
        }]);
        reader.on_lost(id, Loss::OwnerSilent);
        reader.poll(Time(0), &mut Vec::new());
        assert!(matches!(reader.status(id), Status::Failed(_)));
        reader.on_health_report(Vec::new());
        reader.poll(Time(0), &mut Vec::new());
        assert_eq!(reader.status(id), Status::Saved);
    }
}
