//! Makes sure that some node knows how a driver has ended.
//!
//! The driver's own link confirms nothing that is sent as it closes, and its node may be paused or cut off just then. So
//! a thread sends the last report again over a new connection, to one node after another, until a node confirms it. That
//! node also ends the job. The thread goes on after `shutdown` has returned, and the process waits for it as it exits.
//!
//! A script that calls `sys.exit(1)` shuts down in an `atexit` handler, and Python does not show such handlers the
//! status. glibc does show the status to its own handlers, which run after the interpreter has ended, so the report of
//! such a script waits until then.

use std::ffi::{c_int, c_void};
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, Once};
use std::time::{Duration, Instant};
use std::{mem, process, ptr, thread};

use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::{DriverReport, JobEnding};
use treadle_core::protocol::timing::{FAILOVER_DIAL_LIMIT, FORGET_AFTER, GIVE_UP_AFTER};
use treadle_net::discovery::Home;
use treadle_net::{ClusterKey, Error, Hello};

use crate::sync::lock;

/// An exit waits until a report has been tried for this long, which outlasts a harmless pause or partition.
const HOLD_UP_EXIT_FOR: Duration = Duration::from_secs(12);
const PAUSE_AFTER_ROUND: Duration = Duration::from_millis(200);
const PAUSE_AFTER_LATE_ROUND: Duration = Duration::from_secs(2);
/// Whether the C library shows exit handlers the status.
pub const CAN_AWAIT_EXIT_STATUS: bool = cfg!(target_env = "gnu");

/// The reports that may be unconfirmed, each with its process. This is locked only while the GIL is held or after the
/// interpreter has ended, so it is never locked when Python forks.
static UNCONFIRMED: Mutex<Vec<(u32, Unconfirmed)>> = Mutex::new(Vec::new());

#[cfg(target_env = "gnu")]
unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

enum Unconfirmed {
    AwaitingExitStatus(Box<LastReport>),
    UnderWay(Arc<Delivery>),
}

#[derive(Debug)]
pub struct LastReport {
    pub job: JobId,
    pub report: DriverReport,
    pub key: ClusterKey,
    /// The addresses to try, best first.
    pub addresses: Vec<String>,
}

#[derive(Debug)]
pub struct Delivery {
    began_at: Instant,
    has_ended: Mutex<bool>,
    ended: Condvar,
}

impl Delivery {
    pub fn wait_until(&self, deadline: Instant) {
        let time_left = deadline.saturating_duration_since(Instant::now());
        drop(self.ended.wait_timeout_while(lock(&self.has_ended), time_left, |has_ended| !*has_ended));
    }
}

/// A way to a node. A node on this machine has a Unix socket for as long as it runs.
struct Route {
    address: String,
    socket: Option<PathBuf>,
}

impl LastReport {
    /// Begins to deliver the report, unless only the exit status can complete it. The caller must hold the GIL.
    pub fn deliver(self) -> Option<Arc<Delivery>> {
        static ONCE: Once = Once::new();
        #[cfg(target_env = "gnu")]
        // SAFETY: the handler ignores its argument, and Python never unloads an extension.
        ONCE.call_once(|| _ = unsafe { on_exit(at_exit, ptr::null_mut()) });
        let mut unconfirmed = lock(&UNCONFIRMED);
        // A delivery that has no other reference has ended.
        unconfirmed.retain(|(_, it)| !matches!(it, Unconfirmed::UnderWay(it) if Arc::strong_count(it) == 1));
        if self.report.awaits_exit_status {
            unconfirmed.push((process::id(), Unconfirmed::AwaitingExitStatus(self.into())));
            return None;
        }
        let delivery = self.begin_delivery()?;
        unconfirmed.push((process::id(), Unconfirmed::UnderWay(delivery.clone())));
        Some(delivery)
    }

    fn begin_delivery(self) -> Option<Arc<Delivery>> {
        let delivery = Arc::new(Delivery { began_at: Instant::now(), has_ended: false.into(), ended: Condvar::new() });
        let shared = delivery.clone();
        let send = move || {
            self.send_until_confirmed();
            *lock(&shared.has_ended) = true;
            shared.ended.notify_all();
        };
        thread::Builder::new().name("treadle-goodbye".into()).spawn(send).ok().map(|_| delivery)
    }

    /// Gives up when every node has refused, or when the cluster would have ended the silent job by itself.
    fn send_until_confirmed(mut self) {
        // This counts as one more move, so that the report wins over whatever the driver's own node has concluded.
        self.report.moves += 1;
        let (began_at, mut time_limit, home) = (Instant::now(), FAILOVER_DIAL_LIMIT, Home::open().ok());
        let socket_of = |address: &str| Some(home.as_ref()?.find(address).ok()??.socket);
        // Most reports are confirmed at the first address, so the others are looked up only when their turn comes.
        let addresses = mem::take(&mut self.addresses).into_iter();
        let mut routes: Box<dyn Iterator<Item = Route>> =
            Box::new(addresses.map(|address| Route { socket: socket_of(&address), address }));
        loop {
            let mut unanswered = Vec::new();
            for route in routes {
                match self.send_by(&route, time_limit) {
                    Ok(true) => return,
                    Err(error) if !error.is_refused() && !error.is_mismatch() => unanswered.push(route),
                    Ok(false) | Err(_) => {}
                }
            }
            if unanswered.is_empty() || began_at.elapsed() > FORGET_AFTER {
                return;
            }
            (routes, time_limit) = (Box::new(unanswered.into_iter()), GIVE_UP_AFTER.min(2 * time_limit));
            let is_late = began_at.elapsed() > HOLD_UP_EXIT_FOR;
            thread::sleep(if is_late { PAUSE_AFTER_LATE_ROUND } else { PAUSE_AFTER_ROUND });
        }
    }

    fn send_by(&self, route: &Route, time_limit: Duration) -> treadle_net::Result<bool> {
        let hello = Hello::ExitingDriver { job: self.job };
        let connect_locally =
            |socket: &PathBuf| treadle_net::connect_unix(socket, &self.key, hello.clone(), time_limit);
        let mut connection = match route.socket.as_ref().map(connect_locally) {
            None | Some(Err(Error::Unreachable { .. })) => {
                treadle_net::connect_tls(&route.address, &self.key, hello, time_limit)?
            }
            Some(connected) => connected?,
        };
        connection.request(&self.report, time_limit)
    }
}

/// Completes the report that waits for the exit status, if there is one, and waits for all of this process's reports.
pub fn finish_with_exit_status(status: i32) {
    let mut own = mem::take(&mut *lock(&UNCONFIRMED));
    own.retain(|(pid, _)| *pid == process::id());
    if own.is_empty() {
        return;
    }
    let under_way = move |(_, unconfirmed)| match unconfirmed {
        Unconfirmed::UnderWay(delivery) => Some(delivery),
        Unconfirmed::AwaitingExitStatus(mut last) => {
            let ending = JobEnding::new(None, Some(status & 0xff).filter(|&status| status != 0));
            (last.report.ending, last.report.awaits_exit_status) = (Some(ending), false);
            last.begin_delivery()
        }
    };
    let deliveries: Vec<_> = own.into_iter().filter_map(under_way).collect();
    deliveries.iter().for_each(|delivery| delivery.wait_until(delivery.began_at + HOLD_UP_EXIT_FOR));
}

extern "C" fn at_exit(status: c_int, _: *mut c_void) {
    finish_with_exit_status(status);
}
