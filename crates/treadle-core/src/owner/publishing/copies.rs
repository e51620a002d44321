//! Works out, from what the nodes say that they hold, where a version's pieces are and whether they have all their copies.
//!
//! The locations in a catalogue may be months old. They give the bounds of the stripes, and nothing else in them is trusted.

use std::ops::Range;
use std::sync::Arc;

use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, NodeId, RecordId};
use crate::protocol::member::MemberStatus;
use crate::protocol::publishing::PinReply;
use crate::protocol::replica_locations::{Holders, ReplicaLocations};
use crate::protocol::striping::{Stripe, Striping};
use crate::{Map, Set};

pub(super) type Replies = Map<NodeId, Arc<PinReply>>;

type PiecesOn<'a> = (NodeId, &'a [Range<u32>]);

pub(super) struct Copies<'a> {
    held: Map<AttemptId, Vec<PiecesOn<'a>>>,
    /// The nodes that have not answered, and that may have anything.
    silent: Set<NodeId>,
    /// The most that the cluster can give a piece.
    attainable: Spread,
    /// What has become of each striping, by its address, so that the records of a stage go on sharing one. The first of each
    /// pair keeps that address from being used again.
    stripings: Map<*const Stripe, (Striping, Striping)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Spread {
    Nowhere,
    OneNode,
    OneMachine,
    TwoMachines,
}

impl Spread {
    fn of(nodes: &[NodeId]) -> Self {
        match nodes {
            [] => Self::Nowhere,
            [_] => Self::OneNode,
            [first, ..] if nodes.iter().all(|it| it.machine() == first.machine()) => Self::OneMachine,
            _ => Self::TwoMachines,
        }
    }
}

/// The holders of one stripe that has published pieces.
#[derive(Clone, Debug)]
pub(super) struct Found {
    pub first_index: u32,
    wanted: usize,
    whole: Holders,
    /// These lack some of the pieces.
    partial: Holders,
}

impl Found {
    pub fn is_missing(&self) -> bool {
        self.whole.is_empty() && self.partial.is_empty()
    }
}

/// The parts of these ascending ranges that lie within the bounds.
fn within(ranges: &[Range<u32>], bounds: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let Range { start, end } = bounds;
    let from_start = ranges[ranges.partition_point(|it| it.end <= start)..].iter();
    from_start.take_while(move |it| it.start < end).map(move |it| it.start.max(start)..it.end.min(end))
}

impl<'a> Copies<'a> {
    pub fn new(ctx: &Context, replies: &'a Replies) -> Self {
        let mut held = Map::<AttemptId, Vec<_>>::default();
        for (&node, reply) in replies {
            for holding in &reply.holdings {
                holding.attempts().for_each(|it| held.entry(it).or_default().push((node, &holding.indices[..])));
            }
        }
        let nodes = || ctx.cluster().known_nodes().filter(|&node| ctx.may_be_alive(node));
        let is_staying =
            |&it: &NodeId| !ctx.is_given_up(it) && ctx.cluster().status(it) != Some(MemberStatus::Draining);
        Self {
            held,
            silent: nodes().filter(|node| !replies.contains_key(node)).collect(),
            attainable: Spread::of(&Vec::from_iter(nodes().filter(is_staying))).max(Spread::OneNode),
            stripings: Map::default(),
        }
    }

    pub fn has_all_copies(&self, found: &Found) -> bool {
        Spread::of(&found.whole) >= self.attainable
    }

    /// Returns an entry for each stripe, which is `None` if no piece of that stripe is `wanted`.
    pub fn find(&self, id: RecordId, locations: &ReplicaLocations, wanted: &[Range<u32>]) -> Vec<Option<Found>> {
        let wanted_in = |stripe| within(wanted, locations.indices_of(stripe));
        let unfound = |stripe| {
            let (first_index, wanted) = (wanted_in(stripe).next()?.start, wanted_in(stripe).map(|it| it.len()).sum());
            Some(Found { first_index, wanted, whole: Holders::new(), partial: Holders::new() })
        };
        let mut all = Vec::from_iter((0..locations.stripes()).map(unfound));
        for &(node, pieces) in self.held.get(&locations.stored_as(id)).into_iter().flatten() {
            let (Some(first), Some(last)) = (pieces.first(), pieces.last()) else { continue };
            for stripe in locations.stripes_with(first.start..last.end) {
                let Some(found) = &mut all[stripe as usize] else { continue };
                match wanted_in(stripe).flat_map(|it| within(pieces, it)).map(|it| it.len()).sum::<usize>() {
                    0 => {}
                    count if count == found.wanted => found.whole.push(node),
                    _ => found.partial.push(node),
                }
            }
        }
        all
    }

    /// Returns a reader's locations for what was found. They name no node that has left the cluster.
    pub fn relocate(
        &mut self,
        ctx: &Context,
        id: RecordId,
        old: &ReplicaLocations,
        found: Vec<Option<Found>>,
    ) -> ReplicaLocations {
        let successor = |node, found: &[Option<Found>]| {
            let holders = found.iter().flatten().flat_map(|it| it.whole.iter().copied());
            [node].into_iter().chain(holders).find(|&it| ctx.may_be_alive(it)).unwrap_or(ctx.node().id)
        };
        let (_, striping) = self.stripings.entry(old.striping.stripes().as_ptr()).or_insert_with(|| {
            (old.striping.clone(), old.striping.with_nodes(|nth, node| successor(node, &found[nth..=nth])))
        });
        let mut new = ReplicaLocations {
            home: successor(old.home, &found),
            striping: striping.clone(),
            moved: Vec::new(),
            origin: Some(old.stored_as(id).record.into()),
            ..*old
        };
        for (stripe, found) in (0..).zip(found) {
            let Some(Found { whole: mut holders, partial, .. }) = found else { continue };
            holders.extend(partial);
            if !self.silent.is_empty() {
                holders.extend(old.holders(stripe).into_iter().filter(|it| self.silent.contains(it)));
            }
            let implied = new.implied_holders(stripe);
            if implied.len() < holders.len().min(2) || !implied.iter().all(|it| holders.contains(it)) {
                // A reader of one index is placed on its stripe's node.
                holders.sort_by_key(|&it| Some(it) != new.striping.node_of(stripe));
                new.moved.push((stripe, holders));
            }
        }
        new
    }
}
