//! Counting refs, ours and our holders', and freeing what has none.

use std::collections::{VecDeque, hash_map};
use std::mem;
use std::sync::Arc;

use bytes::Bytes;

use super::record::{Record, State};
use super::{Hints, Owner};
use crate::failure::{Failure, Loss};
use crate::ids::{ObjectId, OwnerId, RecordId, Span};
use crate::message::{OwnerToNode, OwnerToOwner, RequestId, Sources};
use crate::outcome::Outcome;
use crate::tally::Tally;
use crate::time::Time;
use crate::{BUDGET, Map, Set};

/// A hint that carried a larger value would cost more than the question that it saves.
const HINT_VALUE_BYTES: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Lifetimes {
    holders: Map<OwnerId, Holder>,
    to_release: Vec<Span>,
    /// What holders had when they died, now that their grace is over.
    dead_holds: Vec<hash_map::IntoIter<RecordId, Tally>>,
    /// Records that may have nothing left to live for.
    unsettled: VecDeque<RecordId>,
    /// Records that have lost some refs, but not all.
    thinned: Set<RecordId>,
    /// The bytes of our own values that are in our own memory.
    pub held_bytes: usize,
}

#[derive(Debug, Default)]
struct Holder {
    holds: Map<RecordId, Tally>,
    died_at: Option<Time>,
}

impl Lifetimes {
    pub fn has_work(&self) -> bool {
        !self.unsettled.is_empty() || !self.to_release.is_empty() || !self.dead_holds.is_empty()
    }

    pub fn unsettle(&mut self, record: RecordId) {
        if self.unsettled.back() != Some(&record) {
            self.unsettled.push_back(record);
        }
    }

    pub fn holders(&self) -> impl Iterator<Item = OwnerId> {
        self.holders.keys().copied()
    }

    pub fn in_grace_since(&self) -> impl Iterator<Item = Time> {
        self.holders.values().filter_map(|holder| holder.died_at)
    }

    pub fn holders_of(&self, record: RecordId) -> impl Iterator<Item = OwnerId> {
        self.holders.iter().filter(move |(_, holder)| holder.holds.contains_key(&record)).map(|(id, _)| *id)
    }
}

pub(super) fn lost(object: ObjectId, cause: Loss) -> Arc<Failure> {
    Arc::new(Failure::Lost { object, cause })
}

impl Owner {
    /// Counts one more ref to each object: for refs that were just unpickled.
    pub fn acquire(&mut self, spans: &[Span], hints: Hints) {
        self.hold(spans);
        for (record, outcome) in hints.0.0 {
            self.learn(record, outcome);
        }
    }

    pub(super) fn hold(&mut self, spans: &[Span]) {
        for span in spans {
            let owned = self.owns(span.record);
            let new = !self.records.contains_key(&span.record);
            if new {
                let state = match span.record {
                    _ if owned => State::Failed(lost(span.first(), Loss::Freed)),
                    record if record.is_run_of_puts() => State::WithOwner,
                    _ => State::Pending,
                };
                self.records.insert(span.record, Record { state, ..Record::default() });
            }
            let record = &mut self.records[&span.record];
            let widens = !owned && !record.refs.covers(span.indices());
            record.refs.add(span.indices());
            if widens {
                self.holds.note(span.record, new);
            }
        }
    }

    /// Makes a record of our own, with one count on each of its objects.
    pub(super) fn create(&mut self, id: RecordId, pieces: u32) -> &mut Record {
        let record = self.records.insert(id, Record::default());
        record.refs.add(0..pieces);
        record
    }

    pub fn release(&mut self, span: Span) {
        let Some(record) = self.records.get_mut(&span.record) else { return };
        if record.pins > 0 {
            return record.rare().dropped.add(span.indices());
        }
        record.refs.subtract(span.indices(), 1);
        if record.refs.is_empty() && span.record.owner != self.id {
            // At once, so that a task that has dropped its arguments is seen to have kept nothing.
            self.settle_borrowed(span.record);
        } else if !record.refs.covers(span.indices()) {
            self.lifetimes.unsettle(span.record);
        }
    }

    /// Letting go late is always safe, so a long list goes under the budget.
    pub(super) fn release_all(&mut self, spans: &[Span]) {
        let (now, later) = spans.split_at(spans.len().min(BUDGET));
        now.iter().for_each(|&span| self.release(span));
        self.lifetimes.to_release.extend(later);
    }

    fn release_contents(&mut self, by_piece: Vec<(u32, Vec<Span>)>) {
        self.lifetimes.to_release.extend(by_piece.into_iter().flat_map(|(_, spans)| spans));
    }

    pub(super) fn release_one(&mut self) -> bool {
        let Some(span) = self.lifetimes.to_release.pop() else { return self.release_one_dead_hold() };
        self.release(span);
        if self.lifetimes.to_release.is_empty() {
            self.lifetimes.to_release.shrink_to_fit();
        }
        true
    }

    /// What to send along with these refs. Hints differ between attempts, so keep them out of tasks' results.
    pub fn hints(&self, spans: &[Span]) -> Hints {
        let hint = |spans: &[Span]| {
            let id = Some(spans[0].record).filter(|id| !id.is_run_of_puts())?;
            match self.records.get(&id)?.outcome().filter(|_| !self.recovery.is_troubled(id))? {
                Outcome::Value(piece) if piece.len() > HINT_VALUE_BYTES => Some((id, Outcome::WithOwner)),
                Outcome::Failed(_) => None,
                outcome => Some((id, outcome)),
            }
        };
        Hints(Sources(spans.chunk_by(|left, right| left.record == right.record).filter_map(hint).collect()))
    }

    pub(super) fn on_hold(&mut self, from: OwnerId, id: RequestId, spans: &[Span]) {
        self.hold(spans);
        let holder = self.lifetimes.holders.entry(from).or_default();
        spans.iter().for_each(|span| holder.holds.entry(span.record).or_default().add(span.indices()));
        self.tell_owner(from, OwnerToOwner::Held(id));
        for span in spans {
            if let Some(cause) = self.recovery.loss(span.record) {
                self.tell_owner(from, OwnerToOwner::Lost { record: span.record, cause });
            }
        }
    }

    pub(super) fn on_release(&mut self, from: OwnerId, spans: &[Span]) {
        let Some(holder) = self.lifetimes.holders.get_mut(&from) else { return };
        for span in spans {
            let held = holder.holds.entry(span.record).or_default();
            held.subtract(span.indices(), 1);
            if held.is_empty() {
                holder.holds.remove(&span.record);
            }
        }
        if holder.holds.is_empty() {
            self.lifetimes.holders.remove(&from);
        }
        self.release_all(spans);
    }

    /// A dead holder may have passed a ref on just before it died, so its holds outlast it by a grace period.
    pub(super) fn bury_dead_holders(&mut self) {
        let expired = |id: &OwnerId, holder: &mut Holder| {
            self.post.is_dead((*id).into()) && self.grace.is_over(self.now, *holder.died_at.get_or_insert(self.now))
        };
        let Lifetimes { holders, dead_holds, .. } = &mut self.lifetimes;
        dead_holds.extend(holders.extract_if(expired).map(|(_, holder)| holder.holds.into_iter()));
    }

    fn release_one_dead_hold(&mut self) -> bool {
        let Some(holds) = self.lifetimes.dead_holds.last_mut() else { return false };
        let Some((record, held)) = holds.next() else { return self.lifetimes.dead_holds.pop().is_some() };
        for (indices, count) in held.runs() {
            (0..count).for_each(|_| self.release(record.span(indices.clone())));
        }
        true
    }

    pub(super) fn settle_one(&mut self) -> bool {
        let Some(id) = self.lifetimes.unsettled.pop_front() else { return false };
        match self.records.get(&id) {
            None => {}
            Some(_) if !self.owns(id) => self.settle_borrowed(id),
            Some(record) if record.pins > 0 => {}
            Some(record) if !record.refs.is_empty() => _ = self.lifetimes.thinned.insert(id),
            Some(_) if self.actors.is_alive(id) => self.end_unwanted_actor(id),
            // A task runs whether or not anyone wants its result.
            Some(record) if record.task.as_ref().is_some_and(|task| task.is_active()) => {}
            Some(_) => self.free(id),
        }
        true
    }

    fn free(&mut self, id: RecordId) {
        let record = self.records.get_mut(&id).expect("it was just looked at");
        let nested = record.rare.as_mut().map(|rare| mem::take(&mut rare.nested)).unwrap_or_default();
        let (mentioned, stored) = (record.mentions > 0, record.seal().is_some());
        self.release_contents(nested);
        self.recovery.forget(id);
        // A small value is kept for reruns, since nothing could make it again.
        if stored || !mentioned {
            self.set_state(id, State::Freed);
        }
        if !mentioned {
            self.forget_task(id);
            self.actors.forget(id);
            self.remove_record(id);
        }
    }

    pub(super) fn remove_record(&mut self, id: RecordId) {
        self.fire_watchers(id);
        self.callers.forget(id);
        self.records.remove(&id);
    }

    /// The one place where our own records take on and let go of values and copies.
    pub(super) fn set_state(&mut self, id: RecordId, state: State) {
        self.lifetimes.held_bytes += state.bytes();
        if let State::Stored(seal) = &state {
            self.repairs.count_in(seal);
        }
        let old = mem::replace(&mut self.records[&id].state, state);
        self.lifetimes.held_bytes -= old.bytes();
        if let State::Stored(seal) = old {
            self.repairs.count_out();
            self.drop_copies(id, seal);
        }
    }

    /// Lets go of the pieces that nobody holds, in records that are still partly held.
    pub(super) fn trim_records(&mut self) {
        for id in mem::take(&mut self.lifetimes.thinned) {
            let Some(record) = self.records.get_mut(&id).filter(|record| !record.refs.is_empty()) else { continue };
            let Record { refs, state, mentions, rare, .. } = record;
            let unheld = |(index, _): &mut (u32, Vec<Span>)| !refs.covers(*index..*index + 1);
            let nested: Vec<_> = rare.iter_mut().flat_map(|rare| rare.nested.extract_if(.., unheld)).collect();
            match state {
                State::Pieces(pieces) if *mentions == 0 => self.lifetimes.held_bytes -= trim(pieces, refs),
                State::Stored(seal) if seal.pieces > 1 => {
                    let (seal, live) = (seal.clone(), refs.support());
                    let trimmed = &mut rare.get_or_insert_default().trimmed;
                    trimmed.add(0..seal.pieces);
                    live.iter().for_each(|indices| trimmed.subtract(indices.clone(), 1));
                    for node in seal.all_holders() {
                        self.tell_node(node, OwnerToNode::Keep { version: seal.version(id), live: live.clone() });
                    }
                }
                _ => {}
            }
            self.release_contents(nested);
            if self.recovery.is_troubled(id) {
                self.recovery.examine_soon(id);
            }
        }
    }
}

/// Returns the bytes let go. The pieces may be slices of one buffer, so when most go, the rest are copied out of it.
fn trim(pieces: &mut [Bytes], held: &Tally) -> usize {
    let unheld = pieces.iter_mut().zip(0..).filter(|(_, index)| !held.covers(*index..*index + 1));
    let freed: usize = unheld.map(|(piece, _)| mem::take(piece).len()).sum();
    if freed > pieces.iter().map(Bytes::len).sum::<usize>() / 4 {
        pieces.iter_mut().for_each(|piece| *piece = Bytes::copy_from_slice(piece));
    }
    freed
}
