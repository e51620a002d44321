//! The driver's side of inheritance: taking over the records of a worker that has died, and answering those who ask.
//!
//! The driver does not know who borrowed from the dead worker. So it frees nothing that it has inherited, and lets no
//! node delete that worker's copies, until the grace period (`borrowing/grace`) has shown that every borrower has had
//! its hold confirmed here and every heir has sent its standby copies. The worker's estate is then *settled*.

use std::mem;

use super::lookup::Lender;
use crate::owner::Owner;
use crate::owner::objects::record::{Record, State};
use crate::protocol::failure::Loss;
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{
    IdRuns, Inheritance, LIST_LIMIT, OwnerToNode, OwnerToOwner, RequestId, SavedRecord, Sources,
};
use crate::protocol::outcome::Outcome;
use crate::protocol::time::Time;
use crate::protocol::timing::{HEIRS_REPORT_WITHIN, SILENT_HEIR_LIMIT};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Succession {
    estates: Map<OwnerId, Estate>,
    settled: Set<OwnerId>,
    /// The workers that said, as they exited, that nobody but the driver borrowed from them. They need no grace period.
    without_other_borrowers: Set<OwnerId>,
    /// For each creator, the processes that asked for a record of its that we did not have.
    askers: Map<OwnerId, Set<OwnerId>>,
    /// For each creator, the workers that have standby copies which the driver may not have.
    heirs: Map<OwnerId, Set<OwnerId>>,
    to_inherit: Vec<RecordId>,
    /// When some node was last out of touch while an estate was open. Its workers may be heirs that we do not know of.
    missed_a_node_at: Option<Time>,
}

/// What a worker that is said to have died has left.
#[derive(Debug)]
struct Estate {
    /// When we were first told of the death.
    opened_at: Time,
    /// When our own node confirmed it.
    died_at: Option<Time>,
    reports: Reports,
    inherited: Vec<RecordId>,
    /// The copies that nodes have reported and that no heir has claimed so far, each with its report's stamp.
    unclaimed: Map<(NodeId, AttemptId), u64>,
}

/// Whether heirs may still send standby copies, which decides the answer for a record that is not here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reports {
    /// The asker waits.
    Expected,
    /// An heir is silent, or a node that may have one is. The asker is given an error that is not final.
    Overdue,
    /// The record is lost.
    Complete,
}

impl Succession {
    pub(super) fn has_work(&self) -> bool {
        !self.to_inherit.is_empty()
    }

    pub fn in_grace_since(&self) -> impl Iterator<Item = Time> {
        self.estates.values().filter_map(|estate| estate.died_at)
    }

    pub(super) fn note_heir(&mut self, creator: OwnerId, heir: OwnerId, is_heir: bool) {
        let heirs = self.heirs.entry(creator).or_default();
        _ = if is_heir { heirs.insert(heir) } else { heirs.remove(&heir) };
        if heirs.is_empty() {
            self.heirs.remove(&creator);
        }
    }

    /// The workers whose death would let an estate go on: creators that are only said to be dead, and their heirs.
    pub(super) fn awaited(&self) -> impl Iterator<Item = OwnerId> {
        let heirs = self.estates.keys().filter_map(|creator| self.heirs.get(creator)).flatten();
        self.unconfirmed_deaths().chain(heirs.copied())
    }

    fn unconfirmed_deaths(&self) -> impl Iterator<Item = OwnerId> {
        self.estates.iter().filter(|(_, estate)| estate.died_at.is_none()).map(|(creator, _)| *creator)
    }

    /// Notes that a worker is said to have died. Returns its estate, unless that has been settled.
    fn open(&mut self, now: Time, creator: OwnerId) -> Option<&mut Estate> {
        let new = || Estate {
            opened_at: now,
            died_at: None,
            reports: Reports::Expected,
            inherited: Vec::new(),
            unclaimed: Map::default(),
        };
        (!self.settled.contains(&creator)).then(|| self.estates.entry(creator).or_insert_with(new))
    }

    /// Works out which estates may still get reports, and returns the processes whose answer has changed.
    fn review_reports(&mut self, now: Time, hears_all_nodes: bool, is_dead: impl Fn(OwnerId) -> bool) -> Set<OwnerId> {
        self.missed_a_node_at = if hears_all_nodes { self.missed_a_node_at } else { Some(now) };
        let knows_all_heirs = self.missed_a_node_at.is_none_or(|at| now - at >= HEIRS_REPORT_WITHIN);
        let mut askers = Set::default();
        for (creator, estate) in &mut self.estates {
            let has_heirs = !knows_all_heirs || self.heirs.get(creator).into_iter().flatten().any(|&it| !is_dead(it));
            let reports = match now - estate.opened_at {
                waited if has_heirs && waited >= SILENT_HEIR_LIMIT => Reports::Overdue,
                waited if has_heirs || waited < HEIRS_REPORT_WITHIN => Reports::Expected,
                _ => Reports::Complete,
            };
            if mem::replace(&mut estate.reports, reports) != reports {
                askers.extend(self.askers.remove(creator).unwrap_or_default());
            }
        }
        askers
    }

    /// Settles the estates that need no more grace. Returns each, with the processes that have asked about it.
    fn settle(&mut self, grace_is_over: impl Fn(Time) -> bool) -> Vec<(Estate, Set<OwnerId>)> {
        // An inherited record may be held only by another that is still to be inherited.
        if self.has_work() {
            return Vec::new();
        }
        let is_due = |creator: &OwnerId, estate: &mut Estate| {
            estate.died_at.is_some_and(|at| self.without_other_borrowers.remove(creator) || grace_is_over(at))
        };
        let mut settled = Vec::new();
        for (creator, estate) in self.estates.extract_if(is_due) {
            self.settled.insert(creator);
            self.heirs.remove(&creator);
            settled.push((estate, self.askers.remove(&creator).unwrap_or_default()));
        }
        settled
    }
}

impl Owner {
    /// A worker of our job has died, and we have standby copies of some of its records.
    pub(super) fn start_succession(&mut self, creator: OwnerId) {
        if !self.succession.has_work() {
            self.succession.to_inherit = self.standby.ids_of(creator);
        } else if self.succession.estates.get(&creator).is_none_or(|estate| estate.died_at.is_none()) {
            self.succession.to_inherit.extend(self.standby.ids_of(creator));
        }
        self.confirm_death(creator);
    }

    fn confirm_death(&mut self, creator: OwnerId) {
        if let Some(estate) = self.succession.open(self.now, creator) {
            estate.died_at.get_or_insert(self.now);
        }
    }

    pub(super) fn on_standby_copy_added(&mut self, id: RecordId) {
        if self.id.is_driver() && self.transport.is_dead(id.owner.into()) {
            // Late copies reopen an estate, so that their refs have the same grace as any others.
            self.succession.settled.remove(&id.owner);
            self.succession.to_inherit.push(id);
            self.confirm_death(id.owner);
        }
        for asker in self.succession.askers.remove(&id.owner).unwrap_or_default() {
            self.tell_about_inheritance(asker, Inheritance::LookAgain);
        }
    }

    pub(super) fn inherit_one(&mut self) -> bool {
        let Some(id) = self.succession.to_inherit.pop() else { return false };
        if let Some(saved) = self.standby.remove(id) {
            self.lifetimes.to_release.extend(self.refs_kept_for(&saved));
            self.inherit(saved);
        }
        true
    }

    fn inherit(&mut self, saved: SavedRecord) {
        let (id, attempt) = (saved.id, saved.attempt());
        let record = match self.records.get_mut(&id) {
            Some(record) => {
                self.holds.remove_borrowed(id, id.owner);
                record.rare.iter_mut().for_each(|rare| rare.registered = Default::default());
                record
            }
            None => self.records.insert(id, Record::default()),
        };
        // As a borrower we may have been told of holders that are missing from the standby copy.
        let state = match mem::take(&mut record.state) {
            State::Stored(locations) if attempt == Some(locations.attempt) => State::Stored(locations),
            _ => saved.outcome.into(),
        };
        record.lender = Lender::Nobody;
        record.pins += 1;
        if saved.one_copy {
            record.rare().one_copy = true;
        }
        self.set_state(id, state);
        self.repairs.forget_flush_of(id);
        for (index, spans) in saved.nested {
            self.hold(&spans);
            self.records[&id].rare().nested.push((index, spans));
        }
        match self.succession.open(self.now, id.owner) {
            Some(estate) => estate.inherited.push(id),
            None => self.pins.unpin_later([id]),
        }
        self.end_trouble(id);
        self.recovery.examine_soon(id);
        self.fire_watchers(id);
    }

    pub(super) fn tend_succession(&mut self) {
        if self.succession.estates.is_empty() {
            return;
        }
        let is_dead = |&creator: &OwnerId| self.transport.is_dead(creator.into());
        for creator in self.succession.unconfirmed_deaths().filter(is_dead).collect::<Vec<_>>() {
            self.start_succession(creator);
        }
        let (hears_all_nodes, is_dead) =
            (self.every_node_may_answer(), |heir: OwnerId| self.transport.is_dead(heir.into()));
        let mut askers = self.succession.review_reports(self.now, hears_all_nodes, is_dead);
        for (estate, its_askers) in self.succession.settle(|since| self.grace.is_over(self.now, since)) {
            askers.extend(its_askers);
            self.close(estate);
        }
        for asker in askers {
            self.tell_about_inheritance(asker, Inheritance::LookAgain);
        }
    }

    /// Lets a settled estate's records be freed like any others, and has the copies that nobody claimed deleted.
    fn close(&mut self, Estate { inherited, unclaimed, .. }: Estate) {
        inherited.iter().for_each(|&id| self.lifetimes.unsettle(id));
        self.pins.unpin_later(inherited);
        let mut unwanted = Map::<(NodeId, u64), Vec<AttemptId>>::default();
        for ((node, attempt_id), stamp) in unclaimed {
            if self.attempt_id_as_heir(attempt_id.record) != Some(attempt_id) {
                unwanted.entry((node, stamp)).or_default().push(attempt_id);
            }
        }
        for ((node, stamp), attempt_ids) in unwanted {
            for attempt_ids in attempt_ids.chunks(LIST_LIMIT) {
                self.tell_node(node, OwnerToNode::DeleteOrphans { stamp, attempt_ids: attempt_ids.to_vec() });
            }
        }
    }

    /// A node has reported a copy that we know nothing of. If its creator is a dead worker whose estate is not settled,
    /// an heir may yet claim it. The answer is then put off until the estate is settled, and this returns true.
    pub(crate) fn defer_unclaimed_copy(&mut self, node: NodeId, stamp: u64, attempt_id: AttemptId) -> bool {
        let creator = attempt_id.record.owner;
        let estate = if creator == self.id { None } else { self.succession.open(self.now, creator) };
        estate.map(|estate| estate.unclaimed.insert((node, attempt_id), stamp)).is_some()
    }

    pub(super) fn on_hand_over(&mut self, from: OwnerId, id: RequestId, saved: Vec<SavedRecord>, is_alone: bool) {
        self.accept_bequest(from, saved);
        if is_alone {
            self.succession.without_other_borrowers.insert(from);
            self.succession.open(self.now, from);
        }
        self.tell_about_inheritance(from, Inheritance::HandedOver(id));
    }

    /// Whether this process decides that a record's copies are out of reach, and tells its waiters. The owner does, and
    /// so does the driver while it stands in for a creator that has been given up on.
    pub(crate) fn judges_copies_of(&self, id: RecordId) -> bool {
        let is_heir =
            || self.records.get(&id).is_some_and(|it| it.locations().is_some() && self.driver_stands_in_for(it));
        self.owns(id) || (self.id.is_driver() && self.health(id.owner) == Health::GivenUp && is_heir())
    }

    /// Where the bytes of a record are, if we have inherited it or have a standby copy.
    fn outcome_as_heir(&self, id: RecordId) -> Option<Outcome> {
        match self.records.get(&id) {
            Some(record) if self.owns(id) || (self.standby.get(id).is_some() && record.locations().is_some()) => {
                record.outcome()
            }
            _ => self.standby.get(id).map(|saved| saved.outcome.clone()),
        }
    }

    /// The attempt that counts, if another process created the record and its bytes are on nodes.
    pub(crate) fn attempt_id_as_heir(&self, id: RecordId) -> Option<AttemptId> {
        match self.outcome_as_heir(id) {
            Some(Outcome::Stored(locations)) if id.owner != self.id => Some(locations.attempt_id(id)),
            _ => None,
        }
    }

    pub(super) fn on_lookup(&mut self, from: OwnerId, creator_died: bool, records: Vec<RecordId>) {
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for id in records {
            if let Some(outcome) = self.outcome_as_heir(id) {
                found.push((id, outcome));
                continue;
            }
            let estate = if creator_died { self.succession.open(self.now, id.owner) } else { None };
            match estate.map_or(Reports::Complete, |estate| estate.reports) {
                Reports::Expected => {}
                Reports::Overdue => self.tell_owner(from, OwnerToOwner::Lost { record: id, cause: Loss::OwnerSilent }),
                Reports::Complete => missing.push(id),
            }
            if !self.succession.settled.contains(&id.owner) {
                self.succession.askers.entry(id.owner).or_default().insert(from);
            }
        }
        if !found.is_empty() {
            self.tell_about_inheritance(from, Inheritance::Found(Sources(found)));
        }
        for records in missing.chunks(LIST_LIMIT).map(IdRuns::of) {
            self.tell_about_inheritance(from, Inheritance::NotFound { creator_died, records });
        }
    }

    /// A process could not read an object that we stand in for but do not own. Returns whether it has been answered.
    /// If not, the creator has been asked, and its answer is to be passed on.
    pub(crate) fn answer_locate_as_heir(&mut self, from: OwnerId, object: ObjectId) -> bool {
        let (record, health) = (object.record, self.health(object.record.owner));
        if health == Health::Healthy && self.borrowers.of(record).any(|borrower| borrower == from) {
            self.doubt(object);
            return false;
        }
        // The holders may have changed since we were told of them. The reader will ask again if it misses again.
        self.repairs.search_for_holders(record);
        let cause = if health == Health::Healthy { Loss::Freed } else { Loss::OwnerDied };
        let answer = match self.outcome_as_heir(record) {
            Some(outcome) => OwnerToOwner::Located { record, outcome },
            None => OwnerToOwner::Lost { record, cause },
        };
        self.tell_owner(from, answer);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::protocol::ids::NodeId;

    fn worker(nth: u32) -> OwnerId {
        OwnerId::worker(NodeId::from_bits(1), nth)
    }

    fn with_one_estate(died_at: Option<Time>) -> (Succession, RecordId) {
        let (mut succession, id) = (Succession::default(), RecordId { owner: worker(1), serial: 1, item: 0 });
        let estate = succession.open(Time(0), id.owner).expect("it is new");
        (estate.died_at, estate.inherited) = (died_at, vec![id]);
        succession.askers.entry(id.owner).or_default().insert(worker(2));
        (succession, id)
    }

    #[test]
    fn an_estate_is_settled_only_after_a_confirmed_death_and_the_grace_period() {
        assert_eq!(with_one_estate(None).0.settle(|_| true).len(), 0);
        let (mut succession, id) = with_one_estate(Some(Time(0)));
        assert_eq!(succession.settle(|_| false).len(), 0);
        succession.to_inherit.push(id);
        assert_eq!(succession.settle(|_| true).len(), 0);
        succession.to_inherit.clear();
        let (estate, askers) = succession.settle(|_| true).remove(0);
        assert_eq!((estate.inherited, askers), (vec![id], Set::from_iter([worker(2)])));
        assert!(succession.open(Time(0), id.owner).is_none());
    }

    #[test]
    fn a_worker_that_lent_only_to_the_driver_needs_no_grace_but_must_have_died() {
        for (died_at, settled) in [(None, 0), (Some(Time(0)), 1)] {
            let (mut succession, id) = with_one_estate(died_at);
            succession.without_other_borrowers.insert(id.owner);
            assert_eq!(succession.settle(|_| false).len(), settled);
        }
    }

    #[test]
    fn a_missing_record_is_called_lost_only_when_no_living_heir_has_yet_to_report() {
        let (mut succession, id) = with_one_estate(None);
        let reports_after = |succession: &mut Succession, waited: Duration, heir_is_dead: bool| {
            succession.askers.entry(id.owner).or_default().insert(worker(2));
            let askers = succession.review_reports(Time(0) + waited, true, |_| heir_is_dead);
            (succession.estates[&id.owner].reports, askers.len())
        };
        assert_eq!(reports_after(&mut succession, HEIRS_REPORT_WITHIN / 2, false), (Reports::Expected, 0));
        succession.note_heir(id.owner, worker(3), true);
        assert_eq!(reports_after(&mut succession, HEIRS_REPORT_WITHIN, false), (Reports::Expected, 0));
        assert_eq!(reports_after(&mut succession, SILENT_HEIR_LIMIT, false), (Reports::Overdue, 1));
        assert_eq!(reports_after(&mut succession, SILENT_HEIR_LIMIT, true), (Reports::Complete, 1));
        succession.note_heir(id.owner, worker(3), false);
        assert_eq!(reports_after(&mut succession, SILENT_HEIR_LIMIT, false), (Reports::Complete, 0));
    }

    #[test]
    fn a_missing_record_is_not_called_lost_while_a_node_that_may_have_an_heir_is_silent() {
        let (mut succession, id) = with_one_estate(None);
        let healed_at = Time(0) + SILENT_HEIR_LIMIT;
        for (now, hears_all_nodes, expected) in [
            (healed_at, false, Reports::Overdue),
            (healed_at + HEIRS_REPORT_WITHIN / 2, true, Reports::Overdue),
            (healed_at + HEIRS_REPORT_WITHIN, true, Reports::Complete),
        ] {
            succession.review_reports(now, hears_all_nodes, |_| false);
            assert_eq!(succession.estates[&id.owner].reports, expected);
        }
    }
}
