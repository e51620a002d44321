//! A read gets bytes, progress or an error in time, although every node and link looks healthy.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending};
use treadle_core::protocol::frame::{Frame, Lane, Packet};
use treadle_core::protocol::ids::{Endpoint, ObjectId};
use treadle_core::protocol::message::{Message, NodeToOwner};
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::{PROMISED_LIMIT, TICK};

use crate::cluster::{Cluster, Get, LARGE, output, seconds};

/// Returns a cluster with a remote driver, and an object that only another node has.
fn cluster_with_object(bytes: usize) -> (Cluster, ObjectId) {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    cluster.owner(driver).set_remote(true);
    let task = cluster.submit(driver, Template { second_copy: false, ..cluster.template(1, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, bytes, &[])));
    cluster.run_for(seconds(1));
    (cluster, task.object(0))
}

fn hold_up(cluster: &mut Cluster, receiver: Endpoint, lane: Lane) {
    cluster.loses =
        Box::new(move |_, to, frame| to == receiver && matches!(frame, Frame::Packet(it) if it.lane == lane));
}

/// Runs the cluster while other data keeps arriving at the driver, and returns the get's answer if that comes in the time.
fn answer_beside_other_data(cluster: &mut Cluster, get: &Get, duration: Duration) -> Option<Answer> {
    let (&Get::Waiting(reader, operation), end) = (get, cluster.now + duration) else { panic!("the get must wait") };
    while cluster.now < end {
        let now = cluster.now;
        cluster.owner(reader).mid_frame(now);
        cluster.run_for(TICK);
        if let Some(answer) = cluster.owner(reader).take_answer(operation) {
            return Some(answer);
        }
    }
    None
}

#[test]
fn a_read_of_any_size_fails_in_time_if_only_the_lane_of_its_answer_has_stalled() {
    for bytes in [LARGE, 9 << 20] {
        let (mut cluster, object) = cluster_with_object(bytes);
        let driver = cluster.driver;
        hold_up(&mut cluster, driver.into(), Lane::Bulk);
        assert!(cluster.get(driver, object).is_err_and(|failure| failure.is_transient()));
        cluster.heal();
        assert_eq!(cluster.get(driver, object), Ok(()));
    }
}

#[test]
fn a_read_that_the_node_has_dropped_fails_in_time_and_succeeds_when_it_is_tried_again() {
    let (mut cluster, object) = cluster_with_object(LARGE);
    let (driver, node) = (cluster.driver, cluster.node_id(0));
    hold_up(&mut cluster, node.into(), Lane::Bulk);
    let get = cluster.start_get(driver, object);
    cluster.run_for(seconds(1));
    // The node takes this for a new link, on which the driver would repeat its reads.
    cluster.tell(node, Event::Attached { owner: driver, moves: 0 });
    cluster.heal();
    let answer = answer_beside_other_data(&mut cluster, &get, PROMISED_LIMIT);
    assert!(matches!(answer, Some(Answer::Failed(_, failure)) if failure.is_transient()));
    assert_eq!(cluster.get(driver, object), Ok(()));
}

#[test]
fn a_read_waits_for_as_long_as_the_node_is_fetching_its_pieces() {
    let (mut cluster, object) = cluster_with_object(LARGE);
    let (driver, node) = (cluster.driver, cluster.node_id(0));
    hold_up(&mut cluster, node.into(), Lane::Bulk);
    let get = cluster.start_get(driver, object);
    cluster.run_for(3 * PROMISED_LIMIT);
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
}

#[test]
fn a_driver_that_comes_back_to_a_node_is_not_sent_the_answers_to_its_old_reads() {
    let (mut cluster, object) = cluster_with_object(LARGE);
    let driver = cluster.driver;
    cluster.loses = Box::new(move |from, _, _| from == driver.into());
    let get = cluster.start_get(driver, object);
    for _ in 0..3 {
        cluster.run_for(TICK);
        cluster.move_driver(0);
    }
    let answers = Rc::new(Cell::new(0));
    let counted = answers.clone();
    cluster.loses = Box::new(move |_, _, frame| {
        if let Frame::Packet(Packet { messages: Some(messages), .. }) = frame {
            let is_answer = |it: &&Message| matches!(it, Message::NodeToOwner(NodeToOwner::ReadResult { .. }));
            counted.set(counted.get() + messages.iter().filter(is_answer).count());
        }
        false
    });
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
    assert_eq!(answers.get(), 1);
}
