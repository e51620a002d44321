//! The one task that owns the [`Node`]. On each turn it gives the node a batch of inputs, polls the node once, and
//! carries out the resulting effects. It makes no decisions of its own.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use treadle_core::node::{Effect, Event, JobEvent, JobRecordCopies, Node};
use treadle_core::protocol::ids::{Endpoint, JobId};
use treadle_core::protocol::member::MemberStatus;
use treadle_core::protocol::report::NodeReport;
use treadle_core::protocol::resources::UNIT;
use treadle_core::protocol::time::Time;
use treadle_net::memory::{self, Buffer};
use treadle_net::{now, random};

use super::admin::{Listed, NodeStatus, Reply, Request};
use super::heartbeat_targets::HeartbeatTargets;
use super::housekeeping::Housekeeping;
use super::idle_wait::IdleWait;
use super::inbox::Input;
use super::incidents::{self, Incidents};
use super::io_pool::IoPool;
use super::memory_brake::MemoryBrake;
use super::memory_sampler::MemorySampler;
use super::owners::Owners;
use super::peers::Peers;
use super::speed_test::SpeedTest;
use super::zygotes::Zygotes;
use super::{Config, Context, Error, jobs, zygote};
use crate::drain_summary;
use crate::logs::Tail;
use crate::timing::{LONGEST_IDLE_WAIT, TIME_FOR_DRAIN_CALLERS, TIME_FOR_GOODBYES};

pub struct CoreLoop {
    node: Node,
    peers: Peers,
    owners: Owners,
    zygotes: Zygotes,
    io_pool: IoPool,
    heartbeat_targets: HeartbeatTargets,
    speed_test: SpeedTest,
    housekeeping: Housekeeping,
    memory_sampler: MemorySampler,
    memory_brake: MemoryBrake,
    incidents: Incidents,
    /// The node is given these before each poll, so it never judges by a report that a change has overtaken.
    job_record_copies: watch::Receiver<JobRecordCopies>,
    logs: PathBuf,
    joined: Option<oneshot::Sender<()>>,
    left: bool,
    context: Arc<Context>,
}

impl CoreLoop {
    /// Also returns a receiver that completes when the node has joined its cluster.
    pub fn new(
        config: &Config,
        context: &Arc<Context>,
        heartbeat_targets: HeartbeatTargets,
    ) -> Result<(Self, oneshot::Receiver<()>), Error> {
        let (joined, has_joined) = oneshot::channel();
        memory::track_readers();
        let mut node = Node::new(context.member.clone(), u64::from_le_bytes(random()), now())
            .with_allocator(|len| Some(Box::new(Buffer::shared(len).ok()?)))
            .with_mapping_test(memory::has_readers);
        if !config.join.is_empty() {
            node.look_for_cluster();
        }
        let core_loop = Self {
            io_pool: IoPool::new(&config.spill, config.spill_limit_bytes, context.inbox.clone())?,
            node,
            peers: Peers::new(context.clone()),
            owners: Owners::new(context.inbox.clone()),
            zygotes: Zygotes::start(config, context.member.id, context.inbox.clone(), context.jobs.janitor.clone()),
            heartbeat_targets,
            speed_test: SpeedTest::new(&context.member, context.inbox.clone()),
            housekeeping: Housekeeping::new(config.warm_bytes),
            memory_sampler: MemorySampler::new(
                config.worker_memory_bytes,
                config.resources.cpu / UNIT,
                context.inbox.clone(),
            ),
            memory_brake: MemoryBrake::new(config.resources.cpu / UNIT),
            incidents: Incidents::default(),
            job_record_copies: context.jobs.history.copies(),
            logs: config.logs.clone(),
            joined: Some(joined),
            left: false,
            context: context.clone(),
        };
        Ok((core_loop, has_joined))
    }

    pub async fn run(mut self, inputs: mpsc::Receiver<Input>) -> Result<(), Error> {
        let (mut idle_wait, mut batch, mut effects) = (IdleWait::new(inputs), Vec::new(), Vec::new());
        loop {
            let longest = self.turn(&mut batch, &mut effects);
            if self.left {
                break;
            }
            idle_wait.until_inputs(longest, &mut batch).await;
        }
        let NodeReport { drain: departure, member_state, .. } = self.node.report();
        if let Some(left) =
            departure.as_ref().filter(|_| member_state.has_begun_to_drain()).and_then(drain_summary::left_behind)
        {
            tracing::warn!("leaving before the drain has finished, with {left}");
        }
        if departure.as_ref().and_then(|it| it.deadline_in).is_some_and(|left| left.is_zero()) {
            self.context.jobs.kill_commands();
        }
        self.context.departure.send_replace(departure);
        drop(idle_wait); // This closes the inbox, which releases the tasks that wait for room in it.
        let janitor = &self.context.jobs.janitor;
        // A peer that does not get its goodbye in time learns of the departure from its failure detector.
        let goodbyes = timeout(TIME_FOR_GOODBYES, async { tokio::join!(self.peers.close(), self.owners.close()) });
        let callers = timeout(TIME_FOR_DRAIN_CALLERS, self.context.departure.closed());
        let _ =
            tokio::join!(goodbyes, callers, self.zygotes.stop(), jobs::leave(&self.context, self.node.membership()));
        // With the inbox closed, the ends of the last workers are not heard of.
        for worker in janitor.workers() {
            janitor.on_worker_ended(worker);
        }
        jobs::leave_losses(&self.context, self.node.membership()).await;
        if self.node.was_declared_dead() {
            tracing::error!("{}", Error::DeclaredDead);
            return Err(Error::DeclaredDead);
        }
        tracing::info!("left");
        Ok(())
    }

    /// Runs one turn, and returns how long the loop may sleep if no input arrives.
    fn turn(&mut self, batch: &mut Vec<Input>, effects: &mut Vec<Effect>) -> Duration {
        let now = now();
        self.heartbeat_targets.note_progress(now);
        if let Some(event) = self.housekeeping.turn(now, batch.len(), self.owners.has_workers()) {
            self.node.handle(now, event);
        }
        batch.drain(..).for_each(|input| self.take(now, input));
        if self.job_record_copies.has_changed().unwrap_or(false) {
            self.node.handle(now, Event::JobRecordCopies(self.job_record_copies.borrow_and_update().clone()));
        }
        let wake = self.node.poll(now, effects);
        effects.drain(..).for_each(|effect| self.carry_out(effect));
        self.incidents.turn(now, &mut self.node);
        if (self.node.is_busy() && self.owners.has_workers()) || self.housekeeping.keeps_many_pages() {
            self.memory_brake.keep_watching();
        }
        let next_sample = self.memory_sampler.turn(
            now,
            self.node.is_busy(),
            self.node.stored_bytes_in_memory(),
            self.owners.worker_pids(),
        );
        (next_sample.map_or(wake, |at| at.min(wake)) - now).min(LONGEST_IDLE_WAIT)
    }

    fn take(&mut self, now: Time, input: Input) {
        let event = match input {
            Input::Frames(link, frames) => {
                return frames.into_iter().for_each(|frame| self.node.handle(now, Event::Frame { link, frame }));
            }
            Input::Event(Event::WorkerStopped(worker)) if self.memory_brake.has_paused(worker) => None,
            Input::Event(event) => Some(event),
            Input::PeerLinked { member, connection, called_at, link } => {
                self.context.jobs.history.review_replicas();
                self.peers.adopt(&member, connection, called_at, *link);
                Some(Event::HandshakeCompleted(member))
            }
            Input::OwnerLinked { owner, moves, pid, link } => {
                self.owners.attach(owner, moves, pid, *link, &self.context.jobs.janitor).inspect(|_| {
                    pid.into_iter().filter(|_| !owner.is_driver()).for_each(|pid| self.memory_brake.add(owner, pid));
                })
            }
            Input::DriverUnlinked { owner, moves } => self.owners.detach(owner, moves),
            Input::WorkerEnded { owner, reason } => {
                if self.memory_brake.remove(owner)
                    || (zygote::says_killed(&reason) && self.housekeeping.claim_kill_by_kernel())
                {
                    self.node.handle(now, Event::KilledForMemory(owner));
                }
                self.owners.worker_ended(owner, reason)
            }
            Input::Permit { worker, until } => {
                self.zygotes.permit(worker, until);
                (until <= now).then_some(Event::WorkerSuspended(worker))
            }
            Input::MemorySampled { mut sample, pause } => {
                sample.read_ahead = self.io_pool.read_ahead_bytes();
                self.memory_sampler.on_sampled(now, pause);
                if sample.is_machine_short() {
                    self.housekeeping.on_memory_short(now);
                }
                self.node.handle(now, Event::MemorySampled(sample));
                self.io_pool.limit_read_ahead(self.node.unused_store_bytes());
                None
            }
            Input::CompareIsolation(isolation, reply) => {
                _ = reply.send(self.node.is_better_off_than(isolation));
                None
            }
            Input::Admin(request, reply) => self.answer(now, request, reply),
        };
        if let Some(event) = event {
            incidents::log(&event);
            if let Event::Exited { owner, .. } = &event {
                self.owners.forget(*owner);
                if owner.is_driver() {
                    self.context.jobs.history.update(|recorder| recorder.on_driver_exited(JobId { driver: *owner }));
                } else {
                    self.context.jobs.janitor.on_worker_ended(*owner);
                    self.context.jobs.starts.remove_worker(*owner);
                }
            }
            self.node.handle(now, event);
        }
    }

    fn answer(&self, now: Time, request: Request, to: oneshot::Sender<Reply>) -> Option<Event> {
        let (reply, event) = match request {
            Request::Membership => (Reply::Membership(self.node.membership()), None),
            Request::Lists(nodes) => {
                let states = || nodes.iter().filter_map(|&node| self.node.member_state(node));
                let alive = states().filter(|state| state.status == MemberStatus::Alive).count();
                (Reply::Listed(Listed { alive, caught_up: states().filter(|it| !it.is_catching_up).count() }), None)
            }
            Request::NodeStatus | Request::AwaitDeparture => (Reply::NodeStatus(Box::new(self.node_status(now))), None),
            Request::Load => (Reply::NodeStatus(Box::new(self.node_status(now))), Some(Event::ScalerSeen)),
            Request::Log(log, after) => {
                let folder = self.logs.clone();
                let read = move || Tail::read(log, &folder, after).map_err(|error| error.to_string());
                spawn_blocking(move || drop(to.send(Reply::Log(read()))));
                return None;
            }
            Request::StopJob(job) => (Reply::Accepted, Some(Event::StopJob(job))),
            Request::Drain(timeout) => (Reply::Accepted, Some(Event::DrainWithin(timeout))),
            Request::DrainIfSpare { may_be_busy } => {
                let load = self.node.report().load;
                let must_stay = load.has_residents || !self.context.jobs.history.running_commands().is_empty();
                let is_spare = !must_stay && (may_be_busy || load.tasks == 0);
                (Reply::Accepted, is_spare.then_some(Event::DrainWithin(Duration::from_secs(u32::MAX.into()))))
            }
            Request::LeaveWithin(notice) => (Reply::Accepted, Some(Event::LeaveWithin(notice))),
            Request::Forget(nodes) => {
                self.context.jobs.starts.change(|arbiter, _| arbiter.see_off(nodes.iter().copied()));
                (Reply::Accepted, Some(Event::Forget(nodes)))
            }
            Request::Jobs(_) | Request::Dial(_) | Request::AwaitJoin | Request::TakeIn(_) => {
                unreachable!("the task that serves the link answers these requests itself")
            }
        };
        let _ = to.send(reply);
        event
    }

    fn node_status(&self, now: Time) -> NodeStatus {
        NodeStatus {
            report: self.node.report(),
            job_stats: self.context.jobs.history.name_silent_jobs(self.node.job_stats()),
            jobs_with_replicas: self.node.jobs_with_replicas(),
            lives: self.context.jobs.history.running_lives(),
            commands: self.context.jobs.history.running_commands(),
            incidents: self.incidents.recent(now),
            slowest_heartbeat: self.context.heartbeats.slowest.get(now),
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Send { link: Endpoint::Node(node), frame } => {
                self.peers.send(node, frame, || self.node.member_to_dial(node))
            }
            Effect::Send { link: Endpoint::Owner(owner), frame } => self.owners.send(owner, frame),
            Effect::Forget(node) | Effect::Disconnect(node) => self.peers.forget(node),
            Effect::Watch(members) => self.heartbeat_targets.set(members),
            Effect::StallNotices(notices) => self.heartbeat_targets.set_notices(notices),
            Effect::TestSpeed { enough } => self.speed_test.start(enough),
            Effect::StartWorker { worker, job, preload } => {
                self.context.jobs.janitor.on_worker_started(&self.context, worker, job, self.node.command_of(job));
                self.owners.expect(worker);
                let life = self.node.leased_command_of(job);
                let needs_permit = life.is_some_and(|life| self.context.jobs.starts.add_worker(worker, job, life));
                self.zygotes.fork(worker, preload, needs_permit);
            }
            Effect::KillWorker(worker) => self.zygotes.kill(worker),
            Effect::Io { id, job } => self.io_pool.start(id, job, self.node.unused_store_bytes()),
            Effect::Delete(file) => self.io_pool.delete(file),
            Effect::Job { job, event } => {
                if matches!(event, JobEvent::Ended { .. }) {
                    self.context.program_metrics.on_job_ended(job);
                }
                jobs::on_event(&self.context, job, event)
            }
            Effect::Metrics { job, changes } => self.context.program_metrics.apply(job, changes),
            Effect::EndSubmittedJobs => self.context.jobs.end_commands(),
            Effect::ConfirmJobRecords => self.context.jobs.history.confirm_copies(),
            Effect::JobHistory { from, message } => {
                drop(tokio::spawn(jobs::receive(self.context.clone(), from, message)))
            }
            Effect::Joined => drop(self.joined.take().map(|joined| joined.send(()))),
            Effect::Left => self.left = true,
        }
    }
}
