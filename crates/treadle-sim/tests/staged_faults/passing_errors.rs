//! An error that is not final is given only while a fault is at work, and only for what cannot be had otherwise.

use treadle_core::owner::{Answer, Ending, Status};
use treadle_core::protocol::failure::{Interruption, Loss};
use treadle_core::protocol::task::Returns;
use treadle_core::protocol::timing::GIVE_UP_AFTER;

use crate::cluster::{Cluster, SMALL, seconds};

#[test]
fn a_task_that_waits_out_a_long_backoff_does_not_go_on_failing_its_waiters() {
    let mut cluster = Cluster::start(2);
    let object = cluster.put(cluster.driver, SMALL);
    let task = cluster.submit(cluster.driver, cluster.template(1, Returns::Fixed(1)));
    for occurrence in 0..4 {
        let worker = cluster.start_attempt(task);
        let by = Interruption { object, cause: Loss::Unreachable, occurrence };
        cluster.finish(worker, task, Ending::Blocked { error: Default::default(), retryable: false, by });
    }
    let driver = cluster.driver;
    assert!(matches!(cluster.owner(driver).status(task), Status::Failed(loss) if loss.is_transient()));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.owner(driver).status(task), Status::Pending);
}

#[test]
fn a_worker_that_is_first_asked_for_as_a_partition_heals_is_not_given_up_on_before_it_can_answer() {
    let mut cluster = Cluster::start(3);
    let (_, reader) = cluster.start_task(cluster.driver, 1);
    let (_, creator) = cluster.start_task(cluster.driver, 2);
    let object = cluster.put(creator, SMALL);
    let ends = [1, 2].map(|machine| cluster.node_id(machine).into());
    cluster.loses = Box::new(move |from, to, _| ends.contains(&from) && ends.contains(&to));
    cluster.run_for(GIVE_UP_AFTER + seconds(5));

    let get = cluster.start_get(reader, object);
    cluster.run_for(seconds(1));
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
}
