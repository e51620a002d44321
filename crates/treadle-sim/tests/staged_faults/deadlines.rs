//! A waiter's 30 s are not begun afresh by whatever happens next.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending, Status, Step};
use treadle_core::protocol::frame::{Frame, Lane, Packet};
use treadle_core::protocol::ids::{Endpoint, OwnerId};
use treadle_core::protocol::link_quality::LinkSample;
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{HARMLESS_PAUSE, PROMISED_LIMIT, TICK};

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

pub fn assert_is_told_in_time(cluster: &mut Cluster, get: Get, fault_at: Time) {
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

/// Has the driver wait for the last of a chain of tasks, each of which a worker on a machine of its own has submitted. The
/// first task is running. Returns the owners in order, and the get.
fn wait_for_a_chain(cluster: &mut Cluster, length: usize) -> (Vec<OwnerId>, Get) {
    let driver = cluster.driver;
    let owners: Vec<OwnerId> = (1..=length).map(|machine| cluster.start_task(driver, machine).1).collect();
    let mut last = cluster.start_task(owners[0], 1).0.object(0);
    for &owner in &owners[1..] {
        cluster.owner(owner).acquire(&[last.span()], Default::default());
        for _ in 0..20 {
            let template = cluster.template(0, Returns::Fixed(1));
            last = cluster.submit_with_arguments(owner, template, &[last], &[]).object(0);
        }
    }
    let get = cluster.start_get(driver, last);
    cluster.run_for(seconds(2));
    (owners, get)
}

#[test]
fn the_death_of_an_owner_whose_task_waits_for_a_silent_input_does_not_restart_the_wait_of_its_borrowers() {
    for (length, dies_after) in [2, 3].into_iter().flat_map(|length| (1..=15).map(move |after| (length, after))) {
        let mut cluster = Cluster::start(length + 1);
        let (owners, get) = wait_for_a_chain(&mut cluster, length);
        let fault_at = cluster.now;
        cluster.kill_node(owners[0].home);
        cluster.run_for(seconds(dies_after));
        // The next node is silent for a while before its death is proved, and the driver then waits for any heirs.
        cluster.kill_node(owners[length - 1].home);
        cluster.run_for(seconds(8));
        cluster.prove_dead(owners[length - 1].home);
        assert_is_told_in_time(&mut cluster, get, fault_at);
    }
}

#[test]
fn a_harmless_pause_of_an_input_and_another_of_the_owner_that_waits_for_it_cause_no_error() {
    for second_pause_after in [0, 5, 9, 10, 11, 12, 20, 25] {
        let mut cluster = Cluster::start(3);
        let (owners, get) = wait_for_a_chain(&mut cluster, 2);
        let Get::Waiting(reader, operation) = get else { panic!("the first task has not ended") };
        for second in 0..45 {
            let is_paused = |&(_, from): &(OwnerId, u64)| (from..from + HARMLESS_PAUSE.as_secs()).contains(&second);
            let pauses = [(owners[0], 0), (owners[1], second_pause_after)].into_iter().filter(is_paused);
            cluster.paused = pauses.flat_map(|(owner, _)| [owner.into(), owner.home.into()]).collect();
            cluster.run_for(seconds(1));
        }
        assert!(cluster.owner(reader).take_answer(operation).is_none(), "after {second_pause_after} s");
    }
}

#[test]
fn a_get_that_one_fault_has_kept_waiting_has_only_the_rest_of_its_time_to_read_across_another() {
    let mut cluster = Cluster::start(4);
    let driver = cluster.driver;
    let stored = cluster.submit(driver, Template { retries: 0, ..cluster.template(2, Returns::Fixed(1)) });
    let maker = cluster.start_attempt(stored);
    cluster.finish(maker, stored, Ending::Returned(output(stored, 1, LARGE, &[])));
    let holders: Vec<usize> = cluster.replicas(stored.object(0)).into_iter().map(|(machine, _)| machine).collect();
    let machine = (1..4).find(|machine| !holders.contains(machine)).expect("there are two replicas");
    let [(_, reader), (_, creator)] = [machine, 0].map(|machine| cluster.start_task(driver, machine));
    let object = cluster.put(creator, SMALL);

    let (fault_at, own) = (cluster.now, Endpoint::from(reader.home));
    cluster.paused.insert(creator.into());
    cluster.loses = Box::new(move |_, to, frame| {
        let is_from_holder =
            |it: &Packet| matches!(it.from, Endpoint::Node(node) if holders.contains(&(node.machine() as usize)));
        to == own && frame.lane() == Lane::Bulk && !matches!(frame, Frame::Packet(it) if !is_from_holder(it))
    });
    let spans = [object.span(), stored.object(0).span()];
    cluster.owner(reader).acquire(&spans, Default::default());
    let Step::Pending(operation) = cluster.owner(reader).get(&spans, None) else { panic!("the creator is paused") };
    cluster.run_for(seconds(13));
    cluster.paused.clear();
    assert_is_told_in_time(&mut cluster, Get::Waiting(reader, operation), fault_at);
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

#[test]
fn a_task_with_no_retry_ends_in_time_although_its_node_cannot_push_the_result_to_any_of_many_peers() {
    assert_task_ends_in_time_on_a_node_that_cannot_push(16);
}

pub fn assert_task_ends_in_time_on_a_node_that_cannot_push(nodes: usize) {
    let mut cluster = Cluster::start(nodes);
    cluster.has_heartbeats = true;
    let (driver, stalled) = (cluster.driver, cluster.node_id(1));
    let task = cluster.submit(driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(task);
    let tried = Rc::new(RefCell::new(BTreeSet::new()));
    let stuck_links = tried.clone();
    cluster.loses = Box::new(move |from, to, frame| match to {
        Endpoint::Node(node) if from == stalled.into() && frame.lane() == Lane::Bulk => {
            stuck_links.borrow_mut().insert(node);
            true
        }
        _ => false,
    });
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    let end = cluster.now + PROMISED_LIMIT;
    while cluster.now < end {
        let nodes = tried.borrow().clone();
        for node in nodes {
            cluster.tell(stalled, Event::LinkSample { node, lane: Lane::Bulk, sample: LinkSample::stalled(TICK) });
        }
        cluster.run_for(TICK);
    }
    assert_ne!(cluster.owner(driver).status(task), Status::Pending, "no answer");
}

#[test]
fn a_paused_holder_that_wakes_deaf_and_answers_old_probes_does_not_restart_its_silence() {
    let mut cluster = Cluster::start(3);
    let (driver, holder) = (cluster.driver, Endpoint::from(cluster.node_id(1)));
    let first = cluster.submit(driver, Template { second_copy: false, ..cluster.template(1, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(first);
    cluster.finish(worker, first, Ending::Returned(output(first, 1, LARGE, &[])));
    cluster.run_for(seconds(3));
    let fault_at = cluster.now;
    cluster.paused.insert(holder);
    let second = cluster.submit_with_arguments(driver, cluster.template(2, Returns::Fixed(1)), &[first.object(0)], &[]);
    let get = cluster.start_get(driver, second.object(0));
    cluster.run_for(seconds(2));
    cluster.wake_deaf_after(holder, seconds(10));
    assert_is_told_in_time(&mut cluster, get, fault_at);
}

#[test]
fn a_get_that_also_waits_for_a_slow_task_is_told_in_time_of_a_loss_that_only_a_read_can_find() {
    assert_a_get_beside_a_slow_task_is_told_of_damage(LARGE);
}

pub fn assert_a_get_beside_a_slow_task_is_told_of_damage(bytes: usize) {
    let mut cluster = Cluster::with_stores_of(2, bytes as u64 / 2);
    let driver = cluster.driver;
    let object = cluster.put(driver, bytes);
    let (task, _) = cluster.start_task(driver, 1);
    cluster.run_for(seconds(5));
    let Step::Pending(operation) = cluster.owner(driver).get(&[object.span(), task.object(0).span()], None) else {
        panic!("the task has not ended")
    };
    cluster.damage_files();
    assert_eq!(cluster.replicas(object), [(0, false), (1, false)]);
    cluster.run_for(PROMISED_LIMIT);
    let answer = cluster.owner(driver).take_answer(operation);
    assert!(matches!(answer, Some(Answer::Failed(..))), "no answer");
}

#[test]
fn a_call_is_answered_in_time_although_its_actor_is_cut_off_as_soon_as_it_has_restarted() {
    crate::known_issues::cut_off_a_restarted_actor(seconds(0));
}
