//! All of a node's deferred and periodic work, and the order in which it runs.
//!
//! A poll runs every [`Work`] step, and once in each `TICK` it first runs every [`Periodic`] step. The steps run in the
//! order of their declaration, and the events that one step raises are routed before the next step begins.
//!
//! The time of the next poll is computed last, from the components' state. A step may therefore create work for an
//! earlier step without losing a wake-up. To add a worklist or a timer, add a variant here. The compiler then requires
//! both the code that runs it and the code that says when it is due.

use std::time::Duration;

use super::Node;
use crate::BUDGET;
use crate::protocol::time::Time;
use crate::protocol::timing::{IDLE_SLEEP, TICK};
use crate::steps::steps;

/// The rare periodic steps run once in this many ticks.
const TICKS_PER_MINUTE: u64 = 240;

steps! {
    /// Work that is put off until the poll, so that one pass serves a whole batch of events.
    enum Work {
        SpeedTests,
        /// This comes before every step that chooses a peer or a worker.
        HealthChanges,
        MakeRoom,
        Repairs,
        /// This comes before `Pulls`, which starts the loads that have credit.
        Scrub,
        /// This comes before `GrantSlots`, because a batch is judged against the tasks that are still queued.
        BatchedResults,
        WorkerDeadlines,
        GrantSlots,
        FeedWorkers,
        Quarantine,
        /// This comes after `GrantSlots`, so that a task queues behind a running task only if no slot is free.
        Pipeline,
        FeedActors,
        Backpressure,
        /// This comes after `GrantSlots`, so that a CPU that is between two tasks does not seem idle.
        Outboxes,
        NodeSets,
        Room,
        Gossip,
        Subscriptions,
        /// This comes before `Pulls`, which spends the credit that readers have returned.
        Credit,
        /// This comes after the executor's steps, so that the inputs of all the tasks that they start share requests.
        Pulls,
        /// This comes after every step that sends a message.
        Packets,
        HeldFrames,
        /// This comes last, because the shell exits once it has sent the frames that came before `Effect::Left`.
        Departure,
    }
}

steps! {
    /// Work that compares the state with the clock.
    enum Periodic {
        SpeedMonitor,
        Retransmission,
        IsolationWarnings,
        Expiry,
        Routes,
        Neighbours,
        Runs,
        LinkTests,
        /// This comes before `Pushes` and `Pulls`, which turn away from the peers that it ejects.
        Outliers,
        Pushes,
        Pulls,
        Credit,
        Caches,
        Store,
        Workers,
        Demands,
        Room,
        Leases,
        Actors,
        /// This comes before `Drain`, which needs a fresh count of the bytes that must still be moved.
        Replicas,
        Quarantine,
        Drain,
        /// This does its work only once a minute.
        Pruning,
        /// The failure detector's steps come last, so that they cover every endpoint that another step has watched.
        LocateProcesses,
        /// This comes before `Probes`, so that a probe takes a new path at once.
        FallbackPaths,
        Probes,
        HealthReports,
    }
}

#[derive(Debug)]
pub(super) struct Ticker {
    next_tick: Time,
    /// How long after its due time the latest tick began.
    late_by: Duration,
    ticks: u64,
}

impl Ticker {
    pub fn new(now: Time) -> Self {
        Self { next_tick: now, late_by: Duration::ZERO, ticks: 0 }
    }

    fn start_tick_if_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_tick;
        if is_due {
            *self = Self { next_tick: now + TICK, late_by: now - self.next_tick, ticks: self.ticks + 1 };
        }
        is_due
    }
}

impl Node {
    /// Returns when to poll again, by the running clock.
    pub(super) fn run_schedule(&mut self) -> Time {
        let now = self.ctx.now();
        if self.ticker.start_tick_if_due(now) {
            for &step in Periodic::ALL {
                self.run_periodic(step);
                self.route_component_events();
            }
        }
        for &step in Work::ALL {
            // Another component's answer may let the same step go further, as when a task's inputs are in memory.
            for _ in 0..BUDGET {
                self.run_work(step);
                if !self.route_component_events() || self.due_at(step).is_none_or(|at| at > now) {
                    break;
                }
            }
        }
        // A busy node usually has a job, which settles the question before any table is scanned.
        let is_idle = !self.executor.has_jobs() && !Periodic::ALL.iter().any(|&step| self.needs_punctual_ticks(step));
        let next_tick = if is_idle { now + IDLE_SLEEP } else { self.ticker.next_tick };
        Work::ALL.iter().filter_map(|&step| self.due_at(step)).fold(next_tick, Time::min)
    }

    #[inline(always)]
    fn run_work(&mut self, step: Work) {
        let Self { ctx, cluster, router, subscriptions, sharing, store, reader, replicator, executor, drain, .. } =
            self;
        match step {
            Work::SpeedTests => cluster.run_speed_tests(ctx),
            Work::HealthChanges => cluster.apply_health_changes(ctx),
            Work::MakeRoom => store.make_room(ctx, cluster.peers()),
            Work::Repairs => replicator.start_repairs(ctx, cluster.peers_mut(), store),
            Work::Scrub => replicator.scrub(ctx, store),
            Work::BatchedResults => executor.send_batched_results(ctx),
            Work::WorkerDeadlines => executor.kill_overdue_workers(ctx),
            Work::GrantSlots => executor.grant_slots(ctx),
            Work::FeedWorkers => executor.feed_workers(ctx),
            Work::Quarantine if self.ward.needs_review(replicator, executor) => {
                self.ward.review(ctx, cluster.peers_mut(), replicator, executor)
            }
            Work::Quarantine => {}
            Work::Pipeline => executor.pipeline_tasks(ctx),
            Work::FeedActors => executor.feed_actors(ctx),
            Work::Backpressure => executor.signal_backpressure(ctx),
            Work::Room => self.room.review(ctx, cluster),
            Work::Outboxes if replicator.has_queued_pushes() => {
                let (is_open, has_tasks) = (!executor.is_busy_making(ctx), |stage| executor.has_tasks_of(stage));
                replicator.send_batches(ctx, store, is_open, has_tasks)
            }
            Work::Outboxes => {}
            Work::NodeSets => sharing.send_node_sets(ctx, cluster.peers()),
            Work::Gossip => {
                cluster.publish_catching_up(ctx, replicator.is_catching_up());
                cluster.send_gossip(ctx);
            }
            Work::Subscriptions => subscriptions.send(ctx),
            Work::Credit => store.settle_credit(ctx),
            Work::Pulls => {
                reader.send_pulls(ctx, cluster.peers_mut(), store);
                store.start_loads(ctx);
            }
            Work::Packets => router.send_packets(ctx, cluster.peers_mut()),
            Work::HeldFrames => router.release_held_frames(ctx, cluster.peers()),
            Work::Departure => drain.finish_leaving(ctx),
        }
    }

    /// Returns when a step next has something to do, if no event comes first.
    #[inline(always)]
    fn due_at(&self, step: Work) -> Option<Time> {
        let now_if = |has_work: bool| has_work.then_some(self.ctx.now());
        match step {
            Work::SpeedTests => now_if(self.cluster.has_speed_tests_to_run()),
            Work::HealthChanges => now_if(self.cluster.has_health_changes()),
            Work::MakeRoom => now_if(self.store.needs_to_make_room()),
            Work::Repairs => now_if(self.replicator.has_repairs_to_start()),
            Work::Scrub => self.replicator.scrub_due_at(),
            Work::BatchedResults => self.executor.batched_results_due_at(),
            Work::WorkerDeadlines => self.executor.next_worker_deadline(),
            Work::GrantSlots => self.executor.grants_due_at(self.ctx.now()),
            Work::FeedWorkers => now_if(self.executor.has_workers_to_feed()),
            Work::Quarantine => now_if(self.ward.needs_review(&self.replicator, &self.executor)),
            Work::Pipeline => now_if(self.executor.may_have_tasks_to_pipeline()),
            Work::FeedActors => now_if(self.executor.has_actors_to_feed(&self.ctx)),
            Work::Backpressure => self.executor.backpressure_due_at(),
            Work::Room => self.room.review_due_at(),
            Work::Outboxes => now_if(self.replicator.has_batches_to_send()),
            Work::NodeSets => self.sharing.node_sets_due_at(),
            Work::Gossip => self.cluster.gossip_due_at(self.ctx.now()),
            Work::Subscriptions => now_if(self.subscriptions.has_unsent()),
            Work::Credit => now_if(self.store.has_credit_to_settle()),
            Work::Pulls => now_if(self.reader.has_new_pulls()),
            Work::Packets => now_if(self.ctx.transport.has_output()),
            Work::HeldFrames => self.router.held_frames_due_at(),
            Work::Departure => now_if(self.drain.is_saying_goodbye()),
        }
    }

    fn run_periodic(&mut self, step: Periodic) {
        let Self {
            ctx,
            ticker,
            cluster,
            router,
            subscriptions,
            sharing,
            store,
            reader,
            replicator,
            executor,
            drain,
            ..
        } = self;
        let now = ctx.now();
        match step {
            Periodic::SpeedMonitor => {
                cluster.monitor_speed(ctx, ticker.late_by, executor.has_tasks() || !store.parts().is_empty());
            }
            Periodic::Retransmission => ctx.transport.tick(now),
            Periodic::IsolationWarnings => cluster.warn_drivers_if_isolated(ctx),
            Periodic::Expiry => {
                for (job, command) in executor.submitted_jobs() {
                    // A submitted command dies with its node, so that node's death is proof that its drivers have ended.
                    if ctx.is_dead(command.driver.home) {
                        cluster.end_job(ctx, job);
                    } else if ctx.is_dead(command.driver) {
                        cluster.stop_job(ctx, job);
                    }
                }
                cluster.review_silences(ctx, executor.jobs());
            }
            Periodic::Routes => router.tick(ctx, cluster.peers_mut()),
            Periodic::Neighbours => cluster.maintain_neighbours(ctx),
            Periodic::Runs => self.runs.tick(ctx, cluster, store),
            Periodic::LinkTests => cluster.test_links(ctx),
            Periodic::Outliers => {
                cluster.find_outliers(ctx, replicator.pushes_in_flight(now).chain(reader.pulls_in_flight(now)));
            }
            Periodic::Pushes => {
                replicator.resume_stalled_commits(ctx, cluster.peers_mut(), store);
                replicator.review_pushes(ctx, cluster.peers_mut(), store);
                replicator.tick_outboxes(ctx);
                executor.review_outboxes(now, replicator.unsent_results(), replicator.are_outboxes_behind());
            }
            Periodic::Pulls => reader.review_pulls(ctx, cluster.peers_mut(), store),
            Periodic::Credit => store.review_credit(ctx, cluster.peers_mut()),
            Periodic::Caches => reader.expire_caches(ctx, store),
            Periodic::Store => store.tick(ctx, cluster.peers()),
            Periodic::Workers => {
                executor.review_workers(ctx, reader);
                if store.may_hold_up_commits(ctx) {
                    executor.hand_back_tasks_behind_commits(ctx);
                }
            }
            Periodic::Room => self.room.tick(ctx),
            Periodic::Demands => sharing.tick(ctx, cluster),
            Periodic::Leases => executor.renew_leases(ctx),
            Periodic::Actors => executor.review_actors(ctx),
            Periodic::Replicas => {
                // A question is answered only while its sender is listed as catching up.
                cluster.publish_catching_up(ctx, replicator.is_catching_up());
                replicator.tick(ctx, cluster.peers_mut());
                replicator.plan_scrubs(ctx, cluster.peers(), store, executor.has_tasks());
            }
            Periodic::Quarantine => self.ward.tick(ctx, cluster.peers_mut(), replicator, executor),
            Periodic::Drain => drain.tick(ctx, cluster, replicator, executor, &mut self.runs),
            Periodic::Pruning if ticker.ticks.is_multiple_of(TICKS_PER_MINUTE) => {
                router.prune(ctx);
                replicator.forget_dead_owners(ctx);
                cluster.prune(ctx);
                subscriptions.prune(ctx, cluster.peers());
            }
            Periodic::Pruning => {}
            Periodic::LocateProcesses => cluster.locate_processes(ctx),
            Periodic::FallbackPaths => router.review_fallback_paths(ctx, cluster.peers_mut()),
            Periodic::Probes => {
                router.update_relays_of_watched_nodes(ctx, cluster.peers_mut());
                let probes = cluster.run_failure_detector(ctx, |worker| executor.is_worker_idle(worker));
                router.send_probes(ctx, cluster.peers_mut(), probes);
            }
            Periodic::HealthReports => cluster.refresh_health_reports(ctx),
        }
    }

    /// Returns whether a step is timing something that must not wait for `IDLE_SLEEP`.
    fn needs_punctual_ticks(&self, step: Periodic) -> bool {
        let peers = self.cluster.peers();
        match step {
            Periodic::Retransmission => self.ctx.transport.peers_needing_ticks().any(|it| !peers.is_dormant(it)),
            Periodic::LinkTests => !peers.transfer_monitor().is_idle(),
            Periodic::Store => !self.store.parts().is_empty(),
            Periodic::Pushes => self.replicator.has_commits(),
            Periodic::Replicas => !self.store.parts().is_empty() || self.replicator.has_waiters(),
            Periodic::Workers | Periodic::Leases | Periodic::Actors => self.executor.has_jobs(),
            Periodic::IsolationWarnings | Periodic::Demands | Periodic::HealthReports => !peers.processes().is_empty(),
            Periodic::Quarantine => self.ward.is_exposed(),
            Periodic::Drain => peers.is_leaving(),
            Periodic::FallbackPaths => self.router.has_fallback_paths_to_review(),
            Periodic::Probes => {
                self.router.has_probes_to_send() || peers.detector().unhealthy().any(|(it, _)| !peers.is_dormant(it))
            }
            // These steps are urgent only while a job, a process or an unhealthy peer keeps the ticks punctual anyway.
            Periodic::SpeedMonitor
            | Periodic::Expiry
            | Periodic::Routes
            | Periodic::Neighbours
            | Periodic::Runs
            | Periodic::Room
            | Periodic::Outliers
            | Periodic::Pulls
            | Periodic::Credit
            | Periodic::Caches
            | Periodic::Pruning
            | Periodic::LocateProcesses => false,
        }
    }
}
