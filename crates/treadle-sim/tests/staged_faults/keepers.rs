//! A detached actor's keeper is succeeded by another, while callers go through proxies.

use std::sync::Arc;

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Ending, Step, Submission, Target};
use treadle_core::protocol::failure::Failure;
use treadle_core::protocol::groups::{Bundle, GroupShape};
use treadle_core::protocol::ids::{JobId, OwnerId, RecordId};
use treadle_core::protocol::resources::BundleChoice;
use treadle_core::protocol::task::{Function, Kind, Returns, Strategy, Template};
use treadle_core::protocol::timing::{LEASE, LEASE_SLACK};

use crate::cluster::{Cluster, SMALL, output, seconds};

/// Starts a keeper with its actor on this machine.
fn keep_on(cluster: &mut Cluster, machine: usize) -> RecordId {
    cluster.start_driver(machine);
    let template = Template { kind: Kind::Actor, retries: 0, ..cluster.template(machine, Returns::Fixed(1)) };
    let target = Target::Function(Arc::new(Function { id: template.function, code: Default::default() }));
    let (arguments, inputs, put_bytes, nested, parent, call) = Default::default();
    let (keeper, template) = (cluster.owner(cluster.driver), template.into());
    let actor = keeper.announce_actor();
    keeper.create_actor(
        actor,
        Submission { template, target, arguments, inputs, put_bytes, nested, parent, call },
        false,
    );
    run(cluster, actor);
    actor
}

fn run(cluster: &mut Cluster, task: RecordId) -> OwnerId {
    let worker = cluster.start_attempt(task);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, SMALL, &[])));
    cluster.check_invariants();
    worker
}

/// Returns a caller on the first machine, its proxy, and the actor on the second machine that the proxy points at.
fn cluster_with_proxy() -> (Cluster, OwnerId, RecordId, RecordId) {
    let mut cluster = Cluster::start(3);
    let (caller, actor) = (cluster.driver, keep_on(&mut cluster, 1));
    let proxy = cluster.owner(caller).create_proxy();
    cluster.owner(caller).point_proxy(proxy, actor);
    let call = cluster.call(caller, proxy);
    run(&mut cluster, call);
    (cluster, caller, proxy, actor)
}

#[test]
fn an_actor_starts_no_call_a_lease_after_its_keepers_mandate_was_confirmed_and_goes_on_when_it_is_again() {
    let (mut cluster, caller, proxy, actor) = cluster_with_proxy();
    let confirmed_at = cluster.now;
    cluster.owner(actor.owner).set_mandate(confirmed_at);
    cluster.run_for(LEASE);
    let call = cluster.call(caller, proxy);
    cluster.run_for(LEASE_SLACK * 2);
    assert!(cluster.try_to_start_an_attempt().is_none() && cluster.owner(actor.owner).leaseholders().is_empty());
    assert!(cluster.get(caller, call.object(0)).is_err_and(|failure| failure.is_transient()));
    assert_eq!(cluster.owner(caller).doubt_about_proxy(proxy), Some(false));
    let confirmed_at = cluster.now;
    cluster.owner(actor.owner).set_mandate(confirmed_at);
    run(&mut cluster, call);
    assert!(cluster.get(caller, call.object(0)).is_ok());
}

#[test]
fn only_the_call_that_was_running_fails_when_a_proxy_is_pointed_at_a_successor() {
    let (mut cluster, caller, proxy, actor) = cluster_with_proxy();
    let running = cluster.call(caller, proxy);
    cluster.start_attempt(running);
    cluster.cut_off(1);
    cluster.run_for(seconds(17));
    assert_eq!(cluster.owner(caller).doubt_about_proxy(proxy), Some(false));
    let queued = [cluster.call(caller, proxy), cluster.call(caller, proxy)];
    let successor = keep_on(&mut cluster, 2);
    cluster.owner(caller).point_proxy(proxy, successor);
    queued.into_iter().for_each(|call| assert_eq!(run(&mut cluster, call).home, successor.owner.home));
    assert!(cluster.get(caller, running.object(0)).is_err_and(|it| matches!(*it, Failure::ActorUnavailable { .. })));
    cluster.heal();
    cluster.owner(actor.owner).kill_actor(actor, false);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.owner(caller).doubt_about_proxy(proxy), None);
}

#[test]
fn the_death_of_a_proxys_actor_is_final_only_once_the_proxy_is_ended() {
    let (mut cluster, caller, proxy, actor) = cluster_with_proxy();
    cluster.owner(actor.owner).kill_actor(actor, false);
    cluster.run_for(seconds(1));
    let call = cluster.call(caller, proxy);
    assert!(cluster.get(caller, call.object(0)).is_err_and(|failure| failure.is_transient()));
    assert_eq!(cluster.owner(caller).doubt_about_proxy(proxy), Some(true));
    cluster.owner(caller).end_proxy(proxy, "");
    cluster.run_for(seconds(1));
    assert!(cluster.get(caller, call.object(0)).is_err_and(|it| matches!(*it, Failure::ActorDied { .. })));
    cluster.check_invariants();
}

#[test]
fn a_driver_tells_its_workers_which_names_their_job_shares() {
    let mut cluster = Cluster::start(2);
    let (driver, worker) = (cluster.driver, cluster.start_actor(1));
    for (process, name, is_shared, found) in
        [(worker, "ab", false, 0), (driver, "ab", true, 1), (worker, "a", false, 1), (worker, "aa", false, 0)]
    {
        let Step::Pending(operation) = cluster.owner(process).note_name(name.to_owned(), is_shared) else { panic!() };
        let answer = cluster.run_until(|cluster| cluster.owner(process).take_answer(operation));
        assert!(matches!(answer, Answer::Names(names) if names.len() == found));
    }
}

#[test]
fn another_jobs_actor_runs_in_a_keepers_group_and_ends_with_the_keepers_job() {
    let mut cluster = Cluster::start(2);
    let user = cluster.driver;
    cluster.start_driver(1);
    let (keeper, mut template) = (cluster.driver, cluster.template(0, Returns::Fixed(1)));
    let bundles = vec![Bundle { resources: template.resources.clone(), ..Bundle::default() }];
    cluster.owner(keeper).share_groups();
    let group = cluster.owner(keeper).create_group(GroupShape { bundles, ..GroupShape::default() }, String::new());
    template.resources.bundle = Some(BundleChoice { group, index: None, captures_children: false }.into());
    let actor = cluster.submit(user, Template { kind: Kind::Actor, strategy: Strategy::Default, ..template });
    let worker = run(&mut cluster, actor);
    cluster.tell(keeper.home, Event::StopJob(JobId { driver: keeper }));
    cluster.run_until(|cluster| (!cluster.is_running(worker)).then_some(()));
    cluster.check_invariants();
}
