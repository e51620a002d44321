//! The cache of functions and classes that this worker has unpickled.
//!
//! Each function is loaded once, so its globals last from call to call, whatever it has captured.
//!
//! The cache must not keep the objects and actors that a function has captured alive. Whoever can call the function does
//! that, and so does each of its tasks. So between its tasks those refs are *parked*: they give up their counts, and take
//! them back before the function runs again. A ref that anything else here can reach, such as a thread, is not parked.
//! One that is reached all the same, as through a weak reference, unparks itself when it is used.

use std::mem;
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};
use treadle_core::protocol::ids::{FunctionId, ObjectId};
use treadle_core::protocol::task::{Function, Kind};
use treadle_core::protocol::time::Time;
use treadle_core::{Map, Set};

use crate::clock::{self, NEVER};
use crate::hooks::{self, Problem};
use crate::interpreter::{self, Cached};
use crate::refs::{self, ObjectRef};
use crate::session::Session;
use crate::sync::lock;
use crate::timing::SEARCH_FUNCTIONS_AGAIN_AFTER;
use crate::values::decode::VerifiedPiece;

/// Once the cache has this many functions, loading another evicts those that the owner no longer holds.
const EVICT_FROM_COUNT: usize = 64;
/// The search for refs to park may visit all of a function's state. An idle worker first waits this many times as long as the
/// last search took, so that a caller who waits for each result seldom waits for a search.
const IDLE_FOR_SEARCHES: u32 = 10;

type Refs = Vec<Py<ObjectRef>>;

#[derive(Debug)]
struct Loaded {
    source: Weak<Function>,
    object: Py<PyAny>,
    /// The members with which each class that travels by value came with the function.
    classes: Py<PyDict>,
    captured: Set<ObjectId>,
    parked: Refs,
}

#[derive(Debug, Default)]
struct Cache {
    loaded: Map<FunctionId, Loaded>,
    /// The functions that have captured refs which are not parked.
    unparked: Set<FunctionId>,
    /// The parked refs that several functions can reach, as through a class that they share.
    shared: Map<ObjectId, Refs>,
    has_unparked_shared: bool,
    /// If the last search left refs unparked, and no function has been taken out since, the time of the next search.
    search_again_at: Option<Time>,
    search_took: Duration,
}

impl Cache {
    /// Returns the function, and the refs to unpark before it runs.
    fn take_out(&mut self, py: Python<'_>, function: FunctionId) -> Option<(Py<PyAny>, Refs)> {
        let loaded = self.loaded.get_mut(&function)?;
        if !loaded.captured.is_empty() {
            self.unparked.insert(function);
            self.search_again_at = None;
        }
        let mut refs: Refs = loaded.captured.iter().filter_map(|it| self.shared.remove(it)).flatten().collect();
        self.has_unparked_shared |= !refs.is_empty();
        refs.append(&mut loaded.parked);
        Some((loaded.object.clone_ref(py), refs))
    }

    /// Has the next search look again at any ref that has unparked itself, which may be any function's.
    fn note_woken_refs(&mut self) {
        if !refs::take_has_woken() {
            return;
        }
        // Each of these lists would count as something else that can reach the ref.
        let lists = self.loaded.values_mut().map(|entry| &mut entry.parked).chain(self.shared.values_mut());
        lists.for_each(|refs| refs.retain(|it| !it.get().is_counted()));
        self.unparked.extend(self.loaded.iter().filter(|(_, entry)| !entry.captured.is_empty()).map(|(id, _)| id));
        self.search_again_at = None;
    }

    /// Returns the evicted functions, and the refs that their finalizers may use.
    fn evict_unused(&mut self) -> (Vec<Loaded>, Refs) {
        if self.loaded.len() < EVICT_FROM_COUNT {
            return Default::default();
        }
        let unused = self.loaded.extract_if(|_, entry| entry.source.strong_count() == 0);
        let mut evicted: Vec<_> = unused.map(|(_, entry)| entry).collect();
        if !evicted.is_empty() {
            self.unparked.retain(|function| self.loaded.contains_key(function));
            // Refs are dropped with the lock held, which runs no Python code.
            self.shared.retain(|object, _| self.loaded.values().any(|entry| entry.captured.contains(object)));
        }
        let refs = evicted.iter_mut().flat_map(|entry| mem::take(&mut entry.parked)).collect();
        (evicted, refs)
    }
}

static CACHE: LazyLock<Mutex<Cache>> = LazyLock::new(Mutex::default);

fn unpickle<'py>(py: Python<'py>, session: &Session, code: Bytes) -> PyResult<(VerifiedPiece, Bound<'py, PyAny>)> {
    let code = VerifiedPiece::new(py, code);
    let code = code.ok_or_else(|| Problem::Corrupt.error("The function was damaged on its way. Define it again."))?;
    let object = code.decode(py, session)?;
    Ok((code, object))
}

pub fn load(py: Python<'_>, session: &Session, function: &Arc<Function>, kind: Kind) -> PyResult<Py<PyAny>> {
    let cached = lock(&CACHE).take_out(py, function.id);
    if let Some((object, refs)) = cached {
        return unpark(session, refs).map(|()| object);
    }
    let (mut code, mut object) = unpickle(py, session, function.code.0.clone())?;
    // The function's owner may have put the code, and sent only the ref.
    if object.is_exact_instance_of::<ObjectRef>() {
        static GET: Cached<Py<PyAny>> = Cached::new();
        let stored = interpreter::call(GET.import(py, "treadle", "get")?, (object,), None)?;
        (code, object) = unpickle(py, session, Bytes::copy_from_slice(stored.extract()?))?;
    }
    // An actor's class is in use for as long as its worker lives.
    if kind != Kind::Function {
        return Ok(object.unbind());
    }
    let captured: Set<_> = code.refs()?.into_iter().flat_map(|span| span.objects()).collect();
    let classes = hooks::call(py, "take_class_copies", (!captured.is_empty(),))?.cast_into()?.unbind();
    let entry =
        Loaded { source: Arc::downgrade(function), object: object.unbind(), classes, captured, parked: Vec::new() };

    let mut cache = lock(&CACHE);
    let (evicted, mut refs) = cache.evict_unused();
    let replaced = cache.loaded.insert(function.id, entry);
    let (object, shared) = cache.take_out(py, function.id).expect("it was just entered");
    refs.extend(shared);
    // Dropping a function can run any Python code, so the lock is released first.
    drop(cache);
    unpark(session, refs)?;
    drop((evicted, replaced));
    Ok(object)
}

pub fn classes_of(py: Python<'_>, function: FunctionId) -> Option<Py<PyDict>> {
    lock(&CACHE).loaded.get(&function).map(|entry| entry.classes.clone_ref(py))
}

/// Call this before each task. Another copy of a class may lead to other refs than the function has captured.
pub fn put_members_back(py: Python<'_>, function: FunctionId) -> PyResult<()> {
    let is_needed = |entry: &&Loaded| !entry.captured.is_empty() && !entry.classes.bind(py).is_empty();
    let classes = lock(&CACHE).loaded.get(&function).filter(is_needed).map(|entry| entry.classes.clone_ref(py));
    classes.map_or(Ok(()), |classes| hooks::call(py, "put_members_back", (classes,)).map(drop))
}

fn unpark(session: &Session, refs: Refs) -> PyResult<()> {
    refs.iter().try_for_each(|reference| reference.get().unpark(session))
}

/// Lets the finalizers of a program that is ending use what its functions have captured.
pub fn unpark_all(session: &Session) -> PyResult<()> {
    let refs = {
        let Cache { loaded, shared, .. } = &mut *lock(&CACHE);
        loaded.values_mut().map(|entry| &mut entry.parked).chain(shared.values_mut()).flat_map(mem::take).collect()
    };
    unpark(session, refs)
}

/// When a worker that is idle from now on must call [`park_refs`].
pub fn time_to_park() -> Time {
    let mut cache = lock(&CACHE);
    cache.note_woken_refs();
    if cache.unparked.is_empty() {
        return NEVER;
    }
    cache.search_again_at.unwrap_or_else(|| clock::now() + cache.search_took * IDLE_FOR_SEARCHES)
}

/// Whether [`park_refs`] must be called before a task of this function, which may be waiting for another's actor to end.
pub fn must_park_before(function: FunctionId) -> bool {
    let cache = lock(&CACHE);
    cache.unparked.iter().any(|&other| other != function) && cache.search_again_at.is_none_or(|at| at <= clock::now())
}

/// Parks each captured ref that only the cache can reach. The caller must hold no function.
pub fn park_refs(py: Python<'_>) -> PyResult<()> {
    let (began, mut within_reach) = (clock::now(), Set::default());
    lock(&CACHE).search_again_at = Some(began + SEARCH_FUNCTIONS_AGAIN_AFTER);
    let unparked = lock(&CACHE).unparked.clone();
    for function in unparked {
        let (parked, others) = park_refs_of(py, &[function])?;
        lock(&CACHE).loaded.entry(function).and_modify(|entry| entry.parked.extend(parked));
        within_reach.extend(others);
    }
    if !within_reach.is_empty() || lock(&CACHE).has_unparked_shared {
        let has_captured =
            |(function, entry): (&FunctionId, &Loaded)| (!entry.captured.is_empty()).then_some(*function);
        let all: Vec<_> = lock(&CACHE).loaded.iter().filter_map(has_captured).collect();
        let parked;
        (parked, within_reach) = park_refs_of(py, &all)?;
        let mut cache = lock(&CACHE);
        parked.into_iter().for_each(|it| cache.shared.entry(it.get().object()).or_default().push(it));
        cache.has_unparked_shared = !within_reach.is_empty();
    }
    let (now, cache) = (clock::now(), &mut *lock(&CACHE));
    cache.unparked.retain(|function| !cache.loaded[function].captured.is_disjoint(&within_reach));
    cache.search_took = now - began;
    cache.search_again_at = Some(now + SEARCH_FUNCTIONS_AGAIN_AFTER.max(cache.search_took * IDLE_FOR_SEARCHES));
    Ok(())
}

/// Returns the refs that it has parked, and the objects whose refs something else can reach.
fn park_refs_of(py: Python<'_>, functions: &[FunctionId]) -> PyResult<(Refs, Set<ObjectId>)> {
    let cache = lock(&CACHE);
    let entries = || functions.iter().map(|function| &cache.loaded[function]);
    let objects: Vec<_> =
        entries().flat_map(|entry| [&entry.object, entry.classes.as_any()]).map(|it| it.clone_ref(py)).collect();
    let captured: Set<ObjectId> = entries().flat_map(|entry| &entry.captured).copied().collect();
    drop(cache);
    let objects = PyList::new(py, objects)?;
    let search = |is_quick| hooks::call(py, "refs_inside", (&objects, is_quick))?.extract::<(Refs, Refs)>();
    let is_whole = |(private, others): &(Refs, Refs)| {
        let found: Set<ObjectId> = private.iter().map(|it| it.get().object()).collect();
        found.is_superset(&captured) && others.iter().all(|it| !captured.contains(&it.get().object()))
    };
    // What a quick search has found is dropped before the next, which would take that for a reference from outside.
    let quickly_found = if functions.len() == 1 { Some(search(true)?).filter(is_whole) } else { None };
    let (mut private, others) = quickly_found.map_or_else(|| search(false), Ok)?;
    // A ref that a function has made, or has been given, is its own to keep.
    let is_captured = |it: &Py<ObjectRef>| it.get().is_counted() && captured.contains(&it.get().object());
    private.retain(is_captured);
    private.iter().for_each(|it| it.get().park());
    Ok((private, others.into_iter().filter(is_captured).map(|it| it.get().object()).collect()))
}
