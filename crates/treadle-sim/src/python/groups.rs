//! The steps of a program that create, use and remove placement groups.
//!
//! A group is removed at a time that is drawn with it, as if by a thread of its own. So no program deadlocks by waiting for one
//! group while it holds another.

use std::sync::Arc;

use treadle_core::protocol::groups::{Bundle, GroupQuestion, GroupShape, GroupStrategy};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::resources::{BundleChoice, CPU, GPU, Resources};
use treadle_core::protocol::task::{Kind, Returns, Strategy};
use treadle_core::protocol::time::Time;

use super::Context;
use super::calls::{draw_template, function_for};
use super::script::Script;

/// The groups that a process has created, each with when it is to be removed.
#[derive(Debug, Default)]
pub struct Groups(Vec<(Time, RecordId)>);

impl Groups {
    pub fn take_from(&mut self, other: &mut Self) {
        self.0.append(&mut other.0);
    }

    pub fn next_due(&self) -> Option<Time> {
        self.0.iter().map(|&(at, _)| at).min()
    }

    pub fn remove_due(&mut self, ctx: &mut Context) {
        let now = ctx.now;
        for (_, group) in self.0.extract_if(.., |(at, _)| *at <= now) {
            ctx.note(format_args!("removes group {group:?}"));
            ctx.oracle.group_removed(group);
            ctx.owner.ask_about_groups(GroupQuestion::Remove(group));
        }
    }
}

impl Script {
    /// Submits a few tasks to a new group, or to the group that this thread's own task runs in.
    pub(super) fn use_group(&mut self, ctx: &mut Context) {
        let inherited = self.task().and_then(|task| ctx.oracle.resources_in_group(task));
        let resources = inherited.unwrap_or_else(|| self.create_group(ctx));
        for _ in 0..ctx.rng.within(0..4) {
            let mut template = Arc::unwrap_or_clone(draw_template(ctx, Kind::Function, Returns::Fixed(1)));
            (template.resources, template.strategy) = (resources.clone(), Strategy::Default);
            let template = Arc::new(template);
            self.call(ctx, &template, function_for(&template), Vec::new());
        }
    }

    /// Returns the resources of a task that fits in the group.
    fn create_group(&mut self, ctx: &mut Context) -> Resources {
        use GroupStrategy::*;
        let (count, mut bundles) = (ctx.rng.within(1..5), Vec::new());
        for _ in 0..count {
            let resources = Resources::from_amounts([(CPU, 0.5), (GPU, ctx.rng.of([0.0, 0.4, 0.6, 1.0, 2.0]))]);
            bundles.push(Bundle { resources, ..Bundle::default() });
        }
        let shape = GroupShape {
            bundles,
            strategy: ctx.rng.of([Pack, Spread, StrictPack, StrictSpread]),
            ..GroupShape::default()
        };
        let longest = ctx.rng.of([5, 3_000, 40_000]);
        let (group, until) =
            (ctx.owner.create_group(shape.clone(), String::new()), ctx.now + ctx.rng.micros(10..longest * 1000));
        ctx.note(format_args!("creates group {group:?}: {shape:?}"));
        ctx.oracle.active_until(until);
        self.new_groups.0.push((until, group));
        let mut resources = Resources::from_amounts([(CPU, 0.5)]);
        let index = ctx.rng.one_in(2).then(|| ctx.rng.within(0..count));
        resources.bundle = Some(BundleChoice { group, index, captures_children: false }.into());
        resources
    }
}
