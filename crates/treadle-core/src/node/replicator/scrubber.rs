//! Carries out the plans of the `scrub_planner`. It lists replicas for the planner, has the store verify the ones that
//! the planner chooses, has it inspect those that fail, and answers the co-holders that asked.

use std::mem;
use std::time::Duration;

use super::replica_table::{ReplicaSet, ReplicaTable};
use super::scrub_planner::{Medium, ScrubPlanner, Verification};
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{IoJob, IoResult};
use crate::node::store::{LoadFor, Part, Store, StripeId};
use crate::protocol::ids::NodeId;
use crate::protocol::message::NodeToNode;
use crate::protocol::time::Time;
use crate::protocol::timing::{BUSY_AFTER_A_TASK_FOR, DEMAND_LASTS, SCRUB_FROM_AGE};

#[derive(Debug, Default)]
pub(super) struct Scrubber {
    planner: ScrubPlanner,
    busy_until: Time,
    /// How long this node has been paused in all, and when it was last seen to have been.
    paused_for: Duration,
    resumed_at: Time,
    /// Damage has been found on the disk since the latest sweep began.
    pub is_disk_in_doubt: bool,
    /// The replicas that the store is verifying, in the order of its results, each with its number of results.
    reading: Vec<(StripeId, usize)>,
}

impl Scrubber {
    /// A co-holder wants the replicas that it shares with this node to have been verified `within` this time.
    pub fn on_request(
        &mut self,
        ctx: &Context,
        peers: &Peers,
        table: &ReplicaTable,
        co_holder: NodeId,
        within: Duration,
    ) {
        if is_draining(peers, co_holder) {
            return self.hasten(table, co_holder);
        }
        // This node's times leave out its pauses, so what it read before one would seem to have been read later.
        self.note_pauses(ctx);
        self.planner.request_without_haste(co_holder, ctx.now().earlier_by(within).max(self.resumed_at));
    }

    fn hasten(&mut self, table: &ReplicaTable, co_holder: NodeId) {
        self.planner.request(co_holder, stripes_where(table, |set| set.co_holders().contains(&co_holder)));
    }

    fn note_pauses(&mut self, ctx: &Context) {
        if mem::replace(&mut self.paused_for, ctx.real_now() - ctx.now()) != self.paused_for {
            self.resumed_at = ctx.now();
        }
    }

    /// Sets the pace. A node without tasks still serves those of the other nodes. A co-holder may have begun to drain since it asked.
    pub fn review_requests(
        &mut self,
        ctx: &Context,
        peers: &Peers,
        table: &ReplicaTable,
        (has_tasks, has_repairs): (bool, bool),
    ) {
        self.note_pauses(ctx);
        let mut demands = peers.membership().demands_since(ctx.now().earlier_by(DEMAND_LASTS));
        if has_tasks || (self.planner.has_shared_pass() && demands.any(|it| it.cpu > 0)) {
            self.busy_until = ctx.now() + BUSY_AFTER_A_TASK_FOR;
        }
        self.planner.is_busy = has_repairs || ctx.now() < self.busy_until;
        for co_holder in self.planner.withdraw(|node| is_draining(peers, node)) {
            self.hasten(table, co_holder);
        }
    }

    /// An only replica is not scrubbed, because finding its damage would repair nothing.
    pub fn tick(&mut self, ctx: &Context, store: &Store, table: &ReplicaTable) {
        let replicated = || stripes_where(table, |set| !set.co_holders().is_empty());
        if self.is_disk_in_doubt && !self.planner.is_sweeping() {
            self.is_disk_in_doubt = false;
            self.planner.begin_sweep(replicated().filter(|stripe| store.parts().is_on_disk(stripe)));
        }
        if self.planner.is_shared_pass_wanted() {
            let with_arrival = |stripe: StripeId| (stripe.clone(), store.parts().earliest_arrival_of(&stripe));
            self.planner.begin_shared_pass(ctx.now(), replicated().map(with_arrival));
        }
        if self.planner.is_background_pass_due(ctx.now()) {
            let is_old = |part: &Part| ctx.now() - part.stored_at >= SCRUB_FROM_AGE;
            let old = replicated().filter(|stripe| store.parts().parts_with(stripe).any(is_old));
            self.planner.begin_background_pass(ctx.now(), old, |stripe| table.get(stripe).is_some());
        }
    }

    pub fn metadata_bytes(&self) -> u64 {
        self.planner.metadata_bytes()
    }

    pub fn due_at(&self) -> Option<Time> {
        self.planner.due_at()
    }

    /// Answers the requests that have been carried out, and starts the next batch if one is due.
    pub fn run(&mut self, ctx: &mut Context, store: &mut Store) {
        while let Some((co_holder, is_complete)) = self.planner.take_answer() {
            ctx.send_to_node(co_holder, NodeToNode::ReplicasVerified { is_complete });
        }
        let size_of = |stripe: &StripeId| {
            Some(store.parts().sound_pieces(stripe).iter().map(|it| it.contents.bytes()).sum()).filter(|&it| it > 0)
        };
        let mut replicas = Vec::new();
        for stripe in self.planner.start_batch(ctx.now(), size_of, |stripe| medium_of(store, stripe)) {
            let sound = store.parts().sound_pieces(&stripe);
            self.reading.push((stripe, sound.len()));
            replicas.extend(sound);
        }
        if !replicas.is_empty() {
            store.load(ctx, Consumer::Maintenance, IoJob::Verify(replicas), LoadFor::Scrub);
        }
    }

    pub fn on_verified(&mut self, ctx: &mut Context, store: &mut Store, results: Vec<IoResult>) {
        let (mut verifications, mut results) = (Vec::new(), results.into_iter());
        for (stripe, count) in self.reading.drain(..) {
            let verification = match results.by_ref().take(count).filter(Result::is_err).count() {
                0 => Verification::Intact,
                _ if store.parts().bytes_of(&stripe) == 0 => Verification::Gone,
                _ => {
                    store.doubt(ctx, &stripe);
                    Verification::Failed
                }
            };
            verifications.push((stripe, verification));
        }
        self.planner.finish_batch(ctx.now(), verifications);
    }

    pub fn check_invariants(&self, store: &Store) {
        let loads = store.loads().filter(|load| matches!(load, LoadFor::Scrub)).count();
        assert_eq!(usize::from(!self.reading.is_empty()), loads, "a scrub waits for a load that is not running");
    }
}

fn is_draining(peers: &Peers, node: NodeId) -> bool {
    peers.membership().member_state(node).is_some_and(|state| state.has_begun_to_drain())
}

fn medium_of(store: &Store, stripe: &StripeId) -> Medium {
    let on_disk =
        |part: &Part| part.file().map(|it| if part.contents.count() > 1 { Medium::Run(it) } else { Medium::Disk });
    store.parts().parts_with(stripe).find_map(on_disk).unwrap_or(Medium::Memory)
}

fn stripes_where(table: &ReplicaTable, is_wanted: impl Fn(&ReplicaSet) -> bool) -> impl Iterator<Item = StripeId> {
    table.groups().filter(move |(set, _)| is_wanted(set)).flat_map(|(_, group)| group.stripes.iter())
}
