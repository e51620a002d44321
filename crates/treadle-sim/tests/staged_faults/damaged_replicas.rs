//! Replicas that are damaged, and that nobody reads.

use treadle_core::node::Event;
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::ids::ObjectId;
use treadle_core::protocol::timing::{GIVE_UP_AFTER, SCRUB_FROM_AGE};

use crate::cluster::{Cluster, LARGE, seconds};

/// Puts an object whose first replica is on the first machine. Also returns the machine of its damaged second replica.
fn put_with_a_damaged_replica(cluster: &mut Cluster) -> (ObjectId, usize) {
    cluster.damages_push_after = Some(0);
    let object = cluster.put(cluster.driver, LARGE);
    cluster.run_for(seconds(1));
    let [(0, true), (machine, false)] = cluster.replicas(object)[..] else { panic!("one replica is damaged") };
    (object, machine)
}

fn states(cluster: &Cluster, object: ObjectId) -> Vec<bool> {
    cluster.replicas(object).into_iter().map(|(_, is_intact)| is_intact).collect()
}

fn drain(cluster: &mut Cluster, machine: usize) {
    cluster.tell(cluster.node_id(machine), Event::DrainWithin(seconds(1)));
    cluster.run_until(|cluster| cluster.node(machine).is_none().then_some(()));
}

#[test]
fn a_draining_node_does_not_leave_on_the_strength_of_a_damaged_replica() {
    let mut cluster = Cluster::start(2);
    let (object, _) = put_with_a_damaged_replica(&mut cluster);
    drain(&mut cluster, 0);
    assert_eq!(cluster.replicas(object), [(1, true)]);
}

#[test]
fn a_draining_node_does_not_pass_its_own_damaged_replica_on() {
    let mut cluster = Cluster::start(3);
    let (object, machine) = put_with_a_damaged_replica(&mut cluster);
    drain(&mut cluster, machine);
    cluster.run_for(seconds(1));
    assert_eq!(states(&cluster, object), [true, true]);
}

#[test]
fn a_restarted_node_is_catching_up_until_the_damaged_replicas_of_other_nodes_are_replaced() {
    let mut cluster = Cluster::start(3);
    let (object, machine) = put_with_a_damaged_replica(&mut cluster);
    let bystander = 3 - machine;
    cluster.kill_node(cluster.node_id(bystander));
    cluster.prove_dead(cluster.node_id(bystander));
    cluster.start_node(bystander);
    cluster.run_until(|cluster| (!cluster.node(bystander)?.report().is_catching_up).then_some(()));
    assert_eq!(states(&cluster, object), [true, true]);
}

#[test]
fn an_old_replica_is_scrubbed_in_the_background_and_a_young_one_is_never_read() {
    let mut cluster = Cluster::start(2);
    let (object, _) = put_with_a_damaged_replica(&mut cluster);
    cluster.run_for(SCRUB_FROM_AGE - seconds(2));
    assert_eq!(cluster.replicas_verified, 0);
    cluster.run_for(SCRUB_FROM_AGE + seconds(5));
    assert_eq!(states(&cluster, object), [true, true]);
}

#[test]
fn a_replica_that_is_damaged_on_its_way_is_sent_again_to_the_only_node_that_has_room_for_it() {
    let mut cluster = Cluster::with_stores_of(3, LARGE as u64 / 2);
    (cluster.node_with_full_disk, cluster.damages_push_after) = (Some(cluster.node_id(0)), Some(1));
    let object = cluster.put(cluster.driver, LARGE);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.replicas(object), [(1, true), (2, true)]);
}

#[test]
fn a_loss_is_not_called_final_while_a_replica_is_still_on_its_way() {
    let mut cluster = Cluster::with_stores_of(2, LARGE as u64 + 4096);
    cluster.cut_off(1);
    let object = cluster.put(cluster.driver, LARGE);
    cluster.run_for(GIVE_UP_AFTER + seconds(2));
    cluster.damages_files = true;
    assert_eq!(cluster.replicas(object), [(0, false)]);

    cluster.heal();
    cluster.loses = Box::new(|_, _, frame| frame.lane() == Lane::Bulk);
    cluster.run_for(seconds(5));
    assert!(cluster.get(cluster.driver, object).is_err_and(|failure| failure.is_transient()));

    cluster.damages_files = false;
    cluster.heal();
    cluster.run_for(seconds(6));
    assert_eq!(cluster.get(cluster.driver, object), Ok(()));
}

#[test]
fn a_node_that_stored_an_abandoned_push_replaces_the_senders_replica_when_that_cannot_be_read() {
    let mut cluster = Cluster::with_stores_of(4, LARGE as u64 / 2);
    let driver = cluster.driver;
    let object = (0..12).find_map(|attempt| {
        cluster.paused.insert(cluster.node_id(1 + attempt % 3).into());
        let object = cluster.put(driver, LARGE);
        cluster.run_for(seconds(4));
        let holders = cluster.replicas(object);
        cluster.paused.clear();
        cluster.run_for(seconds(4));
        (cluster.replicas(object).len() == 3).then(|| (object, cluster.node_id(holders[1].0)))
    });
    let (object, second_holder) = object.expect("some push goes to the paused node first");

    cluster.node_with_stalled_reads = Some(cluster.node_id(0));
    cluster.kill_node(second_holder);
    cluster.prove_dead(second_holder);
    cluster.run_for(GIVE_UP_AFTER * 2);
    assert_eq!(cluster.replicas(object).iter().filter(|&&(machine, _)| machine != 0).count(), 2);
}

#[test]
fn a_repair_that_is_spilled_counts_only_once_its_file_has_been_read() {
    for unreadable in [2, 3] {
        let mut cluster = Cluster::with_stores_of(2, LARGE as u64 / 2);
        let object = cluster.put(cluster.driver, LARGE);
        cluster.run_for(seconds(1));
        (2..4).for_each(|machine| cluster.start_node(machine));
        cluster.run_for(seconds(5));
        cluster.node_with_stalled_reads = Some(cluster.node_id(unreadable));
        cluster.kill_node(cluster.node_id(1));
        cluster.prove_dead(cluster.node_id(1));
        cluster.run_for(seconds(1));
        cluster.run_until(|cluster| (cluster.node(0)?.report().under_replicated_bytes == 0).then_some(()));
        assert_eq!(cluster.replicas(object), [(0, true), (5 - unreadable, true)]);
    }
}
