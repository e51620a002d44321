//! Moves a run through its phases, checks that each phase ends in time, and looks for leaks in the last two.

use std::time::Duration;

use treadle_core::Set;
use treadle_core::node::Event;
use treadle_core::owner::Census;
use treadle_core::protocol::ids::{JobId, NodeId, OwnerId};
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::FORGET_AFTER;

use super::daemon::Daemon;
use super::{SimEvent, World};
use crate::oracle::HEALING_TIME;
use crate::plan::Fault;

const FORMING_LIMIT: Duration = Duration::from_secs(10);
/// The time allowed for everything to be freed, which is enough for the grace periods of a chain of dead borrowers.
const CLEARING_LIMIT: Duration = Duration::from_secs(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The cluster is forming. This lasts until every node knows every other.
    Forming,
    /// Programs run and faults are injected, until the drivers have taken all their steps and the faults are over.
    Working,
    /// The drivers read every object that they still hold.
    Rereading,
    /// The drivers read again each object that gave a transient error.
    ReadingAgain,
    /// Every ref has been dropped. This lasts until no node or process keeps anything for them.
    Releasing {
        since: Time,
    },
    /// The drivers have exited. This lasts until no node or process keeps anything for their jobs.
    Leaving {
        since: Time,
    },
    Over,
}

/// The dead nodes whose deaths no node can prove. Silence alone never counts as death, so what their workers owned may
/// stay until the job ends, with everything that it refers to.
struct UnprovedDeaths {
    nodes: Vec<NodeId>,
    /// The drivers of the jobs whose other processes may keep records for a worker of one of those nodes.
    jobs: Set<OwnerId>,
}

impl World {
    /// Checks for missed repairs and overdue waiters, and moves on if the current phase has ended. It runs once a
    /// second.
    pub(super) fn inspect(&mut self) {
        let has_waiters = self.processes.values().any(|process| process.python.waiters().next().is_some());
        let is_busy =
            has_waiters || self.now() - self.oracle.last_activity < CLEARING_LIMIT || self.multi_step_faults > 0;
        if has_waiters || is_busy && !self.injected_faults.is_empty() {
            self.observe();
            let drivers = self.processes.iter().filter(|(id, _)| id.is_driver());
            for (&id, driver) in drivers {
                for object in driver.python.held_objects() {
                    self.oracle.check_is_repaired(id, object);
                    self.oracle.check_unreadable_replica_is_replaced(id, object);
                }
            }
        }
        self.oracle.awaited_by_tasks = self.processes.values().flat_map(|it| it.python.awaited_by_tasks()).collect();
        for (&id, process) in &self.processes {
            process.python.waiters().for_each(|waiter| self.oracle.check_not_overdue(id, waiter));
        }
        if has_waiters
            && self.oracle.time_since_faults_ended().min(self.now() - self.oracle.last_activity) > CLEARING_LIMIT
        {
            self.restart_vanished_nodes();
        }
        if let Some(next) = self.next_phase() {
            self.check_nobody_healthy_was_given_up_on();
            self.check_no_false_corruption();
            self.check_no_needless_speculation();
            self.note(format_args!("PHASE {next:?}"));
            self.phase = next;
            self.begin_phase();
        }
        self.budget.begin_second(self.is_waiting_out_the_hour(), self.daemons.len() + self.processes.len());
        self.event_queue.after(Duration::from_secs(1), SimEvent::Inspect);
    }

    /// Whether the run is waiting for `FORGET_AFTER`, the hour after which what a silent node kept alive is released.
    /// `is_clear` allows that wait only if some death is unproved.
    fn is_waiting_out_the_hour(&self) -> bool {
        let (Phase::Releasing { since } | Phase::Leaving { since }) = self.phase else { return false };
        self.now() - since.max(self.oracle.last_activity) >= CLEARING_LIMIT
    }

    fn next_phase(&mut self) -> Option<Phase> {
        let now = self.now();
        let idle = self.processes.iter().all(|(id, process)| !id.is_driver() || process.python.is_idle());
        match self.phase {
            Phase::Forming => {
                assert!(now - Time(0) < FORMING_LIMIT, "the cluster did not form");
                self.daemons.values().all(|daemon| self.knows_everyone(daemon)).then_some(Phase::Working)
            }
            Phase::Working if self.multi_step_faults > 0 => None,
            Phase::Working if idle && !self.plan.faults.is_empty() => {
                self.schedule_fault();
                None
            }
            Phase::Working => {
                (idle && self.oracle.time_since_faults_ended() > HEALING_TIME).then_some(Phase::Rereading)
            }
            // A transient error must give way to the value, so the drivers read again until they have the value.
            Phase::Rereading | Phase::ReadingAgain if idle && !self.oracle.to_read_again.is_empty() => {
                Some(Phase::ReadingAgain)
            }
            // In some runs the drivers exit without first dropping their refs.
            Phase::Rereading | Phase::ReadingAgain if idle && self.rng.one_in(4) => Some(Phase::Leaving { since: now }),
            Phase::Rereading | Phase::ReadingAgain => idle.then_some(Phase::Releasing { since: now }),
            Phase::Releasing { since } => self.is_clear(since).then_some(Phase::Leaving { since: now }),
            Phase::Leaving { since } => self.is_clear(since).then_some(Phase::Over),
            Phase::Over => None,
        }
    }

    fn begin_phase(&mut self) {
        if self.phase == Phase::Working {
            return (0..self.plan.drivers).for_each(|nth| self.start_driver(nth));
        }
        let unread = std::mem::take(&mut self.oracle.to_read_again);
        for id in self.processes.keys().copied().collect::<Vec<_>>() {
            let python = &mut self.processes.get_mut(&id).expect("it was just listed").python;
            match self.phase {
                Phase::Rereading if id.is_driver() => python.reread(|_| true),
                Phase::ReadingAgain if id.is_driver() => python.reread(|object| unread.contains(&object)),
                Phase::Leaving { .. } if id.is_driver() => python.exit(),
                _ => {}
            }
            self.wake_owner_soon(id);
        }
        self.oracle.is_releasing_refs |= matches!(self.phase, Phase::Releasing { .. });
    }

    fn check_nobody_healthy_was_given_up_on(&self) {
        for (id, daemon) in self.daemons.iter().filter(|_| self.oracle.all_have_been_in_touch()) {
            assert!(daemon.node.report().counters.peers_given_up == 0, "a healthy peer was given up on: by {id:?}");
        }
    }

    fn check_no_false_corruption(&self) {
        for (id, daemon) in self.daemons.iter().filter(|_| !self.injected_faults.contains(&Fault::FlipByte)) {
            assert!(
                daemon.node.report().counters.corrupt_copies == 0,
                "an intact replica was reported as corrupt: by {id:?}"
            );
        }
    }

    /// However long a task takes, it may get a speculative attempt only if its own machine has a fault.
    fn check_no_needless_speculation(&self) {
        let is_no_cause =
            self.injected_faults.iter().all(|fault| matches!(fault, Fault::SlowEveryNode | Fault::SlowLink));
        for (id, process) in self.processes.iter().filter(|_| is_no_cause) {
            assert!(
                process.owner.census().speculative_attempts == 0,
                "a task got a speculative attempt without cause: by {id:?}"
            );
        }
    }

    pub(super) fn knows_everyone(&self, daemon: &Daemon) -> bool {
        let membership = daemon.node.membership();
        let alive = |id| {
            membership
                .iter()
                .any(|member_state| member_state.member.id == id && member_state.status == MemberStatus::Alive)
        };
        daemon.joined && self.daemons.iter().all(|(&id, other)| other.is_draining() || alive(id))
    }

    /// Whether a node still lists a vanished node as a member. A silent node leaves the membership only after
    /// `FORGET_AFTER` (an hour), so this is checked only in the runs that must last that long anyway.
    fn lists_a_vanished_node(&self, daemon: &Daemon) -> bool {
        let has_vanished = |member_state: &MemberState| {
            member_state.status != MemberStatus::Dead && !self.daemons.contains_key(&member_state.member.id)
        };
        self.injected_faults.contains(&Fault::PowerOffForGood) && daemon.node.membership().iter().any(has_vanished)
    }

    fn is_clear(&mut self, since: Time) -> bool {
        let Some(leak) = self.find_leak() else { return true };
        let vanished = self.vanished_nodes();
        let unseen: Vec<OwnerId> = self.oracle.drivers_that_ended_unseen().collect();
        if self.is_waiting_out_the_hour() && !vanished.is_empty() {
            // A driver that ended unseen may be alive beside a vanished node, so its job ends when an operator stops it.
            for node in self.daemons.keys().copied().collect::<Vec<_>>() {
                unseen.iter().for_each(|&driver| self.tell(node, Event::StopJob(JobId { driver })));
            }
        }
        let some_death_is_unproved = !vanished.is_empty() || !unseen.is_empty();
        let limit = CLEARING_LIMIT + if some_death_is_unproved { FORGET_AFTER } else { Duration::ZERO };
        assert!(self.now() - since.max(self.oracle.last_activity) < limit, "{leak}, in {:?}", self.phase);
        false
    }

    /// Restarts the vanished nodes as an operator would, because a task that is pinned to a silent node waits without
    /// limit.
    fn restart_vanished_nodes(&mut self) {
        self.topology.heal_all();
        for node in self.vanished_nodes() {
            let site = self.site_of(node.into());
            if self.topology.listener(site) == Some(node) {
                self.start_node(site);
                self.oracle.active_until(self.now());
            }
        }
        self.oracle.last_activity = self.oracle.last_activity.max(self.now());
    }

    /// Returns the dead nodes whose deaths no node can prove.
    fn vanished_nodes(&self) -> Vec<NodeId> {
        let has_vanished = |&node: &NodeId| {
            let has_no_successor = self.topology.listener(self.site_of(node.into())) == Some(node);
            // A node that died as it joined may be known only to a driver, and then no node has an address to try.
            let is_unheard_of = self.daemons.values().all(|daemon| daemon.node.member(node).is_none());
            !self.daemons.contains_key(&node) && (is_unheard_of || has_no_successor && !self.plan.loopback)
        };
        self.oracle.nodes().filter(has_vanished).collect()
    }

    fn find_leak(&self) -> Option<String> {
        let jobs_are_over = matches!(self.phase, Phase::Leaving { .. });
        let vanished = if jobs_are_over { Vec::new() } else { self.vanished_nodes() };
        let unproved = UnprovedDeaths { jobs: self.oracle.jobs_that_depend_on(&vanished), nodes: vanished };
        let in_a_process = self.processes.iter().find_map(|(id, process)| {
            let census @ Census {
                owned_records,
                borrowed_records,
                input_lists,
                in_transit_pins,
                operations,
                backlog_bytes,
                ..
            } = process.owner.census();
            if jobs_are_over {
                return process.owner.job().map(|_| format!("a process outlived its job: {id:?}"));
            }
            let for_records = owned_records
                + borrowed_records
                + census.standby_records
                + census.inherited_tasks
                + input_lists
                + in_transit_pins
                + backlog_bytes;
            let kept = operations + if self.may_keep_records(*id, &unproved) { 0 } else { for_records };
            // A driver may have been told that its job has ended, or may have outlived every node that it knew of.
            let has_a_cluster =
                self.oracle.is_alive((*id).into()) && self.daemons.contains_key(&process.owner.node().id);
            (kept > 0 && has_a_cluster).then(|| format!("an owner leaked: {id:?} {census:?}"))
        });
        in_a_process
            .or_else(|| self.daemons.values().find_map(|daemon| self.find_leak_in(daemon, jobs_are_over, &unproved)))
    }

    fn may_keep_records(&self, owner: OwnerId, unproved: &UnprovedDeaths) -> bool {
        !owner.is_driver() && unproved.nodes.contains(&owner.home)
            || self.oracle.driver_of(owner).is_some_and(|driver| unproved.jobs.contains(&driver))
    }

    fn find_leak_in(&self, daemon: &Daemon, jobs_are_over: bool, unproved: &UnprovedDeaths) -> Option<String> {
        let (id, report) = (daemon.member.id, daemon.node.report());
        let may_stay = |owner: OwnerId| self.may_keep_records(owner, unproved);
        let owners = || daemon.node.stored_pieces().map(|(attempt_id, ..)| attempt_id.record.owner);
        let must_be_empty = !owners().any(may_stay);
        let leaks = [
            ("tasks", report.tasks_queued + report.tasks_running > 0),
            ("resources", report.available != daemon.member.resources && unproved.jobs.is_empty()),
            ("copies", !owners().all(may_stay) || must_be_empty && report.stored_parts > 0),
            ("bytes", must_be_empty && report.memory_bytes + report.spilled_bytes > 0),
            ("files", must_be_empty && daemon.disk.files() > 0),
            ("subscriptions", report.subscriptions > 0 && unproved.jobs.is_empty()),
            ("jobs", jobs_are_over && !report.jobs.is_empty()),
        ];
        match leaks.into_iter().find(|&(_, leaked)| leaked) {
            Some((what, _)) => Some(format!("a node leaked {what}: {id:?}")),
            None if daemon.is_draining() && jobs_are_over => Some(format!("a draining node never left: {id:?}")),
            None if !self.knows_everyone(daemon) => Some(format!("the membership did not heal: {id:?}")),
            None if jobs_are_over && self.lists_a_vanished_node(daemon) => {
                Some(format!("a vanished node stayed in the membership: {id:?}"))
            }
            None => None,
        }
    }
}
