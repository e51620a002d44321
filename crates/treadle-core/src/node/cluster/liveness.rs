//! How long each peer that matters has been silent, and what follows from that. Only a round trip counts as life, so a
//! cut in either direction is noticed on both sides.

use std::mem;
use std::time::Duration;

use crate::ids::{NodeId, Party};
use crate::member::Health;
use crate::time::Time;
use crate::timing::{BEAT, FORGET_AFTER, GIVE_UP_AFTER, SUSPECT_AFTER};
use crate::{Map, Set};

/// How long a healthy peer is watched after the last sign that anyone depends on it.
const INTEREST: Duration = Duration::from_secs(3);
/// Heartbeats vouch for a node whose channel is silent, but only for this long: the channel is what we need.
const HEARTBEATS_VOUCH_FOR: Duration = Duration::from_secs(6);
/// A crossing knows only that a party's node is there, so its word counts for less.
const CROSSINGS_VOUCH_FOR: Duration = Duration::from_secs(5);
/// Silence that is not yet suspect, but is more than the gap between two heartbeats.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// When a third of our peers, on at least this many nodes, are late together, the trouble is likelier ours or the network's.
/// Turning to others would then only add to it, so they are given twice as long.
const MANY_LATE: usize = 8;
/// No harmless pause is longer.
pub(crate) const LONG_SILENCE: Duration = Duration::from_secs(10);
/// Nodes that have vanished stay watched for an hour. After this long they say nothing of how we stand with the rest.
const OLD_NEWS_AFTER: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Liveness {
    peers: Map<Party, Peer>,
    changes: Vec<(Party, Health)>,
    nodes_changed: bool,
    many_are_late: bool,
    most_are_silent: bool,
    is_cut_off: bool,
}

#[derive(Debug)]
struct Peer {
    health: Health,
    wanted_at: Time,
    answered_at: Time,
    /// When its heartbeat, or that of a crossing that vouches for it, was last answered.
    beat_at: Option<Time>,
    /// One that is reached through a crossing is sent no heartbeats.
    crossing: Option<Crossing>,
    probed_at: Time,
    refused: bool,
    has_answered: bool,
    unwell_at: Option<Time>,
}

/// The node through which a party is reached. It watches that party's node, and says when that is late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Crossing {
    pub node: NodeId,
    pub vouches: bool,
}

/// What the nodes that we watch suggest about those that we do not.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Poll {
    pub asked: usize,
    pub fine: usize,
    pub given_up: usize,
    /// One of them has been heard from, and not given up on since.
    pub may_answer: bool,
}

impl Poll {
    pub fn is_discouraging(self) -> bool {
        self.asked > 0 && 2 * self.fine <= self.asked
    }
}

impl Peer {
    fn silence(&self, now: Time) -> Duration {
        let on_channel = now - self.answered_at;
        let vouched = self.beat_at.map(|at| (now - at).max(on_channel.saturating_sub(HEARTBEATS_VOUCH_FOR)));
        vouched.map_or(on_channel, |vouched| vouched.min(on_channel))
    }

    fn is_late(&self, now: Time) -> bool {
        self.silence(now) > LATE_AFTER
    }

    fn judge(&mut self, now: Time, lenient: bool) -> Option<Health> {
        let suspect_after = if lenient && self.health == Health::Healthy { 2 * SUSPECT_AFTER } else { SUSPECT_AFTER };
        let health = match self.silence(now) {
            silence if silence >= FORGET_AFTER => Health::Dead,
            silence if silence >= GIVE_UP_AFTER || self.refused => Health::GivenUp,
            silence if silence >= suspect_after => Health::Suspect,
            _ => Health::Healthy,
        };
        if self.health != Health::Healthy {
            self.unwell_at = Some(now);
        }
        (mem::replace(&mut self.health, health) != health).then_some(health)
    }

    /// A crossing vouches for it, but it has yet to answer for itself.
    fn is_only_hearsay(&self) -> bool {
        self.crossing.is_some() && !self.has_answered
    }

    fn may_answer(&self) -> bool {
        self.health < Health::GivenUp && self.has_answered
    }

    fn needs_probe(&self, now: Time) -> bool {
        let beating = self.beat_at.is_some_and(|at| now - at < LATE_AFTER) && !self.is_only_hearsay();
        now - self.probed_at >= BEAT && now - self.answered_at >= if beating { HEARTBEATS_VOUCH_FOR / 2 } else { BEAT }
    }
}

impl Liveness {
    pub fn watch(&mut self, now: Time, party: Party) {
        let answered_at = self.peers.get(&party).map_or_else(|| self.last_sign_of(now, party), |peer| peer.answered_at);
        let peer = self.peers.entry(party).or_insert_with(|| {
            self.nodes_changed |= matches!(party, Party::Node(_));
            Peer {
                health: Health::Healthy,
                wanted_at: now,
                answered_at,
                beat_at: None,
                crossing: None,
                probed_at: now,
                refused: false,
                has_answered: false,
                unwell_at: None,
            }
        });
        peer.wanted_at = now;
    }

    /// A worker is as silent as its node. Counting afresh for each would let a chain of waits outlast any limit.
    fn last_sign_of(&self, now: Time, stranger: Party) -> Time {
        let home = match stranger {
            Party::Owner(owner) if !owner.is_driver() => self.peers.get(&owner.home.into()),
            _ => None,
        };
        home.filter(|home| home.health != Health::Healthy).map_or(now, |home| now.earlier_by(home.silence(now)))
    }

    /// Call this before each tick, for everyone who is watched. Returns whether the way to it has changed.
    pub fn reach_through(&mut self, now: Time, party: Party, crossing: Option<Crossing>) -> bool {
        let word = crossing.filter(|it| it.vouches).map(|it| {
            self.watch(now, it.node.into());
            now.earlier_by(self.peers[&it.node.into()].silence(now))
        });
        let Some(peer) = self.peers.get_mut(&party) else { return false };
        if crossing.is_some_and(|it| !it.vouches) {
            // It had been late for that long by the time that we were told.
            peer.beat_at = peer.beat_at.min(Some(now.earlier_by(LATE_AFTER)));
        } else if now - peer.answered_at < CROSSINGS_VOUCH_FOR {
            peer.beat_at = peer.beat_at.max(word);
        }
        let before = mem::replace(&mut peer.crossing, crossing);
        self.nodes_changed |= before.is_some() != crossing.is_some() && matches!(party, Party::Node(_));
        before != crossing
    }

    pub fn is_late(&self, now: Time, party: Party) -> bool {
        self.peers.get(&party).is_some_and(|peer| peer.health != Health::Healthy || peer.is_late(now))
    }

    pub fn silence(&self, now: Time, party: Party) -> Duration {
        self.peers.get(&party).map_or(Duration::ZERO, |peer| peer.silence(now))
    }

    /// Whether most of the watched nodes, and more than the holders of one object, have lately been lost.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    pub fn many_are_late(&self) -> bool {
        self.many_are_late
    }

    pub fn health(&self, party: Party) -> Health {
        self.peers.get(&party).map_or(Health::Healthy, |peer| peer.health)
    }

    /// Whether a read should stay with it. A starved node that turned from each of its column to the first copies would
    /// dial the whole cluster. Two such waits in a row still end before a reader is told that it cannot be served.
    pub fn is_worth_waiting_for(&self, now: Time, party: Party) -> bool {
        let Some(peer) = self.peers.get(&party) else { return true };
        match peer.health {
            Health::Suspect => self.many_are_late && !self.is_cut_off && peer.silence(now) < 4 * SUSPECT_AFTER,
            health => health == Health::Healthy,
        }
    }

    /// Whether it would be one more to dial, when nearly all that we have tried are suspect.
    pub fn is_futile_to_try(&self, party: Party) -> bool {
        self.most_are_silent && !self.peers.contains_key(&party)
    }

    /// Whether what it says may have been written on the other side of a cut.
    pub fn was_lately_unwell(&self, now: Time, party: Party) -> bool {
        self.peers.get(&party).and_then(|peer| peer.unwell_at).is_some_and(|at| now - at < INTEREST)
    }

    pub fn answered(&mut self, now: Time, party: Party) {
        self.update(now, party, |peer| (peer.answered_at, peer.refused, peer.has_answered) = (now, false, true));
    }

    pub fn beat(&mut self, now: Time, node: NodeId) {
        self.update(now, node.into(), |peer| peer.beat_at = Some(now));
    }

    pub fn refused(&mut self, now: Time, node: NodeId) {
        self.watch(now, node.into());
        self.update(now, node.into(), |peer| peer.refused = true);
    }

    fn update(&mut self, now: Time, party: Party, change: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.peers.get_mut(&party) {
            change(peer);
            self.changes.extend(peer.judge(now, self.many_are_late).map(|health| (party, health)));
        }
    }

    /// The processes of one node fall silent together, and so count as one.
    fn is_crowd_late(&self, now: Time) -> bool {
        let late = self.peers.iter().filter(|(_, peer)| peer.health < Health::GivenUp && peer.is_late(now));
        let homes = late.clone().map(|(&party, _)| match party {
            Party::Node(node) => node,
            Party::Owner(owner) => owner.home,
        });
        late.count() >= self.peers.len() / 3 && homes.collect::<Set<NodeId>>().len() >= MANY_LATE
    }

    /// Returns whom to probe. A peer that is not fine stays watched, so that its return is noticed.
    pub fn tick(&mut self, now: Time, is_dead: impl Fn(Party) -> bool) -> Vec<Party> {
        self.many_are_late = self.is_crowd_late(now);
        let suspects = self.peers.values().filter(|peer| peer.health == Health::Suspect).count();
        self.most_are_silent = suspects >= (2 * MANY_LATE).max(self.peers.len() * 2 / 3);
        let lost = self.nodes().filter(|(_, peer)| (LONG_SILENCE..OLD_NEWS_AFTER).contains(&peer.silence(now))).count();
        self.is_cut_off = lost > 2 && 2 * lost > self.nodes().count();
        let mut probes = Vec::new();
        self.peers.retain(|&party, peer| {
            let is_in_doubt = peer.is_only_hearsay() || (self.many_are_late && peer.is_late(now));
            let is_well = peer.health == Health::Healthy && !is_in_doubt;
            if is_dead(party) || (is_well && now - peer.wanted_at > INTEREST) {
                self.nodes_changed |= matches!(party, Party::Node(_));
                return false;
            }
            self.changes.extend(peer.judge(now, self.many_are_late).map(|health| (party, health)));
            if peer.needs_probe(now) {
                peer.probed_at = now;
                probes.push(party);
            }
            true
        });
        probes
    }

    pub fn take_changes(&mut self) -> Vec<(Party, Health)> {
        mem::take(&mut self.changes)
    }

    /// The nodes to send heartbeats to, if they are not the ones last returned.
    pub fn take_nodes_to_beat(&mut self) -> Option<Vec<NodeId>> {
        let changed = mem::take(&mut self.nodes_changed);
        changed.then(|| self.nodes().filter(|(_, peer)| peer.crossing.is_none()).map(|(node, _)| node).collect())
    }

    /// Whether a quarter of the watched nodes are silent, and more than the holders of one object.
    pub fn misses_many(&self) -> bool {
        let silent = self.nodes().filter(|(_, peer)| peer.health != Health::Healthy).count();
        silent > 2 && 4 * silent >= self.nodes().count()
    }

    pub fn watched(&self) -> impl Iterator<Item = Party> {
        self.peers.keys().copied()
    }

    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().map(|(node, _)| node)
    }

    /// The watched nodes that have been heard from, and not given up on since.
    pub fn answering_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|(_, peer)| peer.may_answer()).map(|(node, _)| node)
    }

    /// How the watched nodes stand, not counting those on `machine`.
    pub fn poll_beyond(&self, machine: u32) -> Poll {
        let mut poll = Poll::default();
        for (_, peer) in self.nodes().filter(|(node, _)| node.machine() != machine) {
            poll.asked += 1;
            poll.fine += usize::from(peer.health == Health::Healthy);
            poll.given_up += usize::from(peer.health >= Health::GivenUp);
            poll.may_answer |= peer.may_answer();
        }
        poll
    }

    fn nodes(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.peers
            .iter()
            .filter_map(|(party, peer)| if let Party::Node(node) = party { Some((*node, peer)) } else { None })
    }

    pub fn unwell(&self) -> impl Iterator<Item = (Party, Health)> {
        self.peers.iter().filter(|(_, peer)| peer.health != Health::Healthy).map(|(party, peer)| (*party, peer.health))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::OwnerId;

    #[test]
    fn many_late_workers_earn_more_time_only_if_they_are_on_many_nodes() {
        for (nodes, expected) in [(3, Health::Suspect), (MANY_LATE as u32, Health::Healthy)] {
            let worker = |nth: u32| Party::from(OwnerId::worker(NodeId::from_bits((nth % nodes).into()), nth));
            let mut liveness = Liveness::default();
            (0..20).for_each(|nth| liveness.watch(Time(0), worker(nth)));
            liveness.tick(Time(0) + SUSPECT_AFTER, |_| false);
            assert_eq!(liveness.health(worker(0)), expected);
        }
    }

    #[test]
    fn nodes_that_were_given_up_on_earlier_do_not_make_a_crowd() {
        let worker = |nth: u32| Party::from(OwnerId::worker(NodeId::from_bits(0), nth));
        let mut liveness = Liveness::default();
        (1..=MANY_LATE as u32).for_each(|nth| liveness.watch(Time(0), NodeId::from_bits(nth.into()).into()));
        let later = Time(0) + GIVE_UP_AFTER;
        liveness.tick(later, |_| false);
        (0..20).for_each(|nth| liveness.watch(later, worker(nth)));
        liveness.tick(later + SUSPECT_AFTER, |_| false);
        assert_eq!(liveness.health(worker(0)), Health::Suspect);
    }
}
