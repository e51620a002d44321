//! How far each generator task has got, and how far its caller has read. Items are numbered from one.

use super::table::TaskTable;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::OwnerToOwner;

#[derive(Debug, Default)]
pub struct Streams {
    /// By the task's serial. A stream is kept until its task has ended and its caller has closed it.
    all: Map<u64, Stream>,
    /// For each open stream that has backpressure, the workers that have run it and want to hear of each read.
    subscribers: Map<u64, Vec<OwnerId>>,
}

/// The stream has one ref to each item that has arrived and has not been taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stream {
    pub arrived: u32,
    /// The caller may take an item before it arrives.
    pub taken: u32,
    /// The items that the program has been given. An item that it only waits for is taken, but is not read.
    pub read: u32,
    pub has_ended: bool,
    pub is_closed: bool,
}

impl Stream {
    /// The items that have been taken and have yet to arrive.
    pub fn awaited_items(self, task: RecordId) -> impl Iterator<Item = RecordId> {
        (self.arrived + 1..=self.taken).map(move |item| RecordId { item, ..task })
    }
}

/// These methods track the items of each stream. Each method that changes a stream returns the stream's new state.
impl Streams {
    pub fn open(&mut self, serial: u64) {
        self.all.insert(serial, Stream::default());
    }

    pub fn get(&self, serial: u64) -> Option<Stream> {
        self.all.get(&serial).copied()
    }

    pub fn take_item(&mut self, serial: u64) -> Option<Stream> {
        self.update(serial, |stream| stream.taken += 1)
    }

    /// Returns `None` unless this is the next item. A retry yields again what an earlier attempt has yielded already.
    pub fn accept_item(&mut self, item: RecordId) -> Option<Stream> {
        self.get(item.serial).filter(|stream| item.item == stream.arrived + 1)?;
        self.update(item.serial, |stream| stream.arrived += 1)
    }

    pub fn close(&mut self, ctx: &mut Context, serial: u64) -> Option<Stream> {
        for worker in self.subscribers.remove(&serial).unwrap_or_default() {
            send_read_count(ctx, worker, serial, u32::MAX);
        }
        self.update(serial, |stream| stream.is_closed = true)
    }

    pub fn end(&mut self, serial: u64) -> Option<Stream> {
        self.update(serial, |stream| stream.has_ended = true)
    }

    fn update(&mut self, serial: u64, change: impl FnOnce(&mut Stream)) -> Option<Stream> {
        let stream = self.all.get_mut(&serial)?;
        change(stream);
        if stream.has_ended && stream.is_closed { self.all.remove(&serial) } else { Some(*stream) }
    }

    pub fn check_invariants(&self, ctx: &Context, table: &TaskTable) {
        let is_open = |serial: &u64| self.get(*serial).is_some_and(|stream| !stream.is_closed);
        assert!(self.subscribers.keys().all(is_open), "a generator waits for the reader of a closed stream");
        for (&serial, stream) in &self.all {
            assert_eq!(stream.has_ended, table.get(ctx.own_record(serial)).is_none(), "a stream ends with its task");
        }
    }
}

/// These methods report how many items have been read, to the generators that have backpressure.
impl Streams {
    pub fn subscribe(&mut self, ctx: &mut Context, worker: OwnerId, serial: u64) {
        let Some(stream) = self.get(serial).filter(|stream| !stream.is_closed) else {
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
