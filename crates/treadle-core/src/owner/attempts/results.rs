//! How attempts end. The first result to arrive from an attempt that is still out is the one acknowledged, and every
//! other is dropped, which is what makes retries and backups safe.

use std::sync::Arc;
use std::time::Duration;

use crate::failure::Failure;
use crate::ids::{NodeId, Version};
use crate::message::{Body, Ended, Fate, OwnerToOwner, Product};
use crate::owner::Owner;
use crate::owner::objects::record::State;
use crate::task::{Kind, Strategy};

impl Owner {
    pub(crate) fn on_ended(&mut self, node: NodeId, Ended { version, fate, took, borrower, .. }: Ended) {
        let id = version.record;
        if self.bequests.is_storing(version) {
            return self.on_stored_for_heirs(version, fate);
        }
        if self.is_stranded(version, &fate) {
            self.discard(version, fate);
            self.abandon(version.task());
            return self.try_again(id.task());
        }
        let fate = self.refuse_if_unsaved(version, fate);
        if id.item > 0 {
            return self.on_item(version, fate);
        }
        if self.puts.is_storing(version) {
            return self.on_put_ended(version, fate);
        }
        if self.land(version, took).is_none() {
            if let (Some(actor), Fate::InputMissing(_)) = (self.callers.take_withdrawn(version), &fate) {
                self.take_back_calls_after(actor, id.serial);
            }
            return self.discard(version, fate);
        }
        if let Some(worker) = borrower {
            self.lend_arguments(version, worker.into());
        }
        self.act_on_fate(node, version, fate, took);
    }

    /// For a task's attempt that was out until now.
    fn act_on_fate(&mut self, node: NodeId, version: Version, fate: Fate, took: Option<Duration>) {
        let id = version.record;
        let task = self.task_mut(id);
        let (function, kind) = (task.template.function, task.template.kind);
        let actor = task.target.actor();
        took.into_iter().for_each(|took| self.estimates.note(function, took));

        match (fate, actor) {
            (Fate::Made(product), _) if kind == Kind::Actor => self.on_constructed(node, version, product),
            (Fate::Made(product), _) if self.records[&id].is_pending() => {
                self.task_mut(id).digest = product.digest;
                self.take_fate(version, Fate::Made(product));
                self.conclude(id, true);
            }
            (Fate::Made(product), _) => self.on_rerun_ended(version, product),
            (Fate::Failed { failure: failure @ Failure::NoRoom { .. }, retryable }, _) => {
                self.prefer_other_nodes(id, node);
                // The call has run, and its actor's later calls may have too.
                self.retry_or_fail(id, failure, retryable && kind != Kind::Method);
            }
            (Fate::Failed { failure: Failure::TimedOut(limit), .. }, _)
                if kind == Kind::Function && !self.records[&id].is_pending() =>
            {
                self.rerun_with_more_time(id, limit);
            }
            (Fate::Failed { failure, retryable }, _) => self.retry_or_fail(id, failure, retryable),
            (Fate::Interrupted { error, retryable, by }, _) => {
                if !self.park_interrupted_task(id, *by) {
                    self.retry_or_fail(id, Failure::Raised(error), retryable);
                }
            }
            (Fate::InputMissing(miss), Some(actor)) => {
                self.take_back_calls_after(actor, id.serial);
                self.on_input_missing(id, node, miss);
            }
            (Fate::InputMissing(miss) | Fate::Overtaken(miss), _) => self.on_input_missing(id, node, miss),
            (Fate::ActorGone { may_have_run }, Some(actor)) => self.on_actor_gone(actor, id.serial, may_have_run),
            (Fate::ActorGone { .. }, None) => self.end_actor(id, "it called exit_actor".to_owned(), None),
            (Fate::NoWorker, _) => {
                // A node that starts no worker is unavailable, which is when a soft affinity gives way.
                if matches!(self.task_mut(id).template.strategy, Strategy::OnNode { soft: true, .. }) {
                    Arc::make_mut(&mut self.task_mut(id).template).strategy = Strategy::Default;
                }
                self.prefer_other_nodes(id, node);
                self.try_again(id);
            }
            (Fate::Unstarted, _) => {
                let task = self.task_mut(id);
                task.bounces = task.bounces.saturating_add(1);
                self.try_again(id);
            }
        }
    }

    /// Records what an attempt made, or how it failed, if the record is still wanted.
    pub(crate) fn take_fate(&mut self, version: Version, fate: Fate) {
        match fate {
            _ if !self.records.contains_key(&version.record) => self.discard(version, fate),
            Fate::Made(product) => {
                let state = self.take_product(version, product);
                self.resolve(version.record, state);
            }
            Fate::Failed { failure, .. } => self.resolve(version.record, State::Failed(Arc::new(failure))),
            fate => unreachable!("a value that is being stored cannot end as {fate:?}"),
        }
    }

    fn take_product(&mut self, version: Version, product: Product) -> State {
        if let Some(nested) = product.nested {
            self.take_nested(version, *nested);
        }
        match product.body {
            Body::Stored(seal) => State::Stored(seal),
            Body::Inline(segment) if segment.contents.count() == 1 => State::Value(segment.data.0),
            Body::Inline(segment) => {
                State::Pieces((0..segment.contents.count() as u32).filter_map(|index| segment.piece(index)).collect())
            }
        }
    }

    pub(crate) fn discard(&mut self, version: Version, fate: Fate) {
        let Fate::Made(product) = fate else { return };
        if let Some(nested) = product.nested {
            self.tell_owner(nested.worker, OwnerToOwner::Unpin(version));
        }
        if let Body::Stored(seal) = product.body {
            self.drop_copies(version.record, seal);
        }
    }

    fn on_rerun_ended(&mut self, version: Version, product: Product) {
        let id = version.record;
        let same = product.digest == self.task_mut(id).digest;
        if same && (self.recovery.is_troubled(id) || self.records[&id].lacks_wanted_pieces()) {
            let state = self.take_product(version, product);
            self.set_state(id, state);
            self.records[&id].rare().trimmed = Default::default();
            self.lifetimes.unsettle(id);
            self.update_heirs(id);
        } else {
            self.discard(version, Fate::Made(product));
        }
        self.conclude(id, same);
        self.recovery.examine_soon(id);
    }
}
