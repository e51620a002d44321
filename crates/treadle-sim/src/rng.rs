//! The seeded random number generator, which is the simulator's only source of randomness.

use std::ops::Range;
use std::time::Duration;

#[derive(Debug)]
pub struct Rng(fastrand::Rng);

impl Rng {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    pub fn bits(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn within(&mut self, range: Range<u32>) -> u32 {
        self.0.u32(range)
    }

    pub fn one_in(&mut self, odds: u32) -> bool {
        self.within(0..odds) == 0
    }

    pub fn index(&mut self, count: usize) -> Option<usize> {
        (count > 0).then(|| self.within(0..count as u32) as usize)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        self.index(choices.len()).map(|index| choices[index].clone())
    }

    pub fn of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.within(0..N as u32) as usize]
    }

    /// Returns a random subset of at most `most` choices, in their original order.
    pub fn some<T>(&mut self, mut choices: Vec<T>, most: u32) -> Vec<T> {
        let count = self.within(0..most + 1) as usize;
        while choices.len() > count {
            choices.remove(self.within(0..choices.len() as u32) as usize);
        }
        choices
    }

    /// Draws a duration from a range of microseconds, with every order of magnitude about equally likely.
    pub fn micros(&mut self, range: Range<u64>) -> Duration {
        let doublings = self.within(0..(range.end / range.start).ilog2() + 1);
        let ceiling = (range.end >> doublings).max(range.start + 1);
        Duration::from_micros(self.0.u64((ceiling / 2).max(range.start)..ceiling))
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        self.micros(range.start * 1000..range.end * 1000)
    }
}
