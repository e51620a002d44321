//! A *gather* collects the list of pieces that one read wants, and delivers them.
//!
//! A short list is delivered whole. A bulk read is streamed instead: its pieces go on to the reading process as they
//! come, and the read pauses while that process is behind. The node therefore never holds a second copy of a bulk read.
//! A gather fails as soon as one of its pieces has run out of sources.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OwnerId};
use crate::protocol::message::{
    FetchStatus, InputPieces, NodeToNode, NodeToOwner, ReadMiss, RequestId, Sources, StreamId,
};
use crate::protocol::time::Time;
use crate::protocol::wire::Blobs;

/// A read that must load or fetch more than this is a bulk read.
pub(crate) const BULK_FROM_BYTES: u64 = 16 << 20;
/// A bulk read streams its pieces whenever it has this much.
const STREAM_FROM_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub(crate) enum ReaderEvent {
    /// A read has passed over a holder that does not answer. Unless the piece's owner declares a loss, the owner's node
    /// reaches some holder, and so may serve as a relay.
    HolderUnreachable { holder: NodeId, owners_node: NodeId },
    /// Some of the attempt's inputs have been sent ahead to this worker, and the node no longer has them.
    InputsStreamed(AttemptId, OwnerId),
    /// The attempt's inputs are complete, or one of them could not be read. Pieces that were streamed are empty.
    InputsGathered(AttemptId, Result<InputPieces, ReadMiss>),
}

#[derive(Debug, Default)]
pub(super) struct Gathers {
    open: Map<Purpose, Gather>,
    last_serial: u32,
    /// A gather has got a recipient or has been abandoned since the puller last looked at which gathers are paused.
    may_have_resumed: bool,
    events: VecDeque<ReaderEvent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Purpose {
    Task(AttemptId),
    /// A local process's `Read` or `Reread`.
    Get(OwnerId, RequestId),
    /// Another node's fetch that the store cannot answer. A piece that cannot be found is left empty.
    Serve(NodeId, RequestId),
}

/// Says why a piece could not be had.
#[derive(Clone, Copy, Debug)]
pub(super) enum PullError {
    /// None of the piece's sources has been good for this long.
    Stalled(Duration),
    /// This node has too little memory for the piece.
    NoMemory,
}

/// Describes a read for a local task or process.
#[derive(Clone, Copy, Debug)]
pub(super) struct Read {
    pub purpose: Purpose,
    pub recipient: Option<OwnerId>,
    pub prefetch_bytes: u64,
    pub verify: bool,
}

#[derive(Debug, Default)]
struct Gather {
    /// Distinguishes this gather from an earlier gather for the same attempt.
    serial: u32,
    sources: Arc<Sources>,
    /// A piece is empty until it comes, and is empty again once it has been streamed.
    pieces: Vec<Bytes>,
    /// How many pieces have not come yet. It is never zero.
    missing: usize,
    is_bulk: bool,
    /// The process to which pieces may be streamed.
    recipient: Option<OwnerId>,
    /// While there is no recipient, the gather pauses when this many bytes are unsent.
    most_unsent_bytes: u64,
    /// The positions of the pieces that have come and have not been streamed, and their total size.
    unsent: Vec<u32>,
    unsent_bytes: u64,
    has_streamed: bool,
    /// When another node's fetch is answered with whatever has come.
    deadline: Option<Time>,
}

/// Names one position in one gather.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct GatherIndex {
    purpose: Purpose,
    serial: u32,
    position: u32,
}

impl GatherIndex {
    #[cfg(test)]
    pub fn first_of(purpose: Purpose) -> Self {
        Self { purpose, serial: 0, position: 0 }
    }

    pub fn at(self, position: usize) -> Self {
        Self { position: position as u32, ..self }
    }

    pub fn purpose(self) -> Purpose {
        self.purpose
    }
}

impl Gather {
    /// Sends on every piece that is here. That includes those which were in the store from the start, because each of them
    /// keeps its whole stripe in memory, even once the stripe has been spilled.
    fn stream(&mut self, ctx: &mut Context, process: OwnerId, stream: StreamId) {
        let mut unsent = mem::take(&mut self.unsent);
        if !mem::replace(&mut self.has_streamed, true) {
            unsent = (0..).zip(&self.pieces).filter(|(_, piece)| !piece.is_empty()).map(|(at, _)| at).collect();
        }
        self.unsent_bytes = 0;
        send_ahead(ctx, process, stream, &mut self.pieces, &unsent);
    }
}

/// Streams the pieces of a complete list, if they would make one message bulk. Otherwise the node would hold all of them, spilled
/// or not, until the process had all of them too. A piece that is bulk by itself is shared, and not copied.
pub(crate) fn send_ahead_if_bulk(ctx: &mut Context, process: OwnerId, stream: StreamId, list: &mut [Bytes]) {
    let bulk_bytes = ctx.scale().of(BULK_FROM_BYTES) as usize;
    let small = || (0..).zip(&*list).filter(|(_, piece)| (1..bulk_bytes).contains(&piece.len()));
    if small().map(|(_, piece)| piece.len()).sum::<usize>() > bulk_bytes {
        let positions = Vec::from_iter(small().map(|(position, _)| position));
        send_ahead(ctx, process, stream, list, &positions);
    }
}

/// Takes the pieces at these positions out of a list, and streams them to a process. A message keeps its pieces in memory
/// until all of it has arrived, so they go in several.
fn send_ahead(ctx: &mut Context, process: OwnerId, stream: StreamId, list: &mut [Bytes], unsent: &[u32]) {
    let (mut positions, mut pieces, mut bytes) = (Vec::new(), Vec::new(), 0);
    for (nth, &position) in unsent.iter().enumerate() {
        let piece = mem::take(&mut list[position as usize]);
        bytes += piece.len() as u64;
        positions.push(position);
        pieces.push(piece);
        if bytes >= ctx.scale().of(STREAM_FROM_BYTES) || nth + 1 == unsent.len() {
            let (positions, pieces) = (mem::take(&mut positions), Blobs(mem::take(&mut pieces)));
            ctx.send_to_owner(process, NodeToOwner::Streamed { stream, positions, pieces });
            bytes = 0;
        }
    }
}

impl Gathers {
    pub fn next_event(&mut self) -> Option<ReaderEvent> {
        self.events.pop_front()
    }

    /// Opens a gather in which `missing` of the `pieces` are still empty. Returns the index of its first position.
    pub fn open(
        &mut self,
        ctx: &Context,
        read: Read,
        sources: Arc<Sources>,
        pieces: Vec<Bytes>,
        missing: usize,
        is_bulk: bool,
    ) -> GatherIndex {
        let (recipient, most_unsent_bytes) =
            (read.recipient, if is_bulk { read.prefetch_bytes } else { ctx.scale().of(BULK_FROM_BYTES) });
        self.insert(
            read.purpose,
            Gather { sources, pieces, missing, is_bulk, recipient, most_unsent_bytes, ..Gather::default() },
        )
    }

    /// Opens a gather of one piece that answers another node's fetch. Returns the index of that piece.
    pub fn open_for_node(&mut self, (node, id): (NodeId, RequestId), deadline: Time) -> GatherIndex {
        let (pieces, most_unsent_bytes, deadline) = (vec![Bytes::new()], u64::MAX, Some(deadline));
        self.insert(
            Purpose::Serve(node, id),
            Gather { pieces, missing: 1, most_unsent_bytes, deadline, ..Gather::default() },
        )
    }

    fn insert(&mut self, purpose: Purpose, gather: Gather) -> GatherIndex {
        self.last_serial = self.last_serial.wrapping_add(1);
        self.open.insert(purpose, Gather { serial: self.last_serial, ..gather });
        GatherIndex { purpose, serial: self.last_serial, position: 0 }
    }

    pub fn abandon(&mut self, attempt_id: AttemptId) {
        self.may_have_resumed |= self.open.remove(&Purpose::Task(attempt_id)).is_some();
    }

    pub fn abandon_reads_of(&mut self, process: OwnerId) {
        self.open.retain(|&purpose, _| !matches!(purpose, Purpose::Get(reader, _) if reader == process));
        self.may_have_resumed = true;
    }

    pub fn set_recipient(&mut self, attempt_id: AttemptId, worker: Option<OwnerId>) {
        self.open.entry(Purpose::Task(attempt_id)).and_modify(|gather| gather.recipient = worker);
        self.may_have_resumed = true;
    }

    pub fn may_have_resumed(&self) -> bool {
        self.may_have_resumed
    }

    pub fn note_pulls_sent(&mut self) {
        self.may_have_resumed = false;
    }

    pub fn is_open(&self, purpose: Purpose) -> bool {
        self.open.contains_key(&purpose)
    }

    /// Returns whether the gather that `index` belongs to is still open.
    pub fn awaits(&self, index: GatherIndex) -> bool {
        self.open.get(&index.purpose).is_some_and(|gather| gather.serial == index.serial)
    }

    /// Returns whether a gather should ask for nothing more just now, because it cannot pass on what it has.
    pub fn is_paused(&self, ctx: &Context, purpose: Purpose) -> bool {
        self.open.get(&purpose).is_some_and(|gather| match gather.recipient {
            Some(process) => !ctx.transport.has_credit_for_reads(process.into()),
            None => gather.unsent_bytes >= gather.most_unsent_bytes,
        })
    }

    /// Returns whose share of the disk's byte credit pays for loading a gather's pieces.
    pub fn consumer(&self, purpose: Purpose) -> Consumer {
        let recipient = self.open.get(&purpose).and_then(|gather| gather.recipient);
        recipient.map_or(Consumer::Staging, |process| Consumer::Reader(process.into()))
    }

    /// Gives a gather one of its pieces.
    pub fn fill(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        index: GatherIndex,
        object: ObjectId,
        result: Result<Bytes, PullError>,
    ) {
        let GatherIndex { purpose, serial, position } = index;
        let Some(gather) = self.open.get_mut(&purpose).filter(|gather| gather.serial == serial) else { return };
        let bytes = match (result, purpose) {
            (Ok(bytes), _) => bytes,
            (Err(_), Purpose::Serve(..)) => Bytes::new(),
            (Err(error), _) => {
                // The reader knows an adopted result by another id than its holders do.
                let object = gather.sources.0.get(position as usize).map_or(object, |it| it.0.object(object.index));
                let miss = match error {
                    PullError::Stalled(stalled_for) => describe_miss(ctx, peers, &gather.sources, object, stalled_for),
                    PullError::NoMemory => {
                        ReadMiss { object, sought_for: Duration::ZERO, cut_off: false, lacks_memory: true }
                    }
                };
                self.open.remove(&purpose);
                return self.deliver(ctx, purpose, Err(miss));
            }
        };
        gather.missing -= 1;
        gather.unsent.push(position);
        gather.unsent_bytes += bytes.len() as u64;
        gather.pieces[position as usize] = bytes;
        if gather.missing == 0 {
            self.finish(ctx, purpose);
        } else if gather.unsent_bytes
            >= ctx.scale().of(if gather.is_bulk { STREAM_FROM_BYTES } else { BULK_FROM_BYTES })
            && let Some(process) = gather.recipient
        {
            let stream = match purpose {
                Purpose::Task(attempt_id) => {
                    self.events.push_back(ReaderEvent::InputsStreamed(attempt_id, process));
                    StreamId::Task(attempt_id)
                }
                Purpose::Get(_, id) => StreamId::Read(id),
                Purpose::Serve(..) => unreachable!("another node's fetch has no recipient"),
            };
            gather.stream(ctx, process, stream);
        }
    }

    fn finish(&mut self, ctx: &mut Context, purpose: Purpose) {
        let Gather { pieces, .. } = self.open.remove(&purpose).expect("only an open gather is finished");
        self.deliver(ctx, purpose, Ok(pieces));
    }

    pub fn deliver(&mut self, ctx: &mut Context, purpose: Purpose, result: Result<Vec<Bytes>, ReadMiss>) {
        let mut result = result.map(Blobs);
        match purpose {
            Purpose::Task(attempt_id) => {
                self.events.push_back(ReaderEvent::InputsGathered(attempt_id, result.map(InputPieces::Listed)));
            }
            Purpose::Get(process, id) => {
                result.iter_mut().for_each(|list| send_ahead_if_bulk(ctx, process, StreamId::Read(id), &mut list.0));
                ctx.send_to_owner(process, NodeToOwner::ReadResult { id, result });
            }
            Purpose::Serve(node, id) => {
                let pieces = result.unwrap_or_default();
                ctx.send_to_node(node, NodeToNode::Fetched { id, pieces, status: FetchStatus::Whole });
            }
        }
    }

    pub fn deliver_resolved_inputs(&mut self, attempt_id: AttemptId, column: InputPieces) {
        self.events.push_back(ReaderEvent::InputsGathered(attempt_id, Ok(column)));
    }

    /// Abandons the reads of processes that have died, and answers the fetches whose deadlines have passed.
    pub fn review(&mut self, ctx: &mut Context) {
        self.open.retain(|&purpose, _| !matches!(purpose, Purpose::Get(process, _) if ctx.is_dead(process)));
        let overdue = self.open.iter().filter(|(_, gather)| gather.deadline.is_some_and(|at| at <= ctx.now()));
        for purpose in overdue.map(|(&purpose, _)| purpose).collect::<Vec<_>>() {
            self.finish(ctx, purpose);
        }
    }

    pub fn tasks(&self) -> impl Iterator<Item = (AttemptId, Option<OwnerId>)> {
        self.open.iter().filter_map(|(&purpose, gather)| match purpose {
            Purpose::Task(attempt_id) => Some((attempt_id, gather.recipient)),
            Purpose::Get(..) | Purpose::Serve(..) => None,
        })
    }

    /// Lists the first position of each gather, with the number of pieces that the gather is missing.
    pub fn missing_pieces(&self) -> impl Iterator<Item = (GatherIndex, usize)> {
        self.open.iter().map(|(&purpose, it)| (GatherIndex { purpose, serial: it.serial, position: 0 }, it.missing))
    }

    pub fn check_invariants(&self) {
        for (purpose, gather) in &self.open {
            let unsent_bytes: u64 =
                gather.unsent.iter().map(|&position| gather.pieces[position as usize].len() as u64).sum();
            assert_eq!(gather.unsent_bytes, unsent_bytes, "a gather has miscounted its bytes: {purpose:?}");
            assert!(gather.missing > 0, "a complete gather was not delivered: {purpose:?}");
        }
    }
}

/// Describes a failed read of `object` to the object's owner. `stalled_for` is how long the read's sources made no
/// progress.
pub(crate) fn describe_miss(
    ctx: &Context,
    peers: &Peers,
    sources: &Sources,
    object: ObjectId,
    stalled_for: Duration,
) -> ReadMiss {
    let outcome = sources.0.iter().find(|(record, _)| *record == object.record).map(|(_, outcome)| outcome);
    let endpoints = outcome.map(|outcome| outcome.sources(object)).unwrap_or_default();
    let are_all_silent = outcome.is_some() && !endpoints.iter().any(|&source| peers.is_healthy(ctx, source));
    let heard_at = endpoints.iter().map(|&source| peers.last_known_good(ctx, source)).max().filter(|_| are_all_silent);
    ReadMiss {
        object,
        sought_for: heard_at.map_or(stalled_for, |at| ctx.now() - at),
        cut_off: are_all_silent,
        lacks_memory: false,
    }
}
