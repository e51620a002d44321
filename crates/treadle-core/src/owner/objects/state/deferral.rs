//! Deferred registration: a worker that borrows from many owners waits a while before it registers its borrows.
//!
//! A task that reads a piece from each of hundreds of owners will most likely drop all of those refs when it ends.
//! Registering with each owner would cost several times what the reads do, on a machine that is busy already.

use crate::protocol::time::Time;
use crate::protocol::timing::DEFER_BORROWS_FOR;

const DEFER_FROM_SOURCES: usize = 16;

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum RegistrationDeferral {
    #[default]
    FewSources,
    Until(Time),
    Over,
}

impl RegistrationDeferral {
    /// A read that began during the deferral prolongs it until that read ends.
    pub fn tick(&mut self, now: Time, sources: usize, oldest_read: impl FnOnce() -> Option<Time>) {
        *self = match *self {
            Self::FewSources if sources >= DEFER_FROM_SOURCES => Self::Until(now + DEFER_BORROWS_FOR),
            Self::Until(end) if end <= now && oldest_read().is_none_or(|since| since >= end) => Self::Over,
            unchanged => unchanged,
        };
    }

    /// One task's refs may be dropped and the next task's taken between two ticks, so the reset cannot wait for a tick.
    pub fn on_source_removed(&mut self, sources: usize) {
        if sources < DEFER_FROM_SOURCES {
            *self = Self::FewSources;
        }
    }

    pub fn is_active(self) -> bool {
        matches!(self, Self::Until(_))
    }
}
