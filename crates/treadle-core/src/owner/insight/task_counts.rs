//! Counting this process's tasks, and telling its node, which is whom people ask how a job is going.

use crate::owner::Owner;
use crate::protocol::job::TaskCounts;
use crate::protocol::message::OwnerToNode;

#[derive(Debug, Default)]
pub(crate) struct TaskCounter {
    pub task_counts: TaskCounts,
    told: TaskCounts,
}

impl TaskCounter {
    pub fn has_news(&self) -> bool {
        self.task_counts != self.told
    }

    pub fn tell_again(&mut self) {
        self.told = TaskCounts::default();
    }
}

impl Owner {
    /// A driver's job is listed from the start, whether or not it has any task.
    pub(crate) fn tend_task_counts(&mut self) {
        if self.id.is_driver() || self.task_counter.has_news() {
            self.introduce_job(self.node().id);
        }
        if self.task_counter.has_news() && self.transport.has_credit(self.node().id.into()) {
            self.task_counter.told = self.task_counter.task_counts;
            self.tell_own_node(OwnerToNode::TaskCounts(self.task_counter.task_counts));
        }
    }
}
