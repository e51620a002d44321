//! Scenarios in which every node holds replicas for every other, and so pings only a few of its peers.

use std::iter;
use std::time::Duration;

use treadle_core::owner::Status;
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::report::Counters;
use treadle_core::protocol::task::{Strategy, Template};
use treadle_core::protocol::timing::{
    DETECTION_LIMIT, GIVE_UP_AFTER, PROMISED_LIMIT, RETRY_REPAIR_AFTER, SUSPECT_AFTER, TICK,
};

use super::night::{NightReport, run_and_keep};
use super::night_job::NightJob;
use super::shuffle::{submit_as, template};
use super::traffic::background;
use super::{LockstepCluster, place};

const NODES: usize = 70;
const DRIVER: usize = 0;
/// It is in the driver's column of the grid, so the two have a direct link.
const MATE: usize = 5;
/// Twice what a node with six neighbours sends when it is idle.
const FEW_PACKETS: f64 = 60.0;

/// Runs a shuffle with large stripes, whose driver then keeps the maps' results.
fn after_a_shuffle(nodes: usize) -> (LockstepCluster, NightReport) {
    let job = NightJob::new(3 * nodes as u32, 128 << 10, Duration::ZERO, &mut fastrand::Rng::with_seed(0));
    let (mut cluster, report) = run_and_keep(&[job], &vec![1.0; nodes], None, &[]);
    assert!(report.mean_peers > 0.9 * nodes as f64 && report.peers_suspected == 0, "{report:?}");
    cluster.run_for(2 * SUSPECT_AFTER);
    (cluster, report)
}

impl LockstepCluster {
    fn neighbours_of(&self, host: usize) -> Vec<usize> {
        let pinged = Vec::from_iter(self.hosts[host].watched.iter().map(|&node| place(node, 1)));
        assert!(pinged.len() < 16, "the node is in no crowd");
        pinged
    }

    fn time_until(&mut self, limit: Duration, is_done: impl Fn(&mut Self) -> bool) -> Duration {
        let began = self.now;
        while !is_done(self) {
            assert!(self.now - began < limit, "nothing has happened in {limit:?}");
            self.run_for(TICK);
        }
        self.now - began
    }

    fn hosts_that_have_suspected(&self) -> usize {
        self.hosts.iter().filter(|host| host.node.report().counters.peers_suspected > 0).count()
    }

    fn total(&self, hosts: impl IntoIterator<Item = usize>, of: fn(&Counters) -> u64) -> u64 {
        hosts.into_iter().map(|host| of(&self.hosts[host].node.report().counters)).sum()
    }

    /// Starts a task with no retries on `MATE`, which is not the driver's neighbour.
    fn start_task(&mut self, takes: Duration) -> RecordId {
        assert!(!self.neighbours_of(DRIVER).contains(&MATE));
        self.hosts[MATE].task_takes = takes;
        let strategy = Strategy::OnNode { node: self.members[MATE].id, soft: false };
        let (template, driver) =
            (Template { strategy, retries: 0, ..template(1) }, self.hosts[DRIVER].driver(self.now));
        let task = submit_as(driver, template, &Default::default(), iter::once(Vec::new()))[0];
        self.run_for(TICK);
        task
    }

    fn status_of(&mut self, task: RecordId) -> Status {
        self.hosts[DRIVER].driver(self.now).status(task)
    }
}

#[test]
fn background_packets_do_not_grow_with_a_nodes_peers() {
    for nodes in [NODES, 120] {
        let (mut cluster, report) = after_a_shuffle(nodes);
        let (busy, holding) = (background(&report.packets_a_second), cluster.background_of(1, 2 * SUSPECT_AFTER));
        assert!(busy < 80.0 && holding < FEW_PACKETS, "{holding} while holding, after {report:?}");
    }
}

#[test]
fn all_co_holders_soon_suspect_a_node_that_has_stopped() {
    let (mut cluster, _) = after_a_shuffle(NODES);
    cluster.partition = Some(|one, _| one == 30);
    cluster.time_until(Duration::from_secs(5), |cluster| cluster.hosts_that_have_suspected() == NODES);
}

#[test]
fn a_holder_that_is_lost_with_its_neighbours_and_its_owner_is_given_up_on_in_time_for_its_repair() {
    let (mut cluster, _) = after_a_shuffle(NODES);
    let lost = [cluster.neighbours_of(30), vec![30, DRIVER]].concat();
    cluster.lost = lost.clone();
    let (holder, witness) = (cluster.members[30].id, (0..).find(|host| !lost.contains(host)).expect("most survive"));
    cluster.time_until(PROMISED_LIMIT - 2 * TICK, |cluster| {
        let members = cluster.hosts[witness].node.membership();
        members.iter().any(|state| state.member.id == holder && state.status == MemberStatus::Silent)
    });
}

#[test]
fn a_partition_that_no_neighbour_sees_is_bypassed_or_reported_in_time_whichever_way_it_goes() {
    let (mut cluster, _) = after_a_shuffle(NODES);
    cluster.is_partition_one_way = true;
    let directions: [fn(usize, usize) -> bool; 2] =
        [|from, to| (from, to) == (DRIVER, MATE), |from, to| (from, to) == (MATE, DRIVER)];
    for partition in directions {
        let task = cluster.start_task(SUSPECT_AFTER / 2);
        cluster.partition = Some(partition);
        cluster.time_until(DETECTION_LIMIT, |cluster| cluster.status_of(task) == Status::Saved);
        cluster.partition = None;
        cluster.run_for(2 * SUSPECT_AFTER);
    }
    for has_relays in [true, false] {
        for partition in directions {
            // Without relays the partition begins while the task runs, so that no stalled message gives it away.
            cluster.partition = has_relays.then_some(partition);
            let task = cluster.start_task(if has_relays { Duration::ZERO } else { DETECTION_LIMIT });
            (cluster.partition, cluster.unroutable) = (Some(partition), (!has_relays).then_some(DRIVER));
            let took = cluster.time_until(DETECTION_LIMIT, |cluster| cluster.status_of(task) != Status::Pending);
            assert!(took > SUSPECT_AFTER, "the task has met no partition");
            assert_eq!(cluster.status_of(task) == Status::Saved, has_relays);
            assert!(cluster.total([DRIVER], |it| it.partitions_bypassed) > 0);
            (cluster.partition, cluster.unroutable) = (None, None);
            cluster.run_for(if has_relays { 2 * SUSPECT_AFTER } else { GIVE_UP_AFTER });
        }
    }
}

#[test]
fn a_peer_whose_packets_take_seconds_to_get_through_is_not_suspected() {
    let (mut cluster, _) = after_a_shuffle(NODES);
    cluster.partition = Some(|one, other| (one, other) == (DRIVER, MATE));
    let task = cluster.start_task(Duration::ZERO);
    cluster.run_for(2 * SUSPECT_AFTER);
    cluster.partition = None;
    cluster.time_until(2 * SUSPECT_AFTER, |cluster| cluster.status_of(task) == Status::Saved);
    assert_eq!(cluster.hosts_that_have_suspected(), 0);
}

#[test]
fn overloaded_nodes_accuse_few_and_keep_nobody_else_busy() {
    let (mut cluster, _) = after_a_shuffle(NODES);
    cluster.overloaded = vec![1, 2, 3];
    let rate = cluster.background_of(4, PROMISED_LIMIT);
    cluster.overloaded.clear();
    cluster.run_for(2 * SUSPECT_AFTER);
    let listed = cluster.total(1..4, |it| it.peers_lost);
    assert!(listed < 3 * 15 && rate < 80.0, "they listed {listed}, and the others sent {rate} packets a second");
    assert_eq!(cluster.total(4..NODES, |it| it.peers_given_up.saturating_sub(3 * 2)), 0);
    assert!(cluster.background_of(4, SUSPECT_AFTER) < FEW_PACKETS);
}

#[test]
fn however_many_holders_are_lost_with_their_owner_each_survivor_repairs_in_time() {
    for one_survives_in in [3, 10] {
        let (mut cluster, _) = after_a_shuffle(NODES);
        let (survivors, lost): (Vec<_>, Vec<_>) = (0..NODES).partition(|host| host % one_survives_in == 1);
        let count = lost.len() as u64;
        cluster.lost = lost;
        // A repair is due for a holder that is suspect here and listed as silent.
        cluster.time_until(PROMISED_LIMIT - RETRY_REPAIR_AFTER, |cluster| {
            survivors.iter().all(|&host| {
                let members = cluster.hosts[host].node.membership();
                let listed = members.iter().filter(|state| state.status == MemberStatus::Silent).count() as u64;
                listed == count && cluster.total([host], |it| it.peers_suspected) >= count
            })
        });
    }
}
