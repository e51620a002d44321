//! Keeping the store within its size: taking in copies, and spilling to disk those least likely to be read.
//!
//! A new copy is already in memory when we hear of it. If that overfills the store, it is not acknowledged until
//! spilling has made room, which slows whoever made it; and if the disk cannot help, it is refused.
//!
//! Backups are spilled earlier, while there is still room. Each new copy then takes the pages that one of them has left,
//! which costs several times less than touching fresh ones. Nobody waits for such a write, so a slow disk only does fewer.

use std::collections::VecDeque;
use std::ops::Range;

use super::io::{IO_JOBS_AT_ONCE, Pending, Rewrite};
use super::store::{Part, Place, Role, SpillRank, Stamp};
use crate::node::{Caching, Effect, Extent, FileId, Incident, IoJob, Node};
use crate::protocol::ids::{AttemptId, NodeId};
use crate::protocol::message::RequestId;
use crate::protocol::segment::Segment;

/// Few enough that the disk stays free for reads.
const EARLY_SPILLS_AT_ONCE: usize = 3;
/// A file for anything smaller costs more than its pages.
const EARLY_SPILL_FROM_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    spills: usize,
    spilling_bytes: u64,
    /// Parts up to this one are being spilled, or have been.
    spilled_up_to: SpillRank,
    awaiting_room: VecDeque<(AttemptId, Stamp, Depositor)>,
}

impl Upkeep {
    /// Whether this part has arrived, but may yet be refused for lack of room.
    pub fn is_awaiting_room(&self, attempt_id: AttemptId, stamp: Stamp) -> bool {
        self.awaiting_room
            .iter()
            .any(|&(its_attempt_id, its_stamp, _)| (its_attempt_id, its_stamp) == (attempt_id, stamp))
    }
}

/// Who is told whether a new copy is kept.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Depositor {
    Ourselves,
    Peer(NodeId, RequestId),
}

impl Node {
    pub(crate) fn deposit(
        &mut self,
        attempt_id: AttemptId,
        indices: Range<u32>,
        segment: Segment,
        role: Role,
        from: Depositor,
    ) {
        self.make_contact(self.responsible_for(attempt_id));
        let stamp = self.store.insert(self.now, attempt_id, indices, segment, role);
        self.upkeep.awaiting_room.push_back((attempt_id, stamp, from));
    }

    pub(crate) fn make_room(&mut self) {
        self.start_spills();
        self.start_compactions();
        self.answer_depositors();
        self.effects.extend(self.store.take_dead_files().into_iter().map(Effect::Delete));
    }

    /// The oldest copies are kept once all fit. If they never will, the newest are refused until the rest do.
    fn answer_depositors(&mut self) {
        while !self.upkeep.awaiting_room.is_empty() {
            let fits = self.store.memory_bytes <= self.me.store_bytes;
            let waiting = match fits {
                true => self.upkeep.awaiting_room.pop_front(),
                false if self.disk.is_unwritable(self.now) => self.upkeep.awaiting_room.pop_back(),
                false => None,
            };
            let Some((attempt_id, stamp, depositor)) = waiting else { break };
            if !fits {
                self.store.remove_part(attempt_id, stamp);
            }
            let kept = self.store.part(attempt_id, stamp).is_some();
            match depositor {
                Depositor::Ourselves => self.on_first_copy(attempt_id, kept),
                Depositor::Peer(node, id) => self.answer_push(node, id, kept),
            }
        }
    }

    fn start_spills(&mut self) {
        let resident = |node: &Self| node.store.memory_bytes.saturating_sub(node.upkeep.spilling_bytes);
        while resident(self) > self.me.store_bytes / 2
            && self.upkeep.spills < IO_JOBS_AT_ONCE
            && self.disk.may_write(self.now)
        {
            if self.upkeep.spills == 0 {
                self.upkeep.spilled_up_to = SpillRank::default();
            }
            let Some((rank, attempt_id, part)) = self.store.next_to_spill(self.upkeep.spilled_up_to) else { break };
            let is_urgent = resident(self) > self.me.store_bytes / 5 * 4;
            let Some(caching) = (if is_urgent { Some(Caching::All) } else { self.early_spill(part) }) else { break };
            let Place::Memory(data) = &part.place else { unreachable!("it is listed as in memory") };
            let (stamp, contents, data) = (part.stamp, part.contents.clone(), data.clone());
            let file = FileId(self.new_id());
            self.upkeep.spilled_up_to = rank;
            self.upkeep.spills += 1;
            self.upkeep.spilling_bytes += contents.bytes();
            let job = IoJob::Spill { file, extents: vec![Extent::Memory(data)], caching };
            self.start_io(job, Pending::Spill(Rewrite { attempt_id, stamp, contents }, file));
        }
    }

    /// How to write this part, if it is to be spilled now although there is room for it. A disk that several nodes share
    /// would not keep up with them all.
    fn early_spill(&self, part: &Part) -> Option<Caching> {
        let Role::Backup { read_here } = &part.role else { return None };
        let is_worthwhile = self.upkeep.spills < EARLY_SPILLS_AT_ONCE
            && part.contents.bytes() >= EARLY_SPILL_FROM_BYTES
            && self.membership.others().all(|node| node.machine() != self.me.id.machine());
        let offset = |index| part.contents.bytes_within(0..index);
        is_worthwhile.then(|| Caching::Only(offset(read_here.start)..offset(read_here.end)))
    }

    /// `file` is `None` if the disk refused.
    pub(super) fn on_spilled(&mut self, Rewrite { attempt_id, stamp, contents }: Rewrite, file: Option<FileId>) {
        self.upkeep.spills -= 1;
        self.upkeep.spilling_bytes -= contents.bytes();
        let unchanged = self.store.part(attempt_id, stamp).is_some_and(|part| part.contents == contents);
        match file {
            Some(file) if unchanged => self.store.replace(attempt_id, stamp, contents, Place::Disk(file)),
            Some(file) => self.effects.push(Effect::Delete(file)),
            None => {
                self.counters.spills_failed += 1;
                self.note(Incident::SpillFailed);
            }
        }
    }

    pub(crate) fn tend_store(&mut self) {
        self.cache.expire(self.now);
        self.store.resolved_inputs.remove_unused();
        self.audit_copies();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::node::Event;
    use crate::protocol::ids::{Attempt, OwnerId, RecordId};
    use crate::protocol::member::Member;
    use crate::protocol::time::Time;

    const MIB: u64 = 1 << 20;
    const BACKUP: Role = Role::Backup { read_here: 1..2 };

    fn member(id: NodeId) -> Arc<Member> {
        let (host, port, http_port, pid, resources, memory_limit_bytes, python) = Default::default();
        Arc::new(Member {
            id,
            host,
            port,
            http_port,
            pid,
            resources,
            store_bytes: 100 * MIB,
            memory_limit_bytes,
            python,
        })
    }

    /// What a store of 100 MiB starts to write once it has this many parts of two pieces, each of 1 MiB.
    fn spills(parts: u64, role: Role, peers_machine: u32) -> Vec<Caching> {
        let mut node = Node::new(Arc::unwrap_or_clone(member(NodeId::new(0, 0))), 0, Time(0));
        node.handle(Time(0), Event::HandshakeCompleted(member(NodeId::new(peers_machine, 1))));
        let segment = Segment::new([MIB, 2 * MIB], vec![0; 2 << 20].into());
        for serial in 0..parts {
            let record = RecordId { owner: OwnerId::driver(node.me.id, 0), serial, item: 0 };
            node.store.insert(Time(0), AttemptId { record, attempt: Attempt(0) }, 0..2, segment.clone(), role.clone());
        }
        node.start_spills();
        let caching = |effect| match effect {
            Effect::Io { job: IoJob::Spill { caching, .. }, .. } => Some(caching),
            _ => None,
        };
        node.effects.into_iter().filter_map(caching).collect()
    }

    #[test]
    fn a_half_full_store_spills_a_few_backups_and_caches_only_what_is_read_here() {
        assert_eq!(spills(25, BACKUP, 1), []);
        assert_eq!(spills(40, BACKUP, 1), vec![Caching::Only(MIB..2 * MIB); EARLY_SPILLS_AT_ONCE]);
    }

    #[test]
    fn other_copies_and_shared_disks_wait_until_room_is_short() {
        for (role, peers_machine) in [(Role::Primary, 1), (BACKUP, 0)] {
            assert_eq!(spills(40, role.clone(), peers_machine), []);
            assert_eq!(spills(41, role, peers_machine), [Caching::All]);
        }
    }
}
