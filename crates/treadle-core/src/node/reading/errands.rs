//! Going after pieces that are not in memory here: to the disk, to each holder in turn, round a cut, or to their owner.

use std::mem;

use bytes::Bytes;

use super::gather::Slot;
use super::go_between::Turns;
use crate::ids::{Attempt, NodeId, ObjectId, Party, Version};
use crate::member::Health;
use crate::message::{LIST_LIMIT, Manner, NodeToNode, NodeToOwner, Referral, RequestId};
use crate::node::storing::io::{Pending, disk_patience};
use crate::node::storing::store::Part;
use crate::node::{Extent, FileId, IoError, IoJob, IoResult, Node};
use crate::outcome::Outcome;
use crate::seal::Holders;
use crate::time::Time;
use crate::timing::{GIVE_UP_ON_DISK_AFTER, LOSS_DEADLINE};
use crate::wire::{Blobs, SHARE_FROM_BYTES};
use crate::{Map, piece};

#[derive(Debug, Default)]
pub(crate) struct Errands {
    /// Wants pile up during a turn, and go out together at its end.
    unsent: Map<Source, Vec<Want>>,
    open: Map<RequestId, Errand>,
    pub(super) turns: Turns,
    /// When the disk should finish the first read that it was given after it last finished any.
    disk_due_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Source {
    Disk,
    Peer(Party, Manner),
    /// It has no copy, and asks the holders for us.
    GoBetween(NodeId, Manner),
}

#[derive(Debug)]
struct Errand {
    source: Source,
    wants: Vec<Want>,
    /// For the disk. A peer is waited for as long as it is healthy.
    deadline: Option<Time>,
}

#[derive(Debug)]
pub(crate) struct Want {
    pub(super) version: Version,
    index: u32,
    /// The mean of its record's pieces, if that is known.
    pub(super) likely_bytes: u64,
    /// `None` if it goes to the cache, and from there to all who wait.
    pub(super) slot: Option<Slot>,
    pub(super) careful: bool,
    next: Next,
    /// Not yet tried, best first.
    pub(super) holders: Holders,
    /// So a miss will not count against the reader, and need not be avoided at any price.
    has_suspect_holder: bool,
    /// One that is large and shared may come from another reader.
    pub(super) referral: Referral,
    /// We are the go-between. The reader has waited long already, so no stalled disk is waited for.
    pub(super) is_for_another: bool,
    reading: Option<FileId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Next {
    Store,
    Holders,
    Owner,
}

impl Want {
    pub fn new(object: ObjectId, outcome: &Outcome, slot: Option<Slot>, careful: bool) -> Self {
        let local = |attempt| Self::local(Version { record: object.record, attempt }, object.index, slot, careful);
        match outcome {
            Outcome::Stored(seal) => {
                let large = slot.is_none() && seal.mean_piece_bytes() >= SHARE_FROM_BYTES as u64;
                let referral = if large { Referral::Accepted } else { Referral::Refused };
                let holders = seal.holders(seal.stripe_of(object.index));
                Self { holders, referral, likely_bytes: seal.mean_piece_bytes(), ..local(seal.attempt) }
            }
            _ => Self { next: Next::Owner, ..local(Attempt::default()) },
        }
    }

    /// Looks only in this node's store.
    pub fn local(version: Version, index: u32, slot: Option<Slot>, careful: bool) -> Self {
        let (next, holders, referral) = (Next::Store, Holders::new(), Referral::Refused);
        let (likely_bytes, has_suspect_holder, is_for_another, reading) = Default::default();
        Self {
            version,
            index,
            likely_bytes,
            slot,
            careful,
            next,
            holders,
            has_suspect_holder,
            referral,
            is_for_another,
            reading,
        }
    }

    pub(super) fn object(&self) -> ObjectId {
        self.version.record.object(self.index)
    }
}

impl Node {
    /// Looks in the next place, or reports that there is none.
    pub(super) fn pursue(&mut self, mut want: Want) {
        let source = match mem::replace(&mut want.next, Next::Holders) {
            Next::Store => match self.store.find(want.version, want.index) {
                Some(Extent::Memory(piece)) => return self.check_own_copy(want, Some(piece)),
                Some(Extent::Disk { .. }) if self.disk_has_stalled() => {
                    self.next_holder(&mut want).or((!self.disk_is_given_up()).then_some(Source::Disk))
                }
                Some(Extent::Disk { .. }) => Some(Source::Disk),
                None => {
                    if want.holders.contains(&self.me.id) {
                        self.report_missing(want.version, want.index);
                    }
                    self.way_round(&want).or_else(|| self.next_holder(&mut want))
                }
            },
            Next::Holders => self.next_holder(&mut want),
            Next::Owner => Some(Party::Owner(want.version.record.owner))
                .filter(|&owner| self.may_ask_owner(owner, &want))
                .map(|owner| Source::Peer(owner, Manner::default())),
        };
        match source {
            Some(Source::GoBetween(node, manner)) => self.errands.turns.join(node, manner, want),
            Some(source) => self.errands.unsent.entry(source).or_default().push(want),
            None => self.settle(&want, None),
        }
    }

    /// Until it stirs, nobody who has another copy to read is made to wait for it.
    pub(super) fn disk_has_stalled(&self) -> bool {
        self.errands.disk_due_at.is_some_and(|at| at <= self.now)
    }

    /// Nor then is anyone else. This is timed from the stall and not from each read, or a retry would wait afresh.
    fn disk_is_given_up(&self) -> bool {
        self.errands.disk_due_at.is_some_and(|at| at + GIVE_UP_ON_DISK_AFTER <= self.now)
    }

    fn may_read_from(&self, party: Party) -> bool {
        let transfers_work = self.transfers.health(self.node_of(party)) == Health::Healthy;
        transfers_work && !self.transport.is_dead(party) && self.liveness.is_worth_waiting_for(self.now, party)
    }

    /// A task that misses is tried on another node. A get can only try again, and would read all its other pieces anew.
    fn may_ask_owner(&self, owner: Party, want: &Want) -> bool {
        let health = self.health(owner);
        health == Health::Healthy || (health == Health::Suspect && want.slot.is_some_and(|slot| slot.is_for_a_get()))
    }

    fn next_holder(&self, want: &mut Want) -> Option<Source> {
        let is_passed_over =
            |&node: &NodeId| self.health(node.into()) == Health::Suspect && !self.may_read_from(node.into());
        want.has_suspect_holder |= want.holders.iter().any(is_passed_over);
        let is_futile = |node: NodeId| {
            want.has_suspect_holder
                && node.machine() != self.me.id.machine()
                && self.liveness.is_futile_to_try(node.into())
        };
        want.holders.retain(|&mut node| node != self.me.id && self.may_read_from(node.into()) && !is_futile(node));
        let holder = (!want.holders.is_empty()).then(|| want.holders.remove(0))?;
        let hurried = want.is_for_another || !want.holders.is_empty();
        let manner = Manner { careful: want.careful, hurried, referral: want.referral };
        Some(Source::Peer(holder.into(), manner))
    }

    /// Takes a piece from our own store, or drops the copy if the piece could not be read or is not as it was written.
    fn check_own_copy(&mut self, mut want: Want, piece: Option<Bytes>) {
        if let Some(piece) = piece.filter(|piece| !want.careful || piece::open(piece, want.object()).is_some()) {
            return self.settle(&want, Some(piece));
        }
        self.drop_corrupt_copy(want.version, |part| part.contents.find(want.index).is_some());
        want.next = Next::Holders;
        self.pursue(want);
    }

    pub(crate) fn drop_corrupt_copy(&mut self, version: Version, is_spoiled: impl Fn(&Part) -> bool) {
        let spoiled = self.store.parts_of(version).iter().find(|part| is_spoiled(part));
        if let Some((stamp, indices)) = spoiled.map(|part| (part.stamp, part.indices.clone())) {
            self.counters.corrupt_copies += 1;
            self.note(crate::node::Incident::CorruptCopy);
            self.report_lost_replica(version, indices);
            self.store.remove_part(version, stamp);
        }
    }

    pub(super) fn report_missing(&mut self, version: Version, index: u32) {
        self.tell_owner(self.responsible_for(version), NodeToOwner::CopyLost { version, indices: index..index + 1 });
    }

    fn settle(&mut self, want: &Want, piece: Option<Bytes>) {
        let object = want.object();
        match want.slot {
            Some(slot) => self.fill(slot, object, piece),
            None => {
                for slot in self.cache.arrived(self.now, object, piece.as_ref()) {
                    self.fill(slot, object, piece.clone());
                }
            }
        }
    }

    pub(crate) fn send_errands(&mut self) {
        while !self.errands.unsent.is_empty() {
            for (source, mut wants) in mem::take(&mut self.errands.unsent) {
                let most = if let Source::Peer(_, manner) = source { manner.most_pieces() } else { LIST_LIMIT };
                while !wants.is_empty() {
                    let some = wants.split_off(wants.len().saturating_sub(most));
                    self.send_errand(source, some);
                }
            }
        }
        for (source, wants) in self.errands.turns.take_next(|id| self.errands.open.contains_key(&id)) {
            self.send_errand(source, wants);
        }
    }

    fn send_errand(&mut self, source: Source, wants: Vec<Want>) {
        let id = self.new_request();
        match source {
            Source::Disk => return self.load(id, wants),
            Source::Peer(Party::Node(node), manner) => {
                let pieces = wants.iter().map(|want| (want.version, want.index)).collect();
                self.liveness.watch(self.now, node.into());
                self.tell_node(node, NodeToNode::Fetch { id, pieces, manner });
            }
            Source::GoBetween(node, manner) => {
                let pieces = wants.iter().map(|want| (want.version, want.index, want.holders.clone())).collect();
                self.liveness.watch(self.now, node.into());
                self.errands.turns.began(node, id);
                self.tell_node(node, NodeToNode::FetchFor { id, pieces, manner });
            }
            Source::Peer(Party::Owner(owner), _) => {
                self.tell_owner(owner, NodeToOwner::Fetch { id, objects: wants.iter().map(Want::object).collect() });
            }
        }
        self.errands.open.insert(id, Errand { source, wants, deadline: None });
    }

    fn load(&mut self, id: RequestId, candidates: Vec<Want>) {
        let (mut wants, mut extents, mut bytes) = (Vec::new(), Vec::new(), 0);
        for mut want in candidates {
            if let Some(Extent::Disk { file, range }) = self.store.find(want.version, want.index) {
                bytes += range.end - range.start;
                want.reading = Some(file);
                wants.push(want);
                extents.push(Extent::Disk { file, range });
            } else {
                self.pursue(Want { next: Next::Store, ..want });
            }
        }
        let has_other_holder = |want: &Want| want.holders.iter().any(|&node| node != self.me.id);
        let last_resort = if wants.iter().all(has_other_holder) { Default::default() } else { LOSS_DEADLINE };
        let due_at = self.now + disk_patience(bytes);
        self.errands.disk_due_at.get_or_insert(due_at);
        self.errands.open.insert(id, Errand { source: Source::Disk, wants, deadline: Some(due_at + last_resort) });
        self.start_io(IoJob::Load(extents), Pending::Errand(id));
    }

    pub(crate) fn on_loaded(&mut self, id: RequestId, pieces: Vec<IoResult>) {
        self.errands.disk_due_at = None;
        let Some(errand) = self.errands.open.remove(&id) else { return };
        let mut pieces = pieces.into_iter();
        for want in errand.wants {
            let piece = pieces.next().expect("a load gives one result for each extent");
            if piece == Err(IoError::Transient) {
                self.pursue(want);
                continue;
            }
            // The file may have been compacted away while we read it, which is no fault of the copy.
            match self.store.find(want.version, want.index) {
                Some(Extent::Disk { file, .. }) if Some(file) == want.reading => self.check_own_copy(want, piece.ok()),
                _ => self.pursue(Want { next: Next::Store, ..want }),
            }
        }
    }

    pub(crate) fn on_fetched(&mut self, id: RequestId, pieces: Blobs) {
        let Some(errand) = self.errands.open.remove(&id) else { return };
        self.counters.bytes_fetched += pieces.bytes() as u64;
        let mut pieces = pieces.0.into_iter();
        for want in errand.wants {
            match pieces.next().filter(|piece| !piece.is_empty()) {
                Some(piece) => self.settle(&want, Some(piece)),
                None => self.pursue(want),
            }
        }
    }

    pub(crate) fn on_referral(&mut self, id: RequestId, to: NodeId) {
        let Some(Errand { source, wants, .. }) = self.errands.open.remove(&id) else { return };
        for mut want in wants {
            // If the other reader cannot help, we go back and insist.
            match source {
                Source::Peer(Party::Node(holder), _) => want.holders.insert(0, holder),
                _ => want.next = Next::Store,
            }
            want.referral = Referral::Refused;
            if to == self.me.id || self.health(to.into()) != Health::Healthy {
                self.pursue(want);
            } else {
                let manner = Manner { careful: false, hurried: true, referral: Referral::Followed };
                self.errands.unsent.entry(Source::Peer(to.into(), manner)).or_default().push(want);
            }
        }
    }

    pub(crate) fn tend_errands(&mut self) {
        let mut hopeless = Vec::new();
        for (&id, errand) in &self.errands.open {
            match errand.source {
                Source::Disk if errand.deadline.is_some_and(|at| at > self.now) && !self.disk_is_given_up() => {}
                Source::Peer(peer, _) if self.may_read_from(peer) => self.liveness.watch(self.now, peer),
                Source::Peer(owner @ Party::Owner(_), _)
                    if errand.wants.iter().all(|it| self.may_ask_owner(owner, it)) => {}
                // Once a driver has moved, its old node may be waiting for us in turn.
                Source::GoBetween(node, _)
                    if self.may_read_from(node.into()) && errand.wants.iter().all(|it| self.go_between(it) == node) =>
                {
                    self.liveness.watch(self.now, node.into());
                }
                _ => hopeless.push(id),
            }
        }
        for id in hopeless {
            let Some(Errand { source, mut wants, .. }) = self.errands.open.remove(&id) else { continue };
            if let Source::GoBetween(node, _) = source {
                wants.extend(self.errands.turns.give_up(node));
            }
            let has_suspect_holder = matches!(source, Source::Peer(peer, _) if self.health(peer) == Health::Suspect);
            wants.into_iter().for_each(|want| self.pursue(Want { has_suspect_holder, ..want }));
        }
        self.answer_overdue_serves();
    }
}
