//! Which of its actors a halted worker stays for. Its program never drops a ref, so the counts of refs cannot tell.

use treadle_core::node::Event;
use treadle_core::owner::Ending;
use treadle_core::protocol::ids::{ObjectId, OwnerId, RecordId};
use treadle_core::protocol::resources::Resources;
use treadle_core::protocol::task::{Kind, Returns, Template};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

/// The machine that is drained. Actors and subtasks run on the others.
const LEAVING: usize = 1;

struct Actor {
    handle: ObjectId,
    process: OwnerId,
}

fn create_actor(cluster: &mut Cluster, creator: OwnerId) -> Actor {
    let (kind, resources) = (Kind::Actor, Resources::default());
    let id =
        cluster.submit(creator, Template { kind, resources, retries: 0, ..cluster.template(2, Returns::Fixed(1)) });
    let process = cluster.start_attempt(id);
    cluster.finish(process, id, Ending::Returned(output(id, 1, SMALL, &[])));
    Actor { handle: id.object(0), process }
}

/// Runs a subtask that is given these refs. It has two results, and the refs `inside` are in the first.
fn run_subtask(cluster: &mut Cluster, caller: OwnerId, given: &[ObjectId], inside: &[ObjectId]) -> RecordId {
    let task = cluster.submit_with_arguments(caller, cluster.template(0, Returns::Fixed(2)), &[], given);
    let worker = cluster.start_attempt(task);
    let spans = Vec::from_iter(given.iter().map(|object| object.span()));
    cluster.owner(worker).acquire(&spans, Default::default());
    cluster.finish(worker, task, Ending::Returned(output(task, 2, LARGE, inside)));
    spans.into_iter().for_each(|span| cluster.owner(worker).release(span));
    task
}

fn wrap(cluster: &mut Cluster, caller: OwnerId, object: ObjectId) -> ObjectId {
    run_subtask(cluster, caller, &[object], &[object]).object(0)
}

/// The worker keeps its refs, as a program does that has them in a global.
fn return_ref(cluster: &mut Cluster, (task, worker): (RecordId, OwnerId), object: ObjectId) {
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[object])));
    cluster.run_for(seconds(2));
}

fn drain(cluster: &mut Cluster) {
    cluster.tell(cluster.node_id(LEAVING), Event::Drain);
    cluster.run_for(seconds(150));
    cluster.check_invariants();
}

#[test]
fn what_the_driver_keeps_for_a_rerun_keeps_no_actor_of_a_halted_worker_at_any_depth() {
    for depth in 0..3 {
        let mut cluster = Cluster::start(3);
        let (task, creator) = cluster.start_task(cluster.driver, LEAVING);
        let actor = create_actor(&mut cluster, creator);
        let argument = (0..depth).fold(actor.handle, |inner, _| wrap(&mut cluster, creator, inner));
        let result = run_subtask(&mut cluster, creator, &[argument], &[]).object(0);
        return_ref(&mut cluster, (task, creator), result);
        drain(&mut cluster);
        assert!(!cluster.is_running(actor.process) && cluster.node(LEAVING).is_none(), "at depth {depth}");
        assert_eq!(cluster.get(cluster.driver, result), Ok(()));
    }
}

#[test]
fn a_halted_workers_actor_lives_for_the_result_that_has_its_handle_and_not_for_that_results_sibling() {
    for (index, has_handle) in [(0, true), (1, false)] {
        let mut cluster = Cluster::start(3);
        let (task, creator) = cluster.start_task(cluster.driver, LEAVING);
        let actor = create_actor(&mut cluster, creator);
        let inner = wrap(&mut cluster, creator, actor.handle);
        let results = wrap(&mut cluster, creator, inner).record;
        return_ref(&mut cluster, (task, creator), results.object(index));
        drain(&mut cluster);
        assert_eq!((cluster.is_running(actor.process), cluster.node(LEAVING).is_some()), (has_handle, has_handle));

        let driver = cluster.driver;
        cluster.owner(driver).release(task.span(0..1));
        cluster.run_for(seconds(30));
        assert!(!cluster.is_running(actor.process) && cluster.node(LEAVING).is_none());
    }
}

#[test]
fn what_a_needed_actor_keeps_for_a_rerun_keeps_no_other_actor_of_their_halted_creator() {
    let mut cluster = Cluster::start(3);
    let (task, creator) = cluster.start_task(cluster.driver, LEAVING);
    let [needed, other] = [(); 2].map(|()| create_actor(&mut cluster, creator));
    let argument = wrap(&mut cluster, creator, other.handle);
    cluster.owner(needed.process).acquire(&[argument.span()], Default::default());
    run_subtask(&mut cluster, needed.process, &[argument], &[]);
    cluster.owner(needed.process).release(argument.span());
    return_ref(&mut cluster, (task, creator), needed.handle);
    drain(&mut cluster);
    assert!(cluster.is_running(needed.process) && !cluster.is_running(other.process));
}

#[test]
fn what_the_driver_keeps_for_a_rerun_keeps_no_cycle_of_two_halted_workers_actors() {
    let mut cluster = Cluster::start(3);
    let tasks = [(); 2].map(|()| cluster.start_task(cluster.driver, LEAVING));
    let actors = tasks.map(|(_, creator)| create_actor(&mut cluster, creator));
    for (nth, (task, creator)) in tasks.into_iter().enumerate() {
        cluster.owner(actors[1 - nth].process).acquire(&[actors[nth].handle.span()], Default::default());
        let argument = wrap(&mut cluster, creator, actors[nth].handle);
        let result = run_subtask(&mut cluster, creator, &[argument], &[]).object(0);
        return_ref(&mut cluster, (task, creator), result);
    }
    drain(&mut cluster);
    assert!(actors.iter().all(|actor| !cluster.is_running(actor.process)) && cluster.node(LEAVING).is_none());
}

/// The halted worker stays for its own actor, which the driver wants. It has borrowed the handle of the driver's actor.
#[test]
fn a_halted_worker_keeps_the_drivers_actor_only_for_what_may_still_call_it() {
    #[derive(Clone, Copy, Debug)]
    enum Holder {
        FinishedTask,
        ValueThatTheDriverHasDropped,
        ValueThatAnActorHas,
        UnfinishedTask,
    }
    use Holder::*;
    for holder in [FinishedTask, ValueThatTheDriverHasDropped, ValueThatAnActorHas, UnfinishedTask] {
        let mut cluster = Cluster::start(3);
        let driver = cluster.driver;
        let borrowed = create_actor(&mut cluster, driver);
        let (task, creator) = cluster.start_task(driver, LEAVING);
        cluster.owner(creator).acquire(&[borrowed.handle.span()], Default::default());
        cluster.owner(creator).mark_actor(borrowed.handle.record);
        let own = create_actor(&mut cluster, creator);
        let mut unfinished = None;
        let object = match holder {
            FinishedTask => run_subtask(&mut cluster, creator, &[borrowed.handle], &[]).object(0),
            ValueThatTheDriverHasDropped | ValueThatAnActorHas => wrap(&mut cluster, creator, borrowed.handle),
            UnfinishedTask => {
                let template = cluster.template(0, Returns::Fixed(1));
                let child = cluster.submit_with_arguments(creator, template, &[], &[borrowed.handle]);
                unfinished = Some((child, cluster.start_attempt(child)));
                child.object(0)
            }
        };
        let returned = if let ValueThatAnActorHas = holder { vec![own.handle] } else { vec![own.handle, object] };
        if let ValueThatAnActorHas = holder {
            cluster.owner(own.process).acquire(&[object.span()], Default::default());
        }
        cluster.finish(creator, task, Ending::Returned(output(task, 1, SMALL, &returned)));
        cluster.run_for(seconds(2));
        cluster.owner(driver).acquire(&[own.handle.span()], Default::default());
        cluster.owner(driver).release(borrowed.handle.span());
        if let ValueThatTheDriverHasDropped = holder {
            cluster.owner(driver).release(task.span(0..1));
        }
        drain(&mut cluster);
        let may_be_called = matches!(holder, ValueThatAnActorHas | UnfinishedTask);
        assert_eq!(cluster.is_running(borrowed.process), may_be_called, "{holder:?}");

        if let Some((child, worker)) = unfinished {
            cluster.finish(worker, child, Ending::Returned(output(child, 1, LARGE, &[])));
        } else if let ValueThatAnActorHas = holder {
            cluster.owner(own.process).release(object.span());
        }
        cluster.run_for(seconds(30));
        assert!(cluster.is_running(own.process) && !cluster.is_running(borrowed.process), "{holder:?}");
        if let FinishedTask | UnfinishedTask = holder {
            assert_eq!(cluster.get(driver, object), Ok(()));
        }
        cluster.check_invariants();
    }
}
