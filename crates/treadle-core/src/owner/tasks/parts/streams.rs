//! How far each generator task has got, and how far its caller has read. Items are numbered from one.

use super::table::TaskTable;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::RecordId;

/// By the task's serial. A stream is kept until its task has ended and its caller has closed it.
#[derive(Debug, Default)]
pub struct Streams(Map<u64, Stream>);

/// The stream has one ref to each item that has arrived and has not been taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stream {
    pub arrived: u32,
    /// The caller may take an item before it arrives.
    pub taken: u32,
    pub has_ended: bool,
    pub is_closed: bool,
}

impl Stream {
    /// The items that have been taken and have yet to arrive.
    pub fn awaited_items(self, task: RecordId) -> impl Iterator<Item = RecordId> {
        (self.arrived + 1..=self.taken).map(move |item| RecordId { item, ..task })
    }
}

/// Each method that changes a stream returns its new state.
impl Streams {
    pub fn open(&mut self, serial: u64) {
        self.0.insert(serial, Stream::default());
    }

    pub fn get(&self, serial: u64) -> Option<Stream> {
        self.0.get(&serial).copied()
    }

    pub fn take_item(&mut self, serial: u64) -> Option<Stream> {
        self.update(serial, |stream| stream.taken += 1)
    }

    /// Returns `None` unless this is the next item. A retry yields again what an earlier attempt has yielded already.
    pub fn accept_item(&mut self, item: RecordId) -> Option<Stream> {
        self.get(item.serial).filter(|stream| item.item == stream.arrived + 1)?;
        self.update(item.serial, |stream| stream.arrived += 1)
    }

    pub fn close(&mut self, serial: u64) -> Option<Stream> {
        self.update(serial, |stream| stream.is_closed = true)
    }

    pub fn end(&mut self, serial: u64) -> Option<Stream> {
        self.update(serial, |stream| stream.has_ended = true)
    }

    fn update(&mut self, serial: u64, change: impl FnOnce(&mut Stream)) -> Option<Stream> {
        let stream = self.0.get_mut(&serial)?;
        change(stream);
        if stream.has_ended && stream.is_closed { self.0.remove(&serial) } else { Some(*stream) }
    }

    pub fn check_invariants(&self, cx: &Context, table: &TaskTable) {
        for (&serial, stream) in &self.0 {
            assert_eq!(stream.has_ended, table.get(cx.own_record(serial)).is_none(), "a stream ends with its task");
        }
    }
}
