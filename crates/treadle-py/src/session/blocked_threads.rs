//! The table of Python threads that are blocked in a call, by the event that each is waiting for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};

use smallvec::SmallVec;
use treadle_core::Map;
use treadle_core::protocol::ids::OperationId;

use super::link::Link;

/// The event that a blocked thread is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WakeKey {
    /// The owner has news of this operation.
    Operation(OperationId),
    /// A worker's main loop has something to do: start a task, pass on a cancellation, or exit.
    WorkerLoop,
    /// The node has copied the steps of a deposit, so there may be room for more.
    Receipt,
}

#[derive(Debug)]
pub struct BlockedThread {
    thread: Thread,
    woken: AtomicBool,
    /// Whether the thread is the link's leader, which sleeps on the socket. Any other blocked thread is parked.
    is_leader: AtomicBool,
}

impl BlockedThread {
    pub fn is_woken(&self) -> bool {
        self.woken.load(Ordering::SeqCst)
    }

    /// Records how this thread must be woken. To miss no wake-up, check [`Self::is_woken`] after this, before sleeping.
    pub fn set_is_leader(&self, is_leader: bool) {
        self.is_leader.store(is_leader, Ordering::SeqCst);
    }

    pub fn wake(&self, link: &Link) {
        self.woken.store(true, Ordering::SeqCst);
        if self.thread.id() == thread::current().id() {
            return;
        }
        if self.is_leader.load(Ordering::SeqCst) {
            link.wake_leader();
        } else {
            self.thread.unpark();
        }
    }
}

type Row = SmallVec<[Arc<BlockedThread>; 1]>;

/// Each thread has at most one entry.
#[derive(Debug, Default)]
pub struct BlockedThreads(Map<WakeKey, Row>);

impl BlockedThreads {
    pub fn add_this_thread(&mut self, key: WakeKey) -> Arc<BlockedThread> {
        let blocked =
            Arc::new(BlockedThread { thread: thread::current(), woken: false.into(), is_leader: false.into() });
        self.0.entry(key).or_default().push(Arc::clone(&blocked));
        blocked
    }

    pub fn remove(&mut self, key: WakeKey, blocked: &Arc<BlockedThread>) {
        let mut row = self.take(key);
        row.retain(|other| !Arc::ptr_eq(other, blocked));
        if !row.is_empty() {
            self.0.insert(key, row);
        }
    }

    pub fn take(&mut self, key: WakeKey) -> Row {
        self.0.remove(&key).unwrap_or_default()
    }

    pub fn take_all(&mut self) -> Vec<Arc<BlockedThread>> {
        self.0.drain().flat_map(|(_, row)| row).collect()
    }
}
