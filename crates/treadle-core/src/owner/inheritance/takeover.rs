//! The driver's side of inheritance: taking over the records of a worker that has died, and answering those who ask.
//!
//! The driver does not know who borrowed from the dead worker. So while that worker's takeover is open, the driver frees
//! nothing that it has inherited, and lets no node delete the worker's replicas. The takeover is completed when the borrow
//! barrier has shown that every borrower has registered with the driver, and every heir has sent its standby records.

use std::mem;

use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::failure::Loss;
use crate::protocol::ids::{AttemptId, NodeId, OwnerId, RecordId};
use crate::protocol::message::{IdRuns, Inheritance, LIST_LIMIT, OwnerToNode, OwnerToOwner, Sources};
use crate::protocol::time::Time;
use crate::protocol::timing::{HEIRS_REPORT_WITHIN, SILENT_HEIR_LIMIT};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Takeovers {
    open: Map<OwnerId, Takeover>,
    completed: Set<OwnerId>,
    /// The workers that said, as they exited, that only the driver borrowed from them. They need no grace period.
    without_other_borrowers: Set<OwnerId>,
    /// For each creator, the processes that asked for one of its records that the driver did not have.
    askers: Map<OwnerId, Set<OwnerId>>,
    /// For each creator, the workers that have standby records which the driver may lack.
    heirs: Map<OwnerId, Set<OwnerId>>,
    /// For each worker that has left tasks to the driver, the number of the last part of its lineage.
    lineage_numbers: Map<OwnerId, u64>,
    /// Those of them whose deaths have yet to be acted on.
    with_lineage: Set<OwnerId>,
    to_inherit: Vec<RecordId>,
    /// When some node was last out of touch while a takeover was open. Its workers may be heirs that have not said so.
    missed_a_node_at: Option<Time>,
}

/// What the driver keeps about a worker that is said to have died.
#[derive(Debug)]
struct Takeover {
    /// When the driver was first told of the death.
    opened_at: Time,
    /// When the driver's own node confirmed the death.
    died_at: Option<Time>,
    heir_reports: HeirReports,
    /// The inherited records, each of which has one pin until the takeover is completed.
    inherited: Vec<RecordId>,
    /// The replicas that nodes have reported and that no heir has claimed so far, each with the `reported_up_to` of its
    /// report.
    unclaimed: Map<(NodeId, AttemptId), u64>,
}

/// Whether heirs may still send standby records. That decides the answer to a question about a record that is not here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HeirReports {
    /// The asker waits.
    Expected,
    /// An heir is silent, or a node that may have an heir is silent. The asker is given a transient loss.
    Overdue,
    /// The record is lost.
    Complete,
}

impl Takeovers {
    pub fn note_heir(&mut self, creator: OwnerId, heir: OwnerId, is_heir: bool) {
        let heirs = self.heirs.entry(creator).or_default();
        _ = if is_heir { heirs.insert(heir) } else { heirs.remove(&heir) };
        if heirs.is_empty() {
            self.heirs.remove(&creator);
        }
    }

    /// Returns whether this part of a worker's lineage is new.
    pub fn note_lineage(&mut self, creator: OwnerId, number: u64) -> bool {
        let last = self.lineage_numbers.entry(creator).or_default();
        self.with_lineage.extend((number > *last).then_some(creator));
        mem::replace(last, number.max(*last)) < number
    }

    pub fn has_heirs_of(&self, creator: OwnerId) -> bool {
        self.heirs.contains_key(&creator)
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty() && self.with_lineage.is_empty()
    }

    /// Notes that a worker is said to have died. Returns its takeover, unless that has been completed.
    fn open(&mut self, now: Time, creator: OwnerId) -> Option<&mut Takeover> {
        let new = || Takeover {
            opened_at: now,
            died_at: None,
            heir_reports: HeirReports::Expected,
            inherited: Vec::new(),
            unclaimed: Map::default(),
        };
        (!self.completed.contains(&creator)).then(|| self.open.entry(creator).or_insert_with(new))
    }

    pub fn waive_grace_period(&mut self, now: Time, creator: OwnerId) {
        self.without_other_borrowers.insert(creator);
        self.open(now, creator);
    }

    /// Begins to inherit the records of a worker whose death has been proved.
    pub fn start(&mut self, now: Time, objects: &Objects, creator: OwnerId) {
        let is_new = self.open.get(&creator).is_none_or(|takeover| takeover.died_at.is_none());
        if is_new || !self.has_records_to_inherit() {
            self.to_inherit.extend(objects.standby().ids_of(creator));
        }
        self.confirm_death(now, creator);
    }

    fn confirm_death(&mut self, now: Time, creator: OwnerId) {
        if let Some(takeover) = self.open(now, creator) {
            takeover.died_at.get_or_insert(now);
        }
    }

    pub fn on_standby_record_added(&mut self, ctx: &mut Context, id: RecordId) {
        if ctx.is_driver() && ctx.is_dead(id.owner) {
            // A late standby record reopens the takeover, so that its refs get the same grace period as any others.
            self.completed.remove(&id.owner);
            self.to_inherit.push(id);
            self.confirm_death(ctx.now(), id.owner);
        }
        for asker in self.askers.remove(&id.owner).unwrap_or_default() {
            ctx.send_inheritance(asker, Inheritance::LookAgain);
        }
    }

    pub fn has_records_to_inherit(&self) -> bool {
        !self.to_inherit.is_empty()
    }

    pub fn inherit_one(&mut self, ctx: &mut Context, objects: &mut Objects) -> Option<RecordId> {
        let id = self.to_inherit.pop().filter(|&id| objects.inherit(ctx, id))?;
        match self.open(ctx.now(), id.owner) {
            Some(takeover) => takeover.inherited.push(id),
            None => objects.unpin_later([id]),
        }
        Some(id)
    }

    pub fn defer_unclaimed_replica(
        &mut self,
        now: Time,
        node: NodeId,
        reported_up_to: u64,
        attempt_id: AttemptId,
    ) -> bool {
        self.open(now, attempt_id.record.owner)
            .map(|it| it.unclaimed.insert((node, attempt_id), reported_up_to))
            .is_some()
    }

    /// A borrower asks where these records are, because their creator does not answer.
    pub fn on_lookup(
        &mut self,
        ctx: &mut Context,
        objects: &Objects,
        from: OwnerId,
        creator_died: bool,
        records: Vec<RecordId>,
    ) {
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for id in records {
            if let Some(outcome) = objects.outcome_as_heir(id) {
                found.push((id, outcome));
                continue;
            }
            let takeover = if creator_died { self.open(ctx.now(), id.owner) } else { None };
            match takeover.map_or(HeirReports::Complete, |takeover| takeover.heir_reports) {
                HeirReports::Expected => {}
                HeirReports::Overdue => {
                    ctx.send_to_owner(from, OwnerToOwner::Lost { record: id, cause: Loss::OwnerSilent })
                }
                HeirReports::Complete => missing.push(id),
            }
            if !self.completed.contains(&id.owner) {
                self.askers.entry(id.owner).or_default().insert(from);
            }
        }
        if !found.is_empty() {
            ctx.send_inheritance(from, Inheritance::Found(Sources(found)));
        }
        for records in missing.chunks(LIST_LIMIT).map(IdRuns::of) {
            ctx.send_inheritance(from, Inheritance::NotFound { creator_died, records });
        }
    }

    pub fn grace_period_starts(&self) -> impl Iterator<Item = Time> {
        self.open.values().filter_map(|takeover| takeover.died_at)
    }

    /// The workers whose death would let a takeover go on: the creators that are only said to be dead, their heirs,
    /// and the workers that have left tasks to the driver.
    pub fn awaited_workers(&self) -> impl Iterator<Item = OwnerId> {
        let heirs = self.open.keys().filter_map(|creator| self.heirs.get(creator)).flatten();
        self.unconfirmed_deaths().chain(heirs.chain(&self.with_lineage).copied())
    }

    fn unconfirmed_deaths(&self) -> impl Iterator<Item = OwnerId> {
        self.open.iter().filter(|(_, takeover)| takeover.died_at.is_none()).map(|(creator, _)| *creator)
    }

    /// Returns the workers whose takeovers have been completed.
    pub fn tick(&mut self, ctx: &mut Context, objects: &mut Objects) -> Vec<OwnerId> {
        let now = ctx.now();
        for creator in self.with_lineage.extract_if(|&creator| ctx.is_dead(creator)).collect::<Vec<_>>() {
            self.completed.remove(&creator);
            self.start(now, objects, creator);
        }
        if self.open.is_empty() {
            return Vec::new();
        }
        for creator in self.unconfirmed_deaths().filter(|&creator| ctx.is_dead(creator)).collect::<Vec<_>>() {
            self.start(now, objects, creator);
        }
        let mut askers = self.update_heir_reports(now, ctx.every_node_may_answer(), |heir| ctx.is_dead(heir));
        let mut creators = Vec::from_iter(self.open.keys().copied());
        for (takeover, its_askers) in self.take_completed(|since| objects.is_grace_over(now, since)) {
            askers.extend(its_askers);
            takeover.complete(ctx, objects);
        }
        askers.into_iter().for_each(|asker| ctx.send_inheritance(asker, Inheritance::LookAgain));
        creators.retain(|creator| !self.open.contains_key(creator));
        creators
    }

    /// Works out which takeovers may still get standby records. Returns the askers whose answer has changed.
    fn update_heir_reports(
        &mut self,
        now: Time,
        hears_all_nodes: bool,
        is_dead: impl Fn(OwnerId) -> bool,
    ) -> Set<OwnerId> {
        self.missed_a_node_at = if hears_all_nodes { self.missed_a_node_at } else { Some(now) };
        let knows_all_heirs = self.missed_a_node_at.is_none_or(|at| now - at >= HEIRS_REPORT_WITHIN);
        let mut askers = Set::default();
        for (creator, takeover) in &mut self.open {
            let has_heirs = !knows_all_heirs || self.heirs.get(creator).into_iter().flatten().any(|&it| !is_dead(it));
            let reports = match now - takeover.opened_at {
                waited if has_heirs && waited >= SILENT_HEIR_LIMIT => HeirReports::Overdue,
                waited if has_heirs || waited < HEIRS_REPORT_WITHIN => HeirReports::Expected,
                _ => HeirReports::Complete,
            };
            if mem::replace(&mut takeover.heir_reports, reports) != reports {
                askers.extend(self.askers.remove(creator).unwrap_or_default());
            }
        }
        askers
    }

    /// Removes the takeovers that need no more grace. Returns each, with the processes that have asked about it.
    fn take_completed(&mut self, is_grace_over: impl Fn(Time) -> bool) -> Vec<(Takeover, Set<OwnerId>)> {
        // The only ref to an inherited record may be inside another record that has yet to be inherited.
        if self.has_records_to_inherit() {
            return Vec::new();
        }
        let is_due = |creator: &OwnerId, takeover: &mut Takeover| {
            takeover.died_at.is_some_and(|at| self.without_other_borrowers.remove(creator) || is_grace_over(at))
        };
        let mut completed = Vec::new();
        for (creator, takeover) in self.open.extract_if(is_due) {
            self.completed.insert(creator);
            self.heirs.remove(&creator);
            completed.push((takeover, self.askers.remove(&creator).unwrap_or_default()));
        }
        completed
    }

    pub fn check_invariants(&self, objects: &Objects) {
        for (creator, takeover) in &self.open {
            assert!(!self.completed.contains(creator), "a takeover is both open and completed");
            let is_kept = |&id: &RecordId| objects.owns(id) && objects[id].is_pinned();
            assert!(takeover.inherited.iter().all(is_kept), "an inherited record could be freed during its takeover");
        }
    }
}

impl Takeover {
    /// Lets the inherited records be freed like any others, and has the replicas that nobody claimed deleted.
    fn complete(self, ctx: &mut Context, objects: &mut Objects) {
        self.inherited.iter().for_each(|&id| objects.mark_for_gc(id));
        objects.unpin_later(self.inherited);
        let mut orphans = Map::<(NodeId, u64), Vec<AttemptId>>::default();
        for ((node, attempt_id), reported_up_to) in self.unclaimed {
            if objects.attempt_as_heir(ctx, attempt_id.record) != Some(attempt_id) {
                orphans.entry((node, reported_up_to)).or_default().push(attempt_id);
            }
        }
        for ((node, reported_up_to), attempt_ids) in orphans {
            for attempt_ids in attempt_ids.chunks(LIST_LIMIT) {
                ctx.send_to_node(
                    node,
                    OwnerToNode::DeleteOrphans { reported_up_to, attempt_ids: attempt_ids.to_vec() },
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    use crate::owner::samples::{other_worker, sample_record};

    fn with_one_takeover(died_at: Option<Time>) -> (Takeovers, RecordId) {
        let (mut takeovers, id) = (Takeovers::default(), sample_record(1));
        let takeover = takeovers.open(Time(0), id.owner).expect("it is new");
        (takeover.died_at, takeover.inherited) = (died_at, vec![id]);
        takeovers.askers.entry(id.owner).or_default().insert(other_worker(2));
        (takeovers, id)
    }

    #[test]
    fn a_takeover_is_completed_only_after_a_confirmed_death_and_the_grace_period() {
        assert_eq!(with_one_takeover(None).0.take_completed(|_| true).len(), 0);
        let (mut takeovers, id) = with_one_takeover(Some(Time(0)));
        assert_eq!(takeovers.take_completed(|_| false).len(), 0);
        takeovers.to_inherit.push(id);
        assert_eq!(takeovers.take_completed(|_| true).len(), 0);
        takeovers.to_inherit.clear();
        let (takeover, askers) = takeovers.take_completed(|_| true).remove(0);
        assert_eq!((takeover.inherited, askers), (vec![id], Set::from_iter([other_worker(2)])));
        assert!(takeovers.open(Time(0), id.owner).is_none());
    }

    #[test]
    fn a_worker_that_lent_only_to_the_driver_needs_no_grace_but_must_have_died() {
        for (died_at, completed) in [(None, 0), (Some(Time(0)), 1)] {
            let (mut takeovers, id) = with_one_takeover(died_at);
            takeovers.waive_grace_period(Time(0), id.owner);
            assert_eq!(takeovers.take_completed(|_| false).len(), completed);
        }
    }

    #[test]
    fn a_missing_record_is_called_lost_only_when_no_living_heir_has_yet_to_report() {
        let (mut takeovers, id) = with_one_takeover(None);
        let reports_after = |takeovers: &mut Takeovers, waited: Duration, heir_is_dead: bool| {
            takeovers.askers.entry(id.owner).or_default().insert(other_worker(2));
            let askers = takeovers.update_heir_reports(Time(0) + waited, true, |_| heir_is_dead);
            (takeovers.open[&id.owner].heir_reports, askers.len())
        };
        assert_eq!(reports_after(&mut takeovers, HEIRS_REPORT_WITHIN / 2, false), (HeirReports::Expected, 0));
        takeovers.note_heir(id.owner, other_worker(3), true);
        assert_eq!(reports_after(&mut takeovers, HEIRS_REPORT_WITHIN, false), (HeirReports::Expected, 0));
        assert_eq!(reports_after(&mut takeovers, SILENT_HEIR_LIMIT, false), (HeirReports::Overdue, 1));
        assert_eq!(reports_after(&mut takeovers, SILENT_HEIR_LIMIT, true), (HeirReports::Complete, 1));
        takeovers.note_heir(id.owner, other_worker(3), false);
        assert_eq!(reports_after(&mut takeovers, SILENT_HEIR_LIMIT, false), (HeirReports::Complete, 0));
    }

    #[test]
    fn a_missing_record_is_not_called_lost_while_a_node_that_may_have_an_heir_is_silent() {
        let (mut takeovers, id) = with_one_takeover(None);
        let healed_at = Time(0) + SILENT_HEIR_LIMIT;
        for (now, hears_all_nodes, expected) in [
            (healed_at, false, HeirReports::Overdue),
            (healed_at + HEIRS_REPORT_WITHIN / 2, true, HeirReports::Overdue),
            (healed_at + HEIRS_REPORT_WITHIN, true, HeirReports::Complete),
        ] {
            takeovers.update_heir_reports(now, hears_all_nodes, |_| false);
            assert_eq!(takeovers.open[&id.owner].heir_reports, expected);
        }
    }
}
