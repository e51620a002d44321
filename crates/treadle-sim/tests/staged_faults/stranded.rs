//! Known issues in which a driver or a node is left with a wrong picture of its cluster. As in `known_issues`, each test
//! is expected to fail, and moves to another file when its bug is fixed.

use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending};
use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::{Endpoint, NodeId};
use treadle_core::protocol::link_quality::LinkSample;
use treadle_core::protocol::task::Returns;
use treadle_core::protocol::timing::{FORGET_AFTER, PROMISED_LIMIT, TICK};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};
use crate::known_issues::save_an_only_copy;
use crate::lossy_driver_links::trickle;

fn node_of_driver(cluster: &mut Cluster) -> NodeId {
    cluster.owner(cluster.driver).node().id
}

/// Runs the cluster while the first node's transfers to the three others stall.
fn run_with_a_lossy_first_node(cluster: &mut Cluster, duration: Duration) {
    let end = cluster.now + duration;
    while cluster.now < end {
        for node in [1, 2, 3].map(|machine| cluster.node_id(machine)) {
            let sample = LinkSample::stalled(TICK);
            cluster.tell(cluster.node_id(0), Event::LinkSample { node, lane: Lane::Bulk, sample });
        }
        cluster.run_for(TICK);
    }
}

/// A driver that loses two nodes in a row takes the fault to be its own network's, goes back, and stays for a minute.
#[test]
#[should_panic(expected = "the driver stays at a lossy node")]
fn a_driver_that_has_gone_back_to_a_lossy_node_leaves_it_once_the_others_are_healthy() {
    let mut cluster = Cluster::start(4);
    (cluster.driver_fails_over, cluster.has_heartbeats) = (true, true);
    let lossy = cluster.node_id(0);
    run_with_a_lossy_first_node(&mut cluster, seconds(5));
    assert_ne!(node_of_driver(&mut cluster), lossy);
    let driver = Endpoint::from(cluster.driver);
    cluster.loses = Box::new(move |from, to, _| to == driver && from != lossy.into());
    cluster.run_until(|cluster| {
        run_with_a_lossy_first_node(cluster, TICK);
        (node_of_driver(cluster) == lossy).then_some(())
    });
    cluster.heal();
    run_with_a_lossy_first_node(&mut cluster, PROMISED_LIMIT);
    assert_ne!(node_of_driver(&mut cluster), lossy, "the driver stays at a lossy node");
}

/// A driver on a lossy link tries one other node. If that is lossy too, it takes the loss to be its own.
#[test]
#[should_panic(expected = "the driver stays among lossy nodes")]
fn a_driver_that_moves_from_one_lossy_node_to_another_finds_the_healthy_one() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    cluster.owner(driver).set_remote(true);
    let (task, _) = cluster.start_task(driver, 0);
    let (_, worker) = cluster.start_task(driver, 1);
    let get = cluster.start_get(worker, task.object(0));
    cluster.loses = Box::new(move |_, to, _| to == driver.into());
    cluster.driver_fails_over = true;
    trickle(&mut cluster, &get, 1, seconds(8));
    assert_eq!(cluster.requests_to_move, 1);
    let second = node_of_driver(&mut cluster).machine() as usize;
    let healthy = cluster.node_id(3 - second);
    cluster.loses = Box::new(move |from, to, _| to == driver.into() && from != healthy.into());
    trickle(&mut cluster, &get, 1, PROMISED_LIMIT);
    assert_eq!(node_of_driver(&mut cluster), healthy, "the driver stays among lossy nodes");
}

/// A link counts as lossy for some seconds after a move, and a silence during those seconds counts as more loss.
#[test]
#[should_panic(expected = "a needless error")]
fn a_driver_that_has_left_a_lossy_node_reads_a_result_that_its_new_node_has_just_saved() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    cluster.owner(driver).set_remote(true);
    let (task, worker) = cluster.start_task(driver, 1);
    let get = cluster.start_get(driver, task.object(0));
    assert!(trickle(&mut cluster, &get, 1, PROMISED_LIMIT).is_none());
    cluster.move_driver(1);
    cluster.run_for(seconds(3));
    cluster.loses = Box::new(move |_, to, frame| to == driver.into() && frame.lane() == Lane::Bulk);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, 30 * LARGE, &[])));
    cluster.loses = Box::new(move |_, to, _| to == driver.into());
    cluster.run_for(seconds(3));
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)), "a needless error");
}

/// A driver knows of other nodes only what its own node has told it.
#[test]
#[should_panic(expected = "the driver has lost its cluster")]
fn a_driver_whose_only_node_loses_packets_and_leaves_finds_the_node_that_has_joined_meanwhile() {
    let mut cluster = Cluster::start(1);
    let driver = cluster.driver;
    cluster.owner(driver).set_remote(true);
    cluster.driver_fails_over = true;
    cluster.loses = Box::new(move |_, to, frame| to == driver.into() && matches!(frame, Frame::Packet(_)));
    cluster.start_node(1);
    cluster.run_for(seconds(5));
    cluster.kill_node(cluster.node_id(0));
    cluster.heal();
    cluster.run_for(PROMISED_LIMIT);
    assert_eq!(node_of_driver(&mut cluster), cluster.node_id(1), "the driver has lost its cluster");
}

/// Drains these machines' nodes while the first node is cut off, and then ends the partition.
fn drain_behind_a_partition(cluster: &mut Cluster, machines: [usize; 2], meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.cut_off(0);
    cluster.run_for(PROMISED_LIMIT);
    for machine in machines {
        cluster.tell(cluster.node_id(machine), Event::Drain);
        cluster.run_for(3 * PROMISED_LIMIT);
        assert!(cluster.node(machine).is_none(), "a drain has not ended");
    }
    meanwhile(cluster);
    cluster.heal();
}

/// The driver finds most nodes silent, so it takes itself to be the one that is cut off, and lets go of nothing.
#[test]
#[should_panic(expected = "an owner leaked")]
fn a_driver_frees_what_it_had_sent_to_nodes_that_left_while_its_own_was_cut_off() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let object = cluster.put(driver, SMALL);
    cluster.cut_off(0);
    let task = cluster.submit_with_arguments(driver, cluster.template(1, Returns::Fixed(1)), &[], &[object]);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    drain_behind_a_partition(&mut cluster, [1, 2], |_| {});
    [object, task.object(0)].iter().for_each(|it| cluster.owner(driver).release(it.span()));
    cluster.run_for_long(FORGET_AFTER + 10 * PROMISED_LIMIT);
    assert_eq!(cluster.owner(driver).census().owned_records, 0, "an owner leaked");
}

/// Nobody who heard the goodbyes is left, so the nodes that have gone are only silent, and may have replicas.
#[test]
#[should_panic(expected = "the node is still catching up")]
fn a_restarted_node_catches_up_although_its_only_peer_was_cut_off_while_the_other_nodes_left() {
    let mut cluster = Cluster::start(4);
    save_an_only_copy(&mut cluster, 1);
    drain_behind_a_partition(&mut cluster, [1, 2], |cluster| cluster.kill_node(cluster.node_id(3)));
    cluster.start_node(3);
    cluster.run_for(5 * PROMISED_LIMIT);
    assert!(!cluster.node(3).expect("it has just started").report().is_catching_up, "the node is still catching up");
}
