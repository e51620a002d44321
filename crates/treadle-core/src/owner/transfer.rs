//! Lets a worker leave a draining node although it has unfinished work, by giving that work to the driver.
//!
//! A pending record cannot change its owner, so the driver submits the tasks anew, under ids of its own. That is done only if no other
//! process knows the old ids, and only for all of the worker's tasks at once, which keeps calls in their order.

use super::Owner;
use super::types::{Effect, Submission, Target};
use crate::protocol::ids::{ObjectId, OwnerId, RecordId};
use crate::protocol::member::{Health, MemberState};
use crate::protocol::message::{ChildPolicy, OwnerToOwner, SavedTask, TransferredTask};
use crate::protocol::task::Kind;
use crate::{Map, Set};

impl Owner {
    /// `awaited` lists every task that this worker, whose program has stopped, would otherwise stay for.
    pub(super) fn transfer_tasks_if_possible(&mut self, awaited: &[RecordId]) {
        let Self { ctx, objects, inheritance, placement, tasks, worker, actors, .. } = self;
        // The failure of an actor's last call must fail the job, which only this worker would see to.
        let is_last_call = |id: RecordId| worker.last_calls().first_serial().is_some_and(|first| id.serial >= first);
        let may_go = |&id: &RecordId| tasks.is_transferable(objects, id) && !actors.is_named(id) && !is_last_call(id);
        let is_possible = !awaited.is_empty()
            && ctx.cluster().member_state(ctx.node().id).is_some_and(MemberState::has_begun_to_drain)
            && ctx.health(ctx.driver_id()) == Health::Healthy
            && !inheritance.has_handover_begun()
            && !inheritance.is_transferring_tasks()
            && awaited.iter().all(|id| tasks.is_unfinished(*id) && may_go(id));
        if !is_possible {
            return;
        }
        let ids = Set::from_iter(awaited.iter().copied());
        // A caller's calls run in order, so the driver's own calls to an actor would wait behind those that it took over.
        let mut called = awaited.iter().filter_map(|&id| tasks.get(id)?.target.actor());
        if called.any(|actor| !ids.contains(&actor)) || !tasks.lent_records(objects).is_disjoint(&ids) {
            return;
        }
        let transferred = tasks.to_transferred(&ids);
        // These refs are never released. They cover the driver's until it has registered those, or has inherited the records.
        let held = Vec::from_iter(transferred.iter().flat_map(|it| &it.task.held).copied());
        objects.acquire(ctx, &held, Default::default());
        inheritance.begin_transfer(ctx, &held);
        tasks.set_transferring(true);
        for TransferredTask { task, .. } in transferred.iter().rev() {
            match task.template.kind {
                Kind::Actor => actors.on_last_handle_dropped(ctx, objects, placement, tasks, task.id),
                _ => _ = tasks.cancel(ctx, objects, placement, task.id, false, ChildPolicy::Spared),
            }
        }
        tasks.set_transferring(false);
        ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::TakeTasks(transferred));
    }

    pub(super) fn take_tasks(&mut self, worker: OwnerId, transferred: Vec<TransferredTask>) {
        let (mut new_ids, mut functions, mut refs) = (Map::default(), Map::default(), Vec::new());
        for TransferredTask { task, actor } in transferred {
            let Self { ctx, objects, actors, .. } = self;
            let SavedTask { id: old, template, function, arguments, inputs, nested, held } = task;
            let serial = ctx.reserve_serials(1).start;
            let (id, pieces) = (ctx.own_record(serial), template.returns.pieces());
            let renamed = |record| new_ids.get(&record).copied().unwrap_or(record);
            functions.extend(function.map(|function| (template.function, function)));
            let target = match actor {
                Some(actor) => Target::Actor(renamed(actor)),
                None => Target::Function(functions[&template.function].clone()),
            };
            let inputs = inputs.into_iter().map(|it| ObjectId { record: renamed(it.record), ..it }).collect();
            objects.acquire(ctx, &held, Default::default());
            if template.kind == Kind::Actor {
                actors.register(objects, id, false)
            } else {
                objects.create(id, pieces)
            }
            ctx.emit(Effect::TaskTaken { old, new: id });
            let arguments = arguments.0;
            let submission =
                Submission { template, target, arguments, inputs, put_bytes: 0, nested, parent: None, call: None };
            self.start_task(id, submission);
            new_ids.insert(old, id);
            refs.extend(held.into_iter().chain([id.span(0..pieces)]));
        }
        self.objects.release_all(&self.ctx, &refs);
        self.ctx.send_to_owner(worker, OwnerToOwner::TasksTaken);
    }
}
