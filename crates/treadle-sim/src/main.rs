//! The simulator's command line, which searches many seeds in parallel, replays one, or runs a lockstep measurement.

#![expect(clippy::disallowed_types, reason = "a search is timed from outside its runs")]

use std::collections::BTreeMap;
use std::io::Write as _;
use std::ops::Range;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use treadle_sim::{Chain, Fault, FaultProfile, Night, Run, RunStats};

/// Runs Treadle's state machines under a seeded, faulty network and clock, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, on as many threads as RAYON_NUM_THREADS says or else on every core.
    Search {
        count: u64,
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// Runs only the seeds that have this fault profile.
        #[arg(long)]
        fault_profile: Option<FaultProfile>,
        /// Stops at the lowest seed that fails, and prints its trace.
        #[arg(long)]
        first: bool,
    },
    /// Prints everything that happens under one seed.
    Replay { seed: u64 },
    /// Measures what this many nodes cost to join and to sit idle, as JSON. 10,000 nodes need about 18 GiB.
    Grow { nodes: usize },
    /// Runs the main job on this many nodes, and counts its messages and links, as JSON.
    Shuffle {
        nodes: usize,
        #[arg(long, default_value_t = 2000)]
        size: u32,
    },
    /// Runs a chain of shuffles on modelled one-core machines, under waves of losses, and reports what was repeated, as JSON.
    Chain(Chain),
    /// Runs a night of shuffles on this many modelled one-core machines, and reports its times and balance, as JSON.
    Night {
        night: Night,
        nodes: usize,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// A tenth of the machines vanish this many seconds into the night, and are replaced 30 s later.
        #[arg(long)]
        wave: Option<u64>,
        /// The last machines have these parts of their speeds. Give it once for each.
        #[arg(long)]
        slow: Vec<f64>,
        /// They are slow from this many seconds into the night.
        #[arg(long, default_value_t = 0)]
        slow_from: u64,
    },
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Replay { seed } => replay(seed),
        Command::Grow { nodes } => {
            println!("{}", serde_json::json!(treadle_sim::grow(nodes)));
            true
        }
        Command::Shuffle { nodes, size } => {
            println!("{}", serde_json::json!(treadle_sim::shuffle(nodes, size)));
            true
        }
        Command::Chain(chain) => {
            println!("{}", serde_json::json!(chain.run()));
            true
        }
        Command::Night { night, nodes, seed, wave, slow, slow_from } => {
            let slow = Vec::from_iter(slow.into_iter().map(|part| (Duration::from_secs(slow_from), part)));
            let report = treadle_sim::night(night, nodes, seed, wave.map(Duration::from_secs), &slow);
            println!("{}", serde_json::json!(report));
            true
        }
        Command::Search { count, from, fault_profile, first } => {
            // The search prints each panic as its seed's failure, so the default panic message is not wanted.
            std::panic::set_hook(Box::new(|_| {}));
            let runs = runs(from..from + count, fault_profile);
            if first { replay_first_failure(runs) } else { summarise(runs) }
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn runs(seeds: Range<u64>, fault_profile: Option<FaultProfile>) -> impl IndexedParallelIterator<Item = Run> {
    let seeds: Vec<u64> =
        seeds.filter(|&seed| fault_profile.is_none_or(|only| FaultProfile::of(seed) == only)).collect();
    seeds.into_par_iter().with_max_len(1).map(|seed| treadle_sim::run(seed, false))
}

fn replay(seed: u64) -> bool {
    let run = treadle_sim::run(seed, true);
    // A pager may stop reading early.
    let result = run.result.as_ref().map_or_else(String::clone, |stats| format!("passed, {stats:?}"));
    let _ = writeln!(std::io::stdout(), "{}seed {seed}: {result}", run.trace);
    run.result.is_ok()
}

fn replay_first_failure(runs: impl IndexedParallelIterator<Item = Run>) -> bool {
    runs.by_exponential_blocks().find_first(|run| run.result.is_err()).is_none_or(|run| replay(run.seed))
}

fn summarise(runs: impl IndexedParallelIterator<Item = Run>) -> bool {
    let (began, count) = (Instant::now(), runs.len());
    let mut total = RunStats::default();
    let mut failures: BTreeMap<String, Vec<(u64, Vec<Fault>, String)>> = BTreeMap::new();
    // Among the runs that met only one kind of fault, this counts the failed runs and all runs for each kind.
    let mut by_fault: BTreeMap<Fault, (usize, usize)> = BTreeMap::new();
    for run in runs.collect::<Vec<_>>() {
        if let [only] = run.faults[..] {
            let (failed, all) = by_fault.entry(only).or_default();
            (*failed, *all) = (*failed + usize::from(run.result.is_err()), *all + 1);
        }
        match run.result {
            Ok(stats) => total += stats,
            Err(why) => failures.entry(headline(&why).to_owned()).or_default().push((run.seed, run.faults, why)),
        }
    }
    for (headline, alike) in &mut failures {
        alike.sort_by_key(|(_, faults, _)| faults.len());
        println!("{} x {headline}", alike.len());
        for (seed, faults, why) in alike.iter().take(8) {
            println!(
                "    seed {seed} ({:?}, {faults:?}){:.240}",
                FaultProfile::of(*seed),
                why[headline.len()..].lines().next().unwrap_or_default()
            );
        }
    }
    let failed: usize = failures.values().map(Vec::len).sum();
    let by_fault = by_fault.iter().map(|(fault, (failed, all))| format!("{fault:?} {failed}/{all}"));
    println!("Failed, of the seeds that met one kind of fault: {}", by_fault.collect::<Vec<_>>().join(", "));
    let RunStats { steps, tasks_started, values_read, failures_read, faults, tasks_cut, allowed_errors, .. } = total;
    println!("{failed} of {count} seeds failed in {:.1?}", began.elapsed());
    println!(
        "The rest: {steps} steps, {tasks_started} tasks, {values_read} values, {failures_read} errors, {faults} faults"
    );
    println!("{tasks_cut:>9} tasks were cut from the lineage");
    println!("{:>9} runs had a job that was told to wait for room", total.runs_that_waited_for_room);
    allowed_errors.iter().for_each(|(allowed_error, uses)| println!("{uses:>9} errors allowed by {allowed_error:?}"));
    failures.is_empty()
}

/// Returns the part of a failure message before the first colon, which says what went wrong but not to whom.
fn headline(why: &str) -> &str {
    why.split_once(": ").map_or(why, |(headline, _)| headline)
}
