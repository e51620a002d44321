//! How long each function has lately taken, which decides how many of its tasks are sent at once, and where.

use std::time::Duration;

use crate::Map;
use crate::protocol::ids::FunctionId;
use crate::protocol::timing::SHORT_TASK_BELOW;

const MOST_ESTIMATES: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Estimates(Map<FunctionId, Estimate>);

#[derive(Clone, Copy, Debug)]
struct Estimate {
    usual: Duration,
    /// The least that the function has lately taken, which is what it takes when nothing else wants the core.
    undisturbed: Duration,
}

impl Estimates {
    pub fn usual(&self, function: FunctionId) -> Option<Duration> {
        self.0.get(&function).map(|estimate| estimate.usual)
    }

    /// What the function takes when nothing else wants the core, if that is short.
    pub fn if_short(&self, function: FunctionId) -> Option<Duration> {
        Some(self.0.get(&function)?.undisturbed).filter(|&time| time < SHORT_TASK_BELOW)
    }

    /// Updates a function's estimates with the run time of one more task.
    pub fn note(&mut self, function: FunctionId, took: Duration) {
        if self.0.len() >= MOST_ESTIMATES {
            self.0.clear();
        }
        // One task that the kernel put aside for a while must not make the rest look long for ever after.
        let Estimate { usual, undisturbed } =
            self.0.entry(function).or_insert(Estimate { usual: took, undisturbed: took });
        *usual = if took < *usual { (*usual + took) / 2 } else { (*usual * 7 + took) / 8 };
        // On a saturated core most runs of a short task wait for a few turns of other threads, so those count for little.
        let step = (*undisturbed / 4).min(took.saturating_sub(*undisturbed) / 64);
        *undisturbed = took.min(*undisturbed + step);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_function_stays_short_while_its_runs_are_disturbed_but_not_once_they_are_long() {
        let is_short_after = |runs: usize, millis: u64| {
            let (mut estimates, function) = (Estimates::default(), FunctionId([0; 16]));
            estimates.note(function, Duration::from_millis(1));
            (0..runs).for_each(|_| estimates.note(function, Duration::from_millis(millis)));
            estimates.if_short(function).is_some()
        };
        assert!(is_short_after(30, 8));
        assert!(!is_short_after(8, 1000));
    }
}
