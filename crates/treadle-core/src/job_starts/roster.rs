//! Which nodes vote, and how their answers are counted. The smaller side of a partition must not become a majority, by growing or
//! by seeing the others die.
//!
//! - A new node gets its vote only once a majority knows of it. Until then it can count against a quorum, but not for one. Every
//!   answer names the members that the asker lacks, so two quorums overlap whichever new nodes each has counted.
//! - Silence never takes a vote away, however long it lasts. A death does, but only where a node is *in touch*: it votes, has all that
//!   a majority knew, and has not since been paused or cut off. Heartbeats do not show that it missed nothing, so it must also
//!   have fetched the facts of a majority since the death, or those of all the dead just before.

use super::facts::Facts;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::time::Time;
use crate::protocol::timing::{CROWD, IN_TOUCH_FOR, LIFE_LEASE, crowd_arrives_within};
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct Roster {
    pub me: NodeId,
    /// What gossip says of each node, and since when it has said so here.
    listed: Map<NodeId, (MemberStatus, Time)>,
    /// The nodes that count.
    members: Map<NodeId, Seat>,
    /// The draining nodes whose facts this one has taken over.
    inherited: Set<NodeId>,
    observed_at: Option<Time>,
    /// This node may lack what was decided up to this time.
    behind_at: Option<Time>,
    /// No round waits for a degraded node. This one was last seen to be that then.
    degraded_at: Option<Time>,
}

#[derive(Debug, Default)]
struct Seat {
    has_vote: bool,
    known_since: Time,
    /// This node has all that the member knew at this time.
    heard_at: Option<Time>,
}

impl Roster {
    pub fn new(me: NodeId) -> Self {
        let (listed, inherited, observed_at, behind_at, degraded_at) = Default::default();
        let members = Map::from_iter([(me, Seat::default())]);
        Self { me, listed, members, inherited, observed_at, behind_at, degraded_at }
    }

    pub fn observe(&mut self, now: Time, gossip: &[MemberState], facts: &mut Facts) {
        self.notice_pause(now);
        self.observed_at = Some(now);
        let listing = |state: &MemberState| {
            let known = self.listed.get(&state.member.id).filter(|(status, _)| *status == state.status);
            (state.member.id, known.copied().unwrap_or((state.status, now)))
        };
        self.listed = gossip.iter().map(listing).collect();
        gossip.iter().for_each(|state| self.hear_of(now, state.member.id, facts));
        if self.status(self.me) == Some(MemberStatus::Degraded) {
            self.degraded_at = Some(now);
        }

        self.behind_at = self.behind_at.filter(|&at| !self.has_heard_majority_since(at));
        let is_in_touch = self.behind_at.is_none() && self.has_vote(self.me);
        let has_heard_the_dead = self.dead().all(|(node, at)| self.was_in_touch_with(node, at));
        let has_heard_majority =
            self.dead().map(|(_, at)| at).min().is_some_and(|at| self.has_heard_majority_since(at));
        let has_missed_nothing = |at| has_heard_the_dead || (has_heard_majority && self.has_heard_majority_since(at));
        let drained = Set::from_iter(gossip.iter().filter(|it| it.has_drained()).map(|it| it.member.id));
        for (node, at) in self.dead() {
            let has_handed_over = drained.contains(&node) && self.inherited.contains(&node);
            if (has_handed_over && self.has_vote(self.me)) || (is_in_touch && has_missed_nothing(at)) {
                facts.see_off(node);
            }
        }
        let is_living = |node: &NodeId| self.listed.get(node).is_some_and(|it| it.0 < MemberStatus::Expired);
        self.members.retain(|node, _| *node == self.me || is_living(node) || !facts.has_left(*node));
        self.inherited.retain(|node| self.members.contains_key(node));
        // Word of a newcomer can outrun the gossip about it, and is no sign that this node is cut off.
        let is_on_its_way = |node| {
            let Seat { has_vote, known_since, .. } = self.members[&node];
            !has_vote && self.status(node).is_none() && now - known_since < LIFE_LEASE
        };
        if !self.is_majority(|node| self.is_running(node) || is_on_its_way(node)) {
            self.behind_at = Some(now);
        }
    }

    fn has_heard_majority_since(&self, at: Time) -> bool {
        self.is_majority(|node| node == self.me || self.members[&node].heard_at > Some(at))
    }

    fn was_in_touch_with(&self, node: NodeId, at: Time) -> bool {
        let Seat { known_since, heard_at, .. } = self.members[&node];
        let last = heard_at.unwrap_or(known_since);
        at < last + IN_TOUCH_FOR && Some(last) > self.degraded_at
    }

    pub fn on_heard(&mut self, node: NodeId, at: Time) {
        self.members.entry(node).and_modify(|seat| seat.heard_at = seat.heard_at.max(Some(at)));
    }

    /// Lists the dead nodes that still count, each with the time at which this one saw it die.
    pub fn dead(&self) -> impl Iterator<Item = (NodeId, Time)> {
        self.members().filter_map(|node| Some((node, self.dead_since(node)?)))
    }

    /// Counts the node from now on, unless it has left, and notes whether it has its vote.
    pub fn hear_of(&mut self, now: Time, node: NodeId, facts: &Facts) {
        let presence = facts.presence(node);
        let is_living = self.status(node).is_some_and(|status| status < MemberStatus::Expired);
        if is_living || presence.is_none_or(|it| !it.has_left) {
            let seat = self.members.entry(node).or_insert(Seat { known_since: now, ..Seat::default() });
            seat.has_vote |= presence.is_some_and(|it| it.has_vote && !it.has_left);
        }
    }

    pub fn inherit_from(&mut self, node: NodeId) {
        self.inherited.insert(node);
    }

    pub fn notice_pause(&mut self, now: Time) {
        if self.observed_at.is_some_and(|at| now - at > LIFE_LEASE) {
            self.fall_behind(now);
        }
    }

    pub fn fall_behind(&mut self, now: Time) {
        self.behind_at = Some(now);
    }

    pub fn behind_at(&self) -> Option<Time> {
        self.behind_at
    }

    pub fn has_joined(&self) -> bool {
        self.observed_at.is_some()
    }

    /// Returns `None` for a node that this cluster does not list, such as one from before a restart.
    pub fn status(&self, node: NodeId) -> Option<MemberStatus> {
        self.listed.get(&node).map(|&(status, _)| status)
    }

    pub fn dead_since(&self, node: NodeId) -> Option<Time> {
        self.listed.get(&node).filter(|(status, _)| *status == MemberStatus::Dead).map(|&(_, since)| since)
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.status(node).is_some_and(MemberStatus::is_running)
    }

    pub fn running(&self) -> impl Iterator<Item = (NodeId, MemberStatus)> {
        self.listed.iter().map(|(&node, &(status, _))| (node, status)).filter(|(_, status)| status.is_running())
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.members.keys().copied()
    }

    pub fn known_since(&self, node: NodeId) -> Option<Time> {
        Some(self.members.get(&node)?.known_since)
    }

    pub fn is_crowd_arriving(&self, now: Time) -> bool {
        let within = crowd_arrives_within(self.members.len());
        self.members.values().filter(|seat| now - seat.known_since < within).count() >= CROWD
    }

    pub fn has_vote(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|seat| seat.has_vote)
    }

    pub fn newcomers(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|(_, seat)| !seat.has_vote).map(|(&node, _)| node)
    }

    /// Lists the running voters in the order in which they take on work that one node does for all.
    pub fn ushers(&self) -> Vec<NodeId> {
        let mut voters = Vec::from_iter(self.running().filter(|&(node, _)| self.has_vote(node)));
        voters.sort_by_key(|&(node, status)| (status, node));
        voters.into_iter().map(|(node, _)| node).collect()
    }

    /// Ids are random, so this tells two sets of them apart.
    pub fn digest(&self) -> u64 {
        self.members().fold(0, |digest, node| digest ^ node.bits().wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// Returns the number of voters that are included, and the number of members that are not.
    fn count(&self, includes: impl Fn(NodeId) -> bool, votes: impl Fn(NodeId) -> bool) -> (usize, usize) {
        self.members.iter().fold((0, 0), |(ayes, others), (&node, seat)| match includes(node) {
            true => (ayes + usize::from(seat.has_vote && votes(node)), others),
            false => (ayes, others + 1),
        })
    }

    pub fn is_majority(&self, includes: impl Fn(NodeId) -> bool) -> bool {
        self.is_majority_where(includes, |_| true)
    }

    /// Of those included, only the voters for which `votes` holds count in favour. All the members together are always a majority.
    pub fn is_majority_where(&self, includes: impl Fn(NodeId) -> bool, votes: impl Fn(NodeId) -> bool) -> bool {
        let (ayes, others) = self.count(includes, votes);
        ayes > others || others == 0
    }

    /// So many have a voter in common with every majority.
    pub fn is_half(&self, includes: impl Fn(NodeId) -> bool) -> bool {
        let (ayes, others) = self.count(includes, |_| true);
        ayes >= others
    }
}
