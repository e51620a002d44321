//! The structs of Arrow's [C data interface](https://arrow.apache.org/docs/format/CDataInterface.html), through which
//! this crate shares memory with pyarrow and Polars.
//!
//! A value of one of these types is either released, with every field zero, or valid as the specification defines it.
//! Dropping a value releases it. A consumer that takes a value over marks it as released, so it is not released twice.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{mem, ptr, slice};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyCapsule;
use smallvec::SmallVec;

use crate::interpreter;

pub const STREAM_CAPSULE: &CStr = c"arrow_array_stream";

#[derive(Debug)]
#[repr(C)]
pub struct ArrowSchema {
    pub format: *const c_char,
    pub name: *const c_char,
    pub metadata: *const u8,
    pub flags: i64,
    pub n_children: i64,
    pub children: *mut *mut Self,
    pub dictionary: *mut Self,
    pub release: Option<unsafe extern "C" fn(*mut Self)>,
    pub private_data: *mut c_void,
}

#[derive(Debug)]
#[repr(C)]
pub struct ArrowArray {
    pub length: i64,
    pub null_count: i64,
    pub offset: i64,
    pub n_buffers: i64,
    pub n_children: i64,
    pub buffers: *mut *const u8,
    pub children: *mut *mut Self,
    pub dictionary: *mut Self,
    pub release: Option<unsafe extern "C" fn(*mut Self)>,
    pub private_data: *mut c_void,
}

/// An array, and the kind of device whose memory holds its buffers.
#[derive(Debug, Default)]
#[repr(C)]
pub struct ArrowDeviceArray {
    array: ArrowArray,
    device_id: i64,
    device_type: i32,
    sync_event: usize,
    reserved: [i64; 3],
}

impl ArrowDeviceArray {
    pub fn in_main_memory(self) -> Option<ArrowArray> {
        const ARROW_DEVICE_CPU: i32 = 1;
        (self.device_type == ARROW_DEVICE_CPU).then_some(self.array)
    }
}

#[derive(Debug)]
#[repr(C)]
pub struct ArrowArrayStream {
    pub get_schema: Option<unsafe extern "C" fn(*mut Self, *mut ArrowSchema) -> c_int>,
    pub get_next: Option<unsafe extern "C" fn(*mut Self, *mut ArrowArray) -> c_int>,
    pub get_last_error: Option<unsafe extern "C" fn(*mut Self) -> *const c_char>,
    pub release: Option<unsafe extern "C" fn(*mut Self)>,
    pub private_data: *mut c_void,
}

macro_rules! released_on_drop {
    ($($name:ident),*) => {$(
        impl Default for $name {
            fn default() -> Self {
                // SAFETY: every field is a number, a pointer or an optional function, and all may be zero.
                unsafe { mem::zeroed() }
            }
        }

        impl Drop for $name {
            fn drop(&mut self) {
                if let Some(release) = self.release {
                    // SAFETY: the struct is valid, since it has not been released.
                    unsafe { release(self) }
                }
            }
        }

        // SAFETY: the specification lets a struct be moved, and be released on any thread.
        unsafe impl Send for $name {}
        // SAFETY: nothing changes through a shared reference.
        unsafe impl Sync for $name {}

        impl $name {
            /// Makes this struct the owner of `memory`, which holds whatever its pointers refer to.
            pub fn own<T: Send>(&mut self, memory: Box<T>) {
                /// # Safety
                ///
                /// `this` must own a `T`, and must not have been released.
                unsafe extern "C" fn release<T>(this: *mut $name) {
                    // SAFETY: a consumer releases a struct once, and `own` put a `Box<T>` in it.
                    unsafe {
                        (*this).release = None;
                        drop(Box::from_raw((*this).private_data.cast::<T>()));
                    }
                }
                self.private_data = Box::into_raw(memory).cast();
                self.release = Some(release::<T>);
            }
        }
    )*};
}

released_on_drop!(ArrowSchema, ArrowArray, ArrowArrayStream);

/// The address by which pyarrow's `_export_to_c` and `_import_from_c` are given a struct.
pub fn address<T>(target: &mut T) -> usize {
    ptr::from_mut(target).expose_provenance()
}

/// The children or the dictionary of a struct that this crate exports, with the array of pointers to them.
pub struct Dependents<T> {
    structs: Vec<T>,
    pointers: Vec<*mut T>,
}

// SAFETY: the pointers refer only to `structs`, whose items stay in place when it is moved.
unsafe impl<T: Send> Send for Dependents<T> {}

impl<T> Dependents<T> {
    pub fn new(mut structs: Vec<T>) -> Self {
        let pointers = structs.iter_mut().map(ptr::from_mut).collect();
        Self { structs, pointers }
    }

    /// Returns the `n_children`, `children` and `dictionary` of the parent struct. A dictionary array has no children.
    pub fn links(&mut self, is_dictionary: bool) -> (i64, *mut *mut T, *mut T) {
        if is_dictionary {
            (0, ptr::null_mut(), self.pointers[0])
        } else {
            (self.structs.len() as i64, self.pointers.as_mut_ptr(), ptr::null_mut())
        }
    }
}

/// # Safety
///
/// Unless `count` is zero, `first` must point to that many items that stay unchanged for `'a`.
pub unsafe fn items<'a, T>(first: *const T, count: usize) -> &'a [T] {
    if count == 0 {
        return &[];
    }
    // SAFETY: the caller vouches for the items.
    unsafe { slice::from_raw_parts(first, count) }
}

pub type Buffers = SmallVec<[*const u8; 4]>;

/// Owns everything that the pointers of one exported array refer to.
struct Memory<T> {
    buffers: Buffers,
    dependents: Dependents<ArrowArray>,
    _source: T,
}

// SAFETY: the buffers point into `_source`, which may be dropped on any thread.
unsafe impl<T: Send> Send for Memory<T> {}

impl ArrowArray {
    /// Makes an array with these counts of rows and of nulls. `source` must keep the memory of the buffers in place.
    pub(super) fn new(
        (rows, nulls): (usize, usize),
        buffers: Buffers,
        dependents: Vec<Self>,
        is_dictionary: bool,
        source: impl Send,
    ) -> Self {
        let mut memory = Box::new(Memory { buffers, dependents: Dependents::new(dependents), _source: source });
        let mut array = Self::default();
        (array.length, array.null_count) = (rows as i64, nulls as i64);
        (array.n_buffers, array.buffers) = (memory.buffers.len() as i64, memory.buffers.as_mut_ptr());
        (array.n_children, array.children, array.dictionary) = memory.dependents.links(is_dictionary);
        array.own(memory);
        array
    }

    pub fn child(&self, index: usize) -> Option<&Self> {
        // SAFETY: a valid array has `n_children` valid children.
        unsafe { items(self.children, self.n_children as usize).get(index)?.as_ref() }
    }

    pub fn dictionary(&self) -> Option<&Self> {
        // SAFETY: the dictionary of a valid array is null or valid.
        unsafe { self.dictionary.as_ref() }
    }

    /// Returns `None` if the array has no such buffer, or if the buffer's pointer is null.
    #[inline]
    pub fn buffer(&self, index: usize) -> Option<*const u8> {
        // SAFETY: a valid array has `n_buffers` pointers.
        unsafe { items(self.buffers, self.n_buffers as usize) }.get(index).copied().filter(|start| !start.is_null())
    }
}

impl ArrowArrayStream {
    /// Takes over the stream that the value's `__arrow_c_stream__` gives.
    pub fn of(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        let capsule = interpreter::call(&value.getattr(intern!(value.py(), "__arrow_c_stream__"))?, (), None)?;
        let stream = capsule.cast::<PyCapsule>()?.pointer_checked(Some(STREAM_CAPSULE))?;
        // SAFETY: a capsule of this name holds a stream, and a released stream is left in its place.
        Ok(unsafe { stream.cast::<Self>().replace(Self::default()) })
    }

    pub fn schema(&mut self) -> Option<ArrowSchema> {
        let mut schema = ArrowSchema::default();
        // SAFETY: the stream is valid, and `schema` is a released struct for it to fill.
        (unsafe { self.get_schema?(self, &raw mut schema) } == 0).then_some(schema)
    }

    /// Takes all the remaining arrays. Returns `None` if the producer reports an error.
    pub fn arrays(&mut self) -> Option<Vec<ArrowArray>> {
        let mut arrays = Vec::with_capacity(1);
        loop {
            let mut array = ArrowArray::default();
            // SAFETY: the stream is valid, and `array` is a released struct for it to fill.
            if unsafe { self.get_next?(self, &raw mut array) } != 0 {
                return None;
            }
            if array.release.is_none() {
                return Some(arrays);
            }
            arrays.push(array);
        }
    }
}
