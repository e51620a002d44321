//! A node subscribes to a record once, however many of its processes wait for it, and fans the outcome out itself.

use std::collections::VecDeque;
use std::mem;

use smallvec::SmallVec;

use super::Node;
use crate::protocol::ids::{NodeId, OwnerId, RecordId};
use crate::protocol::message::{IdRuns, LIST_LIMIT, NodeToOwner, SHORT_LIST, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::time::Time;
use crate::{BUDGET, Map};

/// The local processes that wait for each record of one owner, by serial and item.
type Watchers = Map<(u64, u32), SmallVec<[OwnerId; 1]>>;

#[derive(Debug, Default)]
pub(super) struct Subscriptions {
    by_owner: Map<OwnerId, Watchers>,
    unsent: Map<OwnerId, Vec<RecordId>>,
    /// Not yet taken in. There are no more of them than the refs that local processes wait for.
    long_lists: VecDeque<(OwnerId, Vec<RecordId>)>,
}

impl Subscriptions {
    pub fn count(&self) -> usize {
        self.by_owner.values().map(Map::len).sum()
    }

    /// Some may have been asked for so lately that we have no channel to their owners yet.
    pub fn remove_workers_of(&mut self, node: NodeId) {
        self.by_owner.retain(|owner, _| owner.is_driver() || owner.home != node);
    }

    /// A silent owner answers no subscription, so those that only dead processes were waiting for must go without it.
    pub fn remove_dead_watchers(&mut self, is_dead: impl Fn(OwnerId) -> bool, is_silent: impl Fn(OwnerId) -> bool) {
        self.by_owner.retain(|&owner, watchers| {
            if is_silent(owner) {
                watchers.retain(|_, waiting| !waiting.iter().copied().all(&is_dead));
            }
            !watchers.is_empty()
        });
    }

    /// The watchers learn of the death from their pulses.
    pub fn remove_owner(&mut self, owner: OwnerId) {
        self.by_owner.remove(&owner);
    }
}

impl Node {
    pub(super) fn on_watch(&mut self, watcher: OwnerId, records: Vec<RecordId>) {
        if records.len() <= SHORT_LIST {
            self.add_watcher(watcher, records);
        } else {
            self.subscriptions.long_lists.push_back((watcher, records));
        }
    }

    /// Returns when to look again.
    pub(super) fn tend_subscriptions(&mut self) -> Option<Time> {
        // Short lists go by themselves, so that their owners can tell them from a flood too.
        self.send_subscriptions();
        let mut taken = 0;
        while let Some((watcher, records)) = self.subscriptions.long_lists.pop_front_if(|_| taken < BUDGET) {
            taken += records.len();
            self.add_watcher(watcher, records);
        }
        self.send_subscriptions();
        (!self.subscriptions.long_lists.is_empty()).then_some(self.now)
    }

    fn add_watcher(&mut self, watcher: OwnerId, records: Vec<RecordId>) {
        for record in records.into_iter().filter(|record| !self.transport.is_dead(record.owner.into())) {
            let of_owner = self.subscriptions.by_owner.entry(record.owner).or_default();
            let watchers = of_owner.entry((record.serial, record.item)).or_default();
            if watchers.is_empty() {
                self.subscriptions.unsent.entry(record.owner).or_default().push(record);
            }
            if !watchers.contains(&watcher) {
                watchers.push(watcher);
            }
        }
    }

    fn send_subscriptions(&mut self) {
        for (owner, records) in mem::take(&mut self.subscriptions.unsent) {
            for records in records.chunks(LIST_LIMIT) {
                self.tell_owner(owner, NodeToOwner::Subscribe(IdRuns::of(records)));
            }
        }
    }

    pub(super) fn on_outcomes(&mut self, owner: OwnerId, outcomes: Vec<(RecordId, Outcome)>) {
        let Some(of_owner) = self.subscriptions.by_owner.get_mut(&owner) else { return };
        let mut batches = Map::<OwnerId, Vec<_>>::default();
        for (record, outcome) in outcomes {
            for watcher in of_owner.remove(&(record.serial, record.item)).unwrap_or_default() {
                batches.entry(watcher).or_default().push((record, outcome.clone()));
            }
        }
        if of_owner.is_empty() {
            self.subscriptions.by_owner.remove(&owner);
        }
        for (watcher, batch) in batches {
            self.tell_owner(watcher, NodeToOwner::Outcomes(Sources(batch)));
        }
    }
}
