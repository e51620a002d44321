//! What the components' unit tests share: ids, a context, a small cluster, and ways to see what a component sent.

use std::sync::Arc;
use std::time::Duration;

use crate::node::cluster::Cluster;
use crate::node::context::Context;
use crate::node::event::Effect;
use crate::protocol::frame::Packet;
use crate::protocol::ids::{Attempt, AttemptId, Endpoint, FunctionId, NodeId, OwnerId, RecordId};
use crate::protocol::member::Member;
use crate::protocol::message::{Message, NodeToNode, NodeToOwner};
use crate::protocol::piece;
use crate::protocol::piece::IdHash;
use crate::protocol::resources::Resources;
use crate::protocol::segment::Segment;
use crate::protocol::task::{Kind, Returns, Strategy, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;
use crate::protocol::wire::Blob;

pub const MIB: u64 = 1 << 20;

/// Returns the only node of a machine. The node under test is `node(0)`.
pub fn node(machine: u32) -> NodeId {
    NodeId::new(machine, 0)
}

/// Describes a node with two CPUs and a store of 100 MiB.
pub fn member(id: NodeId) -> Arc<Member> {
    let sample = Arc::unwrap_or_clone(Member::sample(id));
    Arc::new(Member { host: format!("{id:?}"), resources: Resources::cpus(2), store_bytes: 100 * MIB, ..sample })
}

/// Returns the driver of the job that the tests use. The driver is on `node(1)`.
pub fn driver() -> OwnerId {
    OwnerId::driver(node(1), 0)
}

/// Returns the first attempt of one of the driver's tasks.
pub fn attempt(serial: u64) -> AttemptId {
    AttemptId { record: RecordId { owner: driver(), serial, item: 0 }, attempt: Attempt(0) }
}

/// Returns the output of `attempt(serial)`, in which every piece has a valid checksum.
pub fn output(serial: u64, pieces: u32) -> Segment {
    let (mut data, mut ends) = (Vec::new(), Vec::new());
    for index in 0..pieces {
        let mut bytes = Vec::new();
        piece::write(&mut bytes, 0, &[7; 64]);
        piece::bind(&mut bytes, IdHash::of(attempt(serial).record.object(index)));
        data.extend(bytes);
        ends.push(data.len() as u64);
    }
    Segment::new(ends, data.into())
}

pub fn context() -> Context {
    Context::new(member(node(0)), 0, Time(0))
}

/// Returns the context and the cluster of `node(0)`, which has met these other nodes.
pub fn cluster_with(others: impl IntoIterator<Item = NodeId>) -> (Context, Cluster) {
    let mut ctx = context();
    let mut cluster = Cluster::new(ctx.member());
    others.into_iter().for_each(|other| cluster.on_handshake_completed(&mut ctx, member(other)));
    while cluster.next_event().is_some() {}
    (ctx, cluster)
}

/// Moves the clock on in steps that are too short to count as pauses.
pub fn wait(ctx: &mut Context, duration: Duration) {
    let end = ctx.real_now() + duration;
    while ctx.real_now() < end {
        ctx.advance_clock(end.min(ctx.real_now() + TICK));
    }
}

pub fn effects(ctx: &mut Context) -> Vec<Effect> {
    let mut effects = Vec::new();
    ctx.take_effects(&mut effects);
    effects
}

/// Returns the messages that have been sent since the last call, each with its addressee.
fn messages(ctx: &mut Context) -> Vec<(Endpoint, Message)> {
    let now = ctx.now();
    let of = |packet: Packet| packet.messages.unwrap_or_default().to_vec().into_iter().map(move |it| (packet.to, it));
    ctx.transport.flush(now).into_iter().flat_map(of).collect()
}

/// Returns the messages that have been sent to nodes, and discards the messages to owners.
pub fn sent_to_nodes(ctx: &mut Context) -> Vec<(NodeId, NodeToNode)> {
    let to_node = |sent| match sent {
        (Endpoint::Node(node), Message::NodeToNode(message)) => Some((node, message)),
        _ => None,
    };
    messages(ctx).into_iter().filter_map(to_node).collect()
}

/// Returns the messages that have been sent to owners, and discards the messages to nodes.
pub fn sent_to_owners(ctx: &mut Context) -> Vec<(OwnerId, NodeToOwner)> {
    let to_owner = |sent| match sent {
        (Endpoint::Owner(owner), Message::NodeToOwner(message)) => Some((owner, message)),
        _ => None,
    };
    messages(ctx).into_iter().filter_map(to_owner).collect()
}

/// Describes a function that needs no resources and is never retried.
pub fn template(name: &str) -> Template {
    Template {
        kind: Kind::Function,
        function: FunctionId([0; 16]),
        name: name.to_owned(),
        returns: Returns::Fixed(1),
        resources: Resources::default(),
        strategy: Strategy::Default,
        label_selector: Default::default(),
        retries: 0,
        is_idempotent: false,
        max_calls: 0,
        timeout: None,
        second_copy: true,
        may_be_passed: false,
        concurrency: 1,
        replaces: None,
        serves_rerun: None,
        refused_nodes: Default::default(),
        suspect_parent: None,
        left_bundle: None,
        tenure: None,
        streams_inputs_from: None,
        concurrency_group: 0,
        details: Blob::default(),
        folder: Blob::default(),
        preload: Blob::default(),
        environment: Default::default(),
    }
}
