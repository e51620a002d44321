//! Collecting the list of pieces that one reader wants, from memory, disk, other nodes and owners.
//!
//! A short list is delivered whole. A bulk read is streamed instead: its pieces go on to the reader's process as they come,
//! and it pauses while that process is behind, so the node never holds a second copy of it. A gather fails as soon as one
//! piece has run out of sources. What that means is for the object's owner to say.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::request::{PullRequest, Sharing};
use crate::Map;
use crate::node::credit::{Consumer, Grant};
use crate::node::{Extent, Node};
use crate::protocol::ids::{AttemptId, NodeId, ObjectId, OwnerId};
use crate::protocol::message::{
    FetchStatus, InputIndices, InputPieces, NodeToNode, NodeToOwner, ReadMiss, RequestId, Sources, StreamId,
};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;
use crate::protocol::wire::Blobs;

/// A read of more than this is a bulk read.
pub(crate) const BULK_FROM_BYTES: u64 = 16 << 20;
/// A bulk read passes its pieces on whenever it has this much.
const STREAM_FROM_BYTES: u64 = 1 << 20;
/// A read of several pieces that come to more than this is a scan, whose pieces the cache takes only on probation.
const SCAN_FROM_BYTES: u64 = 64 << 20;
/// A gather this short is likely to be one of many for the same objects.
const CACHE_UP_TO_INPUTS: usize = 16;
const CACHE_FROM_BYTES: u64 = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct Gathering {
    open: Map<Purpose, Gather>,
    last_serial: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Task(AttemptId),
    Read(OwnerId, RequestId),
    /// Another node's fetch that the store cannot answer. A piece that cannot be had is left empty.
    Serve(NodeId, RequestId),
}

#[derive(Debug, Default)]
struct Gather {
    /// Tells this gather from an earlier one for the same task.
    serial: u32,
    sources: Arc<Sources>,
    /// A piece is empty until it comes, and again once it has been streamed.
    pieces: Vec<Bytes>,
    missing: usize,
    is_bulk: bool,
    /// The positions of the pieces that have come and have not been streamed, and their size.
    unsent: Vec<u32>,
    unsent_bytes: u64,
    /// When another node's fetch is answered with what there is.
    deadline: Option<Time>,
    /// The credit of a proxy fetch.
    grant: Option<Grant>,
}

/// Where a piece goes when it comes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GatherIndex {
    purpose: Purpose,
    serial: u32,
    position: u32,
}

impl GatherIndex {
    #[cfg(test)]
    pub(super) fn first_of(purpose: Purpose) -> Self {
        Self { purpose, serial: 0, position: 0 }
    }

    pub(super) fn at(self, position: usize) -> Self {
        Self { position: position as u32, ..self }
    }

    pub(super) fn purpose(self) -> Purpose {
        self.purpose
    }
}

impl Gathering {
    pub fn abandon(&mut self, task: AttemptId) {
        self.open.remove(&Purpose::Task(task));
    }

    /// Returns the index of its first piece.
    pub(super) fn open_for_node(
        &mut self,
        purpose: Purpose,
        count: usize,
        deadline: Option<Time>,
        grant: Option<Grant>,
    ) -> GatherIndex {
        self.open(
            purpose,
            Gather { pieces: vec![Bytes::new(); count], missing: count, deadline, grant, ..Gather::default() },
        )
    }

    fn open(&mut self, purpose: Purpose, gather: Gather) -> GatherIndex {
        self.last_serial = self.last_serial.wrapping_add(1);
        self.open.insert(purpose, Gather { serial: self.last_serial, ..gather });
        GatherIndex { purpose, serial: self.last_serial, position: 0 }
    }

    /// A count that changes whenever a gather ends.
    pub(super) fn finished(&self) -> u32 {
        self.last_serial.wrapping_sub(self.open.len() as u32)
    }

    pub(super) fn awaits(&self, index: GatherIndex) -> bool {
        self.open.get(&index.purpose).is_some_and(|gather| gather.serial == index.serial)
    }
}

impl PullRequest {
    pub(super) fn is_only_for_a_get(&self) -> bool {
        self.sharing == Sharing::Private && matches!(self.target.purpose, Purpose::Read(..))
    }
}

impl Node {
    pub(crate) fn gather(
        &mut self,
        purpose: Purpose,
        sources: &Arc<Sources>,
        input_indices: &InputIndices,
        verify: bool,
    ) {
        let (mut elsewhere, mut expected_bytes) = (Vec::new(), 0);
        let mut pieces = Vec::with_capacity(sources.0.len());
        for (position, (record, outcome)) in sources.0.iter().enumerate() {
            let (at_hand, bytes) = match outcome {
                Outcome::Value(piece) => (Some(Extent::Memory(piece.0.clone())), 0),
                Outcome::Stored(locations) => {
                    let found = self.store.find(locations.attempt_id(*record), input_indices.at(position));
                    let bytes = found.as_ref().map_or_else(|| locations.mean_piece_bytes(), Extent::bytes);
                    (found.filter(|_| !verify), bytes)
                }
                _ => (None, 0),
            };
            pieces.push(if let Some(Extent::Memory(piece)) = at_hand {
                piece
            } else {
                elsewhere.push(position);
                expected_bytes += bytes;
                Bytes::new()
            });
        }
        if elsewhere.is_empty() {
            return self.deliver(purpose, Ok(pieces));
        }

        let (is_bulk, is_scan) =
            (expected_bytes > BULK_FROM_BYTES, expected_bytes > SCAN_FROM_BYTES && elsewhere.len() > 1);
        let gather =
            Gather { sources: sources.clone(), pieces, missing: elsewhere.len(), is_bulk, ..Gather::default() };
        let first = self.gathering.open(purpose, gather);
        for position in elsewhere {
            let (record, outcome) = &sources.0[position];
            let (object, target) = (record.object(input_indices.at(position)), first.at(position));
            let is_shareable = !verify && is_likely_shared(outcome, sources.0.len());
            if verify {
                self.cache.remove(object);
            } else if is_shareable && let Some(piece) = self.cache.get(self.now, object) {
                self.fill(target, object, Ok(piece));
                continue;
            }
            let mut request = PullRequest::new(object, outcome, target, is_shareable);
            (request.verify, request.is_paced, request.is_scan) = (verify, is_bulk, is_scan);
            self.start_pull(request);
        }
    }

    /// Gives a gather one of its pieces, or says for how long none of that piece's sources has been good.
    pub(super) fn fill(&mut self, index: GatherIndex, object: ObjectId, result: Result<Bytes, Duration>) {
        let GatherIndex { purpose, serial, position } = index;
        let Some(gather) = self.gathering.open.get_mut(&purpose).filter(|gather| gather.serial == serial) else {
            return;
        };
        let piece = match (result, purpose) {
            (Ok(piece), _) => piece,
            (Err(_), Purpose::Serve(..)) => Bytes::new(),
            (Err(stalled_for), _) => {
                let sources = gather.sources.clone();
                self.gathering.open.remove(&purpose);
                return self.deliver(purpose, Err(self.miss(&sources, object, stalled_for)));
            }
        };
        gather.missing -= 1;
        gather.unsent.push(position);
        gather.unsent_bytes += piece.len() as u64;
        gather.pieces[position as usize] = piece;
        if gather.missing == 0 {
            self.finish_gather(purpose);
        } else if gather.unsent_bytes >= if gather.is_bulk { STREAM_FROM_BYTES } else { BULK_FROM_BYTES } {
            self.stream_pieces(purpose);
        }
    }

    fn finish_gather(&mut self, purpose: Purpose) {
        let Gather { pieces, grant, .. } = self.gathering.open.remove(&purpose).expect("the caller has seen it");
        grant.into_iter().for_each(|grant| self.proxy_credit.release_on_delivery(grant));
        self.deliver(purpose, Ok(pieces));
    }

    fn stream_pieces(&mut self, purpose: Purpose) {
        let Some(process) = self.process_of(purpose) else { return };
        let stream = match purpose {
            Purpose::Task(attempt_id) => {
                self.note_inputs_streamed(attempt_id, process);
                StreamId::Task(attempt_id)
            }
            Purpose::Read(_, id) => StreamId::Read(id),
            Purpose::Serve(..) => unreachable!("a node is no process"),
        };
        let gather = self.gathering.open.get_mut(&purpose).expect("the caller has seen it");
        let positions = mem::take(&mut gather.unsent);
        let pieces =
            Blobs(positions.iter().map(|&position| mem::take(&mut gather.pieces[position as usize])).collect());
        gather.unsent_bytes = 0;
        self.tell_owner(process, NodeToOwner::Streamed { stream, positions, pieces });
    }

    /// The process that will use the pieces, if that is known yet.
    fn process_of(&self, purpose: Purpose) -> Option<OwnerId> {
        match purpose {
            Purpose::Task(attempt_id) => self.worker_for_inputs(attempt_id),
            Purpose::Read(process, _) => Some(process),
            Purpose::Serve(..) => None,
        }
    }

    /// Whose share of the disk's byte credit pays for loading this piece.
    pub(super) fn consumer_of(&self, request: &PullRequest) -> Consumer {
        self.process_of(request.target.purpose).map_or(Consumer::Staging, |process| Consumer::Reader(process.into()))
    }

    /// Whether the gather should ask for nothing more just now, because what it has cannot be passed on.
    pub(crate) fn is_gather_paused(&self, purpose: Purpose) -> bool {
        let Some(gather) = self.gathering.open.get(&purpose) else { return false };
        match (self.process_of(purpose), purpose) {
            (Some(process), _) => !self.transport.has_credit(process.into()),
            (None, Purpose::Task(attempt_id)) => {
                let allowance = if gather.is_bulk { self.tasks[&attempt_id].prefetched_bytes } else { BULK_FROM_BYTES };
                gather.unsent_bytes >= allowance
            }
            (None, _) => false,
        }
    }

    pub(crate) fn deliver(&mut self, purpose: Purpose, result: Result<Vec<Bytes>, ReadMiss>) {
        match purpose {
            Purpose::Task(attempt_id) => self.on_inputs(attempt_id, result.map(Blobs).map(InputPieces::Listed)),
            Purpose::Read(owner, id) => {
                self.tell_owner(owner, NodeToOwner::ReadResult { id, result: result.map(Blobs) })
            }
            Purpose::Serve(node, id) => {
                let pieces = Blobs(result.unwrap_or_default());
                self.tell_node(node, NodeToNode::Fetched { id, pieces, status: FetchStatus::Whole });
            }
        }
    }

    /// Answers the fetches that are overdue, and abandons the reads of processes that have died.
    pub(super) fn tend_gathers(&mut self) {
        let is_orphan =
            |purpose: &Purpose| matches!(*purpose, Purpose::Read(it, _) if self.transport.is_dead(it.into()));
        self.gathering.open.retain(|purpose, _| !is_orphan(purpose));
        let overdue = self.gathering.open.iter().filter(|(_, gather)| gather.deadline.is_some_and(|at| at <= self.now));
        for purpose in overdue.map(|(purpose, _)| *purpose).collect::<Vec<_>>() {
            self.finish_gather(purpose);
        }
    }
}

/// Whether others here may want the same piece. A small one from a long list is most likely one reducer's alone.
fn is_likely_shared(outcome: &Outcome, inputs: usize) -> bool {
    let is_popular =
        |locations: &ReplicaLocations| locations.pieces == 1 || locations.mean_piece_bytes() >= CACHE_FROM_BYTES;
    inputs <= CACHE_UP_TO_INPUTS || matches!(outcome, Outcome::Stored(locations) if is_popular(locations))
}
