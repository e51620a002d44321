//! A worker's side of its debts: it tells the driver what would be lost with it, and is asked to end before its job does.

use std::mem;

use crate::owner::session::Context;
use crate::protocol::message::{Debts, EndingNews, OwnerToNode, OwnerToOwner};

#[derive(Debug, Default)]
pub struct Debtor {
    /// What the driver was last told. It asks only the workers that have told it anything to end.
    told: Option<Debts>,
    /// How many of those messages the driver has yet to answer.
    unheard: u32,
    exit: Exit,
    /// The driver waits for `EndingNews::CutShort`.
    is_cut_awaited: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Exit {
    #[default]
    NotAsked,
    Due,
    UnderWay,
    Over,
}

impl Debtor {
    pub fn told(&self) -> Option<&Debts> {
        self.told.as_ref()
    }

    pub fn declare(&mut self, ctx: &mut Context, debts: Debts) {
        if self.told.as_ref() == Some(&debts) {
            return;
        }
        let has_left_work = debts.left_work.is_some();
        let is_news = !debts.is_empty() || self.told.as_ref().is_some_and(|it| !it.is_empty());
        if self.told.replace(debts.clone()).is_some_and(|it| it.left_work.is_some()) != has_left_work {
            ctx.send_to_own_node(OwnerToNode::WorkerHasLeftWork(has_left_work));
        }
        self.unheard += 1;
        tell_driver(
            ctx,
            if is_news { EndingNews::Owes(debts.into()) } else { EndingNews::StillOwesNothing(debts.actor) },
        );
    }

    pub fn on_heard(&mut self) {
        self.unheard = self.unheard.saturating_sub(1);
    }

    pub fn is_heard(&self) -> bool {
        self.unheard == 0
    }

    pub(super) fn on_asked_to_exit(&mut self, ctx: &mut Context, is_busy: bool, has_stopped: bool) {
        match self.exit {
            _ if has_stopped => tell_driver(ctx, EndingNews::ProgramOver),
            Exit::NotAsked if is_busy => tell_driver(ctx, EndingNews::Busy),
            Exit::NotAsked => self.exit = Exit::Due,
            Exit::Due | Exit::UnderWay => {}
            Exit::Over => tell_driver(ctx, EndingNews::ProgramOver),
        }
    }

    /// Returns whether the program must end now, before any further task.
    pub fn start_exit(&mut self) -> bool {
        let is_due = self.exit == Exit::Due;
        if is_due {
            self.exit = Exit::UnderWay;
        }
        is_due
    }

    /// The actor has left no work, and will be killed with its job.
    pub fn decline_exit(&mut self, ctx: &mut Context) {
        self.exit = Exit::NotAsked;
        tell_driver(ctx, EndingNews::ProgramOver);
    }

    pub fn on_program_over(&mut self, ctx: &mut Context) {
        self.exit = Exit::Over;
        if self.told.is_some() {
            tell_driver(ctx, EndingNews::ProgramOver);
        }
        self.answer_cut(ctx);
    }

    pub(super) fn is_program_over(&self) -> bool {
        self.exit == Exit::Over
    }

    pub(super) fn await_cut(&mut self) {
        self.is_cut_awaited = true;
    }

    pub(super) fn answer_cut(&mut self, ctx: &mut Context) {
        if mem::take(&mut self.is_cut_awaited) {
            tell_driver(ctx, EndingNews::CutShort);
        }
    }
}

pub(super) fn tell_driver(ctx: &mut Context, news: EndingNews) {
    ctx.send_to_owner(ctx.driver_id(), OwnerToOwner::Ending(news));
}
