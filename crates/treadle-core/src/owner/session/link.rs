//! The state of the one link between this process and its node, and this process's failure detector for that node.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use crate::protocol::member::{Health, health_after};
use crate::protocol::time::Time;
use crate::protocol::timing::{GIVE_UP_AFTER, HEARTBEAT_INTERVAL, SUSPECT_AFTER, SUSPECT_AT_THE_LATEST};

/// Borrowers are included in one of this many watch requests.
const WATCH_BORROWERS_EVERY: u64 = 64;

/// Whether a remote driver's round trips take so long that the news of a loss would come too late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lag {
    None,
    /// The driver's requests are queued behind its own large upload, which does not hold up what the node sends.
    BehindUpload,
    Unexplained,
}

#[derive(Debug, Default)]
pub(super) struct Link {
    is_broken: bool,
    /// Whether the node was degraded when it last asked its drivers to move.
    is_node_degraded: bool,
    /// What the node's latest health report says of this process itself, unless that is healthy.
    own_health: Option<Health>,
    /// The cluster has ended this driver's job, so no node will accept the driver.
    has_job_ended: bool,
    /// The driver has asked for its job to end.
    has_said_goodbye: bool,
    /// When the oldest watch request that the node has not answered was sent.
    unanswered_since: Option<Time>,
    heard_at: Time,
    /// When each of a remote driver's watch requests was sent whose own report has yet to arrive, oldest first.
    round_trips: VecDeque<Time>,
    /// If an earlier link was lossy and this one has yet to bring a report, when the driver began to wait for one.
    unreported_since: Option<Time>,
    /// Until this time, the driver's own upload explained why its requests were held up.
    lag_excused_until: Time,
    keep_alive_sent_at: Time,
    watch_request_sent_at: Option<Time>,
    watch_requests: u64,
}

impl Link {
    pub fn health(&self, now: Time) -> Health {
        // Other frames from the node postpone suspicion, because the node's answer may be queued behind them.
        let silence = self.silence(now);
        let is_unheard = silence.min(now - self.heard_at) >= SUSPECT_AFTER;
        match health_after(silence) {
            _ if self.has_job_ended => Health::GivenUp,
            Health::Healthy if is_unheard || self.is_broken => Health::Suspect,
            health => health,
        }
    }

    fn silence(&self, now: Time) -> Duration {
        self.unanswered_since.map(|since| now - since).unwrap_or_default()
    }

    /// Bytes that arrive show that the link is alive, but not that they are recent, since a proxy may have buffered them.
    /// Health reports also overtake other messages, so on a lossy link the node times those, and gives up on the driver.
    pub fn lag(&self, now: Time, is_lossy: bool) -> Lag {
        match self.report_awaited_since().filter(|&since| now - since >= GIVE_UP_AFTER) {
            _ if is_lossy && self.own_health == Some(Health::GivenUp) => Lag::Unexplained,
            None => Lag::None,
            Some(_) if !is_lossy && now - self.lag_excused_until < GIVE_UP_AFTER => Lag::BehindUpload,
            Some(_) => Lag::Unexplained,
        }
    }

    pub fn report_awaited_since(&self) -> Option<Time> {
        self.unreported_since.or(self.round_trips.front().copied())
    }

    pub fn set_own_health(&mut self, health: Option<Health>) {
        self.own_health = health;
    }

    pub fn is_suspected_by_node(&self) -> bool {
        self.own_health >= Some(Health::Suspect)
    }

    pub fn begin_round_trip(&mut self, now: Time) {
        if !self.is_broken {
            self.round_trips.push_back(now);
        }
    }

    /// The node answers every watch request, in order.
    pub fn end_round_trip(&mut self) {
        self.round_trips.pop_front();
        self.unreported_since = None;
    }

    pub fn excuse_lag(&mut self, now: Time) {
        self.lag_excused_until = now;
    }

    pub fn unanswered_since(&self) -> Option<Time> {
        self.unanswered_since
    }

    pub fn node_hears_us(&self, now: Time) -> bool {
        self.silence(now) < SUSPECT_AFTER
    }

    /// Whether the link is open, and has been silent for no longer than heavy packet loss would explain.
    pub fn may_only_be_lossy(&self, now: Time) -> bool {
        !self.is_broken && self.silence(now) < SUSPECT_AT_THE_LATEST
    }

    pub fn has_long_been_silent(&self, now: Time) -> bool {
        self.silence(now) >= SUSPECT_AT_THE_LATEST
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    pub fn is_node_degraded(&self) -> bool {
        self.is_node_degraded
    }

    pub fn has_job_ended(&self) -> bool {
        self.has_job_ended
    }

    pub fn set_node_degraded(&mut self, is_degraded: bool) {
        self.is_node_degraded = is_degraded;
    }

    pub fn on_broken(&mut self, now: Time) {
        self.is_broken = true;
        self.expect_answer(now);
    }

    pub fn on_goodbye_sent(&mut self) {
        self.has_said_goodbye = true;
    }

    /// Forgets what was known of the old link. A dial may have been under way as the driver said goodbye. Packet loss is most
    /// likely near the driver, so the lag of a lossy link goes on, but leaves the new one time for a round trip.
    pub fn on_replaced(&mut self, now: Time, was_lossy: bool) {
        let earliest = now.earlier_by(GIVE_UP_AFTER - SUSPECT_AFTER);
        let unreported_since = self.report_awaited_since().filter(|_| was_lossy).map(|since| since.max(earliest));
        *self = Self { has_said_goodbye: self.has_said_goodbye, unreported_since, ..Self::default() };
    }

    /// Returns whether the end of the job is news, and the driver did not ask for it.
    pub fn on_job_ended(&mut self) -> bool {
        !mem::replace(&mut self.has_job_ended, true) && !self.has_said_goodbye
    }

    /// Returns whether the link's health may have changed.
    pub fn on_sign_of_life(&mut self, now: Time, is_answer: bool) -> bool {
        let is_relevant = !self.is_broken && self.unanswered_since.is_some();
        if is_relevant {
            self.heard_at = now;
            self.unanswered_since.take_if(|_| is_answer);
        }
        is_relevant
    }

    /// Returns whether a keep-alive is due. If it is, it is counted as sent.
    pub fn take_keep_alive_turn(&mut self, now: Time, is_ping: bool) -> bool {
        let is_due = is_ping || now - self.keep_alive_sent_at >= HEARTBEAT_INTERVAL;
        if is_due {
            self.keep_alive_sent_at = now;
        }
        is_due
    }

    pub fn is_watch_request_due(&self, now: Time) -> bool {
        self.watch_request_sent_at.is_none_or(|at| now - at >= HEARTBEAT_INTERVAL)
    }

    /// Returns whether this watch request should include the borrowers.
    pub fn count_watch_request(&mut self, now: Time) -> bool {
        self.watch_request_sent_at = Some(now);
        self.watch_requests += 1;
        self.watch_requests.is_multiple_of(WATCH_BORROWERS_EVERY)
    }

    pub fn expect_answer(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }
}
