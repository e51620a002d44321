//! Copies a spilled stripe a step at a time, because its holder has no room for all of it in memory.
//!
//! The sender loads each step when the last has been taken. The receiver joins them, and the push then goes on as any other.

use std::mem;

use bytes::Bytes;

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{Extent, IoJob, IoResult};
use crate::node::store::{LoadFor, Store, StripeId};
use crate::protocol::ids::NodeId;
use crate::protocol::message::{NodeToNode, PushBody, RequestId};
use crate::protocol::segment::{Contents, Segment};
use crate::protocol::wire::Blob;

const STEP_BYTES: u64 = 4 << 20;

/// Returns what a copy of the stripe will hold, and where those bytes are.
pub(super) fn sound_bytes(store: &Store, stripe: &StripeId) -> (Contents, Vec<Extent>) {
    let sound = store.parts().sound_pieces(stripe);
    let lengths = sound.iter().flat_map(|it| it.contents.iter()).map(|(index, at)| (index, at.end - at.start));
    (Contents::packed(lengths), sound.into_iter().map(|pieces| pieces.extent).collect())
}

/// Returns false if the stripe no longer has these contents.
pub(super) fn load_step(
    ctx: &mut Context,
    store: &mut Store,
    push: (NodeId, RequestId),
    stripe: &StripeId,
    contents: &Contents,
    from: u64,
) -> bool {
    let (present, extents) = sound_bytes(store, stripe);
    if present != *contents {
        return false;
    }
    let (mut start, mut step) = (0, Vec::new());
    for extent in extents {
        let [first, end] = [from, from + STEP_BYTES].map(|at| at.saturating_sub(start).min(extent.bytes()));
        step.extend((first < end).then(|| extent.slice(first..end)));
        start += extent.bytes();
    }
    store.load(ctx, Consumer::Maintenance, IoJob::Pack(step), LoadFor::Step { push, from });
    true
}

#[derive(Debug, Default)]
pub(crate) struct ReceivedSteps(Map<(NodeId, RequestId), Vec<Bytes>>);

impl ReceivedSteps {
    /// Returns false if the earlier steps have been dropped.
    pub fn add(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        push: (NodeId, RequestId),
        from: u64,
        data: Bytes,
        is_last: bool,
    ) -> bool {
        let (mut steps, up_to) = (self.0.remove(&push).unwrap_or_default(), from.saturating_add(data.len() as u64));
        if steps.iter().map(|it| it.len() as u64).sum::<u64>() != from {
            return false;
        }
        steps.push(data);
        if is_last {
            let job = IoJob::Pack(mem::take(&mut steps).into_iter().map(Extent::Memory).collect());
            store.load(ctx, Consumer::Maintenance, job, LoadFor::JoinedSteps { push, up_to });
        } else {
            ctx.send_to_node(push.0, NodeToNode::StepTaken { id: push.1, up_to });
        }
        self.0.insert(push, steps);
        true
    }

    /// After a failure, the push that follows finds no bytes and is declined.
    pub fn on_joined(&mut self, ctx: &mut Context, push: (NodeId, RequestId), up_to: u64, joined: IoResult) {
        self.0.entry(push).and_modify(|steps| steps.extend(joined));
        ctx.send_to_node(push.0, NodeToNode::StepTaken { id: push.1, up_to });
    }

    pub fn complete(&mut self, push: (NodeId, RequestId), body: PushBody) -> Option<Segment> {
        match body {
            PushBody::Whole(segment) => Some(segment),
            PushBody::InSteps(contents) => (contents, Blob(self.0.remove(&push)?.pop()?)).try_into().ok(),
        }
    }

    pub fn forget(&mut self, push: (NodeId, RequestId)) {
        self.0.remove(&push);
    }

    pub fn forget_silent_senders(&mut self, ctx: &mut Context, peers: &mut Peers) {
        self.0.retain(|&(node, _), _| peers.is_healthy(ctx, node));
        self.0.keys().for_each(|&(node, _)| peers.watch(ctx, node));
    }
}
