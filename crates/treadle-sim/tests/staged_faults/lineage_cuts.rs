//! A task is cut from the lineage only once its result has a further copy. What else a rerun cannot be counted on for has one too.

use treadle_core::owner::{Ending, Status};
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::task::Returns;

use crate::cluster::{Cluster, LARGE, output, seconds};

#[test]
fn a_task_that_is_over_the_budget_stays_for_as_long_as_its_results_further_copy_is_held_up() {
    let mut cluster = Cluster::with_stores_of(3, 2 * LARGE as u64);
    let (driver, argument) = (cluster.driver, cluster.put(cluster.driver, 4 * LARGE));
    let task = cluster.submit_with_arguments(driver, cluster.template(1, Returns::Fixed(1)), &[argument], &[]);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    cluster.run_for(seconds(2));
    let state = |cluster: &mut Cluster| {
        let is_kept = cluster.owner(driver).tasks_in_lineage().any(|it| it == task);
        (is_kept, cluster.replicas(argument).len(), cluster.replicas(task.object(0)).len())
    };
    assert_eq!(state(&mut cluster), (true, 2, 2), "the program still holds the argument");

    cluster.loses = Box::new(|_, _, frame| frame.lane() == Lane::Bulk);
    cluster.owner(driver).release(argument.span());
    cluster.run_for(seconds(8));
    assert_eq!(state(&mut cluster), (true, 2, 2));
    cluster.heal();
    cluster.run_for(seconds(10));
    assert_eq!(state(&mut cluster), (false, 0, 3));
}

#[test]
fn a_small_result_whose_task_is_cut_gets_its_further_copy_when_it_is_stored_for_an_heir() {
    let mut cluster = Cluster::start(3);
    let (parent, creator) = cluster.start_task(cluster.driver, 1);
    cluster.owner(creator).set_memory(1 << 10);
    let child = cluster.submit(creator, cluster.template(2, Returns::Fixed(2)));
    let worker = cluster.start_attempt(child);
    cluster.finish(worker, child, Ending::Returned(output(child, 2, 16, &[])));
    cluster.run_for(seconds(2));
    assert_eq!((cluster.owner(creator).tasks_in_lineage().count(), cluster.replicas(child.object(0)).len()), (0, 0));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, 16, &[child.object(0)])));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.replicas(child.object(0)).len(), 3);
}

#[test]
fn a_result_that_may_not_repeat_has_a_further_copy_and_so_has_one_that_is_made_from_it() {
    let mut cluster = Cluster::start(4);
    let driver = cluster.driver;
    let (first, worker) = cluster.start_task(driver, 1);
    cluster.owner(worker).note_unrepeatable();
    cluster.finish(worker, first, Ending::Returned(output(first, 1, LARGE, &[])));
    cluster.run_for(seconds(2));
    let copies_of_a_reader = |cluster: &mut Cluster, inputs: &[_]| {
        let task = cluster.submit_with_arguments(driver, cluster.template(1, Returns::Fixed(1)), inputs, &[]);
        let worker = cluster.start_attempt(task);
        cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
        cluster.run_for(seconds(2));
        cluster.replicas(task.object(0)).len()
    };
    assert_eq!(cluster.replicas(first.object(0)).len(), 3);
    assert_eq!(copies_of_a_reader(&mut cluster, &[first.object(0)]), 3);
    assert_eq!(copies_of_a_reader(&mut cluster, &[]), 2);
}

#[test]
fn an_argument_has_a_further_copy_only_if_it_is_beyond_its_owners_budget() {
    for (memory, copies) in [(64 * LARGE, 2), (8 * LARGE, 3)] {
        let mut cluster = Cluster::start(4);
        let driver = cluster.driver;
        cluster.owner(driver).set_memory(memory as u64);
        let argument = cluster.put_argument(driver);
        let task = cluster.submit_with_arguments(driver, cluster.template(1, Returns::Fixed(1)), &[argument], &[]);
        cluster.owner(driver).release(argument.span());
        let worker = cluster.start_attempt(task);
        cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
        cluster.run_for(seconds(2));
        assert_eq!(cluster.replicas(argument).len(), copies);
    }
}

#[test]
fn a_further_copy_is_made_although_either_holder_is_lost_before_it_is_asked() {
    for (pieces, lost) in [(1, 0), (1, 1), (8, 0), (8, 1)] {
        let mut cluster = Cluster::start(6);
        let task = cluster.submit(cluster.driver, cluster.template(1, Returns::Fixed(pieces)));
        let worker = cluster.start_attempt(task);
        cluster.owner(worker).note_unrepeatable();
        // No time passes, so the driver has no tick at which to ask.
        let (driver, now) = (cluster.driver, cluster.now);
        cluster.owner(worker).finish(now, task, Ending::Returned(output(task, pieces, LARGE, &[])), seconds(1));
        (0..50).for_each(|_| cluster.hop());
        assert_eq!(cluster.owner(driver).status(task), Status::Saved);
        let holders = cluster.replicas(task.object(0));
        assert_eq!(holders.len(), 2);
        if holders[lost].0 == 0 {
            cluster.move_driver(1);
        }
        cluster.kill_node(cluster.node_id(holders[lost].0));
        cluster.run_for(seconds(30));
        assert!((0..pieces).all(|index| cluster.replicas(task.object(index)).len() >= 3), "{pieces} {lost}");
    }
}

#[test]
fn an_inherited_result_has_its_further_copy_again_whichever_holder_is_left() {
    for survivor in 0..3 {
        let mut cluster = Cluster::start(7);
        let (parent, creator) = cluster.start_task(cluster.driver, 1);
        let (child, worker) = cluster.start_task(creator, 2);
        cluster.owner(worker).note_unrepeatable();
        cluster.finish(worker, child, Ending::Returned(output(child, 1, LARGE, &[])));
        cluster.run_for(seconds(1));
        cluster.finish(creator, parent, Ending::Returned(output(parent, 1, 16, &[child.object(0)])));
        cluster.run_for(seconds(2));
        cluster.kill_worker(creator);
        cluster.run_for(seconds(2));
        let mut doomed = Vec::from_iter(cluster.replicas(child.object(0)).into_iter().map(|(machine, _)| machine));
        assert_eq!(doomed.len(), 3);
        doomed.remove(survivor);
        cluster.move_driver((0..7).find(|it| !doomed.contains(it)).expect("five machines are left"));
        doomed.into_iter().for_each(|machine| cluster.kill_node(cluster.node_id(machine)));
        cluster.run_for(seconds(30));
        assert!(cluster.replicas(child.object(0)).len() >= 3, "{survivor}");
    }
}
