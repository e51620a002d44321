//! Why a future is pending, and what has run. Nothing is stored here for either question: whoever knows is asked.
//!
//! An explanation is one link of a chain, and names whom to ask for the next link. These questions have no deadline,
//! because silence is itself an answer. The caller forgets the operation when it has waited long enough.

use crate::owner::objects::{Objects, Watcher};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::tasks::{Task, TaskState, Tasks};
use crate::owner::types::{Status, Step};
use crate::owner::worker::Worker;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, OperationId, RecordId};
use crate::protocol::message::{ExplainTarget, Explanation, ListingOf, OwnerToNode, OwnerToOwner, PendingReason};
use crate::protocol::task::Strategy;

/// The most records that a worker looks through for the one that its task is blocked on.
const SEARCH_LIMIT: usize = 100_000;

/// Asks another process or a node. The answer is an [`Answer::Explanation`].
pub fn ask_for_explanation(ctx: &mut Context, target: ExplainTarget) -> Step {
    let operation = ctx.open_operation();
    match target {
        ExplainTarget::Node(node, attempt_id) => ctx.send_to_node(node, OwnerToNode::Explain(operation, attempt_id)),
        ExplainTarget::Owner(RecordId { owner, .. }) | ExplainTarget::Worker(owner, _) => {
            ctx.send_to_owner(owner, OwnerToOwner::Explain(operation, target));
        }
    }
    Step::Pending(operation)
}

/// Asks a node for the latest of this job's first `before` attempts that ended there. The answer is an [`Answer::History`].
pub fn ask_for_history(ctx: &mut Context, node: NodeId, before: u64) -> Step {
    let (operation, job) = (ctx.open_operation(), ctx.job_id());
    ctx.send_to_node(node, OwnerToNode::AskHistory { operation, job, before });
    Step::Pending(operation)
}

pub fn ask_for_listing(ctx: &mut Context, node: NodeId, what: ListingOf) -> Step {
    let (operation, job) = (ctx.open_operation(), ctx.job_id());
    ctx.send_to_node(node, OwnerToNode::AskListing { operation, job, what });
    Step::Pending(operation)
}

pub fn explain_as_owner(
    ctx: &Context,
    objects: &Objects,
    placement: &Placement,
    tasks: &Tasks,
    record: RecordId,
) -> Explanation {
    let id = record.task();
    let task = tasks.get(id);
    // A task that is being run again, or an actor that is being restarted, has a ready record and yet holds others up.
    let explanation = match task.filter(|task| !matches!(task.state(), TaskState::ActorRunning | TaskState::Lineage)) {
        Some(task) => explain_task(ctx, objects, placement, tasks, id, task),
        None if objects.status(ctx, record) == Status::Pending => Explanation::of(PendingReason::InTransit),
        None => Explanation::of(PendingReason::Ready),
    };
    Explanation { name: task.map(|task| task.template.name.clone()), ..explanation }
}

fn explain_task(
    ctx: &Context,
    objects: &Objects,
    placement: &Placement,
    tasks: &Tasks,
    id: RecordId,
    task: &Task,
) -> Explanation {
    let sent_to =
        |node, attempt_id| Explanation::of(PendingReason::SentOnward).see(Some(ExplainTarget::Node(node, attempt_id)));
    let waits_for = |reason, record| Explanation::of(reason).see(Some(ExplainTarget::Owner(record)));
    if let Some(attempt) = tasks.in_flight().of(id.serial).last() {
        return sent_to(attempt.node, attempt.attempt_id(id));
    }
    let is_pending = |input: &RecordId| objects.status(ctx, *input) == Status::Pending;
    let inline = task.inline_inputs().iter().map(|input| input.record).filter(is_pending);
    let mut listed = task.input_list().map_or(&[][..], |it| tasks.input_lists().unread(it)).iter().copied();
    let first = tasks.sought_input(objects, task).map(|it| it.record).or(listed.next());
    let inputs = inline.chain(first).chain(listed.take(SEARCH_LIMIT).filter(is_pending));
    // A stage that waits for room runs a few tasks meanwhile, and those are not what holds its reader up.
    let is_held = |input: &RecordId| {
        tasks.get(*input).is_some_and(|it| tasks.room().wait_of(&it.template, input.serial).is_some())
    };
    let held = tasks.room().has_held_tasks().then(|| inputs.clone().find(is_held)).flatten();
    let inputs = held.into_iter().chain(inputs.filter(|&input| Some(input) != held));
    let explanation = Explanation::of(PendingReason::WaitingForInput).awaiting_all(inputs);
    if explanation.next.is_some() {
        return explanation;
    }
    if let Some(actor) = task.target.actor() {
        let mut calls = tasks.calls().calls_to_running_actor(actor).map(|serial| ctx.own_record(serial));
        return match calls.find(|&call| tasks.is_unfinished(call)) {
            None => waits_for(PendingReason::WaitingForActor, actor),
            Some(first) if first == id => Explanation::of(PendingReason::InTransit),
            Some(first) => waits_for(PendingReason::WaitingForEarlierCall, first),
        };
    }
    if let Strategy::OnNode { node, soft: false } = task.template.strategy
        && ctx.is_given_up(node)
    {
        return sent_to(node, AttemptId { record: id, attempt: Attempt(task.attempts) });
    }
    if let Some(group) = placement.groups().awaited_by(&task.template.resources) {
        return waits_for(PendingReason::WaitingForGroup, group);
    }
    if let Some((what, since)) = tasks.room().wait_of(&task.template, id.serial) {
        return Explanation::of(PendingReason::WaitingForRoom(what)).lasting(since.map(|since| ctx.now() - since));
    }
    let resources = task.template.resources.clone();
    match placement.infeasible_for(ctx.now(), &task.template) {
        Some(waited) => {
            Explanation::of(PendingReason::Infeasible(resources, task.template.label_selector.clone())).lasting(waited)
        }
        None => Explanation::of(PendingReason::WaitingForResources(resources)),
    }
}

pub fn explain_as_worker(ctx: &Context, objects: &Objects, worker: &Worker, attempt_id: AttemptId) -> Explanation {
    let Some(started_at) = worker.started_at(attempt_id.record) else {
        let ahead = worker.longest_running().filter(|_| worker.is_queued(attempt_id));
        let reason = ahead.map_or(PendingReason::InTransit, |_| PendingReason::WaitingForEarlierCall);
        return Explanation::of(reason).see(ahead.map(ExplainTarget::Owner));
    };
    // With several tasks running, there is no way to tell which of them is the one that waits.
    let mut awaited = worker.runs_one_task().then(|| awaited_records(ctx, objects)).into_iter().flatten().peekable();
    let operation = awaited.peek().map(|&(_, operation)| operation);
    let mut records = awaited.filter(|&(_, it)| Some(it) == operation).map(|(record, _)| record);
    let explanation = if operation.is_some_and(|it| ctx.has_way_out(it)) {
        Explanation::of(PendingReason::BlockedWithWayOut).see(records.next().map(ExplainTarget::Owner))
    } else {
        Explanation::of(PendingReason::Running).awaiting_all(records)
    };
    explanation.lasting(Some(ctx.real_now() - started_at))
}

/// Lists the pending records, once with each call that is blocked on them.
fn awaited_records(ctx: &Context, objects: &Objects) -> impl Iterator<Item = (RecordId, OperationId)> {
    let blocked = |watcher: &Watcher| match *watcher {
        Watcher::Operation(operation, _) if ctx.is_open(operation) => Some(operation),
        _ => None,
    };
    let pending = objects.iter().take(SEARCH_LIMIT).filter(|(_, record)| record.is_pending());
    pending.flat_map(move |(id, record)| record.watchers().iter().filter_map(blocked).map(move |it| (id, it)))
}
