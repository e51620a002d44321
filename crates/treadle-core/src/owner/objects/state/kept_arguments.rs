//! This process's own copies of the large arguments that it has put for its tasks.
//!
//! A small argument travels with its task, and so outlasts any loss of nodes. These copies make that true of a large one too.
//! They have a budget, beyond which the oldest arguments rely on their replicas alone.
//!
//! The driver also fetches some copies that it never had, while the budget has room: see `reads/argument_copies`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::protocol::ids::RecordId;

#[derive(Debug, Default)]
pub struct KeptArguments {
    all: BTreeMap<RecordId, Bytes>,
    bytes: u64,
    pub wanted: BTreeSet<RecordId>,
}

impl KeptArguments {
    pub fn insert(&mut self, id: RecordId, piece: Bytes, budget: u64) {
        if piece.len() as u64 > budget {
            return;
        }
        self.bytes += piece.len() as u64;
        self.all.insert(id, piece);
        while self.bytes > budget {
            let (_, oldest) = self.all.pop_first().expect("the bytes are those of the pieces");
            self.bytes -= oldest.len() as u64;
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, id: RecordId) -> Option<&Bytes> {
        self.all.get(&id)
    }

    pub fn take(&mut self, id: RecordId) -> Option<Bytes> {
        self.wanted.remove(&id);
        self.all.remove(&id).inspect(|piece| self.bytes -= piece.len() as u64)
    }
}
