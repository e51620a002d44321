//! Decides whether a remote driver's link is lossy, which tells a fault from a link that is merely slow.
//!
//! A transfer over a slow link may take any time. Over a lossy link it may not, because its waiter has been promised an
//! answer. The verdict outlasts a move to another node, since the loss is most likely near the driver.

use std::mem;
use std::time::Duration;

use crate::protocol::link_quality::DriverLinkSample;
use crate::protocol::time::Time;
use crate::protocol::timing::{JUDGE_DRIVER_LINK_OVER, LOSS_DEADLINE, LOSSY_LINK_BELIEVED_FOR};

#[derive(Debug, Default)]
pub(super) struct PacketLoss {
    /// The sum of the samples that have not been judged yet.
    unjudged: DriverLinkSample,
    /// When the link began to be lossy, and when it was last seen to be.
    episode: Option<(Time, Time)>,
    /// The start of the latest episode in which the driver has tried another node.
    tried_to_escape: Option<Time>,
}

impl PacketLoss {
    pub fn add(&mut self, now: Time, sample: DriverLinkSample) {
        self.unjudged = self.unjudged.followed_by(sample);
        if self.unjudged.period < JUDGE_DRIVER_LINK_OVER {
            return;
        }
        let judged = mem::take(&mut self.unjudged);
        if judged.is_lossy() {
            let since = self.current_episode(now).map_or(now.earlier_by(judged.period), |(since, _)| since);
            self.episode = Some((since, now));
        }
    }

    /// A silence may have other causes, so it begins no episode. It does show that one is not over.
    pub fn on_silence(&mut self, now: Time) {
        self.episode = self.current_episode(now).map(|(since, _)| (since, now));
    }

    fn current_episode(&self, now: Time) -> Option<(Time, Time)> {
        self.episode.filter(|&(_, seen_at)| now - seen_at < LOSSY_LINK_BELIEVED_FOR)
    }

    pub fn is_lossy(&self, now: Time) -> bool {
        self.current_episode(now).is_some()
    }

    /// Returns whether the link is lossy, and the driver has yet to try another node. If so, the try is counted as made. One try
    /// shows whose the loss is, and each further move would only begin the driver's transfers again.
    pub fn take_turn_to_escape(&mut self, now: Time) -> bool {
        self.current_episode(now).is_some_and(|(since, _)| self.tried_to_escape.replace(since) != Some(since))
    }

    pub fn lossy_for(&self, now: Time) -> Option<Duration> {
        self.current_episode(now).map(|(since, _)| now - since)
    }

    /// Returns when the link was last seen to be lossy, if it still counts as lossy and had by then been so for `LOSS_DEADLINE`.
    pub fn long_loss_seen_at(&self, now: Time) -> Option<Time> {
        self.current_episode(now)
            .filter(|&(since, seen_at)| seen_at - since >= LOSS_DEADLINE)
            .map(|(_, seen_at)| seen_at)
    }
}
