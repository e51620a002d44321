//! Where a task is best off: by its inputs, or where its worker is warm.

use std::time::Duration;

use smallvec::SmallVec;

use super::backlog::{Seat, Shape};
use super::columns::Column;
use crate::owner::Owner;
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::time::Time;

/// Less input than this is not worth going to.
const NEARBY_FROM_BYTES: u64 = 64 << 10;
const INPUTS_SAMPLED: usize = 8;
/// A link and a worker on another node can take longer than this, when machines are busy.
pub(super) const KEEP_TRICKLE_FOR: Duration = Duration::from_millis(100);
const TRICKLE_BACKLOG: usize = 4;
/// Tasks that follow each other more closely than this were submitted together, and are meant to run side by side.
const BURST: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Preference {
    /// It has the task's inputs.
    Holder(NodeId),
    /// It has some of them, and links to the nodes that have the rest.
    InColumn(NodeId, Column),
    /// It has a worker that should be free by now.
    Warm(NodeId),
}

/// One of a task's inputs.
struct Sample<'a> {
    locations: &'a ReplicaLocations,
    stripe: u32,
    /// Where siblings' stripes gather, if the task has enough inputs for that to matter.
    gathering: Option<NodeId>,
}

impl Owner {
    pub(super) fn preference(&self, id: RecordId, shape: &Shape) -> Option<Preference> {
        let (samples, handed_back) = (self.sample_inputs(id)?, self.task(id)?.bounces > 0);
        let load =
            |node: &NodeId| shape.seats.get(node).map_or((None, usize::MAX), |it| (it.shunned_until, it.backlog()));
        match column_of(&samples) {
            Some(column) if handed_back => Some(Preference::InColumn(shape.reseat_reader(column)?, column)),
            None if handed_back => None,
            column => {
                let in_column = column.and_then(|column| {
                    let mates = samples.iter().filter(|it| it.stripe == column.0).filter_map(|it| it.gathering);
                    let best = mates
                        .filter(|&it| self.may_return(it) && self.sharing.may_read_on(it))
                        .min_by_key(|it| (!self.is_usable(*it), load(it)));
                    Some(Preference::InColumn(best?, column))
                });
                let holders = samples.iter().filter_map(|it| {
                    // A task with few inputs goes to them wherever they are. One with many would find most elsewhere.
                    let is_allowed = |node| it.gathering.is_none() || self.sharing.may_read_on(node);
                    let mut holders = it.gathering.into_iter().chain(it.locations.holders(it.stripe));
                    holders.find(|&node| self.is_usable(node) && is_allowed(node))
                });
                in_column
                    .or_else(|| holders.min_by_key(load).map(Preference::Holder))
                    .or_else(|| self.home_of_trickle(id, shape))
            }
        }
    }

    /// Whether it is well, or no worse than suspect.
    pub(super) fn may_return(&self, node: NodeId) -> bool {
        self.view.status(node) == Some(MemberStatus::Alive) && self.health(node) <= Health::Suspect
    }

    /// The largest of a few of its stored inputs. Siblings sample from different places, and so share out a column.
    fn sample_inputs(&self, id: RecordId) -> Option<SmallVec<[Sample<'_>; INPUTS_SAMPLED]>> {
        let task = self.task(id)?;
        // A task with no inputs that is passed a long list of refs most likely reads them itself, as a reducer does.
        let listed = task.needs.as_ref().map(|needs| &needs.nested[..]);
        let listed = listed.filter(|listed| listed.len() > INPUTS_SAMPLED && self.input_count(task) == 0);
        let inputs = listed.map_or_else(|| self.input_count(task), <[_]>::len);
        let count = inputs.min(INPUTS_SAMPLED);
        let offset = (id.serial.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        let sample = |nth: usize| {
            let position = (offset + nth * inputs / count) % inputs;
            let input = listed.map_or_else(|| self.input(task, position), |listed| listed[position].first());
            let locations = self.records.get(&input.record)?.locations()?;
            let stripe = (locations.mean_piece_bytes() * inputs as u64 >= NEARBY_FROM_BYTES)
                .then(|| locations.stripe_of(input.index))?;
            Some(Sample {
                locations,
                stripe,
                gathering: locations.row.get(stripe as usize).copied().filter(|_| inputs > count),
            })
        };
        let mut samples: SmallVec<[Sample; INPUTS_SAMPLED]> = (0..count).filter_map(sample).collect();
        let size = |sample: &Sample| sample.locations.mean_piece_bytes().checked_ilog(4);
        let largest = samples.iter().map(size).max();
        samples.retain(|sample| Some(size(sample)) == largest);
        Some(samples)
    }

    /// A short task waits behind others like it, if they are still out only because something has held them up.
    fn home_of_trickle(&self, id: RecordId, shape: &Shape) -> Option<Preference> {
        let gap = Some(self.now - shape.used_at).filter(|&gap| gap >= BURST)?;
        let function = self.task(id)?.template.function;
        let (&node, seat) = shape.seats.get_index(shape.first_seat)?;
        let follows = seat.latest == Some(function) && self.estimates.if_short(function)? < gap;
        (follows && !seat.is_hungry() && seat.backlog() < TRICKLE_BACKLOG).then_some(Preference::Warm(node))
    }
}

/// In a cluster of one row there is none: a stripe is all on one node, and every node has a link to that already.
fn column_of(samples: &[Sample]) -> Option<Column> {
    let first = samples.iter().find(|sample| sample.gathering.is_some() && sample.locations.stripes() > 1)?;
    let is_mate = |other: &Sample| {
        other.stripe == first.stripe && other.gathering.is_some() && other.gathering != first.gathering
    };
    samples.iter().any(is_mate).then_some(Column(first.stripe))
}

impl Shape {
    /// The seat in whose queue a task with this preference is to wait, if it takes tasks.
    pub fn reserve(&mut self, now: Time, preference: Preference) -> Option<&mut Seat> {
        let (Preference::Holder(node) | Preference::InColumn(node, _) | Preference::Warm(node)) = preference;
        let seat = self.seats.get_mut(&node)?;
        match preference {
            Preference::InColumn(_, column) if seat.feasible => seat.join(now, column),
            _ if seat.slots == 0 => return None,
            Preference::Warm(_) => _ = seat.keeps_until.get_or_insert(now + KEEP_TRICKLE_FOR),
            _ => {}
        }
        self.nearby += 1;
        Some(seat)
    }
}
