//! Keeps the store within its size. It admits new parts (whole results or stripes), and spills to disk the parts that
//! are least likely to be read.
//!
//! A new part is already in memory when the store hears of it. If the part overfills the store, it is not admitted
//! until spilling has made room, which slows whoever produced it. If the disk cannot help, the part is refused.
//!
//! What is kept only for reruns is data like any other, and never makes way for a new part.
//!
//! While the machine is short of memory, parts are spilled however little the store holds.
//!
//! Backup replicas are spilled earlier, while there is still room. Each new part then reuses the pages that a backup
//! has left, which costs several times less than touching fresh pages. Nothing waits for an early spill, so a slow disk
//! only does fewer of them.

use std::collections::VecDeque;

use super::disk_monitor::DiskMonitor;
use super::io_scheduler::IO_JOBS_AT_ONCE;
use super::parts::{Part, PartId, PartTable, Place, Role, SpillRank};
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::event::{Caching, Effect, Extent, FileId, IoJob};
use crate::node::incident::Incident;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::RequestId;
use crate::protocol::segment::Contents;

/// This is few enough that the disk stays free for reads.
const EARLY_SPILLS_AT_ONCE: usize = 3;
/// A file for a smaller part costs more than the part's pages do.
const EARLY_SPILL_FROM_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct SpillManager {
    running: usize,
    /// The total size of the parts that are being written.
    spilling_bytes: u64,
    /// The parts up to this rank are being spilled or have been. The rank is reset whenever no spill is running.
    spilled_up_to: SpillRank,
    /// The parts that have been neither admitted nor refused, oldest first.
    awaiting_room: VecDeque<(AttemptId, PartId, ReplyTo)>,
}

/// Says who waits to hear whether a new part is admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplyTo {
    /// The part is the first replica of a result that this node is committing.
    Commit(AttemptId),
    /// The part came in this push from another node.
    Push(NodeId, RequestId),
}

/// What the store has decided about a new part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Admitted,
    /// The part is refused, because it does not fit in memory and the disk takes no more.
    Full,
    /// The part is refused for now, because it does not fit in memory and the disk has stalled.
    Stalled,
}

/// The spill of one part. The part may be compacted or removed while the spill runs.
#[derive(Debug)]
pub(super) struct Spill {
    attempt_id: AttemptId,
    part: PartId,
    contents: Contents,
    file: FileId,
}

pub(super) fn is_nearly_full(ctx: &Context, bytes_in_memory: u64) -> bool {
    bytes_in_memory > ctx.member().store_bytes / 5 * 4
}

impl SpillManager {
    pub fn await_room(&mut self, attempt_id: AttemptId, part: PartId, reply_to: ReplyTo) {
        self.awaiting_room.push_back((attempt_id, part, reply_to));
    }

    pub fn has_parts_awaiting_room(&self) -> bool {
        !self.awaiting_room.is_empty()
    }

    pub fn is_awaiting_room(&self, part: PartId) -> bool {
        self.awaiting_room.iter().any(|&(_, waiting, _)| waiting == part)
    }

    /// Decides on one waiting part, if it can, and returns the decision. The oldest parts are admitted
    /// once everything fits. If the disk cannot make room, the newest parts are refused until the rest fit.
    pub fn next_admission(
        &mut self,
        ctx: &Context,
        parts: &mut PartTable,
        disk: &DiskMonitor,
    ) -> Option<(ReplyTo, Admission)> {
        if parts.memory_bytes() <= ctx.member().store_bytes {
            let (attempt_id, part, reply_to) = self.awaiting_room.pop_front()?;
            return Some((reply_to, parts.get(attempt_id, part).map_or(Admission::Full, |_| Admission::Admitted)));
        }
        if !disk.is_unwritable(ctx.now()) {
            return None;
        }
        let (attempt_id, part, reply_to) = self.awaiting_room.pop_back()?;
        parts.remove_part(attempt_id, part);
        Some((reply_to, if disk.are_writes_stalled(ctx.now()) { Admission::Stalled } else { Admission::Full }))
    }

    /// Returns the next spill to start, if one should start now.
    pub fn next_spill(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        parts: &PartTable,
        disk: &DiskMonitor,
    ) -> Option<(IoJob, Spill)> {
        let (resident, capacity) = (parts.memory_bytes().saturating_sub(self.spilling_bytes), ctx.member().store_bytes);
        let is_memory_short = ctx.memory.shortfall() > self.spilling_bytes;
        if (resident <= capacity / 2 && !is_memory_short)
            || self.running >= IO_JOBS_AT_ONCE
            || !disk.may_write(ctx.now())
        {
            return None;
        }
        if self.running == 0 {
            self.spilled_up_to = SpillRank::default();
        }
        let (rank, attempt_id, part) = parts.next_to_spill(self.spilled_up_to)?;
        let is_urgent = is_memory_short || is_nearly_full(ctx, resident);
        let caching = if is_urgent { Caching::All } else { self.caching_for_early_spill(ctx, peers, part)? };
        let Place::Memory(data) = &part.place else { unreachable!("only parts in memory are ranked") };
        let file = FileId(ctx.new_id());
        self.spilled_up_to = rank;
        self.running += 1;
        ctx.memory.set_store_spilling(true);
        self.spilling_bytes += part.contents.bytes();
        let job = IoJob::Spill { file, extents: vec![Extent::Memory(data.clone())], caching };
        Some((job, Spill { attempt_id, part: part.id, contents: part.contents.clone(), file }))
    }

    /// Returns `None` unless the part should be spilled although there is room for it. Nodes that share a machine do
    /// not spill early, because their disk would not keep up with all of them.
    fn caching_for_early_spill(&self, ctx: &Context, peers: &Peers, part: &Part) -> Option<Caching> {
        let Role::Backup { read_here } = &part.role else { return None };
        let is_worthwhile = self.running < EARLY_SPILLS_AT_ONCE
            && part.contents.bytes() >= EARLY_SPILL_FROM_BYTES
            && !peers.membership().others().any(|node| ctx.is_on_this_machine(node));
        let offset = |index| part.contents.bytes_within(0..index);
        is_worthwhile.then(|| Caching::Only(offset(read_here.start)..offset(read_here.end)))
    }

    pub fn on_spilled(&mut self, ctx: &mut Context, parts: &mut PartTable, spill: Spill, was_written: bool) {
        let Spill { attempt_id, part, contents, file } = spill;
        self.running -= 1;
        ctx.memory.set_store_spilling(self.running > 0);
        self.spilling_bytes -= contents.bytes();
        if !was_written {
            ctx.counters.spills_failed += 1;
            ctx.record_incident(Incident::SpillFailed);
        } else if parts.get(attempt_id, part).is_some_and(|part| part.contents == contents) {
            parts.replace(attempt_id, part, contents, Place::Disk(file));
        } else {
            ctx.emit(Effect::Delete(file));
        }
    }

    pub fn check_invariants<'s>(&self, spills: impl Iterator<Item = &'s Spill>) {
        let counted = spills.fold((0, 0), |(count, bytes), spill| (count + 1, bytes + spill.contents.bytes()));
        assert_eq!((self.running, self.spilling_bytes), counted, "the spill manager has miscounted its jobs");
    }
}
