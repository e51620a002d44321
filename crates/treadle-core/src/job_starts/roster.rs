//! Which nodes vote.
//!
//! Every member does, silent or not. But the smaller side of a partition must not become a majority, by growing or by seeing
//! the others die. So a node changes its list of voters only while it is *in touch*: it has all that a majority of them knew,
//! and has not since been paused or outnumbered by silent ones for long enough to be left out of a round.

use std::time::Duration;

use super::facts::Facts;
use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::time::Time;
use crate::protocol::timing::{LIFE_LEASE, VOTE_IS_FIRM_AFTER};

#[derive(Debug)]
pub(super) struct Roster {
    pub me: NodeId,
    /// Each member's status, and when that was first seen here.
    listed: Map<NodeId, (MemberStatus, Time)>,
    /// Each has the time from which it has voted.
    voters: Map<NodeId, Time>,
    observed_at: Option<Time>,
    /// This node may lack what was decided up to this time.
    behind_at: Option<Time>,
}

impl Roster {
    pub fn new(me: NodeId) -> Self {
        let voters = Map::from_iter([(me, Time(0))]);
        Self { me, listed: Map::default(), voters, observed_at: None, behind_at: None }
    }

    pub fn ages_of_voters(&self, now: Time) -> Vec<(NodeId, Duration)> {
        self.voters.iter().map(|(&node, &since)| (node, now - since)).collect()
    }

    /// Takes over the view of the node through which this one joins.
    pub fn inherit(&mut self, now: Time, voters: &[(NodeId, Duration)], is_behind: bool) {
        self.voters = voters.iter().map(|&(node, age)| (node, now.earlier_by(age))).collect();
        self.behind_at = is_behind.then_some(now);
    }

    /// `heard_at` says as of when this node has all that another knew.
    pub fn observe(
        &mut self,
        now: Time,
        members: &[MemberState],
        facts: &mut Facts,
        heard_at: impl Fn(NodeId) -> Option<Time>,
    ) {
        self.notice_pause(now);
        self.observed_at = Some(now);
        let has_fallen_silent = |it: &MemberState| it.status == MemberStatus::Silent && self.is_running(it.member.id);
        if members.iter().any(has_fallen_silent) {
            // Those that joined during the silence may be on this side only.
            let silent = Vec::from_iter(members.iter().filter(|it| has_fallen_silent(it)).map(|it| it.member.id));
            self.voters.retain(|node, since| now - *since >= VOTE_IS_FIRM_AFTER || silent.contains(node));
        }
        let listing = |state: &MemberState| {
            let known = self.listed.get(&state.member.id).filter(|(status, _)| *status == state.status);
            (state.member.id, known.copied().unwrap_or((state.status, now)))
        };
        self.listed = members.iter().map(listing).collect();

        let has_heard_since = |at| self.is_majority(|node| node == self.me || heard_at(node) > Some(at));
        self.behind_at = self.behind_at.filter(|&at| !has_heard_since(at));
        for state in members.iter().filter(|state| state.status >= MemberStatus::Expired) {
            if self.behind_at.is_none() || state.has_drained() || state.status == MemberStatus::Expired {
                self.voters.remove(&state.member.id);
                if facts.presence(state.member.id).is_some_and(|it| !it.has_left) {
                    facts.see_off(state.member.id);
                }
            }
        }
        let is_living = |node: &NodeId| self.listed.get(node).is_some_and(|it| it.0 < MemberStatus::Expired);
        self.voters.retain(|node, _| is_living(node) || !facts.has_left(*node));

        if !self.voters.is_empty() && !self.is_majority(|node| self.is_running(node)) {
            self.behind_at = Some(now);
        } else if self.behind_at.is_none() || self.voters.is_empty() {
            self.behind_at = None;
            for state in members.iter().filter(|state| state.status < MemberStatus::Expired) {
                self.voters.entry(state.member.id).or_insert(now);
            }
        }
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

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.keys().copied()
    }

    pub fn is_majority(&self, includes: impl Fn(NodeId) -> bool) -> bool {
        2 * self.voters().filter(|&node| includes(node)).count() > self.voters.len()
    }

    /// So many voters have one in common with every majority.
    pub fn half(&self) -> usize {
        self.voters.len().div_ceil(2).max(1)
    }
}
