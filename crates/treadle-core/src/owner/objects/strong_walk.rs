//! Following refs to the actors that they keep alive.
//!
//! A halted program never drops its refs, so its worker cannot go by the counts. It follows the refs of other processes
//! instead, and must find exactly the handles that the counts would have kept: a weak ref keeps no actor at any depth, and a ref
//! to one object keeps nothing that is inside its siblings.

use std::collections::BTreeMap;

use super::Objects;
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::{RecordId, Span};

/// Gives each record that strong refs lead to, once. Refs that are added on the way are followed too.
pub struct StrongWalk<'a> {
    objects: &'a Objects,
    to_follow: Vec<Span>,
    /// For each record that has been reached, the refs inside those of its objects that have not.
    unopened: Map<RecordId, BTreeMap<u32, Vec<Span>>>,
}

impl Objects {
    pub fn walk_from(&self, spans: impl IntoIterator<Item = Span>) -> StrongWalk<'_> {
        StrongWalk { objects: self, to_follow: Vec::from_iter(spans), unopened: Map::default() }
    }

    /// Makes weak what a halted program alone keeps strong, which is all that these refs do not lead to. That is the refs
    /// inside this process's values, which its heirs count too, and its borrows. A new ref makes a borrow strong again.
    pub fn weaken_all_except(&mut self, ctx: &Context, wanted: impl IntoIterator<Item = Span>) {
        let mut walk = self.walk_from(wanted);
        walk.by_ref().for_each(drop);
        let reached = walk.unopened;
        let (owned, borrowed): (Vec<_>, Vec<_>) = self.table.iter().map(|(id, _)| id).partition(|&id| self.owns(id));
        for id in owned {
            let is_wanted = |index| reached.get(&id).is_some_and(|unopened| !unopened.contains_key(&index));
            let weakened = self.table[id].weaken_nested_refs_unless(is_wanted);
            if !weakened.is_empty() {
                self.weaken(ctx, &weakened);
                self.on_saved_record_changed(id);
            }
        }
        for id in borrowed {
            if self.table.get_mut(id).is_some_and(|record| record.set_demoted(!reached.contains_key(&id))) {
                self.borrowed.on_released(id);
            }
        }
    }
}

impl StrongWalk<'_> {
    pub fn follow(&mut self, spans: impl IntoIterator<Item = Span>) {
        self.to_follow.extend(spans);
    }
}

impl Iterator for StrongWalk<'_> {
    type Item = RecordId;

    fn next(&mut self) -> Option<RecordId> {
        loop {
            let span = self.to_follow.pop()?;
            if span.is_weak() {
                continue;
            }
            let is_new = !self.unopened.contains_key(&span.record);
            let unopened = self.unopened.entry(span.record).or_default();
            for (index, inside) in
                self.objects.get(span.record).filter(|_| is_new).iter().flat_map(|it| it.nested_refs())
            {
                unopened.entry(*index).or_default().extend(inside);
            }
            self.to_follow.extend(unopened.extract_if(span.indices(), |_, _| true).flat_map(|(_, inside)| inside));
            if is_new {
                return Some(span.record);
            }
        }
    }
}
