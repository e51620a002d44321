//! The tasks that were given a long list of refs of which some were pending: where they run, and which are held back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::protocol::ids::{FunctionId, NodeId, RecordId};
use crate::protocol::time::Time;
use crate::{BUDGET, Map, Set};

/// How many of a list's refs are pending, and the task that the first of them waits for in the end.
pub type Backlog = (usize, RecordId);

/// Each function has room of its own on a node, so that a shuffle's reducers do not hold back a task that watches its maps.
pub type Room = (NodeId, FunctionId);

#[derive(Debug, Default)]
pub struct EarlyReaders {
    /// Those in `placement`'s queues, where they were put before it could tell where their refs would be.
    queued: Set<u64>,
    sent: Map<(NodeId, u64), FunctionId>,
    /// No count is zero.
    sent_counts: Map<Room, u64>,
    /// Each task that is in no queue, with the room that was full, and how many of its first refs may be pending.
    held: BTreeMap<u64, (Room, usize)>,
    held_by_room: BTreeSet<(Room, u64)>,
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
        let held = self.held.remove(&serial).inspect(|&(room, _)| _ = self.held_by_room.remove(&(room, serial)));
        self.queued.remove(&serial) || held.is_some()
    }

    pub fn has_room(&self, room: Room, slots: u64) -> bool {
        self.sent_counts.get(&room).is_none_or(|sent| sent.unbounded_shr(self.doublings) < slots)
    }

    pub fn note_sent(&mut self, room @ (node, function): Room, serial: u64) {
        if self.sent.insert((node, serial), function).is_none() {
            *self.sent_counts.entry(room).or_default() += 1;
        }
    }

    pub fn is_sent(&self, node: NodeId, serial: u64) -> bool {
        self.sent.contains_key(&(node, serial))
    }

    /// Returns the held task that may take this one's place.
    pub fn note_left(&mut self, node: NodeId, serial: u64) -> Option<u64> {
        let room = (node, self.sent.remove(&(node, serial))?);
        if let Some(count @ 2..) = self.sent_counts.remove(&room) {
            self.sent_counts.insert(room, count - 1);
        }
        if self.sent.is_empty() && self.held.is_empty() {
            self.doublings = 0;
        }
        let &first = self.held_by_room.range((room, 0)..=(room, u64::MAX)).next()?;
        self.held_by_room.take(&first).map(|(_, serial)| serial)
    }

    pub fn hold(&mut self, serial: u64, room: Room, unchecked: usize) {
        self.held.insert(serial, (room, unchecked));
        self.held_by_room.insert((room, serial));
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
        assert!(self.sent.keys().all(|&(_, it)| is_in_flight(it)), "an early reader's room has leaked");
    }
}
