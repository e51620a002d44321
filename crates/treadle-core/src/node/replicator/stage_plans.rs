//! Applies what owners have said about their stages to the results that this node commits, and reports those results'
//! shapes to the owners.
//!
//! A stage's first results wait here until their owner has seen a few of them, because a result that is striped unlike its
//! siblings makes every reader fetch from another node. The wait is bounded, and a plan that is stale costs only time.

use std::collections::VecDeque;

use super::committer::CommitRequest;
use crate::Map;
use crate::node::context::Context;
use crate::protocol::ids::{AttemptId, OwnerId};
use crate::protocol::message::NodeToOwner;
use crate::protocol::striping::{ResultShape, StagePlan};
use crate::protocol::time::Time;
use crate::protocol::timing::WAIT_FOR_STAGE_PLAN;

/// A stage is named by its owner, and by the number of pieces in each of its results.
type StageId = (OwnerId, u32);

#[derive(Debug, Default)]
pub(super) struct StagePlans {
    plans: Map<StageId, StagePlan>,
    /// The results whose plans are pending, each with the time at which it stops waiting.
    held: Vec<(CommitRequest, Time)>,
    released: VecDeque<CommitRequest>,
    /// The shapes of the results that are being committed. Each will share a packet with its result's report.
    unreported: Map<AttemptId, ResultShape>,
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
                ctx.send_to_owner(stage.0, NodeToOwner::ResultShape(shape()));
                return self.held.push((request, ctx.now() + WAIT_FOR_STAGE_PLAN));
            }
            Some(_) => _ = self.unreported.insert(request.attempt_id, shape()),
        }
        self.released.push_back(request);
    }

    /// Returns a result whose commit may begin, with its plan.
    pub fn next_released(&mut self) -> Option<(CommitRequest, StagePlan)> {
        let request = self.released.pop_front()?;
        let plan = self.plans.get(&stage_of(&request)).cloned().unwrap_or_default();
        Some((request, plan))
    }

    pub fn report_shape(&mut self, ctx: &mut Context, attempt_id: AttemptId) {
        if let Some(shape) = self.unreported.remove(&attempt_id) {
            ctx.send_to_owner(attempt_id.record.owner, NodeToOwner::ResultShape(shape));
        }
    }

    /// Stops waiting for the owners that have not decided in time. Their later results do not wait either.
    pub fn release_overdue(&mut self, now: Time) {
        while let Some((request, _)) = self.held.first().filter(|&&(_, until)| until <= now) {
            self.set(stage_of(request), StagePlan::Grid);
        }
    }

    pub fn forget_dead_owners(&mut self, ctx: &Context) {
        self.plans.retain(|&(owner, _), _| !ctx.is_dead(owner));
    }

    pub fn held(&self) -> impl Iterator<Item = AttemptId> {
        self.held.iter().map(|(request, _)| request.attempt_id)
    }
}
