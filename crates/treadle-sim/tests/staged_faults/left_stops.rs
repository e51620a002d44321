//! A worker's kills and cancellations arrive, however the worker ends.

use treadle_core::node::Event;
use treadle_core::owner::Ending;
use treadle_core::protocol::ids::{OwnerId, RecordId};

use crate::cluster::{Cluster, SMALL, output, seconds};

/// Has a worker on machine 1 cancel the driver's task on machine 0, while machine `cut_off` is cut off.
fn cancel_in_a_partition(nodes: usize, cut_off: usize) -> (Cluster, OwnerId, (OwnerId, RecordId)) {
    let mut cluster = Cluster::start(nodes);
    let [(target, its_worker), (task, worker)] = [0, 1].map(|machine| cluster.start_task(cluster.driver, machine));
    cluster.cut_off(cut_off);
    cluster.owner(worker).cancel(target, false, true).expect("it is not by force");
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    (cluster, worker, (its_worker, target))
}

fn heal_and_await(cluster: &mut Cluster, interrupt: (OwnerId, RecordId)) {
    assert!(!cluster.interrupts.contains(&interrupt));
    cluster.heal();
    cluster.run_until(|cluster| cluster.interrupts.contains(&interrupt).then_some(()));
}

#[test]
fn the_node_delivers_the_cancellation_of_a_worker_that_has_crashed() {
    let (mut cluster, worker, interrupt) = cancel_in_a_partition(2, 1);
    cluster.kill_worker(worker);
    cluster.run_for(seconds(60));
    heal_and_await(&mut cluster, interrupt);
}

#[test]
fn a_cancellation_is_passed_from_each_drained_node_to_the_next() {
    let (mut cluster, _, interrupt) = cancel_in_a_partition(4, 0);
    for machine in 1..=2 {
        cluster.tell(cluster.node_id(machine), Event::DrainWithin(seconds(1)));
        cluster.run_for(seconds(60));
        assert!(cluster.node(machine).is_none(), "the node is still up");
    }
    heal_and_await(&mut cluster, interrupt);
}

#[test]
fn a_drained_node_that_reaches_no_other_stays_for_a_cancellation_and_says_so() {
    let (mut cluster, worker, interrupt) = cancel_in_a_partition(3, 1);
    cluster.tell(worker.home, Event::DrainWithin(seconds(1)));
    cluster.run_for(seconds(90));
    let report = cluster.node(1).and_then(|node| node.report().drain).expect("the node is still draining");
    assert_eq!(report.undelivered_stops, 1);
    heal_and_await(&mut cluster, interrupt);
    cluster.run_until(|cluster| cluster.node(1).is_none().then_some(()));
}
