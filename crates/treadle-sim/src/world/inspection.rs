//! Inspects stores, owners and packets, so that the oracle knows what is true and not only what programs are told.
//!
//! Nothing here changes a node or a process, or draws a random number, so inspecting more often never changes a run.

use treadle_core::Map;
use treadle_core::node::Extent;
use treadle_core::protocol::frame::{Frame, Packet};
use treadle_core::protocol::ids::{AttemptId, Endpoint, NodeId, RecordId};
use treadle_core::protocol::message::{Inheritance, OwnerToOwner};
use treadle_core::protocol::message::{Message, NodeToOwner, OwnerToNode};
use treadle_core::protocol::outcome::Outcome;
use treadle_core::protocol::piece;
use treadle_core::protocol::room::RoomVerdict;

use super::World;
use crate::oracle::{Inventory, Replica};
use crate::plan::Fault;

impl World {
    /// Tells the oracle what every owner has recorded, and which replicas every node has.
    pub(super) fn observe(&mut self) {
        let mut recorded_locations = Map::default();
        for record in self.oracle.records() {
            // The job's driver inherits what a dead worker had saved.
            let recorded_by = |owner| self.processes.get(&owner).map(|it| it.owner.recorded_outcome(record));
            let inherited =
                || recorded_by(self.oracle.driver_of(record.owner)?)?.filter(|it| !matches!(it, Outcome::Failed(_)));
            if let Some(outcome) = recorded_by(record.owner).unwrap_or_else(inherited) {
                self.oracle.owner_has_recorded(record, &outcome);
                if let Outcome::Stored(locations) = outcome {
                    recorded_locations.insert(locations.attempt_id(record), locations);
                }
            }
        }
        let may_be_damaged = self.injected_faults.contains(&Fault::FlipByte);
        let (mut inventory, mut stored_bytes) = (Inventory::default(), Map::default());
        for (&node, daemon) in &self.daemons {
            for (attempt_id, index, extent) in daemon.node.stored_pieces() {
                let bytes = daemon.disk.read(&extent).expect("a store lists only files that it has written");
                *stored_bytes.entry(attempt_id.record.owner).or_default() += bytes.len() as u64;
                let intact = !may_be_damaged || piece::open(&bytes, attempt_id.record.object(index)).is_some();
                let listed = recorded_locations
                    .get(&attempt_id)
                    .is_none_or(|locations| locations.holders_of(index).contains(&node));
                let replica = Replica { node, listed, on_disk: matches!(extent, Extent::Disk { .. }), intact };
                inventory.entry((attempt_id, index)).or_default().push(replica);
            }
        }
        self.oracle.take_inventory(inventory);
        self.oracle.note_stored_bytes(stored_bytes);
    }

    /// Tells the oracle of the attempts that an owner is sending in this frame, and of the records that it acknowledges.
    pub(super) fn observe_messages(&mut self, frame: &Frame) {
        let Frame::Packet(Packet { from: Endpoint::Owner(owner), to, messages: Some(messages), .. }) = frame else {
            return;
        };
        for message in messages.iter() {
            match (message, *to) {
                (Message::OwnerToNode(OwnerToNode::RunTasks { batch, specs }), Endpoint::Node(node)) => {
                    for spec in specs {
                        let record = RecordId { owner: *owner, serial: spec.serial, item: 0 };
                        let made = batch.template.stored_as(AttemptId { record, attempt: spec.attempt });
                        self.oracle.note_if_replacement(record, made.record);
                        self.oracle.dispatched(made.record, made.attempt, node);
                        // An input may be saved, read and freed between two inspections.
                        if self.oracle.has_unseen_inputs(made.record) {
                            self.observe();
                        }
                    }
                }
                (Message::OwnerToOwner(OwnerToOwner::CancelLeftovers(rerun)), _) => {
                    self.oracle.leftovers_cancelled(rerun.record)
                }
                (Message::OwnerToOwner(OwnerToOwner::Inheritance(Inheritance::StandbyAccepted(records))), _) => {
                    records.clone().unfold().into_iter().for_each(|record| self.oracle.acknowledged(*owner, record));
                }
                _ => {}
            }
        }
    }
}

/// Whether a node says in this frame that its disk is full.
pub(super) fn asks_for_room(frame: &Frame) -> bool {
    let Frame::Packet(Packet { messages: Some(messages), .. }) = frame else { return false };
    messages.iter().any(|message| matches!(message, Message::NodeToOwner(NodeToOwner::DiskFull { .. })))
}

/// Lists what this node rules in the frame on a process's claim to room.
pub(super) fn room_verdicts(frame: &Frame, node: NodeId) -> impl Iterator<Item = &RoomVerdict> {
    let messages = match frame {
        Frame::Packet(packet) if packet.from == node.into() => packet.messages.as_ref(),
        _ => None,
    };
    messages.into_iter().flat_map(|it| it.iter()).filter_map(|message| match message {
        Message::NodeToOwner(NodeToOwner::RoomVerdict(verdict)) => Some(&**verdict),
        _ => None,
    })
}
