//! The queue in which dropped refs, streams and operations wait until the owner is told of them.
//!
//! Python may drop a ref at any moment, even from the garbage collector in the middle of another call. So dropping
//! touches nothing but this queue, and never takes the owner's lock. The background thread empties the queue within a
//! few milliseconds, unless another thread does so first.

use std::collections::VecDeque;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use smallvec::SmallVec;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::{OperationId, RecordId, Span};

use crate::clock::{self, Alarm};
use crate::sync::lock;
use crate::timing::LONGEST_WAIT_OF_A_DROP;

const BATCH: usize = 2048;

/// The number of the one queue that is open, or zero. Closing a queue is a single store, so a forked child can do it.
static OPEN: AtomicU64 = AtomicU64::new(0);

/// Something that Python no longer holds, and that the owner must release.
#[derive(Debug)]
pub enum Dropped {
    Refs(Span),
    Stream(RecordId),
    Operation(OperationId),
}

impl Dropped {
    pub fn apply(self, owner: &mut Owner) {
        match self {
            Self::Refs(span) => owner.release(span),
            Self::Stream(task) => owner.close_stream(task),
            Self::Operation(operation) => owner.forget(operation),
        }
    }
}

/// The only part of a session that refs keep alive. The queue is open for exactly as long as its session is connected,
/// so a ref whose queue is closed is stale.
#[derive(Debug)]
pub struct DropQueue {
    number: u64,
    /// Drops in the order in which they happened. Drops of neighbouring refs are merged into one span, so there are
    /// never more entries than there were refs, and usually far fewer.
    dropped: Mutex<VecDeque<Dropped>>,
    /// Wakes the session's background thread. It is kept here because a dropped ref must be able to set it.
    pub alarm: Alarm,
}

impl DropQueue {
    /// Opens a new queue, and so closes the queue of any earlier session.
    pub fn open() -> io::Result<Self> {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        let number = NEXT.fetch_add(1, Ordering::Relaxed);
        let queue = Self { number, dropped: Mutex::default(), alarm: Alarm::new()? };
        OPEN.store(number, Ordering::SeqCst);
        Ok(queue)
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        OPEN.load(Ordering::SeqCst) == self.number
    }

    pub fn close(&self) {
        let _already_closed = OPEN.compare_exchange(self.number, 0, Ordering::SeqCst, Ordering::SeqCst);
    }

    /// Closes the parent's queue in a forked child. This takes no lock, because the child's copies of the parent's
    /// locks may stay held for ever.
    pub fn close_inherited() {
        OPEN.store(0, Ordering::SeqCst);
    }

    pub fn release(&self, span: Span) {
        self.push(Dropped::Refs(span));
    }

    pub fn push(&self, item: Dropped) {
        if !self.is_open() {
            return;
        }
        let mut dropped = lock(&self.dropped);
        if let (Some(Dropped::Refs(last)), Dropped::Refs(span)) = (dropped.back_mut(), &item)
            && join(last, *span)
        {
            return;
        }
        dropped.push_back(item);
        if dropped.len() == 1 {
            self.alarm.ring_by(clock::now() + LONGEST_WAIT_OF_A_DROP);
        }
    }

    /// Removes a batch of the oldest drops, and says whether more are left.
    pub fn take(&self) -> (SmallVec<[Dropped; 4]>, bool) {
        let mut dropped = lock(&self.dropped);
        if dropped.is_empty() {
            return (SmallVec::new(), false);
        }
        let count = dropped.len().min(BATCH);
        let batch = dropped.drain(..count).collect();
        let more = !dropped.is_empty();
        if !more {
            dropped.shrink_to(BATCH);
        }
        (batch, more)
    }
}

/// Extends `span` with `other` if the two are adjacent, and says whether it did. `other` may be at either end, because
/// Python clears a list from the back.
fn join(span: &mut Span, other: Span) -> bool {
    let touching = (span.end == other.start || other.end == span.start) && span.record == other.record;
    if touching {
        (span.start, span.end) = (span.start.min(other.start), span.end.max(other.end));
    }
    touching
}
