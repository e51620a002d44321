//! Ways round a cut that the owner does not see: a task missed an input whose holders answer us.
//!
//! Either the reader's node is out of touch with much of the cluster, and the task should run elsewhere; or the holders
//! are, and one of them should pass a copy to a node that it can still reach. While either is being tried, a miss
//! is no reason to fail the task.

use std::time::Duration;

use crate::Map;
use crate::ids::{NodeId, ObjectId, RecordId};
use crate::member::Health;
use crate::message::Miss;
use crate::owner::Owner;
use crate::time::Time;
use crate::timing::GIVE_UP_AFTER;

/// Long enough to make the copy, and for the attempts that were sent without it to come back.
const COPY_TAKES: Duration = Duration::from_secs(8);
const MOST_HOLDERS: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Detours {
    /// By record and stripe. Each gets one try for as long as it goes on being missed.
    copies: Map<(RecordId, u32), ExtraCopy>,
}

#[derive(Debug)]
struct ExtraCopy {
    asked_at: Time,
    missed_at: Time,
    /// A holder has made it, or has tried to. Until then a repair that is put off or forgotten must be started again.
    answered: bool,
}

impl Detours {
    pub fn tick(&mut self, now: Time) {
        self.copies.retain(|_, copy| now - copy.missed_at <= GIVE_UP_AFTER);
    }

    pub fn awaits_copy(&self, id: RecordId, stripe: u32) -> bool {
        !self.copies.is_empty() && self.copies.get(&(id, stripe)).is_some_and(|copy| !copy.answered)
    }

    pub fn note_answer(&mut self, id: RecordId, stripe: u32) {
        if let Some(copy) = self.copies.get_mut(&(id, stripe)) {
            copy.answered = true;
        }
    }
}

impl Owner {
    /// Says whether there is a way round that has yet to fail.
    pub(crate) fn try_detour(&mut self, id: RecordId, node: NodeId, miss: Miss) -> bool {
        if self.recovery.is_troubled(miss.object.record) {
            return false;
        }
        if miss.isolated && self.prefer_other_nodes(id, node) {
            return true;
        }
        let is_new = |input: &ObjectId| self.stripe_of(*input).is_some_and(|it| !self.detours.copies.contains_key(&it));
        if is_new(&miss.object) {
            // A miss names one input. The task's others that lie beyond the same cut would each cost another.
            let task = self.task(id).expect("it has just missed");
            let is_beyond = |input: &ObjectId| {
                self.outcome_of(input.record).keepers(*input).iter().all(|&it| self.cuts.lies_between(node, it))
            };
            for input in self.inputs(task).filter(is_new).filter(is_beyond).collect::<Vec<_>>() {
                self.copy_across(input);
            }
        }
        let copy = self.stripe_of(miss.object).and_then(|stripe| self.detours.copies.get_mut(&stripe));
        copy.is_some_and(|copy| {
            copy.missed_at = self.now;
            self.now - copy.asked_at < COPY_TAKES
        })
    }

    /// `None` unless the object is ours and is stored.
    fn stripe_of(&self, object: ObjectId) -> Option<(RecordId, u32)> {
        let seal = self.records.get(&object.record)?.seal().filter(|_| self.owns(object.record))?;
        Some((object.record, seal.stripe_of(object.index)))
    }

    fn copy_across(&mut self, object: ObjectId) {
        let (id, record) = (object.record, &self.records[&object.record]);
        let seal = record.seal().cloned().expect("it has a stripe");
        let stripe = seal.stripe_of(object.index);
        let holders = seal.holders(stripe);
        let has_source = holders.iter().any(|&node| self.health(node) == Health::Healthy);
        if !record.wants_one_copy() && holders.len() < MOST_HOLDERS && has_source {
            self.detours
                .copies
                .insert((id, stripe), ExtraCopy { asked_at: self.now, missed_at: self.now, answered: false });
            self.start_repair(seal.version(id), stripe, seal.indices_of(stripe), holders);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::repair::REPAIRS_AT_ONCE;
    use crate::Set;
    use crate::frame::Frame;
    use crate::ids::{Attempt, NodeId, OwnerId, RecordId};
    use crate::member::{Listing, Member, Standing};
    use crate::message::{Message, OwnerToNode, RequestId};
    use crate::owner::objects::record::State;
    use crate::owner::{Effect, Owner};
    use crate::seal::Seal;
    use crate::time::Time;

    fn listing(id: NodeId) -> Listing {
        Listing { member: Member::sample(id), edition: 0, standing: Standing::Alive }
    }

    fn copies_asked_for(owner: &mut Owner) -> Vec<(RequestId, RecordId)> {
        let mut effects = Vec::new();
        owner.poll(Time(0), &mut effects);
        let sent = effects.into_iter().filter_map(|effect| match effect {
            Effect::Send(Frame::Packet(packet)) => packet.messages,
            _ => None,
        });
        let copy = |message| match message {
            Message::OwnerToNode(OwnerToNode::Copy { id, version, .. }) => Some((id, version.record)),
            _ => None,
        };
        sent.flat_map(Arc::unwrap_or_clone).filter_map(copy).collect()
    }

    #[test]
    fn every_extra_copy_is_made_once_though_more_are_wanted_than_can_be_made_at_a_time() {
        let nodes @ [here, first, second, _] = [1, 2, 3, 4].map(|machine| NodeId::new(machine, 0));
        let mut owner = Owner::worker(OwnerId::worker(here, 1), listing(here).member, 0, Time(0));
        owner.on_roster(nodes.map(listing).into());
        let seal =
            Seal { attempt: Attempt(0), pieces: 1, bytes: 1, home: first, row: [second].into(), moved: Vec::new() };
        let mut uncopied = Set::default();
        for _ in 0..3 * REPAIRS_AT_ONCE {
            let id = owner.new_record_id();
            owner.create(id, 1);
            owner.resolve(id, State::Stored(seal.clone().into()));
            owner.copy_across(id.object(0));
            uncopied.insert(id);
        }
        while let asked @ [_, ..] = &copies_asked_for(&mut owner)[..] {
            for &(request, record) in asked {
                assert!(uncopied.remove(&record), "{record:?} was copied twice");
                owner.on_copied(request, Some(here));
            }
        }
        assert_eq!(uncopied.len(), 0);
    }
}
