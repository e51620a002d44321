//! What the replacements for a wave of lost machines cost the nodes that are left.

use std::time::Duration;

use treadle_core::protocol::timing::{BUSY_AFTER_A_TASK_FOR, DEMAND_LASTS, TICK};

use super::night::run_and_keep;
use super::night_job::NightJob;
use super::{LockstepCluster, TIME_LIMIT};

/// Returns how many replicas are read for `joiners` that come a tick apart, and how long the last one catches up.
fn replace(cluster: &mut LockstepCluster, joiners: usize) -> (usize, Duration) {
    let reads = |cluster: &LockstepCluster| cluster.hosts.iter().map(|host| host.replicas_verified).sum::<usize>();
    let (reads_before, first) = (reads(cluster), cluster.hosts.len());
    for _ in 0..joiners {
        cluster.start_node();
        cluster.run_for(TICK);
    }
    let began = cluster.now;
    while cluster.hosts[first..].iter().any(|host| host.node.report().is_catching_up) {
        assert!(cluster.now - began < TIME_LIMIT, "a node is still catching up");
        cluster.run_for(TICK);
    }
    (reads(cluster) - reads_before, cluster.now - began)
}

/// Runs a shuffle whose results are kept, loses some machines, and waits for the repairs.
fn after_a_wave(nodes: usize, lost: usize) -> LockstepCluster {
    let job = NightJob::new(5 * nodes as u32, 256 << 10, Duration::ZERO, &mut fastrand::Rng::with_seed(0));
    let (mut cluster, _) = run_and_keep(&[job], &vec![4.0; nodes], None, &[]);
    cluster.hosts.iter_mut().for_each(|host| host.verifying_takes = Duration::from_millis(50));
    cluster.hosts[nodes - lost..].iter_mut().for_each(|host| host.unreachable_until = cluster.now + 3 * TIME_LIMIT);
    cluster.run_for(BUSY_AFTER_A_TASK_FOR + DEMAND_LASTS);
    cluster
}

#[test]
fn machines_that_join_together_have_each_replica_read_about_once() {
    let mut cluster = after_a_wave(20, 1);
    let (for_one, for_four) = (replace(&mut cluster, 1), replace(&mut cluster, 4));
    assert!(for_one.0 > 0 && 2 * for_four.0 < 3 * for_one.0, "{for_one:?} for one, and {for_four:?} for four");
}

#[test]
#[ignore = "a measurement for journal/catching-up.md"]
fn twenty_join_a_hundred() {
    let mut cluster = after_a_wave(100, 1);
    let frames = |cluster: &LockstepCluster| cluster.hosts.iter().map(|host| host.frames).sum::<usize>();
    for joiners in [1, 20] {
        let frames_before = frames(&cluster);
        let (reads, took) = replace(&mut cluster, joiners);
        println!("{joiners} joined: {reads} replicas read, {} frames, {took:?}", frames(&cluster) - frames_before);
    }
}
