//! The cache of functions and classes that this worker has unpickled.
//!
//! Each function is loaded once, so its globals last from call to call. A function that has captured refs is loaded for
//! each task instead, because caching it would keep their objects and actors alive.

use std::sync::{Arc, LazyLock, Mutex, Weak};

use bytes::Bytes;
use pyo3::prelude::*;
use treadle_core::Map;
use treadle_core::protocol::ids::FunctionId;
use treadle_core::protocol::task::Function;

use crate::hooks::Problem;
use crate::interpreter::{self, Cached};
use crate::refs::ObjectRef;
use crate::session::Session;
use crate::sync::lock;
use crate::values::decode::VerifiedPiece;

/// Once the cache has this many functions, loading another evicts those that the owner no longer holds.
const EVICT_FROM_COUNT: usize = 64;

#[derive(Debug)]
struct Loaded {
    source: Weak<Function>,
    object: Py<PyAny>,
}

static LOADED: LazyLock<Mutex<Map<FunctionId, Loaded>>> = LazyLock::new(Mutex::default);

pub fn is_cached(function: FunctionId) -> bool {
    lock(&LOADED).contains_key(&function)
}

fn unpickle<'py>(py: Python<'py>, session: &Session, code: Bytes) -> PyResult<(VerifiedPiece, Bound<'py, PyAny>)> {
    let code = VerifiedPiece::new(py, code);
    let code = code.ok_or_else(|| Problem::Corrupt.error("The function was damaged on its way. Define it again."))?;
    let object = code.decode(py, session)?;
    Ok((code, object))
}

pub fn load(py: Python<'_>, session: &Session, function: &Arc<Function>) -> PyResult<Py<PyAny>> {
    if let Some(loaded) = lock(&LOADED).get(&function.id) {
        return Ok(loaded.object.clone_ref(py));
    }
    let (mut code, mut object) = unpickle(py, session, function.code.0.clone())?;
    // The function's owner may have put the code, and sent only the ref.
    if object.is_exact_instance_of::<ObjectRef>() {
        static GET: Cached<Py<PyAny>> = Cached::new();
        let stored = interpreter::call(GET.import(py, "treadle", "get")?, (object,), None)?;
        (code, object) = unpickle(py, session, Bytes::copy_from_slice(stored.extract()?))?;
    }
    let object = object.unbind();
    if code.has_refs()? {
        return Ok(object);
    }

    let mut loaded = lock(&LOADED);
    let is_full = loaded.len() >= EVICT_FROM_COUNT;
    let unused: Vec<_> = loaded.extract_if(|_, entry| is_full && entry.source.strong_count() == 0).collect();
    let replaced =
        loaded.insert(function.id, Loaded { source: Arc::downgrade(function), object: object.clone_ref(py) });
    // Dropping a function can run any Python code, so the lock is released first.
    drop((loaded, unused, replaced));
    Ok(object)
}
