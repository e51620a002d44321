//! Where the finished children of this worker's functions have run, in case they have left tasks of their own there.
//!
//! An attempt that is superseded or orphaned takes its unfinished children with it as its worker exits. What a finished child has
//! left belongs to another worker, so that worker is told. A function's report passes on what its own finished children have
//! left, since its worker may exit as soon as it is idle.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use crate::protocol::ids::{OwnerId, RecordId};
use crate::protocol::message::ChildPolicy;

/// Beyond this many parents, or children, the oldest are forgotten, and what they have left runs to its end.
const MOST_REMEMBERED: usize = 4096;
/// A report stays small. Beyond this many, its worker keeps the rest, and passes the news on to them.
const MOST_REPORTED: usize = 256;

/// A finished function, and the worker that can have its unfinished tasks stopped.
type LeftWork = (RecordId, OwnerId);

#[derive(Debug, Default)]
pub struct Descendants {
    /// The serials of each function's children. A worker runs one function at a time.
    parents: VecDeque<(RecordId, RangeInclusive<u64>)>,
    /// By serial, the children that have left something, or whose descendants have.
    ran_in: BTreeMap<u64, (RecordId, Vec<LeftWork>)>,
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

    pub fn on_child_ended(&mut self, child: RecordId, left: &[LeftWork]) {
        self.ran_in.entry(child.serial).or_insert((child, Vec::new())).1.extend(left);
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

    pub fn take_work_left_by(&mut self, child: RecordId) -> Vec<LeftWork> {
        self.ran_in.remove(&child.serial).map(|(_, left)| left).unwrap_or_default()
    }

    /// Takes what the report of `parent`, the function that is ending, passes on. Only this worker can tell when nobody wants a
    /// child any longer that `may_be_lent`, so what such a child has left stays here.
    pub(super) fn take_for_report(
        &mut self,
        parent: RecordId,
        may_be_lent: impl Fn(RecordId) -> bool,
    ) -> Vec<LeftWork> {
        let Some((_, serials)) = self.parents.back().filter(|(last, _)| *last == parent) else { return Vec::new() };
        let children =
            Vec::from_iter(self.ran_in.range(serials.clone()).map(|(_, (child, left))| (*child, left.len())));
        let mut reported = Vec::new();
        for (child, count) in children {
            if !may_be_lent(child) && reported.len() + count <= MOST_REPORTED {
                reported.extend(self.take_work_left_by(child));
            }
        }
        reported
    }
}
