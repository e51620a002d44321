//! A life's record of its finished tasks, and the nodes that keep copies of it.
//!
//! The ledger is a list of pages that only grows, so each keeper has a prefix of it. Nothing waits for a keeper. An entry that is
//! lost costs only a task's time.

use std::mem;
use std::sync::Arc;

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::keys::{Key, ShortKey, hash, short};
use crate::owner::session::Context;
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::message::{LIST_LIMIT, OwnerToNode};
use crate::protocol::piece;
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::resume::{KEEPERS, RunRequest, RunState};
use crate::protocol::striping::Striping;
use crate::protocol::time::Time;
use crate::protocol::timing::LEDGER_PAGE_EVERY;
use crate::protocol::wire::{self, Blob};
use crate::{Map, Set};

/// Keepers cannot spill a ledger, so it ends at this size, which is about a million entries.
const MOST_BYTES: usize = 64 << 20;

/// One execution of a call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    /// A hash of the digests of its inputs.
    pub inputs: u64,
    pub digest: u64,
    /// The record to which the result's pieces are bound.
    pub origin: RecordId,
    pub result: SavedResult,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum SavedResult {
    Stored(Arc<ReplicaLocations>),
    Small(Vec<Vec<u8>>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Page {
    /// The stripings that no earlier page has. A stage's results share one, which may name hundreds of nodes.
    stripings: Vec<Striping>,
    /// Each entry without its striping, and the number of that.
    entries: Vec<(Key, Entry, usize)>,
    unmarked: Vec<ShortKey>,
}

/// What the earlier lives have finished.
#[derive(Debug, Default)]
pub(super) struct Earlier {
    pub entries: Map<Key, Entry>,
    /// The calls that had no mark. They serve only to tell the user what a mark would have saved.
    pub unmarked: Set<ShortKey>,
}

#[derive(Debug, Default)]
pub(super) struct Ledger {
    pages: Vec<Blob>,
    bytes: usize,
    open_page: Page,
    next_page_at: Time,
    stripings: IndexSet<Striping, FxBuildHasher>,
    keepers: Vec<NodeId>,
}

impl Ledger {
    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES
    }

    pub fn keepers(&self) -> &[NodeId] {
        &self.keepers
    }

    pub fn append(&mut self, ctx: &mut Context, key: Key, mut entry: Entry) {
        if self.is_full() {
            return;
        }
        let mut number = 0;
        if let SavedResult::Stored(locations) = &mut entry.result {
            let (striping, is_new);
            striping = mem::take(&mut Arc::make_mut(locations).striping);
            (number, is_new) = self.stripings.insert_full(striping.clone());
            self.open_page.stripings.extend(is_new.then_some(striping));
        }
        self.open_page.entries.push((key, entry, number));
        if self.open_page.entries.len() >= LIST_LIMIT / 16 {
            self.send_page(ctx);
        }
    }

    pub fn append_unmarked(&mut self, ctx: &mut Context, key: Key) {
        if !self.is_full() {
            self.open_page.unmarked.push(short(key));
            if self.open_page.unmarked.len() >= LIST_LIMIT {
                self.send_page(ctx);
            }
        }
    }

    pub fn page_due_at(&self) -> Option<Time> {
        (!self.open_page.entries.is_empty() || !self.open_page.unmarked.is_empty()).then_some(self.next_page_at)
    }

    pub fn send_page(&mut self, ctx: &mut Context) {
        if self.page_due_at().is_none() {
            return;
        }
        let page = Blob::from(wire::to_bytes(&mem::take(&mut self.open_page)));
        self.keepers.iter().for_each(|&node| send(ctx, node, RunRequest::KeepPage(self.pages.len(), page.clone())));
        (self.bytes, self.next_page_at) = (self.bytes + page.len(), ctx.now() + LEDGER_PAGE_EVERY);
        self.pages.push(page);
    }

    /// Replaces the keepers that are lost or leaving. The driver's own node is one, since only it is sure to get the last page
    /// before it hears of the driver's end. The others are on as many machines as possible.
    pub fn review_keepers(&mut self, ctx: &mut Context, run: &RunState) {
        self.keepers.retain(|&node| ctx.is_usable_or_suspect(node));
        while self.keepers.len() < KEEPERS {
            let seed = u128::from(piece::block_sum(run.name.name.as_bytes()));
            let rank = |node: &NodeId| {
                let beside = self.keepers.iter().filter(|it| it.machine() == node.machine());
                (*node != ctx.node().id, beside.count(), hash([seed, node.bits().into()]))
            };
            let others = ctx.cluster().known_nodes().filter(|it| ctx.is_usable(*it) && !self.keepers.contains(it));
            let Some(node) = others.min_by_key(rank) else { return };
            self.keepers.push(node);
            send(ctx, node, RunRequest::Announce(run.clone()));
            for (index, page) in self.pages.iter().enumerate() {
                send(ctx, node, RunRequest::KeepPage(index, page.clone()));
            }
        }
    }
}

pub(super) fn send(ctx: &mut Context, node: NodeId, request: RunRequest) {
    ctx.send_to_node(node, OwnerToNode::Run(request.into()));
}

/// Adds an earlier life's ledger to what is known. Its entries replace any that have the same keys.
pub(super) fn read(pages: &[Blob], Earlier { entries, unmarked }: &mut Earlier) {
    let mut stripings = Vec::new();
    for page in pages.iter().map_while(|page| wire::from_bytes::<Page>(page).ok()) {
        stripings.extend(page.stripings);
        unmarked.extend(page.unmarked);
        for (key, mut entry, number) in page.entries {
            if let SavedResult::Stored(locations) = &mut entry.result {
                let Some(striping) = stripings.get(number) else { return };
                let locations = Arc::make_mut(locations);
                (locations.striping, locations.origin) = (striping.clone(), Some(entry.origin.into()));
            }
            entries.insert(key, entry);
        }
    }
}
