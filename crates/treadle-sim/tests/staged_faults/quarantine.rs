//! Work that brings down its nodes loses no data, and work that is innocent hardly waits.

use std::time::Duration;

use treadle_core::owner::{Ending, Status};
use treadle_core::protocol::ids::{NodeId, ObjectId};
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::task::{Returns, Strategy, Template};
use treadle_core::protocol::timing::TICK;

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
