use std::sync::Arc;
use std::time::Duration;

use super::{Recovery, SearchResult};
use crate::owner::objects::{Objects, Readability};
use crate::owner::placement::Placement;
use crate::owner::samples::{sample_node, sample_submission, sample_template, stored_on, stored_result};
use crate::owner::session::{Context, HealthChanges, Reach};
use crate::owner::tasks::Tasks;
use crate::protocol::failure::Loss;
use crate::protocol::ids::{Attempt, AttemptId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::{AttemptReport, OwnerToNode, UnreadablePieces};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::task::{Kind, Returns, Template};
use crate::protocol::timing::{FLUSH_REPORTS_WITHIN, LOSS_DEADLINE, RERUN_DEADLINE};

/// A driver with the result of one task, whose replicas are on nodes 2 and 3.
struct SavedResult {
    ctx: Context,
    objects: Objects,
    placement: Placement,
    tasks: Tasks,
    recovery: Recovery,
    id: RecordId,
}

impl SavedResult {
    fn new(retries: u32) -> Self {
        Self::of(sample_template(Kind::Function, retries))
    }

    fn of(template: Arc<Template>) -> Self {
        let (mut ctx, pieces) = (Context::sample_driver(), template.returns.pieces());
        let (mut objects, mut placement, mut tasks) =
            (Objects::new(ctx.id()), Placement::default(), Tasks::new(ctx.id()));
        let (id, submission) = (ctx.own_record(1), sample_submission(template, Vec::new()));
        objects.create(id, pieces);
        tasks.submit(&mut ctx, &mut objects, &mut placement, id, submission, 0);
        tasks.launch_queued_tasks(&mut ctx, &mut objects, &mut placement);
        let attempt = tasks.in_flight().of(id.serial)[0];
        let locations = ReplicaLocations { pieces, ..ReplicaLocations::clone(&stored_on(0, [2, 3])) };
        let report = AttemptReport::new(attempt.attempt_id(id), stored_result(locations.into(), 0));
        tasks.on_attempt_ended(&mut ctx, &mut objects, &mut placement, attempt.node, report);
        Self { ctx, objects, placement, tasks, recovery: Recovery::default(), id }
    }

    fn set_health(&mut self, nodes: &[u32], health: Health) {
        self.ctx.set_health(&nodes.iter().map(|&number| sample_node(number).into()).collect::<Vec<_>>(), health);
        self.recovery.on_health_changed(&mut self.objects, HealthChanges::of_nodes(Reach::Less));
    }

    /// Returns the loss that a waiter is told of after this much time.
    fn loss_after(&mut self, time: Duration) -> Option<Loss> {
        let Self { ctx, objects, placement, tasks, recovery, id } = self;
        ctx.pass_time(time);
        recovery.tick_deadlines(ctx, objects);
        while recovery.has_records_to_examine(objects) {
            recovery.examine_one(ctx, objects, placement, tasks);
        }
        recovery.check_invariants(ctx);
        objects.check_invariants();
        objects.unavailable().loss(*id)
    }
}

#[test]
fn nothing_is_run_again_while_one_holder_answers() {
    let mut saved = SavedResult::new(1);
    saved.set_health(&[2], Health::Dead);
    assert_eq!((saved.loss_after(LOSS_DEADLINE), saved.recovery.reruns()), (None, 0));
}

#[test]
fn a_task_is_run_again_only_once_both_holders_are_given_up_on_and_not_if_one_is_back_before_it_is_sent() {
    let mut saved = SavedResult::new(1);
    saved.set_health(&[2, 3], Health::Suspect);
    assert_eq!((saved.loss_after(LOSS_DEADLINE / 2), saved.recovery.reruns()), (None, 0));
    saved.set_health(&[2, 3], Health::GivenUp);
    saved.objects.set_search_result(saved.id, Some(SearchResult::Incomplete));
    assert_eq!((saved.loss_after(LOSS_DEADLINE / 2), saved.recovery.reruns()), (None, 1));
    assert_eq!(saved.loss_after(RERUN_DEADLINE - LOSS_DEADLINE), Some(Loss::RerunTooSlow));
    saved.set_health(&[2], Health::GivenUp);
    assert_eq!(saved.loss_after(Duration::ZERO), None);
    assert!(saved.tasks.get(saved.id).is_some_and(|task| !task.is_unfinished()));
}

#[test]
fn a_result_that_a_drain_may_have_moved_to_a_suspect_is_not_made_again_until_that_is_given_up_on() {
    let mut saved = SavedResult::new(1);
    saved.ctx.set_member(2, MemberStatus::Draining);
    saved.set_health(&[2, 3], Health::Dead);
    for (health, reruns) in [(Health::Suspect, 0), (Health::GivenUp, 1)] {
        saved.set_health(&[4], health);
        for wait in [Duration::ZERO, Duration::ZERO, FLUSH_REPORTS_WITHIN, Duration::ZERO] {
            assert_eq!(saved.loss_after(wait), None);
            saved.recovery.search.tick(&mut saved.ctx, &mut saved.objects);
        }
        assert_eq!(saved.recovery.reruns(), reruns);
    }
}

#[test]
fn an_idempotent_task_is_run_again_once_both_holders_are_suspect_and_its_waiters_are_told_if_that_is_too_slow() {
    let template = Template { is_idempotent: true, ..Template::clone(&sample_template(Kind::Function, 1)) };
    let mut saved = SavedResult::of(template.into());
    saved.set_health(&[2, 3], Health::Suspect);
    assert_eq!(saved.loss_after(Duration::ZERO), None);
    assert!(saved.tasks.is_unfinished(saved.id));
    assert_eq!((saved.loss_after(RERUN_DEADLINE), saved.recovery.reruns()), (Some(Loss::RerunTooSlow), 1));
}

#[test]
fn a_loss_is_declared_at_the_deadline_and_ends_when_a_holder_is_back() {
    let mut saved = SavedResult::new(0);
    saved.set_health(&[2, 3], Health::Suspect);
    assert_eq!(saved.loss_after(LOSS_DEADLINE / 2), None);
    assert_eq!(saved.loss_after(LOSS_DEADLINE / 2), Some(Loss::Unreachable));
    saved.set_health(&[2], Health::Suspect);
    assert_eq!(saved.loss_after(Duration::ZERO), None);
    assert!(matches!(saved.objects.readability(&saved.ctx, saved.id.object(0)), Readability::Readable));
}

#[test]
fn a_stalled_replica_that_comes_back_only_to_be_found_damaged_keeps_its_deadline() {
    let mut saved = SavedResult::new(1);
    let (node, attempt_id) = (sample_node(3), AttemptId { record: saved.id, attempt: Attempt(0) });
    let report = |saved: &mut SavedResult, pieces| {
        let (unreadable_for, disk_unreadable_for) = Default::default();
        let report = UnreadablePieces { attempt_id, pieces, unreadable_for, disk_unreadable_for };
        saved.recovery.on_unreadable(&saved.ctx, &mut saved.objects, node, vec![report]);
    };
    saved.set_health(&[2], Health::Dead);
    report(&mut saved, Vec::from_iter(Some(0..1)));
    assert_eq!(saved.loss_after(LOSS_DEADLINE / 2), None);
    report(&mut saved, Vec::new());
    assert_eq!(saved.loss_after(Duration::ZERO), None);
    saved.recovery.on_damaged_pieces(&mut saved.objects, node, attempt_id, vec![0]);
    assert_eq!(saved.loss_after(Duration::ZERO), None);
    assert_eq!(saved.loss_after(RERUN_DEADLINE - LOSS_DEADLINE / 2), Some(Loss::RerunTooSlow));
}

#[test]
fn a_trimmed_piece_is_computed_again_only_when_a_read_asks_for_it() {
    let template = Template { returns: Returns::Fixed(2), ..Template::clone(&sample_template(Kind::Function, 1)) };
    let mut saved = SavedResult::of(template.into());
    let freed = saved.id.object(1);
    saved.objects.release(&saved.ctx, freed.span());
    while saved.objects.has_gc_candidates() {
        assert_eq!(saved.objects.next_unreferenced(&saved.ctx), None);
    }
    saved.objects.trim_records(&mut saved.ctx);
    saved.objects.add_refs_for_worker(&saved.ctx, &[freed.span()]);
    for health in [Health::Healthy, Health::Suspect, Health::Healthy] {
        saved.set_health(&[2, 3], health);
        saved.objects.examine_soon(saved.id);
        assert_eq!((saved.loss_after(Duration::ZERO), saved.recovery.reruns()), (None, 0));
    }
    let SavedResult { ctx, objects, placement, tasks, recovery, .. } = &mut saved;
    recovery.on_locate(ctx, objects, placement, tasks, ctx.id(), freed);
    assert!(saved.tasks.is_unfinished(saved.id));
}

#[test]
fn a_search_that_is_repeated_for_a_late_node_asks_again_only_one_that_withheld_its_answer_unless_no_task_is_kept() {
    for (retries, answers_from, asked_again) in [(1, 1, [vec![], vec![4]]), (0, 2, [vec![1, 4], vec![1, 4]])] {
        let mut saved = SavedResult::new(retries);
        saved.set_health(&[2, 3], Health::Dead);
        saved.loss_after(Duration::ZERO);
        let SavedResult { ctx, objects, recovery: Recovery { search, .. }, id, .. } = &mut saved;
        for (nth, expected) in [vec![1, 4]].into_iter().chain(asked_again).enumerate() {
            search.tick(ctx, objects);
            let mut asked = Vec::new();
            for (node, message) in ctx.take_sent_to_nodes() {
                match message {
                    OwnerToNode::FindReplicas(_) => asked.push(node.machine()),
                    OwnerToNode::FlushReports(round) if node != sample_node(4) || nth >= answers_from => {
                        search.on_answer(node, round);
                    }
                    _ => {}
                }
            }
            ctx.pass_time(FLUSH_REPORTS_WITHIN);
            search.tick(ctx, objects);
            asked.sort_unstable();
            let result = if nth == 2 { SearchResult::Complete } else { SearchResult::Incomplete };
            assert_eq!((asked, objects[*id].search_result()), (expected, Some(result)), "round {nth}");
        }
    }
}
