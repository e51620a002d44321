//! A deterministic simulator for the real [`Node`](treadle_core::node::Node) and [`Owner`](treadle_core::owner::Owner)
//! state machines.
//!
//! One seed chooses a cluster, the programs that run on it and the faults that are injected, and the same seed always
//! replays the same run. A broken promise is a panic, as a broken invariant in the core is, and [`run`] reports either.
//! The simulator does not run the daemon's I/O code or the Python extension. The black-box check in `check/` covers
//! those.
//!
//! # Map
//!
//! - `plan` turns a seed into a cluster size, a set of API features, the scale of the size thresholds and a list of faults.
//! - `world` simulates everything around the state machines: links, daemons, processes and disks. It runs the main
//!   loop, injects the faults, and checks for leaks at the end.
//! - `python` simulates users' programs, which make random API calls on an `Owner`.
//! - `oracle` records what really happened, which no node or process can see. It checks every value, error and delay
//!   that a program observes against `docs/promises.md`.
//! - `event_queue` and `rng` are the only clock and the only source of randomness. `trace` is the log that a replay
//!   prints.
//! - `job_starts` runs the rules by which a submitted job starts once, under faults and with an oracle of their own.
//! - `lockstep` is a second, simpler simulator with no random faults. It measures what thousands of nodes cost, and
//!   runs hand-written scenarios on large clusters.
//!
//! `tests/seeds.rs` lists the seeds that every change must pass. The other files in `tests/` are hand-written scenarios
//! that random seeds seldom reach.
//!
//! # Where a change goes
//!
//! - A new kind of fault is a variant of [`Fault`], an arm of `World::apply_fault`, and a report to the oracle of what
//!   the fault did.
//! - A new API call is a step in `python/script.rs`, whose result is reported to the oracle.
//! - A new [`AllowedError`] weakens the test, and needs a matching exception in `docs/promises.md`.
//!
//! Drawing one more random number, or one fewer, changes the rest of the run for every seed that reaches that draw.


mod event_queue;
mod job_starts;
mod lockstep;
mod oracle;
mod plan;
mod python;
mod rng;
mod trace;
mod world;

use std::panic::{self, AssertUnwindSafe};

pub use job_starts::{StartStats, job_starts};
pub use lockstep::{Chain, ChainReport, Growth, Night, NightReport, Shuffled, grow, night, shuffle};
pub use oracle::{AllowedError, AllowedErrorCounts, RunStats};
pub use plan::{Fault, FaultProfile};
use trace::Trace;
use world::World;

/// The result of running one seed.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub seed: u64,
    pub fault_profile: FaultProfile,
    /// The kinds of fault that had been injected when the run ended.
    pub faults: Vec<Fault>,
    /// The counts of what was checked if the run passed, or else the message of the first failure.
    pub result: Result<RunStats, String>,
    /// One line for each event. The trace is empty unless the caller asked for it.
    pub trace: String,
}

/// Runs one seed to its end or to its first failure. Tracing does not change how the run goes.
pub fn run(seed: u64, traced: bool) -> Run {
    let mut world = World::new(seed, Trace::new(traced));
    let result = panic::catch_unwind(AssertUnwindSafe(|| world.run())).map_err(|panic| {
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic with no message").to_owned()
    });
    if result.is_err() {
        world.note_every_state();
    }
    Run {
        seed,
        fault_profile: FaultProfile::of(seed),
        faults: world.faults_so_far(),
        result,
        trace: world.into_trace(),
    }
}
