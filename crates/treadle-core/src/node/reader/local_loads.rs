//! Loads a read's small pieces from this node's own disk together, without a pull for each. That is how a shuffle's
//! reducers read once it has spilled. Only a piece whose load fails becomes a pull, which knows what to try next.
//!
//! A bulk read is loaded a step at a time, and only while its reader keeps up.

use std::collections::VecDeque;
use std::sync::Arc;

use super::gather::{GatherIndex, Gathers};
use super::pull_queues::STEP_BYTES;
use super::request::PullRequest;
use crate::Map;
use crate::node::context::Context;
use crate::node::event::{Access, Extent, FileId, IoJob};
use crate::node::store::{LoadFor, PartTable, ReadLoad, Store};
use crate::protocol::ids::ObjectId;
use crate::protocol::message::{InputIndices, RequestId, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::scale::Scale;
use crate::protocol::time::Time;

/// A bulk read has this many loads under way, so that the disk works while the last load is passed on.
const STEPS_AT_ONCE: usize = 2;
/// The pieces of one file are loaded together if they are this close in the list. A worker may hold twice what comes out of order.
const REORDER_WITHIN_BYTES: u64 = 16 << 20;

#[derive(Debug, Default)]
pub(super) struct LocalLoads {
    running: Map<RequestId, LocalLoad>,
    queues: Vec<Queue>,
    /// Some load may have become ready since the last were started.
    has_new: bool,
}

/// The read that some pieces are loaded for.
#[derive(Clone, Debug)]
pub(super) struct Wanted {
    pub gather: GatherIndex,
    pub sources: Arc<Sources>,
    pub input_indices: Arc<InputIndices>,
    pub is_bulk: bool,
}

#[derive(Debug)]
pub(super) struct LocalLoad {
    pub wanted: Wanted,
    pub started_at: Time,
    /// For each result, its position in the read and the file that it comes from.
    pub pieces: Vec<(usize, FileId)>,
}

/// The pieces of one read that have not been asked for yet.
#[derive(Debug)]
struct Queue {
    wanted: Wanted,
    /// Each piece's position in the read, and where it was on the disk when the read began.
    pieces: VecDeque<(usize, Extent)>,
}

impl LocalLoads {
    /// Queues the extents, which are all on disk and come with their positions.
    pub fn enqueue(&mut self, wanted: Wanted, mut found: Vec<(usize, Extent)>) {
        let mut bytes = 0;
        let windows = found.chunk_by_mut(|_, (_, next)| {
            bytes = if bytes < REORDER_WITHIN_BYTES { bytes + next.bytes() } else { 0 };
            bytes > 0
        });
        for window in windows.take_while(|_| wanted.is_bulk) {
            window.sort_by_key(|(_, extent)| if let Extent::Disk { file, .. } = extent { Some(*file) } else { None });
        }
        self.queues.push(Queue { wanted, pieces: found.into() });
        self.has_new = true;
    }

    pub fn has_new(&self) -> bool {
        self.has_new
    }

    /// Starts the loads that may go now. Returns the positions of the pieces that have left their files meanwhile, and are
    /// not on the disk any more.
    pub fn start_ready(&mut self, ctx: &mut Context, store: &mut Store, gathers: &Gathers) -> Vec<(Wanted, usize)> {
        let mut gone = Vec::new();
        self.has_new = false;
        self.queues.retain_mut(|queue| {
            let gather = queue.wanted.gather;
            if !gathers.awaits(gather) {
                return false;
            }
            let steps = match queue.wanted.is_bulk {
                true if gathers.is_paused(ctx, gather.purpose()) => 0,
                true => STEPS_AT_ONCE - self.running.values().filter(|load| load.wanted.gather == gather).count(),
                false => usize::MAX,
            };
            for _ in 0..steps {
                let (pieces, extents) = queue.take_step(ctx.scale().of(STEP_BYTES), store.parts(), &mut gone);
                if pieces.is_empty() {
                    break;
                }
                let access = if queue.wanted.is_bulk { Access::Bulk } else { Access::Passing };
                let (id, job) = (ctx.new_request_id(), IoJob::Load(extents, access));
                self.running.insert(id, LocalLoad { wanted: queue.wanted.clone(), started_at: ctx.now(), pieces });
                store.load(ctx, gathers.consumer(gather.purpose()), job, LoadFor::Read(ReadLoad::Local(id)));
            }
            !queue.pieces.is_empty()
        });
        gone
    }

    pub fn end(&mut self, id: RequestId) -> LocalLoad {
        self.has_new |= !self.queues.is_empty();
        self.running.remove(&id).expect("each load ends once")
    }

    pub fn count(&self) -> usize {
        self.running.len()
    }

    pub fn pieces_coming_to(&self, gather: GatherIndex) -> usize {
        let running = self.running.values().map(|load| (&load.wanted, load.pieces.len()));
        let queued = self.queues.iter().map(|queue| (&queue.wanted, queue.pieces.len()));
        running.chain(queued).filter(|(wanted, _)| wanted.gather == gather).map(|(_, count)| count).sum()
    }
}

impl Queue {
    /// Takes the pieces for the next load, which are none only if none is left.
    fn take_step(
        &mut self,
        most_bytes: u64,
        parts: &PartTable,
        gone: &mut Vec<(Wanted, usize)>,
    ) -> (Vec<(usize, FileId)>, Vec<Extent>) {
        let (mut pieces, mut extents, mut bytes) = (Vec::<(usize, FileId)>::new(), Vec::new(), 0);
        while let Some((position, extent)) =
            self.pieces.pop_front_if(|(_, next)| bytes == 0 || bytes + next.bytes() <= most_bytes)
        {
            let is_current = |file| pieces.last().is_some_and(|&(_, last)| last == file) || parts.has_file(file);
            let extent = match extent {
                Extent::Disk { file, .. } if is_current(file) => Some(extent),
                _ => self.wanted.find(parts, position),
            };
            if let Some(extent @ Extent::Disk { file, .. }) = extent {
                bytes += extent.bytes();
                pieces.push((position, file));
                extents.push(extent);
            } else {
                gone.push((self.wanted.clone(), position));
            }
        }
        (pieces, extents)
    }
}

impl Wanted {
    fn find(&self, parts: &PartTable, position: usize) -> Option<Extent> {
        let (record, Outcome::Stored(locations)) = &self.sources.0[position] else { return None };
        parts.find(locations.stored_as(*record), self.input_indices.at(position))
    }

    pub fn pull(&self, position: usize, scale: Scale) -> PullRequest {
        let (object, outcome) = (self.object(position), &self.sources.0[position].1);
        let mut request = PullRequest::new(object, outcome, self.gather.at(position), false, scale);
        request.is_paced = self.is_bulk;
        request
    }

    pub fn object(&self, position: usize) -> ObjectId {
        let (record, outcome) = &self.sources.0[position];
        outcome.stored_as(*record).object(self.input_indices.at(position))
    }
}
