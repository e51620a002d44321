//! A long get is a `get` of so many objects that it is read one chunk at a time. Its early chunks could hold it up for
//! longer than `LOSS_DEADLINE`, by which a loss in a later chunk must be reported, so this module looks ahead.
//!
//! While a long get lasts, its unread chunks are scanned every [`LOOK_AHEAD_EVERY`], one chunk in each poll. A failure in
//! any of them ends the get at once. A partition is found only by trying to cross it, so a borrowed object whose holders
//! are all silent is read ahead of its turn. So is one whose holders are reached only through relays, since a short silence
//! can fall between two scans. Each is done once for each owner, because the bytes are thrown away.

use std::collections::VecDeque;
use std::sync::Arc;

use super::get::{Gets, ask_holders_to_verify};
use super::wait::Waits;
use crate::Map;
use crate::owner::objects::{Objects, Readability};
use crate::owner::outage::Outage;
use crate::owner::session::Context;
use crate::owner::types::{Answer, Step};
use crate::protocol::ids::{NodeId, OperationId, OwnerId, Span};
use crate::protocol::member::Health;
use crate::protocol::time::Time;
use crate::protocol::timing::{LONGEST_GAP_BETWEEN_READ_MISSES, LOOK_AHEAD_EVERY, VERIFY_AWAITED_AFTER};

/// A long get's completion queue is given this token when the get has failed. `take_answer` then returns the failure.
pub const LONG_GET_FAILED: u64 = u64::MAX;

#[derive(Debug, Default)]
pub(super) struct LookAhead {
    /// The long gets that have neither failed nor been forgotten.
    long_gets: Map<OperationId, LongGet>,
    /// The long gets that are being scanned, each with the next chunk to look at.
    scans: VecDeque<(OperationId, usize)>,
    /// The holders of borrowed objects that a long get has yet to read, each with the time when a scan last came to it.
    holders: Map<NodeId, Time>,
    /// The owners for which one such object has been read ahead, each with how far out of reach that object was.
    probed_owners: Map<OwnerId, Reach>,
}

/// How a holder is reached, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Direct,
    Relayed,
    Silent,
}

impl Reach {
    fn of(ctx: &Context, holder: NodeId) -> Self {
        match ctx.health(holder) {
            Health::Healthy if ctx.cluster().is_partitioned_from(holder) => Self::Relayed,
            Health::Healthy => Self::Direct,
            _ => Self::Silent,
        }
    }
}

#[derive(Debug)]
struct LongGet {
    chunks: Vec<Arc<[Span]>>,
    first_unread: usize,
    /// The operation that the caller is blocked on: its completion queue at first, and then the get of each chunk in turn.
    blocked_on: OperationId,
    /// This is `None` while a scan is under way.
    next_scan_at: Option<Time>,
    /// The get that is reading ahead, if there is one.
    probe: Option<OperationId>,
    began_at: Time,
    /// The holders have been asked to verify the chunks before this one.
    first_unverified: usize,
}

impl LookAhead {
    pub fn begin(&mut self, ctx: &mut Context, chunks: Vec<Arc<[Span]>>, queue: OperationId) -> OperationId {
        let (operation, next_scan_at) = (ctx.open_operation(), Some(ctx.now() + LOOK_AHEAD_EVERY));
        self.long_gets.insert(
            operation,
            LongGet {
                chunks,
                first_unread: 0,
                blocked_on: queue,
                next_scan_at,
                probe: None,
                began_at: ctx.now(),
                first_unverified: 0,
            },
        );
        operation
    }

    pub fn get_chunk(
        &mut self,
        ctx: &mut Context,
        objects: &mut Objects,
        gets: &mut Gets,
        operation: OperationId,
        chunk: usize,
        retry: Option<Outage>,
    ) -> Step {
        let Some(long_get) = self.long_gets.get_mut(&operation) else {
            return Step::Done(ctx.take_answer(operation).expect("a long get is open until it fails"));
        };
        let step = gets.start(ctx, objects, &long_get.chunks[chunk], retry);
        long_get.first_unread = chunk + 1;
        if let Step::Pending(get) = step {
            long_get.blocked_on = get;
        }
        step
    }

    pub fn forget(&mut self, ctx: &mut Context, gets: &mut Gets, operation: OperationId) {
        if let Some(probe) = self.long_gets.remove(&operation).and_then(|long_get| long_get.probe) {
            gets.forget(ctx, probe);
            ctx.close_operation(probe);
        }
    }

    pub fn watched_holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.keys().copied()
    }

    pub fn tick(&mut self, ctx: &mut Context, gets: &mut Gets, waits: &mut Waits) {
        let now = ctx.now();
        self.holders.retain(|_, at| now - *at <= LONGEST_GAP_BETWEEN_READ_MISSES);
        if self.holders.is_empty() {
            self.probed_owners = Map::default();
        }
        let mut failed = Vec::new();
        for (&operation, long_get) in &mut self.long_gets {
            if long_get.next_scan_at.take_if(|at| *at <= now).is_some() {
                self.scans.push_back((operation, 0));
            }
            if let Some(answer) = long_get.probe.and_then(|probe| ctx.take_answer(probe)) {
                long_get.probe = None;
                failed.extend(matches!(answer, Answer::Failed(..)).then_some((operation, answer)));
            }
        }
        failed.into_iter().for_each(|(operation, failure)| self.fail(ctx, gets, waits, operation, failure));
    }

    pub fn has_chunks_to_scan(&self) -> bool {
        !self.scans.is_empty()
    }

    pub fn scan_one_chunk(&mut self, ctx: &mut Context, objects: &mut Objects, gets: &mut Gets, waits: &mut Waits) {
        let Some((operation, position)) = self.scans.pop_front() else { return };
        let Some(long_get) = self.long_gets.get_mut(&operation) else { return };
        let position = position.max(long_get.first_unread);
        let Some(chunk) = long_get.chunks.get(position).cloned() else {
            long_get.next_scan_at = Some(ctx.now() + LOOK_AHEAD_EVERY);
            return;
        };
        let has_long_waited = long_get.first_unread == 0 && ctx.now() - long_get.began_at >= VERIFY_AWAITED_AFTER;
        if has_long_waited && position == long_get.first_unverified {
            long_get.first_unverified += 1;
            ask_holders_to_verify(ctx, objects, chunk.iter().copied());
        }
        let may_probe = long_get.probe.is_none();
        self.scans.push_back((operation, position + 1));

        let mut to_probe = Vec::new();
        for &span in chunk.iter() {
            let failure = match objects.readability(ctx, span.first()) {
                Readability::Failed(failure) if ctx.sits_out(&failure) => continue,
                Readability::Failed(failure) => Some((span, failure)),
                Readability::Readable => objects.lost_parts(span).find(|(_, loss)| !ctx.sits_out(loss)),
                Readability::Pending | Readability::BeingLocated => continue,
            };
            if let Some((span, failure)) = failure {
                return self.fail(ctx, gets, waits, operation, Answer::Failed(span.first(), failure));
            }
            let reach = self.watch_holders(ctx, objects, span);
            if reach > Reach::Direct && may_probe {
                let probed = self.probed_owners.entry(objects.current_owner(ctx, span.record)).or_insert(Reach::Direct);
                to_probe.extend((reach > *probed).then_some(span));
                *probed = reach.max(*probed);
            }
        }
        if !to_probe.is_empty() {
            match gets.start(ctx, objects, &to_probe, None) {
                Step::Pending(probe) => _ = self.long_gets.entry(operation).and_modify(|it| it.probe = Some(probe)),
                Step::Done(failure @ Answer::Failed(..)) => self.fail(ctx, gets, waits, operation, failure),
                Step::Done(_) => {}
            }
        }
    }

    /// Has this process's node watch the holders of a borrowed span. Returns how its remotest piece is reached.
    fn watch_holders(&mut self, ctx: &mut Context, objects: &Objects, span: Span) -> Reach {
        let Some(locations) = objects[span.record].locations().filter(|_| !objects.owns(span.record)) else {
            return Reach::Direct;
        };
        // A node tells only its subscribers of partitions.
        ctx.subscribe_to_membership();
        let mut worst = Reach::Direct;
        for (_, holders) in locations.holdings_with(span.indices()) {
            self.holders.extend(holders.iter().map(|&node| (node, ctx.now())));
            worst = worst.max(holders.iter().map(|&node| Reach::of(ctx, node)).min().unwrap_or(Reach::Silent));
        }
        worst
    }

    /// Gives the failure to whatever the caller is blocked on. A caller that is not blocked finds it at its next chunk.
    fn fail(&mut self, ctx: &mut Context, gets: &mut Gets, waits: &mut Waits, operation: OperationId, failure: Answer) {
        let blocked_on = self.long_gets[&operation].blocked_on;
        self.forget(ctx, gets, operation);
        if gets.is_unanswered(blocked_on) {
            ctx.close_operation(operation);
            gets.answer(ctx, blocked_on, failure);
        } else {
            waits.push_token(ctx, blocked_on, LONG_GET_FAILED);
            ctx.answer(operation, failure);
        }
    }

    pub fn check_invariants(&self, ctx: &Context) {
        for (&operation, long_get) in &self.long_gets {
            assert!(ctx.is_unanswered(operation), "a long get outlived its operation");
            let is_being_scanned = self.scans.iter().any(|&(scanned, _)| scanned == operation);
            assert_eq!(
                is_being_scanned,
                long_get.next_scan_at.is_none(),
                "a long get must have one scan, now or later"
            );
        }
    }
}
