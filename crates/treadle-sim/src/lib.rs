//! The real [`Node`](treadle_core::node::Node) and [`Owner`](treadle_core::owner::Owner) in a simulated world.
//!
//! One seed picks a cluster, the programs that run on it and the faults that befall it, and replays exactly.
//!
//! - `world` is everything around the two machines: the clock, links, daemons, processes, disks and faults.
//! - `python` is what users' programs do, chosen at random.
//! - `oracle` is the truth, which no party sees. It holds what programs are told against the promises.
//! - `lockstep` stands apart: it counts what thousands of nodes cost, idle and in the main job.
//!
//! A broken promise is a panic, just as a broken invariant in the core is, and [`run`] reports either.

#![forbid(unsafe_code)]

mod event_queue;
mod lockstep;
mod oracle;
mod plan;
mod python;
mod rng;
mod trace;
mod world;

use std::panic::{self, AssertUnwindSafe};

pub use lockstep::{Growth, Shuffled, grow, shuffle};
pub use oracle::{AllowedError, AllowedErrorCounts, RunStats};
pub use plan::{Fault, FaultProfile};
use trace::Trace;
use world::World;

/// How one seed went.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub seed: u64,
    pub fault_profile: FaultProfile,
    /// The kinds of fault that had struck by the end.
    pub faults: Vec<Fault>,
    /// What was checked, or the first thing that went wrong.
    pub verdict: Result<RunStats, String>,
    /// Everything that happened, a line each. Empty unless it was asked for.
    pub trace: String,
}

pub fn run(seed: u64, traced: bool) -> Run {
    let mut world = World::new(seed, Trace::new(traced));
    let verdict = panic::catch_unwind(AssertUnwindSafe(|| world.run())).map_err(|panic| {
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic with no message").to_owned()
    });
    if verdict.is_err() {
        world.note_every_state();
    }
    Run {
        seed,
        fault_profile: FaultProfile::of(seed),
        faults: world.faults_so_far(),
        verdict,
        trace: world.into_trace(),
    }
}
