//! The reads that go on although their gets have ended. A get that is tried again takes its read over, so that a value of any
//! size can cross a slow or a bad link.
//!
//! A remote driver has no node on its side of the link to keep what has arrived, so it keeps that itself.

use std::collections::VecDeque;

use crate::Map;
use crate::owner::objects::Objects;
use crate::owner::reads::progress::ReadProgress;
use crate::protocol::ids::ObjectId;
use crate::protocol::message::RequestId;
use crate::protocol::piece::received_len;
use crate::protocol::wire::Blobs;

/// The latest result is kept whatever its size, and earlier ones up to this much.
const MOST_KEPT_BYTES: usize = 64 << 20;
const MOST_KEPT_RESULTS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct LeftReads {
    under_way: Map<RequestId, (Vec<ObjectId>, Option<ReadProgress>)>,
    /// Oldest first.
    arrived: VecDeque<(RequestId, Vec<ObjectId>, Blobs)>,
}

#[derive(Debug)]
pub(super) struct TakenOver {
    pub id: RequestId,
    pub progress: Option<ReadProgress>,
    pub pieces: Option<Blobs>,
}

impl LeftReads {
    /// A read that comes with its `progress` keeps its deadline, or short gets would take a stuck read over for ever.
    pub fn add(&mut self, id: RequestId, wanted: Vec<ObjectId>, progress: Option<ReadProgress>) {
        self.under_way.insert(id, (wanted, progress));
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.under_way.contains_key(&id)
    }

    pub fn progress_of(&mut self, id: RequestId) -> Option<&mut ReadProgress> {
        self.under_way.get_mut(&id)?.1.as_mut()
    }

    pub fn take_over(&mut self, wanted: &[ObjectId]) -> Option<TakenOver> {
        if let Some(position) = self.arrived.iter().position(|(_, objects, _)| objects == wanted) {
            let (id, _, pieces) = self.arrived.remove(position)?;
            return Some(TakenOver { id, progress: None, pieces: Some(pieces) });
        }
        let (id, (_, progress)) = self.under_way.extract_if(|_, (objects, _)| objects == wanted).next()?;
        Some(TakenOver { id, progress, pieces: None })
    }

    /// Returns what the read was for, if it was left.
    pub fn end(&mut self, id: RequestId) -> Option<Vec<ObjectId>> {
        self.under_way.remove(&id).map(|(wanted, _)| wanted)
    }

    pub fn keep(&mut self, id: RequestId, wanted: Vec<ObjectId>, pieces: Blobs) {
        while self.arrived.len() >= MOST_KEPT_RESULTS
            || self.arrived.iter().flat_map(|(.., kept)| &kept.0).map(received_len).sum::<usize>() > MOST_KEPT_BYTES
        {
            self.arrived.pop_front();
        }
        self.arrived.push_back((id, wanted, pieces));
    }

    pub fn drop_idle(&mut self, mut is_idle: impl FnMut(RequestId, &mut ReadProgress) -> bool) {
        self.under_way.retain(|&id, (_, progress)| !progress.as_mut().is_some_and(|it| is_idle(id, it)));
    }

    /// Drops the results that nothing can ask for again.
    pub fn drop_unwanted(&mut self, objects: &Objects) {
        let has_ref =
            |it: &ObjectId| objects.get(it.record).is_some_and(|record| record.keeps_alive(it.span().indices()));
        self.arrived.retain(|(_, wanted, _)| wanted.iter().all(has_ref));
    }

    pub fn on_reattached(&mut self) {
        self.under_way.clear();
    }
}
