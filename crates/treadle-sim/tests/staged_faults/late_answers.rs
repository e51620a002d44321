//! A wait ends in time whatever else it waits for, and goes on only while its source may be working.

use treadle_core::owner::{Answer, Ending, Status};
use treadle_core::protocol::task::Returns;
use treadle_core::protocol::timing::PROMISED_LIMIT;

use crate::cluster::{Cluster, LARGE, output, seconds};
use crate::deadlines::{
    assert_a_get_beside_a_slow_task_is_told_of_damage, assert_task_ends_in_time_on_a_node_that_cannot_push,
};

#[test]
fn a_result_that_found_no_room_on_its_node_does_not_wait_for_a_peers_stalled_disk_once_its_node_has_room() {
    for (pieces, gains_room) in [1, 4].into_iter().flat_map(|pieces| [(pieces, 0), (pieces, 3)]) {
        let mut cluster = Cluster::with_stores_of(3, LARGE as u64 / 2);
        let driver = cluster.driver;
        let task = cluster.submit(driver, cluster.template(0, Returns::Fixed(pieces)));
        let worker = cluster.start_attempt(task);
        cluster.node_with_full_disk = Some(cluster.node_id(0));
        cluster.node_with_stalled_disk = Some(cluster.node_id(1));
        cluster.finish(worker, task, Ending::Returned(output(task, pieces, LARGE, &[])));
        cluster.run_for(2 * PROMISED_LIMIT);
        assert_eq!(cluster.replicas(task.object(0)), [(2, true)]);
        assert_eq!(cluster.owner(driver).status(task), Status::Pending);
        match gains_room {
            0 => cluster.node_with_full_disk = None,
            newcomer => cluster.start_node(newcomer),
        }
        cluster.run_for(seconds(5));
        for object in task.span(0..pieces).objects() {
            assert_ne!(cluster.owner(driver).status(task), Status::Pending, "no answer");
            assert_eq!(cluster.replicas(object), [(gains_room.min(2), true), (gains_room.max(2), true)]);
            assert_eq!(cluster.get(driver, object), Ok(()));
        }
    }
}

#[test]
fn a_large_get_that_also_waits_for_a_slow_task_is_told_in_time_of_a_loss_that_only_a_read_can_find() {
    assert_a_get_beside_a_slow_task_is_told_of_damage(2 << 20);
}

#[test]
fn a_task_with_no_retry_ends_in_time_although_its_node_cannot_push_the_result_to_any_of_very_many_peers() {
    [40, 60].into_iter().for_each(assert_task_ends_in_time_on_a_node_that_cannot_push);
}

#[test]
fn a_long_get_that_also_waits_for_a_slow_task_is_told_in_time_of_damage() {
    let mut cluster = Cluster::with_stores_of(2, LARGE as u64 / 2);
    let driver = cluster.driver;
    let (object, (task, _)) = (cluster.put(driver, LARGE), cluster.start_task(driver, 1));
    cluster.run_for(seconds(5));
    cluster.damage_files();
    let queue = cluster.owner(driver).open_completion_queue();
    let get = cluster.owner(driver).begin_long_get(vec![[task.object(0).span()].into(), [object.span()].into()], queue);
    cluster.run_for(PROMISED_LIMIT);
    assert!(matches!(cluster.owner(driver).take_answer(get), Some(Answer::Failed(lost, _)) if lost == object));
}
