//! How much CPU time a node can get, which nodes compare in order to find a slow machine.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The share of its CPUs that a node can get when it asks for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Speed(u8);

impl Speed {
    pub const fn percent(percent: u8) -> Self {
        Self(percent)
    }

    pub const fn as_percent(self) -> u8 {
        self.0
    }

    /// Returns the speed of a node that got `used` of each of its CPUs during `elapsed`.
    pub fn of(used: Duration, elapsed: Duration) -> Self {
        Self((100.0 * used.div_duration_f32(elapsed)).min(100.0) as u8)
    }
}
