//! Following refs to the actors that they keep alive.
//!
//! A halted program never drops its refs, so its worker cannot go by the counts. It follows the refs of other processes
//! instead, and must find exactly the handles that the counts would have kept: a weak ref keeps no actor at any depth, and a ref
//! to one object keeps nothing that is inside its siblings.

use std::collections::BTreeMap;

use super::Objects;
use crate::Map;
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
