use std::iter;

use super::*;
use crate::node::testing::{cluster_with, effects, member, node, sent_to_nodes, sent_to_owners, wait};
use crate::protocol::timing::{SUSPECT_AFTER, TICK};

fn events(cluster: &mut Cluster) -> Vec<ClusterEvent> {
    iter::from_fn(|| cluster.next_event()).collect()
}

fn update(id: NodeId, incarnation: u32, status: MemberStatus) -> GossipUpdate {
    GossipUpdate::Node(MemberState::new(member(id), incarnation, status))
}

/// Runs the failure detector for a while, during which `silent` is watched and answers nothing.
fn watch_in_vain(ctx: &mut Context, cluster: &mut Cluster, silent: NodeId, duration: Duration) {
    let end = ctx.now() + duration;
    while ctx.now() < end {
        cluster.peers_mut().watch(ctx, silent);
        wait(ctx, TICK);
        cluster.run_failure_detector(ctx, |_| false);
        cluster.apply_health_changes(ctx);
        cluster.check_invariants(ctx);
    }
}

#[test]
fn a_node_refutes_a_claim_that_it_is_silent() {
    let (mut ctx, mut cluster) = cluster_with([node(1)]);
    cluster.on_gossip(&mut ctx, node(1), vec![update(node(0), 4, MemberStatus::Silent)]);
    let own = cluster.peers().membership().own();
    assert_eq!((own.incarnation, own.status), (5, MemberStatus::Alive));
}

#[test]
fn a_node_that_joins_never_lists_its_predecessor_as_alive() {
    let (mut ctx, mut cluster) = cluster_with([]);
    cluster.join_through(&mut ctx, member(node(1)));
    let predecessor = Arc::new(Member { id: node(2), ..Member::clone(ctx.member()) });
    let listed = GossipUpdate::Node(MemberState::new(predecessor, 0, MemberStatus::Alive));
    cluster.on_welcome(&mut ctx, node(1), vec![listed, update(node(3), 0, MemberStatus::Alive)]);
    let status_of = |nth| cluster.peers().membership().member_state(node(nth)).map(|state| state.status);
    assert_eq!([2, 3].map(status_of), [Some(MemberStatus::Silent), Some(MemberStatus::Alive)]);
}

#[test]
fn a_silent_node_is_listed_as_silent_and_is_told_so_but_is_not_dead() {
    let (mut ctx, mut cluster) = cluster_with([node(1)]);
    watch_in_vain(&mut ctx, &mut cluster, node(1), GIVE_UP_AFTER);
    assert_eq!(cluster.peers().status(node(1)), MemberStatus::Silent);
    assert_eq!(cluster.peers().health(&ctx, node(1)), Health::GivenUp);
    assert!(matches!(sent_to_nodes(&mut ctx)[..], [(to, NodeToNode::Gossip(_))] if to == node(1)));
    assert_eq!(ctx.take_incidents(), [(Incident::NodeSilent(member(node(1)).address()), 1)]);
}

#[test]
fn a_dead_node_that_answers_at_its_successors_address_proves_nothing() {
    let (mut ctx, mut cluster) = cluster_with([1, 2].map(node));
    cluster.on_replaced(&mut ctx, node(1), node(2));
    cluster.on_replaced(&mut ctx, node(2), node(1));
    assert_eq!([1, 2].map(|nth| cluster.peers().status(node(nth))), [MemberStatus::Dead, MemberStatus::Alive]);
}

#[test]
fn a_draining_node_counts_as_lost_unless_it_says_that_it_has_finished() {
    let (mut ctx, mut cluster) = cluster_with([1, 2, 3].map(node));
    let [finished, killed, silent] = [1, 2, 3].map(node);
    for id in [finished, killed, silent] {
        cluster.merge(&mut ctx, update(id, MemberState::FIRST_DRAINING_INCARNATION, MemberStatus::Draining), Some(id));
    }
    cluster.publish_death(&mut ctx, finished);
    cluster.publish_death(&mut ctx, killed);
    cluster.merge(&mut ctx, update(finished, MemberState::FIRST_DRAINED_INCARNATION, MemberStatus::Dead), Some(silent));
    watch_in_vain(&mut ctx, &mut cluster, silent, GIVE_UP_AFTER);
    assert_eq!(ctx.take_incidents(), [(Incident::NodeSilent(member(silent).address()), 1)]);
    cluster.review_silences(&mut ctx, iter::empty());
    assert_eq!(ctx.take_incidents(), [(Incident::NodeDied(member(killed).address()), 1)]);
}

#[test]
fn a_silent_node_is_listed_so_again_if_its_last_announcement_arrives_late() {
    for status in [MemberStatus::Alive, MemberStatus::Draining] {
        let (mut ctx, mut cluster) = cluster_with([1, 2].map(node));
        watch_in_vain(&mut ctx, &mut cluster, node(1), GIVE_UP_AFTER);
        cluster.on_gossip(&mut ctx, node(2), vec![update(node(1), 7, status)]);
        for (duration, expected) in [(TICK, status), (GIVE_UP_AFTER, MemberStatus::Silent)] {
            watch_in_vain(&mut ctx, &mut cluster, node(1), duration);
            cluster.test_links(&mut ctx);
            assert_eq!(cluster.peers().status(node(1)), expected);
        }
    }
}

#[test]
fn a_node_that_returns_from_a_partition_is_not_believed_about_the_silence_of_others() {
    let (mut ctx, mut cluster) = cluster_with([1, 2, 3].map(node));
    watch_in_vain(&mut ctx, &mut cluster, node(1), 2 * SUSPECT_AFTER);
    cluster.on_round_trip(&ctx, node(1).into());
    cluster.on_gossip(&mut ctx, node(1), vec![update(node(2), 0, MemberStatus::Silent)]);
    assert_eq!(cluster.peers().status(node(2)), MemberStatus::Alive);
    cluster.on_gossip(&mut ctx, node(3), vec![update(node(2), 0, MemberStatus::Silent)]);
    assert_eq!(cluster.peers().status(node(2)), MemberStatus::Silent);
}

#[test]
fn the_workers_of_a_dead_node_die_with_it_once_and_its_drivers_do_not() {
    let (mut ctx, mut cluster) = cluster_with([node(1)]);
    let (worker, driver) = (OwnerId::worker(node(1), 1), OwnerId::driver(node(1), 0));
    [worker, driver].into_iter().for_each(|owner| ctx.request_death_notice(owner));
    (0..2).for_each(|_| cluster.publish_death(&mut ctx, node(1)));
    let died = |event| if let ClusterEvent::ProcessDied(owner) = event { Some(owner) } else { None };
    assert_eq!(events(&mut cluster).into_iter().filter_map(died).collect::<Vec<_>>(), [worker]);
    assert!(!ctx.is_dead(driver));
    cluster.check_invariants(&ctx);
}

#[test]
fn an_update_reaches_subscribers_at_once_and_neighbours_after_the_interval_and_is_not_sent_back() {
    let (mut ctx, mut cluster) = cluster_with([1, 2].map(node));
    cluster.subscribe_to_membership(&mut ctx, OwnerId::worker(node(0), 1));
    cluster.maintain_neighbours(&mut ctx);
    cluster.send_gossip(&mut ctx);
    sent_to_nodes(&mut ctx);

    cluster.on_gossip(&mut ctx, node(1), vec![update(node(3), 0, MemberStatus::Alive)]);
    assert_eq!(cluster.gossip_due_at(ctx.now()), Some(ctx.now()));
    cluster.send_gossip(&mut ctx);
    assert!(matches!(sent_to_owners(&mut ctx)[..], [(_, NodeToOwner::Membership(_))]));

    let delay = cluster.gossip_due_at(ctx.now()).expect("the neighbours have not been told") - ctx.now();
    wait(&mut ctx, delay);
    cluster.send_gossip(&mut ctx);
    assert!(matches!(sent_to_nodes(&mut ctx)[..], [(to, NodeToNode::Gossip(_))] if to == node(2)));
    assert_eq!(cluster.gossip_due_at(ctx.now()), None);
    cluster.check_invariants(&ctx);
}

#[test]
fn an_unknown_caller_is_added_only_if_it_wanted_a_node_of_this_cluster() {
    let (mut ctx, mut cluster) = cluster_with([node(1)]);
    cluster.on_misdirected_dial(member(node(7)), node(1));
    cluster.on_misdirected_dial(member(node(8)), node(9));
    cluster.maintain_neighbours(&mut ctx);
    assert_eq!([7, 8].map(|machine| cluster.peers().member(node(machine)).is_some()), [true, false]);
}

#[test]
fn a_worker_that_is_starting_is_not_gone_but_one_that_was_never_started_is() {
    let ((mut ctx, mut cluster), worker) = (cluster_with([]), OwnerId::worker(node(0), 1));
    assert!(cluster.peers().is_gone(&ctx, worker));
    cluster.on_worker_started(worker);
    assert!(!cluster.peers().is_gone(&ctx, worker));
    cluster.on_exited(&mut ctx, worker);
    assert!(cluster.peers().is_gone(&ctx, worker));
}

#[test]
fn a_driver_is_told_of_its_stop_although_news_of_its_death_came_first() {
    let ((mut ctx, mut cluster), driver) = (cluster_with([]), OwnerId::driver(node(0), 0));
    cluster.on_attached(&mut ctx, driver, 0);
    cluster.mark_dead(&mut ctx, driver.into());
    cluster.stop_job(&mut ctx, JobId { driver });
    effects(&mut ctx);
    cluster.fence(&mut ctx, driver, driver.into());
    assert!(matches!(effects(&mut ctx)[..], [Effect::Send { frame: Frame::Goodbye, .. }]));
    cluster.fence(&mut ctx, driver, node(1).into());
    assert!(matches!(effects(&mut ctx)[..], [Effect::Send { frame: Frame::OwnerDied { .. }, .. }]));
}

#[test]
fn a_driver_whose_job_was_stopped_is_told_so_when_it_attaches() {
    let ((mut ctx, mut cluster), driver) = (cluster_with([]), OwnerId::driver(node(0), 0));
    cluster.stop_job(&mut ctx, JobId { driver });
    cluster.on_attached(&mut ctx, driver, 1);
    assert!(matches!(
        effects(&mut ctx)[..],
        [Effect::Job { event: JobEvent::Ended { was_stopped: true }, .. }, Effect::Send { frame: Frame::Goodbye, .. }]
    ));
    assert!(!cluster.peers().processes().is_attached(driver));
}

/// Returns a node that watches 30 of the 46 nodes of a machine, which have all been silent for long, and that has never
/// talked to `node(2)`.
fn beside_a_large_silent_machine() -> (Context, Cluster) {
    let large: Vec<NodeId> = (0..46).map(|nth| NodeId::new(1, nth)).collect();
    let (mut ctx, mut cluster) = cluster_with(large.iter().copied().chain([node(2)]));
    large[..30].iter().for_each(|&node| cluster.peers_mut().watch(&ctx, node));
    while ctx.now() < Time(0) + GIVE_UP_AFTER + 4 * TICK {
        wait(&mut ctx, TICK);
        cluster.run_failure_detector(&mut ctx, |_| false);
    }
    (ctx, cluster)
}

#[test]
fn a_large_silent_machine_does_not_fill_the_sample_that_tests_for_isolation() {
    let (mut ctx, mut cluster) = beside_a_large_silent_machine();
    cluster.peers_mut().probe_for_isolation(&mut ctx);
    assert!(cluster.peers().detector().watched_nodes().any(|watched| watched == node(2)));
}

#[test]
fn a_machine_is_given_up_on_only_for_the_silence_of_its_own_nodes_and_a_node_that_starts_there_later_is_not() {
    let (mut ctx, mut cluster) = beside_a_large_silent_machine();
    assert!(cluster.peers().within_reach(&ctx).eq([node(2)]));
    let new = NodeId::new(1, 99);
    cluster.on_handshake_completed(&mut ctx, member(new));
    assert_eq!(cluster.peers().within_reach(&ctx).collect::<Set<_>>(), Set::from_iter([node(2), new]));
}

#[test]
fn a_loss_makes_newcomers_catch_up_only_once_the_cluster_has_had_work() {
    let (mut ctx, mut cluster) = cluster_with([node(1), node(2)]);
    cluster.publish_death(&mut ctx, node(1));
    assert!(!cluster.peers().membership().may_have_lost_replicas());
    let owner = OwnerId::driver(node(1), 0);
    let driver = DriverState { owner, moves: 0, incarnation: 0, status: DriverStatus::At(node(1)) };
    cluster.merge(&mut ctx, GossipUpdate::Driver(driver), None);
    assert!(cluster.peers().membership().may_have_lost_replicas());
}

#[test]
fn arrivals_wait_for_their_batch_and_a_death_does_not() {
    let (mut ctx, mut cluster) = cluster_with((1..500).map(node));
    cluster.send_gossip(&mut ctx);
    let now = ctx.now();
    cluster.on_handshake_completed(&mut ctx, member(node(500)));
    cluster.send_gossip(&mut ctx);
    assert_eq!(cluster.gossip_due_at(now), Some(now + Duration::from_millis(500)));
    cluster.publish_death(&mut ctx, node(1));
    cluster.send_gossip(&mut ctx);
    assert_eq!(cluster.gossip_due_at(now), Some(now + crate::protocol::timing::GOSSIP_INTERVAL));
}

#[test]
fn a_node_that_has_only_been_met_is_not_listed_as_alive_once_replicas_exist() {
    let (mut ctx, mut cluster) = cluster_with([node(1)]);
    cluster.peers_mut().publish_that_replicas_exist(&ctx);
    cluster.on_handshake_completed(&mut ctx, member(node(2)));
    let is_alive = |id| cluster.peers().membership().member_state(id).is_some_and(MemberState::is_alive);
    assert_eq!([node(1), node(2)].map(is_alive), [true, false]);
}
