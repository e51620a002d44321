//! Connects the `transfer_monitor` to the rest of the cluster component. It tells the monitor which peers are silent,
//! chooses the peers that the monitor tests, and keeps the stall notices in the heartbeats up to date.
//!
//! The monitor's conclusions take effect through `Peers::health`, so pushes, fetches and owners react to a failing link
//! exactly as they react to silence.

use super::peers::Peers;
use super::transfer_monitor::LinkTest;
use crate::node::context::Context;
use crate::node::event::Effect;
use crate::protocol::frame::{Frame, full_size_padding};
use crate::protocol::ids::NodeId;
use crate::protocol::link_quality::StallNotice;
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::timing::SUSPECT_AFTER;
use crate::protocol::wire::Blob;

#[derive(Debug, Default)]
pub(super) struct LinkTester {
    /// The notices that the heartbeats were last told to carry.
    stall_notices: Vec<(NodeId, StallNotice)>,
}

impl LinkTester {
    pub fn frame(LinkTest { lane, padding_bytes, echo, .. }: LinkTest) -> Frame {
        Frame::TestTransfer { lane, echo, padding: Blob(full_size_padding().slice(..padding_bytes)) }
    }

    /// Call this at each tick, before the monitor is asked for its tests.
    pub fn update_monitor(ctx: &mut Context, peers: &mut Peers) {
        for node in peers.transfer_monitor.peers().collect::<Vec<_>>() {
            let silence = peers.detector.silence_of_direct_link(ctx.now(), node);
            if silence >= SUSPECT_AFTER {
                peers.transfer_monitor.on_silence(ctx.now(), node, silence);
            }
        }
        let is_member = |node| {
            peers.membership.member_state(node).is_some_and(|it| it.status != MemberStatus::Dead)
                && !peers.dormancy.has_vanished(node)
        };
        peers.transfer_monitor.tick(ctx.now(), is_member);
        if peers.transfer_monitor.wants_controls() {
            Self::choose_controls(ctx, peers);
        }
    }

    /// Chooses the control group, which is a few other peers whose links are tested for comparison. Controls are chosen
    /// from the nodes that are watched anyway, so that testing them opens no new links. A good link within this machine
    /// says nothing about the network, but a failing one shows that this node is at fault.
    fn choose_controls(ctx: &mut Context, peers: &mut Peers) {
        let is_suitable = |&node: &NodeId| {
            let answers_from_another_machine =
                !ctx.is_on_this_machine(node) && peers.detector.health(node.into()) == Health::Healthy;
            (answers_from_another_machine || peers.transfer_monitor.health(node) != Health::Healthy)
                && peers.is_addressable(ctx, node)
        };
        let mut candidates: Vec<NodeId> = peers.detector.watched_nodes().filter(is_suitable).collect();
        ctx.rng.shuffle(&mut candidates);
        peers.transfer_monitor.add_controls(candidates);
    }

    /// Returns a small test of the link to a gossip neighbour, if one is due. Neighbours have a link anyway, and every
    /// node is the neighbour of several others.
    pub fn spot_check(
        ctx: &mut Context,
        peers: &mut Peers,
        neighbours: impl Iterator<Item = NodeId>,
    ) -> Option<LinkTest> {
        let (now, machine) = (ctx.now(), ctx.me().machine());
        let is_suitable = |&node: &NodeId| node.machine() != machine && !peers.detector.is_late(now, node);
        let choose = || ctx.rng.choice(neighbours.filter(is_suitable).collect::<Vec<_>>());
        peers.transfer_monitor.take_spot_check(now, choose)
    }

    pub fn update_stall_notices(&mut self, ctx: &mut Context, peers: &Peers) {
        let own = peers.membership.own();
        let degraded_incarnation = (own.status == MemberStatus::Degraded).then_some(own.incarnation);
        let notice = |(node, is_sending_stalled)| (node, StallNotice { is_sending_stalled, degraded_incarnation });
        let notices: Vec<_> = peers.transfer_monitor.notices(ctx.now()).map(notice).collect();
        if notices != self.stall_notices {
            self.stall_notices.clone_from(&notices);
            ctx.emit(Effect::StallNotices(notices));
        }
    }
}
