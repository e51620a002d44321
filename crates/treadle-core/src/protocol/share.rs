//! What a job is entitled to when jobs compete: users get equal shares, and a user's share is divided among that user's
//! jobs in proportion to their priorities. So no priority, and no number of jobs, takes anything from another user.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Map;

/// The weights of competing jobs add up to this, but for rounding.
pub const TOTAL_WEIGHT: u64 = 1 << 24;
const HUNDREDTHS: f64 = 100.0;

/// Stands for a user's name. Users name themselves, so this is no credential.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserId(u64);

impl UserId {
    pub fn of(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()))
    }
}

/// A job's weight among its user's jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Priority(u16);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a priority must be a number from 0.01 to 100, not {0:?}")]
pub struct BadPriority(String);

impl Priority {
    /// This is never zero, whatever was decoded.
    pub fn hundredths(self) -> u64 {
        self.0.max(1).into()
    }

    pub fn as_f64(self) -> f64 {
        self.hundredths() as f64 / HUNDREDTHS
    }
}

impl Default for Priority {
    fn default() -> Self {
        Self(HUNDREDTHS as u16)
    }
}

impl FromStr for Priority {
    type Err = BadPriority;

    fn from_str(text: &str) -> Result<Self, BadPriority> {
        let number = text.parse::<f64>().ok().filter(|number| (0.01..=100.0).contains(number));
        number.map(|number| Self((number * HUNDREDTHS).round() as u16)).ok_or_else(|| BadPriority(text.to_owned()))
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_f64().fmt(formatter)
    }
}

/// All that decides a job's share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub user: UserId,
    pub priority: Priority,
}

/// Returns the weight of each of the competing jobs, in their order. No weight is zero.
pub fn weights(claims: &[Claim]) -> Vec<u64> {
    let mut priorities = Map::<UserId, u64>::default();
    claims.iter().for_each(|claim| *priorities.entry(claim.user).or_default() += claim.priority.hundredths());
    let users = priorities.len() as u64;
    claims.iter().map(|it| (TOTAL_WEIGHT * it.priority.hundredths() / (priorities[&it.user] * users)).max(1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn users_share_equally_and_priorities_divide_only_their_own_users_share() {
        let claim = |user, priority: &str| Claim { user: UserId::of(user), priority: priority.parse().unwrap() };
        let claims = [claim("ann", "0.01"), claim("bob", "75"), claim("bob", "25")];
        assert_eq!(weights(&claims), [4, 3, 1].map(|eighths| eighths * TOTAL_WEIGHT / 8));
    }

    #[test]
    fn a_priority_is_a_number_within_its_range() {
        assert!(["0", "-1", "101", "nan", "inf", "high", ""].iter().all(|text| text.parse::<Priority>().is_err()));
        assert_eq!("0.29".parse::<Priority>().unwrap().to_string(), "0.29");
        assert_eq!("1".parse(), Ok(Priority::default()));
    }
}
