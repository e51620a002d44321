//! Counts how many of a task's attempts the faults can really have cost, and so whether the task had a retry left.
//!
//! An attempt counts only if a fault hit the node to which it was sent, while the task was unfinished.

use std::time::Duration;

use treadle_core::Set;
use treadle_core::protocol::ids::{Endpoint, NodeId, OwnerId, RecordId};
use treadle_core::protocol::task::Kind;
use treadle_core::protocol::time::Time;

use super::reachability::{HEALING_TIME, Outage, Period};
use super::tasks::Dispatch;
use super::{End, Oracle};

/// The shortest outage after which a node may be given up on. A silence of 10 s must cause no error, and the time that
/// links take to heal is part of the silence.
const LEAST_TO_GIVE_UP: Duration = Duration::from_secs(10).saturating_sub(HEALING_TIME);

impl Oracle {
    /// Returns the period from just before a task's submission until its owner recorded a failure, or else until now.
    pub(super) fn life_of(&self, id: RecordId) -> Period {
        let from = self.tasks[&id].submitted_at.earlier_by(HEALING_TIME);
        Period { from, until: self.failed_at(id).unwrap_or(self.now) }
    }

    pub(super) fn has_retry_left(&self, id: RecordId) -> bool {
        self.attempts_spent(id) < self.tasks[&id].template.retries
    }

    pub(super) fn used_every_retry(&self, id: RecordId) -> bool {
        self.attempts_spent(id) > self.tasks[&id].template.retries
    }

    /// Returns the most attempts that may count against a task's retries. An attempt does not count if its input was
    /// unreachable, or if it is a function's and was moved by a drain.
    pub(super) fn attempts_spent(&self, id: RecordId) -> u32 {
        let (task, until) = (&self.tasks[&id], self.life_of(id).until);
        let is_spent = |attempt: &Dispatch| {
            let period = Period { from: attempt.sent_at.earlier_by(HEALING_TIME), until };
            let was_drained =
                task.template.kind != Kind::Function && self.had_stopped_work(attempt.node.into(), self.now);
            was_drained
                || self.process_may_have_died(attempt.node, period)
                || self.may_have_been_given_up_on(id.owner, attempt.node, period)
                || task.actor.is_some_and(|actor| self.call_met_a_fault(id, actor))
        };
        // All nodes of a machine fail together, so a function's retry that is sent to an already dead node costs
        // nothing more.
        let came_too_late =
            |it: &&Dispatch| task.template.kind == Kind::Function && !self.was_alive(it.node.into(), it.sent_at);
        let later = task.attempts.iter().filter(|it| is_spent(it)).skip(1).filter(|it| !came_too_late(it));
        task.raises + u32::from(task.attempts.iter().any(is_spent)) + later.count() as u32
    }

    pub(super) fn died_with_no_retry_left(&self, id: RecordId) -> bool {
        let task = &self.tasks[&id];
        // A task that may not run twice cannot be moved, so it dies if it outlasts the timeout of a drain.
        self.used_every_retry(id) && self.attempts_spent(id) > task.raises
            || task.template.retries == 0 && self.met_a_drain(id)
    }

    /// Whether one of the task's attempts may have outlasted the timeout of a drain.
    pub(super) fn met_a_drain(&self, id: RecordId) -> bool {
        let until = self.life_of(id).until;
        self.tasks[&id].attempts.iter().any(|attempt| self.had_stopped_work(attempt.node.into(), until))
    }

    /// Whether a fault ended this node before the period was over, or one of its workers during it.
    pub(super) fn process_may_have_died(&self, node: NodeId, period: Period) -> bool {
        let node_died = self.lives[&node.into()].ended.is_some_and(|(at, end)| end == End::Fault && at <= period.until);
        node_died || self.crashes.iter().any(|&(at, host)| host == node && period.from <= at && at <= period.until)
    }

    /// Whether this node, or one of its workers, was silent to the observer for long enough to be given up on.
    pub(super) fn may_have_been_given_up_on(&self, observer: OwnerId, node: NodeId, period: Period) -> bool {
        // A process adopts its node's health reports, even those from before it attached to that node or while it was
        // paused.
        let its_nodes: Set<NodeId> = self.moments(period).map(|time| self.node_of(observer, time)).collect();
        let is_silent = |time| {
            let is_partitioned_from =
                |&its: &NodeId| self.was_alive(its.into(), time) && self.obstructed(its.into(), node.into(), time);
            let is_partitioned = its_nodes.iter().any(is_partitioned_from)
                || self.was_running(observer.into(), time) && self.obstructed(observer.into(), node.into(), time);
            self.was_alive(node.into(), time) && (is_partitioned || self.frozen_workers(node, time).next().is_some())
        };
        // The node may have been silent for some time already when the attempt was sent.
        self.moments(period).any(is_silent)
            && self.time_while(Period { from: period.from.earlier_by(HEALING_TIME * 2), ..period }, is_silent)
                >= LEAST_TO_GIVE_UP
    }

    /// Whether full disks left too little room for two replicas. A disk that is stalled or unreadable is not full.
    pub(super) fn had_too_little_room(&self, endpoint: Endpoint, period: Period) -> bool {
        self.moments(period).any(|time| self.lacks_a_disk(endpoint, time, |it| matches!(it, Outage::DiskFull(_))))
    }

    pub fn dropped_for_room(&mut self, tasks: impl Iterator<Item = RecordId>) {
        self.dropped_for_room.extend(tasks);
    }

    /// Whether this very task gave way on a full disk, and the disks really lacked room.
    pub(super) fn was_dropped_for_room(&self, id: RecordId) -> bool {
        self.dropped_for_room.contains(&id) && self.may_have_lacked_room()
    }

    /// Whether a replica on some node may ever have found room on no other, because of a full disk.
    fn may_have_lacked_room(&self) -> bool {
        let is_full = |outage: &Outage| matches!(outage, Outage::DiskFull(_));
        let nodes = || self.lives.keys().copied().filter(|it| matches!(it, Endpoint::Node(_)));
        self.outages.iter().filter(|(_, outage)| is_full(outage)).any(|&(period, _)| {
            let period = Period { until: period.until.min(self.now), ..period };
            let lacks_room = |time| nodes().any(|it| self.was_alive(it, time) && self.lacks_a_disk(it, time, is_full));
            self.moments(period).any(lacks_room)
        })
    }

    /// Whether some disk had such a fault, and the reachable nodes that had none could not have held two replicas: on two
    /// machines, if two were within reach.
    pub(super) fn lacks_a_disk(&self, endpoint: Endpoint, time: Time, is_fault: fn(&Outage) -> bool) -> bool {
        let node_of = |outage: &Outage| match *outage {
            Outage::DiskFull(node) | Outage::DiskStalled(node) if is_fault(outage) => Some(node),
            _ => None,
        };
        let is_connected = |&node: &NodeId| !self.disconnected(endpoint, node.into(), time);
        let faulty: Set<NodeId> = self.outages_at(time).filter_map(node_of).filter(is_connected).collect();
        let machines = |nodes: &[NodeId]| nodes.iter().map(|node| node.machine()).collect::<Set<_>>().len();
        let within_reach: Vec<NodeId> = self.nodes_within_reach(endpoint, time).collect();
        let working: Vec<NodeId> = within_reach.iter().copied().filter(|node| !faulty.contains(node)).collect();
        !faulty.is_empty() && (working.len() < 2 || machines(&working) < machines(&within_reach).min(2))
    }

    /// Whether an instance of the actor died, or was unreachable by its caller or owner, while this call was
    /// unfinished.
    pub(super) fn call_met_a_fault(&self, call: RecordId, actor: RecordId) -> bool {
        let period = self.life_of(call);
        let hosts = self.tasks.get(&actor).into_iter().flat_map(|task| &task.attempts).map(|attempt| attempt.node);
        let is_hit = |host: NodeId| {
            self.had_stopped_work(host.into(), period.until)
                || self.may_have_been_given_up_on(call.owner, host, period)
                || self.may_have_been_given_up_on(actor.owner, host, period)
        };
        self.an_instance_ended_by(actor, period.until) || hosts.into_iter().any(is_hit)
    }

    /// Whether the actor's latest process has died, with no restart left.
    pub(super) fn actor_died_for_good(&self, id: RecordId) -> bool {
        let died = |last: &Dispatch| {
            let period = Period { from: last.sent_at.earlier_by(HEALING_TIME), until: self.now };
            self.had_stopped_work(last.node.into(), self.now) || self.process_may_have_died(last.node, period)
        };
        self.tasks.get(&id).and_then(|task| task.attempts.last()).is_some_and(died) && self.used_every_retry(id)
    }
}
