//! Which node a task is best run on, going by where its inputs are.

use std::time::Duration;

use smallvec::SmallVec;

use super::capacity::{Column, NodeCapacity};
use super::class::{Preference, SchedulingClass};
use super::sinks::SENT_BYTES_PER_SECOND;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{NodeId, ObjectId};
use crate::protocol::replica_locations::ReplicaLocations;
use crate::protocol::timing::DEAR_TO_MOVE_FROM;

/// It is not worth going to a node for less input than this.
const LOCAL_FROM_BYTES: u64 = 64 << 10;
const INPUTS_SAMPLED: usize = 8;

/// One of a task's inputs.
pub(super) struct Sample<'a> {
    locations: &'a ReplicaLocations,
    index: u32,
    stripe: u32,
    /// The size of all the task's inputs, if the others are like this one.
    all_bytes: u64,
    /// The node on which this stripe of every result in the task's inputs is gathered, if the task has enough inputs
    /// for that to matter.
    gathered_on: Option<NodeId>,
    /// Whether the task gathers an index whose pieces are much larger than their siblings.
    pub is_hot: bool,
}

impl Sample<'_> {
    fn time_to_send(&self) -> Duration {
        Duration::from_secs_f64(self.all_bytes as f64 / SENT_BYTES_PER_SECOND)
    }
}

/// The largest of a few of a task's stored inputs. Tasks with the same inputs sample different positions, and so share
/// out a column. `hot_piece_bytes` is given the number of pieces in the record of a gathered input, and its index.
pub(super) fn sample_inputs(
    objects: &Objects,
    serial: u64,
    inputs: usize,
    input_at: impl Fn(usize) -> ObjectId,
    mut hot_piece_bytes: impl FnMut(u32, u32) -> Option<u64>,
) -> SmallVec<[Sample<'_>; INPUTS_SAMPLED]> {
    let count = inputs.min(INPUTS_SAMPLED);
    let offset = (serial.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
    let sample = |nth: usize| {
        let input = input_at((offset + nth * inputs / count) % inputs);
        let locations = objects.get(input.record)?.locations()?;
        let hot = (inputs > count).then(|| hot_piece_bytes(locations.pieces, input.index)).flatten();
        let all_bytes = hot.unwrap_or(locations.mean_piece_bytes()).saturating_mul(inputs as u64);
        let stripe = (all_bytes >= LOCAL_FROM_BYTES).then(|| locations.striping.stripe_of(input.index))?;
        let gathered_on = locations.striping.node_of(stripe).filter(|_| inputs > count);
        Some(Sample { locations, index: input.index, stripe, all_bytes, gathered_on, is_hot: hot.is_some() })
    };
    let mut samples: SmallVec<[Sample; INPUTS_SAMPLED]> = (0..count).filter_map(sample).collect();
    let size = |sample: &Sample| sample.locations.mean_piece_bytes().checked_ilog(4);
    let largest = samples.iter().map(size).max();
    samples.retain(|sample| Some(size(sample)) == largest);
    samples
}

/// Whether fetching all of a task's inputs would add under a tenth to its run time.
pub(super) fn are_cheap_to_move(samples: &[Sample], run_time: Duration) -> bool {
    samples.iter().all(|it| it.time_to_send() < run_time / 10)
}

pub(super) fn preference_by_inputs(
    ctx: &Context,
    class: &SchedulingClass,
    samples: &[Sample],
    was_handed_back: bool,
) -> Option<Preference> {
    let column = column_of(samples);
    if was_handed_back || samples.is_empty() {
        return Some(Preference::InColumn(class.node_in_column(column?)?, column?));
    }
    let load =
        |node: &NodeId| class.nodes.get(node).map_or((None, usize::MAX), |it| (it.excluded_until(), it.backlog()));
    let least_loaded_in_column = || {
        let column = column?;
        let nodes = samples.iter().filter(|it| it.stripe == column.0).filter_map(|it| it.gathered_on);
        // A column may be one machine, whose nodes fall silent together.
        let has_usable = |(&node, it): (&NodeId, &NodeCapacity)| it.column() == Some(column) && ctx.is_usable(node);
        let can_steal = || class.nodes.iter().any(has_usable);
        let allowed = nodes.filter(|&node| ctx.is_usable(node) || (ctx.is_usable_or_suspect(node) && can_steal()));
        // Two hot readers in a row would outlast all the other readers together.
        let is_hot = samples.iter().any(|sample| sample.is_hot);
        let rivals = |node: &NodeId| class.nodes.get(node).filter(|_| is_hot).map_or(0, |it| it.hot_readers);
        Some(Preference::InColumn(
            allowed.min_by_key(|node| (!ctx.is_usable(*node), rivals(node), load(node)))?,
            column,
        ))
    };
    let holder_of = |sample: &Sample| {
        let mut holders = sample.gathered_on.into_iter().chain(sample.locations.holders_of(sample.index));
        holders.find(|&node| ctx.is_usable(node))
    };
    where_most_are_gathered(ctx, samples, column)
        .or_else(least_loaded_in_column)
        .or_else(|| samples.iter().filter_map(holder_of).min_by_key(load).map(Preference::Holder))
}

/// An index may have moved in mid-stage. A node that it has left has few readers, so a choice by load would send every
/// reader to where only a small part of its inputs is.
fn where_most_are_gathered(ctx: &Context, samples: &[Sample], column: Option<Column>) -> Option<Preference> {
    let is_dear = samples.iter().all(|it| it.time_to_send() >= DEAR_TO_MOVE_FROM) && column.is_none();
    let best = most_gathered(samples, |node| ctx.is_usable(node) || (is_dear && ctx.is_usable_or_suspect(node)))?;
    let node = best.gathered_on?;
    Some(match column {
        Some(column) if column.0 == best.stripe => Preference::InColumn(node, column),
        _ if samples.iter().all(|it| it.locations.home.machine() == node.machine()) => Preference::Holder(node),
        _ => Preference::Gathered(node, best.time_to_send()),
    })
}

/// A sample from the node on which most of the inputs are gathered. Under a stage's map a plurality is enough.
fn most_gathered<'s, 'a>(samples: &'s [Sample<'a>], is_usable: impl Fn(NodeId) -> bool) -> Option<&'s Sample<'a>> {
    let count = |sample: &Sample| samples.iter().filter(|other| other.gathered_on == sample.gathered_on).count();
    let striped =
        samples.iter().filter(|it| it.gathered_on.is_some_and(&is_usable) && it.locations.holdings().len() > 1);
    striped.max_by_key(|it| count(it)).filter(|it| 2 * count(it) > samples.len() || it.locations.is_of_stage())
}

/// Only stripes that went through the grid are in columns. A cluster of one row has none, and nor has a mapped stage.
fn column_of(samples: &[Sample]) -> Option<Column> {
    if samples.iter().any(|sample| sample.locations.is_of_stage()) {
        return None;
    }
    let first = samples.iter().find(|sample| sample.gathered_on.is_some() && sample.locations.holdings().len() > 1)?;
    let is_elsewhere_in_column = |other: &Sample| {
        other.stripe == first.stripe && other.gathered_on.is_some() && other.gathered_on != first.gathered_on
    };
    samples.iter().any(is_elsewhere_in_column).then_some(Column(first.stripe))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::Attempt;
    use crate::protocol::striping::Striping;

    /// Where a reader goes whose samples were striped from these nodes on. Only the striping from 0 is a stage's.
    fn chosen_node(first_nodes: [u64; INPUTS_SAMPLED]) -> Option<u64> {
        let locations = first_nodes.map(|first| {
            let (home, nodes) = (NodeId::from_bits(first), Vec::from_iter((first..first + 4).map(NodeId::from_bits)));
            let striping = if first == 0 { Striping::of_stage(nodes) } else { Striping::even(&nodes, 4) };
            ReplicaLocations {
                attempt: Attempt(0),
                pieces: 4,
                bytes: 0,
                largest_kib: 0,
                home,
                striping,
                moved: Vec::new(),
                origin: None,
            }
        });
        let samples = locations.each_ref().map(|it| Sample {
            locations: it,
            index: 0,
            stripe: 0,
            all_bytes: 0,
            gathered_on: Some(it.home),
            is_hot: false,
        });
        most_gathered(&samples, |_| true)?.gathered_on.map(NodeId::bits)
    }

    #[test]
    fn a_reader_goes_to_the_node_that_has_most_of_its_inputs() {
        assert_eq!(chosen_node([0, 10, 10, 10, 0, 10, 10, 20]), Some(10));
        assert_eq!(chosen_node([10, 0, 20, 0, 30, 0, 40, 50]), Some(0));
        assert_eq!(chosen_node([10, 10, 20, 20, 30, 30, 40, 50]), None);
    }
}
