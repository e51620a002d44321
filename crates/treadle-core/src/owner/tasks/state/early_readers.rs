//! The tasks that were given a long list of refs of which some were pending: where they run, and which are held back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::time::Time;
use crate::{BUDGET, Map, Set};

/// How many of a list's refs are pending, and the task that the first of them waits for in the end.
pub type Backlog = (usize, RecordId);

#[derive(Debug, Default)]
pub struct EarlyReaders {
    /// Those in `placement`'s queues, where they were put before it could tell where their refs would be.
    queued: Set<u64>,
    /// No node's set is empty.
    sent: Map<NodeId, Set<u64>>,
    /// Each task that is in no queue, with the node that had no room for it, and how many of its first refs may be pending.
    held: BTreeMap<u64, (NodeId, usize)>,
    held_by_node: BTreeSet<(NodeId, u64)>,
    swept_to: u64,
    doublings: u32,
    unchanged_since: Option<(Backlog, Time)>,
}

impl EarlyReaders {
    pub fn note_queued(&mut self, serial: u64) {
        self.queued.insert(serial);
    }

    /// Returns whether the task was queued or held.
    pub fn forget(&mut self, serial: u64) -> bool {
        let held = self.held.remove(&serial).inspect(|&(node, _)| _ = self.held_by_node.remove(&(node, serial)));
        self.queued.remove(&serial) || held.is_some()
    }

    pub fn has_room(&self, node: NodeId, slots: u64) -> bool {
        self.sent.get(&node).is_none_or(|sent| (sent.len() as u64).unbounded_shr(self.doublings) < slots)
    }

    pub fn note_sent(&mut self, node: NodeId, serial: u64) {
        self.sent.entry(node).or_default().insert(serial);
    }

    pub fn is_sent(&self, node: NodeId, serial: u64) -> bool {
        self.sent.get(&node).is_some_and(|sent| sent.contains(&serial))
    }

    /// Returns the held task that may take this one's place.
    pub fn note_left(&mut self, node: NodeId, serial: u64) -> Option<u64> {
        self.sent.get_mut(&node)?.take(&serial)?;
        if self.sent[&node].is_empty() {
            self.sent.remove(&node);
        }
        if self.sent.is_empty() && self.held.is_empty() {
            self.doublings = 0;
        }
        let &first = self.held_by_node.range((node, 0)..=(node, u64::MAX)).next()?;
        self.held_by_node.take(&first).map(|(_, serial)| serial)
    }

    pub fn hold(&mut self, serial: u64, node: NodeId, unchecked: usize) {
        self.held.insert(serial, (node, unchecked));
        self.held_by_node.insert((node, serial));
    }

    pub fn is_held(&self, serial: u64) -> bool {
        self.held.contains_key(&serial)
    }

    pub fn oldest_held(&self) -> Option<u64> {
        self.held.keys().next().copied()
    }

    pub fn unchecked_refs(&mut self, serial: u64) -> &mut usize {
        &mut self.held.get_mut(&serial).expect("the task is held").1
    }

    /// Returns the next few held tasks, going round all of them in turn.
    pub fn sweep(&mut self) -> Vec<u64> {
        let next = Vec::from_iter(self.held.range(self.swept_to..).take(BUDGET).map(|(&serial, _)| serial));
        self.swept_to = next.get(BUDGET - 1).map_or(0, |last| last + 1);
        next
    }

    /// Doubles every node's room if the backlog has been the same for this long. It then returns all the held tasks.
    pub fn widen_if_stalled(&mut self, now: Time, backlog: Backlog, patience: Duration) -> Vec<u64> {
        self.unchanged_since.take_if(|(before, _)| *before != backlog);
        if now - self.unchanged_since.get_or_insert((backlog, now)).1 < patience {
            return Vec::new();
        }
        (self.doublings, self.unchanged_since) = (self.doublings + 1, None);
        self.held.keys().copied().collect()
    }

    pub fn check_invariants(&self, is_unfinished: impl Fn(u64) -> bool, is_in_flight: impl Fn(u64) -> bool) {
        assert!(self.queued.iter().chain(self.held.keys()).all(|&it| is_unfinished(it)), "an early reader has leaked");
        assert!(self.sent.values().flatten().all(|&it| is_in_flight(it)), "an early reader's room has leaked");
    }
}
