//! The only clock: what happens next, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use treadle_core::protocol::time::Time;

#[derive(Debug)]
pub struct EventQueue<T> {
    now: Time,
    added: u64,
    /// Ties go to whatever was added first.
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

    /// Moves the clock to the next entry.
    pub fn advance(&mut self) -> Option<T> {
        let ((time, _), entry) = self.entries.pop_first()?;
        self.now = time;
        Some(entry)
    }
}

/// When a process next gets a turn. It may be asked for many times over, and only the earliest counts.
#[derive(Debug, Default)]
pub struct WakeTimer {
    set_for: Option<Time>,
    paused_until: Time,
}

impl WakeTimer {
    /// The time to put on the agenda, unless a turn is coming by then anyway.
    pub fn set(&mut self, time: Time) -> Option<Time> {
        let time = time.max(self.paused_until);
        self.set_for.is_none_or(|set_for| time < set_for).then(|| *self.set_for.insert(time))
    }

    /// Whether this entry on the agenda is the one that counts.
    pub fn fires(&mut self, now: Time) -> bool {
        self.set_for.take_if(|set_for| *set_for <= now).is_some()
    }

    /// The caller must set the alarm again.
    pub fn pause(&mut self, until: Time) {
        self.paused_until = self.paused_until.max(until);
        self.set_for = None;
    }

    pub fn is_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }
}
