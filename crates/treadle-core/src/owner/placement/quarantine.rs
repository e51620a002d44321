//! Keeps the tasks and actors that were lost with a node from being let loose on several more at once.
//!
//! One of them may be what killed that node. Retried side by side, they could kill the holders of both copies of an object
//! before either was replaced. So they form classes of their own, which together are given one more node every few seconds. The
//! rule only delays, and so cannot keep a task from a node that it needs.
//!
//! Other owners may have lost such tasks too, so each further node must also be one that `node/quarantine_gate` has opened.
//!
//! After a wave, each step is a third as many nodes as were lost. If the tasks did cause the wave, the next is then a third of its
//! size, and all that follow destroy an eighth as many objects as it did.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::Set;
use crate::protocol::ids::NodeId;
use crate::protocol::task::{Strategy, Template};
use crate::protocol::time::Time;
use crate::protocol::timing::{QUARANTINE_STEP, TICK};

const LOST_MACHINES_FOR_EACH_NODE: usize = 3;
/// A death that was proved at once, or a mere suspicion, has left no time for repairs to begin. A task that has been lost before waits for
/// `QUARANTINE_STEP` instead, since it is then likely to be the cause.
const FIRST_NODE_AFTER_DEATH: Duration = Duration::from_secs(1);

/// Puts a task in quarantine, because its node has died or fallen silent.
pub fn quarantine(template: &mut Arc<Template>, lost: NodeId) {
    let is_repeat = match template.strategy {
        Strategy::OnNode { soft: false, .. } => return,
        Strategy::Quarantined { lost: earlier, .. } if earlier == lost => return,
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

/// What this owner knows of the gate.
#[derive(Debug, Default)]
pub(super) struct GateView {
    open: Vec<NodeId>,
    open_until: Time,
    ask_again_at: Time,
    /// The node that has yet to answer, and when it was asked.
    unanswered: Option<(NodeId, Time)>,
}

impl GateView {
    /// A gate that does not answer holds up nothing for longer than a step.
    pub fn is_open(&self, now: Time, node: NodeId) -> bool {
        (now < self.open_until && self.open.contains(&node))
            || self.unanswered.is_some_and(|(_, at)| (QUARANTINE_STEP..2 * QUARANTINE_STEP).contains(&(now - at)))
    }

    /// Returns whether to ask the gate now.
    pub fn begin_asking(&mut self, now: Time, gate: NodeId) -> bool {
        let is_awaited = self.unanswered.is_some_and(|(node, at)| node == gate && now - at < 2 * QUARANTINE_STEP);
        let is_due = now >= self.ask_again_at && !is_awaited;
        if is_due {
            (self.unanswered, self.ask_again_at) = (Some((gate, now)), now + TICK / 2);
        }
        is_due
    }

    pub fn on_answer(&mut self, now: Time, open: Vec<NodeId>) {
        (self.open, self.open_until, self.unanswered) = (open, now + 2 * TICK, None);
    }
}

#[derive(Debug, Default)]
pub(super) struct Quarantine {
    /// The nodes that have been given any of the tasks since the latest loss, in that order.
    exposed: Vec<NodeId>,
    latest_loss: Option<NodeId>,
    /// The machines that were lost within `QUARANTINE_STEP` of the first of them.
    wave: Set<u32>,
    wave_ends_at: Time,
    /// When the next step begins, and how many nodes the present one has exposed after its first.
    next_node_at: Time,
    further_nodes: usize,
    /// A stranded class gets the next node, or a long queue could keep it waiting for one node after another.
    pub has_stranded_class: bool,
}

impl Quarantine {
    /// Takes in a new class, if its strategy calls for that.
    pub fn admit(&mut self, strategy: Strategy, now: Time, is_fresh: impl Fn(NodeId) -> bool) -> Option<Isolation> {
        let Strategy::Quarantined { lost, is_repeat } = strategy else { return None };
        let is_new_loss = self.latest_loss.replace(lost) != Some(lost);
        if is_new_loss && now >= self.wave_ends_at {
            (self.wave, self.wave_ends_at) = (Set::default(), now + QUARANTINE_STEP);
        }
        self.wave.insert(lost.machine());
        if is_new_loss && self.nodes_in_a_step() == 1 {
            // The exposed nodes have not met these tasks. One that has only just been exposed may take them too.
            self.exposed = Vec::from_iter(self.exposed.pop().filter(|&it| it != lost && now < self.next_node_at));
            self.next_node_at = if self.exposed.is_empty() { self.next_node_at } else { now + QUARANTINE_STEP };
        }
        let wait = match (is_fresh(lost), is_repeat) {
            (false, _) => Duration::ZERO,
            (true, false) => FIRST_NODE_AFTER_DEATH,
            (true, true) => QUARANTINE_STEP,
        };
        Some(Isolation { starts_at: now + wait, is_stranded: false })
    }

    pub fn is_exposed(&self, node: NodeId) -> bool {
        self.exposed.contains(&node)
    }

    pub fn nodes_in_a_step(&self) -> usize {
        (self.wave.len() / LOST_MACHINES_FOR_EACH_NODE).max(1)
    }

    pub fn may_spread(&self, now: Time, class: Isolation) -> bool {
        (now >= self.next_node_at || 1 + self.further_nodes < self.nodes_in_a_step())
            && now >= class.starts_at
            && (class.is_stranded || !self.has_stranded_class)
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
            self.further_nodes += 1;
            if now >= self.next_node_at {
                (self.next_node_at, self.further_nodes) = (now + QUARANTINE_STEP, 0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_after_a_wave_exposes_a_third_as_many_nodes_as_it_took() {
        for (machines, step) in [(1, 1), (5, 1), (10, 3), (40, 13)] {
            let mut quarantine = Quarantine::default();
            let lose = |nth| {
                quarantine
                    .admit(Strategy::Quarantined { lost: NodeId::new(nth, 0), is_repeat: false }, Time(0), |_| false)
            };
            let classes = Vec::from_iter((0..machines).filter_map(lose));
            for second in 0..12 {
                let (now, node_at) = (Time(0) + Duration::from_secs(second), |nth| NodeId::new(100 + nth as u32, 0));
                for &class in &classes {
                    let mut with_room = VecDeque::from_iter(0..100);
                    quarantine.restrict(now, class, &mut with_room, node_at);
                    with_room.into_iter().for_each(|position| quarantine.on_placed(now, node_at(position)));
                }
                assert_eq!(quarantine.exposed.len() as u64, step * (1 + second / 5));
            }
        }
    }
}
