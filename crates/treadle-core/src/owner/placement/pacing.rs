//! Makes a stage's makers end together: a node gets no task that it would save only after the others had saved all the rest.
//!
//! A task that mostly sends is run long before its result is saved, and after that no other node can take it over.

use std::time::Duration;

use crate::Map;
use crate::protocol::ids::NodeId;
use crate::protocol::time::Time;

/// A maker may end this many results of the usual maker after the others.
const LEEWAY_IN_RESULTS: f64 = 2.0;
/// At most one maker in this many is held back, which bounds what wrong estimates cost.
const HELD_BACK_ONE_IN: usize = 5;

#[derive(Debug, Default)]
pub(super) struct Pacing(Map<NodeId, Maker>);

#[derive(Debug, Default)]
struct Maker {
    unsaved: u32,
    saved: u32,
    /// For how long it had had unsaved tasks, when that number last changed.
    busy_for: Duration,
    changed_at: Time,
}

impl Maker {
    fn busy_for(&self, now: Time) -> Duration {
        self.busy_for + if self.unsaved > 0 { now - self.changed_at } else { Duration::ZERO }
    }

    fn seconds_for_each(&self, now: Time) -> f64 {
        self.busy_for(now).as_secs_f64() / f64::from(self.saved.max(1))
    }
}

impl Pacing {
    pub fn add_task(&mut self, now: Time, node: NodeId) {
        self.maker(now, node).unsaved += 1;
    }

    /// The task has been saved, or has gone to another node.
    pub fn remove_task(&mut self, now: Time, node: NodeId, is_saved: bool) {
        let maker = self.maker(now, node);
        (maker.unsaved, maker.saved) = (maker.unsaved - 1, maker.saved + u32::from(is_saved));
    }

    fn maker(&mut self, now: Time, node: NodeId) -> &mut Maker {
        let maker = self.0.entry(node).or_default();
        (maker.busy_for, maker.changed_at) = (maker.busy_for(now), now);
        maker
    }

    pub fn unsaved(&self) -> usize {
        self.0.values().map(|maker| maker.unsaved as usize).sum()
    }

    /// The makers that should get no task just now, if the stage has this many unfinished.
    pub fn too_far_behind(&self, now: Time, unfinished: usize) -> Vec<NodeId> {
        let active = || self.0.values().filter(|it| it.unsaved > 0);
        let mut paces = Vec::from_iter(active().filter(|it| it.saved > 0).map(|it| it.seconds_for_each(now)));
        if paces.is_empty() {
            return Vec::new();
        }
        let (middle, makers) = (paces.len() / 2, active().count());
        let usual = *paces.select_nth_unstable_by(middle, f64::total_cmp).1;
        let time_left = usual * (unfinished as f64 / makers as f64 + LEEWAY_IN_RESULTS);
        // Results are saved in rounds, so a maker that has saved none yet may be as fast as any.
        let pace = |it: &Maker| {
            if it.saved > 0 {
                it.seconds_for_each(now)
            } else {
                usual.max(it.seconds_for_each(now) / f64::from(it.unsaved.max(1)))
            }
        };
        let ends = self.0.iter().map(|(&node, it)| (pace(it) * f64::from(it.unsaved + 1), node));
        let mut late = Vec::from_iter(ends.filter(|&(end, _)| end > time_left));
        late.sort_by(|one, other| other.0.total_cmp(&one.0));
        late.into_iter().take(makers / HELD_BACK_ONE_IN).map(|(_, node)| node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_maker_is_held_back_only_when_the_others_would_end_before_it() {
        let (mut pacing, now) = (Pacing::default(), Time(0) + Duration::from_secs(20));
        for (number, saved) in (0..).zip([5, 20, 20, 20, 20, 20]) {
            (0..saved + 4).for_each(|_| pacing.add_task(Time(0), NodeId::from_bits(number)));
            (0..saved).for_each(|_| pacing.remove_task(now, NodeId::from_bits(number), true));
        }
        assert_eq!(pacing.too_far_behind(now, 200), []);
        assert_eq!(pacing.too_far_behind(now, 60), [NodeId::from_bits(0)]);
    }
}
