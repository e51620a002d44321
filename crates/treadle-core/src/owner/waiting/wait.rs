//! `wait`, and feeds. Both check and subscribe in one step, and queue nothing for what is ready.

use std::collections::VecDeque;

use super::readiness::Readability;
use super::tickets::Question;
use crate::ids::{RecordId, Span, Ticket};
use crate::owner::objects::record::Watcher;
use crate::owner::{Effect, Owner, Waited};

pub(super) fn feed_ticket(feed: u32) -> Ticket {
    Ticket(feed.into())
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
        let ticket = self.tickets.issue(Question::Wait { missing: needed - ready });
        pending.into_iter().for_each(|span| self.watch(span.record, Watcher::Ticket(ticket, span.count() as u32)));
        Waited::Pending(ticket)
    }

    pub(super) fn on_awaited_changed(&mut self, ticket: Ticket, record: RecordId, weight: u32) {
        if !self.tickets.is_open(ticket) {
            return;
        }
        let readability = self.readability(record.object(0));
        match self.tickets.open.get_mut(&ticket) {
            Some(Question::Wait { missing }) => {
                *missing = missing.saturating_sub(weight as usize);
                if *missing == 0 || matches!(readability, Readability::Failed(failure) if failure.is_loss()) {
                    self.wake(ticket);
                }
            }
            Some(Question::Get(get)) => {
                get.missing = get.missing.saturating_sub(1);
                if get.missing == 0 || matches!(readability, Readability::Failed(_)) {
                    self.advance_get(ticket);
                }
            }
            _ => {}
        }
    }

    /// A feed reports records as they stop being pending, at a cost that does not grow with their number.
    /// Its ticket is woken whenever it goes from empty to not.
    pub fn open_feed(&mut self) -> Ticket {
        self.tickets.feeds_opened = self.tickets.feeds_opened.wrapping_add(1);
        let ticket = feed_ticket(self.tickets.feeds_opened);
        self.tickets.open.insert(ticket, Question::Feed(VecDeque::new()));
        ticket
    }

    pub fn follow(&mut self, feed: Ticket, record: RecordId, token: u64) {
        let feed = feed.0 as u32;
        match self.readability(record.object(0)) {
            Readability::Pending => self.watch(record, Watcher::Feed { feed, token }),
            _ => self.feed(feed, token),
        }
    }

    pub(crate) fn feed(&mut self, feed: u32, token: u64) {
        if let Some(Question::Feed(tokens)) = self.tickets.open.get_mut(&feed_ticket(feed)) {
            self.effects.extend(tokens.is_empty().then_some(Effect::Wake(feed_ticket(feed))));
            tokens.push_back(token);
        }
    }

    pub fn take_tokens(&mut self, feed: Ticket, most: usize) -> Vec<u64> {
        match self.tickets.open.get_mut(&feed) {
            Some(Question::Feed(tokens)) => tokens.drain(..most.min(tokens.len())).collect(),
            _ => Vec::new(),
        }
    }
}
