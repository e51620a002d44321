//! Readiness across processes: subscribing to borrowed records, and notifying the nodes that subscribed to owned ones.
//!
//! A subscriber is owed only a list of ids. The list is turned into a message when the subscriber's channel has credit, so
//! a slow subscriber delays nobody and misses nothing.

use std::collections::VecDeque;
use std::mem;

use super::table::{ObjectTable, Record, RecordState};
use crate::owner::session::Context;
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{NodeId, RecordId};
use crate::protocol::message::{IdRuns, LIST_LIMIT, OwnerToNode, Sources};
use crate::protocol::outcome::Outcome;
use crate::{BUDGET, Map};

/// Outcomes may carry values, so a message has fewer of them than other lists have entries.
const OUTCOMES_PER_MESSAGE: usize = 256;

#[derive(Debug, Default)]
pub struct Subscriptions {
    /// The records whose outcomes each node is owed. No list is empty.
    owed: Map<NodeId, VecDeque<RecordId>>,
    /// The borrowed records that this process's node has yet to be asked to watch.
    unsent: Vec<RecordId>,
}

impl Subscriptions {
    pub fn subscribe_to(&mut self, id: RecordId) {
        self.unsent.push(id);
    }

    /// Subscribes again to every pending borrowed record, because the subscriptions were kept by a driver's old node.
    pub fn subscribe_again(&mut self, table: &ObjectTable) {
        let subscribed = table.iter().filter(|(_, record)| matches!(record.state(), RecordState::Subscribed));
        self.unsent = subscribed.map(|(id, _)| id).collect();
    }

    pub fn has_unsent_subscriptions(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn send_subscriptions(&mut self, ctx: &mut Context) {
        for records in mem::take(&mut self.unsent).chunks(LIST_LIMIT) {
            ctx.send_to_own_node(OwnerToNode::WatchRecords(IdRuns::of(records)));
        }
    }

    pub fn notify(&mut self, node: NodeId, id: RecordId) {
        self.owed.entry(node).or_default().push_back(id);
    }

    /// Puts records at the front of those whose outcomes a node is owed. A record that was ready before the node
    /// subscribed does not wait behind records that have only just become ready.
    pub fn notify_first(&mut self, node: NodeId, id: RecordId) {
        self.owed.entry(node).or_default().push_front(id);
    }

    pub fn forget_subscriber(&mut self, node: NodeId) {
        self.owed.remove(&node);
    }

    pub fn can_send_notifications(&self, ctx: &Context) -> bool {
        self.owed.keys().any(|&node| ctx.has_credit(node))
    }

    pub fn send_notifications(&mut self, ctx: &mut Context, table: &ObjectTable) {
        let mut budget = 2 * BUDGET;
        for (node, mut owed) in mem::take(&mut self.owed) {
            while !owed.is_empty() && budget > 0 && ctx.has_credit(node) {
                let ids = owed.drain(..owed.len().min(OUTCOMES_PER_MESSAGE));
                let outcomes: Vec<_> = ids.map(|id| (id, outcome_for_borrower(table, id))).collect();
                budget = budget.saturating_sub(outcomes.len());
                ctx.send_to_node(node, OwnerToNode::Outcomes(Sources(outcomes)));
            }
            if !owed.is_empty() {
                self.owed.insert(node, owed);
            }
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.owed.values().all(|owed| !owed.is_empty()), "an empty list would keep the owner polling");
    }
}

/// What a borrower is told of a record that is not pending. A record that is not here has been freed.
pub fn outcome_for_borrower(table: &ObjectTable, id: RecordId) -> Outcome {
    let known = table.get(id).and_then(Record::outcome_for_borrower);
    known.unwrap_or_else(|| Outcome::Failed(lost(id.object(0), Loss::Freed)))
}
