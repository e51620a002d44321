//! Connects the `transfer_monitor` to the rest of the node: it feeds it, sends its test transfers and stall notices,
//! and lists this node as degraded while the monitor finds it at fault. The monitor's verdicts on peers take effect
//! through `Node::health`, so pushes, fetches and owners react to them just as they do to silence.

use std::sync::LazyLock;

use super::transfer_monitor::{TEST_TRANSFER_BYTES, Test};
use crate::node::{Effect, Incident, Node};
use crate::protocol::frame::{Frame, Lane};
use crate::protocol::ids::{Endpoint, NodeId};
use crate::protocol::link_quality::{LinkSample, StallNotice};
use crate::protocol::member::{Health, MemberState, MemberStatus};
use crate::protocol::message::GossipUpdate;
use crate::protocol::timing::{GIVE_UP_AFTER, SUSPECT_AFTER};
use crate::protocol::wire::Blob;

static PADDING: LazyLock<Blob> = LazyLock::new(|| vec![0; TEST_TRANSFER_BYTES].into());

impl Node {
    pub(crate) fn on_link_sample(&mut self, node: NodeId, lane: Lane, sample: &LinkSample) {
        if self.is_addressable(node) {
            self.transfers.on_sample(self.now, node, lane, sample);
            self.send_test_transfers();
        }
    }

    pub(crate) fn on_stall_notice(&mut self, node: NodeId, notice: StallNotice) {
        let Some(member) = self.member(node).filter(|_| self.is_addressable(node)).cloned() else { return };
        self.transfers.on_stall_notice(self.now, node, notice.is_sending_stalled);
        if let Some(incarnation) = notice.degraded_incarnation {
            self.hear(
                GossipUpdate::Node(MemberState { member, incarnation, status: MemberStatus::Degraded }),
                Some(node),
            );
        }
    }

    pub(crate) fn on_test_transfer(&mut self, node: NodeId, lane: Lane, echo: bool) {
        if echo {
            self.send_test_transfer(Test { node, lane, padding_bytes: TEST_TRANSFER_BYTES, echo: false });
        }
    }

    pub(crate) fn tend_transfers(&mut self) {
        for node in self.transfers.peers().collect::<Vec<_>>() {
            let silence = self.liveness.silence(self.now, node.into());
            if silence >= SUSPECT_AFTER {
                self.transfers.on_silence(self.now, node, silence);
            }
        }
        self.report_degraded_nodes_that_fell_silent();
        let membership = &self.membership;
        self.transfers
            .tick(self.now, |node| membership.member_state(node).is_some_and(|it| it.status != MemberStatus::Dead));
        if self.transfers.wants_controls() {
            self.choose_controls();
        }
        for node in self.transfers.in_doubt().collect::<Vec<_>>() {
            self.keep_direct(node);
            self.liveness.watch(self.now, node.into());
        }
        self.send_test_transfers();
        self.send_spot_check();
        self.publish_degradation();
        self.update_stall_notices();
    }

    /// The nodes and watched processes that are unhealthy only because transfers with them fail.
    pub(super) fn stalled_endpoints(&self) -> Vec<Endpoint> {
        if self.transfers.is_idle() {
            return Vec::new();
        }
        let nodes = self.transfers.unhealthy().map(Endpoint::Node);
        let endpoints = nodes.chain(self.liveness.watched_processes().map(Endpoint::Owner));
        let is_stalled = |&endpoint: &Endpoint| self.transfers.health(self.node_of(endpoint)) != Health::Healthy;
        endpoints.filter(is_stalled).filter(|&endpoint| self.liveness.health(endpoint) == Health::Healthy).collect()
    }

    /// The failure detector's probes may not reach such a node. Listing it as silent would hide the better diagnosis.
    pub(super) fn is_degraded_but_heard(&self, node: NodeId) -> bool {
        self.membership.status(node) == MemberStatus::Degraded
            && self.liveness.silence(self.now, node.into()) < GIVE_UP_AFTER
    }

    fn report_degraded_nodes_that_fell_silent(&mut self) {
        let given_up =
            self.liveness.watched_nodes().filter(|&node| self.liveness.health(node.into()) == Health::GivenUp);
        let degraded = given_up.filter(|&node| self.membership.status(node) == MemberStatus::Degraded);
        for node in degraded.filter(|&node| !self.is_degraded_but_heard(node)).collect::<Vec<_>>() {
            self.report_silent(node);
        }
    }

    /// Controls are nodes that are watched anyway, so that choosing them does not spread the trouble to new links.
    /// A sound link within this machine says nothing of the network, but a failing one points to this node.
    fn choose_controls(&mut self) {
        let is_heard_afar = |node: NodeId| {
            node.machine() != self.me.id.machine() && self.liveness.health(node.into()) == Health::Healthy
        };
        let is_suitable = |&node: &NodeId| self.transfers.health(node) != Health::Healthy || is_heard_afar(node);
        let mut candidates: Vec<NodeId> = self.liveness.watched_nodes().filter(is_suitable).collect();
        candidates.retain(|&node| self.is_addressable(node));
        self.rng.shuffle(&mut candidates);
        self.transfers.add_controls(candidates);
    }

    /// Neighbours have a link anyway, and every node is the neighbour of several.
    fn send_spot_check(&mut self) {
        let is_suitable =
            |node: &NodeId| node.machine() != self.me.id.machine() && !self.liveness.is_late(self.now, *node);
        let choose = || self.rng.choice(self.gossip.neighbours().filter(is_suitable).collect::<Vec<_>>());
        self.transfers.take_spot_check(self.now, choose).into_iter().for_each(|test| self.send_test_transfer(test));
    }

    fn send_test_transfers(&mut self) {
        self.transfers.take_tests(self.now).into_iter().for_each(|test| self.send_test_transfer(test));
    }

    fn send_test_transfer(&mut self, Test { node, lane, padding_bytes, echo }: Test) {
        let padding = Blob(PADDING.slice(..padding_bytes));
        self.send_directly(node, Frame::TestTransfer { lane, echo, padding });
    }

    /// A node that is draining already takes no work, and stays listed as draining.
    pub(super) fn publish_degradation(&mut self) {
        let MemberState { status, incarnation, .. } = *self.membership.own();
        match (status, self.transfers.is_degraded() || self.speed.is_slow()) {
            (MemberStatus::Alive, true) if self.speed.is_slow() => {
                self.note(Incident::NodeSlow(self.me.address()));
                self.counters.times_found_slow += 1;
                self.publish_own(MemberStatus::Degraded, incarnation);
                // Tasks that may not run twice get no backup, so this is their only way to another node.
                self.hand_back_queued_tasks();
            }
            (MemberStatus::Alive, true) => {
                self.note(Incident::NodeDegraded(self.me.address()));
                self.publish_own(MemberStatus::Degraded, incarnation);
            }
            (MemberStatus::Degraded, false) => self.publish_own(MemberStatus::Alive, incarnation),
            _ => {}
        }
    }

    fn update_stall_notices(&mut self) {
        let own = self.membership.own();
        let degraded_incarnation = (own.status == MemberStatus::Degraded).then_some(own.incarnation);
        let notice = |(node, is_sending_stalled)| (node, StallNotice { is_sending_stalled, degraded_incarnation });
        let notices: Vec<_> = self.transfers.notices(self.now).map(notice).collect();
        if notices != self.stall_notices {
            self.stall_notices.clone_from(&notices);
            self.effects.push(Effect::StallNotices(notices));
        }
    }

    /// Counts and logs a change in the monitor's verdict on a peer.
    pub(super) fn note_transfer_verdict(&mut self, node: NodeId, health: Health) {
        if let Some(member) = self.member(node).filter(|_| health == Health::Suspect) {
            let mut ends = [self.me.address(), member.address()];
            ends.sort();
            self.counters.links_stalled += 1;
            self.note(Incident::TransfersStalled(ends));
        }
    }
}
