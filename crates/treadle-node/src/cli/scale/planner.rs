//! Turns successive looks at a cluster into the machines to start and stop, and the nodes to drain and forget.
//!
//! The planner does no I/O, and reads no clock. What it remembers only delays its actions or keeps it from repeating them, so a new
//! planner can take over at any moment. That rests on the names: a new machine gets the lowest number that neither the cluster nor
//! the back end lists, so a planner that does not know of a start asks for the same machine again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::time::Time;
use treadle_node::timing::RETRY_SCALING_AFTER;

use super::sizing::{self, Limits, Offer, Usage};

const NEVER: Time = Time(u64::MAX);
const NOT_JOINED: &str = "it has not joined within --start-timeout";

#[derive(Clone, Debug)]
pub struct Policy {
    pub pool: Pool,
    pub limits: Limits,
    pub grow_after: Duration,
    pub shrink_after: Duration,
    pub start_timeout: Duration,
}

/// The machines whose names are this prefix and a number.
#[derive(Clone, Debug)]
pub struct Pool(pub String);

impl Pool {
    pub fn contains(&self, machine: &str) -> bool {
        machine.strip_prefix(&self.0).is_some_and(|number| number.parse::<u32>().is_ok())
    }
}

/// The state of a machine as its back end lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listed {
    Queued,
    Running,
    Stopping,
    Ended,
}

pub type Listing = BTreeMap<String, Listed>;

/// One look at the cluster and the back end.
#[derive(Debug, Default)]
pub struct Look {
    pub usage: Usage,
    /// The nodes that the cluster lists for each of the pool's machines, dead ones included.
    pub members: BTreeMap<String, Vec<(NodeId, MemberStatus)>>,
    /// Those of them that have left at the end of a drain.
    pub drained: BTreeSet<NodeId>,
    /// How many nodes that no scaler has started are draining, or do not answer.
    pub absent_unmanaged: usize,
    /// Some node has not said which members it knows, so a machine may have joined through it unseen.
    pub is_partial: bool,
    /// The machines whose stop commands are still running.
    pub being_stopped: BTreeSet<String>,
    /// What one of the pool's working nodes offers in all.
    pub offer: Option<Offer>,
    /// The pool's machines, if the back end can list them. It must have been asked after the cluster.
    pub listing: Option<Listing>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Start(String),
    /// Has the reason, for people.
    Stop(String, &'static str),
    Drain(NodeId),
    Forget(NodeId),
    /// Tells people that this machine has gone without ever joining.
    ReportFailure(String),
}

impl Action {
    pub fn can_destroy_data(&self) -> bool {
        matches!(self, Self::Stop(..) | Self::Forget(_))
    }
}

#[derive(Clone, Debug)]
pub struct Planner {
    policy: Policy,
    offer: Offer,
    lacking: Sustained,
    spare: Sustained,
    unwanted: Sustained,
    /// The machines that have no node yet, and since when each has been out of its back end's queue.
    starting: BTreeMap<String, Time>,
    /// The machines that are to stop, and when next to tell each.
    stopping: BTreeMap<String, Time>,
    /// The machines that a failed start may have made, which their back end cannot tell, each with when that start failed.
    half_started: BTreeMap<String, Time>,
    /// The machines that the back end has listed, and has not denied while their nodes were working.
    vouched_for: BTreeSet<String>,
    /// When a start last failed, unless a machine has joined since.
    failed_at: Option<Time>,
}

/// The recent values of a count.
#[derive(Clone, Debug, Default)]
struct Sustained(VecDeque<(Time, usize)>);

impl Sustained {
    /// Notes a value, and returns the least that the count has been for the whole period.
    fn least(&mut self, now: Time, value: usize, period: Duration) -> usize {
        self.0.push_back((now, value));
        while self.0.get(1).is_some_and(|&(at, _)| now - at >= period) {
            self.0.pop_front();
        }
        let least = self.0.iter().map(|&(_, value)| value).min();
        least.filter(|_| now - self.0[0].0 >= period).unwrap_or(0)
    }

    /// Takes off what has been acted on, so that the same history does not justify a second action.
    fn spend(&mut self, count: usize) {
        self.0.iter_mut().for_each(|(_, value)| *value = value.saturating_sub(count));
    }
}

impl Look {
    fn listed(&self, machine: &str) -> Option<Listed> {
        self.listing.as_ref()?.get(machine).copied()
    }

    fn has_ended(&self, machine: &str) -> bool {
        self.listing.is_some() && matches!(self.listed(machine), None | Some(Listed::Ended))
    }

    fn is_working(&self, id: NodeId) -> bool {
        self.usage.nodes.iter().any(|node| node.id == id)
    }

    fn has_node(&self, machine: &str) -> bool {
        self.members.get(machine).is_some_and(|nodes| nodes.iter().any(|&(_, status)| status != MemberStatus::Dead))
    }

    fn may_have_unseen_node(&self, machine: &str) -> bool {
        let has_drained =
            self.members.get(machine).is_some_and(|all| all.iter().all(|it| self.drained.contains(&it.0)));
        self.is_partial && !has_drained && !matches!(self.listed(machine), Some(Listed::Queued | Listed::Ended))
    }
}

impl Planner {
    /// `offer` stands for a new node until one of the pool's has been seen.
    pub fn new(policy: Policy, offer: Offer) -> Self {
        let (lacking, spare, unwanted, starting, stopping, half_started, vouched_for) = Default::default();
        Self { policy, offer, lacking, spare, unwanted, starting, stopping, half_started, vouched_for, failed_at: None }
    }

    pub fn plan(&mut self, now: Time, look: &Look) -> Vec<Action> {
        if let Some(offer) = &look.offer {
            self.offer = offer.clone();
        }
        let mut actions = self.review_machines(now, look);
        actions.extend(self.nodes_to_forget(look).map(Action::Forget));
        let sizing = sizing::size(self.policy.limits, &self.offer, &look.usage);

        let lacking = self.lacking.least(now, sizing.lacking, self.policy.grow_after);
        actions.extend(self.start(now, look, lacking.saturating_sub(self.starting.len())));

        let unwanted = self.starting.len().saturating_sub(sizing.lacking);
        let unwanted = self.unwanted.least(now, unwanted, self.policy.shrink_after);
        let queued = self.starting.keys().filter(|machine| look.listed(machine) == Some(Listed::Queued));
        for machine in Vec::from_iter(queued.rev().take(unwanted).cloned()) {
            actions.extend(self.stop(now, look, &machine, "it is still queued, and no longer needed"));
        }

        let spare = self.spare.least(now, sizing.spare.len(), self.policy.shrink_after);
        self.spare.spend(spare);
        actions.extend(sizing.spare.into_iter().take(spare).map(Action::Drain));
        actions
    }

    pub fn on_failed(&mut self, now: Time, action: &Action) {
        match action {
            Action::Start(machine) => {
                if self.starting.remove(machine).is_some() {
                    self.half_started.insert(machine.clone(), now);
                }
                self.failed_at = Some(now);
            }
            Action::Stop(machine, _) => _ = self.stopping.insert(machine.clone(), now + RETRY_SCALING_AFTER),
            Action::Drain(_) | Action::Forget(_) | Action::ReportFailure(_) => {}
        }
    }

    /// Follows each machine from its start to its end.
    fn review_machines(&mut self, now: Time, look: &Look) -> Vec<Action> {
        let (mut actions, mut stops) = (Vec::new(), Vec::new());
        self.stopping.retain(|machine, again_at| match &look.listing {
            _ if look.has_node(machine) => false,
            Some(listing) => listing.contains_key(machine),
            None => *again_at != NEVER || look.members.contains_key(machine),
        });
        stops.extend(self.stopping.keys().map(|machine| (machine.clone(), "it has not stopped yet")));
        stops.extend(look.members.keys().map(|machine| (machine.clone(), "its node has gone")));
        for (machine, listed) in look.listing.iter().flatten().filter(|(it, _)| !self.stopping.contains_key(*it)) {
            match listed {
                _ if look.members.contains_key(machine) => {}
                Listed::Queued => _ = self.starting.insert(machine.clone(), now),
                Listed::Running => _ = self.starting.entry(machine.clone()).or_insert(now),
                Listed::Stopping => {}
                Listed::Ended => stops.push((machine.clone(), "it has ended")),
            }
        }
        let timeout = self.policy.start_timeout;
        let is_overdue = |since| now - since >= timeout;
        self.half_started.retain(|it, _| {
            look.listing.is_none() && !look.members.contains_key(it) && !self.starting.contains_key(it)
        });
        stops.extend(self.half_started.extract_if(.., |_, since| is_overdue(*since)).map(|it| (it.0, NOT_JOINED)));
        for (machine, since) in std::mem::take(&mut self.starting) {
            if look.members.contains_key(&machine) {
                self.failed_at = None;
            } else if look.has_ended(&machine) {
                self.failed_at = Some(now);
                actions.push(Action::ReportFailure(machine));
            } else if is_overdue(since) {
                self.failed_at = Some(now);
                stops.push((machine, NOT_JOINED));
            } else {
                self.starting.insert(machine, since);
            }
        }
        actions.extend(stops.iter().filter_map(|(machine, why)| self.stop(now, look, machine, why)));
        actions
    }

    /// Neither witness is enough. A silent node may be cut off, and the back end may be that of another cluster.
    fn nodes_to_forget(&mut self, look: &Look) -> impl Iterator<Item = NodeId> {
        let works = |machine: &str| look.members.get(machine).into_iter().flatten().any(|it| look.is_working(it.0));
        self.vouched_for.retain(|machine| look.has_node(machine) && !works(machine));
        self.vouched_for.extend(look.listing.iter().flat_map(|it| it.keys().cloned()));
        // Slurm lists only this user's jobs, for one. So a missing name proves something only if the back end knows our machines.
        let (denied, confirmed): (Vec<_>, Vec<_>) =
            look.members.keys().filter(|it| works(it)).partition(|it| look.has_ended(it));
        let is_proved = move |machine: &str| {
            look.has_ended(machine)
                && denied.is_empty()
                && (!confirmed.is_empty() || self.vouched_for.contains(machine))
        };
        let of_ended = look.members.iter().filter(move |(machine, _)| is_proved(machine)).flat_map(|(_, nodes)| nodes);
        of_ended.filter(|it| it.1 == MemberStatus::Silent).map(|it| it.0)
    }

    fn start(&mut self, now: Time, look: &Look, wanted: usize) -> Vec<Action> {
        // Machines whose nodes are draining or silent do no work, but may still cost money.
        let absent =
            look.members.values().flatten().filter(|it| it.1 != MemberStatus::Dead && !look.is_working(it.0)).count();
        let unstopped = self.stopping.values().filter(|&&at| at <= now).count();
        let room = self
            .policy
            .limits
            .max
            .saturating_sub(look.usage.size() + absent + unstopped + look.absent_unmanaged + self.starting.len());
        // After a failure, single machines test whether starting works again.
        let may_test = |failed_at| usize::from(now - failed_at >= RETRY_SCALING_AFTER && self.starting.is_empty());
        let count = wanted.min(room).min(self.failed_at.map_or(usize::MAX, may_test));
        let is_taken = |it: &String| {
            look.members.contains_key(it)
                || look.listed(it).is_some()
                || self.starting.contains_key(it)
                || self.stopping.contains_key(it)
                || look.being_stopped.contains(it)
        };
        let names = (1u32..).map(|number| format!("{}{number}", self.policy.pool.0));
        let machines = Vec::from_iter(names.filter(|it| !is_taken(it)).take(count));
        self.starting.extend(machines.iter().map(|machine| (machine.clone(), now)));
        machines.into_iter().map(Action::Start).collect()
    }

    /// Every stop passes through here, and no machine is stopped while it may have a living node.
    fn stop(&mut self, now: Time, look: &Look, machine: &str, why: &'static str) -> Option<Action> {
        let is_there = look.listing.is_none() || !matches!(look.listed(machine), None | Some(Listed::Stopping));
        let is_due =
            self.stopping.get(machine).is_none_or(|&again_at| now >= again_at) && !look.being_stopped.contains(machine);
        if !is_there || !is_due || look.has_node(machine) {
            return None;
        }
        let must_wait = look.may_have_unseen_node(machine);
        let again_at = if look.listing.is_some() { now + RETRY_SCALING_AFTER } else { NEVER };
        self.starting.remove(machine);
        self.stopping.insert(machine.to_owned(), if must_wait { now } else { again_at });
        (!must_wait).then(|| Action::Stop(machine.to_owned(), why))
    }
}
