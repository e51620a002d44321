//! Shares out the readers of a node that is far behind the others. See journal/stragglers.md.
//!
//! A reader costs several times as much anywhere but where its inputs were gathered. So nothing is moved until most nodes have
//! finished their own readers, and then only from a node that needs twice their time. Those nodes are the *helpers*: they have
//! warm workers and links to the makers, from whose replicas they read.

use std::time::Duration;

use super::capacity::{NodeCapacity, Reading};
use super::class::{ClassKey, SchedulingClass};
use crate::owner::session::Context;
use crate::protocol::message::OwnerToNode;
use crate::protocol::time::Time;
use crate::protocol::timing::TICK;

const SLOWER_BY: u32 = 2;
const LEAST_GAIN: Duration = TICK;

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
    let is_slow = |reading: Reading| reading.pace(now) > usual_pace * SLOWER_BY;
    let is_free = |node: &NodeCapacity| node.backlog() == 0 && node.slots > 0 && !node.is_excluded();
    let helpers = Vec::from_iter(readings().filter(|&(_, node, it)| is_free(node) && !is_slow(it)).map(|it| it.0));
    let excess = |(position, node, reading): (usize, &NodeCapacity, Reading)| {
        let (pace, left) = (reading.pace(now), node.backlog() as u32);
        // The node keeps as many as let it end when the helpers do.
        let helpers_pace = (usual_pace + reading.time_to_send).checked_div(helpers.len() as u32)?;
        let kept = (f64::from(left) * helpers_pace.div_duration_f64(pace + helpers_pace)) as u32;
        let given = left.saturating_sub(kept.max(node.slots));
        let is_late = is_slow(reading) && reading.time(now) + pace * left > usual_time * SLOWER_BY;
        (is_late && node.recalling() == 0 && pace * given >= LEAST_GAIN).then_some((position, given as usize))
    };
    let late = readings().filter(|(_, node, _)| node.slots > 0).filter_map(excess).collect();
    Some((helpers, late))
}
