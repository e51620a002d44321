//! How far each generator task has got, and how far its caller has read. Items are numbered from one.

use std::collections::BTreeMap;

use super::in_flight::Yielded;
use super::table::TaskTable;
use crate::Map;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{Attempt, AttemptId, OwnerId, RecordId};
use crate::protocol::message::{AttemptResult, OwnerToOwner};

#[derive(Debug, Default)]
pub struct Streams {
    /// By the task's serial. A stream is kept until its task has ended and its caller has closed it.
    all: Map<u64, Stream>,
    /// For each open stream that has backpressure, the workers that have run it and want to hear of each read.
    subscribers: Map<u64, Vec<OwnerId>>,
    /// The digests of the items that could be computed again. Each such item has a lineage ref to its task's record.
    digests: BTreeMap<(u64, u32), u64>,
    /// The items that each attempt at a task with dynamic returns has yielded so far.
    held: Map<AttemptId, Vec<AttemptResult>>,
}

/// The stream has one ref to each item that has arrived and has not been taken, unless it is closed or abandoned.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stream {
    pub arrived: Yielded,
    /// The attempt that yielded the latest item.
    pub source: Option<Attempt>,
    /// The caller may take an item before it arrives.
    pub taken: u32,
    /// The items that the program has been given. An item that it only waits for is taken, but is not read.
    pub read: u32,
    /// The latest item that was given a further copy because the generator rests on an actor.
    pub last_copied: Option<u32>,
    pub has_ended: bool,
    pub is_closed: bool,
    /// The program has stopped, so the stream keeps no item that has not been taken.
    pub is_abandoned: bool,
    /// Whether the generator is an actor's method, whose unread items count against the actor even after it has ended.
    is_call: bool,
}

impl Stream {
    /// Whether a generator may have to wait for reads. Once a function's stream has ended, any attempt that is still
    /// running is a superseded one, which must be free to finish.
    fn applies_backpressure(self) -> bool {
        self.keeps_items() && (self.is_call || !self.has_ended)
    }

    /// Whether the items that have not been taken are kept.
    pub fn keeps_items(self) -> bool {
        !self.is_closed && !self.is_abandoned
    }

    /// The items to which the stream has a ref.
    pub fn kept_items(self, task: RecordId) -> impl Iterator<Item = RecordId> {
        (self.taken + 1..=self.arrived.count)
            .filter(move |_| self.keeps_items())
            .map(move |item| RecordId { item, ..task })
    }

    /// The items that have been taken and have yet to arrive.
    pub fn awaited_items(self, task: RecordId) -> impl Iterator<Item = RecordId> {
        (self.arrived.count + 1..=self.taken).map(move |item| RecordId { item, ..task })
    }
}

/// These methods track the items of each stream. Each method that changes a stream returns the stream's new state.
impl Streams {
    pub fn open(&mut self, serial: u64, is_call: bool) {
        self.all.insert(serial, Stream { is_call, ..Stream::default() });
    }

    pub fn get(&self, serial: u64) -> Option<Stream> {
        self.all.get(&serial).copied()
    }

    pub fn running(&self) -> impl Iterator<Item = (u64, Stream)> {
        self.all.iter().filter(|(_, it)| !it.has_ended).map(|(&serial, &stream)| (serial, stream))
    }

    pub fn mark_copied(&mut self, item: RecordId) {
        self.all.entry(item.serial).and_modify(|stream| stream.last_copied = Some(item.item));
    }

    pub fn take_item(&mut self, serial: u64) -> Option<Stream> {
        self.update(serial, |stream| stream.taken += 1)
    }

    pub fn accept_item(&mut self, serial: u64, source: Attempt, digest: u64) -> Option<Stream> {
        self.update(serial, |it| (it.arrived, it.source) = (it.arrived.followed_by(digest), Some(source)))
    }

    pub fn close(&mut self, ctx: &mut Context, serial: u64) {
        self.release_subscribers(ctx, serial);
        self.update(serial, |stream| stream.is_closed = true);
    }

    /// Returns the items to release.
    pub fn abandon_all(&mut self, ctx: &mut Context) -> Vec<RecordId> {
        for serial in self.subscribers.keys().copied().collect::<Vec<_>>() {
            self.release_subscribers(ctx, serial);
        }
        let kept = self.all.iter().flat_map(|(&serial, stream)| stream.kept_items(ctx.own_record(serial))).collect();
        self.all.values_mut().for_each(|stream| stream.is_abandoned = true);
        kept
    }

    /// Returns `None` if the stream had ended before.
    pub fn end(&mut self, ctx: &mut Context, serial: u64) -> Option<Stream> {
        if !self.get(serial).filter(|stream| !stream.has_ended)?.is_call {
            self.release_subscribers(ctx, serial);
        }
        self.update(serial, |stream| stream.has_ended = true)
    }

    fn release_subscribers(&mut self, ctx: &mut Context, serial: u64) {
        for worker in self.subscribers.remove(&serial).unwrap_or_default() {
            send_read_count(ctx, worker, serial, u32::MAX);
        }
    }

    fn update(&mut self, serial: u64, change: impl FnOnce(&mut Stream)) -> Option<Stream> {
        let stream = self.all.get_mut(&serial)?;
        change(stream);
        if stream.has_ended && stream.is_closed { self.all.remove(&serial) } else { Some(*stream) }
    }

    pub fn check_invariants(&self, ctx: &Context, objects: &Objects, table: &TaskTable) {
        let is_open = |serial: &u64| self.get(*serial).is_some_and(|stream| !stream.is_closed);
        assert!(self.subscribers.keys().all(is_open), "a generator waits for the reader of a closed stream");
        for (&serial, stream) in &self.all {
            let task = ctx.own_record(serial);
            let is_running = table.get(task).is_some() && objects[task].is_pending();
            assert_eq!(stream.has_ended, !is_running, "a stream ends with its task");
        }
        assert!(self.held.keys().all(|it| table.get(it.record).is_some()), "an item is held for a task that is gone");
        for &(serial, item) in self.digests.keys() {
            let task = ctx.own_record(serial);
            assert!(table.get(task).is_some() && objects[RecordId { item, ..task }].has_task(), "an item has no task");
        }
    }
}

/// These methods hold the items of a task with dynamic returns, until it is known which attempt counts.
impl Streams {
    pub fn hold(&mut self, item: AttemptId, result: AttemptResult) {
        self.held.entry(item.task()).or_default().push(result);
    }

    pub fn take_held(&mut self, attempt_id: AttemptId) -> impl Iterator<Item = (AttemptId, AttemptResult)> + use<> {
        let item = move |item| AttemptId { record: RecordId { item, ..attempt_id.record }, ..attempt_id };
        (1..).map(item).zip(self.held.remove(&attempt_id).unwrap_or_default())
    }
}

/// These methods keep what is needed to tell whether an item that was computed again is the same as before.
impl Streams {
    pub fn keep_digest(&mut self, item: RecordId, digest: u64) {
        self.digests.insert((item.serial, item.item), digest);
    }

    pub fn digest_of(&self, item: RecordId) -> Option<u64> {
        self.digests.get(&(item.serial, item.item)).copied()
    }

    /// Returns whether the digest was kept.
    pub fn forget_digest(&mut self, item: RecordId) -> bool {
        self.digests.remove(&(item.serial, item.item)).is_some()
    }

    /// The task's items that could be computed again, in order.
    pub fn repeatable_items(&self, task: RecordId) -> impl DoubleEndedIterator<Item = RecordId> {
        self.digests
            .range((task.serial, 0)..=(task.serial, u32::MAX))
            .map(move |(&(_, item), _)| RecordId { item, ..task })
    }
}

/// These methods report how many items have been read, to the generators that have backpressure.
impl Streams {
    pub fn subscribe(&mut self, ctx: &mut Context, worker: OwnerId, serial: u64) {
        let Some(stream) = self.get(serial).filter(|stream| stream.applies_backpressure()) else {
            return send_read_count(ctx, worker, serial, u32::MAX);
        };
        let subscribers = self.subscribers.entry(serial).or_default();
        subscribers.retain(|&other| other != worker && !ctx.is_dead(other));
        subscribers.push(worker);
        send_read_count(ctx, worker, serial, stream.read);
    }

    /// Counts an item that the program has read, and returns whether any worker wants to be told of that.
    pub fn mark_item_read(&mut self, ctx: &mut Context, serial: u64) -> bool {
        let stream = self.update(serial, |stream| stream.read += 1).expect("the stream is open");
        let Some(subscribers) = self.subscribers.get(&serial) else { return false };
        subscribers.iter().for_each(|&worker| send_read_count(ctx, worker, serial, stream.read));
        true
    }
}

fn send_read_count(ctx: &mut Context, worker: OwnerId, serial: u64, count: u32) {
    ctx.send_to_owner(worker, OwnerToOwner::ItemsRead { task: ctx.own_record(serial), count });
}
