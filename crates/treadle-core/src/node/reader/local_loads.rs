//! Loads a read's small pieces from this node's own disk together, without a pull for each. That is how a shuffle's
//! reducers read once it has spilled. Only a piece whose load fails becomes a pull, which knows what to try next.

use std::mem;
use std::sync::Arc;

use super::gather::GatherIndex;
use super::pull_queues::STEP_BYTES;
use crate::Map;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{Extent, FileId, IoJob};
use crate::node::store::{LoadFor, ReadLoad, Store};
use crate::protocol::message::{InputIndices, RequestId, Sources};
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub(super) struct LocalLoads {
    running: Map<RequestId, LocalLoad>,
    /// A load has been queued since the store last started its loads.
    pub has_new: bool,
}

/// The read that some pieces are loaded for.
#[derive(Clone, Debug)]
pub(super) struct Wanted {
    pub gather: GatherIndex,
    pub sources: Arc<Sources>,
    pub input_indices: InputIndices,
}

#[derive(Debug)]
pub(super) struct LocalLoad {
    pub wanted: Wanted,
    pub started_at: Time,
    /// For each result, its position in the read and the file that it comes from.
    pub pieces: Vec<(usize, FileId)>,
}

impl LocalLoads {
    /// Starts to load the extents, which are all on disk and come with their positions.
    pub fn start(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        consumer: Consumer,
        wanted: Wanted,
        found: Vec<(usize, Extent)>,
    ) {
        let (mut pieces, mut extents, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut found = found.into_iter().peekable();
        while let Some((position, extent @ Extent::Disk { file, .. })) = found.next() {
            bytes += extent.bytes();
            pieces.push((position, file));
            extents.push(extent);
            if found.peek().is_none_or(|(_, next)| bytes + next.bytes() > ctx.scale().of(STEP_BYTES)) {
                let (id, job) = (ctx.new_request_id(), IoJob::Load(mem::take(&mut extents)));
                self.running.insert(
                    id,
                    LocalLoad { wanted: wanted.clone(), started_at: ctx.now(), pieces: mem::take(&mut pieces) },
                );
                store.load(ctx, consumer, job, LoadFor::Read(ReadLoad::Local(id)));
                (bytes, self.has_new) = (0, true);
            }
        }
    }

    pub fn end(&mut self, id: RequestId) -> LocalLoad {
        self.running.remove(&id).expect("each load ends once")
    }

    pub fn count(&self) -> usize {
        self.running.len()
    }

    pub fn pieces_coming_to(&self, gather: GatherIndex) -> usize {
        self.running.values().filter(|load| load.wanted.gather == gather).map(|load| load.pieces.len()).sum()
    }
}
