//! Where a task is best off: by its inputs, or where its worker is warm.

use std::time::Duration;

use smallvec::SmallVec;

use super::backlog::{Seat, Shape};
use super::columns::{Affinity, Column};
use crate::owner::Owner;
use crate::protocol::ids::{FunctionId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberStatus};
use crate::protocol::replica_locations::{ReplicaLocations, StripeRow};
use crate::protocol::time::Time;

/// Less input than this is not worth going to.
const NEARBY_FROM_BYTES: u64 = 64 << 10;
const INPUTS_SAMPLED: usize = 8;
/// About what a core can encrypt and send in a second, if its machine is small and its network is virtual.
const SENT_BYTES_A_SECOND: f64 = 100e6;
/// A trickle is a stream of short tasks that would keep one worker busy for at most one part in this many.
const TRICKLE_IDLENESS: u32 = 10;
/// A trickle may come in bursts of this much work, which is less than it takes to start a worker.
const TRICKLE_BURST: Duration = Duration::from_millis(16);
/// What the briefest task counts for in a trickle.
const LEAST_TRICKLE_WORK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Preference {
    /// It has the task's inputs.
    Holder(NodeId),
    /// The task's stripes were gathered there, and it would take the node this long to send them to another machine.
    Gathered(NodeId, Duration),
    /// It has some of them, and links to the nodes that have the rest.
    InColumn(NodeId, Column),
    /// It has a worker that should be free by now.
    Warm(NodeId),
}

/// One of a task's inputs.
struct Sample<'a> {
    locations: &'a ReplicaLocations,
    stripe: u32,
    /// The size of all the task's inputs, if the others are like this one.
    all_bytes: u64,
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
            column if let Some(preference) = self.where_most_are_gathered(&samples, column) => Some(preference),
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
                in_column.or_else(|| holders.min_by_key(load).map(Preference::Holder))
            }
        }
    }

    /// A job's first results may be striped over another row than the rest. The nodes of that row have few readers, so a
    /// choice by load would send every reader to where only a small part of its inputs is.
    fn where_most_are_gathered(&self, samples: &[Sample], column: Option<Column>) -> Option<Preference> {
        let best = most_gathered(samples, |row| self.sharing.is_present_row(row))?;
        let node = best.gathering.filter(|&node| self.is_usable(node))?;
        Some(match column {
            Some(column) if column.0 == best.stripe => Preference::InColumn(node, column),
            _ if samples.iter().all(|it| it.locations.home.machine() == node.machine()) => Preference::Holder(node),
            _ => Preference::Gathered(node, Duration::from_secs_f64(best.all_bytes as f64 / SENT_BYTES_A_SECOND)),
        })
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
                all_bytes: locations.mean_piece_bytes() * inputs as u64,
                gathering: locations.row.get(stripe as usize).copied().filter(|_| inputs > count),
            })
        };
        let mut samples: SmallVec<[Sample; INPUTS_SAMPLED]> = (0..count).filter_map(sample).collect();
        let size = |sample: &Sample| sample.locations.mean_piece_bytes().checked_ilog(4);
        let largest = samples.iter().map(size).max();
        samples.retain(|sample| Some(size(sample)) == largest);
        Some(samples)
    }
}

/// A sample from the node on which most of the inputs are gathered. The job's present row needs only a plurality.
fn most_gathered<'s, 'a>(
    samples: &'s [Sample<'a>],
    is_present_row: impl Fn(&StripeRow) -> bool,
) -> Option<&'s Sample<'a>> {
    let count = |sample: &Sample| samples.iter().filter(|other| other.gathering == sample.gathering).count();
    let striped = samples.iter().filter(|it| it.gathering.is_some() && it.locations.stripes() > 1);
    striped.max_by_key(|it| count(it)).filter(|it| 2 * count(it) > samples.len() || is_present_row(&it.locations.row))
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
    /// Counts a short task. While the short tasks are only a trickle, they wait for the workers that have already run
    /// their function, because starting another would take longer than all of them together.
    pub fn warm_seat_for_trickle(&mut self, now: Time, function: FunctionId, run_time: Duration) -> Option<Preference> {
        let full_at = now + TRICKLE_BURST * TRICKLE_IDLENESS;
        let drains_at = self.trickle_drains_at.max(now) + run_time.max(LEAST_TRICKLE_WORK) * TRICKLE_IDLENESS;
        self.trickle_drains_at = drains_at.min(full_at);
        if drains_at > full_at {
            return None;
        }
        let is_warm = |seat: &Seat| {
            seat.latest == Some(function) && seat.slots > 0 && seat.shunned_until.is_none() && !seat.is_outside_set
        };
        let warm = self.in_order().filter_map(|index| self.seats.get_index(index)).filter(|(_, seat)| is_warm(seat));
        warm.min_by_key(|(_, seat)| seat.backlog() / seat.slots as usize).map(|(&node, _)| Preference::Warm(node))
    }

    /// The seat in whose queue a task with this preference is to wait, if it takes tasks.
    pub fn reserve(&mut self, now: Time, preference: Preference) -> Option<&mut Seat> {
        let (Preference::Holder(node)
        | Preference::Gathered(node, _)
        | Preference::InColumn(node, _)
        | Preference::Warm(node)) = preference;
        let seat = self.seats.get_mut(&node)?;
        match preference {
            Preference::InColumn(_, column) if seat.feasible => seat.join(now, column),
            _ if seat.slots == 0 => return None,
            Preference::Gathered(_, time_to_send) => seat.keep(now, Affinity::Inputs(time_to_send)),
            Preference::Warm(_) => seat.keep(now, Affinity::WarmWorker),
            _ => {}
        }
        self.nearby += 1;
        Some(seat)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::Attempt;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Where a reader goes whose samples were striped over rows that begin at these nodes. The present row begins at 0.
    fn gathering_of(first_nodes: [u64; INPUTS_SAMPLED]) -> Option<u64> {
        let locations = first_nodes.map(|first| {
            let (home, row) = (NodeId::from_bits(first), (first..first + 4).map(NodeId::from_bits).collect());
            ReplicaLocations { attempt: Attempt(0), pieces: 4, bytes: 0, home, row, moved: Vec::new() }
        });
        let samples =
            locations.each_ref().map(|it| Sample { locations: it, stripe: 0, all_bytes: 0, gathering: Some(it.home) });
        most_gathered(&samples, |row| row[0].bits() == 0)?.gathering.map(NodeId::bits)
    }

    #[test]
    fn a_reader_goes_to_the_node_that_has_most_of_its_inputs() {
        assert_eq!(gathering_of([0, 10, 10, 10, 0, 10, 10, 20]), Some(10));
        assert_eq!(gathering_of([10, 0, 20, 0, 30, 0, 40, 50]), Some(0));
        assert_eq!(gathering_of([10, 10, 20, 20, 30, 30, 40, 50]), None);
    }

    #[test]
    fn a_trickle_and_its_bursts_wait_for_a_warm_worker_but_a_stream_does_not() {
        let kept = |tasks: u32, gap: Duration| {
            let (mut shape, function) = (Shape::default(), FunctionId([0; 16]));
            shape.seats.insert(NodeId::from_bits(0), Seat { slots: 1, ..Seat::default() });
            shape
                .seats
                .insert(NodeId::from_bits(1), Seat { slots: 1, placed: 3, latest: Some(function), ..Seat::default() });
            let seats = (0..tasks).map(|nth| shape.warm_seat_for_trickle(Time(0) + gap * nth, function, MILLISECOND));
            seats.filter(|seat| matches!(seat, Some(Preference::Warm(node)) if node.bits() == 1)).count()
        };
        assert_eq!(kept(1000, 20 * MILLISECOND), 1000);
        assert_eq!(kept(1000, Duration::ZERO), 16);
        assert!(kept(1000, MILLISECOND) < 20);
    }
}
