//! What this owner believes of everyone else, and setting off the consequences when that changes.

use std::mem;
use std::sync::Arc;

use super::Owner;
use crate::frame::Verdicts;
use crate::ids::{NodeId, Party};
use crate::member::{Health, Listing, Member, Standing};
use crate::message::OwnerToNode;
use crate::time::Time;
use crate::timing::SUSPECT_AFTER;
use crate::{Map, Set};

#[derive(Debug)]
pub(super) struct View {
    pub listings: Map<NodeId, Listing>,
    pub following: bool,
    pub has_roster: bool,
    pub spans_machines: bool,
    /// Its node has a CPU for each of the drivers that are attached to it.
    pub has_node_to_itself: bool,
    /// The parties that are not healthy, each with the time when it was last known to be good.
    verdicts: Map<Party, (Health, Time)>,
    /// The node that a driver has just left, and that node's neighbours on the same machine if it has left the machine.
    /// Each stays suspect until it is heard from, or the new node has had time to judge it.
    left: Map<NodeId, Time>,
    /// Who has just been called silent, and may yet refute it. As a cut heals, each side brings stale news of the other.
    newly_accused: Map<NodeId, Time>,
    /// Called silent, but they still answer our node.
    still_heard: Set<NodeId>,
    nodes_changed: bool,
    owners_changed: bool,
}

impl View {
    pub fn new(member: Arc<Member>) -> Self {
        let listings = Map::from_iter([(member.id, Listing { member, edition: 0, standing: Standing::Alive })]);
        let (following, has_roster, spans_machines, verdicts, left, nodes_changed, owners_changed) = Default::default();
        Self {
            listings,
            following,
            has_roster,
            spans_machines,
            has_node_to_itself: false,
            verdicts,
            left,
            newly_accused: Map::default(),
            still_heard: Set::default(),
            nodes_changed,
            owners_changed,
        }
    }

    pub fn standing(&self, node: NodeId) -> Option<Standing> {
        self.listings.get(&node).map(|listing| self.standing_of(listing))
    }

    pub fn standing_of(&self, listing: &Listing) -> Standing {
        match listing.standing {
            Standing::Silent if self.still_heard.contains(&listing.member.id) => Standing::Alive,
            standing => standing,
        }
    }

    pub fn set_still_heard(&mut self, nodes: Vec<NodeId>) {
        (self.still_heard, self.nodes_changed) = (nodes.into_iter().collect(), true);
    }

    pub fn may_refute(&self, listing: &Listing) -> bool {
        listing.standing == Standing::Silent && self.newly_accused.contains_key(&listing.member.id)
    }

    pub fn needs_ticks(&self) -> bool {
        !self.newly_accused.is_empty()
    }

    /// Every node that is not known to be dead, and has not expired.
    pub fn members(&self) -> Vec<Arc<Member>> {
        let living = self.listings.values().filter(|listing| listing.standing < Standing::Expired);
        living.map(|listing| listing.member.clone()).collect()
    }

    pub fn looks_well(&self, node: NodeId) -> bool {
        self.standing(node) == Some(Standing::Alive) && self.verdict(node.into()) == Health::Healthy
    }

    fn verdict(&self, party: Party) -> Health {
        let just_left = self.left_at(party).is_some();
        let otherwise = if just_left { Health::Suspect } else { Health::Healthy };
        self.verdicts.get(&party).map_or(otherwise, |&(health, _)| health)
    }

    fn last_known_good(&self, party: Party) -> Option<Time> {
        self.verdicts.get(&party).map(|&(_, at)| at).or(self.left_at(party))
    }

    fn left_at(&self, party: Party) -> Option<Time> {
        if let Party::Node(node) = party { self.left.get(&node).copied() } else { None }
    }

    pub fn nodes_just_left(&self) -> impl Iterator<Item = NodeId> {
        self.left.keys().copied()
    }

    pub fn moved(&mut self, now: Time, from: NodeId, to: NodeId) {
        let has_left_the_machine = from.machine() != to.machine();
        let is_left =
            |&node: &NodeId| node != to && (node == from || has_left_the_machine && node.machine() == from.machine());
        self.left = self
            .members()
            .iter()
            .map(|member| member.id)
            .chain([from])
            .filter(is_left)
            .map(|node| (node, now))
            .collect();
        // Who is silent was the old node's hearsay. The new one may never have heard it, and so would never refute it.
        for listing in self.listings.values_mut().filter(|listing| listing.standing == Standing::Silent) {
            listing.standing = Standing::Alive;
        }
        self.still_heard.clear();
        self.note_change_in_everyone();
    }

    /// To reach us here it must have learnt of our move, so it hears as well as speaks.
    pub fn heard_from(&mut self, party: Party) {
        self.nodes_changed |= matches!(party, Party::Node(node) if self.left.remove(&node).is_some());
    }

    pub fn tick(&mut self, now: Time) {
        self.newly_accused.retain(|_, at| now - *at < SUSPECT_AFTER);
        self.nodes_changed |= self.left.extract_if(|_, at| now - *at > SUSPECT_AFTER * 3 / 2).count() > 0;
    }

    pub fn note_change_in_everyone(&mut self) {
        (self.nodes_changed, self.owners_changed) = (true, true);
    }
}

impl Owner {
    pub(super) fn health(&self, party: impl Into<Party>) -> Health {
        match party.into() {
            party if party == self.id.into() => Health::Healthy,
            party if self.transport.is_dead(party) => Health::Dead,
            // Without our node we can reach nobody.
            party if party == self.node().id.into() || self.has_no_node() => self.link.health,
            party => self.view.verdict(party),
        }
    }

    /// When `party` was last known to be good, by this process's running clock. That is `now` for a healthy party.
    /// For a dead party it is the start of its last silence if this process still knows that, and otherwise `now`.
    pub(super) fn last_known_good(&self, party: impl Into<Party>) -> Time {
        let party = party.into();
        let reported = self.view.last_known_good(party).unwrap_or(self.now);
        match party {
            _ if party == self.id.into() => self.now,
            _ if party == self.node().id.into() => self.link.last_known_good(self.now),
            // Without our node we can reach nobody.
            _ if self.has_no_node() => reported.min(self.link.last_known_good(self.now)),
            _ => reported,
        }
    }

    /// Whether a node should be given tasks and copies.
    pub(super) fn is_usable(&self, node: NodeId) -> bool {
        self.view.standing(node) == Some(Standing::Alive) && self.health(node) == Health::Healthy
    }

    pub(super) fn follow_roster(&mut self) {
        if !mem::replace(&mut self.view.following, true) {
            self.tell_own_node(OwnerToNode::FollowRoster);
        }
    }

    pub(super) fn on_roster(&mut self, listings: Vec<Listing>) {
        for listing in listings {
            let (node, dead) = (listing.member.id, listing.standing == Standing::Dead);
            if self.view.listings.get(&node).is_none_or(|known| listing.supersedes(known)) {
                if listing.standing == Standing::Silent && self.view.standing(node) == Some(Standing::Alive) {
                    self.view.newly_accused.insert(node, self.now);
                }
                self.view.listings.insert(node, listing);
                self.view.spans_machines |= node.machine() != self.id.home.machine();
                if dead {
                    self.on_death(node.into());
                }
            }
        }
        (self.view.has_roster, self.view.nodes_changed) = (true, true);
        self.answer_roster_questions();
    }

    pub(super) fn on_verdicts(&mut self, verdicts: Verdicts) {
        let verdicts = verdicts.into_iter().map(|it| (it.party, (it.health, self.now.earlier_by(it.silent_for))));
        let (dead, unwell): (Map<_, _>, Map<_, _>) = verdicts.partition(|(_, (health, _))| *health == Health::Dead);
        dead.into_keys().for_each(|party| self.on_death(party));
        let before = mem::replace(&mut self.view.verdicts, unwell);
        let recovered = before.keys().filter(|party| !self.view.verdicts.contains_key(party));
        recovered.for_each(|&party| self.transport.forget_probes(party));
        let health_in = |verdicts: &Map<Party, (Health, Time)>, party: &Party| verdicts.get(party).map(|it| it.0);
        let changed = |party: &Party| health_in(&before, party) != health_in(&self.view.verdicts, party);
        for party in before.keys().chain(self.view.verdicts.keys()).copied().filter(changed).collect::<Vec<_>>() {
            self.note_change_in(party);
        }
    }

    pub(super) fn on_death(&mut self, party: Party) {
        // Our node's last words say that it is dead. Until we have another, it is all that we can talk to.
        if party == self.node().id.into() {
            return self.link_broke();
        }
        if let Party::Node(node) = party {
            self.mark_unacknowledged_attempts(node);
        }
        if party != self.id.into() && self.transport.mark_dead(self.now, party) {
            self.note_change_in(party);
            self.view.owners_changed |= matches!(party, Party::Node(_));
            self.names.remove_those_of(|owner| self.transport.is_dead(owner.into()));
            self.subscriptions.forget_subscriber(party);
            self.launches.forget_node(party);
            if let Party::Node(node) = party {
                self.forget_stall(node);
            }
        }
    }

    fn note_change_in(&mut self, party: Party) {
        match party {
            Party::Node(_) => self.view.nodes_changed = true,
            Party::Owner(owner) => {
                let is_driver = self.job.as_ref().is_some_and(|job| job.id.driver == owner);
                self.view.owners_changed |= is_driver || self.holds.borrows_from(owner);
            }
        }
    }

    pub(super) fn act_on_news(&mut self) {
        let (nodes, owners) = (mem::take(&mut self.view.nodes_changed), mem::take(&mut self.view.owners_changed));
        if nodes {
            self.reseat();
            self.reconsider_attempts();
            self.tend_actors();
        }
        if owners {
            self.reconsider_creators();
        }
        let waiters_affected = owners && (self.holds.borrowed_records() > 0 || self.has_no_node());
        if (nodes && (self.repairs.has_copies() || self.lookups.relies_on_driver())) || waiters_affected {
            self.recovery.examine_all(self.records.len(), owners);
        }
        if nodes || owners {
            self.callers.stir_all();
            self.answer_for_the_silent();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Answer, Step};
    use super::*;
    use crate::ids::OwnerId;
    use crate::timing::TICK;

    fn listing(standing: Standing, edition: u32) -> Listing {
        Listing { member: Member::sample(NodeId::from_bits(1)), edition, standing }
    }

    fn reported(owner: &mut Owner) -> Standing {
        let Step::Done(Answer::Roster(listings)) = owner.roster() else { panic!("the roster has come") };
        listings[0].standing
    }

    #[test]
    fn a_node_is_reported_silent_only_once_it_has_had_time_to_refute_that() {
        let member = listing(Standing::Alive, 0).member;
        let mut owner = Owner::worker(OwnerId::worker(member.id, 1), member, 0, Time(0));
        for news in [listing(Standing::Silent, 0), listing(Standing::Alive, 1), listing(Standing::Silent, 1)] {
            owner.on_roster(vec![news]);
            assert_eq!(reported(&mut owner), Standing::Alive);
        }
        let mut now = Time(0);
        while now <= Time(0) + SUSPECT_AFTER + TICK {
            now = owner.poll(now, &mut Vec::new()).map_or(Time(u64::MAX), |at| at.max(now + TICK));
        }
        assert_eq!(reported(&mut owner), Standing::Silent);
    }
}
