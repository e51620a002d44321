//! The attempts in flight, which have been sent to a node and have been neither reported on nor abandoned.

use smallvec::SmallVec;

use super::table::{Task, TaskTable};
use crate::owner::placement::Room;
use crate::owner::session::Context;
use crate::protocol::ids::{Attempt, AttemptId, NodeId, RecordId};
use crate::protocol::piece::fold_sums;
use crate::serial_map::SerialMap;
use crate::{Map, count_down};

#[derive(Debug, Default)]
pub struct InFlight {
    /// Each task's attempts by its serial, oldest first. Only speculative execution gives a task more than one.
    by_task: SerialMap<u64, SmallVec<[AttemptInFlight; 1]>>,
    count_by_node: Map<NodeId, usize>,
    speculative_attempts: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct AttemptInFlight {
    pub node: NodeId,
    pub attempt: Attempt,
    /// What the attempt counts for in `placement`, for as long as it takes up room there.
    pub room: Option<Room>,
    /// About how much the node keeps in memory for the attempt while it is queued.
    pub bytes: u32,
    /// Whether the node had not acknowledged the attempt when the node died or was given up on. It is false until then.
    pub is_unacknowledged: bool,
    /// Whether it had not even left this process by then, and now never will.
    pub is_unsent: bool,
    /// Whether the attempt has fallen silent, so that a speculative attempt has been queued.
    pub is_straggler: bool,
    /// Whether the attempt's node has been unable to save its result for `GIVE_UP_AFTER`.
    pub is_result_stalled: bool,
    /// Whether the attempt's worker has exited, and has kept no ref from the arguments.
    pub has_released_arguments: bool,
    pub yielded: Yielded,
}

/// Sums up a generator's first items. Two runs have equal sums only if they have yielded the same bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Yielded {
    pub count: u32,
    digest: u64,
}

impl Yielded {
    pub fn followed_by(self, item_digest: u64) -> Self {
        Self { count: self.count + 1, digest: fold_sums(self.digest, [item_digest]) }
    }
}

impl AttemptInFlight {
    pub fn attempt_id(&self, record: RecordId) -> AttemptId {
        AttemptId { record, attempt: self.attempt }
    }
}

impl InFlight {
    /// The nodes that have attempts in flight.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.count_by_node.keys().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, AttemptInFlight)> {
        self.by_task.iter().flat_map(|(&serial, attempts)| attempts.iter().map(move |&attempt| (serial, attempt)))
    }

    pub fn of(&self, serial: u64) -> &[AttemptInFlight] {
        self.by_task.get(&serial).map_or(&[], |attempts| attempts)
    }

    pub fn has_any(&self, serial: u64) -> bool {
        self.by_task.contains_key(&serial)
    }

    pub fn oldest_of(&self, task: RecordId) -> Option<AttemptId> {
        Some(self.of(task.serial).first()?.attempt_id(task))
    }

    /// The id may name the task's own record, or an item of its stream.
    pub fn get(&self, attempt_id: AttemptId) -> Option<&AttemptInFlight> {
        self.of(attempt_id.record.serial).iter().find(|it| it.attempt == attempt_id.attempt)
    }

    fn get_mut(&mut self, attempt_id: AttemptId) -> Option<&mut AttemptInFlight> {
        self.by_task.get_mut(&attempt_id.record.serial)?.iter_mut().find(|it| it.attempt == attempt_id.attempt)
    }

    pub fn contains(&self, attempt_id: AttemptId) -> bool {
        self.get(attempt_id).is_some()
    }

    /// How many speculative attempts have ever been queued.
    pub fn speculative_attempts(&self) -> u64 {
        self.speculative_attempts
    }

    pub fn add(&mut self, serial: u64, attempt: Attempt, node: NodeId, room: Option<Room>, bytes: u32) {
        let yielded = Yielded::default();
        let attempt = AttemptInFlight {
            node,
            attempt,
            room,
            bytes,
            is_unacknowledged: false,
            is_unsent: false,
            is_straggler: false,
            is_result_stalled: false,
            has_released_arguments: false,
            yielded,
        };
        self.by_task.entry(serial).or_default().push(attempt);
        *self.count_by_node.entry(node).or_default() += 1;
    }

    pub fn remove(&mut self, attempt_id: AttemptId) -> Option<AttemptInFlight> {
        let attempts = self.by_task.get_mut(&attempt_id.record.serial)?;
        let removed = attempts.remove(attempts.iter().position(|it| it.attempt == attempt_id.attempt)?);
        if attempts.is_empty() {
            self.by_task.remove(&attempt_id.record.serial);
        }
        count_down(&mut self.count_by_node, removed.node);
        Some(removed)
    }

    pub fn note_arguments_released(&mut self, attempt_id: AttemptId) {
        self.get_mut(attempt_id).into_iter().for_each(|attempt| attempt.has_released_arguments = true);
    }

    /// Notes that the attempt takes up no more room on its node. Returns the node and that room, if it had any.
    pub fn take_room(&mut self, attempt_id: AttemptId) -> Option<(NodeId, Room)> {
        let attempt = self.get_mut(attempt_id)?;
        Some((attempt.node, attempt.room.take()?))
    }

    /// Counts an item, and returns what its attempt had yielded before it, if that attempt is in flight.
    pub fn add_item(&mut self, item: AttemptId, digest: u64) -> Option<Yielded> {
        let attempt = self.get_mut(item)?;
        let before = attempt.yielded;
        attempt.yielded = before.followed_by(digest);
        Some(before)
    }

    pub fn mark_unacknowledged(&mut self, attempt_id: AttemptId) {
        if let Some(attempt) = self.get_mut(attempt_id) {
            attempt.is_unacknowledged = true;
        }
    }

    /// Returns whether the attempt is in flight.
    pub fn mark_unsent(&mut self, attempt_id: AttemptId) -> bool {
        self.get_mut(attempt_id).map(|attempt| attempt.is_unsent = true).is_some()
    }

    pub fn mark_straggler(&mut self, attempt_id: AttemptId) {
        self.get_mut(attempt_id).expect("the caller has seen the attempt").is_straggler = true;
        self.speculative_attempts += 1;
    }

    pub fn unmark_straggler(&mut self, attempt_id: AttemptId) {
        self.get_mut(attempt_id).expect("the caller has seen the attempt").is_straggler = false;
    }

    /// Returns the attempt, if it is in flight.
    pub fn mark_result_stalled(&mut self, attempt_id: AttemptId) -> Option<AttemptInFlight> {
        let attempt = self.get_mut(attempt_id)?;
        attempt.is_result_stalled = true;
        Some(*attempt)
    }

    pub fn check_invariants(&self, ctx: &Context, table: &TaskTable) {
        let mut count_by_node = Map::default();
        for (serial, attempt) in self.iter() {
            *count_by_node.entry(attempt.node).or_default() += 1;
            let task = table.get(ctx.own_record(serial));
            assert!(task.is_some_and(Task::is_unfinished), "an attempt has outlasted its task: {attempt:?}");
        }
        assert_eq!(self.count_by_node, count_by_node, "the attempts on each node are miscounted");
    }
}
