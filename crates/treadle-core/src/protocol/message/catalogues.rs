//! What processes say to each other in order to publish a value, or to look one up.

use serde::{Deserialize, Serialize};

use super::sources::Sources;
use super::work::RefsByPiece;
use crate::protocol::ids::{OperationId, RecordId};
use crate::protocol::outcome::Outcome;
use crate::protocol::publishing::{Indices, Root, VersionId};

/// The records that a published value refers to, directly or through others, under the ids that the publisher knew them by.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalogue {
    /// Each is `Stored`, or else has its pieces here as `Values`.
    pub records: Sources,
    /// For each of those records, the pieces that are published and the refs inside them.
    pub contents: Vec<(Indices, RefsByPiece)>,
}

impl Catalogue {
    pub fn objects(&self) -> u64 {
        self.contents.iter().map(|(indices, _)| count(indices)).sum()
    }

    /// The size of one copy of the stored pieces. Those of one record are taken to be all of one size.
    pub fn bytes(&self) -> u64 {
        let bytes = |((_, outcome), (indices, _)): (&(_, Outcome), &(Indices, _))| match outcome {
            Outcome::Stored(locations) => locations.mean_piece_bytes() * count(indices),
            _ => 0,
        };
        self.records.0.iter().zip(&self.contents).map(bytes).sum()
    }
}

fn count(indices: &Indices) -> u64 {
    indices.iter().map(|it| it.len() as u64).sum()
}

/// What only an owner knows of some ready records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Description {
    /// A record is left out if it has no outcome just now.
    pub records: Sources,
    pub nested: Vec<(RecordId, RefsByPiece)>,
    /// One of them stands for an actor or a placement group.
    pub has_actor: bool,
}

/// A version that a job's driver has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenVersion {
    /// The job's id for the version's root. The catalogue's records have the serials that follow.
    pub root: RecordId,
    /// The driver has been given the catalogue.
    pub is_adopted: bool,
    /// Every piece that the driver knows of was pinned for the job, with all its copies.
    pub is_whole: bool,
}

impl OpenVersion {
    pub fn record(self, position: usize) -> RecordId {
        RecordId { serial: self.root.serial + 1 + position as u64, ..self.root }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Publishing {
    /// From a publisher to the owner of these records. Answered by `Described`.
    Describe(OperationId, Vec<RecordId>),
    Described(OperationId, Description),
    /// From any process to its driver. Answered by `Opened`.
    Open(OperationId, VersionId, Root),
    /// From a process that has a ref to the version's root. The catalogue's `Values` and inner refs are in the job's own ids.
    /// Answered by `Opened`.
    Adopt(OperationId, VersionId, Catalogue),
    /// The driver has counted one ref to the root for the asker.
    Opened(OperationId, OpenVersion),
}

impl Publishing {
    pub(super) fn sources(&self) -> Option<&Sources> {
        match self {
            Self::Described(_, Description { records, .. }) | Self::Adopt(.., Catalogue { records, .. }) => {
                Some(records)
            }
            Self::Describe(..) | Self::Open(..) | Self::Opened(..) => None,
        }
    }
}
