//! Leaving the cluster in good order.
//!
//! A draining node says so in the roster and takes no new tasks or replicas. It leaves once the work that it has is
//! done or has run out of time, and every replica that it holds is safe on nodes that are staying. The replicator makes
//! those copies, so no owner has to be awake for a drain to finish. The wait for copies has no time limit. The node
//! keeps its own replicas to the end, and goes on serving reads from them.

use std::time::Duration;

use crate::node::running::workers::Worker;
use crate::node::{Effect, Node};
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::{GossipUpdate, Message, NodeToNode, NodeToOwner};
use crate::protocol::report::DrainReport;
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::{DEFAULT_DRAIN_TIMEOUT, SUSPECT_AFTER};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) enum Leaving {
    #[default]
    No,
    Draining(Drain),
    SayingGoodbye,
    Gone,
}

#[derive(Debug)]
pub(crate) struct Drain {
    started_at: Time,
    /// When tasks, actors and workers stop being waited for.
    deadline: Time,
    /// The machine is shutting down, so if every other node is leaving too there is nothing to wait for.
    is_shutdown: bool,
    /// The siblings that have been sent `Leaving`, and whether each has answered. Without that exchange, two holders
    /// that began to drain at the same moment could each leave on the strength of the other's replica.
    siblings_told: Map<NodeId, bool>,
}

impl Node {
    pub(crate) fn is_leaving(&self) -> bool {
        !matches!(self.leaving, Leaving::No)
    }

    /// Begins a drain, or gives one that is under way a new deadline.
    pub(crate) fn drain_within(&mut self, timeout: Duration) {
        let deadline = self.now + timeout;
        match &mut self.leaving {
            Leaving::No => {
                let (started_at, siblings_told) = (self.now, Map::default());
                self.leaving = Leaving::Draining(Drain { started_at, deadline, is_shutdown: false, siblings_told });
                self.publish_own(
                    MemberStatus::Draining,
                    self.membership.own().incarnation.max(MemberState::FIRST_DRAINING_INCARNATION),
                );
                self.hand_back_queued_tasks();
                self.hurry_retiring_workers();
                self.assess_replicas();
            }
            Leaving::Draining(drain) => drain.deadline = deadline,
            Leaving::SayingGoodbye | Leaving::Gone => {}
        }
    }

    /// Begins a drain with the default timeout, or shortens a longer one to that.
    pub(crate) fn drain_for_shutdown(&mut self) {
        let time_left = self.drain_report().map(|report| report.time_left);
        self.drain_within(time_left.map_or(DEFAULT_DRAIN_TIMEOUT, |left| left.min(DEFAULT_DRAIN_TIMEOUT)));
        if let Leaving::Draining(drain) = &mut self.leaving {
            drain.is_shutdown = true;
        }
    }

    /// Call this after the replicas have been assessed.
    pub(crate) fn tend_drain(&mut self) {
        let Leaving::Draining(Drain { started_at, deadline, is_shutdown, .. }) = self.leaving else { return };
        self.retire_idle_workers();
        let siblings_know = self.tell_siblings_of_drain();
        let is_idle = !self.is_delivering_results() && self.workers.count() == 0 && self.commits.is_empty();
        // However short the timeout, an idle worker is given a moment to hand over what it owns and exit.
        let is_exiting = |worker: &Worker| self.now - worker.idle_since.max(started_at) < SUSPECT_AFTER;
        let is_out_of_time = self.now >= deadline && !self.idle_workers().any(is_exiting);
        let is_safe = siblings_know && self.replicator.shortfall().to_move == 0;
        // A silent node counts as somewhere to go: it may be behind a partition that heals.
        let nowhere_to_go = self.membership.others().next().is_none();
        if (is_safe && (is_idle || is_out_of_time)) || (is_shutdown && nowhere_to_go) {
            self.leave();
        }
    }

    /// Returns whether every healthy sibling has answered.
    fn tell_siblings_of_drain(&mut self) -> bool {
        let is_healthy = |&node: &NodeId| self.health(node.into()) == Health::Healthy && self.member(node).is_some();
        let siblings: Vec<NodeId> = self.replicas.siblings().filter(is_healthy).collect();
        let Leaving::Draining(Drain { siblings_told, .. }) = &mut self.leaving else { return false };
        let mut all_have_answered = true;
        for node in siblings {
            all_have_answered &= *siblings_told.entry(node).or_insert_with(|| {
                self.transport
                    .send(node.into(), Message::NodeToNode(NodeToNode::Leaving(self.membership.own().clone())));
                false
            });
        }
        all_have_answered
    }

    pub(crate) fn on_sibling_leaving(&mut self, sibling: NodeId, member_state: MemberState) {
        self.hear(GossipUpdate::Node(member_state), Some(sibling));
        self.tell_node(sibling, NodeToNode::LeavingNoted(self.membership.own().clone()));
    }

    pub(crate) fn on_leaving_noted(&mut self, sibling: NodeId, member_state: MemberState) {
        self.hear(GossipUpdate::Node(member_state), Some(sibling));
        if let Leaving::Draining(drain) = &mut self.leaving {
            drain.siblings_told.insert(sibling, true);
        }
    }

    fn idle_workers(&self) -> impl Iterator<Item = &Worker> {
        let has_work = |worker: &Worker| worker.actor.is_some() || !worker.sent.is_empty() || !worker.unsent.is_empty();
        self.workers.all.values().filter(move |worker| worker.attached && !has_work(worker))
    }

    /// For each result that has not been acknowledged, the owner that it was sent to.
    fn undelivered_results(&self) -> impl Iterator<Item = OwnerId> {
        self.transport.undelivered_messages().filter_map(|message| match message {
            Message::NodeToOwner(NodeToOwner::AttemptEnded(ended)) => Some(ended.attempt_id.record.owner),
            _ => None,
        })
    }

    /// Whether a result is on its way to an owner that has not been given up on. A drain must finish without the
    /// others.
    fn is_delivering_results(&mut self) -> bool {
        let owners: Set<OwnerId> = self.undelivered_results().collect();
        owners.iter().for_each(|&owner| self.liveness.watch(self.now, owner.into()));
        owners.into_iter().any(|owner| self.health(owner.into()) < Health::GivenUp)
    }

    /// `None` unless the node is draining or has left.
    pub(crate) fn drain_report(&self) -> Option<DrainReport> {
        let time_left = match &self.leaving {
            Leaving::No => return None,
            Leaving::Draining(drain) => drain.deadline - self.now,
            Leaving::SayingGoodbye | Leaving::Gone => Duration::ZERO,
        };
        let templates = || self.tasks.values().map(|task| &task.batch.template).filter(|it| it.kind == Kind::Function);
        let shortfall = self.replicator.shortfall();
        Some(DrainReport {
            time_left,
            retryable_tasks: templates().filter(|template| template.retries > 0).count(),
            unretryable_tasks: templates().filter(|template| template.retries == 0).count(),
            actors: self.workers.all.values().filter(|worker| worker.actor.is_some()).count(),
            needed_workers: self.idle_workers().count(),
            undelivered_results: self.undelivered_results().count(),
            bytes_to_move: shortfall.to_move,
            last_copy_bytes: shortfall.last_copies,
        })
    }

    pub(crate) fn leave(&mut self) {
        if !matches!(self.leaving, Leaving::Gone) {
            self.leaving = Leaving::SayingGoodbye;
            self.publish_own(MemberStatus::Dead, self.membership.own().incarnation);
        }
    }

    /// Comes last in a poll, after the goodbye has been sent.
    pub(crate) fn finish_leaving(&mut self) {
        if matches!(self.leaving, Leaving::SayingGoodbye) {
            self.leaving = Leaving::Gone;
            self.effects.push(Effect::Left);
        }
    }
}
