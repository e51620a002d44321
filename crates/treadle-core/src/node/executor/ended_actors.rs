//! The actors that a job's end waits for, because it would kill them before they had finished their files and their calls.
//!
//! These are the actors that existed when the job's driver first asked, and that have ended in good order. Later actors do
//! not count, since the job may go on making them for ever. One that works for an ending actor keeps that actor's process.

use crate::protocol::ids::{JobId, OwnerId};
use crate::protocol::time::Time;
use crate::protocol::timing::{ENDED_ACTOR_AWAITED_FOR, LAST_TURN_LIMIT};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct EndedActors {
    /// When the actor of each of these workers ended. A worker is listed until it exits, is halted or freezes.
    ended_at: Map<OwnerId, Time>,
    /// For each job whose driver has asked, the workers that then had an actor, and that may yet have to be reported.
    awaited: Map<JobId, Set<OwnerId>>,
}

impl EndedActors {
    pub fn on_ended(&mut self, now: Time, worker: OwnerId) {
        self.ended_at.insert(worker, now);
    }

    pub fn stop_awaiting(&mut self, worker: OwnerId) {
        self.ended_at.remove(&worker);
    }

    pub fn end_job(&mut self, job: JobId) {
        self.awaited.remove(&job);
    }

    /// Whether the driver must ask again. `workers` are those of the job's workers that have, or have had, an actor.
    ///
    /// An exit may end actors on the nodes that were asked just before. So the answer is also yes if any of the awaited
    /// workers has exited since the last question, or if this is the first question.
    pub fn answer(&mut self, now: Time, job: JobId, workers: Set<OwnerId>, is_last_turn: bool) -> bool {
        let Some(awaited) = self.awaited.get_mut(&job) else {
            self.awaited.insert(job, workers);
            return true;
        };
        let have_any_exited = awaited.extract_if(|worker| !workers.contains(worker)).count() > 0;
        let mut ends = awaited.iter().filter_map(|worker| self.ended_at.get(worker));
        let limit = if is_last_turn { LAST_TURN_LIMIT } else { ENDED_ACTOR_AWAITED_FOR };
        have_any_exited || ends.any(|&at| now - at < limit)
    }
}
