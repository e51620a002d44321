//! Serves small C++ objects from mimalloc. A node preloads this library into the zygotes that import pyarrow.
//!
//! pyarrow makes six such objects for each column of each slice, and glibc took a fifth of a shuffle's time over them.
//! `malloc` itself stays glibc's. So arrays return their pages as before, and a library that binds straight to glibc, as
//! with `RTLD_DEEPBIND`, can still free what C code gives it. journal/workers-allocator.md has the options.

#![cfg(all(target_env = "gnu", target_pointer_width = "64"))]
#![expect(clippy::missing_safety_doc, reason = "each function has the contract of the standard one that it replaces")]

use std::ffi::{CStr, c_int, c_void};
use std::{mem, process};

use libmimalloc_sys::{MI_SMALL_SIZE_MAX, mi_any_heap_contains, mi_cfree, mi_collect, mi_malloc_small, mi_realloc};

unsafe extern "C" {
    fn __libc_free(block: *mut c_void);
    fn __libc_realloc(block: *mut c_void, size: usize) -> *mut c_void;
}

/// Returns a function that this library hides.
///
/// # Safety
///
/// `library` must be a handle for `dlsym`, and `F` the type of the function.
unsafe fn hidden<F>(library: *mut c_void, name: &CStr) -> F {
    // SAFETY: the caller vouches for the handle and the type.
    unsafe {
        let function = libc::dlsym(library, name.as_ptr());
        if function.is_null() { process::abort() } else { mem::transmute_copy(&function) }
    }
}

#[inline(always)]
fn new_or_null(size: usize) -> *mut c_void {
    // SAFETY: the size is one that the function takes.
    unsafe { if size <= MI_SMALL_SIZE_MAX { mi_malloc_small(size) } else { libc::malloc(size) } }
}

#[inline(always)]
fn new(size: usize) -> *mut c_void {
    let block = new_or_null(size);
    if block.is_null() { new_or_throw(size) } else { block }
}

/// Leaves it to the C++ library to call the program's handler, and to throw `bad_alloc`.
#[cold]
fn new_or_throw(size: usize) -> *mut c_void {
    // SAFETY: this is the type of `operator new`.
    unsafe {
        let library = libc::dlopen(c"libstdc++.so.6".as_ptr(), libc::RTLD_LAZY);
        if library.is_null() {
            process::abort();
        }
        hidden::<extern "C-unwind" fn(usize) -> *mut c_void>(library, c"_Znwm")(size)
    }
}

/// Exports a function under each of these mangled names. The C calling convention lets it ignore further arguments.
macro_rules! operators {
    ($function:ident($argument:ty) -> $result:ty: $($name:ident)*) => {$(
        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name(argument: $argument) -> $result {
            // SAFETY: the caller keeps the operator's contract.
            unsafe { ($function as unsafe fn(_) -> _)(argument) }
        }
    )*};
}

// Every form is replaced, so that no library's own `delete` gets a block from here. Aligned objects have their own pair.
operators!(new(usize) -> *mut c_void: _Znwm _Znam);
operators!(new_or_null(usize) -> *mut c_void: _ZnwmRKSt9nothrow_t _ZnamRKSt9nothrow_t);
operators!(delete(*mut c_void) -> (): _ZdlPv _ZdaPv _ZdlPvm _ZdaPvm _ZdlPvRKSt9nothrow_t _ZdaPvRKSt9nothrow_t);

#[inline(always)]
unsafe fn delete(block: *mut c_void) {
    // SAFETY: a block that is not mimalloc's is glibc's.
    unsafe {
        if !mi_cfree(block) {
            __libc_free(block);
        }
    }
}

// A library with a private copy of the C++ runtime deletes objects with `free`, so C's functions take both kinds of block.

#[unsafe(no_mangle)]
pub unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: the block is null or allocated.
    unsafe { delete(block) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn realloc(block: *mut c_void, size: usize) -> *mut c_void {
    // SAFETY: the block goes to the allocator that made it.
    unsafe { if mi_any_heap_contains(block) { mi_realloc(block, size) } else { __libc_realloc(block, size) } }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn malloc_usable_size(block: *mut c_void) -> usize {
    static GLIBCS: std::sync::OnceLock<unsafe extern "C" fn(*mut c_void) -> usize> = std::sync::OnceLock::new();
    // SAFETY: the block goes to the allocator that made it, and the type is that of this function.
    unsafe {
        if mi_any_heap_contains(block) {
            return libmimalloc_sys::mi_usable_size(block);
        }
        GLIBCS.get_or_init(|| hidden(libc::RTLD_NEXT, c"malloc_usable_size"))(block)
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn malloc_trim(spare_bytes: usize) -> c_int {
    // SAFETY: both only release free memory, and the type is that of this function.
    unsafe {
        mi_collect(true);
        hidden::<unsafe extern "C" fn(usize) -> c_int>(libc::RTLD_NEXT, c"malloc_trim")(spare_bytes)
    }
}

/// An upper bound on the bytes that mimalloc has ever obtained. It gives none back while it is idle, so a worker that sees
/// this grow calls `malloc_trim` when it has no more tasks.
#[unsafe(no_mangle)]
pub extern "C" fn treadle_alloc_growth() -> usize {
    // SAFETY: the struct may be zero, and both calls only read.
    unsafe {
        let mut usage: libc::rusage = mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage.ru_minflt as usize * libc::sysconf(libc::_SC_PAGESIZE) as usize
    }
}
