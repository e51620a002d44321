//! How a life begins: it asks every node what it knows of the run, and then claims the run at those that have answered.
//!
//! A node that is not healthy is not waited for. What only such nodes have is computed again.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;

use super::holdings::Holdings;
use super::ledger::{self, Earlier, send};
use crate::owner::session::Context;
use crate::protocol::ids::{NodeId, OperationId};
use crate::protocol::resume::{Holding, Life, RunReply, RunRequest, RunState};
use crate::protocol::time::Time;
use crate::protocol::timing::GIVE_UP_AFTER;
use crate::protocol::wire::Blob;
use crate::{Map, Set};

/// Each ledger is asked of this many keepers, in case one fails just then.
const COPIES_READ: usize = 2;

#[derive(Debug)]
pub(super) struct Opening {
    pub operation: OperationId,
    is_claiming: bool,
    round_ends_at: Time,
    /// The nodes that owe an answer, with the holdings that each has sent so far.
    awaited: Map<NodeId, Vec<Holding>>,
    surveyed: Set<NodeId>,
    /// The keepers of each ledger, with their numbers of pages.
    keepers: Map<Life, Vec<(Reverse<usize>, NodeId)>>,
    ledgers: BTreeMap<Life, Vec<Blob>>,
    holdings: Holdings,
}

impl Opening {
    pub fn begin(ctx: &mut Context, run: &RunState) -> Self {
        let nodes = Vec::from_iter(
            ctx.cluster().known_nodes().filter(|&node| ctx.may_be_alive(node) && !ctx.is_given_up(node)),
        );
        nodes.iter().for_each(|&node| send(ctx, node, RunRequest::Survey(run.name.clone())));
        Self {
            operation: ctx.open_operation(),
            is_claiming: false,
            round_ends_at: ctx.now() + GIVE_UP_AFTER,
            awaited: nodes.into_iter().map(|node| (node, Vec::new())).collect(),
            surveyed: Set::default(),
            keepers: Map::default(),
            ledgers: BTreeMap::new(),
            holdings: Holdings::default(),
        }
    }

    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.awaited.keys().copied()
    }

    pub fn on_reply(&mut self, ctx: &mut Context, run: &mut RunState, node: NodeId, reply: RunReply) {
        match reply {
            RunReply::Known { .. } if self.is_claiming => self.claim_at(ctx, run, node),
            RunReply::Known { state, ledgers } => {
                state.iter().for_each(|state| run.merge(state));
                for (life, pages) in ledgers {
                    self.keepers.entry(life).or_default().push((Reverse(pages), node));
                }
                self.awaited.remove(&node);
                self.surveyed.insert(node);
            }
            RunReply::Pages(life, pages) => {
                if self.ledgers.get(&life).is_none_or(|known| known.len() < pages.len()) {
                    self.ledgers.insert(life, pages);
                }
            }
            RunReply::Holdings(more) => _ = self.awaited.entry(node).and_modify(|holdings| holdings.extend(more)),
            RunReply::Claimed => self.awaited.remove(&node).into_iter().for_each(|it| self.holdings.insert(node, it)),
        }
    }

    fn claim_at(&mut self, ctx: &mut Context, run: &RunState, node: NodeId) {
        let kept_there = self.keepers.iter().filter(|(_, keepers)| keepers.iter().any(|it| it.1 == node));
        send(ctx, node, RunRequest::Claim { state: run.clone(), ledgers: kept_there.map(|it| *it.0).collect() });
        self.awaited.insert(node, Vec::new());
    }

    /// Returns whether the life may begin.
    pub fn advance(&mut self, ctx: &mut Context, run: &mut RunState) -> bool {
        if ctx.now() < self.round_ends_at && self.awaited().any(|node| ctx.may_answer(node)) {
            return false;
        }
        if mem::replace(&mut self.is_claiming, true) {
            return true;
        }
        let (started, command) = ctx.job().map_or((0, None), |job| (job.origin.started, job.origin.life));
        run.begin_life(ctx.id(), started, command);
        self.keepers.retain(|life, keepers| {
            keepers.sort_unstable();
            keepers.truncate(COPIES_READ);
            run.may_adopt_from(*life)
        });
        self.awaited.clear();
        mem::take(&mut self.surveyed).into_iter().for_each(|node| self.claim_at(ctx, run, node));
        self.round_ends_at = ctx.now() + GIVE_UP_AFTER;
        run.lives().len() == 1 || self.awaited.is_empty()
    }

    pub fn into_findings(self) -> (Earlier, Holdings) {
        let mut earlier = Earlier::default();
        self.ledgers.values().for_each(|pages| ledger::read(pages, &mut earlier));
        (earlier, self.holdings)
    }
}
