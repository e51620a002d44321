//! Makes NumPy fill each new array with zeros, so that a task's result never holds what earlier tasks left in memory.
//!
//! pandas leaves some values under a mask unwritten, and NumPy does the same with the padding of a structured array.
//! Those bytes are stored with the rest, so a rerun would otherwise differ from the first run, and be refused.
//!
//! NumPy's own way to set an allocator applies only to one thread's context. So its default allocator is changed.

use std::ffi::{c_char, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicPtr, Ordering};

use pyo3::ffi;
use pyo3::prelude::*;

/// The position of `PyDataMem_DefaultHandler` in NumPy's table of C functions, which has had it since NumPy 1.22.
const DEFAULT_HANDLER: usize = 306;
/// The first version of NumPy's C interface that has that entry, and the position of the function that returns it.
const FIRST_VERSION: u32 = 0xf;
const GET_VERSION: usize = 211;
/// NumPy's own rule for huge pages, without which a large array takes many times as long to fill.
const HUGE_PAGES_FROM: usize = 4 << 20;
const PAGE_BYTES: usize = 4096;
static WANTS_HUGE_PAGES: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("NUMPY_MADVISE_HUGEPAGE").is_none_or(|setting| setting != "0"));

/// The start of NumPy's `PyDataMem_Handler`. Later versions may only add fields.
#[repr(C)]
struct Handler {
    name: [c_char; 127],
    version: u8,
    context: *mut c_void,
    malloc: unsafe extern "C" fn(*mut c_void, usize) -> *mut c_void,
    calloc: unsafe extern "C" fn(*mut c_void, usize, usize) -> *mut c_void,
}

static HANDLER: AtomicPtr<Handler> = AtomicPtr::new(std::ptr::null_mut());

/// Takes NumPy's `_ARRAY_API`. A second call changes nothing.
#[pyfunction]
pub fn zero_new_arrays(array_api: &Bound<'_, PyAny>) -> PyResult<()> {
    // SAFETY: the capsule holds NumPy's table, whose entries never move or change their meaning. The handler is a
    // mutable static of NumPy's, which is read only under the GIL, and this thread holds that.
    unsafe {
        let table = ffi::PyCapsule_GetPointer(array_api.as_ptr(), std::ptr::null()).cast::<*mut c_void>();
        if table.is_null() {
            return Err(PyErr::fetch(array_api.py()));
        }
        if table.add(GET_VERSION).cast::<unsafe extern "C" fn() -> u32>().read()() < FIRST_VERSION {
            return Ok(());
        }
        let capsule = table.add(DEFAULT_HANDLER).read().cast::<*mut ffi::PyObject>().read();
        let handler = ffi::PyCapsule_GetPointer(capsule, c"mem_handler".as_ptr()).cast::<Handler>();
        if handler.is_null() {
            return Err(PyErr::fetch(array_api.py()));
        }
        HANDLER.store(handler, Ordering::Relaxed);
        (*handler).malloc = allocate_zeroed;
    }
    Ok(())
}

/// Allocates as `numpy.zeros` does, so the pages of a large array still cost nothing until they are written.
///
/// # Safety
///
/// Only NumPy may call this, as its allocator.
unsafe extern "C" fn allocate_zeroed(context: *mut c_void, bytes: usize) -> *mut c_void {
    // SAFETY: the handler was stored before this function was installed, and the caller meets its allocator's terms.
    let memory = unsafe { ((*HANDLER.load(Ordering::Relaxed)).calloc)(context, bytes, 1) };
    if bytes >= HUGE_PAGES_FROM && !memory.is_null() && *WANTS_HUGE_PAGES {
        // NumPy asks for these when it allocates without zeroing, but only its recent releases do so otherwise.
        let skipped = memory.align_offset(PAGE_BYTES);
        // SAFETY: the range lies within the new allocation, and this advice changes no contents. It may be refused.
        unsafe { libc::madvise(memory.byte_add(skipped), bytes - skipped, libc::MADV_HUGEPAGE) };
    }
    memory
}
