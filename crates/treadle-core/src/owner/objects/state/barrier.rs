//! The borrow barrier, which decides how long to keep what a dead process borrowed or was sent.
//!
//! The dead process may have passed a ref on just before it died, to a process that nobody else knows has the ref, and that
//! may be unable to say so. No fixed wait covers that case. So each node lists the job's workers on it, and those workers
//! and the driver answer once all of their borrows are confirmed.
//!
//! It takes two complete rounds in a row. A ref that was held up behind a partition may arrive just after its receiver has
//! answered the first round, or may be passed on by a process that then dies.

use crate::Set;
use crate::owner::session::Context;
use crate::protocol::ids::{Endpoint, NodeId};
use crate::protocol::message::{OwnerToNode, OwnerToOwner, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::{
    BORROW_BARRIER_AFTER, BORROW_BARRIER_LASTS, DEAD_BORROWER_GRACE, FORGET_AFTER, RETRY_BORROW_BARRIER_AFTER,
};

#[derive(Debug, Default)]
pub struct BorrowBarrier {
    round: Option<BarrierRound>,
    next_round_from: Time,
    /// When the last round began, if everyone answered it.
    last_complete_round: Option<Time>,
    /// Every ref that was passed on well before this time has been registered.
    cleared_until: Time,
    /// When this process was last cut off. No hour of waiting for another process counts from before that.
    cut_off_at: Time,
}

#[derive(Debug)]
struct BarrierRound {
    id: RequestId,
    began: Time,
    awaited: Set<Endpoint>,
}

impl BorrowBarrier {
    /// Whether the grace period that began at `since` is over. If the barrier never completes, the period ends after
    /// `FORGET_AFTER`, which is an hour.
    pub fn is_grace_over(&self, now: Time, since: Time) -> bool {
        match self.has_cleared(since) {
            true => now - since >= DEAD_BORROWER_GRACE,
            false => now - since.max(self.cut_off_at) >= FORGET_AFTER,
        }
    }

    /// Whether an endpoint has been silent for `FORGET_AFTER`, during all of which this process could have heard it.
    pub fn is_forgotten(&self, ctx: &Context, endpoint: Endpoint) -> bool {
        ctx.is_long_silent(endpoint) && ctx.now() - self.cut_off_at >= FORGET_AFTER
    }

    fn has_cleared(&self, since: Time) -> bool {
        self.cleared_until - since >= BORROW_BARRIER_AFTER
    }

    /// Ends a round whose time is up, and begins one if any of these grace periods needs it.
    pub fn tick(&mut self, ctx: &mut Context, mut grace_period_starts: impl Iterator<Item = Time>) {
        let now = ctx.now();
        if !ctx.cluster().is_all_healthy() && ctx.is_cut_off() {
            self.cut_off_at = now;
        }
        if let Some(round) = self.round.take_if(|round| now - round.began >= BORROW_BARRIER_LASTS) {
            if !round.awaited.iter().all(|&endpoint| ctx.is_dead(endpoint)) {
                (self.last_complete_round, self.next_round_from) = (None, now + RETRY_BORROW_BARRIER_AFTER);
            } else if let Some(began) = self.last_complete_round.replace(round.began) {
                self.cleared_until = began;
            }
        }
        let needs_round = |since: Time| now - since >= BORROW_BARRIER_AFTER && !self.has_cleared(since);
        if self.round.is_none() && now >= self.next_round_from && grace_period_starts.any(needs_round) {
            self.round = Some(BarrierRound { id: ctx.new_request(), began: now, awaited: Set::default() });
            self.ask(ctx, ctx.node().id.into(), true);
        }
    }

    /// Returns whether the current round was waiting for this answer.
    pub fn on_answer(&mut self, id: RequestId, from: Endpoint) -> bool {
        self.round.as_mut().is_some_and(|round| round.id == id && round.awaited.remove(&from))
    }

    pub fn on_participants(&mut self, ctx: &mut Context, node: NodeId, id: RequestId, endpoints: Vec<Endpoint>) {
        if self.on_answer(id, node.into()) {
            endpoints.into_iter().for_each(|endpoint| self.ask(ctx, endpoint, false));
        }
    }

    fn ask(&mut self, ctx: &mut Context, endpoint: Endpoint, first: bool) {
        let (Some(round), Some(job)) = (&mut self.round, ctx.job()) else { return };
        let (id, job) = (round.id, job.id);
        round.awaited.insert(endpoint);
        match endpoint {
            Endpoint::Node(node) => ctx.send_to_node(node, OwnerToNode::ListBarrierParticipants { id, job, first }),
            Endpoint::Owner(owner) => ctx.send_to_owner(owner, OwnerToOwner::BorrowBarrier(id)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter;
    use std::time::Duration;

    use crate::owner::samples::{other_worker, sample_node};

    /// Returns how long the grace period lasts if one worker takes part in the barrier.
    fn grace_period(worker_answers: bool) -> Duration {
        let (mut ctx, mut barrier) = (Context::sample_driver(), BorrowBarrier::default());
        let died_at = ctx.now();
        while !barrier.is_grace_over(ctx.now(), died_at) {
            ctx.pass_time(Duration::from_secs(1));
            barrier.tick(&mut ctx, iter::once(died_at));
            let id = ctx.last_request();
            barrier.on_participants(&mut ctx, sample_node(1), id, vec![other_worker(1).into()]);
            if worker_answers {
                barrier.on_answer(id, other_worker(1).into());
            }
        }
        ctx.now() - died_at
    }

    #[test]
    fn the_grace_period_is_short_only_if_every_process_passes_the_barrier() {
        assert_eq!(grace_period(true), DEAD_BORROWER_GRACE);
        assert_eq!(grace_period(false), FORGET_AFTER);
    }
}
