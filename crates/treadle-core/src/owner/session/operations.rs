//! The calls that could not be answered at once. The core never calls back. It wakes an operation, and the caller then
//! asks for the answer.
//!
//! This table knows only which operations are open, and their answers. What an unanswered operation waits for is kept by
//! the component that opened it.

use crate::owner::types::Answer;
use crate::protocol::ids::{OperationId, OwnerId};
use crate::{Map, Set};

#[derive(Debug, Default)]
pub(super) struct Operations {
    /// Each open operation, with its answer once it has one.
    open: Map<OperationId, Option<Answer>>,
    /// The open operations that can end although some record that they wait for stays pending.
    with_way_out: Set<OperationId>,
    /// The unanswered operations that are questions to a process, each with that process.
    asked: Map<OperationId, OwnerId>,
    opened: u64,
    small_opened: u32,
}

impl Operations {
    pub fn open(&mut self) -> OperationId {
        self.opened += 1;
        // The ids that fit in 32 bits are left for `open_small`.
        self.insert(OperationId(u64::from(u32::MAX) + self.opened))
    }

    pub fn open_small(&mut self) -> OperationId {
        self.small_opened = self.small_opened.wrapping_add(1);
        self.insert(OperationId(self.small_opened.into()))
    }

    pub fn open_question(&mut self, process: OwnerId) -> OperationId {
        let operation = self.open();
        self.asked.insert(operation, process);
        operation
    }

    pub fn questions(&self) -> impl Iterator<Item = (OperationId, OwnerId)> {
        self.asked.iter().map(|(&operation, &process)| (operation, process))
    }

    fn insert(&mut self, operation: OperationId) -> OperationId {
        self.open.insert(operation, None);
        operation
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_open(&self, operation: OperationId) -> bool {
        self.open.contains_key(&operation)
    }

    pub fn note_way_out(&mut self, operation: OperationId) {
        if self.is_open(operation) {
            self.with_way_out.insert(operation);
        }
    }

    pub fn has_way_out(&self, operation: OperationId) -> bool {
        self.with_way_out.contains(&operation)
    }

    pub fn is_unanswered(&self, operation: OperationId) -> bool {
        matches!(self.open.get(&operation), Some(None))
    }

    /// Returns whether the operation is open.
    pub fn set_answer(&mut self, operation: OperationId, answer: Answer) -> bool {
        self.asked.remove(&operation);
        self.open.get_mut(&operation).map(|slot| *slot = Some(answer)).is_some()
    }

    pub fn take_answer(&mut self, operation: OperationId) -> Option<Answer> {
        let answer = self.open.get_mut(&operation)?.take()?;
        self.close(operation);
        Some(answer)
    }

    /// Returns whether the operation was open.
    pub fn close(&mut self, operation: OperationId) -> bool {
        self.with_way_out.remove(&operation);
        self.asked.remove(&operation);
        self.open.remove(&operation).is_some()
    }
}
