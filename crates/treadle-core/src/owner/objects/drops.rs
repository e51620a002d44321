//! Telling holders to drop their copies. A record that is striped over many nodes waits for the next tick, so that the
//! end of a shuffle costs each node a packet or two, and not one for every record.

use std::sync::Arc;

use crate::ids::{RecordId, Version};
use crate::message::OwnerToNode;
use crate::owner::Owner;
use crate::seal::Seal;

const WAIT_FROM_STRIPES: u32 = 8;

#[derive(Debug, Default)]
pub(crate) struct Drops {
    waiting: Vec<(Version, Arc<Seal>)>,
    due: Vec<(Version, Arc<Seal>)>,
}

impl Drops {
    pub fn tick(&mut self) {
        self.due.append(&mut self.waiting);
    }

    pub fn needs_ticks(&self) -> bool {
        !self.waiting.is_empty()
    }
}

impl Owner {
    /// No later attempt has the same version, so it does not matter what overtakes this.
    pub(crate) fn drop_copies(&mut self, id: RecordId, seal: Arc<Seal>) {
        if seal.stripes() < WAIT_FROM_STRIPES {
            self.send_drops(seal.version(id), &seal);
        } else {
            self.drops.waiting.push((seal.version(id), seal));
        }
    }

    pub(crate) fn drop_one_records_copies(&mut self) -> bool {
        self.drops.due.pop().map(|(version, seal)| self.send_drops(version, &seal)).is_some()
    }

    fn send_drops(&mut self, version: Version, seal: &Seal) {
        seal.all_holders().into_iter().for_each(|node| self.tell_node(node, OwnerToNode::Drop(version)));
    }
}
