//! Puts whose bytes never reach a node.

use treadle_core::owner::Status;
use treadle_core::protocol::timing::GIVE_UP_AFTER;

use crate::cluster::{Cluster, LARGE, seconds};

#[test]
fn a_put_that_reaches_no_node_is_saved_in_its_driver_and_outlives_that_node() {
    let mut cluster = Cluster::start(2);
    let (driver, node) = (cluster.driver, cluster.node_id(0));
    cluster.loses = Box::new(move |from, _, _| from == driver.into());
    let object = cluster.put(driver, LARGE);
    cluster.run_for(GIVE_UP_AFTER + seconds(5));
    assert_eq!((cluster.owner(driver).status(object.record), cluster.replicas(object)), (Status::Saved, Vec::new()));

    cluster.kill_node(node);
    cluster.prove_dead(node);
    cluster.heal();
    cluster.move_driver(1);
    cluster.run_for(seconds(5));
    let (_, worker) = cluster.start_task(driver, 1);
    assert_eq!(cluster.get(worker, object), Ok(()));
}
