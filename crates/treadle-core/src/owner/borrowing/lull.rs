//! Deferred registration: a worker that borrows from many owners waits a while before it registers its holds.
//!
//! A task that reads a piece from each of hundreds of owners will most likely drop them all when it ends. Registering with
//! each would cost several times what the reads do, on a machine that is busy already.

use crate::protocol::time::Time;
use crate::protocol::timing::DEFER_BORROWS_FOR;

const MANY_LENDERS: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Lull {
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    FewLenders,
    Until(Time),
    Over,
}

impl Lull {
    /// A read that began in the lull keeps it up.
    pub fn tick(&mut self, now: Time, lenders: usize, oldest_read: impl FnOnce() -> Option<Time>) {
        self.stage = match self.stage {
            Stage::FewLenders if lenders >= MANY_LENDERS => Stage::Until(now + DEFER_BORROWS_FOR),
            Stage::Until(end) if end <= now && oldest_read().is_none_or(|since| since >= end) => Stage::Over,
            stage => stage,
        };
    }

    /// One task's refs may be dropped and the next one's taken between two ticks.
    pub fn lost_a_lender(&mut self, lenders: usize) {
        if lenders < MANY_LENDERS {
            self.stage = Stage::FewLenders;
        }
    }

    pub fn is_on(&self) -> bool {
        matches!(self.stage, Stage::Until(_))
    }
}
