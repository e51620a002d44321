//! Two groups race for the same GPUs, while one fault strikes at each step of their reservation in turn.

use treadle_core::Map;
use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending, Step};
use treadle_core::protocol::groups::{Bundle, GroupQuestion, GroupShape, GroupState};
use treadle_core::protocol::ids::{OwnerId, RecordId};
use treadle_core::protocol::resources::{BundleChoice, CPU, GPU, Resources, UNIT};
use treadle_core::protocol::task::{Kind, Returns, Strategy, Template};
use treadle_core::protocol::timing::TICK;

use crate::cluster::{Cluster, SMALL, output, seconds};
use crate::deadlines::assert_is_told_in_time;

const MACHINES: usize = 4;
/// Both groups have been through at least one whole round after this many exchanges of frames.
const STEPS: usize = 16;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillNode(usize),
    Vanish(usize),
    Cut(usize),
    Pause(usize),
    Drain(usize),
    KillCreator,
    PauseCreator,
    Remove,
}

fn gpu() -> Resources {
    Resources::from_amounts([(GPU, 1.0)])
}

fn create(cluster: &mut Cluster, creator: OwnerId, bundles: usize) -> RecordId {
    create_of(cluster, creator, gpu(), bundles)
}

fn create_of(cluster: &mut Cluster, creator: OwnerId, resources: Resources, bundles: usize) -> RecordId {
    let bundles = vec![Bundle { resources, ..Bundle::default() }; bundles];
    cluster.owner(creator).create_group(GroupShape { bundles, ..GroupShape::default() }, String::new())
}

fn remove(cluster: &mut Cluster, group: RecordId) {
    cluster.owner(group.owner).ask_about_groups(GroupQuestion::Remove(group));
}

/// Returns the machine on which each bundle can be used, and checks that there is only one.
fn usable_bundles(cluster: &Cluster) -> Map<(RecordId, u32), usize> {
    let mut usable = Map::default();
    for (machine, node) in (0..MACHINES).filter_map(|machine| Some((machine, cluster.node(machine)?))) {
        node.check_invariants();
        for (bundle, _) in node.bundles().filter(|&(_, until)| until > cluster.now) {
            assert_eq!(usable.insert(bundle, machine), None, "{bundle:?} is reserved twice");
        }
    }
    usable
}

/// Whether the creator says that the group is ready, and each bundle is where the creator says.
fn is_whole(cluster: &mut Cluster, group: RecordId) -> bool {
    let usable = usable_bundles(cluster);
    let Step::Done(Answer::Groups(views)) = cluster.owner(group.owner).ask_about_groups(GroupQuestion::Describe(group))
    else {
        panic!("a creator knows its groups");
    };
    let mut nodes = (0..).zip(&views[0].nodes);
    views[0].state == GroupState::Created
        && nodes.all(|(index, &node)| usable.get(&(group, index)).map(|&it| cluster.node_id(it)) == node)
}

fn race(fault: Fault, step: usize) {
    println!("{fault:?} at step {step}");
    let mut cluster = Cluster::start(MACHINES);
    let worker = cluster.start_actor(0);
    cluster.repeats_frames = true;
    let mut groups = [cluster.driver, worker].map(|creator| create(&mut cluster, creator, MACHINES - 1)).to_vec();
    for _ in 0..step {
        cluster.hop();
        usable_bundles(&cluster);
    }
    match fault {
        Fault::KillNode(machine) => {
            cluster.kill_node(cluster.node_id(machine));
            cluster.prove_dead(cluster.node_id(machine));
        }
        Fault::Vanish(machine) => cluster.kill_node(cluster.node_id(machine)),
        Fault::Cut(machine) => cluster.cut_off(machine),
        Fault::Pause(machine) => _ = cluster.paused.insert(cluster.node_id(machine).into()),
        Fault::Drain(machine) => cluster.tell(cluster.node_id(machine), Event::Drain),
        Fault::KillCreator => cluster.kill_worker(groups.remove(1).owner),
        Fault::PauseCreator => _ = cluster.paused.insert(worker.into()),
        Fault::Remove => remove(&mut cluster, groups.remove(0)),
    }
    for _ in 0..seconds(22).div_duration_f32(TICK) as u32 {
        cluster.run_for(TICK);
        usable_bundles(&cluster);
    }
    cluster.run_until(|cluster| groups.iter().find(|&&group| is_whole(cluster, group)));
    if let Fault::Drain(machine) = fault {
        assert!(!usable_bundles(&cluster).values().any(|&it| it == machine), "a draining node keeps no unused bundle");
    }
    cluster.heal();
    cluster.paused.clear();
    while !groups.is_empty() {
        let position = cluster.run_until(|cluster| groups.iter().position(|&group| is_whole(cluster, group)));
        remove(&mut cluster, groups.remove(position));
    }
    cluster.run_until(|cluster| {
        let mut nodes = (0..MACHINES).filter_map(|machine| cluster.node(machine));
        nodes.all(|node| node.bundles().count() == 0 && node.report().available.get(GPU) == UNIT).then_some(())
    });
}

fn at_every_step(faults: impl IntoIterator<Item = Fault>) {
    faults.into_iter().for_each(|fault| (0..STEPS).for_each(|step| race(fault, step)));
}

#[test]
fn a_node_dies_or_drains_at_every_step_of_a_reservation() {
    at_every_step((1..3).flat_map(|it| [Fault::KillNode(it), Fault::Vanish(it), Fault::Drain(it)]));
}

#[test]
fn a_node_falls_silent_at_every_step_of_a_reservation() {
    at_every_step((1..3).flat_map(|it| [Fault::Cut(it), Fault::Pause(it)]));
}

#[test]
fn a_creator_fails_or_gives_up_at_every_step_of_a_reservation() {
    at_every_step([Fault::KillCreator, Fault::PauseCreator, Fault::Remove]);
}

fn template_in(cluster: &Cluster, group: RecordId, index: Option<u32>) -> Template {
    let mut resources = gpu();
    resources.bundle = Some(BundleChoice { group, index, captures_children: false }.into());
    Template { retries: 0, resources, strategy: Strategy::Default, ..cluster.template(0, Returns::Fixed(1)) }
}

/// Returns the actor's process. The actor may not be restarted.
fn start_actor_in(cluster: &mut Cluster, group: RecordId, index: Option<u32>) -> OwnerId {
    let constructor = Template { kind: Kind::Actor, ..template_in(cluster, group, index) };
    let actor = cluster.submit(group.owner, constructor);
    let host = cluster.start_attempt(actor);
    cluster.finish(host, actor, Ending::Returned(output(actor, 1, SMALL, &[])));
    host
}

#[test]
fn a_node_that_returns_with_an_actor_in_a_replaced_bundle_gives_up_the_bundle_and_keeps_the_actor() {
    let mut cluster = Cluster::start(MACHINES);
    let driver = cluster.driver;
    let group = create(&mut cluster, driver, MACHINES - 1);
    cluster.run_until(|cluster| is_whole(cluster, group).then_some(()));
    let ((_, index), machine) = usable_bundles(&cluster).into_iter().find(|it| it.1 != 0).expect("two are elsewhere");
    let host = start_actor_in(&mut cluster, group, Some(index));
    cluster.cut_off(machine);
    cluster.run_for(seconds(22));
    assert!(is_whole(&mut cluster, group));
    cluster.heal();
    cluster.run_for(seconds(10));
    assert_eq!(cluster.node(machine).map(|node| node.bundles().count()), Some(0));
    assert!(is_whole(&mut cluster, group) && cluster.is_running(host));
    remove(&mut cluster, group);
    cluster.run_until(|cluster| (!cluster.is_running(host)).then_some(()));
}

#[test]
fn a_retry_gets_the_bundles_in_which_its_frozen_first_attempt_has_left_an_actor() {
    let mut cluster = Cluster::start(MACHINES);
    let (task, first) = cluster.start_task(cluster.driver, 1);
    let group = create(&mut cluster, first, MACHINES);
    cluster.parent = Some(task);
    let host = start_actor_in(&mut cluster, group, None);
    cluster.paused.insert(first.into());
    let second = cluster.start_attempt(task);
    cluster.run_for(seconds(20));
    assert!(cluster.is_running(host), "nothing needs its GPU yet");
    let group = create(&mut cluster, second, MACHINES);
    cluster.run_until(|cluster| is_whole(cluster, group).then_some(()));
    assert!(!cluster.is_running(host));
}

#[test]
fn the_waiters_of_a_task_are_told_that_its_groups_creator_is_silent_and_the_task_runs_when_that_is_back() {
    for is_queued_on_its_node in [false, true] {
        let mut cluster = Cluster::start(MACHINES);
        let (driver, creator, other) = (cluster.driver, cluster.start_actor(1), cluster.start_actor(2));
        let group = create(&mut cluster, creator, 1);
        let submit = |cluster: &mut Cluster, caller| cluster.submit(caller, template_in(cluster, group, None));
        let running =
            is_queued_on_its_node.then(|| submit(&mut cluster, other)).map(|it| (cluster.start_attempt(it), it));
        cluster.paused.insert(creator.into());
        let (fault_at, task) = (cluster.now, submit(&mut cluster, driver));
        let get = cluster.start_get(driver, task.object(0));
        cluster.run_for(seconds(1));
        assert_eq!(cluster.owner(driver).attempts_in_flight().any(|(it, _)| it.record == task), is_queued_on_its_node);
        assert_is_told_in_time(&mut cluster, get, fault_at);
        let finish = |cluster: &mut Cluster, worker, task: RecordId| {
            let get = cluster.start_get(driver, task.object(0));
            cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
            assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
        };
        running.into_iter().for_each(|(worker, earlier)| finish(&mut cluster, worker, earlier));
        cluster.paused.clear();
        let worker = cluster.start_attempt(task);
        finish(&mut cluster, worker, task);
    }
}

#[test]
fn small_groups_that_keep_coming_do_not_starve_a_task_that_needs_their_whole_node() {
    let mut cluster = Cluster::start(1);
    let (driver, cpus) = (cluster.driver, |count| Resources::from_amounts([(CPU, count)]));
    let mut groups = Vec::from_iter((0..4).map(|_| create_of(&mut cluster, driver, cpus(1.0), 1)));
    cluster.run_for(seconds(1));
    let task = cluster.submit(driver, Template { resources: cpus(2.0), ..cluster.template(0, Returns::Fixed(1)) });
    let worker = (0..20).find_map(|_| {
        remove(&mut cluster, groups.remove(0));
        groups.push(create_of(&mut cluster, driver, cpus(1.0), 1));
        cluster.run_for(seconds(1));
        cluster.try_to_start_an_attempt()
    });
    cluster.finish(worker.expect("the task has had its turn").0, task, Ending::Returned(output(task, 1, SMALL, &[])));
    cluster.run_until(|cluster| cluster.node(0).filter(|node| node.bundles().count() == 2).map(drop));
}

/// Keeps a node full of actors of one CPU, of which one ends every second, until `is_served` says so.
fn serve_among_small_actors(mut is_served: impl FnMut(&mut Cluster, &[RecordId]) -> bool) {
    let mut cluster = Cluster::start(1);
    let (driver, resources) = (cluster.driver, Resources::from_amounts([(CPU, 1.0)]));
    let constructor = Template { kind: Kind::Actor, retries: 0, resources, ..cluster.template(0, Returns::Fixed(1)) };
    let (mut actors, mut started) = (Vec::new(), Vec::new());
    for second in 0..60 {
        actors.push(cluster.submit(driver, constructor.clone()));
        if second >= 2 {
            cluster.owner(driver).kill_actor(actors.remove(0), false);
        }
        cluster.run_for(seconds(1));
        while let Some((worker, assignment)) = cluster.try_to_start_an_attempt() {
            let id = assignment.task;
            started.push(id);
            cluster.finish(worker, id, Ending::Returned(output(id, 1, SMALL, &[])));
        }
        if second >= 2 && is_served(&mut cluster, &started) {
            return;
        }
    }
    panic!("the small actors have kept the node");
}

#[test]
fn small_actors_that_keep_coming_do_not_starve_a_large_task() {
    let mut task = None;
    serve_among_small_actors(|cluster, started| {
        let large =
            Template { resources: Resources::from_amounts([(CPU, 2.0)]), ..cluster.template(0, Returns::Fixed(1)) };
        started.contains(task.get_or_insert_with(|| cluster.submit(cluster.driver, large)))
    });
}

#[test]
fn small_actors_that_keep_coming_do_not_starve_a_large_group() {
    let mut group = None;
    serve_among_small_actors(|cluster, _| {
        group.get_or_insert_with(|| create_of(cluster, cluster.driver, Resources::from_amounts([(CPU, 2.0)]), 1));
        cluster.node(0).is_some_and(|node| node.bundles().count() == 1)
    });
}

#[test]
fn a_lasting_actor_does_not_idle_its_node_for_a_large_task_or_group_that_has_waited_long() {
    for is_group in [false, true] {
        let mut cluster = Cluster::start(1);
        let (driver, cpus) = (cluster.driver, |count| Resources::from_amounts([(CPU, count)]));
        let large = Template { resources: cpus(2.0), ..cluster.template(0, Returns::Fixed(1)) };
        let constructor = Template { kind: Kind::Actor, retries: 0, resources: cpus(1.0), ..large.clone() };
        let start_actor = |cluster: &mut Cluster, within| {
            let id = cluster.submit(driver, constructor.clone());
            let started = (0..within).find_map(|_| {
                cluster.run_for(seconds(1));
                cluster.try_to_start_an_attempt()
            });
            let (worker, assignment) = started.expect("the actor gets the free CPU");
            assert_eq!(assignment.task, id);
            cluster.finish(worker, id, Ending::Returned(output(id, 1, SMALL, &[])));
            id
        };
        let old = start_actor(&mut cluster, 3);
        match is_group {
            true => _ = create_of(&mut cluster, driver, cpus(2.0), 1),
            false => _ = cluster.submit(driver, large),
        }
        cluster.run_for(seconds(100));
        start_actor(&mut cluster, 3);
        cluster.owner(driver).kill_actor(old, false);
        cluster.run_for(seconds(3));
        start_actor(&mut cluster, 12);
    }
}
