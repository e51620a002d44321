//! Several machines are lost, at once or one after another.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use treadle_core::owner::{Answer, Ending};
use treadle_core::protocol::frame::{Frame, Packet};
use treadle_core::protocol::ids::{ObjectId, RecordId};
use treadle_core::protocol::job::JobOrigin;
use treadle_core::protocol::message::{Message, OwnerToNode};
use treadle_core::protocol::patience::Patience;
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::{CHECKPOINT_EVERY, EXPECT_MORE_LOSSES_FOR};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

const PIECES: u32 = 6;

fn submit(cluster: &mut Cluster, machine: usize, pieces: u32, inputs: &[ObjectId]) -> RecordId {
    let template = cluster.template(machine, Returns::Fixed(pieces));
    cluster.submit_with_arguments(cluster.driver, template, inputs, &[])
}

fn run(cluster: &mut Cluster, task: RecordId, pieces: u32, bytes: usize) {
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, pieces, bytes, &[])));
    cluster.run_for(seconds(1));
}

fn run_a_stage(cluster: &mut Cluster) -> Vec<ObjectId> {
    Vec::from_iter((0..16).map(|nth| {
        let task = submit(cluster, nth % 4, 1, &[]);
        run(cluster, task, 1, LARGE);
        task.object(0)
    }))
}

fn holders(cluster: &Cluster, object: ObjectId) -> Vec<usize> {
    cluster.replicas(object).into_iter().map(|(machine, _)| machine).collect()
}

fn destroy(cluster: &mut Cluster, machines: &[usize]) {
    machines.iter().for_each(|&machine| cluster.kill_node(cluster.node_id(machine)));
    machines.iter().for_each(|&machine| cluster.prove_dead(cluster.node_id(machine)));
    cluster.run_for(seconds(3));
}

/// Returns a result with a stripe on each machine, of which the third has lost both of its replicas.
fn lose_one_stripe() -> (Cluster, RecordId) {
    let mut cluster = Cluster::start(PIECES as usize);
    let map = submit(&mut cluster, 4, PIECES, &[]);
    run(&mut cluster, map, PIECES, LARGE);
    destroy(&mut cluster, &[2, 4]);
    assert_eq!(holders(&cluster, map.object(2)), [0; 0]);
    (cluster, map)
}

#[test]
fn a_put_survives_the_silent_loss_of_a_holder_every_six_seconds() {
    let mut cluster = Cluster::start(8);
    let (_, worker) = cluster.start_task(cluster.driver, 1);
    let object = cluster.put(worker, 4 * LARGE);
    cluster.run_for(seconds(1));
    for _ in 0..4 {
        let victim = holders(&cluster, object).into_iter().rfind(|&machine| machine != 0).unwrap();
        cluster.kill_node(cluster.node_id(victim));
        cluster.run_for(seconds(6));
        assert!(!holders(&cluster, object).is_empty());
    }
}

#[test]
fn a_rerun_stores_only_the_stripes_that_were_lost() {
    let (mut cluster, map) = lose_one_stripe();
    let of_others = |cluster: &Cluster| [0, 1, 3, 4, 5].map(|index| holders(cluster, map.object(index)));
    let before = of_others(&cluster);
    run(&mut cluster, map, PIECES, LARGE);
    assert_eq!((holders(&cluster, map.object(2)).len(), of_others(&cluster)), (2, before));
    (0..PIECES).for_each(|index| assert_eq!(cluster.get(cluster.driver, map.object(index)), Ok(())));

    (0..2).for_each(|_| cluster.owner(cluster.driver).release(map.span(0..PIECES)));
    cluster.run_for(seconds(1));
    assert!((0..PIECES).all(|index| holders(&cluster, map.object(index)).is_empty()));
}

#[test]
fn a_rerun_with_other_bytes_adds_nothing_to_the_first_result() {
    let (mut cluster, map) = lose_one_stripe();
    run(&mut cluster, map, PIECES, LARGE + 100);
    assert_eq!(holders(&cluster, map.object(2)), [0; 0]);
    let get = cluster.start_get(cluster.driver, map.object(2));
    assert!(matches!(cluster.answer(get), Answer::Failed(_, loss) if !loss.is_transient()));
    assert_eq!(cluster.get(cluster.driver, map.object(3)), Ok(()));
}

#[test]
fn a_stage_outlives_its_readers_only_if_it_was_slow_or_machines_are_being_lost_and_only_until_its_chain_has_ended() {
    for (took_ms, lost, expected) in [(1, &[][..], 0), (1, &[3], 16), (250, &[], 16)] {
        let mut cluster = Cluster::start(4);
        let run = |cluster: &mut Cluster, task, bytes| {
            let (worker, now) = (cluster.start_attempt(task), cluster.now);
            let ending = Ending::Returned(output(task, 1, bytes, &[]));
            cluster.owner(worker).finish(now, task, ending, Duration::from_millis(took_ms));
            cluster.run_for(seconds(1));
        };
        let first = Vec::from_iter((0..16).map(|nth| {
            let task = submit(&mut cluster, nth % 4, 1, &[]);
            run(&mut cluster, task, LARGE);
            task.object(0)
        }));
        destroy(&mut cluster, lost);
        let second = submit(&mut cluster, 1, 1, &first);
        let third = submit(&mut cluster, 1, 1, &[second.object(0)]);
        first.iter().for_each(|object| cluster.owner(cluster.driver).release(object.span()));
        let kept = |cluster: &Cluster| first.iter().filter(|&&it| !holders(cluster, it).is_empty()).count();
        run(&mut cluster, second, LARGE);
        assert_eq!(kept(&cluster), expected);
        run(&mut cluster, third, SMALL);
        assert_eq!(kept(&cluster), 0);
    }
}

#[test]
fn past_stages_stay_through_tasks_with_one_input_until_a_checkpoint_has_its_copies() {
    let mut cluster = Cluster::start(6);
    let first = run_a_stage(&mut cluster);
    let mut chain = vec![submit(&mut cluster, 1, 1, &first).object(0)];
    (0..3).for_each(|nth| chain.push(submit(&mut cluster, 1, 1, &[chain[nth]]).object(0)));
    first.iter().chain(&chain).for_each(|object| cluster.owner(cluster.driver).release(object.span()));
    chain[..2].iter().for_each(|object| run(&mut cluster, object.record, 1, LARGE));
    let worker = cluster.start_attempt(chain[2].record);
    let copies = |cluster: &Cluster| [first[0], chain[0], chain[1]].map(|it| holders(cluster, it).len().min(3));
    assert_eq!(copies(&cluster), [2, 2, 2]);
    cluster.run_for(2 * CHECKPOINT_EVERY + seconds(2));
    assert_eq!(copies(&cluster), [0, 0, 3]);
    cluster.finish(worker, chain[2].record, Ending::Returned(output(chain[2].record, 1, LARGE, &[])));
    assert_eq!(copies(&cluster), [0, 0, 3]);
    run(&mut cluster, chain[3].record, 1, SMALL);
    assert_eq!(copies(&cluster), [0, 0, 0]);
}

#[test]
fn neither_lineage_nor_a_reader_that_never_ends_keeps_a_stage_for_ever() {
    for does_reader_end in [true, false] {
        let mut cluster = Cluster::start(4);
        let first = run_a_stage(&mut cluster);
        destroy(&mut cluster, &[3]);
        let second = submit(&mut cluster, 1, 1, &first);
        let template = cluster.template(2, Returns::Fixed(1));
        let third = cluster.submit_with_arguments(cluster.driver, template, &[], &[second.object(0); 16]);
        first.iter().for_each(|object| cluster.owner(cluster.driver).release(object.span()));
        run(&mut cluster, second, 1, LARGE);
        assert!(first.iter().all(|&it| !holders(&cluster, it).is_empty()));
        if does_reader_end {
            run(&mut cluster, third, 1, LARGE)
        } else {
            cluster.run_for(EXPECT_MORE_LOSSES_FOR)
        }
        assert!(first.iter().all(|&it| holders(&cluster, it).is_empty()));
    }
}

#[test]
fn a_kept_stage_that_gives_way_is_trimmed_although_no_reader_can_finish() {
    let mut cluster = Cluster::with_stores_of(3, 40 * LARGE as u64);
    let maps = Vec::from_iter((0..16).map(|nth| {
        let task = submit(&mut cluster, nth % 3, 2, &[]);
        run(&mut cluster, task, 2, LARGE);
        task
    }));
    destroy(&mut cluster, &[2]);
    let column = |index| Vec::from_iter(maps.iter().map(|map| map.object(index)));
    let slow = submit(&mut cluster, 0, 1, &column(1));
    cluster.start_attempt(slow);
    let quick = submit(&mut cluster, 1, 1, &column(0));
    submit(&mut cluster, 1, 1, &[quick.object(0), slow.object(0)]);
    maps.iter().for_each(|map| cluster.owner(cluster.driver).release(map.span(0..2)));
    run(&mut cluster, quick, 1, LARGE);

    let is_trimmed = Rc::new(Cell::new(false));
    let seen = is_trimmed.clone();
    cluster.loses = Box::new(move |_, _, frame| {
        if let Frame::Packet(Packet { messages: Some(messages), .. }) = frame {
            let trims = |it: &Message| matches!(it, Message::OwnerToNode(OwnerToNode::CompactReplicas { .. }));
            seen.set(seen.get() || messages.iter().any(trims));
        }
        false
    });
    let node = cluster.node_id(0);
    let mut fill_store = |node_with_full_disk| {
        cluster.node_with_full_disk = node_with_full_disk;
        (0..40).for_each(|_| _ = cluster.put(cluster.driver, LARGE));
        cluster.run_for(seconds(10));
        is_trimmed.get()
    };
    assert_eq!([fill_store(None), fill_store(Some(node))], [false, true]);
}

/// Returns a result of a patient job, whose third stripe has both of its replicas on machines that have just gone silent.
fn silence_one_stripe() -> (Cluster, RecordId) {
    let origin = JobOrigin { patience: Patience(seconds(600)), ..JobOrigin::default() };
    let mut cluster = Cluster::with_job(PIECES as usize, 1 << 30, origin);
    let map = submit(&mut cluster, 4, PIECES, &[]);
    run(&mut cluster, map, PIECES, LARGE);
    [2, 4].into_iter().for_each(|machine| cluster.kill_node(cluster.node_id(machine)));
    (cluster, map)
}

#[test]
fn in_a_patient_job_a_completion_queue_holds_back_only_the_missing_stripe() {
    let (mut cluster, map) = silence_one_stripe();
    cluster.run_for(seconds(30));
    let driver = cluster.owner(cluster.driver);
    let queue = driver.open_completion_queue();
    [2, 3].into_iter().for_each(|index| driver.follow(queue, map.object(index), index.into()));
    assert_eq!([2, 3].map(|index| driver.would_sit_out_piece(map.object(index))), [true, false]);
    assert_eq!(driver.take_tokens(queue, 9), [3]);
    run(&mut cluster, map, PIECES, LARGE);
    assert_eq!(cluster.owner(cluster.driver).take_tokens(queue, 9), [2]);
}

#[test]
fn in_a_patient_job_only_the_readers_of_a_missing_stripe_wait_for_it() {
    let (mut cluster, map) = silence_one_stripe();
    cluster.run_for(seconds(6));
    let [held_up, unharmed] = [2, 3].map(|index| submit(&mut cluster, 1, 1, &[map.object(index)]));
    run(&mut cluster, unharmed, 1, SMALL);
    run(&mut cluster, map, PIECES, LARGE);
    run(&mut cluster, held_up, 1, SMALL);
}

#[test]
fn a_rerun_starts_before_the_tasks_that_were_waiting_on_its_node() {
    let mut cluster = Cluster::start(2);
    let template = Template { second_copy: false, ..cluster.template(1, Returns::Fixed(1)) };
    let lost = cluster.submit(cluster.driver, template);
    run(&mut cluster, lost, 1, LARGE);
    let [(running, worker), _] = [0, 0].map(|machine| cluster.start_task(cluster.driver, machine));
    submit(&mut cluster, 0, 1, &[]);
    cluster.run_for(seconds(1));
    destroy(&mut cluster, &[1]);
    cluster.finish(worker, running, Ending::Returned(output(running, 1, SMALL, &[])));
    cluster.start_attempt(lost);
}
