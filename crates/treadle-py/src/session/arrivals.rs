//! Has the link's leader copy the pieces of bulk reads as they arrive. It is blocked anyway, and making a value needs the GIL.
//!
//! The leader copies before it acknowledges, so the channel's window bounds the pages that a read takes in the arena. The
//! background thread therefore stands back meanwhile, but only briefly, since the leader may wait for the GIL for any time.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, OnceLock};

use bytes::Bytes;
use pyo3::prelude::*;
use treadle_core::protocol::time::Time;

use super::Session;
use crate::clock;
use crate::sync::lock;
use crate::timing::{COPIER_STANDS_BACK_FOR, LONGEST_COPY};

static HANDLER: OnceLock<ArrivalHandler> = OnceLock::new();
static HAS_ABANDONED_COPIES: AtomicBool = AtomicBool::new(false);

/// Returns what is to take the place of each piece. Nothing that it returns lies at the arena's addresses.
type CopyOut = fn(Python<'_>, pieces: &[Bytes], arena: &Range<usize>) -> PyResult<Vec<Bytes>>;

/// The part of the work that depends on how values are encoded.
#[derive(Debug)]
pub struct ArrivalHandler {
    pub copy_out: CopyOut,
    pub forget_abandoned: fn(Python<'_>),
}

impl ArrivalHandler {
    pub fn install(self) {
        HANDLER.get_or_init(|| self);
    }
}

/// Call this when the copies of an abandoned read are dropped. Python frees them only when some thread next takes the GIL.
pub fn note_abandoned_copies() {
    HAS_ABANDONED_COPIES.store(true, Ordering::Relaxed);
}

/// Counts the threads that are copying arrivals, or are on their way to do so.
#[derive(Debug, Default)]
pub(super) struct Copiers {
    count: Mutex<usize>,
    latest_began_at: AtomicU64,
    fell: Condvar,
}

/// One thread's duty to call [`Self::copy`].
pub(super) struct Copier<'s>(&'s Session);

impl Copiers {
    /// Waits for the copiers, and returns whether there were any and they have finished.
    pub fn stand_back(&self) -> bool {
        let count = lock(&self.count);
        *count > 0
            && clock::now() - Time(self.latest_began_at.load(Ordering::Relaxed)) < LONGEST_COPY
            && self
                .fell
                .wait_timeout_while(count, COPIER_STANDS_BACK_FOR, |count| *count > 0)
                .is_ok_and(|(count, _)| *count == 0)
    }
}

impl Session {
    /// The leader calls this after it has read, in place of a flush if it returns a copier.
    pub(super) fn copier_if_needed(&self) -> Option<Copier<'_>> {
        (self.state.lock().owner.has_arrivals() || HAS_ABANDONED_COPIES.load(Ordering::Relaxed)).then(|| {
            self.drop_queue.alarm.ring_by(clock::now() + COPIER_STANDS_BACK_FOR);
            self.copiers.latest_began_at.store(clock::now().0, Ordering::Relaxed);
            *lock(&self.copiers.count) += 1;
            Copier(self)
        })
    }
}

impl Copier<'_> {
    pub fn copy(&self, py: Python<'_>) {
        let (session, handler) = (self.0, HANDLER.get().expect("the module installs it"));
        if HAS_ABANDONED_COPIES.swap(false, Ordering::Relaxed) {
            (handler.forget_abandoned)(py);
        }
        let arena = session.link.inbound().arena_addresses();
        let all = session.state.lock().owner.take_arrivals();
        for arrival in all {
            // Pieces for which there is no memory stay as they are, and the call that decodes them gets the error.
            if let Ok(copies) = (handler.copy_out)(py, &arrival.pieces, &arena) {
                session.state.lock().owner.replace_arrival(&arrival, copies);
            }
        }
    }
}

impl Drop for Copier<'_> {
    fn drop(&mut self) {
        *lock(&self.0.copiers.count) -= 1;
        self.0.copiers.fell.notify_one();
    }
}
