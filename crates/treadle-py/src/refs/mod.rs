//! `ObjectRef`: 32 bytes that stand for one count on one object. A shuffle makes millions, so the refs of one record
//! share everything but their index, and the garbage collector never sees them.

pub mod ledger;
pub mod pickling;

use std::hash::BuildHasher;
use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyGenericAlias, PyList, PyTuple, PyType};
use rustc_hash::FxBuildHasher;
use treadle_core::protocol::ids::{NodeId, ObjectId, OwnerId, RecordId, Span};

use self::ledger::Ledger;
use crate::hooks::{self, Problem};
use crate::session::{self, Session};

fn nil_object() -> ObjectId {
    let owner = OwnerId { home: NodeId::from_bits(u64::MAX), number: u32::MAX };
    RecordId { owner, serial: u64::MAX, item: u32::MAX }.object(u32::MAX)
}

#[derive(Debug)]
struct Record {
    id: RecordId,
    /// Where the counts go back. `None` for refs that were never counted: nil, or from another cluster.
    ledger: Option<Arc<Ledger>>,
}

#[pyclass(frozen, module = "treadle")]
#[derive(Debug)]
pub struct ObjectRef {
    record: Arc<Record>,
    index: u32,
}

const _: () = assert!(size_of::<ObjectRef>() == 16, "with Python's header, a ref fits the allocator's 32-byte class");

impl ObjectRef {
    /// Takes over one count that the owner has given.
    pub fn adopt(session: &Session, object: ObjectId) -> Self {
        Self { record: Record::counted(session, object.record), index: object.index }
    }

    /// Takes over one count on each of these objects.
    pub fn adopt_all<'py>(py: Python<'py>, session: &Session, spans: &[Span]) -> PyResult<Bound<'py, PyList>> {
        let refs = PyList::empty(py);
        for span in spans {
            let record = Record::counted(session, span.record);
            for index in span.indices() {
                refs.append(Self { record: Arc::clone(&record), index })?;
            }
        }
        Ok(refs)
    }

    /// Counts one more ref to an object that is known to be alive.
    pub fn acquire(session: &Session, object: ObjectId) -> PyResult<Self> {
        session.with(|owner| owner.acquire(&[object.span()], Default::default()))?;
        session.flush_later();
        Ok(Self::adopt(session, object))
    }

    fn uncounted(object: ObjectId) -> Self {
        Self { record: Arc::new(Record { id: object.record, ledger: None }), index: object.index }
    }

    #[inline]
    pub fn object(&self) -> ObjectId {
        self.record.id.object(self.index)
    }

    /// The id, if the ref is of any use now.
    #[inline]
    pub fn id(&self) -> PyResult<ObjectId> {
        self.check().map(|()| self.object())
    }

    #[inline]
    pub fn check(&self) -> PyResult<()> {
        match &self.record.ledger {
            Some(ledger) if ledger.is_open() => Ok(()),
            _ => Err(self.stale()),
        }
    }

    /// The id, and the session to use it in.
    pub fn locate(&self) -> PyResult<(ObjectId, Arc<Session>)> {
        Ok((self.id()?, session::connect::existing().ok_or_else(|| self.stale())?))
    }

    #[cold]
    fn stale(&self) -> PyErr {
        let why = match self.record.ledger {
            _ if self.is_nil() => "is nil, and stands for no object",
            None => "belongs to a cluster that this process was not connected to. Compute the object again here",
            Some(_) => "was made before the last shutdown(), or before this process forked. Compute the object again",
        };
        Problem::StaleRef.error(format_args!("{} {why}.", self.__repr__()))
    }
}

impl Record {
    fn counted(session: &Session, id: RecordId) -> Arc<Self> {
        Arc::new(Self { id, ledger: Some(Arc::clone(&session.ledger)) })
    }
}

impl Drop for ObjectRef {
    fn drop(&mut self) {
        if let Some(ledger) = &self.record.ledger {
            ledger.release(self.object().span());
        }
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
        pickling::reduce(slf)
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
