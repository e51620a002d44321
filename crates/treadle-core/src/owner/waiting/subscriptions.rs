//! Readiness across processes: subscribing to borrowed records, and telling the nodes that have subscribed to ours.
//!
//! A subscriber is owed only a list of ids, turned into a batch when its channel has credit, so a slow one delays nobody
//! and misses nothing.

use std::collections::VecDeque;
use std::mem;

use crate::owner::Owner;
use crate::owner::objects::record::{Record, State, Watcher};
use crate::protocol::ids::{Endpoint, NodeId, RecordId};
use crate::protocol::message::{IdRuns, LIST_LIMIT, OwnerToNode, Sources};
use crate::transport::Transport;
use crate::{BUDGET, Map};

/// Outcomes may carry values, so a batch of them is kept shorter than other lists.
const OUTCOMES_A_BATCH: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    owed: Map<NodeId, VecDeque<RecordId>>,
    /// Borrowed records that our node has yet to be asked to watch.
    to_watch: Vec<RecordId>,
}

impl Subscriptions {
    pub fn has_work(&self, transport: &Transport) -> bool {
        !self.to_watch.is_empty() || self.owed.keys().any(|&node| transport.has_credit(node.into()))
    }

    pub fn subscribe_to(&mut self, id: RecordId) {
        self.to_watch.push(id);
    }

    pub fn owe(&mut self, node: NodeId, id: RecordId) {
        self.owed.entry(node).or_default().push_back(id);
    }

    pub fn forget_subscriber(&mut self, endpoint: Endpoint) {
        if let Endpoint::Node(node) = endpoint {
            self.owed.remove(&node);
        }
    }
}

impl Owner {
    pub(crate) fn on_subscribe(&mut self, node: NodeId, records: Vec<RecordId>) {
        for id in records {
            if self.records.get(&id).is_some_and(Record::is_pending) {
                self.watch(id, Watcher::Subscriber(node));
            } else {
                // What is ready does not wait behind what has only just become so.
                self.subscriptions.owed.entry(node).or_default().push_front(id);
            }
        }
    }

    pub(crate) fn send_notifications(&mut self) {
        let mut budget = 2 * BUDGET;
        for (node, mut owed) in mem::take(&mut self.subscriptions.owed) {
            while !owed.is_empty() && budget > 0 && self.transport.has_credit(node.into()) {
                let batch = owed.drain(..owed.len().min(OUTCOMES_A_BATCH));
                let outcomes: Vec<_> = batch.map(|id| (id, self.outcome_for_borrower(id))).collect();
                budget = budget.saturating_sub(outcomes.len());
                self.tell_node(node, OwnerToNode::Outcomes(Sources(outcomes)));
            }
            if !owed.is_empty() {
                self.subscriptions.owed.insert(node, owed);
            }
        }
    }

    pub(crate) fn send_subscriptions(&mut self) {
        for records in mem::take(&mut self.subscriptions.to_watch).chunks(LIST_LIMIT) {
            self.tell_own_node(OwnerToNode::WatchRecords(IdRuns::of(records)));
        }
    }

    /// After a move: the subscriptions were the old node's.
    pub(crate) fn watch_again(&mut self) {
        let watched = self.records.iter().filter(|(_, record)| matches!(record.state, State::Watched));
        self.subscriptions.to_watch = watched.map(|(id, _)| *id).collect();
    }
}
