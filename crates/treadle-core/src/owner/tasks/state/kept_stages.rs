//! Keeps a wave of losses from sending a chain of stages back to its start. See journal/chains.md.
//!
//! A task that *gathers* from a whole stage cannot be run again without a piece from every task of that stage. Its stored
//! result is a *link* of this process's chain, and so is whatever is made from a link. Two things bound what a wave repeats:
//!
//! - The inputs of the tasks that made links stay after they have been read, so a wave costs a part of each stage and not all
//!   of it. Unless a holder has lately been lost, that goes only for inputs that were slow to make for their size.
//! - Now and then the links that are in use become a [`Checkpoint`]. Once it is complete, all that was kept before it goes.
//!
//! Reruns add to the chain as first runs do. What is kept goes when the chain ends, gives way to a full disk, and is never
//! computed again for its own sake.

use std::time::Duration;

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

use super::checkpoint::Checkpoint;
use super::circles::Circles;
use super::held::HeldRecords;
use crate::owner::objects::{Objects, Record};
use crate::owner::session::Context;
use crate::protocol::ids::{InputListId, NodeId, RecordId};
use crate::protocol::member::{Health, MemberState};
use crate::protocol::time::Time;
use crate::protocol::timing::{CHECKPOINT_EVERY, EXPECT_MORE_LOSSES_FOR};
use crate::{Map, Set};

const GATHERS_FROM_INPUTS: usize = 16;
/// On fewer machines, a wave that takes both replicas of anything takes everything.
const WAVES_FROM_MACHINES: usize = 3;
/// Spilling both replicas of what was made this slowly adds about a twentieth to its cost.
const SLOW_BYTES_PER_SECOND: f64 = 10e6;
/// A chain works for this many times as long as its checkpoints take: when it is calm, and when more losses are expected.
const WORK_PER_CHECKPOINT: [u32; 2] = [20, 5];
/// What was kept goes after this many further checkpoints have been begun, even if none was completed.
const MOST_EPOCHS: u32 = 4;
/// A chain ends when nothing has read it for this part of its age, so a program may look at each stage before the next.
const AGE_PER_PAUSE: u32 = 10;
const LINKS_PER_TICK: usize = 4096;
const MOST_KNOWN_LISTS: usize = 64;

#[derive(Debug, Default)]
pub struct KeptStages {
    lost_holders: Set<NodeId>,
    expects_losses_until: Time,
    lacks_room_until: Time,
    circles: Circles,
    chain: Option<Box<Chain>>,
}

#[derive(Debug, Default)]
struct Chain {
    began_at: Time,
    last_read_at: Time,
    links: IndexSet<RecordId, FxBuildHasher>,
    /// The next link to look at, and when the first was looked at.
    sweep: (usize, Time),
    /// Its readers show that a stage is running whose results nothing reads yet.
    latest_input: Option<RecordId>,
    /// Each of these records has one pin, and was last read in this epoch. Each checkpoint begins an epoch.
    pinned: Map<RecordId, u32>,
    epoch: Epoch,
    checkpoint: Checkpoint,
}

#[derive(Debug, Default)]
struct Epoch {
    number: u32,
    began_at: Time,
    /// How long the next checkpoint was found to need, if it was put off for that.
    checkpoint_takes: Duration,
    /// The long lists whose records have been dealt with.
    known_lists: Set<InputListId>,
    has_results: bool,
    /// A task has read a link, so that a wave would reach back through two stages.
    is_deep: bool,
    /// A stage has had its first result since the last tick, so that only one is in use.
    has_new_stage: bool,
}

impl KeptStages {
    pub fn is_empty(&self) -> bool {
        self.chain.as_ref().is_none_or(|chain| chain.pinned.is_empty())
    }

    pub fn on_node_health_changed(&mut self, ctx: &Context, objects: &Objects) {
        let has_drained = |node| ctx.cluster().member_state(node).is_some_and(MemberState::has_begun_to_drain);
        let lost =
            Set::from_iter(objects.holders().filter(|&it| ctx.health(it) >= Health::GivenUp && !has_drained(it)));
        if !lost.is_subset(&self.lost_holders) {
            (self.expects_losses_until, self.lacks_room_until) = (ctx.now() + EXPECT_MORE_LOSSES_FOR, ctx.now());
            self.chain.iter_mut().for_each(|chain| chain.epoch.known_lists.clear());
        }
        self.lost_holders = lost;
    }

    /// Call this for the stored results of a task that can be run again, while it still keeps its inputs alive.
    pub fn on_results(
        &mut self,
        ctx: &Context,
        objects: &mut Objects,
        results: impl Iterator<Item = RecordId>,
        (list, inputs): (InputListId, &[RecordId]),
        time_to_make: impl Fn(RecordId) -> Duration,
    ) {
        let (now, gathers) = (ctx.now(), inputs.len() >= ctx.scale().of(GATHERS_FROM_INPUTS));
        let expects_losses = now < self.expects_losses_until;
        let reads_chain =
            |chain: &Chain| inputs.iter().any(|it| chain.links.contains(it) || chain.pinned.contains_key(it));
        if !(gathers || self.chain.as_deref().is_some_and(reads_chain))
            || now < self.lacks_room_until
            || !(expects_losses || self.chain.is_some() || is_exposed_to_waves(objects))
        {
            return;
        }
        let epoch = Epoch { began_at: now, ..Epoch::default() };
        let chain = self.chain.get_or_insert_with(|| Chain { began_at: now, epoch, ..Chain::default() }.into());
        chain.links.extend(results);
        (chain.last_read_at, chain.latest_input, chain.epoch.has_results) = (now, inputs.last().copied(), true);
        if chain.epoch.known_lists.contains(&list) {
            return;
        }
        let mut is_settled = true;
        for &id in inputs.iter().filter(|id| id.owner == ctx.id()) {
            let record = &objects[id];
            chain.epoch.is_deep |= chain.links.contains(&id);
            if record.is_freed() || objects.unavailable().contains(id) {
                is_settled = false;
                continue;
            }
            // The lineage holds every other kind of input anyway.
            let Some(stored) = record.locations().filter(|_| record.has_task() && !record.has_refs_inside()) else {
                continue;
            };
            let was_slow = || stored.bytes as f64 <= time_to_make(id).as_secs_f64() * SLOW_BYTES_PER_SECOND;
            let is_kept = expects_losses
                || chain.checkpoint.contains(id)
                || chain.pinned.contains_key(&id)
                || (!record.wants_one_replica() && was_slow());
            if is_kept && chain.pinned.insert(id, chain.epoch.number).is_none() {
                objects.pin(id);
            }
        }
        if gathers && is_settled {
            if chain.epoch.known_lists.len() >= MOST_KNOWN_LISTS {
                chain.epoch.known_lists.clear();
            }
            chain.epoch.known_lists.insert(list);
            chain.epoch.has_new_stage = true;
        }
    }

    pub fn tick(&mut self, ctx: &mut Context, objects: &mut Objects, held: &HeldRecords) {
        let Some(chain) = &mut self.chain else { return };
        if chain.sweep(ctx.now(), objects, held) {
            objects.unpin_later(chain.pinned.keys().copied());
            self.chain = None;
            return;
        }
        let work = WORK_PER_CHECKPOINT[usize::from(ctx.now() < self.expects_losses_until)];
        if chain.is_checkpoint_due(ctx, work) {
            self.circles.renew(ctx, objects.holders());
            let in_use = Vec::from_iter(chain.links.iter().copied().filter(|&id| chain.is_in_use(objects, id)));
            chain.epoch.checkpoint_takes = Checkpoint::time_for(objects, &self.circles, &in_use);
            if chain.is_checkpoint_due(ctx, work) {
                chain.checkpoint = Checkpoint::of(in_use);
                chain.epoch = Epoch { number: chain.epoch.number + 1, began_at: ctx.now(), ..Epoch::default() };
                chain.unpin_before(objects, chain.epoch.number.saturating_sub(MOST_EPOCHS));
            }
        }
        chain.epoch.has_new_stage = false;
        if chain.checkpoint.advance(ctx, objects, &self.circles) {
            chain.unpin_before(objects, chain.epoch.number);
        }
    }

    /// Call this when a record has a stripe out of reach. Returns whether the record was kept.
    pub fn release(&mut self, objects: &mut Objects, id: RecordId) -> bool {
        let Some(chain) = self.chain.as_mut().filter(|it| it.pinned.contains_key(&id)) else { return false };
        if !chain.is_in_use(objects, id) {
            chain.checkpoint.on_damaged_record_freed(id);
        }
        chain.pinned.remove(&id);
        chain.epoch.known_lists.clear();
        objects.unpin(id);
        true
    }

    /// Keeps nothing more for a while, or until a holder is lost. Returns whether anything was kept.
    pub fn give_way(&mut self, now: Time, objects: &mut Objects) -> bool {
        self.lacks_room_until = now + EXPECT_MORE_LOSSES_FOR;
        let pinned = self.chain.take().map(|chain| chain.pinned).unwrap_or_default();
        pinned.keys().for_each(|&id| objects.unpin(id));
        !pinned.is_empty()
    }
}

impl Chain {
    /// An unfinished task pins what it reads.
    fn has_readers(&self, objects: &Objects, id: RecordId) -> bool {
        objects.get(id).is_some_and(|record| record.pin_count() > u32::from(self.pinned.contains_key(&id)))
    }

    fn is_in_use(&self, objects: &Objects, id: RecordId) -> bool {
        self.has_readers(objects, id) || objects.get(id).is_some_and(|record: &Record| record.live_ref_count() > 0)
    }

    /// Forgets some of the links that are no longer in use. Returns whether the chain has ended.
    fn sweep(&mut self, now: Time, objects: &Objects, held: &HeldRecords) -> bool {
        // A finished task's pins on a long list last as long as its lineage does, and must not pass for a reader's.
        let is_read = |chain: &Self, id| chain.has_readers(objects, id) && !held.contains(id);
        if self.latest_input.is_some_and(|id| is_read(self, id)) {
            self.last_read_at = now;
        }
        for _ in 0..LINKS_PER_TICK {
            let Some(&id) = self.links.get_index(self.sweep.0) else {
                let (_, swept_from) = std::mem::replace(&mut self.sweep, (0, now));
                let pause = ((self.last_read_at - self.began_at) / AGE_PER_PAUSE).min(EXPECT_MORE_LOSSES_FOR);
                return self.links.is_empty() || (self.last_read_at <= swept_from && now - self.last_read_at > pause);
            };
            if is_read(self, id) {
                self.last_read_at = now;
            }
            if self.is_in_use(objects, id) {
                self.sweep.0 += 1;
            } else {
                self.links.swap_remove_index(self.sweep.0);
            }
        }
        false
    }

    fn is_checkpoint_due(&self, ctx: &Context, work_per_checkpoint: u32) -> bool {
        let every = Duration::from_millis(ctx.scale().of(CHECKPOINT_EVERY.as_millis() as u64));
        let wait = match self.epoch {
            Epoch { is_deep: true, has_new_stage: true, .. } => every,
            Epoch { is_deep: true, .. } => 2 * every,
            // This is only so that a reader which never ends keeps no stage for ever.
            Epoch { has_results: true, .. } if !self.pinned.is_empty() => EXPECT_MORE_LOSSES_FOR - 2 * every,
            _ => return false,
        };
        ctx.now() - self.epoch.began_at >= wait.max(self.epoch.checkpoint_takes * work_per_checkpoint)
    }

    fn unpin_before(&mut self, objects: &mut Objects, epoch: u32) {
        objects.unpin_later(self.pinned.extract_if(|_, read_in| *read_in < epoch).map(|(id, _)| id));
    }
}

fn is_exposed_to_waves(objects: &Objects) -> bool {
    let mut machines = Set::default();
    objects.holders().any(|node| machines.insert(node.machine()) && machines.len() >= WAVES_FROM_MACHINES)
}
