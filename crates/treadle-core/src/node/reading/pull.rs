//! Pulling a piece from one source after another: our own store, each holder, a proxy, or its owner.
//!
//! A source that has a copy but cannot read it just now is asked again, with backoff, after the others have been tried. When
//! no source is left the read misses, and says for how long none has been good. The object's owner decides what that means.

use std::mem;
use std::time::Duration;

use bytes::Bytes;

use super::cache::Admission;
use super::pull_manager::{Batch, Source};
use super::request::{Next, PullRequest, Sharing};
use crate::Set;
use crate::node::storing::io::Pending;
use crate::node::{Extent, IoError, IoJob, IoResult, Node};
use crate::protocol::ids::NodeId;
use crate::protocol::member::Health;
use crate::protocol::message::{FetchOptions, FetchStatus, NodeToNode, NodeToOwner, Redirect, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::DISK_SUSPECT_AFTER;
use crate::protocol::wire::Blobs;

impl Node {
    pub(super) fn start_pull(&mut self, mut request: PullRequest) {
        if request.is_paced || !self.is_answered_by_cache(&mut request) {
            self.try_next_source(request);
        }
    }

    /// Enters a shareable request in the cache. Returns whether the piece is there already, or another is pulling it.
    fn is_answered_by_cache(&mut self, request: &mut PullRequest) -> bool {
        if request.sharing != Sharing::Shareable {
            return false;
        }
        let object = request.object();
        if let Some(piece) = self.cache.get(self.now, object) {
            self.fill(request.target, object, Ok(piece));
        } else if !self.cache.join(object, request.target) {
            self.cache.expect(object, request.target);
            request.sharing = Sharing::Shared;
        }
        request.sharing != Sharing::Shared
    }

    fn try_next_source(&mut self, mut request: PullRequest) {
        let source = match mem::replace(&mut request.next, Next::Holders) {
            Next::Store => match self.store.find(request.attempt_id, request.index) {
                Some(Extent::Memory(piece)) => {
                    request.file = None;
                    return self.on_own_copy(request, Ok(piece), self.now);
                }
                Some(extent @ Extent::Disk { .. }) => {
                    request.expected_bytes = extent.bytes();
                    Some(Source::Disk)
                }
                None => {
                    if request.holders.contains(&self.me.id) {
                        self.report_missing(request.attempt_id, request.index);
                    }
                    self.proxy_as_source(&request).or_else(|| self.next_holder(&mut request))
                }
            },
            Next::Holders => self.next_holder(&mut request),
            Next::Owner => self.owner_as_source(&request),
        };
        match source {
            Some(source) => self.ask(source, request),
            // A paced request has not looked in the cache yet, and the piece may be there.
            None if self.is_answered_by_cache(&mut request) => {}
            None => match request.back_off(self.now, self.me.id) {
                Some(time) => self.pulls.retry_at(time, request),
                None => self.settle(&request, Err(request.stalled_for(self.now))),
            },
        }
    }

    fn ask(&mut self, source: Source, request: PullRequest) {
        let PullRequest { verify, redirect, .. } = request;
        let options = match source {
            Source::Holder(_) => FetchOptions { verify, redirect, offset: request.offset() },
            Source::Proxy(_) => FetchOptions { verify, redirect, offset: 0 },
            Source::Disk | Source::Owner(_) => FetchOptions::default(),
        };
        self.pulls.enqueue(source, options, request);
    }

    fn settle(&mut self, request: &PullRequest, result: Result<Bytes, Duration>) {
        let object = request.object();
        if request.sharing != Sharing::Shared {
            return self.fill(request.target, object, result);
        }
        let admission = if request.is_scan { Admission::OnProbation } else { Admission::AtOnce };
        for target in self.cache.arrived(self.now, object, result.as_ref().ok(), admission) {
            self.fill(target, object, result.clone());
        }
    }

    /// Call this at the end of each poll. It asks for another at once if a task may have got its inputs.
    pub(crate) fn advance_reads(&mut self) -> Option<Time> {
        let finished_before = self.gathering.finished();
        self.settle_credits();
        self.send_pulls();
        (self.gathering.finished() != finished_before).then_some(self.now)
    }

    /// Sends the requests that are ready, and starts the reads of the disk that have credit.
    fn send_pulls(&mut self) {
        loop {
            let mut pulls = mem::take(&mut self.pulls);
            let batches = pulls.take_ready(self.now, |purpose| self.is_gather_paused(purpose));
            self.pulls = pulls;
            if batches.is_empty() && !self.start_loads() {
                return;
            }
            batches.into_iter().for_each(|batch| self.send_batch(batch));
        }
    }

    fn send_batch(&mut self, mut batch: Batch) {
        batch.requests.retain_mut(|request| {
            let is_wanted =
                !request.is_paced || request.sharing == Sharing::Shared || self.gathering.awaits(request.target);
            is_wanted && !self.is_answered_by_cache(request)
        });
        let extents = if batch.source == Source::Disk { self.locate_on_disk(&mut batch) } else { Vec::new() };
        let Some(first) = batch.requests.front() else { return self.pulls.discard(&batch) };
        let (id, options, requests) = (self.new_request(), batch.options, batch.requests.iter());
        match batch.source {
            Source::Disk => {
                let consumer = self.consumer_of(first);
                self.start_io_for(consumer, IoJob::Load(extents), Pending::Pull(id));
            }
            Source::Holder(node) => {
                let pieces = requests.map(|request| (request.attempt_id, request.index)).collect();
                self.liveness.watch(self.now, node.into());
                self.tell_node(node, NodeToNode::Fetch { id, pieces, options });
            }
            Source::Proxy(node) => {
                let expected_bytes = requests.clone().map(|request| request.expected_bytes).sum();
                let pieces = requests.map(|it| (it.attempt_id, it.index, it.holders.clone())).collect();
                self.liveness.watch(self.now, node.into());
                self.tell_node(node, NodeToNode::ProxyFetch { id, pieces, options, expected_bytes });
            }
            Source::Owner(owner) => {
                self.tell_owner(owner, NodeToOwner::Fetch { id, objects: requests.map(PullRequest::object).collect() });
            }
        }
        self.pulls.launch(id, batch);
    }

    /// Takes the requests whose pieces have moved since they were queued out of the batch, and starts them again.
    fn locate_on_disk(&mut self, batch: &mut Batch) -> Vec<Extent> {
        let mut extents = Vec::new();
        for mut request in mem::take(&mut batch.requests) {
            if let Some(extent @ Extent::Disk { file, .. }) = self.store.find(request.attempt_id, request.index) {
                request.file = Some(file);
                batch.requests.push_back(request);
                extents.push(extent);
            } else {
                request.next = Next::Store;
                self.try_next_source(request);
            }
        }
        extents
    }

    pub(crate) fn on_loaded(&mut self, id: RequestId, results: Vec<IoResult>) {
        let batch = self.pulls.complete(id).expect("a read of the disk is never cancelled");
        let last_good = self.last_good(batch.sent_at, self.disk.unreadable_for(self.now));
        batch
            .requests
            .into_iter()
            .zip(results)
            .for_each(|(request, result)| self.on_own_copy(request, result, last_good));
    }

    fn on_own_copy(&mut self, mut request: PullRequest, result: IoResult, last_good: Time) {
        match self.check_stored_piece(request.attempt_id, request.index, request.file, request.verify, result) {
            Ok(piece) => return self.settle(&request, Ok(piece)),
            Err(IoError::Transient) => request.note_unavailable(self.me.id, last_good),
            Err(IoError::Damaged) => {}
        }
        self.try_next_source(request);
    }

    /// When a disk that has failed a read was last good. The read may have stalled alone, which the disk's own figure does
    /// not show; but any wait beyond a stall was for credit, while the disk was making progress for others.
    fn last_good(&self, sent_at: Time, unreadable_for: Duration) -> Time {
        self.now.earlier_by(unreadable_for.max((self.now - sent_at).min(DISK_SUSPECT_AFTER)))
    }

    pub(crate) fn on_fetched(&mut self, id: RequestId, pieces: Blobs, status: FetchStatus) {
        let Some(batch) = self.pulls.complete(id) else { return };
        if let Some((node, transfer)) = batch.transfer(self.now).filter(|_| pieces.bytes() > 0) {
            self.outliers.on_completed(self.now, node, transfer);
        }
        let Batch { source, options, requests, sent_at, .. } = batch;
        self.counters.bytes_fetched += pieces.bytes() as u64;
        let (mut pieces, is_holder) = (pieces.0.into_iter(), matches!(source, Source::Holder(_)));
        for mut request in requests {
            match (pieces.next(), status, source) {
                (Some(range), FetchStatus::Partial, _) if !range.is_empty() => {
                    request.add_range(range);
                    self.ask(source, request);
                }
                (Some(piece), ..) if !piece.is_empty() && options.offset == 0 => self.settle(&request, Ok(piece)),
                (Some(last_range), ..) if !last_range.is_empty() => {
                    request.add_range(last_range);
                    let ranges = request.take_ranges().into_iter().map(Extent::Memory).collect();
                    self.start_io(IoJob::Pack(ranges), Pending::Join(request.into()));
                }
                // The holder loads only so much for one request, so this is a bulk read after all.
                (None, ..) if is_holder => {
                    request.is_paced = true;
                    self.ask(source, request);
                }
                (_, FetchStatus::Unavailable(unreadable_for), Source::Holder(node)) => {
                    request.note_unavailable(node, self.last_good(sent_at, unreadable_for));
                    self.try_next_source(request);
                }
                _ => self.try_next_source(request),
            }
        }
    }

    pub(crate) fn on_joined(&mut self, request: PullRequest, piece: IoResult) {
        // Joining fails only for want of memory. The reader's owner has the read tried again.
        self.settle(&request, piece.map_err(|_| Duration::ZERO));
    }

    pub(crate) fn on_redirect(&mut self, id: RequestId, to: NodeId) {
        let Some(Batch { source, requests, .. }) = self.pulls.complete(id) else { return };
        for mut request in requests {
            // If the other reader cannot help, we go back and insist.
            match source {
                Source::Holder(holder) => request.holders.insert(0, holder),
                _ => request.next = Next::Store,
            }
            request.redirect = Redirect::Refused;
            if to == self.me.id || self.health(to.into()) != Health::Healthy {
                self.try_next_source(request);
            } else {
                let options = FetchOptions { redirect: Redirect::Followed, ..FetchOptions::default() };
                self.pulls.enqueue(Source::Holder(to), options, request);
            }
        }
    }

    /// Turns from the sources that have stopped answering or are slow, and begins the retries that are due.
    pub(crate) fn tend_pulls(&mut self) {
        let mut pulls = mem::take(&mut self.pulls);
        let cancelled = pulls.cancel(self.now, |source, requests| self.is_hopeless(source, requests));
        let hedged = pulls.cancel(self.now, |source, requests| self.should_hedge_pull(source, requests));
        for endpoint in pulls.sources().filter_map(Source::endpoint).collect::<Set<_>>() {
            self.liveness.watch(self.now, endpoint);
        }
        self.pulls = pulls;
        for Batch { source, requests, sent_at, .. } in cancelled {
            let endpoint = source.endpoint().expect("the disk is never hopeless");
            let (last_good, is_suspect) =
                (self.last_known_good(endpoint).max(sent_at), self.health(endpoint) == Health::Suspect);
            for mut request in requests {
                request.has_suspect_holder = is_suspect;
                request.note_failure(last_good);
                self.try_next_source(request);
            }
        }
        for Batch { source, options, requests, .. } in hedged {
            self.counters.transfers_hedged += 1;
            for mut request in requests {
                request.is_hedged = true;
                // The slow holder has not failed, so it is asked again if the others do.
                if let Source::Holder(node) = source
                    && options.redirect != Redirect::Followed
                {
                    request.holders.push(node);
                }
                self.try_next_source(request);
            }
        }
        self.pulls.take_due_retries(self.now).into_iter().for_each(|request| self.try_next_source(request));
        self.tend_gathers();
    }
}
