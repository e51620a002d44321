//! The last few recurring attachments that crossed a link. Its writer and its reader each have this list, and add the
//! same things to it in the same order, so a place in it can stand for the bytes.

use std::collections::VecDeque;
use std::ptr;

use bytes::Bytes;
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

const MOST_ENTRIES: usize = 4;
/// In all. So none of them is in shared memory, and costs an idle link a descriptor.
const MOST_BYTES: usize = SHARE_FROM_BYTES - 1;

#[derive(Debug, Default)]
pub(super) struct Kept(VecDeque<Bytes>);

impl Kept {
    /// Forgets the oldest to make room. One that could never fit is passed over.
    pub fn add(&mut self, bytes: &Bytes) {
        if bytes.len() <= MOST_BYTES {
            self.0.push_front(bytes.clone());
            while self.0.len() > MOST_ENTRIES || self.0.iter().map(Bytes::len).sum::<usize>() > MOST_BYTES {
                self.0.pop_back();
            }
        }
    }

    /// Addresses are compared, not contents: while we hold one, no other bytes can be at its address.
    pub fn place_of(&self, bytes: &[u8]) -> Option<usize> {
        self.0.iter().position(|kept| ptr::eq(&**kept, bytes))
    }

    pub fn at(&self, place: usize) -> Option<Bytes> {
        self.0.get(place).cloned()
    }
}
