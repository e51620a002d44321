//! Telling this process's node how many tasks the process has submitted and finished. People ask the nodes how a job is going.

use crate::owner::session::Context;
use crate::protocol::job::TaskCounts;
use crate::protocol::message::OwnerToNode;

#[derive(Debug, Default)]
pub struct TaskCountReporter {
    /// What the node was last told.
    reported: TaskCounts,
}

impl TaskCountReporter {
    pub fn has_news(&self, counts: TaskCounts) -> bool {
        counts != self.reported
    }

    /// A driver's new node has been told nothing.
    pub fn on_reattached(&mut self) {
        self.reported = TaskCounts::default();
    }

    pub fn tick(&mut self, cx: &mut Context, counts: TaskCounts) {
        let node = cx.node().id;
        // A driver's job is listed from the start, whether or not it has any task.
        if cx.is_driver() || self.has_news(counts) {
            cx.send_job(node);
        }
        if self.has_news(counts) && cx.has_credit(node) {
            self.reported = counts;
            cx.send_to_node(node, OwnerToNode::TaskCounts(counts));
        }
    }
}
