use super::*;
use crate::Set;
use crate::node::cluster::Cluster;
use crate::node::testing::{attempt, cluster_with, node, output, sent_to_nodes};
use crate::protocol::message::RepairOrigin;
use crate::protocol::segment::Segment;

struct Fixture {
    ctx: Context,
    cluster: Cluster,
    store: Store,
    replicator: Replicator,
}

fn stripe() -> StripeId {
    StripeId { attempt_id: attempt(0), indices: 0..1 }
}

impl Fixture {
    fn with_other_nodes(count: u32) -> Self {
        let ((mut ctx, cluster), mut replicator) = (cluster_with((1..=count).map(node)), Replicator::default());
        replicator.on_member_changed(&mut ctx, false);
        Self { ctx, cluster, store: Store::default(), replicator }
    }

    /// Starts to commit `attempt(0)`, and says whether the store has room for the first replica.
    fn commit(&mut self, pieces: u32, has_room: bool) {
        let Self { ctx, cluster, store, replicator } = self;
        let request = CommitRequest {
            waits_for_room: false,
            accepts_one_copy: false,
            is_recomputable: false,
            restores: None,
            attempt_id: attempt(0),
            segment: output(0, pieces),
            second_copy: true,
            is_already_saved: false,
            job: None,
        };
        replicator.commit(ctx, cluster.peers_mut(), store, request);
        let admission = if has_room { Admission::Admitted } else { Admission::Full };
        replicator.on_admission_decided(ctx, cluster.peers_mut(), store, ReplyTo::Commit(attempt(0)), admission);
    }

    /// Returns the target and the id of each push that has been sent.
    fn pushes(&mut self) -> Vec<(NodeId, RequestId)> {
        self.replicator.send_batches(&mut self.ctx, &self.store, true, |_| false);
        self.replicator.check_invariants(&self.store);
        let push = |(to, message)| if let NodeToNode::Push { id, .. } = message { Some((to, id)) } else { None };
        sent_to_nodes(&mut self.ctx).into_iter().filter_map(push).collect()
    }

    fn answer(&mut self, id: RequestId, result: PushResult) {
        self.replicator.on_pushed(&mut self.ctx, self.cluster.peers_mut(), &mut self.store, id, result);
    }

    /// Answers the only push that has been sent, and returns its target.
    fn answer_only_push(&mut self, result: PushResult) -> NodeId {
        let pushes = self.pushes();
        assert_eq!(pushes.len(), 1);
        self.answer(pushes[0].1, result);
        pushes[0].0
    }

    /// Returns the holders of the first stripe, if the commit has ended.
    fn outcome(&mut self) -> Option<Result<Set<NodeId>, NoRoom>> {
        let ReplicatorEvent::CommitEnded(_, result) = self.replicator.next_event()? else {
            panic!("no stage has a plan")
        };
        Some(result.map(|committed| match committed {
            Committed::At(locations) => locations.holders_of(0).into_iter().collect(),
            Committed::Restored => panic!("no rerun was committed"),
        }))
    }

    fn review_pushes(&mut self) {
        self.replicator.review_pushes(&mut self.ctx, self.cluster.peers_mut(), &self.store);
    }
}

fn held_by<const N: usize>(nodes: [NodeId; N]) -> Option<Result<Set<NodeId>, NoRoom>> {
    Some(Ok(Set::from_iter(nodes)))
}

#[test]
fn a_commit_ends_only_when_every_stripe_has_been_acknowledged() {
    let mut fixture = Fixture::with_other_nodes(3);
    fixture.commit(8, true);
    let pushes = fixture.pushes();
    assert_eq!(pushes.len(), 4);
    for (_, id) in pushes {
        assert_eq!(fixture.outcome(), None);
        fixture.answer(id, PushResult::Stored);
    }
    assert!(matches!(fixture.outcome(), Some(Ok(holders)) if holders.len() == 2));
}

#[test]
fn a_full_target_is_passed_over_and_the_commit_fails_if_all_targets_are_full() {
    for last_answer in [PushResult::Stored, PushResult::NoRoom] {
        let mut fixture = Fixture::with_other_nodes(2);
        fixture.commit(1, true);
        let (first, second) = (fixture.answer_only_push(PushResult::NoRoom), fixture.answer_only_push(last_answer));
        assert_ne!(first, second);
        let expected = if last_answer == PushResult::Stored { held_by([node(0), second]) } else { Some(Err(NoRoom)) };
        assert_eq!(fixture.outcome(), expected);
    }
}

#[test]
fn a_push_that_follows_a_request_for_room_repeats_it() {
    let mut fixture = Fixture::with_other_nodes(1);
    fixture.commit(1, true);
    for (expected, answer) in [(false, PushResult::NoRoomUnlessMade), (true, PushResult::Stored)] {
        let sent = sent_to_nodes(&mut fixture.ctx);
        let Some(&(_, NodeToNode::Push { id, needs_room, .. })) = sent.last() else { panic!("{sent:?}") };
        assert_eq!(needs_room, expected);
        fixture.answer(id, answer);
    }
    assert_eq!(fixture.outcome(), held_by([node(0), node(1)]));
}

#[test]
fn a_result_for_which_this_node_has_no_room_goes_to_two_other_nodes() {
    let mut fixture = Fixture::with_other_nodes(2);
    fixture.commit(1, false);
    (0..2).for_each(|_| _ = fixture.answer_only_push(PushResult::Stored));
    assert_eq!(fixture.outcome(), held_by([node(1), node(2)]));
}

#[test]
fn a_commit_waits_for_a_suspect_node_and_accepts_one_replica_once_that_node_is_dead() {
    let mut fixture = Fixture::with_other_nodes(1);
    fixture.commit(1, true);
    fixture.cluster.on_connection_refused(&fixture.ctx, node(1));
    fixture.review_pushes();
    assert_eq!(fixture.outcome(), None);
    fixture.cluster.publish_death(&mut fixture.ctx, node(1));
    fixture.review_pushes();
    assert_eq!(fixture.outcome(), held_by([node(0)]));
}

#[test]
fn a_stripe_is_pushed_again_when_its_other_holder_dies() {
    let mut fixture = Fixture::with_other_nodes(2);
    fixture.commit(1, true);
    let holder = fixture.answer_only_push(PushResult::Stored);
    let Fixture { ctx, cluster, store, replicator } = &mut fixture;
    cluster.publish_death(ctx, holder);
    replicator.tick(ctx, cluster.peers_mut());
    assert!(replicator.has_repairs_to_start() && replicator.shortfall().under_replicated > 0);
    replicator.start_repairs(ctx, cluster.peers_mut(), store);
    assert_ne!(fixture.answer_only_push(PushResult::Stored), holder);
}

#[test]
fn the_other_holder_is_told_of_a_corrupt_replica() {
    let mut fixture = Fixture::with_other_nodes(1);
    fixture.commit(1, true);
    fixture.answer_only_push(PushResult::Stored);
    let Fixture { ctx, store, replicator, .. } = &mut fixture;
    assert!(store.check_piece(ctx, (attempt(0), 0), None, true, Ok("damaged".into())).is_err());
    replicator.on_found_corrupt(ctx, store, attempt(0), 0..1);
    assert!(matches!(sent_to_nodes(&mut fixture.ctx)[..], [(_, NodeToNode::ReplicaLost { .. })]));
    assert_eq!(fixture.replicator.co_holders().count(), 0);
}

#[test]
fn a_repair_that_was_damaged_on_its_way_is_not_kept() {
    for is_damaged in [false, true] {
        let Fixture { mut ctx, mut cluster, mut store, mut replicator } = Fixture::with_other_nodes(1);
        let mut data = output(0, 1).data.to_vec();
        data[40] ^= u8::from(is_damaged);
        let replica = Replica { stripe: stripe(), segment: Segment::single(data.into()) };
        let origin = RepairOrigin {
            is_recomputable: false,
            wants_spare: false,
            is_spare: false,
            holders: [node(1)].into_iter().collect(),
            second_copy: true,
            is_from_a_drain: false,
            was_intact: true,
            gaps: Vec::new(),
        };
        let (push, origin) = ((node(1), RequestId(1)), PushOrigin::Repair(origin.into()));
        replicator.on_push(&mut ctx, cluster.peers_mut(), &mut store, push, replica, origin);
        assert_eq!(store.parts().count(), usize::from(!is_damaged));
    }
}

#[test]
fn a_replica_is_declined_if_the_node_began_to_drain_while_the_store_made_room() {
    let Fixture { mut ctx, mut cluster, mut store, mut replicator } = Fixture::with_other_nodes(1);
    let (replica, id) = (Replica { stripe: stripe(), segment: output(0, 1) }, RequestId(1));
    replicator.on_push(
        &mut ctx,
        cluster.peers_mut(),
        &mut store,
        (node(1), id),
        replica,
        PushOrigin::Commit { is_recomputable: false },
    );
    cluster.publish_own_status(&ctx, MemberStatus::Draining);
    replicator.on_admission_decided(
        &mut ctx,
        cluster.peers_mut(),
        &store,
        ReplyTo::Push(node(1), id),
        Admission::Admitted,
    );
    assert!(matches!(sent_to_nodes(&mut ctx)[..], [(_, NodeToNode::Pushed { push_result: PushResult::Declined, .. })]));
}

#[test]
fn only_a_value_that_is_not_saved_yet_waits_for_a_stalled_disk() {
    for (is_already_saved, outcome) in [(false, None), (true, Some(Err(NoRoom)))] {
        let mut fixture = Fixture::with_other_nodes(0);
        let Fixture { ctx, cluster, store, replicator } = &mut fixture;
        let (attempt_id, segment) = (attempt(0), output(0, 1));
        let request = CommitRequest {
            waits_for_room: false,
            accepts_one_copy: false,
            attempt_id,
            segment,
            second_copy: true,
            is_already_saved,
            job: None,
            is_recomputable: false,
            restores: None,
        };
        replicator.commit(ctx, cluster.peers_mut(), store, request);
        replicator.on_admission_decided(
            ctx,
            cluster.peers_mut(),
            store,
            ReplyTo::Commit(attempt_id),
            Admission::Stalled,
        );
        assert_eq!(fixture.outcome(), outcome);
    }
}

/// Returns a node that has one replica of a job that wants spares, and that knows of another on `node(1)`.
fn with_a_spare_replica() -> Fixture {
    let mut fixture = Fixture::with_other_nodes(2);
    let Fixture { ctx, cluster, store, replicator } = &mut fixture;
    let (holders, gaps) = ([node(1)].into_iter().collect(), Vec::new());
    let origin = RepairOrigin {
        holders,
        second_copy: false,
        wants_spare: true,
        is_spare: true,
        is_recomputable: false,
        is_from_a_drain: false,
        was_intact: true,
        gaps,
    };
    let (replica, id) = (Replica { stripe: stripe(), segment: output(0, 1) }, RequestId(1));
    replicator.on_push(ctx, cluster.peers_mut(), store, (node(1), id), replica, PushOrigin::Repair(origin.into()));
    replicator.on_admission_decided(ctx, cluster.peers_mut(), store, ReplyTo::Push(node(1), id), Admission::Admitted);
    sent_to_nodes(ctx);
    fixture
}

fn agrees_to_offer(Fixture { ctx, cluster, store, replicator }: &mut Fixture, from: NodeId) -> bool {
    replicator.on_spares_offered(ctx, cluster.peers(), store, from, vec![(attempt(0), stripe().indices)]);
    let agrees = |(_, message)| matches!(message, NodeToNode::SparesAnswered { agreed, .. } if !agreed.is_empty());
    sent_to_nodes(ctx).into_iter().any(agrees)
}

#[test]
fn a_spare_replica_is_deleted_only_once_the_other_holder_has_agreed() {
    let Fixture { mut ctx, cluster, mut store, mut replicator } = with_a_spare_replica();
    for is_agreed in [false, true] {
        replicator.offer_spares(&mut ctx, cluster.peers());
        assert!(matches!(sent_to_nodes(&mut ctx)[..], [(_, NodeToNode::OfferSpares(_))]));
        assert_eq!(store.parts().count(), 1);
        let (agreed, refused) = [(attempt(0), stripe().indices)].into_iter().partition(|_| is_agreed);
        replicator.on_spares_answered(&mut ctx, &mut store, agreed, refused);
        assert_eq!(store.parts().count(), usize::from(!is_agreed));
    }
}

#[test]
fn a_holder_that_may_not_keep_its_own_replica_does_not_agree_to_do_without_another() {
    let mut staying = with_a_spare_replica();
    assert!(agrees_to_offer(&mut staying, node(1)));
    assert_eq!(staying.replicator.co_holders().count(), 0);

    let mut leaving = with_a_spare_replica();
    leaving.cluster.publish_own_status(&leaving.ctx, MemberStatus::Draining);
    assert!(!agrees_to_offer(&mut leaving, node(1)));

    let mut offering = with_a_spare_replica();
    offering.replicator.offer_spares(&mut offering.ctx, offering.cluster.peers());
    assert!(!agrees_to_offer(&mut offering, node(2)));
}

#[test]
fn news_of_a_bad_replica_counts_although_it_overtakes_the_acknowledgement() {
    for is_lost in [false, true] {
        let mut fixture = Fixture::with_other_nodes(2);
        fixture.commit(1, true);
        let (holder, id) = fixture.pushes()[0];
        let Fixture { ctx, store, replicator, .. } = &mut fixture;
        match is_lost {
            true => replicator.on_replica_lost(ctx, store, holder, &stripe()),
            false => replicator.on_replica_gaps(ctx, store, holder, &stripe(), vec![0]),
        }
        fixture.answer(id, PushResult::Stored);
        fixture.replicator.assess(&mut fixture.ctx, fixture.cluster.peers_mut());
        assert!(fixture.replicator.shortfall().to_replace > 0);
    }
}
