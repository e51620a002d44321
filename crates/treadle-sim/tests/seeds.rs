//! The seeds that every change must pass. `treadle-sim replay SEED` shows what happens under one.

use rayon::prelude::*;

fn assert_all_pass(seeds: impl IntoParallelIterator<Item = u64>) {
    let failure = |seed| treadle_sim::run(seed, false).result.err().map(|why| format!("seed {seed}: {why}"));
    let failures: Vec<String> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_first_seeds_keep_every_promise() {
    assert_all_pass(0..700_u64);
}

#[test]
fn the_first_seeds_with_relays_keep_every_promise() {
    assert_all_pass(2_000_000_000..2_000_000_200_u64);
}

#[test]
fn the_first_seeds_with_packet_loss_remote_drivers_and_restarts_keep_every_promise() {
    assert_all_pass(3_000_000_000..3_000_000_400_u64);
}

#[test]
fn the_first_seeds_with_an_hour_of_silence_keep_every_promise() {
    assert_all_pass(4_000_000_000..4_000_000_012_u64);
}

#[test]
fn the_first_seeds_with_patience_keep_every_promise() {
    assert_all_pass(20_000_000_000..20_000_000_100_u64);
}

#[test]
fn the_first_storms_keep_every_promise() {
    assert_all_pass(5_000_000_000..5_000_000_050_u64);
}

#[test]
fn the_first_seeds_with_environments_keep_every_promise() {
    assert_all_pass(6_000_000_000..6_000_000_100_u64);
}

#[test]
fn the_first_seeds_with_slow_machines_keep_every_promise() {
    assert_all_pass(7_000_000_000..7_000_000_200_u64);
}

#[test]
fn the_first_seeds_with_a_rolling_restart_beside_a_slow_machine_keep_every_promise() {
    assert_all_pass(7_500_000_000..7_500_000_030_u64);
}

#[test]
fn the_first_seeds_with_uneven_machines_and_bad_disks_keep_every_promise() {
    assert_all_pass(8_000_000_000..8_000_000_150_u64);
}

#[test]
fn the_first_seeds_with_a_bridged_partition_give_no_error() {
    assert_all_pass(9_000_000_000..9_000_000_150_u64);
}

#[test]
fn the_first_seeds_with_spot_machines_keep_every_promise() {
    assert_all_pass(12_000_000_000..12_000_000_100_u64);
}

#[test]
fn the_first_seeds_with_placement_groups_keep_every_promise() {
    assert_all_pass(100_000_000_000..100_000_000_100_u64);
    assert_all_pass(105_000_000_000..105_000_000_020_u64);
}

#[test]
fn the_first_seeds_with_crowds_keep_every_promise_and_most_wait_for_room() {
    let run = |seed| treadle_sim::run(seed, false).result.unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    let waited: u64 =
        (17_000_000_000..17_000_000_040_u64).into_par_iter().map(|it| run(it).runs_that_waited_for_room).sum();
    assert!(waited > 20, "only {waited} runs waited for room");
}

#[test]
fn seeds_that_once_failed_keep_every_promise() {
    let lines = include_str!("once-failed.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds = lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed is a number"));
    assert_all_pass(seeds.collect::<Vec<u64>>());
}

#[test]
fn the_first_seeds_take_the_bulk_paths() {
    let mut unseen =
        vec!["InvitePush", "Streamed", "status: Large", "status: Partial", "Portion(", "Redirect {", "LineageCut"];
    unseen.extend([
        "merges a run",
        "loads from a run",
        "copies from a run",
        "verifies in a run",
        "asks InputBatch",
        "asks MissedBatch",
    ]);
    unseen.extend(["appends to a run", "trims a run", "is_amid_batch: true", "ResultQueued", "FlushResult"]);
    let is_all_seen = (0..200).any(|seed| {
        let trace = treadle_sim::run(seed, true).trace;
        unseen.retain(|message| !trace.contains(message));
        unseen.is_empty()
    });
    assert!(is_all_seen, "no seed has sent {unseen:?}");
}

#[test]
fn a_seed_replays_exactly() {
    (0..14_u64).into_par_iter().for_each(|seed| {
        let first = treadle_sim::run(seed, true);
        let second = std::thread::spawn(move || treadle_sim::run(seed, true)).join().expect("a run catches its panics");
        assert!(first == second, "seed {seed} went two different ways");
        assert!(first.result == treadle_sim::run(seed, false).result, "tracing changed how seed {seed} went");
    });
}

#[test]
fn the_first_seeds_with_waves_and_lost_zones_keep_every_promise() {
    assert_all_pass(9_500_000_000..9_500_000_030_u64);
}

#[test]
fn an_input_that_is_read_and_freed_between_two_inspections_counts_towards_the_lineages_budget() {
    assert_all_pass([72_002_056]);
}

#[test]
fn the_first_seeds_with_crashes_in_drains_churn_and_slow_starts_keep_every_promise() {
    assert_all_pass(14_000_000_000..14_000_000_020_u64);
}
