//! Everything that leaves this process, and the one rule about its order.
//!
//! Tasks are not handed to the transport one by one. Tasks that are alike are collected in batches, which share a message.
//! **Any other message to a node first flushes those batches, unless it defines something that the tasks need.** A
//! component can therefore send a task and then cancel it, recall it or withdraw its inputs, and need not think of order.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use crate::owner::types::Effect;
use crate::protocol::frame::Frame;
use crate::protocol::ids::{AttemptId, Endpoint, NodeId, OwnerId, RecordId};
use crate::protocol::message::{ActorCall, Batch, LostStripes, Message, OwnerToNode, OwnerToOwner, Stop, TaskSpec};
use crate::protocol::task::Template;
use crate::protocol::time::Time;
use crate::transport::{Receipt, Transport};
use crate::{Map, Set};

const MOST_TASKS_PER_BATCH: usize = 512;
/// How many batches a brief task may pass on its way to a batch of its own kind.
const MOST_BATCHES_PASSED: usize = 8;

/// One attempt on its way to a node. Attempts share a batch if everything but `spec` and `is_retry` is the same.
pub struct OutgoingTask<'a> {
    pub spec: TaskSpec,
    pub template: &'a Arc<Template>,
    pub inline_bytes: u32,
    pub call: Option<ActorCall>,
    pub restarted: bool,
    pub restores: Option<Arc<LostStripes>>,
    /// Whether the task has spent a retry. The node is not told this. It only has the node asked to acknowledge at
    /// once.
    pub is_retry: bool,
}

impl OutgoingTask<'_> {
    fn fits(&self, batch: &Batch) -> bool {
        Arc::ptr_eq(&batch.template, self.template)
            && (batch.inline_bytes, batch.call, batch.restarted) == (self.inline_bytes, self.call, self.restarted)
            && batch.restores == self.restores
    }
}

type UnsentBatch = (Arc<Batch>, Vec<TaskSpec>);

#[derive(Debug)]
pub(super) struct Outbox {
    me: OwnerId,
    transport: Transport,
    effects: Vec<Effect>,
    to_self: VecDeque<OwnerToOwner>,
    unsent_batches: Map<NodeId, Vec<UnsentBatch>>,
    /// The nodes whose unsent batches include a retry. Each is asked to acknowledge at once, because a retry that is never
    /// acknowledged costs the task nothing, and a task that kills its node must not go on to kill every other node.
    nodes_with_retries: Set<NodeId>,
    /// A receipt for the latest stop to each receiver, while the node keeps any for it.
    unheard_stops: Map<Endpoint, Receipt>,
}

/// Whether a message defines something that later tasks refer to. Such a message is harmless ahead of earlier tasks.
fn may_overtake_tasks(message: &OwnerToNode) -> bool {
    matches!(
        message,
        OwnerToNode::DefineJob(_)
            | OwnerToNode::DefineFunction(..)
            | OwnerToNode::DefineInputList { .. }
            | OwnerToNode::KeepReplicasOn(_)
            | OwnerToNode::PlanStage { .. }
    )
}

impl Outbox {
    pub fn new(me: OwnerId) -> Self {
        let (effects, to_self, unsent_batches, nodes_with_retries, unheard_stops) = Default::default();
        let transport = Transport::new(me.into());
        Self { me, transport, effects, to_self, unsent_batches, nodes_with_retries, unheard_stops }
    }

    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    pub fn transport_mut(&mut self) -> &mut Transport {
        &mut self.transport
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn send_to_node(&mut self, node: NodeId, message: OwnerToNode) {
        if !may_overtake_tasks(&message) {
            self.flush_tasks();
        }
        self.send(node.into(), Stop::to_node(node, &message), Message::OwnerToNode(message));
    }

    pub fn send_to_owner(&mut self, owner: OwnerId, message: OwnerToOwner) {
        if owner == self.me {
            self.to_self.push_back(message);
        } else {
            self.send(owner.into(), Stop::to_owner(owner, &message), Message::OwnerToOwner(message));
        }
    }

    /// A worker can be killed at any moment, so its node has a copy of each stop until the receiver has acknowledged it.
    #[inline]
    fn send(&mut self, to: Endpoint, stop: Option<Stop>, message: Message) {
        let Some(stop) = stop.filter(|_| !self.me.is_driver()) else { return self.transport.send(to, message) };
        self.transport.send(self.me.home.into(), Message::OwnerToNode(OwnerToNode::KeepStop(stop.into())));
        self.transport.send(to, message);
        self.unheard_stops.insert(to, self.transport.request_receipt(to));
    }

    fn report_heard_stops(&mut self) {
        let heard = self.unheard_stops.extract_if(|_, receipt| self.transport.is_delivered(*receipt));
        for (receiver, _) in Vec::from_iter(heard) {
            self.transport.send(self.me.home.into(), Message::OwnerToNode(OwnerToNode::StopsHeard(receiver)));
        }
    }

    pub fn has_messages_to_self(&self) -> bool {
        !self.to_self.is_empty()
    }

    pub fn next_message_to_self(&mut self) -> Option<OwnerToOwner> {
        self.to_self.pop_front()
    }

    pub fn send_task(&mut self, node: NodeId, task: OutgoingTask, estimate: impl FnOnce() -> (Option<Duration>, bool)) {
        if task.is_retry {
            self.nodes_with_retries.insert(node);
        }
        let batches = self.unsent_batches.entry(node).or_default();
        if let Some(specs) = batch_to_join(batches, &task) {
            return specs.push(task.spec);
        }
        let (OutgoingTask { spec, template, inline_bytes, call, restarted, restores, .. }, (estimate, short)) =
            (task, estimate());
        let batch = Batch { template: template.clone(), estimate, short, inline_bytes, call, restarted, restores };
        batches.push((Arc::new(batch), vec![spec]));
    }

    pub fn flush_tasks(&mut self) {
        if self.unsent_batches.is_empty() {
            return;
        }
        for (node, batches) in mem::take(&mut self.unsent_batches) {
            for (batch, specs) in batches {
                self.transport.send(node.into(), Message::OwnerToNode(OwnerToNode::RunTasks { batch, specs }));
            }
        }
        for node in mem::take(&mut self.nodes_with_retries) {
            self.transport.request_receipt(node.into());
        }
    }

    pub fn take_back_unsent(&mut self, node: NodeId, mut take: impl FnMut(AttemptId) -> bool) {
        self.flush_tasks();
        let record = |serial| RecordId { owner: self.me, serial, item: 0 };
        for message in self.transport.unsent_to_mut(node.into()) {
            if let Message::OwnerToNode(OwnerToNode::RunTasks { specs, .. }) = message {
                specs.retain(|spec| !take(AttemptId { record: record(spec.serial), attempt: spec.attempt }));
            }
        }
    }

    pub fn unacknowledged_attempts(&mut self, node: NodeId) -> Vec<AttemptId> {
        self.flush_tasks();
        let specs = self.transport.undelivered_to(node.into()).flat_map(|message| match message {
            Message::OwnerToNode(OwnerToNode::RunTasks { specs, .. }) => &specs[..],
            _ => &[],
        });
        let record = |serial| RecordId { owner: self.me, serial, item: 0 };
        specs.map(|spec| AttemptId { record: record(spec.serial), attempt: spec.attempt }).collect()
    }

    pub fn flush(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.flush_tasks();
        if !self.unheard_stops.is_empty() {
            self.report_heard_stops();
        }
        effects.append(&mut self.effects);
        effects.extend(self.transport.flush(now).into_iter().map(|packet| Effect::Send(Frame::Packet(packet))));
    }

    pub fn check_invariants(&self) {
        let is_sized = |(_, specs): &UnsentBatch| (1..=MOST_TASKS_PER_BATCH).contains(&specs.len());
        assert!(self.unsent_batches.values().flatten().all(is_sized), "a batch is empty or too long");
        let has_batch = |node| self.unsent_batches.contains_key(node);
        assert!(self.nodes_with_retries.iter().all(has_batch), "a retry was sent without asking for a receipt");
    }
}

/// Finds the last batch, or one shortly before it, that the task fits. A worker is given tasks of one function at a time,
/// so brief tasks of different functions that were submitted in turns are sorted here. Calls to actors keep their order.
fn batch_to_join<'a>(batches: &'a mut [UnsentBatch], task: &OutgoingTask) -> Option<&'a mut Vec<TaskSpec>> {
    let may_pass = |batch: &Batch| task.call.is_none() && batch.call.is_none() && batch.is_brief();
    let passed = batches.iter().rev().take(MOST_BATCHES_PASSED).take_while(|(batch, _)| may_pass(batch)).count();
    let (_, specs) = batches.iter_mut().rev().take(passed.max(1)).find(|(batch, _)| task.fits(batch))?;
    (specs.len() < MOST_TASKS_PER_BATCH).then_some(specs)
}
