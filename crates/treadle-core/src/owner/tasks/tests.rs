use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::lineage::as_held;
use super::{TaskEvent, Tasks};
use crate::owner::objects::{DeclaredLoss, Objects, RecordState, Watcher};
use crate::owner::placement::Placement;
use crate::owner::samples::{
    inline_result, sample_node, sample_record, sample_submission, sample_template, stored_on, stored_result,
};
use crate::owner::session::Context;
use crate::owner::types::{Status, Submission, Target};
use crate::protocol::failure::{Failure, Loss, lost};
use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId, Span};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{ActorState, AttemptReport, AttemptResult, ChildPolicy, OwnerToNode, ReadMiss};
use crate::protocol::task::{Kind, Returns, Strategy, Template};
use crate::protocol::timing::{GIVE_UP_AFTER, LOSS_DEADLINE};

/// A driver in a cluster of four nodes with one CPU each.
struct Submitter {
    ctx: Context,
    objects: Objects,
    placement: Placement,
    tasks: Tasks,
}

impl Submitter {
    fn new() -> Self {
        let ctx = Context::sample_driver();
        Self { objects: Objects::new(ctx.id()), placement: Placement::default(), tasks: Tasks::new(ctx.id()), ctx }
    }

    fn submit(&mut self, submission: Submission) -> RecordId {
        let Self { ctx, objects, placement, tasks } = self;
        let serial = ctx.reserve_serials(1).start;
        objects.create(ctx.own_record(serial), 1);
        tasks.submit(ctx, objects, placement, ctx.own_record(serial), submission, 0);
        ctx.own_record(serial)
    }

    fn submit_function(&mut self, retries: u32, inputs: &[RecordId]) -> RecordId {
        let inputs = inputs.iter().map(|input| input.object(0)).collect();
        self.submit(sample_submission(sample_template(Kind::Function, retries), inputs))
    }

    fn submit_idempotent(&mut self, retries: u32) -> RecordId {
        let template = Template { is_idempotent: true, ..Template::clone(&sample_template(Kind::Function, retries)) };
        self.submit(sample_submission(template.into(), Vec::new()))
    }

    /// Does what the `Owner`'s poll would do for tasks, and returns the attempts that were sent.
    fn poll(&mut self) -> Vec<(NodeId, AttemptId)> {
        let Self { ctx, objects, placement, tasks } = self;
        while objects.has_fired_watchers() || tasks.has_tasks_to_advance() || tasks.input_lists().has_lists_to_examine()
        {
            match objects.next_fired_watcher() {
                Some((input, Watcher::Task(serial))) => {
                    tasks.on_inline_input_changed(ctx, objects, placement, ctx.own_record(serial), input)
                }
                Some((input, Watcher::InputList(list))) => tasks.on_listed_input_changed(ctx, objects, list, input),
                _ => {}
            }
            tasks.examine_one_input_list(ctx, objects);
            tasks.advance_one(ctx, objects, placement);
        }
        tasks.launch_queued_tasks(ctx, objects, placement);
        tasks.send_calls(ctx, objects, placement);
        tasks.check_invariants(ctx, objects, placement);
        let mut attempts = Vec::new();
        for (node, message) in ctx.take_sent_to_nodes() {
            let OwnerToNode::RunTasks { specs, .. } = message else { continue };
            attempts.extend(
                specs.iter().map(|it| (node, AttemptId { record: ctx.own_record(it.serial), attempt: it.attempt })),
            );
        }
        attempts
    }

    fn only_attempt(&mut self) -> (NodeId, AttemptId) {
        let sent = self.poll();
        assert_eq!(sent.len(), 1, "{sent:?}");
        sent[0]
    }

    fn report(&mut self, (node, attempt_id): (NodeId, AttemptId), result: AttemptResult) {
        let Self { ctx, objects, placement, tasks } = self;
        tasks.on_attempt_ended(ctx, objects, placement, node, AttemptReport::new(attempt_id, result));
    }

    fn set_health(&mut self, node: NodeId, health: Health) {
        let Self { ctx, objects, placement, tasks } = self;
        ctx.set_health(&[node.into()], health);
        placement.update_candidates(ctx);
        tasks.on_node_health_changed(ctx, objects, placement);
    }

    fn status(&self, id: RecordId) -> Status {
        self.objects.status(&self.ctx, id)
    }
}

fn crash() -> AttemptResult {
    AttemptResult::Failed { failure: Failure::WorkerCrashed { reason: String::new() }, retryable: true }
}

#[test]
fn a_task_starts_only_when_its_inputs_are_saved_and_leaves_nothing_behind() {
    let mut driver = Submitter::new();
    let first = driver.submit_function(0, &[]);
    let readers = [(); 3].map(|()| driver.submit_function(0, &[first]));
    let attempt = driver.only_attempt();
    driver.report(attempt, inline_result("input"));
    driver.poll().into_iter().for_each(|attempt| driver.report(attempt, inline_result("output")));
    assert!(driver.poll().is_empty() && readers.iter().all(|&reader| driver.status(reader) == Status::Saved));
    assert_eq!((driver.tasks.backlog_bytes(), driver.tasks.input_lists().len()), (0, 0));
    assert!(!driver.objects[first].is_pinned());
}

#[test]
fn a_task_fails_when_its_retries_are_spent_and_its_dependents_fail_without_running() {
    let mut driver = Submitter::new();
    let first = driver.submit_function(2, &[]);
    let dependent = driver.submit_function(2, &[first]);
    for _ in 0..3 {
        let attempt = driver.only_attempt();
        driver.report(attempt, crash());
    }
    assert!(driver.poll().is_empty());
    assert!(matches!(driver.status(first), Status::Failed(_)) && driver.status(dependent) == driver.status(first));
}

#[test]
fn a_task_moves_off_a_suspect_node_only_if_it_is_handed_back_or_given_up_on() {
    for is_handed_back in [true, false] {
        let mut driver = Submitter::new();
        driver.ctx.set_member(1, MemberStatus::Draining);
        driver.submit_function(1, &[]);
        let first = driver.only_attempt();
        driver.set_health(first.0, Health::Suspect);
        assert!(matches!(driver.ctx.take_sent_to_nodes()[..], [(_, OwnerToNode::RecallIfUnstarted(_))]));
        assert!(driver.poll().is_empty());
        if is_handed_back {
            driver.report(first, AttemptResult::NotStarted);
        } else {
            driver.set_health(first.0, Health::GivenUp);
            let sent = driver.ctx.take_sent_to_nodes();
            assert!(matches!(sent[..], [(_, OwnerToNode::Cancel { children: ChildPolicy::Superseded, .. })]));
        }
        let second = driver.only_attempt();
        driver.report(second, AttemptResult::NotStarted);
        assert_ne!(driver.only_attempt().0, first.0);
        assert_eq!(driver.tasks.counter().progress().total().repeated, u64::from(!is_handed_back));
    }
}

#[test]
fn a_task_on_a_degraded_node_is_started_again_only_once_its_result_has_stalled() {
    let mut driver = Submitter::new();
    driver.ctx.set_member(1, MemberStatus::Draining);
    driver.submit_function(1, &[]);
    let (node, attempt_id) = driver.only_attempt();
    driver.ctx.avoid_nodes([node].into_iter().collect());
    driver.set_health(node, Health::Healthy);
    assert!(driver.poll().is_empty());
    let Submitter { ctx, objects, placement, tasks } = &mut driver;
    tasks.on_result_stalled(ctx, objects, placement, attempt_id);
    assert_ne!(driver.only_attempt().0, node);
}

#[test]
fn a_straggler_costs_no_retry_and_only_the_first_result_counts() {
    let mut driver = Submitter::new();
    driver.ctx.set_member(1, MemberStatus::Draining);
    let task = driver.submit_idempotent(1);
    let straggler = driver.only_attempt();
    driver.set_health(straggler.0, Health::Suspect);
    let speculative = driver.only_attempt();
    assert!(speculative.0 != straggler.0 && driver.tasks.get(task).is_some_and(|task| task.retries_left == 1));
    driver.report(straggler, inline_result("first"));
    driver.report(speculative, inline_result("second"));
    assert!(driver.poll().is_empty() && driver.objects[task].piece(0).is_some_and(|piece| piece == "first"));
}

#[test]
fn a_speculative_attempt_that_fails_is_not_retried_beside_the_first() {
    let raised = AttemptResult::Failed { failure: Failure::Raised(Vec::new().into()), retryable: true };
    for failure in [raised, crash()] {
        let mut driver = Submitter::new();
        driver.ctx.set_member(1, MemberStatus::Draining);
        let task = driver.submit_idempotent(1);
        let straggler = driver.only_attempt();
        driver.set_health(straggler.0, Health::Suspect);
        let speculative = driver.only_attempt();
        driver.report(speculative, failure);
        assert!(driver.poll().is_empty());
        driver.set_health(straggler.0, Health::GivenUp);
        let retry = driver.only_attempt();
        driver.report(retry, inline_result("done"));
        assert_eq!(driver.status(task), Status::Saved);
    }
}

#[test]
fn an_owner_tells_an_attempt_that_raised_from_one_that_was_lost_until_the_task_fails_for_good() {
    use crate::owner::samples::other_worker;
    use crate::protocol::task::{Fate, Prospect};
    let raised = || AttemptResult::Failed { failure: Failure::Raised(Vec::new().into()), retryable: true };
    for (last_result, fates) in
        [(inline_result("done"), [Fate::Raised, Fate::Lost, Fate::Counted]), (crash(), [Fate::Counted; 3])]
    {
        let mut driver = Submitter::new();
        driver.submit_function(2, &[]);
        let attempts = [raised(), crash(), last_result].map(|result| {
            let attempt = driver.only_attempt();
            assert_eq!(
                driver.tasks.fate_of(&driver.objects, attempt.1, other_worker(1)),
                (Fate::Running, Prospect::Undecided)
            );
            driver.report(attempt, result);
            let Submitter { ctx, objects, placement, tasks } = &mut driver;
            tasks.advance_one(ctx, objects, placement);
            ctx.pass_time(GIVE_UP_AFTER / 4);
            tasks.start_checking_parked_tasks();
            while tasks.has_parked_tasks_to_check() {
                tasks.check_one_parked_task(ctx, objects, placement);
            }
            attempt.1
        });
        assert_eq!(attempts.map(|it| driver.tasks.fate_of(&driver.objects, it, other_worker(1)).0), fates);
    }
}

#[test]
fn an_attempt_gives_back_the_room_that_it_took_even_if_a_soft_affinity_has_given_way_since() {
    let mut driver = Submitter::new();
    let strategy = Strategy::OnNode { node: sample_node(2), soft: true };
    let template = Template { strategy, is_idempotent: true, ..Template::clone(&sample_template(Kind::Function, 1)) };
    let task = driver.submit(sample_submission(template.into(), Vec::new()));
    let straggler = driver.only_attempt();
    driver.set_health(straggler.0, Health::Suspect);
    let speculative = driver.only_attempt();
    driver.report(straggler, AttemptResult::NoWorker);
    driver.report(speculative, inline_result("done"));
    assert!(driver.poll().is_empty() && driver.status(task) == Status::Saved);
}

#[test]
fn a_task_that_is_cancelled_while_its_speculative_attempt_is_queued_is_not_sent_again() {
    let mut driver = Submitter::new();
    driver.ctx.set_member(1, MemberStatus::Draining);
    let task = driver.submit_idempotent(1);
    let straggler = driver.only_attempt();
    driver.set_health(straggler.0, Health::Suspect);
    let Submitter { ctx, objects, placement, tasks } = &mut driver;
    tasks.cancel(ctx, objects, placement, task, false, ChildPolicy::Spared).expect("it is a function");
    assert!(driver.poll().is_empty());
    driver.set_health(straggler.0, Health::GivenUp);
    assert_eq!(driver.status(task), Status::Failed(Failure::Cancelled { task }.into()));
}

#[test]
fn a_transient_loss_of_an_input_blocks_a_task_until_the_input_is_back() {
    let mut driver = Submitter::new();
    let input = driver.submit_function(0, &[]);
    let attempt = driver.only_attempt();
    driver.report(attempt, stored_result(stored_on(0, [2, 3]), 0));
    driver.objects.declare_lost(&mut driver.ctx, input, DeclaredLoss::Whole(Loss::Unreachable));
    let reader = driver.submit_function(0, &[input]);
    assert!(driver.poll().is_empty());
    assert_eq!(driver.status(reader), Status::Failed(lost(input.object(0), Loss::Unreachable)));
    driver.objects.mark_available(&mut driver.ctx, input);
    assert_eq!((driver.only_attempt().1.record, driver.status(reader)), (reader, Status::Pending));
}

#[test]
fn a_reader_looks_only_at_the_inputs_that_are_unavailable_just_now() {
    let mut driver = Submitter::new();
    let inputs = [(); 3].map(|()| driver.submit_function(0, &[]));
    driver.poll().into_iter().for_each(|attempt| driver.report(attempt, stored_result(stored_on(0, [2, 3]), 0)));
    let reader = driver.submit_function(0, &inputs);
    driver.only_attempt();
    let Submitter { ctx, objects, tasks, .. } = &mut driver;
    let looked_at = |objects: &Objects| {
        Vec::from_iter(tasks.input_lists.unavailable_inputs(objects, &tasks.table[reader]).map(|it| it.record))
    };
    assert_eq!(looked_at(objects), []);
    [2, 1].into_iter().for_each(|nth| objects.mark_unavailable(ctx.now(), inputs[nth], ctx.now()));
    assert_eq!(looked_at(objects), inputs[1..]);
    objects.mark_available(ctx, inputs[1]);
    assert_eq!(looked_at(objects), inputs[2..]);
}

#[test]
fn a_rerun_replaces_the_replicas_only_if_it_made_the_same_bytes() {
    for (digest, accepted_attempt) in [(7, 1), (8, 0)] {
        let mut driver = Submitter::new();
        let task = driver.submit_function(1, &[]);
        let attempt = driver.only_attempt();
        driver.report(attempt, stored_result(stored_on(0, [2, 3]), 7));
        let Submitter { ctx, objects, placement, tasks } = &mut driver;
        objects.mark_unavailable(ctx.now(), task, ctx.now());
        tasks.rerun(ctx, objects, placement, task);
        let attempt = driver.only_attempt();
        driver.report(attempt, stored_result(stored_on(1, [1, 4]), digest));
        assert_eq!(driver.objects[task].locations().map(|it| it.attempt), Some(Attempt(accepted_attempt)));
        assert_eq!(driver.tasks.get(task).is_some(), digest == 7);
    }
}

#[test]
fn calls_keep_their_order_across_a_restart_and_a_call_that_may_have_run_is_not_sent_again() {
    let (mut driver, actor, template) = (Submitter::new(), sample_record(1), sample_template(Kind::Method, 0));
    driver.objects.add_refs(&driver.ctx, &[actor.span(0..1)]);
    let call = || Submission { target: Target::Actor(actor), ..sample_submission(template.clone(), Vec::new()) };
    let calls = [(); 3].map(|()| driver.submit(call()));
    driver.tasks.on_actor_state(actor, ActorState::At { node: sample_node(2), epoch: Attempt(0) });
    let sent = driver.poll();
    driver.tasks.on_actor_state(actor, ActorState::At { node: sample_node(3), epoch: Attempt(1) });
    let later = driver.submit(call());
    for nth in [2, 0, 1] {
        assert!(driver.poll().is_empty(), "a call overtook one that is in flight to the old instance");
        driver.report(sent[nth], AttemptResult::ActorGone { may_have_run: nth == 0 });
    }
    let sent_again: Vec<_> = driver.poll().into_iter().map(|(_, attempt_id)| attempt_id.record).collect();
    assert_eq!(sent_again, [calls[1], calls[2], later]);
    assert!(matches!(driver.status(calls[0]), Status::Failed(_)));
}

#[test]
fn an_item_with_one_replica_on_a_suspect_node_is_never_recorded_as_failed() {
    let mut driver = Submitter::new();
    let strategy = Strategy::OnNode { node: sample_node(2), soft: true };
    let template =
        Template { returns: Returns::Stream, strategy, ..Template::clone(&sample_template(Kind::Function, 1)) };
    let task = driver.submit(sample_submission(template.into(), Vec::new()));
    let (node, attempt_id) = driver.only_attempt();
    let item = |item| AttemptId { record: RecordId { item, ..task }, ..attempt_id };
    driver.report((node, item(1)), inline_result("first"));
    driver.set_health(node, Health::Suspect);
    let mut locations = stored_on(attempt_id.attempt.0, [2, 3]);
    Arc::make_mut(&mut locations).set_holders(0, [node].into_iter().collect());
    driver.report((node, item(2)), stored_result(locations, 0));
    assert_eq!(driver.status(item(2).record), Status::Saved);
}

#[test]
fn a_miss_does_not_add_to_one_that_came_before_an_attempt_that_had_its_inputs() {
    let mut driver = Submitter::new();
    let input = driver.submit_function(0, &[]);
    let attempt = driver.only_attempt();
    driver.report(attempt, inline_result("input"));
    let reader = driver.submit_function(1, &[input]);
    let miss = |sought_for| {
        AttemptResult::InputMissing(ReadMiss {
            object: input.object(0),
            sought_for,
            cut_off: false,
            lacks_memory: false,
        })
    };
    let raised = AttemptResult::Failed { failure: Failure::Raised(Bytes::new().into()), retryable: true };
    for result in [miss(GIVE_UP_AFTER), raised, miss(Duration::ZERO)] {
        let attempt = driver.only_attempt();
        driver.report(attempt, result);
        let Submitter { ctx, objects, placement, tasks } = &mut driver;
        while objects.next_event().is_some() {}
        if let Some(TaskEvent::InputMissed(missed)) = tasks.next_event() {
            tasks.retry_after_miss(ctx, objects, placement, missed);
        }
        assert_eq!(objects.status(ctx, reader), Status::Pending);
        ctx.pass_time((LOSS_DEADLINE - GIVE_UP_AFTER) / 2);
        tasks.start_checking_parked_tasks();
        tasks.check_one_parked_task(ctx, objects, placement);
    }
    driver.only_attempt();
}

#[test]
fn finished_tasks_that_share_the_refs_inside_their_arguments_count_them_once() {
    let mut driver = Submitter::new();
    let put = driver.objects.put(&mut driver.ctx, Bytes::from("value"), Vec::new(), true);
    let nested = vec![put.span(); 10_000];
    for _ in 0..3 {
        driver.submit(Submission {
            nested: nested.clone(),
            ..sample_submission(sample_template(Kind::Function, 1), Vec::new())
        });
        let attempt = driver.only_attempt();
        driver.report(attempt, stored_result(stored_on(0, [2, 3]), 0));
    }
    assert_eq!(driver.tasks.table.totals().lineage_bytes / size_of_val(&nested[..]), 1);
}

#[test]
fn the_search_for_actors_does_not_follow_a_long_chain_of_refs_to_its_end() {
    let Submitter { mut ctx, mut objects, .. } = Submitter::new();
    let mut chain: Vec<Span> = Vec::new();
    for serial in ctx.reserve_serials(1000) {
        let id = ctx.own_record(serial);
        objects.create(id, 1);
        objects.move_refs_into(id, Vec::from_iter(chain.last().copied()));
        objects.resolve(&mut ctx, id, RecordState::Value(Bytes::new()));
        chain.push(id.span(0..1));
    }
    assert_eq!([10, 999].map(|length| as_held(&objects, chain[length]).is_weak()), [false, true]);
}

#[test]
fn an_item_that_goes_out_of_reach_after_a_repetition_has_passed_it_can_still_be_computed_again() {
    let mut driver = Submitter::new();
    let template = Template { returns: Returns::Stream, ..Template::clone(&sample_template(Kind::Function, 1)) };
    let task = driver.submit(sample_submission(Arc::new(template), Vec::new()));
    let item = RecordId { item: 1, ..task };
    let yield_item = |driver: &mut Submitter| {
        let (node, attempt_id) = driver.only_attempt();
        let result = stored_result(stored_on(attempt_id.attempt.0, [2, 3]), 7);
        driver.report((node, AttemptId { record: item, ..attempt_id }), result);
        (node, attempt_id)
    };
    yield_item(&mut driver);
    let Submitter { ctx, objects, placement, tasks } = &mut driver;
    tasks.repeat_running_stream(ctx, objects, placement, task);
    let repetition = yield_item(&mut driver);
    driver.objects.mark_unavailable(driver.ctx.now(), item, driver.ctx.now());
    driver.report(repetition, inline_result("the end"));
    assert!(driver.objects[item].has_task());
}
