//! A stream's lost items are computed again, even while its generator is still running.

use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::task::{Returns, Template};

use crate::cluster::{Cluster, LARGE, output, seconds};

#[test]
fn an_item_that_is_lost_after_the_running_attempt_has_passed_it_is_computed_again() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let task = cluster.submit(driver, Template { second_copy: false, ..cluster.template(1, Returns::Stream) });
    let item = RecordId { item: 1, ..task };
    let run_up_to_the_item = |cluster: &mut Cluster| {
        let worker = cluster.start_attempt(task);
        cluster.owner(worker).yield_item(task, output(item, 1, LARGE, &[]));
        cluster.run_for(seconds(1));
        worker
    };
    let first = run_up_to_the_item(&mut cluster);
    // The retry runs on another node, and its copy of the item is discarded.
    cluster.cut_off(1);
    cluster.run_for(seconds(20));
    cluster.heal();
    cluster.run_for(seconds(5));
    let second = run_up_to_the_item(&mut cluster);
    assert_ne!(second.home, first.home);

    cluster.kill_node(first.home);
    cluster.prove_dead(first.home);
    run_up_to_the_item(&mut cluster);
    assert_eq!(cluster.get(driver, item.object(0)), Ok(()));
}
