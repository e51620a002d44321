//! Works out the heirs of an object. An heir is a caller that has acknowledged the record of a ref that a task returned
//! to it. While an heir lives, the object must outlive the worker that created it.

use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::ids::{ObjectId, OwnerId};
use treadle_core::protocol::time::Time;

use super::Oracle;
use super::reachability::{HEALING_TIME, Period};

/// One ref inside one attempt's result.
#[derive(Debug)]
pub(super) struct ReturnedRef {
    result: ObjectId,
    stamp: u64,
    worker: OwnerId,
    /// Whether the ref's object was saved before the task returned, so that its record went with the result.
    was_saved: bool,
    /// When a reader first got this result with the ref inside, which shows that the caller had acknowledged the
    /// record.
    read_at: Option<Time>,
    /// Whether the result that was read is known to be this attempt's, and not another's with the same bytes.
    is_known_to_be_accepted: bool,
}

impl Oracle {
    pub fn returned(&mut self, worker: OwnerId, result: ObjectId, stamp: u64, object: ObjectId, was_saved: bool) {
        let returned = ReturnedRef { result, stamp, worker, was_saved, read_at: None, is_known_to_be_accepted: false };
        self.returned.entry(object).or_default().push(returned);
    }

    pub(super) fn read_returned_ref(&mut self, result: ObjectId, stamp: u64, object: ObjectId) {
        let accepted_worker = self.accepted_piece(result, self.now).and_then(|(attempt_id, _)| {
            let runs = &self.tasks.get(&result.record.task())?.runs;
            runs.iter().rfind(|run| run.attempt == attempt_id.attempt).map(|run| run.worker)
        });
        let all = self.returned.get_mut(&object).into_iter().flatten();
        let all = all.filter(|returned| accepted_worker.is_none_or(|worker| worker == returned.worker));
        let alike: Vec<_> = all.filter(|returned| returned.result == result && returned.stamp == stamp).collect();
        // Deterministic attempts put the same stamp on their values, so a small result does not show which worker's
        // attempt was accepted.
        let is_unambiguous = alike.iter().all(|returned| returned.worker == alike[0].worker);
        for returned in alike.into_iter().filter(|returned| returned.read_at.is_none()) {
            (returned.read_at, returned.is_known_to_be_accepted) = (Some(self.now), is_unambiguous);
        }
    }

    /// Notes that a process has told the record's creator that it has a standby record.
    pub fn acknowledged(&mut self, heir: OwnerId, record: RecordId) {
        self.acknowledgements.entry(record).or_default().insert(heir);
    }

    /// Returns the callers, living or dead, to which the object's creator returned a ref to the object.
    pub(super) fn callers_given(&self, object: ObjectId) -> impl Iterator<Item = OwnerId> {
        self.returned.get(&object).into_iter().flatten().map(|returned| returned.result.record.owner)
    }

    /// Returns the living callers that had acknowledged the object's record before its owner died, or that had had the
    /// time and a working path to do so.
    pub(super) fn heirs(&self, object: ObjectId) -> impl Iterator<Item = OwnerId> {
        let creator = object.record.owner;
        let died = self.lives[&creator.into()].ended.map_or(self.now, |(time, _)| time);
        let is_acknowledged = move |returned: &&ReturnedRef| {
            let caller = returned.result.record.owner;
            // A record that was saved after the task returned is sent in a message of its own. That needs a working
            // path to the caller.
            let last = Period { from: died.earlier_by(HEALING_TIME * 2), until: died.earlier_by(HEALING_TIME / 1000) };

            let is_clear = |period: Period| {
                let is_held_up = |time| self.obstructed(creator.into(), caller.into(), time);
                !self.moments(period).any(is_held_up)
            };
            let followed = |read_at: Time| {
                let saved_at = self.records.get(&object.record).and_then(|history| history.saved_at);
                saved_at.map(|at| at.max(read_at)).filter(|&from| from <= last.from).is_some_and(|from| {
                    is_clear(last) || is_clear(Period { from, until: last.until.min(from + HEALING_TIME * 2) })
                })
            };
            let came_with_result = returned.was_saved && returned.worker == creator && returned.is_known_to_be_accepted;
            returned.read_at.is_some_and(|at| came_with_result || followed(at))
        };
        let acknowledged = self.returned.get(&object).into_iter().flatten().filter(is_acknowledged);
        let said_so = self.acknowledgements.get(&object.record).into_iter().flatten().copied();
        let said_so = said_so.filter(move |&heir| self.callers_given(object).any(|caller| caller == heir));
        acknowledged
            .map(|returned| returned.result.record.owner)
            .chain(said_so)
            .filter(|&caller| self.is_alive(caller.into()))
    }
}
