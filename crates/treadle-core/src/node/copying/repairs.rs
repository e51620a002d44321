//! An owner asks for one more copy of a stripe that we hold: reading it, from disk if need be, for `replicate` to push.

use std::ops::Range;

use super::replicate::Replica;
use crate::ids::Version;
use crate::message::{NodeToOwner, RequestId};
use crate::node::storing::chores::Pending;
use crate::node::{Chore, Extent, Node};
use crate::seal::Holders;
use crate::segment::Segment;

#[derive(Debug)]
pub(crate) struct Repair {
    id: RequestId,
    version: Version,
    indices: Range<u32>,
    holders: Holders,
}

impl Node {
    pub(crate) fn on_copy(&mut self, id: RequestId, version: Version, indices: Range<u32>, holders: Holders) {
        let part = self.store.parts_of(version).iter().find(|part| part.indices.contains(&indices.start));
        let cut = part.map(|part| {
            let (contents, place) = part.contents.cut(indices.clone());
            (contents, part.extent(place))
        });
        let repair = Repair { id, version, indices, holders };
        match cut {
            Some((contents, Extent::Memory(data))) => {
                self.start_repair(repair, Some(Segment { contents, data: data.into() }));
            }
            Some((contents, extent)) => {
                self.start_chore(Chore::Pack(vec![extent]), Pending::Repair(repair.into(), contents));
            }
            None => {
                let indices = repair.indices.clone();
                self.tell_owner(self.responsible_for(version), NodeToOwner::CopyLost { version, indices });
                self.start_repair(repair, None);
            }
        }
    }

    /// A copy that has rotted on disk must not be passed on, least of all to replace a good one.
    pub(crate) fn on_loaded_for_repair(&mut self, repair: Repair, segment: Option<Segment>) {
        if segment.as_ref().is_some_and(|segment| !segment.is_intact(repair.version.record)) {
            self.drop_spoiled_copy(repair.version, |part| part.indices.contains(&repair.indices.start));
            return self.start_repair(repair, None);
        }
        self.start_repair(repair, segment);
    }

    fn start_repair(&mut self, Repair { id, version, indices, holders }: Repair, segment: Option<Segment>) {
        let Some(segment) = segment else {
            return self.tell_owner(self.responsible_for(version), NodeToOwner::Copied { id, holder: None });
        };
        self.push_repair(Replica { version, indices, segment }, id, holders);
    }
}
