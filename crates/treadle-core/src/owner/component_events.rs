//! Routes each event that a component raises to the components that act on it. Everything that one component causes in a
//! higher component passes through this file.

use super::Owner;
use super::objects::{ObjectEvent, Watcher};
use super::resumption::{Below, Resumption};
use super::session::HealthChanges;
use super::tasks::{TaskEvent, actor_died};
use super::types::Verdict;
use super::worker::ChildrenToCancel;
use crate::protocol::failure::EXITED;
use crate::protocol::ids::{OperationId, RecordId};
use crate::protocol::message::{ChildPolicy, OwnerToOwner};
use crate::protocol::task::Kind;

impl Owner {
    /// Routes events until none is left. Call it after each call of a component that can raise one.
    #[inline]
    pub(super) fn route_component_events(&mut self) {
        while self.objects.has_events() || self.tasks.has_events() {
            self.route_one_event();
        }
    }

    /// Calls `resumption`, if this process is the driver of a named run.
    #[inline]
    pub(super) fn if_resumable<T>(&mut self, call: impl FnOnce(&mut Resumption, &mut Below) -> T) -> Option<T> {
        let Self { ctx, objects, placement, tasks, resumption, .. } = self;
        resumption.as_mut().map(|resumption| call(resumption, &mut Below { ctx, objects, placement, tasks }))
    }

    #[inline(never)]
    fn route_one_event(&mut self) {
        // The events of objects go first, so that `recovery` has examined a missed input before its task is queued again.
        if let Some(event) = self.objects.next_event() {
            self.on_object_event(event);
        } else if let Some(event) = self.tasks.next_event() {
            self.on_task_event(event);
        }
    }

    fn on_object_event(&mut self, event: ObjectEvent) {
        let Self { ctx, objects, inheritance, placement, tasks, recovery, .. } = self;
        match event {
            ObjectEvent::WatchersAtCapacity(id) => objects.retain_watchers(id, |watcher| match watcher {
                Watcher::InputList(list) => tasks.input_lists().is_in_use(list),
                Watcher::Task(serial) => tasks.has_inline_inputs(ctx.own_record(serial)),
                Watcher::Operation(operation, _) => ctx.is_open(operation),
                Watcher::CompletionQueue { queue, .. } => ctx.is_open(OperationId(queue.into())),
                Watcher::Subscriber(_) | Watcher::Heirs | Watcher::Candidates => true,
            }),
            ObjectEvent::Awaited(id) => tasks.flush_result(ctx, id),
            ObjectEvent::ReadMissed(id) => recovery.on_read_missed(ctx, objects, placement, tasks, id),
            ObjectEvent::InputListReleased(list) => tasks.on_input_list_released(ctx, objects, list),
            ObjectEvent::StandbyRecordAdded(id) => inheritance.on_standby_record_added(ctx, id),
            ObjectEvent::SavedRecordChanged(id) => inheritance.on_saved_record_changed(ctx, objects, id),
            ObjectEvent::ActorHandleRemoved(actor) => tasks.on_actor_handle_removed(objects, actor),
        }
    }

    fn on_task_event(&mut self, event: TaskEvent) {
        let Self { ctx, objects, placement, tasks, actors, .. } = self;
        match event {
            TaskEvent::ActorConstructed(node, attempt_id) => {
                actors.on_constructed(ctx, objects, placement, tasks, node, attempt_id)
            }
            TaskEvent::ConstructorRanIn(id, worker) => actors.set_process(id, worker),
            TaskEvent::ConstructorFailed(id, failure) => {
                actors.on_constructor_failed(ctx, objects, placement, tasks, id, &failure)
            }
            TaskEvent::ConstructorExited(id) => actors.end(ctx, objects, placement, tasks, id, actor_died(id, EXITED)),
            TaskEvent::HeldInputNeeded(input) => _ = self.if_resumable(|it, _| it.demand(input.span())),
            TaskEvent::InputMissed(missed) => tasks.retry_after_miss(ctx, objects, placement, missed),
        }
    }

    /// A record that something waited for has changed.
    pub(super) fn on_watcher_fired(&mut self, id: RecordId, watcher: Watcher) {
        let Self { ctx, objects, reads, inheritance, placement, tasks, .. } = self;
        match watcher {
            Watcher::InputList(list) => tasks.on_listed_input_changed(ctx, objects, list, id),
            Watcher::Task(serial) => tasks.on_inline_input_changed(ctx, objects, placement, ctx.own_record(serial), id),
            Watcher::Operation(operation, count) => reads.on_awaited_record_changed(ctx, objects, operation, id, count),
            // An adopted result may stay pending, and yet count as ready.
            Watcher::CompletionQueue { queue, token }
                if self.resumption.as_ref().is_some_and(|it| it.verdict(id) == Verdict::Adopted) =>
            {
                reads.push_token(ctx, OperationId(queue.into()), token)
            }
            Watcher::CompletionQueue { queue, token } => {
                reads.on_followed_record_changed(ctx, objects, queue, id, token)
            }
            Watcher::Subscriber(node) => objects.notify_subscriber(node, id),
            Watcher::Candidates => _ = self.if_resumable(|it, _| it.on_decided(id)),
            Watcher::Heirs => inheritance.on_requested_record_changed(ctx, objects, id),
        }
    }

    /// An owned record has no refs and no pins. It is freed once it has no living actor and no unfinished task.
    pub(super) fn on_record_unreferenced(&mut self, id: RecordId) {
        let Self { ctx, objects, inheritance, placement, tasks, actors, .. } = self;
        let has_task = objects[id].has_task();
        if actors.is_alive(id) {
            actors.on_last_handle_dropped(ctx, objects, placement, tasks, id);
        } else if has_task && tasks.is_unfinished(id) {
            tasks.on_result_unreferenced(ctx, objects, placement, id);
            self.if_resumable(|it, _| it.make_due(id));
        } else if !self.resumption.as_mut().is_some_and(|it| it.retains(objects, id)) {
            inheritance.on_freed(id);
            if objects.free(ctx, id) {
                actors.forget(ctx, id);
                if has_task {
                    tasks.forget(ctx, objects, id);
                }
                self.if_resumable(|it, below| it.on_record_removed(below, id));
            } else if has_task && id.item == 0 && objects[id].is_in_memory() && !tasks.has_repeatable_items(id) {
                // The small value is kept for other tasks' reruns, in place of its own task.
                tasks.forget(ctx, objects, id);
            }
        }
    }

    /// The session has recorded that some nodes or processes have become healthy, silent or dead.
    pub(super) fn on_health_changes(&mut self, changes: HealthChanges) {
        self.tasks.review_stand_ins(&mut self.ctx, &mut self.objects, &mut self.placement);
        if changes.nodes {
            self.placement.update_candidates(&mut self.ctx);
            self.tasks.note_lost_holders(&self.ctx, &self.objects);
            self.tasks.on_node_health_changed(&mut self.ctx, &mut self.objects, &mut self.placement);
            // An actor whose constructor has just failed must end before the state of any actor is published.
            self.route_component_events();
        }
        let Self { ctx, objects, reads, inheritance, placement, tasks, worker, recovery, actors, queries, .. } = self;
        if changes.nodes {
            actors.check_all(ctx, objects, placement, tasks);
            self.groups.review(ctx, objects, placement, actors);
        }
        if changes.owners {
            inheritance.on_owner_health_changed(ctx, objects);
        }
        let affects_replicas = changes.nodes && (objects.has_stored_records() || objects.relies_on_driver());
        let affects_waiters = changes.owners && (objects.borrowed_record_count() > 0 || ctx.is_out_of_touch());
        if affects_replicas || affects_waiters {
            recovery.on_health_changed(objects, changes);
        }
        tasks.recheck_calls();
        queries.advance(ctx);
        actors.fail_name_requests_if_driver_is_lost(ctx, objects, placement, tasks);
        if ctx.has_no_node() {
            reads.fail_reads(ctx).into_iter().for_each(|reread| worker.on_reread_result(reread));
        }
        objects.keep_puts_if_out_of_touch(ctx);
    }

    pub(super) fn cancel_children(&mut self, children: ChildrenToCancel) {
        let Self { ctx, objects, placement, tasks, worker, .. } = self;
        worker.warn_of_uncancelled_tasks(ctx, objects);
        match children {
            ChildrenToCancel::None => {}
            ChildrenToCancel::All(children) => {
                children
                    .into_iter()
                    .for_each(|id| _ = tasks.cancel(ctx, objects, placement, id, false, ChildPolicy::Cancelled));
            }
            ChildrenToCancel::AllByForce(children) => {
                for id in children {
                    let force = tasks.get(id).is_none_or(|task| task.template.kind == Kind::Function);
                    _ = tasks.cancel(ctx, objects, placement, id, force, ChildPolicy::Cancelled);
                }
            }
        }
        self.stop_abandoned_descendants();
    }

    pub(super) fn stop_abandoned_descendants(&mut self) {
        let Self { ctx, objects, placement, tasks, worker, .. } = self;
        let mut abandoned = std::mem::take(&mut worker.descendants().abandoned);
        abandoned.retain(|&(id, policy)| {
            let Some(task) = tasks.get(id).filter(|_| objects[id].is_pending()) else {
                let is_lent = objects.borrowers().of(id).next().is_some();
                if !is_lent {
                    for (task, ran_in) in worker.descendants().take_work_left_by(id) {
                        ctx.send_to_owner(ran_in, OwnerToOwner::AbandonChildrenOf(task, policy));
                    }
                }
                return is_lent;
            };
            let is_wanted = objects[id].has_refs() || objects[id].is_pinned();
            if task.template.kind == Kind::Function && !task.is_cancelled && !is_wanted {
                _ = tasks.cancel(ctx, objects, placement, id, false, policy);
            }
            true
        });
        worker.descendants().abandoned = abandoned;
    }
}
