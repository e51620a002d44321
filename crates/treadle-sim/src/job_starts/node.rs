//! A daemon around one [`Arbiter`], with its view of the membership, its commands and the jobs for which it stands by.

use std::collections::VecDeque;
use std::time::Duration;

use treadle_core::Map;
use treadle_core::job_starts::{Arbiter, Duty, Outcome, Request};
use treadle_core::protocol::ids::{JobId, NodeId, OwnerId};
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_core::protocol::time::Time;

/// This stands for the hour after which a silent node is no longer listed.
const EXPIRY: Duration = Duration::from_secs(75);

#[derive(Debug)]
pub struct Node {
    pub id: NodeId,
    pub machine: usize,
    pub arbiter: Arbiter,
    pub is_alive: bool,
    pub is_draining: bool,
    pub has_drained: bool,
    pub has_saved: bool,
    pub paused_until: Time,
    /// Each member's status, and when it was last heard.
    pub view: Map<NodeId, (MemberStatus, Time)>,
    pub claims: Map<JobId, Request>,
    pub commands: Map<JobId, Command>,
    pub standing_by: Map<JobId, Request>,
    /// Each worker with its life, the oldest first.
    pub workers: VecDeque<(OwnerId, JobId)>,
    ids: u32,
}

#[derive(Debug)]
pub struct Command {
    pub job: JobId,
    pub lease_ends_at: Time,
    pub is_done_at: Time,
    pub outcome: Outcome,
    pub has_exited: bool,
}

impl Node {
    pub fn new(id: NodeId, machine: usize, address: String) -> Self {
        let (is_draining, has_drained, paused_until, claims, commands, standing_by, ids) = Default::default();
        let (arbiter, view) = (Arbiter::new(id, address, true), Map::from_iter([(id, (MemberStatus::Alive, Time(0)))]));
        Self {
            id,
            machine,
            arbiter,
            is_alive: true,
            has_saved: false,
            is_draining,
            has_drained,
            paused_until,
            view,
            claims,
            commands,
            standing_by,
            workers: VecDeque::new(),
            ids,
        }
    }

    pub fn is_running(&self, now: Time) -> bool {
        self.is_alive && now >= self.paused_until
    }

    pub fn new_id(&mut self) -> JobId {
        self.ids += 1;
        JobId { driver: OwnerId::driver(self.id, self.ids) }
    }

    pub fn claim(&mut self, now: Time, request: Request) {
        let life = self.new_id();
        self.claims.insert(life, request);
        self.arbiter.claim(now, life, request);
    }

    pub fn observe(&mut self, now: Time, has_drained: impl Fn(NodeId) -> bool) {
        let state = |(&id, &(status, _)): (&NodeId, &(MemberStatus, Time))| {
            let incarnation = if has_drained(id) { MemberState::FIRST_DRAINED_INCARNATION } else { 0 };
            MemberState::new(Member::sample(id), incarnation, status)
        };
        let listed = self.view.iter().filter(|(_, (status, at))| *status != MemberStatus::Silent || now - *at < EXPIRY);
        self.arbiter.observe(now, &Vec::from_iter(listed.map(state)));
    }

    pub fn do_duties(&mut self, now: Time) {
        for (job, request) in self.standing_by.clone() {
            match self.arbiter.duty(request.subject, job) {
                Duty::Claim if !self.is_draining && self.claims.values().all(|it| it.job != job) => {
                    self.claim(now, request)
                }
                Duty::Retire => self.retire(job),
                Duty::Claim | Duty::Wait => {}
            }
        }
    }

    pub fn retire(&mut self, job: JobId) {
        self.standing_by.remove(&job);
        self.arbiter.set_standing_by(job, false);
    }
}
