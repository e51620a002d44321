//! `ObjectRef`, the Python object that stands for one reference count on one object.
//!
//! A shuffle makes millions of refs. So a ref takes only 32 bytes, the refs of one record share everything but their
//! index, and the garbage collector does not track them. The owner keeps the counts themselves.
//!
//! When Treadle's own encoder pickles a value, the refs inside are collected, and the encoded value keeps them alive.
//! When any other code pickles a ref, there is no telling when the pickle is gone. The object is then kept until
//! the job ends.

pub mod checked_list;
pub mod lazy;
pub mod pieces;
mod recent;
mod shared_counts;
pub mod streamed;

use std::cell::{RefCell, RefMut};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyGenericAlias, PyList, PyTuple, PyType};
use rustc_hash::FxBuildHasher;
use treadle_core::protocol::ids::{NodeId, ObjectId, OwnerId, RecordId, Span};
use treadle_core::protocol::wire;

use self::shared_counts::SharedCounts;
use crate::hooks::{self, Problem};
use crate::interpreter::Cached;
use crate::session::drop_queue::DropQueue;
use crate::session::{self, ClusterId, Session};
use crate::sync::GilCell;

/// The ref has a reference count of its own.
const OWN_COUNT: u32 = u32::MAX;
/// The ref has given up its count for now, as one in a worker's cached function does between that function's tasks.
const PARKED: u32 = u32::MAX - 1;
/// The ref is one of its lazy sequence's recent ones, and gets a slot only if it outlasts that.
const RECENT: u32 = u32::MAX - 2;

fn nil_object() -> ObjectId {
    let owner = OwnerId { home: NodeId::from_bits(u64::MAX), number: u32::MAX };
    RecordId { owner, serial: u64::MAX, item: u32::MAX }.object(u32::MAX)
}

/// What the refs to the objects of one record share.
#[derive(Debug)]
struct Record {
    id: RecordId,
    /// Where a dropped ref returns its count. `None` for refs that were never counted: nil, or from another cluster.
    drop_queue: Option<Arc<DropQueue>>,
    /// Only for the refs of a lazy sequence.
    shared_counts: Option<GilCell<SharedCounts>>,
}

#[pyclass(frozen, module = "treadle")]
#[derive(Debug)]
pub struct ObjectRef {
    record: Arc<Record>,
    /// Changes only while no program has the ref.
    index: AtomicU32,
    /// [`OWN_COUNT`], [`PARKED`], [`RECENT`], or else the ref's slot in its record's shared counts.
    hold: AtomicU32,
}

const _: () = assert!(size_of::<ObjectRef>() == 16, "with Python's header, a ref fits the allocator's 32-byte class");

static HAS_WOKEN: AtomicBool = AtomicBool::new(false);

/// Whether a parked ref has been used since the last call.
pub fn take_has_woken() -> bool {
    HAS_WOKEN.load(Ordering::Relaxed) && HAS_WOKEN.swap(false, Ordering::Relaxed)
}

impl ObjectRef {
    fn new(record: Arc<Record>, index: u32) -> Self {
        Self { record, index: index.into(), hold: OWN_COUNT.into() }
    }

    /// Makes a ref that takes over a reference count which the owner has already added.
    pub fn adopt(session: &Session, object: ObjectId) -> Self {
        Self::new(Record::counted(session, object.record), object.index)
    }

    /// Makes a list of refs, each of which takes over a reference count that the owner has already added.
    pub fn adopt_all<'py>(py: Python<'py>, session: &Session, spans: &[Span]) -> PyResult<Bound<'py, PyList>> {
        let refs = PyList::empty(py);
        for span in spans {
            let record = Record::counted(session, span.record);
            for index in span.indices() {
                refs.append(Self::new(Arc::clone(&record), index))?;
            }
        }
        Ok(refs)
    }

    /// Adds a reference count to an object that is known to be alive, and makes a ref for it.
    pub fn acquire(session: &Session, object: ObjectId) -> PyResult<Self> {
        session.with(|owner| owner.acquire(&[object.span()], Default::default()))?;
        session.flush_later();
        Ok(Self::adopt(session, object))
    }

    fn uncounted(object: ObjectId) -> Self {
        Self::new(Arc::new(Record { id: object.record, drop_queue: None, shared_counts: None }), object.index)
    }

    /// Gives up the ref's count. It takes that back when it is unparked, or else when it is next used.
    pub fn park(&self) {
        self.release();
        self.hold.store(PARKED, Ordering::Relaxed);
    }

    pub fn unpark(&self, session: &Session) -> PyResult<()> {
        if self.hold.compare_exchange(PARKED, OWN_COUNT, Ordering::Relaxed, Ordering::Relaxed).is_ok() {
            session.acquire(&[self.object().span()], Vec::new())?;
            session.flush_later();
        }
        Ok(())
    }

    #[cold]
    fn wake(&self) -> PyResult<()> {
        if let Some(session) = session::connect::existing().filter(|session| session.is_worker && self.is_parked()) {
            HAS_WOKEN.store(true, Ordering::Relaxed);
            self.unpark(&session)?;
        }
        if self.is_counted() { Ok(()) } else { Err(self.stale()) }
    }

    #[inline]
    fn release(&self) {
        let was_last_hold = match self.hold.load(Ordering::Relaxed) {
            OWN_COUNT => true,
            PARKED | RECENT => false,
            // SAFETY: a ref with a slot lives only in a Python object, which only the GIL's holder parks or frees.
            slot => self.record.shared_counts(unsafe { Python::assume_attached() }).remove_ref(slot, self.index()),
        };
        if was_last_hold && let Some(drop_queue) = &self.record.drop_queue {
            drop_queue.release(self.object().span());
        }
    }

    #[inline]
    fn is_parked(&self) -> bool {
        self.hold.load(Ordering::Relaxed) == PARKED
    }

    #[inline]
    pub fn is_counted(&self) -> bool {
        self.record.drop_queue.as_ref().is_some_and(|drop_queue| drop_queue.is_open()) && !self.is_parked()
    }

    #[inline]
    fn index(&self) -> u32 {
        self.index.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn object(&self) -> ObjectId {
        self.record.id.object(self.index())
    }

    /// Returns the object's id, or raises if the ref is nil or stale.
    #[inline]
    pub fn id(&self) -> PyResult<ObjectId> {
        self.check().map(|()| self.object())
    }

    /// Raises if the ref is nil, or does not belong to the current session.
    #[inline]
    pub fn check(&self) -> PyResult<()> {
        if self.is_counted() { Ok(()) } else { self.wake() }
    }

    /// Returns the object's id and the current session, or raises if the ref is nil or stale.
    pub fn locate(&self) -> PyResult<(ObjectId, Arc<Session>)> {
        Ok((self.id()?, session::connect::existing().ok_or_else(|| self.stale())?))
    }

    #[cold]
    fn stale(&self) -> PyErr {
        let why = match self.record.drop_queue {
            _ if self.is_nil() => "is nil, and stands for no object",
            None => "belongs to a cluster that this process was not connected to. Compute the object again here",
            Some(_) => "was made before the last shutdown(), or before this process forked. Compute the object again",
        };
        Problem::StaleRef.error(format_args!("{} {why}.", self.__repr__()))
    }
}

impl Record {
    #[inline]
    fn shared_counts<'a>(&'a self, py: Python<'a>) -> RefMut<'a, SharedCounts> {
        self.shared_counts.as_ref().expect("the record is a lazy sequence's").get(py)
    }

    fn counted(session: &Session, id: RecordId) -> Arc<Self> {
        Arc::new(Self { id, drop_queue: Some(Arc::clone(&session.drop_queue)), shared_counts: None })
    }
}

impl Drop for ObjectRef {
    fn drop(&mut self) {
        self.release();
    }
}

#[pymethods]
impl ObjectRef {
    #[staticmethod]
    fn nil() -> Self {
        Self::uncounted(nil_object())
    }

    fn is_nil(&self) -> bool {
        self.object() == nil_object()
    }

    fn hex(&self) -> String {
        self.object().to_string()
    }

    fn binary<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        py.get_type::<PyBytes>().call_method1("fromhex", (self.hex(),))
    }

    fn task_id<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        py.get_type::<PyBytes>().call_method1("fromhex", (self.record.id.task().to_string(),))
    }

    fn owner_id(&self) -> String {
        self.record.id.owner.to_string()
    }

    fn future<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        hooks::call(slf.py(), "ref_future", (slf,))
    }

    fn as_future<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        hooks::call(slf.py(), "ref_asyncio_future", (slf,))
    }

    fn __await__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        Self::as_future(slf)?.call_method0("__await__")
    }

    fn __repr__(&self) -> String {
        format!("ObjectRef({})", self.object())
    }

    fn __hash__(&self) -> u64 {
        FxBuildHasher.hash_one(self.object())
    }

    fn __eq__(&self, other: &Self) -> bool {
        self.object() == other.object()
    }

    fn __reduce__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyTuple>> {
        reduce(slf)
    }

    fn __copy__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    #[pyo3(signature = (_memo, /))]
    fn __deepcopy__(slf: Py<Self>, _memo: &Bound<'_, PyAny>) -> Py<Self> {
        slf
    }

    #[classmethod]
    #[pyo3(signature = (item, /))]
    fn __class_getitem__<'py>(
        class: &Bound<'py, PyType>,
        item: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyGenericAlias>> {
        PyGenericAlias::new(class.py(), class, item)
    }
}

thread_local! {
    /// The refs that this thread has pickled inside the innermost call of [`collect_pickled`], if there is one.
    static COLLECTED: RefCell<Option<Vec<Py<ObjectRef>>>> = const { RefCell::new(None) };
}

/// Runs `pickle`, and returns its result with the refs that it pickled. Calls may be nested.
pub fn collect_pickled<T>(pickle: impl FnOnce() -> T) -> (T, Vec<Py<ObjectRef>>) {
    let outer = COLLECTED.replace(Some(Vec::new()));
    let result = pickle();
    (result, COLLECTED.replace(outer).unwrap_or_default())
}

fn reduce<'py>(reference: &Bound<'py, ObjectRef>) -> PyResult<Bound<'py, PyTuple>> {
    static RESTORE: Cached<Py<PyAny>> = Cached::new();
    let py = reference.py();
    let cluster = if reference.get().is_nil() { None } else { Some(keep_alive(reference)?) };
    let state = PyBytes::new(py, &wire::to_bytes(&(cluster, reference.get().object())));
    let restore = RESTORE.import(py, "treadle._native", "_restore_ref")?;
    (restore, (state,)).into_pyobject(py)
}

fn keep_alive(reference: &Bound<'_, ObjectRef>) -> PyResult<ClusterId> {
    let (object, session) = reference.get().locate()?;
    let collect = |collected: &mut Vec<_>| collected.push(reference.clone().unbind());
    if COLLECTED.with_borrow_mut(|collected| collected.as_mut().map(collect)).is_none() {
        session.with(|owner| owner.mark_escaped(object))?;
        // The ref may now reach another process in any way, so a worker's node must first hear that the worker is needed.
        if session.is_worker {
            session.flush();
        }
    }
    Ok(session.cluster)
}

#[pyfunction(name = "_restore_ref")]
pub fn restore_ref(state: &[u8]) -> PyResult<ObjectRef> {
    let (cluster, object) = decode(state)?;
    restore(cluster, object)
}

/// Returns a name for the object, which does not keep the object alive.
#[pyfunction]
pub fn name_of_ref<'py>(py: Python<'py>, r#ref: &ObjectRef) -> PyResult<Bound<'py, PyBytes>> {
    let (object, session) = r#ref.locate()?;
    Ok(PyBytes::new(py, &wire::to_bytes(&(Some(session.cluster), object))))
}

#[pyfunction]
pub fn ref_named(name: &[u8]) -> PyResult<ObjectRef> {
    restore_ref(name)
}

#[pyfunction]
pub fn own_ref_if_alive(py: Python<'_>, name: &[u8]) -> PyResult<Option<ObjectRef>> {
    let ((_, object), session) = (decode(name)?, session::connect::current(py)?);
    Ok(session.with(|owner| owner.acquire_if_alive(object))?.then(|| ObjectRef::adopt(&session, object)))
}

fn decode(state: &[u8]) -> PyResult<(Option<ClusterId>, ObjectId)> {
    wire::from_bytes(state).map_err(|error| PyValueError::new_err(format!("Not a pickled ObjectRef: {error}.")))
}

fn restore(cluster: Option<ClusterId>, object: ObjectId) -> PyResult<ObjectRef> {
    match session::connect::existing() {
        Some(session) if cluster == Some(session.cluster) => ObjectRef::acquire(&session, object),
        _ => Ok(ObjectRef::uncounted(object)),
    }
}

/// The result of a task with dynamic returns. It is unpickled as a `DynamicObjectRefGenerator` of the task's items, which
/// the task's owner keeps alive with that result.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct YieldedItems(Vec<u8>);

impl YieldedItems {
    pub fn new(session: &Session, task: RecordId, count: u32) -> Self {
        Self(wire::to_bytes(&(session.cluster, task, count)))
    }
}

#[pymethods]
impl YieldedItems {
    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        static RESTORE: Cached<Py<PyAny>> = Cached::new();
        (RESTORE.import(py, "treadle._native", "_restore_items")?, (PyBytes::new(py, &self.0),)).into_pyobject(py)
    }
}

#[pyfunction(name = "_restore_items")]
pub fn restore_items<'py>(py: Python<'py>, state: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    static GENERATOR: Cached<Py<PyAny>> = Cached::new();
    let (cluster, task, count): (ClusterId, RecordId, u32) =
        wire::from_bytes(state).map_err(|error| PyValueError::new_err(format!("Not a task's items: {error}.")))?;
    let refs = (1..=count).map(|item| restore(Some(cluster), RecordId { item, ..task }.object(0)));
    GENERATOR.import(py, "treadle", "DynamicObjectRefGenerator")?.call1((refs.collect::<PyResult<Vec<_>>>()?,))
}
