//! Notes when refs reached this process, while one of its registrations waits for a silent owner.
//!
//! A ref that was registered before something arrived did not come from it. So that thing's release need not wait for the
//! registration, which the ref's real source still covers. Whatever has no note here may be the source of any ref.

use std::collections::VecDeque;

use crate::Map;
use crate::protocol::ids::{AttemptId, RecordId};
use crate::protocol::message::RequestId;

/// Nothing says that an attempt's owner will never ask about its arguments, so only the latest attempts are remembered.
const MAX_ATTEMPTS: usize = 1 << 17;

/// The last request that this process had sent when something arrived, if that is known.
pub type Arrival = Option<RequestId>;

#[derive(Debug, Default)]
pub struct Arrivals {
    records: Map<RecordId, RequestId>,
    attempts: Map<AttemptId, RequestId>,
    attempts_by_age: VecDeque<AttemptId>,
}

impl Arrivals {
    pub fn add_record(&mut self, id: RecordId, after: RequestId) {
        self.records.insert(id, after);
    }

    pub fn remove_record(&mut self, id: RecordId) {
        self.records.remove(&id);
    }

    pub fn of_record(&self, id: RecordId) -> Arrival {
        self.records.get(&id).copied()
    }

    pub fn add_attempt(&mut self, id: AttemptId, after: RequestId) {
        self.attempts.entry(id).or_insert(after);
        self.attempts_by_age.push_back(id);
        if self.attempts_by_age.len() > MAX_ATTEMPTS
            && let Some(oldest) = self.attempts_by_age.pop_front()
        {
            self.attempts.remove(&oldest);
        }
    }

    pub fn of_attempt(&self, id: AttemptId) -> Arrival {
        self.attempts.get(&id).copied()
    }
}
