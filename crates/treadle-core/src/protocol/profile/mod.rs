//! Where a job's time went, by function.
//!
//! Each report on an attempt carries its [`Usage`]. The attempt's owner adds that to its [`Measurements`], which workers pass on
//! to their driver. The driver sums them up in a [`Profile`], which has a bounded size and is kept in the job history. See
//! journal/job-profiles.md.

mod histogram;
mod measurements;
mod node_speeds;
mod timeline;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::measurements::{Measurements, Run};
pub use self::timeline::Timeline;

/// What an attempt used, apart from its run time. Its worker and its node each fill in what they know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The arguments, the inputs, and what the task got while it ran.
    pub input_kib: u32,
    /// The most that the worker is known to have used during the attempt, or zero.
    pub memory_mib: u32,
    /// From when the node asked for the inputs until it had them.
    pub fetching: Micros,
    /// The part of the run time that was spent in `get` and `wait`.
    pub blocked: Micros,
    /// From the end of the run until the result had its replicas.
    pub saving: Micros,
}

impl Usage {
    #[inline]
    pub fn unless_zero(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }

    pub fn add_input(&mut self, bytes: usize) {
        self.input_kib = self.input_kib.saturating_add(u32::try_from((bytes + 512) >> 10).unwrap_or(u32::MAX));
    }

    pub fn note_memory(&mut self, bytes: u64) {
        self.memory_mib = self.memory_mib.max((bytes >> 20) as u32);
    }
}

/// A duration in four bytes. It stops at 71 minutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Micros(pub u32);

impl From<Duration> for Micros {
    fn from(duration: Duration) -> Self {
        Self(duration.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

/// Profiles are saved as JSON in the job history, so give any new field `#[serde(default)]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub functions: Vec<FunctionProfile>,
    /// All that nodes wrote to their disks for the job, with its puts and its second replicas.
    pub spilled_bytes: u64,
    /// The part of that which was written because a store was full or memory was short. Nothing waits for the rest.
    pub overflowed_bytes: u64,
    #[serde(default)]
    pub time: DriverTime,
}

/// The driver's whole life, by what its job was doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriverTime {
    /// Some task or call was on a node.
    pub tasks_us: u64,
    /// None was unfinished, so the job was in the driver's own code.
    pub driver_us: u64,
    /// The ready tasks were held back for lack of room.
    pub room_us: u64,
    /// The unfinished ones waited for a suitable node, a group, a retry, or another process's objects.
    pub unplaced_us: u64,
}

impl DriverTime {
    pub fn total_us(self) -> u64 {
        self.tasks_us + self.driver_us + self.room_us + self.unplaced_us
    }
}

/// Covers the attempts whose workers have reported their end. Times of day count from the driver's start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionProfile {
    pub name: Arc<str>,
    /// Whether it is an actor's constructor or method.
    pub is_of_actor: bool,
    pub attempts: u64,
    pub running_us: Spread,
    /// From when the inputs were ready until the attempt began, without `fetching_us`.
    pub queued_us: Spread,
    /// Fetching inputs, and waiting in `get` and `wait`.
    pub fetching_us: Spread,
    pub saving_us: Spread,
    pub input_bytes: Spread,
    /// Covers only the attempts whose memory is known.
    pub memory_bytes: Spread,
    /// The further attempts that were killed for memory, and how long they had run in all.
    #[serde(default)]
    pub memory_kills: u64,
    #[serde(default)]
    pub killed_us: u64,
    pub spilled_bytes: u64,
    pub first_start_us: u64,
    pub last_end_us: u64,
    pub timeline: Timeline,
    pub longest: Option<NotableRun<String>>,
    /// The attempt with the most input.
    pub largest: Option<NotableRun<String>>,
    pub slow_node: Option<SlowNode>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    /// This is right to within about 3%.
    pub median: u64,
    pub max: u64,
    pub total: u64,
}

/// `Node` is a node's id, or its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotableRun<Node> {
    pub node: Node,
    pub running_us: u64,
    pub fetching_us: u64,
    pub input_bytes: u64,
    pub end_us: u64,
}

/// A node that ran a function more slowly than chance or the size of its inputs explains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowNode {
    pub node: String,
    pub attempts: u64,
    /// What an attempt typically took there, as a percentage of what it would have taken elsewhere.
    pub time_percent: u64,
    /// What those attempts would have saved together.
    pub excess_us: u64,
    /// How many more nodes were slow, but cost less.
    pub other_slow_nodes: u64,
}

impl Profile {
    /// Returns about how much memory or disk the profile takes.
    pub fn bytes(&self) -> usize {
        const BYTES_OF_A_FUNCTION: usize = 1536;
        self.functions.iter().map(|function| BYTES_OF_A_FUNCTION + function.name.len()).sum()
    }
}
