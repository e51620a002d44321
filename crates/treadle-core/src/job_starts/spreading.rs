//! Brings facts to the nodes that missed them. A node compares its facts with those of a few partners whenever they have
//! changed, so a cluster in which nothing happens sends nothing.

use std::iter;

use super::facts::{Fact, Facts};
use super::messages::{Comparison, Effect, Message};
use super::roster::Roster;
use crate::protocol::ids::NodeId;
use crate::protocol::member::MemberStatus;
use crate::protocol::time::Time;
use crate::protocol::timing::{ASK_VOTERS_EVERY, COMPARE_FACTS_EVERY};
use crate::{Map, Set};

const BUCKETS_IN_A_MESSAGE: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Spreading {
    partners: Map<NodeId, Partner>,
    /// When this node saw that it had begun to drain.
    leaving_since: Option<Time>,
}

#[derive(Debug, Default)]
struct Partner {
    next_comparison: Time,
    /// This node has all that the partner knew at this time.
    heard_at: Option<Time>,
    /// The last comparison that found no difference.
    agreed: Option<Comparison>,
    is_leaving: bool,
}

impl Spreading {
    /// The partners are the running nodes at distances of 1, 2, 4 and so on in the order of ids. A node that is catching up
    /// takes all the voters.
    pub fn choose_partners(&mut self, now: Time, roster: &Roster) {
        if roster.status(roster.me) == Some(MemberStatus::Draining) {
            self.leaving_since.get_or_insert(now);
        }
        let is_useful = |status| self.leaving_since.is_none() || status != MemberStatus::Draining;
        let others = roster.running().filter(|&(node, status)| node != roster.me && is_useful(status));
        let mut ring = Vec::from_iter(others.map(|(node, _)| node));
        ring.sort_unstable_by_key(|&node| (node < roster.me, node));
        let distances = iter::successors(Some(1), |distance| Some(distance * 2));
        let mut chosen = Set::from_iter(distances.map_while(|distance| ring.get(distance - 1).copied()));
        if roster.behind_at().is_some() && roster.is_majority(|node| roster.is_running(node)) {
            chosen.extend(roster.voters().filter(|&node| node != roster.me && roster.is_running(node)));
        }
        self.partners.retain(|node, _| chosen.contains(node));
        chosen.into_iter().for_each(|node| _ = self.partners.entry(node).or_default());
    }

    pub fn poll(&mut self, now: Time, facts: &Facts, roster: &Roster, effects: &mut Vec<Effect>) {
        let catching_up_since = roster.behind_at().filter(|_| roster.is_majority(|node| roster.is_running(node)));
        let needed_since = catching_up_since.max(self.leaving_since);
        for (&node, partner) in self.partners.iter_mut().filter(|(_, partner)| now >= partner.next_comparison) {
            if !partner.agrees_since(needed_since, facts) {
                partner.next_comparison = now + ASK_VOTERS_EVERY;
                let comparison = Comparison { at: now, serial: facts.serial() };
                effects.push(Effect::Send(node, Message::Compare(comparison, facts.digests().to_vec())));
            }
        }
    }

    pub fn differences(to: Comparison, digests: &[u64], facts: &Facts, roster: &Roster) -> Message {
        let pairs = (0..=u8::MAX).zip(digests.iter().zip(facts.digests()));
        let mut buckets = Vec::from_iter(pairs.filter(|(_, (theirs, own))| theirs != own).map(|(bucket, _)| bucket));
        let is_all = buckets.len() <= BUCKETS_IN_A_MESSAGE;
        buckets.truncate(BUCKETS_IN_A_MESSAGE);
        let facts = buckets.iter().flat_map(|&bucket| facts.in_bucket(bucket)).cloned().collect();
        let is_leaving = roster.status(roster.me).is_none_or(|status| status >= MemberStatus::Draining);
        Message::Differences { to, buckets, facts, is_all, is_leaving }
    }

    /// Takes a `Differences`, and returns the facts that its sender lacks.
    pub fn on_differences(&mut self, from: NodeId, message: Message, facts: &mut Facts) -> Vec<Fact> {
        let Message::Differences { to, buckets, facts: mut theirs, is_all, is_leaving } = message else {
            return Vec::new();
        };
        if let Some(partner) = self.partners.get_mut(&from) {
            partner.heard_at = partner.heard_at.max(is_all.then_some(to.at));
            partner.next_comparison = if is_all { to.at + COMPARE_FACTS_EVERY } else { to.at };
            partner.agreed = buckets.is_empty().then_some(to);
            partner.is_leaving = is_leaving;
        }
        theirs.iter().for_each(|fact| facts.add(fact.clone()));
        theirs.sort_unstable();
        let own = buckets.iter().flat_map(|&bucket| facts.in_bucket(bucket));
        own.filter(|fact| theirs.binary_search(fact).is_err()).cloned().collect()
    }

    pub fn heard_at(&self, node: NodeId) -> Option<Time> {
        self.partners.get(&node)?.heard_at
    }

    /// Whether a node that is staying has said, since this one began to drain, that it has all the facts.
    pub fn has_handed_over(&self, facts: &Facts) -> bool {
        let has_them = |partner: &Partner| !partner.is_leaving && partner.agrees_since(self.leaving_since, facts);
        self.leaving_since.is_some() && self.partners.values().any(has_them)
    }
}

impl Partner {
    fn agrees_since(&self, time: Option<Time>, facts: &Facts) -> bool {
        self.agreed.is_some_and(|agreed| agreed.serial == facts.serial() && Some(agreed.at) > time)
    }
}
