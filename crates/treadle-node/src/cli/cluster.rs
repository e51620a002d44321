//! Sends administrative requests to the nodes of a running cluster.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use treadle_core::Map;
use treadle_core::job_history::Query;
use treadle_core::job_starts::LatestLife;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{Member, MemberState};
use treadle_core::protocol::report::DrainReport;
use treadle_core::protocol::timing::PROMISED_LIMIT;
use treadle_net::discovery::{AUTO, Entry, Home};
use treadle_net::{ClusterKey, Connection, Hello};
use treadle_node::daemon::admin::{
    Follower, JobReply, JobRequest, Listed, LiveOutput, NodeStatus, Records, Reply, Request, Submission, Submitted,
    UnsavedStop,
};
use treadle_node::logs::{Log, LogCursor, Tail};
use treadle_node::overview::Overview;
use treadle_node::timing::{COMMAND_TIMEOUT, TIMEOUT_FOR_EACH_NODE, TIMEOUT_FOR_SUBMISSION};

use super::Error;

/// The options that say which cluster a command is about.
#[derive(Debug, clap::Args)]
pub struct ClusterOptions {
    /// Any node of the cluster, or "auto" for the latest on this machine
    #[arg(long, value_name = "HOST:PORT", env = "TREADLE_ADDRESS", default_value = AUTO)]
    pub address: String,
    /// The key of a cluster that is not on this machine [default: TREADLE_KEY_FILE]
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
}

impl ClusterOptions {
    pub fn connect(&self, address: &str) -> Result<Admin, Error> {
        let connection = treadle_net::connect(address, self.key_file.as_deref(), Hello::Admin, COMMAND_TIMEOUT)
            .map(|(connection, _)| connection);
        let mut first = Admin::new(address, connection, COMMAND_TIMEOUT)?;
        // A name may lead to several nodes, and one that is still joining knows nothing of its cluster.
        let has_joined = |node: &mut Admin| node.membership().is_ok_and(|all| all.iter().any(|it| !it.is_catching_up));
        let others = treadle_net::nodes_behind(address);
        if others.is_empty() || has_joined(&mut first) {
            return Ok(first);
        }
        let key = self.key()?;
        let joined = others.iter().find_map(|other| {
            let connection = treadle_net::connect_tls(other, &key, Hello::Admin, TIMEOUT_FOR_EACH_NODE);
            let mut node = Admin::new(other, connection, COMMAND_TIMEOUT).ok()?;
            has_joined(&mut node).then_some(node)
        });
        Ok(joined.unwrap_or(first))
    }

    /// Connects to the node at `--address` for a command about its whole cluster, which it must have joined.
    pub fn connect_to_cluster(&self) -> Result<Admin, Error> {
        let mut node = self.connect(&self.address)?;
        match node.ask(Request::AwaitJoin)? {
            Reply::HasJoined(true) => Ok(node),
            Reply::HasJoined(false) => Err(Error::StillJoining(node.member().address())),
            _ => Err(node.wrong_reply()),
        }
    }

    pub fn key(&self) -> Result<ClusterKey, Error> {
        Ok(ClusterKey::load(&Home::open()?.locate(&self.address, self.key_file.as_deref())?.key_file)?)
    }

    pub fn directory(&self) -> Result<Directory, Error> {
        Ok(Directory::new(self.key()?, Home::open()?.live()?))
    }

    /// Builds an overview by asking each node that `first` lists as running.
    pub fn overview(&self, first: &mut Admin) -> Result<Overview, Error> {
        let membership = first.membership()?;
        let directory = self.directory()?;
        let ask = |member: &&Member| Some((member.id, directory.connect_to(member)?.node_status().ok()?));
        let running = membership.iter().filter(|it| it.status.is_running()).map(|it| &*it.member);
        let running: Vec<_> = running.collect();
        let mut node_statuses: Map<_, _> = in_parallel(&running, ask).into_iter().flatten().collect();
        // Through a tunnel, no node answers at the address that it advertises.
        if node_statuses.is_empty() {
            node_statuses.extend(first.node_status().map(|status| (first.member().id, status)));
        }
        Ok(Overview::new(membership, &node_statuses))
    }
}

/// Connects to many nodes of one cluster, without searching the state folder for each of them.
#[derive(Clone, Debug)]
pub struct Directory {
    key: ClusterKey,
    sockets: HashMap<String, PathBuf>,
}

impl Directory {
    pub fn new(key: ClusterKey, local: Vec<Entry>) -> Self {
        Self { key, sockets: local.into_iter().map(|entry| (entry.node_id, entry.socket)).collect() }
    }

    pub fn connect(&self, node_id: &str, address: &str, time_limit: Duration) -> Result<Admin, Error> {
        let connection = match self.sockets.get(node_id) {
            Some(socket) => treadle_net::connect_unix(socket, &self.key, Hello::Admin, time_limit),
            None => treadle_net::connect_tls(address, &self.key, Hello::Admin, time_limit),
        };
        Admin::new(address, connection, time_limit)
    }

    /// Connects to `--address` again. By now "auto" may mean another cluster, so this keeps to the key that it has.
    pub fn reconnect(&self, address: &str) -> Option<Admin> {
        let over = |socket: &PathBuf| treadle_net::connect_unix(socket, &self.key, Hello::Admin, TIMEOUT_FOR_EACH_NODE);
        let connection = if address == AUTO {
            Ok(Home::open().ok()?.live().ok()?.iter().find_map(|entry| over(&entry.socket).ok())?)
        } else {
            treadle_net::connect_tls(address, &self.key, Hello::Admin, COMMAND_TIMEOUT)
        };
        Admin::new(address, connection, COMMAND_TIMEOUT).ok()
    }

    /// Connects to the member, or else to the node that has replaced it at its address.
    pub fn connect_to_address_of(&self, member: &Member) -> Option<Admin> {
        let address = member.address();
        let successor = || treadle_net::connect_tls(&address, &self.key, Hello::Admin, TIMEOUT_FOR_EACH_NODE);
        self.connect_to(member).or_else(|| Admin::new(&address, successor(), TIMEOUT_FOR_EACH_NODE).ok())
    }

    /// Returns `None` if the member does not answer soon, or if another node has started at its address.
    pub fn connect_to(&self, member: &Member) -> Option<Admin> {
        let node = self.connect(&member.id.to_string(), &member.address(), TIMEOUT_FOR_EACH_NODE).ok();
        node.filter(|node| node.member().id == member.id)
    }
}

/// An administrative link to one node.
#[derive(Debug)]
pub struct Admin {
    connection: Connection,
    time_limit: Duration,
}

impl Admin {
    fn new(address: &str, connection: treadle_net::Result<Connection>, time_limit: Duration) -> Result<Self, Error> {
        use treadle_net::Error::{Discovery, KeyFile, Unreachable};
        match connection {
            Ok(connection) => Ok(Self { connection, time_limit }),
            Err(cause @ (Discovery(_) | KeyFile { .. } | Unreachable { .. })) => Err(cause.into()),
            Err(cause) => Err(Error::Ask { address: address.to_owned(), cause }),
        }
    }

    pub fn member(&self) -> &Member {
        &self.connection.welcome.member
    }

    pub fn membership(&mut self) -> Result<Vec<MemberState>, Error> {
        let Reply::Membership(membership) = self.ask(Request::Membership)? else { return Err(self.wrong_reply()) };
        Ok(membership)
    }

    pub fn lists(&mut self, nodes: &[NodeId]) -> Result<Listed, Error> {
        let Reply::Listed(listed) = self.ask(Request::Lists(nodes.to_vec()))? else { return Err(self.wrong_reply()) };
        Ok(listed)
    }

    pub fn node_status(&mut self) -> Result<NodeStatus, Error> {
        let Reply::NodeStatus(node_status) = self.ask(Request::NodeStatus)? else { return Err(self.wrong_reply()) };
        Ok(*node_status)
    }

    pub fn status_for_scaler(&mut self) -> Result<NodeStatus, Error> {
        let Reply::NodeStatus(node_status) = self.ask(Request::Load)? else { return Err(self.wrong_reply()) };
        Ok(*node_status)
    }

    pub fn log(&mut self, log: Log, after: Option<LogCursor>) -> Result<Tail, Error> {
        let Reply::Log(tail) = self.ask(Request::Log(log, after))? else { return Err(self.wrong_reply()) };
        tail.map_err(|cause| Error::Log { address: self.member().address(), cause })
    }

    pub fn stop_job(&mut self, job: JobId) -> Result<(), Error> {
        let Reply::Accepted = self.ask(Request::StopJob(job))? else { return Err(self.wrong_reply()) };
        Ok(())
    }

    /// Begins a drain, and hangs up without waiting for it.
    pub fn drain_if_spare(mut self, may_be_busy: bool) -> Result<(), Error> {
        let Reply::Accepted = self.ask(Request::DrainIfSpare { may_be_busy })? else { return Err(self.wrong_reply()) };
        Ok(())
    }

    /// Returns the node that this one reaches at the address, if any answers in time.
    pub fn dial(mut self, address: String, time_limit: Duration) -> Option<NodeId> {
        self.time_limit = time_limit;
        if let Ok(Reply::Reached(node)) = self.ask(Request::Dial(address)) { node } else { None }
    }

    pub fn forget(&mut self, nodes: &[NodeId]) -> Result<(), Error> {
        let Reply::Accepted = self.ask(Request::Forget(nodes.to_vec()))? else { return Err(self.wrong_reply()) };
        Ok(())
    }

    pub fn save_stops_everywhere(&mut self, jobs: &[JobId]) -> Result<UnsavedStop, Error> {
        let usual = std::mem::replace(&mut self.time_limit, PROMISED_LIMIT);
        let reply = self.ask(Request::Jobs(JobRequest::SaveStopsEverywhere(jobs.to_vec())));
        self.time_limit = usual;
        let Reply::Jobs(JobReply::StopsSavedExcept(unsaved)) = reply? else { return Err(self.wrong_reply()) };
        Ok(unsaved)
    }

    pub fn submit(&mut self, submission: Arc<Submission>) -> Result<Submitted, Error> {
        // The node may have to wait for others, to ask about the id and to find one that stands by.
        let waits = 1 + 2 * u32::from(submission.id.is_some() || submission.retries > 0);
        self.time_limit =
            if submission.working_dir.is_empty() { waits * PROMISED_LIMIT } else { TIMEOUT_FOR_SUBMISSION };
        let reply = self.ask(Request::Jobs(JobRequest::Submit(submission)));
        match reply.map_err(|error| Error::SubmitUnconfirmed(error.into()))? {
            Reply::Jobs(JobReply::Submitted(outcome)) => {
                outcome.map_err(|cause| Error::SubmitRefused { address: self.member().address(), cause })
            }
            _ => Err(self.wrong_reply()),
        }
    }

    /// Waits up to a second for output from the position `from` on. Returns `None` if the node does not answer, or no
    /// longer has the command's output.
    pub fn live_output(&mut self, job: JobId, from: u64, follower: Follower) -> Option<LiveOutput> {
        self.time_limit = COMMAND_TIMEOUT;
        let reply = self.ask(Request::Jobs(JobRequest::Output(job, from, follower)));
        if let Ok(Reply::Jobs(JobReply::Output(output))) = reply { output } else { None }
    }

    pub fn latest_life_of(&mut self, id: &str) -> Option<LatestLife> {
        let reply = self.ask(Request::Jobs(JobRequest::Latest(id.to_owned())));
        if let Ok(Reply::Jobs(JobReply::Latest(latest))) = reply { latest } else { None }
    }

    /// Returns how many nodes there were.
    pub fn forget_absent(&mut self) -> Result<usize, Error> {
        let reply = self.ask(Request::Jobs(JobRequest::ForgetAbsent))?;
        if let Reply::Jobs(JobReply::Forgotten(count)) = reply { Ok(count) } else { Err(self.wrong_reply()) }
    }

    pub fn job_records(&mut self, query: Query) -> Result<Records, Error> {
        self.records(JobRequest::Records(query))
    }

    /// Does what [`Self::job_records`] does, and has the node add the copies of the history's replicas.
    pub fn job_records_of_replicas(&mut self, query: Query) -> Result<Records, Error> {
        self.records(JobRequest::RecordsOfReplicas(query))
    }

    fn records(&mut self, request: JobRequest) -> Result<Records, Error> {
        self.time_limit = COMMAND_TIMEOUT;
        let reply = self.ask(Request::Jobs(request))?;
        let Reply::Jobs(JobReply::Records(records)) = reply else { return Err(self.wrong_reply()) };
        Ok(records)
    }

    /// Drains the node, and calls `on_progress` about once a second until the node has left. Returns the report of the
    /// work and data that ended with the node.
    pub fn drain(
        &mut self,
        timeout: Duration,
        mut deadline: Option<Instant>,
        mut on_progress: impl FnMut(&DrainReport) -> Result<(), Error>,
    ) -> Result<DrainReport, Error> {
        let mut request = Request::Drain(timeout);
        // The timeout is long, because a node that is paused for a while goes on draining afterwards.
        self.time_limit = self.time_limit.max(PROMISED_LIMIT);
        loop {
            match self.ask(std::mem::replace(&mut request, Request::AwaitDeparture)) {
                Ok(Reply::Accepted) => {
                    if let Some(deadline) = deadline.take() {
                        request = Request::LeaveWithin(deadline.saturating_duration_since(Instant::now()));
                    }
                }
                Ok(Reply::NodeStatus(node_status)) => node_status.report.drain.iter().try_for_each(&mut on_progress)?,
                Ok(Reply::Left(report)) => return Ok(report),
                Ok(_) => return Err(self.wrong_reply()),
                Err(Error::Ask { address, cause }) => return Err(Error::DrainUnconfirmed { address, cause }),
                Err(error) => return Err(error),
            }
        }
    }

    /// Waits up to `time` for a node that has left to remove its files, and returns whether it has.
    pub fn await_free_folder(&mut self, time: Duration) -> bool {
        // The node never answers this request. It closes the connection when it has removed its files.
        !matches!(self.connection.request::<Reply>(&Request::AwaitDeparture, time), Err(treadle_net::Error::TimedOut))
    }

    fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        let reply = self.connection.request(&request, self.time_limit);
        reply.map_err(|cause| Error::Ask { address: self.member().address(), cause })
    }

    fn wrong_reply(&self) -> Error {
        Error::WrongReply(self.member().address())
    }
}

/// Maps `items` in order, on enough threads that a few slow nodes do not hold up the rest.
pub fn in_parallel<T: Sync, R: Send>(items: &[T], each: impl Fn(&T) -> R + Sync) -> Vec<R> {
    const THREADS: usize = 64;
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| chunk.iter().map(&each).collect::<Vec<_>>())).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("asking a node does not panic")).collect()
    })
}
