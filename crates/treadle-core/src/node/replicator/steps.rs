//! Copies a large spilled stripe from disk to disk, so that neither node needs memory for more than a step of it.
//!
//! The sender loads each step when the last has been written. The `Push` follows the last step, and the receiver then reads the
//! whole file back against its checksums before it takes the replica in.

use bytes::Bytes;

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{Effect, Extent, FileId, IoError, IoJob, IoResult, StoredPieces};
use crate::node::store::{LoadFor, Store, StripeId};
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::message::{NodeToNode, PushOrigin, PushResult, RequestId};
use crate::protocol::segment::Contents;

const STEP_BYTES: u64 = 8 << 20;

pub(super) fn step_bytes(ctx: &Context) -> u64 {
    ctx.scale().of(STEP_BYTES)
}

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
        let [first, end] = [from, from + step_bytes(ctx)].map(|at| at.saturating_sub(start).min(extent.bytes()));
        step.extend((first < end).then(|| extent.slice(first..end)));
        start += extent.bytes();
    }
    store.load(ctx, Consumer::Maintenance, IoJob::Pack(step), LoadFor::Step { push, from });
    true
}

/// What the `Push` after the last step says.
#[derive(Debug)]
pub(crate) struct StepsHeader {
    pub stripe: StripeId,
    pub job: Option<JobId>,
    pub contents: Contents,
    pub origin: PushOrigin,
}

#[derive(Debug, Default)]
pub(crate) struct ReceivedSteps(Map<(NodeId, RequestId), Incoming>);

#[derive(Debug)]
struct Incoming {
    file: FileId,
    written: u64,
    state: State,
    /// The push has ended while its file was in use, so the file is deleted afterwards.
    is_dropped: bool,
}

#[derive(Debug)]
enum State {
    Idle,
    Writing { up_to: u64 },
    Verifying(StepsHeader),
}

fn refuse(ctx: &mut Context, (node, id): (NodeId, RequestId), push_result: PushResult) {
    ctx.send_to_node(node, NodeToNode::Pushed { id, push_result });
}

impl Incoming {
    fn is_idle_at(&self, position: u64) -> bool {
        matches!(self.state, State::Idle) && self.written == position
    }

    fn delete(self, ctx: &mut Context) {
        if self.written > 0 {
            ctx.emit(Effect::Delete(self.file));
        }
    }
}

impl ReceivedSteps {
    pub fn add(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        push: (NodeId, RequestId),
        size: u64,
        from: u64,
        data: Bytes,
    ) {
        if from == 0 {
            let new = || Incoming { file: FileId(ctx.new_id()), written: 0, state: State::Idle, is_dropped: false };
            self.0.entry(push).or_insert_with(new);
        }
        let may_write = !store.are_writes_stalled(ctx) && !store.declines_repairs(ctx);
        let Some(incoming) = self.0.get_mut(&push).filter(|it| may_write && it.is_idle_at(from)) else {
            return self.decline(ctx, push);
        };
        incoming.state = State::Writing { up_to: from + data.len() as u64 };
        let job = IoJob::WriteStep { file: incoming.file, size, from, data };
        store.load(ctx, Consumer::Maintenance, job, LoadFor::ReceivedStep(push.0, push.1));
    }

    pub fn verify(&mut self, ctx: &mut Context, store: &mut Store, push: (NodeId, RequestId), header: StepsHeader) {
        let Some(incoming) = self.0.get_mut(&push).filter(|it| it.is_idle_at(header.contents.bytes())) else {
            return self.decline(ctx, push);
        };
        let extent = Extent::Disk { file: incoming.file, range: 0..incoming.written };
        let pieces =
            StoredPieces { record: header.stripe.attempt_id.record, contents: header.contents.clone(), extent };
        incoming.state = State::Verifying(header);
        store.load(ctx, Consumer::Maintenance, IoJob::Verify(vec![pieces]), LoadFor::ReceivedStep(push.0, push.1));
    }

    /// Returns a replica whose file has been verified. The caller must keep or delete that file, and answer the push.
    pub fn on_io_ended(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        push: (NodeId, RequestId),
        result: IoResult,
    ) -> Option<(StepsHeader, FileId)> {
        let mut incoming = self.0.remove(&push).expect("a push stays while its file is in use");
        let state = std::mem::replace(&mut incoming.state, State::Idle);
        if let (State::Writing { up_to }, Ok(_)) = (&state, &result) {
            incoming.written = *up_to;
        }
        if result == Err(IoError::Full) {
            store.note_room_unless_below(step_bytes(ctx));
        }
        let refusal = match (state, result) {
            _ if incoming.is_dropped => PushResult::Declined,
            (State::Verifying(header), Ok(_)) => return Some((header, incoming.file)),
            (_, Ok(_)) => {
                ctx.send_to_node(push.0, NodeToNode::StepTaken { id: push.1, up_to: incoming.written });
                self.0.insert(push, incoming);
                return None;
            }
            (_, Err(IoError::Full)) if store.may_make_room() => PushResult::NoRoomUnlessMade,
            (_, Err(IoError::Full)) => PushResult::NoRoom,
            (_, Err(IoError::Transient)) => PushResult::Declined,
            (_, Err(IoError::Damaged)) => {
                ctx.counters.corrupt_copies += 1;
                PushResult::Damaged
            }
        };
        incoming.delete(ctx);
        refuse(ctx, push, refusal);
        None
    }

    fn decline(&mut self, ctx: &mut Context, push: (NodeId, RequestId)) {
        self.forget(ctx, push);
        refuse(ctx, push, PushResult::Declined);
    }

    pub fn forget(&mut self, ctx: &mut Context, push: (NodeId, RequestId)) {
        match self.0.get_mut(&push) {
            Some(Incoming { state: State::Idle, .. }) => self.0.remove(&push).into_iter().for_each(|it| it.delete(ctx)),
            Some(incoming) => incoming.is_dropped = true,
            None => {}
        }
    }

    pub fn forget_silent_senders(&mut self, ctx: &mut Context, peers: &mut Peers) {
        for push @ (node, _) in Vec::from_iter(self.0.keys().copied()) {
            if peers.is_healthy(ctx, node) { peers.watch(ctx, node) } else { self.forget(ctx, push) }
        }
    }
}
