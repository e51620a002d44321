//! Routes each event that a component raises to the components that act on it. Everything that one component causes in
//! a higher component passes through this file.

use std::time::Duration;

use super::Node;
use super::cluster::ClusterEvent;
use super::executor::ExecutorEvent;
use super::reader::ReaderEvent;
use super::replicator::ReplicatorEvent;
use super::router::RouterEvent;
use super::store::{LoadFor, StoreEvent};
use crate::protocol::ids::{JobId, OwnerId};

impl Node {
    /// Routes events until none is left, and returns whether there were any. Call it after each call of a component.
    ///
    /// The highest component goes first, so the consequences of one event are complete before a lower component's next
    /// event is handled. For example, the executor hears that inputs were streamed to a worker before it hears that the
    /// worker has frozen.
    pub(super) fn route_component_events(&mut self) -> bool {
        let mut has_routed_any = false;
        loop {
            if let Some(event) = self.executor.next_event() {
                self.on_executor_event(event);
            } else if let Some(event) = self.replicator.next_event() {
                self.on_replicator_event(event);
            } else if let Some(event) = self.reader.next_event() {
                self.on_reader_event(event);
            } else if let Some(event) = self.store.next_event() {
                self.on_store_event(event);
            } else if let Some(event) = self.router.next_event() {
                self.on_router_event(event);
            } else if let Some(event) = self.cluster.next_event() {
                self.on_cluster_event(event);
            } else {
                return has_routed_any;
            }
            has_routed_any = true;
        }
    }

    fn on_executor_event(&mut self, event: ExecutorEvent) {
        let Self { ctx, cluster, store, reader, replicator, .. } = self;
        match event {
            ExecutorEvent::InputsNeeded(request) => reader.gather_inputs(ctx, cluster.peers(), store, request),
            ExecutorEvent::InputsNotNeeded(attempt_id) => reader.abandon_inputs(attempt_id),
            ExecutorEvent::InputRecipientChanged(attempt_id, worker) => reader.set_input_recipient(attempt_id, worker),
            ExecutorEvent::ReadNeeded { worker, id, sources, input_indices, verify } => {
                reader.read(ctx, cluster.peers(), store, (worker, id), &sources, &input_indices, verify);
            }
            ExecutorEvent::CommitNeeded(request) => replicator.commit(ctx, cluster.peers_mut(), store, request),
            ExecutorEvent::ResultDiscarded(attempt_id) => store.remove(attempt_id),
            ExecutorEvent::WorkerStarted(worker) => cluster.on_worker_started(worker),
        }
    }

    fn on_replicator_event(&mut self, event: ReplicatorEvent) {
        match event {
            ReplicatorEvent::ResultQueued(attempt_id) => self.executor.on_result_queued(&mut self.ctx, attempt_id),
            ReplicatorEvent::CommitEnded(attempt_id, result) => {
                self.replicator.report_shape(&mut self.ctx, attempt_id);
                self.executor.on_commit_ended(&mut self.ctx, attempt_id, result);
            }
        }
    }

    fn on_reader_event(&mut self, event: ReaderEvent) {
        match event {
            ReaderEvent::HolderUnreachable { holder, owners_node } => {
                self.router.suggest_relay(&self.ctx, holder, owners_node);
            }
            ReaderEvent::InputsStreamed(attempt_id, worker) => self.executor.on_inputs_streamed(attempt_id, worker),
            ReaderEvent::InputsGathered(attempt_id, result) => {
                self.executor.on_inputs_gathered(&mut self.ctx, attempt_id, result);
            }
        }
    }

    fn on_store_event(&mut self, event: StoreEvent) {
        let Self { ctx, cluster, store, reader, replicator, .. } = self;
        match event {
            StoreEvent::AdmissionDecided { reply_to, admission } => {
                replicator.on_admission_decided(ctx, cluster.peers_mut(), store, reply_to, admission);
            }
            StoreEvent::Loaded(LoadFor::Read(load), results) => {
                reader.on_loaded(ctx, cluster.peers(), store, load, results);
            }
            StoreEvent::Loaded(LoadFor::Repair(stripes), results) => {
                replicator.on_loaded(ctx, cluster.peers_mut(), store, stripes, results);
            }
            StoreEvent::Loaded(LoadFor::Step { push, from }, mut results) => {
                replicator.on_step_loaded(ctx, cluster.peers_mut(), store, push, from, results.remove(0));
            }
            StoreEvent::Loaded(LoadFor::ReceivedStep(node, id), mut results) => {
                replicator.on_received_step_ended(ctx, cluster.peers_mut(), store, (node, id), results.remove(0));
            }
            StoreEvent::Loaded(LoadFor::Scrub, results) => replicator.on_scrubbed(ctx, store, results),
            StoreEvent::Loaded(LoadFor::Waiter(stripe), results) => {
                if results.iter().any(Result::is_err) {
                    store.doubt(ctx, &stripe);
                }
            }
            StoreEvent::FoundCorrupt { attempt_id, indices, is_on_disk } => {
                replicator.on_found_corrupt(ctx, store, attempt_id, indices);
                if is_on_disk {
                    replicator.doubt_disk();
                }
            }
            StoreEvent::RoomNeeded => replicator.offer_spares(ctx, cluster.peers()),
            StoreEvent::Changed(attempt_id) => {
                reader.on_store_changed(attempt_id);
                replicator.on_store_changed(ctx, store, attempt_id);
            }
        }
    }

    fn on_router_event(&mut self, event: RouterEvent) {
        match event {
            RouterEvent::AddresseeGone(owner) => self.cluster.mark_dead(&mut self.ctx, owner.into()),
            RouterEvent::GatewayChanged(gateway) => self.cluster.publish_gateway(&self.ctx, gateway),
        }
    }

    fn on_cluster_event(&mut self, event: ClusterEvent) {
        let Self { ctx, cluster, router, subscriptions, sharing, store, reader, replicator, executor, .. } = self;
        match event {
            ClusterEvent::Joined => replicator.on_joined(ctx, cluster.peers()),
            ClusterEvent::MemberChanged { has_same_address } => replicator.on_member_changed(ctx, has_same_address),
            ClusterEvent::DemandChanged { demand, had_demand } => sharing.on_demand_changed(ctx, &demand, had_demand),
            ClusterEvent::ProcessAttached(owner) => {
                router.on_process_attached(owner);
                if owner.is_driver() {
                    reader.on_driver_moved(ctx, owner);
                }
                executor.on_worker_attached(ctx, owner);
            }
            ClusterEvent::DriverMovedAway(driver) => {
                router.on_driver_moved_away(driver);
                reader.on_driver_moved(ctx, driver);
            }
            ClusterEvent::ProcessHealthChanged(owner, health) => executor.on_worker_health(ctx, owner, health),
            ClusterEvent::HealthChanged => {
                replicator.review_pushes(ctx, cluster.peers_mut(), store);
                reader.review_pulls(ctx, cluster.peers_mut(), store);
            }
            ClusterEvent::SilentDriversReviewed { silent, has_changed } => {
                executor.set_silent_drivers(&silent);
                if has_changed {
                    store.set_silent_drivers(&silent);
                }
            }
            ClusterEvent::FoundSlow => executor.hand_back_queued_tasks(ctx),
            ClusterEvent::NodeDied(node) => {
                subscriptions.remove_workers_of(node);
                replicator.on_node_died(node);
            }
            ClusterEvent::ProcessDied(owner) => self.on_process_died(owner),
            ClusterEvent::DirectLinkNeeded(node) => router.keep_direct_link(ctx, node),
            ClusterEvent::SendOnDirectLink(node, frame) => {
                router.send_on_direct_link(ctx, cluster.peers(), node, frame)
            }
        }
    }

    fn on_process_died(&mut self, owner: OwnerId) {
        let Self { ctx, cluster, router, subscriptions, sharing, store, reader, replicator, executor, .. } = self;
        router.announce_death(ctx, cluster.peers_mut(), owner);
        store.on_process_died(ctx, owner);
        subscriptions.remove_owner(owner);
        executor.on_process_died(ctx, owner);
        sharing.withdraw_demand(ctx, cluster, owner);
        replicator.forget_dead_owners(ctx);
        if owner.is_driver() {
            let job = JobId { driver: owner };
            if executor.end_job(ctx, job) && !executor.has_jobs() {
                reader.shrink_cache(ctx.now(), Duration::ZERO);
            }
            cluster.mark_unreachable_workers_dead(ctx, executor.clients_of(job));
            replicator.end_job(job);
            store.end_job(job);
        }
    }
}
