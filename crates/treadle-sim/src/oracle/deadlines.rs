//! Checks that no waiter hangs, and that none waits more than 30 s for something that a fault has made unreachable.
//!
//! The 30 s run from that fault, or from the start of the wait if that came later. Other faults do not restart the 30
//! s, and only a pause of the waiter's own process stops the clock.

use std::time::Duration;

use treadle_core::Set;
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::ids::{Endpoint, NodeId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::{Kind, Strategy};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::PROMISED_LIMIT;

use super::Oracle;
use super::reachability::{Outage, Period};
use super::tasks::{Run, Task};

/// A thread that is blocked in `get`, `wait` or a similar call.
#[derive(Clone, Debug)]
pub struct Waiter {
    pub since: Time,
    pub objects: Vec<ObjectId>,
    /// Whether the loss of any one object ends the wait.
    pub needs_all: bool,
}

impl Oracle {
    /// Patience begins with a first error, and the read that is under way when it runs out may take as long as the first did.
    fn longest_wait(&self) -> Duration {
        if self.patience.0.is_zero() { PROMISED_LIMIT } else { 2 * PROMISED_LIMIT + self.patience.0 }
    }

    pub fn check_not_overdue(&self, reader: OwnerId, waiter: &Waiter) {
        if self.now - waiter.since <= self.longest_wait() || self.job_has_ended(reader) && !reader.is_driver() {
            return;
        }
        let period = self.last_thirty_seconds_of(reader);
        if period.from <= waiter.since {
            return;
        }
        let awake = || self.moments(period).filter(|&time| !self.was_paused(reader.into(), time));
        let is_blocked =
            |&object: &ObjectId| awake().all(|time| self.cannot_be_made(reader, object, time, &mut Set::default()));
        let blocked = waiter.objects.iter().find(|object| waiter.needs_all && is_blocked(object));
        assert!(blocked.is_none(), "a waiter was not told of a loss in 30 s: {reader:?} {blocked:?} {waiter:?}");

        // If the waiter has several objects, a second fault may have hit one that was still being read.
        let is_ready = |&object: &ObjectId| {
            self.had_an_outcome(object.record, period.from)
                || self.ready_since(object).is_some_and(|at| at < period.from)
        };
        let is_newly_hit = |&object: &ObjectId| {
            let mut states = awake().map(|time| self.is_unreadable(reader, object, time));
            states.any(|unreadable| !unreadable) && states.any(|unreadable| unreadable)
        };
        let all_ready = !waiter.objects.is_empty() && waiter.objects.iter().all(is_ready);
        let overdue = all_ready && !waiter.objects.iter().any(is_newly_hit);
        assert!(!overdue, "a reader of ready objects had no answer in 30 s: {reader:?} {waiter:?}");

        let has_stalled = self.last_activity.max(self.last_fault) < period.from;
        let has_lost_nothing = || self.awaited_tasks(waiter, period).iter().any(|&id| self.cannot_run_yet(id, period));
        let lacks_room = || self.awaited_tasks(waiter, period).iter().any(|&id| self.waits_for_room(id, period));
        let is_excused = || has_lost_nothing() || lacks_room() || self.awaits_a_stalled_disk(reader, waiter, period);
        assert!(!has_stalled || is_excused(), "no progress: {reader:?} {waiter:?}");
    }

    /// Whether the waiter needs a value that has been made and not yet saved, and that cannot have its two replicas without
    /// a stalled disk.
    fn awaits_a_stalled_disk(&self, reader: OwnerId, waiter: &Waiter, period: Period) -> bool {
        let awaited = self.awaited_tasks(waiter, period);
        let is_unsaved = |id: RecordId| !self.was_saved(id, period.from);
        let has_run = |id: &RecordId| is_unsaved(*id) && self.tasks[id].runs.iter().any(|run| run.until.is_some());
        let mut needed = waiter.objects.iter().chain(awaited.iter().flat_map(|id| &self.tasks[id].inputs));
        let is_being_stored =
            awaited.iter().any(has_run) || needed.any(|it| self.puts.contains_key(it) && is_unsaved(it.record));
        let is_stalled = |time| self.outages_at(time).any(|it| matches!(it, Outage::DiskStalled(_)));
        let takes_no_writes = |it: &Outage| matches!(it, Outage::DiskStalled(_) | Outage::DiskFull(_));
        is_being_stored
            && self
                .moments(period)
                .any(|time| is_stalled(time) && self.lacks_a_disk(reader.into(), time, takes_no_writes))
    }

    pub(super) fn check_was_patient(&self, reader: OwnerId, failure: &Failure) {
        let has_run_out = self.now - self.first_fault.unwrap_or_default() >= self.patience.0;
        assert!(has_run_out || !failure.is_transient(), "a waiter did not sit out an error: {reader:?} {failure:?}");
    }

    /// Checks that a waiter which has just been told that `object` is lost was told within 30 s of the fault.
    pub(super) fn check_was_told_in_time(&self, reader: OwnerId, waiter: &Waiter, object: ObjectId) {
        // While the reader waited for other objects, a fault may have hit the owner of this one, which had been
        // readable.
        let is_in_reach = |&time: &Time| {
            !self.obstructed(reader.into(), object.record.owner.into(), time)
                && !self.is_unreadable(reader, object, time)
        };
        let has_others = waiter.objects.iter().any(|other| *other != object) && self.was_saved(object.record, self.now);
        let moments: Vec<Time> = self.moments(Period { from: waiter.since, until: self.now }).collect();
        let last_good = moments.windows(2).rfind(|pair| has_others && is_in_reach(&pair[0])).map(|pair| pair[1]);
        let since = last_good.filter(|&at| at < self.now).unwrap_or(waiter.since);
        self.check_not_overdue(reader, &Waiter { since, objects: vec![object], needs_all: true });
    }

    /// Returns the shortest period up to now in which this process has run for 30 s.
    fn last_thirty_seconds_of(&self, process: OwnerId) -> Period {
        let mut period = Period { from: self.now.earlier_by(self.longest_wait()), until: self.now };
        loop {
            let running = self.time_while(period, |time| !self.was_paused(process.into(), time));
            let short_by = self.longest_wait().saturating_sub(running);
            if short_by == Duration::ZERO || period.from == Time(0) {
                return period;
            }
            let pauses = self.outages.iter().filter(|(it, outage)| {
                let is_its_own = matches!(outage, Outage::Pause(endpoints) if endpoints.contains(&process.into()));
                is_its_own && it.from < period.from && period.from <= it.until
            });
            period.from = pauses.map(|(it, _)| it.from).min().unwrap_or(period.from).earlier_by(short_by);
        }
    }

    /// Whether an object was not yet ready, and its owner, its actor or something that its task needed was unreachable.
    fn cannot_be_made(&self, waiter: OwnerId, object: ObjectId, time: Time, visited: &mut Set<RecordId>) -> bool {
        let record = object.record;
        let is_ready = self.had_an_outcome(record, self.now) || self.ready_since(object).is_some();
        if is_ready || !visited.insert(record) {
            return false;
        }
        self.disconnected(waiter.into(), record.owner.into(), time)
            || self.tasks.get(&record.task()).is_some_and(|task| {
                let is_missing = |input: ObjectId| {
                    self.cannot_be_made(record.owner, input, time, visited)
                        || self.has_no_replica_in_reach(record.owner, input, time)
                };
                task.actor.is_some_and(|actor| self.actor_is_unreachable(record.owner, actor, time))
                    || self.needed_to_go_on(task, time).into_iter().any(is_missing)
            })
    }

    /// Returns the objects for which a task is waiting: its inputs, and any object whose loss interrupted its last run.
    /// The list is empty while a worker may be running the task.
    fn needed_to_go_on(&self, task: &Task, time: Time) -> Vec<ObjectId> {
        let runs = || task.runs.iter().filter(|run| run.since <= time);
        let interruption = |run: &Run| run.interruption.filter(|&(asked, _)| asked <= time).map(|(_, object)| object);
        if runs().any(|run| interruption(run).is_none() && self.was_alive(run.worker.into(), time)) {
            return Vec::new();
        }
        // Once a run has ended, nothing needs its children. The next run makes its own, which need what those had lacked.
        let needed = |run: &Run| match interruption(run)? {
            child if child.record.owner == run.worker && run.until.is_some_and(|until| until <= time) => run.missing,
            object => Some(object),
        };
        task.inputs.iter().copied().chain(runs().next_back().and_then(needed)).collect()
    }

    /// Whether the actor's process was frozen, or any two of the caller, the actor's owner and its node were
    /// disconnected.
    fn actor_is_unreachable(&self, caller: OwnerId, actor: RecordId, time: Time) -> bool {
        let (caller, owner) = (Endpoint::from(caller), Endpoint::from(actor.owner));
        let host = self.tasks.get(&actor).and_then(|task| task.attempts.iter().rfind(|it| it.sent_at <= time));
        let is_unreachable =
            |host: Endpoint| self.disconnected(caller, host, time) || self.disconnected(owner, host, time);
        self.was_alive(owner, time)
            && (self.disconnected(caller, owner, time)
                || self.actor_was_frozen(actor, time)
                || host.is_some_and(|host| is_unreachable(host.node.into())))
    }

    /// Whether every replica was on a dead or disconnected node. Corruption does not count, since only a read finds it.
    fn has_no_replica_in_reach(&self, process: OwnerId, object: ObjectId, time: Time) -> bool {
        let is_unreachable = |node: Endpoint| self.disconnected(process.into(), node, time);
        let replicas = self.replicas(object, time).filter(|_| self.was_saved(object.record, time));
        replicas.is_some_and(|all| all.iter().all(|it| is_unreachable(it.node.into())))
            && !self.was_ever_damaged(object)
    }

    pub(super) fn is_unreadable(&self, reader: OwnerId, object: ObjectId, time: Time) -> bool {
        match self.replicas(object, time) {
            Some(replicas) => replicas.iter().all(|replica| self.is_out_of_reach(reader.into(), replica, time)),
            None => self.obstructed(reader.into(), object.record.owner.into(), time),
        }
    }

    /// Returns the unfinished tasks that a waiter waits for, directly or through other tasks, and the actors that they
    /// call.
    fn awaited_tasks(&self, waiter: &Waiter, period: Period) -> Set<RecordId> {
        let is_open =
            |id: RecordId| !self.was_saved(id, period.from) && self.failed_at(id).is_none_or(|at| at > period.from);
        let (mut found, mut to_visit) = (Set::default(), waiter.objects.clone());
        while let Some(id) = to_visit.pop().map(|object| object.record.task()) {
            let Some(task) = self.tasks.get(&id) else { continue };
            if (is_open(id) || task.template.kind == Kind::Actor) && found.insert(id) {
                // A call also waits for the calls that its actor is running.
                let is_ahead = |other| other == id || task.actor.is_some() && self.tasks[&other].actor == task.actor;
                to_visit.extend(self.awaited_by_tasks.iter().filter(|(by, _)| is_ahead(*by)).map(|(_, it)| *it));
                to_visit.extend(self.needed_to_go_on(task, self.now));
                to_visit.extend(self.earlier_calls(id).chain(task.actor).map(|record| record.object(0)));
            }
        }
        found
    }

    /// Whether no node could run the task at some moment of the period. Such a task has lost nothing, so it has no
    /// deadline. This is never true of an actor's call, though it may be true of the constructor.
    pub(super) fn cannot_run_yet(&self, id: RecordId, period: Period) -> bool {
        let (task, owner) = (&self.tasks[&id], Endpoint::from(id.owner));
        let cannot_run = |time| {
            let is_pinned = matches!(task.template.strategy, Strategy::OnNode { node, soft: false }
                if self.obstructed(owner, node.into(), time) && !self.death_is_known(node));
            let has_a_bad_disk = self.outages_at(time).any(|it| matches!(it, Outage::DiskFailing(_)));
            let nodes = self.nodes_with_room(owner, time).count();
            // A node starts no more of a job's tasks while too many of its results wait for a second machine's disk.
            let cannot_store = || {
                self.lacks_a_disk(owner, time, |it| matches!(it, Outage::DiskStalled(_)))
                    && self.had_a_result_to_save(id.owner, time)
            };
            self.was_alive(owner, time) && (is_pinned || nodes < if has_a_bad_disk { 2 } else { 1 } || cannot_store())
        };
        task.template.kind != Kind::Method && self.moments(period).any(cannot_run)
    }

    /// Whether some task of this process's job had run, and had no outcome yet.
    fn had_a_result_to_save(&self, process: OwnerId, time: Time) -> bool {
        self.tasks.iter().any(|(&id, task)| {
            self.driver_of(id.owner) == self.driver_of(process)
                && task.runs.iter().any(|run| run.until.is_some_and(|until| until <= time))
                && !self.had_an_outcome(id, time)
        })
    }

    /// Whether another node has long been listening at this node's address, which proves that this node is dead.
    pub(super) fn death_is_known(&self, node: NodeId) -> bool {
        let (life, long_ago) = (&self.lives[&node.into()], self.now.earlier_by(PROMISED_LIMIT * 2));
        let mut others = self.nodes.iter().map(|&other| &self.lives[&other.into()]);
        others.any(|other| other.site == life.site && other.born > life.born && other.born < long_ago)
    }
}
