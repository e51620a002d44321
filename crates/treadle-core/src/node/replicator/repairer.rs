//! Carries out the plans of the `repair_planner`. It describes the cluster to the planner, reads the stripes that the
//! planner chooses, and hands those stripes to the `pusher`.

use super::co_holder_verification::CoHolderVerification;
use super::pusher::{EndedPush, PushReason, Pusher, Replica};
use super::repair_planner::{ClusterView, CoHolder, Goal, RepairPlanner};
use super::replica_table::{ReplicaSet, ReplicaTable};
use super::steps::{sound_bytes, step_bytes};
use super::targets::can_take_replicas;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::node::credit::Consumer;
use crate::node::event::{Access, Extent, FileId, IoJob, IoResult};
use crate::node::store::{Flaw, LoadFor, Store, StripeId};
use crate::protocol::ids::NodeId;
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::message::PushBody;
use crate::protocol::segment::{Contents, Segment};
use crate::{Map, Set};

/// The planner is shown up to this many possible targets from each of this many machines. The number only has to exceed
/// the number of a stripe's living co-holders, for the sample to show whether the stripe has anywhere to go.
const TARGET_SAMPLE: usize = 8;
/// A load takes no more stripes than this, so that the first are pushed while the next are read.
const BATCH_BYTES: u64 = 16 << 20;
/// A spilled stripe of this size goes from disk to disk, in steps.
const IN_STEPS_FROM_BYTES: u64 = 64 << 20;

#[derive(Debug, Default)]
pub(super) struct Repairer {
    planner: RepairPlanner,
    /// The stripes that are being loaded from disk in order to be pushed.
    loading: Map<StripeId, RepairLoad>,
    /// The spilled stripes that have found no room in their usual way. Steps need room on a disk and a whole push needs it in
    /// memory, so these take turns at both.
    in_the_other_way: Set<StripeId>,
}

#[derive(Debug)]
struct RepairLoad {
    goal: Goal,
    contents: Contents,
}

/// Stripes of one file that are loaded together, in one pass over the file.
struct Batch {
    file: FileId,
    stripes: Vec<StripeId>,
    extents: Vec<Extent>,
    bytes: u64,
}

impl Repairer {
    pub fn planner(&self) -> &RepairPlanner {
        &self.planner
    }

    /// Describes the cluster to the planner, which then works out which stripes need copying.
    pub fn assess(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        table: &ReplicaTable,
        verification: &CoHolderVerification,
        endangered: Set<ReplicaSet>,
    ) {
        self.planner.set_endangered(endangered);
        let mut view = cluster_view(ctx, peers, table);
        // A replica that its holder cannot read is no safer than one whose holder does not answer.
        for (_, co_holder) in view.co_holders.iter_mut().filter(|(node, _)| verification.has_failed(ctx.now(), **node))
        {
            co_holder.health = co_holder.health.max(Health::Suspect);
        }
        view.co_holders.keys().for_each(|&node| peers.rely_on(ctx, node));
        self.planner.assess(ctx.now(), table, &view);
        self.in_the_other_way.retain(|stripe| table.get(stripe).is_some());
        // A machine that this node has never talked to may be the only one left to take its replicas.
        let is_remote = |node: &NodeId| node.machine() != view.me.machine();
        if self.planner.shortfall().under_replicated > 0
            && !peers.detector().answering_nodes().filter(is_remote).any(|node| can_take_replicas(ctx, peers, node))
        {
            let remote = peers.membership().others().filter(is_remote).collect();
            peers.search_among(ctx, remote);
        }
    }

    /// Starts the copies that the planner chooses. A stripe in memory is pushed at once, and one on disk is loaded
    /// first.
    pub fn start(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &mut Store,
        table: &ReplicaTable,
        pusher: &mut Pusher,
    ) {
        let is_on_disk = |stripe: &StripeId| store.parts().is_on_disk(stripe);
        let mut batches = Vec::<Batch>::new();
        for (stripe, goal) in self.planner.start(ctx.now(), table, is_on_disk, |it| neighbours(store, table, it)) {
            let (contents, extents) = sound_bytes(store, &stripe);
            let now = ctx.now();
            match &extents[..] {
                [] => self.planner.failed_to_read(now, &stripe),
                [Extent::Memory(data)] => {
                    if let Some(replica) = self.verify(ctx, store, stripe, contents, Ok(data.clone())) {
                        self.push(ctx, peers, store, table, pusher, (replica, goal));
                    }
                }
                _ if self.prefers_steps(ctx, &stripe, contents.bytes())
                    || !ctx.memory.has_room_for_upkeep(now, contents.bytes()) =>
                {
                    let (_, set) = table.get(&stripe).expect("the planner has just seen the stripe");
                    pusher.push_repair(ctx, peers, store, (stripe, PushBody::InSteps(contents)), goal, set);
                }
                &[Extent::Disk { file, .. }] => {
                    let bytes = contents.bytes();
                    self.loading.insert(stripe.clone(), RepairLoad { goal, contents });
                    match batches.last_mut() {
                        Some(batch) if batch.file == file && batch.bytes + bytes <= ctx.scale().of(BATCH_BYTES) => {
                            batch.stripes.push(stripe);
                            batch.extents.extend(extents);
                            batch.bytes += bytes;
                        }
                        _ => batches.push(Batch { file, stripes: vec![stripe], extents, bytes }),
                    }
                }
                _ => {
                    self.loading.insert(stripe.clone(), RepairLoad { goal, contents });
                    store.load(ctx, Consumer::Maintenance, IoJob::Pack(extents), LoadFor::Repair(vec![stripe]));
                }
            }
        }
        for Batch { stripes, extents, .. } in batches {
            store.load(ctx, Consumer::Maintenance, IoJob::Load(extents, Access::Parts), LoadFor::Repair(stripes));
        }
    }

    fn prefers_steps(&self, ctx: &Context, stripe: &StripeId, bytes: u64) -> bool {
        bytes > step_bytes(ctx)
            && (bytes >= ctx.scale().of(IN_STEPS_FROM_BYTES)) != self.in_the_other_way.contains(stripe)
    }

    /// Returns a loaded stripe that is fit to push.
    pub fn verify_loaded(
        &mut self,
        ctx: &mut Context,
        store: &mut Store,
        stripe: StripeId,
        result: IoResult,
    ) -> Option<(Replica, Goal)> {
        let RepairLoad { goal, contents } = self.loading.remove(&stripe).expect("each load ends once");
        Some((self.verify(ctx, store, stripe, contents, result)?, goal))
    }

    /// A piece that has gone bad must not be passed on. The store finds out which it is, and the next copy leaves it out.
    fn verify(
        &mut self,
        ctx: &Context,
        store: &mut Store,
        stripe: StripeId,
        contents: Contents,
        read: IoResult,
    ) -> Option<Replica> {
        match read.map(|data| Segment { contents, data: data.into() }) {
            Ok(segment) if ctx.is_intact(&segment, stripe.attempt_id) => Some(Replica { stripe, segment }),
            _ => {
                store.doubt(ctx, &stripe);
                self.planner.failed_to_read(ctx.now(), &stripe);
                None
            }
        }
    }

    pub fn push(
        &mut self,
        ctx: &mut Context,
        peers: &mut Peers,
        store: &Store,
        table: &ReplicaTable,
        pusher: &mut Pusher,
        (replica, goal): (Replica, Goal),
    ) {
        match table.get(&replica.stripe) {
            Some((_, set)) => pusher.push_repair(ctx, peers, store, replica.whole(), goal, set),
            // The stripe was freed while it was being loaded.
            None => self.planner.finished(ctx.now(), &replica.stripe, false),
        }
    }

    /// A copy that left out an unreadable piece has not ended the shortage, so the next must wait as after a failure.
    pub fn on_push_ended(&mut self, ctx: &Context, store: &Store, EndedPush { stripe, holder, .. }: &EndedPush) {
        if !self.in_the_other_way.remove(stripe) && holder.is_none() && store.parts().is_on_disk(stripe) {
            self.in_the_other_way.insert(stripe.clone());
        }
        self.planner.note_room(ctx.now(), stripe, holder.is_some());
        let mut gaps = store.parts().gaps(stripe.attempt_id, stripe.indices.clone());
        if holder.is_some() && gaps.any(|(_, flaw)| flaw == Flaw::Unreadable) {
            self.planner.failed_to_read(ctx.now(), stripe);
        } else {
            self.planner.finished(ctx.now(), stripe, holder.is_none());
        }
    }

    pub fn check_invariants(&self, store: &Store, pusher: &Pusher) {
        let stripes = store.loads().map(|load| if let LoadFor::Repair(stripes) = load { stripes.len() } else { 0 });
        assert_eq!(self.loading.len(), stripes.sum(), "a repair waits for a load that is not running");
        let pushes = pusher.pushes().filter(|(_, reason)| matches!(reason, PushReason::Repair(_)));
        self.planner.check_invariants(pushes.map(|(stripe, _)| stripe).chain(self.loading.keys()));
    }
}

/// Lists the stripes that share a run with this one, in the run's order, beginning with this one's attempt.
fn neighbours(store: &Store, table: &ReplicaTable, stripe: &StripeId) -> Vec<StripeId> {
    let file = store.parts().parts_with(stripe).find_map(|part| part.file());
    let members = file.into_iter().flat_map(|file| store.parts().members_of(file));
    let mut stripes = Vec::from_iter(members.flat_map(|(attempt_id, part)| {
        table.stripes_of(attempt_id).into_iter().filter(|it| part.indices.contains(&it.indices.start))
    }));
    let first = stripes.iter().position(|it| it.attempt_id == stripe.attempt_id);
    stripes.rotate_left(first.unwrap_or(0));
    stripes
}

/// Collects what the planner needs to know: the health of the other holders, and some nodes that could take a replica.
fn cluster_view(ctx: &Context, peers: &Peers, table: &ReplicaTable) -> ClusterView {
    let describe = |node: NodeId| {
        let (state, health) = (peers.membership().member_state(node)?, peers.health(ctx, node));
        // A holder that is only suspect here counts as given up on if gossip already lists it as silent, which means
        // that another node has given up on it. This node may have been paused, and so have counted none of the
        // silence. If the holder does come back, the surplus replica does no harm.
        let others_have_given_up = health == Health::Suspect && state.status == MemberStatus::Silent;
        let health = if others_have_given_up { Health::GivenUp } else { health };
        (health != Health::Dead).then_some((
            node,
            CoHolder {
                health,
                is_silent: health != Health::Healthy,
                is_unconfirmed: peers.detector().is_unconfirmed(node),
                is_draining: state.has_begun_to_drain(),
            },
        ))
    };
    let has_replicas = table.groups().next().is_some();
    let spans_machines = peers.membership().other_machines() > 0;
    ClusterView {
        me: ctx.me(),
        is_draining: peers.is_leaving(),
        co_holders: table.co_holders().filter_map(describe).collect(),
        targets: if has_replicas { sample_targets(ctx, peers) } else { Vec::new() },
        checkpoint_targets: (table.groups().flat_map(|(set, _)| set.wanted_on()).copied())
            .filter(|&node| can_take_replicas(ctx, peers, node))
            .collect(),
        spans_machines,
        reaches_another_zone: has_replicas
            && peers.membership().spans_zones()
            && peers.within_reach(ctx).any(|node| !node.shares_zone_with(ctx.me()) && peers.status(node).is_running()),
        reaches_another_machine: has_replicas
            && spans_machines
            && peers.within_reach(ctx).any(|node| !ctx.is_on_this_machine(node)),
    }
}

fn sample_targets(ctx: &Context, peers: &Peers) -> Vec<NodeId> {
    let (mut targets, mut by_machine) = (Vec::new(), Map::<u32, usize>::default());
    for node in peers.membership().others() {
        if by_machine.len() == TARGET_SAMPLE {
            break;
        }
        if by_machine.get(&node.machine()) != Some(&TARGET_SAMPLE) && can_take_replicas(ctx, peers, node) {
            *by_machine.entry(node.machine()).or_default() += 1;
            targets.push(node);
        }
    }
    if let Some(&first) = targets.first().filter(|&&first| targets.iter().all(|it| it.shares_zone_with(first))) {
        let is_suitable = |&node: &NodeId| !node.shares_zone_with(first) && can_take_replicas(ctx, peers, node);
        targets.extend(peers.membership().others().filter(is_suitable).take(TARGET_SAMPLE));
    }
    targets
}
