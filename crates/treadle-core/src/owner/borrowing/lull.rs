//! Leaving lenders alone, when there are many.
//!
//! A task that reads a piece from each of hundreds of owners will most likely drop them all when it ends. Registering with
//! each, and asking after each, would cost several times what the reads do. Worse, it would cost that for as long as the
//! slowest took to answer, and so keep a busy machine from ever catching up. Our node watches those that it is reading from.

use std::time::Duration;

use crate::time::Time;

const MANY_LENDERS: usize = 16;
/// A waiter that comes at the end of this is still told of a silent lender within 30 s of its silence.
const LASTS: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Lull {
    #[default]
    FewLenders,
    /// `None` until the first tick.
    Until(Option<Time>),
    Over,
}

impl Lull {
    pub fn count_lenders(&mut self, lenders: usize) {
        if lenders < MANY_LENDERS {
            *self = Self::FewLenders;
        } else if *self == Self::FewLenders {
            *self = Self::Until(None);
        }
    }

    /// A read that began in the lull keeps it up.
    pub fn tick(&mut self, now: Time, oldest_read: impl FnOnce() -> Option<Time>) {
        if let Self::Until(end) = self
            && *end.get_or_insert(now + LASTS) <= now
            && Some(oldest_read().unwrap_or(now)) >= *end
        {
            *self = Self::Over;
        }
    }

    pub fn is_on(self) -> bool {
        matches!(self, Self::Until(_))
    }
}
