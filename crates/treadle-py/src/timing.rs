//! Every named duration of the extension. Those that the state machines or the promises depend on are in
//! [`treadle_core::protocol::timing`].

use std::time::Duration;

// A session's start and end.

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A worker waits this long for its node, because a node that is paused or overloaded still needs the worker later.
pub const WORKER_CONNECT_TIMEOUT: Duration = Duration::from_secs(3600);
pub const GOODBYE_TIMEOUT: Duration = Duration::from_secs(2);
pub const CHECK_FOR_CREDIT_EVERY: Duration = Duration::from_millis(1);
/// An exit waits until a node has the report, or for this long, which outlasts a harmless pause or partition.
pub const HOLD_UP_EXIT_FOR: Duration = Duration::from_secs(12);

// Moving frames between the owner and the link.

/// A call that comes within this time of the last packet or the last call is part of a burst, and shares a packet.
pub const BURST_WITHIN: Duration = Duration::from_micros(200);
/// The longest that the end of a burst waits to be sent.
pub const BURST_LINGERS_FOR: Duration = Duration::from_millis(1);
/// How long a thread keeps polling the owner. It then leaves the rest to the background thread, which also reads from
/// the link between polls.
pub const POLL_OWNER_FOR: Duration = Duration::from_micros(500);
/// How long a thread keeps reading from the socket before it polls the owner. In a flood of messages, reading must
/// outrun the owner, so that the backlog forms in the owner's inbound queue and not in the socket. Urgent questions can
/// overtake the backlog only in that queue.
pub const READ_SOCKET_FOR: Duration = Duration::from_millis(8);
/// How long a worker that has lost its link waits for its last warning to be written.
pub const LAST_WARNING_WITHIN: Duration = Duration::from_secs(1);
pub const LONGEST_WAIT_FOR_RUNNER: Duration = Duration::from_secs(3);
/// The longest that a drop waits in the queue. A loop that drops a ref on each iteration empties the queue sooner by
/// its own calls, and so never wakes the background thread.
pub const LONGEST_WAIT_OF_A_DROP: Duration = Duration::from_millis(5);
/// How long a submission waits for room in the backlog.
pub const BACKPRESSURE_LIMIT: Duration = Duration::from_secs(10);
pub const COPIER_STANDS_BACK_FOR: Duration = Duration::from_millis(50);
/// A copier that takes this long may never get the GIL, as in a halted worker. It then delays no more reads.
pub const LONGEST_COPY: Duration = Duration::from_secs(1);

// Calls that block.

/// How often a blocked main thread checks for signals. A signal that the kernel gave to another thread does not wake
/// it.
pub const CHECK_SIGNALS_EVERY: Duration = Duration::from_millis(100);
/// A task may poll, with a timeout of zero, for children that need its slot. So the first unsuccessful poll in each
/// period of this length blocks for [`POLL_LENDS_FOR`], and releases the slot meanwhile. All the workers of a node use
/// the same periods, so that a child which needs several slots finds them free together.
pub const POLL_PERIOD: Duration = Duration::from_millis(20);
pub const POLL_LENDS_FOR: Duration = Duration::from_millis(1);
/// A task that has released its slot keeps its heap's free pages for about as long as it would take to obtain them again.
pub const KEEP_HEAP_FOR: Duration = Duration::from_millis(50);
/// A `get` of objects that are already saved has this long to fetch them, however short its timeout. Otherwise a
/// program that polls with a timeout of zero would start a fetch and abandon it, for ever.
pub const LEAST_FETCH_TIME: Duration = Duration::from_secs(1);
/// How long an owner usually takes, at most, to say that an object is ready.
pub const OWNER_ANSWERS_WITHIN: Duration = Duration::from_millis(10);
/// A task whose list of refs was ready when it was sent gives a busy submitter this long to say where they are. A task that
/// took its slot would need a process of its own, only to wait for the same submitter.
pub const BUSY_OWNER_ANSWERS_WITHIN: Duration = Duration::from_secs(1);
/// A completion queue does not report an object that is lost after it was saved. So a caller that must notice such a
/// loss also asks the owner about its objects at this interval.
pub const CHECK_FOR_LOSSES_EVERY: Duration = Duration::from_secs(2);
pub const ASK_FOR_NAME_EVERY: Duration = Duration::from_millis(50);
pub const ASK_ABOUT_ENDINGS_EVERY: Duration = Duration::from_millis(5);
pub const CHECK_HOOKS_EVERY: Duration = Duration::from_millis(5);
/// A node or a process that takes longer than this to answer is reported as silent.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

// Telling whether the running function is computing or is idle.

/// The interval between samples doubles from the first of these to the second, for as long as they all agree.
pub const LEAST_THREAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(4);
pub const MOST_THREAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(128);
/// A thread that blocks after less work than this, on average, is polling. On a crowded machine it is often runnable
/// nonetheless, because it has woken and waits for a core.
pub const POLLING_WORK_BELOW: Duration = Duration::from_micros(250);

// Stopping a worker's program.

/// An event loop that runs no callback for this long is taken to be blocked.
pub const LONGEST_CANCEL_DEFERRAL: Duration = Duration::from_millis(1500);
pub const LOOK_AT_CUT_CALLS_EVERY: Duration = Duration::from_millis(10);
pub const LOOK_AT_HALTED_THREADS_EVERY: Duration = Duration::from_millis(50);

// What a worker does between tasks.

/// No system call makes a descriptor in less.
pub const LEAST_TIME_TO_OPEN: Duration = Duration::from_nanos(200);
/// No process can be started in less, so the kernel is not asked for children after a briefer task.
pub const LEAST_RUN_TIME_WITH_CHILDREN: Duration = Duration::from_micros(50);
/// A shorter task cannot have touched much memory, and would feel the system call.
pub const LEAST_RUN_TIME_WITH_A_PEAK: Duration = Duration::from_millis(1);
/// How soon refs that were within something else's reach are looked at again.
pub const SEARCH_FUNCTIONS_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a partial line waits for its newline before it is passed on as it is.
pub const PARTIAL_LINE_TIMEOUT: Duration = Duration::from_millis(100);
