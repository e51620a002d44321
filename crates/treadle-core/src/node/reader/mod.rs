//! Finds pieces for this node's tasks, for its processes' `get` calls, and for other nodes.
//!
//! The reader guarantees two things:
//!
//! - Every read ends, either with its pieces or with a miss that says how long the piece's sources have been failing.
//! - The memory that a read takes in the node is bounded however large the read is, because a large read is streamed to
//!   its process and pauses while that process is behind.
//!   A large piece is fetched or loaded only when memory has been reserved for it.
//!
//! It leaves to the object's owner what a miss means, and it never stores a replica. It leaves to the router how
//! to reach a holder beyond a partition, and only names the owner's node as a possible relay.
//!
//! - `gather` collects the list of pieces that one read wants, and streams a long list.
//! - `resolved_inputs`, `cache` and `shared_pieces` avoid looking a piece up again and fetching it again.
//! - `local_loads` reads many small pieces from this node's disk at once.
//! - `puller` tries a piece's sources in turn. `request` is its state for one piece, and `pull_queues` batches and
//!   paces its requests.
//! - `sources` chooses which source to ask and when to stop waiting for it. A new rule about sources belongs there.
//! - `server` answers other nodes' fetches.

mod cache;
mod gather;
mod local_loads;
mod pull_queues;
mod puller;
mod request;
mod resolved_inputs;
mod server;
mod shared_pieces;
mod sources;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

pub(super) use self::gather::{BULK_FROM_BYTES, ReaderEvent, describe_miss, send_ahead_if_bulk};
use self::gather::{Gathers, PullError, Purpose, Read};
use self::local_loads::{LocalLoad, LocalLoads, Wanted};
use self::pull_queues::STEP_BYTES;
use self::puller::{Pulled, Puller, disk_last_good};
use self::request::{NextSource, PullRequest};
use self::resolved_inputs::{Column, ResolvedInputCache};
use self::server::Server;
use self::shared_pieces::IsMapped;
use crate::Map;
use crate::Set;
use crate::node::cluster::{Peers, Transfer};
use crate::node::context::Context;
use crate::node::event::{Extent, IoResult, StoredPieces};
use crate::node::store::{LoadFor, ReadLoad, Store};
use crate::protocol::ids::{AttemptId, InputListId, NodeId, ObjectId, OwnerId};
use crate::protocol::member::Member;
use crate::protocol::message::{
    FetchOptions, FetchStatus, InputIndices, LIST_LIMIT, Message, NodeToOwner, Redirect, RequestId, Sources,
};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;
use crate::protocol::timing::{REDIRECT_WAIT, TICK};
use crate::protocol::wire::Blobs;

/// A read of several pieces that come to more than this is a scan, whose pieces the cache takes only on probation.
const SCAN_FROM_BYTES: u64 = 64 << 20;
/// A read of this few pieces is likely to be one of many reads of the same objects, so all its pieces are cached.
const CACHE_UP_TO_INPUTS: usize = 16;
/// A smaller fetch costs more in packets than in bytes.
const ASK_MAKER_FROM_BYTES: u64 = 16 << 10;
/// The same for a reader that has most of its inputs here. The rest are on one or two sinks, and with every maker to ask it would wait
/// for the slowest of hundreds.
const ASK_MAKER_FOR_THE_REST_FROM_BYTES: u64 = 1 << 20;
/// In a longer read, a piece is cached if it is at least this large or is its record's only piece.
const CACHE_FROM_BYTES: u64 = 64 << 10;

#[derive(Debug)]
pub(crate) struct Reader {
    gathers: Gathers,
    resolved_inputs: ResolvedInputCache,
    local_loads: LocalLoads,
    puller: Puller,
    server: Server,
}

/// Asks for the inputs of one attempt.
#[derive(Debug)]
pub(crate) struct InputRequest {
    pub attempt_id: AttemptId,
    pub input_list: InputListId,
    pub sources: Arc<Sources>,
    pub input_indices: InputIndices,
    /// The worker that will run the attempt, if that worker is known and has attached.
    pub recipient: Option<OwnerId>,
    /// How many bytes of a bulk read may wait in the node while there is no recipient.
    pub prefetch_bytes: u64,
}

/// These methods read pieces for this node's own tasks and processes.
impl Reader {
    pub fn new(me: &Member) -> Self {
        let (gathers, resolved_inputs, local_loads, server) = Default::default();
        Self { gathers, resolved_inputs, local_loads, puller: Puller::new(me.store_bytes / 5), server }
    }

    pub fn next_event(&mut self) -> Option<ReaderEvent> {
        self.gathers.next_event().or_else(|| self.puller.next_event())
    }

    /// Starts to collect an attempt's inputs. [`ReaderEvent::InputsGathered`] gives the result.
    pub fn gather_inputs(&mut self, ctx: &mut Context, peers: &Peers, store: &mut Store, request: InputRequest) {
        let InputRequest { attempt_id, input_list, sources, input_indices, recipient, prefetch_bytes } = request;
        let list = (attempt_id.record.owner, input_list);
        let resolved = match self.resolved_inputs.column(ctx.scale(), store.parts(), list, &sources, &input_indices) {
            Some(Column::InMemory(column)) => return self.gathers.deliver_resolved_inputs(attempt_id, column),
            Some(Column::Spilled(parts)) => Some(parts),
            None => None,
        };
        let read = Read { purpose: Purpose::Task(attempt_id), recipient, prefetch_bytes, verify: false };
        self.gather(ctx, peers, store, read, (&sources, &input_indices), resolved.as_deref());
    }

    pub fn abandon_inputs(&mut self, attempt_id: AttemptId) {
        self.gathers.abandon(attempt_id);
    }

    /// A driver that has made a new link repeats its reads. The old answers must not follow it, because its new node has
    /// reserved no memory for them, and they would hold up the new ones.
    pub fn on_driver_moved(&mut self, ctx: &mut Context, driver: OwnerId) {
        self.gathers.abandon_reads_of(driver);
        ctx.transport.withdraw(driver.into(), Message::answers_read);
    }

    pub fn set_input_recipient(&mut self, attempt_id: AttemptId, worker: Option<OwnerId>) {
        self.gathers.set_recipient(attempt_id, worker);
    }

    /// Returns whether the attempt's inputs have stopped coming because those that have come cannot be passed on.
    pub fn are_inputs_paused(&self, ctx: &Context, attempt_id: AttemptId) -> bool {
        self.gathers.is_paused(ctx, Purpose::Task(attempt_id))
    }

    /// Lists the attempts whose inputs are being collected, each with the worker to which they may be streamed.
    pub fn inputs_being_gathered(&self) -> impl Iterator<Item = (AttemptId, Option<OwnerId>)> {
        self.gathers.tasks()
    }

    /// Reads pieces for a local process. With `verify`, caches are bypassed and each holder checks its replica first.
    #[expect(clippy::too_many_arguments, reason = "three of them are the lower components")]
    pub fn read(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        (process, id): (OwnerId, RequestId),
        sources: &Arc<Sources>,
        input_indices: &InputIndices,
        verify: bool,
    ) {
        let read = Read { purpose: Purpose::Get(process, id), recipient: Some(process), prefetch_bytes: 0, verify };
        self.gather(ctx, peers, store, read, (sources, input_indices), None);
    }

    pub fn is_reading(&self, process: OwnerId, id: RequestId) -> bool {
        self.gathers.is_open(Purpose::Get(process, id))
    }

    /// Begins a read. It takes the pieces that are in this node's memory, loads the small ones that are on its disk,
    /// and starts a pull for each of the others. `resolved` has the part of each record, if those are known.
    fn gather(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        read: Read,
        (sources, input_indices): (&Arc<Sources>, &InputIndices),
        resolved: Option<&[StoredPieces]>,
    ) {
        let (mut missing, mut on_disk, mut missing_bytes) = (Vec::new(), Vec::new(), 0);
        let mut pieces = Vec::with_capacity(sources.0.len());
        // Each part's offsets are a miss of the CPU's cache. In a short loop of their own, the misses overlap.
        let places = resolved.unwrap_or_default().iter().enumerate();
        let places = Vec::from_iter(places.map(|(position, part)| part.contents.find(input_indices.at(position))));
        for (position, (record, outcome)) in sources.0.iter().enumerate() {
            let (found, bytes) = match outcome {
                Outcome::Value(value) => (Some(Extent::Memory(value.0.clone())), 0),
                Outcome::Values(values) => {
                    let piece = values.0.get(input_indices.at(position) as usize).filter(|piece| !piece.is_empty());
                    (piece.cloned().map(Extent::Memory), 0)
                }
                Outcome::Stored(locations) => {
                    let found = match resolved {
                        Some(parts) => places[position].clone().map(|place| parts[position].extent.slice(place)),
                        None => store.parts().find(locations.stored_as(*record), input_indices.at(position)),
                    };
                    let bytes = found.as_ref().map_or_else(|| locations.mean_piece_bytes(), Extent::bytes);
                    (found.filter(|_| !read.verify), bytes)
                }
                _ => (None, 0),
            };
            if let Some(Extent::Memory(bytes)) = found {
                pieces.push(bytes);
                continue;
            }
            let is_one_of_many = matches!(outcome, Outcome::Stored(locations) if locations.pieces > 1);
            // Only a pull goes through the cache, or reserves memory.
            let needs_a_pull =
                bytes >= CACHE_FROM_BYTES && (bytes > STEP_BYTES || is_likely_shared(outcome, sources.0.len()));
            match found {
                Some(extent) if is_one_of_many && !needs_a_pull => on_disk.push((position, extent)),
                _ => missing.push(position),
            }
            missing_bytes += bytes;
            pieces.push(Bytes::new());
        }
        let missing_count = missing.len() + on_disk.len();
        if missing_count == 0 {
            return self.gathers.deliver(ctx, read.purpose, Ok(pieces));
        }

        let (is_bulk, is_scan) = (
            missing_bytes > ctx.scale().of(BULK_FROM_BYTES),
            missing_bytes > ctx.scale().of(SCAN_FROM_BYTES) && missing_count > 1,
        );
        let first = self.gathers.open(ctx, read, sources.clone(), pieces, missing_count, is_bulk);
        if !on_disk.is_empty() {
            let wanted = Wanted {
                gather: first,
                sources: sources.clone(),
                input_indices: input_indices.clone().into(),
                is_bulk,
            };
            self.local_loads.enqueue(wanted, on_disk);
        }
        let asks_makers = is_worth_asking_makers(ctx, sources, &missing);
        for position in missing {
            let (record, outcome) = &sources.0[position];
            let (object, target) = (outcome.stored_as(*record).object(input_indices.at(position)), first.at(position));
            let is_shareable = !read.verify && is_likely_shared(outcome, sources.0.len());
            if read.verify {
                self.puller.evict(object);
            } else if is_shareable && let Some(cached) = self.puller.cached(ctx.now(), object) {
                self.gathers.fill(ctx, peers, target, object, Ok(cached));
                continue;
            }
            let mut request = PullRequest::new(object, outcome, target, is_shareable, ctx.scale());
            (request.verify, request.is_paced, request.is_scan) = (read.verify, is_bulk, is_scan);
            if asks_makers {
                request.ask_maker_first(ctx, outcome);
            } else {
                request.is_of_stage = matches!(outcome, Outcome::Stored(locations) if locations.is_of_stage());
            }
            self.puller.start(ctx, peers, store, request);
        }
        self.fill_gathers(ctx, peers);
    }

    /// Hands each piece that the puller has fetched, or has failed to fetch, to the reads that wait for that piece.
    /// Call this after each call of the puller.
    fn fill_gathers(&mut self, ctx: &mut Context, peers: &Peers) {
        while let Some(Pulled { target, object, result }) = self.puller.next_pulled() {
            self.gathers.fill(ctx, peers, target, object, result);
        }
    }

    pub fn on_memory_sampled(&mut self) {
        self.puller.ask_for_room_again();
    }

    pub fn has_new_pulls(&self) -> bool {
        self.puller.has_new_requests() || self.local_loads.has_new() || self.gathers.may_have_resumed()
    }

    /// Sends the requests that are ready, and queues the loads from this node's own disk.
    pub fn send_pulls(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store) {
        self.gathers.note_pulls_sent();
        for (wanted, position) in self.local_loads.start_ready(ctx, store, &self.gathers) {
            self.puller.start(ctx, peers, store, wanted.pull(position, ctx.scale()));
        }
        self.fill_gathers(ctx, peers);
        while self.puller.send_ready(ctx, peers, store, &self.gathers) {
            self.fill_gathers(ctx, peers);
        }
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
        self.puller.on_fetched(ctx, peers, store, id, pieces, status);
        self.fill_gathers(ctx, peers);
    }

    pub fn on_redirect(&mut self, ctx: &mut Context, peers: &Peers, store: &mut Store, id: RequestId, to: NodeId) {
        self.puller.on_redirect(ctx, peers, store, id, to);
        self.fill_gathers(ctx, peers);
    }

    pub fn on_loaded(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        load: ReadLoad,
        results: Vec<IoResult>,
    ) {
        match load {
            ReadLoad::Pull(id) => self.puller.on_loaded(ctx, peers, store, id, results),
            ReadLoad::Local(id) => self.on_local_load_ended(ctx, peers, store, id, results),
            ReadLoad::Reassembly(id) => self.puller.on_reassembled(ctx, id, results),
            ReadLoad::Reply(node, id) => self.server.on_loaded(ctx, store, (node, id), results),
        }
        self.fill_gathers(ctx, peers);
    }

    fn on_local_load_ended(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        id: RequestId,
        results: Vec<IoResult>,
    ) {
        let LocalLoad { wanted, started_at, pieces } = self.local_loads.end(id);
        let last_good = disk_last_good(ctx.now(), started_at, store.disk_unreadable_for(ctx));
        for ((position, file), result) in pieces.into_iter().zip(results) {
            if let Ok(bytes) = result {
                self.gathers.fill(ctx, peers, wanted.gather.at(position), wanted.object(position), Ok(bytes));
            } else {
                let mut request = wanted.pull(position, ctx.scale());
                (request.file, request.next) = (Some(file), NextSource::Holders);
                self.puller.on_own_replica_read(ctx, peers, store, request, result, last_good);
            }
        }
    }

    /// Turns away from sources that have stopped answering or are slow, and acts on the timers of the fetches and reads
    /// that are under way.
    pub fn review_pulls(&mut self, ctx: &mut Context, peers: &mut Peers, store: &mut Store) {
        self.puller.review(ctx, peers, store);
        self.fill_gathers(ctx, peers);
        self.gathers.review(ctx);
    }

    pub fn pulls_in_flight(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        self.puller.in_flight(now)
    }

    pub fn check_invariants(&self, store: &Store) {
        self.gathers.check_invariants();
        let to_be_pulled = |(gather, missing)| (gather, missing - self.local_loads.pieces_coming_to(gather));
        self.puller.check_invariants(self.gathers.missing_pieces().map(to_be_pulled));
        self.resolved_inputs.check_invariants(store.parts());
        let loads = store.loads().filter(|load| matches!(load, LoadFor::Read(_))).count();
        let awaited = self.local_loads.count() + self.puller.loads() + self.server.loads();
        assert_eq!(loads, awaited, "a read waits for a load that is not running");
    }
}

/// These methods answer other nodes' fetches.
impl Reader {
    /// Answers another node's fetch from the store or the cache, or redirects that node to an earlier reader.
    pub fn serve(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        store: &mut Store,
        fetch: (NodeId, RequestId),
        wanted: &[(AttemptId, u32)],
        options: FetchOptions,
    ) {
        let only = if let [(attempt_id, index)] = *wanted { Some(attempt_id.record.object(index)) } else { None };
        // A reader must hear of a large piece's size from its holder, because a cache sends what it has at once.
        let may_redirect = || {
            store.parts().find(wanted[0].0, wanted[0].1).is_none_or(|it| options.allows(ctx.scale().weigh(it.bytes())))
        };
        match only {
            Some(object) if options.redirect == Redirect::Followed => self.serve_from_cache(ctx, peers, fetch, object),
            Some(object) if may_redirect() && self.server.try_to_redirect(ctx, fetch, object, options) => {}
            _ => self.server.serve_from_store(ctx, store, fetch, wanted, options),
        }
    }

    /// Answers a node that was redirected here. The piece may still be on its way to this node.
    fn serve_from_cache(&mut self, ctx: &mut Context, peers: &Peers, fetch: (NodeId, RequestId), object: ObjectId) {
        let target = self.gathers.open_for_node(fetch, ctx.now() + REDIRECT_WAIT);
        let cached = self.puller.cached(ctx.now(), object);
        if cached.is_some() || !self.puller.join_shared_pull(object, target) {
            self.gathers.fill(ctx, peers, target, object, cached.ok_or(PullError::Stalled(Duration::ZERO)));
        }
    }
}

/// These methods keep the caches of fetched pieces and of input lists within their bounds.
impl Reader {
    pub fn cached_bytes(&self) -> u64 {
        self.puller.cached_bytes()
    }

    pub fn on_store_changed(&mut self, attempt_id: AttemptId) {
        self.resolved_inputs.remove_lists_with(attempt_id);
    }

    pub fn set_mapping_test(&mut self, is_mapped: IsMapped) {
        self.puller.shared_pieces().set_mapping_test(is_mapped);
    }

    pub fn on_refs_reported(&mut self, now: Time, objects: Vec<(ObjectId, bool)>) {
        objects
            .into_iter()
            .for_each(|(object, has_refs)| self.puller.shared_pieces().on_owner_answered(now, object, has_refs));
    }

    /// Large pieces may also have the room that the store's replicas leave.
    pub fn expire_caches(&mut self, ctx: &mut Context, store: &Store) {
        let (now, unused) = (ctx.now(), ctx.member().store_bytes.saturating_sub(store.parts().memory_bytes()));
        let mut by_owner = Map::<OwnerId, Vec<ObjectId>>::default();
        for object in self.puller.shared_pieces().tick(now, unused) {
            by_owner.entry(object.record.owner).or_default().push(object);
        }
        for (owner, objects) in by_owner {
            if !ctx.is_dead(owner) && ctx.transport.has_credit(owner.into()) {
                ctx.request_death_notice(owner);
                objects
                    .chunks(LIST_LIMIT)
                    .for_each(|it| ctx.send_to_owner(owner, NodeToOwner::AskAboutRefs(it.into())));
            }
        }
        self.puller.expire_cache(now);
        self.server.expire_broadcast_trees(now);
        self.resolved_inputs.remove_unused();
    }

    pub fn drop_idle_shared_pieces(&mut self, now: Time) {
        self.puller.shared_pieces().evict_unused(now, TICK);
    }

    /// Evicts the cached pieces that have not been used for this long.
    pub fn shrink_cache(&mut self, now: Time, unused_for: Duration) {
        self.puller.shrink_cache(now, unused_for);
    }
}

/// Returns whether the missing pieces are those of many results, and each maker has enough of them to be worth a fetch.
fn is_worth_asking_makers(ctx: &Context, sources: &Sources, missing: &[usize]) -> bool {
    if missing.len() <= ctx.scale().of(CACHE_UP_TO_INPUTS).max(1) || sources.0[0].0 == sources.0[1].0 {
        return false;
    }
    let (mut makers, mut bytes) = (Set::default(), 0);
    for &position in missing {
        if let Outcome::Stored(locations) = &sources.0[position].1
            && locations.is_of_stage()
        {
            makers.insert(locations.home);
            bytes += locations.mean_piece_bytes();
        }
    }
    let least =
        if 2 * missing.len() > sources.0.len() { ASK_MAKER_FROM_BYTES } else { ASK_MAKER_FOR_THE_REST_FROM_BYTES };
    bytes > ctx.scale().of(least) * makers.len() as u64
}

/// Returns whether other readers on this node may want the same piece. A small piece from a long list is most likely
/// wanted by only one reducer.
fn is_likely_shared(outcome: &Outcome, inputs: usize) -> bool {
    let is_popular =
        |locations: &ReplicaLocations| locations.pieces == 1 || locations.mean_piece_bytes() >= CACHE_FROM_BYTES;
    inputs <= CACHE_UP_TO_INPUTS || matches!(outcome, Outcome::Stored(locations) if is_popular(locations))
}
