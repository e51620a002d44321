//! Nobody waits for ever, and nobody waits more than 30 s for what a fault has put out of reach.
//!
//! The 30 s run from that fault, or from the start of the wait if that came later. Other faults do not restart them,
//! and only a pause of the waiter's own process stops them.

use std::time::Duration;

use treadle_core::Set;
use treadle_core::ids::{NodeId, ObjectId, OwnerId, Party, RecordId};
use treadle_core::task::{Kind, Strategy};
use treadle_core::time::Time;
use treadle_core::timing::PROMISED_LIMIT;

use super::Ledger;
use super::reach::{Outage, Period};

/// A thread that is blocked on its owner.
#[derive(Clone, Debug)]
pub struct Waiter {
    pub since: Time,
    pub objects: Vec<ObjectId>,
    /// Whether the loss of any one object ends the wait.
    pub needs_all: bool,
}

impl Ledger {
    pub fn check_not_overdue(&self, reader: OwnerId, waiter: &Waiter) {
        if self.now - waiter.since <= PROMISED_LIMIT || self.job_has_ended(reader) && !reader.is_driver() {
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

        // With several objects, a second fault may have struck one that was still being read.
        let is_ready = |&object: &ObjectId| self.ready_since(object).is_some_and(|since| since < period.from);
        let is_newly_struck = |&object: &ObjectId| {
            let mut states = awake().map(|time| self.is_unreadable(reader, object, time));
            states.any(|unreadable| !unreadable) && states.any(|unreadable| unreadable)
        };
        let all_ready = !waiter.objects.is_empty() && waiter.objects.iter().all(is_ready);
        let overdue = all_ready && !waiter.objects.iter().any(is_newly_struck);
        assert!(!overdue, "a reader of ready objects had no answer in 30 s: {reader:?} {waiter:?}");

        let has_stalled = self.last_activity.max(self.last_fault) < period.from;
        assert!(!has_stalled || self.some_task_cannot_run_yet(period), "no progress: {reader:?} {waiter:?}");
    }

    /// The shortest period up to now in which this process has run for 30 s.
    fn last_thirty_seconds_of(&self, process: OwnerId) -> Period {
        let mut period = Period { from: self.now.earlier_by(PROMISED_LIMIT), until: self.now };
        loop {
            let running = self.time_while(period, |time| !self.was_paused(process.into(), time));
            let short_by = PROMISED_LIMIT.saturating_sub(running);
            if short_by == Duration::ZERO || period.from == Time(0) {
                return period;
            }
            let pauses = self.outages.iter().filter(|(it, outage)| {
                let is_its_own = matches!(outage, Outage::Pause(parties) if parties.contains(&process.into()));
                is_its_own && it.from < period.from && period.from <= it.until
            });
            period.from = pauses.map(|(it, _)| it.from).min().unwrap_or(period.from).earlier_by(short_by);
        }
    }

    /// Whether an object was not yet ready, and its owner, or an input that its task had yet to read, was cut off.
    fn cannot_be_made(&self, waiter: OwnerId, object: ObjectId, time: Time, visited: &mut Set<RecordId>) -> bool {
        let record = object.record;
        let is_ready = self.was_saved(record, self.now) || self.ready_since(object).is_some();
        if is_ready || !visited.insert(record) {
            return false;
        }
        let unstarted = self.tasks.get(&record.task()).filter(|task| !task.was_taken_up);
        self.disconnected(waiter.into(), record.owner.into(), time)
            || unstarted.is_some_and(|task| {
                let actor_is_cut_off = |actor: RecordId| {
                    self.was_alive(actor.owner.into(), time)
                        && self.disconnected(record.owner.into(), actor.owner.into(), time)
                };
                let is_missing = |&input: &ObjectId| {
                    self.cannot_be_made(record.owner, input, time, visited)
                        || self.has_no_replica_in_reach(record.owner, input, time)
                };
                task.actor.is_some_and(actor_is_cut_off) || task.inputs.iter().any(is_missing)
            })
    }

    /// Damage is found only by a read, so this counts only replicas that went with their nodes or are cut off.
    fn has_no_replica_in_reach(&self, process: OwnerId, object: ObjectId, time: Time) -> bool {
        let is_cut_off = |node: Party| self.disconnected(process.into(), node, time);
        let replicas = self.replicas(object, time).filter(|_| self.was_saved(object.record, time));
        replicas.is_some_and(|all| all.iter().all(|it| is_cut_off(it.node.into()))) && !self.was_ever_damaged(object)
    }

    pub(super) fn is_unreadable(&self, reader: OwnerId, object: ObjectId, time: Time) -> bool {
        match self.replicas(object, time) {
            Some(replicas) => replicas.iter().all(|replica| self.is_out_of_reach(reader.into(), replica, time)),
            None => self.obstructed(reader.into(), object.record.owner.into(), time),
        }
    }

    /// A task that no node can run yet has lost nothing, and may keep any number of others waiting.
    fn some_task_cannot_run_yet(&self, period: Period) -> bool {
        let is_open =
            |id: RecordId| !self.was_saved(id, period.from) && self.failed_at(id).is_none_or(|at| at > period.from);
        let cannot_run = |id: RecordId, time| {
            let (task, owner) = (&self.tasks[&id], Party::from(id.owner));
            let host = match task.template.strategy {
                Strategy::OnNode { node, soft: false } => Some(node),
                _ if task.template.kind == Kind::Method => {
                    task.actor.and_then(|actor| self.tasks.get(&actor)?.attempts.last()).map(|attempt| attempt.node)
                }
                _ => None,
            };
            let is_tied_down = host.is_some_and(|node| {
                let is_silent = self.was_alive(node.into(), time) || task.template.kind != Kind::Method;
                is_silent && self.obstructed(owner, node.into(), time) && !self.death_is_known(node)
            });
            let has_a_bad_disk = self.outages_at(time).any(|it| matches!(it, Outage::DiskFailing(_)));
            let nodes = self.nodes_with_room(owner, time).count();
            self.was_alive(owner, time)
                && (is_tied_down
                    || self.actor_was_frozen(task.actor.unwrap_or(id), time)
                    || nodes < if has_a_bad_disk { 2 } else { 1 })
        };
        let open: Vec<RecordId> = self.tasks.keys().copied().filter(|&id| is_open(id)).collect();
        self.moments(period).any(|time| open.iter().any(|&id| cannot_run(id, time)))
    }

    /// Whether another node has long had the address of this one, which proves that it is dead.
    fn death_is_known(&self, node: NodeId) -> bool {
        let (life, long_ago) = (&self.lives[&node.into()], self.now.earlier_by(PROMISED_LIMIT * 2));
        let mut others = self.nodes.iter().map(|&other| &self.lives[&other.into()]);
        others.any(|other| other.site == life.site && other.born > life.born && other.born < long_ago)
    }
}
