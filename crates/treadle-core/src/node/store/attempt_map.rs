//! Ordered tables for what a node knows of each of millions of attempts.
//!
//! A hash table would spend 32 bytes on each key, stand half empty, and need three times its size in the moment when it
//! doubles. These tables are B+-trees whose leaves store only the low bits of each key. They grow and shrink a leaf at a
//! time, know their own size, and can be gone through a little at a time while they change.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use crate::protocol::ids::{Attempt, AttemptId, NodeId, OwnerId, RecordId};

const LEAF_ENTRIES: usize = 128;
/// What a leaf takes in the tree above it, whose nodes are about half full, and what the allocator adds.
const BYTES_PER_LEAF: usize = 200;

/// An attempt's id as four words. The keys in one leaf differ only in the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    series: (u64, u64, u64),
    low: u64,
}

impl From<AttemptId> for Key {
    fn from(AttemptId { record: RecordId { owner, serial, item }, attempt: Attempt(attempt) }: AttemptId) -> Self {
        let series = (owner.home.bits(), u64::from(owner.number) << 32 | u64::from(attempt >> 8), serial >> 24);
        Self { series, low: serial << 40 | u64::from(item) << 8 | u64::from(attempt as u8) }
    }
}

impl Key {
    fn attempt_id(self, low: u64) -> AttemptId {
        let (home, middle, serial) = self.series;
        let owner = OwnerId { home: NodeId::from_bits(home), number: (middle >> 32) as u32 };
        let record = RecordId { owner, serial: serial << 24 | low >> 40, item: (low >> 8) as u32 };
        AttemptId { record, attempt: Attempt((middle as u32) << 8 | u32::from(low as u8)) }
    }
}

/// Maps each attempt to any number of values. The attempts of one owner are next to each other.
#[derive(Debug)]
pub(crate) struct AttemptMap<V> {
    /// Each leaf is filed under a lower bound of its keys. No leaf is empty, and one attempt's values share a leaf.
    leaves: BTreeMap<Key, Leaf<V>>,
    len: usize,
    capacity: usize,
}

#[derive(Debug)]
struct Leaf<V> {
    lows: Vec<u64>,
    values: Vec<V>,
}

impl<V> Leaf<V> {
    fn places_of(&self, low: u64) -> Range<usize> {
        let start = self.lows.partition_point(|&it| it < low);
        start..start + self.lows[start..].iter().take_while(|&&it| it == low).count()
    }

    fn entries(&self, bound: Key, from: usize) -> impl Iterator<Item = (AttemptId, &V)> {
        self.lows[from..].iter().map(move |&low| bound.attempt_id(low)).zip(&self.values[from..])
    }

    fn shrink_to_fit(&mut self) {
        self.lows.shrink_to_fit();
        self.values.shrink_to_fit();
    }
}

impl<V> Default for AttemptMap<V> {
    fn default() -> Self {
        Self { leaves: BTreeMap::new(), len: 0, capacity: 0 }
    }
}

impl<V> AttemptMap<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the memory that the table takes, apart from anything that its values point to.
    pub fn bytes(&self) -> u64 {
        (self.capacity * (size_of::<u64>() + size_of::<V>()) + self.leaves.len() * BYTES_PER_LEAF) as u64
    }

    fn leaf_for(&self, key: Key) -> Option<(&Key, &Leaf<V>)> {
        self.leaves.range(..=key).next_back().filter(|(bound, _)| bound.series == key.series)
    }

    fn leaf_for_mut(leaves: &mut BTreeMap<Key, Leaf<V>>, key: Key) -> Option<(&Key, &mut Leaf<V>)> {
        leaves.range_mut(..=key).next_back().filter(|(bound, _)| bound.series == key.series)
    }

    pub fn get(&self, attempt_id: AttemptId) -> &[V] {
        let key = Key::from(attempt_id);
        self.leaf_for(key).map_or(&[], |(_, leaf)| &leaf.values[leaf.places_of(key.low)])
    }

    pub fn get_mut(&mut self, attempt_id: AttemptId) -> &mut [V] {
        let key = Key::from(attempt_id);
        let Some((_, leaf)) = Self::leaf_for_mut(&mut self.leaves, key) else { return &mut [] };
        let places = leaf.places_of(key.low);
        &mut leaf.values[places]
    }

    /// Adds a value after those that the attempt has.
    pub fn push(&mut self, attempt_id: AttemptId, value: V) {
        let key = Key::from(attempt_id);
        self.len += 1;
        let Some((_, leaf)) = Self::leaf_for_mut(&mut self.leaves, key) else {
            self.leaves.insert(Key { low: 0, ..key }, Leaf { lows: vec![key.low], values: vec![value] });
            self.capacity += 1;
            return;
        };
        self.capacity -= leaf.lows.capacity();
        if leaf.lows.len() == leaf.lows.capacity() {
            let more = leaf.lows.len() / 4 + 1;
            leaf.lows.reserve_exact(more);
            leaf.values.reserve_exact(more);
        }
        let place = leaf.lows.partition_point(|&it| it <= key.low);
        leaf.lows.insert(place, key.low);
        leaf.values.insert(place, value);

        let middle = (leaf.lows.len() > LEAF_ENTRIES).then(|| leaf.places_of(leaf.lows[leaf.lows.len() / 2]).start);
        let upper = middle.filter(|&middle| middle > 0).map(|middle| {
            let upper = Leaf { lows: leaf.lows.split_off(middle), values: leaf.values.split_off(middle) };
            leaf.shrink_to_fit();
            upper
        });
        self.capacity += leaf.lows.capacity();
        if let Some(upper) = upper {
            self.capacity += upper.lows.capacity();
            self.leaves.insert(Key { low: upper.lows[0], ..key }, upper);
        }
    }

    /// Removes the first of the attempt's values that passes the test.
    pub fn remove(&mut self, attempt_id: AttemptId, test: impl Fn(&V) -> bool) -> Option<V> {
        let key = Key::from(attempt_id);
        let (&bound, leaf) = Self::leaf_for_mut(&mut self.leaves, key)?;
        let place = leaf.places_of(key.low).find(|&place| test(&leaf.values[place]))?;
        leaf.lows.remove(place);
        let value = leaf.values.remove(place);
        self.len -= 1;
        self.capacity -= leaf.lows.capacity();
        if leaf.lows.is_empty() {
            self.leaves.remove(&bound);
        } else {
            if leaf.lows.len() * 2 < leaf.lows.capacity() {
                leaf.shrink_to_fit();
            }
            self.capacity += leaf.lows.capacity();
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (AttemptId, &V)> {
        self.leaves.iter().flat_map(|(&bound, leaf)| leaf.entries(bound, 0))
    }

    /// Lists the entries that come after an attempt's, or all of them. The attempt need not be in the table.
    pub fn after(&self, attempt_id: Option<AttemptId>) -> impl Iterator<Item = (AttemptId, &V)> {
        let key = attempt_id.map(Key::from);
        let same_leaf = key.and_then(|key| {
            let (&bound, leaf) = self.leaf_for(key)?;
            Some(leaf.entries(bound, leaf.places_of(key.low).end))
        });
        let later = self.leaves.range((key.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        same_leaf.into_iter().flatten().chain(later.flat_map(|(&bound, leaf)| leaf.entries(bound, 0)))
    }

    /// Returns the attempt that has the entry at this position.
    pub fn attempt_at(&self, mut position: usize) -> Option<AttemptId> {
        self.leaves.iter().find_map(|(bound, leaf)| {
            let found = leaf.lows.get(position).map(|&low| bound.attempt_id(low));
            position = position.saturating_sub(leaf.lows.len());
            found
        })
    }

    fn keys_of(owner: OwnerId) -> std::ops::RangeInclusive<Key> {
        let key = |serial, item, attempt| Key::from(AttemptId { record: RecordId { owner, serial, item }, attempt });
        key(0, 0, Attempt(0))..=key(u64::MAX, u32::MAX, Attempt(u32::MAX))
    }

    pub fn last_of(&self, owner: OwnerId) -> Option<AttemptId> {
        let (bound, leaf) = self.leaves.range(Self::keys_of(owner)).next_back()?;
        Some(bound.attempt_id(*leaf.lows.last()?))
    }

    pub fn values_of_mut(&mut self, owner: OwnerId) -> impl Iterator<Item = &mut V> {
        self.leaves.range_mut(Self::keys_of(owner)).flat_map(|(_, leaf)| &mut leaf.values)
    }

    /// Removes the first entry.
    #[inline]
    pub fn pop(&mut self) -> Option<(AttemptId, V)> {
        // Several worklists are asked in every poll, and are nearly always empty.
        if self.is_empty() {
            return None;
        }
        let (attempt_id, _) = self.iter().next()?;
        Some((attempt_id, self.remove(attempt_id, |_| true)?))
    }
}

/// Names one stripe of an attempt's output. Every holder cuts the output into the same stripes, so a stripe has the
/// same id on all of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StripeId {
    pub attempt_id: AttemptId,
    pub indices: Range<u32>,
}

/// Maps each stripe to one value.
#[derive(Debug)]
pub(crate) struct StripeMap<V>(AttemptMap<(Range<u32>, V)>);

pub(crate) type StripeSet = StripeMap<()>;

impl<V> Default for StripeMap<V> {
    fn default() -> Self {
        Self(AttemptMap::default())
    }
}

impl<V> StripeMap<V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.0.bytes()
    }

    pub fn get(&self, id: &StripeId) -> Option<&V> {
        self.0.get(id.attempt_id).iter().find(|(indices, _)| *indices == id.indices).map(|(_, value)| value)
    }

    pub fn insert(&mut self, StripeId { attempt_id, indices }: StripeId, value: V) {
        match self.0.get_mut(attempt_id).iter_mut().find(|entry| entry.0 == indices) {
            Some(entry) => entry.1 = value,
            None => self.0.push(attempt_id, (indices, value)),
        }
    }

    pub fn remove(&mut self, id: &StripeId) -> Option<V> {
        self.0.remove(id.attempt_id, |(indices, _)| *indices == id.indices).map(|(_, value)| value)
    }

    pub fn stripes_of(&self, attempt_id: AttemptId) -> impl Iterator<Item = StripeId> {
        self.0.get(attempt_id).iter().map(move |(indices, _)| StripeId { attempt_id, indices: indices.clone() })
    }

    pub fn iter(&self) -> impl Iterator<Item = StripeId> {
        self.after(None)
    }

    /// Lists the stripes that come after one, or all of them. If that stripe has gone, the list may leave out others of
    /// the same attempt.
    pub fn after(&self, id: Option<StripeId>) -> impl Iterator<Item = StripeId> {
        let later = self.0.after(id.as_ref().map(|id| id.attempt_id));
        let siblings = id.map(|id| self.stripes_of(id.attempt_id).skip_while(move |it| *it != id).skip(1));
        let later = later.map(|(attempt_id, (indices, _))| StripeId { attempt_id, indices: indices.clone() });
        siblings.into_iter().flatten().chain(later)
    }
}

impl FromIterator<StripeId> for StripeSet {
    fn from_iter<I: IntoIterator<Item = StripeId>>(stripes: I) -> Self {
        let mut set = Self::default();
        stripes.into_iter().for_each(|stripe| set.insert(stripe, ()));
        set
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn id(owner: u32, serial: u64, item: u32, attempt: u32) -> AttemptId {
        let owner = OwnerId { home: NodeId::from_bits(u64::MAX - 1), number: owner };
        AttemptId { record: RecordId { owner, serial, item }, attempt: Attempt(attempt) }
    }

    fn any_id() -> impl Strategy<Value = AttemptId> {
        let serial = prop_oneof![9 => 0..60_u64, 1 => any::<u64>()];
        let attempt = prop_oneof![9 => 0..2_u32, 1 => any::<u32>()];
        let item = prop_oneof![Just(0), Just(1), Just(u32::MAX)];
        (0..2_u32, serial, item, attempt).prop_map(|(owner, serial, item, attempt)| id(owner, serial, item, attempt))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn it_agrees_with_a_plain_map(steps in prop::collection::vec((any_id(), 0..4_u8), 0..2000), cursor in any_id()) {
            let (mut map, mut plain) = (AttemptMap::default(), BTreeMap::<Key, (AttemptId, Vec<usize>)>::new());
            for (value, (id, step)) in steps.into_iter().enumerate() {
                let (_, values) = plain.entry(id.into()).or_insert((id, Vec::new()));
                if step == 0 {
                    prop_assert_eq!(map.remove(id, |_| true), (!values.is_empty()).then(|| values.remove(0)));
                } else {
                    map.push(id, value);
                    values.push(value);
                }
                prop_assert_eq!(map.get(id), &values[..]);
            }
            let all = Vec::from_iter(plain.values().flat_map(|(id, values)| values.iter().map(|value| (*id, value))));
            prop_assert_eq!(&Vec::from_iter(map.iter()), &all);
            prop_assert_eq!(map.attempt_at(all.len() / 2), all.get(all.len() / 2).map(|it| it.0));
            let owned = all.iter().map(|it| it.0).rfind(|it| it.record.owner == cursor.record.owner);
            prop_assert_eq!(map.last_of(cursor.record.owner), owned);
            let later = all.iter().copied().filter(|it| Key::from(it.0) > Key::from(cursor));
            prop_assert_eq!(Vec::from_iter(map.after(Some(cursor))), Vec::from_iter(later));
            while map.pop().is_some() {}
            prop_assert_eq!((map.len(), map.bytes()), (0, 0));
        }
    }

    #[test]
    fn an_entry_costs_little_more_than_its_value_however_the_ids_are_spread() {
        let spreads: [fn(u32) -> AttemptId; 3] =
            [|n| id(1, n.into(), 0, 0), |n| id(n % 5, u64::from(n) * 400, 0, n % 2), |n| id(1, 7, n, 0)];
        for spread in spreads {
            let mut map = AttemptMap::default();
            (0..50_000).for_each(|n| map.push(spread(n), [0_u8; 24]));
            assert!(map.bytes() < 50_000 * 40, "{}", map.bytes());
        }
    }
}
