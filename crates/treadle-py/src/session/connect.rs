//! Starts, finds and ends the process's one session. A forked child does not inherit the session, and may start its
//! own.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, Once};
use std::time::{Duration, Instant};
use std::{env, thread};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::{JobId, OwnerId};
use treadle_core::protocol::job::JobEnding;
use treadle_core::protocol::resources::{CPU, MEMORY, UNIT};
use treadle_core::protocol::task::Job;
use treadle_core::protocol::timing::{CONNECT_LIMIT, GIVE_UP_AFTER, SUSPECT_AFTER, TICK};
use treadle_net::courier::Courier;
use treadle_net::discovery::{AUTO, Home};
use treadle_net::memory_limits;
use treadle_net::{ClusterKey, Connection, Error, Hello};

use super::drop_queue::DropQueue;
use super::failover::Failover;
use super::last_report::{self, CAN_AWAIT_EXIT_STATUS, LastReport};
use super::link::Link;
use super::state::State;
use super::submit_queue::SubmitQueue;
use super::{Session, background, job_origin};
use crate::clock;
use crate::convert::parse_node_id;
use crate::hooks::{self, Problem};
use crate::sync::{FairMutex, lock};
use crate::timing::{CHECK_FOR_CREDIT_EVERY, CONNECT_TIMEOUT, GOODBYE_TIMEOUT, WORKER_CONNECT_TIMEOUT};

// Setting one of these gains only quieter output, which was not measured. They are off by default because a task whose
// result nobody reads would then fail unseen. Turn one on for a program that drops failed results on purpose. The
// switch is Ray's, and its only journal entry is promise D94 in journal/runs/promises.md.
/// If either variable is 1, errors that nobody has read are not printed.
const IGNORE_UNHANDLED_ERRORS: [&str; 2] = ["TREADLE_IGNORE_UNHANDLED_ERRORS", "RAY_IGNORE_UNHANDLED_ERRORS"];

/// The current session. This is locked only while the GIL is held, so it is never locked when Python forks.
static CURRENT: Mutex<Option<Arc<Session>>> = Mutex::new(None);

/// Returns the current session, if this process is connected.
pub fn existing() -> Option<Arc<Session>> {
    lock(&CURRENT).clone().filter(|session| session.is_connected())
}

/// Returns the current session. If there is none, this first has Python call `init`.
pub fn current(py: Python<'_>) -> PyResult<Arc<Session>> {
    if let Some(session) = existing() {
        return Ok(session);
    }
    hooks::call(py, "ensure_connected", ())?;
    existing().ok_or_else(|| Problem::Disconnected.error("Treadle is not connected. Call init() first."))
}

/// Returns the current session. If `init` is still setting the job up, this waits for that.
pub fn current_with_job(py: Python<'_>) -> PyResult<Arc<Session>> {
    if let Some(session) = existing().filter(|session| session.has_job.load(Ordering::Relaxed)) {
        return Ok(session);
    }
    hooks::call(py, "ensure_job", ())?;
    current(py)
}

#[pyfunction]
pub fn connect_driver(
    py: Python<'_>,
    address: &str,
    key_file: Option<PathBuf>,
    setup: Vec<u8>,
    settings: HashMap<String, String>,
) -> PyResult<()> {
    let origin = job_origin::of_this_process(py, &settings)?;
    let (connection, key, dial_time) = dial_as_driver(py, address, key_file.as_deref())?;
    let driver = connection.welcome.owner.ok_or_else(|| connection_error(address, &Error::NotTreadle))?;
    let job = Job { id: JobId { driver }, origin, setup: setup.into() };
    let mut owner = Owner::driver(job, Arc::new(connection.welcome.member.clone()), seed(), clock::now());
    owner.set_memory(memory_limits::tightest());
    let given_address = (address != "auto").then(|| address.to_owned());
    let failover = Failover::new(driver, key.clone(), given_address, connection.welcome.member.id, dial_time);
    start(owner, connection, &key, Some(failover))
}

/// An address that has been silent may be behind a harmless pause or partition, so it is tried until any silent node would be given
/// up on. A refusal, or any failure that comes at once, shows that the address is wrong. Also returns how long the last try took.
fn dial_as_driver(
    py: Python<'_>,
    address: &str,
    key_file: Option<&Path>,
) -> PyResult<(Connection, ClusterKey, Duration)> {
    let began = Instant::now();
    loop {
        let dialled_at = Instant::now();
        let timeout = GIVE_UP_AFTER.saturating_sub(began.elapsed()).clamp(CONNECT_LIMIT, CONNECT_TIMEOUT);
        match py.detach(|| treadle_net::connect(address, key_file, Hello::Driver { returning: None }, timeout)) {
            Err(error) if error.may_pass() && (SUSPECT_AFTER..GIVE_UP_AFTER).contains(&began.elapsed()) => {
                py.detach(|| thread::sleep(TICK));
                py.check_signals()?;
            }
            Err(error) => return Err(connection_error(address, &error)),
            Ok((connection, key)) => return Ok((connection, key, dialled_at.elapsed())),
        }
    }
}

#[pyfunction]
pub fn connect_worker(socket: &str, key_file: PathBuf, node_id: &str, number: u32) -> PyResult<()> {
    let id = OwnerId { home: parse_node_id(node_id)?, number };
    let key = ClusterKey::load(&key_file).map_err(|error| connection_error(socket, &error))?;
    let connection =
        treadle_net::connect_unix(Path::new(socket), &key, Hello::Worker { number }, WORKER_CONNECT_TIMEOUT)
            .map_err(|error| connection_error(socket, &error))?;
    if connection.welcome.owner != Some(id) {
        return Err(Problem::Refused.error("The node that asked for this worker is gone, and another has its socket."));
    }
    let mut owner = Owner::worker(id, Arc::new(connection.welcome.member.clone()), seed(), clock::now());
    // A worker counts on one CPU's share of its node's memory.
    let resources = &connection.welcome.member.resources;
    owner.set_memory(resources.get(MEMORY) / resources.get(CPU).max(UNIT));
    start(owner, connection, &key, None)
}

fn seed() -> u64 {
    u64::from_ne_bytes(treadle_net::random())
}

fn connection_error(address: &str, error: &Error) -> PyErr {
    let problem = match error {
        Error::KeyFile { .. }
        | Error::MissingKey
        | Error::WrongKey
        | Error::WrongVersion { .. }
        | Error::WrongUser { .. } => Problem::Refused,
        _ => Problem::Unreachable,
    };
    problem.error(format_args!("Cannot connect to {address}: {error}."))
}

fn start(
    mut owner: Owner,
    Connection { sender, receiver, is_remote, .. }: Connection,
    key: &ClusterKey,
    failover: Option<Failover>,
) -> PyResult<()> {
    if existing().is_some() {
        return Err(PyRuntimeError::new_err("Treadle is already connected. Call shutdown() first."));
    }
    watch_for_forks();
    owner.set_remote(is_remote);
    if !IGNORE_UNHANDLED_ERRORS.iter().any(|name| env::var_os(name).is_some_and(|value| value == "1")) {
        owner.print_unread_errors();
    }
    let drop_queue = Arc::new(DropQueue::open()?);
    let is_worker = !owner.id().is_driver();
    let session = Arc::new(Session {
        arena: sender.arena(),
        link: Link::new(sender, receiver, &drop_queue.alarm)?,
        drop_queue,
        cluster: key.fingerprint(),
        is_worker,
        submit_queue: SubmitQueue::new(owner.id()),
        state: FairMutex::new(State::new(owner)),
        printed: Condvar::new(),
        copiers: Default::default(),
        warnings: Arc::default(),
        last_active: AtomicU64::new(0),
        stopped: AtomicBool::new(false),
        has_records_of_threads: AtomicBool::new(false),
        has_job: AtomicBool::new(is_worker),
        failover,
    });
    background::start(Arc::clone(&session))?;
    *lock(&CURRENT) = Some(session);
    Ok(())
}

fn watch_for_forks() {
    extern "C" fn in_child() {
        DropQueue::close_inherited();
        Link::close_inherited();
    }
    treadle_net::memory::expect_forks();
    static ONCE: Once = Once::new();
    // SAFETY: the handler only stores to atomics and closes a descriptor, which is allowed right after a fork.
    ONCE.call_once(|| assert_eq!(unsafe { libc::pthread_atfork(None, None, Some(in_child)) }, 0));
}

#[pyfunction]
pub fn flush(py: Python<'_>) {
    let Some(session) = existing() else { return };
    let deadline = Instant::now() + GOODBYE_TIMEOUT;
    py.detach(|| {
        session.flush();
        while session.with(|owner| owner.has_unsent_reports()).unwrap_or(false) && Instant::now() < deadline {
            thread::sleep(CHECK_FOR_CREDIT_EVERY);
        }
        session.flush_by(deadline);
    });
}

#[pyfunction]
#[pyo3(signature = (error=None, exit_status=None, is_exiting=false, program=None))]
pub fn disconnect(
    py: Python<'_>,
    error: Option<&str>,
    exit_status: Option<i32>,
    is_exiting: bool,
    program: Option<PathBuf>,
) {
    let Some(session) = existing() else { return };
    let awaits_exit_status =
        CAN_AWAIT_EXIT_STATUS && program.is_some() && is_exiting && (error, exit_status) == (None, None);
    let leave = |owner: &mut Owner| {
        let courier = report_ending(&session, owner, (!awaits_exit_status).then(|| JobEnding::new(error, exit_status)));
        owner.leave();
        Some(LastReport { courier: courier?, program: program? })
    };
    // A job that has been stopped has no goodbye to say.
    let last_report = session.apply_drops().and_then(|()| session.with(leave)).ok().flatten();
    session.drop_queue.close();
    lock(&CURRENT).take();
    let deadline = Instant::now() + GOODBYE_TIMEOUT;
    py.detach(|| {
        session.flush_by(deadline);
        session.link.close();
        session.drop_queue.alarm.ring_by(clock::now());
        session.wake_everyone();
    });
    if let Some(delivery) = last_report.and_then(LastReport::deliver) {
        py.detach(|| delivery.wait_until(deadline));
    }
}

/// This keeps the GIL, so that no other thread's Python code runs in a process that has been told to end at once.
#[pyfunction]
pub fn report_exit_status(status: i32, program: Option<PathBuf>) {
    // The node that takes the report ends the job, which must not come as a surprise while the exit waits for a receipt.
    let leave = |session: &Session, owner: &mut Owner| report_ending(session, owner, None).inspect(|_| owner.leave());
    if let Some((session, program)) = existing().zip(program)
        && let Ok(Some(courier)) = session.with(|owner| leave(&session, owner))
    {
        LastReport { courier, program }.deliver();
    }
    last_report::finish_with_exit_status(status);
}

/// Returns `None` in a worker.
fn report_ending(session: &Session, owner: &mut Owner, ending: Option<JobEnding>) -> Option<Courier> {
    let (report, failover) = (owner.report_ending(ending)?, session.failover.as_ref()?);
    let addresses = failover.addresses(owner.node(), owner.known_members());
    Some(Courier {
        job: JobId { driver: owner.id() },
        report,
        made_at: treadle_net::now(),
        key: failover.key().clone(),
        addresses,
    })
}

#[pyfunction]
pub fn has_local_cluster() -> bool {
    Home::open().and_then(|home| home.find(AUTO)).is_ok_and(|node| node.is_some())
}

#[pyfunction]
pub fn is_connected() -> bool {
    existing().is_some()
}

#[pyfunction]
pub fn identity(py: Python<'_>) -> PyResult<Bound<'_, PyDict>> {
    let session = current(py)?;
    // This locks the state directly, because a job that has been stopped can still report its identity.
    let (id, job, node) = {
        let owner = &session.state.lock().owner;
        (owner.id(), owner.job().cloned(), Arc::clone(owner.node()))
    };
    let dict = PyDict::new(py);
    dict.set_item("owner_id", id.to_string())?;
    dict.set_item("job_id", job.map(|job| job.id.driver.to_string()))?;
    dict.set_item("node_id", node.id.to_string())?;
    dict.set_item("address", node.address())?;
    dict.set_item("is_beside_node", session.arena.is_some())?;
    dict.set_item("is_worker", !id.is_driver())?;
    dict.set_item("cluster_id", format!("{:016x}", u64::from_be_bytes(session.cluster)))?;
    Ok(dict)
}

#[pyfunction]
pub fn set_job_setup(py: Python<'_>, setup: Vec<u8>) -> PyResult<()> {
    let session = current(py)?;
    session.with(|owner| owner.amend_setup(setup.into()))?;
    session.has_job.store(true, Ordering::Relaxed);
    Ok(())
}

#[pyfunction]
pub fn job_setup(py: Python<'_>) -> PyResult<Option<Vec<u8>>> {
    Ok(current_with_job(py)?.with(|owner| owner.job().map(|job| job.setup.to_vec()))?)
}
