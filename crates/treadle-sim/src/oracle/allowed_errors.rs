//! The complete list of reasons for which a program may be given an error although it did nothing wrong.
//!
//! Each variant is one clause of the list of exceptions in `docs/promises.md`. The oracle accepts an error only by
//! naming one of them. It also counts how often each is used, so that a search shows a clause that hides too much.

use std::fmt;
use std::ops::AddAssign;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AllowedError {
    /// Lost for good (a): every copy was destroyed or damaged before a repair was due.
    DestroyedBeforeRepairWasDue,
    /// Lost for good (b): the user asked for one copy.
    OneCopyByChoice,
    /// Lost for good (b): there was one copy because no second node could be reached.
    NoSecondNode,
    /// Lost for good (c): the driver exited, or was silent to every node for an hour.
    JobEnded,
    /// Lost for good (d): the owner died, and no living caller had acknowledged the record.
    OwnerDiedWithoutHeir,
    /// Not final: a partition, packet loss or a pause keeps the reader from reaching the owner.
    OwnerOutOfReach,
    /// Not final: a partition, packet loss, a pause or a failing disk keeps every copy out of reach.
    CopiesOutOfReach,
    /// Not final: the generator that must yield the object is out of reach, and no retry has repeated its items.
    GeneratorOutOfReach,
    /// Not final: the object is being computed again, and the rerun is slow.
    SlowRerun,
    /// A task with no retry left failed, because its process died or was given up on, or its code met a lost error.
    NoRetryLeft,
    /// An actor's call was in flight when the actor's process died or was given up on.
    ActorCallInFlight,
    /// An actor's state died with its process or its owner.
    ActorStateHasNoCopy,
    /// Memory and disk were exhausted.
    NoRoom,
    /// A job waited in vain, for the stated time, for room that idle jobs held or that the cluster did not have.
    RoomRefused,
    /// A borrower was silent to the owner for an hour.
    BorrowerSilentForAnHour,
}

impl AllowedError {
    const ALL: [Self; 15] = [
        Self::DestroyedBeforeRepairWasDue,
        Self::OneCopyByChoice,
        Self::NoSecondNode,
        Self::JobEnded,
        Self::OwnerDiedWithoutHeir,
        Self::OwnerOutOfReach,
        Self::CopiesOutOfReach,
        Self::GeneratorOutOfReach,
        Self::SlowRerun,
        Self::NoRetryLeft,
        Self::ActorCallInFlight,
        Self::ActorStateHasNoCopy,
        Self::NoRoom,
        Self::RoomRefused,
        Self::BorrowerSilentForAnHour,
    ];

    /// Whether the error may last. If not, the object must be readable again once every fault has healed.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::OwnerOutOfReach | Self::CopiesOutOfReach | Self::GeneratorOutOfReach | Self::SlowRerun)
    }
}

/// How many errors were accepted for each reason.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct AllowedErrorCounts([u64; AllowedError::ALL.len()]);

impl AllowedErrorCounts {
    pub(super) fn count(&mut self, allowed_error: AllowedError) {
        self.0[allowed_error as usize] += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = (AllowedError, u64)> {
        AllowedError::ALL.into_iter().map(|allowed_error| (allowed_error, self.0[allowed_error as usize]))
    }
}

impl AddAssign for AllowedErrorCounts {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, more)| *total += more);
    }
}

impl fmt::Debug for AllowedErrorCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().filter(|&(_, count)| count > 0)).finish()
    }
}
