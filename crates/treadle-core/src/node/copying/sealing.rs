//! From a result to the news of it. A small one goes straight to its owner. A large one is stored here and striped
//! over other nodes, and its owner hears of it only when every stripe has been acknowledged. If there is no room
//! here, each stripe goes to one more node instead.

use std::collections::VecDeque;
use std::sync::Arc;

use super::replica_table::{ReplicaSet, StripeId};
use super::replicate::Replica;
use crate::Map;
use crate::failure::Failure;
use crate::ids::{JobId, NodeId, Version};
use crate::message::{Body, Ended, Fate, NodeToOwner, Product};
use crate::node::Node;
use crate::node::storing::upkeep::Depositor;
use crate::seal::{Holders, Row, Seal};
use crate::segment::Segment;

#[derive(Debug, Default)]
pub(crate) struct Sealing {
    unsealed: Map<Version, Unsealed>,
    /// The news from each task that has something unsealed, in order: a stream's items must not pass each other.
    lines: Map<Version, VecDeque<Ended>>,
}

#[derive(Debug)]
struct Unsealed {
    seal: Seal,
    /// The first copy, and the stripes not yet acknowledged.
    copies_awaited: u32,
    /// Until the first copy is kept here, or is sent elsewhere.
    homeless: Option<Segment>,
    no_room: bool,
    second_copy: bool,
    job: Option<JobId>,
}

/// What is to become of a result.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Storage {
    pub inline_bytes: u32,
    pub second_copy: bool,
    /// Whose tasks are held back if too much is unsealed.
    pub job: Option<JobId>,
}

impl Sealing {
    pub fn is_empty(&self) -> bool {
        self.unsealed.is_empty()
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
        if let Fate::Made(Product { body: Body::Inline(segment), .. }) = &ended.fate
            && segment.data.len() > storage.inline_bytes as usize
            && !self.transport.is_dead(ended.version.record.owner.into())
        {
            let (version, segment) = (ended.version, segment.clone());
            self.sealing.lines.entry(version.task()).or_default().push_back(ended);
            self.start_sealing(version, segment, storage);
        } else {
            self.report_ended(ended);
        }
    }

    pub(crate) fn report_ended(&mut self, ended: Ended) {
        match self.sealing.lines.get_mut(&ended.version.task()) {
            Some(line) => line.push_back(ended),
            None => self.tell_owner(ended.version.record.owner, NodeToOwner::Ended(ended)),
        }
    }

    fn start_sealing(&mut self, version: Version, segment: Segment, storage: Storage) {
        self.note_job_of(version, storage.job);
        let (pieces, bytes) = (segment.contents.count() as u32, segment.contents.bytes());
        let row = if storage.second_copy { self.row_for(pieces) } else { Row::default() };
        let seal = Seal { attempt: version.attempt, pieces, bytes, home: self.me.id, row, moved: Vec::new() };
        let destined = |stripe| Some((stripe, seal.indices_of(stripe), seal.second_holder(stripe)?));
        let stripes: Vec<_> = (0..seal.stripes()).filter_map(destined).collect();

        self.count_unsealed(storage.job, bytes as i64);
        let (copies_awaited, homeless) = (1 + stripes.len() as u32, Some(segment.clone()));
        let Storage { second_copy, job, .. } = storage;
        let unsealed = Unsealed { seal, copies_awaited, homeless, no_room: false, second_copy, job };
        self.sealing.unsealed.insert(version, unsealed);
        self.deposit(version, 0..pieces, segment.clone(), Depositor::Ourselves);
        if stripes.is_empty() {
            self.track_replica(StripeId { version, indices: 0..pieces }, ReplicaSet::new([], storage.second_copy));
        }
        for (stripe, indices, holder) in stripes {
            self.push_stripe(Replica::cut(version, &segment, indices), stripe, holder);
        }
    }

    pub(crate) fn on_first_copy(&mut self, version: Version, kept: bool) {
        if kept {
            self.unsealed(version).homeless = None;
        }
        self.count_copy(version, false);
    }

    /// `holder` is `None` if no node took the stripe; `no_room` if that is because they were full, not gone.
    pub(super) fn on_stripe_placed(&mut self, version: Version, stripe: u32, holder: Option<NodeId>, no_room: bool) {
        let seal = &mut self.unsealed(version).seal;
        if holder != seal.second_holder(stripe) {
            seal.set_holders(stripe, holder.into_iter().chain([seal.home]).collect::<Holders>());
        }
        let indices = seal.indices_of(stripe);
        self.track_replica(StripeId { version, indices }, ReplicaSet::new(holder, true));
        self.count_copy(version, no_room);
    }

    /// `holder` has taken this node's place for one stripe.
    pub(super) fn on_rehomed(&mut self, version: Version, stripe: u32, holder: Option<NodeId>) {
        let seal = &mut self.unsealed(version).seal;
        let others = seal.holders(stripe).into_iter().filter(|&node| node != seal.home);
        seal.set_holders(stripe, others.chain(holder).collect());
        self.count_copy(version, holder.is_none());
    }

    fn unsealed(&mut self, version: Version) -> &mut Unsealed {
        self.sealing.unsealed.get_mut(&version).expect("a copy belongs to a sealing")
    }

    fn count_copy(&mut self, version: Version, no_room: bool) {
        let unsealed = self.unsealed(version);
        unsealed.no_room |= no_room;
        unsealed.copies_awaited -= 1;
        if unsealed.copies_awaited == 0 {
            match unsealed.homeless.take() {
                Some(segment) if !unsealed.no_room => self.rehome(version, &segment),
                _ => self.finish_sealing(version),
            }
        }
    }

    /// Sends the first copy elsewhere. The second has been placed by now, so the two can be kept apart.
    fn rehome(&mut self, version: Version, segment: &Segment) {
        let unsealed = self.unsealed(version);
        let (seal, second_copy) = (unsealed.seal.clone(), unsealed.second_copy);
        if !seal.row.is_empty() && (0..seal.stripes()).any(|stripe| seal.holders(stripe).len() < 2) {
            unsealed.no_room = true;
            return self.finish_sealing(version);
        }
        unsealed.copies_awaited = seal.stripes();
        for stripe in 0..seal.stripes() {
            let second = seal.holders(stripe).into_iter().find(|&node| node != seal.home);
            let replica = Replica::cut(version, segment, seal.indices_of(stripe));
            self.push_first_copy(replica, stripe, ReplicaSet::new(second, second_copy));
        }
    }

    fn finish_sealing(&mut self, version: Version) {
        let Unsealed { seal, no_room, job, .. } = self.sealing.unsealed.remove(&version).expect("it was just counted");
        self.count_unsealed(job, -(seal.bytes as i64));
        let mut line = self.sealing.lines.remove(&version.task()).expect("what is unsealed stands in a line");
        let ended = line.iter_mut().find(|ended| ended.version == version).expect("what is unsealed stands in a line");
        let Fate::Made(product) = &mut ended.fate else { unreachable!("only products are sealed") };
        if no_room {
            // The owner will never see the refs inside, so it cannot unpin them. Stripes that were kept go by audit.
            if let Some(nested) = &product.nested {
                let worker = nested.0;
                self.tell_owner(worker, NodeToOwner::Discarded(version));
            }
            ended.fate = Fate::Failed { failure: Failure::NoRoom { node: self.me.id }, retryable: true };
            self.store.remove(version);
        } else {
            product.body = Body::Stored(Arc::new(seal));
        }

        while let Some(ended) = line.pop_front_if(|ended| !self.sealing.unsealed.contains_key(&ended.version)) {
            self.tell_owner(version.record.owner, NodeToOwner::Ended(ended));
        }
        if !line.is_empty() {
            self.sealing.lines.insert(version.task(), line);
        }
    }

    fn count_unsealed(&mut self, job: Option<JobId>, bytes: i64) {
        if let Some(job) = job.and_then(|job| self.jobs.get_mut(&job)) {
            job.unsealed_bytes = job.unsealed_bytes.saturating_add_signed(bytes);
            self.dispatch.stir();
        }
    }
}
