//! How busy a function was over time, in a fixed number of steps that grow with the job.

use std::ops::Range;

use serde::{Deserialize, Serialize};

const MOST_STEPS: u64 = 64;
const SHORTEST_STEP_US: u64 = 1 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// This is a power of two.
    pub step_us: u64,
    /// The time that attempts ran in each step, together.
    pub busy_us: Vec<u64>,
}

impl Default for Timeline {
    fn default() -> Self {
        Self { step_us: SHORTEST_STEP_US, busy_us: Vec::new() }
    }
}

impl Timeline {
    /// Spreads `busy_us` evenly over a period.
    #[inline]
    pub(super) fn add(&mut self, period: Range<u64>, busy_us: u64) {
        let shift = self.step_us.trailing_zeros();
        match self.busy_us.get_mut((period.end >> shift) as usize) {
            Some(step) if period.start >> shift == period.end >> shift => *step += busy_us,
            _ => self.add_across_steps(period, busy_us),
        }
    }

    fn add_across_steps(&mut self, Range { mut start, end }: Range<u64>, mut busy_us: u64) {
        while end / self.step_us >= MOST_STEPS {
            self.busy_us = self.busy_us.chunks(2).map(|pair| pair.iter().sum()).collect();
            self.step_us *= 2;
        }
        let last = (end / self.step_us) as usize;
        self.busy_us.resize(self.busy_us.len().max(last + 1), 0);
        for step in (start / self.step_us) as usize..last {
            let next = (step as u64 + 1) * self.step_us;
            let share = (u128::from(busy_us) * u128::from(next - start) / u128::from(end - start)) as u64;
            self.busy_us[step] += share;
            (start, busy_us) = (next, busy_us - share);
        }
        self.busy_us[last] += busy_us;
    }

    /// Adds another process's timeline, all of whose runs lie in `period`. `convert` gives its times by this one's clock.
    pub(super) fn merge(&mut self, other: &Self, period: Range<u64>, convert: impl Fn(u64) -> u64) {
        for (step, &busy_us) in (0..).zip(&other.busy_us).filter(|(_, busy_us)| **busy_us > 0) {
            let edge = |step: u64| convert((step * other.step_us).max(period.start).min(period.end));
            self.add(edge(step)..edge(step + 1), busy_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_job_keeps_every_microsecond_in_few_steps() {
        let (mut timeline, hour) = (Timeline::default(), 3_600_000_000);
        (0..1000).for_each(|nth| timeline.add(nth * 700..nth * 700 + 333, 333));
        timeline.add(hour..24 * hour, 23 * hour);
        assert!(timeline.busy_us.len() as u64 <= MOST_STEPS);
        assert_eq!((timeline.busy_us[0], timeline.busy_us[9]), (333_000, timeline.step_us));
        assert_eq!(timeline.busy_us.iter().sum::<u64>(), 23 * hour + 333_000);
    }
}
