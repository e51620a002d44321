//! Decides when the stripes of new results leave this node, and in whose company. See journal/outboxes.md.
//!
//! Each sink has one outbox, which all jobs share. What it holds leaves as a *batch*, which has one reply. The outboxes guarantee that:
//!
//! - The outbox that has waited longest goes next, after those that have been flushed.
//! - An outbox that is short of a whole batch waits only while the caller says that more is coming, and never for
//!   longer than [`HOLD_STRIPES_FOR`].
//! - At least [`PLACES_FOR_A_CPU`] batches are in flight, if so many are ready. A batch that has been overtaken gives up its place, and so
//!   do all of them when none is answered. Slow sinks therefore cannot keep the others waiting.
//!
//! They know pushes only by their ids. The `pusher` has the bytes, and decides where a stripe goes if its sink is late.

use std::collections::VecDeque;
use std::time::Duration;

use crate::node::cluster::Transfer;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::RequestId;
use crate::protocol::striping::StageId;
use crate::protocol::time::Time;
use crate::protocol::timing::{BATCH_STALLS_AFTER, BEAR_WITH_SINK_FOR, HOLD_STRIPES_FOR, STAGE_PAUSES_FOR};
use crate::{Map, Set};

/// A batch of this size is *whole*, and waits for no more stripes. Twice as much would save a twentieth of the packets, and would double
/// what a machine that slows down has yet to send and to take.
const WHOLE_BYTES: u64 = 1 << 20;
/// A batch ends with the stripe that takes it to this size.
const LARGEST_BYTES: u64 = 2 << 20;
/// With three, bare TCP lost a fifth of its rate behind a few slow machines. With many more, each batch takes so long that it is
/// acknowledged in parts, and small messages queue behind them all.
const PLACES_FOR_A_CPU: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Outboxes {
    /// None of them is empty.
    by_sink: Map<NodeId, Outbox>,
    in_flight: Map<BatchId, Batch>,
    /// The stages whose stripes may be waiting for company, each with when it last added any.
    holding: Map<StageId, Time>,
    /// The size of all the batches that have been answered in full.
    delivered: u64,
    /// The last two sinks to answer, the later first, each with how long that took.
    latest_answers: VecDeque<(NodeId, Duration)>,
    /// When a batch was last answered, or stalled, or was the only one to be sent.
    moved_at: Time,
    /// How many times in a row every batch has stalled. Each time doubles the places.
    stalls: u32,
    /// How many outboxes there were when the latest result had been added.
    sinks: usize,
    was_open: bool,
    /// Something has happened since the last call of `take_batches` that may let another go.
    has_news: bool,
}

/// A push that has not left yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Queued {
    pub id: RequestId,
    pub attempt_id: AttemptId,
    pub bytes: u64,
    /// The stage for whose further results the push may wait. It is `None` once the push has been flushed.
    pub waits_for: Option<StageId>,
    pub since: Time,
}

#[derive(Debug, Default)]
struct Outbox {
    /// The flushed pushes come first, and the others in the order in which they came.
    pushes: VecDeque<Queued>,
    bytes: u64,
}

/// A batch is named by its first push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct BatchId(RequestId);

#[derive(Debug)]
struct Batch {
    sink: NodeId,
    bytes: u64,
    unanswered: usize,
    sent_at: Time,
    /// The batch is overtaken when `Outboxes::delivered` reaches this, which is twice what was in flight with it.
    overtaken_at: u64,
    has_stalled: bool,
}

impl Outbox {
    fn first(&self) -> &Queued {
        self.pushes.front().expect("no outbox is empty")
    }

    fn is_ready(&self, ctx: &Context) -> bool {
        let first = self.first();
        first.waits_for.is_none()
            || self.bytes >= ctx.scale().of(WHOLE_BYTES)
            || ctx.now() - first.since >= HOLD_STRIPES_FOR
    }

    fn take_batch(&mut self, ctx: &Context) -> (Vec<RequestId>, u64) {
        let (mut ids, mut bytes) = (Vec::new(), 0);
        while let Some(push) = self.pushes.pop_front_if(|_| bytes < ctx.scale().of(LARGEST_BYTES)) {
            ids.push(push.id);
            bytes += push.bytes;
        }
        self.bytes -= bytes;
        (ids, bytes)
    }
}

/// These methods follow what waits.
impl Outboxes {
    pub fn add(&mut self, sink: NodeId, push: Queued) {
        let outbox = self.by_sink.entry(sink).or_default();
        let position = match push.waits_for {
            Some(_) => outbox.pushes.len(),
            None => outbox.pushes.partition_point(|it| it.waits_for.is_none()),
        };
        outbox.pushes.insert(position, push);
        outbox.bytes += push.bytes;
        if let Some(stage) = push.waits_for {
            self.holding.insert(stage, push.since);
            self.sinks = self.by_sink.len();
        }
        self.has_news = true;
    }

    pub fn remove(&mut self, sink: NodeId, id: RequestId) {
        let outbox = self.by_sink.get_mut(&sink).expect("the push is queued");
        let position = outbox.pushes.iter().position(|it| it.id == id).expect("the push is queued");
        outbox.bytes -= outbox.pushes.remove(position).map_or(0, |it| it.bytes);
        if outbox.pushes.is_empty() {
            self.by_sink.remove(&sink);
        }
    }

    /// Has these pushes go at once, ahead of those that are only waiting for their turn.
    pub fn flush(&mut self, is_wanted: impl Fn(&Queued) -> bool) {
        for outbox in self.by_sink.values_mut() {
            let held = outbox.pushes.iter_mut().filter(|it| it.waits_for.is_some() && is_wanted(it));
            if held.map(|it| it.waits_for = None).count() > 0 {
                outbox.pushes.make_contiguous().sort_by_key(|it| it.waits_for.is_some());
                self.has_news = true;
            }
        }
    }

    /// Flushes the stages that have no task left here. While other stages fill the outboxes, the owner has a moment to send more,
    /// since each flush cuts their batches short too.
    pub fn flush_ended_stages(&mut self, now: Time, has_tasks: impl Fn(StageId) -> bool) {
        let has_company = self.holding.keys().any(|&stage| has_tasks(stage));
        let has_ended =
            |stage: &StageId, at: &mut Time| !has_tasks(*stage) && (!has_company || now - *at >= STAGE_PAUSES_FOR);
        let ended = Set::from_iter(self.holding.extract_if(has_ended).map(|(stage, _)| stage));
        if !ended.is_empty() {
            self.flush(|push| push.waits_for.is_some_and(|stage| ended.contains(&stage)));
        }
    }

    /// Whether most sinks have a whole batch waiting or in flight. Further results would make no batch larger, and could not be taken back if this
    /// node slowed down.
    pub fn are_full(&self, ctx: &Context) -> bool {
        let mut flying = Map::<NodeId, u64>::default();
        self.in_flight.values().for_each(|batch| *flying.entry(batch.sink).or_default() += batch.bytes);
        let with_outboxes =
            Vec::from_iter(self.by_sink.iter().map(|(sink, it)| it.bytes + flying.remove(sink).unwrap_or(0)));
        let whole =
            with_outboxes.into_iter().chain(flying.into_values()).filter(|&it| it >= ctx.scale().of(WHOLE_BYTES));
        2 * whole.count() > self.sinks
    }

    pub fn is_idle(&self) -> bool {
        self.by_sink.is_empty() && self.holding.is_empty()
    }

    pub fn has_batches_to_send(&self) -> bool {
        self.has_news && !self.by_sink.is_empty()
    }
}

/// These methods follow what is in flight.
impl Outboxes {
    /// Returns the batches to send now. While the outboxes are open, none waits for more stripes.
    pub fn take_batches(&mut self, ctx: &Context, is_open: bool) -> Vec<(BatchId, NodeId, Vec<RequestId>)> {
        let has_opened = is_open && !self.was_open;
        self.was_open = is_open;
        if !std::mem::take(&mut self.has_news) && !has_opened {
            return Vec::new();
        }
        let places = ctx.scale().of(PLACES_FOR_A_CPU * ctx.cpus().max(1)).max(2) << self.stalls;
        let (mut count, mut bytes, mut to_sink) = (0, 0, Map::<NodeId, usize>::default());
        for batch in self.in_flight.values() {
            *to_sink.entry(batch.sink).or_default() += 1;
            if !batch.has_stalled && self.delivered < batch.overtaken_at {
                (count, bytes) = (count + 1, bytes + batch.bytes);
            }
        }
        // Batches that are not whole share places, or small stripes would each wait for a round trip.
        let has_place = |count, bytes| count < places || bytes < places as u64 * ctx.scale().of(WHOLE_BYTES);
        if !has_place(count, bytes) {
            return Vec::new();
        }
        let sinks = self.by_sink.len() + to_sink.keys().filter(|sink| !self.by_sink.contains_key(sink)).count();
        let most_to_a_sink = places.div_ceil(sinks.max(1));
        let ready = self.by_sink.iter().filter(|(_, outbox)| is_open || outbox.is_ready(ctx));
        let mut turns = Vec::from_iter(ready.map(|(&sink, it)| (it.first().waits_for.is_some(), it.first().id, sink)));
        turns.sort_unstable();
        let (mut turns, mut taken) = (VecDeque::from_iter(turns.into_iter().map(|(.., sink)| sink)), Vec::new());
        while let Some(sink) = turns.pop_front().filter(|_| has_place(count, bytes)) {
            let under_way = to_sink.entry(sink).or_default();
            if *under_way >= most_to_a_sink {
                continue;
            }
            let outbox = self.by_sink.get_mut(&sink).expect("an outbox has turns only until it is empty");
            let (ids, size) = outbox.take_batch(ctx);
            (*under_way, count, bytes) = (*under_way + 1, count + 1, bytes + size);
            taken.push((sink, ids, size));
            if outbox.pushes.is_empty() {
                self.by_sink.remove(&sink);
            } else if is_open || outbox.is_ready(ctx) {
                turns.push_back(sink);
            }
        }
        if count == taken.len() {
            self.moved_at = ctx.now();
        }
        let (sent_at, overtaken_at) = (ctx.now(), self.delivered + 2 * bytes);
        let send = |(sink, ids, bytes): (NodeId, Vec<RequestId>, u64)| {
            let batch = Batch { sink, bytes, unanswered: ids.len(), sent_at, overtaken_at, has_stalled: false };
            self.in_flight.insert(BatchId(ids[0]), batch);
            (BatchId(ids[0]), sink, ids)
        };
        taken.into_iter().map(send).collect()
    }

    /// One of the batch's pushes has been answered.
    pub fn on_answered(&mut self, now: Time, id: BatchId) {
        (self.moved_at, self.stalls) = (now, 0);
        let sink = self.in_flight[&id].sink;
        self.latest_answers.retain(|&(other, _)| other != sink);
        self.latest_answers.push_front((sink, self.transfer(now, id).took));
        self.latest_answers.truncate(2);
        self.delivered += self.forget_push_of(id);
    }

    /// One of the batch's pushes is no longer waited for. Returns the batch's size if that was its last.
    pub fn forget_push_of(&mut self, id: BatchId) -> u64 {
        let batch = self.in_flight.get_mut(&id).expect("a batch lasts as long as its pushes");
        batch.unanswered -= 1;
        if batch.unanswered > 0 {
            return 0;
        }
        self.has_news = true;
        self.in_flight.remove(&id).map_or(0, |batch| batch.bytes)
    }

    pub fn tick(&mut self, now: Time) {
        self.has_news = true;
        if now - self.moved_at >= BATCH_STALLS_AFTER && self.in_flight.values().any(|batch| !batch.has_stalled) {
            self.in_flight.values_mut().for_each(|batch| batch.has_stalled = true);
            (self.moved_at, self.stalls) = (now, self.stalls + u32::from(!self.by_sink.is_empty()));
        }
        self.stalls = if self.in_flight.is_empty() { 0 } else { self.stalls.min(u16::BITS) };
    }

    pub fn busy_sinks(&self) -> Set<NodeId> {
        self.in_flight.values().map(|batch| batch.sink).collect()
    }

    pub fn transfer(&self, now: Time, id: BatchId) -> Transfer {
        let batch = &self.in_flight[&id];
        Transfer { took: now - batch.sent_at, bytes: batch.bytes }
    }

    /// Lists the batches by whose times their sinks may be judged. Many that are all waiting, with none overtaken, show only that
    /// this node is slow. And what a sink is not sent must be fetched later, so a late one is waited for while that costs nothing.
    pub fn telling_transfers(&self, now: Time) -> impl Iterator<Item = (NodeId, Transfer)> {
        let is_overtaken = |batch: &Batch| self.delivered >= batch.overtaken_at;
        let others = Set::from_iter(self.in_flight.values().filter(|it| !is_overtaken(it)).map(|it| it.sink));
        let are_few = others.len() <= PLACES_FOR_A_CPU / 2;
        let awaited = self.busy_sinks();
        let has_nothing_else =
            (self.was_open || self.holding.is_empty()) && self.by_sink.keys().all(|it| awaited.contains(it));
        let is_slower = move |batch: &Batch| {
            let mut others = self.latest_answers.iter().filter(|(sink, _)| *sink != batch.sink);
            others.next().is_none_or(|&(_, took)| now - batch.sent_at >= 2 * took)
        };
        let stands_out = move |it: &Batch| is_overtaken(it) || (are_few && is_slower(it));
        let is_in_the_way = move |batch: &Batch| has_nothing_else || now - batch.sent_at >= BEAR_WITH_SINK_FOR;
        let telling = self.in_flight.iter().filter(move |(_, it)| stands_out(it) && is_in_the_way(it));
        telling.map(move |(&id, batch)| (batch.sink, self.transfer(now, id)))
    }

    /// `pushes` has the sink of each push that uses the outboxes, and its batch if it has left.
    pub fn check_invariants(&self, pushes: impl Iterator<Item = (RequestId, NodeId, Option<BatchId>)>) {
        let (mut queued, mut unanswered) = (Set::default(), Map::<BatchId, usize>::default());
        for (id, sink, batch) in pushes {
            match batch {
                Some(batch) => *unanswered.entry(batch).or_default() += 1,
                None => _ = queued.insert((sink, id)),
            }
        }
        for (&sink, outbox) in &self.by_sink {
            assert!(!outbox.pushes.is_empty() && outbox.pushes.iter().is_sorted_by_key(|it| it.waits_for.is_some()));
            assert_eq!(outbox.bytes, outbox.pushes.iter().map(|it| it.bytes).sum::<u64>());
            assert!(outbox.pushes.iter().all(|it| queued.remove(&(sink, it.id))), "an ended push is still queued");
        }
        assert!(queued.is_empty(), "a push would never leave: {queued:?}");
        let counted = Map::from_iter(self.in_flight.iter().map(|(&id, batch)| (id, batch.unanswered)));
        assert_eq!(counted, unanswered, "a batch would keep its place for ever");
    }
}

#[cfg(test)]
mod tests;
