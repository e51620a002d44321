//! A worker's side of cancelling: stopping a task that it has been sent, and the tasks that that one has submitted.

use super::work::Running;
use crate::owner::{Effect, Owner};
use crate::protocol::failure::Failure;
use crate::protocol::ids::{AttemptId, RecordId};
use crate::protocol::message::{AttemptReport, AttemptResult, ChildPolicy, OwnerToNode};
use crate::protocol::task::{Kind, Returns};

impl Owner {
    /// Notes a child of a running task, and returns its depth.
    pub(crate) fn adopt(&mut self, parent: RecordId, child: RecordId) -> u16 {
        let Some(Running { children, depth, .. }) = self.work.running.get_mut(&parent) else { return 1 };
        if children.len() == children.capacity() {
            children.retain(|child| self.records.get(child).is_some_and(|record| record.is_pending()));
            children.reserve(children.len());
        }
        children.extend((!self.actors.is_alive(child)).then_some(child));
        depth.saturating_add(1)
    }

    pub(crate) fn on_interrupt(&mut self, attempt_id: AttemptId, children: ChildPolicy) {
        let task = attempt_id.record;
        if let Some(position) = self.work.queue.iter().position(|(.., queued)| queued.attempt_id == attempt_id) {
            self.work.queue.remove(position);
            self.tell_own_node(OwnerToNode::AttemptEnded(AttemptReport::new(
                attempt_id,
                AttemptResult::failed(Failure::Cancelled { task }),
            )));
        } else if let Some(running) = self.work.running.get_mut(&task).filter(|it| it.attempt == attempt_id.attempt) {
            self.effects.push(Effect::Interrupt(task));
            if running.kind == Kind::Function {
                self.work.interrupted.insert(task, 0);
            }
            running.abandoned |= children == ChildPolicy::Unwanted;
            if children == ChildPolicy::Cancelled {
                running.children.clone().into_iter().for_each(|child| _ = self.stop(child, false, children));
            }
        }
    }

    /// A signal that lands just before a sleep begins does not end it. So it is repeated, ever more rarely.
    pub(crate) fn interrupt_again(&mut self) {
        for (&task, ticks) in &mut self.work.interrupted {
            *ticks += 1;
            self.effects.extend(ticks.is_power_of_two().then_some(Effect::Interrupt(task)));
        }
    }

    /// The latest first, since stopping a task lets go of its inputs.
    pub(super) fn stop_if_unwanted(&mut self, tasks: &[RecordId]) {
        for &id in tasks.iter().rev() {
            let unheld = self.records.get(&id).is_some_and(|record| record.refs.is_empty());
            if unheld && self.task(id).is_some_and(|task| task.template.returns != Returns::Stream) {
                _ = self.stop(id, false, ChildPolicy::Unwanted);
            }
        }
    }
}
