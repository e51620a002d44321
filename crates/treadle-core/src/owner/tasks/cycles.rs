//! Freeing the results that only keep each other alive through the lineage.
//!
//! An actor can pass a result's ref into an object that the result's own task was given. The task then keeps the object,
//! and the object keeps the result, so neither count ever runs out. Such a cycle is found by *trial deletion*: a search
//! follows the refs from a record that may close one, and whatever has a count that those refs do not explain is wanted from
//! outside. The tasks that nothing wanted leads to are forgotten. A ref that the search does not follow can only keep more.

use std::mem;

use super::Tasks;
use crate::Map;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{InputListId, RecordId, Span};

/// One search follows at most this many refs, and a tick begins no further search once it has followed as many.
const MOST_STEPS: usize = 4096;

/// Something that has a count, and that keeps other such things alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Counted {
    Record(RecordId),
    InputList(InputListId),
}

#[derive(Debug)]
struct Found {
    counted: Counted,
    /// How much of its count is due to the refs that the search has followed.
    explained: usize,
    /// The positions in the search of what it keeps alive.
    keeps: Vec<usize>,
}

impl Tasks {
    /// Gives the next few records that may close a cycle their turn.
    pub(super) fn break_cycles(&mut self, ctx: &Context, objects: &mut Objects) {
        let mut steps = 0;
        for _ in 0..objects.cycle_candidate_count() {
            if steps >= MOST_STEPS {
                break;
            }
            let Some(start) = objects.next_cycle_candidate() else { continue };
            let found = self.search_from(ctx, objects, start);
            steps += found.iter().map(|it| it.keeps.len().max(1)).sum::<usize>();
            for id in self.unwanted_records(objects, found) {
                if self.get(id).is_some() {
                    self.forget(ctx, objects, id);
                }
            }
        }
    }

    fn search_from(&self, ctx: &Context, objects: &Objects, start: RecordId) -> Vec<Found> {
        let mut found = vec![Found { counted: Counted::Record(start), explained: 0, keeps: Vec::new() }];
        let (mut positions, mut steps_left) = (Map::from_iter([(found[0].counted, 0)]), MOST_STEPS);
        let mut next = 0;
        while let Some(holder) = found.get(next).map(|it| it.counted) {
            for (counted, amount) in self.kept_by(ctx, objects, holder, steps_left) {
                let position = *positions.entry(counted).or_insert_with(|| {
                    found.push(Found { counted, explained: 0, keeps: Vec::new() });
                    found.len() - 1
                });
                found[position].explained += amount;
                found[next].keeps.push(position);
                steps_left -= 1;
            }
            next += 1;
        }
        found
    }

    /// Returns at most `most` of the things that `holder` keeps alive, each with what `holder` adds to its count.
    fn kept_by(&self, ctx: &Context, objects: &Objects, holder: Counted, most: usize) -> Vec<(Counted, usize)> {
        let id = match holder {
            Counted::InputList(list) => {
                let own = self.input_lists.records(list).iter().take(most).filter(|it| it.owner == ctx.id());
                return own.map(|&record| (Counted::Record(record), 1)).collect();
            }
            Counted::Record(id) if self.is_in_use(objects, id) => return Vec::new(),
            Counted::Record(id) => id,
        };
        let task = self.get(id);
        let needs = task.and(self.lineage.get(id.serial));
        let held = needs.map_or(&[][..], |it| &it.held);
        let in_arguments = task.filter(|_| needs.is_some_and(|it| it.holds_nested_refs)).map(|it| it.nested_refs());
        let counted_lists = [held, in_arguments.unwrap_or_default()].into_iter().filter(|it| !Objects::pins_list(it));
        let inside = objects[id].nested_refs().iter().map(|(_, spans)| &spans[..]);
        let spans = inside.chain(counted_lists).chain(needs.map(|it| &it.weak[..])).flatten();
        let refs = spans.map(|span: &Span| (Counted::Record(span.record), span.indices().len()));
        let list = task.and_then(|it| it.input_list()).map(Counted::InputList);
        let is_repeatable_item = id.owner == ctx.id() && self.streams.digest_of(id).is_some();
        let generator = is_repeatable_item.then(|| Counted::Record(id.task()));
        list.into_iter().chain(generator).map(|it| (it, 1)).chain(refs).take(most).collect()
    }

    /// Whether the record must stay whatever its count is.
    fn is_in_use(&self, objects: &Objects, id: RecordId) -> bool {
        let is_idle = objects.get(id).is_some_and(|it| !it.is_pinned() && !it.is_pending() && !it.is_living_actor());
        !is_idle || !objects.owns(id) || self.is_unfinished(id.task())
    }

    fn unwanted_records(&self, objects: &Objects, found: Vec<Found>) -> Vec<RecordId> {
        let is_wanted_from_outside = |it: &Found| {
            let count = match it.counted {
                Counted::Record(id) if self.is_in_use(objects, id) => return true,
                Counted::Record(id) => objects[id].total_count(),
                Counted::InputList(list) => self.input_lists.count_of(list),
            };
            debug_assert!(it.explained <= count, "a ref was followed that is not counted: {it:?}");
            it.explained != count
        };
        let mut is_wanted = Vec::from_iter(found.iter().map(is_wanted_from_outside));
        let mut to_visit = Vec::from_iter((0..found.len()).filter(|&position| is_wanted[position]));
        while let Some(position) = to_visit.pop() {
            let kept = found[position].keeps.iter();
            to_visit.extend(kept.filter(|&&it| !mem::replace(&mut is_wanted[it], true)));
        }
        let unwanted = found.iter().zip(is_wanted).filter_map(|(it, is_wanted)| match it.counted {
            Counted::Record(id) if !is_wanted => Some(id),
            _ => None,
        });
        unwanted.collect()
    }
}
