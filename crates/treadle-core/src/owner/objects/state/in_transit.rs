//! The sender's side of distributed reference counting. Refs that were handed to another process stay pinned here until
//! that process has registered them, has been dead for the grace period, or has been silent for an hour.

use super::barrier::BorrowBarrier;
use super::table::{ObjectTable, Record};
use crate::Map;
use crate::owner::session::Context;
use crate::protocol::ids::{AttemptId, Endpoint, InputListId, OwnerId, RecordId, Span};
use crate::protocol::member::Health;
use crate::protocol::time::Time;

/// The message in which the refs travelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ContainingMessage {
    Arguments(AttemptId),
    Result(AttemptId),
}

#[derive(Debug)]
pub struct RefsInTransit {
    /// A process, or the node that an abandoned attempt was sent to if this process never learnt which worker ran it.
    pub to: Endpoint,
    pub spans: Vec<Span>,
    /// The attempt's inputs, if their values may have refs inside.
    pub input_list: Option<InputListId>,
}

#[derive(Debug, Default)]
pub struct InTransitPins {
    /// Each entry has the time at which its grace period began, if it has begun.
    all: Map<ContainingMessage, (RefsInTransit, Option<Time>)>,
}

impl InTransitPins {
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn receivers(&self) -> impl Iterator<Item = Endpoint> {
        self.all.values().map(|(refs, _)| refs.to)
    }

    pub fn possible_holders_of(&self, id: RecordId) -> impl Iterator<Item = OwnerId> {
        self.all.values().filter_map(move |(refs, _)| match refs.to {
            Endpoint::Owner(to) if refs.input_list.is_some() || refs.spans.iter().any(|it| it.record == id) => Some(to),
            _ => None,
        })
    }

    pub fn grace_period_starts(&self) -> impl Iterator<Item = Time> {
        self.all.values().filter_map(|(_, since)| *since)
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.all.values().flat_map(|(refs, _)| &refs.spans).copied()
    }

    /// Whether some receiver may yet say that it has registered its refs. Only a grace period can end the other pins.
    pub fn awaits_any_receiver(&self) -> bool {
        self.all.values().any(|(_, grace_since)| grace_since.is_none())
    }

    /// The refs whose receivers are dead or have been given up on, or whose attempts were abandoned.
    pub fn out_of_reach(&self, ctx: &Context) -> impl Iterator<Item = Span> {
        let all = self.all.values().filter(|(refs, since)| since.is_some() || ctx.health(refs.to) >= Health::GivenUp);
        all.flat_map(|(refs, _)| &refs.spans).copied()
    }

    pub fn insert(&mut self, carrier: ContainingMessage, refs: RefsInTransit) {
        self.all.insert(carrier, (refs, None));
    }

    pub fn remove(&mut self, carrier: ContainingMessage) -> Option<RefsInTransit> {
        self.all.remove(&carrier).map(|(refs, _)| refs)
    }

    /// Starts or stops each grace period according to the receiver's health. Returns the entries that have expired.
    pub fn find_expired(&mut self, ctx: &Context, barrier: &BorrowBarrier) -> Vec<ContainingMessage> {
        let mut expired = Vec::new();
        for (carrier, (RefsInTransit { to, .. }, grace_since)) in &mut self.all {
            // A worker on a silent node cannot register anything and may yet come back, so its grace period does not run.
            let is_in_grace =
                matches!((*to, ctx.health(*to)), (_, Health::Dead) | (Endpoint::Node(_), Health::Healthy));
            *grace_since = is_in_grace.then(|| grace_since.unwrap_or(ctx.now()));
            let is_over = grace_since.is_some_and(|since| barrier.is_grace_over(ctx.now(), since));
            expired.extend((is_over || barrier.is_forgotten(ctx, *to)).then_some(*carrier));
        }
        expired
    }

    pub fn check_invariants(&self, table: &ObjectTable) {
        for span in self.all.values().flat_map(|(refs, _)| &refs.spans) {
            let is_kept = |record: &Record| record.is_pinned() || record.refs().covers(span.indices());
            assert!(table.get(span.record).is_some_and(is_kept), "a ref in transit is not kept alive: {span:?}");
        }
    }
}
