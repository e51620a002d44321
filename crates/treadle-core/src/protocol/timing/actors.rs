//! Actors' leases, and how long a worker's program has to end.

use std::time::Duration;

use super::{GIVE_UP_AFTER, HARMLESS_PAUSE, PROMISED_LIMIT, SUSPECT_AFTER, TICK, fit_within};

/// How often an actor's node asks its owner for a new lease.
pub const RENEW_LEASE_EVERY: Duration = Duration::from_secs(2);
/// How long past the end of a lease an owner waits before a restart, since clocks run at slightly different rates.
pub const LEASE_SLACK: Duration = Duration::from_secs(1);
/// How long an exiting worker's user code may take before it is halted. An actor's running calls get this long, and then
/// the clean-up of the program gets this long.
pub const WIND_DOWN_LIMIT: Duration = Duration::from_secs(25);
const _: () = assert!(fit_within(&[WIND_DOWN_LIMIT, TICK, TICK], PROMISED_LIMIT));
/// How long after an actor's orderly end its running calls are halted, if it has also been killed. Programs kill an actor
/// right after its end is reported, in case it is stuck, and a halt at that moment would lose its clean-up.
pub const KILLED_CALLS_LIMIT: Duration = Duration::from_secs(5);
/// How long a dropped actor's call has, at the end of its job, to close the files that it is writing.
pub const CLOSE_OUTPUTS_WITHIN: Duration = Duration::from_secs(4);
/// How long a call that is being cut short has to let go of the GIL.
pub const GIL_RELEASED_WITHIN: Duration = Duration::from_secs(1);
const _: () = assert!(fit_within(&[WIND_DOWN_LIMIT, GIL_RELEASED_WITHIN, TICK, TICK], PROMISED_LIMIT));
/// How long a result waits for the driver to hear what its worker would take with it in a crash.
pub const DEBTS_HEARD_WITHIN: Duration = Duration::from_secs(5);
/// `atexit` functions that have run for this long fail the job unless they return.
pub const EXIT_HANDLERS_OWED_AFTER: Duration = Duration::from_secs(1);
/// How often a worker checks whether what its tasks have left has ended.
pub const LOOK_AT_DEBTS_EVERY: Duration = Duration::from_millis(200);
/// How often a worker checks whether its idle threads and processes have begun any work.
pub const LOOK_FOR_DEBTS_EVERY: Duration = Duration::from_secs(1);
/// How long after an actor's orderly end its process is waited for, by its creator's end and by its job's, and how long a
/// turn to run a hook is. That covers its
/// running calls and its clean-up. The process itself stays for as long as its own tasks and calls take.
pub const ENDED_ACTOR_AWAITED_FOR: Duration = WIND_DOWN_LIMIT.saturating_mul(2);
/// How long a job's end waits, after [`WIND_DOWN_LIMIT`], for the actors that were still waiting for their turn to end.
pub const LAST_TURN_LIMIT: Duration = Duration::from_secs(10);
/// How long answers, or news from the actor's owner, are waited for once an actor is not where it was.
pub const LATE_ANSWERS_WITHIN: Duration = Duration::from_secs(4);
/// How long that news is waited for if the actor's node is proved dead, which can be at once. The owner may be paused just then.
pub const NEWS_AFTER_A_DEATH_WITHIN: Duration = HARMLESS_PAUSE.saturating_add(SUSPECT_AFTER);
const _: () = assert!(fit_within(&[GIVE_UP_AFTER, NEWS_AFTER_A_DEATH_WITHIN, TICK], PROMISED_LIMIT));
/// How long an actor may run after its node asked for a lease that was then granted.
pub const LEASE: Duration = Duration::from_secs(13);
// A lease outlasts a harmless pause, and has run out by the time that its node is given up on.
const _: () = assert!(fit_within(&[RENEW_LEASE_EVERY, TICK, HARMLESS_PAUSE], LEASE));
const _: () = assert!(fit_within(&[LEASE, LEASE_SLACK], GIVE_UP_AFTER));
