//! Sends each result to its owner once the result is safe to report.
//!
//! A small result goes to its owner at once. A large result is reported only after it has been committed. A result that
//! has refs inside also waits for its worker to supply the standby records of those refs, which the worker does once
//! their bytes are stored. The reports from one task stay in order, so the items of a stream never overtake each other.

use std::collections::VecDeque;
use std::sync::Arc;

use super::item_receipts::ItemReceipts;
use super::worker_pool::WorkerPool;
use crate::node::context::Context;
use crate::node::replicator::{CommitRequest, Committed, NoRoom};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, JobId, OwnerId};
use crate::protocol::message::{
    AttemptReport, AttemptResult, LostStripes, NodeToOwner, OutputBody, SavedRecord, TaskOutput,
};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct ResultReporter {
    /// The unsent reports of each task that has a result which is not ready, in order. The first is never ready.
    queues: Map<AttemptId, VecDeque<AttemptReport>>,
    /// When each of those queues last moved, unless its owner has been told that it has stalled.
    moved_at: Map<AttemptId, Time>,
    /// The queued results that are being committed, each with the job that is charged for its bytes, and those bytes.
    committing: Map<AttemptId, Option<(JobId, u64)>>,
    /// The attempts whose results are being committed under another id, by that id.
    replacements: Map<AttemptId, AttemptId>,
    /// The queued results that wait for standby records, each with the worker that must supply the records.
    awaiting_records: Map<AttemptId, OwnerId>,
    /// The queued results that cannot be reported as they are, each with what to report in its place, if anything.
    replaced: Map<AttemptId, Option<AttemptResult>>,
    /// The replaced results whose first replicas have not been removed yet.
    discarded: VecDeque<AttemptId>,
    /// For each task, the worker that waits to hear that a queued item has been reported, and that item.
    to_confirm: Map<AttemptId, (OwnerId, AttemptId)>,
    pub item_receipts: ItemReceipts,
}

/// Says how a result is to be stored.
#[derive(Debug, Default)]
pub(super) struct Storage {
    /// A result up to this size goes to its owner inside the report, and is not stored.
    pub inline_bytes: u32,
    pub second_copy: bool,
    /// See [`CommitRequest::accepts_one_copy`].
    pub accepts_one_copy: bool,
    /// See [`CommitRequest::is_already_saved`].
    pub is_already_saved: bool,
    /// The job of the process that created the result's record, if that is known.
    pub job: Option<JobId>,
    /// The job whose tasks are held back while too many of its bytes are uncommitted.
    pub charged_job: Option<JobId>,
    /// The id under which the result is stored, if that is not its attempt's.
    pub stored_as: Option<AttemptId>,
    pub is_recomputable: bool,
    pub waits_for_room: bool,
    pub restores: Option<Arc<LostStripes>>,
}

impl ResultReporter {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn next_discarded(&mut self) -> Option<AttemptId> {
        self.discarded.pop_front()
    }

    /// Sends a report that needs no commit, behind any unsent reports from the same task.
    pub fn report(&mut self, ctx: &mut Context, report: AttemptReport) {
        match self.queues.get_mut(&report.attempt_id.task()) {
            Some(queue) => queue.push_back(report),
            None => ctx.send_to_owner(report.attempt_id.record.owner, NodeToOwner::AttemptEnded(report)),
        }
    }

    /// Takes a report on an attempt, which may carry the values that the task returned (its output). If that output
    /// must be committed first, this returns the request for the commit.
    pub fn report_output(
        &mut self,
        ctx: &mut Context,
        mut report: AttemptReport,
        storage: Storage,
    ) -> Option<CommitRequest> {
        let (attempt_id, mut request) = (report.attempt_id, None);
        if let AttemptResult::Succeeded(TaskOutput { body, nested, digest, .. }) = &report.result {
            if let Some(nested) = nested.as_ref().filter(|nested| nested.records.is_none()) {
                self.awaiting_records.insert(attempt_id, nested.worker);
                self.queues.entry(attempt_id.task()).or_default();
            }
            if let OutputBody::Inline(segment) = body
                && segment.data.len() > storage.inline_bytes as usize
                && !ctx.is_dead(attempt_id.record.owner)
            {
                self.replacements.extend(storage.stored_as.map(|stored_as| (stored_as, attempt_id)));
                self.committing.insert(attempt_id, storage.charged_job.map(|job| (job, segment.contents.bytes())));
                self.queues.entry(attempt_id.task()).or_default();
                let Storage { second_copy, is_already_saved, job, is_recomputable, waits_for_room, .. } = storage;
                let (segment, restores) = (segment.clone(), storage.restores.filter(|lost| lost.digest == *digest));
                let attempt_id = storage.stored_as.unwrap_or(attempt_id);
                request = Some(CommitRequest {
                    attempt_id,
                    segment,
                    second_copy,
                    accepts_one_copy: storage.accepts_one_copy,
                    is_already_saved,
                    job,
                    is_recomputable,
                    waits_for_room,
                    restores,
                });
            }
        }
        if storage.charged_job.is_some() && self.queues.get(&attempt_id.task()).is_some_and(VecDeque::is_empty) {
            self.moved_at.insert(attempt_id.task(), ctx.now());
        }
        // The queued report keeps the time at which its commit began.
        report.at = request.as_ref().map(|_| ctx.real_now());
        self.report(ctx, report);
        request
    }

    /// Sends a report whose output has now been committed, unless it waits for anything else. Returns the job that was
    /// charged for the result's bytes, and those bytes.
    pub fn on_commit_ended(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        result: Result<Committed, NoRoom>,
    ) -> Option<(JobId, u64)> {
        let attempt_id = self.replacements.remove(&attempt_id).unwrap_or(attempt_id);
        let charge = self.committing.remove(&attempt_id).expect("each commit ends once");
        match result {
            Ok(Committed::Restored) => self.queued_output(attempt_id).body = OutputBody::Restored,
            Ok(Committed::At(locations)) => {
                self.queued_output(attempt_id).body = OutputBody::Stored(Arc::new(locations))
            }
            Err(NoRoom) => self.fail(attempt_id, lack_of_room(ctx)),
        }
        self.send_ready(ctx, attempt_id.task());
        charge
    }

    /// Adds standby records to the result that was waiting for them. Returns the worker that supplied the records, if a
    /// result was waiting for them.
    pub fn on_standby_records(
        &mut self,
        ctx: &mut Context,
        attempt_id: AttemptId,
        records: Result<Vec<SavedRecord>, Failure>,
    ) -> Option<OwnerId> {
        let worker = self.awaiting_records.remove(&attempt_id)?;
        match records {
            Ok(records) => {
                self.queued_output(attempt_id).nested.as_mut().expect("the result has refs inside").records =
                    Some(records)
            }
            Err(failure) => self.fail(attempt_id, failure),
        }
        self.send_ready(ctx, attempt_id.task());
        Some(worker)
    }

    /// Tells a worker, now or later, that neither this item nor an earlier one of its generator is queued here.
    pub fn confirm_items(&mut self, ctx: &mut Context, worker: OwnerId, item: AttemptId) {
        let first = self.queues.get(&item.task()).and_then(VecDeque::front);
        if first.is_some_and(|first| (1..=item.record.item).contains(&first.attempt_id.record.item)) {
            self.to_confirm.insert(item.task(), (worker, item));
        } else {
            self.item_receipts.confirm(ctx, worker, item.task());
        }
    }

    /// Tells the owner that a result waits in the outboxes, unless it has been saved meanwhile.
    pub fn announce_queued(&mut self, ctx: &mut Context, stored_as: AttemptId) {
        let attempt_id = self.replacements.get(&stored_as).copied().unwrap_or(stored_as);
        if let Some(report) = self.queues.get(&attempt_id).and_then(VecDeque::back) {
            ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::ResultQueued { attempt_id, took: report.took });
        }
    }

    /// A result that waits for its turn has not stalled.
    pub fn note_unsent(&mut self, now: Time, stored_as: AttemptId) {
        let task = self.replacements.get(&stored_as).unwrap_or(&stored_as).task();
        self.moved_at.entry(task).and_modify(|at| *at = now);
    }

    pub fn announce_stalls(&mut self, ctx: &mut Context) {
        let now = ctx.now();
        for (task, _) in self.moved_at.extract_if(|_, at| now - *at >= GIVE_UP_AFTER) {
            ctx.send_to_owner(task.record.owner, NodeToOwner::ResultStalled(task));
        }
    }

    pub fn tasks_with_held_reports(&self) -> impl Iterator<Item = AttemptId> {
        self.queues.keys().copied()
    }

    pub fn held_reports(&self) -> impl Iterator<Item = &AttemptReport> {
        self.queues.values().flatten()
    }

    pub fn tasks_awaiting_records_from(&self, worker: OwnerId) -> impl Iterator<Item = AttemptId> {
        self.awaiting_records
            .iter()
            .filter(move |(_, supplier)| **supplier == worker)
            .map(|(attempt_id, _)| attempt_id.task())
    }

    /// A worker may exit before it has supplied the records for some of its results. Each of those tasks then ends with
    /// `result`, and the items that the task yielded from the first such result on are not reported.
    pub fn on_worker_exited(&mut self, ctx: &mut Context, worker: OwnerId, result: &AttemptResult) {
        let incomplete = self.awaiting_records.extract_if(|_, supplier| *supplier == worker);
        let incomplete: Set<AttemptId> = incomplete.map(|(attempt_id, _)| attempt_id).collect();
        for task in incomplete.iter().map(|attempt_id| attempt_id.task()).collect::<Set<_>>() {
            let queued = self.queues[&task].iter().map(|report| report.attempt_id);
            for attempt_id in queued.skip_while(|attempt_id| !incomplete.contains(attempt_id)) {
                self.replaced.entry(attempt_id).or_insert_with(|| (attempt_id == task).then(|| result.clone()));
            }
            self.send_ready(ctx, task);
        }
    }

    fn fail(&mut self, attempt_id: AttemptId, failure: Failure) {
        self.replaced.entry(attempt_id).or_insert(Some(AttemptResult::Failed { failure, retryable: true }));
    }

    fn queued_output(&mut self, attempt_id: AttemptId) -> &mut TaskOutput {
        let queue = self.queues.get_mut(&attempt_id.task());
        match queue.and_then(|queue| queue.iter_mut().find(|report| report.attempt_id == attempt_id)) {
            Some(AttemptReport { result: AttemptResult::Succeeded(output), .. }) => output,
            _ => unreachable!("a result stays queued until it is committed and has its records"),
        }
    }

    fn is_ready(&self, attempt_id: AttemptId) -> bool {
        !self.committing.contains_key(&attempt_id) && !self.awaiting_records.contains_key(&attempt_id)
    }

    /// Sends the reports at the front of a task's queue, up to the first result that is not ready.
    fn send_ready(&mut self, ctx: &mut Context, task: AttemptId) {
        let mut queue = self.queues.remove(&task).expect("the caller has seen a result in the queue");
        while let Some(mut report) = queue.pop_front_if(|report| self.is_ready(report.attempt_id)) {
            if queue.is_empty() {
                self.moved_at.remove(&task);
            } else {
                self.moved_at.insert(task, ctx.now());
            }
            if let Some(replacement) = self.replaced.remove(&report.attempt_id) {
                // The owner will never see the refs inside the result, so it cannot unpin them. The stripes that other
                // nodes have stored are left to orphan collection.
                if let AttemptResult::Succeeded(TaskOutput { nested: Some(nested), .. }) = &report.result {
                    ctx.send_to_owner(nested.worker, NodeToOwner::ResultDiscarded(report.attempt_id));
                }
                self.discarded.push_back(report.attempt_id);
                let Some(result) = replacement else { continue };
                report.result = result;
            }
            if let Some(began_at) = report.at.take() {
                report.usage.get_or_insert_default().saving = (ctx.real_now() - began_at).into();
            }
            ctx.send_to_owner(task.record.owner, NodeToOwner::AttemptEnded(report));
        }
        if !queue.is_empty() {
            self.queues.insert(task, queue);
        }
        if let Some((worker, item)) = self.to_confirm.remove(&task) {
            self.confirm_items(ctx, worker, item);
        }
    }

    pub fn committing(&self) -> impl Iterator<Item = AttemptId> {
        let is_stored_as_itself = |id: &&AttemptId| !self.replacements.values().any(|replacement| replacement == *id);
        self.committing.keys().filter(is_stored_as_itself).chain(self.replacements.keys()).copied()
    }

    pub fn uncommitted_bytes_of(&self, job: JobId) -> u64 {
        self.committing.values().flatten().filter(|(charged, _)| *charged == job).map(|(_, bytes)| bytes).sum()
    }

    pub fn check_invariants(&self, workers: &WorkerPool) {
        for (task, queue) in &self.queues {
            let is_waiting = queue.front().is_some_and(|first| !self.is_ready(first.attempt_id));
            assert!(is_waiting, "a result that is ready would never be reported: {task:?}");
        }
        for task in self.to_confirm.keys() {
            assert!(self.queues.contains_key(task), "a generator would wait for ever: {task:?}");
        }
        for (attempt_id, &worker) in &self.awaiting_records {
            assert!(workers.get(worker).is_some(), "a result waits for records from a dead worker: {attempt_id:?}");
        }
    }
}

/// The nodes that share replicas gain metadata at about the same rate, so another may have reached its limit just before
/// this one.
fn lack_of_room(ctx: &Context) -> Failure {
    let (used, limit) = (ctx.memory.metadata_bytes(), ctx.memory.metadata_limit(ctx.member().store_bytes));
    if used < limit - limit / 16 {
        return Failure::NoRoom { node: ctx.me() };
    }
    let reason = format!(
        "The node at {} has no memory for more objects: keeping track of those that it stores takes {} MiB. Drop refs \
         that are no longer needed, make fewer and larger objects, or give the nodes more memory",
        ctx.member().address(),
        used >> 20
    );
    Failure::TooManyObjects { reason }
}
