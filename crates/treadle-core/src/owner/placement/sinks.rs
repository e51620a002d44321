//! Which nodes take the stripes of a stage. See journal/stage-maps.md.
//!
//! They are a stretch of the ring. It begins as the job's home, which `node/sharing` chooses. A wider stretch
//! evens out the load of jobs that end at different times, but costs more messages and links, so only large results get one.

use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::NodeSet;
use crate::protocol::replica_locations::ONE_ROW_UP_TO;
use crate::protocol::ring::{Stretch, ring};

/// A smaller stripe costs more in packets and links than a second hop costs in bytes.
const LEAST_STRIPE_BYTES: u64 = 96 << 10;
/// The messages of a stripe of this size cost little beside its bytes.
const AMPLE_STRIPE_BYTES: u64 = 256 << 10;
/// A link beyond the grid's is not worth making for less of a stage than this.
const LEAST_LINK_BYTES: u64 = 1 << 20;
/// Beyond this many sinks, links cost more than an even load gains.
const WIDEN_UP_TO: u64 = 32;
/// Beyond this many, they cost more than a second hop.
const MOST_SINKS: u32 = 256;

#[derive(Clone, Copy, Debug)]
pub(super) struct StageSize {
    pub tasks: usize,
    pub pieces: u32,
    pub result_bytes: u64,
}

/// Returns no nodes if the stripes should go through the grid.
pub(super) fn choose_sinks(ctx: &Context, set: &NodeSet, size: StageSize) -> (Stretch, Vec<NodeId>) {
    let ring = ring(ctx.cluster().member_states());
    let (makers, share) = match set {
        NodeSet::Only { nodes, home } => (nodes.len(), *home),
        NodeSet::All | NodeSet::Undecided => {
            let start = ring.iter().position(|it| it.id == ctx.driver_id().home).map_or(0, |own| own + 1);
            (ring.len(), Stretch { start, len: ring.len() })
        }
    };
    let size = StageSize { result_bytes: ctx.scale().weigh(size.result_bytes), ..size };
    let len = width(size, makers, share.len, ring.len());
    // A driver that feeds so many nodes keeps its own machine busy enough.
    let is_spared = |node: &NodeId| len > ONE_ROW_UP_TO && ctx.is_driver() && *node == ctx.node().id;
    let stretch = Stretch { len, ..share };
    (stretch, stretch.of(&ring).map(|member| member.id).filter(|node| !is_spared(node)).collect())
}

fn width(StageSize { tasks, pieces, result_bytes }: StageSize, makers: usize, share: usize, all: usize) -> usize {
    // Whole multiples of adjacent shares cover the ring evenly.
    let shares = ((result_bytes / AMPLE_STRIPE_BYTES).min(WIDEN_UP_TO) as usize / share.max(1)).max(1);
    let wanted = if shares > 1 && 2 * shares * share > all { all } else { shares * share };
    let of_each_maker = result_bytes.saturating_mul((tasks / makers.max(1)).max(1) as u64);
    let most = (result_bytes / LEAST_STRIPE_BYTES)
        .min(of_each_maker / LEAST_LINK_BYTES)
        .min(MOST_SINKS.min(pieces).into()) as usize;
    match share {
        ..=ONE_ROW_UP_TO => wanted.min(most).max(share),
        _ if 2 * most < share => 0,
        _ => wanted.min(most),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn width_of(tasks: usize, piece_bytes: u64, share: usize, all: usize) -> usize {
        width(StageSize { tasks, pieces: 2000, result_bytes: 2000 * piece_bytes }, share, share, all)
    }

    #[test]
    fn small_results_keep_to_the_jobs_share_and_large_ones_spread_beyond_it() {
        assert_eq!([64, 2048, 8192, 32768].map(|bytes| width_of(2000, bytes, 10, 400)), [10, 10, 60, 400]);
    }

    #[test]
    fn the_grid_is_for_small_stripes_and_for_stages_that_would_hardly_use_their_links() {
        assert_eq!([2048, 8192].map(|bytes| width_of(2000, bytes, 100, 100)), [0, 100]);
        assert_eq!([2048, 32768].map(|bytes| width_of(2000, bytes, 400, 400)), [0, 312]);
        assert_eq!([20, 20_000].map(|tasks| width_of(tasks, 50_000, 1000, 1000)), [0, 1000]);
    }
}
