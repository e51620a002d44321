//! Reading round a cut. A node that has long heard from none of a piece's holders asks the node of the piece's owner to
//! fetch it. While the owner declares no loss, that node can reach a holder.
//!
//! No copy is made, and the owner is not told. Both nodes use their caches, so the piece crosses each hop once however
//! many want it, and the readers of a large one pass it on to each other.

use std::time::Duration;

use bytes::Bytes;

use super::errands::{Source, Want};
use super::gather::Purpose;
use crate::ids::{NodeId, Version};
use crate::member::Health;
use crate::message::{Manner, NodeToNode, Referral, RequestId};
use crate::node::Node;
use crate::seal::Holders;

/// Holders that are merely slow must not turn a job's reads onto its driver's node, so this is as long as a harmless
/// pause. It is well short of giving up on them, so the way round is tried before any miss can become an error.
const GO_ROUND_AFTER: Duration = Duration::from_secs(10);

impl Node {
    /// For a piece that no holder has been asked for yet.
    pub(super) fn way_round(&self, want: &Want) -> Option<Source> {
        let holders = || want.holders.iter().copied().filter(|&node| node != self.me.id);
        let is_beyond = |node: NodeId| match self.health(node.into()) {
            Health::Fine => false,
            Health::Suspect => self.liveness.silence(self.now, node.into()) >= GO_ROUND_AFTER,
            Health::GivenUp | Health::Dead => true,
        };
        if want.is_for_another || !holders().all(is_beyond) || holders().all(|node| self.post.is_dead(node.into())) {
            return None;
        }
        let node = self.go_between(want);
        let can_help = node != self.me.id
            && self.health(node.into()) == Health::Fine
            && self.health(want.version.record.owner.into()) == Health::Fine;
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
        if let (&[(version, index, _)], Referral::Accepted) = (&wanted[..], manner.referral)
            && let Some(to) = self.cache.refer(self.now, version.record.object(index), reader)
        {
            return self.tell_node(reader, NodeToNode::Referral { id, to });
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
