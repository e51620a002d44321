//! Which nodes vote, and how their answers are counted. The smaller side of a partition must not become a majority, by growing or
//! by seeing the others die.
//!
//! - A new node gets its vote only once a majority knows of it. Until then it can count against a quorum, but not for one. Every
//!   answer names the members that the asker lacks, so two quorums overlap whichever new nodes each has counted.
//! - A dead node ceases to count only where a node is *in touch*: it votes, has all that a majority knew, and has not since been paused or
//!   cut off for long enough to be left out of a round.

use super::facts::Facts;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::time::Time;
use crate::protocol::timing::LIFE_LEASE;
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct Roster {
    pub me: NodeId,
    /// What gossip says of each node, and since when it has said so here.
    listed: Map<NodeId, (MemberStatus, Time)>,
    /// The nodes that count, and whether each is known to have its vote.
    members: Map<NodeId, bool>,
    /// The draining nodes whose facts this one has taken over.
    inherited: Set<NodeId>,
    observed_at: Option<Time>,
    /// This node may lack what was decided up to this time.
    behind_at: Option<Time>,
}

impl Roster {
    pub fn new(me: NodeId) -> Self {
        let (listed, inherited, observed_at, behind_at) = Default::default();
        Self { me, listed, members: Map::from_iter([(me, false)]), inherited, observed_at, behind_at }
    }

    /// `heard_at` says as of when this node has all that another knew.
    pub fn observe(
        &mut self,
        now: Time,
        gossip: &[MemberState],
        facts: &mut Facts,
        heard_at: impl Fn(NodeId) -> Option<Time>,
    ) {
        self.notice_pause(now);
        self.observed_at = Some(now);
        let listing = |state: &MemberState| {
            let known = self.listed.get(&state.member.id).filter(|(status, _)| *status == state.status);
            (state.member.id, known.copied().unwrap_or((state.status, now)))
        };
        self.listed = gossip.iter().map(listing).collect();
        gossip.iter().for_each(|state| self.hear_of(state.member.id, facts));

        let has_heard_since = |at| self.is_majority(|node| node == self.me || heard_at(node) > Some(at));
        self.behind_at = self.behind_at.filter(|&at| !has_heard_since(at));
        let is_in_touch = self.behind_at.is_none() && self.members[&self.me];
        for state in gossip.iter().filter(|state| self.members.contains_key(&state.member.id)) {
            let has_handed_over = state.has_drained() && self.inherited.contains(&state.member.id);
            match state.status {
                MemberStatus::Dead if is_in_touch || has_handed_over => facts.see_off(state.member.id),
                MemberStatus::Expired => facts.see_off(state.member.id),
                _ => {}
            }
        }
        let is_living = |node: &NodeId| self.listed.get(node).is_some_and(|it| it.0 < MemberStatus::Expired);
        self.members.retain(|node, _| *node == self.me || is_living(node) || !facts.has_left(*node));
        self.inherited.retain(|node| self.members.contains_key(node));
        if !self.is_majority(|node| self.is_running(node)) {
            self.behind_at = Some(now);
        }
    }

    /// Counts the node from now on, unless it has left, and notes whether it has its vote.
    pub fn hear_of(&mut self, node: NodeId, facts: &Facts) {
        let presence = facts.presence(node);
        let is_living = self.status(node).is_some_and(|status| status < MemberStatus::Expired);
        if is_living || presence.is_none_or(|it| !it.has_left) {
            *self.members.entry(node).or_default() |= presence.is_some_and(|it| it.has_vote && !it.has_left);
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

    /// Ids are random, so this tells two sets of them apart.
    pub fn digest(&self) -> u64 {
        self.members().fold(0, |digest, node| digest ^ node.bits().wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// Returns the number of voters that are included, and the number of members that are not. Where nobody has a vote, as
    /// when a cluster begins, all count as voters.
    fn count(&self, includes: impl Fn(NodeId) -> bool) -> (usize, usize) {
        let has_voters = self.members.values().any(|&has_vote| has_vote);
        self.members.iter().fold((0, 0), |(ayes, others), (&node, &has_vote)| match includes(node) {
            true => (ayes + usize::from(has_vote || !has_voters), others),
            false => (ayes, others + 1),
        })
    }

    pub fn is_majority(&self, includes: impl Fn(NodeId) -> bool) -> bool {
        let (ayes, others) = self.count(includes);
        ayes > others
    }

    /// So many have a voter in common with every majority.
    pub fn is_half(&self, includes: impl Fn(NodeId) -> bool) -> bool {
        let (ayes, others) = self.count(includes);
        ayes >= others
    }
}
