//! When a worker that has been asked to exit does so.

use crate::message::{Fate, OwnerToNode};
use crate::owner::{Effect, Owner};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Retirement {
    #[default]
    No,
    WhenUnneeded,
    /// Even if others still need what it owns.
    WhenIdle,
    Exiting,
}

impl Retirement {
    pub fn is_under_way(self) -> bool {
        matches!(self, Self::WhenUnneeded | Self::WhenIdle)
    }

    pub fn refuses_tasks(self) -> bool {
        self >= Self::WhenIdle
    }
}

impl Owner {
    /// Ends the actor that this worker hosts, for good. No more calls start; those that are running may finish.
    pub fn exit_actor(&mut self) {
        self.tell_own_node(OwnerToNode::ExitActor);
        self.on_retire(true);
    }

    pub(crate) fn on_retire(&mut self, now: bool) {
        self.retirement = self.retirement.max(if now { Retirement::WhenIdle } else { Retirement::WhenUnneeded });
        if now {
            self.return_queue(Fate::ActorGone { may_have_run: false });
        }
        self.tend_retirement();
    }

    /// A worker that is to go at once does not wait for a tick.
    pub(crate) fn exit_if_idle(&mut self) {
        if self.retirement == Retirement::WhenIdle {
            self.tend_retirement();
        }
    }

    pub(crate) fn tend_retirement(&mut self) {
        let may_exit = match self.retirement {
            Retirement::WhenUnneeded => !self.is_needed(),
            Retirement::WhenIdle => true,
            Retirement::No | Retirement::Exiting => false,
        };
        if may_exit && self.work.is_idle() {
            self.retirement = Retirement::Exiting;
            self.effects.push(Effect::Exit);
        }
    }

    /// Whether another process would lose anything if this one ended.
    pub(crate) fn is_needed(&self) -> bool {
        self.tasks.active > 0 || !self.loans.is_empty() || !self.borrowers.is_empty()
    }
}
