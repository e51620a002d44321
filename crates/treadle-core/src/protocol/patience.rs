//! How long a job's waiters sit out errors that are not final.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// With patience, a script outlasts a wave of failures with no loop of its own round each `get`. There is none by default,
/// because a waiter is promised an answer within 30 s. Give it to jobs that nobody watches. See journal/patience.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patience(pub Duration);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("patience must be a number of seconds that is not negative, or inf, not {0:?}")]
pub struct BadPatience(String);

impl FromStr for Patience {
    type Err = BadPatience;

    fn from_str(text: &str) -> Result<Self, BadPatience> {
        let seconds = text.parse::<f64>().ok().filter(|seconds| *seconds >= 0.0);
        let duration = seconds.map(|seconds| Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX));
        duration.map(Self).ok_or_else(|| BadPatience(text.to_owned()))
    }
}

impl fmt::Display for Patience {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (if self.0 == Duration::MAX { f64::INFINITY } else { self.0.as_secs_f64() }).fmt(formatter)
    }
}
