//! Pauses and partitions that outlast the hour after which a silent node leaves the membership. Silence is not death,
//! so whatever was saved must be readable afterwards, and no error in between may be final.

use treadle_core::owner::Ending;
use treadle_core::protocol::ids::{Endpoint, ObjectId, OwnerId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::task::{Returns, Template};
use treadle_core::protocol::timing::FORGET_AFTER;

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

/// The machine that falls silent. The driver is on the first.
const SILENT: usize = 1;

#[derive(Clone, Copy, Debug)]
enum Silence {
    Partition,
    /// The machine's node and its worker are paused.
    MachinePause,
    WorkerPause,
    /// Every machine is suspended, so that all clocks jump at once.
    Suspension,
}

const SILENCES: [Silence; 4] = [Silence::Partition, Silence::MachinePause, Silence::WorkerPause, Silence::Suspension];

/// Keeps up the silence for over two hours. The driver tries to read the objects before and after the hour.
fn endure(cluster: &mut Cluster, silence: Silence, worker: OwnerId, objects: &[ObjectId]) {
    endure_with(cluster, silence, worker, objects, |_| {});
}

/// Calls `meanwhile` as soon as the silence has begun.
fn endure_with(
    cluster: &mut Cluster,
    silence: Silence,
    worker: OwnerId,
    objects: &[ObjectId],
    meanwhile: impl FnOnce(&mut Cluster),
) {
    cluster.run_for(seconds(2));
    match silence {
        Silence::Partition => cluster.cut_off(SILENT),
        Silence::MachinePause => cluster.paused.extend([Endpoint::from(worker), worker.home.into()]),
        Silence::WorkerPause => cluster.paused.extend([Endpoint::from(worker)]),
        Silence::Suspension => cluster.now = cluster.now + 2 * FORGET_AFTER,
    }
    meanwhile(cluster);
    for _ in 0..if matches!(silence, Silence::Suspension) { 0 } else { 3 } {
        cluster.run_for_long(FORGET_AFTER * 3 / 4);
        for &object in objects {
            let failure = cluster.get(cluster.driver, object).err();
            assert!(failure.as_ref().is_none_or(|it| it.is_transient()), "{silence:?} gave {failure:?}");
        }
    }
    cluster.paused.clear();
    cluster.heal();
    cluster.run_for(seconds(5));
}

fn assert_readable(cluster: &mut Cluster, silence: Silence, reader: OwnerId, objects: &[ObjectId]) {
    for wait in [seconds(0), seconds(120)] {
        cluster.run_for(wait);
        for &object in objects {
            assert_eq!(cluster.get(reader, object), Ok(()), "{wait:?} after {silence:?}");
        }
    }
    for machine in 0..3 {
        let membership = cluster.node(machine).expect("no node dies").membership();
        assert!(membership.iter().map(|state| state.status).eq([MemberStatus::Alive; 3]), "after {silence:?}");
    }
}

#[test]
fn an_only_copy_outlasts_hours_of_silence() {
    for silence in SILENCES {
        let mut cluster = Cluster::start(3);
        let driver = cluster.driver;
        let template = Template { retries: 0, second_copy: false, ..cluster.template(SILENT, Returns::Fixed(1)) };
        let task = cluster.submit(driver, template);
        let worker = cluster.start_attempt(task);
        cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
        endure(&mut cluster, silence, worker, &[task.object(0)]);
        assert_readable(&mut cluster, silence, driver, &[task.object(0)]);
    }
}

fn lend_to_a_worker_through(silence: Silence) {
    let mut cluster = Cluster::start(3);
    let (_, borrower) = cluster.start_task(cluster.driver, 2);
    lend_through(&mut cluster, borrower, silence);
}

fn lend_to_the_driver_through(silence: Silence) {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    lend_through(&mut cluster, driver, silence);
}

fn lend_through(cluster: &mut Cluster, borrower: OwnerId, silence: Silence) {
    let (_, worker) = cluster.start_task(cluster.driver, SILENT);
    let objects = [SMALL, LARGE].map(|bytes| cluster.put(worker, bytes));
    cluster.owner(borrower).acquire(&objects.map(ObjectId::span), Default::default());
    cluster.run_for(seconds(1));
    objects.iter().for_each(|object| cluster.owner(worker).release(object.span()));
    endure(cluster, silence, worker, if borrower.is_driver() { &objects } else { &[] });
    assert_readable(cluster, silence, borrower, &objects);
}

fn return_to_the_driver_through(silence: Silence) {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let (task, worker) = cluster.start_task(driver, SILENT);
    let objects = [SMALL, LARGE].map(|bytes| cluster.put(worker, bytes));
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &objects)));
    objects.iter().for_each(|object| cluster.owner(worker).release(object.span()));
    endure(&mut cluster, silence, worker, &objects);
    assert_readable(&mut cluster, silence, driver, &objects);
}

#[test]
fn what_a_worker_has_lent_or_returned_outlasts_a_pause_of_hours() {
    for silence in [Silence::MachinePause, Silence::WorkerPause, Silence::Suspension] {
        lend_to_a_worker_through(silence);
        lend_to_the_driver_through(silence);
        return_to_the_driver_through(silence);
    }
}

#[test]
fn what_a_worker_has_lent_outlasts_a_partition_of_hours() {
    lend_to_the_driver_through(Silence::Partition);
}

#[test]
fn what_a_task_has_returned_outlasts_a_partition_of_hours() {
    return_to_the_driver_through(Silence::Partition);
}

#[test]
fn what_an_isolated_worker_has_lent_to_another_outlasts_a_partition_of_hours() {
    let mut cluster = Cluster::start(3);
    let [(_, owner), (_, borrower)] = [SILENT, 2].map(|machine| cluster.start_task(cluster.driver, machine));
    let objects = [SMALL, LARGE].map(|bytes| cluster.put(owner, bytes));
    cluster.owner(borrower).acquire(&objects.map(ObjectId::span), Default::default());
    cluster.run_for(seconds(1));
    objects.iter().for_each(|object| cluster.owner(owner).release(object.span()));
    endure(&mut cluster, Silence::Partition, owner, &[]);
    assert_readable(&mut cluster, Silence::Partition, borrower, &objects);
}

#[test]
fn a_worker_reads_what_it_owns_and_what_its_driver_kept_after_hours_of_silence() {
    for silence in SILENCES {
        let mut cluster = Cluster::start(3);
        let driver = cluster.driver;
        let worker = cluster.start_actor(SILENT);
        let child = cluster.submit(worker, Template { retries: 0, ..cluster.template(2, Returns::Fixed(1)) });
        let childs_worker = cluster.start_attempt(child);
        cluster.finish(childs_worker, child, Ending::Returned(output(child, 1, LARGE, &[])));
        let kept = [SMALL, LARGE].map(|bytes| cluster.put(driver, bytes));
        cluster.owner(worker).acquire(&kept.map(ObjectId::span), Default::default());
        endure(&mut cluster, silence, worker, &kept);
        assert_readable(&mut cluster, silence, worker, &[child.object(0), kept[0], kept[1]]);
    }
}

#[test]
fn a_job_outlasts_hours_for_which_its_drivers_whole_machine_is_suspended() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let template = Template { retries: 0, second_copy: false, ..cluster.template(2, Returns::Fixed(1)) };
    let task = cluster.submit(driver, template);
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
    let put = cluster.put(driver, LARGE);
    cluster.run_for(seconds(2));
    cluster.cut_off(0);
    cluster.paused.extend([Endpoint::from(driver), driver.home.into()]);
    cluster.run_for_long(2 * FORGET_AFTER);
    cluster.paused.clear();
    cluster.heal();
    cluster.run_for(seconds(5));
    assert_readable(&mut cluster, Silence::MachinePause, driver, &[task.object(0), put]);
}

#[test]
fn a_task_that_waits_for_an_only_copy_runs_after_hours_of_silence() {
    for silence in SILENCES {
        let mut cluster = Cluster::start(3);
        let driver = cluster.driver;
        let template = Template { retries: 0, second_copy: false, ..cluster.template(SILENT, Returns::Fixed(1)) };
        let input = cluster.submit(driver, template);
        let worker = cluster.start_attempt(input);
        cluster.finish(worker, input, Ending::Returned(output(input, 1, LARGE, &[])));
        let mut waiting = None;
        endure_with(&mut cluster, silence, worker, &[], |cluster| {
            let template = Template { retries: 0, ..cluster.template(2, Returns::Fixed(1)) };
            let first = cluster.submit_with_arguments(driver, template.clone(), &[input.object(0)], &[]);
            let second = cluster.submit_with_arguments(driver, template, &[first.object(0)], &[]);
            [input, first].iter().for_each(|task| cluster.owner(driver).release(task.object(0).span()));
            waiting = Some([first, second]);
        });
        let tasks = waiting.expect("they were submitted");
        for task in tasks {
            let worker = cluster.start_attempt(task);
            cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
        }
        assert_readable(&mut cluster, silence, driver, &[tasks[1].object(0)]);
    }
}

#[test]
fn a_job_outlasts_a_pause_of_its_driver_that_is_just_under_an_hour() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let (_, worker) = cluster.start_task(driver, 2);
    let objects = [cluster.put(driver, LARGE), cluster.put(worker, LARGE)];
    cluster.owner(driver).acquire(&[objects[1].span()], Default::default());
    cluster.run_for(seconds(2));
    cluster.owner(worker).release(objects[1].span());
    for _ in 0..2 {
        cluster.paused.insert(driver.into());
        cluster.run_for_long(FORGET_AFTER - seconds(30));
        cluster.paused.clear();
        cluster.run_for(seconds(5));
    }
    assert_readable(&mut cluster, Silence::WorkerPause, driver, &objects);
}
