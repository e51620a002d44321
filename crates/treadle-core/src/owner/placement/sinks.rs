//! Which nodes take the stripes of a stage. See journal/stage-maps.md.
//!
//! They begin with the job's home, which `node/sharing` chooses. Adding the next nodes of the ring
//! evens out the load of jobs that end at different times, but costs more messages and links, so only large results get those.

use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::NodeId;
use crate::protocol::message::NodeSet;
use crate::protocol::replica_locations::ONE_ROW_UP_TO;
use crate::protocol::ring::{MOST_SINKS, MOST_SINKS_IF_LARGE, ring, widen};

/// A smaller stripe costs more in packets and links than a second hop costs in bytes.
const LEAST_STRIPE_BYTES: u64 = 96 << 10;
/// The messages of a stripe of this size cost little beside its bytes.
const AMPLE_STRIPE_BYTES: u64 = 256 << 10;
/// A link beyond the grid's is not worth making for less of a stage than this.
const LEAST_LINK_BYTES: u64 = 1 << 20;
/// A stage of this size keeps ten small machines busy for most of a minute.
const LARGE_STAGE_BYTES: u64 = 32 << 30;
/// This is about what a core can encrypt and send in a second, if its machine is small and its network is virtual.
pub(super) const SENT_BYTES_PER_SECOND: f64 = 100e6;

#[derive(Clone, Copy, Debug)]
pub(super) struct StageSize {
    pub tasks: usize,
    pub pieces: u32,
    pub result_bytes: u64,
}

pub(super) fn is_large(ctx: &Context, stage_bytes: u64) -> bool {
    // A simulated stage has smaller results, and also fewer.
    stage_bytes >= ctx.scale().of(ctx.scale().of(LARGE_STAGE_BYTES))
}

/// Returns no nodes if the stripes should go through the grid.
pub(super) fn choose_sinks(ctx: &Context, set: &NodeSet, size: StageSize) -> Vec<NodeId> {
    let ring = ring(ctx.cluster().member_states());
    let (makers, home) = match set {
        NodeSet::Only { nodes, home, .. } => {
            let positions = Map::from_iter(ring.iter().enumerate().map(|(position, member)| (member.id, position)));
            (nodes.len(), home.iter().filter_map(|node| positions.get(node)).copied().collect())
        }
        NodeSet::All | NodeSet::Undecided => {
            let start = ring.iter().position(|it| it.id == ctx.driver_id().home).map_or(0, |own| own + 1);
            (ring.len(), Vec::from_iter((start..ring.len()).chain(0..start)))
        }
    };
    let is_large = is_large(ctx, size.result_bytes.saturating_mul(size.tasks as u64));
    let size = StageSize { result_bytes: ctx.scale().weigh(size.result_bytes), ..size };
    let len =
        if is_large && fills(size, home.len()) { home.len() } else { width(size, makers, home.len(), ring.len()) };
    // A driver that feeds so many nodes keeps its own machine busy enough.
    let is_spared =
        |node: &NodeId| set.spares(*node) || (len > ONE_ROW_UP_TO && ctx.is_driver() && *node == ctx.node().id);
    widen(home, len, ring.len()).into_iter().map(|position| ring[position].id).filter(|node| !is_spared(node)).collect()
}

/// Whether a large stage can have so many sinks: their stripes and links must have half of the bytes that make them worthwhile.
fn fills(StageSize { tasks, pieces, result_bytes }: StageSize, sinks: usize) -> bool {
    let by_links = (result_bytes.saturating_mul(tasks as u64) / LEAST_LINK_BYTES).isqrt();
    sinks <= MOST_SINKS_IF_LARGE
        && 2 * by_links.min(result_bytes / LEAST_STRIPE_BYTES).min(pieces.into()) >= sinks as u64
}

fn width(StageSize { tasks, pieces, result_bytes }: StageSize, makers: usize, share: usize, all: usize) -> usize {
    // Where stretches overlap, a node sends to those ahead of it and receives from as many behind it.
    let widest = if all <= MOST_SINKS { usize::MAX } else { MOST_SINKS / 2 };
    // Whole multiples of adjacent shares cover the ring evenly.
    let shares = (widest.min((result_bytes / AMPLE_STRIPE_BYTES) as usize) / share.max(1)).max(1);
    let wanted = if shares > 1 && 2 * shares * share > all { all } else { shares * share };
    let of_each_maker = result_bytes.saturating_mul((tasks / makers.max(1)).max(1) as u64);
    let most = (result_bytes / LEAST_STRIPE_BYTES).min(of_each_maker / LEAST_LINK_BYTES).min(pieces.into()) as usize;
    match share {
        ..=ONE_ROW_UP_TO => wanted.min(most).max(share),
        _ if share > MOST_SINKS || 2 * most < share => 0,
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
        assert_eq!([64, 2048, 8192, 32768].map(|bytes| width_of(2000, bytes, 10, 400)), [10, 10, 60, 60]);
        assert_eq!([8192, 32768].map(|bytes| width_of(2000, bytes, 10, 100)), [100, 100]);
    }

    #[test]
    fn the_grid_is_for_small_stripes_for_wide_shares_and_for_stages_that_would_hardly_use_their_links() {
        assert_eq!([2048, 8192].map(|bytes| width_of(2000, bytes, 100, 100)), [0, 100]);
        assert_eq!([2048, 32768].map(|bytes| width_of(2000, bytes, 400, 400)), [0, 0]);
        assert_eq!([20, 20_000].map(|tasks| width_of(tasks, 10_000, 100, 100)), [0, 100]);
    }
}
