//! What is kept for the sake of an owner that has gone silent and is never proved dead.

use treadle_core::protocol::timing::FORGET_AFTER;

use crate::cluster::{Cluster, LARGE, seconds};

#[test]
fn a_borrow_that_a_vanished_owner_never_confirmed_delays_other_releases_for_only_an_hour() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let [(vanishing, unconfirmed), (living, dropped)] = [1, 2].map(|machine| {
        let (_, worker) = cluster.start_task(driver, machine);
        (worker, cluster.put(worker, LARGE))
    });
    cluster.owner(driver).acquire(&[dropped.span()], Default::default());
    cluster.run_for(seconds(1));
    cluster.owner(living).release(dropped.span());

    cluster.kill_node(vanishing.home);
    cluster.owner(driver).acquire(&[unconfirmed.span()], Default::default());
    cluster.owner(driver).release(dropped.span());
    cluster.run_for(FORGET_AFTER - seconds(60));
    assert!(!cluster.replicas(dropped).is_empty(), "the silent owner may come back, so the release must wait");
    cluster.run_for(seconds(120));
    assert_eq!(cluster.replicas(dropped), []);
}
