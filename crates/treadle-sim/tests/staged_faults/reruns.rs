//! A task that may be run again keeps what it needs, and is never run again with a ref whose object has been freed.

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Assignment, Ending, Status};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::{Kind, Returns, Template};
use treadle_core::protocol::timing::{DEAD_BORROWER_GRACE, DEFAULT_DRAIN_TIMEOUT, GIVE_UP_AFTER, LOSS_DEADLINE};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

/// Starts four nodes, and returns them with a worker and one of the driver's objects, to which both have a ref.
fn start_with_a_borrowed_object() -> (Cluster, OwnerId, ObjectId) {
    let mut cluster = Cluster::start(4);
    let (_, worker) = cluster.start_task(cluster.driver, 1);
    let object = cluster.put(cluster.driver, LARGE);
    cluster.owner(worker).acquire(&[object.span()], Default::default());
    cluster.run_for(seconds(1));
    (cluster, worker, object)
}

/// Runs a task whose result has its only replica on this machine.
fn run_task(
    cluster: &mut Cluster,
    caller: OwnerId,
    machine: usize,
    inputs: &[ObjectId],
    refs: &[ObjectId],
) -> ObjectId {
    let template = Template { second_copy: false, ..cluster.template(machine, Returns::Fixed(1)) };
    let task = cluster.submit_with_arguments(caller, template, inputs, refs);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    task.object(0)
}

fn release(cluster: &mut Cluster, borrower: OwnerId, object: ObjectId) {
    for process in [borrower, cluster.driver] {
        cluster.owner(process).release(object.span());
    }
    cluster.run_for(seconds(3));
}

fn destroy(cluster: &mut Cluster, machine: usize) {
    let node = cluster.node_id(machine);
    cluster.kill_node(node);
    cluster.prove_dead(node);
    cluster.run_for(seconds(1));
}

/// Reads an object, and keeps no new ref to it.
fn read(cluster: &mut Cluster, reader: OwnerId, object: ObjectId) {
    assert_eq!(cluster.get(reader, object), Ok(()));
    cluster.owner(reader).release(object.span());
}

/// Runs the next task that starts, which must be one that makes this object again.
fn run_again(cluster: &mut Cluster, object: ObjectId) {
    let (worker, Assignment { task, template, .. }) = cluster.start_next_attempt();
    assert_eq!(template.replaces.map_or(task, |replaced| replaced.record), object.record);
    cluster.finish(worker, task, Ending::Returned(output(object.record, 1, LARGE, &[])));
}

#[test]
fn a_borrowed_input_and_a_ref_inside_an_argument_are_kept_for_as_long_as_the_results() {
    for is_nested_by_worker in [false, true] {
        let (mut cluster, worker, object) = start_with_a_borrowed_object();
        read(&mut cluster, worker, object);
        let caller = if is_nested_by_worker { worker } else { cluster.driver };
        let holders: Vec<usize> = cluster.replicas(object).iter().map(|&(machine, _)| machine).collect();
        let first = run_task(&mut cluster, worker, 2, &[object], &[]);
        let second = run_task(&mut cluster, caller, 3, &[], &[object]);
        release(&mut cluster, worker, object);
        assert_eq!(cluster.replicas(object).len(), holders.len());

        for (machine, owner, result) in [(2, worker, first), (3, caller, second)] {
            destroy(&mut cluster, machine);
            run_again(&mut cluster, result);
            read(&mut cluster, owner, result);
            cluster.owner(owner).release(result.span());
        }
        cluster.run_for(seconds(3));
        assert_eq!(cluster.replicas(object), []);
    }
}

#[test]
fn a_piece_that_has_refs_inside_is_kept_with_their_objects_for_a_task_that_read_it() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let producer = cluster.submit(driver, cluster.template(1, Returns::Fixed(2)));
    let worker = cluster.start_attempt(producer);
    let inside = cluster.put(driver, LARGE);
    cluster.owner(worker).acquire(&[inside.span()], Default::default());
    cluster.finish(worker, producer, Ending::Returned(output(producer, 2, SMALL, &[inside])));
    let result = run_task(&mut cluster, driver, 2, &[producer.object(0)], &[]);
    cluster.owner(driver).release(producer.object(0).span());
    release(&mut cluster, worker, inside);

    destroy(&mut cluster, 2);
    run_again(&mut cluster, result);
    assert_eq!([result, inside].map(|object| cluster.get(driver, object)), [Ok(()), Ok(())]);
}

#[test]
fn an_object_that_may_keep_an_actor_alive_is_kept_by_a_weak_ref_for_as_long_as_the_result() {
    // The worker takes the ref for an actor's handle.
    let (mut cluster, worker, object) = start_with_a_borrowed_object();
    cluster.owner(worker).mark_actor(object.record);
    let result = run_task(&mut cluster, worker, 3, &[], &[object]);
    // The result's node is lost before it has made the further copy that such a result is given.
    cluster.run_until(|cluster| (cluster.owner(worker).status(result.record) == Status::Saved).then_some(()));
    [worker, cluster.driver].into_iter().for_each(|process| cluster.owner(process).release(object.span()));
    cluster.cut_off(3);
    cluster.run_for(seconds(6));
    destroy(&mut cluster, 3);
    assert_eq!(cluster.replicas(object).len(), 2);

    run_again(&mut cluster, result);
    read(&mut cluster, worker, result);
    cluster.owner(worker).release(result.span());
    cluster.run_for(seconds(3));
    assert_eq!(cluster.replicas(object), []);
}

#[test]
fn the_driver_runs_the_chain_of_tasks_of_a_worker_that_has_exited_again() {
    let mut cluster = Cluster::start(5);
    let driver = cluster.driver;
    let (parent, creator) = cluster.start_task(driver, 1);
    let put = cluster.put(creator, SMALL);
    let first = run_task(&mut cluster, creator, 2, &[put], &[]);
    let last = run_task(&mut cluster, creator, 3, &[first], &[]);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[last])));
    [put, first, last].iter().for_each(|object| cluster.owner(creator).release(object.span()));
    cluster.tell(cluster.node_id(1), Event::DrainWithin(DEFAULT_DRAIN_TIMEOUT));
    cluster.run_for(DEAD_BORROWER_GRACE * 2);
    assert!(cluster.node(1).is_none() && cluster.replicas(first).is_empty());

    destroy(&mut cluster, 3);
    run_again(&mut cluster, first);
    run_again(&mut cluster, last);
    read(&mut cluster, driver, last);

    cluster.owner(driver).release(parent.span(0..1));
    cluster.run_for(seconds(3));
    assert_eq!((cluster.owner(driver).census().owned_records, cluster.replicas(last)), (0, Vec::new()));
}

#[test]
fn a_result_is_not_returned_before_its_task_has_reached_the_driver() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let (parent, creator) = cluster.start_task(driver, 1);
    let child = run_task(&mut cluster, creator, 1, &[], &[]);
    cluster.loses = Box::new(move |_, _, frame| is_packet_between(frame, creator, driver));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child])));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.owner(driver).status(parent), Status::Pending);

    cluster.heal();
    cluster.run_until(|cluster| (cluster.owner(driver).status(parent) == Status::Saved).then_some(()));
    destroy(&mut cluster, 1);
    run_again(&mut cluster, child);
    read(&mut cluster, driver, child);
}

#[test]
fn what_the_driver_has_made_in_place_of_a_silent_creator_gives_way_when_that_creator_is_back() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let (parent, creator) = cluster.start_task(driver, 1);
    let child = run_task(&mut cluster, creator, 1, &[], &[]);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child])));
    cluster.owner(creator).release(child.span());
    cluster.run_for(seconds(1));

    cluster.cut_off(1);
    run_again(&mut cluster, child);
    cluster.run_for(seconds(1));
    read(&mut cluster, driver, child);

    cluster.heal();
    cluster.run_for(seconds(60));
    assert!(matches!(cluster.replicas(child)[..], [(1, _)]));
    let reader = cluster.submit_with_arguments(driver, cluster.template(2, Returns::Fixed(1)), &[child], &[]);
    // The driver has gone back to the creator's replica, so this task does not miss its input and move.
    let worker = cluster.start_attempt(reader);
    assert_eq!(worker.home, cluster.node_id(2));
    cluster.finish(worker, reader, Ending::Returned(output(reader, 1, SMALL, &[])));
    cluster.owner(driver).release(parent.span(0..1));
    cluster.run_for(seconds(3));
    assert_eq!(cluster.replicas(child), []);
}

#[test]
fn the_driver_runs_a_silent_creators_task_again_if_the_only_replica_within_reach_is_damaged_or_unreadable() {
    for is_damaged in [true, false] {
        let mut cluster = Cluster::with_stores_of(2, LARGE as u64 / 2);
        let driver = cluster.driver;
        let (parent, creator) = cluster.start_task(driver, 1);
        let (child, worker) = cluster.start_task(creator, 1);
        cluster.finish(worker, child, Ending::Returned(output(child, 1, LARGE, &[])));
        cluster.run_for(seconds(1));
        cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(0)])));
        cluster.start_node(2);
        cluster.run_for(seconds(5));

        cluster.kill_node(cluster.node_id(1));
        match is_damaged {
            true => cluster.damage_files(),
            false => cluster.node_with_stalled_reads = Some(cluster.node_id(0)),
        }
        cluster.run_for(seconds(20));
        assert!(cluster.get(driver, child.object(0)).is_err_and(|failure| failure.is_transient()));
        run_again(&mut cluster, child.object(0));
        cluster.run_for(seconds(1));
        read(&mut cluster, driver, child.object(0));
    }
}

/// Returns a worker that is cut off, its put, the result of a task that has a ref to that put, and the result of a task
/// that has a ref to that result. The driver has been left both tasks, and its borrows have not reached the worker.
fn cut_off_a_creator_that_has_left_its_lineage(cluster: &mut Cluster) -> (OwnerId, [ObjectId; 3], RecordId) {
    let driver = cluster.driver;
    let outer = cluster.submit(driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
    let caller = cluster.start_attempt(outer);
    cluster.owner(caller).set_blocked(true);
    let (parent, creator) = cluster.start_task(caller, 1);
    let put = cluster.put(creator, SMALL);
    let first = run_task(cluster, creator, 1, &[], &[put]);
    let second = run_task(cluster, creator, 1, &[], &[first]);
    cluster.loses = Box::new(move |_, _, frame| is_packet_between(frame, driver, creator));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[second])));
    cluster.run_for(seconds(1));
    cluster.cut_off(1);
    (creator, [put, first, second], parent)
}

#[test]
fn the_driver_does_not_run_a_task_that_its_silent_creator_may_have_dropped_with_its_arguments() {
    let mut cluster = Cluster::start(3);
    let (creator, objects, parent) = cut_off_a_creator_that_has_left_its_lineage(&mut cluster);
    objects.iter().for_each(|object| cluster.owner(creator).release(object.span()));
    cluster.owner(parent.owner).release(parent.span(0..1));
    cluster.run_for(seconds(40));
    assert!(cluster.owner(creator).tasks_in_lineage().all(|task| task != objects[2].record));
    // It keeps only the two arguments, until the driver has confirmed that it will not run their tasks.
    assert_eq!(cluster.owner(creator).census().owned_records, 2);
    assert!(cluster.try_to_start_an_attempt().is_none(), "a task was given a ref to a freed object");
    cluster.heal();
    cluster.run_until(|it| (!it.is_running(creator) || it.owner(creator).census().owned_records == 0).then_some(()));
    assert!(cluster.try_to_start_an_attempt().is_none(), "a task was given a ref to a freed object");
}

#[test]
fn the_driver_runs_a_dead_creators_task_that_only_lineage_names_when_its_result_is_read_and_not_before() {
    for (is_read_by_driver, unread_for) in [(false, 10), (true, 10), (false, 25), (true, 25)] {
        let mut cluster = Cluster::start(3);
        let reader = if is_read_by_driver { cluster.driver } else { cluster.start_task(cluster.driver, 2).1 };
        let (_, [_, first, _], _) = cut_off_a_creator_that_has_left_its_lineage(&mut cluster);
        destroy(&mut cluster, 1);
        cluster.run_for(seconds(unread_for));
        assert!(cluster.try_to_start_an_attempt().is_none(), "its creator may have dropped the task and its arguments");
        let get = cluster.start_get(reader, first);
        run_again(&mut cluster, first);
        assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
    }
}

#[test]
fn a_result_that_only_a_silent_creators_lineage_had_named_is_computed_again_once_it_is_read() {
    for is_read_by_driver in [false, true] {
        let mut cluster = Cluster::start(3);
        let reader = if is_read_by_driver { cluster.driver } else { cluster.start_task(cluster.driver, 2).1 };
        let (_, [_, first, _], _) = cut_off_a_creator_that_has_left_its_lineage(&mut cluster);
        cluster.run_for(seconds(40));
        _ = cluster.get(reader, first);
        run_again(&mut cluster, first);
        cluster.run_for(seconds(1));
        read(&mut cluster, reader, first);
    }
}

#[test]
fn a_generator_that_was_run_in_place_of_a_silent_creator_is_kept_for_the_items_that_the_creator_returns_later() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let (kind, resources) = (Kind::Actor, Default::default());
    let actor =
        cluster.submit(driver, Template { kind, resources, retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
    let creator = cluster.start_attempt(actor);
    cluster.finish(creator, actor, Ending::Returned(output(actor, 1, SMALL, &[])));
    let child = cluster.submit(creator, Template { second_copy: false, ..cluster.template(1, Returns::Stream) });
    let worker = cluster.start_attempt(child);
    let return_next_item = |cluster: &mut Cluster, item| {
        let parent = cluster.call(driver, actor);
        cluster.start_attempt(parent);
        cluster.owner(worker).yield_item(child, output(RecordId { item, ..child }, 1, LARGE, &[]));
        cluster.run_for(seconds(1));
        let object = cluster.owner(creator).next_item(child);
        cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[object])));
        cluster.run_for(seconds(1));
        cluster.owner(creator).release(object.span());
        (parent, object)
    };
    let yield_again = |cluster: &mut Cluster, count| {
        let (worker, Assignment { task, .. }) = cluster.start_next_attempt();
        for item in 1..=count {
            cluster.owner(worker).yield_item(task, output(RecordId { item, ..child }, 1, LARGE, &[]));
        }
        cluster.finish(worker, task, Ending::Returned(output(child, 1, SMALL, &[])));
        cluster.run_for(seconds(1));
    };
    let (parent, first) = return_next_item(&mut cluster, 1);

    cluster.cut_off(1);
    yield_again(&mut cluster, 2);
    read(&mut cluster, driver, first);
    cluster.heal();
    cluster.run_for(seconds(10));
    cluster.owner(driver).release(parent.span(0..1));
    cluster.run_for(seconds(5));
    assert_eq!(cluster.replicas(first), []);

    let (_, second) = return_next_item(&mut cluster, 2);
    destroy(&mut cluster, 1);
    yield_again(&mut cluster, 2);
    read(&mut cluster, driver, second);
}

fn is_packet_between(frame: &Frame, sender: OwnerId, receiver: OwnerId) -> bool {
    matches!(frame, Frame::Packet(packet) if packet.from == sender.into() && packet.to == receiver.into())
}

#[test]
fn heirs_pass_a_task_on_to_a_driver_that_its_creator_never_reached() {
    let mut cluster = Cluster::start(5);
    let driver = cluster.driver;
    let (_, outer) = cluster.start_task(driver, 1);
    let (middle_task, middle) = cluster.start_task(outer, 2);
    let (inner_task, creator) = cluster.start_task(middle, 3);
    let put = cluster.put(creator, SMALL);
    let child = run_task(&mut cluster, creator, 3, &[put], &[]);
    cluster.loses =
        Box::new(move |_, _, frame| [creator, middle].iter().any(|&it| is_packet_between(frame, it, driver)));
    for (worker, task, caller) in [(creator, inner_task, middle), (middle, middle_task, outer)] {
        cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[child])));
        cluster.run_for(seconds(1));
        assert_eq!(cluster.owner(caller).status(task), Status::Saved);
    }

    [2, 3].into_iter().for_each(|machine| destroy(&mut cluster, machine));
    let get = cluster.start_get(outer, child);
    run_again(&mut cluster, child);
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
}

#[test]
fn a_small_result_that_is_stored_for_an_heir_after_its_inputs_were_dropped_is_computed_again() {
    let mut cluster = Cluster::start(7);
    let (parent, creator) = cluster.start_task(cluster.driver, 1);
    let (large, small) = (cluster.put(cluster.driver, LARGE), cluster.put(creator, SMALL));
    cluster.owner(creator).acquire(&[large.span()], Default::default());
    let child = cluster.submit_with_arguments(creator, cluster.template(1, Returns::Fixed(2)), &[large, small], &[]);
    let worker = cluster.start_attempt(child);
    cluster.finish(worker, child, Ending::Returned(output(child, 2, SMALL, &[])));
    cluster.owner(creator).release(small.span());
    release(&mut cluster, creator, large);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(1)])));
    cluster.run_for(seconds(3));
    assert_eq!(cluster.replicas(large).len(), 2);

    let holders: Vec<usize> = cluster.replicas(child.object(1)).iter().map(|&(machine, _)| machine).collect();
    cluster.move_driver((2..7).find(|machine| !holders.contains(machine)).expect("some node has no replica"));
    let nodes: Vec<_> = holders.iter().map(|&machine| cluster.node_id(machine)).collect();
    nodes.iter().for_each(|&node| cluster.kill_node(node));
    nodes.iter().for_each(|&node| cluster.prove_dead(node));
    let (worker, Assignment { task, .. }) = cluster.start_next_attempt();
    cluster.finish(worker, task, Ending::Returned(output(child, 2, SMALL, &[])));
    assert_eq!(cluster.get(cluster.driver, child.object(1)), Ok(()));
}

#[test]
fn an_input_that_its_dead_creator_had_trimmed_is_computed_again() {
    assert_a_trimmed_input_is_computed_again_after(|cluster| destroy(cluster, 1));
}

#[test]
fn an_input_that_its_silent_creator_had_trimmed_is_computed_again() {
    assert_a_trimmed_input_is_computed_again_after(|cluster| {
        cluster.kill_node(cluster.node_id(1));
        cluster.run_for(GIVE_UP_AFTER);
    });
}

fn assert_a_trimmed_input_is_computed_again_after(fault: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::start(4);
    let (parent, creator) = cluster.start_task(cluster.driver, 1);
    let pair = cluster.submit(creator, cluster.template(2, Returns::Fixed(2)));
    let worker = cluster.start_attempt(pair);
    cluster.finish(worker, pair, Ending::Returned(output(pair, 2, LARGE, &[])));
    let last = run_task(&mut cluster, creator, 1, &[pair.object(1)], &[]);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[pair.object(0), last])));
    cluster.run_for(seconds(1));
    cluster.owner(creator).release(pair.object(1).span());
    cluster.run_for(seconds(3));
    assert_eq!(cluster.replicas(pair.object(1)), []);

    fault(&mut cluster);
    let destroyed_at = cluster.now;
    let (worker, Assignment { task, template, .. }) = cluster.start_next_attempt();
    assert_eq!(template.replaces.map(|replaced| replaced.record), Some(pair));
    assert!(cluster.now - destroyed_at < LOSS_DEADLINE / 2, "it took {:?}", cluster.now - destroyed_at);
    cluster.finish(worker, task, Ending::Returned(output(pair, 2, LARGE, &[])));
    run_again(&mut cluster, last);
    read(&mut cluster, parent.owner, last);
}

#[test]
fn a_small_input_that_is_dropped_before_the_driver_has_borrowed_it_outlives_its_creator() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let parent = cluster.submit(driver, cluster.template(1, Returns::Stream));
    let creator = cluster.start_attempt(parent);
    let [first, second] = [1, 2].map(|item| RecordId { item, ..parent });
    // The driver becomes the small value's heir, and is therefore told when it is freed.
    let small = cluster.put(creator, SMALL);
    cluster.owner(creator).yield_item(parent, output(first, 1, SMALL, &[small]));
    cluster.run_for(seconds(1));
    let item = cluster.owner(driver).next_item(parent);
    cluster.owner(driver).release(item.span());
    cluster.run_for(seconds(1));
    let child = cluster.submit_with_arguments(creator, cluster.template(2, Returns::Fixed(40)), &[small], &[]);
    let worker = cluster.start_attempt(child);
    cluster.finish(worker, child, Ending::Returned(output(child, 40, 100, &[])));
    cluster.loses = Box::new(move |_, _, frame| is_packet_between(frame, driver, creator));
    cluster.owner(creator).yield_item(parent, output(second, 1, SMALL, &[child.object(1)]));
    cluster.run_for(seconds(1));
    cluster.owner(creator).release(small.span());
    cluster.run_for(seconds(1));
    cluster.heal();
    cluster.run_for(seconds(5));
    cluster.kill_worker(creator);
    cluster.run_for(seconds(3));
    let (worker, _) = cluster.start_next_attempt();
    assert_eq!(cluster.get(worker, small), Ok(()));
}

#[test]
fn a_small_result_that_was_stored_for_an_heir_is_computed_again() {
    let mut cluster = Cluster::start(4);
    let (parent, creator) = cluster.start_task(cluster.driver, 1);
    let child = cluster.submit(creator, cluster.template(1, Returns::Fixed(2)));
    cluster.owner(creator).set_blocked(true);
    let worker = cluster.start_attempt(child);
    cluster.finish(worker, child, Ending::Returned(output(child, 2, SMALL, &[])));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(1)])));
    cluster.tell(cluster.node_id(1), Event::DrainWithin(DEFAULT_DRAIN_TIMEOUT));
    cluster.run_for(seconds(10));

    let holders: Vec<usize> = cluster.replicas(child.object(1)).iter().map(|&(machine, _)| machine).collect();
    let spare = (0..4).find(|machine| *machine != 1 && !holders.contains(machine)).expect("one node has no replica");
    cluster.move_driver(spare);
    let nodes: Vec<_> = holders.iter().map(|&machine| cluster.node_id(machine)).collect();
    nodes.iter().for_each(|&node| cluster.kill_node(node));
    nodes.iter().for_each(|&node| cluster.prove_dead(node));
    let (worker, Assignment { task, .. }) = cluster.start_next_attempt();
    cluster.finish(worker, task, Ending::Returned(output(child, 2, SMALL, &[])));
    assert_eq!(cluster.get(cluster.driver, child.object(1)), Ok(()));
}

/// Returns a worker on machine 1 that has returned the end of a chain of three tasks, with the task that it ran and the
/// chain's results. All of those have their only replicas on that machine, and the worker has a ref only to the first.
fn return_the_end_of_a_chain(cluster: &mut Cluster, caller: OwnerId) -> (OwnerId, RecordId, [ObjectId; 3]) {
    let (parent, creator) = cluster.start_task(caller, 1);
    cluster.owner(creator).set_blocked(true);
    let first = run_task(cluster, creator, 1, &[], &[]);
    let second = run_task(cluster, creator, 1, &[first], &[]);
    let third = run_task(cluster, creator, 1, &[second], &[]);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[third])));
    [second, third].iter().for_each(|object| cluster.owner(creator).release(object.span()));
    cluster.run_for(seconds(1));
    (creator, parent, [first, second, third])
}

#[test]
fn a_chain_is_computed_again_while_its_creator_is_silent_and_only_its_end_is_kept() {
    for is_returned_to_driver in [true, false] {
        let mut cluster = Cluster::start(3);
        let caller = if is_returned_to_driver { cluster.driver } else { cluster.start_task(cluster.driver, 2).1 };
        let (creator, parent, chain @ [first, second, third]) = return_the_end_of_a_chain(&mut cluster, caller);
        cluster.owner(creator).release(first.span());
        cluster.run_for(seconds(1));
        cluster.cut_off(1);
        assert!(cluster.get(caller, third).is_err_and(|failure| failure.is_transient()));
        cluster.owner(caller).release(third.span());
        chain.into_iter().for_each(|object| run_again(&mut cluster, object));
        cluster.run_for(seconds(1));
        read(&mut cluster, caller, third);
        assert_eq!([first, second].map(|object| cluster.replicas(object)), [[], []]);

        cluster.heal();
        cluster.run_for(seconds(5));
        read(&mut cluster, caller, third);
        cluster.owner(caller).release(parent.span(0..1));
        cluster.run_for(seconds(60));
        assert_eq!(cluster.replicas(third), []);
        assert_eq!(cluster.owner(cluster.driver).census().borrowed_records, 0);
    }
}

#[test]
fn a_reader_gets_no_error_while_a_silent_creators_chain_is_computed_again_in_time() {
    for (is_read_by_driver, read_after) in [(true, 0), (false, 0), (false, 40)] {
        let mut cluster = Cluster::start(3);
        let reader = if is_read_by_driver { cluster.driver } else { cluster.start_task(cluster.driver, 2).1 };
        let (_, _, chain) = return_the_end_of_a_chain(&mut cluster, reader);
        cluster.cut_off(1);
        cluster.run_for(seconds(read_after));
        let get = cluster.start_get(reader, chain[2]);
        chain.into_iter().for_each(|object| run_again(&mut cluster, object));
        let answer = cluster.answer(get);
        assert!(matches!(answer, Answer::Pieces(..)), "{is_read_by_driver}, {read_after}: {answer:?}");
    }
}

#[test]
fn a_reader_is_told_in_time_if_a_run_in_a_silent_creators_place_fails_or_does_not_end() {
    for (is_read_by_driver, has_failed) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cluster = Cluster::start(3);
        let reader = if is_read_by_driver { cluster.driver } else { cluster.start_task(cluster.driver, 2).1 };
        let (_, _, chain) = return_the_end_of_a_chain(&mut cluster, reader);
        cluster.cut_off(1);
        let (cut_off_at, get) = (cluster.now, cluster.start_get(reader, chain[2]));
        let (worker, Assignment { task, .. }) = cluster.start_next_attempt();
        if has_failed {
            cluster.finish(worker, task, Ending::Raised { error: vec![0].into(), retryable: false });
        }
        assert!(matches!(cluster.answer(get), Answer::Failed(_, failure) if failure.is_transient()));
        assert!(cluster.now - cut_off_at <= LOSS_DEADLINE + seconds(2), "it took {:?}", cluster.now - cut_off_at);
    }
}

#[test]
fn a_chain_can_still_be_computed_again_however_a_run_in_its_silent_creators_place_has_ended() {
    for (has_failed, comes_back) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::start(3);
        let driver = cluster.driver;
        let (_, _, chain) = return_the_end_of_a_chain(&mut cluster, driver);
        cluster.cut_off(1);
        run_again(&mut cluster, chain[0]);
        let (worker, Assignment { task, .. }) = cluster.start_next_attempt();
        if has_failed {
            cluster.finish(worker, task, Ending::Raised { error: vec![0].into(), retryable: false });
        }
        if comes_back {
            cluster.heal();
            cluster.run_for(seconds(5));
            read(&mut cluster, driver, chain[2]);
        }
        destroy(&mut cluster, 1);
        if !has_failed {
            cluster.finish(worker, task, Ending::Returned(output(chain[1].record, 1, LARGE, &[])));
        }
        while let Some((worker, Assignment { task, template, .. })) = cluster.try_to_start_an_attempt() {
            let record = template.replaces.expect("only replacements are left").record;
            cluster.finish(worker, task, Ending::Returned(output(record, 1, LARGE, &[])));
        }
        read(&mut cluster, driver, chain[2]);
    }
}

#[test]
fn a_dead_creators_chain_is_computed_again_although_a_process_that_is_no_heir_has_a_ref_to_its_start() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let (_, borrower) = cluster.start_task(driver, 2);
    let (_, _, chain) = return_the_end_of_a_chain(&mut cluster, driver);
    for process in [driver, borrower] {
        cluster.owner(process).acquire(&[chain[0].span()], Default::default());
    }
    cluster.run_for(seconds(1));
    destroy(&mut cluster, 1);
    chain.into_iter().for_each(|object| run_again(&mut cluster, object));
    read(&mut cluster, driver, chain[2]);
}

#[test]
fn a_result_with_a_ref_inside_is_computed_again_while_its_creator_is_silent() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let (parent, creator) = cluster.start_task(driver, 1);
    let inside = cluster.put(driver, SMALL);
    cluster.owner(creator).acquire(&[inside.span()], Default::default());
    let template = Template { second_copy: false, ..cluster.template(1, Returns::Fixed(1)) };
    let child = cluster.submit_with_arguments(creator, template, &[], &[inside]);
    let finish = |cluster: &mut Cluster, worker, task| {
        cluster.owner(worker).acquire(&[inside.span()], Default::default());
        cluster.finish(worker, task, Ending::Returned(output(child, 1, LARGE, &[inside])));
        cluster.owner(worker).release(inside.span());
        cluster.run_for(seconds(1));
    };
    let worker = cluster.start_attempt(child);
    finish(&mut cluster, worker, child);
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[child.object(0)])));
    cluster.run_for(seconds(1));

    cluster.cut_off(1);
    let (worker, Assignment { task, .. }) = cluster.start_next_attempt();
    finish(&mut cluster, worker, task);
    read(&mut cluster, driver, child.object(0));
    assert_eq!(cluster.owner(worker).census().borrowed_records, 0);
}

#[test]
fn a_short_partition_repeats_an_idempotent_task_only_if_that_repeats_no_other_kind() {
    for (is_first_idempotent, is_input_kept) in [(false, false), (false, true), (true, false)] {
        let mut cluster = Cluster::start(3);
        let (driver, mut chain) = (cluster.driver, Vec::<ObjectId>::new());
        for (is_idempotent, machine) in [(is_first_idempotent, 0), (true, 0), (true, 1)] {
            let template =
                Template { is_idempotent, second_copy: false, ..cluster.template(machine, Returns::Fixed(1)) };
            let task = cluster.submit_with_arguments(driver, template, chain.last().copied().as_slice(), &[]);
            let worker = cluster.start_attempt(task);
            cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
            chain.push(task.object(0));
        }
        chain[..if is_input_kept { 1 } else { 2 }].iter().for_each(|it| cluster.owner(driver).release(it.span()));
        cluster.run_for(seconds(3));
        cluster.cut_off(1);
        let get = cluster.start_get(driver, chain[2]);
        cluster.run_for(seconds(10));
        let expected = is_input_kept.then_some(chain[2]).or(is_first_idempotent.then_some(chain[0]));
        assert_eq!(cluster.try_to_start_an_attempt().map(|(_, it)| it.task.object(0)), expected);
        cluster.heal();
        assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
    }
}
