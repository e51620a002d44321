//! Committing a result: storing it, replicating it, and only then reporting it to its owner.
//!
//! A small result goes straight to its owner. A large one is stored here and striped over other nodes, and its owner
//! hears of it only when every stripe has been acknowledged. If there is no room here, each stripe goes to one more
//! node instead. A result that has refs inside also waits for its worker to supply their records
//! (`owner/inheritance/bequests`), which the worker does once their bytes are stored.
//!
//! Choosing the targets is left to `grid`. Once a stripe has been placed, keeping it at two replicas is left to the
//! `replicator`.

use std::collections::VecDeque;
use std::sync::Arc;

use super::replica_table::{ReplicaSet, StripeId};
use super::replicate::Replica;
use crate::node::Node;
use crate::node::storing::store::Role;
use crate::node::storing::upkeep::Depositor;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, JobId, NodeId, OwnerId};
use crate::protocol::message::{AttemptReport, AttemptResult, NodeToOwner, OutputBody, SavedRecord, TaskOutput};
use crate::protocol::replica_locations::{Holders, ReplicaLocations, StripeRow};
use crate::protocol::segment::Segment;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Commits {
    under_way: Map<AttemptId, Commit>,
    /// The news from each task that has a commit under way, in order: a stream's items must not pass each other.
    lines: Map<AttemptId, VecDeque<AttemptReport>>,
    /// The results in those lines that wait for records, each with the worker that is to supply them.
    awaiting_records: Map<AttemptId, OwnerId>,
    /// The results in those lines that cannot be reported as they are, each with what to report instead, if anything.
    voided: Map<AttemptId, Option<AttemptResult>>,
}

#[derive(Debug)]
struct Commit {
    locations: ReplicaLocations,
    /// The first copy, and the stripes not yet acknowledged.
    copies_awaited: u32,
    /// The result's bytes, until the store has kept them or they have been sent elsewhere.
    unplaced_first_copy: Option<Segment>,
    no_room: bool,
    second_copy: bool,
    job: Option<JobId>,
}

/// What is to become of a result.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Storage {
    pub inline_bytes: u32,
    pub second_copy: bool,
    /// Whose tasks are held back if too much is uncommitted.
    pub job: Option<JobId>,
}

impl Commits {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// The attempts whose results wait for this worker to supply records.
    pub fn tasks_awaiting(&self, worker: OwnerId) -> impl Iterator<Item = AttemptId> {
        self.awaiting_records
            .iter()
            .filter(move |(_, supplier)| **supplier == worker)
            .map(|(attempt_id, _)| attempt_id.task())
    }

    fn is_ready(&self, attempt_id: AttemptId) -> bool {
        !self.under_way.contains_key(&attempt_id) && !self.awaiting_records.contains_key(&attempt_id)
    }
}

impl Node {
    pub(crate) fn on_put(&mut self, attempt_id: AttemptId, segment: Segment, second_copy: bool) {
        self.note_job_of(attempt_id, self.workers.all.get(&attempt_id.record.owner).map(|worker| worker.job));
        let output = TaskOutput { body: OutputBody::Inline(segment), digest: 0, nested: None };
        let storage = Storage { inline_bytes: 0, second_copy, job: None };
        self.report_result(AttemptReport::new(attempt_id, AttemptResult::Succeeded(output)), storage);
    }

    pub(crate) fn report_result(&mut self, report: AttemptReport, storage: Storage) {
        if let AttemptResult::Succeeded(TaskOutput { nested: Some(nested), .. }) = &report.result
            && nested.records.is_none()
        {
            self.commits.awaiting_records.insert(report.attempt_id, nested.worker);
            self.commits.lines.entry(report.attempt_id.task()).or_default();
        }
        if let AttemptResult::Succeeded(TaskOutput { body: OutputBody::Inline(segment), .. }) = &report.result
            && segment.data.len() > storage.inline_bytes as usize
            && !self.transport.is_dead(report.attempt_id.record.owner.into())
        {
            let (attempt_id, segment) = (report.attempt_id, segment.clone());
            self.commits.lines.entry(attempt_id.task()).or_default().push_back(report);
            self.start_commit(attempt_id, segment, storage);
        } else {
            self.report_ended(report);
        }
    }

    pub(crate) fn report_ended(&mut self, report: AttemptReport) {
        match self.commits.lines.get_mut(&report.attempt_id.task()) {
            Some(line) => line.push_back(report),
            None => self.tell_owner(report.attempt_id.record.owner, NodeToOwner::AttemptEnded(report)),
        }
    }

    fn start_commit(&mut self, attempt_id: AttemptId, segment: Segment, storage: Storage) {
        self.note_job_of(attempt_id, storage.job);
        let (pieces, bytes) = (segment.contents.index_limit(), segment.contents.bytes());
        let row = if storage.second_copy { self.row_for(attempt_id, pieces) } else { StripeRow::default() };
        let locations =
            ReplicaLocations { attempt: attempt_id.attempt, pieces, bytes, home: self.me.id, row, moved: Vec::new() };
        let destined = |stripe| Some((stripe, locations.indices_of(stripe), locations.second_holder(stripe)?));
        let stripes: Vec<_> = (0..locations.stripes()).filter_map(destined).collect();
        let own_stripe = (0..).zip(locations.row.iter()).find(|(_, node)| **node == self.me.id);
        let read_here = own_stripe.map_or(0..0, |(stripe, _)| locations.indices_of(stripe));
        let role = if stripes.len() > 1 { Role::Backup { read_here } } else { Role::Primary };

        self.count_uncommitted(storage.job, bytes as i64);
        let (copies_awaited, unplaced_first_copy) = (1 + stripes.len() as u32, Some(segment.clone()));
        let Storage { second_copy, job, .. } = storage;
        let commit = Commit { locations, copies_awaited, unplaced_first_copy, no_room: false, second_copy, job };
        self.commits.under_way.insert(attempt_id, commit);
        self.deposit(attempt_id, 0..pieces, segment.clone(), role, Depositor::Ourselves);
        if stripes.is_empty() {
            self.track_replica(StripeId { attempt_id, indices: 0..pieces }, ReplicaSet::new([], storage.second_copy));
        }
        for (stripe, indices, holder) in stripes {
            self.push_stripe(Replica::cut(attempt_id, &segment, indices), stripe, holder);
        }
    }

    pub(crate) fn on_first_copy(&mut self, attempt_id: AttemptId, kept: bool) {
        if kept {
            self.commit_of(attempt_id).unplaced_first_copy = None;
        }
        self.count_copy(attempt_id, false);
    }

    /// `holder` is `None` if no node took the stripe; `no_room` if that is because they were full, not gone.
    pub(super) fn on_stripe_placed(
        &mut self,
        attempt_id: AttemptId,
        stripe: u32,
        holder: Option<NodeId>,
        no_room: bool,
    ) {
        let locations = &mut self.commit_of(attempt_id).locations;
        if holder != locations.second_holder(stripe) {
            locations.set_holders(stripe, holder.into_iter().chain([locations.home]).collect::<Holders>());
        }
        let indices = locations.indices_of(stripe);
        self.track_replica(StripeId { attempt_id, indices }, ReplicaSet::new(holder, true));
        self.count_copy(attempt_id, no_room);
    }

    /// `holder` has taken this node's place for one stripe.
    pub(super) fn on_first_copy_relocated(&mut self, attempt_id: AttemptId, stripe: u32, holder: Option<NodeId>) {
        let locations = &mut self.commit_of(attempt_id).locations;
        let others = locations.holders(stripe).into_iter().filter(|&node| node != locations.home);
        locations.set_holders(stripe, others.chain(holder).collect());
        self.count_copy(attempt_id, holder.is_none());
    }

    fn commit_of(&mut self, attempt_id: AttemptId) -> &mut Commit {
        self.commits.under_way.get_mut(&attempt_id).expect("a copy belongs to a commit")
    }

    fn count_copy(&mut self, attempt_id: AttemptId, no_room: bool) {
        let commit = self.commit_of(attempt_id);
        commit.no_room |= no_room;
        commit.copies_awaited -= 1;
        if commit.copies_awaited == 0 {
            match commit.unplaced_first_copy.take() {
                Some(segment) if !commit.no_room => self.relocate_first_copy(attempt_id, &segment),
                _ => self.finish_commit(attempt_id),
            }
        }
    }

    /// Sends the first copy elsewhere. The second has been placed by now, so the two can be kept apart.
    fn relocate_first_copy(&mut self, attempt_id: AttemptId, segment: &Segment) {
        let commit = self.commit_of(attempt_id);
        let (locations, second_copy) = (commit.locations.clone(), commit.second_copy);
        if !locations.row.is_empty() && (0..locations.stripes()).any(|stripe| locations.holders(stripe).len() < 2) {
            commit.no_room = true;
            return self.finish_commit(attempt_id);
        }
        commit.copies_awaited = locations.stripes();
        for stripe in 0..locations.stripes() {
            let second = locations.holders(stripe).into_iter().find(|&node| node != locations.home);
            let replica = Replica::cut(attempt_id, segment, locations.indices_of(stripe));
            self.push_first_copy(replica, stripe, ReplicaSet::new(second, second_copy));
        }
    }

    fn finish_commit(&mut self, attempt_id: AttemptId) {
        let Commit { locations, no_room, job, .. } =
            self.commits.under_way.remove(&attempt_id).expect("it was just counted");
        self.count_uncommitted(job, -(locations.bytes as i64));
        if no_room {
            self.void_result(attempt_id, Some(no_room_for_result(Failure::NoRoom { node: self.me.id })));
        } else {
            self.output_in_line(attempt_id).body = OutputBody::Stored(Arc::new(locations));
        }
        self.advance_line(attempt_id.task());
    }

    fn output_in_line(&mut self, attempt_id: AttemptId) -> &mut TaskOutput {
        let line = self.commits.lines.get_mut(&attempt_id.task());
        match line.and_then(|line| line.iter_mut().find(|report| report.attempt_id == attempt_id)) {
            Some(AttemptReport { result: AttemptResult::Succeeded(output), .. }) => output,
            _ => unreachable!("a result stands in a line until it is committed and has its records"),
        }
    }

    pub(crate) fn on_standby_records(&mut self, attempt_id: AttemptId, records: Result<Vec<SavedRecord>, Failure>) {
        let Some(worker) = self.commits.awaiting_records.remove(&attempt_id) else { return };
        self.kill_worker_if_due(worker);
        match records {
            Ok(records) => {
                self.output_in_line(attempt_id).nested.as_mut().expect("it has refs").records = Some(records)
            }
            Err(failure) => self.void_result(attempt_id, Some(no_room_for_result(failure))),
        }
        self.advance_line(attempt_id.task());
    }

    /// A worker has exited before it supplied the records for some of its results. Each of those attempts ends with
    /// `result`, and the items that it yielded from that result on are not reported.
    pub(crate) fn void_results_awaiting(&mut self, worker: OwnerId, result: &AttemptResult) {
        let orphaned = self.commits.awaiting_records.extract_if(|_, supplier| *supplier == worker);
        let orphaned: Set<AttemptId> = orphaned.map(|(attempt_id, _)| attempt_id).collect();
        for task in orphaned.iter().map(|attempt_id| attempt_id.task()).collect::<Set<_>>() {
            let line = self.commits.lines[&task].iter().map(|report| report.attempt_id);
            for attempt_id in line.skip_while(|attempt_id| !orphaned.contains(attempt_id)).collect::<Vec<_>>() {
                self.void_result(attempt_id, (attempt_id == task).then(|| result.clone()));
            }
            self.advance_line(task);
        }
    }

    fn void_result(&mut self, attempt_id: AttemptId, instead: Option<AttemptResult>) {
        self.commits.voided.entry(attempt_id).or_insert(instead);
    }

    /// Reports the news at the front of a task's line, as far as the first result that is not ready.
    fn advance_line(&mut self, task: AttemptId) {
        let mut line = self.commits.lines.remove(&task).expect("the caller has seen a result in it");
        while let Some(mut report) = line.pop_front_if(|report| self.commits.is_ready(report.attempt_id)) {
            if let Some(instead) = self.commits.voided.remove(&report.attempt_id) {
                // The owner will never see the refs inside, so it cannot unpin them. Stripes that were kept go by
                // audit.
                if let AttemptResult::Succeeded(TaskOutput { nested: Some(nested), .. }) = &report.result {
                    self.tell_owner(nested.worker, NodeToOwner::ResultDiscarded(report.attempt_id));
                }
                self.store.remove(report.attempt_id);
                let Some(result) = instead else { continue };
                report.result = result;
            }
            self.tell_owner(task.record.owner, NodeToOwner::AttemptEnded(report));
        }
        if !line.is_empty() {
            self.commits.lines.insert(task, line);
        }
    }

    fn count_uncommitted(&mut self, job: Option<JobId>, bytes: i64) {
        if let Some(job) = job.and_then(|job| self.jobs.get_mut(&job)) {
            job.uncommitted_bytes = job.uncommitted_bytes.saturating_add_signed(bytes);
            self.dispatch.stir();
        }
    }
}

fn no_room_for_result(failure: Failure) -> AttemptResult {
    AttemptResult::Failed { failure, retryable: true }
}
