//! Shares out the readers of a node that is far behind the others. See journal/stragglers.md.
//!
//! A reader costs several times as much anywhere but where its inputs were gathered. So nothing is moved until most nodes have
//! finished their own readers, and then only a reader that would end long after theirs. Those nodes are the *helpers*: they have
//! warm workers and links to the makers, from whose replicas they read. The latest readers move first.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::capacity::{NodeCapacity, Reading};
use super::class::{ClassKey, SchedulingClass};
use crate::owner::session::Context;
use crate::protocol::message::OwnerToNode;
use crate::protocol::time::Time;
use crate::protocol::timing::{HELP_LATE_READERS_FOR, LEAST_GAIN_FROM_A_HELPER};

/// A reader is late if it would end after this many times the usual node's time.
const LATE_BY: f64 = 1.5;
/// A helper fetches a reader's inputs in small pieces from every maker's disk, which takes this many times as long as sending them.
const FETCHING_SLOWER_BY: u32 = 3;
/// It moves if a helper would end it this many times sooner. The margin is for what it costs the makers.
const SOONER_BY: u32 = 2;
const HELPER_SLOWER_BY: u32 = 2;
const MOST_AT_ONCE: usize = 1024;

pub(super) fn share_out_late_readers(ctx: &mut Context, key: &ClassKey, class: &mut SchedulingClass) {
    let Some((helpers, late)) = find_late_readers(ctx.now(), class) else { return };
    let mut helpers = helpers.into_iter().cycle();
    for (position, count) in late {
        let most = class.hand_over_readers(ctx.now(), position, helpers.by_ref().take(count));
        if most > 0 {
            let (resources, constraint) = (key.resources.clone(), key.constraint().into());
            ctx.send_to_node(class.node_at(position), OwnerToNode::RecallQueuedTasks { resources, constraint, most });
        }
    }
}

/// A node's position, and how many readers it should give up.
type Excess = (usize, usize);

/// Returns the helpers' positions too.
fn find_late_readers(now: Time, class: &SchedulingClass) -> Option<(Vec<usize>, Vec<Excess>)> {
    let readings = || class.nodes.values().enumerate().filter_map(|(position, it)| Some((position, it, it.reading()?)));
    if 2 * readings().filter(|(_, node, _)| node.backlog() == 0).count() <= readings().count() {
        return None;
    }
    let median = |of: fn(Reading, Time) -> Duration| {
        let mut times = Vec::from_iter(readings().map(|(.., reading)| of(reading, now)));
        let middle = times.len() / 2;
        *times.select_nth_unstable(middle).1
    };
    let (usual_pace, usual_time) = (median(Reading::pace), median(Reading::time));
    let is_free = |node: &NodeCapacity| node.backlog() == 0 && node.slots > 0 && !node.is_excluded();
    let may_help = |node, reading: Reading| is_free(node) && reading.pace(now) <= usual_pace * HELPER_SLOWER_BY;
    let helpers = Vec::from_iter(readings().filter(|&(_, node, it)| may_help(node, it)).map(|it| it.0));
    // Each reader that could move, with how soon it would end where it is.
    let mut movable = Vec::new();
    for (position, node, reading) in
        readings().filter(|(_, node, it)| node.slots > 0 && node.recalling() == 0 && !it.has_ended())
    {
        let (pace, at_helper) =
            (reading.pace(now), usual_pace * node.slots + reading.time_to_send * FETCHING_SLOWER_BY);
        let late_from = usual_time.mul_f64(LATE_BY).saturating_sub(reading.time(now));
        let least = late_from.max(at_helper * SOONER_BY).max(LEAST_GAIN_FROM_A_HELPER);
        let ends = (node.slots + 1..=node.backlog() as u32).rev().map(|nth| pace * nth);
        movable.extend(ends.take_while(|&end| end > least).take(MOST_AT_ONCE).map(|end| (end, at_helper, position)));
    }
    movable.sort_unstable_by_key(|&it| Reverse(it));
    let (mut late, mut work) = (BTreeMap::new(), Duration::ZERO);
    for (nth, (end, at_helper, position)) in movable.into_iter().enumerate() {
        // Helpers are given a little at a time, since others will be free soon.
        if nth >= helpers.len()
            && work.checked_div(helpers.len() as u32).is_none_or(|it| it > HELP_LATE_READERS_FOR.min(end / SOONER_BY))
        {
            break;
        }
        work += at_helper;
        *late.entry(position).or_default() += 1;
    }
    Some((helpers, late.into_iter().collect()))
}
