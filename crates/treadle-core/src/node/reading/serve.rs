//! Answering another node's fetch, from the store or, for a piece in demand, from the cache.
//!
//! Pieces that are in memory are sent uncopied. One answer takes about a step from the disk at most, under byte credit: it
//! covers only the first pieces that were asked for, or only a range of a large one, and the reader asks for the rest.

use bytes::Bytes;

use super::STEP_BYTES;
use super::gather::Purpose;
use crate::node::credit::Consumer;
use crate::node::storing::io::Pending;
use crate::node::{Extent, FileId, IoError, IoJob, IoResult, Node};
use crate::protocol::ids::{AttemptId, Endpoint, NodeId, ObjectId};
use crate::protocol::member::Health;
use crate::protocol::message::{FetchOptions, FetchStatus, NodeToNode, NodeToOwner, Redirect, RequestId};
use crate::protocol::piece;
use crate::protocol::timing::REDIRECT_WAIT;
use crate::protocol::wire::Blobs;

/// A spilled piece that is larger than this is sent in ranges, which costs its reader one more copy.
const LARGEST_WHOLE_BYTES: u64 = 2 * STEP_BYTES;

/// An answer that waits for the disk.
#[derive(Debug)]
pub(crate) struct Reply {
    reader: NodeId,
    id: RequestId,
    verify: bool,
    status: FetchStatus,
    pieces: Vec<Bytes>,
    /// For each extent that is being loaded: its place in `pieces`, which piece it is, and its file.
    loading: Vec<(usize, AttemptId, u32, FileId)>,
}

impl Node {
    pub(crate) fn serve(&mut self, reader: NodeId, id: RequestId, wanted: &[(AttemptId, u32)], options: FetchOptions) {
        let only = if let [(attempt_id, index)] = *wanted { Some(attempt_id.record.object(index)) } else { None };
        match only {
            Some(object) if options.redirect == Redirect::Followed => self.serve_from_cache(reader, id, object),
            Some(object) if self.try_to_redirect(reader, id, object, options) => {}
            _ => self.serve_from_store(reader, id, wanted, options),
        }
    }

    /// Sends the reader to an earlier one, if it will go and there is one. Says whether it did.
    pub(super) fn try_to_redirect(
        &mut self,
        reader: NodeId,
        id: RequestId,
        object: ObjectId,
        options: FetchOptions,
    ) -> bool {
        if options.redirect == Redirect::Accepted
            && let Some(to) = self.cache.redirect(self.now, object, reader)
        {
            self.tell_node(reader, NodeToNode::Redirect { id, to });
            return true;
        }
        false
    }

    /// The piece may still be on its way here.
    fn serve_from_cache(&mut self, reader: NodeId, id: RequestId, object: ObjectId) {
        let target = self.gathering.open_for_node(Purpose::Serve(reader, id), 1, Some(self.now + REDIRECT_WAIT), None);
        let cached = self.cache.get(self.now, object);
        if cached.is_some() || !self.cache.join(object, target) {
            self.fill(target, object, cached.ok_or_else(Default::default));
        }
    }

    fn serve_from_store(&mut self, reader: NodeId, id: RequestId, wanted: &[(AttemptId, u32)], options: FetchOptions) {
        let FetchOptions { verify, offset, .. } = options;
        let pieces = Vec::with_capacity(wanted.len());
        let mut reply = Reply { reader, id, verify, status: FetchStatus::Whole, pieces, loading: Vec::new() };
        let (mut extents, mut disk_bytes) = (Vec::new(), 0);
        for &(attempt_id, index) in wanted {
            match self.store.find(attempt_id, index) {
                Some(Extent::Memory(piece)) if !verify && offset == 0 => reply.pieces.push(piece),
                Some(Extent::Memory(piece)) => {
                    let piece = self.check_stored_piece(attempt_id, index, None, verify, Ok(piece)).unwrap_or_default();
                    reply.pieces.push(piece.slice(piece.len().min(offset as usize)..));
                }
                Some(Extent::Disk { file, mut range }) => {
                    range.start = range.end.min(range.start + offset);
                    disk_bytes += range.end - range.start;
                    // A checksum covers a whole piece, so one that is to be verified is loaded whole.
                    let is_partial = range.end - range.start > LARGEST_WHOLE_BYTES && !verify;
                    if (is_partial && !reply.pieces.is_empty()) || (disk_bytes > STEP_BYTES && !extents.is_empty()) {
                        break;
                    }
                    reply.loading.push((reply.pieces.len(), attempt_id, index, file));
                    reply.pieces.push(Bytes::new());
                    if is_partial {
                        reply.status = FetchStatus::Partial;
                        extents.push(Extent::Disk { file, range: range.start..range.start + STEP_BYTES });
                        break;
                    }
                    extents.push(Extent::Disk { file, range });
                }
                None => {
                    self.report_missing(attempt_id, index);
                    reply.pieces.push(Bytes::new());
                }
            }
        }
        if extents.is_empty() {
            return self.send_reply(reply);
        }
        self.start_io_for(Consumer::Reader(reader.into()), IoJob::Load(extents), Pending::Serve(reply.into()));
    }

    pub(crate) fn on_loaded_for_reply(&mut self, mut reply: Reply, results: Vec<IoResult>) {
        for ((position, attempt_id, index, file), result) in std::mem::take(&mut reply.loading).into_iter().zip(results)
        {
            match self.check_stored_piece(attempt_id, index, Some(file), reply.verify, result) {
                Ok(piece) => reply.pieces[position] = piece,
                Err(IoError::Transient) => reply.status = FetchStatus::Unavailable(self.disk.unreadable_for(self.now)),
                Err(IoError::Damaged) => {}
            }
        }
        self.send_reply(reply);
    }

    fn send_reply(&mut self, Reply { reader, id, status, pieces, .. }: Reply) {
        self.tell_node(reader, NodeToNode::Fetched { id, pieces: Blobs(pieces), status });
    }

    /// Judges what was read from our own store, from `file` or from memory. `Damaged` means that the copy has been dropped
    /// for it. If the copy was moved or dropped while it was read, it is not to blame, and the error is `Transient`.
    pub(super) fn check_stored_piece(
        &mut self,
        attempt_id: AttemptId,
        index: u32,
        file: Option<FileId>,
        verify: bool,
        result: IoResult,
    ) -> IoResult {
        match result {
            Ok(piece) if !verify || piece::open(&piece, attempt_id.record.object(index)).is_some() => Ok(piece),
            Ok(_) | Err(IoError::Damaged)
                if self.drop_corrupt_copy(attempt_id, |part| {
                    part.file() == file && part.contents.find(index).is_some()
                }) =>
            {
                Err(IoError::Damaged)
            }
            _ => Err(IoError::Transient),
        }
    }

    pub(super) fn report_missing(&mut self, attempt_id: AttemptId, index: u32) {
        self.tell_owner(
            self.responsible_for(attempt_id),
            NodeToOwner::CopyLost { attempt_id, indices: index..index + 1 },
        );
    }

    /// Takes back the credit for what readers have acknowledged, and grants it to those that wait.
    pub(super) fn settle_credits(&mut self) {
        self.io_jobs.credit().settle(&mut self.transport);
        self.proxy_credit.settle(&mut self.transport);
        self.start_proxy_fetches();
    }

    /// Keeps the readers that have fallen silent from using up the credit of the others.
    pub(crate) fn tend_credits(&mut self) {
        for reader in self.io_jobs.credit().readers().chain(self.proxy_credit.readers()).collect::<Vec<_>>() {
            // A dead reader's credit comes back at once, so its queue is left to drain.
            let is_silent = matches!(self.health(reader), Health::Suspect | Health::GivenUp);
            self.liveness.watch(self.now, reader);
            self.io_jobs.credit().set_silent(reader, is_silent);
            self.proxy_credit.set_silent(reader, is_silent);
            // Other processes may be waiting for the same pieces. The silent one's gathers pause by themselves.
            if is_silent && matches!(reader, Endpoint::Owner(_)) {
                self.io_jobs.credit().reassign_waiting(Consumer::Reader(reader), Consumer::Staging);
            }
        }
    }
}
