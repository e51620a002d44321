//! How attempts end. The first result to arrive from an attempt that is still out is the one acknowledged, and every
//! other is dropped, which is what makes retries and backups safe.

use std::sync::Arc;
use std::time::Duration;

use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::{AttemptReport, AttemptResult, OutputBody, OwnerToOwner, TaskOutput};
use crate::protocol::task::{Kind, Strategy};

impl Owner {
    pub(crate) fn on_attempt_ended(
        &mut self,
        node: NodeId,
        AttemptReport { attempt_id, result, took, borrower, .. }: AttemptReport,
    ) {
        let id = attempt_id.record;
        if self.bequests.is_storing(attempt_id) {
            return self.on_stored_for_heirs(attempt_id, result);
        }
        if self.is_stranded(attempt_id, &result) {
            self.discard(attempt_id, result);
            self.abandon(attempt_id.task());
            return self.try_again(id.task());
        }
        let result = self.refuse_if_unsaved(attempt_id, result);
        if id.item > 0 {
            return self.on_item(attempt_id, result);
        }
        if self.puts.is_storing(attempt_id) {
            return self.on_put_ended(attempt_id, result);
        }
        if self.land(attempt_id, took).is_none() {
            if let (Some(actor), AttemptResult::InputMissing(_)) = (self.callers.take_withdrawn(attempt_id), &result) {
                self.take_back_calls_after(actor, id.serial);
            }
            return self.discard(attempt_id, result);
        }
        if let Some(worker) = borrower {
            self.lend_arguments(attempt_id, worker.into());
        }
        self.act_on_result(node, attempt_id, result, took);
    }

    /// For a task's attempt that was out until now.
    fn act_on_result(&mut self, node: NodeId, attempt_id: AttemptId, result: AttemptResult, took: Option<Duration>) {
        let id = attempt_id.record;
        let task = self.task_mut(id);
        let (function, kind) = (task.template.function, task.template.kind);
        let actor = task.target.actor();
        took.into_iter().for_each(|took| self.estimates.note(function, took));

        match (result, actor) {
            (AttemptResult::Succeeded(output), _) if kind == Kind::Actor => {
                self.on_constructed(node, attempt_id, output)
            }
            (AttemptResult::Succeeded(output), _) if self.records[&id].is_pending() => {
                self.task_mut(id).digest = output.digest;
                self.take_result(attempt_id, AttemptResult::Succeeded(output));
                self.conclude(id, true);
            }
            (AttemptResult::Succeeded(output), _) => self.on_rerun_ended(attempt_id, output),
            (AttemptResult::Failed { failure: failure @ Failure::NoRoom { .. }, retryable }, _) => {
                self.prefer_other_nodes(id, node);
                // The call has run, and its actor's later calls may have too.
                self.retry_or_fail(id, failure, retryable && kind != Kind::Method);
            }
            (AttemptResult::Failed { failure: Failure::TimedOut(limit), .. }, _)
                if kind == Kind::Function && !self.records[&id].is_pending() =>
            {
                self.rerun_with_more_time(id, limit);
            }
            (AttemptResult::Failed { failure, retryable }, _) => self.retry_or_fail(id, failure, retryable),
            (AttemptResult::Interrupted { error, retryable, by }, _) => {
                if !self.park_interrupted_task(id, *by) {
                    self.retry_or_fail(id, Failure::Raised(error), retryable);
                }
            }
            (AttemptResult::InputMissing(miss), Some(actor)) => {
                self.take_back_calls_after(actor, id.serial);
                self.on_input_missing(id, node, miss);
            }
            (AttemptResult::InputMissing(miss) | AttemptResult::InputMissingOutOfOrder(miss), _) => {
                self.on_input_missing(id, node, miss)
            }
            (AttemptResult::ActorGone { may_have_run }, Some(actor)) => {
                self.on_actor_gone(actor, id.serial, may_have_run)
            }
            (AttemptResult::ActorGone { .. }, None) => self.end_actor(id, "it called exit_actor".to_owned(), None),
            (AttemptResult::NoWorker, _) => {
                // A node that starts no worker is unavailable, which is when a soft affinity gives way.
                if matches!(self.task_mut(id).template.strategy, Strategy::OnNode { soft: true, .. }) {
                    Arc::make_mut(&mut self.task_mut(id).template).strategy = Strategy::Default;
                }
                self.prefer_other_nodes(id, node);
                self.try_again(id);
            }
            (AttemptResult::NotStarted, _) => {
                let task = self.task_mut(id);
                task.bounces = task.bounces.saturating_add(1);
                self.try_again(id);
            }
        }
    }

    /// Records what an attempt made, or how it failed, if the record is still wanted.
    pub(crate) fn take_result(&mut self, attempt_id: AttemptId, result: AttemptResult) {
        match result {
            _ if !self.records.contains_key(&attempt_id.record) => self.discard(attempt_id, result),
            AttemptResult::Succeeded(output) => {
                let state = self.take_output(attempt_id, output);
                self.resolve(attempt_id.record, state);
            }
            AttemptResult::Failed { failure, .. } => self.resolve(attempt_id.record, State::Failed(Arc::new(failure))),
            result => unreachable!("a value that is being stored cannot end as {result:?}"),
        }
    }

    fn take_output(&mut self, attempt_id: AttemptId, output: TaskOutput) -> State {
        if let Some(nested) = output.nested {
            self.take_nested(attempt_id, *nested);
        }
        match output.body {
            OutputBody::Stored(locations) => {
                self.sharing.note_stored_result();
                State::Stored(locations)
            }
            OutputBody::Inline(segment) if segment.contents.count() == 1 => State::Value(segment.data.0),
            OutputBody::Inline(segment) => {
                State::Pieces((0..segment.contents.count() as u32).filter_map(|index| segment.piece(index)).collect())
            }
        }
    }

    pub(crate) fn discard(&mut self, attempt_id: AttemptId, result: AttemptResult) {
        let AttemptResult::Succeeded(output) = result else { return };
        if let Some(nested) = output.nested {
            self.tell_owner(nested.worker, OwnerToOwner::UnpinResultRefs(attempt_id));
        }
        if let OutputBody::Stored(locations) = output.body {
            self.drop_copies(attempt_id.record, locations);
        }
    }

    fn on_rerun_ended(&mut self, attempt_id: AttemptId, output: TaskOutput) {
        let id = attempt_id.record;
        let same = output.digest == self.task_mut(id).digest;
        if same && (self.recovery.is_troubled(id) || self.records[&id].lacks_wanted_pieces()) {
            let state = self.take_output(attempt_id, output);
            self.set_state(id, state);
            self.records[&id].rare().trimmed = Default::default();
            self.lifetimes.unsettle(id);
            self.update_heirs(id);
        } else {
            self.discard(attempt_id, AttemptResult::Succeeded(output));
        }
        self.conclude(id, same);
        self.recovery.examine_soon(id);
    }
}
