//! Mapping a stage's indices to nodes, and sending its stripes there. Nothing but speed depends on these.

use std::time::Duration;

use super::{ARRIVALS_SETTLE_IN, LONGEST_WAIT_FOR_ARRIVALS, TICK, fit_within};

/// After a stage's first result, its owner waits this long for a few more before it maps the stage.
pub const WAIT_FOR_MORE_SHAPES: Duration = Duration::from_millis(100);
/// A stage's home is taken to be final when no other job has made it move for this long.
pub const HOME_SETTLES_IN: Duration = Duration::from_secs(1);
/// A stage that has not grown for this long has all its tasks.
pub const LONGEST_PAUSE_IN_A_STAGE: Duration = Duration::from_secs(2);
/// The longest that a node holds a result back for its stage to be mapped.
pub const WAIT_FOR_STAGE_PLAN: Duration = Duration::from_millis(1500);
const _: () = assert!(fit_within(&[LONGEST_WAIT_FOR_ARRIVALS, WAIT_FOR_MORE_SHAPES, TICK], WAIT_FOR_STAGE_PLAN));
const _: () = assert!(fit_within(&[LONGEST_WAIT_FOR_ARRIVALS, ARRIVALS_SETTLE_IN, TICK], WAIT_FOR_STAGE_PLAN));
/// The longest that a busy node holds a stripe back, for later results to fill its batch.
pub const HOLD_STRIPES_FOR: Duration = Duration::from_secs(5);
/// A stage that has had no task on a node for this long is taken to have ended there, although other stages go on.
pub const STAGE_PAUSES_FOR: Duration = Duration::from_millis(500);
/// A batch that is answered within this time costs no heartbeat. If none is, they all give up their places in flight.
pub const BATCH_STALLS_AFTER: Duration = Duration::from_millis(500);
/// A node waits this long for the answer to a batch before it passes that sink over, or this long if it has nothing else to do.
pub const BEAR_WITH_SINK_FOR: Duration = Duration::from_secs(6);
pub const BEAR_WITH_LAST_SINK_FOR: Duration = Duration::from_millis(1500);
/// An outbox that has not been empty for this long shows what part of its stripes its sink takes.
pub const JUDGE_BACKLOG_AFTER: Duration = Duration::from_millis(2500);
/// A stage's pieces are fetched from their makers if their sink has not sent them in this time.
pub const ASK_MAKERS_AFTER: Duration = Duration::from_secs(3);
/// A fetch that has had no answer in this time no longer keeps other holders from being asked.
pub const FETCH_HOLDS_ITS_PLACE_FOR: Duration = Duration::from_secs(2);
/// A node whose outboxes have had a result for this long makes few more until it has caught up.
pub const OUTBOXES_ARE_BEHIND_AFTER: Duration = HOLD_STRIPES_FOR.saturating_mul(2);
/// A node that takes a stripe within this time of most others is not late.
pub const STRIPE_IS_LATE_AFTER: Duration = Duration::from_millis(20);
/// A node that is this late with a stripe holds up the stripe's maker.
pub const STRIPE_STRAGGLES_AFTER: Duration = Duration::from_millis(500);
/// A straggler that has had no new tasks for this long, and has not caught up, loses some of its indices.
pub const RELIEVE_STRAGGLER_AFTER: Duration = Duration::from_secs(6);
/// How long a node that does not take its stripes is left out of a stage's map.
pub const AVOID_SINK_FOR: Duration = Duration::from_secs(5);
/// How long the first few such nodes are left out. The stage hardly misses them, and each trial of a slow one stalls every maker.
pub const DISMISS_SINK_FOR: Duration = Duration::from_secs(30);
/// A stage with no tasks is forgotten when it has been unused for this long.
pub const FORGET_STAGE_AFTER: Duration = Duration::from_secs(30);
pub const LEAST_GAIN_FROM_A_HELPER: Duration = TICK;
pub const HELP_LATE_READERS_FOR: Duration = TICK.saturating_mul(4);
