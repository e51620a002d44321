//! How a result is cut into stripes, and which node takes each stripe's second replica.
//!
//! The tasks of one owner that have the same number of returns form a *stage*. The owner gives all of a stage's results the
//! same striping, so a reader of one index finds its pieces on one node. Nodes stripe every other result by themselves.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::protocol::ids::{NodeId, OwnerId};
use crate::protocol::segment::Contents;

/// A result with fewer pieces than this is not worth striping, and goes whole to one node.
pub const STRIPE_FROM_PIECES: u32 = 4;
/// A piece is large if it has this many times the mean size of its result's pieces.
const LARGE_FROM_MEANS: u64 = 3;
/// A result reports this many of its largest pieces at most.
const MOST_LARGE_PIECES: usize = 128;

/// A stage is named by its owner, and by the number of pieces in each of its results.
pub(crate) type StageId = (OwnerId, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stripe {
    /// The first index. The stripe ends where the next begins, or with the result.
    pub start: u32,
    pub node: NodeId,
}

/// It has no stripes if there is to be only one replica. A node may take several stripes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Arc<[Stripe]>, bool)")]
pub struct Striping {
    stripes: Arc<[Stripe]>,
    is_of_stage: bool,
    #[serde(skip)]
    is_within_one_zone: bool,
}

impl TryFrom<(Arc<[Stripe]>, bool)> for Striping {
    type Error = &'static str;

    fn try_from((stripes, is_of_stage): (Arc<[Stripe]>, bool)) -> Result<Self, Self::Error> {
        let is_valid = stripes.first().is_none_or(|it| it.start == 0) && stripes.is_sorted_by(|a, b| a.start < b.start);
        is_valid.then(|| Self::new(stripes, is_of_stage)).ok_or("stripes must ascend from index zero")
    }
}

impl Striping {
    fn new(stripes: Arc<[Stripe]>, is_of_stage: bool) -> Self {
        let is_within_one_zone =
            stripes.first().is_some_and(|first| stripes.iter().all(|it| it.node.shares_zone_with(first.node)));
        Self { stripes, is_of_stage, is_within_one_zone }
    }

    /// Whether every stripe's node shares a zone with this one.
    pub fn is_within_zone_of(&self, node: NodeId) -> bool {
        self.is_within_one_zone && self.stripes[0].node.shares_zone_with(node)
    }

    /// Gives each node an equal stripe. If there are more nodes than pieces, evenly spaced nodes get one piece each.
    pub fn even(nodes: &[NodeId], pieces: u32) -> Self {
        let count = nodes.len().min(pieces.max(1) as usize);
        let stripe = |nth: usize| Stripe {
            start: (nth as u64 * u64::from(pieces)).div_ceil(count as u64) as u32,
            node: nodes[nth * nodes.len() / count],
        };
        Self::new((0..count).map(stripe).collect(), false)
    }

    /// A stage's striping, from the node of each index.
    pub fn of_stage(node_of_index: impl IntoIterator<Item = NodeId>) -> Self {
        let mut stripes: Vec<Stripe> = (0..).zip(node_of_index).map(|(start, node)| Stripe { start, node }).collect();
        stripes.dedup_by_key(|stripe| stripe.node);
        Self::new(stripes.into(), true)
    }

    /// If this is false, the result's siblings may have been striped along other rows of the grid.
    pub fn is_of_stage(&self) -> bool {
        self.is_of_stage
    }

    pub fn stripes(&self) -> &[Stripe] {
        &self.stripes
    }

    pub fn is_empty(&self) -> bool {
        self.stripes.is_empty()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.stripes.iter().map(|stripe| stripe.node)
    }

    pub fn node_of(&self, stripe: u32) -> Option<NodeId> {
        self.stripes.get(stripe as usize).map(|stripe| stripe.node)
    }

    pub fn stripe_of(&self, index: u32) -> u32 {
        self.stripes.partition_point(|stripe| stripe.start <= index).saturating_sub(1) as u32
    }

    pub fn indices_of(&self, stripe: u32, pieces: u32) -> Range<u32> {
        let start = |stripe: u32| self.stripes.get(stripe as usize).map(|it| it.start.min(pieces));
        start(stripe).unwrap_or(0)..start(stripe + 1).unwrap_or(pieces)
    }
}

/// What an owner has told a node to do with the results of one stage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StagePlan {
    /// There is no such stage, so its results' shapes are not reported.
    #[default]
    None,
    /// The owner will decide when it has seen the shapes of a few results. The node holds its results back until then.
    Pending,
    /// The stripes would be too small to go straight to their readers, so they go along the node's row of the grid.
    Grid,
    Direct(Striping),
}

/// The sizes in one result of a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultShape {
    pub pieces: u32,
    pub bytes: u64,
    /// The index and the size of each piece that is several times as large as the mean.
    pub large_pieces: Box<[(u32, u64)]>,
}

impl ResultShape {
    pub fn of(contents: &Contents) -> Self {
        let (pieces, bytes) = (contents.index_limit(), contents.bytes());
        let sizes = contents.iter().map(|(index, place)| (index, place.end - place.start));
        let large_from = LARGE_FROM_MEANS * bytes / u64::from(pieces.max(1));
        let mut large: Vec<(u32, u64)> = sizes.filter(|&(_, size)| size > large_from).collect();
        large.sort_unstable_by_key(|&(index, size)| (Reverse(size), index));
        large.truncate(MOST_LARGE_PIECES);
        Self { pieces, bytes, large_pieces: large.into() }
    }
}

/// The nodes that took their stripes of one result much later than most did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateTakers {
    pub all: Box<[NodeId]>,
    /// The last few of them, if they were so late that the result's maker may have run out of work.
    pub stragglers: Box<[NodeId]>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stripes_cover_every_index_once() {
        let nodes = [7, 8, 9].map(NodeId::from_bits);
        let uneven = Striping::of_stage([7, 7, 8, 7, 9, 9, 9].map(NodeId::from_bits));
        for (striping, pieces, stripes) in
            [(Striping::even(&nodes, 7), 7, 3), (Striping::even(&nodes, 2), 2, 2), (uneven, 7, 4)]
        {
            assert_eq!(striping.stripes().len(), stripes as usize);
            assert!((0..stripes).flat_map(|stripe| striping.indices_of(stripe, pieces)).eq(0..pieces));
            assert!((0..pieces).all(|index| striping.indices_of(striping.stripe_of(index), pieces).contains(&index)));
        }
        assert_eq!(Striping::default().indices_of(0, 5), 0..5);
    }

    #[test]
    fn a_shape_lists_only_the_pieces_that_stand_out() {
        let contents = Contents::packed((0..100).map(|index| (index, if index == 42 { 200 } else { 10 })));
        assert_eq!(ResultShape::of(&contents).large_pieces[..], [(42, 200)]);
    }
}
