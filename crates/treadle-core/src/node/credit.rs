//! Byte credit, which bounds the memory that a node spends on data that it loads from disk.
//!
//! An item of work waits here until its bytes are granted. A grant is returned when its consumer has acknowledged the
//! data, because the transport keeps the data in memory until then. The credit guarantees three things:
//!
//! - The bytes that answering consumers hold exceed the limit by at most one item. So an item that is larger than the
//!   whole limit is granted, and no other item is granted until that one has been returned.
//! - Consumers take turns, and each gets only a share of the limit, so a slow consumer does not stop the others. The
//!   bytes that a silent consumer holds do not count against the others, and that consumer is granted nothing more
//!   until it answers.
//! - Small items have a pool of their own, and never wait for large items.
//!
//! The credit cannot deadlock as long as no work waits for a second grant from the same credit while it holds one.

use std::collections::VecDeque;

use crate::Map;
use crate::node::cluster::Peers;
use crate::node::context::Context;
use crate::protocol::ids::Endpoint;
use crate::protocol::member::Health;
use crate::transport::{Receipt, Transport};

/// The limit for large items. Together with the limit for small items and one item of overshoot, it leaves about half
/// of the 128 MiB that a node may use beside its store for everything else.
const LARGE_LIMIT_BYTES: u64 = 48 << 20;
const SMALL_LIMIT_BYTES: u64 = 12 << 20;
const SMALL_ITEM_BYTES: u64 = 256 << 10;
/// One consumer may hold a limit divided by this number, or one item if that is more.
const CONSUMER_LIMIT_DIVISOR: u64 = 6;

/// Says whom the bytes are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Consumer {
    /// Another node, or one of this node's processes.
    Reader(Endpoint),
    /// Data that stays in the node for now and is bounded by other means, such as the inputs of a task with no worker
    /// yet.
    Staging,
    /// Repair and compaction, which bound what they keep themselves.
    Maintenance,
}

/// Bytes that have been granted. Return the grant with [`ByteCredit::release`] or [`ByteCredit::release_on_delivery`].
#[derive(Debug)]
#[must_use]
pub(crate) struct Grant {
    consumer: Consumer,
    bytes: u64,
}

#[derive(Debug)]
pub(crate) struct ByteCredit<T> {
    small: Pool<T>,
    large: Pool<T>,
    /// Grants whose data has been passed on. Each gets its receipt at the next `settle`.
    undelivered: Vec<(Grant, Option<Receipt>)>,
}

#[derive(Debug)]
struct Pool<T> {
    limit: u64,
    /// The total bytes that are held by consumers that are not silent.
    held: u64,
    accounts: Map<Consumer, Account<T>>,
    /// The consumers that have items waiting, in the order in which they will be served.
    turns: VecDeque<Consumer>,
}

#[derive(Debug)]
struct Account<T> {
    held: u64,
    is_silent: bool,
    waiting: VecDeque<(u64, T)>,
}

impl<T> Default for ByteCredit<T> {
    fn default() -> Self {
        Self { small: Pool::new(SMALL_LIMIT_BYTES), large: Pool::new(LARGE_LIMIT_BYTES), undelivered: Vec::new() }
    }
}

impl<T> ByteCredit<T> {
    pub fn request(&mut self, consumer: Consumer, bytes: u64, item: T) {
        // Every grant counts for something, so that an account that holds one is never taken for unused.
        let bytes = bytes.max(1);
        let pool = self.pool_for(bytes);
        let new = || Account { held: 0, is_silent: false, waiting: VecDeque::new() };
        let account = pool.accounts.entry(consumer).or_insert_with(new);
        if account.waiting.is_empty() {
            pool.turns.push_back(consumer);
        }
        account.waiting.push_back((bytes, item));
    }

    /// Returns the next item that may start now.
    pub fn grant_next(&mut self) -> Option<(Grant, T)> {
        self.small.grant_next().or_else(|| self.large.grant_next())
    }

    pub fn release(&mut self, Grant { consumer, bytes }: Grant) {
        let pool = self.pool_for(bytes);
        let account = pool.accounts.get_mut(&consumer).expect("an account lasts as long as its grants");
        account.held -= bytes;
        pool.held -= if account.is_silent { 0 } else { bytes };
        if account.held == 0 && account.waiting.is_empty() {
            pool.accounts.remove(&consumer);
        }
    }

    /// Releases the grant once its consumer has acknowledged everything that has been sent to the consumer by the next
    /// `settle`.
    pub fn release_on_delivery(&mut self, grant: Grant) {
        self.undelivered.push((grant, None));
    }

    /// Releases the grants whose data has been acknowledged. Call this once in each poll, after the messages that carry
    /// the data have been given to the transport.
    pub fn settle(&mut self, transport: &mut Transport) {
        let is_delivered = |(grant, receipt): &mut (Grant, Option<Receipt>)| match grant.consumer {
            Consumer::Reader(endpoint) => {
                let receipt = *receipt.get_or_insert_with(|| transport.request_receipt(endpoint));
                transport.is_delivered(receipt)
            }
            Consumer::Staging | Consumer::Maintenance => true,
        };
        for (grant, _) in self.undelivered.extract_if(.., is_delivered).collect::<Vec<_>>() {
            self.release(grant);
        }
    }

    pub fn has_grants_to_settle(&self) -> bool {
        self.undelivered.last().is_some_and(|(_, receipt)| receipt.is_none())
    }

    /// Keeps the readers that have fallen silent from using up the credit of the other readers. Call it at each tick.
    pub fn review_readers(&mut self, ctx: &Context, peers: &mut Peers) {
        for reader in self.readers().collect::<Vec<_>>() {
            // A dead reader's credit comes back at once, so its queue is left to drain.
            let is_silent = matches!(peers.health(ctx, reader), Health::Suspect | Health::GivenUp);
            peers.watch(ctx, reader);
            self.set_silent(reader, is_silent);
            // Other processes may be waiting for the same pieces as a silent process, so its items must still be
            // loaded. Its reads pause by themselves.
            if is_silent && matches!(reader, Endpoint::Owner(_)) {
                self.reassign_waiting(Consumer::Reader(reader), Consumer::Staging);
            }
        }
    }

    pub fn waiting(&self) -> impl Iterator<Item = &T> {
        let accounts = self.small.accounts.values().chain(self.large.accounts.values());
        accounts.flat_map(|account| &account.waiting).map(|(_, item)| item)
    }

    /// `in_use` are the grants that the caller holds. A grant that was dropped without being released would leak
    /// credit.
    pub fn check_invariants<'g>(&'g self, in_use: impl Iterator<Item = &'g Grant>) {
        let granted: u64 = in_use.chain(self.undelivered.iter().map(|(grant, _)| grant)).map(|grant| grant.bytes).sum();
        let held: u64 = self.small.accounts.values().chain(self.large.accounts.values()).map(|it| it.held).sum();
        assert_eq!(granted, held, "byte credit has leaked");
        self.small.check_invariants();
        self.large.check_invariants();
    }

    fn readers(&self) -> impl Iterator<Item = Endpoint> {
        let consumers = self.small.accounts.keys().chain(self.large.accounts.keys());
        consumers.filter_map(|consumer| if let Consumer::Reader(endpoint) = consumer { Some(*endpoint) } else { None })
    }

    fn set_silent(&mut self, reader: Endpoint, is_silent: bool) {
        for pool in [&mut self.small, &mut self.large] {
            let account = pool.accounts.get_mut(&Consumer::Reader(reader));
            if let Some(account) = account.filter(|account| account.is_silent != is_silent) {
                account.is_silent = is_silent;
                pool.held = if is_silent { pool.held - account.held } else { pool.held + account.held };
            }
        }
    }

    /// Moves the items that wait for one consumer to the queue of another consumer.
    fn reassign_waiting(&mut self, from: Consumer, to: Consumer) {
        let mut moved = Vec::new();
        for pool in [&mut self.small, &mut self.large] {
            pool.turns.retain(|&consumer| consumer != from);
            moved.extend(pool.accounts.get_mut(&from).into_iter().flat_map(|account| account.waiting.drain(..)));
            pool.accounts.retain(|&consumer, account| consumer != from || account.held > 0);
        }
        moved.into_iter().for_each(|(bytes, item)| self.request(to, bytes, item));
    }

    /// Withdraws every item that has not been granted.
    pub fn take_waiting(&mut self) -> Vec<T> {
        let mut items = Vec::new();
        for pool in [&mut self.small, &mut self.large] {
            pool.turns.clear();
            pool.accounts.retain(|_, account| {
                items.extend(account.waiting.drain(..).map(|(_, item)| item));
                account.held > 0
            });
        }
        items
    }

    /// Withdraws the items that wait for silent readers and pass the test.
    pub fn take_waiting_for_silent_readers(&mut self, test: impl Fn(&T) -> bool) -> Vec<T> {
        let mut items = Vec::new();
        for pool in [&mut self.small, &mut self.large] {
            for account in pool.accounts.values_mut().filter(|account| account.is_silent) {
                let taken: VecDeque<_>;
                (taken, account.waiting) = account.waiting.drain(..).partition(|(_, item)| test(item));
                items.extend(taken.into_iter().map(|(_, item)| item));
            }
            pool.turns.retain(|consumer| !pool.accounts[consumer].waiting.is_empty());
            pool.accounts.retain(|_, account| account.held > 0 || !account.waiting.is_empty());
        }
        items
    }

    fn pool_for(&mut self, bytes: u64) -> &mut Pool<T> {
        if bytes <= SMALL_ITEM_BYTES { &mut self.small } else { &mut self.large }
    }
}

impl<T> Pool<T> {
    fn new(limit: u64) -> Self {
        Self { limit, held: 0, accounts: Map::default(), turns: VecDeque::new() }
    }

    fn grant_next(&mut self) -> Option<(Grant, T)> {
        if self.held >= self.limit {
            return None;
        }
        let turn = self.turns.iter().position(|consumer| self.may_take_more(&self.accounts[consumer]))?;
        let consumer = self.turns.remove(turn)?;
        let account = self.accounts.get_mut(&consumer)?;
        let (bytes, item) = account.waiting.pop_front()?;
        account.held += bytes;
        self.held += bytes;
        self.turns.extend((!account.waiting.is_empty()).then_some(consumer));
        Some((Grant { consumer, bytes }, item))
    }

    fn check_invariants(&self) {
        let held: u64 = self.accounts.values().filter(|account| !account.is_silent).map(|account| account.held).sum();
        assert_eq!(self.held, held, "a credit pool has miscounted its grants");
        for (consumer, account) in &self.accounts {
            let turns = self.turns.iter().filter(|&turn| turn == consumer).count();
            assert_eq!(turns, usize::from(!account.waiting.is_empty()), "a consumer's turn does not match its queue");
            assert!(account.held > 0 || turns > 0, "an unused credit account is kept: for {consumer:?}");
        }
    }

    /// The second half of the limit is kept for consumers that hold nothing, so that it takes many slow consumers to
    /// use up the limit.
    fn may_take_more(&self, account: &Account<T>) -> bool {
        let is_within_share = account.held + account.waiting[0].0 <= self.limit / CONSUMER_LIMIT_DIVISOR;
        !account.is_silent && (account.held == 0 || (is_within_share && self.held < self.limit / 2))
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;
    use crate::protocol::ids::NodeId;
    use crate::protocol::message::{Message, NodeToNode};
    use crate::protocol::time::Time;

    const ITEM: u64 = 4 << 20;

    fn endpoint(number: u64) -> Endpoint {
        NodeId::from_bits(number).into()
    }

    /// Each reader asks for a hundred items, and each item is the number of its reader.
    fn asked_by(readers: u64) -> ByteCredit<u64> {
        let mut credit = ByteCredit::default();
        for number in 0..readers {
            (0..100).for_each(|_| credit.request(Consumer::Reader(endpoint(number)), ITEM, number));
        }
        credit
    }

    fn grant_all(credit: &mut ByteCredit<u64>) -> Vec<(Grant, u64)> {
        iter::from_fn(|| credit.grant_next()).collect()
    }

    #[test]
    fn many_readers_together_get_no_more_than_the_limit_and_take_turns() {
        let mut credit = asked_by(50);
        let granted = grant_all(&mut credit);
        assert!(granted.iter().map(|(_, reader)| *reader).eq(0..LARGE_LIMIT_BYTES / ITEM));
        granted.into_iter().for_each(|(grant, _)| credit.release(grant));
        assert_eq!(credit.grant_next().unwrap().1, LARGE_LIMIT_BYTES / ITEM);
    }

    #[test]
    fn one_reader_gets_only_its_share() {
        assert_eq!(grant_all(&mut asked_by(1)).len() as u64, LARGE_LIMIT_BYTES / CONSUMER_LIMIT_DIVISOR / ITEM);
    }

    #[test]
    fn an_item_larger_than_the_limit_goes_alone_but_small_ones_pass_it() {
        let mut credit = ByteCredit::default();
        credit.request(Consumer::Maintenance, 10 * LARGE_LIMIT_BYTES, 0);
        credit.request(Consumer::Staging, ITEM, 1);
        let (huge, _) = credit.grant_next().unwrap();
        assert!(credit.grant_next().is_none());
        credit.request(Consumer::Staging, 100, 2);
        assert_eq!(credit.grant_next().unwrap().1, 2);
        credit.release(huge);
        assert_eq!(credit.grant_next().unwrap().1, 1);
    }

    #[test]
    fn silent_readers_get_nothing_more_and_do_not_block_the_others() {
        let (mut credit, silent) = (asked_by(13), 0..12);
        let _held = grant_all(&mut credit);
        silent.for_each(|number| credit.set_silent(endpoint(number), true));
        let granted = grant_all(&mut credit);
        assert!(!granted.is_empty() && granted.iter().all(|(_, reader)| *reader == 12));
    }

    #[test]
    fn credit_comes_back_only_when_the_reader_has_acknowledged_the_data() {
        let (holder, reader, now) = (endpoint(100), endpoint(0), Time(0));
        let (mut credit, mut near, mut far) = (asked_by(1), Transport::new(holder), Transport::new(reader));
        grant_all(&mut credit).into_iter().for_each(|(grant, _)| credit.release_on_delivery(grant));
        near.send(reader, Message::NodeToNode(NodeToNode::AddNeighbour));
        credit.settle(&mut near);
        assert!(credit.grant_next().is_none());

        near.flush(now).into_iter().for_each(|packet| _ = far.receive(now, packet));
        far.flush(now).into_iter().for_each(|packet| _ = near.receive(now, packet));
        credit.settle(&mut near);
        assert!(credit.grant_next().is_some());
    }
}
