//! A task is cut from the lineage only once its result has a further copy.

use treadle_core::owner::Ending;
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
