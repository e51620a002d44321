//! Keeps the tasks and actors that were lost with a node from being let loose on several more at once.
//!
//! One of them may be what killed that node. Retried side by side, they could kill the holders of both copies of an object
//! before either was replaced. So they form classes of their own, which together are given one more node every few seconds. The
//! rule only delays, and so cannot keep a task from a node that it needs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::ids::NodeId;
use crate::protocol::task::{Strategy, Template};
use crate::protocol::time::Time;

const NEXT_NODE_AFTER: Duration = Duration::from_secs(5);
/// A death that was proved at once has left no time for repairs to begin. A task that has been lost before waits for
/// `NEXT_NODE_AFTER` instead, since it is then likely to be the cause.
const FIRST_NODE_AFTER_DEATH: Duration = Duration::from_secs(1);

/// Puts a task in quarantine, because its node has died or been given up on.
pub fn quarantine(template: &mut Arc<Template>, lost: NodeId) {
    let is_repeat = match template.strategy {
        Strategy::OnNode { soft: false, .. } => return,
        strategy => matches!(strategy, Strategy::Quarantined { .. }),
    };
    Arc::make_mut(template).strategy = Strategy::Quarantined { lost, is_repeat };
}

/// Ends a task's quarantine, because an attempt has ended and left its node alive.
pub fn release_from_quarantine(template: &mut Arc<Template>) {
    if matches!(template.strategy, Strategy::Quarantined { .. }) {
        Arc::make_mut(template).strategy = Strategy::Default;
    }
}

/// One class's part in the quarantine.
#[derive(Clone, Copy, Debug)]
pub(super) struct Isolation {
    starts_at: Time,
    /// The class has queued tasks, which only a node that is not yet exposed could take.
    pub is_stranded: bool,
}

#[derive(Debug, Default)]
pub(super) struct Quarantine {
    /// The nodes that have been given any of the tasks since the latest loss, in that order.
    exposed: Vec<NodeId>,
    latest_loss: Option<NodeId>,
    next_node_at: Time,
    /// A stranded class gets the next node, or a long queue could keep it waiting for one node after another.
    pub has_stranded_class: bool,
}

impl Quarantine {
    /// Takes in a new class, if its strategy calls for that.
    pub fn admit(&mut self, strategy: Strategy, now: Time, is_dead: impl Fn(NodeId) -> bool) -> Option<Isolation> {
        let Strategy::Quarantined { lost, is_repeat } = strategy else { return None };
        if self.latest_loss.replace(lost) != Some(lost) {
            // The exposed nodes have not met these tasks. One that has only just been exposed may take them too.
            self.exposed = Vec::from_iter(self.exposed.pop().filter(|&it| it != lost && now < self.next_node_at));
            self.next_node_at = if self.exposed.is_empty() { self.next_node_at } else { now + NEXT_NODE_AFTER };
        }
        let wait = match (is_dead(lost), is_repeat) {
            (false, _) => Duration::ZERO,
            (true, false) => FIRST_NODE_AFTER_DEATH,
            (true, true) => NEXT_NODE_AFTER,
        };
        Some(Isolation { starts_at: now + wait, is_stranded: false })
    }

    pub fn is_exposed(&self, node: NodeId) -> bool {
        self.exposed.contains(&node)
    }

    pub fn may_spread(&self, now: Time, class: Isolation) -> bool {
        now >= self.next_node_at.max(class.starts_at) && (class.is_stranded || !self.has_stranded_class)
    }

    /// Of the positions of the nodes that have room, keeps those that may be given the class's tasks now. A new node comes last.
    pub fn restrict(
        &self,
        now: Time,
        class: Isolation,
        with_room: &mut VecDeque<usize>,
        node_at: impl Fn(usize) -> NodeId,
    ) {
        let new = with_room.iter().copied().find(|&it| !self.is_exposed(node_at(it)));
        with_room.retain(|&position| now >= class.starts_at && self.is_exposed(node_at(position)));
        with_room.extend(new.filter(|_| self.may_spread(now, class)));
    }

    pub fn on_placed(&mut self, now: Time, node: NodeId) {
        if !self.is_exposed(node) {
            self.exposed.push(node);
            self.next_node_at = now + NEXT_NODE_AFTER;
        }
    }
}
