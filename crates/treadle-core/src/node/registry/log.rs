//! Raft's storage: the table, and the tail of the log. It is only in memory. A node that restarts has a new id, so no voter
//! can forget what it has promised, and no old disk is ever believed.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::table::Table;
use crate::protocol::ids::NodeId;

/// A follower that is further behind than this is sent the whole table.
const KEPT_BYTES: usize = 2 << 20;

#[derive(Debug, Default)]
pub(super) struct Log {
    /// The table and the configuration are as of the index `applied`.
    pub table: Table,
    pub configuration: ConfState,
    /// The index of the latest change to the configuration.
    pub configured_at: u64,
    pub applied: u64,
    /// The index and the term of the entry before the first that is kept.
    compacted: (u64, u64),
    entries: VecDeque<Entry>,
    bytes: usize,
}

/// Raft reserves the id 0, which a node of a simulation may have.
pub(super) fn raft_id(node: NodeId) -> u64 {
    !node.bits()
}

pub(super) fn node_id(raft_id: u64) -> NodeId {
    NodeId::from_bits(!raft_id)
}

fn size(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

impl Log {
    /// The log begins compacted, so that every later member is sent the table.
    pub fn founded_by(founder: NodeId, table: Table) -> Self {
        let configuration = ConfState::from(([raft_id(founder)], []));
        Self { table, configuration, configured_at: 1, applied: 1, compacted: (1, 1), ..Self::default() }
    }

    fn position(&self, index: u64) -> usize {
        (index - self.compacted.0 - 1) as usize
    }

    pub fn unapplied(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.position(self.applied + 1)..)
    }

    pub fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        self.bytes -= self.entries.drain(self.position(first.index)..).map(|it| size(&it)).sum::<usize>();
        self.bytes += entries.iter().map(size).sum::<usize>();
        self.entries.extend(entries);
    }

    pub fn compact(&mut self) {
        while self.bytes > KEPT_BYTES && self.compacted.0 < self.applied {
            let entry = self.entries.pop_front().expect("an applied entry is kept until it is compacted");
            self.bytes -= size(&entry);
            self.compacted = (entry.index, entry.term);
        }
    }

    pub fn restore(&mut self, snapshot: &Snapshot) {
        let (table, configured_at) = postcard::from_bytes(&snapshot.data).expect("the leader has encoded its table");
        let about = snapshot.get_metadata();
        let (configuration, compacted) = (about.get_conf_state().clone(), (about.index, about.term));
        *self = Self { table, configuration, configured_at, applied: about.index, compacted, ..Self::default() };
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (commit, term) = self.compacted;
        Ok(RaftState::new(HardState { term, commit, ..HardState::default() }, self.configuration.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        most: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.compacted.0 {
            return Err(StorageError::Compacted.into());
        }
        let mut entries = self.entries.range(self.position(low)..self.position(high)).cloned().collect();
        raft::util::limit_size(&mut entries, most.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.compacted {
            (last, _) if index < last => Err(StorageError::Compacted.into()),
            (last, term) if index == last => Ok(term),
            _ => Ok(self.entries.get(self.position(index)).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.0 + self.entries.len() as u64)
    }

    fn snapshot(&self, _least_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let data = postcard::to_stdvec(&(&self.table, self.configured_at)).expect("a table can be encoded");
        let mut snapshot = Snapshot { data: data.into(), ..Snapshot::default() };
        let about = snapshot.mut_metadata();
        (about.index, about.term) = (self.applied, self.term(self.applied)?);
        about.set_conf_state(self.configuration.clone());
        Ok(snapshot)
    }
}
