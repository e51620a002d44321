//! An owner asks for one more copy of a stripe that we hold: reading it, from disk if need be, for `replicate` to push.

use std::ops::Range;

use super::replicate::Replica;
use crate::ids::Version;
use crate::message::{NodeToOwner, RequestId};
use crate::node::storing::io::Pending;
use crate::node::storing::store::Part;
use crate::node::{Extent, FileId, IoError, IoJob, Node};
use crate::seal::Holders;
use crate::segment::Segment;

#[derive(Debug)]
pub(crate) struct Repair {
    id: RequestId,
    version: Version,
    indices: Range<u32>,
    holders: Holders,
    /// The spill file that is being read. If compaction deletes it meanwhile, the copy is not to blame.
    file: Option<FileId>,
}

impl Node {
    pub(crate) fn on_copy(&mut self, id: RequestId, version: Version, indices: Range<u32>, holders: Holders) {
        let part = self.store.parts_of(version).iter().find(|part| part.indices.contains(&indices.start));
        let cut = part.map(|part| {
            let (contents, place) = part.contents.cut(indices.clone());
            (contents, part.extent(place))
        });
        let repair = Repair { id, version, indices, holders, file: part.and_then(Part::file) };
        match cut {
            Some((contents, Extent::Memory(data))) => {
                self.start_repair(repair, Some(Segment { contents, data: data.into() }));
            }
            Some((contents, extent)) => {
                self.start_io(IoJob::Pack(vec![extent]), Pending::Repair(repair.into(), contents));
            }
            None => {
                let indices = repair.indices.clone();
                self.tell_owner(self.responsible_for(version), NodeToOwner::CopyLost { version, indices });
                self.start_repair(repair, None);
            }
        }
    }

    /// A copy that has rotted on disk must not be passed on, least of all to replace a good one.
    /// After a transient error the copy stays, and the owner asks again.
    pub(crate) fn on_loaded_for_repair(&mut self, repair: Repair, loaded: Result<Segment, IoError>) {
        let checked =
            loaded.and_then(
                |segment| if segment.is_intact(repair.version.record) { Ok(segment) } else { Err(IoError::Damaged) },
            );
        if checked == Err(IoError::Damaged) {
            self.drop_corrupt_copy(repair.version, |part| {
                part.indices.contains(&repair.indices.start) && part.file() == repair.file
            });
        }
        self.start_repair(repair, checked.ok());
    }

    fn start_repair(&mut self, Repair { id, version, indices, holders, .. }: Repair, segment: Option<Segment>) {
        let Some(segment) = segment else {
            return self.tell_owner(self.responsible_for(version), NodeToOwner::Copied { id, holder: None });
        };
        self.push_repair(Replica { version, indices, segment }, id, holders);
    }
}
