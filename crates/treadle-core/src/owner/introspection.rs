//! What a process already knows of its objects and actors, for libraries that schedule by it. No message is sent.

use super::Owner;
use super::types::{ActorPhase, ObjectPlace};
use crate::protocol::ids::{NodeId, ObjectId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::ActorState;

impl Owner {
    /// Returns `None` unless this process knows the object to be saved, and knows its size.
    pub fn place_of(&self, object: ObjectId) -> Option<ObjectPlace> {
        let record = self.objects.get(object.record)?;
        let bytes = record.piece_bytes(object.index);
        let holders = record.locations().into_iter().flat_map(|it| it.holders_of(object.index));
        let holders = holders.filter(|&node| matches!(self.ctx.health(node), Health::Healthy | Health::Suspect));
        (bytes > 0).then(|| ObjectPlace { bytes, holders: holders.collect() })
    }

    /// Whether a ref or an unfinished task keeps the object. Only an owner counts other processes' refs.
    pub fn is_referenced(&self, object: ObjectId) -> bool {
        self.objects.get(object.record).is_some_and(|record| record.refs().contains(object.index))
    }

    /// The actors that this process has created, and that live or still have a handle.
    pub fn own_actors(&self) -> impl Iterator<Item = RecordId> {
        self.actors.known()
    }

    /// Returns `None` unless the actor is one of [`Self::own_actors`].
    pub fn phase_of(&self, actor: RecordId) -> Option<(ActorPhase, Option<NodeId>)> {
        Some(match self.actors.state_of(actor)? {
            ActorState::Starting if !self.is_ready(actor) => (ActorPhase::Starting, None),
            ActorState::At { node, .. } => (ActorPhase::Alive, Some(*node)),
            ActorState::Starting | ActorState::Unavailable(_) => (ActorPhase::Unavailable, None),
            ActorState::Dead(_) => (ActorPhase::Dead, None),
        })
    }
}
