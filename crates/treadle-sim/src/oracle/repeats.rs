//! Checks that a task is not started again before its last attempt is dead or could have been given up on, and that an
//! attempt does not run on once it has been superseded.

use std::time::Duration;

use treadle_core::protocol::ids::{Endpoint, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::{Kind, Returns};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{GIVE_UP_AFTER, HARMLESS_PAUSE};

use super::Oracle;
use super::reachability::{HEALING_TIME, Outage, Period};
use super::replicas::Replica;
use super::tasks::{Run, Task};

impl Oracle {
    /// Call this as a task's code starts, before the start is recorded.
    pub(super) fn note_if_repeated(&mut self, id: RecordId) {
        let task = &self.tasks[&id];
        if task.template.kind == Kind::Function && !task.template.is_idempotent && task.starts > 0 {
            self.repeats_to_judge.push((id, task.runs.iter().map(|run| run.has_started).collect()));
        }
    }

    /// `had_started` says which runs came before the repeat.
    pub(super) fn check_may_be_repeated(&self, id: RecordId, had_started: &[bool]) {
        let task = &self.tasks[&id];
        let started = || task.runs.iter().zip(had_started).filter(|(_, is_earlier)| **is_earlier).map(|(run, _)| run);
        // Attempts may start in any order, and an owner that has been cut off may be the one to give up.
        let period = Period { from: task.submitted_at.earlier_by(GIVE_UP_AFTER), until: self.now };
        let is_over = |run: &Run| self.is_over(id, run);
        let was_given_up_on = |run: &Run| self.was_long(period, |time| self.is_silent(id.owner, run.worker, time));
        let is_allowed =
            started().all(is_over) || task.runs.iter().any(was_given_up_on) || self.has_lost_a_result(id, period);
        assert!(is_allowed, "a task was started again before it was given up on: {id:?}");
    }

    /// Whether the run is dead, or has ended, and has left no result that is saved or soon will be.
    fn is_over(&self, id: RecordId, run: &Run) -> bool {
        let is_unsaved = !self.was_saved(id, self.now);
        let has_stalled = run.until.is_some_and(|until| self.now - until >= GIVE_UP_AFTER);
        run.until.is_some() && !run.has_returned
            || is_unsaved && (self.had_stopped_work(run.worker.into(), self.now) || has_stalled)
    }

    /// Whether some saved piece or item of the task has been freed or destroyed, or has long been out of reach.
    fn has_lost_a_result(&self, id: RecordId, period: Period) -> bool {
        let task = &self.tasks[&id];
        let items = task.yielded.iter().map(|&(item, _)| RecordId { item, ..id }.object(0));
        let keepers = || [id.owner].into_iter().chain(self.driver_of(id.owner));
        let is_lost = |object: ObjectId| {
            // A replica that its owner has not heard of matters only once it has outlived all the others.
            let is_out_of_reach = |replicas: &[Replica], time| {
                let counts = |it: &&Replica| it.listed || !replicas.iter().any(|other| other.listed);
                keepers().filter(|&it| self.was_alive(it.into(), time)).any(|keeper| {
                    replicas.iter().filter(counts).all(|it| self.is_out_of_reach(keeper.into(), it, time))
                })
            };
            // A node or a disk is given up on with all that it has, including what was stored there since it failed.
            let is_given_up_on = |all: &[Replica]| self.was_long(period, |time| is_out_of_reach(all, time));
            // A value that has no replicas is in its owner's memory, and lasts as long as that process.
            let holders_at = |time| match self.replicas(object, time) {
                None if !self.was_alive(id.owner.into(), time) => Some(&[][..]),
                replicas => replicas,
            };
            let saved = self.moments(period).filter(|&time| self.was_saved(object.record, time));
            let mut holders = Vec::from_iter(saved.filter_map(holders_at));
            holders.dedup();
            holders.into_iter().any(|it| it.is_empty() || is_given_up_on(it))
        };
        // A piece that its owner has freed may stay in a store beside the pieces that are kept.
        let needs_a_freed_piece = |(&reader, it): (&RecordId, &Task)| {
            task.template.returns.pieces() > 1
                && it.inputs.iter().any(|input| input.record == id)
                && self.has_lost_a_result(reader, period)
        };
        (0..task.template.returns.pieces()).map(|index| id.object(index)).chain(items).any(is_lost)
            || self.tasks.iter().any(needs_a_freed_piece)
    }

    fn is_silent(&self, owner: OwnerId, worker: OwnerId, time: Time) -> bool {
        let (node, its_node) = (Endpoint::from(worker.home), Endpoint::from(self.node_of(owner, time)));
        self.was_alive(node, time)
            && (self.obstructed(its_node, node, time) || self.obstructed(owner.into(), node, time))
            || self.was_paused(worker.into(), time)
    }

    /// Whether a condition held for longer than a harmless pause. A network takes time to heal, which adds to a silence.
    fn was_long(&self, period: Period, holds: impl Fn(Time) -> bool) -> bool {
        let is_pause = |outage: &Outage| matches!(outage, Outage::Pause(_));
        let has_only_pauses = self.moments(period).all(|time| self.outages_at(time).all(is_pause));
        self.time_while(period, holds) > HARMLESS_PAUSE - if has_only_pauses { Duration::ZERO } else { HEALING_TIME }
    }

    /// Call this as a task's code ends.
    pub(super) fn check_was_not_superseded(&self, id: RecordId, run: &Run) {
        let period = Period { from: self.now.earlier_by(2 * HEALING_TIME), until: self.now };
        let has_lost = !self.had_an_outcome(id, run.since + Duration::from_secs(1)) && self.was_saved(id, period.from);
        let is_in_touch = |time| !self.obstructed(id.owner.into(), run.worker.into(), time);
        assert!(
            self.tasks[&id].template.kind != Kind::Function || !has_lost || !self.moments(period).all(is_in_touch),
            "an attempt ran on after another had won: {id:?}"
        );
    }

    /// Whether the task is a generator, and a worker that was running it has long been out of its owner's reach.
    pub(super) fn had_a_silent_source(&self, id: RecordId, period: Period) -> bool {
        self.tasks.get(&id).filter(|task| task.template.returns == Returns::Stream).is_some_and(|task| {
            let is_silent = |time| {
                let mut runs = task.runs.iter().filter(|run| run.since <= time);
                runs.any(|run| {
                    self.is_silent(id.owner, run.worker, time) || !self.was_alive(run.worker.home.into(), time)
                })
            };
            let life = Period { from: task.submitted_at.earlier_by(GIVE_UP_AFTER), until: self.now };
            task.template.kind == Kind::Function
                && !task.yielded.is_empty()
                && self.moments(period).any(is_silent)
                && self.was_long(life, is_silent)
        })
    }

    /// Whether one of a generator's runs has died or has failed by itself. A silence is not enough to end a stream.
    pub(super) fn has_lost_a_run_for_good(&self, id: RecordId) -> bool {
        let (task, period) = (&self.tasks[&id], self.life_of(id));
        let is_lost = |run: &Run| {
            self.process_may_have_died(run.worker.home, period)
                || self.had_too_little_room(run.worker.home.into(), period)
        };
        task.raises > 0 || task.runs.iter().any(is_lost) || self.has_had_an_hour_of_silence()
    }
}
