//! `wait`, and feeds. Both check and subscribe in one step, and queue nothing for what is ready.

use std::collections::VecDeque;

use super::operations::Question;
use super::readiness::Readability;
use crate::owner::objects::record::Watcher;
use crate::owner::{Effect, Owner, Waited};
use crate::protocol::ids::{OperationId, RecordId, Span};

pub(super) fn feed_operation(feed: u32) -> OperationId {
    OperationId(feed.into())
}

impl Owner {
    /// The caller must hold `spans` until it has the answer or forgets the ticket.
    pub fn wait(&mut self, spans: &[Span], needed: usize) -> Waited {
        let (mut ready, mut pending, mut lost) = (0, Vec::new(), Vec::new());
        for &span in spans {
            if ready >= needed {
                break;
            }
            match self.readability(span.first()) {
                Readability::Pending => pending.push(span),
                Readability::Failed(failure) if failure.is_loss() => lost.push((span, failure)),
                _ => {
                    ready += span.count();
                    for (part, loss) in self.lost_parts(span) {
                        ready -= part.count();
                        lost.push((part, loss));
                    }
                }
            }
        }
        if ready >= needed {
            return Waited::Enough;
        }
        if !lost.is_empty() {
            return Waited::Lost(lost);
        }
        let operation = self.operations.issue(Question::Wait { missing: needed - ready });
        pending
            .into_iter()
            .for_each(|span| self.watch(span.record, Watcher::OperationId(operation, span.count() as u32)));
        Waited::Pending(operation)
    }

    pub(super) fn on_awaited_changed(&mut self, operation: OperationId, record: RecordId, weight: u32) {
        if !self.operations.is_open(operation) {
            return;
        }
        let readability = self.readability(record.object(0));
        match self.operations.open.get_mut(&operation) {
            Some(Question::Wait { missing }) => {
                *missing = missing.saturating_sub(weight as usize);
                if *missing == 0 || matches!(readability, Readability::Failed(failure) if failure.is_loss()) {
                    self.wake(operation);
                }
            }
            Some(Question::Get(get)) => {
                get.missing = get.missing.saturating_sub(1);
                if get.missing == 0 || matches!(readability, Readability::Failed(_)) {
                    self.advance_get(operation);
                }
            }
            _ => {}
        }
    }

    /// A feed reports records as they stop being pending, at a cost that does not grow with their number.
    /// Its ticket is woken whenever it goes from empty to not.
    pub fn open_feed(&mut self) -> OperationId {
        self.operations.feeds_opened = self.operations.feeds_opened.wrapping_add(1);
        let operation = feed_operation(self.operations.feeds_opened);
        self.operations.open.insert(operation, Question::Feed(VecDeque::new()));
        operation
    }

    pub fn follow(&mut self, feed: OperationId, record: RecordId, token: u64) {
        let feed = feed.0 as u32;
        match self.readability(record.object(0)) {
            Readability::Pending => self.watch(record, Watcher::Feed { feed, token }),
            _ => self.feed(feed, token),
        }
    }

    pub(crate) fn feed(&mut self, feed: u32, token: u64) {
        if let Some(Question::Feed(tokens)) = self.operations.open.get_mut(&feed_operation(feed)) {
            self.effects.extend(tokens.is_empty().then_some(Effect::Wake(feed_operation(feed))));
            tokens.push_back(token);
        }
    }

    pub fn take_tokens(&mut self, feed: OperationId, most: usize) -> Vec<u64> {
        match self.operations.open.get_mut(&feed) {
            Some(Question::Feed(tokens)) => tokens.drain(..most.min(tokens.len())).collect(),
            _ => Vec::new(),
        }
    }
}
