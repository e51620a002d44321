//! Reading round a cut. A node that has long heard from none of a piece's holders asks the node of the piece's owner to
//! fetch it. While the owner declares no loss, that node can reach a holder.
//!
//! No copy is made, and the owner is not told. Both nodes use their caches, so the piece crosses each hop once however
//! many want it, and the readers of a large one pass it on to each other. The go-between holds what it fetches in
//! memory until the reader has it, and may be a driver's small machine, so each reader asks for a little at a time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::errands::{Source, Want};
use super::gather::Purpose;
use crate::Map;
use crate::ids::{NodeId, Version};
use crate::member::Health;
use crate::message::{Manner, RequestId};
use crate::node::Node;
use crate::seal::Holders;
use crate::timing::HARMLESS_PAUSE;

/// Holders that are merely slow must not turn a job's reads onto its driver's node, so this is as long as a harmless
/// pause. It is well short of giving up on them, so the way round is tried before any miss can become an error.
const GO_ROUND_AFTER: Duration = HARMLESS_PAUSE;

/// Or one piece, if that is more.
const BYTES_A_TURN: u64 = 4 << 20;

/// What we have yet to ask each go-between for.
#[derive(Debug, Default)]
pub(super) struct Turns(Map<NodeId, Line>);

#[derive(Debug, Default)]
struct Line {
    last_asked: Option<RequestId>,
    waiting: VecDeque<(Manner, Want)>,
}

impl Turns {
    pub fn join(&mut self, node: NodeId, manner: Manner, want: Want) {
        self.0.entry(node).or_default().waiting.push_back((manner, want));
    }

    pub fn began(&mut self, node: NodeId, id: RequestId) {
        self.0.entry(node).or_default().last_asked = Some(id);
    }

    pub fn give_up(&mut self, node: NodeId) -> impl Iterator<Item = Want> + use<> {
        self.0.remove(&node).unwrap_or_default().waiting.into_iter().map(|(_, want)| want)
    }

    /// One errand for each go-between that has answered its last.
    pub fn take_next(&mut self, is_open: impl Fn(RequestId) -> bool) -> Vec<(Source, Vec<Want>)> {
        let mut errands = Vec::new();
        self.0.retain(|&node, line| {
            if line.last_asked.is_some_and(&is_open) {
                return true;
            }
            errands.extend(line.take_turn().map(|(manner, wants)| (Source::GoBetween(node, manner), wants)));
            !line.waiting.is_empty()
        });
        errands
    }
}

impl Line {
    fn take_turn(&mut self) -> Option<(Manner, Vec<Want>)> {
        let (manner, first) = self.waiting.pop_front()?;
        let (mut bytes, mut wants) = (first.likely_bytes, vec![first]);
        while let Some((_, want)) = self.waiting.pop_front_if(|(its_manner, want)| {
            *its_manner == manner && wants.len() < manner.most_pieces() && bytes + want.likely_bytes <= BYTES_A_TURN
        }) {
            bytes += want.likely_bytes;
            wants.push(want);
        }
        Some((manner, wants))
    }
}

impl Node {
    /// For a piece that no holder has been asked for yet.
    pub(super) fn way_round(&self, want: &Want) -> Option<Source> {
        let holders = || want.holders.iter().copied().filter(|&node| node != self.me.id);
        let is_beyond = |node: NodeId| match self.health(node.into()) {
            // A node that has lost most others is not waiting for a slow one, and need not time each afresh.
            Health::Healthy => self.liveness.is_cut_off() && self.liveness.is_futile_to_try(node.into()),
            Health::Suspect if self.liveness.is_cut_off() => true,
            Health::Suspect => self.liveness.silence(self.now, node.into()) >= GO_ROUND_AFTER,
            Health::GivenUp | Health::Dead => true,
        };
        if want.is_for_another || !holders().all(is_beyond) || holders().all(|node| self.transport.is_dead(node.into()))
        {
            return None;
        }
        let node = self.go_between(want);
        let can_help = node != self.me.id
            && self.health(node.into()) == Health::Healthy
            && self.health(want.version.record.owner.into()) == Health::Healthy;
        let manner = Manner { careful: want.careful, hurried: false, referral: want.referral };
        can_help.then_some(Source::GoBetween(node, manner))
    }

    pub(super) fn go_between(&self, want: &Want) -> NodeId {
        self.roster.node_of(want.version.record.owner)
    }

    pub(crate) fn fetch_for(
        &mut self,
        reader: NodeId,
        id: RequestId,
        wanted: Vec<(Version, u32, Holders)>,
        manner: Manner,
    ) {
        if let [(version, index, _)] = wanted[..]
            && self.try_to_refer(reader, id, version.record.object(index), manner)
        {
            return;
        }
        let slot = self.gathering.open(Purpose::Serve(reader, id), vec![Bytes::new(); wanted.len()], None);
        for (position, (version, index, holders)) in wanted.into_iter().enumerate() {
            let mut want = Want::local(version, index, None, manner.careful);
            (want.holders, want.is_for_another) = (holders, true);
            if manner.careful {
                self.cache.remove(want.object());
                want.slot = Some(slot(position));
                self.pursue(want);
            } else {
                self.gather_through_cache(want.object(), slot(position), || want);
            }
        }
    }
}
