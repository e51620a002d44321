//! A *deposit* is a payload of any size that crosses a Unix link ahead of its frame, in *steps* through a few pages of the
//! sender's arena. The receiver copies each step to the payload's buffer, and the frame then only names the deposit.
//!
//! A sender that has no room for a step asks for a receipt, which the receiver sends once it has copied all the earlier steps. The
//! receipt only wakes the sender, which can see for itself when there is room. A sender waits only between frames, where it can
//! still send receipts of its own, so two ends cannot wait for each other. `journal/deposits.md` has the measurements.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use treadle_core::Map;

use super::{LONGEST_ATTACHMENT, NOTICE_MARKER, PREFIX_BYTES};
use crate::error::{Error, Result};
use crate::memory::{self, Buffer};

pub(super) const NOTICE_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DepositId(pub(super) u32);

/// What one end tells the other between two frames.
#[derive(Clone, Copy, Debug)]
pub(super) enum Notice {
    Open {
        id: DepositId,
        len: usize,
    },
    /// The deposit's next bytes are in the block at this offset.
    Step {
        id: DepositId,
        len: usize,
        offset: usize,
    },
    /// No later frame names the deposit.
    Forget(DepositId),
    AskForReceipt,
    Receipt,
}

impl Notice {
    pub fn to_bytes(self) -> [u8; PREFIX_BYTES + NOTICE_BYTES] {
        let (kind, DepositId(id), len, offset) = match self {
            Self::Open { id, len } => (0, id, len, 0),
            Self::Step { id, len, offset } => (1, id, len, offset),
            Self::Forget(id) => (2, id, 0, 0),
            Self::AskForReceipt => (3, DepositId(0), 0, 0),
            Self::Receipt => (4, DepositId(0), 0, 0),
        };
        let words = [u64::from_le_bytes(NOTICE_MARKER), u64::from(id) << 32 | kind, len as u64, offset as u64];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("a marker and a notice are four words")
    }

    /// Returns whether these bytes, which follow a frame or a notice, are sure to begin with a step's notice.
    pub fn is_step_next(bytes: &[u8]) -> bool {
        let notice = bytes.strip_prefix(&NOTICE_MARKER).and_then(|rest| rest.get(..NOTICE_BYTES));
        notice.is_some_and(|notice| matches!(Self::parse(notice), Ok(Self::Step { .. })))
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let &[first, len, offset] = bytes.as_chunks().0 else { unreachable!("the reader took a notice's length") };
        let [first, len, offset] = [first, len, offset].map(u64::from_le_bytes);
        let id = DepositId((first >> 32) as u32);
        Ok(match (first as u32, len) {
            (0, 1..=LONGEST_ATTACHMENT) => Self::Open { id, len: len as usize },
            (1, 1..=LONGEST_ATTACHMENT) => Self::Step { id, len: len as usize, offset: offset as usize },
            (2, 0) => Self::Forget(id),
            (3, 0) => Self::AskForReceipt,
            (4, 0) => Self::Receipt,
            _ => return Err(Error::BadFrame("a notice is of no known kind, or has an impossible length")),
        })
    }
}

/// The receiver's deposits.
#[derive(Debug, Default)]
pub(crate) struct Deposits {
    by_id: Map<DepositId, Deposit>,
    /// The steps that have arrived and have yet to be copied.
    steps: VecDeque<(DepositId, Bytes)>,
}

#[derive(Debug)]
enum Deposit {
    Filling { buffer: Buffer, filled: usize },
    Whole(Bytes),
}

impl Deposits {
    pub fn open(&mut self, id: DepositId, len: usize) -> Result<()> {
        self.by_id.insert(id, Deposit::Filling { buffer: Buffer::private(len)?, filled: 0 });
        Ok(())
    }

    pub fn add_step(&mut self, id: DepositId, step: Bytes) {
        self.steps.push_back((id, step));
    }

    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    pub fn copy_all_steps(mut self) -> Result<Self> {
        while self.has_steps() {
            self.copy_step()?;
        }
        Ok(self)
    }

    pub fn copy_step(&mut self) -> Result<()> {
        let Some((id, step)) = self.steps.pop_front() else { return Ok(()) };
        match self.by_id.remove(&id) {
            Some(Deposit::Filling { mut buffer, filled }) if filled + step.len() <= buffer.len() => {
                buffer.write_at(filled, &step);
                let filled = filled + step.len();
                let is_whole = filled == buffer.len();
                self.by_id.insert(
                    id,
                    if is_whole { Deposit::Whole(buffer.freeze()) } else { Deposit::Filling { buffer, filled } },
                );
                Ok(())
            }
            _ => Err(Error::BadFrame("a step fits no deposit")),
        }
    }

    pub fn whole(&self, id: DepositId) -> Option<Bytes> {
        if let Deposit::Whole(bytes) = self.by_id.get(&id)? { Some(bytes.clone()) } else { None }
    }

    pub fn forget(&mut self, id: DepositId) {
        self.by_id.remove(&id);
    }

    pub fn is_any_filling(&self) -> bool {
        self.by_id.values().any(|deposit| matches!(deposit, Deposit::Filling { .. }))
    }
}

/// The deposits that the sender has written step by step, and so never had whole. A *stand-in* takes the place of each in the
/// sender's frames. The receiver keeps the deposit while the stand-in lives, so such a frame can be sent again like any other.
#[derive(Debug, Default)]
pub(super) struct StandIns(Vec<(Weak<Bytes>, DepositId)>);

struct StandIn(Arc<Bytes>);

impl AsRef<[u8]> for StandIn {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl StandIns {
    pub fn add(&mut self, id: DepositId, len: usize) -> std::io::Result<Bytes> {
        let blank = Arc::new(memory::blank(len)?);
        self.0.push((Arc::downgrade(&blank), id));
        Ok(Bytes::from_owner(StandIn(blank)))
    }

    pub fn deposit_of(&self, bytes: &[u8]) -> Option<DepositId> {
        let is_it = |blank: &Weak<Bytes>| blank.upgrade().is_some_and(|blank| blank.as_ptr() == bytes.as_ptr());
        self.0.iter().find(|(blank, _)| is_it(blank)).map(|&(_, id)| id)
    }

    pub fn take_dropped(&mut self) -> Option<DepositId> {
        self.0.extract_if(.., |(blank, _)| blank.strong_count() == 0).next().map(|(_, id)| id)
    }
}
