//! Injects the faults that take several steps, such as a rolling restart. Each step waits for the cluster as an
//! operator would.

use std::time::Duration;

use treadle_core::protocol::ids::{NodeId, OwnerId};
use treadle_core::protocol::time::Time;

use super::daemon::Daemon;
use super::faults::{REPAIR_TIME, SETTLING_GAP};
use super::{SimEvent, Site, World};
use crate::oracle::End;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Once every other fault has ended, a restarted node must be ready, and a draining node gone, within this time.
const STEP_LIMIT: Duration = Duration::from_secs(150);

#[derive(Debug)]
pub enum MultiStepFault {
    /// Kills this many more nodes, with time for a repair after each.
    KillSpaced { left: u32 },
    /// Kills this many more nodes, with no time for a repair.
    Churn { left: u32 },
    /// Kills this draining node, soon.
    Crash(NodeId),
    /// Restarts each node of `left`, each `SETTLING_GAP` after the node at the `awaited` site has said that it is
    /// ready.
    Restart { left: Vec<NodeId>, awaited: Option<Site>, ready_since: Option<Time> },
    /// Starts a node and drains another, `left` more times. Each round begins once the `awaited` node has left.
    Drain { left: u32, awaited: Option<NodeId> },
}

impl World {
    pub(super) fn begin_multi_step_fault(&mut self, fault: MultiStepFault) {
        self.multi_step_faults += 1;
        self.event_queue.after(POLL_INTERVAL, SimEvent::Continue(fault));
    }

    pub(super) fn continue_multi_step_fault(&mut self, fault: MultiStepFault) {
        assert!(self.oracle.time_since_faults_ended() < STEP_LIMIT, "a restart or a drain never finished: {fault:?}");
        let next = match fault {
            MultiStepFault::KillSpaced { left } => self.kill_next(left),
            MultiStepFault::Churn { left } => {
                self.kill_next(left).map(|_| (self.rng.millis(2_000..3_000), MultiStepFault::Churn { left: left - 1 }))
            }
            MultiStepFault::Crash(node) => self.crash_soon(node),
            MultiStepFault::Restart { left, awaited, ready_since } => self.restart_next(left, awaited, ready_since),
            MultiStepFault::Drain { left, awaited } => self.drain_next(left, awaited),
        };
        if let Some((delay, fault)) = next {
            return self.event_queue.after(delay, SimEvent::Continue(fault));
        }
        self.multi_step_faults -= 1;
        self.fault_ends_after(self.oracle.faults_last_for());
    }

    /// Returns the nodes that may be ended because another node would still be in service.
    fn dispensable_nodes(&self) -> Vec<NodeId> {
        let in_service = self.daemons.iter().filter(|(_, daemon)| daemon.joined && !daemon.is_draining());
        let nodes: Vec<NodeId> = in_service.map(|(&id, _)| id).collect();
        if nodes.len() > 1 { nodes } else { Vec::new() }
    }

    fn kill_next(&mut self, left: u32) -> Option<(Duration, MultiStepFault)> {
        let node = self.rng.pick(&self.dispensable_nodes())?;
        self.note(format_args!("FAULT kills {node:?}"));
        let down_for = self.kill_node(node);
        self.oracle.fault_injected(self.now() + down_for);
        (left > 1).then_some((REPAIR_TIME + SETTLING_GAP, MultiStepFault::KillSpaced { left: left - 1 }))
    }

    fn crash_soon(&mut self, node: NodeId) -> Option<(Duration, MultiStepFault)> {
        self.daemons.get(&node)?;
        if !self.rng.one_in(3) {
            return Some((POLL_INTERVAL, MultiStepFault::Crash(node)));
        }
        self.note(format_args!("FAULT kills {node:?}"));
        let down_for = self.kill_node(node);
        self.oracle.fault_injected(self.now() + down_for);
        None
    }

    fn restart_next(
        &mut self,
        mut left: Vec<NodeId>,
        awaited: Option<Site>,
        ready_since: Option<Time>,
    ) -> Option<(Duration, MultiStepFault)> {
        if let Some(site) = awaited {
            let successor = self.topology.listener(site).and_then(|listener| self.daemons.get(&listener));
            let ready_since = successor.filter(|it| self.is_ready(it)).map(|_| ready_since.unwrap_or(self.now()));
            if ready_since.is_none_or(|since| self.now() - since < SETTLING_GAP) {
                return Some((POLL_INTERVAL, MultiStepFault::Restart { left, awaited, ready_since }));
            }
        }
        let dispensable = self.dispensable_nodes();
        left.retain(|node| dispensable.contains(node));
        let node = left.pop()?;
        let (site, down_for) = (self.daemons[&node].site, self.rng.millis(100..3_000));
        self.note(format_args!("FAULT restarts {node:?}"));
        // Nothing waits after the last restart, so the next fault must treat that restart as an ordinary failure.
        self.oracle.is_restarting_in_turn = !left.is_empty() && self.oracle.time_since_faults_ended() > Duration::ZERO;
        self.oracle.previous_restart_at =
            awaited.and_then(|site| self.topology.listener(site)).map(|it| self.oracle.born_at(it));
        self.end_node(node, End::Fault);
        (self.oracle.is_restarting_in_turn, self.oracle.previous_restart_at) = (false, None);
        self.oracle.fault_injected(self.now() + down_for);
        self.event_queue.after(down_for, SimEvent::StartNode(site));
        Some((down_for, MultiStepFault::Restart { left, awaited: Some(site), ready_since: None }))
    }

    /// Whether the node is ready, in the sense that `treadle up` and the readiness probe wait for.
    fn is_ready(&self, daemon: &Daemon) -> bool {
        self.knows_everyone(daemon) && !daemon.node.report().is_catching_up
    }

    /// Whether the node has moved its replicas, and has only workers left that cannot hand over. An actor cannot be
    /// handed over. Nothing can be handed to a driver that has vanished, and that may yet come back for all that the
    /// cluster knows.
    fn must_stay(&self, node: NodeId) -> bool {
        let vanished = Vec::from_iter(self.oracle.drivers_that_ended_unseen());
        let mut workers = self.processes.keys().filter(|id| id.home == node && !id.is_driver());
        let cannot_hand_over = |&worker: &OwnerId| {
            self.oracle.has_lent_an_actor(worker)
                || self.oracle.driver_of(worker).is_some_and(|driver| vanished.contains(&driver))
        };
        let report = self.daemons[&node].node.report().drain;
        report.is_some_and(|it| it.needed_workers > 0 && it.bytes_to_move == 0) && workers.all(cannot_hand_over)
    }

    fn drain_next(&mut self, left: u32, awaited: Option<NodeId>) -> Option<(Duration, MultiStepFault)> {
        if let Some(node) = awaited.filter(|node| self.daemons.contains_key(node)) {
            // Such a drain fails, and the operator then drains no other node.
            if self.oracle.time_since_faults_ended() > STEP_LIMIT / 2 && self.must_stay(node) {
                return None;
            }
            return Some((POLL_INTERVAL, MultiStepFault::Drain { left, awaited }));
        }
        // The busiest node is chosen because a long task has probably moved there from the last drained node.
        let busiest =
            self.dispensable_nodes().into_iter().max_by_key(|id| self.daemons[id].node.report().tasks_running);
        let node = busiest.filter(|_| left > 0)?;
        self.note(format_args!("FAULT drains {node:?}"));
        let site = self.topology.add_site();
        self.start_node(site);
        self.drain(node);
        self.oracle.fault_injected(self.now());
        Some((POLL_INTERVAL, MultiStepFault::Drain { left: left - 1, awaited: Some(node) }))
    }
}
