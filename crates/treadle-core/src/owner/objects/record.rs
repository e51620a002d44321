//! What is known of one record, owned or borrowed. There may be a million, so what is rare is kept out of line.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::owner::inheritance::lookup::{Heir, Lender};
use crate::owner::tasks::task::Task;
use crate::protocol::failure::Failure;
use crate::protocol::ids::{InputListId, NodeId, OperationId, Span};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::ref_counts::RefCounts;

#[derive(Debug, Default)]
pub(crate) struct Record {
    /// Refs in this process and, if it is ours, in its borrowers.
    pub refs: RefCounts,
    /// One for each table in use, loose input and long list of refs that names it. While there are any, no ref is
    /// taken off.
    pub pins: u32,
    /// Tables that name it, if only for a rerun. While there are any, it is not forgotten, though its copies may go.
    pub mentions: u32,
    pub state: State,
    /// These two matter only if a worker other than this process created it.
    pub lender: Lender,
    pub heir: Heir,
    /// Each is fired once, when the record can be used or has failed.
    pub watchers: SmallVec<[Watcher; 1]>,
    /// Until it ends, and then for as long as it could be run again.
    pub task: Option<Box<Task>>,
    pub rare: Option<Box<Rare>>,
}

#[derive(Debug, Default)]
pub(crate) struct Rare {
    /// Refs that were dropped while it was pinned.
    pub dropped: RefCounts,
    /// The refs inside each piece, which are held for as long as that piece is.
    pub nested: Vec<(u32, Vec<Span>)>,
    /// The pieces that the holders of its copies were told to drop. If it is borrowed, those that we know are gone.
    pub trimmed: RefCounts,
    pub one_copy: bool,
    /// It has been recomputed, or has let go of some of the refs inside it, so an heir's copy may be out of date.
    pub changed_since_saved: bool,
    /// If it is borrowed, what its owner has been told that we hold.
    pub registered: RefCounts,
}

#[derive(Debug, Default)]
pub(crate) enum State {
    #[default]
    Pending,
    /// Borrowed, and our node will tell us when it is ready.
    Watched,
    Value(Bytes),
    /// Ours, in our own memory. A piece that nobody holds is empty.
    Pieces(Vec<Bytes>),
    WithOwner,
    Stored(Arc<ReplicaLocations>),
    Failed(Arc<Failure>),
    /// Its copies are gone. Only a rerun of something made from it could want it again.
    Freed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Watcher {
    InputList(InputListId),
    /// One whose inputs are loose, by its serial.
    Task(u64),
    /// A wait or a get, and how many of its objects are in this record.
    OperationId(OperationId, u32),
    Feed {
        feed: u32,
        token: u64,
    },
    Subscriber(NodeId),
    /// Callers that were returned a ref to it while it was pending, and are to be sent the record.
    Heirs,
}

impl Record {
    pub fn rare(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.state, State::Pending | State::Watched)
    }

    pub fn locations(&self) -> Option<&Arc<ReplicaLocations>> {
        if let State::Stored(locations) = &self.state { Some(locations) } else { None }
    }

    /// Whether its lender has been told that we hold any of it.
    pub fn has_registered_hold(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| !rare.registered.is_empty())
    }

    pub fn has_refs_inside(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| !rare.nested.is_empty())
    }

    pub fn wants_one_copy(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.one_copy)
    }

    pub fn has_trimmed(&self, index: u32) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.trimmed.contains(index))
    }

    /// Whether the piece was dropped, from its copies or from our own memory.
    pub fn has_let_go(&self, index: u32) -> bool {
        self.has_trimmed(index) || (matches!(self.state, State::Pieces(_)) && self.piece(index).is_none())
    }

    /// Whether a rerun would bring back the pieces that were dropped. It is run only for those dropped from copies.
    pub fn can_remake_pieces(&self) -> bool {
        self.task.is_some() && !matches!(self.state, State::Pieces(_))
    }

    pub fn lacks_wanted_pieces(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.trimmed.runs().any(|(gone, _)| self.refs.overlaps(gone)))
    }

    /// Whether anyone holds a piece in this range that has not been trimmed.
    pub fn wants_kept_pieces(&self, indices: Range<u32>) -> bool {
        match self.rare.as_ref().filter(|_| self.lacks_wanted_pieces()) {
            Some(rare) => {
                self.refs.without(&rare.trimmed).iter().any(|kept| kept.start < indices.end && indices.start < kept.end)
            }
            None => self.refs.overlaps(indices),
        }
    }

    /// The piece, if it is in this process.
    pub fn piece(&self, index: u32) -> Option<&Bytes> {
        match &self.state {
            State::Value(piece) => Some(piece),
            State::Pieces(pieces) => pieces.get(index as usize).filter(|piece| !piece.is_empty()),
            _ => None,
        }
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match &self.state {
            State::Pending | State::Watched | State::Freed => None,
            State::Value(piece) => Some(Outcome::Value(piece.clone().into())),
            State::Pieces(_) | State::WithOwner => Some(Outcome::WithOwner),
            State::Stored(locations) => Some(Outcome::Stored(locations.clone())),
            State::Failed(failure) => Some(Outcome::Failed(failure.clone())),
        }
    }

    /// A borrower is not given a value that has refs inside, and reads it from its owner each time. A copy of the value
    /// would stay readable after its owner had died, when nothing would keep those refs alive.
    pub fn outcome_for_borrower(&self) -> Option<Outcome> {
        match self.state {
            State::Value(_) if self.has_refs_inside() && self.lender == Lender::Creator => Some(Outcome::WithOwner),
            _ => self.outcome(),
        }
    }
}

impl State {
    /// The bytes of values that it keeps in this process.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Value(piece) => piece.len(),
            Self::Pieces(pieces) => pieces.iter().map(Bytes::len).sum(),
            _ => 0,
        }
    }
}

impl From<Outcome> for State {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Value(piece) => Self::Value(piece.0),
            Outcome::WithOwner => Self::WithOwner,
            Outcome::Stored(locations) => Self::Stored(locations),
            Outcome::Failed(failure) => Self::Failed(failure),
        }
    }
}
