//! Leaves out of a long input list the repaired replicas that its readers can do without.
//!
//! After a wave a fifth of a shuffle's stripes have new holders. Naming them all would make the list twenty times as long,
//! and it is sent to every node. A reader finds nearly all of those stripes where they were first put.

use std::sync::Arc;

use crate::owner::session::Context;
use crate::protocol::member::Health;
use crate::protocol::message::Sources;
use crate::protocol::outcome::Outcome;
use crate::protocol::replica_locations::Holders;

const ABRIDGE_FROM_MOVED_STRIPES: usize = 4096;

/// Whether the stripe has moved, but a reader that is not told so finds it at the first healthy node that it asks.
fn can_be_left_out(ctx: &Context, planned: &Holders, holders: &Holders) -> bool {
    planned != holders
        && planned.iter().any(|&node| ctx.is_usable(node))
        && planned.iter().all(|node| holders.contains(node) || ctx.health(*node) != Health::Healthy)
}

pub fn abridge(ctx: &Context, sources: &mut Sources) {
    let moved = |outcome: &Outcome| if let Outcome::Stored(it) = outcome { it.moved_holdings().len() } else { 0 };
    if sources.0.iter().map(|(_, outcome)| moved(outcome)).sum::<usize>() <= ctx.scale().of(ABRIDGE_FROM_MOVED_STRIPES)
    {
        return;
    }
    for (_, outcome) in &mut sources.0 {
        if let Outcome::Stored(locations) = outcome {
            *locations = Arc::new(locations.abridged(|planned, holders| can_be_left_out(ctx, planned, holders)));
        }
    }
}
