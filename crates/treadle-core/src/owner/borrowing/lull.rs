//! A worker leaves its lenders alone, when there are many.
//!
//! A task that reads a piece from each of hundreds of owners will most likely drop them all when it ends. Registering with
//! each, and asking after each, would cost several times what the reads do. Worse, it would cost that for as long as the
//! slowest took to answer, and so keep a busy machine from ever catching up. Our node watches those that it is reading from.

use std::time::Duration;

use crate::time::Time;

const MANY_LENDERS: usize = 16;
/// Lenders are still asked after this often, so that a silent one is known within 30 s to whoever then comes to wait for it.
const ASK_EVERY: Duration = Duration::from_secs(7);
const LASTS: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Lull {
    stage: Stage,
    /// Since when there have been lenders that were not asked after. Some may outlast many lulls.
    unasked_since: Option<Time>,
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
            Stage::FewLenders if lenders >= MANY_LENDERS => Stage::Until(now + LASTS),
            Stage::Until(end) if end <= now && oldest_read().is_none_or(|since| since >= end) => Stage::Over,
            stage => stage,
        };
    }

    /// One task's refs may be dropped and the next one's taken between two ticks.
    pub fn lost_a_lender(&mut self, lenders: usize) {
        if lenders < MANY_LENDERS {
            self.stage = Stage::FewLenders;
        }
        self.unasked_since.take_if(|_| lenders == 0);
    }

    pub fn is_on(&self) -> bool {
        matches!(self.stage, Stage::Until(_))
    }

    pub fn take_turn_to_ask(&mut self, now: Time) -> bool {
        let is_due = !self.is_on() || now - *self.unasked_since.get_or_insert(now) >= ASK_EVERY;
        self.unasked_since.take_if(|_| is_due);
        is_due
    }
}
