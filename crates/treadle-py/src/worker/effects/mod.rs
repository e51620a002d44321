//! Finds out from the kernel whether an attempt may have changed a file or started a process, on any thread and in any language.
//!
//! A file can be changed only by one of a few `calls`, or through something that one of those has opened. The `filter` shows those
//! calls to the `listener`, and `holdings` finds what is still open when an attempt begins. So `write` itself is never held up, and a
//! worker that has had no effect since it last looked need not look again. See journal/watching-effects.md.

mod calls;
pub mod excuses;
mod filter;
pub(super) mod holdings;
mod listener;
pub mod new_files;
mod process_links;
pub mod sightings;
pub mod signals;

use std::fs::File;
use std::mem;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};

use pyo3::prelude::*;
use treadle_core::protocol::effects::{SideEffect, Sighting};

use self::calls::Classifier;
use self::listener::Seen;
use crate::sync::lock;
use crate::threads;

/// This holds `None` if the kernel has refused the filter.
static SEEN: OnceLock<Option<&Mutex<Seen>>> = OnceLock::new();
/// The count of effects at which this process was last found to hold no file that it could write.
static HELD_NOTHING_AT: AtomicU64 = AtomicU64::new(u64::MAX);

#[pyfunction]
pub fn without_signals<'py>(call: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let before = threads::block_signals();
    let result = call.call0();
    // SAFETY: the call only reads the set, which it has filled itself.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut()) };
    result
}

fn seen(py: Python<'_>) -> Option<&'static Mutex<Seen>> {
    if let Some(&seen) = SEEN.get() {
        return seen;
    }
    let prefix = py.import("sys").and_then(|sys| sys.getattr("pycache_prefix")?.extract::<Option<PathBuf>>());
    let bytecode_folder = prefix.ok().flatten();
    let start = || listener::start(Classifier { memory: File::open("/proc/self/mem")?, bytecode_folder });
    *SEEN.get_or_init(|| start().ok())
}

/// Call this before a watched function is loaded, since its modules may read files.
pub fn start_listening(py: Python<'_>) {
    seen(py);
}

/// Watches this whole process from the moment at which it is made.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct EffectWatch(Result<CleanStart, SideEffect>);

#[derive(Clone, Copy, Debug)]
struct CleanStart {
    seen: &'static Mutex<Seen>,
    count: u64,
    faults_of_children: i64,
}

impl CleanStart {
    fn now(py: Python<'_>) -> Result<Self, SideEffect> {
        let seen = seen(py).ok_or(SideEffect::Unknown)?;
        new_files::keep_glimpses();
        // A child that is living now will be living or reaped at the end.
        let faults_of_children = holdings::faults_of_reaped_children();
        let count = lock(seen).count;
        if HELD_NOTHING_AT.load(Ordering::Relaxed) != count {
            check_holds_no_file(seen)?;
            HELD_NOTHING_AT.store(count, Ordering::Relaxed);
        }
        Ok(Self { seen, count, faults_of_children })
    }

    fn effect_since(self) -> Option<SideEffect> {
        if holdings::has_children() || holdings::faults_of_reaped_children() != self.faults_of_children {
            // The listener hears nothing of a child that only looks paths up.
            lock(self.seen).lasting.get_or_insert(SideEffect::StartedProcess);
            return Some(SideEffect::StartedProcess);
        }
        let seen = lock(self.seen);
        let effect = seen.latest.filter(|_| seen.count != self.count);
        if effect == Some(SideEffect::WroteFile) {
            new_files::excuse_glimpses();
        }
        effect.or(new_files::has_seen_any().then_some(SideEffect::ReadNewFile))
    }
}

fn check_holds_no_file(seen: &Mutex<Seen>) -> Result<(), SideEffect> {
    // A call is counted before it runs, so another thread may be about to get its descriptor.
    let mut under_way = mem::take(&mut lock(seen).under_way);
    under_way.retain(|&(thread, call)| !holdings::has_returned(thread, call));
    if !under_way.is_empty() {
        lock(seen).under_way.extend(under_way);
        return Err(SideEffect::Unknown);
    }
    let has_descriptor = holdings::has_writable_descriptor();
    match has_descriptor.and_then(|has_any| Ok(has_any || holdings::has_writable_mapping()?)) {
        Ok(false) => Ok(()),
        Ok(true) => Err(SideEffect::WroteFile),
        Err(_) => Err(SideEffect::Unknown),
    }
}

/// A worker waits for such a thread before it exits, so a program may count on what it has yet to do.
fn has_thread_that_is_no_daemon(py: Python<'_>) -> PyResult<bool> {
    let mut count = 0;
    for thread in py.import("threading")?.call_method0("enumerate")?.try_iter()? {
        count += usize::from(!thread?.getattr("daemon")?.is_truthy()?);
    }
    Ok(count > 1)
}

impl EffectWatch {
    /// Returns what the worker has seen since this was last called, or why that cannot be told.
    pub fn take_sightings(&self, py: Python<'_>) -> Result<Vec<Sighting>, SideEffect> {
        let lasting = lock(seen(py).ok_or(SideEffect::Unknown)?).lasting;
        lasting.map_or_else(sightings::take, Err)
    }

    pub fn effect(&self, py: Python<'_>, has_other_threads: bool) -> Option<SideEffect> {
        // This comes first, because a thread may have its effect and end at any moment.
        let has_left_thread = has_other_threads && has_thread_that_is_no_daemon(py).unwrap_or(true);
        self.0.map_or_else(Some, CleanStart::effect_since).or(has_left_thread.then_some(SideEffect::LeftThread))
    }
}

#[pymethods]
impl EffectWatch {
    /// Only the main thread may call this.
    #[new]
    pub fn begin(py: Python<'_>) -> Self {
        Self(CleanStart::now(py))
    }

    fn describe(&self, py: Python<'_>) -> Option<&'static str> {
        self.effect(py, true).map(SideEffect::describe)
    }
}
