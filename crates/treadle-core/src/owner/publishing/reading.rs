//! A version that a job has looked up. The driver owns a record for each of the version's records, whichever process asked, so
//! all the job's lookups give the same refs, and the nodes know one reader for the whole job.
//!
//! The job keeps the whole version until nothing refers to any part of it.

use std::sync::Arc;

use super::copies::Copies;
use super::round::{Round, tell_all};
use crate::owner::objects::{Objects, RecordState};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::ids::{OperationId, OwnerId, RecordId, Span};
use crate::protocol::message::{Catalogue, OpenVersion, OwnerToOwner, Publishing};
use crate::protocol::outcome::Outcome;
use crate::protocol::publishing::{Indices, PinRequest, Root, VersionId};
use crate::protocol::replica_locations::ReplicaLocations;

#[derive(Debug)]
pub(super) struct Opening {
    root: Root,
    pub round: Round,
    pub askers: Vec<(OwnerId, OperationId)>,
}

#[derive(Debug)]
pub(super) struct Reading {
    version: OpenVersion,
    /// Its answers are kept until the catalogue comes.
    round: Option<Round>,
    /// The refs that keep the version's records.
    held: Vec<Span>,
    /// Each record, with the number of refs that it has when only the version itself refers to it.
    idle_counts: Vec<(RecordId, usize)>,
}

impl Opening {
    pub fn new(ctx: &mut Context, id: VersionId, root: Root) -> Self {
        Self { root, round: Round::new(ctx, |round| PinRequest::Read { round, id }), askers: Vec::new() }
    }

    /// Call this when the round is over.
    pub fn finish(self, ctx: &mut Context, objects: &mut Objects) -> Reading {
        let serials = ctx.reserve_serials(1 + u64::from(self.root.records_inside));
        let version = OpenVersion { root: ctx.own_record(serials.start), is_adopted: false, is_whole: true };
        let mut reading = Reading { version, round: None, held: Vec::new(), idle_counts: vec![(version.root, 1)] };
        let (copies, indices) = (&mut Copies::new(ctx, &self.round.replies), Indices::from_iter(Some(0..1)));
        let locations = reading.locate(ctx, copies, self.root.record, &self.root.locations, &indices);
        reading.add(ctx, objects, version.root, &indices, RecordState::Stored(locations));
        reading.round = Some(self.round);
        self.askers.into_iter().for_each(|asker| reading.answer(ctx, objects, asker));
        reading
    }
}

impl Reading {
    fn locate(
        &mut self,
        ctx: &Context,
        copies: &mut Copies,
        published_as: RecordId,
        locations: &ReplicaLocations,
        indices: &Indices,
    ) -> Arc<ReplicaLocations> {
        let found = copies.find(published_as, locations, indices);
        self.version.is_whole &= found.iter().flatten().all(|it| copies.has_all_copies(it));
        copies.relocate(ctx, published_as, locations, found).into()
    }

    fn add(&mut self, ctx: &mut Context, objects: &mut Objects, id: RecordId, indices: &Indices, state: RecordState) {
        let first = self.held.len();
        self.held.extend(indices.iter().map(|it| id.span(it.clone())));
        objects.create_published(ctx, id, &self.held[first..], state);
    }

    pub fn adopt(&mut self, ctx: &mut Context, objects: &mut Objects, placement: &mut Placement, catalogue: Catalogue) {
        let Some(round) = self.round.take() else { return };
        let (copies, version) = (&mut Copies::new(ctx, &round.replies), self.version);
        let Catalogue { records, contents } = catalogue;
        let ids = || (0..).map(|position| version.record(position));
        for ((id, (published_as, outcome)), (indices, _)) in ids().zip(records.0).zip(&contents) {
            let state = match outcome {
                Outcome::Stored(locations) => {
                    let locations = self.locate(ctx, copies, published_as, &locations, indices);
                    placement.on_adopted(ctx, &locations);
                    RecordState::Stored(locations)
                }
                Outcome::Values(pieces) if pieces.0.len() == 1 => RecordState::Value(pieces.0[0].clone()),
                Outcome::Values(pieces) => RecordState::Pieces(Arc::unwrap_or_clone(pieces).0),
                other => other.into(),
            };
            self.add(ctx, objects, id, indices, state);
        }
        let count = contents.len();
        for (id, (_, nested)) in ids().zip(contents) {
            nested.into_iter().for_each(|(index, spans)| objects.add_refs_inside(id.object(index), spans));
        }
        self.idle_counts.extend(ids().take(count).map(|id| (id, objects[id].live_ref_count())));
        self.version.is_adopted = true;
    }

    /// Counts a ref to the root for a process, which keeps the version until that process has made its own refs.
    pub fn answer(&self, ctx: &mut Context, objects: &mut Objects, (asker, operation): (OwnerId, OperationId)) {
        let root = [self.version.root.span(0..1)];
        if asker == ctx.id() {
            objects.add_own_refs(&root);
        } else if !ctx.is_dead(asker) {
            objects.add_borrows(ctx, asker, &root);
        }
        ctx.send_to_owner(asker, OwnerToOwner::Publishing(Publishing::Opened(operation, self.version).into()));
    }

    pub fn records(&self) -> impl Iterator<Item = RecordId> {
        self.idle_counts.iter().map(|&(id, _)| id)
    }

    pub fn is_unused(&mut self, objects: &Objects) -> bool {
        let is_used = |&(id, idle): &(RecordId, usize)| objects[id].is_pinned() || objects[id].live_ref_count() > idle;
        // A record that is in use goes first, so the next search usually ends at once.
        self.idle_counts.iter().position(is_used).map(|position| self.idle_counts.swap(0, position)).is_none()
    }

    pub fn close(self, ctx: &mut Context, objects: &mut Objects, id: VersionId) {
        objects.release_all(ctx, &self.held);
        tell_all(ctx, &PinRequest::StopReading(id));
    }
}
