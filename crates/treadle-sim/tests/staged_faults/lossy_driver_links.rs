//! A remote driver's kernel reports heavy packet loss, while health reports still get through.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use treadle_core::owner::{Answer, Ending, Step};
use treadle_core::protocol::frame::{Frame, Lane, Packet};
use treadle_core::protocol::ids::{Endpoint, OwnerId};
use treadle_core::protocol::link_quality::{DriverLinkSample, Segments};
use treadle_core::protocol::message::{Message, OwnerToNode};
use treadle_core::protocol::timing::{FORGET_AFTER, LINK_SAMPLE_PERIOD, PROMISED_LIMIT};

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

const HUGE: usize = 9 << 20;

fn cluster_with_remote_driver() -> Cluster {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    cluster.owner(driver).set_remote(true);
    cluster
}

/// Runs the cluster while a frame trickles to the driver, and returns the get's answer if that comes within the time.
pub fn trickle(cluster: &mut Cluster, get: &Get, lost_of_three: u32, duration: Duration) -> Option<Answer> {
    let (driver, end) = (cluster.driver, cluster.now + duration);
    let &Get::Waiting(reader, operation) = get else { panic!("the get must wait for the link") };
    while cluster.now < end {
        let (now, sent) = (cluster.now, Segments { all: 3, after_a_loss: lost_of_three, ..Segments::default() });
        let sample = DriverLinkSample { period: LINK_SAMPLE_PERIOD, sent, ..DriverLinkSample::default() };
        cluster.owner(driver).link_sampled(now, sample);
        cluster.owner(driver).mid_frame(now);
        cluster.run_for(LINK_SAMPLE_PERIOD);
        if let Some(answer) = cluster.owner(reader).take_answer(operation) {
            return Some(answer);
        }
    }
    None
}

fn is_transient(answer: Option<Answer>) -> bool {
    matches!(answer, Some(Answer::Failed(_, failure)) if failure.is_transient())
}

fn hold_up_packets_to(cluster: &mut Cluster, driver: OwnerId, lane: Lane) {
    cluster.loses =
        Box::new(move |_, to, frame| to == driver.into() && matches!(frame, Frame::Packet(it) if it.lane == lane));
}

#[test]
fn a_large_read_waits_for_a_slow_link_but_fails_in_time_on_a_lossy_one_and_goes_on_when_it_is_tried_again() {
    let mut cluster = cluster_with_remote_driver();
    let driver = cluster.driver;
    let object = cluster.put(driver, HUGE);
    cluster.run_for(seconds(1));
    hold_up_packets_to(&mut cluster, driver, Lane::Bulk);
    let get = cluster.start_get(driver, object);
    assert!(trickle(&mut cluster, &get, 0, 3 * PROMISED_LIMIT).is_none());
    assert!(is_transient(trickle(&mut cluster, &get, 1, PROMISED_LIMIT)));

    let is_read_again = Rc::new(Cell::new(false));
    let seen = is_read_again.clone();
    cluster.loses = Box::new(move |_, _, frame| {
        if let Frame::Packet(Packet { messages: Some(messages), .. }) = frame {
            seen.set(
                seen.get() || messages.iter().any(|it| matches!(it, Message::OwnerToNode(OwnerToNode::Read { .. }))),
            );
        }
        false
    });
    assert_eq!(cluster.get(driver, object), Ok(()));
    assert!(!is_read_again.get());
}

#[test]
fn a_workers_read_from_a_driver_on_a_lossy_link_fails_in_time_and_the_job_outlives_an_hour_of_that() {
    let mut cluster = cluster_with_remote_driver();
    let driver = cluster.driver;
    let ((_, worker), object) = (cluster.start_task(driver, 1), cluster.put(driver, SMALL));
    hold_up_packets_to(&mut cluster, driver, Lane::Main);
    cluster.owner(worker).acquire(&[object.span()], Default::default());
    let get = cluster.start_get(worker, object);
    assert!(trickle(&mut cluster, &get, 0, 3 * PROMISED_LIMIT).is_none());
    assert!(is_transient(trickle(&mut cluster, &get, 1, PROMISED_LIMIT)));

    trickle(&mut cluster, &get, 1, FORGET_AFTER + seconds(60));
    cluster.heal();
    trickle(&mut cluster, &get, 0, seconds(5));
    assert_eq!(cluster.get(worker, object), Ok(()));
}

#[test]
fn a_put_waits_for_a_slow_link_but_stays_in_the_driver_when_a_lossy_one_has_held_it_up() {
    let mut cluster = cluster_with_remote_driver();
    let driver = cluster.driver;
    cluster.loses = Box::new(move |from, _, frame| from == driver.into() && frame.lane() == Lane::Bulk);
    let object = cluster.put(driver, HUGE);
    let get = cluster.start_get(driver, object);
    assert!(trickle(&mut cluster, &get, 0, 3 * PROMISED_LIMIT).is_none());
    assert!(matches!(trickle(&mut cluster, &get, 1, PROMISED_LIMIT), Some(Answer::Pieces(..))));
}

#[test]
fn a_get_that_has_yet_to_begin_its_read_because_it_waits_for_a_task_fails_in_time_on_a_lossy_link() {
    let mut cluster = cluster_with_remote_driver();
    let driver = cluster.driver;
    let object = cluster.put(driver, HUGE);
    let (task, _) = cluster.start_task(driver, 1);
    cluster.run_for(seconds(1));
    let for_the_task = cluster.start_get(driver, task.object(0));
    let Step::Pending(operation) = cluster.owner(driver).get(&[object.span(), task.object(0).span()], None) else {
        panic!("the task has not ended")
    };
    assert!(is_transient(trickle(&mut cluster, &Get::Waiting(driver, operation), 1, PROMISED_LIMIT)));
    assert!(trickle(&mut cluster, &for_the_task, 1, PROMISED_LIMIT).is_none(), "a slow task has lost nothing");
}

#[test]
fn a_driver_that_has_left_a_lossy_link_reads_a_result_that_is_saved_soon_afterwards() {
    let mut cluster = cluster_with_remote_driver();
    let (task, worker) = cluster.start_task(cluster.driver, 1);
    let get = cluster.start_get(cluster.driver, task.object(0));
    assert!(trickle(&mut cluster, &get, 1, PROMISED_LIMIT).is_none());
    cluster.move_driver(1);
    cluster.run_for(seconds(6));
    // The read takes a moment, as any does over a network.
    let driver = Endpoint::from(cluster.driver);
    cluster.loses = Box::new(move |_, to, frame| to == driver && frame.lane() == Lane::Bulk);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, 30 * LARGE, &[])));
    cluster.run_for(seconds(1));
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)), "a needless error");
}

#[test]
fn a_worker_is_told_in_time_although_its_driver_moves_from_node_to_node_on_a_lossy_link() {
    let mut cluster = cluster_with_remote_driver();
    let driver = cluster.driver;
    let ((_, worker), (task, _)) = (cluster.start_task(driver, 1), cluster.start_task(driver, 0));
    cluster.loses = Box::new(move |from, _, frame| from == driver.into() && matches!(frame, Frame::Packet(_)));
    let get = cluster.start_get(worker, task.object(0));
    let answer = (1..=5).find_map(|moves| {
        let answer = trickle(&mut cluster, &get, 1, PROMISED_LIMIT / 5);
        cluster.move_driver(moves % 2);
        answer
    });
    assert!(is_transient(answer));
}

#[test]
fn a_driver_that_moves_from_node_to_node_on_a_lossy_link_is_told_in_time_although_no_report_reaches_it() {
    let mut cluster = cluster_with_remote_driver();
    let driver = cluster.driver;
    let (task, _) = cluster.start_task(driver, 0);
    cluster.loses = Box::new(move |_, to, _| to == driver.into());
    let get = cluster.start_get(driver, task.object(0));
    let answer = (1..=5).find_map(|moves| {
        let answer = trickle(&mut cluster, &get, 1, PROMISED_LIMIT / 5);
        cluster.move_driver(moves % 2);
        answer
    });
    assert!(is_transient(answer));
}

#[test]
fn a_driver_whose_reports_are_held_up_on_a_lossy_link_tries_another_node_but_only_once() {
    let mut cluster = cluster_with_remote_driver();
    let driver = cluster.driver;
    let (task, _) = cluster.start_task(driver, 0);
    let (_, worker) = cluster.start_task(driver, 1);
    let get = cluster.start_get(worker, task.object(0));
    cluster.loses = Box::new(move |_, to, _| to == driver.into());
    cluster.driver_fails_over = true;
    trickle(&mut cluster, &get, 0, seconds(12));
    assert_eq!(cluster.requests_to_move, 0, "the link is only slow");
    trickle(&mut cluster, &get, 1, seconds(4));
    assert_eq!(cluster.node_id(1), cluster.owner(driver).node().id);
    trickle(&mut cluster, &get, 1, PROMISED_LIMIT);
    assert_eq!(cluster.requests_to_move, 1, "each move begins the driver's transfers again");
}
