//! A cache of the last few deduplicated attachments that crossed a link. The link's writer and its reader each have
//! such a cache, and add the same attachments in the same order, so the writer can send an index in place of the bytes.

use std::collections::VecDeque;
use std::ptr;

use bytes::Bytes;
use treadle_core::protocol::wire::SHARE_FROM_BYTES;

const MOST_ENTRIES: usize = 4;
/// The limit on the entries' total size. It is below the size for shared memory, so no entry makes an idle link hold a
/// descriptor.
const MOST_BYTES: usize = SHARE_FROM_BYTES - 1;

#[derive(Debug, Default)]
pub(super) struct DedupCache(VecDeque<Bytes>);

impl DedupCache {
    /// Adds an attachment, and evicts the oldest entries to make room. An attachment that could never fit is ignored.
    pub fn add(&mut self, bytes: &Bytes) {
        if bytes.len() <= MOST_BYTES {
            self.0.push_front(bytes.clone());
            while self.0.len() > MOST_ENTRIES || self.0.iter().map(Bytes::len).sum::<usize>() > MOST_BYTES {
                self.0.pop_back();
            }
        }
    }

    /// Finds an attachment by its address, without comparing contents. While the cache holds an entry, no other bytes
    /// can have that address.
    pub fn index_of(&self, bytes: &[u8]) -> Option<usize> {
        self.0.iter().position(|cached| ptr::eq(&**cached, bytes))
    }

    pub fn at(&self, index: usize) -> Option<Bytes> {
        self.0.get(index).cloned()
    }
}
