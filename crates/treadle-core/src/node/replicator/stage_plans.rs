//! Applies what owners have said about their stages to the results that this node commits, and reports those results'
//! shapes to the owners.
//!
//! A stage's first results wait here until their owner has seen a few of them, because a result that is striped unlike its
//! siblings makes every reader fetch from another node. The wait is bounded, and a plan that is stale costs only time.

use std::collections::VecDeque;
use std::time::Duration;

use super::committer::CommitRequest;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::striping::{LateTakers, ResultShape, StageId, StagePlan};
use crate::protocol::time::Time;
use crate::protocol::timing::{STRIPE_IS_LATE_AFTER, STRIPE_STRAGGLES_AFTER, WAIT_FOR_STAGE_PLAN};
use crate::{Map, Set};

/// Only the last of so many stripes can have a straggler.
const STRAGGLERS_ONE_IN: usize = 10;

#[derive(Debug, Default)]
pub(super) struct StagePlans {
    plans: Map<StageId, StagePlan>,
    /// The results whose plans are pending, each with the time at which it stops waiting.
    held: Vec<(CommitRequest, Time)>,
    released: VecDeque<CommitRequest>,
    /// The results that are being committed. Each shape will share a packet with its result's report.
    unreported: Map<AttemptId, Unreported>,
}

#[derive(Debug)]
struct Unreported {
    shape: ResultShape,
    /// The nodes that have taken stripes, each with how long its batch was in flight. Waiting for a turn makes no sink late.
    takers: Vec<(NodeId, Duration)>,
    last_taken_at: Time,
}

impl Unreported {
    fn late_takers(&mut self) -> LateTakers {
        self.takers.sort_by_key(|&(_, took)| took);
        let Some(&(_, median)) = self.takers.get(self.takers.len().saturating_sub(1) / 2) else {
            return LateTakers::default();
        };
        let later_by = |least: Duration, most: usize| {
            let from = median + (median / 2).max(least);
            let late = self.takers.iter().rev().take(most).filter(|&&(_, took)| took > from);
            Set::from_iter(late.map(|&(node, _)| node)).into_iter().collect()
        };
        LateTakers {
            all: later_by(STRIPE_IS_LATE_AFTER, usize::MAX),
            stragglers: later_by(STRIPE_STRAGGLES_AFTER, self.takers.len().div_ceil(STRAGGLERS_ONE_IN)),
        }
    }
}

fn stage_of(request: &CommitRequest) -> StageId {
    (request.attempt_id.record.owner, request.segment.contents.index_limit())
}

impl StagePlans {
    pub fn set(&mut self, stage: StageId, plan: StagePlan) {
        if plan != StagePlan::Pending {
            self.released.extend(self.held.extract_if(.., |(it, _)| stage_of(it) == stage).map(|(it, _)| it));
        }
        _ = if plan == StagePlan::None { self.plans.remove(&stage) } else { self.plans.insert(stage, plan) };
    }

    pub fn add(&mut self, ctx: &mut Context, request: CommitRequest) {
        let (stage, shape) = (stage_of(&request), || ResultShape::of(&request.segment.contents));
        match self.plans.get(&stage).filter(|_| request.second_copy) {
            None => {}
            Some(StagePlan::Pending) => {
                ctx.send_to_owner(stage.0, NodeToOwner::StageResult { shape: shape(), late: LateTakers::default() });
                return self.held.push((request, ctx.now() + WAIT_FOR_STAGE_PLAN));
            }
            Some(_) => {
                let unreported = Unreported { shape: shape(), takers: Vec::new(), last_taken_at: ctx.now() };
                self.unreported.insert(request.attempt_id, unreported);
            }
        }
        self.released.push_back(request);
    }

    /// Returns a result whose commit may begin, with its plan.
    pub fn next_released(&mut self) -> Option<(CommitRequest, StagePlan)> {
        let request = self.released.pop_front()?;
        let plan = self.plans.get(&stage_of(&request)).cloned().unwrap_or_default();
        Some((request, plan))
    }

    pub fn note_taker(&mut self, now: Time, attempt_id: AttemptId, taker: Option<NodeId>, took: Duration) {
        if let Some(unreported) = self.unreported.get_mut(&attempt_id) {
            unreported.takers.extend(taker.map(|node| (node, took)));
            unreported.last_taken_at = now;
        }
    }

    /// Reports at once the results that have long waited for a few sinks alone. Later results pile up behind those sinks until the
    /// owner has given them fewer indices.
    pub fn report_stragglers(&mut self, ctx: &mut Context, awaited: Map<AttemptId, Vec<NodeId>>) {
        for (attempt_id, sinks) in awaited {
            let Some(Unreported { takers, last_taken_at, .. }) = self.unreported.get_mut(&attempt_id) else { continue };
            let waited = ctx.now() - *last_taken_at;
            if sinks.len() < takers.len() && waited > STRIPE_STRAGGLES_AFTER {
                let longest = takers.iter().map(|&(_, took)| took).max().unwrap_or_default();
                takers.extend(sinks.into_iter().map(|sink| (sink, longest + waited)));
                self.report_shape(ctx, attempt_id);
            }
        }
    }

    pub fn report_shape(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        if let Some(mut unreported) = self.unreported.remove(&attempt_id) {
            let (late, shape) = (unreported.late_takers(), unreported.shape);
            ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::StageResult { shape, late });
        }
    }

    /// Stops waiting for the owners that have not decided in time. Their later results do not wait either.
    pub fn release_overdue(&mut self, now: Time) {
        while let Some((request, _)) = self.held.first().filter(|&&(_, until)| until <= now) {
            self.set(stage_of(request), StagePlan::None);
        }
    }

    pub fn forget_dead_owners(&mut self, ctx: &Context) {
        self.plans.retain(|&(owner, _), _| !ctx.is_dead(owner));
    }

    /// The results whose commits have not begun. A refused restoration stays among the released ones until the next tick.
    pub fn held(&self) -> impl Iterator<Item = AttemptId> {
        self.held.iter().map(|(request, _)| request).chain(&self.released).map(|request| request.attempt_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::{cluster_with, driver, node};
    use crate::protocol::ids::{Attempt, RecordId};
    use crate::protocol::segment::Segment;

    #[test]
    fn a_result_waits_for_its_plan_but_not_for_a_silent_owner() {
        let ((mut ctx, _), mut plans) = (cluster_with([node(1)]), StagePlans::default());
        let request = |serial| CommitRequest {
            waits_for_room: false,
            accepts_one_copy: false,
            attempt_id: AttemptId { record: RecordId { owner: driver(), serial, item: 0 }, attempt: Attempt(0) },
            segment: Segment::new(1..=4, vec![0; 4].into()),
            second_copy: true,
            is_already_saved: false,
            job: None,
            is_recomputable: true,
            restores: None,
        };
        plans.set((driver(), 4), StagePlan::Pending);
        plans.add(&mut ctx, request(1));
        plans.release_overdue(ctx.now());
        assert!(plans.next_released().is_none());
        plans.release_overdue(ctx.now() + WAIT_FOR_STAGE_PLAN);
        plans.add(&mut ctx, request(2));
        assert_eq!(std::iter::from_fn(|| plans.next_released()).count(), 2);
    }
}
