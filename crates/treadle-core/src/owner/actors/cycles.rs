//! Finding out that a halted worker's actors are needed only by other halted workers and their actors.
//!
//! No count of handles runs out in such a cycle, so a drain would wait for ever. The worker asks each process that needs it
//! whether that process is idle, and who needs that one in turn. Its actors are unneeded if this leads to no process that is
//! busy. A handle may be passed on between two answers, but its receiver registers it before the sender lets go. So the answers
//! count only when a second round, which began after they had all arrived, has found no new borrow.

use std::mem;

use crate::owner::session::Context;
use crate::protocol::ids::OwnerId;
use crate::protocol::message::{IdleProcess, OwnerToOwner, RequestId};
use crate::protocol::time::Time;
use crate::protocol::timing::SUSPECT_AFTER;
use crate::{Map, Set};

#[derive(Debug, Default)]
pub struct CycleSearch {
    round: Option<RequestId>,
    next_round_at: Time,
    answers: Map<OwnerId, IdleProcess>,
    earlier_answers: Map<OwnerId, IdleProcess>,
}

impl CycleSearch {
    pub fn is_round_due(&self, now: Time) -> bool {
        now >= self.next_round_at
    }

    pub fn on_answer(&mut self, from: OwnerId, round: RequestId, answer: IdleProcess) {
        if self.round == Some(round) {
            self.answers.insert(from, answer);
        }
    }

    /// Ends a round and begins the next, given this process's own answer. Returns whether nobody needs its actors.
    pub fn next_round(&mut self, ctx: &mut Context, own: Option<IdleProcess>) -> bool {
        let (me, answers) = (ctx.id(), mem::take(&mut self.answers));
        let needing = those_who_need(me, &answers);
        let has_stayed_idle = |it| answers.get(it).is_some_and(|answer| self.earlier_answers.get(it) == Some(answer));
        let is_unneeded = own.as_ref() == answers.get(&me) && needing.iter().all(has_stayed_idle);
        (self.earlier_answers, self.round, self.next_round_at) = (answers, None, ctx.now() + SUSPECT_AFTER);
        let Some(own) = own.filter(|own| !own.needed_by.iter().any(|it| it.is_driver())) else { return false };
        let round = *self.round.insert(ctx.new_request());
        for process in Set::from_iter(needing.into_iter().chain(own.needed_by.iter().copied())) {
            if process != me && ctx.has_credit(process) {
                ctx.send_to_owner(process, OwnerToOwner::AskIfIdle(round));
            }
        }
        self.answers.insert(me, own);
        is_unneeded
    }
}

/// Returns this process, and every process that is known to need it, directly or not.
fn those_who_need(process: OwnerId, answers: &Map<OwnerId, IdleProcess>) -> Set<OwnerId> {
    let (mut to_visit, mut found) = (vec![process], Set::default());
    while let Some(process) = to_visit.pop() {
        if found.insert(process) {
            to_visit.extend(answers.get(&process).into_iter().flat_map(|answer| &answer.needed_by));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::samples::other_worker;

    /// Returns whether a worker finds its actors unneeded, when the one process that needs it gives these answers in turn.
    fn is_unneeded_after(answers: &[Option<(u64, Option<OwnerId>)>]) -> bool {
        let (mut ctx, mut search, other) = (Context::sample_worker(), CycleSearch::default(), other_worker(7));
        let own = IdleProcess { needed_by: vec![other], borrows_added: 1 };
        let mut is_unneeded = search.next_round(&mut ctx, Some(own.clone()));
        for answer in answers {
            if let Some((borrows_added, third)) = *answer {
                let needed_by = [ctx.id()].into_iter().chain(third).collect();
                search.on_answer(other, ctx.last_request(), IdleProcess { needed_by, borrows_added });
            }
            is_unneeded |= search.next_round(&mut ctx, Some(own.clone()));
        }
        is_unneeded
    }

    #[test]
    fn actors_are_unneeded_only_after_two_rounds_with_no_busy_process_and_no_new_borrow() {
        assert!(is_unneeded_after(&[Some((1, None)); 2]));
        assert!(!is_unneeded_after(&[Some((1, None)), None, Some((1, None)), Some((2, None))]));
        assert!(!is_unneeded_after(&[Some((1, Some(other_worker(8)))); 5]));
    }
}
