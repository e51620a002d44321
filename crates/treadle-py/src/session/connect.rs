//! The process's one session: starting it, finding it, ending it, and leaving it behind at a fork.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Condvar, Mutex, Once};
use std::thread;
use std::time::{Duration, Instant};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::{JobId, OwnerId};
use treadle_core::protocol::task::Job;
use treadle_net::{ClusterKey, Connection, Error, Hello};

use super::intake::Intake;
use super::link::Link;
use super::reattach::Reattachment;
use super::turnstile::Turnstile;
use super::{Session, State, background, origin};
use crate::convert::parse_node_id;
use crate::hooks::{self, Problem};
use crate::refs::ledger::Ledger;
use crate::{clock, lock};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that is paused, or swamped, still wants the worker that it asked for.
const WORKER_CONNECT_TIMEOUT: Duration = Duration::from_secs(3600);
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_FOR_CREDIT_EVERY: Duration = Duration::from_millis(1);

/// Locked only with the GIL held, so never at a fork.
static CURRENT: Mutex<Option<Arc<Session>>> = Mutex::new(None);

pub fn existing() -> Option<Arc<Session>> {
    lock(&CURRENT).clone().filter(|session| session.ledger.is_open())
}

/// Has Python connect, if nothing has yet.
pub fn current(py: Python<'_>) -> PyResult<Arc<Session>> {
    if let Some(session) = existing() {
        return Ok(session);
    }
    hooks::call(py, "ensure_connected", ())?;
    existing().ok_or_else(|| Problem::Disconnected.error("Treadle is not connected. Call init() first."))
}

#[pyfunction]
pub fn connect_driver(py: Python<'_>, address: &str, key_file: Option<PathBuf>, setup: Vec<u8>) -> PyResult<()> {
    let dial =
        || treadle_net::connect(address, key_file.as_deref(), Hello::Driver { returning: None }, CONNECT_TIMEOUT);
    let (connection, key) = py.detach(dial).map_err(|error| explain(address, &error))?;
    let driver = connection.welcome.owner.ok_or_else(|| explain(address, &Error::NotTreadle))?;
    let job = Job { id: JobId { driver }, origin: origin::of_this_process(py), setup: setup.into() };
    let owner = Owner::driver(job, Arc::new(connection.welcome.member.clone()), seed(), clock::now());
    let given_address = (address != "auto").then(|| address.to_owned());
    let reattachment = Reattachment::new(key.clone(), given_address, connection.welcome.member.id);
    start(owner, connection, &key, Some(reattachment))
}

#[pyfunction]
pub fn connect_worker(socket: &str, key_file: PathBuf, node_id: &str, number: u32) -> PyResult<()> {
    let id = OwnerId { home: parse_node_id(node_id)?, number };
    let key = ClusterKey::load(&key_file).map_err(|error| explain(socket, &error))?;
    let connection =
        treadle_net::connect_unix(Path::new(socket), &key, Hello::Worker { number }, WORKER_CONNECT_TIMEOUT)
            .map_err(|error| explain(socket, &error))?;
    if connection.welcome.owner != Some(id) {
        return Err(Problem::Refused.error("The node that asked for this worker is gone, and another has its socket."));
    }
    start(Owner::worker(id, Arc::new(connection.welcome.member.clone()), seed(), clock::now()), connection, &key, None)
}

fn seed() -> u64 {
    u64::from_ne_bytes(treadle_net::random())
}

fn explain(address: &str, error: &Error) -> PyErr {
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
    owner: Owner,
    Connection { sender, receiver, .. }: Connection,
    key: &ClusterKey,
    reattachment: Option<Reattachment>,
) -> PyResult<()> {
    if existing().is_some() {
        return Err(PyRuntimeError::new_err("Treadle is already connected. Call shutdown() first."));
    }
    watch_for_forks();
    let ledger = Arc::new(Ledger::open()?);
    let is_worker = !owner.id().is_driver();
    let session = Arc::new(Session {
        arena: sender.arena(),
        link: Link::new(sender, receiver, &ledger.alarm)?,
        ledger,
        cluster: key.fingerprint(),
        is_worker,
        intake: Intake::new(owner.id()),
        state: Turnstile::new(State::new(owner)),
        printed: Condvar::new(),
        last_active: AtomicU64::new(0),
        stopped: AtomicBool::new(false),
        reattachment,
    });
    background::start(Arc::clone(&session))?;
    *lock(&CURRENT) = Some(session);
    Ok(())
}

fn watch_for_forks() {
    extern "C" fn in_child() {
        Ledger::close_inherited();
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
            thread::sleep(LOOK_FOR_CREDIT_EVERY);
        }
        session.flush_by(deadline);
    });
}

#[pyfunction]
pub fn disconnect(py: Python<'_>) {
    let Some(session) = existing() else { return };
    let _a_stopped_job_has_no_goodbye_to_say = session.take_in_drops().and_then(|()| session.with(Owner::leave));
    session.ledger.close();
    lock(&CURRENT).take();
    py.detach(|| {
        let deadline = Instant::now() + GOODBYE_TIMEOUT;
        session.flush_by(deadline);
        session.link.close();
        session.ledger.alarm.ring_by(clock::now());
        session.wake_everyone();
    });
}

#[pyfunction]
pub fn is_connected() -> bool {
    existing().is_some()
}

#[pyfunction]
pub fn identity(py: Python<'_>) -> PyResult<Bound<'_, PyDict>> {
    let session = current(py)?;
    // Even a stopped job knows who it is.
    let (id, job, node) = {
        let owner = &session.state.lock().owner;
        (owner.id(), owner.job().cloned(), Arc::clone(owner.node()))
    };
    let dict = PyDict::new(py);
    dict.set_item("owner_id", id.to_string())?;
    dict.set_item("job_id", job.map(|job| job.id.driver.to_string()))?;
    dict.set_item("node_id", node.id.to_string())?;
    dict.set_item("address", node.address())?;
    dict.set_item("is_worker", !id.is_driver())?;
    Ok(dict)
}

#[pyfunction]
pub fn set_job_setup(py: Python<'_>, setup: Vec<u8>) -> PyResult<()> {
    Ok(current(py)?.with(|owner| owner.amend_setup(setup.into()))?)
}

#[pyfunction]
pub fn job_setup(py: Python<'_>) -> PyResult<Option<Vec<u8>>> {
    Ok(current(py)?.with(|owner| owner.job().map(|job| job.setup.to_vec()))?)
}
