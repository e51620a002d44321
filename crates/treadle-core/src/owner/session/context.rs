//! What every component is given: who this process is, the time, random numbers, fresh ids, the outbox, and a read-only
//! view of the cluster's health. The context knows nothing of objects, tasks or actors.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::cluster_health::ClusterHealth;
use super::link::Lag;
use super::operations::Operations;
use super::outbox::{Outbox, OutgoingTask};
use super::setbacks::{Setbacks, awaited};
use crate::Set;
use crate::owner::types::{Answer, Effect};
use crate::protocol::failure::{Failure, Loss};
use crate::protocol::ids::{AttemptId, Endpoint, JobId, NodeId, OperationId, OwnerId, RecordId};
use crate::protocol::member::{Health, Member, MemberStatus};
use crate::protocol::message::{Inheritance, Message, OwnerToNode, OwnerToOwner, RequestId};
use crate::protocol::patience::Patience;
use crate::protocol::scale::Scale;
use crate::protocol::share::Claim;
use crate::protocol::task::Job;
use crate::protocol::time::{RunningClock, Time};
use crate::protocol::timing::{FORGET_AFTER, LOSS_DEADLINE, PROMISED_LIMIT, SMALL_READ_DEADLINE};
use crate::transport::Receipt;

#[derive(Debug)]
pub struct Context {
    id: OwnerId,
    /// This process is a driver whose link is a network connection, so it shares no memory with its node.
    pub is_remote: bool,
    /// The memory that this process may count on.
    pub memory_bytes: u64,
    pub(super) job: Option<Arc<Job>>,
    pub(super) clock: RunningClock,
    pub(super) now: Time,
    rng: fastrand::Rng,
    last_serial: u64,
    last_request: u64,
    pub(super) outbox: Outbox,
    operations: Operations,
    pub(super) cluster: ClusterHealth,
    pub(super) is_subscribed_to_membership: bool,
    /// The nodes that have been sent the job as it is now.
    pub(super) nodes_with_job: Set<NodeId>,
    /// A worker's warnings that have yet to be forwarded to the driver.
    pub(super) worker_warnings: VecDeque<String>,
    pub(super) setbacks: Setbacks,
}

/// These methods give this process's identity, the time, and fresh ids.
impl Context {
    pub fn new(id: OwnerId, node: Arc<Member>, seed: u64, now: Time) -> Self {
        Self {
            id,
            is_remote: false,
            memory_bytes: u64::MAX,
            job: None,
            clock: RunningClock::new(now),
            now,
            rng: fastrand::Rng::with_seed(seed),
            last_serial: 0,
            last_request: 0,
            outbox: Outbox::new(id),
            operations: Operations::default(),
            cluster: ClusterHealth::new(id, node),
            is_subscribed_to_membership: false,
            nodes_with_job: Set::default(),
            worker_warnings: VecDeque::new(),
            setbacks: Setbacks::default(),
        }
    }

    pub fn id(&self) -> OwnerId {
        self.id
    }

    /// What the finished tasks may take of this process's memory.
    pub fn lineage_memory_budget(&self) -> u64 {
        self.memory_bytes / 8
    }

    /// Once this process has this many bytes of values in its memory, small values go to the store too, where they can spill.
    pub fn value_memory_budget(&self) -> usize {
        // A worker may use far more than its share of its node's memory, and its node acts before the kernel does.
        let share = if self.is_driver() { self.memory_bytes / 8 } else { u64::MAX };
        share.clamp(16 << 20, 512 << 20) as usize
    }

    /// The size that the stored objects may have which only finished tasks keep alive. Each has two replicas.
    pub fn lineage_store_budget(&self) -> u64 {
        self.cluster.most_store_bytes().max(self.node().store_bytes) / 2
    }

    pub fn scale(&self) -> Scale {
        self.outbox.transport().scale
    }

    pub fn is_driver(&self) -> bool {
        self.id.is_driver()
    }

    /// Returns this process's job. A worker has none until just before its first task.
    pub fn job(&self) -> Option<&Arc<Job>> {
        self.job.as_ref()
    }

    pub fn job_id(&self) -> JobId {
        self.job.as_ref().expect("a worker runs nothing before it has a job").id
    }

    pub fn claim(&self) -> Claim {
        self.job.as_ref().expect("a worker runs nothing before it has a job").origin.claim()
    }

    pub fn driver_id(&self) -> OwnerId {
        self.job_id().driver
    }

    /// The node that this process is attached to.
    pub fn node(&self) -> &Arc<Member> {
        self.cluster.own_node()
    }

    /// The time on the running clock, which stands still while this process is paused. Every time in the owner is on
    /// that clock, unless its comment says otherwise.
    pub fn now(&self) -> Time {
        self.now
    }

    /// The time on the machine's clock, which counts pauses.
    pub fn real_now(&self) -> Time {
        self.clock.real()
    }

    /// When the running clock will show `time`, on the machine's clock.
    pub fn to_real(&self, time: Time) -> Time {
        self.clock.to_real(time)
    }

    pub fn rng(&mut self) -> &mut fastrand::Rng {
        &mut self.rng
    }

    pub fn own_record(&self, serial: u64) -> RecordId {
        RecordId { owner: self.id, serial, item: 0 }
    }

    /// The first serial that [`Self::reserve_serials`] would return now.
    pub fn next_serial(&self) -> u64 {
        self.last_serial + 1
    }

    pub fn has_created_records(&self) -> bool {
        self.last_serial > 0
    }

    pub fn reserve_serials(&mut self, count: u64) -> Range<u64> {
        let first = self.next_serial();
        self.last_serial += count;
        first..first + count
    }

    /// Request ids ascend, so they also tell which of two requests was made first.
    pub fn new_request(&mut self) -> RequestId {
        self.last_request += 1;
        self.last_request()
    }

    pub fn last_request(&self) -> RequestId {
        RequestId(self.last_request)
    }
}

/// These methods queue messages and effects. Nothing leaves the process until the next poll.
impl Context {
    pub fn send_to_node(&mut self, node: NodeId, message: OwnerToNode) {
        self.outbox.send_to_node(node, message);
    }

    /// Sends a large value that the node has invited, so that no other message waits behind it.
    pub fn upload_to_own_node(&mut self, message: OwnerToNode) {
        let node = self.node().id;
        self.outbox.transport_mut().send_in_bulk(node.into(), Message::OwnerToNode(message));
    }

    pub fn send_to_own_node(&mut self, message: OwnerToNode) {
        self.send_to_node(self.node().id, message);
    }

    /// Lists the reads about which this process has asked its node, where the question has yet to be acknowledged.
    pub fn undelivered_read_checks(&self) -> impl Iterator<Item = RequestId> {
        self.outbox.transport().undelivered_to(self.node().id.into()).filter_map(|message| match message {
            Message::OwnerToNode(OwnerToNode::CheckRead(id)) => Some(*id),
            _ => None,
        })
    }

    /// A process may send to itself, so that its own actors and names work like any other process's.
    pub fn send_to_owner(&mut self, owner: OwnerId, message: OwnerToOwner) {
        self.outbox.send_to_owner(owner, message);
    }

    pub fn send_inheritance(&mut self, owner: OwnerId, message: Inheritance) {
        self.send_to_owner(owner, OwnerToOwner::Inheritance(message));
    }

    /// Adds a task to a batch for the node. If that takes a new batch, `estimate` is asked how long such tasks usually
    /// take, and whether they are short.
    pub fn send_task(&mut self, node: NodeId, task: OutgoingTask, estimate: impl FnOnce() -> (Option<Duration>, bool)) {
        self.outbox.send_task(node, task, estimate);
    }

    /// Sends the job to a node, unless the node has it already.
    pub fn send_job(&mut self, node: NodeId) {
        if self.nodes_with_job.insert(node) {
            let job = self.job.clone().expect("a worker submits nothing before it has a job");
            self.send_to_node(node, OwnerToNode::DefineJob(job));
        }
    }

    /// Asks the node to keep this process informed of the membership. Most workers never need that.
    pub fn subscribe_to_membership(&mut self) {
        if !mem::replace(&mut self.is_subscribed_to_membership, true) {
            self.send_to_own_node(OwnerToNode::SubscribeToMembership);
        }
    }

    /// Puts the messages that are queued ahead of any later effect, such as a goodbye.
    pub fn flush_messages(&mut self) {
        let mut effects = Vec::new();
        self.outbox.flush(self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.emit(effect));
    }

    pub fn emit(&mut self, effect: Effect) {
        self.outbox.emit(effect);
    }

    /// Shows a warning to the user. Nobody watches a worker's own output, so a worker's warning goes to the driver.
    pub fn warn(&mut self, warning: String) {
        if self.is_driver() { self.emit(Effect::Warn(warning)) } else { self.worker_warnings.push_back(warning) }
    }

    /// Whether the channel to this endpoint has room for more messages.
    pub fn has_credit(&self, endpoint: impl Into<Endpoint>) -> bool {
        self.outbox.transport().has_credit(endpoint.into())
    }

    /// Whether any message to this endpoint waits for a poll or for credit.
    pub fn has_unsent(&self, endpoint: impl Into<Endpoint>) -> bool {
        self.outbox.transport().has_unsent(endpoint.into())
    }

    /// Returns what [`Self::is_delivered`] needs in order to tell when all that has been sent to this endpoint has arrived.
    pub fn request_receipt(&mut self, endpoint: impl Into<Endpoint>) -> Receipt {
        self.outbox.transport_mut().request_receipt(endpoint.into())
    }

    pub fn is_delivered(&self, receipt: Receipt) -> bool {
        self.outbox.transport().is_delivered(receipt)
    }

    /// The peers that have yet to acknowledge a message which must outlive this process.
    pub fn peers_that_must_hear(&self) -> Set<Endpoint> {
        let transport = self.outbox.transport();
        let must_hear = |&peer: &Endpoint| transport.undelivered_to(peer).any(Message::must_outlive_its_sender);
        transport.undelivered().filter(must_hear).collect()
    }

    /// Offers `take` each attempt for this node that has yet to leave this process. One that it takes never does.
    pub fn take_back_unsent(&mut self, node: NodeId, take: impl FnMut(AttemptId) -> bool) {
        self.outbox.take_back_unsent(node, take);
    }

    /// The attempts that were sent to this node, and that the node has not acknowledged.
    pub fn unacknowledged_attempts(&mut self, node: NodeId) -> Vec<AttemptId> {
        self.outbox.unacknowledged_attempts(node)
    }

    pub fn messages_sent(&self) -> u64 {
        self.outbox.transport().messages_sent
    }

    pub fn packets_sent(&self) -> u64 {
        self.outbox.transport().packets_sent
    }
}

/// These methods open, answer and close operations, which are the calls that could not be answered at once.
impl Context {
    pub fn open_operation(&mut self) -> OperationId {
        self.operations.open()
    }

    /// Opens an operation whose id fits in 32 bits.
    pub fn open_small_operation(&mut self) -> OperationId {
        self.operations.open_small()
    }

    /// Asks a process a question. The answer is `Unanswered` if that process has died or is given up on.
    pub fn ask_process(&mut self, process: OwnerId, question: impl FnOnce(OperationId) -> OwnerToOwner) -> OperationId {
        let operation = self.operations.open_question(process);
        self.send_to_owner(process, question(operation));
        self.end_hopeless_questions();
        operation
    }

    pub fn asked_processes(&self) -> impl Iterator<Item = OwnerId> {
        self.operations.questions().map(|(_, process)| process)
    }

    pub fn end_hopeless_questions(&mut self) {
        for (operation, process) in self.operations.questions().collect::<Vec<_>>() {
            match self.health_for_waiters(process) {
                Health::Dead => self.answer(operation, Answer::Unanswered(Loss::OwnerDied)),
                health if health == Health::GivenUp || self.is_out_of_touch() => {
                    self.answer(operation, Answer::Unanswered(Loss::OwnerSilent))
                }
                _ => {}
            }
        }
    }

    /// Whether the operation's caller has neither taken its answer nor forgotten it.
    pub fn is_open(&self, operation: OperationId) -> bool {
        self.operations.is_open(operation)
    }

    pub fn is_unanswered(&self, operation: OperationId) -> bool {
        self.operations.is_unanswered(operation)
    }

    /// Notes that the operation has a timeout, or needs only some of the records that it waits for.
    pub fn note_way_out(&mut self, operation: OperationId) {
        self.operations.note_way_out(operation);
    }

    pub fn has_way_out(&self, operation: OperationId) -> bool {
        self.operations.has_way_out(operation)
    }

    pub fn open_operations(&self) -> usize {
        self.operations.len()
    }

    /// Keeps an answer for the operation's caller, and wakes the caller.
    pub fn answer(&mut self, operation: OperationId, answer: Answer) {
        if self.operations.set_answer(operation, answer) {
            self.emit(Effect::Wake(operation));
        }
    }

    /// Closes an operation that has no answer, and wakes its caller, which then makes its call again.
    pub fn wake_and_close(&mut self, operation: OperationId) {
        if self.operations.close(operation) {
            self.emit(Effect::Wake(operation));
        }
    }

    /// Closes the operation if it has been answered.
    pub fn take_answer(&mut self, operation: OperationId) -> Option<Answer> {
        self.operations.take_answer(operation)
    }

    pub fn close_operation(&mut self, operation: OperationId) {
        self.operations.close(operation);
    }
}

/// These methods say what this process believes of the health of nodes and of other processes.
impl Context {
    pub fn cluster(&self) -> &ClusterHealth {
        &self.cluster
    }

    /// Whether the endpoint's death has been proved. Silence, however long, is not proof.
    pub fn is_dead(&self, endpoint: impl Into<Endpoint>) -> bool {
        self.outbox.transport().is_dead(endpoint.into())
    }

    pub fn health(&self, endpoint: impl Into<Endpoint>) -> Health {
        match endpoint.into() {
            endpoint if endpoint == self.id.into() => Health::Healthy,
            endpoint if self.is_dead(endpoint) => Health::Dead,
            endpoint => self.cluster.health_of_living(endpoint),
        }
    }

    /// When the endpoint was last known to be good. That is now for a healthy endpoint. For a dead endpoint it is the
    /// start of its last silence if this process still knows that, and otherwise now.
    pub fn last_known_good(&self, endpoint: impl Into<Endpoint>) -> Time {
        self.cluster.last_known_good(self.now, endpoint.into())
    }

    /// The health of a process as those who wait for it must take it. A suspect counts as given up on once it has not been
    /// good for `LOSS_DEADLINE`, which can happen if this process's node has counted only a part of that time.
    pub fn health_for_waiters(&self, process: OwnerId) -> Health {
        match self.health(process) {
            Health::Suspect if self.now - self.last_known_good(process) >= LOSS_DEADLINE => Health::GivenUp,
            health => health,
        }
    }

    /// Whether this process has given up on its own node. Its waiters are then told that what they wait for is out of
    /// reach. Its tasks keep their attempts and retries, and continue if the process finds a node again.
    pub fn has_no_node(&self) -> bool {
        self.cluster.own_node_health() == Health::GivenUp
    }

    /// Whether no news can reach this process in time, so that its waiters cannot be left to wait for any.
    pub fn is_out_of_touch(&self) -> bool {
        self.has_no_node() || self.cluster.lag() == Lag::Unexplained
    }

    /// Whether a transfer that began at this time must be waited for no longer, because this driver's link has long been lossy.
    pub fn is_overdue_under_loss(&self, began_at: Time) -> bool {
        self.cluster.long_loss_seen_at().is_some() && self.now - began_at >= SMALL_READ_DEADLINE
    }

    pub fn has_seen_long_loss_since(&self, time: Time) -> bool {
        self.cluster.long_loss_seen_at() >= Some(time)
    }

    /// Whether a node should be given tasks and replicas.
    pub fn is_usable(&self, node: NodeId) -> bool {
        self.cluster.status(node) == Some(MemberStatus::Alive) && self.health(node) == Health::Healthy
    }

    /// Has these nodes count as degraded in this process, in place of any earlier ones. Returns whether that is a change.
    pub fn avoid_nodes(&mut self, nodes: Set<NodeId>) -> bool {
        self.cluster.set_avoided(nodes)
    }

    pub fn is_usable_or_suspect(&self, node: NodeId) -> bool {
        self.cluster.status(node) == Some(MemberStatus::Alive) && self.health(node) <= Health::Suspect
    }

    /// Whether this process's node or the membership has given up on a node whose death has not been proved.
    pub fn is_given_up(&self, node: NodeId) -> bool {
        match self.health(node) {
            Health::Healthy | Health::Suspect => {
                matches!(self.cluster.status(node), Some(MemberStatus::Silent | MemberStatus::Expired))
                    && !self.cluster.may_refute_silence(node)
            }
            health => health == Health::GivenUp,
        }
    }

    /// Whether an endpoint has been silent for so long that nothing is kept for it any more.
    pub fn is_long_silent(&self, endpoint: impl Into<Endpoint> + Copy) -> bool {
        self.health(endpoint) == Health::GivenUp && self.now - self.last_known_good(endpoint) >= FORGET_AFTER
    }

    /// Whether the silence of other processes may be this process's own doing. A worker is cut off while it does not hear
    /// its driver, and a driver while it has no node or is on the smaller side of the cluster.
    pub fn is_cut_off(&self) -> bool {
        if !self.is_driver() {
            return self.job().is_some_and(|job| self.health(job.id.driver) == Health::GivenUp);
        }
        let nodes = || self.cluster.known_nodes().filter(|&node| self.may_be_alive(node));
        self.has_no_node() || 2 * nodes().filter(|&node| self.is_given_up(node)).count() > nodes().count()
    }

    /// Whether a node is not known to be dead, and has not been silent for so long that it has left the cluster.
    pub fn may_be_alive(&self, node: NodeId) -> bool {
        self.cluster.member_state(node).is_some_and(|state| state.status < MemberStatus::Expired)
            && self.health(node) != Health::Dead
    }

    /// Whether a node can be expected to answer a request.
    pub fn may_answer(&self, node: NodeId) -> bool {
        self.cluster.status(node).is_some_and(MemberStatus::is_running) && self.health(node) == Health::Healthy
    }

    /// Whether every node that may be alive is in touch. A node that is not may have what seems to be lost.
    pub fn every_node_may_answer(&self) -> bool {
        self.cluster.known_nodes().all(|node| !self.may_be_alive(node) || self.may_answer(node))
    }
}

/// These methods decide whether a waiter is given an error that is not final. Whatever hands a loss to a waiter asks here.
impl Context {
    fn patience(&self) -> Patience {
        self.job().map(|job| job.origin.patience).unwrap_or_default()
    }

    pub fn has_patience(&self) -> bool {
        !self.patience().0.is_zero()
    }

    /// What [`Self::sits_out`] would return.
    pub fn would_sit_out(&self, failure: &Failure) -> bool {
        matches!(*failure, Failure::Lost { object, cause }
            if !cause.is_final() && self.setbacks.age(self.now(), object.record) < self.patience().0)
    }

    /// A waiter has met this failure. Returns whether it must go on waiting, and ask again for as long as the failure lasts.
    pub fn sits_out(&mut self, failure: &Failure) -> bool {
        let Failure::Lost { object, cause } = *failure else { return false };
        if cause.is_final() || !self.has_patience() {
            return false;
        }
        let (now, is_patient) = (self.now(), self.would_sit_out(failure));
        self.setbacks.meet(now, object.record);
        // Hundreds of workers may wait for one object, so each speaks only once.
        let interval = if self.is_driver() { PROMISED_LIMIT } else { Duration::MAX };
        if is_patient && self.setbacks.take_turn_to_announce(now, interval) {
            let (waited, patience) = (self.setbacks.age(now, object.record).as_secs(), self.patience());
            let who = if self.is_driver() { "The driver" } else { "A task or an actor" };
            self.warn(format!("{who} is waiting for {} ({waited} s of patience={patience}).", awaited(object, cause)));
        }
        is_patient
    }

    pub fn has_setbacks(&self) -> bool {
        !self.setbacks.is_empty()
    }

    pub fn tick_setbacks(&mut self) {
        self.setbacks.tick(self.now);
    }
}
