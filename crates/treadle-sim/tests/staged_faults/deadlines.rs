//! A waiter's 30 s are not begun afresh by whatever happens next.

use treadle_core::owner::{Answer, Ending};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::Endpoint;
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::PROMISED_LIMIT;

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

fn assert_is_told_in_time(cluster: &mut Cluster, get: Get, fault_at: Time) {
    assert!(matches!(cluster.answer(get), Answer::Failed(_, failure) if failure.is_transient()));
    assert!(cluster.now - fault_at < PROMISED_LIMIT, "the waiter was told after {:?}", cluster.now - fault_at);
}

/// Has a worker submit a task that never ends, and returns a get of its result, by another worker or else by the driver.
fn wait_for_a_workers_task(cluster: &mut Cluster, creators_machine: usize, readers_machine: Option<usize>) -> Get {
    let (_, creator) = cluster.start_task(cluster.driver, creators_machine);
    let (pending, _) = cluster.start_task(creator, creators_machine);
    let reader = readers_machine.map_or(cluster.driver, |machine| cluster.start_task(cluster.driver, machine).1);
    let get = cluster.start_get(reader, pending.object(0));
    cluster.run_for(seconds(1));
    get
}

#[test]
fn a_drivers_moves_do_not_restart_the_silence_of_a_records_creator() {
    let mut cluster = Cluster::start(5);
    let get = wait_for_a_workers_task(&mut cluster, 4, None);
    let fault_at = cluster.now;
    cluster.cut_off(4);
    for machine in 5..=6 {
        cluster.run_for(seconds(8));
        cluster.start_node(machine);
        cluster.run_for(seconds(1));
        cluster.move_driver(machine);
    }
    assert_is_told_in_time(&mut cluster, get, fault_at);
}

#[test]
fn pauses_of_the_readers_own_node_count_towards_the_silence_of_a_records_creator() {
    let mut cluster = Cluster::start(3);
    let get = wait_for_a_workers_task(&mut cluster, 2, Some(1));
    let fault_at = cluster.now;
    cluster.cut_off(2);
    for _ in 0..2 {
        cluster.paused.insert(cluster.node_id(1).into());
        cluster.run_for(seconds(10));
        cluster.paused.clear();
        cluster.run_for(seconds(2));
    }
    assert_is_told_in_time(&mut cluster, get, fault_at);
}

#[test]
fn the_wait_for_the_drivers_word_on_a_dead_creator_has_only_what_is_left_of_the_deadline() {
    let mut cluster = Cluster::start(3);
    let get = wait_for_a_workers_task(&mut cluster, 2, Some(1));
    let (fault_at, creators_node) = (cluster.now, cluster.node_id(2));
    cluster.kill_node(creators_node);
    cluster.run_for(seconds(13));
    cluster.prove_dead(creators_node);
    cluster.run_for(seconds(3));
    cluster.paused.insert(cluster.driver.into());
    assert_is_told_in_time(&mut cluster, get, fault_at);
}

/// Under heavy packet loss a link delivers a few bytes now and then, while a message waits behind many others.
#[test]
fn an_owner_that_is_heard_now_and_then_but_answers_nothing_is_not_waited_for_without_limit() {
    let mut cluster = Cluster::start(2);
    let (_, reader) = cluster.start_task(cluster.driver, 0);
    let task = cluster.submit(cluster.driver, cluster.template(1, Returns::Fixed(2)));
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 2, SMALL, &[])));

    let (fault_at, driver) = (cluster.now, Endpoint::from(cluster.driver));
    cluster.loses = Box::new(move |from, _, frame| from == driver && matches!(frame, Frame::Packet(_)));
    let get = cluster.start_get(reader, task.object(0));
    for _ in 0..3 {
        cluster.run_for(seconds(4));
        cluster.paused.insert(driver);
        cluster.run_for(seconds(4));
        cluster.paused.clear();
    }
    assert_is_told_in_time(&mut cluster, get, fault_at);
}

#[test]
fn a_borrower_whose_deadline_passes_can_still_read_the_stripes_that_are_within_reach() {
    let mut cluster = Cluster::start(4);
    let driver = cluster.driver;
    let task = cluster.submit(driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(4)) });
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 4, LARGE, &[])));
    let (_, borrower) = cluster.start_task(driver, 3);
    let piece_on = |machine| task.span(0..4).objects().find(|&it| cluster.replicas(it).contains(&(machine, true)));
    let [near, far] = [3, 2].map(|machine| piece_on(machine).expect("the result is striped"));
    assert_eq!(cluster.get(borrower, near), Ok(()));

    // The owner counts as healthy, but its answers do not reach the borrower.
    let (own, far_holders) = (cluster.node_id(3), cluster.replicas(far));
    cluster.loses = Box::new(move |from, to, frame| {
        let is_far =
            |end| matches!(end, Endpoint::Node(node) if far_holders.contains(&(node.machine() as usize, true)));
        let is_relayed = matches!(frame, Frame::SourceRouted(_));
        let is_from_owner = matches!(frame, Frame::Packet(it) if it.from == driver.into() && it.to == borrower.into());
        is_relayed || is_from_owner || (to == own.into() && is_far(from))
    });
    assert!(cluster.get(borrower, far).is_err());
    cluster.run_for(seconds(3));
    assert_eq!(cluster.get(borrower, near), Ok(()));
}

/// This is a known issue. An owner tells its borrowers that a task is blocked only once it has given up on the input. If
/// it dies just before that, their wait for the owner begins afresh.
#[test]
#[should_panic(expected = "the waiter was told after")]
fn the_death_of_an_owner_whose_task_waits_for_a_silent_input_does_not_restart_the_wait_of_its_borrowers() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let [(_, holder), (_, owner)] = [1, 2].map(|machine| cluster.start_task(driver, machine));
    let input = cluster.submit(holder, cluster.template(1, Returns::Fixed(1)));
    cluster.start_attempt(input);
    cluster.owner(owner).acquire(&[input.object(0).span()], Default::default());
    let task = cluster.submit_with_arguments(owner, cluster.template(2, Returns::Fixed(1)), &[input.object(0)], &[]);
    let get = cluster.start_get(driver, task.object(0));
    cluster.run_for(seconds(2));
    let fault_at = cluster.now;
    cluster.kill_node(holder.home);
    cluster.run_for(seconds(13));
    // The next node is silent for a while before its death is proved, and the driver then waits for any heirs.
    cluster.kill_node(owner.home);
    cluster.run_for(seconds(8));
    cluster.prove_dead(owner.home);
    assert_is_told_in_time(&mut cluster, get, fault_at);
}

#[test]
fn a_small_read_from_an_owner_that_was_suspect_for_a_moment_and_never_answers_it_fails_in_time() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let (_, reader) = cluster.start_task(driver, 1);
    let object = cluster.put(driver, SMALL * 20);
    let hints = cluster.owner(driver).hints(&[object.span()]);
    cluster.owner(reader).acquire(&[object.span()], hints);
    // The reader's node reports no miss.
    cluster.loses = Box::new(move |_, to, frame| to == reader.into() && matches!(frame, Frame::Packet(_)));
    let (get, fault_at) = (cluster.start_get(reader, object), cluster.now);
    cluster.run_for(seconds(2));
    cluster.paused.insert(driver.into());
    cluster.run_for(seconds(5));
    cluster.paused.clear();
    assert_is_told_in_time(&mut cluster, get, fault_at);
}
