//! The memory of one unpacked batch: its buffers, and the structs that describe them.
//!
//! A reducer holds thousands of small tables, which have left the cache by the time that they are freed. So a small batch is
//! one allocation, and not three for each column. pyarrow and Polars keep an imported batch whole in any case.

use std::mem::MaybeUninit;
use std::sync::{Arc, OnceLock};
use std::{ptr, slice};

use smallvec::SmallVec;

use crate::values::table::ffi::ArrowArray;

/// Larger buffers are allocated one by one, so that they fit in the gaps which freed pieces leave.
const LARGEST_SHARED_BLOCK: usize = 64 << 10;

type Word = MaybeUninit<u128>;
type Blocks = SmallVec<[Vec<Word>; 1]>;

/// What a region gives out stays in place until the region, and every array that it has described, have been dropped.
pub struct Region {
    blocks: Blocks,
    /// Each array has a count of this. It takes the blocks over when the region is dropped.
    keeper: Arc<OnceLock<Blocks>>,
    free: *mut Word,
    free_words: usize,
    block_words: usize,
}

impl Region {
    pub fn new(expected_bytes: usize) -> Self {
        let block_words = expected_bytes.min(LARGEST_SHARED_BLOCK).div_ceil(size_of::<Word>());
        Self { blocks: Blocks::new(), keeper: Arc::default(), free: ptr::null_mut(), free_words: 0, block_words }
    }

    fn add_block(&mut self, words: usize) -> *mut Word {
        self.blocks.push(Vec::with_capacity(words));
        self.blocks.last_mut().expect("a block has just been added").as_mut_ptr()
    }

    /// Returns uninitialised room for this many items.
    fn room_for<T>(&mut self, count: usize) -> *mut T {
        const { assert!(align_of::<T>() <= align_of::<Word>()) };
        let words = count.strict_mul(size_of::<T>()).div_ceil(size_of::<Word>()).max(1);
        if words > self.free_words {
            if words > self.block_words / 8 && !self.free.is_null() || words > self.block_words {
                return self.add_block(words).cast();
            }
            (self.free, self.free_words) = (self.add_block(self.block_words), self.block_words);
        }
        let start = self.free;
        (self.free, self.free_words) = (start.wrapping_add(words), self.free_words - words);
        start.cast()
    }

    /// Returns zeros, which are aligned and padded for any type.
    ///
    /// # Safety
    ///
    /// The region must outlive `'a`.
    pub unsafe fn zeros<'a>(&mut self, bytes: usize) -> &'a mut [u8] {
        let padded = bytes.max(1).next_multiple_of(size_of::<Word>());
        let start = self.room_for::<u8>(padded);
        // SAFETY: this room is given to nothing else.
        unsafe {
            start.write_bytes(0, padded);
            slice::from_raw_parts_mut(start, bytes)
        }
    }

    /// Moves an array into the region. It is released with the array that is given this pointer as a dependent.
    fn place(&mut self, array: ArrowArray) -> *mut ArrowArray {
        let place = self.room_for::<ArrowArray>(1);
        // SAFETY: this room is given to nothing else.
        unsafe { place.write(array) };
        place
    }

    fn copy_of<T: Copy>(&mut self, items: &[T]) -> *mut T {
        let copy = self.room_for::<T>(items.len());
        // SAFETY: this room is given to nothing else.
        unsafe { copy.copy_from_nonoverlapping(items.as_ptr(), items.len()) };
        copy
    }

    /// Makes an array with these counts of rows and of nulls. Its buffers must be static, or lie in this region.
    pub fn describe(
        &mut self,
        (rows, nulls): (usize, usize),
        buffers: &[*const u8],
        dependents: impl Iterator<Item = ArrowArray>,
        is_dictionary: bool,
    ) -> ArrowArray {
        let mut array = ArrowArray::default();
        (array.length, array.null_count) = (rows as i64, nulls as i64);
        (array.n_buffers, array.buffers) = (buffers.len() as i64, self.copy_of(buffers));
        match &dependents.map(|dependent| self.place(dependent)).collect::<SmallVec<[_; 16]>>()[..] {
            [] => {}
            [dictionary] if is_dictionary => array.dictionary = *dictionary,
            children => (array.n_children, array.children) = (children.len() as i64, self.copy_of(children)),
        }
        array.private_data = Arc::into_raw(Arc::clone(&self.keeper)).cast_mut().cast();
        array.release = Some(release);
        array
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        self.keeper.get_or_init(|| std::mem::take(&mut self.blocks));
    }
}

/// # Safety
///
/// `this` must have been made by [`Region::describe`], and must not have been released.
unsafe extern "C" fn release(this: *mut ArrowArray) {
    // SAFETY: the array's count keeps its dependents in place, and is given up last, since the array itself may lie in the
    // region. Dropping a dependent does nothing if a consumer has moved it out.
    unsafe {
        (0..(*this).n_children as usize).for_each(|index| (*this).children.add(index).read().drop_in_place());
        if !(*this).dictionary.is_null() {
            (*this).dictionary.drop_in_place();
        }
        (*this).release = None;
        drop(Arc::from_raw((*this).private_data.cast::<OnceLock<Blocks>>()));
    }
}
