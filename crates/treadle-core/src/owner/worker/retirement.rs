//! When a worker that its node has asked to exit does so.
//!
//! A worker ends in two steps. First its program ends: it winds down by itself, or is halted if it takes too long. Then
//! the worker waits for the tasks that it submitted, and hands its records over. Only the first step has a time limit.

use std::time::Duration;

use crate::owner::session::Context;
use crate::owner::types::Effect;
use crate::protocol::ids::AttemptId;
use crate::protocol::message::{OwnerToNode, RetirePolicy};
use crate::protocol::time::Time;
use crate::protocol::timing::{GIL_RELEASED_WITHIN, KILLED_CALLS_LIMIT, SUSPECT_AFTER, TICK, WIND_DOWN_LIMIT};

/// A worker only ever moves to a later stage, or to a more urgent policy.
#[derive(Debug, Default)]
pub(super) struct Retirement {
    policy: Option<RetirePolicy>,
    stage: Stage,
    last_started: Option<AttemptId>,
    /// Whether `kill` was called on the actor when it was exiting already.
    is_killed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Running,
    /// The actor has ended, and some of its calls are still running.
    FinishingCalls(Time),
    /// Those calls have had their time. The program is halted once it has said what it has open, or at this time.
    CuttingShort(Time),
    WindingDown(Time),
    /// The program ended at this time. The node is told only if the worker stays for longer than a moment.
    WoundDown(Time),
    /// The node has been told that the program has stopped.
    Stopped,
    Exiting,
}

impl Retirement {
    pub fn request(&mut self, when: RetirePolicy) {
        self.policy = self.policy.max(Some(when));
    }

    pub fn note_kill(&mut self) {
        self.is_killed = true;
    }

    pub fn is_killed(&self) -> bool {
        self.is_killed
    }

    /// The policy by which the worker is to exit, unless it has not been asked to or is exiting already.
    pub fn policy(&self) -> Option<RetirePolicy> {
        self.policy.filter(|_| self.stage != Stage::Exiting)
    }

    pub fn refuses_tasks(&self) -> bool {
        matches!(self.policy, Some(RetirePolicy::WhenIdle | RetirePolicy::Replaced))
    }

    pub fn is_winding_down(&self) -> bool {
        matches!(self.stage, Stage::WindingDown(_))
    }

    pub fn has_program_stopped(&self) -> bool {
        matches!(self.stage, Stage::WoundDown(_) | Stage::Stopped | Stage::Exiting)
    }

    pub fn note_start(&mut self, attempt_id: AttemptId) {
        self.last_started = Some(attempt_id);
    }

    pub fn on_wound_down(&mut self, now: Time) {
        if matches!(self.stage, Stage::WindingDown(_)) {
            self.stage = Stage::WoundDown(now);
        }
    }

    pub fn on_cut_short(&mut self) {
        if matches!(self.stage, Stage::CuttingShort(_)) {
            self.stage = Stage::CuttingShort(Time::default());
        }
    }

    fn cut_short(&mut self, ctx: &mut Context) {
        if self.policy == Some(RetirePolicy::WhenIdle) {
            self.stage = Stage::CuttingShort(ctx.now() + GIL_RELEASED_WITHIN + TICK);
            ctx.emit(Effect::CutShort(Duration::ZERO));
        } else {
            self.halt(ctx);
        }
    }

    pub fn halt(&mut self, ctx: &mut Context) {
        if !self.has_program_stopped() {
            ctx.emit(Effect::Halt);
            self.report_stop(ctx, true);
        }
    }

    fn report_stop(&mut self, ctx: &mut Context, is_halted: bool) {
        self.stage = Stage::Stopped;
        ctx.send_to_own_node(OwnerToNode::ProgramStopped {
            is_halted,
            last_started: self.last_started.map(AttemptId::fingerprint),
        });
    }

    /// Takes the program towards its end. `is_needed` says whether the worker could not exit yet anyway.
    pub fn end_program(&mut self, ctx: &mut Context, is_idle: bool, is_needed: bool) {
        let (now, is_urgent) = (ctx.now(), self.policy >= Some(RetirePolicy::WhenIdle));
        let limit = if self.policy == Some(RetirePolicy::OutOfTime) { SUSPECT_AFTER } else { WIND_DOWN_LIMIT };
        match self.stage {
            Stage::Running | Stage::FinishingCalls(_) if is_idle && (is_urgent || !is_needed) => {
                self.stage = Stage::WindingDown(now);
                ctx.emit(Effect::WindDown);
            }
            Stage::Running if is_urgent => self.stage = Stage::FinishingCalls(now),
            // Nothing is flushed first, since the buffers could overwrite the file of a successor that has begun meanwhile.
            Stage::FinishingCalls(since) if self.is_killed && now - since >= KILLED_CALLS_LIMIT => self.cut_short(ctx),
            Stage::FinishingCalls(since) if now - since >= limit => self.cut_short(ctx),
            Stage::CuttingShort(until) if now >= until => self.halt(ctx),
            Stage::WindingDown(since) if now - since >= limit => self.halt(ctx),
            Stage::WoundDown(at) if now - at >= TICK => self.report_stop(ctx, false),
            _ => {}
        }
    }

    pub fn exit(&mut self, ctx: &mut Context) {
        self.stage = Stage::Exiting;
        ctx.emit(Effect::Exit);
    }
}
