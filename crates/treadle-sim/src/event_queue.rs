//! The simulated clock and its queue of future events. Time moves only when the next event is taken from the queue.

use std::collections::BTreeMap;
use std::time::Duration;

use treadle_core::protocol::time::Time;

#[derive(Debug)]
pub struct EventQueue<T> {
    now: Time,
    added: u64,
    /// Events that are due at the same time are taken in the order in which they were added.
    entries: BTreeMap<(Time, u64), T>,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self { now: Time(0), added: 0, entries: BTreeMap::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn at(&mut self, time: Time, entry: T) {
        self.added += 1;
        self.entries.insert((time.max(self.now), self.added), entry);
    }

    pub fn after(&mut self, delay: Duration, entry: T) {
        self.at(self.now + delay, entry);
    }

    /// Removes the earliest event, and moves the clock to its time.
    pub fn advance(&mut self) -> Option<T> {
        let ((time, _), entry) = self.entries.pop_first()?;
        self.now = time;
        Some(entry)
    }
}

/// The time at which a node or a process next runs. Of several requested wake-ups, only the earliest is kept.
#[derive(Debug, Default)]
pub struct WakeTimer {
    set_for: Option<Time>,
    paused_until: Time,
}

impl WakeTimer {
    /// Requests a wake-up. Returns the time to put on the event queue, or `None` if a wake-up is already due by then.
    pub fn set(&mut self, time: Time) -> Option<Time> {
        let time = time.max(self.paused_until);
        self.set_for.is_none_or(|set_for| time < set_for).then(|| *self.set_for.insert(time))
    }

    /// Returns whether the wake-up is due, and clears it if so. Superseded entries on the event queue get `false`.
    pub fn fires(&mut self, now: Time) -> bool {
        self.set_for.take_if(|set_for| *set_for <= now).is_some()
    }

    /// Cancels the pending wake-up and delays later ones until `until`. The caller must then call `set` again.
    pub fn pause(&mut self, until: Time) {
        self.paused_until = self.paused_until.max(until);
        self.set_for = None;
    }

    pub fn is_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }
}
