//! What a leader does besides answering calls. It keeps the right nodes voting, tells the cluster where the registry is, and opens a
//! new registry only once it has found that there is no other.
//!
//! A new registry first gets all its voters. It is then announced to every node, and each answers with the registries that it knows.
//! Of two that are founded at once, at least one therefore hears of the other before it opens. An empty registry gives way.

use std::time::Duration;

use super::replica::Replica;
use super::table::Command;
use super::voters;
use crate::node::cluster::{Cluster, Peers};
use crate::node::context::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::message::{GossipUpdate, NodeToNode};
use crate::protocol::registry::{Notice, Phase, RegistryMessage, is_majority};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::{Map, Set};

/// So many nodes are waited for at once, so that the founder of a large cluster's registry does not watch them all.
const ANNOUNCEMENTS_AT_ONCE: usize = 64;

/// The state of one term as leader.
#[derive(Debug, Default)]
pub(super) struct Leadership {
    pub term: u64,
    /// The last review found nothing to do, so the next can wait for a tick or for news of a member.
    pub is_settled: bool,
    /// When each member of the group was last heard. One that is removed for its silence stays here, and is passed over, for a while.
    heard_at: Map<NodeId, Time>,
    /// The voters that are about to take over, and the nodes that have been heard since that was decided.
    next_voters: (Vec<NodeId>, Set<NodeId>),
    /// The nodes to which the registry has been announced, and whether each has answered.
    announced_to: Map<NodeId, bool>,
    /// The latest configuration about which the followers have been asked.
    pinged_for: u64,
}

fn without(nodes: &[NodeId], others: &[NodeId]) -> Vec<NodeId> {
    nodes.iter().copied().filter(|it| !others.contains(it)).collect()
}

impl Leadership {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn on_heard(&mut self, ctx: &Context, node: NodeId) {
        self.heard_at.insert(node, ctx.now());
        self.next_voters.1.insert(node);
    }

    pub fn on_announcement_answered(&mut self, node: NodeId) {
        self.announced_to.insert(node, true);
    }

    pub fn review(&mut self, ctx: &mut Context, cluster: &mut Cluster, replica: &mut Replica) {
        let has_its_voters = self.review_voters(ctx, cluster.peers(), replica);
        let (notice, membership) = (replica.notice(ctx), cluster.peers().membership());
        let published = membership.registry(notice.id).cloned();
        let rivals = Vec::from_iter(membership.registries().filter(|it| it.id != notice.id));
        let gives_way =
            rivals.iter().any(|it| it.phase == Phase::Open || (notice.phase == Phase::Forming && it.id < notice.id));
        let has_rivals = !rivals.is_empty();
        self.is_settled = has_its_voters && notice.phase == Phase::Open;
        // A removed voter may leave once it is no longer listed, so the list changes only when its successors need it no more.
        let news = match published {
            _ if has_its_voters => Some(notice.clone()),
            Some(old) => Some(Notice { configured_at: old.configured_at, voters: old.voters, ..notice.clone() }),
            None => None,
        };
        news.into_iter().for_each(|it| cluster.merge(ctx, GossipUpdate::Registry(it.into()), None));

        let table = replica.table();
        let command = if gives_way && table.is_empty() {
            Some(Command::Retire)
        } else if notice.phase == Phase::Forming {
            let may_open = has_its_voters
                && (table.is_replacement || (self.announce(ctx, cluster.peers_mut(), &notice) && !has_rivals));
            may_open.then_some(Command::Open)
        } else {
            table.callers().find(|&it| ctx.is_dead(it)).map(Command::ForgetCaller)
        };
        if let Some(command) = command.filter(|_| replica.has_applied_all()) {
            replica.propose(&command);
        }
    }

    /// Takes the next step towards the voters that the group should have, and returns whether it has them.
    fn review_voters(&mut self, ctx: &Context, peers: &Peers, replica: &mut Replica) -> bool {
        let (voters, learners, members) = (replica.voters(), replica.learners(), replica.members());
        self.heard_at.retain(|node, at| {
            members.contains(node) || (GIVE_UP_AFTER..4 * GIVE_UP_AFTER).contains(&(ctx.now() - *at))
        });
        members.iter().for_each(|&node| _ = self.heard_at.entry(node).or_insert(ctx.now()));
        if std::mem::replace(&mut self.pinged_for, replica.configured_at()) != replica.configured_at() {
            replica.ping();
        }
        let asked = std::mem::take(&mut self.next_voters);
        if replica.is_changing() {
            return false;
        }
        if !replica.outgoing_voters().is_empty() {
            if voters.contains(&ctx.me()) {
                replica.leave_joint_consensus();
            } else if let Some(&next) =
                voters.iter().find(|&&it| peers.is_healthy(ctx, it) && replica.has_caught_up(it))
            {
                replica.hand_leadership_to(next);
            }
            return false;
        }
        let wanted = Some(voters::choose(&self.candidates(ctx, peers, &voters, &learners))).filter(|it| !it.is_empty());
        let wanted = wanted.unwrap_or_else(|| voters.clone());
        let (missing, unwanted) = (without(&wanted, &members), without(&learners, &wanted));
        let (promoted, removed) = (without(&wanted, &voters), without(&voters, &wanted));
        if !missing.is_empty() || !unwanted.is_empty() {
            replica.change_learners(&missing, &unwanted);
        } else if promoted.is_empty() && removed.is_empty() {
            return is_majority(&voters, |it| replica.has_caught_up(it));
        } else if promoted.iter().all(|&it| replica.has_caught_up(it))
            && self.has_confirmed(ctx, replica, wanted, asked)
        {
            replica.enter_joint_consensus(&promoted, &removed);
        }
        false
    }

    fn silence(&self, ctx: &Context, node: NodeId) -> Duration {
        self.heard_at.get(&node).filter(|_| node != ctx.me()).map_or(Duration::ZERO, |&at| ctx.now() - at)
    }

    /// Joint consensus cannot be left without a majority of the incoming voters, and one of them may have died a moment ago. So most
    /// of them must first answer afresh.
    fn has_confirmed(
        &mut self,
        ctx: &Context,
        replica: &mut Replica,
        wanted: Vec<NodeId>,
        (asked, mut heard): (Vec<NodeId>, Set<NodeId>),
    ) -> bool {
        if asked != wanted {
            heard = Set::from_iter([ctx.me()]);
            replica.ping();
        }
        let is_confirmed = is_majority(&wanted, |it| heard.contains(&it));
        self.next_voters = (wanted, heard);
        is_confirmed
    }

    /// Lists the nodes that may vote, beginning with those that would need the least change. A voter is judged by what the leader
    /// itself hears, since a node that was isolated gossips that all the others are silent.
    fn candidates(&self, ctx: &Context, peers: &Peers, voters: &[NodeId], learners: &[NodeId]) -> Vec<NodeId> {
        let is_fit = |state: &&MemberState| {
            let node = state.member.id;
            let is_staying = !state.has_begun_to_drain() && state.status != MemberStatus::Dead;
            let is_well = || state.status == MemberStatus::Alive && peers.is_healthy(ctx, node);
            is_staying && self.silence(ctx, node) < GIVE_UP_AFTER && (voters.contains(&node) || is_well())
        };
        let mut nodes = Vec::from_iter(peers.membership().member_states().filter(is_fit).map(|it| it.member.id));
        nodes.sort_by_key(|node| (*node != ctx.me(), !voters.contains(node), !learners.contains(node)));
        nodes
    }

    /// Returns whether every node that is alive has answered, and those are most of the cluster, counting its silent nodes.
    fn announce(&mut self, ctx: &mut Context, peers: &mut Peers, notice: &Notice) -> bool {
        self.announced_to.insert(ctx.me(), true);
        let members = peers.membership().member_states().filter(|it| it.status != MemberStatus::Dead);
        let members = Vec::from_iter(members.map(|it| it.member.id));
        let has_answered = |node: NodeId| self.announced_to.get(&node) == Some(&true);
        let awaited =
            Vec::from_iter(members.iter().copied().filter(|&it| peers.status(it).is_running() && !has_answered(it)));
        let is_done =
            is_majority(&members, has_answered) && awaited.iter().all(|&it| peers.status(it) != MemberStatus::Alive);
        for node in awaited.into_iter().take(ANNOUNCEMENTS_AT_ONCE) {
            peers.watch(ctx, node);
            self.announced_to.entry(node).or_insert_with(|| {
                ctx.send_to_node(node, NodeToNode::Registry(RegistryMessage::Announce(notice.clone()).into()));
                false
            });
        }
        is_done
    }
}
