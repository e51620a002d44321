//! The state that the voters replicate, and the commands of the log that change it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::protocol::ids::NodeId;
use crate::protocol::registry::{
    ABSENT, CAPACITY, Entry, NumberedCall, Phase, RegistryAnswer, RegistryCall, RegistryError, RegistryId,
    RegistryReply, Version,
};

/// A registry's versions begin at its generation shifted by this, so they exceed those of every registry that it replaces.
const GENERATION_SHIFT: u32 = 40;
const BYTES_PER_ENTRY: usize = 64;
const DEAD_CALLERS_KEPT: usize = 4096;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Command {
    Call(NodeId, NumberedCall),
    Open,
    /// Gives way to another registry, unless this one has entries.
    Retire,
    /// The node is dead, so its answers need not be kept, and a call of its that is still on its way is ignored.
    ForgetCaller(NodeId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Table {
    pub phase: Phase,
    /// The first of the registries whose every write this one has, if it is the heir of any.
    pub continues: Option<RegistryId>,
    /// It was founded in place of known registries, so it need not search the cluster for others.
    pub is_replacement: bool,
    entries: BTreeMap<String, Entry>,
    bytes: usize,
    last_version: Version,
    callers: BTreeMap<NodeId, Answered>,
    dead_callers: VecDeque<NodeId>,
}

/// What makes a node's write happen only once, however many leaders it is sent to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Answered {
    settled_below: u64,
    answers: BTreeMap<u64, RegistryAnswer>,
}

fn size(entry: &Entry) -> usize {
    BYTES_PER_ENTRY + entry.key.len() + entry.value.len()
}

impl Table {
    /// The entries are given new versions.
    pub fn new(id: RegistryId, entries: Vec<Entry>) -> Self {
        let mut table = Self { last_version: u64::from(id.generation) << GENERATION_SHIFT, ..Self::default() };
        for entry in entries {
            table.last_version += 1;
            table.entries.insert(entry.key.clone(), Entry { version: table.last_version, ..entry });
        }
        table.bytes = table.entries.values().map(size).sum();
        table
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn into_entries(self) -> Vec<Entry> {
        self.entries.into_values().collect()
    }

    pub fn callers(&self) -> impl Iterator<Item = NodeId> {
        self.callers.iter().filter(|(_, it)| it.settled_below < u64::MAX).map(|(&node, _)| node)
    }

    /// Returns the answer to a call, with its node and its number, if `answers` is set. Only the leader answers.
    pub fn apply(&mut self, command: Command, answers: bool) -> Option<(NodeId, u64, RegistryAnswer)> {
        match command {
            Command::Call(node, call) if self.phase == Phase::Open && (answers || call.call.is_write()) => {
                let number = call.number;
                return self.answer(node, call).filter(|_| answers).map(|answer| (node, number, answer));
            }
            Command::Open => self.phase = self.phase.max(Phase::Open),
            Command::Retire if self.is_empty() => self.phase = Phase::Retired,
            Command::ForgetCaller(node) => {
                self.callers.insert(node, Answered { settled_below: u64::MAX, answers: BTreeMap::new() });
                self.dead_callers.push_back(node);
                let excess = self.dead_callers.len().saturating_sub(DEAD_CALLERS_KEPT);
                self.dead_callers.drain(..excess).for_each(|node| _ = self.callers.remove(&node));
            }
            Command::Call(..) | Command::Retire => {}
        }
        None
    }

    fn answer(
        &mut self,
        node: NodeId,
        NumberedCall { number, settled_below, call }: NumberedCall,
    ) -> Option<RegistryAnswer> {
        let caller = self.callers.entry(node).or_default();
        caller.settled_below = caller.settled_below.max(settled_below);
        caller.answers = caller.answers.split_off(&caller.settled_below);
        if number < caller.settled_below || caller.answers.contains_key(&number) {
            return caller.answers.get(&number).cloned();
        }
        Some(match call {
            RegistryCall::Get { key } => Ok(RegistryReply::Entries(Vec::from_iter(self.entries.get(&key).cloned()))),
            RegistryCall::Probe => Ok(RegistryReply::Entries(Vec::new())),
            RegistryCall::List { prefix } => {
                let matching = self.entries.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix));
                Ok(RegistryReply::Entries(matching.map(|(_, entry)| entry.clone()).collect()))
            }
            RegistryCall::Write { key, expected, value } => {
                let answer = self.write(key, expected, value);
                self.callers.entry(node).or_default().answers.insert(number, answer.clone());
                answer
            }
        })
    }

    fn write(&mut self, key: String, expected: Version, value: Option<Vec<u8>>) -> RegistryAnswer {
        let (old, version) = (self.entries.get(&key), self.last_version + 1);
        if old.map_or(ABSENT, |it| it.version) != expected {
            return Ok(RegistryReply::Conflict(old.cloned()));
        }
        let new = value.map(|value| Entry { key: key.clone(), version, value });
        let bytes = self.bytes - old.map_or(0, size) + new.as_ref().map_or(0, size);
        if bytes > CAPACITY.max(self.bytes) {
            return Err(RegistryError::Full);
        }
        (self.bytes, self.last_version) = (bytes, version);
        match new {
            Some(entry) => self.entries.insert(key, entry),
            None => self.entries.remove(&key),
        };
        Ok(RegistryReply::Written(version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::testing::node;
    use crate::protocol::registry::LARGEST_VALUE;

    fn write(table: &mut Table, number: u64, key: &str, expected: Version, value: Option<&[u8]>) -> RegistryAnswer {
        let call = RegistryCall::Write { key: key.to_owned(), expected, value: value.map(Vec::from) };
        table.answer(node(1), NumberedCall { number, settled_below: 0, call }).expect("the call is not settled")
    }

    #[test]
    fn a_write_that_arrives_again_does_not_bring_back_a_deleted_name() {
        let mut table = Table::default();
        assert_eq!(write(&mut table, 1, "a", ABSENT, Some(b"x")), Ok(RegistryReply::Written(1)));
        assert_eq!(write(&mut table, 2, "a", 1, None), Ok(RegistryReply::Written(2)));
        assert_eq!(write(&mut table, 1, "a", ABSENT, Some(b"x")), Ok(RegistryReply::Written(1)));
        assert!(table.is_empty());
    }

    #[test]
    fn a_full_table_refuses_only_what_would_make_it_grow() {
        let (mut table, value) = (Table::default(), vec![0; LARGEST_VALUE]);
        let stored = (0..1000).take_while(|&it| write(&mut table, it, &it.to_string(), ABSENT, Some(&value)).is_ok());
        assert_eq!(stored.count(), CAPACITY / LARGEST_VALUE - 1);
        assert_eq!(write(&mut table, 1000, "more", ABSENT, Some(&value)), Err(RegistryError::Full));
        assert!(matches!(write(&mut table, 1001, "0", 1, Some(&value)), Ok(RegistryReply::Written(_))));
        assert!(matches!(write(&mut table, 1002, "1", 2, None), Ok(RegistryReply::Written(_))));
        assert!(matches!(write(&mut table, 1003, "more", ABSENT, Some(&value)), Ok(RegistryReply::Written(_))));
    }
}
