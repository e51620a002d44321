//! An actor's side of its ending: its turn to run its `__ray_shutdown__`, and what the job's driver is told.
//!
//! *Last calls* are that hook, and the tasks and calls that an actor submits once its hook or its wind-down has begun. The driver
//! hears when they begin and when they are over, so it knows if a crash or the end of the job has cut them short.

use std::mem;

use super::debtor::tell_driver;
use crate::owner::session::Context;
use crate::owner::types::Effect;
use crate::protocol::ids::RecordId;
use crate::protocol::message::{EndingNews, OwnerToOwner, actor_name};

#[derive(Debug, Default)]
pub struct LastCalls {
    /// The actor that this worker hosts, with the name of its class.
    actor: Option<(RecordId, String)>,
    has_hook: bool,
    /// The actor's creator has been told that the actor may make last calls.
    is_announced: bool,
    turn: Turn,
    /// The tasks that were submitted from this serial on are last calls.
    first_serial: Option<u64>,
    /// The latest of those that was found to be unfinished. It spares a search of all tasks at every poll.
    pub unfinished: Option<RecordId>,
    /// The driver was last told that the last calls have begun.
    are_under_way: bool,
    has_failed: bool,
}

/// In its turn an actor runs its hook, and then stays, since a sibling's hook may still call it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    #[default]
    NotGiven,
    /// The calls that the actor has been sent go first.
    Given,
    HookDue,
    InHook,
    /// The actor's own calls, and the turns of its own actors, have yet to end.
    HookReturned,
    Over,
}

impl LastCalls {
    pub(super) fn on_constructor_started(&mut self, actor: RecordId, name: &str) {
        self.actor = Some((actor, name.trim_end_matches(".__init__").to_owned()));
    }

    pub fn actor(&self) -> Option<RecordId> {
        self.actor.as_ref().map(|&(actor, _)| actor)
    }

    pub fn announce(&mut self, ctx: &mut Context, is_for_hook: bool) {
        self.has_hook |= is_for_hook;
        if let Some((actor, _)) = self.actor
            && !mem::replace(&mut self.is_announced, true)
        {
            ctx.send_to_owner(actor.owner, OwnerToOwner::MayMakeLastCalls { actor, has_hook: self.has_hook });
        }
    }

    pub fn on_turn_given(&mut self) {
        self.turn = self.turn.max(Turn::Given);
    }

    pub fn is_in_its_turn(&self) -> bool {
        !matches!(self.turn, Turn::NotGiven | Turn::Over)
    }

    pub(super) fn on_idle(&mut self, ctx: &mut Context) {
        if self.turn == Turn::Given {
            self.turn = if self.has_hook { Turn::HookDue } else { Turn::HookReturned };
            ctx.emit(Effect::TaskArrived);
        }
    }

    /// Returns whether the program must run the hook now.
    pub fn start_hook(&mut self) -> bool {
        let is_due = self.turn == Turn::HookDue;
        if is_due {
            self.turn = Turn::InHook;
        }
        is_due
    }

    pub fn on_hook_returned(&mut self) {
        self.turn = Turn::HookReturned;
    }

    pub fn has_hook_returned(&self) -> bool {
        self.turn == Turn::HookReturned
    }

    pub fn end_turn(&mut self, ctx: &mut Context) {
        self.turn = Turn::Over;
        self.actor.iter().for_each(|(actor, _)| ctx.send_to_owner(actor.owner, OwnerToOwner::TurnTaken));
    }

    /// Call this just before the hook runs, or the program winds down. Returns the serial of the first last call.
    pub fn begin(&mut self, ctx: &mut Context) -> Option<u64> {
        self.actor.as_ref()?;
        self.set_under_way(ctx, self.are_under_way || (self.has_hook && self.first_serial.is_none()));
        Some(*self.first_serial.get_or_insert(ctx.next_serial()))
    }

    pub fn first_serial(&self) -> Option<u64> {
        self.first_serial
    }

    /// A hook that runs as the program winds down counts as unfinished until the program has stopped.
    pub(super) fn has_unfinished_hook(&self) -> bool {
        self.has_hook && self.turn < Turn::HookReturned
    }

    /// Whether the hook may be running, given whether the program has stopped.
    pub fn may_be_in_hook(&self, has_program_stopped: bool) -> bool {
        self.has_unfinished_hook() && self.first_serial.is_some() && !has_program_stopped
    }

    pub fn set_under_way(&mut self, ctx: &mut Context, are_under_way: bool) {
        if let Some((actor, class)) = &self.actor
            && mem::replace(&mut self.are_under_way, are_under_way) != are_under_way
        {
            tell_driver(ctx, if are_under_way { EndingNews::Began(*actor, class.clone()) } else { EndingNews::Over });
        }
    }

    /// `what` completes a sentence that begins with the actor's name. Only an actor's first failure is reported.
    pub fn report_failure(&mut self, ctx: &mut Context, what: &str) {
        if let Some((actor, class)) = &self.actor
            && !mem::replace(&mut self.has_failed, true)
        {
            tell_driver(ctx, EndingNews::Failed(*actor, format!("{} {what}", actor_name(class, *actor))));
        }
    }
}
