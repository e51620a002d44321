//! The list of nodes, of drivers that have moved or are silent, and of what busy owners ask for.
//! Merging is order-free, so every node ends with the same list.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::Map;
use crate::ids::{NodeId, OwnerId};
use crate::member::{Listing, Member, Standing};
use crate::message::{Demand, DriverState, DriverStatus, Rumour};
use crate::time::Time;
use crate::timing::{DEMAND_LASTS, FORGET_AFTER};

#[derive(Debug)]
pub(crate) struct Roster {
    me: NodeId,
    entries: Map<Subject, Entry>,
    /// Each entry once, in the order of its last change. A follower's place in this is all that is kept for it.
    changes: BTreeMap<u64, Subject>,
    last_change: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Node(NodeId),
    Driver(OwnerId),
    Demand(OwnerId),
    ReplicasExist,
}

#[derive(Debug)]
struct Entry {
    rumour: Rumour,
    change: u64,
    heard_from: Option<NodeId>,
    heard_at: Time,
}

impl Roster {
    pub fn new(me: Arc<Member>) -> Self {
        let mut roster = Self { me: me.id, entries: Map::default(), changes: BTreeMap::new(), last_change: 0 };
        roster.merge(Time(0), Rumour::Node(Listing { member: me, edition: 0, standing: Standing::Alive }), None);
        roster
    }

    /// Returns whether this was news.
    pub fn merge(&mut self, now: Time, rumour: Rumour, heard_from: Option<NodeId>) -> bool {
        let subject = match &rumour {
            Rumour::Node(listing) => Subject::Node(listing.member.id),
            Rumour::Driver(state) => Subject::Driver(state.owner),
            Rumour::Demand(demand) => Subject::Demand(demand.owner),
            Rumour::ReplicasExist => Subject::ReplicasExist,
        };
        if let Some(known) = self.entries.get(&subject) {
            match (&rumour, &known.rumour) {
                (Rumour::Node(new), Rumour::Node(old)) if new.supersedes(old) => {}
                (Rumour::Driver(new), Rumour::Driver(old)) if new.supersedes(old) => {}
                (Rumour::Demand(new), Rumour::Demand(old)) if new.sequence > old.sequence => {}
                _ => return false,
            }
            self.changes.remove(&known.change);
        }
        self.last_change += 1;
        self.changes.insert(self.last_change, subject);
        self.entries.insert(subject, Entry { rumour, change: self.last_change, heard_from, heard_at: now });
        true
    }

    pub fn last_change(&self) -> u64 {
        self.last_change
    }

    /// What changed after `cursor`, less what `listener` told us itself.
    pub fn since(&self, cursor: u64, listener: Option<NodeId>) -> impl Iterator<Item = &Rumour> {
        let entries = self.changes.range(cursor + 1..).map(|(_, subject)| &self.entries[subject]);
        entries.filter(move |entry| listener.is_none() || entry.heard_from != listener).map(|entry| &entry.rumour)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Up to `count` nodes that are alive, found without a walk over all.
    pub fn sample(&self, rng: &mut fastrand::Rng, count: usize) -> Vec<Rumour> {
        let is_alive = |rumour: &&Rumour| rumour.listing().is_some_and(|listing| listing.standing == Standing::Alive);
        (0..count).filter_map(|_| self.since(rng.u64(..self.last_change), None).find(is_alive)).cloned().collect()
    }

    pub fn listing(&self, node: NodeId) -> Option<&Listing> {
        self.entries.get(&Subject::Node(node)).and_then(|entry| entry.rumour.listing())
    }

    pub fn own(&self) -> &Listing {
        self.listing(self.me).expect("a node lists itself")
    }

    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.entries.values().filter_map(|entry| entry.rumour.listing())
    }

    pub fn standing(&self, node: NodeId) -> Standing {
        self.listing(node).map_or(Standing::Silent, |listing| listing.standing)
    }

    /// Every other node that has not died, expired or begun to leave.
    pub fn others(&self) -> impl Iterator<Item = NodeId> {
        let staying = self
            .listings()
            .filter(|listing| !matches!(listing.standing, Standing::Draining | Standing::Expired | Standing::Dead));
        staying.map(|listing| listing.member.id).filter(|&node| node != self.me)
    }

    pub fn driver_state(&self, driver: OwnerId) -> Option<&DriverState> {
        match &self.entries.get(&Subject::Driver(driver))?.rumour {
            Rumour::Driver(state) => Some(state),
            _ => None,
        }
    }

    pub fn demand_of(&self, owner: OwnerId) -> Option<&Demand> {
        self.entries.get(&Subject::Demand(owner))?.rumour.demand()
    }

    /// The demands that were last declared or repeated no earlier than `time`.
    pub fn demands_since(&self, time: Time) -> impl Iterator<Item = &Demand> {
        self.entries.values().filter(move |entry| entry.heard_at >= time).filter_map(|entry| entry.rumour.demand())
    }

    pub fn replicas_exist(&self) -> bool {
        self.entries.contains_key(&Subject::ReplicasExist)
    }

    pub fn has_moved_since(&self, owner: OwnerId, moves: u32) -> bool {
        self.driver_state(owner).is_some_and(|state| state.moves > moves)
    }

    /// Where a driver that is listed is now.
    pub fn driver(&self, owner: OwnerId) -> Option<NodeId> {
        self.driver_state(owner)?.node()
    }

    /// The node through which a process is reached.
    pub fn node_of(&self, owner: OwnerId) -> NodeId {
        self.driver(owner).unwrap_or(owner.home)
    }

    pub fn was_stopped(&self, driver: OwnerId) -> bool {
        self.driver_state(driver).is_some_and(|state| state.status == DriverStatus::Stopped)
    }

    /// Removes what has been listed as over for long enough for every node to have heard. Returns the expired nodes
    /// among those.
    pub fn prune(&mut self, now: Time) -> Vec<NodeId> {
        let is_prunable = |subject: &Subject, entry: &mut Entry| {
            let is_over = match &entry.rumour {
                Rumour::Node(listing) => listing.standing >= Standing::Expired && *subject != Subject::Node(self.me),
                Rumour::Driver(state) => state.node().is_none(),
                Rumour::Demand(_) => return now - entry.heard_at > DEMAND_LASTS,
                Rumour::ReplicasExist => false,
            };
            is_over && now - entry.heard_at > FORGET_AFTER
        };
        let mut expired = Vec::new();
        for (_, entry) in self.entries.extract_if(is_prunable) {
            self.changes.remove(&entry.change);
            expired.extend(entry.rumour.listing().filter(|it| it.standing == Standing::Expired).map(|it| it.member.id));
        }
        expired
    }
}

impl Rumour {
    pub(crate) fn listing(&self) -> Option<&Listing> {
        match self {
            Rumour::Node(listing) => Some(listing),
            _ => None,
        }
    }

    fn demand(&self) -> Option<&Demand> {
        if let Rumour::Demand(demand) = self { Some(demand) } else { None }
    }
}
