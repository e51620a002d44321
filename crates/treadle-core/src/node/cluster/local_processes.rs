//! The processes whose link to the cluster is this node: its workers, and the drivers that are attached to it.
//!
//! A driver whose link has closed stays listed until it dies or attaches elsewhere, because a closed link is only
//! silence.

use crate::node::context::Context;
use crate::node::event::Effect;
use crate::protocol::frame::{Frame, HealthReport};
use crate::protocol::ids::{Endpoint, NodeId, OwnerId};
use crate::protocol::member::{Health, Isolation};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(crate) struct LocalProcesses {
    /// The processes that are attached to this node, or were last attached to it.
    last_attached_here: Map<OwnerId, LocalProcess>,
    /// The workers that have been started and have not exited, whether or not they have attached.
    started_workers: Set<OwnerId>,
}

#[derive(Debug, Default)]
struct LocalProcess {
    /// How many times a driver had tried to attach to another node before it attached to this one.
    moves: u32,
    is_attached: bool,
    /// The unhealthy endpoints in the last health report that the process was sent. The process may stop asking, so it
    /// must be told when they recover.
    last_report: Vec<(Endpoint, Health)>,
    /// What the process last said that it depends on, which includes the holders of its objects.
    watching: Vec<Endpoint>,
}

impl LocalProcesses {
    pub fn is_empty(&self) -> bool {
        self.last_attached_here.is_empty()
    }

    pub fn is_attached(&self, owner: OwnerId) -> bool {
        self.last_attached_here.get(&owner).is_some_and(|process| process.is_attached)
    }

    /// Returns whether the process is one of this node's workers, or a driver that was last attached to this node.
    pub fn is_hosted(&self, owner: OwnerId) -> bool {
        self.last_attached_here.contains_key(&owner) || self.is_started_worker(owner)
    }

    pub fn is_started_worker(&self, owner: OwnerId) -> bool {
        self.started_workers.contains(&owner)
    }

    pub fn last_attached_here(&self) -> impl Iterator<Item = OwnerId> {
        self.last_attached_here.keys().copied()
    }

    pub fn was_watching(&self, owner: OwnerId, endpoint: Endpoint) -> bool {
        self.last_attached_here.get(&owner).is_some_and(|process| process.watching.contains(&endpoint))
    }

    pub(super) fn was_watching_another_node(&self, owner: OwnerId, than: NodeId) -> bool {
        let is_another_node = |endpoint: &Endpoint| matches!(*endpoint, Endpoint::Node(node) if node != than);
        self.last_attached_here.get(&owner).is_some_and(|process| process.watching.iter().any(is_another_node))
    }

    pub(super) fn note_watching(&mut self, owner: OwnerId, watching: &[Endpoint]) {
        if let Some(process) = self.last_attached_here.get_mut(&owner) {
            watching.clone_into(&mut process.watching);
        }
    }

    /// Sends a frame to a process. The frame is dropped if the process is not attached.
    pub fn send(&self, ctx: &mut Context, owner: OwnerId, frame: Frame) {
        if self.is_attached(owner) {
            ctx.emit(Effect::Send { link: owner.into(), frame });
        }
    }

    /// Tells the drivers that are attached here to move to another node, as an isolated node does.
    pub fn send_drivers_away(&self, ctx: &mut Context) {
        for (driver, _) in self.drivers() {
            self.send(ctx, driver, Frame::NodeIsolated { isolation: Isolation::Leaving, is_degraded: false });
        }
    }

    pub(super) fn attached_drivers(&self) -> usize {
        self.last_attached_here.iter().filter(|(owner, process)| owner.is_driver() && process.is_attached).count()
    }

    /// Lists the drivers that were last attached to this node, each with its count of moves.
    pub(super) fn drivers(&self) -> impl Iterator<Item = (OwnerId, u32)> {
        self.last_attached_here.iter().filter(|(owner, _)| owner.is_driver()).map(|(&owner, it)| (owner, it.moves))
    }

    pub(super) fn add_started_worker(&mut self, worker: OwnerId) {
        self.started_workers.insert(worker);
    }

    pub(super) fn remove_started_worker(&mut self, worker: OwnerId) {
        self.started_workers.remove(&worker);
    }

    pub(super) fn attach(&mut self, owner: OwnerId, moves: u32) {
        let process = self.last_attached_here.entry(owner).or_default();
        (process.moves, process.is_attached) = (moves, true);
    }

    pub(super) fn detach(&mut self, owner: OwnerId) {
        self.last_attached_here.entry(owner).and_modify(|process| process.is_attached = false);
    }

    pub(super) fn remove(&mut self, owner: OwnerId) {
        self.last_attached_here.remove(&owner);
    }

    /// Removes a driver if `moves` shows that it has attached elsewhere since it attached here. Returns whether it did.
    pub(super) fn remove_if_moved(&mut self, driver: OwnerId, moves: u32) -> bool {
        self.last_attached_here.get(&driver).is_some_and(|process| process.moves < moves)
            && self.last_attached_here.remove(&driver).is_some()
    }

    pub(super) fn note_report_sent(&mut self, owner: OwnerId, report: &HealthReport) {
        if let Some(process) = self.last_attached_here.get_mut(&owner) {
            process.last_report = report.iter().map(|peer| (peer.endpoint, peer.health)).collect();
        }
    }

    /// Lists the attached processes that believe some endpoint to be unhealthy, each with what it believes.
    pub(super) fn with_unhealthy_peers(&self) -> impl Iterator<Item = (OwnerId, &[(Endpoint, Health)])> {
        let processes = self.last_attached_here.iter().filter(|(_, it)| it.is_attached && !it.last_report.is_empty());
        processes.map(|(&owner, process)| (owner, process.last_report.as_slice()))
    }
}
