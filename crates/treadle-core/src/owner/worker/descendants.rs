//! Where the finished children of this worker's functions have run, in case they have left tasks of their own there.
//!
//! An attempt that is superseded or orphaned takes its unfinished children with it as its worker exits. What a finished child has
//! left belongs to another worker, so that worker is told, and passes the news on in the same way.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::ChildPolicy;

/// Beyond this many parents, or children, the oldest are forgotten, and what they have left runs to its end.
const MOST_REMEMBERED: usize = 4096;

#[derive(Debug, Default)]
pub struct Descendants {
    /// The serials of each function's children. A worker runs one function at a time.
    parents: VecDeque<(RecordId, RangeInclusive<u64>)>,
    /// By serial, the children that may have left something, each with the worker that ran it.
    ran_in: BTreeMap<u64, (RecordId, OwnerId)>,
    /// The tasks whose work is to be stopped as soon as nobody refers to them, and how.
    pub abandoned: Vec<(RecordId, ChildPolicy)>,
}

impl Descendants {
    pub(super) fn add_child(&mut self, parent: RecordId, child: RecordId) {
        match self.parents.back_mut() {
            Some((last, serials)) if *last == parent => *serials = *serials.start()..=child.serial.max(*serials.end()),
            _ => self.parents.push_back((parent, child.serial..=child.serial)),
        }
        if self.parents.len() > MOST_REMEMBERED {
            self.parents.pop_front();
        }
    }

    pub fn on_child_ended(&mut self, child: RecordId, worker: OwnerId) {
        self.ran_in.insert(child.serial, (child, worker));
        if self.ran_in.len() > MOST_REMEMBERED {
            self.ran_in.pop_first();
        }
    }

    /// `parent` is the function that is running.
    pub(super) fn may_children_have_left_any(&self, parent: RecordId) -> bool {
        self.parents
            .back()
            .is_some_and(|(last, serials)| *last == parent && self.ran_in.range(serials.clone()).next().is_some())
    }

    pub(super) fn abandon_ended_children_of(&mut self, parent: RecordId, policy: ChildPolicy) {
        for (_, serials) in self.parents.iter().filter(|(it, _)| *it == parent) {
            self.abandoned.extend(self.ran_in.range(serials.clone()).map(|(_, &(child, _))| (child, policy)));
        }
    }

    pub fn take_worker_of(&mut self, child: RecordId) -> Option<OwnerId> {
        self.ran_in.remove(&child.serial).map(|(_, worker)| worker)
    }
}
