//! A second fault that begins while the first is still at work.

use std::cell::Cell;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending, Status, Step};
use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::Endpoint;
use treadle_core::protocol::task::{Returns, Strategy, Template};
use treadle_core::protocol::timing::{DEAD_BORROWER_GRACE, FORGET_AFTER, GIVE_UP_AFTER, PROMISED_LIMIT, TICK};

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

#[test]
fn a_small_result_that_was_stored_for_an_heir_survives_damage_to_its_only_replica() {
    let mut cluster = Cluster::with_stores_of(2, SMALL as u64 / 2);
    let (parent, creator) = cluster.start_task(cluster.driver, 0);
    let child = cluster.submit(creator, Template { retries: 0, ..cluster.template(0, Returns::Fixed(2)) });
    let childs_worker = cluster.start_attempt(child);
    cluster.cut_off(1);
    cluster.finish(childs_worker, child, Ending::Returned(output(child, 2, SMALL, &[])));
    cluster.run_for(TICK);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(0)])));
    cluster.run_for(GIVE_UP_AFTER * 2);

    cluster.damage_files();
    assert_eq!(cluster.replicas(child.object(0)), [(0, false)]);
    assert_eq!(cluster.get(cluster.driver, child.object(0)), Ok(()));

    cluster.heal();
    cluster.run_for(GIVE_UP_AFTER);
    cluster.kill_worker(creator);
    assert_eq!(cluster.get(cluster.driver, child.object(0)), Ok(()));
}

#[test]
fn a_driver_that_wakes_up_does_not_give_up_on_a_node_that_was_silent_only_while_it_slept() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let task = cluster.submit(driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(task);
    cluster.paused.extend([Endpoint::from(driver), cluster.node_id(1).into()]);
    cluster.run_for(GIVE_UP_AFTER * 2);
    cluster.paused.retain(|&endpoint| endpoint == driver.into());
    cluster.run_for(GIVE_UP_AFTER);

    cluster.wake_frame_by_frame(driver);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.owner(driver).status(task), Status::Pending);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    assert_eq!(cluster.get(driver, task.object(0)), Ok(()));
}

#[test]
fn a_task_that_is_reading_its_inputs_again_when_its_node_is_paused_is_handed_back_and_spends_no_retry() {
    let mut cluster = Cluster::start(1);
    let driver = cluster.driver;
    let input = cluster.put(driver, LARGE);
    let template = Template { retries: 0, ..cluster.template(0, Returns::Fixed(1)) };
    let task = cluster.submit_with_arguments(driver, template, &[input], &[]);
    let worker = cluster.start_attempt(task);
    cluster.paused.insert(cluster.node_id(0).into());
    let Step::Pending(reread) = cluster.owner(worker).reread_inputs(task) else { panic!("the node must be asked") };
    assert!(matches!(cluster.answer(Get::Waiting(worker, reread)), Answer::Failed(..)));
    cluster.finish(worker, task, Ending::Unreadable);

    cluster.paused.clear();
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    assert_eq!(cluster.get(driver, task.object(0)), Ok(()));
}

#[test]
fn a_task_that_is_tied_to_a_node_that_has_expired_is_kept_only_if_its_result_is_wanted() {
    let mut cluster = Cluster::start(3);
    let (driver, node) = (cluster.driver, cluster.node_id(1));
    let template =
        Template { strategy: Strategy::OnNode { node, soft: false }, ..cluster.template(1, Returns::Fixed(1)) };
    cluster.kill_node(node);
    let [wanted, unwanted] = [(); 2].map(|()| cluster.submit(driver, template.clone()));
    cluster.owner(driver).release(unwanted.object(0).span());
    cluster.run_for(FORGET_AFTER - seconds(60));
    assert_eq!(cluster.owner(driver).census().owned_records, 2, "the node may yet come back");
    cluster.run_for(seconds(180));
    assert_eq!(cluster.owner(driver).census().owned_records, 1);
    assert_eq!(cluster.owner(driver).status(wanted), Status::Pending);
}

#[test]
fn a_replica_that_arrives_after_its_job_has_ended_is_not_kept() {
    let mut cluster = Cluster::start(3);
    let (_, creator) = cluster.start_task(cluster.driver, 1);
    cluster.start_task(cluster.driver, 2);
    cluster.loses = Box::new(|_, _, frame| frame.lane() == Lane::Bulk);
    let object = cluster.put(creator, LARGE);
    cluster.run_for(TICK);
    cluster.paused.insert(creator.home.into());
    cluster.kill_worker(cluster.driver);
    cluster.run_for(seconds(1));

    cluster.heal();
    cluster.loses = Box::new(move |_, to, frame| to == creator.home.into() && matches!(frame, Frame::OwnerDied { .. }));
    cluster.paused.clear();
    cluster.run_for(seconds(5));
    cluster.kill_node(creator.home);
    cluster.run_for(GIVE_UP_AFTER);
    assert_eq!(cluster.replicas(object), []);
}

#[test]
fn a_node_that_has_been_silent_for_an_hour_does_not_delay_freeing_what_a_dead_borrower_had() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let object = cluster.put(driver, LARGE);
    cluster.run_for(seconds(1));
    cluster.kill_node(cluster.node_id(1));
    cluster.run_for(FORGET_AFTER + seconds(60));

    let (_, borrower) = cluster.start_task(driver, 0);
    cluster.owner(borrower).acquire(&[object.span()], Default::default());
    cluster.run_for(seconds(1));
    cluster.owner(driver).release(object.span());
    cluster.kill_worker(borrower);
    cluster.run_for(DEAD_BORROWER_GRACE * 2);
    assert_eq!(cluster.replicas(object), []);
}

#[test]
fn a_driver_that_moves_as_a_partition_heals_does_not_give_up_on_the_node_that_it_has_left() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    cluster.put(driver, LARGE);
    cluster.run_for(seconds(1));
    cluster.cut_off(0);
    let object = cluster.put(driver, LARGE);
    cluster.run_for(GIVE_UP_AFTER * 3);
    assert_eq!(cluster.replicas(object), [(0, true)]);

    cluster.move_driver(1);
    let get = cluster.start_get(driver, object);
    cluster.run_for(seconds(1));
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
}

#[test]
fn a_small_read_on_a_link_that_delivers_little_but_health_reports_fails_in_time() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let object = cluster.put(driver, LARGE);
    cluster.run_for(seconds(1));
    let started_at = cluster.now;
    cluster.loses = Box::new(move |_, to, _| to == driver.into());
    let get = cluster.start_get(driver, object);
    cluster.run_for(seconds(4));
    cluster.loses = Box::new(move |_, to, frame| to == driver.into() && matches!(frame, Frame::Packet(_)));
    assert!(matches!(cluster.answer(get), Answer::Failed(_, failure) if failure.is_transient()));
    assert!(cluster.now - started_at < PROMISED_LIMIT);
}

#[test]
fn a_task_does_not_wait_behind_results_that_wait_for_a_stalled_disk() {
    let mut cluster = Cluster::with_stores_of(2, LARGE as u64 / 2);
    let stalled = cluster.node_id(1);
    cluster.node_with_stalled_disk = Some(stalled);
    let (first, worker) = cluster.start_task(cluster.driver, 1);
    cluster.finish(worker, first, Ending::Returned(output(first, 1, LARGE, &[])));
    let (_, worker) = cluster.start_task(cluster.driver, 1);
    assert_ne!(worker.home, stalled);
}

#[test]
fn a_node_that_receives_a_replica_damaged_and_then_falls_silent_is_not_taken_to_be_full() {
    let mut cluster = Cluster::start(2);
    let (_, worker) = cluster.start_task(cluster.driver, 0);
    cluster.tell(cluster.node_id(0), Event::DrainWithin(FORGET_AFTER));
    cluster.run_for(seconds(1));
    cluster.damages_push_after = Some(0);
    let (other, pushes) = (Endpoint::from(cluster.node_id(1)), Cell::new(0));
    cluster.loses = Box::new(move |_, to, frame| {
        pushes.set(pushes.get() + u32::from(to == other && frame.lane() == Lane::Bulk));
        to == other && pushes.get() > 1
    });
    let object = cluster.put(worker, LARGE);
    assert_eq!(cluster.get(worker, object), Ok(()));
}

#[test]
fn a_driver_that_has_moved_looks_for_unlisted_replicas_without_waiting_to_give_up_on_the_listed_ones() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let probe = cluster.put(driver, LARGE);
    cluster.run_for(seconds(1));
    let [_, (first_choice, _)] = cluster.replicas(probe)[..] else { panic!("a put has two replicas") };
    let unheard = Endpoint::from(cluster.node_id(first_choice));
    cluster.loses = Box::new(move |from, _, _| from == unheard);
    let object = cluster.put(driver, LARGE);
    cluster.run_until(|cluster| (cluster.owner(driver).status(object.record) != Status::Pending).then_some(()));
    assert_eq!(cluster.replicas(object).len(), 3);

    cluster.cut_off(first_choice);
    cluster.move_driver(first_choice);
    cluster.run_for(seconds(4));
    let asked_at = cluster.now;
    assert_eq!(cluster.get(driver, object), Ok(()));
    assert!(cluster.now - asked_at < seconds(1));
}

#[test]
fn a_driver_does_not_cross_a_partition_because_its_link_is_silent_for_a_few_seconds() {
    let mut cluster = Cluster::start(2);
    let (driver, far) = (Endpoint::from(cluster.driver), Endpoint::from(cluster.node_id(1)));
    cluster.put(cluster.driver, LARGE);
    cluster.run_for(seconds(1));
    cluster.cut_off(1);
    cluster.run_for(GIVE_UP_AFTER * 2);
    cluster.loses = Box::new(move |from, to, _| from == far || to == far || to == driver);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.requests_to_move, 0);
    cluster.run_for(seconds(5));
    assert!(cluster.requests_to_move > 0);
}

#[test]
fn a_request_to_a_driver_whose_link_delivers_nothing_but_health_reports_fails_in_time() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let (_, worker) = cluster.start_task(driver, 1);
    cluster.loses = Box::new(move |_, to, frame| to == driver.into() && matches!(frame, Frame::Packet(_)));
    let Step::Pending(lookup) = cluster.owner(worker).resolve_name("name".to_owned(), None) else { return };
    cluster.answer(Get::Waiting(worker, lookup));
}

#[test]
fn a_node_of_a_large_cluster_that_reaches_only_one_other_is_not_given_up_on() {
    const NODES: usize = 100;
    for bridge in (2..NODES).step_by(13) {
        let mut cluster = Cluster::start(NODES);
        cluster.has_heartbeats = true;
        cluster.start_task(cluster.driver, 1);
        let [far, bridge] = [1, bridge].map(|machine| Endpoint::from(cluster.node_id(machine)));
        cluster.loses = Box::new(move |from, to, _| {
            let ends = [from, to];
            ends.iter().all(|end| matches!(end, Endpoint::Node(_))) && ends.contains(&far) && !ends.contains(&bridge)
        });
        cluster.run_for(GIVE_UP_AFTER + seconds(5));
        let given_up = |machine| cluster.node(machine).map_or(0, |node| node.report().counters.peers_given_up);
        assert_eq!((0..NODES).map(given_up).sum::<u64>(), 0, "a healthy node was given up on");
    }
}

#[test]
fn a_put_that_waits_for_a_stalled_disk_goes_to_a_full_one_that_has_found_room() {
    let mut cluster = Cluster::with_stores_of(3, LARGE as u64 / 2);
    let driver = cluster.driver;
    cluster.node_with_full_disk = Some(cluster.node_id(1));
    cluster.node_with_stalled_disk = Some(cluster.node_id(2));
    let object = cluster.put(driver, LARGE);
    cluster.run_for(seconds(20));
    assert_eq!(cluster.owner(driver).status(object.record), Status::Pending);
    cluster.node_with_full_disk = None;
    assert_eq!(cluster.get(driver, object), Ok(()));
}

#[test]
fn a_recalled_task_does_not_go_back_to_a_node_whose_results_wait_for_a_stalled_disk() {
    let mut cluster = Cluster::with_stores_of(2, LARGE as u64 / 2);
    let (driver, stalled) = (cluster.driver, cluster.node_id(1));
    let parent =
        cluster.submit(driver, Template { resources: Default::default(), ..cluster.template(1, Returns::Fixed(1)) });
    let caller = cluster.start_attempt(parent);
    cluster.node_with_stalled_disk = Some(stalled);
    let (first, worker) = cluster.start_task(driver, 1);
    cluster.finish(worker, first, Ending::Returned(output(first, 1, LARGE, &[])));
    let task =
        cluster.submit(caller, Template { strategy: Strategy::Default, ..cluster.template(1, Returns::Fixed(1)) });
    assert_ne!(cluster.start_attempt(task).home, stalled);
}

#[test]
fn a_result_that_waits_for_its_nodes_stalled_disk_goes_to_a_node_that_has_come_back() {
    for cut_off in [2, 0] {
        let mut cluster = Cluster::with_stores_of(3, LARGE as u64 / 2);
        let driver = cluster.driver;
        cluster.node_with_stalled_disk = Some(cluster.node_id(0));
        cluster.cut_off(cut_off);
        let object = cluster.put(driver, LARGE);
        cluster.run_for(GIVE_UP_AFTER * 2);
        assert_eq!(cluster.owner(driver).status(object.record), Status::Pending);
        cluster.heal();
        assert_eq!(cluster.get(driver, object), Ok(()));
        assert_eq!(cluster.replicas(object), [(1, true), (2, true)]);
    }
}
