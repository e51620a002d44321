//! What a life knows of each of its calls and large puts, for as long as their records last.

use super::keys::Key;
use super::ledger::Entry;
use crate::Map;
use crate::owner::types::Verdict;
use crate::protocol::ids::RecordId;
use crate::ref_counts::RefCounts;

pub(super) type Notes = Map<RecordId, Note>;

#[derive(Debug)]
pub(super) struct Note {
    pub key: Option<Key>,
    /// The digest of the value, once there is one. A value with refs inside has none.
    pub digest: Option<u64>,
    /// As in [`crate::owner::Call`].
    pub is_marked: bool,
    /// How many of the task's nested refs count as inputs.
    pub nested_inputs: usize,
    pub verdict: Verdict,
    /// The driver has asked for the value.
    pub was_got: bool,
    /// The digest that the task must give, since other results were adopted on the strength of it.
    pub bound_to: Option<u64>,
    pub candidate: Option<Box<Candidate>>,
}

/// A task that is held back, because an earlier life has finished a call with its key.
#[derive(Debug)]
pub(super) struct Candidate {
    pub entry: Entry,
    /// The pieces that still exist.
    pub left: RefCounts,
    /// When it was last looked at, its inputs had the entry's digests, or were themselves matched with those.
    pub is_matched: bool,
    /// It must be adopted or run: somebody needs its value, or nobody ever will.
    pub is_due: bool,
}

impl Note {
    pub fn new(key: Option<Key>, verdict: Verdict) -> Self {
        let (digest, is_marked, nested_inputs, was_got, bound_to, candidate) = Default::default();
        Self { key, digest, is_marked, nested_inputs, verdict, was_got, bound_to, candidate }
    }

    /// The digest that the value will have if the task is adopted.
    pub fn promised_digest(&self) -> Option<u64> {
        self.candidate.as_ref().filter(|it| it.is_matched).map(|it| it.entry.digest)
    }

    pub fn is_unbound_candidate(&self) -> bool {
        self.candidate.is_some() && self.bound_to.is_none()
    }
}
