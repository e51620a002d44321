//! How attempts end. The first result to arrive from an attempt that is still out is the one acknowledged, and every
//! other is dropped, which is what makes retries and backups safe.

use std::sync::Arc;
use std::time::Duration;

use super::launch::Flight;
use super::lifetime::lost;
use super::record::State;
use super::task::{Stage, Task};
use super::{Owner, Target};
use crate::failure::{Failure, Loss};
use crate::ids::{NodeId, RecordId, Version};
use crate::member::Health;
use crate::message::{Body, Children, Ended, Fate, Miss, OwnerToNode, OwnerToOwner, Product};
use crate::task::Kind;

/// How long a node is passed over after it could not read an input, and after it had no room for a result.
const SHUN_FOR: Duration = Duration::from_secs(1);
const SHUN_UNFIT_FOR: Duration = Duration::from_secs(20);

impl Owner {
    pub(super) fn on_ended(&mut self, node: NodeId, Ended { version, fate, took, borrower, .. }: Ended) {
        let id = version.record;
        if self.is_stranded(version, &fate) {
            self.discard(version, fate);
            self.abandon(Version { record: id.task(), ..version });
            return self.try_again(id.task());
        }
        let fate = self.refuse_if_unsaved(version, fate);
        if id.item > 0 {
            return self.on_item(version, fate);
        }
        if self.puts.is_storing(version) {
            return self.on_put_ended(version, fate);
        }
        if self.land_after(version, took).is_none() {
            return self.discard(version, fate);
        }
        if let Some(worker) = borrower {
            self.lend_arguments(version, worker.into());
        }
        let task = self.task_mut(id);
        let (function, kind) = (task.template.function, task.template.kind);
        let actor = if let Target::Actor(actor) = task.target { Some(actor) } else { None };
        took.into_iter().for_each(|took| self.launches.note_run_time(function, took));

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
            (Fate::Failed { failure, retryable }, _) => self.retry_or_fail(id, failure, retryable),
            (Fate::InputMissing(miss), _) => self.on_input_missing(id, node, miss),
            (Fate::ActorGone { may_have_run }, Some(actor)) => self.on_actor_gone(actor, id.serial, may_have_run),
            (Fate::ActorGone { .. }, None) => self.end_actor(id, "it called exit_actor".to_owned(), None),
            (Fate::NoWorker, _) => {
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

    /// A node that is cut off one way can still report a result, of which it has the only copy. A backup is better.
    fn is_stranded(&self, version: Version, fate: &Fate) -> bool {
        let Fate::Made(Product { body: Body::Stored(seal), .. }) = fate else { return false };
        let mut flights = self.launches.flights.get(&version.record.serial).into_iter().flatten();
        let out_of_reach = |stripe| seal.holders(stripe).iter().all(|&node| self.health(node) != Health::Fine);
        flights.any(|flight| flight.attempt == version.attempt && flight.backed_up)
            && (0..seal.stripes()).any(out_of_reach)
    }

    /// With no backup, such a result is a failed attempt: its node found nobody to take a copy, and is silent itself.
    fn refuse_if_unsaved(&mut self, version: Version, fate: Fate) -> Fate {
        let Fate::Made(Product { body: Body::Stored(seal), .. }) = &fate else { return fate };
        let (node, alone) = (seal.home, seal.moved.iter().any(|(_, holders)| holders[..] == [seal.home]));
        if !alone || self.health(node) == Health::Fine || !self.launches.is_out(version) {
            return fate;
        }
        self.discard(version, fate);
        match self.task_mut(version.record.task()).target {
            Target::Actor(actor) => {
                Fate::failed(Failure::ActorUnavailable { actor, reason: "its node was cut off".to_owned() })
            }
            Target::Function(_) => Fate::Failed { failure: Failure::NodeDied(node), retryable: true },
        }
    }

    /// Takes an attempt off the books, if it is on them.
    pub(super) fn land(&mut self, version: Version) -> Option<Flight> {
        self.land_after(version, None)
    }

    /// `took` if it ran.
    fn land_after(&mut self, version: Version, took: Option<Duration>) -> Option<Flight> {
        let flight = self.launches.take(version)?;
        self.vacate(version.record, flight, took);
        if let Some(&Target::Actor(actor)) = self.task(version.record).map(|task| &task.target) {
            self.callers.landed(actor);
        }
        Some(flight)
    }

    fn vacate(&mut self, id: RecordId, flight: Flight, took: Option<Duration>) {
        if let (Some(work), Some(task)) = (flight.work, &self.records[&id].task) {
            self.shapes.update_seat(&task.template, flight.node, |seat| {
                (seat.placed, seat.placed_work) = (seat.placed - 1, seat.placed_work - work);
                took.into_iter().for_each(|took| seat.note_progress(self.now, took));
            });
        }
    }

    pub(super) fn on_blocked(&mut self, version: Version) {
        let mut flights = self.launches.flights.get_mut(&version.record.serial).into_iter().flatten();
        if let Some(flight) = flights.find(|flight| flight.attempt == version.attempt) {
            let before = *flight;
            flight.work = None;
            self.vacate(version.record, before, None);
        }
    }

    /// Records what an attempt made, or how it failed, if the record is still wanted.
    pub(super) fn take_fate(&mut self, version: Version, fate: Fate) {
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
        if let Some((worker, nested)) = product.nested.map(|boxed| *boxed) {
            self.take_contents(version, worker, nested);
        }
        match product.body {
            Body::Stored(seal) => State::Stored(seal),
            Body::Inline(segment) if segment.contents.count() == 1 => State::Value(segment.data.0),
            Body::Inline(segment) => {
                State::Pieces((0..segment.contents.count() as u32).filter_map(|index| segment.piece(index)).collect())
            }
        }
    }

    pub(super) fn discard(&mut self, version: Version, fate: Fate) {
        let Fate::Made(product) = fate else { return };
        if let Some(nested) = product.nested {
            self.tell_owner(nested.0, OwnerToOwner::Unpin(version));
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
        } else {
            self.discard(version, Fate::Made(product));
        }
        self.conclude(id, same);
        self.recovery.examine_soon(id);
    }

    fn retry_or_fail(&mut self, id: RecordId, failure: Failure, retryable: bool) {
        let has_backup = self.launches.has_attempts(id.serial) || self.task_mut(id).stage != Stage::Placed;
        let task = self.task_mut(id);
        if retryable && (task.take_retry() || (has_backup && !task.cancelled)) {
            self.try_again(id);
        } else if task.cancelled && !matches!(failure, Failure::Raised(_)) {
            self.fail(id, Arc::new(Failure::Cancelled { task: id }));
        } else {
            self.fail(id, Arc::new(failure));
        }
    }

    /// Queues a task whose attempt has landed with no outcome, unless another that we trust is out or queued.
    pub(super) fn try_again(&mut self, id: RecordId) {
        let trusted = self.launches.flights.get(&id.serial).is_some_and(|out| out.iter().any(|it| !it.backed_up));
        let task = self.task_mut(id);
        if task.stage == Stage::Placed && !trusted {
            task.stage = Stage::Waiting;
            if let Target::Actor(actor) = task.target {
                self.callers.requeue(actor, id.serial);
            }
        }
        self.review(id);
    }

    fn on_input_missing(&mut self, id: RecordId, node: NodeId, miss: Miss) {
        let Miss { object, sought_for, mut may_pass, cut_off, .. } = miss;
        if cut_off {
            self.note_cut(node, miss);
            may_pass |= self.try_detour(id, node, miss);
        }
        let now = self.now;
        let task = self.task_mut(id);
        let target = task.target.clone();
        let needs = Arc::make_mut(task.needs.as_mut().expect("it missed an input"));
        let (table, is_hopeless) =
            (needs.table().expect("it missed an input"), needs.misses.add(now, sought_for, may_pass));
        if let Target::Actor(actor) = target {
            self.take_back_calls_after(actor, id.serial);
        }
        if is_hopeless {
            return self.fail(id, lost(object, Loss::Unreachable));
        }
        self.doubt(object);
        self.recovery.missed_inputs.insert(id, object);
        if !self.owns(object.record) || !self.recovery.is_troubled(object.record) {
            self.shun(id, node, SHUN_FOR);
        }
        self.tables.reconsider(table);
        self.try_again(id);
    }

    /// Says whether there are any.
    pub(super) fn prefer_other_nodes(&mut self, id: RecordId, than: NodeId) -> bool {
        let may_move =
            |task: &Task| task.template.kind != Kind::Method && self.shapes.has_other_seat(&task.template, than);
        let has_choice = self.task(id).is_some_and(may_move);
        if has_choice {
            self.shun(id, than, SHUN_UNFIT_FOR);
        }
        has_choice
    }

    fn shun(&mut self, id: RecordId, node: NodeId, duration: Duration) {
        let (template, until) = (self.task_mut(id).template.clone(), self.now + duration);
        self.shapes.update_seat(&template, node, |seat| seat.shunned_until = seat.shunned_until.max(Some(until)));
    }

    /// Stops every attempt that is still out. What each was given is kept a while, in case it passed a ref on.
    pub(super) fn abandon_attempts(&mut self, id: RecordId) {
        while let Some(flights) = self.launches.flights.get(&id.serial) {
            self.abandon(Version { record: id, attempt: flights[0].attempt });
        }
    }

    pub(super) fn abandon(&mut self, version: Version) {
        let Some(Flight { node, .. }) = self.land(version) else { return };
        self.lend_arguments(version, node.into());
        self.send_runs();
        match self.task_mut(version.record).template.kind {
            Kind::Actor => {
                self.tell_node(
                    node,
                    OwnerToNode::StopActor { actor: version.record, epoch: version.attempt, force: true },
                );
            }
            Kind::Function | Kind::Method => {
                self.tell_node(node, OwnerToNode::Cancel { version, force: false, children: Children::Unwanted });
            }
        }
    }

    /// Backs up the attempts on suspect nodes, and writes off those on nodes that we have given up on.
    pub(super) fn reconsider_attempts(&mut self) {
        if self.has_no_node() || self.launches.busy_nodes().all(|node| self.health(node) == Health::Fine) {
            return;
        }
        let flights =
            self.launches.flights.iter().flat_map(|(serial, out)| out.iter().map(|flight| (*serial, *flight)));
        let mut unwell: Vec<_> = flights.filter(|(_, flight)| self.health(flight.node) != Health::Fine).collect();
        unwell.sort_unstable_by_key(|(serial, _)| std::cmp::Reverse(*serial));
        for (serial, flight) in unwell {
            let version = Version { record: self.own_record(serial), attempt: flight.attempt };
            let Some(task) = self.task(version.record).filter(|_| self.launches.is_out(version)) else { continue };
            match (self.health(flight.node), task.template.kind) {
                // Calls are written off together, by their caller.
                (_, Kind::Method) => {}
                (Health::GivenUp | Health::Dead, _) => {
                    self.abandon(version);
                    self.retry_or_fail(version.record, Failure::NodeDied(flight.node), true);
                }
                (_, Kind::Function) if task.retries_left > 0 && !task.cancelled && !flight.backed_up => {
                    self.back_up(version);
                }
                _ => {}
            }
        }
    }

    fn back_up(&mut self, version: Version) {
        let flights = self.launches.flights.get_mut(&version.record.serial).into_iter().flatten();
        flights.filter(|flight| flight.attempt == version.attempt).for_each(|flight| flight.backed_up = true);
        self.launches.backups += 1;
        self.try_again(version.record);
    }
}
