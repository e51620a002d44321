//! Keeping the store within its size: spilling, compacting, and finding copies that nobody wants.
//!
//! A new copy is already in memory when we hear of it. If that overfills the store, it is not acknowledged until
//! spilling has made room, which slows whoever made it; and if the disk cannot help, it is refused.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::store::{Place, Stamp};
use super::{Chore, ChoreFailed, ChoreId, Effect, FileId, Incident, Node};
use crate::ids::{NodeId, OwnerId, Version};
use crate::message::{LIST_LIMIT, NodeToNode, NodeToOwner, Reception, RequestId};
use crate::segment::{Contents, Segment};
use crate::time::Time;
use crate::{BUDGET, Map};

const CHORES_AT_ONCE: usize = 16;
const RETRY_DISK_AFTER: Duration = Duration::from_secs(1);
/// Copies are audited when they are this many ticks old, and then less and less often.
const AUDIT_TICKS: u64 = 32;

#[derive(Debug, Default)]
pub(super) struct Upkeep {
    chores: Map<ChoreId, Pending>,
    spills: usize,
    spilling_bytes: u64,
    /// Parts up to this one are being spilled, or have been.
    spilled_up_to: Stamp,
    /// When the disk last finished a write, or was given one while idle.
    disk_moved_at: Time,
    disk_failed_at: Option<Time>,
    awaiting_room: VecDeque<(Version, Stamp, Depositor)>,
    compactions: usize,
    to_compact: VecDeque<(Version, Vec<Range<u32>>)>,
}

/// Who is told whether a new copy is kept.
#[derive(Clone, Copy, Debug)]
pub(super) enum Depositor {
    Ourselves,
    Peer(NodeId, RequestId),
}

#[derive(Debug)]
pub(super) enum Pending {
    Spill { version: Version, stamp: Stamp, contents: Contents, file: FileId },
    Compact { version: Version, stamp: Stamp, contents: Contents },
    Errand(RequestId),
    Probe,
    Repair(Box<super::replicate::Repair>, Contents),
}

/// How long a disk may take over this much before it is thought to have stalled.
pub(super) fn disk_patience(bytes: u64) -> Duration {
    Duration::from_secs(3 + bytes / (20 << 20))
}

impl Node {
    pub(super) fn deposit(&mut self, version: Version, indices: Range<u32>, segment: Segment, from: Depositor) {
        self.make_contact(version.record.owner);
        let stamp = self.store.insert(self.now, version, indices, segment);
        self.upkeep.awaiting_room.push_back((version, stamp, from));
    }

    pub(super) fn start_chore(&mut self, chore: Chore, pending: Pending) {
        let id = ChoreId(self.new_id());
        self.upkeep.chores.insert(id, pending);
        self.stall.note_start(self.now, id, &chore);
        self.effects.push(Effect::Chore { id, chore });
    }

    pub(super) fn make_room(&mut self) {
        self.start_spills();
        self.start_compactions();
        while !self.upkeep.awaiting_room.is_empty() {
            let fits = self.store.memory_bytes <= self.me.store_bytes;
            let waiting = match fits {
                true => self.upkeep.awaiting_room.pop_front(),
                false if self.disk_is_useless() => self.upkeep.awaiting_room.pop_back(),
                false => None,
            };
            let Some((version, stamp, depositor)) = waiting else { break };
            if !fits {
                self.store.remove_where(version, |part| part.stamp == stamp);
            }
            let kept = self.store.part(version, stamp).is_some();
            match depositor {
                Depositor::Ourselves => self.on_first_copy(version, kept),
                Depositor::Peer(node, id) => {
                    let reception = if kept { Reception::Kept } else { Reception::NoRoom };
                    self.tell_node(node, NodeToNode::Pushed { id, reception });
                }
            }
        }
        self.effects.extend(self.store.take_dead_files().into_iter().map(Effect::Delete));
    }

    fn disk_is_useless(&self) -> bool {
        let Upkeep { spills, spilling_bytes, disk_moved_at, disk_failed_at, .. } = self.upkeep;
        let stalled = spills > 0 && self.now - disk_moved_at > disk_patience(spilling_bytes);
        stalled || (spills == 0 && disk_failed_at.is_some_and(|at| self.now - at < RETRY_DISK_AFTER))
    }

    fn start_spills(&mut self) {
        let comfortable = self.me.store_bytes / 5 * 4;
        while self.store.memory_bytes.saturating_sub(self.upkeep.spilling_bytes) > comfortable
            && self.upkeep.spills < CHORES_AT_ONCE
            && self.upkeep.disk_failed_at.is_none_or(|at| self.now - at >= RETRY_DISK_AFTER)
        {
            if self.upkeep.spills == 0 {
                (self.upkeep.spilled_up_to, self.upkeep.disk_moved_at) = (0, self.now);
            }
            let Some((version, part)) = self.store.oldest_in_memory(self.upkeep.spilled_up_to) else { break };
            let Place::Memory(data) = &part.place else { unreachable!("it is listed as in memory") };
            let (stamp, contents, data) = (part.stamp, part.contents.clone(), data.clone());
            let file = FileId(self.new_id());
            self.upkeep.spilled_up_to = stamp;
            self.upkeep.spills += 1;
            self.upkeep.spilling_bytes += contents.bytes();
            self.start_chore(Chore::Spill { file, data }, Pending::Spill { version, stamp, contents, file });
        }
    }

    pub(super) fn compact(&mut self, version: Version, live: Vec<Range<u32>>) {
        self.upkeep.to_compact.push_back((version, live));
    }

    fn start_compactions(&mut self) {
        for _ in 0..BUDGET {
            if self.upkeep.compactions >= CHORES_AT_ONCE {
                break;
            }
            let Some((version, live)) = self.upkeep.to_compact.pop_front() else { break };
            let mut chores = Vec::new();
            for part in self.store.parts_of(version) {
                let pieces: Vec<_> = live.iter().flat_map(|indices| part.contents.within(indices.clone())).collect();
                let contents = Contents::packed(pieces.iter().map(|(index, place)| (*index, place.end - place.start)));
                if contents.bytes() * 5 < part.contents.bytes() * 4 {
                    let extents: Vec<_> = pieces.into_iter().map(|(_, place)| part.extent(place)).collect();
                    chores.push((part.stamp, contents, extents));
                }
            }
            for (stamp, contents, extents) in chores {
                if extents.is_empty() {
                    self.store.remove_where(version, |part| part.stamp == stamp);
                } else {
                    self.upkeep.compactions += 1;
                    self.start_chore(Chore::Pack(extents), Pending::Compact { version, stamp, contents });
                }
            }
        }
    }

    pub(super) fn on_chore_done(&mut self, id: ChoreId, result: Result<Vec<Option<Bytes>>, ChoreFailed>) {
        let only = |result: Result<Vec<Option<Bytes>>, _>| result.ok()?.pop()?;
        self.note_chore_done(id);
        match self.upkeep.chores.remove(&id).expect("each chore ends once") {
            Pending::Spill { version, stamp, contents, file } => {
                self.upkeep.spills -= 1;
                self.upkeep.spilling_bytes -= contents.bytes();
                self.upkeep.disk_moved_at = self.now;
                let unchanged = self.store.part(version, stamp).is_some_and(|part| part.contents == contents);
                match result {
                    Ok(_) if unchanged => _ = self.store.replace(version, stamp, contents, Place::Disk(file)),
                    Ok(_) => self.effects.push(Effect::Delete(file)),
                    Err(ChoreFailed) => {
                        self.upkeep.disk_failed_at = Some(self.now);
                        self.counters.spills_failed += 1;
                        self.note(Incident::SpillFailed);
                    }
                }
            }
            Pending::Compact { version, stamp, contents } => {
                self.upkeep.compactions -= 1;
                let smaller =
                    self.store.part(version, stamp).is_some_and(|part| contents.count() < part.contents.count());
                if let Some(data) = only(result).filter(|_| smaller) {
                    self.store.replace(version, stamp, contents, Place::Memory(data));
                }
            }
            Pending::Errand(id) => self.on_loaded(id, result.unwrap_or_default()),
            Pending::Probe => {}
            Pending::Repair(repair, contents) => {
                self.on_loaded_for_repair(*repair, only(result).map(|data| Segment { contents, data: data.into() }));
            }
        }
    }

    pub(super) fn tend_store(&mut self) {
        self.cache.expire(self.now);
        self.store.shelves.remove_unused();
        if !self.ticks.is_multiple_of(AUDIT_TICKS) {
            return;
        }
        let (round, round_length) = (self.ticks / AUDIT_TICKS, crate::time::TICK * AUDIT_TICKS as u32);
        let mut due = Map::<OwnerId, Vec<Version>>::default();
        for (version, part) in self.store.iter() {
            let age = (self.now - part.stored_at).as_secs() / round_length.as_secs();
            if age > 0 && (self.is_leaving() || round.is_multiple_of(age.div_ceil(4).next_power_of_two())) {
                due.entry(version.record.owner).or_default().push(version);
            }
        }
        let stamp = self.store.last_stamp();
        for (owner, versions) in due {
            if self.post.has_credit(owner.into()) {
                for versions in versions.chunks(LIST_LIMIT) {
                    self.tell_owner(owner, NodeToOwner::Audit { stamp, versions: versions.to_vec() });
                }
            }
        }
    }
}
