//! Partitions that last for hours, and partitions that a task's owner cannot see.

use treadle_core::owner::{Answer, Ending};
use treadle_core::protocol::ids::{Endpoint, RecordId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::task::{Returns, Strategy, Template};
use treadle_core::protocol::timing::{FORGET_AFTER, PROMISED_LIMIT};

use crate::cluster::{Cluster, LARGE, SMALL, output, seconds};

/// Loses the frames between the machines for which `are_parted` holds.
fn part(cluster: &mut Cluster, are_parted: impl Fn(u32, u32) -> bool + 'static) {
    cluster.loses = Box::new(move |from, to, _| match (from, to) {
        (Endpoint::Node(from), Endpoint::Node(to)) => are_parted(from.machine(), to.machine()),
        _ => false,
    });
}

fn statuses_listed_by(cluster: &Cluster, machine: usize) -> Vec<MemberStatus> {
    cluster.node(machine).expect("no node dies").membership().iter().map(|state| state.status).collect()
}

/// The smaller side is given two more nodes, so that each side takes itself for the larger one.
#[test]
fn two_sides_that_have_forgotten_each_other_meet_again_when_the_partition_heals() {
    let mut cluster = Cluster::start(5);
    part(&mut cluster, |from, to| (2..5).contains(&from) != (2..5).contains(&to));
    (5..7).for_each(|machine| cluster.start_node(machine));
    cluster.run_for(2 * FORGET_AFTER + seconds(300));
    assert_eq!([0, 2].map(|machine| statuses_listed_by(&cluster, machine).len()), [4, 3]);

    cluster.heal();
    cluster.run_for(seconds(5));
    for machine in 0..7 {
        assert_eq!(statuses_listed_by(&cluster, machine), [MemberStatus::Alive; 7], "a node is still forgotten");
    }
}

fn submit_to(cluster: &mut Cluster, machine: usize, input: Option<RecordId>) -> RecordId {
    let strategy = Strategy::OnNode { node: cluster.node_id(machine), soft: false };
    let template = Template { strategy, second_copy: false, ..cluster.template(machine, Returns::Fixed(1)) };
    cluster.submit_with_arguments(cluster.driver, template, input.map(|it| it.object(0)).as_slice(), &[])
}

/// An owner that reaches both sides has a node through which they reach each other, so the task has lost nothing.
#[test]
fn a_task_that_is_queued_on_a_busy_node_gets_its_input_round_a_partition_that_its_owner_cannot_see() {
    let mut cluster = Cluster::start(3);
    let input = submit_to(&mut cluster, 2, None);
    let maker = cluster.start_attempt(input);
    cluster.finish(maker, input, Ending::Returned(output(input, 1, LARGE, &[])));
    let [(busy, worker), _] = [1, 1].map(|machine| {
        let task = submit_to(&mut cluster, machine, None);
        (task, cluster.start_attempt(task))
    });
    assert_eq!(cluster.replicas(input.object(0)), [(2, true)]);

    part(&mut cluster, |from, to| from * to == 2);
    let queued = submit_to(&mut cluster, 1, Some(input));
    let get = cluster.start_get(cluster.driver, queued.object(0));
    cluster.run_for(2 * PROMISED_LIMIT);
    cluster.finish(worker, busy, Ending::Returned(output(busy, 1, SMALL, &[])));
    let reader = cluster.start_attempt(queued);
    cluster.finish(reader, queued, Ending::Returned(output(queued, 1, SMALL, &[])));
    assert!(matches!(cluster.answer(get), Answer::Pieces(..)));
}
