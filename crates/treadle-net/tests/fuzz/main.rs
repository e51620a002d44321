//! Fuzzes every decoder that reads bytes from another process or from a disk.
//!
//! Each target generates a valid input, mutates it, and decodes the result. A decoder must not panic, and must not
//! allocate out of proportion to its input. The targets do not check that a well-formed message makes sense, because a
//! peer that has the cluster key can run any code anyway.
//!
//! `cargo test` runs a fixed range of seeds. `make fuzz MINUTES=10` runs random seeds for that long, and
//! `FUZZ_SEED=N cargo test --test fuzz` repeats the seed that a failure printed.

#![expect(clippy::disallowed_types, reason = "the inputs are decoded as the types that a daemon expects")]

mod allocations;
mod decoders;
mod generate;
mod mutate;
mod sockets;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use fastrand::Rng;

/// Runs `case` with many seeds. Without any environment variable, the seeds are `0..default_cases`.
fn fuzz(default_cases: u64, mut case: impl FnMut(&mut Rng)) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect(name));
    let (seeds, time_limit) = match (number("FUZZ_SEED"), number("FUZZ_SECONDS")) {
        (Some(seed), _) => (seed..seed + 1, Duration::MAX),
        (None, Some(seconds)) => {
            (u64::from_le_bytes(treadle_net::random()) / 2..u64::MAX, Duration::from_secs(seconds))
        }
        (None, None) => (0..default_cases, Duration::MAX),
    };
    let began = Instant::now();
    let run = |seed: &u64| {
        let outcome = catch_unwind(AssertUnwindSafe(|| case(&mut Rng::with_seed(*seed))));
        assert!(outcome.is_ok(), "repeat this failure with FUZZ_SEED={seed}");
    };
    let cases = seeds.take_while(|_| began.elapsed() < time_limit).inspect(run).count();
    println!("{}: {cases} cases", std::thread::current().name().unwrap_or_default());
}
