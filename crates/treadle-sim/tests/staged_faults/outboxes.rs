//! A stage's results wait in the outboxes of a busy node, but not while anything would be worse off for it.

use treadle_core::node::Event;
use treadle_core::owner::{Ending, Status};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::{GIVE_UP_AFTER, HOLD_STRIPES_FOR};

use crate::cluster::{Cluster, LARGE, output, seconds};

const PIECES: u32 = 8;
const MAKER: usize = 1;

/// Submits a stage whose tasks each take all of one node.
fn with_a_stage(retries: u32) -> (Cluster, Vec<RecordId>) {
    let mut cluster = Cluster::start(4);
    let resources = Resources::from_amounts([(CPU, 2.0)]);
    let template = Template { retries, resources, ..cluster.template(MAKER, Returns::Fixed(PIECES)) };
    let tasks = Vec::from_iter((0..30).map(|_| cluster.submit(cluster.driver, template.clone())));
    (cluster, tasks)
}

fn end_next_task(cluster: &mut Cluster) -> RecordId {
    let (worker, assignment) = cluster.start_next_attempt();
    cluster.finish(worker, assignment.task, Ending::Returned(output(assignment.task, PIECES, LARGE, &[])));
    assignment.task
}

fn is_saved(cluster: &mut Cluster, task: RecordId) -> bool {
    let driver = cluster.driver;
    cluster.owner(driver).status(task) == Status::Saved
}

fn is_saved_within_two_seconds(cluster: &mut Cluster, task: RecordId) -> bool {
    cluster.run_for(seconds(2));
    is_saved(cluster, task)
}

#[test]
fn a_result_that_nobody_waits_for_is_saved_when_its_time_is_up() {
    let (mut cluster, _) = with_a_stage(3);
    let task = end_next_task(&mut cluster);
    assert!(!is_saved_within_two_seconds(&mut cluster, task));
    cluster.run_for(HOLD_STRIPES_FOR);
    assert!(is_saved(&mut cluster, task));
    assert_eq!(cluster.replicas(task.object(0)).len(), 2);
}

#[test]
fn a_get_flushes_a_result_whether_it_began_before_or_after_the_task_ended() {
    for is_early in [true, false] {
        let (mut cluster, tasks) = with_a_stage(3);
        let _early = is_early.then(|| cluster.start_get(cluster.driver, tasks[0].object(0)));
        assert_eq!(end_next_task(&mut cluster), tasks[0]);
        assert_eq!(is_saved_within_two_seconds(&mut cluster, tasks[0]), is_early);
        let _late = cluster.start_get(cluster.driver, tasks[0].object(1));
        cluster.run_for(seconds(1));
        assert!(is_saved(&mut cluster, tasks[0]));
    }
}

#[test]
fn a_result_is_not_held_if_it_cannot_be_computed_again_or_its_node_drains() {
    for (retries, drains) in [(0, false), (3, true)] {
        let (mut cluster, _) = with_a_stage(retries);
        let task = end_next_task(&mut cluster);
        if drains {
            cluster.run_for(seconds(1));
            cluster.tell(cluster.node_id(MAKER), Event::Drain);
        }
        assert!(is_saved_within_two_seconds(&mut cluster, task));
    }
}

#[test]
fn a_maker_goes_on_while_one_sink_is_paused_and_no_task_runs_twice() {
    let (mut cluster, tasks) = with_a_stage(3);
    let mut ended = vec![end_next_task(&mut cluster)];
    cluster.run_for(seconds(1));
    cluster.paused.insert(cluster.node_id(3).into());
    ended.push(end_next_task(&mut cluster));
    while !is_saved(&mut cluster, ended[1]) && ended.len() < tasks.len() {
        ended.push(end_next_task(&mut cluster));
    }
    // An owner sends a slot four tasks at a time.
    assert!(ended.len() > 1 + 4 + 1, "the maker has waited for its results to be saved: {}", ended.len());
    ended.extend((ended.len()..tasks.len()).map(|_| end_next_task(&mut cluster)));
    cluster.run_for(GIVE_UP_AFTER);
    cluster.check_invariants();
    assert!(ended == tasks && cluster.try_to_start_an_attempt().is_none());
    for task in tasks {
        assert!(is_saved(&mut cluster, task));
        assert!((0..PIECES).all(|index| cluster.replicas(task.object(index)).len() >= 2));
    }
}
