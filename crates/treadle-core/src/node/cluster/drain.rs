//! Leaving the cluster. A draining node says so in the roster; owners then move their copies, and drop them here.

use std::time::Duration;

use crate::member::Standing;
use crate::node::{Effect, Node};
use crate::time::Time;

/// How long a drain waits for tasks, actors and workers that own objects. It waits for copies without limit.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) enum Leaving {
    #[default]
    No,
    DrainingSince(Time),
    SayingGoodbye,
    Gone,
}

impl Node {
    pub(crate) fn is_leaving(&self) -> bool {
        self.leaving != Leaving::No
    }

    pub(crate) fn start_draining(&mut self) {
        if !self.is_leaving() {
            self.leaving = Leaving::DrainingSince(self.now);
            self.publish_own(Standing::Draining, self.roster.own().edition);
            self.hand_back_queued_tasks();
        }
    }

    pub(crate) fn tend_drain(&mut self) {
        let Leaving::DrainingSince(since) = self.leaving else { return };
        self.retire_idle_workers();
        // A silent node may be behind a cut that heals, and our copies may be the only ones.
        let nowhere_to_go = self.roster.others().next().is_none();
        let work_done = self.workers.count() == 0 && self.sealing.is_empty() || self.now - since > PATIENCE;
        if nowhere_to_go || (work_done && self.store.parts() == 0) {
            self.leave();
        }
    }

    pub(crate) fn leave(&mut self) {
        if self.leaving != Leaving::Gone {
            self.leaving = Leaving::SayingGoodbye;
            self.publish_own(Standing::Dead, self.roster.own().edition);
        }
    }

    /// Comes last in a poll, after the goodbye has been sent.
    pub(crate) fn finish_leaving(&mut self) {
        if self.leaving == Leaving::SayingGoodbye {
            self.leaving = Leaving::Gone;
            self.effects.push(Effect::Left);
        }
    }
}
