//! Taking hold of the refs inside a task's result. One value may have millions, so it is done a part at a time. The
//! worker that made the value keeps them alive until all are held and registered.

use std::collections::VecDeque;

use crate::BUDGET;
use crate::owner::Owner;
use crate::protocol::ids::{AttemptId, OwnerId, RecordId, Span};
use crate::protocol::message::{self, OwnerToOwner};

#[derive(Debug, Default)]
pub(crate) struct Nested {
    unheld: VecDeque<Unheld>,
}

#[derive(Debug)]
struct Unheld {
    attempt_id: AttemptId,
    worker: OwnerId,
    by_piece: Vec<(u32, Vec<Span>)>,
    /// How many of the last piece's are held already.
    held: usize,
}

impl Nested {
    pub fn has_work(&self) -> bool {
        !self.unheld.is_empty()
    }

    /// The refs inside this record's pieces that have yet to be held, and so are not yet listed in the record.
    pub fn unheld_in(&self, id: RecordId) -> impl Iterator<Item = (u32, Vec<Span>)> {
        self.unheld.iter().filter(move |unheld| unheld.attempt_id.record == id).flat_map(|unheld| {
            let mut by_piece = unheld.by_piece.clone();
            by_piece.last_mut().into_iter().for_each(|(_, spans)| drop(spans.drain(..unheld.held)));
            by_piece
        })
    }
}

impl Owner {
    /// The first part is held at once, so that the record is known to have refs inside.
    pub(crate) fn take_nested(&mut self, attempt_id: AttemptId, nested: message::NestedRefs) {
        let message::NestedRefs { worker, by_piece, records } = nested;
        self.accept_bequest(worker, records.expect("a node reports a result only once it has its records"));
        self.hold_part_of(Unheld { attempt_id, worker, by_piece, held: 0 });
    }

    pub(crate) fn hold_more_nested(&mut self) {
        if let Some(unheld) = self.nested.unheld.pop_front() {
            // Some or all of the record may have been let go since the last part.
            self.lifetimes.unsettle(unheld.attempt_id.record);
            self.hold_part_of(unheld);
        }
    }

    fn hold_part_of(&mut self, mut unheld: Unheld) {
        let (id, mut budget) = (unheld.attempt_id.record, BUDGET);
        while let Some((index, spans)) = unheld.by_piece.last().filter(|_| self.records.contains_key(&id)) {
            if budget == 0 {
                return self.nested.unheld.push_back(unheld);
            }
            let part = &spans[unheld.held..spans.len().min(unheld.held + budget)];
            self.hold(part);
            self.register_with_sender(unheld.worker, part);
            part.iter().for_each(|span| self.request_bequest(span.record));
            self.records[&id].rare().nested.push((*index, part.to_vec()));
            (budget, unheld.held) = (budget - part.len(), unheld.held + part.len());
            if unheld.held == spans.len() {
                unheld.by_piece.pop();
                unheld.held = 0;
            }
        }
        self.holds.once_registered(unheld.worker, OwnerToOwner::UnpinResultRefs(unheld.attempt_id));
    }
}
