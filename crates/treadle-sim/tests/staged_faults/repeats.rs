//! A task is started again only when it has to be, and the attempt that it replaces is stopped.

use treadle_core::owner::{Ending, Submission, Target};
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::frame::Frame;
use treadle_core::protocol::ids::{Endpoint, OwnerId, RecordId};
use treadle_core::protocol::resources::Resources;
use treadle_core::protocol::task::{Function, Returns, Template};
use treadle_core::protocol::timing::{GIVE_UP_AFTER, HARMLESS_PAUSE, LOSS_DEADLINE, TICK};

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

/// The ways in which a worker on machine 1 can fall silent.
const SILENCES: [fn(&mut Cluster, OwnerId); 3] = [
    |cluster, _| cluster.cut_off(1),
    |cluster, worker| _ = cluster.paused.insert(worker.into()),
    |cluster, worker| cluster.paused.extend([Endpoint::from(worker), worker.home.into()]),
];

fn end_silence(cluster: &mut Cluster) {
    cluster.paused.clear();
    cluster.heal();
    cluster.run_for(seconds(5));
}

#[test]
fn a_harmless_silence_repeats_neither_a_running_task_nor_a_finished_one() {
    for silence in SILENCES {
        let mut cluster = Cluster::start(3);
        let driver = cluster.driver;
        let finished =
            cluster.submit(driver, Template { second_copy: false, ..cluster.template(1, Returns::Fixed(1)) });
        let worker = cluster.start_attempt(finished);
        cluster.finish(worker, finished, Ending::Returned(output(finished, 1, LARGE, &[])));
        let (task, worker) = cluster.start_task(driver, 1);
        silence(&mut cluster, worker);
        cluster.run_for(HARMLESS_PAUSE);
        assert!(cluster.try_to_start_an_attempt().is_none());
        end_silence(&mut cluster);
        cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
        assert_eq!(cluster.get(driver, task.object(0)), Ok(()));
        assert!(cluster.try_to_start_an_attempt().is_none());
    }
}

#[test]
fn a_superseded_attempt_is_stopped_when_it_wakes_and_what_its_worker_owns_is_kept() {
    for (silence, is_idempotent) in SILENCES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut cluster = Cluster::start(3);
        let driver = cluster.driver;
        let task = cluster.submit(driver, Template { is_idempotent, ..cluster.template(1, Returns::Fixed(1)) });
        let (worker, reader) = (cluster.start_attempt(task), cluster.start_actor(2));
        let put = cluster.put(worker, LARGE);
        assert_eq!(cluster.get(reader, put), Ok(()));
        silence(&mut cluster, worker);
        cluster.run_for(if is_idempotent { seconds(5) } else { LOSS_DEADLINE });
        let (backup, _) = cluster.try_to_start_an_attempt().expect("the task has been sent elsewhere");
        cluster.finish(backup, task, Ending::Returned(output(task, 1, SMALL, &[])));
        end_silence(&mut cluster);
        assert!(!cluster.is_running(worker) && cluster.interrupts.is_empty());
        assert_eq!(cluster.get(driver, put), Ok(()));
    }
}

/// A generator that has yielded one item, whose worker has been given up on, and whose retry has started.
struct SilentGenerator {
    cluster: Cluster,
    task: RecordId,
    source: OwnerId,
    retry: OwnerId,
}

impl SilentGenerator {
    fn start(silence: fn(&mut Cluster, OwnerId)) -> Self {
        let mut cluster = Cluster::start(3);
        let task = cluster.submit(cluster.driver, cluster.template(1, Returns::Stream));
        let source = cluster.start_attempt(task);
        cluster.owner(source).yield_item(task, output(RecordId { item: 1, ..task }, 1, SMALL, &[]));
        cluster.run_for(seconds(1));
        silence(&mut cluster, source);
        cluster.run_for(GIVE_UP_AFTER);
        let retry = cluster.start_attempt(task);
        Self { cluster, task, source, retry }
    }

    fn yield_items(&mut self, worker: OwnerId, items: &[u32], bytes: usize) {
        for &item in items {
            self.cluster.owner(worker).yield_item(self.task, output(RecordId { item, ..self.task }, 1, bytes, &[]));
        }
        self.cluster.run_for(TICK);
    }

    fn assert_can_finish(&mut self, worker: OwnerId) {
        assert!(self.cluster.is_running(worker));
        self.cluster.finish(worker, self.task, Ending::Returned(output(self.task, 1, SMALL, &[])));
        assert_eq!(self.cluster.get(self.cluster.driver, self.task.object(0)), Ok(()));
    }
}

#[test]
fn a_generator_whose_retry_differs_goes_on_when_it_wakes() {
    for silence in SILENCES {
        let mut it = SilentGenerator::start(silence);
        it.yield_items(it.retry, &[1, 2], SMALL + 1);
        assert!(it.cluster.get(it.cluster.driver, it.task.object(0)).unwrap_err().is_transient());
        end_silence(&mut it.cluster);
        let get = it.cluster.start_get(it.cluster.driver, it.task.object(0));
        assert!(matches!(get, Get::Waiting(..)) && !it.cluster.is_running(it.retry));
        it.yield_items(it.source, &[2], SMALL);
        it.assert_can_finish(it.source);
    }
}

#[test]
fn a_generator_is_superseded_by_a_retry_that_has_matched_it() {
    for silence in SILENCES {
        let mut it = SilentGenerator::start(silence);
        it.yield_items(it.retry, &[1, 2], SMALL);
        end_silence(&mut it.cluster);
        assert!(!it.cluster.is_running(it.source));
        it.assert_can_finish(it.retry);
    }
}

#[test]
fn a_generator_that_wakes_before_it_is_matched_has_its_retry_stopped() {
    for silence in SILENCES {
        let mut it = SilentGenerator::start(silence);
        end_silence(&mut it.cluster);
        assert!(!it.cluster.is_running(it.retry));
        it.assert_can_finish(it.source);
    }
}

#[test]
fn a_generator_whose_retry_differs_fails_once_it_is_proved_dead() {
    let mut it = SilentGenerator::start(SILENCES[0]);
    it.yield_items(it.retry, &[1, 2], SMALL + 1);
    it.cluster.kill_node(it.source.home);
    it.cluster.prove_dead(it.source.home);
    let last = it.cluster.start_attempt(it.task);
    it.yield_items(last, &[1, 2], SMALL + 1);
    assert_eq!(it.cluster.get(it.cluster.driver, it.task.object(0)), Err(Failure::StreamDiverged.into()));
}

/// The second holder has made a third copy, and has died, before the owner has heard of that copy.
#[test]
fn a_result_is_not_computed_again_while_a_copy_that_its_owner_has_not_heard_of_is_only_paused() {
    let mut cluster = Cluster::start(7);
    let driver = cluster.driver;
    let holders =
        |cluster: &Cluster, task: RecordId| Vec::from_iter(cluster.replicas(task.object(0)).iter().map(|it| it.0));
    let destroy = |cluster: &mut Cluster, machine| {
        cluster.kill_node(cluster.node_id(machine));
        cluster.prove_dead(cluster.node_id(machine));
    };
    let results = [(); 8].map(|()| {
        let (task, worker) = cluster.start_task(driver, 1);
        cluster.finish(worker, task, Ending::Returned(output(task, 1, LARGE, &[])));
        cluster.run_for(seconds(1));
        (task, holders(&cluster, task).into_iter().find(|&it| it != 1).expect("the result has two copies"))
    });
    let (home, owner) = (Endpoint::from(driver.home), Endpoint::from(driver));
    cluster.loses =
        Box::new(move |_, _, frame| matches!(frame, Frame::Packet(it) if it.to == owner && it.from != home));
    destroy(&mut cluster, 1);
    cluster.run_for(seconds(1));
    let (task, second) =
        results.into_iter().find(|it| !holders(&cluster, it.0).contains(&0)).expect("one avoids the driver");
    let third = holders(&cluster, task).into_iter().find(|&it| it != second).expect("the result has been repaired");
    results.iter().filter(|it| it.0 != task).for_each(|it| cluster.owner(driver).release(it.0.object(0).span()));
    cluster.paused.insert(cluster.node_id(third).into());
    cluster.run_for(TICK);
    cluster.loses = Box::new(|_, _, _| false);
    destroy(&mut cluster, second);
    cluster.run_for(HARMLESS_PAUSE);
    assert!(cluster.try_to_start_an_attempt().is_none());
    end_silence(&mut cluster);
    assert_eq!(cluster.get(driver, task.object(0)), Ok(()));
    assert!(cluster.try_to_start_an_attempt().is_none());
}

#[test]
fn a_task_with_no_retries_that_has_never_left_its_owner_outlives_the_node_that_it_was_meant_for() {
    for is_proved_dead in [false, true] {
        let mut cluster = Cluster::start(3);
        let (driver, node, template) = (cluster.driver, cluster.node_id(1), cluster.template(1, Returns::Fixed(1)));
        cluster.start_actor(1);
        cluster.paused.insert(node.into());
        // These arguments fill the channel's window, so that nothing after them is put in a packet.
        let target = Target::Function(Function { id: template.function, code: Default::default() }.into());
        let (resources, arguments) = (Resources::default(), vec![0; 17 << 20].into());
        let (inputs, nested) = Default::default();
        let filler = Template { retries: 0, resources, ..template.clone() }.into();
        let filler =
            Submission { template: filler, target, arguments, inputs, put_bytes: 0, nested, parent: None, call: None };
        let filler = cluster.submit_as_is(driver, filler);
        cluster.run_for(TICK);
        let task = cluster.submit(driver, Template { retries: 0, ..template });
        cluster.run_for(TICK);
        if is_proved_dead {
            cluster.kill_node(node);
            cluster.prove_dead(node);
        }
        let worker = cluster.start_attempt(task);
        assert_eq!(cluster.get(driver, filler.object(0)), Err(Failure::NodeDied(node).into()));
        end_silence(&mut cluster);
        assert!(cluster.try_to_start_an_attempt().is_none_or(|(_, it)| it.task != task));
        cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
        assert_eq!(cluster.get(driver, task.object(0)), Ok(()));
    }
}
