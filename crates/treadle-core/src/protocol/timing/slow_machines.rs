//! How slow machines are found. Nothing but speed depends on these.

use std::time::Duration;

use super::{SUSPECT_AFTER, TICK, fit_within};

/// A busy node tests its speed once two ticks in a row have come this late.
pub const TICK_IS_LATE_AFTER: Duration = Duration::from_millis(5);
/// A speed test first watches the node's own work for this long, which is the usual period of a CPU quota.
pub const SPEED_TEST_WATCHES_FOR: Duration = Duration::from_millis(100);
/// If the node's own work used little CPU time, a speed test then adds load of its own for up to this long.
pub const SPEED_TEST_LOADS_FOR: Duration = Duration::from_millis(200);
pub const SPEED_TEST_LASTS: Duration = SPEED_TEST_WATCHES_FOR.saturating_add(SPEED_TEST_LOADS_FOR);
/// The least time between two tests that a node begins for its own sake.
pub const RETEST_SPEED_AFTER: Duration = Duration::from_millis(500);
/// How long a starved node waits for its control group, whose members may first have to finish a test of their own.
pub const CONTROLS_ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// How often a node that stays starved compares itself with its peers again.
pub const COMPARE_SPEEDS_EVERY: Duration = Duration::from_secs(10);
/// The longest that a node which keeps relapsing stays listed as slow, though its tests find nothing.
pub const LONGEST_SLOW_HOLD_DOWN: Duration = Duration::from_secs(60);
const _: () = assert!(fit_within(&[SPEED_TEST_LASTS, SPEED_TEST_LASTS, TICK, TICK], CONTROLS_ANSWER_WITHIN));
// A slow machine is found sooner than a silent one.
const _: () = assert!(fit_within(&[TICK, TICK, SPEED_TEST_LASTS, SPEED_TEST_LASTS, SPEED_TEST_LASTS], SUSPECT_AFTER));
/// A push or a fetch that has taken less than this is not slow, however much faster those with other peers are.
pub const LEAST_SLOW_TRANSFER: Duration = Duration::from_millis(100);
/// How long a mebibyte takes on the slowest network that a node assumes until it has timed some transfers.
pub const MODEST_TRANSFER_TAKES: Duration = Duration::from_millis(200);
/// A peer is passed over once its transfers have been far slower than the others' for this long.
pub const EJECT_AFTER: Duration = Duration::from_millis(750);
/// How long the time that a transfer took is used to judge other peers' transfers.
pub const KEEP_TRANSFER_TIMES_FOR: Duration = Duration::from_secs(10);
/// How long a peer with far slower transfers is passed over at first, and at the most if that keeps happening.
pub const FIRST_EJECTION: Duration = Duration::from_secs(4);
pub const LONGEST_EJECTION: Duration = Duration::from_secs(60);
