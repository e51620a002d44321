//! Decides when an hour of silence has passed. After an hour, a silent driver's job may be ended, and the objects that
//! a silent borrower holds may be freed.

use std::collections::BTreeSet;
use std::time::Duration;

use treadle_core::Set;
use treadle_core::protocol::ids::{Endpoint, NodeId, ObjectId, OwnerId};
use treadle_core::protocol::timing::PROMISED_LIMIT;

use super::reachability::{HEALING_TIME, Period};
use super::{End, Lifespan, Oracle};

/// The promises allow a job or a borrow to be ended after an hour of silence. No node can tell exactly when a silence
/// began, so this is a little less.
const AN_HOUR: Duration = Duration::from_secs(3570);

impl Oracle {
    /// Notes the drivers that a new outage will keep silent to every node for an hour.
    pub(super) fn note_long_silences(&mut self, outage: Period) {
        if outage.until - outage.from < AN_HOUR {
            return;
        }
        for (endpoint, _) in self.lives.iter().filter(|(_, life)| life.ended.is_none()) {
            if let Endpoint::Owner(driver) = *endpoint
                && driver.is_driver()
                && self.first_hops(*endpoint, self.now).is_empty()
            {
                self.jobs_end_at.entry(driver).or_insert(outage.from + AN_HOUR);
            }
        }
    }

    /// Whether the driver of this process's job has exited or been silent for an hour. Nothing is promised to the job
    /// then.
    pub(super) fn job_has_ended(&self, owner: OwnerId) -> bool {
        let Some(driver) = self.lives[&owner.into()].driver else { return false };
        let was_silent = self.jobs_end_at.get(&driver).is_some_and(|&end| end <= self.now);
        !self.is_alive(driver.into()) || was_silent
    }

    /// Checks that the job of a living driver, which has just been told that its job was ended, was allowed to end.
    pub fn driver_told_job_ended(&mut self, driver: OwnerId) {
        assert!(
            self.job_has_ended(driver),
            "a job was ended though a node heard its driver within the hour: {driver:?}"
        );
        self.ended(driver.into(), End::Fault);
    }

    pub(super) fn has_had_an_hour_of_silence(&self) -> bool {
        self.outages.iter().any(|(period, _)| period.until.min(self.now) - period.from >= AN_HOUR)
    }

    /// Whether no fault has killed or silenced anything, so that no node had a reason to give up on a peer.
    pub fn all_have_been_in_touch(&self) -> bool {
        let was_hit =
            |life: &Lifespan| life.draining_since.is_some() || life.ended.is_some_and(|(_, end)| end == End::Fault);
        self.outages.iter().all(|(_, outage)| outage.is_disk_fault()) && !self.lives.values().any(was_hit)
    }

    /// Returns the drivers that ended with no node there to see it, or whose node may have died before telling the
    /// others.
    pub fn drivers_that_ended_unseen(&self) -> impl Iterator<Item = OwnerId> {
        let is_unseen = |&driver: &OwnerId| {
            let Some((at, end)) = self.lives[&driver.into()].ended else { return false };
            let node = Endpoint::from(self.node_of(driver, at));
            let is_remote = self.site_of(node) != self.site_of(driver.into());
            let soon_after = Period { from: at.earlier_by(HEALING_TIME), until: at + PROMISED_LIMIT };
            let is_in_trouble = |time| !self.was_alive(node, time) || self.outages_at(time).next().is_some();
            end == End::Fault && is_remote || !self.is_alive(node) || self.moments(soon_after).any(is_in_trouble)
        };
        let drivers = self.lives.values().filter_map(|life| life.driver).collect::<BTreeSet<_>>();
        drivers.into_iter().filter(is_unseen)
    }

    /// Returns the drivers of the jobs in which a worker of one of these nodes had created an actor or passed on a ref.
    pub fn jobs_that_depend_on(&self, nodes: &[NodeId]) -> Set<OwnerId> {
        let shared = self.borrowers.keys().chain(self.returned.keys().map(|object| &object.record));
        let owners = shared.chain(self.actors.keys()).map(|record| record.owner);
        owners.filter(|it| !it.is_driver() && nodes.contains(&it.home)).filter_map(|it| self.driver_of(it)).collect()
    }

    pub fn borrowed(&mut self, borrower: OwnerId, object: ObjectId) {
        self.borrowers.entry(object.record).or_default().insert(borrower);
    }

    /// Whether this borrower, or a process from which it may have got the ref, could not reach the owner for an hour.
    pub(super) fn borrower_was_silent_for_an_hour(&self, borrower: OwnerId, object: ObjectId) -> bool {
        let long = self.outages.iter().map(|(period, _)| *period).filter(|it| it.until - it.from >= AN_HOUR);
        let record_owners = || self.callers_given(object).chain([object.record.owner]);
        let borrowers = || self.borrowers.get(&object.record).into_iter().flatten().copied().chain([borrower]);
        long.filter(|period| period.from + AN_HOUR <= self.now).any(|Period { from, .. }| {
            let alive =
                |process: &OwnerId| self.was_alive((*process).into(), from + AN_HOUR / 60) || *process == borrower;
            let is_partitioned_from =
                |one: OwnerId| record_owners().filter(alive).any(|it| self.obstructed(one.into(), it.into(), from));
            borrowers().filter(alive).any(is_partitioned_from)
        })
    }
}
