//! Judges waits for room. A job may wait, or be refused, only for room that other jobs really hold or that the cluster does
//! not have, and no standstill outlasts the longest patience. `lockstep/overfull.rs` checks that the stores do not overflow.

use std::time::Duration;

use treadle_core::Map;
use treadle_core::protocol::ids::{OwnerId, RecordId};
use treadle_core::protocol::room::{RoomVerdict, Ruling};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{PROMISED_LIMIT, WAIT_FOR_IDLE_JOBS};

use super::Oracle;
use super::reachability::Period;

/// A job that is stuck is refused within this time.
const LONGEST_STANDSTILL: Duration = WAIT_FOR_IDLE_JOBS.saturating_add(PROMISED_LIMIT);

#[derive(Debug, Default)]
pub(super) struct Room {
    /// Like `last_activity`, but an operator who finds no node to restart ends no standstill.
    pub last_work: Time,
    /// When a ruling last changed. Jobs are refused one after another, and no program need notice that.
    last_ruling: Time,
    verdicts: Map<OwnerId, Vec<(Time, RoomVerdict)>>,
    /// What each job really had in the stores and on the disks, by its driver, after each change.
    stored: Vec<(Time, Map<OwnerId, u64>)>,
}

impl Oracle {
    pub fn told_of_room(&mut self, owner: OwnerId, verdict: &RoomVerdict) {
        self.stats.runs_that_waited_for_room |= u64::from(verdict.ruling != Ruling::Go);
        // A verdict with no capacity only tells of a crowd.
        if verdict.capacity > 0 {
            let verdicts = self.room.verdicts.entry(owner).or_default();
            if verdicts.last().is_none_or(|(_, latest)| latest.ruling != verdict.ruling) {
                self.room.last_ruling = self.now;
            }
            verdicts.push((self.now, verdict.clone()));
        }
    }

    pub fn note_stored_bytes(&mut self, by_owner: Map<OwnerId, u64>) {
        let mut by_job = Map::default();
        for (owner, bytes) in by_owner {
            *by_job.entry(self.driver_of(owner).unwrap_or(owner)).or_default() += bytes;
        }
        if self.room.stored.last().is_none_or(|(_, latest)| *latest != by_job) {
            self.room.stored.push((self.now, by_job));
        }
    }

    /// Whether the task is rightly held, in a period in which no program has done anything.
    pub(super) fn waits_for_room(&self, id: RecordId, period: Period) -> bool {
        let is_held = |(_, verdict): &(_, &RoomVerdict)| verdict.ruling != Ruling::Go;
        let has_not_run = self.tasks[&id].runs.iter().all(|run| !run.has_returned || run.interruption.is_some());
        let standstill = self.now - self.room.last_work.max(self.room.last_ruling).max(self.faults_end_at);
        let mut verdicts = self.verdicts_since(id.owner, period.from).filter(is_held);
        let waits = has_not_run && verdicts.any(|(_, verdict)| self.is_short(id.owner, verdict, period.from));
        assert!(!waits || standstill < LONGEST_STANDSTILL, "deadlock over room: {id:?}");
        waits
    }

    /// Whether the task's owner was stuck for the stated time.
    pub(super) fn may_be_refused_room(&self, id: RecordId) -> bool {
        let mut stuck_since = None;
        self.verdicts_since(id.owner, Time(0)).any(|(period, verdict)| {
            let Ruling::Stuck(impasse) = verdict.ruling else {
                stuck_since = None;
                return false;
            };
            let since = *stuck_since.get_or_insert(period.from);
            period.until - since >= verdict.patience(impasse)
                && period.until >= self.tasks[&id].submitted_at
                && self.is_short(id.owner, verdict, since)
        })
    }

    /// Lists the verdicts that have stood since then, each with the period for which it did.
    fn verdicts_since(&self, owner: OwnerId, since: Time) -> impl Iterator<Item = (Period, &RoomVerdict)> {
        let all = self.room.verdicts.get(&owner).map_or(&[][..], Vec::as_slice);
        let ends = all.iter().skip(1).map(|(at, _)| *at).chain([self.now]);
        let periods = all.iter().zip(ends).map(|((from, verdict), until)| (Period { from: *from, until }, verdict));
        periods.filter(move |(period, _)| period.until >= since)
    }

    /// Whether the job's need and what other jobs have really stored since then come to over half of the room.
    fn is_short(&self, owner: OwnerId, verdict: &RoomVerdict, since: Time) -> bool {
        let (driver, stored) = (self.driver_of(owner), &self.room.stored);
        let first = stored.partition_point(|(at, _)| *at <= since).saturating_sub(1);
        stored[first..].iter().any(|(_, by_job)| {
            let of_others: u64 = by_job.iter().filter(|(job, _)| Some(**job) != driver).map(|(_, bytes)| bytes).sum();
            verdict.need + of_others > verdict.capacity / 2
        })
    }
}
