//! Keeps the store within its size. It admits new parts (whole results or stripes), and spills to disk the parts that
//! are least likely to be read.
//!
//! A new part is already in memory when the store hears of it. If the part overfills the store, it is not admitted
//! until spilling has made room, which slows whoever produced it. If the disk cannot help, the part is refused.
//!
//! A full disk alone costs no lineage, because other disks may have room. Only when a replica has found no room anywhere
//! are the processes that keep objects for reruns asked to free some, and that replica is not refused until they have.
//! They are asked only once the disk has answered a read. A disk that does not answer is stalled, and not full. While the
//! shortage may yet pass, the replica waits, and they give up nothing that a result depends on.
//!
//! Metadata takes its room from the parts in memory. When it has reached its own limit, every new part is refused.
//!
//! The parts of results with several pieces go into runs, which are ordered for a shuffle's readers. Small results of one
//! piece share a plain file.
//!
//! While the machine is short of memory, parts are spilled however little the store holds. New parts then wait until it
//! is down to an eighth of its size, or they would take the room as fast as it is made. That alone refuses no part.
//!
//! Backup replicas are spilled earlier, while there is still room. Each new part then reuses the pages that a backup
//! has left, which costs several times less than touching fresh pages. Nothing waits for an early spill, so a slow disk
//! only does fewer of them.

use std::collections::VecDeque;

use super::disk_monitor::DiskMonitor;
use super::io_scheduler::IO_JOBS_AT_ONCE;
use super::parts::{Move, Part, PartId, PartTable, Resident, Role, SpillCursor};
use super::spill_reports::report_spill;
use super::write_rate::WriteRate;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::event::{Access, Extent, FileId, IoJob};
use crate::node::incident::Incident;
use crate::node::run_layout::RunRow;
use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::message::{NodeToOwner, RequestId};
use crate::protocol::resources::UNIT;
use crate::protocol::time::Time;
use crate::protocol::timing::{
    BRIEF_SHORTAGE_ENDS_AFTER, DISK_UNUSABLE_AFTER, NO_ROOM_TO_MAKE_AFTER, OWNERS_MAKE_ROOM_WITHIN, RETRY_SPILL_AFTER,
    SHORTAGE_ENDS_AFTER, SHORTAGE_LASTS_AFTER,
};
use crate::{BUDGET, Map, Set};

/// This is few enough that the disk stays free for reads.
const EARLY_SPILLS_AT_ONCE: usize = 3;
/// A file for a smaller part costs more than the part's pages do.
const EARLY_SPILL_FROM_BYTES: u64 = 1 << 20;
/// A smaller part of one piece shares its spill file.
const OWN_FILE_FROM_BYTES: u64 = 64 << 10;
/// A shared file is filled to this size, or to a sixteenth of a small store.
const SHARED_FILE_BYTES: u64 = 1 << 20;
/// A run is filled to this size, or to an eighth of a small store. The more parts it has, the more a reader gets at once.
const RUN_BYTES: u64 = 128 << 20;
/// This bounds the memory in which a run's pieces are put in order.
const RUN_PIECES: usize = 1 << 19;
/// Larger pieces are read efficiently as they lie.
const MERGE_PIECES_UP_TO_BYTES: u64 = 256 << 10;
/// A part of such pieces has a file of its own from this size on.
const OWN_RUN_FROM_BYTES: u64 = 2 << 20;
/// A smaller backup is merged whole, which costs little, and after a failure it would be read in scraps otherwise.
const UNMERGED_FROM_BYTES: u64 = 256 << 10;
/// The parts of a run are grouped by the nodes that pushed them, if there are no more of those than this.
const FEW_SOURCES: usize = 8;
/// A disk that takes this much a second for each CPU of its machine keeps up with them, and the kernel's cache would only
/// cost them time. See journal/spills-without-copies.md.
const FAST_DISK_BYTES_PER_CPU: u64 = 200 << 20;

#[derive(Debug, Default)]
pub(super) struct SpillManager {
    running: usize,
    /// The total size of the parts that are being written.
    spilling_bytes: u64,
    /// The parts up to here are being spilled or have been. The cursor is reset whenever no spill is running.
    spilled_up_to: SpillCursor,
    /// The later parts that are being spilled too, because they share a file with an earlier one.
    spilling_ahead: Set<PartId>,
    /// Parts of more bytes than this are passed over, because one was too large for the room that any one disk has.
    largest_spillable: Option<u64>,
    /// The parts that have been neither admitted nor refused, oldest first.
    awaiting_room: VecDeque<(AttemptId, PartId, ReplyTo)>,
    /// The processes that keep objects only for reruns, and free those when they are told that the disk is full.
    lineage_keepers: Set<OwnerId>,
    /// Some run has no driver, so the store can make room by deleting its results.
    pub has_dormant_runs: bool,
    /// The jobs whose outputs with one replica may have spare replicas, which are given up when room is needed.
    jobs_with_spares: Set<JobId>,
    /// The attempts whose replicas have found no room on any node.
    in_need: Map<AttemptId, Need>,
    next_full_disk_report_at: Time,
    /// From when the latest shortage counts as lasting, and from when as over.
    shortage_lasts_at: Time,
    shortage_ends_at: Time,
    /// Since when replicas have waited for room in vain, with nothing admitted or freed, and what the disk held then.
    in_vain: Option<(Time, u64)>,
    write_rate: WriteRate,
    /// When some job was last beyond its share, if that was lately. For that job the disk is as good as full.
    full_for_a_job_at: Option<Time>,
}

#[derive(Clone, Copy, Debug)]
struct Need {
    /// When this node was told of the need.
    arose_at: Time,
    /// When the keepers' time began. The time that a slow disk takes to answer does not count against them.
    since: Time,
}

impl Need {
    fn is_stalled(self, now: Time, disk: &DiskMonitor) -> bool {
        disk.may_yet_be_read_since(self.arose_at) && now - self.arose_at >= DISK_UNUSABLE_AFTER
    }
}

/// Says who waits to hear whether a new part is admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplyTo {
    /// The part is the first replica of a result that this node is committing.
    Commit(AttemptId),
    /// The part came in this push from another node.
    Push(NodeId, RequestId),
    /// The part is one of the lost stripes that this rerun has made again, by its position among them.
    Restoration(AttemptId, u32),
}

/// What the store has decided about a new part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Admitted,
    /// The part is refused, because it does not fit in memory and the disk takes no more, or its metadata does not fit.
    Full,
    /// The part is refused for now, because it does not fit in memory and the disk has stalled.
    Stalled,
}

/// The writing of one file, with its parts in order. A part may be compacted or removed while the spill runs.
#[derive(Debug)]
pub(super) struct Spill {
    file: FileId,
    moves: Vec<Move>,
    bytes: u64,
    is_direct: bool,
    /// The store or the machine is short of room.
    is_urgent: bool,
    /// The parts that have [`Role::Repair`].
    pub repairs: Vec<(AttemptId, PartId)>,
}

/// The kind of file that a part goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FileKind {
    Plain { is_shared: bool },
    Run { is_shared: bool },
}

impl FileKind {
    fn of(part: &Part, run_bytes: u64) -> Self {
        match (part.contents.count(), part.contents.bytes()) {
            // Any other part of one piece is a stripe, such as a hot index, and is read with its siblings.
            (..=1, bytes) if part.indices.end <= 1 => Self::Plain { is_shared: bytes < OWN_FILE_FROM_BYTES },
            (_, bytes) => {
                Self::Run { is_shared: bytes < run_bytes && (bytes < OWN_RUN_FROM_BYTES || !has_large_pieces(part)) }
            }
        }
    }
}

fn has_large_pieces(part: &Part) -> bool {
    part.contents.bytes() > MERGE_PIECES_UP_TO_BYTES * part.contents.count() as u64
}

impl Spill {
    fn plan(ctx: &mut Context, kind: FileKind, is_cached: bool, mut chosen: Vec<(AttemptId, &Part)>) -> (IoJob, Self) {
        // Readers list their inputs in the order in which the tasks were submitted. But when a node fails, a repair wants
        // all that came from it, which is worth keeping together if it is a good share of the run.
        let has_few_sources = Set::from_iter(chosen.iter().map(|(_, part)| resident(part).source)).len() <= FEW_SOURCES;
        chosen.sort_by_key(|&(id, part)| (id.record.owner, resident(part).source.filter(|_| has_few_sources), id));
        let (file, unmerged_from) = (FileId(ctx.new_id()), ctx.scale().of(UNMERGED_FROM_BYTES));
        let job = if let FileKind::Run { .. } = kind {
            let row = |(id, part): &(AttemptId, &Part)| {
                let merged = match &resident(part).role {
                    _ if has_large_pieces(part) => Some(Vec::new()),
                    Role::Backup { read_here } if part.contents.bytes() >= unmerged_from => Some(read_here.clone()),
                    _ => None,
                };
                (
                    RunRow { owner: id.record.owner, contents: part.contents.clone(), merged },
                    resident(part).data.clone(),
                )
            };
            let (rows, data) = chosen.iter().map(row).unzip();
            IoJob::SpillRun { file, rows, data, is_cached }
        } else {
            IoJob::Spill {
                file,
                extents: chosen.iter().map(|(_, part)| part.extent(0..part.contents.bytes())).collect(),
            }
        };
        let bytes = chosen.iter().map(|(_, part)| part.contents.bytes()).sum();
        let repairs = chosen.iter().filter(|(_, part)| matches!(resident(part).role, Role::Repair));
        let repairs = repairs.map(|(id, part)| (*id, part.id)).collect();
        let moves = chosen.into_iter().map(|(id, part)| Move::new(id, part, part.contents.clone())).collect();
        let is_direct = matches!(job, IoJob::SpillRun { is_cached: false, .. });
        (job, Self { file, moves, bytes, is_direct, is_urgent: false, repairs })
    }

    /// Reads one byte of the written file, which shows whether its disk answers reads at all.
    pub fn read_back(&self) -> IoJob {
        IoJob::Load(vec![Extent::Disk { file: self.file, range: 0..1 }], Access::Parts)
    }
}

fn resident(part: &Part) -> &Resident {
    part.resident().expect("only parts in memory are ranked")
}

/// Counts the other nodes on this machine.
fn neighbours(ctx: &Context, peers: &Peers) -> u64 {
    peers.membership().others().filter(|&node| ctx.is_on_this_machine(node)).count() as u64
}

fn is_worth_spilling_early(ctx: &Context, part: &Part) -> bool {
    part.resident().is_some_and(|it| matches!(it.role, Role::Backup { .. }))
        && part.contents.bytes() >= ctx.scale().of(EARLY_SPILL_FROM_BYTES)
}

/// Returns how many bytes of data the store may keep in memory now.
pub(super) fn capacity(ctx: &Context, parts: &PartTable) -> u64 {
    let (size, taken) = (ctx.member().store_bytes, ctx.memory.metadata_bytes() + parts.overhead_in_memory());
    size.min(ctx.memory.budget(size).saturating_sub(taken))
}

/// Returns what a shortage of memory would have the store spill.
pub(super) fn spillable_bytes(now: Time, parts: &PartTable, disk: &DiskMonitor) -> u64 {
    if disk.is_unwritable(now) { 0 } else { parts.memory_bytes().saturating_sub(SHARED_FILE_BYTES) }
}

/// Returns whether room is needed now, and only parts of more than this size are left to make it.
fn must_spill_more_than(ctx: &Context, parts: &PartTable, bytes: u64) -> bool {
    (parts.memory_bytes() > capacity(ctx, parts) || ctx.memory.shortfall() > 0)
        && parts.spill_order(SpillCursor::default()).all(|(.., part)| part.contents.bytes() > bytes)
}

pub(super) fn is_nearly_full(ctx: &Context, parts: &PartTable, bytes_in_memory: u64) -> bool {
    bytes_in_memory > capacity(ctx, parts) / 5 * 4
}

impl SpillManager {
    pub fn await_room(&mut self, attempt_id: AttemptId, part: PartId, reply_to: ReplyTo) {
        self.awaiting_room.push_back((attempt_id, part, reply_to));
    }

    pub fn set_keeps_lineage(&mut self, process: OwnerId, keeps_lineage: bool) {
        _ = if keeps_lineage { self.lineage_keepers.insert(process) } else { self.lineage_keepers.remove(&process) };
    }

    /// Returns whether that is a change.
    pub fn set_has_spares(&mut self, job: JobId, has_spares: bool) -> bool {
        if has_spares { self.jobs_with_spares.insert(job) } else { self.jobs_with_spares.remove(&job) }
    }

    pub fn has_spares(&self, job: JobId) -> bool {
        self.jobs_with_spares.contains(&job)
    }

    pub fn is_making_room(&self, now: Time) -> bool {
        self.in_need_since(now).is_some()
    }

    /// Returns whether the disk is full, and may have room once spare replicas, and the objects that are kept only for
    /// reruns, are freed.
    pub fn may_make_room(&self, disk: &DiskMonitor) -> bool {
        (disk.found_full_at().is_some() || self.full_for_a_job_at.is_some())
            && (self.has_dormant_runs || !(self.lineage_keepers.is_empty() && self.jobs_with_spares.is_empty()))
    }

    /// All the full nodes hear of a need together, so their shortages begin together, and a replica does not wait at each in turn.
    pub fn note_need(&mut self, now: Time, attempt_id: AttemptId) {
        if !self.lineage_keepers.is_empty() {
            if now >= self.shortage_ends_at {
                self.shortage_lasts_at = now + SHORTAGE_LASTS_AFTER;
            }
            self.shortage_ends_at = self.shortage_ends_at.max(now + BRIEF_SHORTAGE_ENDS_AFTER);
        }
        self.in_need.entry(attempt_id).or_insert(Need { arose_at: now, since: now });
    }

    /// Returns when the oldest replica that still waits for room began to.
    pub fn in_need_since(&self, now: Time) -> Option<Time> {
        self.in_need.values().map(|need| need.since).filter(|&since| now - since < OWNERS_MAKE_ROOM_WITHIN).min()
    }

    /// Asks the keepers of lineage for room, if a replica needs it. Returns whether they were asked in earnest. A dead disk may seem
    /// full too, and its results then need their lineage, so the disk must have been read since the need arose.
    pub fn ask_for_room(&mut self, ctx: &mut Context, disk: &DiskMonitor, beyond_share: &Set<OwnerId>) -> bool {
        let now = ctx.now();
        self.full_for_a_job_at.take_if(|at| now - *at >= DISK_UNUSABLE_AFTER);
        self.in_vain.take_if(|_| now >= self.next_full_disk_report_at + 2 * OWNERS_MAKE_ROOM_WITHIN);
        self.in_need.retain(|attempt_id, need| {
            let is_waiting = || self.awaiting_room.iter().any(|(waiting, ..)| waiting == attempt_id);
            let may_pass = now < self.shortage_lasts_at && disk.has_been_read_since(need.arose_at);
            if disk.may_yet_be_read_since(need.arose_at) || (may_pass && is_waiting()) {
                need.since = now;
            }
            now - need.since < 2 * OWNERS_MAKE_ROOM_WITHIN && (!need.is_stalled(now, disk) || is_waiting())
        });
        let is_beyond = |attempt_id: &AttemptId| beyond_share.contains(&attempt_id.record.owner);
        let is_stuck = !disk.may_write(now) || self.in_need.keys().any(is_beyond);
        let is_due = self.may_make_room(disk) && is_stuck && now >= self.next_full_disk_report_at;
        let is_proved =
            |since| self.in_need.values().any(|it| it.since == since && disk.has_been_read_since(it.arose_at));
        let since = self.in_need_since(now).filter(|&since| is_due && is_proved(since));
        let Some(since) = since else { return false };
        self.next_full_disk_report_at = now + RETRY_SPILL_AFTER;
        let is_lasting = now >= self.shortage_lasts_at;
        if is_lasting && !self.lineage_keepers.is_empty() {
            self.shortage_ends_at = now + SHORTAGE_ENDS_AFTER;
        }
        let is_urgent = is_lasting && now - since >= RETRY_SPILL_AFTER;
        for &keeper in &self.lineage_keepers {
            if ctx.transport.has_credit(keeper.into()) {
                ctx.send_to_owner(keeper, NodeToOwner::DiskFull { is_urgent, is_lasting });
            }
        }
        is_lasting
    }

    pub fn has_parts_awaiting_room(&self) -> bool {
        !self.awaiting_room.is_empty()
    }

    pub fn bytes_awaiting_room(&self, parts: &PartTable) -> u64 {
        let waiting = self.awaiting_room.iter().filter_map(|&(attempt_id, part, _)| parts.get(attempt_id, part));
        waiting.filter(|part| part.file().is_none()).map(|part| part.contents.bytes()).sum()
    }

    /// Stops a part from waiting for room, and returns who was waiting to hear of it.
    pub fn withdraw(&mut self, part: PartId) -> Option<ReplyTo> {
        let position = self.awaiting_room.iter().position(|&(_, waiting, _)| waiting == part)?;
        self.awaiting_room.remove(position).map(|(.., reply_to)| reply_to)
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
        is_room_coming: bool,
        beyond_share: &Set<OwnerId>,
    ) -> Option<(ReplyTo, Admission)> {
        if ctx.memory.metadata_bytes() > ctx.memory.metadata_limit(ctx.member().store_bytes) {
            let (attempt_id, part, reply_to) = self.awaiting_room.pop_back()?;
            parts.remove_part(attempt_id, part);
            return Some((reply_to, Admission::Full));
        }
        let (now, is_beyond) = (ctx.now(), |attempt_id: AttemptId| beyond_share.contains(&attempt_id.record.owner));
        if !beyond_share.is_empty() {
            self.full_for_a_job_at = Some(now);
            if let refusal @ Some(_) = self.refuse_newest(now, parts, (disk, Some(now)), is_beyond) {
                return refusal;
            }
        }
        let is_giving_way =
            ctx.memory.shortfall() > 0 && spillable_bytes(ctx.now(), parts, disk) > capacity(ctx, parts) / 8;
        if parts.memory_bytes() <= capacity(ctx, parts) && !is_giving_way {
            let position = self.awaiting_room.iter().position(|&(attempt_id, ..)| !is_beyond(attempt_id))?;
            let (attempt_id, part, reply_to) = self.awaiting_room.remove(position)?;
            self.in_need.remove(&attempt_id);
            self.in_vain = None;
            return Some((reply_to, parts.get(attempt_id, part).map_or(Admission::Full, |_| Admission::Admitted)));
        }
        if !disk.is_unwritable(ctx.now()) || (is_room_coming && !disk.are_writes_stalled(ctx.now())) {
            return None;
        }
        self.refuse_newest(now, parts, (disk, disk.found_full_at()), |_| true)
    }

    /// Refuses the newest waiting part that `lacks_room` picks, and for which none may be made. `full_at` is when such a part
    /// was last known to find the disk full.
    fn refuse_newest(
        &mut self,
        now: Time,
        parts: &mut PartTable,
        (disk, full_at): (&DiskMonitor, Option<Time>),
        lacks_room: impl Fn(AttemptId) -> bool,
    ) -> Option<(ReplyTo, Admission)> {
        self.in_vain.take_if(|(_, held)| *held != parts.spilled_bytes());
        let refusal = |(position, &(attempt_id, ..)): (usize, &(AttemptId, _, _))| {
            Some((position, self.refusal(now, attempt_id, disk, full_at).filter(|_| lacks_room(attempt_id))?))
        };
        let (position, refusal) = self.awaiting_room.iter().enumerate().rev().find_map(refusal)?;
        let (attempt_id, part, reply_to) = self.awaiting_room.remove(position)?;
        parts.remove_part(attempt_id, part);
        if refusal == Admission::Full && self.in_need.contains_key(&attempt_id) && self.may_make_room(disk) {
            self.in_vain.get_or_insert((now, parts.spilled_bytes()));
        }
        Some((reply_to, refusal))
    }

    /// Returns how to refuse a part while the disk takes no writes, or `None` if room may yet be made for it.
    fn refusal(
        &self,
        now: Time,
        attempt_id: AttemptId,
        disk: &DiskMonitor,
        full_at: Option<Time>,
    ) -> Option<Admission> {
        let need = self.in_need.get(&attempt_id).filter(|_| self.may_make_room(disk));
        if disk.are_writes_stalled(now) || need.is_some_and(|need| need.is_stalled(now, disk)) {
            return Some(Admission::Stalled);
        }
        // The keepers are still asked. But if each replica went on waiting for them, a stage would take minutes to fail.
        let is_hopeless =
            self.in_vain.is_some_and(|(since, _)| now >= since.max(self.shortage_lasts_at) + NO_ROOM_TO_MAKE_AFTER);
        let times = need.zip(full_at).filter(|_| !is_hopeless);
        times.is_none_or(|(need, full_at)| full_at >= need.since + OWNERS_MAKE_ROOM_WITHIN).then_some(Admission::Full)
    }

    /// Returns the next spill to start, if one should start now.
    pub fn next_spill(
        &mut self,
        ctx: &mut Context,
        peers: &Peers,
        parts: &PartTable,
        disk: &DiskMonitor,
    ) -> Option<(IoJob, Spill)> {
        let (resident, capacity) = (parts.memory_bytes().saturating_sub(self.spilling_bytes), capacity(ctx, parts));
        // A shortage may last, and must not have each small part written to a file of its own as it comes.
        let is_memory_short = ctx.memory.shortfall() > self.spilling_bytes && resident >= SHARED_FILE_BYTES;
        if (resident <= capacity / 2 && !is_memory_short)
            || self.running >= IO_JOBS_AT_ONCE
            || !disk.may_write(ctx.now())
        {
            return None;
        }
        if self.running == 0 {
            self.spilled_up_to = SpillCursor::default();
            self.largest_spillable.take_if(|bytes| must_spill_more_than(ctx, parts, *bytes));
        }
        let is_urgent = is_memory_short || is_nearly_full(ctx, parts, resident);
        let order = parts.spill_order(self.spilled_up_to).filter(|(.., part)| !self.spilling_ahead.contains(&part.id));
        let order = order.filter(|(.., part)| self.largest_spillable.is_none_or(|it| part.contents.bytes() <= it));
        let mut order = order.take_while(|(.., part)| is_urgent || is_worth_spilling_early(ctx, part)).peekable();
        // A disk that had no room for a whole run may have room for a short one.
        let run_bytes = RUN_BYTES.min(capacity / 8) / if disk.found_full_at().is_some() { 8 } else { 1 };
        let kind = FileKind::of(order.peek().filter(|_| is_urgent || self.may_spill_early(ctx, peers))?.2, run_bytes);
        let full_at = match kind {
            FileKind::Plain { is_shared: true } => SHARED_FILE_BYTES.min(capacity / 16),
            FileKind::Run { is_shared: true } => run_bytes,
            _ => 0,
        };
        let (mut chosen, mut bytes, mut pieces) = (Vec::new(), 0, 0);
        let (mut up_to, mut ahead, mut has_skipped) = (self.spilled_up_to, Vec::new(), false);
        for (rank, attempt_id, part) in order.take(BUDGET) {
            if FileKind::of(part, run_bytes) != kind {
                has_skipped = true;
                continue;
            }
            if has_skipped {
                ahead.push(part.id)
            } else {
                up_to.pass(rank)
            }
            chosen.push((attempt_id, part));
            (bytes, pieces) = (bytes + part.contents.bytes(), pieces + part.contents.count());
            if bytes >= full_at || pieces >= RUN_PIECES {
                break;
            }
        }
        // Nothing waits for an early spill, so it waits for a whole run.
        if !is_urgent && bytes < full_at && pieces < RUN_PIECES {
            return None;
        }
        self.spilled_up_to = up_to;
        self.spilling_ahead.extend(ahead);
        self.running += 1;
        ctx.memory.set_store_spilling(true);
        self.spilling_bytes += bytes;
        let is_cached = is_urgent && !is_memory_short && self.would_cache_help(ctx, peers, parts);
        let (job, spill) = Spill::plan(ctx, kind, is_cached, chosen);
        if spill.is_direct {
            self.write_rate.on_started(ctx.now());
        }
        Some((job, Spill { is_urgent, ..spill }))
    }

    /// The kernel's cache spares a job the wait for a slow disk, but only while it can keep all that is spilled.
    fn would_cache_help(&self, ctx: &Context, peers: &Peers, parts: &PartTable) -> bool {
        let (nodes, cpus) = (1 + neighbours(ctx, peers), (ctx.member().resources.cpu / UNIT).max(1));
        self.write_rate.is_below(FAST_DISK_BYTES_PER_CPU * cpus * nodes)
            && parts.spilled_bytes() + self.spilling_bytes <= ctx.memory.available() / nodes
    }

    /// Nodes that share a machine do not spill early, because their disk would not keep up with all of them.
    fn may_spill_early(&self, ctx: &Context, peers: &Peers) -> bool {
        self.running < EARLY_SPILLS_AT_ONCE && neighbours(ctx, peers) == 0
    }

    /// This spill has found no space, although the disks have `room` bytes left together. Returns whether that is due to the size
    /// of its one part, which then stays in memory while smaller ones are spilled.
    pub fn pass_over(&mut self, ctx: &Context, parts: &PartTable, spill: &Spill, room: u64) -> bool {
        let largest = room.min(spill.bytes / 8 * 7);
        let is_too_large =
            spill.moves.len() == 1 && largest >= SHARED_FILE_BYTES && !must_spill_more_than(ctx, parts, largest);
        self.largest_spillable = is_too_large.then_some(largest);
        is_too_large
    }

    pub fn on_spilled(&mut self, ctx: &mut Context, parts: &mut PartTable, spill: Spill, was_written: bool) {
        let Spill { file, moves, bytes, is_direct, is_urgent, .. } = spill;
        if is_direct {
            self.write_rate.on_ended(ctx.now(), if was_written { bytes } else { 0 });
        }
        moves.iter().for_each(|it| _ = self.spilling_ahead.remove(&it.part));
        self.running -= 1;
        ctx.memory.set_store_spilling(self.running > 0);
        self.spilling_bytes -= bytes;
        if !was_written {
            ctx.counters.spills_failed += 1;
            return ctx.record_incident(Incident::SpillFailed);
        }
        report_spill(ctx, &moves, is_urgent);
        parts.move_to_file(file, bytes, moves);
    }

    pub fn check_invariants<'s>(&self, spills: impl Iterator<Item = &'s Spill>) {
        let counted = spills.fold((0, 0), |(count, bytes), spill| (count + 1, bytes + spill.bytes));
        assert_eq!((self.running, self.spilling_bytes), counted, "the spill manager has miscounted its jobs");
    }
}
