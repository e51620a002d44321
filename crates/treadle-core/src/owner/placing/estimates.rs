//! How long each function has lately taken, which decides how many of its tasks are sent at once, and where.

use std::time::Duration;

use crate::Map;
use crate::protocol::ids::FunctionId;

/// A task that is shorter than this takes less time than starting a worker for it.
const SHORT: Duration = Duration::from_millis(5);
const MOST_ESTIMATES: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Estimates(Map<FunctionId, Estimate>);

#[derive(Clone, Copy, Debug)]
struct Estimate {
    usual: Duration,
    /// The least that it has taken of late, which is what it takes when nothing else wants the core.
    undisturbed: Duration,
}

impl Estimates {
    pub fn usual(&self, function: FunctionId) -> Option<Duration> {
        self.0.get(&function).map(|estimate| estimate.usual)
    }

    /// What it takes when nothing else wants the core, if that is short.
    pub fn if_short(&self, function: FunctionId) -> Option<Duration> {
        Some(self.0.get(&function)?.undisturbed).filter(|&time| time < SHORT)
    }

    pub fn note(&mut self, function: FunctionId, took: Duration) {
        if self.0.len() >= MOST_ESTIMATES {
            self.0.clear();
        }
        // One task that the kernel put aside for a while must not make the rest look long for ever after.
        let Estimate { usual, undisturbed } =
            self.0.entry(function).or_insert(Estimate { usual: took, undisturbed: took });
        *usual = if took < *usual { (*usual + took) / 2 } else { (*usual * 7 + took) / 8 };
        *undisturbed = took.min(*undisturbed * 5 / 4);
    }
}
