//! The table that gossip spreads. It lists the nodes, the drivers that have moved, are silent or depend on other
//! nodes than their own, the demands of busy owners, their claims to room, and the sizes of disks.
//!
//! The result of merging updates does not depend on their order, so every node ends with the same table.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::Map;
use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::member::{Member, MemberState, MemberStatus};
use crate::protocol::message::{Demand, DriverState, DriverStatus, GossipUpdate};
use crate::protocol::room::{DiskNotice, RoomClaim};
use crate::protocol::time::Time;
use crate::protocol::timing::{DEMAND_LASTS, FORGET_AFTER};

#[derive(Debug)]
pub(crate) struct Membership {
    me: NodeId,
    entries: Map<Subject, Entry>,
    /// Lists each entry once, keyed by the number of its last change. A listener therefore needs only a cursor into
    /// this map.
    changes: BTreeMap<u64, Subject>,
    last_change: u64,
    /// The last change that was more than the arrival of a node.
    last_urgent_change: u64,
    /// An index of the members that have announced a gateway and have not expired or died.
    gateways: Map<NodeId, NodeId>,
    /// How many of the nodes that `others` lists are on each other machine.
    other_machines: Map<u32, usize>,
    /// How many of them are outside this node's zone, if it has one.
    outside_zone: usize,
    /// How many of the entries are nodes.
    nodes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Node(NodeId),
    Driver(OwnerId),
    Demand(OwnerId),
    Room(OwnerId),
    Disk(NodeId),
    ReplicasExist,
    Doubt(NodeId),
}

#[derive(Debug)]
struct Entry {
    update: GossipUpdate,
    change: u64,
    heard_from: Option<NodeId>,
    heard_at: Time,
}

fn is_staying(state: &MemberState) -> bool {
    !matches!(state.status, MemberStatus::Draining | MemberStatus::Expired | MemberStatus::Dead)
}

impl Membership {
    pub fn new(me: Arc<Member>) -> Self {
        let mut membership = Self {
            me: me.id,
            entries: Map::default(),
            changes: BTreeMap::new(),
            last_change: 0,
            last_urgent_change: 0,
            gateways: Map::default(),
            other_machines: Map::default(),
            outside_zone: 0,
            nodes: 0,
        };
        membership.merge(Time(0), GossipUpdate::Node(MemberState::new(me, 0, MemberStatus::Alive)), None);
        membership
    }

    /// Returns whether the update was news.
    pub fn merge(&mut self, now: Time, update: GossipUpdate, heard_from: Option<NodeId>) -> bool {
        let subject = match &update {
            GossipUpdate::Node(member_state) => Subject::Node(member_state.member.id),
            GossipUpdate::Driver(state) => Subject::Driver(state.owner),
            GossipUpdate::Demand(demand) => Subject::Demand(demand.owner),
            GossipUpdate::Room(claim) => Subject::Room(claim.owner),
            GossipUpdate::Disk(notice) => Subject::Disk(notice.node),
            GossipUpdate::ReplicasExist => Subject::ReplicasExist,
            GossipUpdate::Doubt { node, .. } => Subject::Doubt(*node),
        };
        if let Some(known) = self.entries.get(&subject) {
            match (&update, &known.update) {
                (GossipUpdate::Node(new), GossipUpdate::Node(old)) if new.supersedes(old) => {}
                (GossipUpdate::Driver(new), GossipUpdate::Driver(old)) if new.supersedes(old) => {}
                (GossipUpdate::Demand(new), GossipUpdate::Demand(old)) if new.sequence > old.sequence => {}
                (GossipUpdate::Room(new), GossipUpdate::Room(old)) if new.sequence > old.sequence => {}
                (GossipUpdate::Disk(new), GossipUpdate::Disk(old)) if new.sequence > old.sequence => {}
                (GossipUpdate::Doubt { serial: new, .. }, GossipUpdate::Doubt { serial: old, .. }) if new > old => {}
                _ => return false,
            }
            self.changes.remove(&known.change);
            self.outside_zone -= usize::from(self.is_outside_zone(&known.update));
            if let Some(machine) = self.other_machine_of(&known.update) {
                crate::count_down(&mut self.other_machines, machine);
            }
        }
        self.outside_zone += usize::from(self.is_outside_zone(&update));
        if let Some(machine) = self.other_machine_of(&update) {
            *self.other_machines.entry(machine).or_default() += 1;
        }
        if let GossipUpdate::Node(state) = &update {
            match state.gateway.filter(|_| state.status < MemberStatus::Expired) {
                Some(gateway) => self.gateways.insert(state.member.id, gateway),
                None => self.gateways.remove(&state.member.id),
            };
        }
        self.last_change += 1;
        if !update.member_state().is_some_and(|it| it.incarnation == 0 && it.status == MemberStatus::Alive) {
            self.last_urgent_change = self.last_change;
        }
        self.changes.insert(self.last_change, subject);
        let earlier =
            self.entries.insert(subject, Entry { update, change: self.last_change, heard_from, heard_at: now });
        self.nodes += usize::from(earlier.is_none() && matches!(subject, Subject::Node(_)));
        true
    }

    fn other_machine_of(&self, update: &GossipUpdate) -> Option<u32> {
        let machine = update.member_state().filter(|state| is_staying(state))?.member.id.machine();
        (machine != self.me.machine()).then_some(machine)
    }

    fn is_outside_zone(&self, update: &GossipUpdate) -> bool {
        self.me.zone().is_some()
            && update.member_state().is_some_and(|it| is_staying(it) && !it.member.id.shares_zone_with(self.me))
    }

    /// Returns whether this node has a zone, and some node that `others` lists is outside it.
    pub fn spans_zones(&self) -> bool {
        self.outside_zone > 0
    }

    /// Returns how many other machines have a node that has not died, expired or begun to leave.
    pub fn other_machines(&self) -> usize {
        self.other_machines.len()
    }

    pub fn gateway_of(&self, node: NodeId) -> Option<NodeId> {
        if self.gateways.is_empty() { None } else { self.gateways.get(&node).copied() }
    }

    pub fn nodes_with_gateways(&self) -> impl Iterator<Item = NodeId> {
        self.gateways.keys().copied()
    }

    pub fn last_change(&self) -> u64 {
        self.last_change
    }

    pub fn last_urgent_change(&self) -> u64 {
        self.last_urgent_change
    }

    /// Lists the entries that changed after `cursor`, except those that `listener` itself sent to this node.
    pub fn since(&self, cursor: u64, listener: Option<NodeId>) -> impl Iterator<Item = &GossipUpdate> {
        let entries = self.changes.range(cursor + 1..).map(|(_, subject)| &self.entries[subject]);
        entries.filter(move |entry| listener.is_none() || entry.heard_from != listener).map(|entry| &entry.update)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns how many nodes are listed, whatever their status.
    pub fn nodes(&self) -> usize {
        self.nodes
    }

    /// Returns up to `count` nodes that are alive, chosen at random.
    pub fn sample(&self, rng: &mut fastrand::Rng, count: usize) -> Vec<GossipUpdate> {
        let alive = self.member_states().filter(|state| state.status == MemberStatus::Alive);
        rng.choose_multiple(alive, count).into_iter().cloned().map(GossipUpdate::Node).collect()
    }

    pub fn member_state(&self, node: NodeId) -> Option<&MemberState> {
        self.entries.get(&Subject::Node(node)).and_then(|entry| entry.update.member_state())
    }

    pub fn next_doubt_about(&self, node: NodeId) -> GossipUpdate {
        let serial = match self.entries.get(&Subject::Doubt(node)).map(|entry| &entry.update) {
            Some(GossipUpdate::Doubt { serial, .. }) => serial.saturating_add(1),
            _ => 0,
        };
        GossipUpdate::Doubt { node, serial }
    }

    pub fn has_announced_itself_after(&self, node: NodeId, time: Time) -> bool {
        self.entries.get(&Subject::Node(node)).is_some_and(|entry| entry.heard_at > time)
            && self.status(node).is_running()
    }

    pub fn own(&self) -> &MemberState {
        self.member_state(self.me).expect("a node lists itself")
    }

    pub fn member_states(&self) -> impl Iterator<Item = &MemberState> {
        self.entries.values().filter_map(|entry| entry.update.member_state())
    }

    /// A node that is not listed counts as silent.
    pub fn status(&self, node: NodeId) -> MemberStatus {
        self.member_state(node).map_or(MemberStatus::Silent, |member_state| member_state.status)
    }

    /// Lists every other node that has not died, expired or begun to leave.
    pub fn others(&self) -> impl Iterator<Item = NodeId> {
        let staying = self.member_states().filter(|member_state| is_staying(member_state));
        staying.map(|member_state| member_state.member.id).filter(|&node| node != self.me)
    }

    pub fn driver_state(&self, driver: OwnerId) -> Option<&DriverState> {
        match &self.entries.get(&Subject::Driver(driver))?.update {
            GossipUpdate::Driver(state) => Some(state),
            _ => None,
        }
    }

    /// Lists the node of each driver that the table lists and whose job has not ended.
    pub fn nodes_of_drivers(&self) -> impl Iterator<Item = NodeId> {
        self.entries
            .values()
            .filter_map(|it| if let GossipUpdate::Driver(state) = &it.update { state.node() } else { None })
    }

    pub fn demand_of(&self, owner: OwnerId) -> Option<&Demand> {
        self.entries.get(&Subject::Demand(owner))?.update.demand()
    }

    /// Lists the demands that were last declared or repeated no earlier than `time`.
    pub fn demands_since(&self, time: Time) -> impl Iterator<Item = &Demand> {
        self.entries.values().filter(move |entry| entry.heard_at >= time).filter_map(|entry| entry.update.demand())
    }

    pub fn room_claim_of(&self, owner: OwnerId) -> Option<&RoomClaim> {
        self.entries.get(&Subject::Room(owner))?.update.room_claim()
    }

    pub fn room_claims(&self) -> impl Iterator<Item = &RoomClaim> {
        self.entries.values().filter_map(|entry| entry.update.room_claim())
    }

    pub fn disk_of(&self, node: NodeId) -> Option<&DiskNotice> {
        if let GossipUpdate::Disk(notice) = &self.entries.get(&Subject::Disk(node))?.update {
            Some(notice)
        } else {
            None
        }
    }

    /// Returns whether a node that joins now must catch up. A node that is lost from a cluster which has had no work
    /// took nothing with it, or one failure among a thousand newcomers would have all the later ones ask all the others.
    pub fn may_have_lost_replicas(&self) -> bool {
        self.entries.contains_key(&Subject::ReplicasExist)
            || (self.nodes_of_drivers().next().is_some() && self.member_states().any(|it| !it.status.is_running()))
    }

    /// Lists this node as catching up while it joins. Unlike any other change, this is no news to the other nodes, so a
    /// new cluster, in which no node has to catch up, gossips about each node only once.
    pub fn begin_joining(&mut self, now: Time) {
        let state = MemberState { is_catching_up: true, ..self.own().clone() };
        let own = self.entries.remove(&Subject::Node(self.me)).expect("a node lists itself");
        self.changes.remove(&own.change);
        self.nodes -= 1;
        self.merge(now, GossipUpdate::Node(state), None);
    }

    pub fn has_moved_since(&self, owner: OwnerId, moves: u32) -> bool {
        self.driver_state(owner).is_some_and(|state| state.moves > moves)
    }

    /// Returns the node of a driver that the table lists and whose job has not ended.
    pub fn driver(&self, owner: OwnerId) -> Option<NodeId> {
        self.driver_state(owner)?.node()
    }

    /// Returns the node through which a process is reached.
    pub fn node_of(&self, owner: OwnerId) -> NodeId {
        self.driver(owner).unwrap_or(owner.home)
    }

    pub fn was_stopped(&self, driver: OwnerId) -> bool {
        self.driver_state(driver).is_some_and(|state| state.status == DriverStatus::Stopped)
    }

    /// Removes the entries for dead or expired nodes, ended jobs and lapsed demands, once every node has had time to
    /// hear of them. Returns the expired nodes that it removed.
    pub fn prune(&mut self, now: Time) -> Vec<Arc<Member>> {
        let is_orphaned = |subject: &&Subject| match **subject {
            Subject::Room(owner) => self.member_state(self.node_of(owner)).is_none(),
            Subject::Disk(node) => self.member_state(node).is_none(),
            _ => false,
        };
        let orphans = crate::Set::from_iter(self.entries.keys().filter(is_orphaned).copied());
        let is_prunable = |subject: &Subject, entry: &mut Entry| {
            let is_over = match &entry.update {
                GossipUpdate::Node(member_state) => {
                    member_state.status >= MemberStatus::Expired && *subject != Subject::Node(self.me)
                }
                GossipUpdate::Driver(state) => state.node().is_none(),
                GossipUpdate::Demand(_) => return now - entry.heard_at > DEMAND_LASTS,
                GossipUpdate::Room(claim) if claim.need.is_none() => return now - entry.heard_at > DEMAND_LASTS,
                GossipUpdate::Room(_) | GossipUpdate::Disk(_) => orphans.contains(subject),
                GossipUpdate::ReplicasExist | GossipUpdate::Doubt { .. } => false,
            };
            is_over && now - entry.heard_at > FORGET_AFTER
        };
        let mut expired = Vec::new();
        for (_, entry) in self.entries.extract_if(is_prunable) {
            self.changes.remove(&entry.change);
            self.nodes -= usize::from(entry.update.member_state().is_some());
            expired.extend(
                entry.update.member_state().filter(|it| it.status == MemberStatus::Expired).map(|it| it.member.clone()),
            );
        }
        // A doubt stays for as long as its node does, or the next one's serial would be no news to those who still have it.
        let is_orphan = |it: &&Subject| matches!(it, Subject::Doubt(node) if self.member_state(*node).is_none());
        for subject in self.entries.keys().filter(is_orphan).copied().collect::<Vec<_>>() {
            self.entries.remove(&subject).into_iter().for_each(|entry| _ = self.changes.remove(&entry.change));
        }
        expired
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.nodes, self.member_states().count(), "the count of nodes is wrong");
        assert_eq!(self.changes.len(), self.entries.len(), "the membership's change log does not list each entry once");
        for (subject, entry) in &self.entries {
            assert_eq!(self.changes.get(&entry.change), Some(subject), "an entry would never be gossiped");
        }
        for (&node, &gateway) in &self.gateways {
            assert_eq!(self.member_state(node).and_then(|it| it.gateway), Some(gateway), "a stale gateway is indexed");
        }
    }
}
