//! What a worker leaves behind when it dies or is interrupted.

use treadle_core::node::Event;
use treadle_core::owner::Ending;
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::{DEFAULT_DRAIN_TIMEOUT, GIVE_UP_AFTER, KEEP_SURPLUS_WORKER, TICK};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

#[test]
fn a_record_that_is_saved_after_the_result_that_names_it_outlives_its_worker_on_a_node_that_is_cut_off() {
    let mut cluster = Cluster::start(3);
    let (parent, creator) = cluster.start_task(cluster.driver, 0);
    let child = cluster.submit(creator, cluster.template(0, Returns::Fixed(2)));
    let childs_worker = cluster.start_attempt(child);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(1)])));

    cluster.cut_off(0);
    cluster.finish(childs_worker, child, Ending::Returned(output(child, 2, SMALL, &[])));
    cluster.run_for(seconds(6));
    cluster.kill_worker(creator);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.get(cluster.driver, child.object(1)), Ok(()));

    // The values went to the driver itself, so they depend on no node.
    cluster.heal();
    cluster.run_for(GIVE_UP_AFTER);
    for machine in 0..3 {
        let node = cluster.node_id(machine);
        cluster.kill_node(node);
    }
    assert_eq!(cluster.get(cluster.driver, child.object(1)), Ok(()));
}

#[test]
fn a_record_that_is_stored_for_a_result_on_a_node_that_is_cut_off_gets_its_second_replica_without_its_worker() {
    let mut cluster = Cluster::start(3);
    let (parent, creator) = cluster.start_task(cluster.driver, 0);
    let child = cluster.submit(creator, cluster.template(0, Returns::Fixed(2)));
    let childs_worker = cluster.start_attempt(child);
    cluster.cut_off(0);
    cluster.finish(childs_worker, child, Ending::Returned(output(child, 2, SMALL, &[])));
    cluster.run_for(TICK);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(1)])));
    cluster.run_for(GIVE_UP_AFTER * 2);
    cluster.kill_worker(creator);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.get(cluster.driver, child.object(1)), Ok(()));

    cluster.heal();
    cluster.run_for(GIVE_UP_AFTER);
    assert!(cluster.replicas(child.object(1)).len() >= 2);
}

#[test]
fn a_workers_large_argument_outlasts_the_worker_and_both_replicas() {
    for are_proved_dead in [false, true] {
        let mut cluster = Cluster::start(2);
        let (parent, creator) = cluster.start_task(cluster.driver, 1);
        let argument = cluster.put_argument(creator);
        let child = cluster.submit_with_arguments(creator, cluster.template(0, Returns::Fixed(1)), &[argument], &[]);
        let worker = cluster.start_attempt(child);
        cluster.finish(worker, child, Ending::Returned(output(child, 1, LARGE, &[])));
        cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(0)])));
        cluster.start_node(2);
        cluster.run_for(seconds(3));
        cluster.move_driver(2);
        for node in [0, 1].map(|machine| cluster.node_id(machine)) {
            cluster.kill_node(node);
            if are_proved_dead {
                cluster.prove_dead(node);
            }
        }
        cluster.start_get(cluster.driver, child.object(0));
        let (worker, replacement) = cluster.start_next_attempt();
        cluster.finish(worker, replacement.task, Ending::Returned(output(child, 1, LARGE, &[])));
        assert_eq!(cluster.get(cluster.driver, child.object(0)), Ok(()));
    }
}

#[test]
fn a_worker_whose_task_was_interrupted_though_nobody_cancelled_it_runs_no_other_task() {
    for is_cancelled_by_user in [false, true] {
        let mut cluster = Cluster::start(2);
        let parent = cluster.submit(cluster.driver, Template { retries: 0, ..cluster.template(0, Returns::Fixed(1)) });
        let caller = cluster.start_attempt(parent);
        let (task, worker) = cluster.start_task(caller, 1);
        if is_cancelled_by_user {
            cluster.owner(caller).cancel(task, false, false).expect("it is a function");
        } else {
            cluster.kill_worker(caller);
        }
        cluster.run_until(|cluster| cluster.interrupts.contains(&(worker, task)).then_some(()));
        cluster.finish(worker, task, Ending::Cancelled);
        cluster.run_for(seconds(3));

        let (_, next_worker) = cluster.start_task(cluster.driver, 1);
        assert_eq!((next_worker.home, next_worker == worker), (worker.home, is_cancelled_by_user));
    }
}

#[test]
fn a_drain_neither_waits_for_nor_loses_a_ref_that_was_returned_to_a_worker_that_has_died() {
    let mut cluster = Cluster::start(3);
    let (_, caller) = cluster.start_task(cluster.driver, 1);
    let (child, creator) = cluster.start_task(caller, 2);
    let object = cluster.put(creator, SMALL);
    cluster.paused.insert(caller.into());
    cluster.finish(creator, child, Ending::Returned(output(child, 1, SMALL, &[object])));
    cluster.kill_worker(caller);

    cluster.tell(cluster.node_id(2), Event::DrainWithin(DEFAULT_DRAIN_TIMEOUT));
    cluster.run_for(seconds(5));
    assert!(cluster.node(2).is_none(), "the node is waiting out the dead caller's grace period");
    // The caller could have passed the ref on just before it died, to a process that has not registered it yet.
    assert_eq!(cluster.get(cluster.driver, object), Ok(()));
}

#[test]
fn a_surplus_worker_that_is_retired_just_as_a_drain_begins_does_not_stay_for_its_borrowers() {
    for ticks in 0..=KEEP_SURPLUS_WORKER.div_duration_f32(TICK) as u32 {
        let mut cluster = Cluster::start(3);
        let resources = Resources::from_amounts([(CPU, 0.5)]);
        let template = Template { resources, ..cluster.template(1, Returns::Fixed(1)) };
        let running = [(); 4].map(|()| {
            let task = cluster.submit(cluster.driver, template.clone());
            (task, cluster.start_attempt(task))
        });
        let objects = running.map(|(task, worker)| {
            let object = cluster.put(worker, SMALL);
            cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[object])));
            object
        });
        cluster.run_for(TICK * ticks);

        cluster.tell(cluster.node_id(1), Event::DrainWithin(DEFAULT_DRAIN_TIMEOUT));
        cluster.run_for(seconds(5));
        assert!(cluster.node(1).is_none(), "a drain that began after {ticks} ticks is waiting for an idle worker");
        assert_eq!(objects.map(|object| cluster.get(cluster.driver, object)), [(); 4].map(Ok));
    }
}

#[test]
fn a_returned_ref_can_be_read_whenever_the_read_begins_after_its_creators_machine_has_lost_power() {
    for (bytes, ticks, is_restarted) in
        [SMALL, LARGE].into_iter().flat_map(|bytes| (0..120).map(move |ticks| (bytes, ticks, ticks % 3 == 0)))
    {
        let mut cluster = Cluster::start(4);
        let (_, early_reader) = cluster.start_task(cluster.driver, 1);
        let (_, late_reader) = cluster.start_task(cluster.driver, 2);
        let (task, creator) = cluster.start_task(cluster.driver, 3);
        let object = cluster.put(creator, bytes);
        cluster.run_for(seconds(1));
        cluster.finish(creator, task, Ending::Returned(output(task, 1, SMALL, &[object])));
        assert_eq!(cluster.get(early_reader, object), Ok(()));
        cluster.run_for(seconds(3));

        cluster.kill_node(creator.home);
        cluster.run_for(TICK * ticks);
        if is_restarted {
            cluster.start_node(3);
            cluster.prove_dead(creator.home);
        }
        for reader in [late_reader, early_reader, cluster.driver] {
            assert_eq!(cluster.get(reader, object), Ok(()), "a read of {bytes} bytes began after {ticks} ticks");
        }
    }
}

#[test]
fn a_worker_keeps_a_forgotten_tasks_put_until_the_driver_has_heard() {
    let mut cluster = Cluster::start(3);
    let (_, caller) = cluster.start_task(cluster.driver, 1);
    let (parent, creator) = cluster.start_task(caller, 2);
    cluster.paused.insert(cluster.driver.into());
    let put = [cluster.put(creator, LARGE)];
    let child = cluster.submit_with_arguments(creator, cluster.template(0, Returns::Fixed(1)), &[], &put);
    let worker = cluster.start_attempt(child);
    cluster.finish(worker, child, Ending::Returned(output(child, 1, LARGE, &[])));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(0)])));
    cluster.run_for(seconds(2));
    for (process, object) in [(creator, put[0]), (creator, child.object(0)), (caller, parent.object(0))] {
        cluster.owner(process).release(object.span());
    }
    cluster.run_for(seconds(5));
    assert!(!cluster.replicas(put[0]).is_empty());

    cluster.paused.clear();
    cluster.run_until(|cluster| cluster.replicas(put[0]).is_empty().then_some(()));
}
