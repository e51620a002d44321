//! Counts every attempt that may repeat a task's effects, and tells the user.
//!
//! The end of an attempt that may have started marks its task, and the next attempt that is sent takes the mark. So a repeat
//! counts once, however often nodes hand it back. An attempt on a lost node counts as started, since nobody can tell.

use super::Tasks;
use crate::owner::session::Context;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, OwnerId, RecordId};
use crate::protocol::message::{AttemptReport, AttemptResult, OwnerToOwner};
use crate::protocol::progress::Repeat;
use crate::protocol::task::Kind;

/// What a further attempt would be after this one, or `None` if this one has not started.
pub(super) fn repeat_after(report: &AttemptReport) -> Option<Repeat> {
    match report.result {
        AttemptResult::Failed { failure: Failure::Raised(_), .. } => Some(Repeat::Exception),
        // A task that a drain has halted is handed back too, but with the name of its worker.
        AttemptResult::NotStarted => report.borrower.map(|_| Repeat::LostAttempt),
        AttemptResult::NodeUnfit { failure: Failure::OutOfMemory { .. }, .. } => Some(Repeat::LostAttempt),
        AttemptResult::NoWorker
        | AttemptResult::NodeUnfit { .. }
        | AttemptResult::InputMissing(_)
        | AttemptResult::InputMissingOutOfOrder(_)
        | AttemptResult::Interrupted { has_started: false, .. }
        | AttemptResult::ActorGone { may_have_run: false } => None,
        _ => Some(Repeat::LostAttempt),
    }
}

impl Tasks {
    /// Call this while the attempt is still in flight. A straggler has marked its task already.
    pub(super) fn note_possible_start(&mut self, attempt_id: AttemptId, repeat: Repeat) {
        if self.in_flight.get(attempt_id).is_some_and(|attempt| !attempt.is_straggler) {
            self.table[attempt_id.record].repeat = Some(repeat);
        }
    }

    /// Lets another attempt start beside this one.
    pub(super) fn mark_straggler(&mut self, attempt_id: AttemptId, repeat: Repeat) {
        self.note_possible_start(attempt_id, repeat);
        self.in_flight.mark_straggler(attempt_id);
    }

    pub fn on_attempt_restarted(&mut self, ctx: &mut Context, attempt_id: AttemptId, worker: OwnerId) {
        if self.in_flight.contains(attempt_id) {
            self.losers.add_run(attempt_id, worker);
            self.count_repeat(ctx, attempt_id.record, Repeat::LostAttempt);
        }
    }

    pub(super) fn count_repeat(&mut self, ctx: &mut Context, id: RecordId, repeat: Repeat) {
        let template = &self.table[id].template;
        // `actors` tells of an actor's restarts.
        if template.kind == Kind::Actor {
            return;
        }
        let function = template.name.clone();
        if ctx.is_driver() {
            self.on_repeat(ctx, &function, repeat);
        } else {
            ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::TaskRepeated { function, repeat });
        }
    }

    /// The driver counts the repeats of the whole job, because only its counts reach the job history.
    pub fn on_repeat(&mut self, ctx: &mut Context, function: &str, repeat: Repeat) {
        self.counter.on_repeated(function);
        let reason = match repeat {
            Repeat::Exception => return,
            Repeat::LostAttempt => "an attempt was cut short, or was given up on",
            Repeat::Straggler => "an attempt is held up on a silent or slow node or worker",
            Repeat::LostResult => "its result is lost or out of reach",
        };
        if self.counter.should_warn_of_repeats(function) {
            ctx.warn(format!(
                "{function}() is being run again, because {reason}. Its effects may happen twice. This is said only once, and \
                 `treadle jobs` counts every repeat."
            ));
        }
    }
}
