//! A job with patience sits out errors that are not final, and no others.

use std::time::Duration;

use treadle_core::owner::{Answer, Ending, Step, Waited};
use treadle_core::protocol::ids::ObjectId;
use treadle_core::protocol::job::JobOrigin;
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::PROMISED_LIMIT;

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

const PATIENCE: Duration = Duration::from_secs(100);

fn patient_cluster() -> Cluster {
    Cluster::with_job(3, 1 << 30, JobOrigin { patience: Patience(PATIENCE), ..JobOrigin::default() })
}

/// Each makes an object that cannot be had while machine 1 is cut off.
const OBJECTS: [fn(&mut Cluster) -> ObjectId; 2] = [
    |cluster| {
        let template = Template { second_copy: false, retries: 0, ..cluster.template(1, Returns::Fixed(1)) };
        let task = cluster.submit(cluster.driver, template);
        let worker = cluster.start_attempt(task);
        cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
        task.object(0)
    },
    |cluster| {
        let owner = cluster.start_actor(1);
        cluster.put(owner, SMALL)
    },
];

fn is_waiting(cluster: &mut Cluster, get: &Get) -> bool {
    matches!(*get, Get::Waiting(reader, operation) if cluster.owner(reader).take_answer(operation).is_none())
}

#[test]
fn a_get_waits_until_the_fault_ends_or_its_patience_does() {
    for (make, is_driver, heals) in OBJECTS.into_iter().flat_map(|it| (0..4).map(move |n| (it, n < 2, n % 2 == 0))) {
        let mut cluster = patient_cluster();
        let reader = if is_driver { cluster.driver } else { cluster.start_actor(2) };
        let object = make(&mut cluster);
        cluster.cut_off(1);
        let get = cluster.start_get(reader, object);
        cluster.run_for(PATIENCE);
        assert!(is_waiting(&mut cluster, &get));
        if heals {
            cluster.heal();
        }
        cluster.run_for(if heals { seconds(5) } else { PROMISED_LIMIT });
        let Get::Waiting(_, operation) = get else { unreachable!() };
        match cluster.owner(reader).take_answer(operation) {
            Some(Answer::Pieces(..)) if heals => {}
            Some(Answer::Failed(_, failure)) if !heals && failure.is_transient() => {}
            other => panic!("the get gave {other:?}"),
        }
    }
}

#[test]
fn waits_and_completion_queues_share_the_clock() {
    let mut cluster = patient_cluster();
    let (driver, object) = (cluster.driver, OBJECTS[1](&mut cluster));
    cluster.cut_off(1);
    cluster.owner(driver).acquire(&[object.span()], Default::default());
    let queue = cluster.owner(driver).open_completion_queue();
    cluster.owner(driver).follow(queue, object, 7);
    cluster.run_for(PATIENCE);
    assert!(cluster.owner(driver).take_tokens(queue, 9).is_empty());
    assert!(matches!(cluster.owner(driver).wait(&[object.span()], 1), Waited::Pending(_)));
    cluster.run_for(PROMISED_LIMIT);
    assert_eq!(cluster.owner(driver).take_tokens(queue, 9), [7]);
    assert!(matches!(cluster.owner(driver).wait(&[object.span()], 1), Waited::Lost(_)));
    assert!(matches!(cluster.start_get(driver, object), Get::Answered(Answer::Failed(..))));
}

#[test]
fn a_final_error_is_raised_at_once_from_behind_a_transient_one() {
    let mut cluster = patient_cluster();
    let (driver, object) = (cluster.driver, OBJECTS[0](&mut cluster));
    let (task, worker) = cluster.start_task(driver, 2);
    cluster.cut_off(1);
    let Step::Pending(get) = cluster.owner(driver).get(&[object.span(), task.span(0..1)], None) else { panic!() };
    cluster.run_for(PROMISED_LIMIT);
    cluster.finish(worker, task, Ending::Raised { error: Default::default(), retryable: false });
    cluster.run_for(seconds(1));
    assert!(matches!(cluster.owner(driver).take_answer(get), Some(Answer::Failed(it, _)) if it.record == task));
}
