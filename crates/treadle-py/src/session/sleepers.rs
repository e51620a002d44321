//! Python threads that are blocked, and how to wake each.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};

use smallvec::SmallVec;
use treadle_core::Map;

use super::link::Link;
use super::waiting::Bell;

#[derive(Debug)]
pub struct Sleeper {
    thread: Thread,
    woken: AtomicBool,
    /// A leader sleeps on the socket; the others are parked.
    leading: AtomicBool,
}

impl Sleeper {
    pub fn is_woken(&self) -> bool {
        self.woken.load(Ordering::SeqCst)
    }

    /// Look at [`Self::is_woken`] after this and before sleeping.
    pub fn set_leading(&self, leading: bool) {
        self.leading.store(leading, Ordering::SeqCst);
    }

    pub fn wake(&self, link: &Link) {
        self.woken.store(true, Ordering::SeqCst);
        if self.thread.id() == thread::current().id() {
            return;
        }
        if self.leading.load(Ordering::SeqCst) {
            link.ring_leader();
        } else {
            self.thread.unpark();
        }
    }
}

type Row = SmallVec<[Arc<Sleeper>; 1]>;

/// At most one entry for each thread.
#[derive(Debug, Default)]
pub struct Sleepers(Map<Bell, Row>);

impl Sleepers {
    pub fn add_this_thread(&mut self, bell: Bell) -> Arc<Sleeper> {
        let sleeper = Arc::new(Sleeper { thread: thread::current(), woken: false.into(), leading: false.into() });
        self.0.entry(bell).or_default().push(Arc::clone(&sleeper));
        sleeper
    }

    pub fn remove(&mut self, bell: Bell, sleeper: &Arc<Sleeper>) {
        let mut row = self.take(bell);
        row.retain(|other| !Arc::ptr_eq(other, sleeper));
        if !row.is_empty() {
            self.0.insert(bell, row);
        }
    }

    pub fn take(&mut self, bell: Bell) -> Row {
        self.0.remove(&bell).unwrap_or_default()
    }

    pub fn take_all(&mut self) -> Vec<Arc<Sleeper>> {
        self.0.drain().flat_map(|(_, row)| row).collect()
    }
}
