//! What a long get has yet to read. A partition is found only by trying to cross it, so the get tries ahead of its turn.

use crate::ids::{NodeId, OwnerId, Span};
use crate::member::Health;
use crate::owner::Owner;
use crate::owner::waiting::readiness::Readability;
use crate::time::Time;
use crate::timing::LONGEST_GAP_BETWEEN_MISSES;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct LookAhead {
    /// The holders of borrowed objects that a get has yet to read, and when it last said so.
    holders: Map<NodeId, Time>,
    /// The owners of such objects through whose nodes a get has tried to read.
    tried_through: Set<OwnerId>,
}

impl LookAhead {
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.keys().copied()
    }

    pub fn tick(&mut self, now: Time) {
        self.holders.retain(|_, at| now - *at <= LONGEST_GAP_BETWEEN_MISSES);
        if self.holders.is_empty() {
            self.tried_through = Set::default();
        }
    }
}

impl Owner {
    /// For a get that has been held up, about objects that it has yet to read: whether to read these now, because they
    /// have failed or no holder of theirs answers. Asking every few seconds keeps our node listening for the holders.
    ///
    /// What is read ahead is thrown away, so the way round a cut is tried once for each owner. After that, only a
    /// loss can keep its objects from us, and it tells us of those.
    pub fn looks_unreadable(&mut self, span: Span) -> bool {
        match self.readability(span.first()) {
            Readability::Failed(_) => return true,
            Readability::Readable if self.lost_parts(span).next().is_some() => return true,
            Readability::Readable if !self.owns(span.record) => {}
            _ => return false,
        }
        let Some(seal) = self.records[&span.record].seal().cloned() else { return false };
        let mut is_silent = false;
        for holders in (seal.stripe_of(span.start)..=seal.stripe_of(span.end - 1)).map(|stripe| seal.holders(stripe)) {
            self.look_ahead.holders.extend(holders.iter().map(|&node| (node, self.now)));
            is_silent |= holders.iter().all(|&node| self.health(node) != Health::Healthy);
        }
        is_silent && self.look_ahead.tried_through.insert(span.record.owner)
    }
}
