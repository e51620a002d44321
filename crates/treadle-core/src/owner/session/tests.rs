use std::iter;
use std::sync::Arc;

use super::Session;
use super::context::Context;
use super::inbound::Inbound;
use super::outbox::OutgoingTask;
use crate::Set;
use crate::owner::samples::{at_second, other_worker, sample_member, sample_node, sample_template};
use crate::owner::types::Effect;
use crate::protocol::ids::{Attempt, AttemptId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{OwnerToNode, TaskSpec};
use crate::protocol::task::{Kind, Template};
use crate::protocol::timing::GIVE_UP_AFTER;

fn send_task(ctx: &mut Context, serial: u64, template: &Arc<Template>) {
    let (attempt, arguments) = Default::default();
    let spec = TaskSpec {
        serial,
        attempt,
        depth: 0,
        may_spill_back: false,
        must_run_alone: false,
        is_list_ready: false,
        given_actors: Box::default(),
        arguments,
        inputs: None,
    };
    let task =
        OutgoingTask { spec, template, inline_bytes: 0, call: None, restarted: false, restores: None, is_retry: false };
    ctx.send_task(sample_node(2), task, || (None, false));
}

#[test]
fn a_message_about_a_task_never_overtakes_it_and_a_definition_does_not_split_its_batch() {
    let (mut ctx, template) = (Context::sample_driver(), sample_template(Kind::Function, 0));
    send_task(&mut ctx, 1, &template);
    ctx.send_job(sample_node(2));
    send_task(&mut ctx, 2, &template);
    let attempt_id = AttemptId { record: ctx.own_record(2), attempt: Attempt(0) };
    ctx.send_to_node(sample_node(2), OwnerToNode::RecallAttempt(attempt_id));
    let sent: Vec<_> = ctx.take_sent_to_nodes().into_iter().map(|(_, message)| message).collect();
    let [OwnerToNode::DefineJob(_), OwnerToNode::RunTasks { specs, .. }, OwnerToNode::RecallAttempt(_)] = &sent[..]
    else {
        panic!("{sent:?}")
    };
    assert_eq!(specs.len(), 2);
}

#[test]
fn a_task_that_is_still_in_a_batch_counts_as_unacknowledged() {
    let mut ctx = Context::sample_driver();
    send_task(&mut ctx, 7, &sample_template(Kind::Function, 0));
    let expected = AttemptId { record: ctx.own_record(7), attempt: Attempt(0) };
    assert_eq!(ctx.unacknowledged_attempts(sample_node(2)), [expected]);
}

#[test]
fn a_driver_is_warned_that_its_job_has_ended_unless_it_asked_for_that() {
    for says_goodbye in [false, true] {
        let (mut ctx, mut session) = (Context::sample_driver(), Session::new(sample_member(1, 1)));
        if says_goodbye {
            session.say_goodbye(&mut ctx);
        }
        session.on_declared_dead(&mut ctx);
        assert_eq!(ctx.take_output().0.iter().any(|effect| matches!(effect, Effect::Warn(_))), !says_goodbye);
    }
}

#[test]
fn a_driver_that_moves_after_its_goodbye_is_not_warned_that_its_job_has_ended() {
    let (mut ctx, mut session) = (Context::sample_driver(), Session::new(sample_member(1, 1)));
    session.say_goodbye(&mut ctx);
    session.on_reattached(&mut ctx, sample_member(2, 1));
    session.on_declared_dead(&mut ctx);
    assert!(!ctx.take_output().0.iter().any(|effect| matches!(effect, Effect::Warn(_))));
}

#[test]
fn a_driver_whose_node_does_not_answer_asks_to_move_and_can_then_reach_nobody() {
    let (mut ctx, mut session) = (Context::sample_driver(), Session::new(sample_member(1, 1)));
    session.send_watch_request(&mut ctx, Set::default(), iter::empty());
    ctx.pass_time(GIVE_UP_AFTER);
    session.tick(&mut ctx);
    assert!(ctx.take_output().0.iter().any(|effect| matches!(effect, Effect::Reattach(..))));
    assert!(ctx.has_no_node() && ctx.health(sample_node(3)) == Health::GivenUp);
    assert_eq!(ctx.last_known_good(sample_node(3)), at_second(0));

    session.on_reattached(&mut ctx, sample_member(2, 1));
    assert_eq!([1, 3].map(|number| ctx.health(sample_node(number))), [Health::Suspect, Health::Healthy]);
    session.check_invariants(&ctx);
}

#[test]
fn a_driver_whose_node_has_left_tries_its_address_last() {
    let (mut ctx, mut session) = (Context::sample_driver(), Session::new(sample_member(1, 1)));
    session.on_reattached(&mut ctx, sample_member(2, 1));
    ctx.set_member(2, MemberStatus::Dead);
    session.on_link_broken(&mut ctx);
    let is_tried_last = |effect: &Effect| matches!(effect, Effect::Reattach(nodes, _) if nodes.last().is_some_and(|it| it.id == sample_node(2)));
    assert!(ctx.take_output().0.iter().any(is_tried_last));
}

#[test]
fn the_inbound_queue_hands_out_a_bounded_weight_in_each_poll() {
    let mut session = Session::new(sample_member(1, 1));
    (0..100_000).for_each(|nth| session.queue_inbound(Inbound::OwnerDied(other_worker(nth))));
    let handled = iter::from_fn(|| session.next_inbound()).count();
    assert!(handled > 0 && session.has_inbound());
    session.renew_inbound_allowance();
    assert!(matches!(session.next_inbound(), Some(Inbound::OwnerDied(next)) if next.nth() as usize == handled));
}

#[test]
fn neither_bytes_nor_old_answers_hide_that_a_link_lags() {
    let (mut ctx, mut session) = (Context::sample_driver(), Session::new(sample_member(1, 1)));
    ctx.is_remote = true;
    (0..2).for_each(|_| session.send_watch_request(&mut ctx, Set::default(), iter::empty()));
    ctx.pass_time(GIVE_UP_AFTER);
    session.on_watch_request_answered(&mut ctx);
    session.on_sign_of_life(&mut ctx, true);
    session.tick(&mut ctx);
    assert!(ctx.is_out_of_touch() && !ctx.has_no_node());

    session.on_watch_request_answered(&mut ctx);
    assert!(!ctx.is_out_of_touch());
}
