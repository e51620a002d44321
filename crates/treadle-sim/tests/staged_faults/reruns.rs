//! A task that may be run again keeps what it needs, and is never run again with a ref whose object has been freed.

use treadle_core::node::Event;
use treadle_core::owner::Ending;
use treadle_core::protocol::failure::{Failure, Loss};
use treadle_core::protocol::ids::{ObjectId, OwnerId};
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::{DEAD_BORROWER_GRACE, DEFAULT_DRAIN_TIMEOUT};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

/// Starts four nodes, and returns them with a worker and one of the driver's objects, to which both have a ref.
fn start_with_a_borrowed_object() -> (Cluster, OwnerId, ObjectId) {
    let mut cluster = Cluster::start(4);
    let (_, worker) = cluster.start_task(cluster.driver, 1);
    let object = cluster.put(cluster.driver, LARGE);
    cluster.owner(worker).acquire(&[object.span()], Default::default());
    cluster.run_for(seconds(1));
    (cluster, worker, object)
}

/// Runs a task whose result has its only replica on this machine.
fn run_task(
    cluster: &mut Cluster,
    caller: OwnerId,
    machine: usize,
    inputs: &[ObjectId],
    refs: &[ObjectId],
) -> ObjectId {
    let template = Template { second_copy: false, ..cluster.template(machine, Returns::Fixed(1)) };
    let task = cluster.submit_with_arguments(caller, template, inputs, refs);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    task.object(0)
}

fn free(cluster: &mut Cluster, borrower: OwnerId, object: ObjectId) {
    for process in [borrower, cluster.driver] {
        cluster.owner(process).release(object.span());
    }
    cluster.run_for(seconds(3));
    assert_eq!(cluster.replicas(object), []);
}

fn destroy(cluster: &mut Cluster, machine: usize) {
    let node = cluster.node_id(machine);
    cluster.kill_node(node);
    cluster.prove_dead(node);
    cluster.run_for(seconds(1));
}

fn assert_is_lost_without_a_rerun(cluster: &mut Cluster, owner: OwnerId, object: ObjectId) {
    assert_eq!(cluster.owner(owner).census().reruns, u64::from(!owner.is_driver()));
    assert_eq!(cluster.get(owner, object), Err(Failure::Lost { object, cause: Loss::NoCopy }.into()));
}

#[test]
fn an_owner_does_not_take_a_freed_object_for_alive_because_another_process_borrows_it_for_a_rerun() {
    let (mut cluster, worker, object) = start_with_a_borrowed_object();
    let driver = cluster.driver;
    run_task(&mut cluster, worker, 2, &[object], &[]);
    let result = run_task(&mut cluster, driver, 3, &[], &[object]);
    free(&mut cluster, worker, object);

    // The pauses keep the worker from learning that the object is gone, and so from releasing it again.
    cluster.paused.insert(driver.into());
    destroy(&mut cluster, 2);
    cluster.paused = [worker.into()].into();
    cluster.run_for(seconds(1));
    destroy(&mut cluster, 3);
    assert_is_lost_without_a_rerun(&mut cluster, driver, result);
}

#[test]
fn a_borrower_does_not_take_a_freed_object_for_alive_because_it_borrows_it_for_a_rerun() {
    let (mut cluster, worker, object) = start_with_a_borrowed_object();
    run_task(&mut cluster, worker, 2, &[object], &[]);
    let result = run_task(&mut cluster, worker, 3, &[], &[object]);
    free(&mut cluster, worker, object);

    cluster.paused.insert(cluster.driver.into());
    destroy(&mut cluster, 2);
    destroy(&mut cluster, 3);
    assert_is_lost_without_a_rerun(&mut cluster, worker, result);
}

#[test]
fn a_task_is_not_run_again_on_a_piece_that_was_freed_with_the_refs_inside_it() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let producer = cluster.submit(driver, cluster.template(1, Returns::Fixed(2)));
    let worker = cluster.start_attempt(producer);
    let inside = cluster.put(driver, LARGE);
    cluster.owner(worker).acquire(&[inside.span()], Default::default());
    cluster.finish(worker, producer, Ending::Returned(output(producer, 2, SMALL, &[inside])));
    let result = run_task(&mut cluster, driver, 2, &[producer.object(0)], &[]);
    cluster.owner(driver).release(producer.object(0).span());
    free(&mut cluster, worker, inside);

    destroy(&mut cluster, 2);
    assert_is_lost_without_a_rerun(&mut cluster, driver, result);
}
