//! Batches pull requests by source, and decides when each batch may be sent.
//!
//! Ordinary requests accumulate until the poll, and then go as one batch for each source. Paced requests go one step at
//! a time, within a byte window for each source, and only while their reader keeps up. Readers take turns. A bulk read
//! therefore never has much in flight, and an ordinary read never waits behind more than a window.
//!
//! The other nodes also share one window, in which they take turns. The reader of a lost sink asks hundreds of makers, and
//! their answers together could be more than its machine has memory for.
//!
//! This module neither chooses sources nor sends anything. `sources` and `puller` do that.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use super::gather::Purpose;
use super::request::{CacheUse, PullRequest};
use crate::Map;
use crate::node::cluster::Transfer;
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::message::{FetchOptions, Redirect, RequestId};
use crate::protocol::scale::Scale;
use crate::protocol::time::Time;
use crate::protocol::timing::FETCH_HOLDS_ITS_PLACE_FOR;

/// The size of one step of a bulk read: one fetch, one load from the disk, or one range of a large spilled piece.
pub(super) const STEP_BYTES: u64 = 4 << 20;
/// At most this much may be in flight to one source for paced requests, or one piece if that is more.
const WINDOW_BYTES: u64 = 4 * STEP_BYTES;
/// The size of the window that the other nodes share, for each of this node's CPUs. No batch takes more than a step of it.
/// A busy maker takes most of a second to answer, so a quarter of this seemed to hold readers to half of their links. See journal/catching-up.md.
const SHARED_WINDOW_BYTES: u64 = 32 * STEP_BYTES;
/// A request searches this many queues for one to join. If it finds none it starts another queue, which is only less
/// efficient.
const QUEUES_SEARCHED: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Source {
    Disk,
    Holder(NodeId),
    /// The owner of a small object, which keeps it in its own memory.
    Owner(OwnerId),
}

impl Source {
    pub fn endpoint(self) -> Option<Endpoint> {
        match self {
            Self::Disk => None,
            Self::Holder(node) => Some(node.into()),
            Self::Owner(owner) => Some(owner.into()),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct PullQueues {
    sources: Map<Source, SourceQueues>,
    in_flight: Map<RequestId, PullBatch>,
    /// The requests that wait to be retried, each with the time of its retry.
    backing_off: Vec<(Time, PullRequest)>,
    last_turn: u64,
}

#[derive(Debug, Default)]
struct SourceQueues {
    /// How much of the window is in use.
    charged_bytes: u64,
    /// The source with the least is the next to have a place in the shared window.
    turn: u64,
    immediate: VecDeque<Queue>,
    /// The paced queues, in the order in which they get their turns.
    paced: VecDeque<Queue>,
}

/// Requests that can go in one batch. A queue is never empty.
#[derive(Debug)]
struct Queue {
    options: FetchOptions,
    /// The gather that all the requests belong to, if the queue is paced or is for the disk.
    reader: Option<Purpose>,
    requests: VecDeque<PullRequest>,
}

#[derive(Debug)]
pub(super) struct PullBatch {
    pub source: Source,
    pub options: FetchOptions,
    pub requests: VecDeque<PullRequest>,
    pub sent_at: Time,
    charged_bytes: u64,
}

impl PullBatch {
    /// Returns how much of the shared window the batch takes. An old one takes none, or a few slow holders could fill it.
    fn shared_bytes(&self, now: Time, scale: Scale) -> u64 {
        let counts = matches!(self.source, Source::Holder(_)) && now - self.sent_at < FETCH_HOLDS_ITS_PLACE_FOR;
        if counts { self.charged_bytes.min(scale.of(STEP_BYTES)) } else { 0 }
    }

    /// Returns `None` if the batch's time says nothing about a peer's speed. A node to which this node was redirected
    /// may itself be waiting for the piece.
    pub fn transfer(&self, now: Time) -> Option<(NodeId, Transfer)> {
        let Source::Holder(node) = self.source else { return None };
        // A larger piece comes one range at a time.
        let bytes = self.requests.iter().map(|request| request.expected_bytes.min(STEP_BYTES)).sum();
        (self.options.redirect != Redirect::Followed).then_some((node, Transfer { took: now - self.sent_at, bytes }))
    }
}

impl PullQueues {
    pub fn enqueue(&mut self, source: Source, options: FetchOptions, request: PullRequest) {
        // The next range of a piece goes before any new piece. Otherwise every piece of a long list would be half
        // received.
        let waits = request.is_paced && options.offset == 0;
        // The disk's byte credit is accounted by reader, so each of the disk's batches is for one reader.
        let reader = (source == Source::Disk || waits).then(|| request.target.purpose());
        let queues = self.sources.entry(source).or_insert_with(|| {
            self.last_turn += 1;
            SourceQueues { turn: self.last_turn, ..SourceQueues::default() }
        });
        let queues = if waits { &mut queues.paced } else { &mut queues.immediate };
        let is_its = |queue: &&mut Queue| queue.options == options && queue.reader == reader;
        match queues.iter_mut().rev().take(QUEUES_SEARCHED).find(is_its) {
            // Other gathers may be waiting for a shared pull, so it must not stand behind requests that wait for their
            // own reader.
            Some(queue) if waits && request.caching == CacheUse::Shared => queue.requests.push_front(request),
            Some(queue) => queue.requests.push_back(request),
            None => queues.push_back(Queue { options, reader, requests: [request].into() }),
        }
    }

    /// Returns the batches that may be sent now. The caller must give each batch back to `mark_in_flight` or to
    /// `discard`.
    pub fn take_ready(
        &mut self,
        now: Time,
        (scale, cpus): (Scale, usize),
        is_paused: impl Fn(Purpose) -> bool,
    ) -> Vec<PullBatch> {
        let (mut batches, mut holders) = (Vec::new(), Vec::new());
        for (&source, queues) in &mut self.sources {
            queues.take_immediate(now, scale, source, &mut batches);
            match source {
                Source::Holder(_) => holders.extend((!queues.paced.is_empty()).then_some((source, queues))),
                _ => batches.extend(iter::from_fn(|| queues.take_step(now, scale, source, &is_paused))),
            }
        }
        if !holders.is_empty() {
            let window = scale.of(SHARED_WINDOW_BYTES) * cpus.max(1) as u64;
            let mut used: u64 = self.in_flight.values().chain(&batches).map(|it| it.shared_bytes(now, scale)).sum();
            if used < window {
                holders.sort_unstable_by_key(|(_, queues)| queues.turn);
            }
            let mut holders = VecDeque::from(holders);
            while used < window
                && let Some((source, queues)) = holders.pop_front()
            {
                if let Some(batch) = queues.take_step(now, scale, source, &is_paused) {
                    (used, self.last_turn) = (used + batch.shared_bytes(now, scale), self.last_turn + 1);
                    queues.turn = self.last_turn;
                    batches.push(batch);
                    holders.push_back((source, queues));
                }
            }
        }
        self.sources.retain(|_, queues| queues.charged_bytes > 0 || !queues.paced.is_empty());
        batches
    }

    pub fn mark_in_flight(&mut self, id: RequestId, batch: PullBatch) {
        self.in_flight.insert(id, batch);
    }

    pub fn is_in_flight(&self, id: RequestId) -> bool {
        self.in_flight.contains_key(&id)
    }

    pub fn discard(&mut self, batch: &PullBatch) {
        if batch.charged_bytes > 0 {
            self.sources.get_mut(&batch.source).expect("a source is kept while it is charged").charged_bytes -=
                batch.charged_bytes;
        }
    }

    /// Returns the batch that an answer belongs to, unless that batch has been cancelled.
    pub fn complete(&mut self, id: RequestId) -> Option<PullBatch> {
        self.in_flight.remove(&id).inspect(|batch| self.discard(batch))
    }

    /// Lists the sources that have been asked for anything, or are about to be. A source may be listed more than once.
    pub fn sources(&self) -> impl Iterator<Item = Source> {
        self.in_flight.values().map(|batch| batch.source).chain(self.sources.keys().copied())
    }

    pub fn transfers(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        self.in_flight.values().filter_map(move |batch| batch.transfer(now))
    }

    /// Withdraws the batches, sent or not, that `should_cancel` picks. It is told how long ago each was sent.
    pub fn cancel(
        &mut self,
        now: Time,
        should_cancel: impl Fn(Source, &VecDeque<PullRequest>, Duration) -> bool,
    ) -> Vec<PullBatch> {
        let sent =
            self.in_flight.extract_if(|_, batch| should_cancel(batch.source, &batch.requests, now - batch.sent_at));
        let mut batches: Vec<PullBatch> = sent.map(|(_, batch)| batch).collect();
        batches.iter().for_each(|batch| self.discard(batch));
        for (&source, queues) in &mut self.sources {
            queues.paced.retain_mut(|queue| {
                if should_cancel(source, &queue.requests, Duration::ZERO) {
                    let (options, requests) = (queue.options, std::mem::take(&mut queue.requests));
                    batches.push(PullBatch { source, options, requests, sent_at: now, charged_bytes: 0 });
                }
                !queue.requests.is_empty()
            });
        }
        batches
    }

    pub fn retry_at(&mut self, time: Time, request: PullRequest) {
        self.backing_off.push((time, request));
    }

    pub fn take_due_retries(&mut self, now: Time) -> Vec<PullRequest> {
        let due = self.backing_off.extract_if(.., |(time, _)| *time <= now).map(|(_, request)| request).collect();
        self.backing_off.shrink_to(2 * self.backing_off.len());
        due
    }

    pub fn batches_on_disk(&self) -> usize {
        self.in_flight.values().filter(|batch| batch.source == Source::Disk).count()
    }

    /// Lists every request, whether it is queued, in flight or backing off.
    pub fn requests(&self) -> impl Iterator<Item = &PullRequest> {
        let queues = self.sources.values().flat_map(|queues| queues.immediate.iter().chain(&queues.paced));
        let in_flight = self.in_flight.values().flat_map(|batch| &batch.requests);
        queues
            .flat_map(|queue| &queue.requests)
            .chain(in_flight)
            .chain(self.backing_off.iter().map(|(_, request)| request))
    }

    pub fn check_invariants(&self) {
        for (&source, queues) in &self.sources {
            let batches = self.in_flight.values().filter(|batch| batch.source == source);
            let in_flight: u64 = batches.map(|batch| batch.charged_bytes).sum();
            assert_eq!(queues.charged_bytes, in_flight, "a source's window has leaked: {source:?}");
        }
    }
}

impl SourceQueues {
    fn take_immediate(&mut self, now: Time, scale: Scale, source: Source, out: &mut Vec<PullBatch>) {
        let most_bytes = if source == Source::Disk { scale.of(STEP_BYTES) } else { u64::MAX };
        for mut queue in self.immediate.drain(..) {
            while !queue.requests.is_empty() {
                let batch = queue.take_batch(now, source, most_bytes, false);
                self.charged_bytes += batch.charged_bytes;
                out.push(batch);
            }
        }
    }

    /// Takes the next paced batch, if this source's own window has room for it.
    fn take_step(
        &mut self,
        now: Time,
        scale: Scale,
        source: Source,
        is_paused: impl Fn(Purpose) -> bool,
    ) -> Option<PullBatch> {
        let step = scale.of(STEP_BYTES);
        if self.charged_bytes + step > scale.of(WINDOW_BYTES) {
            return None;
        }
        let is_queue_paused = |queue: &Queue| queue.reader.is_some_and(&is_paused);
        let may_go = |queue: &Queue| queue.requests[0].caching == CacheUse::Shared || !is_queue_paused(queue);
        let mut queue = self.paced.remove(self.paced.iter().position(may_go)?)?;
        let batch = queue.take_batch(now, source, step, is_queue_paused(&queue));
        self.charged_bytes += batch.charged_bytes;
        self.paced.extend((!queue.requests.is_empty()).then_some(queue));
        Some(batch)
    }
}

impl Queue {
    /// Takes the requests for the next batch from the queue, which is always at least one request.
    fn take_batch(&mut self, now: Time, source: Source, most_bytes: u64, only_shared: bool) -> PullBatch {
        let (mut count, mut bytes, mut charged_bytes) = (0, 0, 0);
        for request in self.requests.iter().take(self.options.most_pieces()) {
            bytes += request.expected_bytes;
            if count > 0 && (bytes > most_bytes || (only_shared && request.caching != CacheUse::Shared)) {
                break;
            }
            count += 1;
            charged_bytes += if request.is_paced { request.expected_bytes.max(1) } else { 0 };
        }
        let takes_all = count == self.requests.len();
        let requests =
            if takes_all { std::mem::take(&mut self.requests) } else { self.requests.drain(..count).collect() };
        PullBatch { source, options: self.options, requests, sent_at: now, charged_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::reader::request::tests::request;

    const NOW: Time = Time(0);
    const MIB: u64 = 1 << 20;

    fn one_cpu() -> (Scale, usize) {
        (Scale::default(), 1)
    }

    fn holder() -> Source {
        Source::Holder(NodeId::from_bits(1))
    }

    fn paced(task: u64, bytes: u64) -> PullRequest {
        let mut request = request(task, bytes);
        request.is_paced = true;
        request
    }

    fn with_bulk_reads(tasks: u64) -> PullQueues {
        let mut pulls = PullQueues::default();
        for task in 0..tasks {
            (0..1000).for_each(|_| pulls.enqueue(holder(), FetchOptions::default(), paced(task, MIB)));
        }
        pulls
    }

    fn tasks_of(batches: &[PullBatch]) -> Vec<u64> {
        batches.iter().map(|batch| batch.requests[0].attempt_id.record.serial).collect()
    }

    #[test]
    fn ordinary_requests_of_many_readers_go_to_a_node_as_one() {
        let mut pulls = PullQueues::default();
        (0..2000).for_each(|task| pulls.enqueue(holder(), FetchOptions::default(), request(task, 40 << 10)));
        assert_eq!(pulls.take_ready(NOW, one_cpu(), |_| true).len(), 1);
        assert_eq!(pulls.sources().count(), 0);
    }

    #[test]
    fn bulk_reads_share_one_window_in_turn() {
        let mut pulls = with_bulk_reads(3);
        let batches = pulls.take_ready(NOW, one_cpu(), |_| false);
        assert_eq!(tasks_of(&batches), [0, 1, 2, 0]);
        assert_eq!(batches.iter().map(|batch| batch.requests.len() as u64 * MIB).sum::<u64>(), WINDOW_BYTES);
        assert!(pulls.take_ready(NOW, one_cpu(), |_| false).is_empty());
        pulls.discard(&batches[0]);
        assert_eq!(tasks_of(&pulls.take_ready(NOW, one_cpu(), |_| false)), [1]);
    }

    #[test]
    fn hundreds_of_holders_take_turns_in_one_window_which_those_that_never_answer_do_not_keep() {
        let (mut pulls, mut ids) = (PullQueues::default(), (0..).map(RequestId));
        let holders = Vec::from_iter((0..300).map(|nth| Source::Holder(NodeId::from_bits(nth))));
        for &holder in &holders {
            (0..8).for_each(|_| pulls.enqueue(holder, FetchOptions::default(), paced(0, MIB)));
        }
        let mut send = |pulls: &mut PullQueues, now| {
            let batches = pulls.take_ready(now, one_cpu(), |_| false);
            let asked = Vec::from_iter(batches.iter().map(|batch| batch.source));
            batches.into_iter().zip(&mut ids).for_each(|(batch, id)| pulls.mark_in_flight(id, batch));
            asked
        };
        assert_eq!(send(&mut pulls, NOW), holders[..32]);
        assert_eq!(send(&mut pulls, NOW), []);
        pulls.complete(RequestId(0));
        assert_eq!(send(&mut pulls, NOW), holders[32..33]);
        assert_eq!(send(&mut pulls, NOW + FETCH_HOLDS_ITS_PLACE_FOR), holders[33..65]);
    }

    #[test]
    fn a_small_read_and_the_next_range_of_a_piece_pass_a_full_window() {
        let mut pulls = with_bulk_reads(1);
        let _in_flight = pulls.take_ready(NOW, one_cpu(), |_| false);
        pulls.enqueue(holder(), FetchOptions::default(), request(7, 100));
        pulls.enqueue(holder(), FetchOptions { offset: STEP_BYTES, ..FetchOptions::default() }, paced(8, 100 * MIB));
        assert_eq!(tasks_of(&pulls.take_ready(NOW, one_cpu(), |_| true)), [7, 8]);
    }

    #[test]
    fn a_paused_reader_holds_up_neither_other_readers_nor_a_piece_that_they_wait_for() {
        let (mut pulls, paused) = (with_bulk_reads(2), request(0, 0).target.purpose());
        let mut shared = paced(0, MIB);
        shared.caching = CacheUse::Shared;
        pulls.enqueue(holder(), FetchOptions::default(), shared);
        let batches = pulls.take_ready(NOW, one_cpu(), |reader| reader == paused);
        assert_eq!((tasks_of(&batches), batches[0].requests.len()), (vec![0, 1, 1, 1], 1));
    }

    #[test]
    fn a_cancelled_source_gives_back_what_was_sent_and_what_was_waiting() {
        let mut pulls = with_bulk_reads(1);
        for (id, batch) in (0..).map(RequestId).zip(pulls.take_ready(NOW, one_cpu(), |_| false)) {
            pulls.mark_in_flight(id, batch);
        }
        let cancelled = pulls.cancel(NOW, |_, _, _| true);
        assert_eq!(cancelled.iter().map(|batch| batch.requests.len()).sum::<usize>(), 1000);
        assert!(pulls.complete(RequestId(0)).is_none() && pulls.take_ready(NOW, one_cpu(), |_| false).is_empty());
        assert_eq!(pulls.sources().count(), 0);
    }
}
