//! Functions that are given a long list of refs, as the reducers of Ray Data are.
//!
//! Such a task may start while its refs are pending, since it may want to `wait` on them. But if it blocks it keeps its process,
//! and a shuffle has thousands of them. So a node is sent only as many *early* readers of a function as it has slots, and the others
//! wait here until their refs are ready or one of those has ended. The refs may depend on a task that is held back, so whenever
//! they have made no progress for a while, twice as many are sent.

use std::iter;

use super::Tasks;
use super::state::table::{Task, TaskState};
use crate::owner::objects::{Objects, Record};
use crate::owner::placement::Placement;
use crate::owner::session::Context;
use crate::protocol::ids::{NodeId, RecordId, Span};
use crate::protocol::task::Kind;
use crate::protocol::timing::{LEAST_PATIENCE_WITH_A_LIST, MOST_PATIENCE_WITH_A_LIST};

/// A task that is passed a longer list of refs most likely reads those refs itself, as a reducer does.
const LONGEST_SHORT_LIST: usize = 8;
/// A list that is too large to travel with its task is looked for in this many of the task's inputs.
const INPUTS_SEARCHED: usize = 8;
const LONGEST_CHAIN_FOLLOWED: usize = 64;
/// Releasing a task takes a pass over its list, so one poll releases only this many.
const RELEASED_AT_ONCE: usize = 32;

/// What to do with a task that a node has room for.
pub(super) enum Turn {
    Send,
    Skip,
}

fn is_pending(objects: &Objects, span: &Span) -> bool {
    objects.get(span.record).is_some_and(Record::is_pending)
}

impl Tasks {
    /// The refs in a large argument, which was put, if they are a long list.
    pub(super) fn stored_list<'a>(&self, ctx: &Context, objects: &'a Objects, task: &Task) -> Option<&'a [Span]> {
        task.dependencies().filter(|dependencies| dependencies.put_bytes > 0)?;
        self.inputs(task).take(INPUTS_SEARCHED).find_map(|input| {
            let (_, inside) = objects.get(input.record)?.nested_refs().iter().find(|it| it.0 == input.index)?;
            if_long(ctx, inside)
        })
    }

    fn long_list<'a>(&self, ctx: &Context, objects: &'a Objects, task: &'a Task) -> Option<&'a [Span]> {
        let list = self.stored_list(ctx, objects, task).or_else(|| if_long(ctx, task.nested_refs()));
        list.filter(|_| task.template.kind == Kind::Function)
    }

    /// For a task with a long list, returns how far the list goes up to its last pending ref, which is zero if none is pending.
    pub(super) fn pending_part(&self, ctx: &Context, objects: &Objects, id: RecordId, within: usize) -> Option<usize> {
        let list = self.long_list(ctx, objects, &self.table[id])?;
        Some(list.iter().take(within).rposition(|span| is_pending(objects, span)).map_or(0, |last| last + 1))
    }

    pub(super) fn take_turn(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        placement: &mut Placement,
        id: RecordId,
        node: NodeId,
    ) -> Turn {
        if !self.early_readers.forget(id.serial) {
            return Turn::Send;
        }
        let template = &self.table[id].template;
        let (resources, room) = (&template.resources, (node, template.function));
        let slots = ctx.cluster().member_state(node).map_or(1, |it| it.member.resources.fits(resources));
        match self.pending_part(ctx, objects, id, usize::MAX).unwrap_or(0) {
            // It can now be placed beside its refs.
            0 => self.enqueue(ctx, objects, placement, id),
            _ if self.early_readers.has_room(room, slots) => {
                self.early_readers.note_sent(room, id.serial);
                return Turn::Send;
            }
            unchecked => {
                self.early_readers.hold(id.serial, room, unchecked);
                // A borrowed record seems pending until this process has asked about it.
                let list = self.long_list(ctx, objects, &self.table[id]).unwrap_or_default().iter();
                let borrowed = list.filter(|span| span.record.owner != ctx.id() && is_pending(objects, span));
                for record in Vec::from_iter(borrowed.map(|span| span.record)) {
                    objects.subscribe_if_borrowed(ctx, record);
                }
            }
        }
        Turn::Skip
    }

    /// Whether a task that is being sent has a long list, of which no ref is pending.
    pub(super) fn has_ready_list(&self, ctx: &Context, objects: &Objects, id: RecordId, node: NodeId) -> bool {
        self.long_list(ctx, objects, &self.table[id]).is_some() && !self.early_readers.is_sent(node, id.serial)
    }

    pub fn has_readers_to_release(&self) -> bool {
        !self.readers_to_release.is_empty()
    }

    /// The oldest go first, because a spilled shuffle is read fastest in order.
    pub(super) fn release_readers(&mut self, ctx: &mut Context, objects: &Objects, placement: &mut Placement) {
        for left in (0..=RELEASED_AT_ONCE).rev() {
            if self.readers_to_release.is_empty() {
                let oldest = self.early_readers.oldest_held().filter(|&it| self.is_list_ready(ctx, objects, it));
                self.readers_to_release.extend(oldest);
            }
            let Some(serial) = self.readers_to_release.pop_front_if(|_| left > 0) else { return };
            let id = ctx.own_record(serial);
            if self.early_readers.is_held(serial)
                && self.early_readers.forget(serial)
                && self.table[id].state() == TaskState::Queued
            {
                self.enqueue(ctx, objects, placement, id);
            }
        }
    }

    fn is_list_ready(&mut self, ctx: &Context, objects: &Objects, held: u64) -> bool {
        let within = *self.early_readers.unchecked_refs(held);
        let unchecked = self.pending_part(ctx, objects, ctx.own_record(held), within).unwrap_or(0);
        *self.early_readers.unchecked_refs(held) = unchecked;
        unchecked == 0
    }

    pub fn review_held_readers(&mut self, ctx: &Context, objects: &Objects, placement: &Placement) {
        for serial in self.early_readers.sweep() {
            if self.is_list_ready(ctx, objects, serial) {
                self.readers_to_release.push_back(serial);
            }
        }
        let Some(oldest) = self.early_readers.oldest_held().map(|serial| ctx.own_record(serial)) else { return };
        let list = self.long_list(ctx, objects, &self.table[oldest]).unwrap_or_default();
        let chain = iter::successors(Some(oldest), |&id| self.first_awaited_by(ctx, objects, id));
        let root = chain.take(LONGEST_CHAIN_FOLLOWED).last().unwrap_or(oldest);
        let usual = self.table.get(root).and_then(|task| placement.estimate(task.template.function).0);
        let patience = (2 * usual.unwrap_or_default()).clamp(LEAST_PATIENCE_WITH_A_LIST, MOST_PATIENCE_WITH_A_LIST);
        let backlog = (list.iter().filter(|span| is_pending(objects, span)).count(), root);
        self.readers_to_release.extend(self.early_readers.widen_if_stalled(ctx.now(), backlog, patience));
    }

    fn first_awaited_by(&self, ctx: &Context, objects: &Objects, id: RecordId) -> Option<RecordId> {
        let task = self.table.get(id.task())?;
        let listed = self.long_list(ctx, objects, task).unwrap_or_default().iter().copied();
        let mut refs = self.inputs(task).map(|input| input.span()).chain(listed);
        refs.find(|span| is_pending(objects, span)).map(|span| span.record)
    }
}

pub(super) fn if_long<'a>(ctx: &Context, refs: &'a [Span]) -> Option<&'a [Span]> {
    Some(refs).filter(|refs| refs.len() > ctx.scale().of(LONGEST_SHORT_LIST))
}
