//! Keeps all the cluster's owners to one pace when they retry the work that was lost with a node.
//!
//! That work may be what killed the node. Each owner spreads its own share slowly, but different owners would choose
//! different nodes. So they all ask the same node, which opens a few nodes to all of them for a moment, and then none for a
//! while. It keeps nothing that matters for longer than that.

use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;
use crate::protocol::timing::{QUARANTINE_OPEN_FOR, QUARANTINE_STEP};

#[derive(Debug, Default)]
pub(super) struct QuarantineGate {
    opened_at: Option<Time>,
    open: Vec<NodeId>,
}

impl QuarantineGate {
    /// Returns the nodes that are open now. An owner wants as many nodes as it thinks that one step should have.
    pub fn ask(&mut self, now: Time, wanted: &[NodeId]) -> Vec<NodeId> {
        if self.opened_at.take_if(|at| now - *at >= QUARANTINE_STEP).is_some() {
            self.open.clear();
        }
        if now - *self.opened_at.get_or_insert(now) >= QUARANTINE_OPEN_FOR {
            return Vec::new();
        }
        for node in wanted {
            if self.open.len() < wanted.len() && !self.open.contains(node) {
                self.open.push(*node);
            }
        }
        self.open.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owners_that_want_different_nodes_are_given_the_same_one_in_each_step() {
        let (mut gate, [first, second]) = (QuarantineGate::default(), [1, 2].map(NodeId::from_bits));
        assert_eq!([gate.ask(Time(0), &[first]), gate.ask(Time(0), &[second])], [[first], [first]]);
        assert_eq!(gate.ask(Time(0) + QUARANTINE_OPEN_FOR, &[second]), []);
        assert_eq!(gate.ask(Time(0) + QUARANTINE_STEP, &[second]), [second]);
    }
}
