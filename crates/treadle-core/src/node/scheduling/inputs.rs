//! Getting a task its inputs: ahead of its slot if there is room for them, and otherwise once it has one.

use std::time::Duration;

use crate::ids::{ObjectId, OwnerId, Party, Version};
use crate::member::Health;
use crate::message::{Fate, Miss, NodeToOwner, Pieces, RequestId, Sources};
use crate::node::Node;
use crate::node::cluster::local_health::LocalHealth;
use crate::node::reading::gather::Purpose;

/// The most input that is fetched ahead for tasks that have no slot yet.
const PREFETCH_BYTES: u64 = 256 << 20;

#[derive(Debug)]
pub(crate) enum Inputs {
    NotAskedFor,
    Coming,
    Here(Pieces),
    /// Only an actor's call waits in this state, for its turn to be handed back.
    Missing(Miss),
}

impl Node {
    pub(super) fn prefetch(&mut self, version: Version) {
        let Some(task) = self.tasks.get_mut(&version) else { return };
        let Some((table, _)) = &task.table else { return };
        if self.dispatch.prefetched_bytes + table.expected_bytes <= PREFETCH_BYTES.min(self.me.store_bytes / 4) {
            task.prefetched_bytes = table.expected_bytes;
            self.dispatch.prefetched_bytes += table.expected_bytes;
            self.fetch_inputs(version);
        }
    }

    pub(crate) fn fetch_inputs(&mut self, version: Version) {
        if let Some(task) = self.tasks.get_mut(&version)
            && let (Some((table, picks)), Inputs::NotAskedFor) = (&task.table, &task.inputs)
        {
            let (table, picks) = (table.clone(), picks.clone());
            task.inputs = Inputs::Coming;
            match self.pick_resolved_inputs((version.record.owner, table.id), &table.sources, &picks) {
                Some(column) => self.on_inputs(version, Ok(column)),
                None => self.gather(Purpose::Task(version), &table.sources, &picks, false),
            }
        }
    }

    /// The worker that will run this task, if that is settled and it can be sent anything.
    pub(crate) fn worker_for_inputs(&self, version: Version) -> Option<OwnerId> {
        let task = self.tasks.get(&version)?;
        let worker = task.batch.call.map_or(task.worker(), |call| self.actors.worker_of(call))?;
        self.workers.all.get(&worker).is_some_and(|worker| worker.attached).then_some(worker)
    }

    pub(crate) fn note_inputs_streamed(&mut self, version: Version, worker: OwnerId) {
        self.tasks.get_mut(&version).expect("its worker was just looked up").streamed_to = Some(worker);
    }

    /// Call this when a task leaves a worker that it was never sent to. What was streamed there must be read again.
    pub(super) fn withdraw_streamed_inputs(&mut self, version: Version) {
        let Some(task) = self.tasks.get_mut(&version) else { return };
        if let Some(worker) = task.streamed_to.take() {
            task.inputs = Inputs::NotAskedFor;
            self.gathering.abandon(version);
            self.tell_owner(worker, NodeToOwner::DropInputs(version));
        }
    }

    pub(crate) fn on_inputs(&mut self, version: Version, result: Result<Pieces, Miss>) {
        let Some(task) = self.tasks.get_mut(&version) else { return };
        match (result, task.batch.call) {
            (result, Some(call)) => {
                task.inputs = result.map_or_else(Inputs::Missing, Inputs::Here);
                self.actors.stir(call.actor, version.record.owner);
            }
            (Ok(pieces), None) => {
                task.inputs = Inputs::Here(pieces);
                self.workers.stir(task.worker());
            }
            (Err(miss), None) => self.end_task(version, Fate::InputMissing(miss)),
        }
    }

    pub(crate) fn miss(&self, sources: &Sources, object: ObjectId, sought_for: Duration) -> Miss {
        let outcome = sources.0.iter().find(|(record, _)| *record == object.record).map(|(_, outcome)| outcome);
        let is_silent = |keeper: &Party| self.health(*keeper) != Health::Healthy;
        let keepers = outcome.map(|outcome| outcome.keepers(object)).unwrap_or_default();
        let cut_off = outcome.is_some() && keepers.iter().all(is_silent);
        let heard_at = keepers.iter().map(|&keeper| self.last_known_good(keeper)).max().filter(|_| cut_off);
        Miss {
            object,
            sought_for: heard_at.map_or(sought_for, |at| self.now - at),
            cut_off,
            isolated: self.local_health() >= LocalHealth::Degraded,
        }
    }

    pub(crate) fn on_reread(&mut self, worker: OwnerId, id: RequestId, version: Version) {
        match self.tasks.get(&version).and_then(|task| task.table.clone()) {
            Some((table, picks)) => self.gather(Purpose::Read(worker, id), &table.sources, &picks, true),
            None => {
                let miss = self.miss(&Sources::default(), version.record.object(0), Duration::ZERO);
                self.deliver(Purpose::Read(worker, id), Err(miss));
            }
        }
    }
}
