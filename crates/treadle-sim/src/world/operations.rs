//! Faults that take several steps, each of which waits for the cluster as an operator would.

use std::time::Duration;

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::time::Time;

use super::daemon::Daemon;
use super::faults::{BREATHER, REPAIR_TIME};
use super::{Happening, Site, World};
use crate::ledger::End;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Once every other fault has ended, a restarted node must be ready, and a draining node gone, within this.
const STEP_LIMIT: Duration = Duration::from_secs(150);

#[derive(Debug)]
pub enum Operation {
    /// Kills this many more nodes, with time for a repair after each.
    KillSpaced { left: u32 },
    /// Restarts each of `left`, a breather after the node at the `awaited` site has said that it is ready.
    Restart { left: Vec<NodeId>, awaited: Option<Site>, ready_since: Option<Time> },
    /// Starts a node and drains another, this many more times, each once the `awaited` node has left.
    Drain { left: u32, awaited: Option<NodeId> },
}

impl World {
    pub(super) fn begin_operation(&mut self, operation: Operation) {
        self.operations += 1;
        self.agenda.after(LOOK_EVERY, Happening::Continue(operation));
    }

    pub(super) fn continue_operation(&mut self, operation: Operation) {
        assert!(self.ledger.calm_for() < STEP_LIMIT, "a restart or a drain never finished: {operation:?}");
        let next = match operation {
            Operation::KillSpaced { left } => self.kill_next(left),
            Operation::Restart { left, awaited, ready_since } => self.restart_next(left, awaited, ready_since),
            Operation::Drain { left, awaited } => self.drain_next(left, awaited),
        };
        if let Some((delay, operation)) = next {
            return self.agenda.after(delay, Happening::Continue(operation));
        }
        self.operations -= 1;
        self.fault_ends_after(self.ledger.faults_last_for());
    }

    /// The nodes that may be ended, because another that is in service would be left.
    fn dispensable_nodes(&self) -> Vec<NodeId> {
        let in_service = self.daemons.iter().filter(|(_, daemon)| daemon.joined && !daemon.is_draining());
        let nodes: Vec<NodeId> = in_service.map(|(&id, _)| id).collect();
        if nodes.len() > 1 { nodes } else { Vec::new() }
    }

    fn kill_next(&mut self, left: u32) -> Option<(Duration, Operation)> {
        let node = self.chance.pick(&self.dispensable_nodes())?;
        self.note(format_args!("FAULT kills {node:?}"));
        let down_for = self.kill_node(node);
        self.ledger.disturbed(self.now() + down_for);
        (left > 1).then_some((REPAIR_TIME + BREATHER, Operation::KillSpaced { left: left - 1 }))
    }

    fn restart_next(
        &mut self,
        mut left: Vec<NodeId>,
        awaited: Option<Site>,
        ready_since: Option<Time>,
    ) -> Option<(Duration, Operation)> {
        if let Some(site) = awaited {
            let successor = self.geography.tenant(site).and_then(|tenant| self.daemons.get(&tenant));
            let ready_since = successor.filter(|it| self.is_ready(it)).map(|_| ready_since.unwrap_or(self.now()));
            if ready_since.is_none_or(|since| self.now() - since < BREATHER) {
                return Some((LOOK_EVERY, Operation::Restart { left, awaited, ready_since }));
            }
        }
        let dispensable = self.dispensable_nodes();
        left.retain(|node| dispensable.contains(node));
        let node = left.pop()?;
        let (site, down_for) = (self.daemons[&node].site, self.chance.millis(100..3_000));
        self.note(format_args!("FAULT restarts {node:?}"));
        // The last restart is followed by no wait, so for whatever strikes next it is a failure like any other.
        self.ledger.is_restarting_in_turn = !left.is_empty() && self.ledger.calm_for() > Duration::ZERO;
        self.end_node(node, End::Fault);
        self.ledger.is_restarting_in_turn = false;
        self.ledger.disturbed(self.now() + down_for);
        self.agenda.after(down_for, Happening::StartNode(site));
        Some((down_for, Operation::Restart { left, awaited: Some(site), ready_since: None }))
    }

    /// What `treadle up` and the readiness probe wait for.
    fn is_ready(&self, daemon: &Daemon) -> bool {
        self.knows_everyone(daemon) && !daemon.node.report().is_catching_up
    }

    fn drain_next(&mut self, left: u32, awaited: Option<NodeId>) -> Option<(Duration, Operation)> {
        if awaited.is_some_and(|node| self.daemons.contains_key(&node)) {
            return Some((LOOK_EVERY, Operation::Drain { left, awaited }));
        }
        // The busiest node is the one that a long task has moved to.
        let busiest =
            self.dispensable_nodes().into_iter().max_by_key(|id| self.daemons[id].node.report().tasks_running);
        let node = busiest.filter(|_| left > 0)?;
        self.note(format_args!("FAULT drains {node:?}"));
        let site = self.geography.add_site();
        self.start_node(site);
        self.drain(node);
        self.ledger.disturbed(self.now());
        Some((LOOK_EVERY, Operation::Drain { left: left - 1, awaited: Some(node) }))
    }
}
