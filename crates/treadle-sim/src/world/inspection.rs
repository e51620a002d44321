//! Looking into stores, owners and packets, so that the ledger knows what is true and not only what programs are told.
//!
//! Nothing here changes any party or draws a random number, so looking more often never changes how a seed goes.

use treadle_core::frame::{Frame, Packet};
use treadle_core::ids::{Party, RecordId, Version};
use treadle_core::message::{Message, OwnerToNode};
use treadle_core::node::Extent;
use treadle_core::outcome::Outcome;
use treadle_core::{Map, Set, piece};

use super::World;
use crate::ledger::{Inventory, Replica};
use crate::plan::Fault;

impl World {
    /// Tells the ledger what every owner has recorded, and which replicas every node has.
    pub(super) fn observe(&mut self) {
        let mut seals = Map::default();
        for record in self.ledger.records() {
            // The job's driver inherits what a dead worker had saved.
            let recorded_by = |owner| self.processes.get(&owner).map(|it| it.owner.recorded_outcome(record));
            let inherited =
                || recorded_by(self.ledger.driver_of(record.owner)?)?.filter(|it| !matches!(it, Outcome::Failed(_)));
            if let Some(outcome) = recorded_by(record.owner).unwrap_or_else(inherited) {
                self.ledger.owner_has_recorded(record, &outcome);
                if let Outcome::Stored(seal) = outcome {
                    seals.insert(seal.version(record), seal);
                }
            }
        }
        let may_be_damaged = self.struck.contains(&Fault::FlipByte);
        let mut inventory = Inventory::default();
        for (&node, daemon) in &self.daemons {
            // The pieces of one result that a node holds are one replica, which is damaged if any of them is.
            let is_damaged = |(version, index, extent): &(Version, u32, Extent)| {
                let bytes = daemon.disk.read(extent).expect("a store lists only files that it has written");
                piece::open(&bytes, version.record.object(*index)).is_none()
            };
            let suspects = daemon.node.stored_pieces().filter(|_| may_be_damaged);
            let damaged: Set<Version> = suspects.filter(is_damaged).map(|(version, ..)| version).collect();
            for (version, index, extent) in daemon.node.stored_pieces() {
                let intact = !damaged.contains(&version);
                let listed = seals.get(&version).is_none_or(|seal| seal.holders(seal.stripe_of(index)).contains(&node));
                let replica = Replica { node, listed, on_disk: matches!(extent, Extent::Disk { .. }), intact };
                inventory.entry((version, index)).or_default().push(replica);
            }
        }
        self.ledger.take_inventory(inventory);
    }

    /// Tells the ledger of the attempts that an owner is sending to a node in this frame.
    pub(super) fn observe_dispatches(&mut self, frame: &Frame) {
        let Frame::Packet(Packet {
            from: Party::Owner(owner), to: Party::Node(node), messages: Some(messages), ..
        }) = frame
        else {
            return;
        };
        for message in messages.iter() {
            let Message::OwnerToNode(OwnerToNode::Run { orders, .. }) = message else { continue };
            for order in orders {
                self.ledger.dispatched(RecordId { owner: *owner, serial: order.serial, item: 0 }, order.attempt, *node);
            }
        }
    }
}
