//! The registry of shared names: a small table on which up to five nodes agree, by Raft.
//!
//! **Guarantees.** Every call is linearizable, and is answered within `REGISTRY_ANSWERS_WITHIN`, if only with an error. A cluster has
//! no registry until the first call. A node that neither votes nor calls only passes on the gossip that says who votes. If two
//! clusters that both have names merge, neither registry answers until a person has joined them.
//!
//! **Left to others.** What the entries mean. No task or object depends on anything here.
//!
//! **Where a new rule goes.** What a call does is in `table`, which nodes vote in `voters`, and how a registry is founded or its
//! voters changed in `leadership`. Only `log` and `replica` know the Raft library.

mod calls;
mod leadership;
mod log;
mod replica;
mod table;
mod voters;

use std::collections::BTreeMap;
use std::mem;

pub use self::calls::Caller;
use self::calls::{Calls, open_registry};
use self::leadership::Leadership;
use self::log::Log;
use self::replica::Replica;
use self::table::{Command, Table};
use crate::node::cluster::{Cluster, Peers};
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::MemberStatus;
use crate::protocol::message::{GossipUpdate, NodeToNode};
use crate::protocol::registry::{
    Entry, Notice, Phase, RegistryAnswer, RegistryCall, RegistryId, RegistryMessage, Remains, is_majority,
};
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, REGISTRY_ELECTS_WITHIN};

#[derive(Debug, Default)]
pub struct Registry {
    calls: Calls,
    /// There are several only while registries compete. A node that is removed from a group keeps its seat, so that it still
    /// knows its votes if it is added again.
    seats: BTreeMap<RegistryId, Seat>,
    /// The announcements that are answered once this node has joined, and so knows what its cluster knows.
    announcements: Vec<(NodeId, RegistryId)>,
    /// Until when this node, which has just joined, may wait for lost voters to be replaced.
    catches_up_until: Option<Time>,
    has_work: bool,
}

#[derive(Debug)]
struct Seat {
    replica: Replica,
    leadership: Leadership,
}

/// Why a node that is leaving should stay for the registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// It has names, and cannot hand them over until other nodes are back.
    AwaitsMajority,
    HandsOver,
}

impl Seat {
    fn new(ctx: &Context, id: RegistryId, log: Log) -> Self {
        Self { replica: Replica::new(ctx, id, log), leadership: Leadership::default() }
    }

    /// Raft may never tell a node that it has been removed, but gossip does.
    fn is_needed(&self, ctx: &Context, peers: &Peers) -> bool {
        let is_member = self.replica.members().contains(&ctx.me());
        match peers.membership().registry(self.replica.id()) {
            Some(notice) => {
                notice.voters.contains(&ctx.me()) || (is_member && notice.configured_at <= self.replica.configured_at())
            }
            None => is_member && open_registry(peers).is_err(),
        }
    }
}

fn publish(ctx: &mut Context, cluster: &mut Cluster, notice: Notice) {
    cluster.merge(ctx, GossipUpdate::Registry(notice.into()), None);
}

fn is_retired(peers: &Peers, id: RegistryId) -> bool {
    peers.membership().registry(id).is_some_and(|it| it.phase == Phase::Retired)
}

impl Registry {
    /// Exactly one answer follows.
    pub fn call(&mut self, ctx: &mut Context, caller: Caller, call: RegistryCall) {
        self.calls.add(ctx, caller, call);
        self.has_work = true;
    }

    pub fn next_answer(&mut self) -> Option<(Caller, RegistryAnswer)> {
        self.calls.next_answer()
    }

    pub fn on_message(&mut self, ctx: &mut Context, cluster: &mut Cluster, from: NodeId, message: RegistryMessage) {
        self.has_work = true;
        let peers = cluster.peers();
        match message {
            RegistryMessage::Found => {
                let is_under_way = self.seats.values().any(|it| it.replica.was_lately_led(ctx));
                if !is_under_way && !cluster.is_joining() && peers.membership().registries().next().is_none() {
                    let id = self.new_id(ctx, peers);
                    self.seats.insert(id, Seat::new(ctx, id, Log::founded_by(ctx.me(), Table::new(id, Vec::new()))));
                }
            }
            RegistryMessage::Announce(notice) => {
                self.announcements.push((from, notice.id));
                publish(ctx, cluster, notice);
            }
            RegistryMessage::Known(id, notices) => {
                notices.into_iter().for_each(|notice| publish(ctx, cluster, notice));
                self.seats.entry(id).and_modify(|seat| seat.leadership.on_announcement_answered(from));
            }
            // A node that is leaving must not be counted on by a group that its drain has not waited for.
            RegistryMessage::Raft(id, _)
                if is_retired(peers, id) || (peers.is_leaving() && !self.seats.contains_key(&id)) => {}
            RegistryMessage::Raft(id, message) => {
                let seat = self.seats.entry(id).or_insert_with(|| Seat::new(ctx, id, Log::default()));
                seat.replica.receive(&message);
                seat.leadership.on_heard(ctx, from);
            }
            RegistryMessage::Call(id, call) => {
                let (number, is_open) = (call.number, open_registry(peers).is_ok_and(|it| it.id == id));
                if !is_open || !self.seats.get_mut(&id).is_some_and(|it| it.replica.propose(&Command::Call(from, call)))
                {
                    self.send(ctx, cluster, from, RegistryMessage::Refused(number));
                }
            }
            RegistryMessage::Refused(number) => self.calls.on_refused(number),
            RegistryMessage::Answer(number, answer) => self.calls.answer(number, answer),
        }
    }

    fn send(&mut self, ctx: &mut Context, cluster: &mut Cluster, to: NodeId, message: RegistryMessage) {
        if to == ctx.me() {
            self.on_message(ctx, cluster, to, message);
        } else {
            ctx.send_to_node(to, NodeToNode::Registry(message.into()));
        }
    }

    /// Call this when gossip has news of a node or of a registry.
    pub fn on_cluster_changed(&mut self) {
        self.seats.values_mut().for_each(|seat| seat.leadership.is_settled = false);
        self.has_work |= !self.seats.is_empty() || !self.calls.is_empty() || !self.announcements.is_empty();
    }

    pub fn has_work(&self) -> bool {
        self.has_work
    }

    pub fn work(&mut self, ctx: &mut Context, cluster: &mut Cluster) {
        let (mut outgoing, mut lost) = (Vec::new(), None);
        self.seats.retain(|&id, _| !is_retired(cluster.peers(), id));
        for Seat { replica, leadership } in self.seats.values_mut() {
            replica.replace_dead_leader(ctx);
            let answers = replica.work(ctx, cluster.peers());
            outgoing.extend(
                answers.into_iter().map(|(node, number, answer)| (node, RegistryMessage::Answer(number, answer))),
            );
            if leadership.term != replica.term() || !replica.leads() {
                *leadership = Leadership::new(replica.term());
            }
            if replica.table().phase == Phase::Retired {
                publish(ctx, cluster, replica.notice(ctx));
            } else if replica.is_sole_heir(ctx) {
                lost = Some((replica.notice(ctx), replica.final_table()));
            } else if replica.leads() && !leadership.is_settled {
                leadership.review(ctx, cluster, replica);
            }
        }
        if let Some((old, mut table)) = lost {
            table.continues = Some(old.history);
            table.is_replacement |= mem::take(&mut table.phase) == Phase::Open;
            self.replace(ctx, cluster, vec![old], self.new_id(ctx, cluster.peers()), table);
        }
        if !cluster.is_joining() {
            let known = || cluster.peers().membership().registries().cloned().collect();
            outgoing.extend(self.announcements.drain(..).map(|(node, id)| (node, RegistryMessage::Known(id, known()))));
            outgoing.extend(self.calls.dispatch(ctx, cluster.peers_mut()));
        }
        self.has_work = self.seats.values().any(|seat| seat.replica.has_work());
        outgoing.into_iter().for_each(|(to, message)| self.send(ctx, cluster, to, message));
    }

    pub fn tick(&mut self, ctx: &mut Context, peers: &mut Peers) {
        self.calls.tick(ctx, peers);
        self.review_catching_up(ctx, peers);
        for seat in self.seats.values_mut() {
            let is_needed = seat.is_needed(ctx, peers);
            // A node refuses its vote for as long as it believes in a leader, so even a former member must let that belief run out.
            if is_needed || seat.replica.leader().is_some() {
                seat.replica.tick(ctx);
            }
            for node in seat.replica.members() {
                if is_needed && peers.is_addressable(ctx, node) {
                    peers.watch(ctx, node);
                }
            }
        }
        self.on_cluster_changed();
    }

    pub fn needs_ticks(&self, ctx: &Context, peers: &Peers) -> bool {
        !self.calls.is_empty() || self.is_catching_up() || self.seats.values().any(|it| it.is_needed(ctx, peers))
    }
}

/// These methods keep a majority through drains and restarts.
impl Registry {
    pub fn duty(&self, ctx: &Context, peers: &Peers) -> Option<Duty> {
        let best_successor = || peers.membership().others().map(|node| peers.status(node)).min();
        let duty = |Seat { replica, .. }: &Seat| match best_successor()? {
            MemberStatus::Alive if replica.was_lately_led(ctx) => Some(Duty::HandsOver),
            _ => (!replica.table().is_empty()).then_some(Duty::AwaitsMajority),
        };
        self.seats.values().filter(|seat| seat.is_needed(ctx, peers)).filter_map(duty).max()
    }

    /// Call this from when the node joins until its other catching up has ended, since only that finds out which voters have vanished.
    pub fn catch_up(&mut self, ctx: &Context, peers: &Peers) {
        // A new leader times the old one's silence from its own election.
        self.catches_up_until = Some(ctx.now() + REGISTRY_ELECTS_WITHIN + GIVE_UP_AFTER);
        self.review_catching_up(ctx, peers);
        self.on_cluster_changed();
    }

    /// Whether a lost voter is being replaced, so that the next machine should not be restarted yet.
    pub fn is_catching_up(&self) -> bool {
        self.catches_up_until.is_some()
    }

    fn review_catching_up(&mut self, ctx: &Context, peers: &Peers) {
        let runs = |node: NodeId| peers.status(node).is_running();
        let is_mending =
            |notice: &Notice| is_majority(&notice.voters, runs) && !notice.voters.iter().copied().all(runs);
        self.catches_up_until.take_if(|until| ctx.now() >= *until || !peers.membership().registries().any(is_mending));
    }
}

/// These methods replace a registry that cannot go on.
impl Registry {
    pub fn remains(&self) -> Vec<Remains> {
        self.seats.values().map(|seat| seat.replica.remains()).collect()
    }

    /// Takes a person's word that these registries must give way to one with these entries. It does nothing if they already have.
    pub fn recover(&mut self, ctx: &mut Context, cluster: &mut Cluster, replaced: &[RegistryId], entries: Vec<Entry>) {
        let old =
            Vec::from_iter(cluster.peers().membership().registries().filter(|it| replaced.contains(&it.id)).cloned());
        if !old.is_empty() {
            let id = self.new_id(ctx, cluster.peers());
            let mut table = Table::new(id, entries);
            table.is_replacement = true;
            self.replace(ctx, cluster, old, id, table);
        }
    }

    /// The new registry is published first, so that no node ever finds the cluster without one.
    fn replace(&mut self, ctx: &mut Context, cluster: &mut Cluster, old: Vec<Notice>, id: RegistryId, table: Table) {
        let seat = Seat::new(ctx, id, Log::founded_by(ctx.me(), table));
        publish(ctx, cluster, seat.replica.notice(ctx));
        old.into_iter().for_each(|notice| publish(ctx, cluster, Notice { phase: Phase::Retired, ..notice }));
        self.seats.retain(|&id, _| !is_retired(cluster.peers(), id));
        self.seats.insert(id, seat);
        self.has_work = true;
    }

    fn new_id(&self, ctx: &Context, peers: &Peers) -> RegistryId {
        let latest = peers.membership().latest_registry().max(self.seats.keys().next_back().copied());
        RegistryId { generation: latest.map_or(0, |it| it.generation + 1), founder: ctx.me() }
    }
}
