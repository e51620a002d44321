//! Which node a driver ends up at, and what it is told on the way.

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending, Status};
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::Endpoint;
use treadle_core::protocol::link_quality::LinkSample;
use treadle_core::protocol::task::{Kind, Returns, Strategy, Template};
use treadle_core::protocol::timing::{GIVE_UP_AFTER, PROMISED_LIMIT, TICK};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

/// Lets only these machines' nodes reach each other, and returns the machine that the driver is at five seconds later.
fn leave_connected(cluster: &mut Cluster, machines: &'static [u32]) -> u32 {
    cluster.loses = Box::new(move |from, to, _| match (from, to) {
        (Endpoint::Node(from), Endpoint::Node(to)) => [from, to].iter().any(|it| !machines.contains(&it.machine())),
        _ => false,
    });
    cluster.run_for(seconds(5));
    cluster.owner(cluster.driver).node().id.machine()
}

#[test]
fn a_driver_whose_node_stays_isolated_moves_to_a_node_that_was_isolated_and_has_recovered() {
    let mut cluster = Cluster::start(3);
    cluster.driver_fails_over = true;
    leave_connected(&mut cluster, &[]);
    let stuck_at = leave_connected(&mut cluster, &[]);
    assert_eq!(leave_connected(&mut cluster, &[]), stuck_at, "the driver circles among isolated nodes");
    let others = [&[1, 2], &[0, 2], &[0, 1]][stuck_at as usize];
    assert_ne!(leave_connected(&mut cluster, others), stuck_at);
}

#[test]
fn a_driver_leaves_a_node_whose_heartbeats_pass_while_its_transfers_stall() {
    let mut cluster = Cluster::start(4);
    (cluster.driver_fails_over, cluster.has_heartbeats) = (true, true);
    let stalled = cluster.node_id(0);
    for _ in 0..20 {
        for node in [1, 2, 3].map(|machine| cluster.node_id(machine)) {
            cluster.tell(stalled, Event::LinkSample { node, lane: Lane::Bulk, sample: LinkSample::stalled(TICK) });
        }
        cluster.run_for(TICK);
    }
    assert_ne!(cluster.owner(cluster.driver).node().id, stalled);
}

#[test]
fn the_time_that_a_driver_has_no_node_counts_towards_a_read_that_then_meets_a_stalled_disk() {
    let mut cluster = Cluster::with_stores_of(2, LARGE as u64 / 2);
    let driver = cluster.driver;
    let (task, worker) = cluster.start_task(driver, 0);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    cluster.run_for(seconds(5));
    cluster.kill_node(cluster.node_id(0));
    cluster.owner(driver).link_broke();
    cluster.node_with_stalled_reads = Some(cluster.node_id(1));
    let (get, fault_at) = (cluster.start_get(driver, task.object(0)), cluster.now);
    cluster.run_for(seconds(12));
    cluster.move_driver(1);
    assert!(matches!(cluster.answer(get), Answer::Failed(_, failure) if failure.is_transient()));
    assert!(cluster.now - fault_at < PROMISED_LIMIT);
}

#[test]
fn a_task_that_is_tied_to_a_node_that_died_behind_a_partition_waits_for_the_proof_and_then_fails() {
    let mut cluster = Cluster::start(3);
    let (driver, node) = (cluster.driver, cluster.node_id(0));
    let template =
        Template { strategy: Strategy::OnNode { node, soft: false }, ..cluster.template(0, Returns::Fixed(1)) };
    let task = cluster.submit(driver, template);
    cluster.start_attempt(task);
    cluster.cut_off(0);
    cluster.move_driver(1);
    cluster.kill_node(node);
    cluster.run_for(GIVE_UP_AFTER * 4);
    assert_eq!(cluster.owner(driver).status(task), Status::Pending);
    cluster.prove_dead(node);
    assert!(matches!(*cluster.get(driver, task.object(0)).unwrap_err(), Failure::Unschedulable { .. }));
}

#[test]
fn a_driver_that_stays_at_an_isolated_node_finds_an_unlisted_replica_there() {
    let mut cluster = Cluster::start(3);
    let (driver, own) = (cluster.driver, Endpoint::from(cluster.node_id(0)));
    // The driver's node stores a replica, but its confirmation is lost, so the replica is pushed to the third node too.
    let object = (0..8).find_map(|_| {
        cluster.heal();
        cluster.run_for(seconds(3));
        let task = cluster.submit(driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
        let worker = cluster.start_attempt(task);
        cluster.loses = Box::new(move |from, to, frame| {
            from == own && (to != driver.into() || matches!(frame, Frame::Packet(it) if it.from == own))
        });
        cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
        cluster.run_until(|cluster| (cluster.owner(driver).status(task) != Status::Pending).then_some(()));
        (cluster.replicas(task.object(0)).len() == 3).then_some(task.object(0))
    });
    let object = object.expect("some replica goes to the driver's node first");
    cluster.cut_off(0);
    assert_eq!(cluster.get(driver, object), Ok(()));
    cluster.run_for(GIVE_UP_AFTER * 2);
    assert_eq!(cluster.get(driver, object), Ok(()));
}

#[test]
fn a_worker_whose_node_was_paused_and_is_then_isolated_finds_an_unlisted_replica_there() {
    let mut cluster = Cluster::start(4);
    let parent = cluster.submit(cluster.driver, Template { retries: 0, ..cluster.template(3, Returns::Fixed(1)) });
    let (owner, own) = (cluster.start_attempt(parent), Endpoint::from(cluster.node_id(3)));
    // The owner's node stores a replica, but its confirmation is lost, so the replica is pushed to another node too.
    let object = (0..16).find_map(|_| {
        cluster.heal();
        cluster.run_for(seconds(3));
        let task = cluster.submit(owner, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
        let worker = cluster.start_attempt(task);
        cluster.loses = Box::new(move |from, to, frame| {
            from == own && (to != owner.into() || matches!(frame, Frame::Packet(it) if it.from == own))
        });
        cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
        cluster.run_until(|cluster| (cluster.owner(owner).status(task) != Status::Pending).then_some(()));
        (cluster.replicas(task.object(0)).len() == 3).then_some(task.object(0))
    });
    let object = object.expect("some replica goes to the owner's node first");
    cluster.paused.insert(own);
    cluster.run_for_long(seconds(12));
    cluster.cut_off(3);
    cluster.paused.clear();
    for second in 0..GIVE_UP_AFTER.as_secs() * 2 {
        cluster.run_for(seconds(1));
        assert_eq!(cluster.owner(owner).status(object.record), Status::Saved, "after {second} s");
    }
}

#[test]
fn a_move_does_not_restart_the_deadline_of_an_input_whose_holder_the_new_node_has_yet_to_watch() {
    let mut cluster = Cluster::start(3);
    let (driver, holder) = (cluster.driver, cluster.node_id(1));
    let input = cluster.submit(driver, Template { second_copy: false, ..cluster.template(1, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(input);
    cluster.finish(worker, input, Ending::Returned(output(input, 1, LARGE, &[])));
    let (unfinished, _) = cluster.start_task(driver, 2);
    cluster.kill_node(holder);
    let (fault_at, inputs) = (cluster.now, [input.object(0), unfinished.object(0)]);
    let task = cluster.submit_with_arguments(driver, cluster.template(0, Returns::Fixed(1)), &inputs, &[]);
    let get = cluster.start_get(driver, task.object(0));
    cluster.run_for(seconds(13));
    // A new node knows nothing of the holder's silence.
    cluster.start_node(3);
    cluster.run_for(seconds(1));
    cluster.move_driver(3);
    cluster.run_for(TICK * 3);
    cluster.prove_dead(holder);
    assert!(matches!(cluster.answer(get), Answer::Failed(_, failure) if failure.is_transient()));
    assert!(cluster.now - fault_at < PROMISED_LIMIT);
}

#[test]
fn a_driver_whose_node_falls_silent_just_before_giving_up_on_an_actors_node_tells_its_waiters_in_time() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let constructor = Template { kind: Kind::Actor, retries: 0, ..cluster.template(0, Returns::Fixed(1)) };
    let actor = cluster.submit(driver, constructor);
    let worker = cluster.start_attempt(actor);
    cluster.finish(worker, actor, Ending::Returned(output(actor, 1, SMALL, &[])));
    let call = cluster.call(driver, actor);
    let get = cluster.start_get(driver, call.object(0));
    cluster.kill_node(worker.home);
    let fault_at = cluster.now;
    cluster.run_for(seconds(10));
    // This node joins too late to have watched the actor's node.
    cluster.start_node(3);
    cluster.run_for(seconds(1));
    cluster.move_driver(3);
    cluster.run_for(seconds(7));
    cluster.paused.insert(cluster.node_id(3).into());
    assert!(matches!(cluster.answer(get), Answer::Failed(_, failure) if failure.is_transient()));
    assert!(cluster.now - fault_at < PROMISED_LIMIT);
}

#[test]
fn a_holder_that_is_first_reported_after_a_long_blackout_does_not_get_a_whole_new_deadline() {
    let mut cluster = Cluster::start(3);
    let (driver, holder) = (cluster.driver, cluster.node_id(1));
    let input = cluster.submit(driver, Template { second_copy: false, ..cluster.template(1, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(input);
    cluster.finish(worker, input, Ending::Returned(output(input, 1, LARGE, &[])));
    let (unfinished, _) = cluster.start_task(driver, 2);
    let inputs = [input.object(0), unfinished.object(0)];
    let task = cluster.submit_with_arguments(driver, cluster.template(0, Returns::Fixed(1)), &inputs, &[]);
    let (get, fault_at) = (cluster.start_get(driver, task.object(0)), cluster.now);
    cluster.run_for(TICK);
    cluster.kill_node(holder);
    cluster.loses = Box::new(move |_, to, _| to == driver.into());
    cluster.run_for(seconds(13));
    let now = cluster.now;
    cluster.owner(driver).handle(now, Frame::KeepAlive);
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Failed(_, failure) if failure.is_transient()));
    assert!(cluster.now - fault_at < PROMISED_LIMIT);
}

#[test]
fn two_short_silences_of_the_holders_are_not_counted_as_one_although_the_driver_moves_during_each() {
    let mut cluster = Cluster::start(4);
    let driver = cluster.driver;
    let template = Template { retries: 0, second_copy: false, ..cluster.template(3, Returns::Fixed(1)) };
    let task = cluster.submit(driver, template);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    cluster.run_for(seconds(2));
    cluster.cut_off(3);
    cluster.run_for(seconds(9));
    cluster.move_driver(1);
    cluster.heal();
    cluster.run_for(seconds(6));
    cluster.cut_off(3);
    cluster.move_driver(2);
    let get = cluster.start_get(driver, task.object(0));
    cluster.run_for(seconds(9));
    cluster.heal();
    let answer = cluster.answer(get);
    assert!(matches!(answer, Answer::Pieces(..)), "a needless error: {answer:?}");
}
