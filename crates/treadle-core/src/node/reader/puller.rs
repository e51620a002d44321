//! Pulls a piece from one source after another: this node's store, each holder, or the piece's owner.
//!
//! A source that has a replica but cannot read it just now is asked again, with backoff, after the other sources have
//! been tried. When no source is left, the pull ends with how long no source has been good. Several gathers that want
//! the same piece share one pull through the cache.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;

use super::cache::{Cache, CacheAdmission};
use super::gather::{GatherIndex, Gathers, PullError, ReaderEvent};
use super::pull_queues::{PullBatch, PullQueues, STEP_BYTES, Source};
use super::request::{CacheUse, NextSource, PullRequest};
use super::shared_pieces::SharedPieces;
use super::sources;
use crate::node::cluster::{Peers, Transfer};
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{Access, Extent, IoError, IoJob, IoResult};
use crate::node::memory_gauge::Room;
use crate::node::store::{LoadFor, ReadLoad, Store};
use crate::protocol::ids::{NodeId, ObjectId};
use crate::protocol::member::Health;
use crate::protocol::message::{FetchOptions, FetchStatus, Message, NodeToNode, NodeToOwner, Redirect, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::DISK_SUSPECT_AFTER;
use crate::protocol::wire::Blobs;
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct Puller {
    queues: PullQueues,
    cache: Cache,
    /// The requests whose ranges the store is joining into one buffer.
    reassembling: Map<u64, PullRequest>,
    last_reassembly: u64,
    /// The requests for large pieces that have found no room in memory yet, each with the source to ask.
    awaiting_memory: Vec<(Source, PullRequest)>,
    /// A request has been queued since the queues were last asked for their ready batches.
    has_new_requests: bool,
    pulled: VecDeque<Pulled>,
    /// The holders that reads have passed over and that no event has reported yet, each with the node of a piece's owner.
    unreachable_holders: BTreeSet<(NodeId, NodeId)>,
}

/// The end of a pull, for one gather that waited for it.
#[derive(Debug)]
pub(super) struct Pulled {
    pub target: GatherIndex,
    pub object: ObjectId,
    pub result: Result<Bytes, PullError>,
}

impl Puller {
    pub fn new(cache_bytes: u64) -> Self {
        let (queues, reassembling, pulled, unreachable_holders) = Default::default();
        Self {
            queues,
            cache: Cache::new(cache_bytes),
            reassembling,
            last_reassembly: 0,
            awaiting_memory: Vec::new(),
            has_new_requests: false,
            pulled,
            unreachable_holders,
        }
    }

    pub fn next_event(&mut self) -> Option<ReaderEvent> {
        let (holder, owners_node) = self.unreachable_holders.pop_first()?;
        Some(ReaderEvent::HolderUnreachable { holder, owners_node })
    }

    pub fn next_pulled(&mut self) -> Option<Pulled> {
        self.pulled.pop_front()
    }

    pub fn start(&mut self, ctx: &mut Context, peers: &Peers, store: &mut Store, mut request: PullRequest) {
        if request.is_paced || !self.is_answered_by_cache(ctx, &mut request) {
            self.try_next_source(ctx, peers, store, request);
        }
    }

    /// Returns whether a shareable request needs no pull of its own, because its piece is cached or is being pulled
    /// already. Otherwise the request becomes the pull that later requests join.
    fn is_answered_by_cache(&mut self, ctx: &Context, request: &mut PullRequest) -> bool {
        if request.caching != CacheUse::Shareable {
            return false;
        }
        let (target, object) = (request.target, request.object());
        if let Some(bytes) = self.cache.get(ctx.now(), object) {
            self.pulled.push_back(Pulled { target, object, result: Ok(bytes) });
        } else if !self.cache.join(object, target) {
            self.cache.expect(object, target);
            request.caching = CacheUse::Shared;
        }
        request.caching != CacheUse::Shared
    }

    fn try_next_source(&mut self, ctx: &mut Context, peers: &Peers, store: &mut Store, mut request: PullRequest) {
        let source = match mem::replace(&mut request.next, NextSource::Holders) {
            NextSource::Store => match store.parts().find(request.attempt_id, request.index) {
                Some(Extent::Memory(bytes)) => {
                    request.file = None;
                    return self.on_own_replica_read(ctx, peers, store, request, Ok(bytes), ctx.now());
                }
                Some(extent @ Extent::Disk { .. }) => {
                    request.set_exact_size(extent.bytes(), ctx.scale());
                    Some(Source::Disk)
                }
                None => {
                    if request.holders.contains(&ctx.me()) {
                        store.report_missing(ctx, request.attempt_id, request.index);
                    }
                    self.next_holder(ctx, peers, store, &mut request)
                }
            },
            NextSource::Holders => self.next_holder(ctx, peers, store, &mut request),
            NextSource::Owner => sources::owner(ctx, peers, &request),
        };
        match source {
            Some(source) => self.ask(source, request),
            // A paced request has not looked in the cache yet, and its piece may be there.
            None if self.is_answered_by_cache(ctx, &mut request) => {}
            None => match request.back_off(ctx.now(), ctx.me()) {
                Some(time) => self.queues.retry_at(time, request),
                None => self.finish(ctx, &request, Err(PullError::Stalled(request.stalled_for(ctx.now())))),
            },
        }
    }

    fn next_holder(
        &mut self,
        ctx: &Context,
        peers: &Peers,
        store: &Store,
        request: &mut PullRequest,
    ) -> Option<Source> {
        let attempt_id = request.attempt_id;
        sources::next_holder(ctx, peers, request, |holder| {
            let owners_node = peers.node_of(store.responsible_for(ctx, attempt_id));
            let is_silent = matches!(peers.health(ctx, holder), Health::Suspect | Health::GivenUp);
            if is_silent && peers.health(ctx, owners_node) < Health::GivenUp {
                self.unreachable_holders.insert((holder, owners_node));
            }
        })
    }

    fn ask(&mut self, source: Source, request: PullRequest) {
        let PullRequest { verify, redirect, .. } = request;
        let options = match source {
            Source::Holder(_) => {
                FetchOptions { verify, redirect, offset: request.offset(), takes_large: request.is_large() }
            }
            Source::Disk | Source::Owner(_) => FetchOptions::default(),
        };
        self.enqueue(source, options, request);
    }

    fn enqueue(&mut self, source: Source, options: FetchOptions, request: PullRequest) {
        self.queues.enqueue(source, options, request);
        self.has_new_requests = true;
    }

    fn finish(&mut self, ctx: &Context, request: &PullRequest, result: Result<Bytes, PullError>) {
        let object = request.object();
        if request.caching != CacheUse::Shared {
            return self.pulled.push_back(Pulled { target: request.target, object, result });
        }
        let admission = if request.is_scan { CacheAdmission::OnProbation } else { CacheAdmission::AtOnce };
        let targets = self.cache.arrived(ctx.now(), object, result.as_ref().ok(), admission);
        self.pulled.extend(targets.into_iter().map(|target| Pulled { target, object, result: result.clone() }));
    }

    pub fn has_new_requests(&self) -> bool {
        self.has_new_requests
    }

    /// Sends the batches that may go now, and returns whether there were any. Sending them may make more batches ready.
    pub fn send_ready(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store, gathers: &Gathers) -> bool {
        self.has_new_requests = false;
        let batches =
            self.queues.take_ready(ctx.now(), (ctx.scale(), ctx.cpus()), |purpose| gathers.is_paused(ctx, purpose));
        let has_any = !batches.is_empty();
        batches.into_iter().for_each(|batch| self.send_batch(ctx, peers, store, gathers, batch));
        has_any
    }

    fn send_batch(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        gathers: &Gathers,
        mut batch: PullBatch,
    ) {
        batch.requests.retain_mut(|request| {
            let is_wanted = !request.is_paced || request.caching == CacheUse::Shared || gathers.awaits(request.target);
            is_wanted && !self.is_answered_by_cache(ctx, request)
        });
        self.set_aside_requests_without_memory(ctx, &mut batch);
        let extents =
            if batch.source == Source::Disk { self.locate_on_disk(ctx, peers, store, &mut batch) } else { Vec::new() };
        let Some(first) = batch.requests.front() else { return self.queues.discard(&batch) };
        let (id, options, requests) = (ctx.new_request_id(), batch.options, batch.requests.iter());
        match batch.source {
            Source::Disk => {
                let consumer = gathers.consumer(first.target.purpose());
                let has_one_reader = |it: &PullRequest| {
                    it.is_scan && it.expected_bytes <= STEP_BYTES && !self.cache.was_asked_for(it.object())
                };
                let access = if requests.clone().all(has_one_reader) { Access::Passing } else { Access::Keeping };
                store.load(ctx, consumer, IoJob::Load(extents, access), LoadFor::Read(ReadLoad::Pull(id)));
            }
            Source::Holder(node) => {
                let pieces = requests.map(|request| (request.attempt_id, request.index)).collect();
                peers.watch(ctx, node);
                ctx.send_to_node(node, NodeToNode::Fetch { id, pieces, options });
            }
            Source::Owner(owner) => {
                ctx.send_to_owner(
                    owner,
                    NodeToOwner::Fetch { id, objects: requests.map(PullRequest::object).collect() },
                );
            }
        }
        self.queues.mark_in_flight(id, batch);
    }

    fn set_aside_requests_without_memory(&mut self, ctx: &mut Context, batch: &mut PullBatch) {
        if !batch.requests.iter().any(PullRequest::is_large) {
            return;
        }
        for mut request in mem::take(&mut batch.requests) {
            match request.reserve_memory(ctx) {
                Ok(()) => batch.requests.push_back(request),
                Err(Room::NotYet) => self.awaiting_memory.push((batch.source, request)),
                Err(_) => self.finish(ctx, &request, Err(PullError::NoMemory)),
            }
        }
    }

    pub fn ask_for_room_again(&mut self) {
        mem::take(&mut self.awaiting_memory).into_iter().for_each(|(source, request)| self.ask(source, request));
    }

    /// Returns the extents to load for a batch. A request whose piece has left the disk since the request was queued is
    /// taken out of the batch and started again.
    fn locate_on_disk(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        batch: &mut PullBatch,
    ) -> Vec<Extent> {
        let mut extents = Vec::new();
        for mut request in mem::take(&mut batch.requests) {
            if let Some(extent @ Extent::Disk { file, .. }) = store.parts().find(request.attempt_id, request.index) {
                request.file = Some(file);
                batch.requests.push_back(request);
                extents.push(extent);
            } else {
                request.next = NextSource::Store;
                self.try_next_source(ctx, peers, store, request);
            }
        }
        extents
    }

    /// Ends a batch. That frees room in its source's window, so requests that were waiting may now be sent.
    fn complete(&mut self, id: RequestId) -> Option<PullBatch> {
        self.has_new_requests = true;
        self.queues.complete(id)
    }

    pub fn on_loaded(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        id: RequestId,
        results: Vec<IoResult>,
    ) {
        let batch = self.complete(id).expect("a load from the disk is never cancelled");
        let last_good = disk_last_good(ctx.now(), batch.sent_at, store.disk_unreadable_for(ctx));
        for (request, result) in batch.requests.into_iter().zip(results) {
            self.on_own_replica_read(ctx, peers, store, request, result, last_good);
        }
    }

    pub fn on_own_replica_read(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        mut request: PullRequest,
        result: IoResult,
        last_good: Time,
    ) {
        match store.check_piece(ctx, (request.attempt_id, request.index), request.file, request.verify, result) {
            Ok(bytes) => return self.finish(ctx, &request, Ok(bytes)),
            Err(IoError::Transient | IoError::Full) => request.note_unavailable(ctx.me(), last_good),
            Err(IoError::Damaged) => {}
        }
        self.try_next_source(ctx, peers, store, request);
    }

    pub fn on_fetched(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        id: RequestId,
        pieces: Blobs,
        status: FetchStatus,
    ) {
        let Some(batch) = self.complete(id) else { return };
        if let Some((node, transfer)) = batch.transfer(ctx.now()).filter(|_| pieces.bytes() > 0) {
            peers.record_transfer(ctx, node, transfer);
        }
        let PullBatch { source, options, requests, sent_at, .. } = batch;
        ctx.counters.bytes_fetched += pieces.bytes() as u64;
        let mut pieces = pieces.0.into_iter();
        for (position, mut request) in requests.into_iter().enumerate() {
            match (pieces.next(), status, source) {
                (_, FetchStatus::Large(bytes), _) if position == 0 => {
                    request.set_exact_size(bytes, ctx.scale());
                    self.ask(source, request);
                }
                (Some(range), FetchStatus::Partial, _) if !range.is_empty() => {
                    request.add_range(range);
                    self.ask(source, request);
                }
                (Some(bytes), ..) if !bytes.is_empty() && options.offset == 0 => self.finish(ctx, &request, Ok(bytes)),
                (Some(last_range), ..) if !last_range.is_empty() => {
                    request.add_range(last_range);
                    self.reassemble(ctx, store, request);
                }
                // The holder loads only so much from its disk for one fetch, so this read must be paced after all.
                (None, _, Source::Holder(_)) => {
                    request.is_paced = true;
                    self.ask(source, request);
                }
                (_, FetchStatus::Unavailable(unreadable_for), Source::Holder(node)) => {
                    request.note_unavailable(node, disk_last_good(ctx.now(), sent_at, unreadable_for));
                    self.try_next_source(ctx, peers, store, request);
                }
                _ => self.try_next_source(ctx, peers, store, request),
            }
        }
    }

    fn reassemble(&mut self, ctx: &mut Context, store: &mut Store, mut request: PullRequest) {
        let job = IoJob::Pack(request.take_ranges().into_iter().map(Extent::Memory).collect());
        self.last_reassembly += 1;
        self.reassembling.insert(self.last_reassembly, request);
        store.load(ctx, Consumer::Maintenance, job, LoadFor::Read(ReadLoad::Reassembly(self.last_reassembly)));
    }

    pub fn on_reassembled(&mut self, ctx: &Context, id: u64, mut results: Vec<IoResult>) {
        let request = self.reassembling.remove(&id).expect("each reassembly ends once");
        // Reassembly fails only for lack of memory. The miss says that no source has failed, so the owner retries the
        // read.
        self.finish(ctx, &request, results.pop().and_then(Result::ok).ok_or(PullError::Stalled(Duration::ZERO)));
    }

    pub fn on_redirect(&mut self, ctx: &mut Context, peers: &Peers, store: &mut Store, id: RequestId, to: NodeId) {
        let Some(PullBatch { source, requests, .. }) = self.complete(id) else { return };
        for mut request in requests {
            // If the other reader cannot help, the request returns to the same source and refuses to be redirected
            // again.
            if let Source::Holder(holder) = source {
                request.holders.insert(0, holder);
            }
            request.redirect = Redirect::Refused;
            if to == ctx.me() || !peers.is_healthy(ctx, to) {
                self.try_next_source(ctx, peers, store, request);
            } else {
                self.enqueue(
                    Source::Holder(to),
                    FetchOptions { redirect: Redirect::Followed, ..FetchOptions::default() },
                    request,
                );
            }
        }
    }

    /// Turns away from the sources that have stopped answering or are slow, and starts the retries that are due.
    pub fn review(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store) {
        let now = ctx.now();
        let given_up =
            self.queues.cancel(now, |source, requests, _| sources::should_give_up(ctx, peers, source, requests));
        let hedged = self
            .queues
            .cancel(now, |source, requests, waited| sources::should_hedge(ctx, peers, source, requests, waited));
        for source in self.queues.sources().filter_map(Source::endpoint).collect::<Set<_>>() {
            peers.watch(ctx, source);
        }
        // If a fetch was lost in a partition, its answer would otherwise cross the relays only to be thrown away.
        for source in given_up.iter().filter_map(|batch| batch.source.endpoint()).collect::<Set<_>>() {
            ctx.transport.withdraw(source, |message| {
                matches!(message, Message::NodeToNode(NodeToNode::Fetch { id, .. }) if !self.queues.is_in_flight(*id))
            });
        }
        for PullBatch { source, requests, sent_at, .. } in given_up {
            let source = source.endpoint().expect("the disk is never given up on");
            let (last_good, is_suspect) =
                (peers.last_known_good(ctx, source).max(sent_at), peers.health(ctx, source) == Health::Suspect);
            for mut request in requests {
                request.has_suspect_holder = is_suspect;
                request.note_failure(last_good);
                self.try_next_source(ctx, peers, store, request);
            }
        }
        for PullBatch { source, options, requests, .. } in hedged {
            ctx.counters.transfers_hedged += 1;
            for mut request in requests {
                request.is_hedged = true;
                // The slow holder has not failed, so it is asked again if the other holders fail.
                if let Source::Holder(node) = source
                    && options.redirect != Redirect::Followed
                {
                    request.holders.push(node);
                }
                self.try_next_source(ctx, peers, store, request);
            }
        }
        for request in self.queues.take_due_retries(now) {
            self.try_next_source(ctx, peers, store, request);
        }
    }

    pub fn in_flight(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        self.queues.transfers(now)
    }

    /// Returns how many of the store's loads the puller is waiting for.
    pub fn loads(&self) -> usize {
        self.queues.batches_on_disk() + self.reassembling.len()
    }

    /// Checks that each gather is missing exactly the pieces that some pull will bring to it.
    pub fn check_invariants(&self, missing_pieces: impl Iterator<Item = (GatherIndex, usize)>) {
        self.queues.check_invariants();
        let awaiting_memory = self.awaiting_memory.iter().map(|(_, request)| request);
        let requests = || self.queues.requests().chain(self.reassembling.values()).chain(awaiting_memory.clone());
        let is_shared = |request: &&PullRequest| request.caching == CacheUse::Shared;
        self.cache.check_invariants(requests().filter(is_shared).map(PullRequest::object));
        let mut coming = Map::<GatherIndex, usize>::default();
        for target in requests().filter(|it| !is_shared(it)).map(|it| it.target).chain(self.cache.waiting_targets()) {
            *coming.entry(target.at(0)).or_default() += 1;
        }
        for (gather, missing) in missing_pieces {
            assert_eq!(
                coming.get(&gather).copied().unwrap_or(0),
                missing,
                "a gather waits for a piece that is not being pulled: {gather:?}"
            );
        }
    }
}

/// These methods give access to the cache of fetched pieces.
impl Puller {
    pub fn cached(&mut self, now: Time, object: ObjectId) -> Option<Bytes> {
        self.cache.get(now, object)
    }

    /// Has `target` filled by the shared pull of `object` that is under way. Returns false if there is no such pull.
    pub fn join_shared_pull(&mut self, object: ObjectId, target: GatherIndex) -> bool {
        self.cache.join(object, target)
    }

    pub fn shared_pieces(&mut self) -> &mut SharedPieces {
        &mut self.cache.shared
    }

    pub fn cached_bytes(&self) -> u64 {
        self.cache.bytes()
    }

    pub fn evict(&mut self, object: ObjectId) {
        self.cache.remove(object);
    }

    pub fn expire_cache(&mut self, now: Time) {
        self.cache.expire(now);
    }

    pub fn shrink_cache(&mut self, now: Time, unused_for: Duration) {
        self.cache.evict_unused(now, unused_for);
    }
}

/// Returns when a disk that has failed a load was last good. The load may have stalled alone, which `unreadable_for`
/// does not show. Any wait beyond the length of a stall was a wait for credit, during which the disk was making
/// progress for other loads.
pub(super) fn disk_last_good(now: Time, requested_at: Time, unreadable_for: Duration) -> Time {
    now.earlier_by(unreadable_for.max((now - requested_at).min(DISK_SUSPECT_AFTER)))
}
