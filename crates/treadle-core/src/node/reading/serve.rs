//! Answering another node's fetch, from the store or, for a piece in demand, from the cache.

use bytes::Bytes;

use super::errands::Want;
use super::gather::Purpose;
use crate::ids::{NodeId, ObjectId, Version};
use crate::message::{Manner, NodeToNode, Referral, RequestId};
use crate::node::storing::io::disk_patience;
use crate::node::{Extent, Node};

impl Node {
    pub(crate) fn serve(&mut self, reader: NodeId, id: RequestId, wanted: &[(Version, u32)], manner: Manner) {
        let purpose = Purpose::Serve(reader, id);
        let &[(version, index)] = wanted else { return self.serve_from_store(purpose, wanted, manner) };
        let object = version.record.object(index);
        if manner.referral == Referral::Followed {
            self.serve_from_cache(purpose, object);
        } else if !self.try_to_refer(reader, id, object, manner) {
            self.serve_from_store(purpose, wanted, manner);
        }
    }

    /// Sends the reader to an earlier one, if it will go and there is one. Says whether it did.
    pub(super) fn try_to_refer(&mut self, reader: NodeId, id: RequestId, object: ObjectId, manner: Manner) -> bool {
        if manner.referral == Referral::Accepted
            && let Some(to) = self.cache.refer(self.now, object, reader)
        {
            self.tell_node(reader, NodeToNode::Referral { id, to });
            return true;
        }
        false
    }

    /// The piece may still be on its way here.
    fn serve_from_cache(&mut self, purpose: Purpose, object: ObjectId) {
        let cached = self.cache.get(self.now, object);
        let deadline = self.now + 3 * disk_patience(0);
        let slot = self.gathering.open(purpose, vec![Bytes::new()], Some(deadline))(0);
        if cached.is_some() || !self.cache.join(object, slot) {
            self.fill(slot, object, cached);
        }
    }

    fn serve_from_store(&mut self, purpose: Purpose, wanted: &[(Version, u32)], manner: Manner) {
        let (mut pieces, mut elsewhere, mut disk_bytes) = (Vec::with_capacity(wanted.len()), Vec::new(), 0);
        for (position, &(version, index)) in wanted.iter().enumerate() {
            match self.store.find(version, index) {
                Some(Extent::Memory(piece)) if !manner.careful => {
                    pieces.push(piece);
                    continue;
                }
                Some(Extent::Memory(_)) => {}
                Some(Extent::Disk { range, .. }) => disk_bytes += range.end - range.start,
                None => self.report_missing(version, index),
            }
            pieces.push(Bytes::new());
            elsewhere.push(position);
        }
        if elsewhere.is_empty() {
            return self.deliver(purpose, Ok(pieces));
        }
        let slot = self.gathering.open(purpose, pieces, manner.hurried.then(|| self.now + disk_patience(disk_bytes)));
        let skip_disk = manner.hurried && self.disk_has_stalled();
        for position in elsewhere {
            let (version, index) = wanted[position];
            if skip_disk && matches!(self.store.find(version, index), Some(Extent::Disk { .. })) {
                self.fill(slot(position), version.record.object(index), None);
            } else {
                self.pursue(Want::local(version, index, Some(slot(position)), manner.careful));
            }
        }
    }
}
