//! Brings facts to the nodes that missed them. A node compares its facts with those of a few partners whenever they have
//! changed, so a large cluster in which nothing happens sends nothing. A node that *keeps watch* compares with every other, every
//! few seconds, since it may need to know that the others have not left it out.

use twox_hash::XxHash3_64;

use super::facts::Facts;
use super::messages::{Comparison, Differences, Effect, Message};
use super::roster::Roster;
use crate::protocol::ids::NodeId;
use crate::protocol::member::MemberStatus;
use crate::protocol::time::Time;
use crate::protocol::timing::{ASK_VOTERS_EVERY, COMPARE_FACTS_EVERY, GIVE_UP_AFTER};
use crate::{Map, Set};

const BUCKETS_IN_A_MESSAGE: usize = 32;
/// One ring connects all nodes. A second makes the way between any two short.
const RINGS: u64 = 2;

#[derive(Debug, Default)]
pub(super) struct Spreading {
    partners: Map<NodeId, Partner>,
    /// When this node saw that it had begun to drain.
    leaving_since: Option<Time>,
    /// Only a voter can take over from this node, so its drain waits for a newcomer to become one. A bad disk may prevent that.
    has_waited_for_voter: bool,
    keeps_watch: bool,
}

#[derive(Debug, Default)]
struct Partner {
    next_comparison: Time,
    /// The last comparison that found no difference.
    agreed: Option<Comparison>,
    is_leaving: bool,
}

impl Spreading {
    /// The partners are the next running node in each of the shuffled rings. Each new partner may cost a link, and this way a
    /// join or a death changes the partners of only a few nodes. A node that keeps watch or is catching up takes them all.
    pub fn choose_partners(&mut self, now: Time, roster: &Roster, keeps_watch: bool) {
        self.keeps_watch = keeps_watch;
        if roster.status(roster.me) == Some(MemberStatus::Draining) {
            self.has_waited_for_voter = now - *self.leaving_since.get_or_insert(now) >= GIVE_UP_AFTER;
        }
        let is_useful = |status| self.leaving_since.is_none() || status != MemberStatus::Draining;
        let others = roster.running().filter(|&(node, status)| node != roster.me && is_useful(status));
        let others = Vec::from_iter(others.map(|(node, _)| node));
        let mut chosen = Set::default();
        for ring in 0..RINGS {
            let place = |node: NodeId| XxHash3_64::oneshot_with_seed(ring, &node.bits().to_le_bytes());
            let (own_place, unchosen) = (place(roster.me), others.iter().filter(|&node| !chosen.contains(node)));
            chosen.extend(unchosen.copied().min_by_key(|&node| place(node).wrapping_sub(own_place)));
        }
        if keeps_watch || (roster.behind_at().is_some() && roster.is_majority(|node| roster.is_running(node))) {
            chosen.extend(roster.members().filter(|&node| node != roster.me && roster.is_running(node)));
        }
        self.partners.retain(|node, _| chosen.contains(node));
        chosen.into_iter().for_each(|node| _ = self.partners.entry(node).or_default());
    }

    pub fn poll(&mut self, now: Time, facts: &Facts, roster: &Roster, effects: &mut Vec<Effect>) {
        let catching_up_since = roster.behind_at().filter(|_| roster.is_majority(|node| roster.is_running(node)));
        let needed_since = catching_up_since.max(self.leaving_since);
        for (&node, partner) in self.partners.iter_mut().filter(|(_, partner)| now >= partner.next_comparison) {
            let is_stale = self.keeps_watch && partner.agreed.is_none_or(|it| now - it.at >= ASK_VOTERS_EVERY);
            if is_stale || !partner.agrees_since(needed_since, facts) {
                partner.next_comparison = now + ASK_VOTERS_EVERY;
                let comparison = Comparison {
                    at: now,
                    serial: facts.serial(),
                    is_draining: self.leaving_since.is_some(),
                    is_in_return: false,
                };
                effects.push(Effect::Send(node, Message::Compare(comparison, facts.digests().to_vec())));
            }
        }
    }

    /// Facts are only ever fetched, so that a node gets all that another knows, and not some of it.
    pub fn answer(now: Time, to: Comparison, digests: &[u64], facts: &Facts, roster: &Roster) -> Vec<Message> {
        let pairs = (0..=u8::MAX).zip(digests.iter().zip(facts.digests()));
        let buckets = Vec::from_iter(pairs.filter(|(_, (theirs, own))| theirs != own).map(|(bucket, _)| bucket));
        let differences = Differences {
            to,
            are_none: buckets.is_empty(),
            facts: buckets.iter().take(BUCKETS_IN_A_MESSAGE).flat_map(|&it| facts.in_bucket(it)).cloned().collect(),
            is_all: buckets.len() <= BUCKETS_IN_A_MESSAGE,
            is_leaving: roster.status(roster.me).is_none_or(|status| status >= MemberStatus::Draining),
        };
        let own = Comparison { at: now, serial: facts.serial(), is_draining: false, is_in_return: true };
        let in_return =
            (!buckets.is_empty() && !to.is_in_return).then(|| Message::Compare(own, facts.digests().to_vec()));
        in_return.into_iter().chain([Message::Differences(differences)]).collect()
    }

    pub fn on_differences(&mut self, from: NodeId, differences: Differences, facts: &mut Facts, roster: &mut Roster) {
        let Differences { to, are_none, facts: theirs, is_all, is_leaving } = differences;
        theirs.into_iter().for_each(|fact| facts.add(fact));
        if is_all {
            roster.on_heard(from, to.at);
        }
        if let Some(partner) = self.partners.get_mut(&from).filter(|_| !to.is_in_return) {
            partner.next_comparison = if is_all { to.at + COMPARE_FACTS_EVERY } else { to.at };
            (partner.agreed, partner.is_leaving) = (are_none.then_some(to), is_leaving);
        }
    }

    /// Whether a node that is staying has said, since this one began to drain, that it has all the facts.
    pub fn has_handed_over(&self, facts: &Facts, roster: &Roster) -> bool {
        let has_them = |partner: &Partner| !partner.is_leaving && partner.agrees_since(self.leaving_since, facts);
        let can_take_over = |node| roster.has_vote(node) || self.has_waited_for_voter;
        self.leaving_since.is_some() && self.partners.iter().any(|(&node, it)| has_them(it) && can_take_over(node))
    }
}

impl Partner {
    fn agrees_since(&self, time: Option<Time>, facts: &Facts) -> bool {
        self.agreed.is_some_and(|agreed| agreed.serial == facts.serial() && Some(agreed.at) > time)
    }
}
