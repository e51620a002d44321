//! Long gets, which are read one chunk at a time, and so could be held up long before they come to an object that is lost.
//!
//! While a long get lasts, its unread chunks are scanned every [`LOOK_AHEAD_EVERY`], one chunk to a poll. A failure among
//! them ends the get at once. A partition is found only by trying to cross it, so a borrowed object whose holders are all
//! silent is read ahead of its turn. That is done once for each owner, since what is read ahead is thrown away.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::owner::waiting::operations::Question;
use crate::owner::waiting::readiness::Readability;
use crate::owner::{Answer, Outage, Owner, Step};
use crate::protocol::ids::{NodeId, OperationId, OwnerId, Span};
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{LONGEST_GAP_BETWEEN_MISSES, LOOK_AHEAD_EVERY};
use crate::{Map, Set};

/// A long get's feed is given this token when the get has failed. `take_answer` then says how.
pub const LONG_GET_FAILED: u64 = u64::MAX;

#[derive(Debug, Default)]
pub(crate) struct LookAhead {
    /// The long gets that are being scanned, each with the next chunk to look at.
    scans: VecDeque<(OperationId, usize)>,
    /// The holders of borrowed objects that a get has yet to read, and when a scan last came to each.
    holders: Map<NodeId, Time>,
    /// The owners of such objects through whose nodes a get has tried to read.
    tried_through: Set<OwnerId>,
}

#[derive(Debug)]
pub(crate) struct LongGet {
    chunks: Vec<Arc<[Span]>>,
    first_unread: usize,
    /// What the caller is blocked on: its feed at first, and then the get of each chunk in turn.
    waiter: OperationId,
    /// `None` while a scan is under way.
    next_scan_at: Option<Time>,
    /// The get that is reading ahead, if there is one.
    pub probe: Option<OperationId>,
}

impl LookAhead {
    pub fn has_work(&self) -> bool {
        !self.scans.is_empty()
    }

    /// The nodes that our node must watch, so that a scan knows whether they are silent.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.keys().copied()
    }
}

impl Owner {
    /// The caller waits on `feed` until nothing is pending, and then calls `get_chunk` for each chunk in turn.
    /// It must hold all the spans until it forgets the ticket.
    pub fn begin_long_get(&mut self, chunks: Vec<Arc<[Span]>>, feed: OperationId) -> OperationId {
        let next_scan_at = Some(self.now + LOOK_AHEAD_EVERY);
        let get = LongGet { chunks, first_unread: 0, waiter: feed, next_scan_at, probe: None };
        self.operations.issue(Question::LongGet(Box::new(get)))
    }

    /// Like `get`, but the answer may be the failure of an object in a later chunk.
    pub fn get_chunk(&mut self, long_get: OperationId, place: usize, retry: Option<Outage>) -> Step {
        let Some(chunk) = self.long_get(long_get).map(|get| get.chunks[place].clone()) else {
            return Step::Done(self.take_answer(long_get).expect("a long get is open until it fails"));
        };
        let step = self.get(&chunk, retry);
        let get = self.long_get(long_get).expect("it was just seen");
        get.first_unread = place + 1;
        if let Step::Pending(operation) = step {
            get.waiter = operation;
        }
        step
    }

    fn long_get(&mut self, operation: OperationId) -> Option<&mut LongGet> {
        if let Some(Question::LongGet(get)) = self.operations.open.get_mut(&operation) { Some(get) } else { None }
    }

    pub(crate) fn tend_long_gets(&mut self) {
        let now = self.now;
        self.look_ahead.holders.retain(|_, at| now - *at <= LONGEST_GAP_BETWEEN_MISSES);
        if self.look_ahead.holders.is_empty() {
            self.look_ahead.tried_through = Set::default();
        }
        for operation in self.operations.those(|question| matches!(question, Question::LongGet(_))) {
            let get = self.long_get(operation).expect("it was just listed");
            let (is_due, probe) = (get.next_scan_at.take_if(|at| *at <= now).is_some(), get.probe);
            self.look_ahead.scans.extend(is_due.then_some((operation, 0)));
            if let Some(answer) = probe.and_then(|probe| self.take_answer(probe)) {
                self.on_read_ahead(operation, Step::Done(answer));
            }
        }
    }

    pub(crate) fn scan_one_chunk_ahead(&mut self) {
        let Some((operation, place)) = self.look_ahead.scans.pop_front() else { return };
        let next_scan_at = self.now + LOOK_AHEAD_EVERY;
        let Some(get) = self.long_get(operation) else { return };
        let place = place.max(get.first_unread);
        let Some(chunk) = get.chunks.get(place).cloned() else { return get.next_scan_at = Some(next_scan_at) };
        let may_probe = get.probe.is_none();
        self.look_ahead.scans.push_back((operation, place + 1));

        let mut to_try = Vec::new();
        for &span in chunk.iter() {
            let failure = match self.readability(span.first()) {
                Readability::Failed(failure) => Some((span, failure)),
                Readability::Readable => self.lost_parts(span).next(),
                Readability::Pending | Readability::Doubted => continue,
            };
            if let Some((span, failure)) = failure {
                return self.fail_long_get(operation, Answer::Failed(span.first(), failure));
            }
            if self.watch_holders(span) && may_probe && self.look_ahead.tried_through.insert(self.owner_of(span.record))
            {
                to_try.push(span);
            }
        }
        if !to_try.is_empty() {
            let step = self.get(&to_try, None);
            self.on_read_ahead(operation, step);
        }
    }

    /// Has our node watch the holders of a borrowed span. Returns whether some piece of it has only silent ones.
    fn watch_holders(&mut self, span: Span) -> bool {
        let Some(locations) = self.records[&span.record].locations().filter(|_| !self.owns(span.record)).cloned()
        else {
            return false;
        };
        let mut is_silent = false;
        for holders in (locations.stripe_of(span.start)..=locations.stripe_of(span.end - 1))
            .map(|stripe| locations.holders(stripe))
        {
            self.look_ahead.holders.extend(holders.iter().map(|&node| (node, self.now)));
            is_silent |= holders.iter().all(|&node| self.health(node) != Health::Healthy);
        }
        is_silent
    }

    fn on_read_ahead(&mut self, operation: OperationId, step: Step) {
        let get = self.long_get(operation).expect("it has been reading ahead");
        get.probe = if let Step::Pending(probe) = step { Some(probe) } else { None };
        if let Step::Done(failed @ Answer::Failed(..)) = step {
            self.fail_long_get(operation, failed);
        }
    }

    /// The failure goes to whatever the caller is blocked on. If that is nothing, its next `get_chunk` finds it.
    fn fail_long_get(&mut self, operation: OperationId, failed: Answer) {
        let &mut LongGet { waiter, probe, .. } = self.long_get(operation).expect("it has just been scanned");
        probe.into_iter().for_each(|probe| self.forget(probe));
        match self.operations.open.get(&waiter) {
            Some(Question::Get(_)) => {
                self.forget(operation);
                return self.answer(waiter, failed);
            }
            Some(Question::Feed(_)) => self.feed(waiter.0 as u32, LONG_GET_FAILED),
            _ => {}
        }
        self.answer(operation, failed);
    }
}
