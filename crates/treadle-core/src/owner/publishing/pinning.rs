//! How a publisher has a version pinned. It asks every node again and again, until the answers show that each piece has all its
//! copies on nodes that have pinned it. The holders make the copies that are lacking.

use std::sync::Arc;

use super::copies::Copies;
use super::round::Round;
use crate::Map;
use crate::owner::session::Context;
use crate::owner::types::{PinOutcome, StoredPieces};
use crate::protocol::ids::NodeId;
use crate::protocol::publishing::{PinBlock, PinRequest, Tenure};
use crate::protocol::time::Time;
use crate::protocol::timing::{LOSS_DEADLINE, PIN_AGAIN_AFTER};

#[derive(Debug)]
pub(super) struct Pinning {
    tenure: Tenure,
    records: Vec<StoredPieces>,
    blocks: Arc<[PinBlock]>,
    pub round: Option<Round>,
    /// The nodes that the latest round has told the others not to count on, or that did not answer it.
    absent: Vec<NodeId>,
    next_round_at: Time,
    /// The fewest stripes that any round has found short of a copy, and when it did.
    best: (usize, Time),
}

impl Pinning {
    pub fn new(ctx: &Context, tenure: Tenure, records: Vec<StoredPieces>) -> Self {
        let mut blocks = Map::<_, u64>::default();
        for (id, locations, indices) in &records {
            let (base, bit) = PinBlock::place_of(locations.stored_as(*id));
            *blocks.entry((base, indices.clone())).or_default() |= bit;
        }
        let blocks = blocks.into_iter().map(|((base, indices), members)| PinBlock { base, members, indices }).collect();
        let now = ctx.now();
        Self { tenure, records, blocks, round: None, absent: Vec::new(), next_round_at: now, best: (usize::MAX, now) }
    }

    /// An absent node is watched between rounds too, or this process would forget that it is silent.
    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.round.iter().flat_map(Round::awaited).chain(self.absent.iter().copied())
    }

    pub fn advance(&mut self, ctx: &mut Context) -> Option<PinOutcome> {
        let now = ctx.now();
        if self.round.is_none() && now >= self.next_round_at {
            self.absent =
                ctx.cluster().known_nodes().filter(|&it| ctx.may_be_alive(it) && !ctx.may_answer(it)).collect();
            let (tenure, blocks, absent) = (self.tenure.clone(), self.blocks.clone(), self.absent.clone());
            self.round = Some(Round::new(ctx, |round| PinRequest::Pin { round, tenure, blocks, absent }));
        }
        let round = self.round.take_if(|round| round.advance(ctx))?;
        let (copies, mut short) = (Copies::new(ctx, &round.replies), Vec::new());
        for (id, locations, indices) in &self.records {
            for found in copies.find(*id, locations, indices).into_iter().flatten() {
                // A replica that moved during the first round may have been seen at neither end.
                if found.is_missing() && self.best.0 < usize::MAX {
                    return Some(PinOutcome::Missing(id.object(found.first_index)));
                }
                short.extend((!copies.has_all_copies(&found)).then(|| id.object(found.first_index)));
            }
        }
        // A node that has fallen silent may never hear of the pins, and would then delete a replica that others count on.
        if short.is_empty() && round.awaited().all(|node| !ctx.may_be_alive(node) || self.absent.contains(&node)) {
            return Some(PinOutcome::Pinned);
        }
        self.absent = round.awaited().collect();
        self.next_round_at = now + PIN_AGAIN_AFTER;
        self.best = self.best.min((short.len(), now));
        (now - self.best.1 >= LOSS_DEADLINE).then(|| match short.first() {
            Some(&object) if round.awaited().all(|it| !ctx.may_be_alive(it) || ctx.is_given_up(it)) => {
                PinOutcome::NoRoom(object)
            }
            _ => PinOutcome::NodesSilent,
        })
    }
}
