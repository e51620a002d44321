//! This process's own copies of the large arguments that its tasks were passed by value.
//!
//! A small argument travels with its task, and so outlasts any loss of nodes. These copies make that true of a large one too.
//! They have a budget. Beyond it the oldest arguments are *unkept*, and get a further copy once a finished task keeps them alive.
//!
//! The driver also fetches the arguments of the tasks that workers leave to it: see `reads/argument_copies`.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use bytes::Bytes;

use crate::Map;
use crate::protocol::ids::RecordId;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;

#[derive(Debug, Default)]
pub struct KeptArguments {
    all: BTreeMap<RecordId, Bytes>,
    bytes: u64,
    pub wanted: BTreeSet<RecordId>,
    /// Each has whether its further copy has been asked for.
    unkept: Map<RecordId, bool>,
    reviews: Vec<(Time, RecordId)>,
    /// The replicas of the arguments that a worker has restored. They stay until the argument is freed, because they are all that its
    /// heirs know of if the worker exits or dies just then.
    pub former: Map<RecordId, Arc<ReplicaLocations>>,
}

impl KeptArguments {
    pub fn insert(&mut self, now: Time, id: RecordId, piece: Bytes, budget: u64) {
        if piece.len() as u64 > budget {
            return self.insert_unkept(now, id);
        }
        self.bytes += piece.len() as u64;
        self.all.insert(id, piece);
        while self.bytes > budget {
            let (oldest, piece) = self.all.pop_first().expect("the bytes are those of the pieces");
            self.bytes -= piece.len() as u64;
            self.insert_unkept(now, oldest);
        }
    }

    pub fn insert_unkept(&mut self, review_at: Time, id: RecordId) {
        self.unkept.insert(id, false);
        self.reviews.push((review_at, id));
    }

    /// Does nothing unless this record is an unkept argument with no further copy.
    pub fn review_at(&mut self, time: Time, id: RecordId) {
        if !self.unkept.is_empty() && self.unkept.get(&id) == Some(&false) {
            self.reviews.push((time, id));
        }
    }

    /// Returns the arguments whose further copies the caller must now ask for.
    pub fn take_due(&mut self, now: Time, is_kept_for_reruns: impl Fn(RecordId) -> bool) -> Vec<RecordId> {
        let due = self.reviews.extract_if(.., |(time, _)| *time <= now).map(|(_, id)| id);
        let is_first = |id: &RecordId| self.unkept.get_mut(id).is_some_and(|asked| !mem::replace(asked, true));
        due.filter(|&id| is_kept_for_reruns(id)).filter(is_first).collect()
    }

    pub fn is_argument(&self, id: RecordId) -> bool {
        self.all.contains_key(&id) || self.unkept.contains_key(&id)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, id: RecordId) -> Option<&Bytes> {
        self.all.get(&id)
    }

    pub fn take(&mut self, id: RecordId) -> Option<Bytes> {
        self.wanted.remove(&id);
        if !self.unkept.is_empty() {
            self.unkept.remove(&id);
        }
        self.all.remove(&id).inspect(|piece| self.bytes -= piece.len() as u64)
    }
}
