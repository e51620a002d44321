//! Work that brings down its nodes loses no data, and work that is innocent hardly waits.

use std::collections::BTreeSet;
use std::time::Duration;

use treadle_core::owner::{Ending, Status};
use treadle_core::protocol::ids::{NodeId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::task::{Kind, Returns, Strategy, Template};
use treadle_core::protocol::timing::{LEAST_PROBATION, TICK};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

/// Returns results that cannot be computed again, with a stripe for each pair of machines.
fn save_everywhere(cluster: &mut Cluster, machines: usize) -> Vec<ObjectId> {
    let save = |machine| {
        let template = Template { retries: 0, ..cluster.template(machine, Returns::Fixed(machines as u32)) };
        let task = cluster.submit(cluster.driver, template);
        let worker = cluster.start_attempt(task);
        cluster.finish(worker, task, Ending::Returned(output(task, machines as u32, 16 * LARGE, &[])));
        cluster.run_for(seconds(2));
        (0..machines as u32).map(move |index| task.object(index))
    };
    (0..machines).flat_map(save).collect()
}

/// Two tasks start on one node, and kill whichever node has run them for `delay`. Returns how many nodes have died.
fn run_deadly_tasks(is_idempotent: bool, is_proved: bool, delay: Duration, retries: u32) -> usize {
    let mut cluster = Cluster::start(7);
    let saved = save_everywhere(&mut cluster, 7);
    // These keep the work off the driver's node.
    (0..2).for_each(|_| _ = cluster.start_task(cluster.driver, 0));
    let template = Template { is_idempotent, retries, ..cluster.template(1, Returns::Fixed(1)) };
    let tasks = [(); 2].map(|()| cluster.submit(cluster.driver, template.clone()));
    let (mut doomed, mut dead) = (Vec::new(), Vec::<NodeId>::new());
    for _ in 0..seconds(150).div_duration_f32(TICK) as u32 {
        while let Some((worker, _)) = cluster.try_to_start_an_attempt() {
            doomed.push((cluster.now + delay, worker.home));
        }
        for &(at, node) in &doomed {
            if at <= cluster.now && !dead.contains(&node) {
                dead.push(node);
                cluster.kill_node(node);
                is_proved.then(|| cluster.prove_dead(node));
            }
        }
        cluster.run_for(TICK);
    }
    let driver = cluster.driver;
    assert!(tasks.iter().all(|&task| cluster.owner(driver).status(task) != Status::Pending));
    saved.into_iter().for_each(|object| assert_eq!(cluster.get(driver, object), Ok(())));
    dead.len()
}

#[test]
fn deadly_tasks_take_one_node_for_each_attempt_and_lose_nothing() {
    for (is_idempotent, is_proved) in [(false, false), (false, true), (true, false), (true, true)] {
        for (delay, retries) in [(TICK, 1), (TICK, 3), (seconds(8), 2)] {
            let died = run_deadly_tasks(is_idempotent, is_proved, delay, retries);
            assert_eq!(died, 1 + retries as usize, "{is_idempotent} {is_proved} {delay:?}");
        }
    }
}

#[test]
fn the_tasks_of_a_wave_start_again_within_five_seconds_on_the_few_nodes_that_have_room() {
    let mut cluster = Cluster::start(30);
    let resources = Resources::from_amounts([(CPU, 1.0)]);
    let template = Template { strategy: Strategy::Spread, resources, ..cluster.template(0, Returns::Fixed(1)) };
    (0..48).for_each(|_| _ = cluster.submit(cluster.driver, template.clone()));
    let running = Vec::from_iter((0..48).map(|_| cluster.start_next_attempt().0.home));
    let wave = [3, 9, 15, 21].map(|machine| cluster.node_id(machine));
    wave.iter().for_each(|&node| cluster.kill_node(node));
    wave.iter().for_each(|&node| cluster.prove_dead(node));
    let lost_at = cluster.now;
    running.iter().filter(|node| wave.contains(node)).for_each(|_| _ = cluster.start_next_attempt());
    assert!(cluster.now - lost_at <= seconds(5), "{:?}", cluster.now - lost_at);
}

#[test]
fn an_innocent_task_starts_again_at_once() {
    let mut cluster = Cluster::start(3);
    let (task, worker) = cluster.start_task(cluster.driver, 1);
    cluster.kill_node(worker.home);
    cluster.prove_dead(worker.home);
    let lost_at = cluster.now;
    let worker = cluster.start_attempt(task);
    assert!(cluster.now - lost_at <= seconds(1));
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
}

/// Fills these machines with tasks or actors, and destroys them one by one. Returns once all that work has started again.
fn lose_full_machines(cluster: &mut Cluster, machines: &[usize], kind: Kind) -> Vec<(OwnerId, RecordId)> {
    let start = |cluster: &mut Cluster| {
        let (worker, assignment) = cluster.start_next_attempt();
        let task = assignment.task;
        if kind == Kind::Actor {
            cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
        }
        (worker, task)
    };
    for &machine in machines.iter().chain(machines) {
        cluster.submit(cluster.driver, Template { kind, retries: 1, ..cluster.template(machine, Returns::Fixed(1)) });
        start(cluster);
    }
    for &machine in machines {
        cluster.kill_node(cluster.node_id(machine));
        cluster.prove_dead(cluster.node_id(machine));
    }
    Vec::from_iter((0..2 * machines.len()).map(|_| start(cluster)))
}

/// Returns results that cannot be computed again, from each of these machines.
fn save_on(cluster: &mut Cluster, machines: std::ops::Range<usize>) -> Vec<ObjectId> {
    let save = |machine| {
        let task =
            cluster.submit(cluster.driver, Template { retries: 0, ..cluster.template(machine, Returns::Fixed(12)) });
        let worker = cluster.start_attempt(task);
        cluster.finish(worker, task, Ending::Returned(output(task, 12, LARGE, &[])));
        (0..12).map(move |index| task.object(index))
    };
    machines.flat_map(save).collect()
}

fn strike_together(cluster: &mut Cluster, work: &[(OwnerId, RecordId)]) -> usize {
    let nodes = BTreeSet::from_iter(work.iter().map(|(worker, _)| worker.home));
    nodes.iter().for_each(|&node| cluster.kill_node(node));
    nodes.iter().for_each(|&node| cluster.prove_dead(node));
    nodes.len()
}

fn assert_readable(cluster: &mut Cluster, saved: &[ObjectId]) {
    saved.iter().for_each(|&object| assert_eq!(cluster.get(cluster.driver, object), Ok(())));
}

/// Starts machines that have none of what has been saved so far, and returns them.
fn add_machines(cluster: &mut Cluster, machines: std::ops::Range<usize>) -> Vec<usize> {
    machines.clone().for_each(|machine| cluster.start_node(machine));
    cluster.run_for(seconds(5));
    machines.collect()
}

#[test]
fn the_work_of_a_wave_loses_nothing_whenever_it_strikes_together() {
    for (kind, delay) in [(Kind::Function, 0), (Kind::Function, 1000), (Kind::Actor, 0), (Kind::Actor, 400)] {
        let mut cluster = Cluster::start(8);
        let saved = save_on(&mut cluster, 0..8);
        let wave = add_machines(&mut cluster, 8..11);
        let work = lose_full_machines(&mut cluster, &wave, kind);
        cluster.run_for(seconds(delay));
        assert!(strike_together(&mut cluster, &work) >= 3);
        assert_readable(&mut cluster, &saved);
    }
}

#[test]
fn what_is_saved_on_an_exposed_node_has_a_refuge_at_once() {
    let mut cluster = Cluster::start(6);
    let wave = add_machines(&mut cluster, 6..8);
    let work = lose_full_machines(&mut cluster, &wave, Kind::Function);
    let saved = Vec::from_iter((0..40).map(|nth| cluster.put(cluster.driver, LARGE + nth)));
    let made = Vec::from_iter(work.iter().flat_map(|&(worker, _)| {
        let template = cluster.template(worker.home.machine() as usize, Returns::Fixed(12));
        let task = cluster.submit(cluster.driver, Template { retries: 0, resources: Resources::default(), ..template });
        let worker = cluster.start_attempt(task);
        cluster.finish(worker, task, Ending::Returned(output(task, 12, LARGE, &[])));
        (0..12).map(move |index| task.object(index))
    }));
    assert!(made.iter().all(|&object| cluster.replicas(object).len() == 2));
    assert!(strike_together(&mut cluster, &work) >= 2);
    assert_readable(&mut cluster, &[saved, made].concat());
}

#[test]
fn work_that_needs_every_node_starts_once_each_holds_everything() {
    let mut cluster = Cluster::start(4);
    let saved = save_on(&mut cluster, 0..4);
    let wave = add_machines(&mut cluster, 4..8);
    let began_at = cluster.now;
    let mut work = lose_full_machines(&mut cluster, &wave, Kind::Function);
    assert!(cluster.now - began_at <= seconds(5));
    work.retain(|(worker, _)| worker.home != cluster.node_id(0));
    assert_eq!(strike_together(&mut cluster, &work), 3);
    assert_readable(&mut cluster, &saved);
}

#[test]
fn an_actor_that_has_outlived_its_probation_costs_no_more_copies() {
    let mut cluster = Cluster::start(3);
    let wave = add_machines(&mut cluster, 3..6);
    lose_full_machines(&mut cluster, &wave, Kind::Actor);
    let mut copies_after = |duration| {
        cluster.run_for(duration);
        let object = cluster.put(cluster.driver, LARGE);
        cluster.run_for(seconds(2));
        cluster.replicas(object).len()
    };
    assert_eq!([LEAST_PROBATION / 2, LEAST_PROBATION / 2].map(&mut copies_after), [3, 2]);
}

#[test]
fn a_silent_nodes_idempotent_tasks_all_start_again_as_soon_as_it_is_suspect() {
    let mut cluster = Cluster::start(5);
    save_on(&mut cluster, 0..5);
    (0..4).for_each(|machine| _ = cluster.start_task(cluster.driver, machine));
    let template = Template { is_idempotent: true, ..cluster.template(4, Returns::Fixed(1)) };
    (0..2).for_each(|_| _ = cluster.submit(cluster.driver, template.clone()));
    (0..2).for_each(|_| _ = cluster.start_next_attempt());
    let silent_at = cluster.now;
    cluster.kill_node(cluster.node_id(4));
    let [first, second] = [(); 2].map(|()| cluster.start_next_attempt().0.home);
    assert!(first != second && cluster.now - silent_at <= seconds(4), "{:?}", cluster.now - silent_at);
}
