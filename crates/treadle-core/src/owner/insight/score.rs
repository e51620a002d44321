//! Counting this process's tasks, and telling its node, which is whom people ask how a job is going.

use crate::job::Score;
use crate::message::OwnerToNode;
use crate::owner::Owner;

#[derive(Debug, Default)]
pub(crate) struct Scoring {
    pub score: Score,
    told: Score,
}

impl Scoring {
    pub fn has_news(&self) -> bool {
        self.score != self.told
    }

    pub fn tell_again(&mut self) {
        self.told = Score::default();
    }
}

impl Owner {
    /// A driver's job is listed from the start, whether or not it has any task.
    pub(crate) fn tend_score(&mut self) {
        if self.id.is_driver() || self.scoring.has_news() {
            self.introduce_job(self.node().id);
        }
        if self.scoring.has_news() && self.transport.has_credit(self.node().id.into()) {
            self.scoring.told = self.scoring.score;
            self.tell_own_node(OwnerToNode::Score(self.scoring.score));
        }
    }
}
