//! Collecting a list of pieces in one place, from memory, disk, other nodes and owners, with one request to each.
//! A gather that runs out of places to look fails at once. What that means is for the object's owner to say.

use std::mem;

use bytes::Bytes;

use super::errands::Want;
use crate::Map;
use crate::ids::{NodeId, ObjectId, OwnerId, Version};
use crate::message::{NodeToNode, NodeToOwner, Picks, Pieces, RequestId, Sources};
use crate::node::{Extent, Node};
use crate::outcome::Outcome;
use crate::seal::Seal;
use crate::time::Time;
use crate::wire::Blobs;

/// A gather this short is likely to be one of many for the same objects.
const CACHE_UP_TO_INPUTS: usize = 16;
const CACHE_FROM_BYTES: u64 = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct Gathering {
    open: Map<Purpose, Gather>,
    last_serial: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Task(Version),
    Read(OwnerId, RequestId),
    /// Another node's fetch. A piece that cannot be had is left empty.
    Serve(NodeId, RequestId),
}

#[derive(Debug)]
struct Gather {
    /// Tells this gather from an earlier one for the same task.
    serial: u32,
    pieces: Vec<Bytes>,
    missing: usize,
    /// When a serve is answered with what it has.
    deadline: Option<Time>,
}

/// Where a piece goes when it comes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    purpose: Purpose,
    serial: u32,
    position: u32,
}

impl Slot {
    pub fn is_for_a_get(&self) -> bool {
        matches!(self.purpose, Purpose::Read(..))
    }
}

impl Gathering {
    pub fn abandon(&mut self, purpose: Purpose) {
        self.open.remove(&purpose);
    }

    /// The slots are then filled with `fill`, one by one.
    pub fn open(
        &mut self,
        purpose: Purpose,
        pieces: Vec<Bytes>,
        deadline: Option<Time>,
    ) -> impl Fn(usize) -> Slot + use<> {
        self.last_serial = self.last_serial.wrapping_add(1);
        let (serial, missing) = (self.last_serial, pieces.iter().filter(|piece| piece.is_empty()).count());
        self.open.insert(purpose, Gather { serial, pieces, missing, deadline });
        move |position| Slot { purpose, serial, position: position as u32 }
    }
}

impl Node {
    pub(crate) fn gather(&mut self, purpose: Purpose, sources: &Sources, picks: &Picks, careful: bool) {
        let mut elsewhere = Vec::new();
        let mut pieces = Vec::with_capacity(sources.0.len());
        for (position, (record, outcome)) in sources.0.iter().enumerate() {
            let at_hand = match outcome {
                Outcome::Value(piece) => Some(Extent::Memory(piece.0.clone())),
                Outcome::Stored(seal) if !careful => self.store.find(seal.version(*record), picks.at(position)),
                _ => None,
            };
            pieces.push(if let Some(Extent::Memory(piece)) = at_hand {
                piece
            } else {
                elsewhere.push(position);
                Bytes::new()
            });
        }
        if elsewhere.is_empty() {
            return self.deliver(purpose, Ok(pieces));
        }

        let slot = self.gathering.open(purpose, pieces, None);
        for position in elsewhere {
            let (record, outcome) = &sources.0[position];
            let (object, slot) = (record.object(picks.at(position)), slot(position));
            if careful {
                self.cache.remove(object);
            }
            if !careful && is_likely_shared(outcome, sources.0.len()) {
                self.gather_through_cache(object, slot, || Want::new(object, outcome, None, false));
            } else {
                self.pursue(Want::new(object, outcome, Some(slot), careful));
            }
        }
    }

    pub(super) fn gather_through_cache(&mut self, object: ObjectId, slot: Slot, want: impl FnOnce() -> Want) {
        if let Some(piece) = self.cache.get(self.now, object) {
            self.fill(slot, object, Some(piece));
        } else if !self.cache.join(object, slot) {
            self.cache.expect(object, slot);
            self.pursue(want());
        }
    }

    pub(super) fn fill(&mut self, slot: Slot, object: ObjectId, piece: Option<Bytes>) {
        let Some(gather) = self.gathering.open.get_mut(&slot.purpose) else { return };
        if gather.serial != slot.serial {
            return;
        }
        let failed = piece.is_none() && !matches!(slot.purpose, Purpose::Serve(..));
        gather.pieces[slot.position as usize] = piece.unwrap_or_default();
        gather.missing -= 1;
        if failed || gather.missing == 0 {
            let pieces = mem::take(&mut gather.pieces);
            self.gathering.abandon(slot.purpose);
            self.deliver(slot.purpose, if failed { Err(object) } else { Ok(pieces) });
        }
    }

    pub(crate) fn deliver(&mut self, purpose: Purpose, result: Result<Vec<Bytes>, ObjectId>) {
        match purpose {
            Purpose::Task(version) => self.on_inputs(version, result.map(Blobs).map(Pieces::Listed)),
            Purpose::Read(owner, id) => self.tell_owner(owner, NodeToOwner::Gathered { id, result: result.map(Blobs) }),
            Purpose::Serve(node, id) => {
                self.tell_node(node, NodeToNode::Fetched { id, pieces: Blobs(result.unwrap_or_default()) });
            }
        }
    }

    pub(super) fn answer_overdue_serves(&mut self) {
        let overdue = |_: &Purpose, gather: &mut Gather| gather.deadline.is_some_and(|at| at <= self.now);
        for (purpose, gather) in self.gathering.open.extract_if(overdue).collect::<Vec<_>>() {
            self.deliver(purpose, Ok(gather.pieces));
        }
    }
}

/// Whether others here may want the same piece. A small one from a long list is most likely one reducer's alone.
fn is_likely_shared(outcome: &Outcome, inputs: usize) -> bool {
    let is_popular = |seal: &Seal| seal.pieces == 1 || seal.mean_piece_bytes() >= CACHE_FROM_BYTES;
    inputs <= CACHE_UP_TO_INPUTS || matches!(outcome, Outcome::Stored(seal) if is_popular(seal))
}
