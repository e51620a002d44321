//! Ids, retries and leases under seeded faults. `JOB_START_SEEDS` sets the number of seeds, and `JOB_START_SEED` traces one.

use std::{env, panic};

use rayon::prelude::*;
use treadle_sim::{StartStats, job_starts};

#[test]
fn no_two_lives_overlap_none_follows_an_end_and_every_id_succeeds_at_last() {
    if let Ok(seed) = env::var("JOB_START_SEED") {
        return println!("{:?}", job_starts(seed.parse().unwrap(), true));
    }
    let seeds = env::var("JOB_START_SEEDS").map_or(1000, |count| count.parse().unwrap());
    let runs: Vec<_> = (0..seeds)
        .into_par_iter()
        .map(|seed: u64| panic::catch_unwind(|| job_starts(seed, false)).or(Err(seed)))
        .inspect(|run| {
            if let Err(seed) = run {
                eprintln!("seed {seed} fails");
            }
        })
        .collect();
    assert_eq!(Vec::from_iter(runs.iter().filter_map(|run| run.err())), [], "these seeds fail");
    let total = |count: fn(&StartStats) -> usize| runs.iter().flatten().map(count).sum::<usize>();
    let totals = [
        total(|it| it.lives),
        total(|it| it.retries),
        total(|it| it.replaced),
        total(|it| it.resumed),
        total(|it| it.permits_revoked),
        total(|it| it.refused_for_absence),
    ];
    println!("seeds that needed forgetting: {}", total(|it| it.needed_forgetting));
    println!("lives, retries, replaced, resumed, permits revoked, refused for absence: {totals:?}");
    assert!(totals.iter().all(|&total| total as u64 >= seeds / 10), "{totals:?}");
}
