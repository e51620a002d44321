//! Cuts a buffer into parts that different threads fill.

use std::ops::{Deref, DerefMut};
use std::slice;
use std::sync::Arc;

use bytes::Bytes;

use super::mapping::pointer;
use super::{Buffer, obtain};

/// A buffer whose bytes can be reached only through its parts.
#[derive(Debug)]
pub(crate) struct Parted(Arc<Buffer>);

#[derive(Debug)]
pub(crate) struct Part {
    whole: Arc<Buffer>,
    address: usize,
    len: usize,
}

impl Parted {
    pub fn new(mut buffer: Buffer, part_bytes: usize) -> (Self, Vec<Part>) {
        let (start, len) = (buffer.as_mut_ptr().expose_provenance(), buffer.len);
        let whole = Arc::new(buffer);
        let part = |offset| Part { whole: whole.clone(), address: start + offset, len: part_bytes.min(len - offset) };
        let parts = (0..len).step_by(part_bytes).map(part).collect();
        (Self(whole), parts)
    }

    /// Panics unless every part has been dropped.
    pub fn freeze(self) -> Bytes {
        Arc::into_inner(self.0).expect("every part has been dropped").freeze()
    }
}

impl Part {
    /// Works like [`Buffer::prepare`].
    pub fn prepare(&mut self) {
        if self.whole.is_cold() {
            obtain(self);
        }
    }
}

impl Deref for Part {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the part keeps its buffer alive, and nothing else reaches this range of it.
        unsafe { slice::from_raw_parts(pointer(self.address), self.len) }
    }
}

impl DerefMut for Part {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above.
        unsafe { slice::from_raw_parts_mut(pointer(self.address), self.len) }
    }
}
