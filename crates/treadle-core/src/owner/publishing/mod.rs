//! How a process publishes saved results, and how a job reads those that any job has published.
//!
//! **Guarantees.** A version counts as pinned only when each of its stored pieces has all its copies on nodes that have pinned it.
//! A job keeps a version that it has opened for as long as it refers to any part of it, and never has its replicas deleted.
//!
//! **Left to others.** The caller talks to the registry, and encodes and reads the version's root. The nodes keep and repair what is
//! pinned (`node/publications.rs`). `recovery` finds a reader's replicas when they move, as it does for any owned record.
//!
//! **Where a new rule goes.** `pinning` is the publisher's side, and `reading` is that of a reader's driver. Both ask the nodes in a
//! `round`, and judge the answers in `copies`.

mod copies;
mod pinning;
mod reading;
mod round;

use std::sync::Arc;

use smallvec::SmallVec;

use self::pinning::Pinning;
use self::reading::{Opening, Reading};
use self::round::Round;
use super::actors::Actors;
use super::objects::Objects;
use super::placement::Placement;
use super::session::Context;
use super::types::{Answer, StoredPieces};
use crate::Map;
use crate::protocol::ids::{AttemptId, NodeId, OperationId, OwnerId, RecordId, Span};
use crate::protocol::message::{
    Description, IdRuns, NodeToOwner, OwnerToNode, OwnerToOwner, Publishing, UnreadablePieces,
};
use crate::protocol::publishing::{PinReply, PinRequest, Tenure, Version, VersionId};

#[derive(Debug, Default)]
pub struct Publications {
    pinning: Map<OperationId, Pinning>,
    opening: Map<VersionId, Opening>,
    reading: Map<VersionId, Reading>,
    /// This job's records for each attempt that it reads. Several versions may share one attempt.
    read_as: Map<AttemptId, SmallVec<[RecordId; 1]>>,
}

impl Publications {
    pub fn pin(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        tenure: Tenure,
        records: Vec<StoredPieces>,
    ) -> OperationId {
        let operation = ctx.open_operation();
        self.pinning.insert(operation, Pinning::new(ctx, tenure, records));
        self.advance_rounds(ctx, objects);
        operation
    }

    pub fn confirm(ctx: &mut Context, version: Version) {
        round::tell_all(ctx, &PinRequest::Committed(version.into()));
    }

    pub fn withdraw(ctx: &mut Context, id: VersionId) {
        round::tell_all(ctx, &PinRequest::Withdraw(id));
    }

    pub fn on_message(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        (placement, actors): (&mut Placement, &Actors),
        from: OwnerId,
        message: Publishing,
    ) {
        match message {
            Publishing::Describe(operation, records) => {
                let answer = Publishing::Described(operation, describe(objects, actors, records));
                ctx.send_to_owner(from, OwnerToOwner::Publishing(answer.into()));
            }
            Publishing::Described(operation, description) => {
                ctx.answer(operation, Answer::Described(description.into()))
            }
            Publishing::Open(operation, id, root) => match self.reading.get(&id) {
                Some(reading) => reading.answer(ctx, objects, (from, operation)),
                None => {
                    self.opening
                        .entry(id)
                        .or_insert_with(|| Opening::new(ctx, id, root))
                        .askers
                        .push((from, operation));
                    self.advance_rounds(ctx, objects);
                }
            },
            Publishing::Adopt(operation, id, catalogue) => {
                // Only an asker that has been silent for an hour has lost its ref to the root.
                let Some(reading) = self.reading.get_mut(&id) else { return };
                reading.adopt(ctx, objects, placement, catalogue);
                reading.answer(ctx, objects, (from, operation));
                self.note_origins(objects, id);
            }
            Publishing::Opened(operation, version) => {
                let root = [version.root.span(0..1)];
                if from != ctx.id() {
                    objects.add_refs(ctx, &root);
                    objects.send_once_registered(from, OwnerToOwner::RemoveBorrows(IdRuns::of(&root)));
                }
                if ctx.is_unanswered(operation) {
                    ctx.answer(operation, Answer::Opened(version));
                } else {
                    objects.release_all(ctx, &root);
                }
            }
        }
    }

    fn note_origins(&mut self, objects: &Objects, version: VersionId) {
        for id in self.reading[&version].records() {
            let Some(locations) = objects[id].locations() else { continue };
            let ids = self.read_as.entry(locations.stored_as(id)).or_default();
            ids.extend((!ids.contains(&id)).then_some(id));
        }
    }

    pub fn on_reply(&mut self, ctx: &mut Context, objects: &mut Objects, node: NodeId, reply: &Arc<PinReply>) {
        let pinning = self.pinning.values_mut().filter_map(|it| it.round.as_mut());
        if pinning.chain(self.opening.values_mut().map(|it| &mut it.round)).any(|it| it.on_reply(ctx, node, reply)) {
            self.advance_rounds(ctx, objects);
        }
    }

    pub fn on_asked_if_reading(&self, ctx: &mut Context, node: NodeId, id: VersionId) {
        if !self.reading.contains_key(&id) && !self.opening.contains_key(&id) {
            ctx.send_to_node(node, OwnerToNode::Pins(PinRequest::StopReading(id).into()));
        }
    }

    fn advance_rounds(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.pinning.retain(|&operation, pinning| {
            if ctx.is_open(operation)
                && let Some(outcome) = pinning.advance(ctx)
            {
                ctx.answer(operation, Answer::Pinned(outcome));
            }
            ctx.is_unanswered(operation)
        });
        for (id, opening) in Vec::from_iter(self.opening.extract_if(|_, it| it.round.advance(ctx))) {
            self.reading.insert(id, opening.finish(ctx, objects));
            self.note_origins(objects, id);
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, objects: &mut Objects) {
        self.advance_rounds(ctx, objects);
        for (version, reading) in Vec::from_iter(self.reading.extract_if(|_, it| it.is_unused(objects))) {
            for id in reading.records() {
                let Some(origin) = objects[id].locations().map(|it| it.stored_as(id)) else { continue };
                let ids = self.read_as.get_mut(&origin).expect("each stored record's origin is noted");
                ids.retain(|it| *it != id);
                if ids.is_empty() {
                    self.read_as.remove(&origin);
                }
            }
            reading.close(ctx, objects, version);
        }
    }

    #[inline]
    pub fn is_reading(&self) -> bool {
        !self.read_as.is_empty()
    }

    /// Holders know a published replica only by the id that it was made with. This repeats their news of it in this job's ids.
    pub fn translate(&self, message: &NodeToOwner) -> Vec<NodeToOwner> {
        use NodeToOwner::{DamagedPieces, ReplicaLost, ReplicaReport, Unreadable};
        let own = |&it: &AttemptId| {
            self.read_as.get(&it).into_iter().flatten().map(move |&record| AttemptId { record, ..it })
        };
        match message {
            ReplicaReport { replicas, .. } => {
                let replicas = replicas.iter().flat_map(|(it, indices)| own(it).map(|it| (it, indices.clone())));
                let replicas = Vec::from_iter(replicas);
                Vec::from_iter((!replicas.is_empty()).then_some(ReplicaReport { reported_up_to: 0, replicas }))
            }
            ReplicaLost { attempt_id, indices } => {
                own(attempt_id).map(|attempt_id| ReplicaLost { attempt_id, indices: indices.clone() }).collect()
            }
            DamagedPieces { attempt_id, pieces } => {
                own(attempt_id).map(|attempt_id| DamagedPieces { attempt_id, pieces: pieces.clone() }).collect()
            }
            Unreadable(reports) => {
                let reports = reports.iter().flat_map(|report| {
                    own(&report.attempt_id).map(|attempt_id| UnreadablePieces { attempt_id, ..report.clone() })
                });
                let reports = Vec::from_iter(reports);
                Vec::from_iter((!reports.is_empty()).then_some(Unreadable(reports)))
            }
            _ => Vec::new(),
        }
    }

    /// The nodes that owe an answer.
    pub fn watched_nodes(&self) -> impl Iterator<Item = NodeId> {
        let pinning = self.pinning.values().flat_map(Pinning::watched_nodes);
        pinning.chain(self.opening.values().map(|it| &it.round).flat_map(Round::awaited))
    }
}

fn describe(objects: &Objects, actors: &Actors, records: Vec<RecordId>) -> Description {
    let mut description = Description::default();
    for id in records {
        description.has_actor |= actors.state_of(id).is_some();
        let is_owned = objects.owns(id) && objects.contains(id);
        let saved = if is_owned { objects.to_saved_record(id) } else { objects.standby().get(id).cloned() };
        let Some(mut saved) = saved else { continue };
        for span in saved.nested.iter_mut().flat_map(|(_, spans)| spans) {
            (span.start, span.end) = (span.start % Span::WEAK_FROM, span.end % Span::WEAK_FROM);
        }
        description.records.0.push((id, objects.outcome_as_heir(id).unwrap_or(saved.outcome)));
        description.nested.extend((!saved.nested.is_empty()).then_some((id, saved.nested)));
    }
    description
}
