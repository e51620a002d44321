//! The registry of shared names while its cluster is founded, grows, shrinks and merges.

use treadle_core::node::Event;
use treadle_core::owner::{Answer, Step};
use treadle_core::protocol::ids::{Endpoint, OperationId, OwnerId};
use treadle_core::protocol::registry::{ABSENT, RegistryAnswer, RegistryCall, RegistryError, RegistryReply};

use crate::cluster::{Cluster, seconds};

fn begin_to_create(cluster: &mut Cluster, machine: usize, key: &str) -> (OwnerId, OperationId) {
    cluster.start_driver(machine);
    let (driver, call) =
        (cluster.driver, RegistryCall::Write { key: key.into(), expected: ABSENT, value: Some(vec![1]) });
    let Step::Pending(operation) = cluster.owner(driver).call_registry(call) else { panic!("no node has answered") };
    (driver, operation)
}

fn outcome(cluster: &mut Cluster, (driver, operation): (OwnerId, OperationId)) -> RegistryAnswer {
    let Answer::Registry(answer) = cluster.run_until(|it| it.owner(driver).take_answer(operation)) else { panic!() };
    answer
}

/// Returns whether the name was free.
fn create(cluster: &mut Cluster, machine: usize, key: &str) -> Result<bool, RegistryError> {
    let call = begin_to_create(cluster, machine, key);
    outcome(cluster, call).map(|reply| matches!(reply, RegistryReply::Written(_)))
}

fn voters(cluster: &Cluster, machine: usize) -> Vec<usize> {
    let [notice] = &cluster.node(machine).expect("it runs").registries()[..] else {
        panic!("there is not just one registry")
    };
    notice.voters.iter().map(|it| it.machine() as usize).collect()
}

fn part_machines_below(cluster: &mut Cluster, limit: u32) {
    cluster.loses = Box::new(
        move |from, to, _| matches!((from, to), (Endpoint::Node(from), Endpoint::Node(to)) if (from.machine() < limit) != (to.machine() < limit)),
    );
}

#[test]
fn only_the_larger_side_of_a_partition_can_found_the_registry() {
    let mut cluster = Cluster::start(7);
    assert!(cluster.node(0).is_some_and(|it| it.registries().is_empty()));
    part_machines_below(&mut cluster, 3);
    cluster.run_for(seconds(60));
    assert_eq!(create(&mut cluster, 0, "a"), Err(RegistryError::Unavailable));
    assert_eq!(create(&mut cluster, 6, "a"), Ok(true));
    cluster.heal();
    cluster.run_for(seconds(30));
    assert_eq!(create(&mut cluster, 0, "a"), Ok(false));
    assert_eq!(voters(&cluster, 0).len(), 5);
}

#[test]
fn a_name_stays_while_one_node_grows_to_a_grid_and_all_but_the_last_are_drained_at_once() {
    const NODES: usize = 70;
    let mut cluster = Cluster::start(1);
    assert_eq!(create(&mut cluster, 0, "a"), Ok(true));
    (1..NODES).for_each(|machine| cluster.start_node(machine));
    cluster.run_for(seconds(10));
    assert_eq!(voters(&cluster, NODES - 1).len(), 5);
    assert_eq!(
        (0..NODES).filter(|&it| cluster.node(it).is_some_and(|it| !it.registry_remains().is_empty())).count(),
        5
    );
    assert_eq!(create(&mut cluster, NODES - 1, "a"), Ok(false));
    (0..NODES - 1).for_each(|machine| cluster.tell(cluster.node_id(machine), Event::DrainWithin(seconds(1))));
    cluster.run_until(|it| (0..NODES - 1).all(|machine| it.node(machine).is_none()).then_some(()));
    assert_eq!(create(&mut cluster, NODES - 1, "a"), Ok(false));
}

#[test]
fn either_of_two_voters_carries_on_once_the_other_is_known_to_be_dead() {
    for (dead, survivor) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::start(2);
        assert_eq!(create(&mut cluster, survivor, "a"), Ok(true));
        cluster.kill_node(cluster.node_id(dead));
        assert!(create(&mut cluster, survivor, "a").is_err());
        cluster.prove_dead(cluster.node_id(dead));
        assert_eq!(create(&mut cluster, survivor, "a"), Ok(false));
    }
}

#[test]
fn without_a_majority_only_a_drain_with_no_deadline_waits() {
    let mut cluster = Cluster::start(6);
    assert_eq!(create(&mut cluster, 0, "a"), Ok(true));
    let voters = voters(&cluster, 0);
    let paused = Vec::from_iter(voters[2..].iter().map(|&it| Endpoint::Node(cluster.node_id(it))));
    cluster.paused.extend(paused);
    cluster.run_for(seconds(10));
    voters[..2].iter().for_each(|&it| cluster.tell(cluster.node_id(it), Event::DrainWithin(seconds(1))));
    cluster.tell(cluster.node_id(voters[0]), Event::LeaveWithin(seconds(120)));
    cluster.run_for(seconds(3));
    assert!(cluster.node(voters[0]).is_none() && cluster.node(voters[1]).is_some());
    cluster.paused.clear();
    cluster.run_until(|it| it.node(voters[1]).is_none().then_some(()));
    assert_eq!(create(&mut cluster, voters[2], "a"), Ok(false));
}

#[test]
fn a_voter_that_drains_does_not_hand_over_to_one_that_has_just_died() {
    let mut cluster = Cluster::start(3);
    assert_eq!(create(&mut cluster, 0, "a"), Ok(true));
    cluster.kill_node(cluster.node_id(1));
    cluster.run_for(seconds(1));
    cluster.tell(cluster.node_id(2), Event::DrainWithin(seconds(1)));
    cluster.run_until(|it| it.node(2).is_none().then_some(()));
    assert_eq!(create(&mut cluster, 0, "a"), Ok(false));
}

#[test]
fn voters_that_hear_of_the_leaders_death_together_elect_another_within_a_second() {
    let mut cluster = Cluster::start(5);
    assert_eq!(create(&mut cluster, 4, "a"), Ok(true));
    cluster.kill_node(cluster.node_id(0));
    cluster.prove_dead(cluster.node_id(0));
    let died_at = cluster.now;
    assert_eq!(create(&mut cluster, 4, "a"), Ok(false));
    assert!(cluster.now - died_at <= seconds(1));
}

#[test]
fn a_name_stays_while_each_voter_vanishes_as_soon_as_the_last_ones_replacement_has_caught_up() {
    let mut cluster = Cluster::start(3);
    assert_eq!(create(&mut cluster, 0, "a"), Ok(true));
    for new in 3..6 {
        cluster.kill_node(cluster.node_id(new - 3));
        cluster.start_node(new);
        cluster.run_until(|it| (!it.node(new)?.report().is_catching_up).then_some(()));
        assert_eq!(voters(&cluster, new), [new - 2, new - 1, new]);
    }
    assert_eq!(create(&mut cluster, 5, "a"), Ok(false));
}

#[test]
fn a_probe_founds_no_registry_and_fails_only_on_the_smaller_side_of_a_partition() {
    let mut cluster = Cluster::start(5);
    part_machines_below(&mut cluster, 2);
    cluster.run_for(seconds(60));
    for (machine, has_majority) in [(0, false), (4, true)] {
        cluster.start_driver(machine);
        let driver = cluster.driver;
        let Step::Pending(operation) = cluster.owner(driver).call_registry(RegistryCall::Probe) else { panic!() };
        assert_eq!(outcome(&mut cluster, (driver, operation)).is_ok(), has_majority);
        assert!(cluster.node(machine).is_some_and(|it| it.registries().is_empty()));
    }
}
