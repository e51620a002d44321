//! An error that is not final is given only while a fault is at work, and only for what cannot be had otherwise.

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending, Status};
use treadle_core::protocol::failure::{Interruption, Loss};
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::link_quality::StallNotice;
use treadle_core::protocol::message::{Message, OwnerToOwner};
use treadle_core::protocol::task::{Kind, Returns, Strategy, Template};
use treadle_core::protocol::timing::{GIVE_UP_AFTER, HEARTBEAT_INTERVAL, TICK};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

#[test]
fn a_task_that_waits_out_a_long_backoff_does_not_go_on_failing_its_waiters() {
    let mut cluster = Cluster::start(2);
    let object = cluster.put(cluster.driver, SMALL);
    let task = cluster.submit(cluster.driver, cluster.template(1, Returns::Fixed(1)));
    for occurrence in 0..4 {
        let worker = cluster.start_attempt(task);
        let by = Interruption { object, cause: Loss::Unreachable, occurrence };
        cluster.finish(
            worker,
            task,
            Ending::Blocked { error: Default::default(), retryable: false, by, has_started: true },
        );
    }
    let driver = cluster.driver;
    assert!(matches!(cluster.owner(driver).status(task), Status::Failed(loss) if loss.is_transient()));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.owner(driver).status(task), Status::Pending);
}

#[test]
fn a_worker_that_is_first_asked_for_as_a_partition_heals_is_not_given_up_on_before_it_can_answer() {
    let mut cluster = Cluster::start(3);
    let (_, reader) = cluster.start_task(cluster.driver, 1);
    let (_, creator) = cluster.start_task(cluster.driver, 2);
    let object = cluster.put(creator, SMALL);
    let ends = [1, 2].map(|machine| cluster.node_id(machine).into());
    cluster.loses = Box::new(move |from, to, _| ends.contains(&from) && ends.contains(&to));
    cluster.run_for(GIVE_UP_AFTER + seconds(5));

    let get = cluster.start_get(reader, object);
    cluster.run_for(seconds(1));
    cluster.heal();
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
}

#[test]
fn a_worker_whose_node_was_paused_reads_what_a_worker_that_was_drained_meanwhile_had_returned() {
    let mut cluster = Cluster::start(4);
    let driver = cluster.driver;
    let (parent, creator) = cluster.start_task(driver, 1);
    let reader = cluster.start_actor(2);
    let object = cluster.put(creator, LARGE);
    cluster.run_for(seconds(1));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[object])));
    cluster.paused.insert(reader.home.into());
    cluster.tell(creator.home, Event::Drain);
    assert!(cluster.get(reader, object).unwrap_err().is_transient());
    cluster.paused.clear();
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get(reader, object), Ok(()));
}

#[test]
fn an_actor_whose_constructor_was_given_to_a_frozen_worker_takes_calls_when_the_worker_thaws() {
    let mut cluster = Cluster::start(1);
    let driver = cluster.driver;
    let constructor = Template { kind: Kind::Actor, retries: 0, ..cluster.template(0, Returns::Fixed(1)) };
    let actor = cluster.submit(driver, constructor);
    let worker = cluster.start_attempt(actor);
    cluster.paused.insert(worker.into());
    cluster.run_for(GIVE_UP_AFTER + seconds(5));
    let call = cluster.call(driver, actor);
    let failure = cluster.get(driver, call.object(0)).unwrap_err();
    assert!(failure.is_transient(), "{failure:?}");
    cluster.paused.clear();
    cluster.finish(worker, actor, Ending::Returned(output(actor, 1, SMALL, &[])));
    assert_eq!(cluster.start_attempt(call), worker);
    cluster.finish(worker, call, Ending::Returned(output(call, 1, SMALL, &[])));
    assert_eq!(cluster.get(driver, call.object(0)), Ok(()));
}

#[test]
fn a_worker_that_is_first_asked_for_as_packet_loss_ends_is_not_given_up_on_before_its_link_is_tested() {
    let mut cluster = Cluster::start(2);
    let (driver, far) = (cluster.driver, cluster.node_id(1));
    let (_, creator) = cluster.start_task(driver, 1);
    let (_, reader) = cluster.start_task(driver, 0);
    let task = cluster.submit(creator, cluster.template(1, Returns::Fixed(1)));
    let worker = cluster.start_attempt(task);
    // The driver would give up on its task, and have the creator interrupted.
    cluster.paused.insert(driver.into());
    let notify = |cluster: &mut Cluster, is_sending_stalled| {
        let notice = StallNotice { is_sending_stalled, degraded_incarnation: None };
        cluster.tell(reader.home, Event::StallNotice(far, notice));
        cluster.run_for(HEARTBEAT_INTERVAL);
    };
    (0..60).for_each(|_| notify(&mut cluster, true));
    let get = cluster.start_get(reader, task.object(0));
    [true, true, true, false].into_iter().for_each(|is_stalled| notify(&mut cluster, is_stalled));
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
}

#[test]
fn a_worker_that_hears_a_records_creator_ignores_the_drivers_word_that_the_creator_is_silent() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let (parent, creator) = cluster.start_task(driver, 1);
    let (_, reader) = cluster.start_task(driver, 1);
    let object = cluster.put(creator, LARGE);
    cluster.run_for(seconds(1));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[object])));
    assert_eq!(cluster.get(reader, object), Ok(()));

    // This is what the driver says during a partition, and what arrives as the partition heals.
    let lost = OwnerToOwner::Lost { record: object.record, cause: Loss::OwnerSilent };
    cluster.forge_first_message(driver, reader, Message::OwnerToOwner(lost));
    assert_eq!(cluster.get(reader, object), Ok(()));
}

#[test]
fn a_new_reader_asks_the_driver_although_its_node_has_long_had_a_message_for_the_silent_creator() {
    let mut cluster = Cluster::start(4);
    let driver = cluster.driver;
    let (parent, creator) = cluster.start_task(driver, 1);
    let (reading, first_reader) = cluster.start_task(driver, 2);
    let [object, other] = [(); 2].map(|()| cluster.put(creator, LARGE));
    cluster.run_for(seconds(1));
    cluster.finish(creator, parent, Ending::Returned(output(parent, 1, SMALL, &[object, other])));
    cluster.kill_node(creator.home);
    // The reader's node sends the creator a subscription, but is not asked to watch the creator.
    let is_watch_request = |frame: &Frame| matches!(frame, Frame::WatchRequest { .. });
    cluster.loses = Box::new(move |from, _, frame| from == first_reader.into() && is_watch_request(frame));
    cluster.start_get(first_reader, other);
    cluster.run_for(seconds(1));
    cluster.kill_worker(first_reader);
    cluster.run_for(seconds(22));
    let reader = cluster.start_attempt(reading);
    assert_eq!(cluster.get(reader, object), Ok(()));
}

#[test]
fn a_task_that_was_interrupted_by_its_owners_silence_tells_its_waiters_if_the_object_is_still_out_of_reach() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let source =
        cluster.submit(driver, Template { retries: 0, second_copy: false, ..cluster.template(2, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(source);
    cluster.finish(worker, source, Ending::Returned(output(source, 1, LARGE, &[])));
    cluster.kill_node(worker.home);
    cluster.run_for(GIVE_UP_AFTER * 2);

    let (task, worker) = cluster.start_task(driver, 1);
    let by = Interruption { object: source.object(0), cause: Loss::OwnerSilent, occurrence: 0 };
    cluster.finish(
        worker,
        task,
        Ending::Blocked { error: Default::default(), retryable: false, by, has_started: true },
    );
    assert!(cluster.get(driver, task.object(0)).unwrap_err().is_transient());
}

#[test]
fn a_task_that_met_a_silent_actor_fails_no_waiter_while_that_actor_is_only_slow_to_start() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let constructor = Template { kind: Kind::Actor, retries: 0, ..cluster.template(1, Returns::Fixed(1)) };
    let actor = cluster.submit(driver, constructor);
    cluster.start_attempt(actor);
    let (task, worker) = cluster.start_task(driver, 2);
    let by = Interruption { object: actor.object(0), cause: Loss::ActorSilent, occurrence: 0 };
    let mut ending = Some(Ending::Blocked { error: Default::default(), retryable: false, has_started: true, by });
    for _ in 0..2 {
        cluster.cut_off(1);
        cluster.run_for(seconds(25));
        ending.take().into_iter().for_each(|ending| cluster.finish(worker, task, ending));
        assert!(matches!(cluster.owner(driver).status(task), Status::Failed(loss) if loss.is_transient()));
        cluster.heal();
        cluster.run_for(seconds(5));
        assert_eq!(cluster.owner(driver).status(task), Status::Pending);
    }
}

#[test]
fn a_worker_whose_node_is_paused_before_it_has_listed_the_members_waits_for_a_node_that_its_task_is_tied_to() {
    let mut cluster = Cluster::start(3);
    let parent = cluster.submit(cluster.driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
    let worker = cluster.start_attempt(parent);
    cluster.paused.insert(worker.home.into());
    let strategy = Strategy::OnNode { node: cluster.node_id(2), soft: false };
    let task = cluster.submit(worker, Template { strategy, ..cluster.template(2, Returns::Fixed(1)) });
    cluster.run_for(seconds(9));
    assert_eq!(cluster.owner(worker).status(task), Status::Pending);
    cluster.paused.clear();
    assert_eq!(cluster.start_attempt(task).home, cluster.node_id(2));
}

#[test]
fn a_worker_whose_node_is_paused_or_cut_off_while_another_joins_waits_for_that_node_if_its_task_is_tied_to_it() {
    let kinds = [(true, true), (true, false), (false, true), (false, false)];
    for (ticks, (is_paused, is_waiting)) in (0..3).flat_map(|ticks| kinds.map(|kind| (ticks, kind))) {
        let mut cluster = Cluster::start(2);
        let parent = cluster.submit(cluster.driver, Template { retries: 0, ..cluster.template(1, Returns::Fixed(1)) });
        let worker = cluster.start_attempt(parent);
        let (earlier, other) = cluster.start_task(worker, 0);
        cluster.finish(other, earlier, Ending::Returned(output(earlier, 1, SMALL, &[])));
        cluster.run_for(seconds(2) + TICK * ticks);
        match is_paused {
            true => _ = cluster.paused.insert(worker.home.into()),
            false => cluster.cut_off(1),
        }
        cluster.start_node(2);
        let strategy = Strategy::OnNode { node: cluster.node_id(2), soft: false };
        let task = cluster.submit(worker, Template { strategy, ..cluster.template(2, Returns::Fixed(1)) });
        _ = is_waiting.then(|| cluster.start_get(worker, task.object(0)));
        cluster.run_for(seconds(9));
        assert_eq!(cluster.owner(worker).status(task), Status::Pending);
        cluster.paused.clear();
        cluster.heal();
        assert_eq!(cluster.start_attempt(task).home, cluster.node_id(2));
    }
}
