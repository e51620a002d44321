//! One sequence for each kind of failure that the seeds still find. `docs/known-issues.md` lists them. Each test
//! is expected to fail, and moves to another file when its bug is fixed.

use std::time::Duration;

use treadle_core::node::{Event, MemorySample};
use treadle_core::owner::{Answer, Ending, Status, Step, Waited};
use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::{Endpoint, ObjectId};
use treadle_core::protocol::task::{Kind, Returns, Strategy, Template};
use treadle_core::protocol::timing::PROMISED_LIMIT;

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};
use crate::deadlines::assert_is_told_in_time;

/// Under packet loss one channel can stand still behind a large message, while small ones on other channels pass.
#[test]
#[should_panic(expected = "nothing was found in 30s")]
fn a_waiter_is_told_in_time_although_its_owners_news_is_held_up_and_that_owner_answers_otherwise() {
    let mut cluster = Cluster::start(3);
    let [(_, reader), (_, owner)] = [1, 2].map(|machine| cluster.start_task(cluster.driver, machine));
    let (task, worker) = cluster.start_task(owner, 2);
    let get = cluster.start_get(reader, task.object(0));
    cluster.run_for(seconds(1));
    let (fault_at, ends) = (cluster.now, (Endpoint::from(owner), Endpoint::from(reader.home)));
    cluster.loses = Box::new(move |_, _, frame| matches!(frame, Frame::Packet(it) if (it.from, it.to) == ends));
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    assert_is_told_in_time(&mut cluster, get, fault_at);
}

/// A get that waits for a task has its other objects checked only once.
#[test]
#[should_panic(expected = "no answer")]
fn a_get_that_has_long_waited_for_a_slow_task_is_told_in_time_of_new_damage() {
    let mut cluster = Cluster::with_stores_of(1, LARGE as u64 / 2);
    let driver = cluster.driver;
    let awaited = [cluster.put(driver, LARGE).span(), cluster.start_task(driver, 0).0.object(0).span()];
    let Step::Pending(get) = cluster.owner(driver).get(&awaited, None) else { panic!("the task has not ended") };
    cluster.run_for(PROMISED_LIMIT);
    cluster.damage_files();
    assert_eq!(cluster.replicas(awaited[0].first()), [(0, false)]);
    cluster.run_for(PROMISED_LIMIT);
    assert!(cluster.owner(driver).take_answer(get).is_some(), "no answer");
}

/// The reader's node never hears of the move, so it takes two short faults of different nodes for one long silence.
#[test]
#[should_panic(expected = "a needless error")]
fn a_short_fault_of_the_node_that_a_driver_has_just_moved_to_is_not_added_to_that_of_the_node_which_it_left() {
    let mut cluster = Cluster::start(3);
    let ((_, reader), object) = (cluster.start_task(cluster.driver, 2), cluster.put(cluster.driver, SMALL));
    cluster.cut_off(0);
    let get = cluster.start_get(reader, object);
    cluster.run_for(seconds(10));
    cluster.move_driver(1);
    cluster.cut_off(1);
    cluster.run_for(seconds(6));
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)), "a needless error");
}

/// A commit makes do with one copy only when its peer has been given up on, and the second fault begins that count again.
#[test]
#[should_panic(expected = "no answer")]
fn a_task_ends_in_time_although_the_only_peer_that_could_store_its_result_has_one_fault_after_another() {
    let mut cluster = Cluster::start(2);
    let (driver, (task, worker)) = (cluster.driver, cluster.start_task(cluster.driver, 0));
    let (peer, fault_at) = (cluster.node_id(1), cluster.now);
    cluster.loses = Box::new(|_, _, frame| frame.lane() == Lane::Bulk);
    cluster.paused.insert(peer.into());
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    cluster.run_for(seconds(12));
    cluster.paused.clear();
    cluster.run_for(seconds(4));
    cluster.cut_off(1);
    cluster.run_for(PROMISED_LIMIT - (cluster.now - fault_at));
    assert_ne!(cluster.owner(driver).status(task), Status::Pending, "no answer");
}

/// Returns a result that only this machine's node has, and that cannot be computed again.
pub fn save_an_only_copy(cluster: &mut Cluster, machine: usize) -> ObjectId {
    let template = Template { retries: 0, second_copy: false, ..cluster.template(machine, Returns::Fixed(1)) };
    let task = cluster.submit(cluster.driver, template);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    task.object(0)
}

/// A `wait` moves no bytes, so the holder looks healthy between the partitions, although nothing could be read from it.
#[test]
#[should_panic(expected = "no answer")]
fn a_wait_is_told_in_time_although_small_packets_reach_its_objects_only_holder_between_two_partitions() {
    let mut cluster = Cluster::start(2);
    let (driver, object) = (cluster.driver, save_an_only_copy(&mut cluster, 1));
    let awaited = [object.span(), cluster.start_task(driver, 0).0.object(0).span()];
    let fault_at = cluster.now;
    cluster.cut_off(1);
    assert!(matches!(cluster.owner(driver).wait(&awaited, 2), Waited::Pending(_)));
    cluster.run_for(seconds(14));
    cluster.heal();
    cluster.loses = Box::new(|_, _, frame| frame.lane() == Lane::Bulk);
    cluster.run_for(seconds(3));
    cluster.cut_off(1);
    cluster.run_for(PROMISED_LIMIT - (cluster.now - fault_at));
    assert!(matches!(cluster.owner(driver).wait(&awaited, 2), Waited::Lost(_)), "no answer");
}

/// The restart is a new attempt, whose node has a silence of its own.
#[test]
#[should_panic(expected = "no answer")]
fn a_call_is_answered_in_time_although_its_actor_is_restarted_on_a_node_that_is_then_cut_off() {
    cut_off_a_restarted_actor(seconds(2));
}

pub fn cut_off_a_restarted_actor(after: Duration) {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    // These keep the actor off the driver's node.
    (0..2).for_each(|_| _ = cluster.start_task(driver, 0));
    let actor = cluster.submit(driver, Template { kind: Kind::Actor, ..cluster.template(1, Returns::Fixed(1)) });
    let first = cluster.start_attempt(actor);
    let call = cluster.call(driver, actor);
    let Get::Waiting(_, get) = cluster.start_get(driver, call.object(0)) else { panic!("the actor has not started") };
    let fault_at = cluster.now;
    cluster.kill_node(first.home);
    assert_eq!(cluster.start_attempt(actor).home, cluster.node_id(2));
    cluster.run_for(after);
    cluster.cut_off(2);
    cluster.run_for(PROMISED_LIMIT - (cluster.now - fault_at));
    assert!(cluster.owner(driver).take_answer(get).is_some(), "no answer");
}

/// For 8 s a silent link may only be lossy, and the driver does not try a node that its own node had given up on.
#[test]
#[should_panic(expected = "a needless error")]
fn a_driver_whose_node_is_paused_as_a_partition_ends_reads_from_the_other_side_five_seconds_later() {
    let mut cluster = Cluster::start(2);
    let object = save_an_only_copy(&mut cluster, 1);
    cluster.cut_off(0);
    cluster.run_for(seconds(25));
    cluster.heal();
    cluster.paused.insert(cluster.node_id(0).into());
    cluster.driver_fails_over = true;
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get(cluster.driver, object), Ok(()), "a needless error");
}

/// The node does not tell the owner of the kill, and an owner cannot see which node has free memory.
#[test]
#[should_panic(expected = "it still waits")]
fn a_task_that_was_killed_for_its_memory_beside_an_endless_one_goes_to_an_idle_node() {
    let mut cluster = Cluster::start(1);
    let template = Template { strategy: Strategy::Default, ..cluster.template(0, Returns::Fixed(1)) };
    let [(endless, kept), (victim, killed)] = [(); 2].map(|()| {
        let task = cluster.submit(cluster.driver, template.clone());
        (task, cluster.start_attempt(task))
    });
    cluster.start_node(1);
    let (workers, allowance) = (vec![(kept, 200 << 20), (killed, 250 << 20)], Some(400 << 20));
    let sample = MemorySample { workers, allowance, available: 1 << 40, limit: 1 << 40, ..MemorySample::default() };
    cluster.tell(cluster.node_id(0), Event::MemorySampled(sample));
    cluster.run_for(PROMISED_LIMIT);
    assert!(cluster.is_running(kept) && !cluster.is_running(killed));
    if cluster.try_to_start_an_attempt().is_none() {
        cluster.finish(kept, endless, Ending::Returned(output(endless, 1, SMALL, &[])));
        cluster.start_attempt(victim);
        panic!("it still waits for the other task");
    }
}

/// Whether a full disk makes the driver free a put that it keeps only for the rerun of a result on that disk.
fn does_lineage_give_way(are_reads_stalled: bool) -> bool {
    let mut cluster = Cluster::with_stores_of(1, 4 * LARGE as u64);
    let (driver, node) = (cluster.driver, cluster.node_id(0));
    let argument = cluster.put(driver, LARGE);
    let task = cluster.submit_with_arguments(driver, cluster.template(0, Returns::Fixed(1)), &[argument], &[]);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    cluster.owner(driver).release(argument.span());
    for _ in 0..8 {
        let (filler, worker) = cluster.start_task(driver, 0);
        cluster.finish(worker, filler, Ending::Returned(output(filler, 1, LARGE, &[])));
    }
    let last = cluster.submit(driver, Template { retries: 0, ..cluster.template(0, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(last);
    cluster.node_with_stalled_reads = are_reads_stalled.then_some(node);
    assert_eq!(cluster.get(driver, task.object(0)).is_err(), are_reads_stalled);
    assert_ne!(cluster.replicas(argument), []);
    cluster.node_with_full_disk = Some(node);
    cluster.finish(worker, last, Ending::Returned(output(last, 1, 8 * LARGE, &[])));
    cluster.run_for(PROMISED_LIMIT);
    cluster.replicas(argument).is_empty()
}

/// Forgetting the task would risk its result, just when that disk looks about to fail.
#[test]
#[should_panic(expected = "the put was kept")]
fn lineage_gives_way_on_a_full_disk_whose_reads_are_very_slow() {
    assert!(does_lineage_give_way(false));
    assert!(does_lineage_give_way(true), "the put was kept");
}
