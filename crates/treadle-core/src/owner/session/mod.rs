//! This process's connection to the cluster: its one link to a node, what it believes of everyone's health, and its
//! outgoing messages.
//!
//! The component has two faces. [`Context`] is what every other component is given: the time, the random numbers, the
//! outbox, and a read-only view of the cluster's health. [`Session`] is held only by the `Owner`, and is the only way to
//! change the time or that view.
//!
//! **Guarantees.** The only silence that this process judges by itself is that of its own node. It takes everyone else's
//! health from that node. Messages to one node arrive in the order in which components sent them (`outbox`). A driver
//! that loses its node asks the shell to attach it to another.
//!
//! **Left to others.** The session only records that someone's health has changed. The `Owner` tells the components that
//! must act on the change. Retransmission is left to the transport, and dialling to the shell.
//!
//! **Where a new rule goes.** A rule about the order of outgoing messages goes in `outbox`. A new way to judge a node goes
//! in `context`, beside `is_usable`. A rule about which node a driver moves to goes in `failover`.

mod blackouts;
mod cluster_health;
mod context;
mod failover;
mod inbound;
mod link;
mod operations;
mod outbox;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use self::cluster_health::HealthChanges;
pub use self::context::Context;
use self::failover::{Candidate, Failover, MoveReason};
pub use self::inbound::Inbound;
use self::inbound::InboundQueue;
use self::link::Link;
pub use self::outbox::OutgoingTask;
use super::types::Effect;
use crate::Set;
use crate::protocol::frame::{Frame, HealthReport, Packet};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, Member, MemberState, MemberStatus};
use crate::protocol::message::{Message, OwnerToOwner};
use crate::protocol::task::Job;
use crate::protocol::time::Time;
use crate::protocol::wire::Blob;

#[derive(Debug)]
pub struct Session {
    link: Link,
    failover: Failover,
    inbound: InboundQueue,
}

impl Session {
    pub fn new(node: Arc<Member>) -> Self {
        Self { link: Link::default(), failover: Failover::new(node), inbound: InboundQueue::default() }
    }

    pub fn advance_clock(&mut self, cx: &mut Context, now: Time) {
        cx.now = cx.clock.advance(now);
    }

    pub fn set_job(&mut self, cx: &mut Context, job: Arc<Job>) {
        cx.job = Some(job);
    }

    /// Replaces the job's setup. Nodes that know the job already are sent it again before their next task.
    pub fn amend_setup(&mut self, cx: &mut Context, setup: Blob) {
        cx.job = cx.job.as_deref().map(|job| Arc::new(Job { setup, ..job.clone() }));
        cx.nodes_with_job.clear();
    }

    /// Returns the messages that this packet makes deliverable, in order.
    pub fn receive(&mut self, cx: &mut Context, packet: Packet) -> impl IntoIterator<Item = Message> + use<> {
        cx.cluster.heard_from(packet.from);
        cx.outbox.transport_mut().receive(cx.now, packet).messages
    }

    pub fn queue_inbound(&mut self, inbound: Inbound) {
        self.inbound.push(inbound);
    }

    /// The oldest inbound item, unless this poll has handled its share.
    pub fn next_inbound(&mut self) -> Option<Inbound> {
        self.inbound.pop()
    }

    pub fn has_inbound(&self) -> bool {
        !self.inbound.is_empty()
    }

    pub fn renew_inbound_allowance(&mut self) {
        self.inbound.renew_allowance();
    }

    pub fn has_messages_to_self(&self, cx: &Context) -> bool {
        cx.outbox.has_messages_to_self()
    }

    pub fn next_message_to_self(&mut self, cx: &mut Context) -> Option<OwnerToOwner> {
        cx.outbox.next_message_to_self()
    }

    /// A warning that a component of a worker has raised. The `Owner` forwards it to the driver as a printed line.
    pub fn next_warning(&mut self, cx: &mut Context) -> Option<String> {
        cx.worker_warnings.pop_front()
    }

    /// Moves every effect, and every packet that can be sent now, to `effects`.
    pub fn flush(&mut self, cx: &mut Context, effects: &mut Vec<Effect>) {
        cx.outbox.flush(cx.now, effects);
    }

    pub fn tick_transport(&mut self, cx: &mut Context) {
        cx.outbox.transport_mut().tick(cx.now);
    }

    pub fn transport_needs_ticks(&self, cx: &Context) -> bool {
        cx.outbox.transport().needs_ticks()
    }

    /// Takes in one entry of the membership. Returns whether it is the news that the node is dead.
    pub fn update_member(&mut self, cx: &mut Context, state: MemberState) -> bool {
        cx.cluster.update_member(cx.now, state)
    }

    /// Call this after the last entry of each membership message.
    pub fn finish_membership_update(&mut self, cx: &mut Context) {
        cx.cluster.finish_membership_update();
    }

    pub fn set_partitioned(&mut self, cx: &mut Context, nodes: Vec<NodeId>) {
        cx.cluster.set_partitioned(nodes);
    }

    /// Replaces the list of unhealthy endpoints. Returns the endpoints whose health has changed.
    pub fn set_unhealthy(&mut self, cx: &mut Context, report: HealthReport) -> Vec<Endpoint> {
        let changed = cx.cluster.set_unhealthy(cx.now, report);
        for &recovered in changed.iter().filter(|&&endpoint| !cx.cluster.is_reported_unhealthy(endpoint)) {
            cx.outbox.transport_mut().forget_probes(recovered);
        }
        changed
    }

    /// Drops the channels to a dead endpoint. Returns whether its death is news.
    pub fn mark_dead(&mut self, cx: &mut Context, endpoint: Endpoint) -> bool {
        let is_news = endpoint != cx.id().into() && cx.outbox.transport_mut().mark_dead(cx.now, endpoint);
        if let (true, Endpoint::Node(node)) = (is_news, endpoint) {
            cx.nodes_with_job.remove(&node);
            // A node's workers die with it.
            cx.cluster.note_changes(HealthChanges::EVERYONE);
        }
        is_news
    }

    pub fn note_health_changes(&mut self, cx: &mut Context, changes: HealthChanges) {
        cx.cluster.note_changes(changes);
    }

    pub fn take_health_changes(&mut self, cx: &mut Context) -> HealthChanges {
        cx.cluster.take_changes()
    }

    /// Tells the node that its bytes are arriving. That is done at once if the node has asked, and otherwise once in each
    /// heartbeat interval, because the node's ping may be far behind the bytes that are arriving now.
    pub fn acknowledge_bytes(&mut self, cx: &mut Context, is_ping: bool) {
        if self.link.take_keep_alive_turn(cx.now, is_ping) {
            cx.emit(Effect::Send(Frame::KeepAlive));
        }
    }

    /// Bytes have come from the node. `is_answer` is true if they show that the node hears this process too.
    pub fn on_sign_of_life(&mut self, cx: &mut Context, is_answer: bool) {
        // A worker's Unix socket cannot fail in one direction only, so any frame counts as an answer.
        if self.link.on_sign_of_life(cx.now, is_answer || !cx.is_driver()) {
            self.judge_link(cx);
        }
    }

    pub fn on_link_broken(&mut self, cx: &mut Context) {
        self.link.on_broken(cx.now);
        self.judge_link(cx);
    }

    /// The node says that the cluster has ended this driver's job.
    pub fn on_declared_dead(&mut self, cx: &mut Context) {
        if self.link.on_job_ended() {
            let warning = "This driver was out of touch for so long that the cluster ended its job. Call shutdown() and \
                           init() to start another.";
            cx.emit(Effect::Warn(warning.to_owned()));
            self.judge_link(cx);
        }
    }

    /// This process's node says that it cannot reach the rest of the cluster properly, so a driver looks for another
    /// node. `is_degraded` is true if the node's transfers are failing, and false if the node is partitioned from the
    /// others.
    pub fn on_node_isolated(&mut self, cx: &mut Context, is_degraded: bool) {
        self.link.set_node_degraded(is_degraded);
        // A driver may have chosen to stay with an isolated node, but only because that node still hears the driver.
        let reason = if self.link.node_hears_us(cx.now) { MoveReason::NodeIsolated } else { MoveReason::NodeLost };
        self.look_for_another_node(cx, reason);
    }

    pub fn node_is_only_degraded(&self, cx: &Context) -> bool {
        cx.cluster.own_node_health() == Health::Healthy && self.link.is_node_degraded()
    }

    pub fn say_goodbye(&mut self, cx: &mut Context) {
        self.link.on_goodbye_sent();
        cx.emit(Effect::Send(Frame::Goodbye));
    }

    pub fn on_reattached(&mut self, cx: &mut Context, node: Arc<Member>) {
        self.link = Link::default();
        self.failover.on_attached(cx.now, node.id);
        cx.cluster.on_moved(cx.now, node);
        let transport = cx.outbox.transport_mut();
        cx.cluster.nodes_just_left().for_each(|node| transport.probe(cx.now, node.into()));
        transport.resend(|_| true);
        cx.is_subscribed_to_membership = false;
        cx.subscribe_to_membership();
    }

    /// Returns whether it is time to call [`Self::send_watch_request`].
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        cx.cluster.tick(cx.now);
        self.judge_link(cx);
        self.link.is_watch_request_due(cx.now)
    }

    pub fn needs_ticks(&self, cx: &Context) -> bool {
        cx.is_driver() || cx.cluster.needs_ticks()
    }

    /// Asks the node about the health of those that this process depends on. A borrower's death is announced anyway, and
    /// delays nobody, so `borrowers` are included only now and then.
    pub fn send_watch_request(
        &mut self,
        cx: &mut Context,
        mut watching: Set<Endpoint>,
        borrowers: impl Iterator<Item = OwnerId>,
    ) {
        watching.extend(cx.cluster.nodes_just_left().map(Endpoint::Node));
        if self.link.count_watch_request(cx.now) {
            watching.extend(borrowers.map(Endpoint::Owner).chain(cx.outbox.transport().undelivered()));
        }
        watching.retain(|&endpoint| endpoint != cx.id().into() && !cx.is_dead(endpoint));
        if !watching.is_empty() || cx.open_operations() > 0 || cx.is_driver() {
            self.link.expect_answer(cx.now);
            cx.emit(Effect::Send(Frame::WatchRequest { watching: watching.into_iter().collect() }));
        }
    }

    /// Records the health of this process's own node. A driver whose node is not healthy looks for another.
    fn judge_link(&mut self, cx: &mut Context) {
        let health = self.link.health(cx.now);
        cx.cluster.set_own_node_health(cx.now, health, self.link.unanswered_since());
        let has_left = cx.cluster.status(cx.node().id) == Some(MemberStatus::Dead);
        match health {
            Health::Healthy => {}
            _ if self.link.is_broken() && !has_left => self.look_for_another_node(cx, MoveReason::LinkClosed),
            _ => self.look_for_another_node(cx, MoveReason::NodeLost),
        }
    }

    /// Asks the shell to move a driver, unless the shell has only just been asked.
    fn look_for_another_node(&mut self, cx: &mut Context, reason: MoveReason) {
        if !cx.is_driver() || self.link.has_job_ended() || !self.failover.take_turn(cx.now) {
            return;
        }
        let others = cx.cluster.members().filter(|member| member.id != cx.node().id).cloned();
        // An isolated node suspects everyone, so its health reports say nothing about the other nodes.
        let looks_healthy = |node| match reason {
            MoveReason::NodeIsolated => cx.cluster.status(node) == Some(MemberStatus::Alive),
            MoveReason::LinkClosed | MoveReason::NodeLost => cx.cluster.looked_healthy_to_own_node(node),
        };
        let mut others: Vec<Candidate> =
            others.map(|member| Candidate { looks_healthy: looks_healthy(member.id), member }).collect();
        cx.rng().shuffle(&mut others);
        let candidates = self.failover.choose(cx.now, reason, cx.node(), others);
        if !candidates.is_empty() {
            cx.emit(Effect::Reattach(candidates));
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        self.inbound.check_invariants();
        cx.outbox.check_invariants();
        cx.cluster.check_invariants();
        assert!(cx.nodes_with_job.is_empty() || cx.job.is_some(), "a node was sent a job that this process lacks");
    }
}
