//! The copies that nodes have of one input list, and when they are replaced. See journal/stormy-night.md.
//!
//! A long list has a megabyte, and hundreds of nodes have it. So it is sent to all of them again only if it no longer leads
//! to some piece that is within reach. A reader may miss all the same, since its node judges health for itself. That task and
//! that node are then told of every holder, and the others are left alone.

use std::mem;

use super::abridging::abridge;
use crate::Set;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{InputListId, NodeId, OwnerId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, Sources};
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::wire::{self, DeduplicatedBlob};

/// A shorter list costs less to send again than to keep and compare.
const COMPARE_FROM_RECORDS: usize = 256;
/// A node must take in a whole list whatever memory it has, whereas it fetches other inputs only as it has room.
const MOST_BYTES_OF_VALUES: usize = 32 << 20;

#[derive(Debug, Default)]
pub struct ListCopies {
    /// The edition that every node is sent.
    common: Edition,
    /// What `common` says, if the list is long.
    told: Option<Sources>,
    is_review_due: bool,
    /// The nodes that were sent an earlier edition.
    stale_on: Set<NodeId>,
    misses: Option<Box<Misses>>,
}

#[derive(Debug, Default)]
struct Edition {
    encoded: Option<DeduplicatedBlob>,
    sent_to: Set<NodeId>,
}

#[derive(Debug, Default)]
struct Misses {
    tasks: Set<u64>,
    /// The nodes that have been sent no task since they missed.
    nodes: Set<NodeId>,
    /// An edition that is no older than the latest miss, and leaves out no holder.
    unabridged: Edition,
}

impl ListCopies {
    /// Some record may have moved.
    pub fn review_before_next_use(&mut self) {
        self.is_review_due = true;
    }

    pub fn on_miss(&mut self, task: u64, node: NodeId) {
        let misses = self.misses.get_or_insert_default();
        misses.tasks.insert(task);
        misses.nodes.insert(node);
        misses.unabridged = Edition::default();
    }

    /// Sends the list to a node that is about to be sent this task, unless the node's copy will do.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        objects: &Objects,
        (id, records): (InputListId, &[RecordId]),
        (task, node): (u64, NodeId),
    ) {
        if mem::take(&mut self.is_review_due) && !self.told.as_ref().is_some_and(|it| is_still_good(ctx, objects, it)) {
            self.stale_on.extend(mem::take(&mut self.common).sent_to);
            self.told = None;
            self.misses.iter_mut().for_each(|misses| misses.unabridged = Edition::default());
        }
        let me = ctx.id();
        let present = || sources_of(me, objects, records);
        let encode = |sources: &Sources| DeduplicatedBlob(wire::to_bytes(sources).into());
        let common = self.common.encoded.get_or_insert_with(|| {
            let mut sources = present();
            abridge(ctx, &mut sources);
            let encoded = encode(&sources);
            self.told = (records.len() >= ctx.scale().of(COMPARE_FROM_RECORDS)).then_some(sources);
            encoded
        });
        let mut sources = self.common.sent_to.insert(node).then_some(common);
        if let Some(Misses { tasks, nodes, unabridged }) = self.misses.as_deref_mut()
            && (nodes.remove(&node) || tasks.contains(&task))
        {
            let Edition { encoded, sent_to } = unabridged;
            sources = sent_to.insert(node).then(|| encoded.get_or_insert_with(|| encode(&present())));
        }
        if let Some(sources) = sources {
            ctx.send_to_node(node, OwnerToNode::DefineInputList { id, sources: sources.clone() });
        }
    }

    pub fn forget(self, ctx: &mut Context, id: InputListId) {
        let Self { mut stale_on, common, .. } = self;
        stale_on.extend(common.sent_to);
        stale_on.into_iter().for_each(|node| ctx.send_to_node(node, OwnerToNode::ForgetInputList(id)));
    }
}

fn sources_of(me: OwnerId, objects: &Objects, records: &[RecordId]) -> Sources {
    let mut bytes = 0;
    let source = |&record: &RecordId| {
        let outcome = objects.outcome_of(record);
        bytes += outcome.value_bytes();
        let is_fetched = bytes > MOST_BYTES_OF_VALUES && record.owner == me && matches!(outcome, Outcome::Value(_));
        (record, if is_fetched { Outcome::WithOwner } else { outcome })
    };
    Sources(records.iter().map(source).collect())
}

/// Only a record's owner knows its holders' health, so a borrowed record must not have changed at all.
fn is_still_good(ctx: &Context, objects: &Objects, told: &Sources) -> bool {
    told.0.iter().all(|(record, told)| match (told, objects.outcome_of(*record)) {
        (Outcome::Stored(told), Outcome::Stored(now)) if objects.owns(*record) => {
            leads_to_every_stripe(ctx, told, &now)
        }
        (Outcome::WithOwner, Outcome::Value(_)) if record.owner == ctx.id() => true,
        (told, now) => *told == now,
    })
}

fn leads_to_every_stripe(ctx: &Context, told: &ReplicaLocations, now: &ReplicaLocations) -> bool {
    let is_found = |(index, holders): (u32, &Holders)| {
        let named = told.holders_of(index);
        named.iter().any(|node| holders.contains(node) && ctx.is_usable(*node))
            || holders.iter().all(|node| named.contains(node) || ctx.health(*node) != Health::Healthy)
    };
    (told.attempt, told.home, &told.origin) == (now.attempt, now.home, &now.origin)
        && now.moved_holdings().all(is_found)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::objects::RecordState;
    use crate::owner::samples::{sample_node, stored_on};

    /// A long list of results that are on nodes 2 and 3. Nodes 1 and 4 have been sent it.
    struct Shuffle(Context, Objects, Vec<RecordId>, ListCopies);

    impl Shuffle {
        fn new() -> Self {
            let mut ctx = Context::sample_driver();
            let mut objects = Objects::new(ctx.id());
            let records = Vec::from_iter((1..=COMPARE_FROM_RECORDS as u64).map(|serial| ctx.own_record(serial)));
            for &id in &records {
                objects.create(id, 1);
                objects.resolve(&mut ctx, id, RecordState::Stored(stored_on(0, [2, 3])));
            }
            let mut shuffle = Self(ctx, objects, records, ListCopies::default());
            assert!(shuffle.is_sent(0, 1) && shuffle.is_sent(0, 4));
            shuffle
        }

        fn is_sent(&mut self, task: u64, node: u32) -> bool {
            let Self(ctx, objects, records, copies) = self;
            copies.review_before_next_use();
            copies.send(ctx, objects, (InputListId(1), records), (task, sample_node(node)));
            ctx.take_sent_to_nodes().iter().any(|(_, it)| matches!(it, OwnerToNode::DefineInputList { .. }))
        }
    }

    #[test]
    fn a_list_is_sent_again_only_once_it_names_no_good_holder_of_a_stripe_that_has_one() {
        let mut shuffle = Shuffle::new();
        shuffle.1.set_holders(shuffle.2[7], 0, [3, 4].map(sample_node).into());
        assert!(!shuffle.is_sent(0, 1));
        shuffle.0.set_health(&[sample_node(3).into()], Health::Suspect);
        assert_eq!([1, 4, 1].map(|node| shuffle.is_sent(0, node)), [true, true, false]);
    }

    #[test]
    fn a_miss_has_the_list_sent_only_to_its_node_and_to_the_next_node_of_its_task() {
        let mut shuffle = Shuffle::new();
        shuffle.3.on_miss(9, sample_node(1));
        let sent = [(0, 4), (0, 1), (0, 1), (9, 4), (9, 4)].map(|(task, node)| shuffle.is_sent(task, node));
        assert_eq!(sent, [false, true, false, true, false]);
    }
}
