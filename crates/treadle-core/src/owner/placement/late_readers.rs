//! Shares out the readers of a node that is far behind the others. See journal/stragglers.md.
//!
//! A reader costs several times as much anywhere but where its inputs were gathered. So nothing is moved until most nodes have
//! finished their own readers, and then only from a node that needs twice their time. Those nodes are the *helpers*: they have
//! warm workers and links to the makers, from whose replicas they read.

use std::cmp::Reverse;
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
    let backlog = |(position, node, reading): (usize, &NodeCapacity, Reading)| {
        let (pace, readers) = (reading.pace(now), node.backlog() as u32);
        let is_late = is_slow(reading) && reading.time(now) + pace * readers > usual_time * SLOWER_BY;
        let movable = if is_late { readers - node.slots } else { 0 };
        // Both the senders and the helper pay for the inputs.
        Backlog { position, readers, movable, pace, pace_elsewhere: usual_pace + 2 * reading.time_to_send }
    };
    let backlogs = readings()
        .filter(|(_, node, _)| node.slots > 0 && node.recalling() == 0 && node.backlog() > node.slots as usize);
    let late = excess_readers(backlogs.map(backlog).collect(), helpers.len() as u32);
    Some((helpers, late))
}

#[derive(Clone, Copy, Debug)]
struct Backlog {
    position: usize,
    readers: u32,
    movable: u32,
    pace: Duration,
    pace_elsewhere: Duration,
}

impl Backlog {
    fn time_left(&self) -> Duration {
        self.pace * self.readers
    }
}

/// The late nodes share the helpers, so they are relieved worst first, for as long as that at least halves their time. None
/// gives up more than lets it end with the helpers, or with the slowest node that is not relieved.
fn excess_readers(mut backlogs: Vec<Backlog>, helpers: u32) -> Vec<Excess> {
    backlogs.sort_by_key(|it| Reverse(it.time_left()));
    let (mut end, mut relieved) = (Duration::ZERO, 0);
    for backlog in &backlogs {
        let with_it = (backlog.pace_elsewhere * backlog.movable).checked_div(helpers).map(|more| end + more);
        let Some(with_it) = with_it.filter(|&it| backlog.movable > 0 && it * SLOWER_BY <= backlog.time_left()) else {
            end = end.max(backlog.time_left());
            break;
        };
        (end, relieved) = (with_it, relieved + 1);
    }
    let excess = |backlog: &Backlog| {
        let given = backlog.readers.saturating_sub(end.div_duration_f64(backlog.pace) as u32).min(backlog.movable);
        (backlog.pace * given >= LEAST_GAIN).then_some((backlog.position, given as usize))
    };
    backlogs[..relieved].iter().filter_map(excess).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What 50 helpers take from nodes that have 30 readers left each, at these paces. A reader takes a helper a second.
    fn moved(paces_ms: impl IntoIterator<Item = u64>) -> Vec<Excess> {
        let backlog = |(position, pace)| Backlog {
            position,
            readers: 30,
            movable: 29,
            pace: Duration::from_millis(pace),
            pace_elsewhere: Duration::from_secs(1),
        };
        excess_readers(paces_ms.into_iter().enumerate().map(backlog).collect(), 50)
    }

    #[test]
    fn one_late_node_is_relieved_but_many_that_would_swamp_the_helpers_are_not() {
        assert_eq!(moved([250]), [(0, 28)]);
        assert_eq!(moved([250; 30]), []);
    }

    #[test]
    fn a_far_slower_node_among_many_late_ones_gives_up_enough_to_end_with_them() {
        assert_eq!(moved([250; 30].into_iter().chain([1000])), [(30, 23)]);
    }
}
