use std::time::Duration;

use super::isolation::Isolation;
use super::{Actors, NameRequest};
use crate::owner::objects::Objects;
use crate::owner::placement::Placement;
use crate::owner::samples::{inline_result, other_worker, sample_node, sample_submission, sample_template};
use crate::owner::session::Context;
use crate::owner::tasks::{TaskEvent, Tasks};
use crate::protocol::ids::{Attempt, NodeId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{ActorState, AttemptReport, NamedActor, OwnerToOwner};
use crate::protocol::task::Kind;
use crate::protocol::time::Time;
use crate::protocol::timing::{LEASE, LEASE_SLACK};
use crate::protocol::wire::Blob;

/// A driver with one actor, whose constructor has succeeded on a node other than the driver's.
struct Creator {
    ctx: Context,
    objects: Objects,
    placement: Placement,
    tasks: Tasks,
    actors: Actors,
    actor: RecordId,
    node: NodeId,
}

impl Creator {
    /// Stops short of the constructor's result.
    fn starting(restarts: u32) -> Self {
        let mut ctx = Context::sample_driver();
        ctx.set_member(1, MemberStatus::Draining);
        let (mut objects, mut tasks, actor) = (Objects::new(ctx.id()), Tasks::new(ctx.id()), ctx.own_record(1));
        let (mut placement, mut actors) = (Placement::default(), Actors::default());
        actors.register(&mut objects, actor, false);
        let constructor = sample_submission(sample_template(Kind::Actor, restarts), Vec::new());
        tasks.submit(&mut ctx, &mut objects, &mut placement, actor, constructor, 0);
        tasks.launch_queued_tasks(&mut ctx, &mut objects, &mut placement);
        let node = tasks.in_flight().of(actor.serial)[0].node;
        Self { ctx, objects, placement, tasks, actors, actor, node }
    }

    fn new(restarts: u32) -> Self {
        let Self { mut ctx, mut objects, mut placement, mut tasks, mut actors, actor, .. } = Self::starting(restarts);
        let attempt = tasks.in_flight().of(actor.serial)[0];
        let report = AttemptReport::new(attempt.attempt_id(actor), inline_result("constructed"));
        tasks.on_attempt_ended(&mut ctx, &mut objects, &mut placement, attempt.node, report);
        let Some(TaskEvent::ActorConstructed(node, attempt_id)) = tasks.next_event() else { panic!("it succeeded") };
        actors.on_constructed(&mut ctx, &mut objects, &mut placement, &mut tasks, node, attempt_id);
        actors.on_renew_lease(&mut ctx, node, Time(0));
        Self { ctx, objects, placement, tasks, actors, actor, node }
    }

    /// Returns the actor's state, and whether its first instance still counts as running.
    fn after(&mut self, time: Duration, health: Health) -> (ActorState, bool) {
        let Self { ctx, objects, placement, tasks, actors, actor, node } = self;
        ctx.pass_time(time);
        ctx.set_health(&[(*node).into()], health);
        actors.check_all(ctx, objects, placement, tasks);
        actors.check_invariants(ctx, objects, tasks);
        (actors.all[actor].state.clone(), actors.is_running(*actor, Attempt(0)))
    }
}

#[test]
fn an_actor_on_a_silent_node_is_restarted_only_after_that_nodes_lease_has_run_out() {
    let mut creator = Creator::new(1);
    assert_eq!(creator.after(LEASE, Health::GivenUp), (ActorState::Starting, true));
    creator.actors.on_renew_lease(&mut creator.ctx, creator.node, Time(1));
    assert_eq!(creator.after(2 * LEASE_SLACK, Health::GivenUp), (ActorState::Starting, false));
}

#[test]
fn an_owner_that_has_lost_most_nodes_restarts_an_actor_only_well_after_it_has_the_others_back() {
    let mut creator = Creator::new(1);
    let others: Vec<_> = (2..=4).map(|number| sample_node(number).into()).collect();
    let Creator { ctx, objects, placement, tasks, actors, actor, .. } = &mut creator;
    ctx.pass_time(2 * LEASE);
    ctx.set_health(&others, Health::GivenUp);
    actors.check_all(ctx, objects, placement, tasks);
    assert!(actors.is_running(*actor, Attempt(0)));
    assert!(matches!(creator.after(LEASE_SLACK, Health::GivenUp), (ActorState::Unavailable(_), true)));
    assert_eq!(creator.after(LEASE, Health::GivenUp), (ActorState::Starting, false));
}

#[test]
fn an_owner_that_has_lost_most_nodes_starts_a_constructor_again_only_well_after_it_has_the_others_back() {
    let Creator { ctx, objects, placement, tasks, actors, actor, node } = &mut Creator::starting(1);
    let others: Vec<_> = (2..=4).map(|number| sample_node(number).into()).collect();
    let mut keeps_constructor = |time, silent: &[_]| {
        ctx.pass_time(time);
        ctx.set_health(silent, Health::GivenUp);
        tasks.on_node_health_changed(ctx, objects, placement);
        actors.check_all(ctx, objects, placement, tasks);
        tasks.in_flight().of(actor.serial).iter().any(|attempt| attempt.attempt == Attempt(0))
    };
    assert!(keeps_constructor(2 * LEASE, &others));
    assert!(keeps_constructor(LEASE_SLACK, &[(*node).into()]));
    assert!(!keeps_constructor(LEASE, &[(*node).into()]));
}

#[test]
fn a_partition_that_heals_just_before_its_nodes_are_given_up_on_restarts_no_actor() {
    for mut creator in [Creator::new(1), Creator::starting(1)] {
        let Creator { ctx, objects, placement, tasks, actors, actor, node } = &mut creator;
        let others: Vec<_> = (2..=4).map(|number| sample_node(number).into()).collect();
        let mut keeps_instance = |time, silent: &[_], health| {
            ctx.pass_time(time);
            ctx.set_health(silent, health);
            tasks.on_node_health_changed(ctx, objects, placement);
            actors.check_all(ctx, objects, placement, tasks);
            let is_starting = tasks.in_flight().of(actor.serial).iter().any(|it| it.attempt == Attempt(0));
            is_starting || actors.is_running(*actor, Attempt(0))
        };
        assert!(keeps_instance(LEASE + LEASE_SLACK, &others, Health::Suspect));
        assert!(keeps_instance(LEASE_SLACK, &[(*node).into()], Health::GivenUp));
        assert!(!keeps_instance(LEASE, &[(*node).into()], Health::GivenUp));
    }
}

#[test]
fn a_worker_that_has_lost_its_driver_together_with_an_actors_node_does_not_blame_that_node() {
    let (mut ctx, node) = (Context::sample_worker(), sample_node(2));
    ctx.set_health(&[node.into()], Health::GivenUp);
    assert!(!Isolation::default().may_explain_silence_of(&ctx, node));
    ctx.set_health(&[node.into(), ctx.driver_id().into()], Health::GivenUp);
    assert!(Isolation::default().may_explain_silence_of(&ctx, node));
}

#[test]
fn an_actor_with_no_restart_left_waits_out_its_nodes_silence_and_ends_with_its_death() {
    let mut creator = Creator::new(0);
    assert!(matches!(creator.after(10 * LEASE, Health::GivenUp), (ActorState::Unavailable(_), true)));
    assert!(matches!(creator.after(LEASE, Health::Healthy), (ActorState::At { .. }, true)));
    assert!(matches!(creator.after(LEASE, Health::Dead), (ActorState::Dead(_), false)));
    assert_eq!(creator.tasks.unfinished_count(), 0);
}

#[test]
fn a_claim_whose_answer_is_never_taken_ends_its_actor() {
    for is_taken in [false, true] {
        let Creator { ctx, objects, placement, tasks, actors, .. } = &mut Creator::new(0);
        let claim = NamedActor { actor: ctx.own_record(2), description: Blob::default() };
        let operation = actors.resolve_name(ctx, objects, "name".to_owned(), Some(claim.clone()));
        let existing = actors.look_up_or_claim("name".to_owned(), Some(claim.clone()));
        actors.on_name_resolved(ctx, objects, placement, tasks, operation, existing);
        assert_eq!(actors.look_up_or_claim("name".to_owned(), None).map(|named| named.actor), Some(claim.actor));
        if is_taken {
            actors.on_answer_taken(operation);
        }
        actors.forget_operation(ctx, objects, placement, tasks, operation);
        assert_eq!(actors.is_alive(claim.actor), is_taken);
    }
}

#[test]
fn nobody_is_given_an_actor_whose_creator_may_yet_be_halted_before_it_submits_the_constructor() {
    for is_submitted in [false, true] {
        let (mut ctx, mut actors) = (Context::sample_driver(), Actors::default());
        let [first, second] = [1, 2].map(|number| RecordId { owner: other_worker(number), serial: 1, item: 0 });
        for actor in [first, second] {
            let (operation, claim) = (ctx.open_operation(), Some(NamedActor { actor, description: Blob::default() }));
            actors.on_name_request(
                &mut ctx,
                NameRequest { asker: actor.owner, operation, name: "name".to_owned(), claim },
            );
        }
        assert!(matches!(ctx.take_sent_to_owners()[..], [(to, _)] if to == first.owner));
        if is_submitted {
            actors.confirm_name(&mut ctx, first)
        } else {
            actors.remove_name(first)
        }
        actors.review_name_requests(&mut ctx);
        let [(to, OwnerToOwner::ActorNameResolved { existing, .. })] = &ctx.take_sent_to_owners()[..] else {
            panic!("no answer")
        };
        assert_eq!((*to, existing.as_ref().map(|it| it.actor)), (second.owner, is_submitted.then_some(first)));
    }
}
