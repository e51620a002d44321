//! Clients on every node race to create, replace and delete a few shared names, whatever faults the plan has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use treadle_core::node::Event;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::registry::{
    self, ABSENT, Entry, Notice, RegistryAnswer, RegistryCall, RegistryError, RegistryReply, Version, is_majority,
};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::REGISTRY_CALLER_WAITS_FOR;

use super::daemon::Daemon;
use super::phases::Phase;
use super::{SimEvent, World};
use crate::oracle::{HEALING_TIME, Transition, is_linearizable};
use crate::plan::{Fault, FaultProfile};

const KEYS: [&str; 2] = ["a", "b"];

#[derive(Debug, Default)]
pub struct Names {
    /// A call's position here is its id, and is also the value that it writes.
    calls: Vec<Call>,
    /// The node of each unanswered call, and since when that node has had the call and has not been paused.
    unanswered: BTreeMap<u64, (NodeId, Time)>,
    /// The latest version of each key of which any client has been told.
    latest: BTreeMap<&'static str, Version>,
    values: BTreeMap<Version, u64>,
    /// What came of the latest call that was made after the faults had ended.
    works_again: Option<bool>,
    /// When a person had to recover the registry. That may lose changes, so the history ends there.
    recovered_at: Option<Time>,
    /// The nodes that have run in a cluster with room for only two voters. The registry's own count of its voters excuses nothing.
    may_be_one_of_two: BTreeSet<NodeId>,
    /// No majority can outlast the loss of either of two zones, which is how many there are once the third has been drained.
    has_lost_one_of_two_zones: bool,
}

#[derive(Debug)]
struct Call {
    key: &'static str,
    is_write: bool,
    /// Whether the call read or changed anything, or may have.
    counts: bool,
    transition: Transition,
}

fn read(entry: &Entry) -> (Version, u64) {
    (entry.version, u64::from_le_bytes(*entry.value.first_chunk().expect("a value is whole")))
}

impl Names {
    fn observe(&mut self, key: &'static str, found: Option<(Version, u64)>) {
        self.latest.insert(key, found.map_or(ABSENT, |(version, _)| version));
        if let Some((version, value)) = found {
            assert_eq!(*self.values.entry(version).or_insert(value), value, "a version had two values: {version}");
        }
    }

    fn check_history(&self) {
        for key in KEYS {
            let history =
                Vec::from_iter(self.calls.iter().filter(|it| it.key == key && it.counts).map(|it| it.transition));
            assert!(is_linearizable(&history), "a name's history is not linearizable: {key} {history:?}");
        }
        let mut last_began = Time(0);
        for call in self.values.values().map(|&id| self.calls[id as usize].transition) {
            assert!(call.ended.is_none_or(|at| at >= last_began), "a later write had a lower version: {call:?}");
            last_began = last_began.max(call.began);
        }
    }
}

impl World {
    /// Runs once a second.
    pub(super) fn use_names(&mut self) {
        let now = self.now();
        self.names.unanswered.retain(|_, (node, _)| self.daemons.contains_key(node));
        for (node, since) in self.names.unanswered.values_mut() {
            *since = if self.daemons[node].wake_timer.is_paused(now) { now } else { *since };
            assert!(now - *since < REGISTRY_CALLER_WAITS_FOR, "a call on the registry was not answered: at {node:?}");
        }
        if self.plan.features.names && self.phase == Phase::Working {
            self.look_after_names();
            let moment = self.rng.millis(1..1000);
            for _ in 0..self.rng.within(1..8) {
                self.event_queue.after(moment + self.rng.micros(1..100_000), SimEvent::CallRegistry);
            }
        }
    }

    pub(super) fn call_registry(&mut self) {
        let nodes = Vec::from_iter(self.daemons.iter().filter(|(_, it)| it.joined).map(|(&id, _)| id));
        let Some(node) = self.rng.pick(&nodes) else { return };
        let (key, id, began) = (self.rng.of(KEYS), self.names.calls.len() as u64, self.now());
        let expected = self.names.latest.get(key).copied().filter(|_| !self.rng.one_in(4)).unwrap_or(ABSENT);
        let (is_write, after) = (!self.rng.one_in(3), (expected == ABSENT || self.rng.one_in(2)).then_some(id));
        // The long values make logs be compacted.
        let value = after.map(|id| id.to_le_bytes().repeat(if self.rng.one_in(10) { 8000 } else { 1 }));
        let call = if is_write {
            RegistryCall::Write { key: key.into(), expected, value }
        } else {
            RegistryCall::Get { key: key.into() }
        };
        let transition = Transition { began, ended: None, before: self.names.values.get(&expected).copied(), after };
        self.names.calls.push(Call { key, is_write, counts: is_write, transition });
        self.names.unanswered.insert(id, (node, began));
        self.tell(node, Event::CallRegistry(id, call));
    }

    pub(super) fn on_registry_answered(&mut self, id: u64, answer: RegistryAnswer) {
        let (now, calm_for, names) = (self.now(), self.oracle.time_since_faults_ended(), &mut self.names);
        assert!(names.unanswered.remove(&id).is_some(), "a call on the registry was answered twice: {id}");
        let is_harmless = matches!(self.plan.fault_profile, FaultProfile::NoFaults | FaultProfile::Harmless);
        assert!(answer.is_ok() || !is_harmless, "the registry failed without cause: {id} {answer:?}");
        let call = &mut names.calls[id as usize];
        let Call { key, transition: Transition { began, after, .. }, .. } = *call;
        let is_after_faults = calm_for > HEALING_TIME + (now - began)
            && names.recovered_at.is_none_or(|at| at + Duration::from_secs(5) < began);
        names.works_again = is_after_faults.then_some(answer.is_ok());
        let (found, is_written) = match answer {
            _ if names.recovered_at.is_some() => return,
            Ok(RegistryReply::Written(version)) => (after.map(|value| (version, value)), true),
            Ok(RegistryReply::Entries(entries)) => (entries.first().map(read), false),
            Ok(RegistryReply::Conflict(entry)) => (entry.as_ref().map(read), false),
            Err(error) => return call.counts = error == RegistryError::OutcomeUnknown,
        };
        let value = found.map(|(_, value)| value);
        assert!(is_written || !call.is_write || value != call.transition.before, "a write was refused wrongly: {id}");
        let before = if is_written { call.transition.before } else { value };
        (call.counts, call.transition) = (true, Transition { began, ended: Some(now), before, after: value });
        names.observe(key, found);
    }

    /// Once the faults are over, the registry must answer.
    pub(super) fn are_names_in_order(&self) -> bool {
        self.names.works_again.into_iter().for_each(|_| self.names.check_history());
        !self.plan.features.names || self.names.works_again == Some(true)
    }

    /// Does what `docs/shared.md` asks of a person, in only the cases that it names.
    fn look_after_names(&mut self) {
        if self.has_room_for_only_two_voters() {
            self.names.may_be_one_of_two.extend(self.daemons.keys());
        }
        if self.names.works_again.take_if(|works| !*works).is_some() {
            let may_be_lost = self.plan.fault_profile.has_overlaps()
                || self.injected_faults.contains(&Fault::Wave)
                || self.has_lost_one_of_two_zones();
            let has_its_majority = |notice: &Notice| is_majority(&notice.voters, |it| self.daemons.contains_key(&it));
            let is_lost = !self.daemons.values().any(|it| it.node.registries().iter().any(has_its_majority));
            assert!(may_be_lost && is_lost, "the registry did not come back");
            self.recover_names();
        }
        if let Some((survivor, gone)) =
            self.daemons.values().find_map(|it| Some((it.member.id, self.node_to_forget(it)?)))
        {
            self.tell(survivor, Event::Forget(vec![gone]));
        }
    }

    /// A node that has vanished holds up a registry of which it is one of two voters, or a founding that it denies a majority.
    fn node_to_forget(&self, daemon: &Daemon) -> Option<NodeId> {
        let (notices, membership) = (daemon.node.registries(), daemon.node.membership());
        let silent =
            Vec::from_iter(membership.iter().filter(|it| it.status == MemberStatus::Silent).map(|it| it.member.id));
        let are_most_running = membership.iter().filter(|it| it.status.is_running()).count() > silent.len();
        let holds_up = |node: &NodeId, notice: &Notice| {
            (notice.voters.len() == 2 && notice.voters.contains(node) && self.names.may_be_one_of_two.contains(node))
                || (notice.phase == registry::Phase::Forming && !are_most_running)
        };
        silent.into_iter().find(|node| !self.daemons.contains_key(node) && notices.iter().any(|it| holds_up(node, it)))
    }

    fn possible_voters(&self) -> Vec<NodeId> {
        Vec::from_iter(self.daemons.values().filter(|it| it.joined && !it.is_draining()).map(|it| it.member.id))
    }

    fn has_room_for_only_two_voters(&self) -> bool {
        let nodes = self.possible_voters();
        let outside_zone_of = |node: NodeId| nodes.iter().filter(|it| !it.shares_zone_with(node)).count();
        nodes.len() <= 2
            || BTreeSet::from_iter(nodes.iter().map(|it| it.machine())).len() == 2
            || nodes.iter().any(|&it| outside_zone_of(it) == 1)
    }

    pub(super) fn note_that_a_zone_will_be_lost(&mut self) {
        let (mut nodes, mut zones) = (self.possible_voters(), 0);
        while let Some(node) = nodes.pop() {
            nodes.retain(|it| !it.shares_zone_with(node));
            zones += 1;
        }
        self.names.has_lost_one_of_two_zones |= zones == 2;
    }

    fn has_lost_one_of_two_zones(&self) -> bool {
        let is_shared_by_two = |notice: &Notice| notice.voters.len() == 4;
        self.names.has_lost_one_of_two_zones
            && self.daemons.values().any(|it| it.node.registries().iter().any(is_shared_by_two))
    }

    fn recover_names(&mut self) {
        let (&node, daemon) =
            self.daemons.iter().min_by_key(|(_, it)| it.is_draining()).expect("the last node is never ended");
        let replaced = Vec::from_iter(daemon.node.registries().iter().map(|it| it.id));
        let remains = self.daemons.values().flat_map(|it| it.node.registry_remains()).max_by_key(|it| it.recency);
        let entries = remains.map(|it| it.entries).unwrap_or_default();
        if self.has_lost_one_of_two_zones() {
            // Each zone has every write, so what is recovered must be what a read would give.
            for key in KEYS {
                let value = entries.iter().find(|it| it.key == key).map(|it| read(it).1);
                let transition = Transition { began: self.now(), ended: Some(self.now()), before: value, after: value };
                self.names.calls.push(Call { key, is_write: false, counts: true, transition });
            }
        }
        self.names.recovered_at = Some(self.now());
        self.tell(node, Event::RecoverRegistry { replaced, entries });
    }
}
