//! Answers other nodes' fetches from the store.
//!
//! Pieces that are in memory are sent without being copied. One answer loads at most about `STEP_BYTES` from the disk,
//! under byte credit. It then covers only the first pieces that were asked for, or only a range of a large piece, and
//! the reader asks again for the rest.
//!
//! The readers of a large piece are arranged in a broadcast tree, so that no node sends that piece more than twice.

use std::mem;

use bytes::Bytes;

use super::pull_queues::STEP_BYTES;
use crate::Map;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{Access, Extent, FileId, IoError, IoJob, IoResult};
use crate::node::store::{LoadFor, ReadLoad, Store};
use crate::protocol::ids::{AttemptId, NodeId, ObjectId};
use crate::protocol::message::{FetchOptions, FetchStatus, NodeToNode, Redirect, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::KEEP_CACHED_FOR;
use crate::protocol::wire::Blobs;

/// A spilled piece that is larger than this is sent in ranges, which costs its reader one more copy in memory.
const LARGEST_WHOLE_BYTES: u64 = 2 * STEP_BYTES;
/// How many readers of a large piece each node of a broadcast tree serves.
const FAN_OUT: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Server {
    /// The answers that wait for the disk, by the fetch that they answer.
    loading: Map<(NodeId, RequestId), Reply>,
    /// For each large piece, the nodes that have lately asked for it, in order, and when the last of them asked.
    broadcast_trees: Map<ObjectId, (Vec<NodeId>, Time)>,
}

#[derive(Debug)]
struct Reply {
    verify: bool,
    status: FetchStatus,
    pieces: Vec<Bytes>,
    /// For each extent that is being loaded: its position in `pieces`, which piece it is, and its file.
    extents: Vec<(usize, (AttemptId, u32), FileId)>,
}

impl Server {
    /// Redirects a reader to an earlier reader of the same piece, if the reader accepts redirects and this node has
    /// already served its share of readers. Returns whether the reader was redirected.
    pub fn try_to_redirect(
        &mut self,
        ctx: &mut Context,
        (reader, id): (NodeId, RequestId),
        object: ObjectId,
        options: FetchOptions,
    ) -> bool {
        if options.redirect != Redirect::Accepted {
            return false;
        }
        let (readers, asked_at) = self.broadcast_trees.entry(object).or_default();
        *asked_at = ctx.now();
        let position = readers.iter().position(|&known| known == reader).unwrap_or_else(|| {
            readers.push(reader);
            readers.len() - 1
        });
        let Some(parent) = (position / FAN_OUT).checked_sub(1) else { return false };
        ctx.send_to_node(reader, NodeToNode::Redirect { id, to: readers[parent] });
        true
    }

    /// A tree is forgotten when its readers may no longer have the piece in their caches.
    pub fn expire_broadcast_trees(&mut self, now: Time) {
        self.broadcast_trees.retain(|_, (_, asked_at)| now - *asked_at < KEEP_CACHED_FOR);
    }

    pub fn serve_from_store(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        fetch: (NodeId, RequestId),
        wanted: &[(AttemptId, u32)],
        options @ FetchOptions { verify, offset, .. }: FetchOptions,
    ) {
        let pieces = Vec::with_capacity(wanted.len());
        let mut reply = Reply { verify, status: FetchStatus::Whole, pieces, extents: Vec::new() };
        let (mut extents, mut disk_bytes, step) = (Vec::new(), 0, ctx.scale().of(STEP_BYTES));
        for &(attempt_id, index) in wanted {
            match store.parts().find(attempt_id, index) {
                Some(extent) if !options.allows(ctx.scale().weigh(extent.bytes())) => {
                    if reply.pieces.is_empty() {
                        reply.status = FetchStatus::Large(extent.bytes());
                    }
                    break;
                }
                Some(Extent::Memory(bytes)) if !verify && offset == 0 => reply.pieces.push(bytes),
                Some(Extent::Memory(bytes)) => {
                    let bytes =
                        store.check_piece(ctx, (attempt_id, index), None, verify, Ok(bytes)).unwrap_or_default();
                    reply.pieces.push(bytes.slice(bytes.len().min(offset as usize)..));
                }
                Some(Extent::Disk { file, mut range }) => {
                    range.start = range.end.min(range.start + offset);
                    disk_bytes += range.end - range.start;
                    // A checksum covers a whole piece, so a piece that must be verified is loaded whole.
                    let is_partial = range.end - range.start > ctx.scale().of(LARGEST_WHOLE_BYTES) && !verify;
                    if (is_partial && !reply.pieces.is_empty()) || (disk_bytes > step && !extents.is_empty()) {
                        break;
                    }
                    reply.extents.push((reply.pieces.len(), (attempt_id, index), file));
                    reply.pieces.push(Bytes::new());
                    if is_partial {
                        reply.status = FetchStatus::Partial;
                        extents.push(Extent::Disk { file, range: range.start..range.start + step });
                        break;
                    }
                    extents.push(Extent::Disk { file, range });
                }
                None => {
                    store.report_missing(ctx, attempt_id, index);
                    reply.pieces.push(Bytes::new());
                }
            }
        }
        if extents.is_empty() {
            return reply.send(ctx, fetch);
        }
        self.loading.insert(fetch, reply);
        let (reader, id) = fetch;
        store.load(
            ctx,
            Consumer::Reader(reader.into()),
            IoJob::Load(extents, Access::Passing),
            LoadFor::Read(ReadLoad::Reply(reader, id)),
        );
    }

    pub fn on_loaded(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        fetch: (NodeId, RequestId),
        results: Vec<IoResult>,
    ) {
        let mut reply = self.loading.remove(&fetch).expect("each load ends once");
        for ((position, loaded, file), result) in mem::take(&mut reply.extents).into_iter().zip(results) {
            match store.check_piece(ctx, loaded, Some(file), reply.verify, result) {
                Ok(bytes) => reply.pieces[position] = bytes,
                Err(IoError::Transient | IoError::Full) => {
                    reply.status = FetchStatus::Unavailable(store.disk_unreadable_for(ctx))
                }
                Err(IoError::Damaged) => {}
            }
        }
        reply.send(ctx, fetch);
    }

    pub fn loads(&self) -> usize {
        self.loading.len()
    }
}

impl Reply {
    fn send(self, ctx: &mut Context, (reader, id): (NodeId, RequestId)) {
        ctx.send_to_node(reader, NodeToNode::Fetched { id, pieces: Blobs(self.pieces), status: self.status });
    }
}
