//! Where dropped refs wait for the owner. Python may drop one at any moment, the collector included, so dropping
//! touches nothing but this queue.

use std::collections::VecDeque;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use smallvec::SmallVec;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::{OperationId, RecordId, Span};

use crate::clock::{self, Alarm};
use crate::lock;

/// Long enough that a loop which drops a ref each time round never wakes the background thread for it.
const LINGER: Duration = Duration::from_millis(5);
const BATCH: usize = 2048;

/// The number of the one ledger that is open, or zero. Closing is a single store, so a forked child can do it.
static OPEN: AtomicU64 = AtomicU64::new(0);

#[derive(Debug)]
pub enum Dropped {
    Refs(Span),
    Stream(RecordId),
    OperationId(OperationId),
}

impl Dropped {
    pub fn apply(self, owner: &mut Owner) {
        match self {
            Self::Refs(span) => owner.release(span),
            Self::Stream(task) => owner.close_stream(task),
            Self::OperationId(operation) => owner.forget(operation),
        }
    }
}

/// The part of a session that its refs keep alive. It is open for as long as the session is in use.
#[derive(Debug)]
pub struct Ledger {
    number: u64,
    /// No longer than the number of refs that existed, and far shorter if neighbours go together.
    dropped: Mutex<VecDeque<Dropped>>,
    pub alarm: Alarm,
}

impl Ledger {
    /// Closes any other.
    pub fn open() -> io::Result<Self> {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        let number = NEXT.fetch_add(1, Ordering::Relaxed);
        let ledger = Self { number, dropped: Mutex::default(), alarm: Alarm::new()? };
        OPEN.store(number, Ordering::SeqCst);
        Ok(ledger)
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        OPEN.load(Ordering::SeqCst) == self.number
    }

    pub fn close(&self) {
        let _already_closed = OPEN.compare_exchange(self.number, 0, Ordering::SeqCst, Ordering::SeqCst);
    }

    /// For a forked child, whose copies of the parent's locks may be held for ever.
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
            self.alarm.ring_by(clock::now() + LINGER);
        }
    }

    /// The oldest drops, and whether there are more.
    pub fn take(&self) -> (SmallVec<[Dropped; 4]>, bool) {
        let mut dropped = lock(&self.dropped);
        let count = dropped.len().min(BATCH);
        let batch = dropped.drain(..count).collect();
        let more = !dropped.is_empty();
        if !more {
            dropped.shrink_to(BATCH);
        }
        (batch, more)
    }
}

/// Grows `span` at either end, since Python clears a list from the back.
fn join(span: &mut Span, other: Span) -> bool {
    let touching = (span.end == other.start || other.end == span.start) && span.record == other.record;
    if touching {
        (span.start, span.end) = (span.start.min(other.start), span.end.max(other.end));
    }
    touching
}
