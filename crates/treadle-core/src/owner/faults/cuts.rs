//! Cuts between a reader's node and a holder, which the object's owner may not see. The account of misses is kept with
//! the pair, so a task that has had no turn is told with those that had, if no node that could run it can reach its input.

use std::sync::Arc;
use std::time::Duration;

use crate::failure::{Failure, Loss, lost};
use crate::ids::{NodeId, ObjectId, OwnerId, Party, RecordId, Span};
use crate::member::Health;
use crate::message::Miss;
use crate::owner::tasks::task::Task;
use crate::owner::waiting::readiness::Readability;
use crate::owner::{Misses, Owner, Target};
use crate::time::Time;
use crate::{Map, Set};

/// A cut is believed in only for this long after a read has met it, so nothing has to announce that it has healed.
const BELIEVED_FOR: Duration = Duration::from_secs(2);
/// While tasks wait to cross a cut, one tries every second, but a try at going round it can take 8 s to fail. A longer
/// gap ends the run of misses.
const LONGEST_GAP: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Cuts {
    /// By reader and keeper.
    all: Map<(NodeId, Party), Cut>,
    /// Borrowed inputs whose owners have been asked where they are, since what we knew may be out of date.
    asked_after: Set<RecordId>,
    /// The holders of borrowed objects that a get has yet to read, and when it last said so.
    ahead: Map<NodeId, Time>,
    /// The owners of such objects through whose nodes a get has tried the way round.
    tried_through: Set<OwnerId>,
}

#[derive(Debug, Default)]
struct Cut {
    misses: Misses,
    met_at: Time,
    has_lasted: bool,
}

impl Cut {
    fn stands(&self, now: Time) -> bool {
        self.has_lasted && now - self.met_at <= BELIEVED_FOR
    }
}

impl Cuts {
    pub fn holders_ahead(&self) -> impl Iterator<Item = NodeId> {
        self.ahead.keys().copied()
    }

    /// Whether this reader has lately found this keeper silent.
    pub fn lies_between(&self, reader: NodeId, keeper: Party) -> bool {
        self.all.contains_key(&(reader, keeper))
    }

    /// Returns whether a cut that stood no longer does.
    pub fn tick(&mut self, now: Time) -> bool {
        let mut has_lapsed = false;
        for cut in self.all.values_mut().filter(|cut| cut.has_lasted && !cut.stands(now)) {
            (cut.has_lasted, has_lapsed) = (false, true);
        }
        self.all.retain(|_, cut| now - cut.met_at <= LONGEST_GAP);
        self.ahead.retain(|_, at| now - *at <= LONGEST_GAP);
        if self.all.is_empty() {
            self.asked_after = Set::default();
        }
        if self.ahead.is_empty() {
            self.tried_through = Set::default();
        }
        has_lapsed
    }
}

impl Owner {
    /// The node heard from none of those who have the object.
    pub(crate) fn note_cut(&mut self, node: NodeId, miss: Miss) {
        for keeper in self.outcome_of(miss.object.record).keepers(miss.object) {
            let cut = self.cuts.all.entry((node, keeper)).or_default();
            let stood = cut.stands(self.now);
            (cut.has_lasted, cut.met_at) = (cut.misses.add(self.now, miss.sought_for, miss.may_pass), self.now);
            if cut.has_lasted && !stood {
                self.recovery.sweep_soon();
            }
        }
    }

    /// For a task whose inputs are all readable, as far as their owners know. One that has been parked is let through,
    /// since only a try can show that a cut has healed.
    pub(crate) fn input_beyond_cuts(&self, id: RecordId) -> Option<ObjectId> {
        if self.cuts.all.is_empty() || self.parked.was_ever_parked(id.serial) {
            return None;
        }
        let task = self.task(id)?;
        let nodes = self.nodes_for(task);
        let stands = |node, keeper| self.cuts.all.get(&(node, keeper)).is_some_and(|cut| cut.stands(self.now));
        let is_beyond = |input: &ObjectId| {
            let keepers = self.outcome_of(input.record).keepers(*input);
            let cut_off = !keepers.is_empty() && nodes.iter().all(|&node| keepers.iter().all(|&it| stands(node, it)));
            cut_off && !nodes.is_empty() && !self.has_suspect_keeper(*input)
        };
        self.inputs(task).find(is_beyond)
    }

    /// The loss of an input that seems to lie beyond cuts, unless its owner must first say where it is now.
    pub(crate) fn confirm_beyond_cuts(&mut self, input: ObjectId) -> Option<Arc<Failure>> {
        if !self.owns(input.record) && self.cuts.asked_after.insert(input.record) {
            self.doubt(input);
        }
        matches!(self.readability_as_input(input), Readability::Readable).then(|| lost(input, Loss::Unreachable))
    }

    /// Those that could run it just now.
    fn nodes_for(&self, task: &Task) -> Vec<NodeId> {
        if let Target::Actor(actor) = task.target {
            return self.callers.host_of(actor).into_iter().collect();
        }
        let seats = self.shapes.of(&task.template).into_iter().flat_map(|shape| &shape.seats);
        seats.filter(|(_, seat)| seat.slots > 0).map(|(&node, _)| node).collect()
    }

    /// For a get that has been held up, about objects that it has yet to read: whether to read these now, because they
    /// have failed or no holder of theirs answers. Asking every few seconds keeps our node listening for the holders.
    ///
    /// What is read ahead is thrown away, so the way round a cut is tried once for each owner. After that, only a
    /// loss can keep its objects from us, and it tells us of those.
    pub fn looks_unreadable(&mut self, span: Span) -> bool {
        match self.readability(span.first()) {
            Readability::Failed(_) => return true,
            Readability::Readable if !self.owns(span.record) => {}
            _ => return false,
        }
        let Some(seal) = self.records[&span.record].seal().cloned() else { return false };
        let mut is_silent = false;
        for holders in (seal.stripe_of(span.start)..=seal.stripe_of(span.end - 1)).map(|stripe| seal.holders(stripe)) {
            self.cuts.ahead.extend(holders.iter().map(|&node| (node, self.now)));
            is_silent |= holders.iter().all(|&node| self.health(node) != Health::Healthy);
        }
        is_silent && self.cuts.tried_through.insert(span.record.owner)
    }
}
