//! Running I/O jobs in the shell, and routing each result to whoever waits for it.
//!
//! A job that reads the disk into memory waits for byte credit and for one of a few threads. It always gets an answer in
//! bounded time: if it stalls, or the whole disk has, it ends with a transient error so that another copy can be tried.

use std::mem;

use super::compaction::Compacting;
use super::store::{Part, Stamp};
use crate::Map;
use crate::node::copying::repairs::RepairLoad;
use crate::node::credit::{ByteCredit, Consumer, Grant};
use crate::node::reading::request::PullRequest;
use crate::node::reading::serve::Reply;
use crate::node::{Effect, Extent, FileId, Incident, IoError, IoJob, IoJobId, IoResult, Node};
use crate::protocol::ids::AttemptId;
use crate::protocol::message::RequestId;
use crate::protocol::segment::Contents;

/// The most reads, spills and compactions that run at once, each kind counted apart.
pub(super) const IO_JOBS_AT_ONCE: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct IoJobs {
    running: Map<IoJobId, Running>,
    credit: ByteCredit<(IoJob, Pending)>,
}

#[derive(Debug)]
struct Running {
    pending: Pending,
    /// How many results the job gives.
    results: usize,
    grant: Option<Grant>,
}

/// Who waits for a job.
#[derive(Debug)]
pub(crate) enum Pending {
    Spill(Rewrite, FileId),
    Compact(Box<Compacting>),
    Pull(RequestId),
    /// The ranges of a large piece are being joined into one buffer.
    Join(Box<PullRequest>),
    Serve(Box<Reply>),
    Probe(AttemptId, FileId),
    Repair(Box<RepairLoad>),
}

/// A stored part that is being written anew, with these contents. It may be changed or dropped meanwhile.
#[derive(Debug)]
pub(crate) struct Rewrite {
    pub attempt_id: AttemptId,
    pub stamp: Stamp,
    pub contents: Contents,
}

impl IoJobs {
    pub fn credit(&mut self) -> &mut ByteCredit<(IoJob, Pending)> {
        &mut self.credit
    }
}

impl IoJob {
    /// The bytes that it reads from disk into memory.
    fn loaded_bytes(&self) -> u64 {
        let (Self::Load(extents) | Self::Pack(extents)) = self else { return 0 };
        extents.iter().filter(|extent| matches!(extent, Extent::Disk { .. })).map(Extent::bytes).sum()
    }

    fn result_count(&self) -> usize {
        if let Self::Load(extents) = self { extents.len() } else { 1 }
    }
}

impl Node {
    /// Starts a job of the node's own. Its result always comes later, never during this call.
    pub(crate) fn start_io(&mut self, job: IoJob, pending: Pending) {
        self.start_io_for(Consumer::Maintenance, job, pending);
    }

    pub(crate) fn start_io_for(&mut self, consumer: Consumer, job: IoJob, pending: Pending) {
        match job.loaded_bytes() {
            0 => self.run_io(job, pending, None),
            bytes => self.io_jobs.credit.request(consumer, bytes, (job, pending)),
        }
    }

    /// Starts the reads that have credit. Returns whether it failed any instead, which may have made more work.
    pub(crate) fn start_loads(&mut self) -> bool {
        if self.disk.are_reads_stalled(self.now) {
            let waiting = self.io_jobs.credit.take_waiting();
            let has_failed_any = !waiting.is_empty();
            waiting.into_iter().for_each(|(job, pending)| self.fail_io(pending, job.result_count()));
            return has_failed_any;
        }
        while self.disk.reads_running() < IO_JOBS_AT_ONCE
            && let Some((grant, (job, pending))) = self.io_jobs.credit.grant_next()
        {
            self.run_io(job, pending, Some(grant));
        }
        false
    }

    /// Gives the job to the shell at once.
    pub(super) fn run_io(&mut self, job: IoJob, pending: Pending, grant: Option<Grant>) {
        let id = IoJobId(self.new_id());
        if matches!(job, IoJob::Spill { .. }) {
            self.disk.write_started(self.now, id);
        } else if job.loaded_bytes() > 0 {
            self.disk.read_started(self.now, id);
        }
        self.io_jobs.running.insert(id, Running { pending, results: job.result_count(), grant });
        self.effects.push(Effect::Io { id, job });
    }

    pub(crate) fn on_io_done(&mut self, id: IoJobId, results: Vec<IoResult>) {
        self.disk.ended(self.now, id, results.iter().all(|result| *result == Err(IoError::Transient)));
        // A job that stalled has been failed already, and its late result is dropped.
        if let Some(Running { pending, grant, .. }) = self.io_jobs.running.remove(&id) {
            grant.into_iter().for_each(|grant| self.io_jobs.credit.release_on_delivery(grant));
            self.finish_io(pending, results);
        }
    }

    /// A stalled read keeps its thread, so the limit on threads bounds the memory of those that are failed here.
    pub(super) fn fail_stalled_reads(&mut self) {
        let mut stalled: Vec<IoJobId> = self.disk.stalled_reads(self.now).collect();
        stalled.sort_unstable();
        for id in stalled {
            if let Some(Running { pending, results, grant }) = self.io_jobs.running.remove(&id) {
                grant.into_iter().for_each(|grant| self.io_jobs.credit.release(grant));
                self.fail_io(pending, results);
            }
        }
    }

    fn fail_io(&mut self, pending: Pending, results: usize) {
        self.finish_io(pending, vec![Err(IoError::Transient); results]);
    }

    fn finish_io(&mut self, pending: Pending, mut results: Vec<IoResult>) {
        let mut only = || mem::take(&mut results).pop().expect("this kind of job gives one result");
        match pending {
            Pending::Spill(rewrite, file) => self.on_spilled(rewrite, only().is_ok().then_some(file)),
            Pending::Compact(compacting) => self.on_compacted(*compacting, only()),
            Pending::Pull(id) => self.on_loaded(id, results),
            Pending::Join(request) => self.on_joined(*request, only()),
            Pending::Serve(reply) => self.on_loaded_for_reply(*reply, results),
            Pending::Probe(attempt_id, file) => {
                if only() == Err(IoError::Damaged) {
                    self.drop_corrupt_copy(attempt_id, |part| part.file() == Some(file));
                }
            }
            Pending::Repair(load) => self.on_loaded_for_repair(*load, only()),
        }
    }

    /// Drops the part that has proved corrupt, and says whether it was still there. Only a failed checksum or
    /// [`IoError::Damaged`] proves that. `is_corrupt` should name the file that was read, since compaction may have
    /// replaced and deleted that file meanwhile.
    pub(crate) fn drop_corrupt_copy(&mut self, attempt_id: AttemptId, is_corrupt: impl Fn(&Part) -> bool) -> bool {
        let Some(part) = self.store.parts_of(attempt_id).iter().find(|part| is_corrupt(part)) else { return false };
        let (stamp, indices) = (part.stamp, part.indices.clone());
        self.counters.corrupt_copies += 1;
        self.note(Incident::CorruptCopy);
        self.report_lost_replica(attempt_id, indices);
        self.store.remove_part(attempt_id, stamp);
        true
    }
}
