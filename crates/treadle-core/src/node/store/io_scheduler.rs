//! Hands I/O jobs to the shell, and matches each result with the purpose for which its job was started.
//!
//! An I/O job that reads from the disk into memory is a load. A load waits for byte credit and for one of a few
//! threads. It always ends in bounded time: if it stalls, or if the whole disk has stalled, it fails with a transient
//! error.

use super::disk_monitor::DiskMonitor;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::{ByteCredit, Consumer, Grant};
use crate::node::event::{Effect, Extent, FileId, IoError, IoJob, IoJobId, IoResult};
use crate::protocol::time::Time;
use crate::{Map, Set};

/// The most loads, spills and compactions that run at once. Each kind is counted separately.
pub(super) const IO_JOBS_AT_ONCE: usize = 16;
/// A load that hangs makes way for another, but keeps its thread. With this many, the whole disk counts as stalled.
const MOST_LOAD_THREADS: usize = 256;

#[derive(Debug)]
pub(super) struct IoScheduler<P> {
    /// The I/O jobs that the shell has been given, except for loads that have stalled and have been failed already.
    running: Map<IoJobId, Running<P>>,
    /// The loads that wait for credit.
    credit: ByteCredit<(IoJob, P)>,
    /// How many of the I/O jobs that are waiting or running read from each file.
    readers_of_files: Map<FileId, usize>,
    /// The loads that have stalled and have been failed, until the shell ends them.
    hung: Set<IoJobId>,
    disk: DiskMonitor,
}

#[derive(Debug)]
struct Running<P> {
    purpose: P,
    result_count: usize,
    grant: Option<Grant>,
    files: Vec<FileId>,
}

impl<P> Default for IoScheduler<P> {
    fn default() -> Self {
        let (running, credit, readers_of_files, hung, disk) = Default::default();
        Self { running, credit, readers_of_files, hung, disk }
    }
}

impl<P> IoScheduler<P> {
    pub fn disk(&self) -> &DiskMonitor {
        &self.disk
    }

    /// Lists the purposes of all I/O jobs that have not ended.
    pub fn purposes(&self) -> impl Iterator<Item = &P> {
        self.running.values().map(|running| &running.purpose).chain(self.credit.waiting().map(|(_, purpose)| purpose))
    }

    /// A file must not be deleted while this is true, or the read would report it as missing.
    pub fn will_read(&self, file: FileId) -> bool {
        self.readers_of_files.contains_key(&file)
    }

    fn hold_files_of(&mut self, job: &IoJob) {
        files_read_by(job).into_iter().for_each(|file| *self.readers_of_files.entry(file).or_default() += 1);
    }

    fn release_files(&mut self, files: Vec<FileId>) {
        files.into_iter().for_each(|file| crate::count_down(&mut self.readers_of_files, file));
    }

    pub fn start(&mut self, ctx: &mut Context, consumer: Consumer, job: IoJob, purpose: P) {
        self.hold_files_of(&job);
        match loaded_bytes(&job) {
            0 => self.run(ctx, job, purpose, None),
            bytes => self.credit.request(consumer, ctx.scale().weigh(bytes), (job, purpose)),
        }
    }

    /// A probe needs no credit.
    pub fn start_probe(&mut self, ctx: &mut Context, job: IoJob, purpose: P) {
        self.disk.note_probe(ctx.now());
        self.hold_files_of(&job);
        self.run(ctx, job, purpose, None);
    }

    fn most_load_threads(&self) -> usize {
        (IO_JOBS_AT_ONCE + self.hung.len()).min(MOST_LOAD_THREADS)
    }

    fn has_thread_for_load(&self) -> bool {
        self.disk.reads_running() < self.most_load_threads()
    }

    /// Starts the loads that can be granted credit. If the disk has stalled, it fails the waiting loads and returns
    /// them.
    pub fn start_granted_loads(&mut self, ctx: &mut Context) -> Vec<(P, Vec<IoResult>)> {
        if self.disk.are_reads_stalled(ctx.now()) {
            return self.credit.take_waiting().into_iter().map(|load| self.fail_unstarted(load)).collect();
        }
        while self.has_thread_for_load()
            && let Some((grant, (job, purpose))) = self.credit.grant_next()
        {
            self.run(ctx, job, purpose, Some(grant));
        }
        Vec::new()
    }

    /// Fails and returns the loads of these files that wait for silent readers, which may never be granted credit.
    pub fn fail_loads_for_silent_readers(&mut self, files: &[FileId]) -> Vec<(P, Vec<IoResult>)> {
        let reads_one = |(job, _): &(IoJob, P)| files_read_by(job).iter().any(|file| files.contains(file));
        self.credit
            .take_waiting_for_silent_readers(reads_one)
            .into_iter()
            .map(|load| self.fail_unstarted(load))
            .collect()
    }

    fn fail_unstarted(&mut self, (job, purpose): (IoJob, P)) -> (P, Vec<IoResult>) {
        self.release_files(files_read_by(&job));
        (purpose, transient_errors(result_count(&job)))
    }

    fn run(&mut self, ctx: &mut Context, job: IoJob, purpose: P, grant: Option<Grant>) {
        let id = IoJobId(ctx.new_id());
        if job.is_write() {
            self.disk.write_started(ctx.now(), id);
        } else if loaded_bytes(&job) > 0 {
            self.disk.read_started(ctx.now(), id);
        }
        self.running
            .insert(id, Running { purpose, result_count: result_count(&job), grant, files: files_read_by(&job) });
        ctx.emit(Effect::Io { id, job });
    }

    pub fn on_progress(&mut self, now: Time, id: IoJobId) {
        self.disk.progressed(now, id);
    }

    /// Ends an I/O job, and returns its purpose. Returns `None` for the late result of a load that stalled, because
    /// that load has been failed already.
    pub fn on_done(&mut self, now: Time, id: IoJobId, results: Vec<IoResult>) -> Option<(P, Vec<IoResult>)> {
        let error =
            [IoError::Transient, IoError::Full].into_iter().find(|&it| results.iter().all(|got| *got == Err(it)));
        self.disk.ended(now, id, error);
        self.hung.remove(&id);
        let Running { purpose, grant, files, .. } = self.running.remove(&id)?;
        self.release_files(files);
        grant.into_iter().for_each(|grant| self.credit.release_on_delivery(grant));
        Some((purpose, results))
    }

    /// Fails and returns the loads that have stalled. Their credit is released, but each keeps its thread, so the limit
    /// on threads bounds the memory that they hold.
    pub fn fail_stalled_loads(&mut self, now: Time) -> Vec<(P, Vec<IoResult>)> {
        let mut stalled: Vec<IoJobId> = self.disk.stalled_reads(now).collect();
        stalled.sort_unstable();
        let fail = |id| {
            let Running { purpose, result_count, grant, files } = self.running.remove(&id)?;
            self.hung.insert(id);
            self.release_files(files);
            grant.into_iter().for_each(|grant| self.credit.release(grant));
            Some((purpose, transient_errors(result_count)))
        };
        stalled.into_iter().filter_map(fail).collect()
    }

    pub fn note_room(&mut self) {
        self.disk.note_room();
    }

    pub fn postpone_writes(&mut self, now: Time) {
        self.disk.postpone_writes(now);
    }

    /// A disk that holds nothing cannot be probed, and so counts as readable.
    pub fn note_nothing_on_disk(&mut self, now: Time) {
        self.disk.note_readable(now);
    }

    pub fn is_probe_due(&self, now: Time) -> bool {
        self.disk.is_probe_due(now) && self.has_thread_for_load()
    }

    pub fn has_credit_to_settle(&self) -> bool {
        self.credit.has_grants_to_settle()
    }

    pub fn settle_credit(&mut self, ctx: &mut Context) {
        self.credit.settle(&mut ctx.transport);
    }

    pub fn review_credit(&mut self, ctx: &Context, peers: &mut Peers) {
        self.credit.review_readers(ctx, peers);
    }

    pub fn check_invariants(&self) {
        self.credit.check_invariants(self.running.values().filter_map(|running| running.grant.as_ref()));
        assert!(self.disk.reads_running() <= self.most_load_threads(), "too many loads are running");
    }
}

/// Returns how much memory an I/O job needs for what it reads from the disk.
fn loaded_bytes(job: &IoJob) -> u64 {
    let from_disk = |extent: &Extent| if matches!(extent, Extent::Disk { .. }) { extent.bytes() } else { 0 };
    match job {
        IoJob::Spill { .. } | IoJob::SpillRun { .. } | IoJob::WriteStep { .. } | IoJob::Trim { .. } => 0,
        IoJob::Load(extents, _) | IoJob::Pack(extents) => extents.iter().map(from_disk).sum(),
        IoJob::Verify(replicas) => {
            replicas.iter().map(|replica| from_disk(&replica.extent)).sum::<u64>().min(IoJob::VERIFY_AT_ONCE_BYTES)
        }
    }
}

fn files_read_by(job: &IoJob) -> Vec<FileId> {
    let file_of = |extent: &Extent| if let Extent::Disk { file, .. } = extent { Some(*file) } else { None };
    let mut files: Vec<FileId> = match job {
        IoJob::Spill { extents, .. } | IoJob::Load(extents, _) | IoJob::Pack(extents) => {
            extents.iter().filter_map(file_of).collect()
        }
        IoJob::SpillRun { .. } | IoJob::WriteStep { .. } => Vec::new(),
        IoJob::Trim { from, .. } => vec![*from],
        IoJob::Verify(replicas) => replicas.iter().filter_map(|replica| file_of(&replica.extent)).collect(),
    };
    files.dedup();
    files.sort_unstable();
    files.dedup();
    files
}

fn result_count(job: &IoJob) -> usize {
    match job {
        IoJob::Load(extents, _) => extents.len(),
        IoJob::Verify(replicas) => replicas.len(),
        IoJob::Spill { .. }
        | IoJob::SpillRun { .. }
        | IoJob::WriteStep { .. }
        | IoJob::Trim { .. }
        | IoJob::Pack(_) => 1,
    }
}

fn transient_errors(count: usize) -> Vec<IoResult> {
    vec![Err(IoError::Transient); count]
}
