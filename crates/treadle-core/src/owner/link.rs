//! The one link to this process's node. The owner tells the node whom it depends on and takes its verdicts on them;
//! the only silence that it judges itself is the node's own. A driver then moves to another node.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::failover::{Candidate, Reason};
use super::{Effect, Owner};
use crate::Set;
use crate::protocol::frame::Frame;
use crate::protocol::ids::Endpoint;
use crate::protocol::member::{Health, Member, MemberStatus, health_after};
use crate::protocol::time::Time;
use crate::protocol::timing::{HEARTBEAT_INTERVAL, SUSPECT_AFTER};

/// A holder's death is announced, and delays nobody, so holders are asked after only on every so many pulses.
const WATCH_BORROWERS_EVERY: u64 = 64;

#[derive(Debug)]
pub(super) struct Link {
    node: Arc<Member>,
    pub health: Health,
    broken: bool,
    /// When the node last asked its drivers to move, that was because it was degraded.
    is_degraded: bool,
    /// The cluster has ended this driver's job, so no node will have it.
    disowned: bool,
    /// It has asked for that itself.
    has_said_goodbye: bool,
    unanswered_since: Option<Time>,
    heard_at: Time,
    /// When we last told the node that we are in the middle of a frame.
    receiving_at: Time,
    watch_requested_at: Option<Time>,
    watch_requests: u64,
}

impl Link {
    pub fn new(node: Arc<Member>) -> Self {
        let (unanswered_since, heard_at, receiving_at, watch_requested_at) = Default::default();
        Self {
            node,
            health: Health::Healthy,
            broken: false,
            is_degraded: false,
            disowned: false,
            has_said_goodbye: false,
            unanswered_since,
            heard_at,
            receiving_at,
            watch_requested_at,
            watch_requests: 0,
        }
    }

    pub fn last_known_good(&self, now: Time) -> Time {
        if self.health == Health::Healthy { now } else { now.earlier_by(self.silence(now)) }
    }

    fn silence(&self, now: Time) -> Duration {
        self.unanswered_since.map(|since| now - since).unwrap_or_default()
    }
}

impl Owner {
    pub fn node(&self) -> &Arc<Member> {
        &self.link.node
    }

    /// With no node to talk to, our waiters are told that what they wait for is out of reach. That says nothing of the
    /// tasks themselves, which keep their attempts and retries, and go on if we find a node again.
    pub(super) fn has_no_node(&self) -> bool {
        self.link.health == Health::GivenUp
    }

    /// A driver's link broke: it asks to be reattached at once.
    pub fn link_broke(&mut self) {
        self.link.broken = true;
        self.link.unanswered_since.get_or_insert(self.now);
        self.judge_link();
    }

    /// Bytes have come from the node that do not yet make a frame. A stream moves only while both ends hear each other.
    pub fn mid_frame(&mut self, now: Time) {
        self.now = self.clock.advance(now);
        self.on_sign_of_life(true);
        self.acknowledge_bytes(false);
    }

    /// Tells the node that its bytes are arriving: at once if it has asked, and otherwise once a beat, because its ping
    /// may be far behind the bytes that are arriving now.
    pub(super) fn acknowledge_bytes(&mut self, is_ping: bool) {
        if is_ping || self.now - self.link.receiving_at >= HEARTBEAT_INTERVAL {
            self.link.receiving_at = self.now;
            self.effects.push(Effect::Send(Frame::KeepAlive));
        }
    }

    pub fn reattached(&mut self, now: Time, node: Arc<Member>) {
        self.now = self.clock.advance(now);
        let left = mem::replace(&mut self.link, Link::new(node)).node.id;
        self.failover.on_attached(self.now, self.link.node.id);
        self.view.moved(self.now, left, self.link.node.id);
        self.view.nodes_just_left().for_each(|node| self.transport.probe(self.now, node.into()));
        self.transport.resend(|_| true);
        self.view.following = false;
        self.subscribe_to_membership();
        self.task_counter.tell_again();
        self.declare_demand_again();
        self.watch_again();
        self.read_again();
        self.put_again();
        self.watch_request();
    }

    /// The process is about to end in good order. Poll, and send what comes out.
    pub fn leave(&mut self) {
        if self.id.is_driver() {
            self.link.has_said_goodbye = true;
            self.effects.push(Effect::Send(Frame::Goodbye));
        } else if !self.is_needed() {
            self.release_all_holds();
        }
    }

    pub(super) fn on_taken_for_dead(&mut self) {
        if !mem::replace(&mut self.link.disowned, true) && !self.link.has_said_goodbye {
            let warning = "This driver was out of touch for so long that the cluster ended its job. Call shutdown() and \
                           init() to start another.";
            self.effects.push(Effect::Warn(warning.to_owned()));
            self.judge_link();
        }
    }

    /// `answer` if the frame shows that the node hears us too. A worker's socket cannot be cut one way, so any frame does.
    pub(super) fn on_sign_of_life(&mut self, answer: bool) {
        if !self.link.broken && self.link.unanswered_since.is_some() {
            self.link.heard_at = self.now;
            self.link.unanswered_since.take_if(|_| answer || !self.id.is_driver());
            self.judge_link();
        }
    }

    pub(super) fn tend_link(&mut self) {
        self.view.tick(self.now);
        self.judge_link();
        if self.link.watch_requested_at.is_none_or(|at| self.now - at >= HEARTBEAT_INTERVAL) {
            self.watch_request();
        }
    }

    fn judge_link(&mut self) {
        // Other frames from the node put off suspicion, as heartbeats do between nodes: an answer may be behind them.
        let silence = self.link.silence(self.now);
        let is_unheard = silence.min(self.now - self.link.heard_at) >= SUSPECT_AFTER;
        let health = match health_after(silence) {
            _ if self.link.disowned => Health::GivenUp,
            Health::Healthy if is_unheard || self.link.broken => Health::Suspect,
            health => health,
        };
        if mem::replace(&mut self.link.health, health) != health {
            self.view.note_change_in_everyone();
        }
        let has_left = self.view.status(self.link.node.id) == Some(MemberStatus::Dead);
        match health {
            Health::Healthy => {}
            _ if self.link.broken && !has_left => self.look_for_another_node(Reason::LinkClosed),
            _ => self.look_for_another_node(Reason::NodeLost),
        }
    }

    /// Whether all that is wrong with this process's node is that it loses packets on the way to other machines.
    pub fn node_is_only_degraded(&self) -> bool {
        self.link.health == Health::Healthy && self.link.is_degraded
    }

    pub(super) fn on_node_cut_off(&mut self, is_degraded: bool) {
        self.link.is_degraded = is_degraded;
        // A driver may have chosen to stay with a node that is cut off, but only because that node still hears it.
        let hears_us = self.link.silence(self.now) < SUSPECT_AFTER;
        self.look_for_another_node(if hears_us { Reason::NodeCutOff } else { Reason::NodeLost });
    }

    /// Asks the shell to move a driver, unless it has only just been asked to.
    fn look_for_another_node(&mut self, reason: Reason) {
        if !self.id.is_driver() || self.link.disowned || !self.failover.take_turn(self.now) {
            return;
        }
        let others = self.view.members().into_iter().filter(|member| member.id != self.link.node.id);
        // A node that is cut off suspects everyone, so its verdicts say nothing about the others.
        let looks_healthy = |node| match reason {
            Reason::NodeCutOff => self.view.status(node) == Some(MemberStatus::Alive),
            Reason::LinkClosed | Reason::NodeLost => self.view.looks_well(node),
        };
        let mut others: Vec<Candidate> =
            others.map(|member| Candidate { looks_healthy: looks_healthy(member.id), member }).collect();
        self.rng.shuffle(&mut others);
        let candidates = self.failover.choose(self.now, reason, &self.link.node, others);
        self.effects.extend((!candidates.is_empty()).then_some(Effect::Reattach(candidates)));
    }

    fn watch_request(&mut self) {
        let mut watching: Set<Endpoint> = Set::default();
        watching.extend(self.flights.busy_nodes().chain(self.repairs.holders()).map(Endpoint::Node));
        watching.extend(self.actors.hosts().chain(self.callers.hosts()).map(Endpoint::Node));
        watching.extend(self.lenders_to_watch().map(Endpoint::Owner));
        watching.extend(self.loans.borrowers().chain(self.view.nodes_just_left().map(Endpoint::Node)));
        watching.extend(self.inheritance_watch_list());
        watching.extend(self.operations.awaited().into_iter().chain(self.look_ahead.holders().map(Endpoint::Node)));
        self.link.watch_requests += 1;
        if self.link.watch_requests.is_multiple_of(WATCH_BORROWERS_EVERY) {
            watching.extend(self.borrowers.iter().map(Endpoint::Owner).chain(self.transport.undelivered()));
        }
        watching.retain(|&endpoint| endpoint != self.id.into() && !self.transport.is_dead(endpoint));

        self.link.watch_requested_at = Some(self.now);
        if !watching.is_empty() || !self.operations.is_empty() || self.id.is_driver() {
            self.link.unanswered_since.get_or_insert(self.now);
            self.effects.push(Effect::Send(Frame::WatchRequest { watching: watching.into_iter().collect() }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::{NodeId, OwnerId};

    #[test]
    fn a_driver_is_warned_that_its_job_has_ended_unless_it_asked_for_that() {
        for says_goodbye in [false, true] {
            let id = NodeId::from_bits(1);
            let mut driver = Owner::worker(OwnerId::driver(id, 1), Member::sample(id), 0, Time(0));
            if says_goodbye {
                driver.leave();
            }
            driver.on_taken_for_dead();
            assert_eq!(driver.effects.iter().any(|effect| matches!(effect, Effect::Warn(_))), !says_goodbye);
        }
    }

    #[test]
    fn a_worker_that_is_deaf_behind_a_long_frame_tells_its_node_that_it_is_alive() {
        let id = NodeId::from_bits(1);
        let (mut worker, mut effects) =
            (Owner::worker(OwnerId::worker(id, 1), Member::sample(id), 0, Time(0)), Vec::new());
        for now in (1..=20).map(|nth| Time(0) + HEARTBEAT_INTERVAL * nth / 4) {
            worker.mid_frame(now);
            worker.poll(now, &mut effects);
        }
        assert_eq!(effects.iter().filter(|effect| matches!(effect, Effect::Send(Frame::KeepAlive))).count(), 5);
    }
}
