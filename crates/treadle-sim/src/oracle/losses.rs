//! Decides whether a lost error is allowed. The decision rests on what really happened to the object, and not on the
//! cause that the error names.

use std::time::Duration;

use treadle_core::Set;
use treadle_core::protocol::ids::{Endpoint, NodeId, ObjectId, OwnerId, RecordId};
use treadle_core::protocol::task::Kind;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::GIVE_UP_AFTER;

use super::allowed_errors::AllowedError;
use super::reachability::Period;
use super::replicas::Replica;
use super::tasks::{Dispatch, Run};
use super::{End, Oracle};

/// The world inspects owners once a second, so it may see a failure this long after the owner recorded it.
const SEEN_LATE_BY: Duration = Duration::from_secs(1);

/// The process or the task that was trying to read an object.
#[derive(Clone, Copy, Debug)]
pub(super) enum Reader {
    Process(OwnerId),
    /// A task reads through its owner, and through the node to which it was last sent.
    Task(RecordId),
}

impl Oracle {
    /// Returns the reason, if there is one, for which `reader` may be told at the end of `period` that `object` is
    /// lost.
    pub(super) fn justify_loss(&self, reader: Reader, object: ObjectId, period: Period) -> Option<AllowedError> {
        self.search_for_loss(reader, object, period, &mut Set::default())
    }

    fn search_for_loss(
        &self,
        reader: Reader,
        object: ObjectId,
        period: Period,
        visited: &mut Set<(RecordId, u64)>,
    ) -> Option<AllowedError> {
        let is_actor = self.tasks.get(&object.record).is_some_and(|task| task.template.kind == Kind::Actor);
        let needs_inputs = is_actor || !self.was_saved(object.record, period.from);
        let own =
            || self.justify_final_loss(object, period).or_else(|| self.justify_transient_loss(reader, object, period));
        let host = || is_actor.then(|| self.justify_silent_actor(reader, object.record, period))?;
        let is_held_up = needs_inputs && self.had_a_silent_source(object.record.task(), period);
        let found = own()
            .into_iter()
            .chain(host())
            .chain(is_held_up.then_some(AllowedError::GeneratorOutOfReach))
            .max_by_key(|it| it.is_final());
        if found.is_some_and(AllowedError::is_final) || !needs_inputs {
            return found;
        }
        self.search_inputs(object.record.task(), period, visited)
            .into_iter()
            .chain(found)
            .max_by_key(|it| it.is_final())
    }

    /// An actor's process has the only copy of its state, and runs calls only while its node can reach the actor's
    /// owner.
    fn justify_silent_actor(&self, reader: Reader, actor: RecordId, period: Period) -> Option<AllowedError> {
        if self.actor_died_for_good(actor) {
            return Some(AllowedError::ActorStateHasNoCopy);
        }
        let is_silent = |time| {
            let host = self.tasks[&actor].attempts.iter().rfind(|attempt| attempt.sent_at <= time);
            let mut endpoints = self.endpoints_reading(reader, period, time).into_iter().chain([actor.owner.into()]);
            self.actor_was_frozen(actor, time)
                || host.is_some_and(|host| self.may_wait_for_frozen_worker(actor, host, time))
                || host.is_some_and(|host| endpoints.any(|endpoint| self.obstructed(endpoint, host.node.into(), time)))
        };
        self.moments(period).any(is_silent).then_some(AllowedError::CopiesOutOfReach)
    }

    /// Whether the constructor may have been given to a frozen worker. Until a worker starts the constructor, the
    /// oracle does not know which of the node's workers was given it.
    fn may_wait_for_frozen_worker(&self, actor: RecordId, attempt: &Dispatch, time: Time) -> bool {
        let was_received = self.tasks[&actor].runs.iter().any(|run| attempt.sent_at <= run.since && run.since <= time);
        let is_idle = |worker: OwnerId| !self.runs().any(|run| run.worker == worker && run.was_open_at(time));
        !was_received && self.frozen_workers(attempt.node, time).any(is_idle)
    }

    /// Returns the reason, if there is one, for which a task may fail to run because one of its inputs was lost.
    pub(super) fn justify_lost_input(&self, task: RecordId) -> Option<AllowedError> {
        self.search_inputs(task, Period::leading_to(self.now), &mut Set::default())
    }

    /// Looks among a task's inputs, and whatever else it waits for, for a loss that is allowed to hold the task up.
    fn search_inputs(&self, id: RecordId, period: Period, visited: &mut Set<(RecordId, u64)>) -> Option<AllowedError> {
        let task = self.tasks.get(&id).filter(|_| visited.insert((id, period.until.0)))?;
        let inputs = || task.inputs.iter().copied().chain(task.actor.map(|actor| actor.object(0)));
        let mut search = |period| {
            inputs()
                .filter_map(|it| self.search_for_loss(Reader::Task(id), it, period, visited))
                .max_by_key(|it| it.is_final())
        };
        let when_it_failed = match self.failed_at(id) {
            Some(at) => Period { from: Period::leading_to(at).from.earlier_by(SEEN_LATE_BY), until: at },
            None => self.life_of(id),
        };
        // An input that is only unreachable blocks a task, even a task with no retry. Only a final loss becomes its
        // outcome.
        let by_input = [search(period), search(when_it_failed).filter(|it| it.is_final())]
            .into_iter()
            .flatten()
            .max_by_key(|it| it.is_final());
        // An earlier call, or an object whose loss interrupted the task, delays the task only while it is itself
        // unavailable. Its loss never becomes the task's outcome.
        let mut others = self.earlier_calls(id).map(|call| call.object(0)).chain(task.interrupted_by.iter().copied());
        by_input.or_else(|| others.find_map(|it| self.search_for_loss(Reader::Task(id), it, period, visited)))
    }

    fn justify_final_loss(&self, object: ObjectId, period: Period) -> Option<AllowedError> {
        if self.owner_died_without_heir(object) {
            return Some(AllowedError::OwnerDiedWithoutHeir);
        }
        let destroyed = [period.from, period.until].into_iter().find_map(|time| self.allowed_destruction(object, time));
        destroyed.filter(|_| !self.can_surely_be_recomputed(object.record))
    }

    /// Whether the object's owner has died and no heir is alive. A worker that owns live objects must not be retired,
    /// so a retirement counts only if the worker left the object to a caller that then died.
    pub(super) fn owner_died_without_heir(&self, object: ObjectId) -> bool {
        let died = |owner: OwnerId| self.lives[&owner.into()].ended.is_some_and(|(_, end)| end != End::Requested);
        let owner = object.record.owner;
        let is_gone = died(owner)
            || self.died_with_a_cancelled_task(object)
            || !self.is_alive(owner.into()) && self.callers_given(object).any(died);
        is_gone && self.heirs(object).next().is_none()
    }

    fn justify_transient_loss(&self, reader: Reader, object: ObjectId, period: Period) -> Option<AllowedError> {
        let at = |time| {
            let owners: Vec<Endpoint> = self.owners(object, time).map(Endpoint::from).collect();
            // An owner that moves as a partition heals is unreachable until the links to its new node have been dialled
            // again.
            let new_hosts: Vec<Endpoint> = self
                .owners(object, time)
                .filter_map(|owner| self.moved_to(owner, period))
                .map(Endpoint::from)
                .filter(|&node| self.was_alive(node, time))
                .collect();
            let readers = self.endpoints_reading(reader, period, time);
            let is_unreachable = |&reader: &Endpoint| {
                // A process that has no node cannot be sent even the results of its own tasks.
                let awaits_own = owners == [reader] && !self.was_saved(object.record, time);
                awaits_own && self.had_no_node(reader, time)
                    || owners.iter().chain(&new_hosts).any(|&it| self.obstructed(reader, it, time))
            };
            if readers.iter().any(is_unreachable) {
                return Some(AllowedError::OwnerOutOfReach);
            }
            // The owner says where the replicas are, so the owner's reachability counts as well as the reader's.
            let replicas = self.replicas(object, time)?;
            let reaches_none =
                |&endpoint: &Endpoint| replicas.iter().all(|it| self.is_out_of_reach(endpoint, it, time));
            if !replicas.is_empty() && readers.iter().chain(&owners).any(reaches_none) {
                return Some(AllowedError::CopiesOutOfReach);
            }
            (replicas.is_empty() && self.may_be_rerunning(object, time)).then_some(AllowedError::SlowRerun)
        };
        self.moments(period).find_map(at)
    }

    pub(super) fn is_out_of_reach(&self, endpoint: Endpoint, replica: &Replica, time: Time) -> bool {
        self.obstructed(endpoint, replica.node.into(), time)
            || replica.on_disk && !self.could_read_its_disk(replica.node, time)
    }

    /// Returns the living processes that may have owned the object at this time. That is its creator and, if the
    /// creator has since ended, the callers to which it returned the ref and their driver. The job's driver also counts
    /// if the creator handed its records over as it retired.
    fn owners(&self, object: ObjectId, time: Time) -> impl Iterator<Item = OwnerId> {
        let creator = object.record.owner;
        let end = self.lives[&creator.into()].ended.map(|(_, end)| end);
        let with_driver = |caller: OwnerId| [Some(caller), self.driver_of(caller)].into_iter().flatten();
        let heirs = self.callers_given(object).flat_map(with_driver).filter(move |_| end.is_some());
        let by_handover = self.driver_of(creator).filter(|_| end == Some(End::Requested));
        heirs.chain(by_handover).chain([creator]).filter(move |&owner| self.was_alive(owner.into(), time))
    }

    /// Returns the endpoints that take part in a read. A process or an attempt adopts its node's view of which peers
    /// are healthy, so a node to which it moved later in `period` counts too.
    pub(super) fn endpoints_reading(&self, reader: Reader, period: Period, time: Time) -> Vec<Endpoint> {
        let (process, sent_to) = match reader {
            Reader::Process(process) => (process, Vec::new()),
            Reader::Task(id) => {
                let attempts = &self.tasks[&id].attempts;
                let latest = attempts.iter().rfind(|attempt| attempt.sent_at <= time);
                let later = attempts.iter().filter(|attempt| time < attempt.sent_at && attempt.sent_at <= period.until);
                (id.owner, latest.into_iter().chain(later).map(|attempt| attempt.node).collect())
            }
        };
        let new_node =
            if self.was_alive(process.into(), time) { self.moved_to(process, period) } else { Some(process.home) };
        let nodes = sent_to.into_iter().chain(new_node).map(Endpoint::from);
        nodes.chain([process.into()]).filter(|&endpoint| self.was_alive(endpoint, time)).collect()
    }

    fn moved_to(&self, process: OwnerId, period: Period) -> Option<NodeId> {
        Some(self.node_of(process, period.until)).filter(|&node| node != self.node_of(process, period.from))
    }

    /// Whether the object had to be recomputed, and the rerun was under way or had a reason to wait.
    fn may_be_rerunning(&self, object: ObjectId, time: Time) -> bool {
        let record = object.record;
        // An input that was freed after its task had failed has no replica either, but is not being recomputed.
        let is_wanted = |task: &super::Task| {
            self.was_destroyed(object) || task.attempts.last().is_some_and(|last| self.was_saved(record, last.sent_at))
        };
        let may_rerun = |task: &super::Task| task.template.kind == Kind::Function && task.template.retries > 0;
        self.tasks.get(&record.task()).is_some_and(|task| may_rerun(task) && is_wanted(task))
            && self.keeper_of_lineage(record).is_some_and(|keeper| {
                self.ancestry(object).into_iter().any(|it| self.holds_up_a_rerun(keeper, record.owner, it, time))
            })
    }

    /// The living process that can run the record's task again. A worker leaves that to its driver.
    fn keeper_of_lineage(&self, record: RecordId) -> Option<OwnerId> {
        [record.owner].into_iter().chain(self.driver_of(record.owner)).find(|&process| self.is_alive(process.into()))
    }

    /// Whether an object in a rerun's lineage explains a delay. It does if it was unreachable. It also does if it had
    /// no replica, and its own task had been sent out again, might not be yet, could run nowhere, or found every node busy.
    fn holds_up_a_rerun(&self, owner: OwnerId, creator: OwnerId, object: ObjectId, time: Time) -> bool {
        let id = object.record.task();
        if self.replicas(object, time).is_some_and(|replicas| !replicas.is_empty()) || id.owner != creator {
            return self.is_unreadable(owner, object, time);
        }
        let Some(task) = self.tasks.get(&id) else { return false };
        let saved_at = self.last_saved_at(object.record, time);
        let is_busy = |node: NodeId| {
            // An attempt that ends at this very moment has not yet freed its slot.
            let is_running = |run: &Run| run.was_open_at(time) || run.until == Some(time);
            let mut runs = self.runs().filter(|run| run.worker.home == node);
            runs.any(|run| is_running(run) && self.was_alive(run.worker.into(), time))
        };
        // No task may be repeated until its holders are given up on, and an owner that has no node counts no silence.
        let lately = Period { from: time.earlier_by(GIVE_UP_AFTER), until: time };
        let is_too_soon = || {
            !task.template.is_idempotent
                && self.moved_to(owner, lately).is_some()
                && self.moments(lately).any(|it| self.had_no_node(owner.into(), it))
        };
        task.attempts.iter().any(|attempt| saved_at < Some(attempt.sent_at))
            || is_too_soon()
            || self.cannot_run_yet(id, Period { from: time, until: time })
            || self.nodes_with_room(owner.into(), time).all(is_busy)
    }

    /// Whether the task, and every task in its lineage, may be run again and is known to give the same bytes. A put or
    /// another process's object in that lineage must be kept, unless a fault has destroyed it or its task has
    /// been dropped to make room. So must the result of a task that was cut, if a task that was not cut reads it. The driver must have the lineage of whatever has an heir.
    fn can_surely_be_recomputed(&self, record: RecordId) -> bool {
        let is_kept = |object: ObjectId| {
            let is_foreign = object.record.owner != record.owner;
            let is_intact = !self.was_destroyed(object) && (!is_foreign || self.is_alive(object.record.owner.into()));
            is_intact
                && (is_foreign || self.puts.contains_key(&object) || self.was_cut(object.record))
                && self.is_settled(object)
        };
        let is_repeatable = |id: RecordId| {
            let Some(task) = self.tasks.get(&id) else { return false };
            let template = &task.template;
            let is_plain = template.kind == Kind::Function;
            let can_be_placed = !self.lost_its_node(task);
            let is_wanted = id.owner == record.owner && self.cancels_of(id).next().is_none();
            let is_held = |input: &ObjectId| {
                input.record.owner != id.owner
                    || self.puts.contains_key(input)
                    || !self.is_settled(*input)
                    || self.was_cut(input.record)
            };
            let is_dropped = (task.has_refs || task.inputs.iter().any(is_held)) && self.was_dropped_for_room(id);
            task.is_pure
                && !is_dropped
                && !self.was_cut(id)
                && is_plain
                && can_be_placed
                && is_wanted
                && self.has_retry_left(id)
        };
        let is_inherited = || {
            self.driver_of(record.owner).is_some_and(|driver| self.is_alive(driver.into()))
                && self.heirs(record.object(0)).next().is_some()
        };
        (self.is_alive(record.owner.into()) || is_inherited())
            && self
                .ancestry_up_to(record.object(0), |it| self.was_cut(it.record))
                .iter()
                .all(|&it| (it.record != record && is_kept(it)) || is_repeatable(it.record.task()))
    }
}
