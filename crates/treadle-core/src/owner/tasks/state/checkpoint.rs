//! Has every stripe of some records copied to all the nodes of one of the [`Circles`].
//!
//! The copies are spare replicas. Their new holders report them as they do any repair, so the lists of holders show how far
//! the checkpoint has come. A request that was lost with its node, or that found no room, is simply made again.

use std::collections::VecDeque;
use std::time::Duration;

use super::circles::Circles;
use crate::owner::objects::Objects;
use crate::owner::session::Context;
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{LIST_LIMIT, OwnerToNode};
use crate::protocol::replica_locations::Holders;
use crate::protocol::time::Time;
use crate::protocol::timing::ASK_FOR_CHECKPOINT_EVERY;
use crate::{Map, Set};

const STRIPES_PER_TICK: usize = 16 << 10;
/// What one copy costs a small machine, and what its report costs the owner, in seconds.
const PER_BYTE: f64 = 10e-9;
const PER_STRIPE: f64 = 100e-6;
const PER_REPORT: f64 = 5e-6;

#[derive(Debug, Default)]
pub struct Checkpoint {
    records: Set<RecordId>,
    /// The records that may still lack copies, each with when its holders may next be asked.
    uncopied: VecDeque<(RecordId, Time)>,
}

impl Checkpoint {
    pub fn of(records: Vec<RecordId>) -> Self {
        Self { uncopied: records.iter().map(|&id| (id, Time(0))).collect(), records: records.into_iter().collect() }
    }

    /// For about how long copying these records would keep the nodes, and this process, busy.
    pub fn time_for(objects: &Objects, circles: &Circles, records: &[RecordId]) -> Duration {
        let stored = records.iter().filter_map(|&id| objects.get(id)?.locations());
        let (bytes, stripes) =
            stored.fold((0.0, 0.0), |sum, it| (sum.0 + it.bytes as f64, sum.1 + it.holdings().len() as f64));
        let of_a_node = (bytes * PER_BYTE + stripes * PER_STRIPE) / circles.node_count().max(1) as f64;
        Duration::from_secs_f64(circles.size().saturating_sub(1) as f64 * (of_a_node + stripes * PER_REPORT))
    }

    pub fn contains(&self, id: RecordId) -> bool {
        self.records.contains(&id)
    }

    /// Only what was kept before the checkpoint can make that record again, so the checkpoint is never completed.
    pub fn on_damaged_record_freed(&mut self, id: RecordId) {
        if self.contains(id) {
            self.uncopied.clear();
        }
    }

    /// Looks at some of the records, and asks for the copies that they lack. Returns `true` once, when none lacks any.
    pub fn advance(&mut self, ctx: &mut Context, objects: &Objects, circles: &Circles) -> bool {
        if self.uncopied.is_empty() {
            return false;
        }
        let (mut requests, mut stripes_seen) = (Map::<(NodeId, Holders), Vec<_>>::default(), 0);
        let is_healthy = |node: &NodeId| ctx.health(*node) == Health::Healthy;
        for _ in 0..self.uncopied.len() {
            if stripes_seen >= STRIPES_PER_TICK {
                break;
            }
            let (id, ask_at) = self.uncopied.pop_front().expect("the records were counted");
            stripes_seen += 1;
            let Some(record) = objects.get(id).filter(|it| it.has_refs() && !it.wants_one_replica()) else { continue };
            let (mut is_copied, mut next_ask_at) = (!record.is_freed() && !objects.unavailable().contains(id), ask_at);
            for (stored, (indices, holders)) in
                record.locations().iter().flat_map(|it| it.holdings().map(move |x| (it, x)))
            {
                stripes_seen += 1;
                let circle = circles.for_stripe(&holders, stored.home);
                let lacking =
                    Holders::from_iter(circle.iter().copied().filter(|it| !holders.contains(it) && is_healthy(it)));
                if lacking.is_empty() || !record.wants_kept_pieces(indices.clone()) {
                    continue;
                }
                is_copied = false;
                let source = holders.iter().copied().filter(is_healthy).min_by_key(|it| !circle.contains(it));
                if let Some(source) = source.filter(|_| ctx.now() >= ask_at) {
                    requests.entry((source, lacking)).or_default().push((stored.stored_as(id), indices));
                    next_ask_at = ctx.now() + ASK_FOR_CHECKPOINT_EVERY;
                }
            }
            self.uncopied.extend((!is_copied).then_some((id, next_ask_at)));
        }
        for ((source, to), stripes) in requests {
            for stripes in stripes.chunks(LIST_LIMIT) {
                ctx.send_to_node(source, OwnerToNode::CopyForCheckpoint { stripes: stripes.to_vec(), to: to.to_vec() });
            }
        }
        self.uncopied.is_empty()
    }
}
