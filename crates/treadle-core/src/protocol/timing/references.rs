//! Borrowed and inherited references.

use std::time::Duration;

use super::{GIVE_UP_AFTER, HARMLESS_PAUSE, HEARTBEAT_INTERVAL, PROMISED_LIMIT, SUSPECT_AFTER, TICK, fit_within};

/// How long a worker that borrows from many owners waits before it registers its borrows.
pub const DEFER_BORROWS_FOR: Duration = Duration::from_secs(10);
/// How long every process has to answer a borrow barrier, which shows that no ref that a dead process passed on is
/// still unregistered.
pub const BORROW_BARRIER_LASTS: Duration = Duration::from_secs(5);
/// The time from a process's death to the first borrow barrier that counts for that death.
pub const BORROW_BARRIER_AFTER: Duration = Duration::from_secs(14);
/// The pause after a borrow barrier that some process did not answer.
pub const RETRY_BORROW_BARRIER_AFTER: Duration = Duration::from_secs(15);
/// The least time for which a dead process's borrows are kept, so that any process to which it passed a ref can
/// register its own.
pub const DEAD_BORROWER_GRACE: Duration = Duration::from_secs(30);
// Two barriers fit in the grace period, even if another barrier is under way when the first is due.
const _: () = assert!(fit_within(&[BORROW_BARRIER_AFTER, BORROW_BARRIER_LASTS.saturating_mul(3)], DEAD_BORROWER_GRACE));
/// An actor lends its CPUs once only dead or silent processes have had handles to it for this long. Unless some node
/// is silent, a dead process's handles have been released by then.
pub const LEND_UNREFERENCED_ACTOR_AFTER: Duration = DEAD_BORROWER_GRACE.saturating_add(SUSPECT_AFTER);
/// How long a worker remembers where the driver said that other workers' objects are, after it last needed to know.
pub const KEEP_LOCATIONS_FOR: Duration = Duration::from_secs(10);
/// How long after a worker's death the driver waits for heirs to send their standby copies, before it tells borrowers
/// that a record has none. An heir sends them once it suspects the worker, and a death may be proved only at the end of
/// a silence.
pub const HEIRS_REPORT_WITHIN: Duration = Duration::from_secs(4);
const _: () = assert!(fit_within(&[SUSPECT_AFTER, HEARTBEAT_INTERVAL, TICK], HEIRS_REPORT_WITHIN));
/// How long the driver waits for a silent heir that it knows of. Borrowers are then given an error that is not final.
pub const SILENT_HEIR_LIMIT: Duration = Duration::from_secs(12);
const _: () = assert!(fit_within(&[HARMLESS_PAUSE, HEARTBEAT_INTERVAL, TICK], SILENT_HEIR_LIMIT));
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, HEARTBEAT_INTERVAL, TICK, SILENT_HEIR_LIMIT, TICK], PROMISED_LIMIT));
