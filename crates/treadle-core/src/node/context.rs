//! What every component is given: the node's identity, the time, random numbers, the outbox, the counters and the memory gauge.
//!
//! The context holds no component's state and makes no decisions, so a component can be tested with a context alone.

use std::sync::Arc;

use crate::node::event::Effect;
use crate::node::incident::{Incident, IncidentLog};
use crate::node::memory_gauge::MemoryGauge;
use crate::protocol::ids::{AttemptId, Endpoint, NodeId, OwnerId};
use crate::protocol::member::Member;
use crate::protocol::message::{AttemptReport, Message, NodeToNode, NodeToOwner, RequestId};
use crate::protocol::report::Counters;
use crate::protocol::resources::UNIT;
use crate::protocol::scale::Scale;
use crate::protocol::segment::Segment;
use crate::protocol::time::{RunningClock, Time};
use crate::transport::Transport;

#[derive(Debug)]
pub(crate) struct Context {
    member: Arc<Member>,
    clock: RunningClock,
    now: Time,
    last_id: u64,
    /// The effects that the next poll returns, in order.
    effects: Vec<Effect>,
    incidents: IncidentLog,
    pub rng: fastrand::Rng,
    /// The channels to all other endpoints. Only the router takes packets out, and only the cluster adds tombstones.
    pub transport: Transport,
    pub counters: Counters,
    pub memory: MemoryGauge,
    /// See `Node::with_hollow_pieces`.
    pub has_hollow_pieces: bool,
}

impl Context {
    pub fn new(member: Arc<Member>, seed: u64, now: Time) -> Self {
        Self {
            clock: RunningClock::new(now),
            now,
            last_id: 0,
            effects: Vec::new(),
            incidents: IncidentLog::default(),
            rng: fastrand::Rng::with_seed(seed),
            transport: Transport::new(member.id.into()),
            counters: Counters::default(),
            memory: MemoryGauge::default(),
            has_hollow_pieces: false,
            member,
        }
    }

    /// Yields the owner of each result that has been sent and not acknowledged.
    pub fn owners_of_undelivered_results(&self) -> impl Iterator<Item = OwnerId> {
        self.transport.undelivered_messages().filter_map(|message| match message {
            Message::NodeToOwner(NodeToOwner::AttemptEnded(report)) => Some(report.attempt_id.record.owner),
            _ => None,
        })
    }

    /// Lists this node's own results and those that it keeps for drained nodes, each with the node that made it.
    pub fn undelivered_results(&self) -> impl Iterator<Item = (NodeId, &AttemptReport)> {
        self.transport.undelivered_messages().filter_map(|message| match message {
            Message::NodeToOwner(NodeToOwner::AttemptEnded(report)) => Some((self.me(), report)),
            Message::NodeToOwner(NodeToOwner::ResultLeft(left)) => Some((left.node, &left.report)),
            _ => None,
        })
    }

    pub fn me(&self) -> NodeId {
        self.member.id
    }

    pub fn member(&self) -> &Arc<Member> {
        &self.member
    }

    /// Returns the node's number of CPUs, rounded up.
    pub fn scale(&self) -> Scale {
        self.transport.scale
    }

    pub fn cpus(&self) -> usize {
        self.member.resources.cpu.div_ceil(UNIT) as usize
    }

    pub fn is_intact(&self, segment: &Segment, attempt_id: AttemptId) -> bool {
        self.has_hollow_pieces || segment.is_intact(attempt_id.record)
    }

    pub fn is_on_this_machine(&self, node: NodeId) -> bool {
        node.machine() == self.me().machine()
    }

    /// Returns the time by the running clock, which stands still while this process is paused. Every time that a
    /// component keeps is by this clock, unless the field's comment says otherwise.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Returns the machine's time, which includes this process's pauses.
    pub fn real_now(&self) -> Time {
        self.clock.real()
    }

    pub fn advance_clock(&mut self, real_now: Time) {
        self.now = self.clock.advance(real_now);
    }

    pub fn to_real_time(&self, running_time: Time) -> Time {
        self.clock.to_real(running_time)
    }

    /// Returns a number that is larger than any that it has returned before.
    pub fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn new_request_id(&mut self) -> RequestId {
        RequestId(self.new_id())
    }

    pub fn is_dead(&self, endpoint: impl Into<Endpoint>) -> bool {
        self.transport.is_dead(endpoint.into())
    }

    pub fn send_to_owner(&mut self, owner: OwnerId, message: NodeToOwner) {
        self.transport.send(owner.into(), Message::NodeToOwner(message));
    }

    pub fn send_to_node(&mut self, node: NodeId, message: NodeToNode) {
        self.transport.send(node.into(), Message::NodeToNode(message));
    }

    /// Opens a channel to an owner for which this node keeps something. When a process dies, its node notifies every
    /// endpoint that has exchanged packets with the process.
    pub fn request_death_notice(&mut self, owner: OwnerId) {
        if !self.transport.knows(owner.into()) {
            self.transport.probe(self.now, owner.into());
        }
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn take_effects(&mut self, into: &mut Vec<Effect>) {
        into.append(&mut self.effects);
    }

    pub fn record_incident(&mut self, incident: Incident) {
        self.incidents.record(incident);
    }

    pub fn take_incidents(&mut self) -> Vec<(Incident, u64)> {
        self.incidents.take()
    }
}
