//! Keeps the tasks that were lost with a node from being let loose on several more at once.
//!
//! One of them may be what killed that node. Retried side by side, they could kill the holders of both copies of an object
//! before either was replaced. So they form a class of their own, which is given one more node every few seconds. The rule
//! only delays, and so cannot keep a task from a node that it needs.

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

#[derive(Debug)]
pub(super) struct Quarantine {
    /// The positions of the nodes that have been given any of the tasks.
    exposed: Vec<usize>,
    next_node_at: Time,
}

impl Quarantine {
    /// Returns the quarantine for a new class, if its strategy calls for one.
    pub fn of(strategy: Strategy, now: Time, is_dead: impl Fn(NodeId) -> bool) -> Option<Self> {
        let Strategy::Quarantined { lost, is_repeat } = strategy else { return None };
        let wait = match (is_dead(lost), is_repeat) {
            (false, _) => Duration::ZERO,
            (true, false) => FIRST_NODE_AFTER_DEATH,
            (true, true) => NEXT_NODE_AFTER,
        };
        Some(Self { exposed: Vec::new(), next_node_at: now + wait })
    }

    pub fn may_spread(&self, now: Time) -> bool {
        now >= self.next_node_at
    }

    /// Of the nodes that have room, keeps those that may be given the tasks now. A new node comes last.
    pub fn restrict(&self, now: Time, with_room: &mut VecDeque<usize>) {
        let new = with_room.iter().copied().find(|it| !self.exposed.contains(it)).filter(|_| self.may_spread(now));
        with_room.retain(|position| self.exposed.contains(position));
        with_room.extend(new);
    }

    pub fn on_placed(&mut self, now: Time, position: usize) {
        if !self.exposed.contains(&position) {
            self.exposed.push(position);
            self.next_node_at = now + NEXT_NODE_AFTER;
        }
    }
}
