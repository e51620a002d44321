//! Tells owners how much of their results has been spilled, for their jobs' profiles.

use super::parts::Move;
use crate::node::context::Context;
use crate::protocol::message::NodeToOwner;

/// A shuffle spills millions of stripes, and its driver must do nothing for each. So an owner's parts in one file are cut into
/// this many groups, and the middle record of a group stands for all of it.
const MOST_SAMPLES: usize = 8;

/// `moves` are the parts of one file, grouped by owner.
pub(super) fn report_spill(ctx: &mut Context, moves: &[Move], has_overflowed: bool) {
    for moves in moves.chunk_by(|left, right| left.attempt_id.record.owner == right.attempt_id.record.owner) {
        let owner = moves[0].attempt_id.record.owner;
        if !ctx.is_dead(owner) && ctx.transport.has_credit(owner.into()) {
            let sample = |group: &[Move]| {
                (group[group.len() / 2].attempt_id.record, group.iter().map(|it| it.contents.bytes()).sum())
            };
            let samples = moves.chunks(moves.len().div_ceil(MOST_SAMPLES)).map(sample).collect();
            ctx.send_to_owner(owner, NodeToOwner::Spilled { samples, has_overflowed });
        }
    }
}
