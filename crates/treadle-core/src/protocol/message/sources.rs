//! Describes what a task or a `get` reads: a list of ready records, and which piece of each record is wanted.

use std::borrow::Cow;
use std::sync::Arc;

use indexmap::{IndexMap, IndexSet};
use rustc_hash::FxBuildHasher;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::protocol::failure::Failure;
use crate::protocol::ids::{Attempt, NodeId, OwnerId, RecordId};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::striping::{Stripe, Striping};
use crate::protocol::wire::Blobs;
use crate::{Map, Set};

/// The index of the wanted piece for each entry of a [`Sources`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputIndices {
    Same(u32),
    Each(Box<[u32]>),
}

impl InputIndices {
    pub fn of(indices: impl Iterator<Item = u32> + Clone) -> Self {
        let first = indices.clone().next().unwrap_or(0);
        if indices.clone().all(|index| index == first) { Self::Same(first) } else { Self::Each(indices.collect()) }
    }

    pub fn at(&self, position: usize) -> u32 {
        match self {
            Self::Same(index) => *index,
            Self::Each(indices) => indices[position],
        }
    }
}

/// A list of ready records, each with the outcome that says where to read it. The encoding spells out each owner, striping
/// and failure only once, which leaves about 20 bytes for each record.
#[derive(Clone, Debug, Default)]
pub struct Sources(pub Vec<(RecordId, Outcome)>);

impl Sources {
    /// Returns roughly how many bytes a reader of one piece from each record will be given.
    pub fn expected_bytes(&self) -> u64 {
        let bytes = |(_, outcome): &(RecordId, Outcome)| match outcome {
            Outcome::Stored(locations) => locations.mean_piece_bytes(),
            _ => 0,
        };
        self.0.iter().map(bytes).sum()
    }

    /// Returns the size of the values and exceptions that the list itself carries. Consecutive entries that share an
    /// exception count it once, and so do entries that share a record's values.
    pub(super) fn carried_bytes(&self) -> usize {
        let (mut last_failure, mut counted) = (None, Set::default());
        let bytes = |(record, outcome): &(RecordId, Outcome)| match outcome {
            Outcome::Value(piece) => piece.len(),
            Outcome::Values(pieces) if counted.insert(*record) => pieces.bytes(),
            Outcome::Failed(failure) if last_failure.replace(Arc::as_ptr(failure)) != Some(Arc::as_ptr(failure)) => {
                if let Failure::Raised(error) = &**failure {
                    error.len()
                } else {
                    0
                }
            }
            _ => 0,
        };
        self.0.iter().map(bytes).sum()
    }
}

#[derive(Serialize, Deserialize)]
struct Compact<'a> {
    owners: Vec<OwnerId>,
    stripings: Vec<Striping>,
    failures: Vec<Arc<Failure>>,
    values: Vec<Arc<Blobs>>,
    entries: Vec<Entry<'a>>,
}

#[derive(Serialize, Deserialize)]
struct Entry<'a> {
    owner: usize,
    serial: u64,
    item: u32,
    place: Place<'a>,
}

#[derive(Serialize, Deserialize)]
enum Place<'a> {
    Stored {
        attempt: Attempt,
        pieces: u32,
        bytes: u64,
        largest_kib: u32,
        home: NodeId,
        striping: usize,
        moved: Cow<'a, [(u32, Holders)]>,
        origin: Option<Box<RecordId>>,
    },
    Failed(usize),
    Values(usize),
    Other(Cow<'a, Outcome>),
}

impl Serialize for Sources {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut owners = IndexSet::<OwnerId, FxBuildHasher>::default();
        let mut stripings = IndexSet::<&Striping, FxBuildHasher>::default();
        // Records that arrived in one list share their stripings in memory, and an address is far quicker to hash than a
        // striping.
        let mut stripings_by_address = Map::<*const Stripe, usize>::default();
        // Failures are deduplicated too, because one exception of any size can be the outcome of a million dependent
        // tasks.
        let mut failures = IndexMap::<*const Failure, &Arc<Failure>, FxBuildHasher>::default();
        let mut values = IndexMap::<*const Blobs, &Arc<Blobs>, FxBuildHasher>::default();
        let mut entries = Vec::with_capacity(self.0.len());
        for (record, outcome) in &self.0 {
            let place = match outcome {
                Outcome::Stored(locations) => {
                    let ReplicaLocations { attempt, pieces, bytes, largest_kib, home, .. } = **locations;
                    let striping = *stripings_by_address
                        .entry(locations.striping.stripes().as_ptr())
                        .or_insert_with(|| stripings.insert_full(&locations.striping).0);
                    let (moved, origin) = (Cow::Borrowed(&locations.moved[..]), locations.origin.clone());
                    Place::Stored { attempt, pieces, bytes, largest_kib, home, striping, moved, origin }
                }
                Outcome::Failed(failure) => Place::Failed(failures.insert_full(Arc::as_ptr(failure), failure).0),
                Outcome::Values(pieces) => Place::Values(values.insert_full(Arc::as_ptr(pieces), pieces).0),
                other => Place::Other(Cow::Borrowed(other)),
            };
            let owner = owners.insert_full(record.owner).0;
            entries.push(Entry { owner, serial: record.serial, item: record.item, place });
        }
        let (owners, stripings) = (owners.into_iter().collect(), stripings.into_iter().cloned().collect());
        let (failures, values) = (failures.into_values().cloned().collect(), values.into_values().cloned().collect());
        Compact { owners, stripings, failures, values, entries }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Sources {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Compact { owners, stripings, failures, values, entries } = Compact::deserialize(deserializer)?;
        let expand = |Entry { owner, serial, item, place }| {
            let outcome = match place {
                Place::Stored { attempt, pieces, bytes, largest_kib, home, striping, moved, origin } => {
                    let striping = stripings.get(striping)?.clone();
                    Outcome::Stored(Arc::new(ReplicaLocations {
                        attempt,
                        pieces,
                        bytes,
                        largest_kib,
                        home,
                        striping,
                        moved: moved.into_owned(),
                        origin,
                    }))
                }
                Place::Failed(failure) => Outcome::Failed(failures.get(failure)?.clone()),
                Place::Values(pieces) => Outcome::Values(values.get(pieces)?.clone()),
                Place::Other(outcome) => outcome.into_owned(),
            };
            Some((RecordId { owner: *owners.get(owner)?, serial, item }, outcome))
        };
        let sources: Option<_> = entries.into_iter().map(expand).collect();
        sources
            .map(Sources)
            .ok_or_else(|| D::Error::custom("an entry names an owner, striping, failure or value that is not listed"))
    }
}
