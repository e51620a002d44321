//! Writes warnings to standard error on a thread of their own.
//!
//! Standard error may be a pipe that nobody reads, or a file on a stalled disk. A thread that waited for it could not
//! serve the link, and the process would fall silent. Python's logging is not used, because it would need the GIL.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Instant;
use std::{io, mem, thread};

use crate::sync::lock;
use crate::threads;

/// Warnings beyond this many are only counted until standard error takes some.
const MOST_UNWRITTEN: usize = 1024;

#[derive(Debug, Default)]
pub struct Warnings {
    queue: Mutex<Queue>,
    emptied: Condvar,
}

#[derive(Debug, Default)]
struct Queue {
    unwritten: VecDeque<String>,
    omitted: usize,
    has_writer: bool,
}

impl Warnings {
    /// Queues a warning, and never waits. If no thread can be started, the next warning tries again.
    pub fn add(self: &Arc<Self>, warning: String) {
        let mut queue = lock(&self.queue);
        if queue.unwritten.len() < MOST_UNWRITTEN {
            queue.unwritten.push_back(warning);
        } else {
            queue.omitted += 1;
        }
        if !queue.has_writer {
            let warnings = Arc::clone(self);
            let writer = thread::Builder::new().name("treadle-warn".into());
            queue.has_writer = writer.spawn(move || warnings.write_all()).is_ok();
        }
    }

    /// Waits until every warning has been written, or the deadline passes.
    pub fn finish_by(&self, deadline: Instant) {
        let longest = deadline.saturating_duration_since(Instant::now());
        drop(self.emptied.wait_timeout_while(lock(&self.queue), longest, |queue| queue.has_writer));
    }

    fn write_all(&self) {
        threads::block_signals();
        while let Some(warning) = self.next() {
            write(&warning);
        }
        self.emptied.notify_all();
    }

    fn next(&self) -> Option<String> {
        let mut queue = lock(&self.queue);
        let next = queue.unwritten.pop_front().or_else(|| {
            let omitted = mem::take(&mut queue.omitted);
            (omitted > 0).then(|| format!("{omitted} more warnings were left out, because standard error was blocked"))
        });
        queue.has_writer = next.is_some();
        next
    }
}

/// Writes to the descriptor itself, because a forked child would inherit the standard library's lock on it.
fn write(warning: &str) {
    let line = format!("treadle: warning: {warning}\n");
    let mut rest = line.as_bytes();
    while let Ok(written @ 1..) = rustix::io::write(io::stderr(), rest) {
        rest = &rest[written..];
    }
}
