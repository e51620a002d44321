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
use crate::failure::Failure;
use crate::ids::{JobId, NodeId, OwnerId, Version};
use crate::message::{Body, Ended, Fate, NodeToOwner, Product, SavedRecord};
use crate::node::Node;
use crate::node::storing::store::Role;
use crate::node::storing::upkeep::Depositor;
use crate::seal::{Holders, Row, Seal};
use crate::segment::Segment;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct Commits {
    under_way: Map<Version, Commit>,
    /// The news from each task that has a commit under way, in order: a stream's items must not pass each other.
    lines: Map<Version, VecDeque<Ended>>,
    /// The results in those lines that wait for records, each with the worker that is to supply them.
    awaiting_records: Map<Version, OwnerId>,
    /// The results in those lines that cannot be reported as they are, each with what to report instead, if anything.
    voided: Map<Version, Option<Fate>>,
}

#[derive(Debug)]
struct Commit {
    seal: Seal,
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
    pub fn tasks_awaiting(&self, worker: OwnerId) -> impl Iterator<Item = Version> {
        self.awaiting_records
            .iter()
            .filter(move |(_, supplier)| **supplier == worker)
            .map(|(version, _)| version.task())
    }

    fn is_ready(&self, version: Version) -> bool {
        !self.under_way.contains_key(&version) && !self.awaiting_records.contains_key(&version)
    }
}

impl Node {
    pub(crate) fn on_put(&mut self, version: Version, segment: Segment, second_copy: bool) {
        self.note_job_of(version, self.workers.all.get(&version.record.owner).map(|worker| worker.job));
        let product = Product { body: Body::Inline(segment), digest: 0, nested: None };
        let storage = Storage { inline_bytes: 0, second_copy, job: None };
        self.report_result(Ended::new(version, Fate::Made(product)), storage);
    }

    pub(crate) fn report_result(&mut self, ended: Ended, storage: Storage) {
        if let Fate::Made(Product { nested: Some(nested), .. }) = &ended.fate
            && nested.records.is_none()
        {
            self.commits.awaiting_records.insert(ended.version, nested.worker);
            self.commits.lines.entry(ended.version.task()).or_default();
        }
        if let Fate::Made(Product { body: Body::Inline(segment), .. }) = &ended.fate
            && segment.data.len() > storage.inline_bytes as usize
            && !self.transport.is_dead(ended.version.record.owner.into())
        {
            let (version, segment) = (ended.version, segment.clone());
            self.commits.lines.entry(version.task()).or_default().push_back(ended);
            self.start_commit(version, segment, storage);
        } else {
            self.report_ended(ended);
        }
    }

    pub(crate) fn report_ended(&mut self, ended: Ended) {
        match self.commits.lines.get_mut(&ended.version.task()) {
            Some(line) => line.push_back(ended),
            None => self.tell_owner(ended.version.record.owner, NodeToOwner::Ended(ended)),
        }
    }

    fn start_commit(&mut self, version: Version, segment: Segment, storage: Storage) {
        self.note_job_of(version, storage.job);
        let (pieces, bytes) = (segment.contents.index_limit(), segment.contents.bytes());
        let row = if storage.second_copy { self.row_for(version, pieces) } else { Row::default() };
        let seal = Seal { attempt: version.attempt, pieces, bytes, home: self.me.id, row, moved: Vec::new() };
        let destined = |stripe| Some((stripe, seal.indices_of(stripe), seal.second_holder(stripe)?));
        let stripes: Vec<_> = (0..seal.stripes()).filter_map(destined).collect();
        let own_stripe = (0..).zip(seal.row.iter()).find(|(_, node)| **node == self.me.id);
        let read_here = own_stripe.map_or(0..0, |(stripe, _)| seal.indices_of(stripe));
        let role = if stripes.len() > 1 { Role::Backup { read_here } } else { Role::Primary };

        self.count_uncommitted(storage.job, bytes as i64);
        let (copies_awaited, unplaced_first_copy) = (1 + stripes.len() as u32, Some(segment.clone()));
        let Storage { second_copy, job, .. } = storage;
        let commit = Commit { seal, copies_awaited, unplaced_first_copy, no_room: false, second_copy, job };
        self.commits.under_way.insert(version, commit);
        self.deposit(version, 0..pieces, segment.clone(), role, Depositor::Ourselves);
        if stripes.is_empty() {
            self.track_replica(StripeId { version, indices: 0..pieces }, ReplicaSet::new([], storage.second_copy));
        }
        for (stripe, indices, holder) in stripes {
            self.push_stripe(Replica::cut(version, &segment, indices), stripe, holder);
        }
    }

    pub(crate) fn on_first_copy(&mut self, version: Version, kept: bool) {
        if kept {
            self.commit_of(version).unplaced_first_copy = None;
        }
        self.count_copy(version, false);
    }

    /// `holder` is `None` if no node took the stripe; `no_room` if that is because they were full, not gone.
    pub(super) fn on_stripe_placed(&mut self, version: Version, stripe: u32, holder: Option<NodeId>, no_room: bool) {
        let seal = &mut self.commit_of(version).seal;
        if holder != seal.second_holder(stripe) {
            seal.set_holders(stripe, holder.into_iter().chain([seal.home]).collect::<Holders>());
        }
        let indices = seal.indices_of(stripe);
        self.track_replica(StripeId { version, indices }, ReplicaSet::new(holder, true));
        self.count_copy(version, no_room);
    }

    /// `holder` has taken this node's place for one stripe.
    pub(super) fn on_first_copy_relocated(&mut self, version: Version, stripe: u32, holder: Option<NodeId>) {
        let seal = &mut self.commit_of(version).seal;
        let others = seal.holders(stripe).into_iter().filter(|&node| node != seal.home);
        seal.set_holders(stripe, others.chain(holder).collect());
        self.count_copy(version, holder.is_none());
    }

    fn commit_of(&mut self, version: Version) -> &mut Commit {
        self.commits.under_way.get_mut(&version).expect("a copy belongs to a commit")
    }

    fn count_copy(&mut self, version: Version, no_room: bool) {
        let commit = self.commit_of(version);
        commit.no_room |= no_room;
        commit.copies_awaited -= 1;
        if commit.copies_awaited == 0 {
            match commit.unplaced_first_copy.take() {
                Some(segment) if !commit.no_room => self.relocate_first_copy(version, &segment),
                _ => self.finish_commit(version),
            }
        }
    }

    /// Sends the first copy elsewhere. The second has been placed by now, so the two can be kept apart.
    fn relocate_first_copy(&mut self, version: Version, segment: &Segment) {
        let commit = self.commit_of(version);
        let (seal, second_copy) = (commit.seal.clone(), commit.second_copy);
        if !seal.row.is_empty() && (0..seal.stripes()).any(|stripe| seal.holders(stripe).len() < 2) {
            commit.no_room = true;
            return self.finish_commit(version);
        }
        commit.copies_awaited = seal.stripes();
        for stripe in 0..seal.stripes() {
            let second = seal.holders(stripe).into_iter().find(|&node| node != seal.home);
            let replica = Replica::cut(version, segment, seal.indices_of(stripe));
            self.push_first_copy(replica, stripe, ReplicaSet::new(second, second_copy));
        }
    }

    fn finish_commit(&mut self, version: Version) {
        let Commit { seal, no_room, job, .. } = self.commits.under_way.remove(&version).expect("it was just counted");
        self.count_uncommitted(job, -(seal.bytes as i64));
        if no_room {
            self.void_result(version, Some(no_room_for_result(Failure::NoRoom { node: self.me.id })));
        } else {
            self.product_in_line(version).body = Body::Stored(Arc::new(seal));
        }
        self.advance_line(version.task());
    }

    fn product_in_line(&mut self, version: Version) -> &mut Product {
        let line = self.commits.lines.get_mut(&version.task());
        match line.and_then(|line| line.iter_mut().find(|ended| ended.version == version)) {
            Some(Ended { fate: Fate::Made(product), .. }) => product,
            _ => unreachable!("a result stands in a line until it is committed and has its records"),
        }
    }

    pub(crate) fn on_bequest(&mut self, version: Version, records: Result<Vec<SavedRecord>, Failure>) {
        let Some(worker) = self.commits.awaiting_records.remove(&version) else { return };
        self.kill_worker_if_due(worker);
        match records {
            Ok(records) => self.product_in_line(version).nested.as_mut().expect("it has refs").records = Some(records),
            Err(failure) => self.void_result(version, Some(no_room_for_result(failure))),
        }
        self.advance_line(version.task());
    }

    /// A worker has exited before it supplied the records for some of its results. Each of those attempts ends with
    /// `fate`, and the items that it yielded from that result on are not reported.
    pub(crate) fn void_results_awaiting(&mut self, worker: OwnerId, fate: &Fate) {
        let orphaned = self.commits.awaiting_records.extract_if(|_, supplier| *supplier == worker);
        let orphaned: Set<Version> = orphaned.map(|(version, _)| version).collect();
        for task in orphaned.iter().map(|version| version.task()).collect::<Set<_>>() {
            let line = self.commits.lines[&task].iter().map(|ended| ended.version);
            for version in line.skip_while(|version| !orphaned.contains(version)).collect::<Vec<_>>() {
                self.void_result(version, (version == task).then(|| fate.clone()));
            }
            self.advance_line(task);
        }
    }

    fn void_result(&mut self, version: Version, instead: Option<Fate>) {
        self.commits.voided.entry(version).or_insert(instead);
    }

    /// Reports the news at the front of a task's line, as far as the first result that is not ready.
    fn advance_line(&mut self, task: Version) {
        let mut line = self.commits.lines.remove(&task).expect("the caller has seen a result in it");
        while let Some(mut ended) = line.pop_front_if(|ended| self.commits.is_ready(ended.version)) {
            if let Some(instead) = self.commits.voided.remove(&ended.version) {
                // The owner will never see the refs inside, so it cannot unpin them. Stripes that were kept go by
                // audit.
                if let Fate::Made(Product { nested: Some(nested), .. }) = &ended.fate {
                    self.tell_owner(nested.worker, NodeToOwner::Discarded(ended.version));
                }
                self.store.remove(ended.version);
                let Some(fate) = instead else { continue };
                ended.fate = fate;
            }
            self.tell_owner(task.record.owner, NodeToOwner::Ended(ended));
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

fn no_room_for_result(failure: Failure) -> Fate {
    Fate::Failed { failure, retryable: true }
}
