//! What follows an attempt that gave no result: whether its task is tried again, when, and which node it avoids.

use std::sync::Arc;

use super::Tasks;
use super::inherited_tasks::needs_rerun;
use super::state::parked::{ParkedTasks, Parking};
use super::state::table::{Task, TaskState};
use crate::owner::objects::{Objects, Readability, is_own_silence};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::owner::types::Target;
use crate::protocol::failure::{Failure, Interruption, Loss, lost};
use crate::protocol::ids::{NodeId, ObjectId, RecordId};
use crate::protocol::member::{Health, Member};
use crate::protocol::resources::MEMORY;
use crate::protocol::task::{Kind, Strategy};
use crate::protocol::timing::AVOID_UNFIT_NODE_FOR;

/// A rerun outlasts this many exceptions, crashes and lost nodes that its retries do not cover. It has succeeded once, so they may
/// pass. But it may also be their cause now.
const FURTHER_FAILURES: u32 = 4;

/// Releases the ref that this process kept while a task was parked.
pub(super) fn release_source(ctx: &Context, objects: &mut Objects, parking: Option<Parking>) {
    if let Some((object, _)) = parking.and_then(|parking| parking.source) {
        objects.release(ctx, object.span());
    }
}

/// Ties a task that was too large for `node` to one of the largest nodes that could run it, for as long as that node is
/// usable. Returns false if none has clearly more memory.
pub(super) fn move_to_larger_node(ctx: &Context, task: &mut Task, serial: u64, node: NodeId) -> bool {
    let template = &task.template;
    let memory_of = |member: &Member| member.resources.get(MEMORY);
    let Some(too_little) = ctx.cluster().members().find(|member| member.id == node).map(|it| memory_of(it)) else {
        return false;
    };
    let larger = ctx.cluster().members().filter(|member| {
        memory_of(member) > too_little + too_little / 8
            && ctx.is_usable_or_suspect(member.id)
            && member.resources.fits(&template.resources) > 0
            && template.label_selector.rank(|| member.all_labels()).is_some()
    });
    let mut larger: Vec<_> = larger.map(|member| (member.id, memory_of(member))).collect();
    let most = larger.iter().map(|&(_, memory)| memory).max().unwrap_or(0);
    larger.retain(|&(_, memory)| memory >= most - most / 16);
    let is_pinned =
        matches!(template.strategy, Strategy::OnNode { soft: false, .. }) || template.resources.bundle.is_some();
    if larger.is_empty() || is_pinned || task.is_cancelled {
        return false;
    }
    let (node, _) = larger[serial as usize % larger.len()];
    Arc::make_mut(&mut task.template).strategy = Strategy::OnNode { node, soft: true };
    true
}

impl Tasks {
    pub(super) fn retry_or_fail(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        failure: Failure,
        is_retryable: bool,
    ) {
        let is_rerun = self.is_wanted_rerun(objects, id);
        if is_rerun && self.is_no_reason_to_lose_result(id, &failure, is_retryable) {
            self.put_off_rerun(ctx, objects, placement, id);
            if !failure.is_lack_of_room() && !matches!(failure, Failure::OutOfMemory { .. }) {
                self.parked.count_excused_failure(id.serial);
            }
            return;
        }
        let has_other_attempt = self.has_other_attempt(id);
        let has_silent_source = self.silent_source_of(id).is_some();
        let task = &mut self.table[id];
        if is_retryable && task.take_retry() {
            if matches!(failure, Failure::Raised(_)) && !has_other_attempt {
                // A saved object depends on a rerun's retries, so they are spread over a longer outage.
                let back_off = if is_rerun { ParkedTasks::back_off_further } else { ParkedTasks::back_off };
                back_off(&mut self.parked, ctx.now(), id.serial);
            }
            self.try_again(ctx, objects, placement, id);
        } else if (is_retryable && has_other_attempt || has_silent_source) && !task.is_cancelled {
            self.advance(ctx, objects, placement, id);
        } else if task.is_cancelled && !matches!(failure, Failure::Raised(_) | Failure::CancelledWhileRunning { .. }) {
            self.fail_as_cancelled(ctx, objects, placement, id);
        } else {
            self.fail(ctx, objects, placement, id, Arc::new(failure));
        }
    }

    fn is_no_reason_to_lose_result(&self, id: RecordId, failure: &Failure, is_retryable: bool) -> bool {
        let task = &self.table[id];
        // No loss is final while the creator is only silent, so a stand-in that gave up would leave readers with no answer.
        let stands_in = task.template.replaces.is_some_and(|it| self.inherited.is_standing_in(it.record));
        let may_pass = self.parked.excused_failures(id.serial) < FURTHER_FAILURES;
        match failure {
            Failure::NoRoom { .. } | Failure::TooManyObjects { .. } | Failure::OutOfMemory { .. } => true,
            Failure::WorkerCrashed { .. } => (stands_in || may_pass) && !task.may_retry(),
            Failure::Raised(_) => may_pass && !(is_retryable && task.may_retry()),
            Failure::NodeDied(_) => may_pass && !task.may_retry(),
            _ => false,
        }
    }

    fn has_other_attempt(&self, id: RecordId) -> bool {
        self.in_flight.has_any(id.serial) || self.table[id].state() != TaskState::Placed
    }

    /// Whether the task is running only in order to make a saved object again, and has not been cancelled.
    pub fn is_wanted_rerun(&self, objects: &Objects, id: RecordId) -> bool {
        self.table.get(id).is_some_and(|Task { template, is_cancelled, .. }| {
            template.kind == Kind::Function
                && !is_cancelled
                && (template.replaces.is_some() || !objects[id].is_pending())
        })
    }

    /// A rerun has lacked something that it had the first time. If it failed for good, a saved object would be lost, so it
    /// spends no retry and is tried again for as long as its result is wanted.
    pub(super) fn put_off_rerun(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        if !self.has_other_attempt(id) {
            self.start_waiting_for_leftovers(ctx, id);
            if self.is_needless_replacement(ctx, objects, id) {
                self.table[id].is_cancelled = true;
                return self.fail_as_cancelled(ctx, objects, placement, id);
            }
            let is_needed = self.streams.repeatable_items(id).chain([id]).any(|it| needs_rerun(objects, it));
            if !is_needed && self.table[id].template.replaces.is_none() {
                return self.finish(ctx, objects, placement, id, true);
            }
            self.parked.back_off_further(ctx.now(), id.serial);
        }
        self.try_again(ctx, objects, placement, id);
    }

    /// Queues a task again without spending a retry, unless it is queued already or has an attempt that is no straggler.
    pub(super) fn try_again(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
    ) {
        let task = &mut self.table[id];
        if task.state() == TaskState::Placed && self.in_flight.of(id.serial).iter().all(|attempt| attempt.is_straggler)
        {
            task.set_state(TaskState::Waiting);
            if let Target::Actor(actor) = task.target {
                self.calls.requeue(actor, id.serial);
            }
        }
        self.advance(ctx, objects, placement, id);
    }

    /// Keeps tasks like this one off a node for a while, if another node can take them.
    pub(super) fn prefer_other_nodes(&self, ctx: &Context, placement: &mut Placement, id: RecordId, than: NodeId) {
        let template = &self.table[id].template;
        if template.kind != Kind::Method && placement.has_other_node(template, than) {
            placement.exclude(template, than, ctx.now() + AVOID_UNFIT_NODE_FOR);
        }
    }
}

/// These methods park a task that has met a transient loss, until another attempt is worth making.
impl Tasks {
    /// The task's code has raised an error because of a transient loss. Returns whether the task was parked for that.
    pub(super) fn park_interrupted_task(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        id: RecordId,
        interruption: Interruption,
    ) -> bool {
        if self.table[id].is_cancelled || self.parked.is_repeat(id.serial, interruption) {
            return false;
        }
        let loss = lost(interruption.object, interruption.cause);
        // If this process's own silence is over, the next attempt will succeed. Otherwise that attempt is back at once.
        let may_be_over = is_own_silence(ctx, &loss) && !self.parked.was_ever_parked(id.serial);
        self.park(ctx, objects, id, Some(interruption), (!may_be_over).then_some(loss));
        true
    }

    /// Parks a task whose attempt has just ended. Its waiters are told of `loss` while it is parked.
    pub(super) fn park(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        id: RecordId,
        interruption: Option<Interruption>,
        loss: Option<Arc<Failure>>,
    ) {
        // A speculative attempt may have ended in the same way.
        if self.parked.get(id.serial).is_some() {
            return;
        }
        self.parked.park(ctx.now(), id.serial, interruption, loss);
        if let Some(interruption) = interruption {
            objects.add_refs(ctx, &[interruption.object.span()]);
        }
        if self.parked.has_expired(ctx.now(), id.serial) {
            objects.mark_for_gc(id);
        }
    }

    pub fn start_checking_parked_tasks(&mut self) {
        self.parked.start_checks();
    }

    pub fn has_parked_tasks_to_check(&self) -> bool {
        self.parked.has_tasks_to_check()
    }

    pub fn check_one_parked_task(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement) {
        let Some(serial) = self.parked.next_to_check() else { return };
        let Some(&Parking { not_before, loss_believed_until, source, .. }) = self.parked.get(serial) else { return };
        if ctx.now() < not_before.min(loss_believed_until) {
            return self.parked.check_again_at_next_tick(serial);
        }
        let awaited = source.filter(|&source| self.is_still_out_of_reach(ctx, objects, source));
        if let Some((object, cause)) = awaited.filter(|(object, _)| !self.is_actor_starting(ctx, object.record)) {
            // The task's waiters may be told of no loss just now, because the fault seemed to be over.
            let loss = match objects.readability_as_input(ctx, object) {
                Readability::Failed(loss) => Some(loss),
                _ if self.is_actor_given_up(ctx, object.record) => Some(lost(object, cause)),
                _ => objects.lost_parts(object.span()).next().map(|(_, loss)| loss),
            };
            if loss.filter(|loss| loss.is_transient()).is_some_and(|loss| self.parked.restore_loss(serial, loss)) {
                self.advance(ctx, objects, placement, ctx.own_record(serial));
            }
            return self.parked.check_again_at_next_tick(serial);
        }
        let id = ctx.own_record(serial);
        if ctx.now() < not_before
            || awaited.is_some()
            || self.waits_for_leftovers(ctx, id)
            || self.waits_for_predecessor(ctx, id)
        {
            // The fault may be over, so the waiters wait with the task, for its backoff or for its actor's constructor.
            if self.parked.withdraw_loss(serial) {
                self.advance(ctx, objects, placement, ctx.own_record(serial));
            }
            return self.parked.check_again_at_next_tick(serial);
        }
        release_source(ctx, objects, self.parked.unpark(serial));
        self.advance(ctx, objects, placement, ctx.own_record(serial));
    }

    /// A source that is gone for good is not out of reach, because the task must then run again to meet the final error.
    fn is_still_out_of_reach(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        (object, cause): (ObjectId, Loss),
    ) -> bool {
        let is_silent = |owner| matches!(ctx.health(owner), Health::Suspect | Health::GivenUp);
        match cause {
            _ if objects.required_owner(ctx, object.record).is_some_and(is_silent) => true,
            Loss::ActorSilent | Loss::ActorOwnerSilent => self.is_actor_out_of_reach(ctx, objects, object.record),
            _ => match objects.readability(ctx, object) {
                Readability::Failed(failure) => failure.is_transient(),
                Readability::BeingLocated => true,
                Readability::Readable => objects.lost_parts(object.span()).any(|(_, loss)| loss.is_transient()),
                Readability::Pending => false,
            },
        }
    }
}
