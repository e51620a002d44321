//! Freeing the records that have no refs left, and the unheld pieces of those that have some.
//!
//! A rerun may want a piece again after it was freed. So a piece is never left readable once the refs inside it have
//! been let go: if it were, the rerun would be given refs to objects that no longer exist.

use std::mem;

use bytes::Bytes;

use super::record::{Record, State};
use crate::owner::Owner;
use crate::protocol::ids::{RecordId, Span};
use crate::protocol::message::OwnerToNode;
use crate::ref_counts::RefCounts;

impl Owner {
    pub(crate) fn settle_one(&mut self) -> bool {
        let Some(id) = self.lifetimes.unsettled.pop_front() else { return false };
        match self.records.get(&id) {
            None => {}
            Some(_) if !self.owns(id) => self.settle_borrowed(id),
            Some(record) if record.pins > 0 => {}
            Some(record) if !record.refs.is_empty() => _ = self.lifetimes.thinned.insert(id),
            Some(_) if self.actors.is_alive(id) => self.end_unwanted_actor(id),
            Some(record) if record.task.as_ref().is_none_or(|task| !task.is_active()) => self.free(id),
            // A task runs once whether or not anyone wants its result, but it runs again only for somebody's sake.
            Some(record) if record.is_pending() => self.drop_if_long_blocked(id),
            Some(_) => self.conclude(id, true),
        }
        true
    }

    fn free(&mut self, id: RecordId) {
        let record = self.records.get_mut(&id).expect("it was just looked at");
        let nested = record.rare.as_mut().map(|rare| mem::take(&mut rare.nested)).unwrap_or_default();
        let (mentioned, is_plain_value) = (record.mentions > 0, record.locations().is_none() && nested.is_empty());
        self.release_nested(nested);
        self.recovery.forget(id);
        self.bequests.on_freed(id);
        // A small value with no refs inside is kept for reruns, in place of the task that made it.
        if !(is_plain_value && mentioned) {
            self.set_state(id, State::Freed);
        }
        if !mentioned {
            self.forget_task(id);
            self.actors.forget(id);
            self.remove_record(id);
        }
    }

    fn release_nested(&mut self, by_piece: Vec<(u32, Vec<Span>)>) {
        self.lifetimes.to_release.extend(by_piece.into_iter().flat_map(|(_, spans)| spans));
    }

    pub(crate) fn remove_record(&mut self, id: RecordId) {
        self.fire_watchers(id);
        self.callers.forget(id);
        self.blocked.unblock(id);
        self.records.remove(&id);
    }

    /// The one place where our own records take on and let go of values and copies.
    pub(crate) fn set_state(&mut self, id: RecordId, state: State) {
        self.lifetimes.held_bytes += state.bytes();
        if let State::Stored(locations) = &state {
            self.repairs.count_in(locations);
        }
        let old = mem::replace(&mut self.records[&id].state, state);
        self.lifetimes.held_bytes -= old.bytes();
        if let State::Stored(locations) = old {
            self.repairs.count_out(id, &locations);
            self.drop_copies(id, locations);
        }
    }

    /// Lets go of the pieces that nobody holds, in records that are still partly held.
    pub(crate) fn trim_records(&mut self) {
        for id in mem::take(&mut self.lifetimes.thinned) {
            let Some(record) = self.records.get_mut(&id).filter(|record| !record.refs.is_empty()) else { continue };
            let Record { refs, state, mentions, rare, .. } = record;
            let unheld = |(index, _): &mut (u32, Vec<Span>)| !refs.contains(*index);
            let nested: Vec<_> = rare.iter_mut().flat_map(|rare| rare.nested.extract_if(.., unheld)).collect();
            match state {
                State::Pieces(pieces) if *mentions == 0 || !nested.is_empty() => {
                    self.lifetimes.held_bytes -= trim(pieces, refs)
                }
                State::Stored(locations) if locations.pieces > 1 => {
                    let (locations, live) = (locations.clone(), refs.support());
                    let trimmed = &mut rare.get_or_insert_default().trimmed;
                    trimmed.add(0..locations.pieces);
                    live.iter().for_each(|indices| trimmed.subtract(indices.clone(), 1));
                    let (attempt_id, must_delete) = (locations.attempt_id(id), !nested.is_empty());
                    for node in locations.all_holders() {
                        self.tell_node(
                            node,
                            OwnerToNode::CompactReplicas { attempt_id, live: live.clone(), must_delete },
                        );
                    }
                }
                _ => {}
            }
            if !nested.is_empty() {
                self.update_heirs(id);
            }
            self.release_nested(nested);
            if self.recovery.is_troubled(id) {
                self.recovery.examine_soon(id);
            }
        }
    }
}

/// Returns the bytes let go. The pieces may be slices of one buffer, so when most go, the rest are copied out of it.
fn trim(pieces: &mut [Bytes], held: &RefCounts) -> usize {
    let unheld = pieces.iter_mut().zip(0..).filter(|(_, index)| !held.contains(*index));
    let freed: usize = unheld.map(|(piece, _)| mem::take(piece).len()).sum();
    if freed > pieces.iter().map(Bytes::len).sum::<usize>() / 4 {
        pieces.iter_mut().for_each(|piece| *piece = Bytes::copy_from_slice(piece));
    }
    freed
}
