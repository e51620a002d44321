//! Nodes that must leave although something holds them back, and nodes that are forgotten.

use treadle_core::node::Event;
use treadle_core::owner::Ending;
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::ObjectId;
use treadle_core::protocol::task::{Returns, Template};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};
use crate::known_issues::save_an_only_copy;

/// The task has been accepted, and its input's owner may yet come back, so the driver takes the task over.
#[test]
fn a_drain_ends_although_a_task_of_one_of_its_workers_waits_for_an_input_whose_owner_has_vanished() {
    let mut cluster = Cluster::start(3);
    let [(parent, worker), (_, vanished)] = [1, 2].map(|machine| cluster.start_task(cluster.driver, machine));
    let input = cluster.start_task(vanished, 2).0.object(0);
    cluster.owner(worker).acquire(&[input.span()], Default::default());
    cluster.submit_with_arguments(worker, cluster.template(0, Returns::Fixed(1)), &[input], &[]);
    cluster.finish(worker, parent, Ending::Returned(output(parent, 1, SMALL, &[])));
    cluster.kill_node(vanished.home);
    cluster.tell(worker.home, Event::Drain);
    cluster.run_for(seconds(150));
    assert!(cluster.node(1).is_none(), "the node is still up");
}

#[test]
fn a_node_that_can_move_nothing_stays_until_just_before_its_earliest_deadline() {
    let mut cluster = Cluster::start(3);
    save_an_only_copy(&mut cluster, 1);
    cluster.cut_off(1);
    for event in [Event::Drain, Event::LeaveWithin(seconds(60)), Event::LeaveWithin(seconds(600))] {
        cluster.tell(cluster.node_id(1), event);
    }
    cluster.run_for(seconds(54));
    let report = cluster.node(1).and_then(|node| node.report().drain).expect("the node is still draining");
    assert!(report.last_copy_bytes > 0);
    cluster.run_for(seconds(2));
    assert!(cluster.node(1).is_none(), "the node is still up");
}

#[test]
fn an_earlier_deadline_puts_off_no_step_of_the_first() {
    let mut cluster = Cluster::start(2);
    let node = cluster.start_task(cluster.driver, 1).1.home;
    cluster.tell(node, Event::DrainWithin(seconds(600)));
    cluster.tell(node, Event::LeaveWithin(seconds(40)));
    cluster.run_for(seconds(17));
    cluster.tell(node, Event::LeaveWithin(seconds(20)));
    let report = cluster.node(1).and_then(|node| node.report().drain).expect("the node is still draining");
    assert!(report.time_left <= seconds(3) && report.deadline_in.is_some_and(|it| it <= seconds(18)));
}

#[test]
fn finished_results_reach_a_silent_owner_after_their_node_and_their_keepers_have_been_drained() {
    for (bytes, drained) in [(SMALL, 1), (LARGE, 1), (SMALL, 3), (LARGE, 3)] {
        let mut cluster = Cluster::start(5);
        let (task, worker) = cluster.start_task(cluster.driver, 1);
        cluster.paused.insert(cluster.driver.into());
        let driver = cluster.driver.into();
        cluster.loses = Box::new(move |_, _, frame| matches!(frame, Frame::Packet(it) if it.to == driver));
        cluster.run_for(seconds(20));
        cluster.finish(worker, task, Ending::Returned(output(task, 1, bytes, &[])));
        for machine in 1..=drained {
            cluster.tell(cluster.node_id(machine), Event::DrainWithin(seconds(30)));
            cluster.run_until(|cluster| cluster.node(machine).is_none().then_some(()));
        }
        cluster.paused.clear();
        cluster.loses = Box::new(|_, _, _| false);
        assert_eq!(cluster.get(cluster.driver, task.object(0)), Ok(()));
    }
}

#[test]
fn a_drain_that_has_time_left_keeps_a_finished_result_for_its_silent_owner() {
    let mut cluster = Cluster::start(2);
    let (task, worker) = cluster.start_task(cluster.driver, 1);
    cluster.paused.insert(cluster.driver.into());
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    cluster.run_for(seconds(30));
    assert_eq!(cluster.node(1).map(|node| node.report().load.tasks), Some(1));
    cluster.tell(worker.home, Event::DrainWithin(seconds(600)));
    cluster.run_for(seconds(60));
    assert!(cluster.node(1).is_some(), "the node has left with the result");
    cluster.paused.clear();
    assert_eq!(cluster.get(cluster.driver, task.object(0)), Ok(()));
    cluster.run_until(|cluster| cluster.node(1).is_none().then_some(()));
}

/// Finishes a task that has no retries on the second machine, while its driver hears nothing.
fn finish_for_a_silent_driver(cluster: &mut Cluster) -> ObjectId {
    let task = cluster.submit(cluster.driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
    let (worker, driver) = (cluster.start_attempt(task), cluster.driver.into());
    cluster.paused.insert(driver);
    cluster.loses = Box::new(move |_, _, frame| matches!(frame, Frame::Packet(it) if it.to == driver));
    cluster.run_for(seconds(20));
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    task.object(0)
}

fn await_departure(cluster: &mut Cluster) {
    cluster.run_until(|cluster| cluster.node(1).is_none().then_some(()));
}

#[test]
fn a_result_that_a_drain_has_left_outlasts_any_one_other_node() {
    for crashed in 0..4 {
        let mut cluster = Cluster::start(4);
        let result = finish_for_a_silent_driver(&mut cluster);
        cluster.tell(cluster.node_id(1), Event::DrainWithin(seconds(30)));
        await_departure(&mut cluster);
        cluster.run_for(seconds(2));
        cluster.kill_node(cluster.node_id(crashed));
        cluster.prove_dead(cluster.node_id(crashed));
        cluster.paused.clear();
        cluster.heal();
        if crashed == 0 {
            cluster.move_driver(2);
        }
        assert_eq!(cluster.get(cluster.driver, result), Ok(()), "node {crashed} has crashed");
    }
}

#[test]
fn a_result_that_a_drain_has_left_is_awaited_although_its_node_is_found_dead_and_its_keepers_are_slow() {
    let mut cluster = Cluster::start(3);
    let result = finish_for_a_silent_driver(&mut cluster);
    cluster.tell(cluster.node_id(1), Event::DrainWithin(seconds(30)));
    cluster.run_until(|cluster| (cluster.node(1)?.report().drain?.keepers_of_results == 2).then_some(()));
    cluster.kill_node(cluster.node_id(1));
    cluster.prove_dead(cluster.node_id(1));
    cluster.paused.clear();
    cluster.run_for(seconds(10));
    cluster.heal();
    assert_eq!(cluster.get(cluster.driver, result), Ok(()));
}

#[test]
fn a_drain_that_meets_its_deadline_leaves_its_results_with_keepers() {
    let mut cluster = Cluster::start(3);
    let frozen = cluster.start_actor(1);
    cluster.put(frozen, SMALL);
    let result = finish_for_a_silent_driver(&mut cluster);
    cluster.tell(cluster.node_id(1), Event::DrainWithin(seconds(600)));
    cluster.tell(cluster.node_id(1), Event::LeaveWithin(seconds(10)));
    cluster.paused.insert(frozen.into());
    await_departure(&mut cluster);
    cluster.paused.clear();
    cluster.heal();
    assert_eq!(cluster.get(cluster.driver, result), Ok(()));
}

#[test]
fn nobody_waits_for_the_keepers_of_a_node_that_had_none_at_its_deadline() {
    let mut cluster = Cluster::start(3);
    let (task, _) = cluster.start_task(cluster.driver, 1);
    // The attempt is still in flight when its node leaves, like a call that was sent at the last moment.
    let (node, driver) = (cluster.node_id(1).into(), cluster.driver.into());
    cluster.loses =
        Box::new(move |_, _, frame| matches!(frame, Frame::Packet(it) if (it.from, it.to) == (node, driver)));
    cluster.tell(cluster.node_id(1), Event::DrainWithin(seconds(600)));
    cluster.tell(cluster.node_id(1), Event::LeaveWithin(seconds(1)));
    await_departure(&mut cluster);
    let left_at = cluster.now;
    cluster.start_attempt(task);
    assert!(cluster.now - left_at <= seconds(3), "{:?}", cluster.now - left_at);
}

#[test]
fn the_task_of_a_node_that_crashes_in_mid_drain_starts_again_once_that_is_known() {
    // In the last case a second node has vanished with it, and might have kept its results.
    for (silence, lost, limit) in [(0, 1..2, 2), (13, 1..2, 2), (13, 1..3, 5)] {
        let mut cluster = Cluster::start(5);
        let (task, _) = cluster.start_task(cluster.driver, 1);
        cluster.tell(cluster.node_id(1), Event::DrainWithin(seconds(600)));
        cluster.run_for(seconds(2));
        lost.for_each(|machine| cluster.kill_node(cluster.node_id(machine)));
        cluster.run_for(seconds(silence));
        cluster.prove_dead(cluster.node_id(1));
        let known_at = cluster.now;
        cluster.start_attempt(task);
        assert!(cluster.now - known_at <= seconds(limit), "{silence}: {:?}", cluster.now - known_at);
    }
}
