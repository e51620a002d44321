//! The I/O shell around [`treadle_core::node::Node`]. One task, the core loop, owns the node. Every other task sends
//! its inputs to the core loop through one bounded inbox, and the core loop never waits for any of those tasks.
//!
//! SIGTERM drains the node. SIGINT, or a second SIGTERM, makes the node leave at once.

mod accept;
pub mod admin;
mod band_cache;
mod config;
mod connection_limiter;
mod core_loop;
mod descendants;
mod direct_io;
mod disk;
mod disk_survey;
mod disk_watch;
mod heartbeat_targets;
mod housekeeping;
mod http;
mod idle_wait;
mod inbox;
mod incidents;
mod io_pool;
mod jobs;
mod join;
mod link_io;
mod loader;
mod loopback;
mod memory_brake;
mod memory_sampler;
mod owners;
mod page_warmer;
mod peers;
mod process_link;
mod program_metrics;
mod readiness;
mod resident_code;
mod run_table;
mod sampler;
mod sockets;
mod speed_test;
mod spill_files;
mod spill_quota;
mod sponsors;
mod threads;
mod write_back;
mod zygote;
mod zygotes;

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, mem, panic, process};

use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinHandle;
use treadle_core::node::Event;
use treadle_core::protocol::ids::{NodeId, OwnerId, Zone};
use treadle_core::protocol::labels::ZONE_LABEL;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::report::DrainReport;
use treadle_core::protocol::resources::UNIT;
use treadle_net::{ClusterKey, Connector, Machine, heartbeat, memory, random};

pub use self::config::{Config, Error};
use self::core_loop::CoreLoop;
use self::heartbeat_targets::HeartbeatTargets;
use self::inbox::Inbox;
use self::jobs::Jobs;
pub use self::jobs::job_folders;
use self::program_metrics::ProgramMetrics;
use self::sockets::Sockets;
use self::sponsors::Sponsors;
use self::threads::{MainRuntime, Threads};
use crate::timing::SIGNALS_ARE_ONE_WITHIN;

#[derive(Debug)]
pub struct Daemon {
    runtime: MainRuntime,
    context: Arc<Context>,
    core_loop: JoinHandle<Result<(), Error>>,
}

/// The connections of the commands that have drained the node. Dropping this closes them, which tells those commands
/// that another node can take this one's place.
#[derive(Debug, Default)]
pub struct DrainCallers(Vec<OwnedFd>);

/// The state that all of the daemon's tasks share.
#[derive(Debug)]
struct Context {
    member: Member,
    _machine: Machine,
    key: ClusterKey,
    connector: Arc<Connector>,
    heartbeats: heartbeat::Metrics,
    inbox: Inbox,
    threads: Threads,
    has_joined: tokio::sync::watch::Sender<bool>,
    sponsors: Mutex<Sponsors>,
    /// Once the node has left, this holds the report of the work and data that ended with it.
    departure: tokio::sync::watch::Sender<Option<DrainReport>>,
    drain_callers: Mutex<DrainCallers>,
    jobs: Jobs,
    program_metrics: ProgramMetrics,
    /// The number of drivers and submitted commands that have been given an id.
    drivers: AtomicU32,
}

impl Context {
    /// Until it has joined, the node looks like a cluster of one, and it exits with all that it holds if the join fails.
    async fn await_join(&self) {
        let _ = self.has_joined.subscribe().wait_for(|has_joined| *has_joined).await;
    }

    fn new_driver_id(&self) -> OwnerId {
        OwnerId::driver(self.member.id, self.drivers.fetch_add(1, Ordering::Relaxed))
    }
}

impl Daemon {
    /// Returns once the node listens and has joined its cluster. Call [`Self::run`] without delay.
    pub fn start(config: Config) -> Result<Self, Error> {
        abort_on_panic();
        memory::raise_descriptor_limit();
        // Nodes on loopback may be hundreds, which cannot each have a copy.
        resident_code::keep(!config.listen.ip().is_loopback());
        let (runtime, threads) = Threads::start(config.resources.cpu / UNIT)?;
        let (context, core_loop) = runtime.block_on(launch(config, threads))?;
        Ok(Self { runtime, context, core_loop })
    }

    pub fn member(&self) -> &Member {
        &self.context.member
    }

    /// Returns once the node has left, and its workers are gone.
    pub fn run(self) -> Result<DrainCallers, Error> {
        let outcome = self.runtime.block_on(self.core_loop).expect("nobody cancels the core loop");
        // An I/O job that is stuck on a bad disk must not keep the process alive.
        self.runtime.stop(Duration::from_secs(1));
        outcome.map(|()| mem::take(&mut *self.context.drain_callers.lock().expect("a panic ends the daemon")))
    }
}

async fn launch(config: Config, threads: Threads) -> Result<(Arc<Context>, JoinHandle<Result<(), Error>>), Error> {
    let key = ClusterKey::load(&config.key_file).map_err(Error::Key)?;
    let (sockets, machine) = (Sockets::bind(&config)?, Machine::claim(&key));
    let zone = config.labels.get(ZONE_LABEL).map(|name| Zone::named(name));
    let member = Member {
        id: NodeId::new(machine.number(), u64::from_le_bytes(random())).in_zone(zone),
        host: config.advertise.clone(),
        port: sockets.tcp.local_addr()?.port(),
        http_port: sockets.http.local_addr()?.port(),
        pid: process::id(),
        resources: config.resources.clone(),
        labels: config.labels.clone(),
        store_bytes: config.store_bytes,
        python: match config.python_version {
            None => zygote::python_version(&config).await,
            known => known,
        },
        hash_seed: zygote::hash_seed(),
        loopback: loopback::of_this_node(&config.advertise, config.listen.ip()),
    };
    let (inbox, inputs) = inbox::channel();
    let (connector, heartbeats) = (Arc::new(Connector::new(key.clone())), heartbeat::Metrics::default());
    let ((has_joined, departure, drain_callers, drivers), jobs) = (Default::default(), Jobs::new(&config, &member));
    let context = Arc::new(Context {
        member,
        _machine: machine,
        key,
        connector,
        heartbeats,
        inbox,
        has_joined,
        sponsors: Mutex::default(),
        departure,
        drain_callers,
        threads,
        jobs,
        program_metrics: ProgramMetrics::start(),
        drivers,
    });
    let heartbeat_targets = HeartbeatTargets::start(sockets.udp, &context)?;
    let (core_loop, joined) = CoreLoop::new(&config, &context, heartbeat_targets)?;
    let core_loop = tokio::spawn(core_loop.run(inputs));
    obey_signals(context.inbox.clone(), config.drain_deadline)?;
    Jobs::start(&config, &context);
    accept::start(sockets.tcp, sockets.unix, context.clone());
    tokio::spawn(http::serve(sockets.http, context.clone()));
    join::join(config.join.clone(), &context, joined).await?;
    if config.join.len() > 1 {
        tokio::spawn(join::greet_the_rest(config.join, context.clone()));
    }
    Jobs::publish_old_records(&context).await;
    context.has_joined.send_replace(true);
    tokio::spawn(readiness::notify_systemd(context.clone()));
    tracing::info!(node_id = %context.member.id, address = context.member.address(), "started");
    Ok((context, core_loop))
}

fn obey_signals(inbox: Inbox, drain_deadline: Option<Duration>) -> io::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::spawn(async move {
        let mut draining_since: Option<Instant> = None;
        loop {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => break,
            }
            match draining_since {
                Some(since) if since.elapsed() >= SIGNALS_ARE_ONE_WITHIN => break,
                Some(_) => {}
                None => {
                    draining_since = Some(Instant::now());
                    inbox.send(Event::Drain).await;
                    if let Some(notice) = drain_deadline {
                        inbox.send(Event::LeaveWithin(notice)).await;
                    }
                }
            }
        }
        inbox.send(Event::Leave).await;
    });
    Ok(())
}

/// Makes any panic end the process. The cluster copes with a dead node far better than with a node that keeps running
/// after one of its tokio tasks has died.
fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_PANIC_CAUGHT.get() {
            process::abort();
        }
    }));
}

thread_local! {
    static IS_PANIC_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

/// Runs code that a damaged file can make panic. That code must share no state with the rest of the node.
fn catch_panic<T>(work: impl FnOnce() -> T) -> Option<T> {
    IS_PANIC_CAUGHT.set(true);
    let outcome = panic::catch_unwind(panic::AssertUnwindSafe(work));
    IS_PANIC_CAUGHT.set(false);
    outcome.ok()
}
