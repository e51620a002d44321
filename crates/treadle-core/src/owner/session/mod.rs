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
mod packet_loss;
mod setbacks;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use self::cluster_health::{HealthChanges, Reach};
pub use self::context::Context;
use self::failover::{Candidate, Failover, MoveReason};
pub use self::inbound::Inbound;
use self::inbound::InboundQueue;
use self::link::{Lag, Link};
pub use self::outbox::OutgoingTask;
use self::packet_loss::PacketLoss;
use super::types::Effect;
use crate::Set;
use crate::protocol::frame::{Frame, HealthReport, Packet};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::link_quality::DriverLinkSample;
use crate::protocol::member::{Health, Isolation, Member, MemberState, MemberStatus};
use crate::protocol::message::{Message, OwnerToNode, OwnerToOwner};
use crate::protocol::scale::Scale;
use crate::protocol::task::Job;
use crate::protocol::time::Time;
use crate::protocol::timing::LEAVE_LOSSY_LINK_AFTER;
use crate::protocol::wire::Blob;

#[derive(Debug)]
pub struct Session {
    link: Link,
    packet_loss: PacketLoss,
    failover: Failover,
    inbound: InboundQueue,
}

impl Session {
    pub fn new(node: Arc<Member>) -> Self {
        Self {
            link: Link::default(),
            packet_loss: PacketLoss::default(),
            failover: Failover::new(node),
            inbound: InboundQueue::default(),
        }
    }

    pub fn advance_clock(&mut self, ctx: &mut Context, now: Time) {
        ctx.now = ctx.clock.advance(now);
    }

    pub fn set_scale(&mut self, ctx: &mut Context, scale: Scale) {
        ctx.outbox.transport_mut().scale = scale;
    }

    pub fn set_job(&mut self, ctx: &mut Context, job: Arc<Job>) {
        ctx.job = Some(job);
    }

    /// Replaces the job's setup. Nodes that know the job already are sent it again before their next task.
    pub fn amend_setup(&mut self, ctx: &mut Context, setup: Blob) {
        ctx.job = ctx.job.as_deref().map(|job| Arc::new(Job { setup, ..job.clone() }));
        ctx.nodes_with_job.clear();
    }

    /// Returns the messages that this packet makes deliverable, in order.
    pub fn receive(&mut self, ctx: &mut Context, packet: Packet) -> impl IntoIterator<Item = Message> + use<> {
        ctx.cluster.heard_from(packet.from);
        ctx.outbox.transport_mut().receive(ctx.now, packet).messages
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

    pub fn has_messages_to_self(&self, ctx: &Context) -> bool {
        ctx.outbox.has_messages_to_self()
    }

    pub fn next_message_to_self(&mut self, ctx: &mut Context) -> Option<OwnerToOwner> {
        ctx.outbox.next_message_to_self()
    }

    /// A warning that a component of a worker has raised. The `Owner` forwards it to the driver as a printed line.
    pub fn next_warning(&mut self, ctx: &mut Context) -> Option<String> {
        ctx.worker_warnings.pop_front()
    }

    /// Moves every effect, and every packet that can be sent now, to `effects`.
    pub fn flush(&mut self, ctx: &mut Context, effects: &mut Vec<Effect>) {
        ctx.outbox.flush(ctx.now, effects);
    }

    pub fn tick_transport(&mut self, ctx: &mut Context) {
        ctx.outbox.transport_mut().tick(ctx.now);
    }

    pub fn transport_needs_ticks(&self, ctx: &Context) -> bool {
        ctx.outbox.transport().needs_ticks()
    }

    /// Takes in one entry of the membership. Returns whether it is the news that the node is dead.
    pub fn update_member(&mut self, ctx: &mut Context, from: NodeId, state: MemberState) -> bool {
        for earlier in ctx.cluster.earlier_members_at_address_of(&state.member) {
            ctx.send_to_own_node(OwnerToNode::RecallMember(earlier));
        }
        ctx.cluster.update_member(ctx.now, from, state)
    }

    /// Call this after the last entry of each membership message.
    pub fn finish_membership_update(&mut self, ctx: &mut Context) {
        ctx.cluster.finish_membership_update();
    }

    pub fn set_partitioned(&mut self, ctx: &mut Context, nodes: Vec<NodeId>) {
        ctx.cluster.set_partitioned(nodes);
    }

    /// Replaces the list of unhealthy endpoints. Returns the endpoints whose health has changed.
    pub fn set_unhealthy(&mut self, ctx: &mut Context, report: HealthReport) -> Vec<Endpoint> {
        self.link.set_own_health(report.iter().find(|it| it.endpoint == ctx.id().into()).map(|it| it.health));
        let changed = ctx.cluster.set_unhealthy(ctx.now, report);
        for &recovered in changed.iter().filter(|&&endpoint| !ctx.cluster.is_reported_unhealthy(endpoint)) {
            ctx.outbox.transport_mut().forget_probes(recovered);
        }
        changed
    }

    /// Drops the channels to a dead endpoint. Returns whether its death is news.
    pub fn mark_dead(&mut self, ctx: &mut Context, endpoint: Endpoint) -> bool {
        let is_news = endpoint != ctx.id().into() && ctx.outbox.transport_mut().mark_dead(ctx.now, endpoint);
        if let (true, Endpoint::Node(node)) = (is_news, endpoint) {
            ctx.nodes_with_job.remove(&node);
            // A node's workers die with it.
            ctx.cluster.note_changes(HealthChanges::EVERYONE);
        }
        is_news
    }

    pub fn note_health_changes(&mut self, ctx: &mut Context, changes: HealthChanges) {
        ctx.cluster.note_changes(changes);
    }

    pub fn take_health_changes(&mut self, ctx: &mut Context) -> HealthChanges {
        ctx.cluster.take_changes()
    }

    /// Tells the node that its bytes are arriving. That is done at once if the node has asked, and otherwise once in each
    /// heartbeat interval, because the node's ping may be far behind the bytes that are arriving now.
    pub fn acknowledge_bytes(&mut self, ctx: &mut Context, is_ping: bool) {
        if self.link.take_keep_alive_turn(ctx.now, is_ping) {
            ctx.emit(Effect::Send(Frame::KeepAlive));
        }
    }

    /// Bytes have come from the node. `is_answer` is true if they show that the node hears this process too.
    pub fn on_sign_of_life(&mut self, ctx: &mut Context, is_answer: bool) {
        // A worker's Unix socket cannot fail in one direction only, so any frame counts as an answer.
        if self.link.on_sign_of_life(ctx.now, is_answer || !ctx.is_driver()) {
            self.judge_link(ctx);
        }
    }

    /// While TCP repairs a loss, no byte behind the gap reaches either process, although the link may be working at full
    /// speed. On a slow link that takes seconds, and a move would only begin the transfer again.
    pub fn on_link_sampled(&mut self, ctx: &mut Context, sample: DriverLinkSample) {
        self.packet_loss.add(ctx.now, sample);
        if sample.received.after_a_loss > 0 {
            self.on_sign_of_life(ctx, true);
            self.acknowledge_bytes(ctx, false);
        } else if sample.is_working_off_a_backlog {
            // The kernel of a node that is paused takes in bytes too.
            self.on_sign_of_life(ctx, false);
        }
    }

    fn lag(&self, now: Time) -> Lag {
        self.link.lag(now, self.packet_loss.is_lossy(now))
    }

    pub fn on_watch_request_answered(&mut self, ctx: &mut Context) {
        self.link.end_round_trip();
        if self.lag(ctx.now) == Lag::None {
            ctx.cluster.set_lag(Lag::None);
        }
    }

    /// Call this at each tick during a large upload.
    pub fn excuse_lag(&mut self, ctx: &Context) {
        self.link.excuse_lag(ctx.now);
    }

    pub fn on_link_broken(&mut self, ctx: &mut Context) {
        self.link.on_broken(ctx.now);
        self.judge_link(ctx);
    }

    /// The node says that the cluster has ended this driver's job.
    pub fn on_declared_dead(&mut self, ctx: &mut Context) {
        if self.link.on_job_ended() {
            let warning = "This driver was out of touch for so long that the cluster ended its job. Call shutdown() and \
                           init() to start another.";
            ctx.emit(Effect::Warn(warning.to_owned()));
            self.judge_link(ctx);
        }
    }

    /// This process's node says that it cannot reach the rest of the cluster properly, so a driver looks for another
    /// node. `is_degraded` is true if the node's transfers are failing, and false if the node is partitioned from the
    /// others.
    pub fn on_node_isolated(&mut self, ctx: &mut Context, isolation: Isolation, is_degraded: bool) {
        self.link.set_node_degraded(is_degraded);
        // A driver may have chosen to stay with an isolated node, but only because that node still hears the driver.
        let reason =
            if self.link.node_hears_us(ctx.now) { MoveReason::NodeIsolated(isolation) } else { MoveReason::NodeLost };
        self.look_for_another_node(ctx, reason);
    }

    pub fn node_is_only_degraded(&self, ctx: &Context) -> bool {
        ctx.cluster.own_node_health() == Health::Healthy && self.link.is_node_degraded()
    }

    pub fn say_goodbye(&mut self, ctx: &mut Context) {
        self.link.on_goodbye_sent();
        ctx.emit(Effect::Send(Frame::Goodbye));
    }

    pub fn on_reattached(&mut self, ctx: &mut Context, node: Arc<Member>) {
        self.link.on_replaced(ctx.now, self.packet_loss.is_lossy(ctx.now));
        self.failover.on_attached();
        // Every put is offered again. The new node has reserved no memory for the values that were meant for the old one.
        // Every read is repeated too, and a driver that came back would be sent the answers to its old reads first.
        let is_repeated =
            |it: &Message| matches!(it, Message::OwnerToNode(OwnerToNode::Put { .. } | OwnerToNode::Read { .. }));
        let old_node = ctx.node().id.into();
        ctx.cluster.on_moved(ctx.now, node);
        let transport = ctx.outbox.transport_mut();
        transport.withdraw(old_node, is_repeated);
        ctx.cluster.nodes_just_left().for_each(|node| transport.probe(ctx.now, node.into()));
        transport.resend(|_| true);
        ctx.is_subscribed_to_membership = false;
        ctx.subscribe_to_membership();
    }

    /// Returns whether it is time to call [`Self::send_watch_request`].
    pub fn tick(&mut self, ctx: &mut Context) -> bool {
        ctx.cluster.tick(ctx.now);
        self.judge_link(ctx);
        ctx.cluster.set_lag(self.lag(ctx.now));
        if self.link.health(ctx.now) != Health::Healthy {
            self.packet_loss.on_silence(ctx.now);
        }
        ctx.cluster.set_long_loss_seen_at(self.packet_loss.long_loss_seen_at(ctx.now));
        self.link.is_watch_request_due(ctx.now)
    }

    pub fn needs_ticks(&self, ctx: &Context) -> bool {
        ctx.is_driver() || ctx.cluster.needs_ticks()
    }

    /// Asks the node about the health of those that this process depends on. A borrower's death is announced anyway, and
    /// delays nobody, so `borrowers` are included only now and then.
    pub fn send_watch_request(
        &mut self,
        ctx: &mut Context,
        mut watching: Set<Endpoint>,
        borrowers: impl Iterator<Item = OwnerId>,
    ) {
        watching.extend(ctx.cluster.nodes_just_left().map(Endpoint::Node));
        if self.link.count_watch_request(ctx.now) {
            watching.extend(borrowers.map(Endpoint::Owner).chain(ctx.outbox.transport().undelivered()));
        }
        watching.retain(|&endpoint| endpoint != ctx.id().into() && !ctx.is_dead(endpoint));
        if !watching.is_empty() || ctx.open_operations() > 0 || ctx.is_driver() {
            self.link.expect_answer(ctx.now);
            if ctx.is_remote {
                self.link.begin_round_trip(ctx.now);
            }
            let (watching, lossy_for) = (watching.into_iter().collect(), self.packet_loss.lossy_for(ctx.now));
            ctx.emit(Effect::Send(Frame::WatchRequest { watching, lossy_for }));
        }
    }

    /// Records the health of this process's own node. A driver whose node is not healthy looks for another.
    fn judge_link(&mut self, ctx: &mut Context) {
        let cannot_wait = self.link.has_long_been_silent(ctx.now) && ctx.cluster.is_verdict_overdue(ctx.now);
        let health = if cannot_wait { Health::GivenUp } else { self.link.health(ctx.now) };
        ctx.cluster.set_own_node_health(ctx.now, health, self.link.unanswered_since());
        let has_left = ctx.cluster.status(ctx.node().id) == Some(MemberStatus::Dead);
        let is_report_late = self.link.report_awaited_since().is_some_and(|at| ctx.now - at >= LEAVE_LOSSY_LINK_AFTER);
        // Reports overtake other messages, so they may be on time while nothing else gets through.
        let is_held_up = is_report_late || self.link.is_suspected_by_node();
        match health {
            Health::Healthy if is_held_up && self.packet_loss.take_turn_to_escape(ctx.now) => {
                self.look_for_another_node(ctx, MoveReason::LinkLossy)
            }
            Health::Healthy => {}
            _ if self.link.is_broken() && !has_left => self.look_for_another_node(ctx, MoveReason::LinkClosed),
            _ => self.look_for_another_node(ctx, MoveReason::NodeLost),
        }
    }

    /// Asks the shell to move a driver, unless the shell has only just been asked.
    fn look_for_another_node(&mut self, ctx: &mut Context, reason: MoveReason) {
        if !ctx.is_driver() || self.link.has_job_ended() || !self.failover.take_turn(ctx.now) {
            return;
        }
        let others = ctx.cluster.members().filter(|member| member.id != ctx.node().id).cloned();
        // An isolated node suspects everyone, so its health reports say nothing about the other nodes.
        let looks_healthy = |node| match reason {
            MoveReason::NodeIsolated(_) | MoveReason::LinkLossy => {
                ctx.cluster.status(node) == Some(MemberStatus::Alive)
            }
            MoveReason::LinkClosed | MoveReason::NodeLost => ctx.cluster.looked_healthy_to_own_node(node),
        };
        let mut others: Vec<Candidate> =
            others.map(|member| Candidate { looks_healthy: looks_healthy(member.id), member }).collect();
        ctx.rng().shuffle(&mut others);
        let mut candidates = self.failover.choose(ctx.now, reason, ctx.node(), others);
        // A lossy link often falls silent for a few seconds. That is no reason to cross a partition, away from whatever the
        // job has stored on this side of it.
        if reason == MoveReason::NodeLost && self.link.may_only_be_lossy(ctx.now) {
            candidates.retain(|member| ctx.health(member.id) != Health::GivenUp);
        }
        // Another node may have been started at the address of one that has gone, and may be the only one within reach.
        if self.link.is_broken() && candidates.iter().all(|member| member.id != ctx.node().id) {
            candidates.push(ctx.node().clone());
        }
        if !candidates.is_empty() {
            ctx.emit(Effect::Reattach(candidates, reason.isolation()));
        }
    }

    pub fn check_invariants(&self, ctx: &Context) {
        self.inbound.check_invariants();
        ctx.outbox.check_invariants();
        ctx.cluster.check_invariants();
        assert!(ctx.nodes_with_job.is_empty() || ctx.job.is_some(), "a node was sent a job that this process lacks");
    }
}
