//! The state of the pull of one piece: who wants the piece, where it may be, and how the search has gone so far.

use std::mem;
use std::time::Duration;

use bytes::Bytes;

use super::gather::GatherIndex;
use crate::node::context::Context;
use crate::node::event::FileId;
use crate::node::memory_gauge::{Reservation, Room};
use crate::protocol::ids::{Attempt, AttemptId, NodeId, ObjectId};
use crate::protocol::message::{RESERVE_FROM_BYTES, Redirect};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::Holders;
use crate::protocol::scale::Scale;
use crate::protocol::time::Time;
use crate::protocol::timing::{DISK_UNUSABLE_AFTER, FIRST_READ_BACKOFF};
use crate::protocol::wire::SHARE_FROM_BYTES;

#[derive(Debug)]
pub(super) struct PullRequest {
    pub attempt_id: AttemptId,
    pub index: u32,
    /// The mean size of the record's pieces, or the piece's exact size once that is known.
    pub expected_bytes: u64,
    /// The gather that wants the piece. If `caching` is `Shared`, the piece goes through the cache to every gather that
    /// waits for it.
    pub target: GatherIndex,
    pub caching: CacheUse,
    /// The holder must check the piece's checksum first, and remove its replica if the check fails.
    pub verify: bool,
    /// The request belongs to a bulk read, so it waits for room in its source's window and for its reader to keep up.
    pub is_paced: bool,
    /// The request belongs to a read that is so long that it would flush the cache.
    pub is_scan: bool,
    pub next: NextSource,
    /// The holders that have yet to be tried, best first.
    pub holders: Holders,
    /// A holder was passed over although it is only suspect. A miss will then not count against the reader, so the miss
    /// need not be avoided at any price.
    pub has_suspect_holder: bool,
    /// The request has been withdrawn from a slow holder. That is done only once, because the bytes that were asked for
    /// still come.
    pub is_hedged: bool,
    /// The request asks a stage's sink first. That may have lost the index for being slow, and has no peer here to be compared with.
    pub is_of_stage: bool,
    pub redirect: Redirect,
    /// The spill file from which the piece is being loaded.
    pub file: Option<FileId>,
    rare: Option<Box<RareState>>,
}

/// The state that few requests ever need. It is boxed so that the other requests stay small.
#[derive(Debug, Default)]
struct RareState {
    /// The ranges that have come so far of a large piece that is sent in ranges.
    ranges: Vec<Bytes>,
    received_bytes: u64,
    /// The nodes that have a replica but could not read it just now. This node may be one of them.
    unavailable: Holders,
    retries: u32,
    /// The latest time at which any source that has failed is known to have been good.
    last_good: Option<Time>,
    /// It is `None` unless the piece is known to be large.
    memory: Option<Memory>,
}

#[derive(Debug)]
enum Memory {
    Needed { asked_at: Option<Time> },
    Reserved { _reservation: Reservation },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NextSource {
    Store,
    Holders,
    Owner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CacheUse {
    Private,
    /// Other gathers may want the piece too. The pull is entered in the cache only when it is about to be sent. If
    /// other gathers joined it while it was paced, they would wait for a reader that may be waiting for them.
    Shareable,
    /// The cache lists the piece as being pulled, so other gathers may be waiting for it.
    Shared,
}

impl PullRequest {
    pub fn new(object: ObjectId, outcome: &Outcome, target: GatherIndex, is_shareable: bool, scale: Scale) -> Self {
        let request = |attempt, holders| {
            Self::from_holders(AttemptId { record: object.record, attempt }, object.index, holders, target)
        };
        let caching = if is_shareable { CacheUse::Shareable } else { CacheUse::Private };
        let Outcome::Stored(locations) = outcome else {
            return Self { next: NextSource::Owner, caching, ..request(Attempt::default(), Holders::new()) };
        };
        let expected_bytes = locations.mean_piece_bytes();
        let is_large = expected_bytes >= scale.of(SHARE_FROM_BYTES as u64);
        let redirect = if is_shareable && is_large { Redirect::Accepted } else { Redirect::Refused };
        Self { expected_bytes, caching, redirect, ..request(locations.attempt, locations.holders_of(object.index)) }
    }

    /// A reader of one index of a mapped stage runs where that index is gathered, unless the node there was too slow, too full or
    /// too busy. Such a node is also the worst one to ask, whereas each maker has only as much as it had the time to make.
    /// For what that node has made itself, the other holder is asked.
    pub fn ask_maker_first(&mut self, ctx: &Context, outcome: &Outcome) {
        if let (Outcome::Stored(locations), [sink, other]) = (outcome, &self.holders[..])
            && locations.is_of_stage()
            && [*sink, *other].contains(&locations.home)
            && !ctx.is_on_this_machine(*sink)
        {
            self.holders.reverse();
        }
    }

    /// Creates a private request that looks in this node's store first, and then asks `holders`.
    pub fn from_holders(attempt_id: AttemptId, index: u32, holders: Holders, target: GatherIndex) -> Self {
        Self {
            attempt_id,
            index,
            expected_bytes: 0,
            target,
            caching: CacheUse::Private,
            verify: false,
            is_paced: false,
            is_scan: false,
            next: NextSource::Store,
            holders,
            has_suspect_holder: false,
            is_hedged: false,
            is_of_stage: false,
            redirect: Redirect::Refused,
            file: None,
            rare: None,
        }
    }

    pub fn object(&self) -> ObjectId {
        self.attempt_id.record.object(self.index)
    }

    pub fn set_exact_size(&mut self, bytes: u64, scale: Scale) {
        self.expected_bytes = bytes;
        if bytes >= scale.of(RESERVE_FROM_BYTES) {
            self.rare.get_or_insert_default().memory.get_or_insert(Memory::Needed { asked_at: None });
        }
    }

    pub fn is_large(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.memory.is_some())
    }

    /// Reserves memory for the piece if it needs that. An error is never [`Room::Reserved`].
    pub fn reserve_memory(&mut self, ctx: &mut Context) -> Result<(), Room> {
        let Some(memory) = self.rare.as_mut().and_then(|rare| rare.memory.as_mut()) else { return Ok(()) };
        let Memory::Needed { asked_at } = memory else { return Ok(()) };
        let now = ctx.now();
        match ctx.memory.reserve(now, self.expected_bytes, *asked_at.get_or_insert(now)) {
            Room::Reserved(reservation) => *memory = Memory::Reserved { _reservation: reservation },
            lack => return Err(lack),
        }
        Ok(())
    }

    /// Returns where in the piece the next range begins. Every replica has the same bytes, so any holder can send that
    /// range.
    pub fn offset(&self) -> u64 {
        self.rare.as_ref().map_or(0, |rare| rare.received_bytes)
    }

    /// Keeps a range of the piece. That is progress, so earlier failures stop counting against the request.
    pub fn add_range(&mut self, range: Bytes) {
        self.redirect = Redirect::Refused;
        let rare = self.rare.get_or_insert_default();
        (rare.retries, rare.last_good) = (0, None);
        rare.received_bytes += range.len() as u64;
        rare.ranges.push(range);
    }

    pub fn take_ranges(&mut self) -> Vec<Bytes> {
        let Some(rare) = &mut self.rare else { return Vec::new() };
        rare.received_bytes = 0;
        mem::take(&mut rare.ranges)
    }

    /// Notes that a source has failed, and that it was good until `last_good`. Failed retries do not advance that time.
    pub fn note_failure(&mut self, last_good: Time) {
        let rare = self.rare.get_or_insert_default();
        if rare.retries == 0 {
            rare.last_good = rare.last_good.max(Some(last_good));
        }
    }

    /// Notes the failure of a node that still has its replica, and so is worth asking again.
    pub fn note_unavailable(&mut self, node: NodeId, last_good: Time) {
        self.note_failure(last_good);
        let unavailable = &mut self.rare.get_or_insert_default().unavailable;
        if !unavailable.contains(&node) {
            unavailable.push(node);
        }
    }

    /// Returns how long no source has been good.
    pub fn stalled_for(&self, now: Time) -> Duration {
        self.rare.as_ref().and_then(|rare| rare.last_good).map_or(Duration::ZERO, |last_good| now - last_good)
    }

    /// Call this when every source has been tried. It prepares another round of the nodes that were unavailable, and
    /// returns when to begin that round. It returns `None` if the read has missed.
    pub fn back_off(&mut self, now: Time, me: NodeId) -> Option<Time> {
        let stalled_for = self.stalled_for(now);
        let rare = self.rare.as_mut().filter(|rare| !rare.unavailable.is_empty())?;
        let backoff = FIRST_READ_BACKOFF * (1 << rare.retries);
        if stalled_for + backoff > DISK_UNUSABLE_AFTER {
            return None;
        }
        rare.retries += 1;
        self.holders = mem::take(&mut rare.unavailable);
        self.next = if self.holders.contains(&me) { NextSource::Store } else { NextSource::Holders };
        Some(now + backoff)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::node::reader::gather::Purpose;
    use crate::protocol::ids::{OwnerId, RecordId};

    /// Returns a request that belongs to the task with this number.
    pub fn request(task: u64, expected_bytes: u64) -> PullRequest {
        let record = RecordId { owner: OwnerId::worker(NodeId::from_bits(0), 1), serial: task, item: 0 };
        let attempt_id = AttemptId { record, attempt: Attempt::default() };
        let target = GatherIndex::first_of(Purpose::Task(attempt_id));
        PullRequest { expected_bytes, ..PullRequest::from_holders(attempt_id, 0, Holders::new(), target) }
    }

    #[test]
    fn an_unavailable_holder_is_asked_again_at_growing_gaps_until_it_has_failed_for_too_long() {
        let (mut request, mut now) = (request(0, 0), Time(0));
        let (me, holder, mut gaps) = (NodeId::from_bits(1), NodeId::from_bits(2), Vec::new());
        request.note_unavailable(holder, now);
        while let Some(at) = request.back_off(now, me) {
            assert_eq!(request.holders[..], [holder]);
            gaps.push(at - mem::replace(&mut now, at));
            request.note_unavailable(holder, now);
        }
        assert!(gaps.len() > 2 && gaps.is_sorted_by(|first, second| first < second), "{gaps:?}");
        assert_eq!(request.stalled_for(now), now - Time(0));
        assert!(request.stalled_for(now) <= DISK_UNUSABLE_AFTER);
    }

    #[test]
    fn a_disk_that_has_long_been_stalled_is_not_waited_for_afresh() {
        let (mut request, now) = (request(0, 0), Time(0) + 10 * DISK_UNUSABLE_AFTER);
        request.note_unavailable(NodeId::from_bits(2), Time(0));
        assert_eq!(request.back_off(now, NodeId::from_bits(1)), None);
    }

    #[test]
    fn a_request_whose_holders_have_no_replica_misses_at_once() {
        assert_eq!(request(0, 0).back_off(Time(0), NodeId::from_bits(1)), None);
    }
}
