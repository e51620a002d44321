//! Holds this node's replicas, in memory and on disk.
//!
//! The store guarantees four things:
//!
//! - It keeps a piece that it has admitted until the piece's owner deletes it, its job ends, or that piece proves corrupt.
//! - It admits a replica only while the replicas in memory fit in the store's size, and fit in the node's budget
//!   together with all metadata.
//! - A repair that it has spilled counts only if its file has answered a read.
//! - It answers every load in bounded time. A load that stalls fails with a transient error, so that its reader can try
//!   another replica.
//!
//! It knows nothing of other nodes' replicas, which it leaves to the replicator, and it serves no reads, which it
//! leaves to the reader.
//!
//! - `parts` is the table of what is stored, and `worker_jobs` knows which process is responsible for each part.
//! - `lives` keeps a named run's results after its driver has died.
//! - `attempt_map` has the compact tables that anything with an entry for each replica must use.
//! - `spill_manager` admits new parts and chooses what to spill. A new rule for either belongs there.
//!   `job_shares` says which jobs hold too much.
//! - `compactor` rewrites a part in memory when many of its pieces have been freed, and `trimmer` frees the blocks of those
//!   on the disk. `repacker` empties the files that are mostly waste even so.
//! - `inspector` finds out which pieces of a part are bad, once a read of it has gone wrong.
//! - `io_scheduler` runs the I/O jobs, which read and write the disk, and `disk_monitor` judges the disk by their
//!   progress.
//! - `replica_reports` tells owners what is stored here, so that orphans are collected and a stalled disk is noticed.

mod attempt_map;
mod compactor;
mod disk_monitor;
mod inspector;
mod io_scheduler;
mod job_shares;
mod live_pieces;
mod lives;
mod parts;
mod repacker;
mod replica_reports;
mod spill_manager;
mod spill_reports;
#[cfg(test)]
mod tests;
mod trimmer;
mod worker_jobs;
mod write_rate;

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::time::Duration;

pub(super) use self::attempt_map::{StripeId, StripeMap, StripeSet};
use self::compactor::{Compaction, Compactor};
use self::inspector::{Inspection, Inspector};
use self::io_scheduler::IoScheduler;
use self::job_shares::JobShares;
pub(super) use self::live_pieces::LivePieces;
pub(super) use self::parts::{Flaw, Part, PartId, PartTable, Role};
use self::repacker::{Reload, Repacker};
use self::replica_reports::ReplicaReporter;
pub(super) use self::spill_manager::{Admission, ReplyTo};
use self::spill_manager::{Spill, SpillManager};
use self::trimmer::{Trim, Trimmer};
use self::worker_jobs::WorkerJobs;
use crate::Set;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{Access, Effect, Extent, FileId, IoError, IoJob, IoJobId, IoResult};
use crate::node::incident::Incident;
use crate::node::memory_gauge::Tables;
use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::message::{Message, NodeToNode};
use crate::protocol::message::{NodeToOwner, RequestId};
use crate::protocol::piece;
use crate::protocol::segment::{Contents, Segment};
use crate::protocol::time::Time;
use crate::protocol::timing::{DISK_UNUSABLE_AFTER, REPLACE_UNREADABLE_AFTER, REPORT_REPAIRS_WITHIN};

#[derive(Debug, Default)]
pub(crate) struct Store {
    parts: PartTable,
    worker_jobs: WorkerJobs,
    spill_manager: SpillManager,
    job_shares: JobShares,
    compactor: Compactor,
    trimmer: Trimmer,
    repacker: Repacker,
    inspector: Inspector,
    io: IoScheduler<IoPurpose>,
    reporter: ReplicaReporter,
    /// The owners that have just searched for a replica which this node no longer has, and which is still on its way to
    /// another node.
    seekers_of_undelivered_replicas: Set<OwnerId>,
    silent_drivers: Set<OwnerId>,
    /// The lives of the runs that have no living driver.
    dormant_lives: Set<OwnerId>,
    declines_repairs_until: Time,
    /// Something has happened since the last `make_room` that may give it more to do.
    is_dirty: bool,
    events: VecDeque<StoreEvent>,
}

#[derive(Debug)]
pub(crate) enum StoreEvent {
    /// The store has admitted a part that was given to [`Store::insert`], or has refused it for lack of room.
    AdmissionDecided { reply_to: ReplyTo, admission: Admission },
    /// An I/O job that was given to [`Store::load`] has ended, with these results.
    Loaded(LoadFor, Vec<IoResult>),
    /// Some of these pieces have proved corrupt. This event comes before the `Changed` that shows which are left.
    FoundCorrupt { attempt_id: AttemptId, indices: Range<u32>, is_on_disk: bool },
    /// A part of this attempt's output has been removed, spilled or compacted, or the flaws of its pieces have changed.
    Changed(AttemptId),
    /// The disk is full, and a replica that has found no room on any node is waiting for some.
    RoomNeeded,
}

/// Says which component waits for a load. The store only hands this value back with the results.
#[derive(Clone, Debug)]
pub(crate) enum LoadFor {
    Read(ReadLoad),
    Repair(Vec<StripeId>),
    /// One step of a repair, with the node that it goes to.
    Step {
        push: (NodeId, RequestId),
        from: u64,
    },
    /// A step of a repair is being written here, or the file with all its steps is being verified.
    ReceivedStep(NodeId, RequestId),
    Scrub,
    /// A check of pieces that a process is waiting to read.
    Waiter(StripeId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ReadLoad {
    /// A batch of pieces is being loaded for readers on this node.
    Pull(RequestId),
    /// Small pieces are being loaded for one read on this node, without pulls.
    Local(RequestId),
    /// The ranges of a large piece are being joined into one buffer.
    Reassembly(u64),
    /// Pieces are being loaded to answer this node's fetch.
    Reply(NodeId, RequestId),
}

#[derive(Debug)]
enum IoPurpose {
    Spill(Spill),
    /// The spill has been written, and its parts stay in memory until this read has ended.
    ReadBack(Spill),
    Compaction(Box<Compaction>),
    Trim(Trim),
    Reload(Reload),
    Inspection(Inspection),
    /// One byte of this part's spill file is being read, to see whether the disk works.
    DiskProbe(AttemptId, PartId),
    Load(LoadFor),
}

/// These methods add and remove replicas, and make room for them.
impl Store {
    #[inline]
    pub fn next_event(&mut self) -> Option<StoreEvent> {
        if !self.events.is_empty() {
            return self.events.pop_front();
        }
        let changed = self.parts.pop_changed()?;
        self.inspector.on_changed(changed, &self.parts);
        self.is_dirty = true;
        Some(StoreEvent::Changed(changed))
    }

    pub fn parts(&self) -> &PartTable {
        &self.parts
    }

    pub fn admitted_pieces(&self) -> impl Iterator<Item = (AttemptId, u32, Extent)> {
        let admitted = self.parts.iter().filter(|(_, part)| !self.spill_manager.is_awaiting_room(part.id));
        admitted.flat_map(|(id, part)| {
            let undamaged = part.contents.iter().filter(|&(index, _)| part.has(index));
            undamaged.map(move |(index, range)| (id, index, part.extent(range)))
        })
    }

    /// Adds a part, which can be read at once. [`StoreEvent::AdmissionDecided`] later says whether the store keeps it.
    pub fn insert(&mut self, ctx: &mut Context, stripe: StripeId, segment: Segment, role: Role, reply_to: ReplyTo) {
        let StripeId { attempt_id, indices } = stripe;
        ctx.request_death_notice(self.responsible_for(ctx, attempt_id));
        let source = if let ReplyTo::Push(node, _) = reply_to { Some(node) } else { None };
        let part = self.parts.insert(ctx.now(), attempt_id, indices, segment, (role, source));
        self.inspector.on_changed(attempt_id, &self.parts);
        self.spill_manager.await_room(attempt_id, part, reply_to);
        self.is_dirty = true;
    }

    /// Works like [`Self::insert`], for a part that is alone in a file already. The store takes that file over.
    pub fn insert_file(
        &mut self,
        ctx: &mut Context,
        stripe: StripeId,
        contents: Contents,
        file: FileId,
        reply_to: ReplyTo,
    ) {
        let StripeId { attempt_id, indices } = stripe;
        ctx.request_death_notice(self.responsible_for(ctx, attempt_id));
        let part = self.parts.insert_file(ctx.now(), attempt_id, indices, contents, file);
        self.inspector.on_changed(attempt_id, &self.parts);
        self.spill_manager.await_room(attempt_id, part, reply_to);
        self.is_dirty = true;
    }

    /// A write for another component has found no space. If the disk has this much left, the file was only too large for it,
    /// and spills go on.
    pub fn note_room_unless_below(&mut self, bytes: u64) {
        if self.job_shares.disk_bytes().is_some_and(|size| size >= self.parts.spilled_bytes() + bytes) {
            self.io.note_room();
        }
    }

    /// Notes that the part which was inserted last lacks these pieces, because its source had lost them.
    pub fn note_gaps_of_last_part(&mut self, attempt_id: AttemptId, gaps: &[u32]) {
        gaps.iter()
            .for_each(|&index| self.parts.set_flaw(attempt_id, self.parts.last_id(), index, Some(Flaw::Damaged)));
    }

    pub fn remove(&mut self, attempt_id: AttemptId) {
        self.parts.remove(attempt_id);
    }

    /// Deletes the parts of these attempts, which their owner does not want. `reported_up_to` is the last part that the
    /// owner had been told of when it decided that, so a part that was stored later is kept.
    pub fn remove_orphans(&mut self, reported_up_to: PartId, attempt_ids: &[AttemptId]) {
        attempt_ids.iter().for_each(|&attempt_id| self.parts.remove_up_to(attempt_id, reported_up_to));
    }

    pub fn compact(&mut self, attempt_ids: &[AttemptId], live: LivePieces) {
        let live = live.into();
        attempt_ids.iter().for_each(|&attempt_id| self.compactor.request(&self.parts, attempt_id, &live));
        self.is_dirty = true;
    }

    /// Has the parts of these drivers' jobs spilled before any others.
    pub fn set_silent_drivers(&mut self, silent: &Set<OwnerId>) {
        self.silent_drivers.clone_from(silent);
        self.rank_for_spilling();
    }

    fn rank_for_spilling(&mut self) {
        let is_silent =
            |owner| self.worker_jobs.job_of(owner).is_some_and(|job| self.silent_drivers.contains(&job.driver));
        self.parts.spill_first(|owner| is_silent(owner) || self.dormant_lives.contains(&owner));
    }

    /// Returns how much of the store's memory the replicas leave unused. In a shortage there is none, since that room
    /// was made for others.
    pub fn unused_bytes(&self, ctx: &Context) -> u64 {
        let unused = spill_manager::capacity(ctx, &self.parts).saturating_sub(self.parts.memory_bytes());
        if ctx.memory.shortfall() > 0 { 0 } else { unused }
    }

    pub fn on_memory_sampled(&mut self, ctx: &Context) {
        self.is_dirty |= ctx.memory.shortfall() > 0 || self.spill_manager.has_parts_awaiting_room();
    }

    /// Returns how much memory the store can be expected to give up if memory is short.
    pub fn spillable_bytes(&self, now: Time) -> u64 {
        spill_manager::spillable_bytes(now, &self.parts, self.io.disk())
    }

    pub fn are_writes_stalled(&self, ctx: &Context) -> bool {
        self.io.disk().are_writes_stalled(ctx.now())
    }

    /// Returns whether commits may have to wait for the disk, to write or to show that room can be made on it.
    pub fn may_hold_up_commits(&self, ctx: &Context) -> bool {
        self.are_writes_stalled(ctx) || (self.may_make_room() && self.io.disk().are_reads_stalled(ctx.now()))
    }

    pub fn add_lineage_keeper(&mut self, ctx: &mut Context, process: OwnerId) {
        ctx.request_death_notice(process);
        self.spill_manager.set_keeps_lineage(process, !ctx.is_dead(process));
    }

    /// Notes that a job wants spare replicas, and returns whether that is news.
    pub fn want_spares(&mut self, ctx: &mut Context, job: JobId) -> bool {
        ctx.request_death_notice(job.driver);
        !ctx.is_dead(job.driver) && self.spill_manager.set_has_spares(job, true)
    }

    pub fn wants_spare(&self, attempt_id: AttemptId) -> bool {
        self.job_of(attempt_id).is_some_and(|job| self.spill_manager.has_spares(job))
    }

    /// Deletes a replica that another holder has agreed to do without, and tells the responsible process.
    pub fn remove_spare(&mut self, ctx: &mut Context, StripeId { attempt_id, indices }: StripeId) {
        let is_within = |part: &&Part| indices.start <= part.indices.start && part.indices.end <= indices.end;
        for part in Vec::from_iter(self.parts.of(attempt_id).iter().filter(is_within).map(|part| part.id)) {
            self.parts.remove_part(attempt_id, part);
        }
        ctx.send_to_owner(self.responsible_for(ctx, attempt_id), NodeToOwner::ReplicaLost { attempt_id, indices });
    }

    /// Returns whether the room that this node finds now is meant for a replica that has nowhere else to go.
    pub fn is_making_room(&self, ctx: &Context) -> bool {
        self.spill_manager.is_making_room(ctx.now())
    }

    /// Returns whether [`Self::on_no_room_anywhere`] may let the store admit a part that it has just refused.
    pub fn may_make_room(&self) -> bool {
        self.spill_manager.may_make_room(self.io.disk())
    }

    /// A replica of this attempt's output has been refused wherever it could go, and is about to be offered again.
    pub fn on_no_room_anywhere(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        if self.parts.spilled_bytes() == 0 {
            self.io.note_nothing_on_disk(ctx.now());
        } else if !self.io.purposes().any(|it| matches!(it, IoPurpose::DiskProbe(..))) {
            self.probe_disk(ctx);
        }
        self.spill_manager.note_need(ctx.now(), attempt_id);
        self.is_dirty = true;
    }

    pub fn on_disk_measured(&mut self, ctx: &Context, bytes: u64) {
        self.job_shares.on_disk_measured(ctx.now(), bytes);
    }

    /// How much more the store and its disk could take. It is unknown until something has been spilled.
    pub fn room(&self, ctx: &Context) -> Option<u64> {
        let size = self.job_shares.disk_bytes()?.saturating_add(spill_manager::capacity(ctx, &self.parts));
        Some(size.saturating_sub(self.parts.memory_bytes() + self.parts.spilled_bytes()))
    }

    fn owners_beyond_their_share(&self, ctx: &Context) -> Set<OwnerId> {
        let capacity = spill_manager::capacity(ctx, &self.parts);
        self.job_shares.owners_beyond(ctx.now(), capacity, &self.parts, &self.worker_jobs)
    }

    pub fn needs_to_make_room(&self) -> bool {
        self.is_dirty
    }

    /// Starts spills and compactions, decides on the parts that wait for room, and deletes unused files.
    pub fn make_room(&mut self, ctx: &mut Context, peers: &Peers) {
        self.is_dirty = false;
        ctx.memory.set_metadata(Tables::Store, self.parts.metadata_bytes());
        if spill_manager::is_nearly_full(ctx, &self.parts, self.parts.memory_bytes()) {
            self.reporter.request_garbage_collection(ctx, &self.parts, &self.worker_jobs);
        }
        if self.spill_manager.ask_for_room(ctx, self.io.disk(), &self.owners_beyond_their_share(ctx)) {
            // The next write shows whether the keepers have freed enough, so it waits until they have had time to.
            if self.io.disk().found_full_at().is_some() {
                self.io.postpone_writes(ctx.now());
            }
            self.delete_dormant_results();
            self.events.push_back(StoreEvent::RoomNeeded);
        }
        while let Some((job, spill)) = self.spill_manager.next_spill(ctx, peers, &self.parts, self.io.disk()) {
            self.io.start(ctx, Consumer::Maintenance, job, IoPurpose::Spill(spill));
        }
        for (job, compaction) in self.compactor.start(ctx, &mut self.parts, &mut self.trimmer) {
            self.io.start(ctx, Consumer::Maintenance, job, IoPurpose::Compaction(compaction.into()));
        }
        if let Some((job, trim)) = self.trimmer.step(ctx, &self.parts) {
            self.io.start(ctx, Consumer::Maintenance, job, IoPurpose::Trim(trim));
        }
        self.is_dirty |= self.compactor.has_work() || self.trimmer.has_work();
        let full_at = self.io.disk().found_full_at();
        if full_at.is_some() {
            self.repacker.on_disk_full(ctx.now(), &self.parts);
        }
        let is_room_coming = full_at.is_some_and(|time| self.repacker.may_have_made_room_since(time));
        while let beyond = self.owners_beyond_their_share(ctx)
            && let Some((reply_to, admission)) =
                self.spill_manager.next_admission(ctx, &mut self.parts, self.io.disk(), is_room_coming, &beyond)
        {
            self.events.push_back(StoreEvent::AdmissionDecided { reply_to, admission });
        }
        self.repack(ctx);
        self.inspect(ctx);
        let unused = self.parts.take_unused_files(|file| !self.io.will_read(file));
        unused.into_iter().for_each(|file| ctx.emit(Effect::Delete(file)));
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &Peers) {
        self.compactor.tick(ctx.now());
        self.trimmer.tick(&mut self.parts);
        self.repacker.tick(ctx.now(), &self.parts);
        self.is_dirty |= self.compactor.has_work() || self.trimmer.has_work();
        self.is_dirty |= self.spill_manager.has_parts_awaiting_room() || self.repacker.has_work();
        let cluster = (peers.membership().len(), peers.is_leaving());
        self.reporter.report_for_orphan_collection(ctx, &self.parts, &self.worker_jobs, cluster);
        self.io.fail_stalled_loads(ctx.now()).into_iter().for_each(|ended| self.on_io_ended(ctx, ended));
        if self.parts.spilled_bytes() == 0 {
            self.io.note_nothing_on_disk(ctx.now());
        } else if self.io.is_probe_due(ctx.now()) {
            self.probe_disk(ctx);
        }
        let unreadable_for = self.disk_unreadable_for(ctx);
        if unreadable_for >= REPLACE_UNREADABLE_AFTER {
            self.inspector.on_disk_failed(ctx.now().earlier_by(unreadable_for), &self.parts);
        }
        self.inspector.mark_unreadable(ctx.now(), &mut self.parts);
        self.inspect(ctx);
        if unreadable_for >= DISK_UNUSABLE_AFTER {
            self.inspector.forget_failures();
            let since = ctx.now().earlier_by(unreadable_for);
            let spilled = self.parts.spilled().map(|(id, part)| (id, part.indices.clone(), since.max(part.stored_at)));
            self.reporter.report_unreadable(ctx, &self.worker_jobs, unreadable_for, spilled);
        } else {
            self.reporter.report_unreadable(
                ctx,
                &self.worker_jobs,
                unreadable_for,
                self.inspector.unreadable(&self.parts),
            );
        }
    }

    /// Nothing is loaded from a disk that is in trouble. No file is begun while the store is overfull, not counting the parts
    /// that wait for the room which this may make.
    fn repack(&mut self, ctx: &mut Context) {
        let admitted_bytes = || self.parts.memory_bytes() - self.spill_manager.bytes_awaiting_room(&self.parts);
        if self.repacker.has_work()
            && (self.repacker.is_within_a_file() || admitted_bytes() <= spill_manager::capacity(ctx, &self.parts))
            && self.disk_unreadable_for(ctx).is_zero()
        {
            match self.repacker.step(ctx, &self.parts, |part| self.inspector.is_in_doubt(part)) {
                Some((job, reload)) => self.io.start(ctx, Consumer::Maintenance, job, IoPurpose::Reload(reload)),
                None => self.is_dirty |= self.repacker.has_work(),
            }
        }
    }

    /// A disk that has stalled, or that has failed as a whole, is only probed.
    fn inspect(&mut self, ctx: &mut Context) {
        if self.disk_unreadable_for(ctx) < REPLACE_UNREADABLE_AFTER
            && !self.io.disk().are_reads_stalled(ctx.now())
            && let Some((job, inspection)) = self.inspector.start(ctx.now(), &self.parts)
        {
            self.io.start(ctx, Consumer::Maintenance, job, IoPurpose::Inspection(inspection));
        }
    }

    /// The file is chosen at random, and among those that are not in doubt if there are any, so that files which always
    /// fail do not make the whole disk look unreadable.
    fn probe_disk(&mut self, ctx: &mut Context) {
        let is_trusted = |(_, part): &(AttemptId, &Part)| !self.inspector.is_in_doubt(part.id);
        let position = ctx.rng.usize(..self.parts.count());
        let chosen = self.parts.spilled_from(position).find(is_trusted);
        let (attempt_id, part) =
            chosen.or_else(|| self.parts.spilled_from(position).next()).expect("the caller has seen spilled bytes");
        let purpose = IoPurpose::DiskProbe(attempt_id, part.id);
        self.io.start_probe(ctx, IoJob::Load(vec![part.extent(0..1)], Access::Parts), purpose);
    }

    pub fn check_invariants(&self) {
        self.parts.check_invariants();
        self.io.check_invariants();
        let spills = self.io.purposes().filter_map(|purpose| match purpose {
            IoPurpose::Spill(spill) | IoPurpose::ReadBack(spill) => Some(spill),
            _ => None,
        });
        self.spill_manager.check_invariants(spills);
        self.inspector.check_invariants(self.io.purposes().filter(|it| matches!(it, IoPurpose::Inspection(_))).count());
        self.trimmer.check_invariants(self.io.purposes().filter(|it| matches!(it, IoPurpose::Trim(_))).count());
        self.repacker.check_invariants(self.io.purposes().filter(|it| matches!(it, IoPurpose::Reload(_))).count());
        self.compactor.check_invariants(self.io.purposes().filter(|it| matches!(it, IoPurpose::Compaction(_))).count());
    }
}

/// These methods know which process is responsible for each replica, and report to that process.
impl Store {
    /// Call this before a replica of this attempt's output is stored or pushed.
    pub fn note_job_of(&mut self, ctx: &mut Context, attempt_id: AttemptId, job: Option<JobId>) {
        if let Some(job) = job.filter(|job| !ctx.is_dead(job.driver)) {
            self.worker_jobs.insert(attempt_id.record.owner, job);
            // The job may end while the worker is unreachable, and only the nodes that know the driver are told so.
            ctx.request_death_notice(job.driver);
        }
    }

    /// Call this when a replica has been pushed here. Returns false if it has arrived after the end of its job, since nothing
    /// would ever delete it.
    pub fn expect_replica(&mut self, ctx: &mut Context, attempt_id: AttemptId, job: Option<JobId>) -> bool {
        self.note_job_of(ctx, attempt_id, job);
        job.is_none_or(|job| !ctx.is_dead(job.driver)) || self.is_kept_for_a_run(attempt_id)
    }

    /// Lists the jobs of which anything is stored here. A job may be listed more than once.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        let owners = self.parts.owners().filter(|owner| !self.dormant_lives.contains(owner));
        owners.filter_map(|owner| self.worker_jobs.job_of(owner))
    }

    pub fn job_of(&self, attempt_id: AttemptId) -> Option<JobId> {
        self.worker_jobs.job_of(attempt_id.record.owner)
    }

    /// Returns the process that decides whether a replica is still wanted, and that is told when the replica is copied
    /// or lost. That is the record's creator, or the job's driver once the creator has died.
    pub fn responsible_for(&self, ctx: &Context, attempt_id: AttemptId) -> OwnerId {
        self.worker_jobs.responsible_for(ctx, attempt_id.record.owner)
    }

    /// Returns whether no process is left that could want a replica, so that it should be neither accepted nor pushed.
    pub fn is_abandoned(&self, ctx: &Context, attempt_id: AttemptId) -> bool {
        ctx.is_dead(self.responsible_for(ctx, attempt_id)) && !self.is_kept_for_a_run(attempt_id)
    }

    /// A dead worker's replicas are kept for its job's driver, which may inherit them. They are reported to the driver
    /// soon, and the driver deletes those that it has not inherited.
    pub fn on_process_died(&mut self, ctx: &Context, creator: OwnerId) {
        self.seekers_of_undelivered_replicas.remove(&creator);
        self.spill_manager.set_keeps_lineage(creator, false);
        if self.worker_jobs.is_kept(creator) {
            self.review_lives(ctx);
        } else if self.worker_jobs.job_of(creator).is_some_and(|job| !ctx.is_dead(job.driver)) {
            self.parts.reset_ages_of(ctx.now(), creator);
        } else {
            self.parts.remove_owner(creator);
        }
    }

    /// Deletes the replicas of every worker of a job that has ended, including workers that are only silent.
    pub fn end_job(&mut self, job: JobId) {
        self.spill_manager.set_has_spares(job, false);
        self.worker_jobs.remove_job(job).into_iter().for_each(|worker| self.parts.remove_owner(worker));
    }

    /// Tells an owner that is searching for replicas which of them are here. Nothing is sent if none is.
    pub fn report_replicas_of(&mut self, ctx: &mut Context, owner: OwnerId, attempt_ids: &[AttemptId]) {
        let is_only_in_transit = |message: &Message| {
            let Message::NodeToNode(NodeToNode::Push { attempt_id, indices, .. }) = message else { return false };
            let stripe = StripeId { attempt_id: *attempt_id, indices: indices.clone() };
            self.parts.bytes_of(&stripe) == 0 && attempt_ids.contains(attempt_id)
        };
        if ctx.transport.undelivered_messages().any(is_only_in_transit) {
            self.seekers_of_undelivered_replicas.insert(owner);
        }
        attempt_ids.iter().for_each(|&attempt_id| self.report_any_damage(ctx, owner, attempt_id));
        let replicas_of = |&id: &AttemptId| self.parts.of(id).iter().map(move |part| (id, part.indices.clone()));
        let replicas: Vec<_> = attempt_ids.iter().flat_map(replicas_of).collect();
        if !replicas.is_empty() {
            ctx.send_to_owner(owner, NodeToOwner::ReplicaReport { reported_up_to: self.parts.last_id().0, replicas });
        }
    }

    /// Tells an owner that it has had every report from this node. The answer is withheld if a replica that the owner
    /// has just searched for is between two nodes, where neither would report it. The owner then searches again.
    pub fn flush_reports(&mut self, ctx: &mut Context, owner: OwnerId, id: RequestId) {
        if !self.seekers_of_undelivered_replicas.remove(&owner) {
            ctx.send_to_owner(owner, NodeToOwner::ReportsFlushed(id));
        }
    }

    /// Tells the responsible process that this node now holds a stripe. A report that `may_wait` shares a packet with others.
    pub fn report_added(&self, ctx: &mut Context, StripeId { attempt_id, indices }: StripeId, may_wait: bool) {
        let owner = self.responsible_for(ctx, attempt_id);
        self.report_any_damage(ctx, owner, attempt_id);
        let report = NodeToOwner::ReplicaReport {
            reported_up_to: self.parts.last_id().0,
            replicas: vec![(attempt_id, indices)],
        };
        if may_wait {
            ctx.transport.send_by(ctx.now() + REPORT_REPAIRS_WITHIN, owner.into(), Message::NodeToOwner(report));
        } else {
            ctx.send_to_owner(owner, report);
        }
    }

    /// Tells the responsible process that this node was asked for a piece, and has no good copy of it.
    pub fn report_missing(&self, ctx: &mut Context, attempt_id: AttemptId, index: u32) {
        let (owner, indices) = (self.responsible_for(ctx, attempt_id), index..index + 1);
        if self.parts.gaps(attempt_id, indices.clone()).next().is_some() {
            self.report_damage(ctx, owner, attempt_id);
        } else {
            for process in self.worker_jobs.possible_judges(ctx, attempt_id) {
                ctx.send_to_owner(process, NodeToOwner::ReplicaLost { attempt_id, indices: indices.clone() });
            }
        }
    }

    fn report_any_damage(&self, ctx: &mut Context, owner: OwnerId, attempt_id: AttemptId) {
        if self.parts.of(attempt_id).iter().any(|part| !part.flaws.is_empty()) {
            self.report_damage(ctx, owner, attempt_id);
        }
    }

    fn report_damage(&self, ctx: &mut Context, owner: OwnerId, attempt_id: AttemptId) {
        let damaged = self.parts.gaps(attempt_id, 0..u32::MAX).filter(|&(_, flaw)| flaw == Flaw::Damaged);
        let pieces = damaged.map(|(index, _)| index).collect();
        ctx.send_to_owner(owner, NodeToOwner::DamagedPieces { attempt_id, pieces });
    }
}

/// These methods read spilled replicas back from the disk.
impl Store {
    /// Starts an I/O job for a higher component. [`StoreEvent::Loaded`] later gives the results.
    pub fn load(&mut self, ctx: &mut Context, consumer: Consumer, job: IoJob, load_for: LoadFor) {
        self.io.start(ctx, consumer, job, IoPurpose::Load(load_for));
    }

    /// Starts the loads that have been granted credit, or fails all waiting loads if the disk has stalled.
    pub fn start_loads(&mut self, ctx: &mut Context) {
        self.io.start_granted_loads(ctx).into_iter().for_each(|failed| self.on_io_ended(ctx, failed));
    }

    /// Returns whether any loaded data has been passed on, so that its byte credit may be ready to be taken back.
    pub fn has_credit_to_settle(&self) -> bool {
        self.io.has_credit_to_settle()
    }

    /// Takes back the byte credit of the loaded data that its readers have acknowledged.
    pub fn settle_credit(&mut self, ctx: &mut Context) {
        self.io.settle_credit(ctx);
    }

    /// Keeps the readers that have fallen silent from using up the other readers' byte credit, and from keeping freed
    /// files on the disk.
    pub fn review_credit(&mut self, ctx: &mut Context, peers: &mut Peers) {
        self.io.review_credit(ctx, peers);
        let failed = self.io.fail_loads_for_silent_readers(self.parts.unused_files());
        failed.into_iter().for_each(|ended| self.on_io_ended(ctx, ended));
    }

    /// Returns how long ago the disk was last known to be readable, or zero if there is no sign of trouble.
    pub fn disk_unreadable_for(&self, ctx: &Context) -> Duration {
        self.io.disk().unreadable_for(ctx.now())
    }

    /// Lists the loads that higher components are waiting for.
    pub fn loads(&self) -> impl Iterator<Item = &LoadFor> {
        self.io.purposes().filter_map(|it| if let IoPurpose::Load(load_for) = it { Some(load_for) } else { None })
    }

    pub fn on_io_progress(&mut self, ctx: &Context, id: IoJobId) {
        self.io.on_progress(ctx.now(), id);
    }

    pub fn on_io_done(&mut self, ctx: &mut Context, id: IoJobId, results: Vec<IoResult>) {
        self.io.on_done(ctx.now(), id, results).into_iter().for_each(|ended| self.on_io_ended(ctx, ended));
    }

    fn on_io_ended(&mut self, ctx: &mut Context, (purpose, mut results): (IoPurpose, Vec<IoResult>)) {
        self.is_dirty |= !self.parts.unused_files().is_empty();
        let mut only_result = || results.pop().expect("this kind of job gives one result");
        match purpose {
            IoPurpose::Spill(spill) => {
                let result = only_result();
                let room = self.job_shares.disk_bytes().unwrap_or(0).saturating_sub(self.parts.spilled_bytes());
                if result == Err(IoError::Full) && self.spill_manager.pass_over(ctx, &self.parts, &spill, room) {
                    self.io.note_room();
                    self.is_dirty = true;
                }
                if result.is_ok() && !spill.repairs.is_empty() {
                    return self.io.start(ctx, Consumer::Maintenance, spill.read_back(), IoPurpose::ReadBack(spill));
                }
                self.spill_manager.on_spilled(ctx, &mut self.parts, spill, result.is_ok());
                self.is_dirty |= !self.parts.unused_files().is_empty();
            }
            IoPurpose::ReadBack(mut spill) => {
                let unread = if only_result().is_ok() { Vec::new() } else { mem::take(&mut spill.repairs) };
                self.spill_manager.on_spilled(ctx, &mut self.parts, spill, true);
                unread.into_iter().for_each(|(attempt_id, part)| self.on_repair_unread(ctx, attempt_id, part));
                self.is_dirty = true;
            }
            IoPurpose::Compaction(compaction) => {
                self.compactor.on_ended(ctx.now(), &mut self.parts, *compaction, only_result());
                self.is_dirty = true;
            }
            IoPurpose::Trim(trim) => {
                self.trimmer.on_ended(&mut self.parts, trim, only_result());
                self.is_dirty = true;
            }
            IoPurpose::Reload(reload) => {
                for (attempt_id, part) in self.repacker.on_ended(ctx.now(), &mut self.parts, reload, results) {
                    self.doubt_part(ctx, attempt_id, part);
                }
                self.is_dirty = true;
            }
            IoPurpose::Inspection(inspection) => {
                let damaged = self.inspector.on_ended(ctx.now(), &mut self.parts, &inspection, results);
                self.condemn(ctx, inspection.attempt_id, inspection.part, &damaged);
                self.is_dirty = true;
            }
            IoPurpose::DiskProbe(attempt_id, part) => {
                self.is_dirty = true;
                if only_result().is_err() {
                    self.doubt_part(ctx, attempt_id, part);
                }
            }
            IoPurpose::Load(load_for) => self.events.push_back(StoreEvent::Loaded(load_for, results)),
        }
    }

    /// A repair that is not admitted yet is refused. Any other stops counting, so that its other holder makes a further copy.
    fn on_repair_unread(&mut self, ctx: &Context, attempt_id: AttemptId, part: PartId) {
        self.declines_repairs_until = ctx.now() + REPLACE_UNREADABLE_AFTER;
        if let Some(reply_to) = self.spill_manager.withdraw(part) {
            self.parts.remove_part(attempt_id, part);
            self.events.push_back(StoreEvent::AdmissionDecided { reply_to, admission: Admission::Stalled });
        } else {
            self.inspector.mark_never_read(ctx.now(), &mut self.parts, attempt_id, part);
        }
    }

    /// Whether a repair has lately been spilled to a file that could not be read.
    pub fn declines_repairs(&self, ctx: &Context) -> bool {
        ctx.now() < self.declines_repairs_until
    }

    /// Judges a piece that was read from `file`, or from memory if `file` is `None`, and checks its checksum if
    /// `verify`.
    ///
    /// `Damaged` means that the piece was corrupt, and will not be served again. If its part was moved or removed during
    /// the read, the part is not to blame, and the error is `Transient`.
    pub fn check_piece(
        &mut self,
        ctx: &mut Context,
        (attempt_id, index): (AttemptId, u32),
        file: Option<FileId>,
        verify: bool,
        result: IoResult,
    ) -> IoResult {
        let error = match result {
            Ok(bytes) if !verify || piece::open(&bytes, attempt_id.record.object(index)).is_some() => return Ok(bytes),
            Ok(_) => IoError::Damaged,
            Err(error) => error,
        };
        let part = self.parts.of(attempt_id).iter().find(|part| part.file() == file && part.has(index));
        let part = part.ok_or(IoError::Transient)?.id;
        if error == IoError::Transient {
            self.inspector.on_read_failed(ctx.now(), attempt_id, part, index);
        } else {
            self.condemn(ctx, attempt_id, part, &[index]);
            self.doubt_part(ctx, attempt_id, part);
        }
        Err(error)
    }

    /// Call this when a read of many of a stripe's pieces has gone wrong, to find out which of them are bad.
    pub fn doubt(&mut self, ctx: &Context, stripe: &StripeId) {
        let parts: Vec<PartId> = self.parts.parts_with(stripe).map(|part| part.id).collect();
        parts.into_iter().for_each(|part| self.doubt_part(ctx, stripe.attempt_id, part));
    }

    pub fn verify_if_spilled(&mut self, ctx: &mut Context, attempt_id: AttemptId, indices: Range<u32>) {
        let stripe = StripeId { attempt_id, indices };
        let pieces = if self.parts.is_on_disk(&stripe) { self.parts.sound_pieces(&stripe) } else { Vec::new() };
        if !pieces.is_empty() {
            self.load(ctx, Consumer::Maintenance, IoJob::Verify(pieces), LoadFor::Waiter(stripe));
        }
    }

    pub fn doubt_files(&mut self, ctx: &Context, files: &Set<FileId>) {
        let in_files = self.parts.spilled().filter(|(_, part)| part.file().is_some_and(|file| files.contains(&file)));
        in_files.for_each(|(attempt_id, part)| self.inspector.doubt(ctx.now(), attempt_id, part.id));
        self.is_dirty = true;
    }

    fn doubt_part(&mut self, ctx: &Context, attempt_id: AttemptId, part: PartId) {
        self.inspector.doubt(ctx.now(), attempt_id, part);
        self.is_dirty = true;
    }

    /// Marks these pieces of a part as damaged. Only a failed checksum or [`IoError::Damaged`] is proof of that.
    ///
    /// A part with no good piece left is removed, unless it overlaps another part, whose gaps it then has to record.
    fn condemn(&mut self, ctx: &mut Context, attempt_id: AttemptId, id: PartId, damaged: &[u32]) {
        let Some(part) = self.parts.get(attempt_id, id).filter(|_| !damaged.is_empty()) else { return };
        let (indices, owner) = (part.indices.clone(), self.responsible_for(ctx, attempt_id));
        let is_on_disk = part.file().is_some();
        let was_damaged = part.flaws.values().any(|&flaw| flaw == Flaw::Damaged);
        ctx.counters.corrupt_copies += u64::from(!was_damaged);
        ctx.record_incident(Incident::CorruptReplica);
        damaged.iter().for_each(|&index| self.parts.set_flaw(attempt_id, id, index, Some(Flaw::Damaged)));
        self.events.push_back(StoreEvent::FoundCorrupt { attempt_id, indices: indices.clone(), is_on_disk });

        let is_needed = |part: &Part| match part.id == id {
            true => part.contents.iter().any(|(index, _)| part.has(index)),
            false => part.indices.start < indices.end && indices.start < part.indices.end,
        };
        // The owner is told here and not through the event, so that it hears of the loss before it hears of the failed
        // read.
        let is_removed = !self.parts.of(attempt_id).iter().any(is_needed);
        if is_removed {
            self.parts.remove_part(attempt_id, id);
            ctx.send_to_owner(owner, NodeToOwner::ReplicaLost { attempt_id, indices });
        }
        if was_damaged || !is_removed {
            self.report_damage(ctx, owner, attempt_id);
        }
    }
}
