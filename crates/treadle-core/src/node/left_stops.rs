//! Delivers the kills and cancellations of workers that have gone, however they went.
//!
//! A worker sends each such *stop* to its receiver itself, in order with its other messages, and gives its node a copy until that
//! is acknowledged. The node sends the copies that it still has when the worker exits. From then on a stop is only a message in
//! a channel, which lasts as long as both ends do. A draining node passes it to a node that stays.

use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::{Endpoint, JobId, NodeId, OwnerId};
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{LeftStop, Message, NodeToNode, NodeToOwner, Stop};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct KeptStops(Map<OwnerId, Map<Endpoint, Vec<LeftStop>>>);

impl KeptStops {
    pub fn keep(&mut self, job: JobId, worker: OwnerId, stop: Stop) {
        self.0.entry(worker).or_default().entry(stop.receiver()).or_default().push(LeftStop { job, worker, stop });
    }

    pub fn on_heard(&mut self, worker: OwnerId, receiver: Endpoint) {
        self.0.entry(worker).and_modify(|kept| _ = kept.remove(&receiver));
    }

    pub fn take(&mut self, worker: OwnerId) -> impl Iterator<Item = LeftStop> + use<> {
        self.0.remove(&worker).into_iter().flat_map(Map::into_values).flatten()
    }
}

/// Sends a stop to its receiver, which must not be this node.
pub(crate) fn send_on(ctx: &mut Context, left: LeftStop) {
    match left.stop.receiver() {
        Endpoint::Owner(owner) => ctx.send_to_owner(owner, NodeToOwner::StopLeft(left.into())),
        Endpoint::Node(node) => ctx.send_to_node(node, NodeToNode::StopLeft(left.into())),
    }
}

fn undelivered_to(ctx: &Context, peer: Endpoint) -> impl Iterator<Item = LeftStop> {
    ctx.transport.undelivered_to(peer).filter_map(Message::left_stop).filter(|left| !ctx.is_dead(left.job.driver))
}

fn awaited_peers(ctx: &Context) -> Set<Endpoint> {
    ctx.transport.undelivered().filter(|&peer| undelivered_to(ctx, peer).next().is_some()).collect()
}

pub(crate) fn undelivered_count(ctx: &Context) -> usize {
    awaited_peers(ctx).into_iter().map(|peer| undelivered_to(ctx, peer).count()).sum()
}

/// Moves the stops that wait for a silent peer to a node that stays. Returns whether this node need not stay for any.
pub(crate) fn hand_over(ctx: &mut Context, peers: &mut Peers) -> bool {
    let awaited = awaited_peers(ctx);
    // A silent node counts as one that stays, since it may be behind a partition that heals.
    if awaited.is_empty() || peers.membership().others().next().is_none() {
        return true;
    }
    let can_keep = |&node: &NodeId| peers.status(node) < MemberStatus::Draining && peers.is_healthy(ctx, node);
    // The other nodes of this machine are likely to go next.
    let keeper = peers.membership().others().filter(can_keep).min_by_key(|&it| ctx.is_on_this_machine(it));
    for peer in awaited {
        peers.watch(ctx, peer);
        if let Some(keeper) = keeper.filter(|_| !peers.is_healthy(ctx, peer)) {
            let stops = Vec::from_iter(undelivered_to(ctx, peer));
            ctx.transport.withdraw(peer, |message| message.left_stop().is_some());
            stops.into_iter().for_each(|left| ctx.send_to_node(keeper, NodeToNode::StopLeft(left.into())));
        }
    }
    false
}
