//! Manages the links to other nodes. Each pair of a node and a connection has one task, which dials when there is a frame to
//! send and redials with backoff. Frames may be dropped while a link is down, and the core's channels retransmit them.
//!
//! When both sides dial at once, each side sends on the link that it had first, and reads from both links.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep};
use treadle_core::Map;
use treadle_core::node::Event;
use treadle_core::protocol::frame::{Connection, Frame};
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::link_quality::LinkSample;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::resources::UNIT;
use treadle_net::{Error, Hello, Link, random};

use super::accept::with_handshake_timeout;
use super::link_io::{self, LinkIo, Outbox, Outgoing};
use super::sampler::LinkSampler;
use super::{Context, loopback};
use crate::timing::{FIRST_DIAL_PAUSES_MS, LATER_DIAL_PAUSE_MS, LINK_ESTABLISHED_AFTER};

const MOST_WAITING_LINKS: usize = 4;

pub struct Peers {
    context: Arc<Context>,
    handles: Map<(NodeId, Connection), Handle>,
}

struct Handle {
    outbox: Outbox,
    new_links: mpsc::Sender<NewLink>,
    task: JoinHandle<()>,
}

enum NewLink {
    Accepted(Box<Link>, Instant),
    Dialled(Option<Box<Link>>),
}

impl Peers {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, handles: Map::default() }
    }

    pub fn send<'a>(&mut self, node: NodeId, frame: Frame, member: impl FnOnce() -> Option<&'a Arc<Member>>) {
        if let Some(handle) = self.handles.get(&(node, frame.connection())) {
            handle.outbox.send(frame);
        } else if let Some(member) = member() {
            self.handle(member, frame.connection()).outbox.send(frame);
        }
    }

    pub fn adopt(&mut self, member: &Arc<Member>, connection: Connection, called_at: Instant, link: Link) {
        let runtime = self.context.threads.of(connection.lane());
        let _entered = runtime.enter();
        // If the link is dropped here, the other side dials again.
        if let Ok(link) = link.adopted() {
            let _ = self.handle(member, connection).new_links.try_send(NewLink::Accepted(Box::new(link), called_at));
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        for handle in Connection::ALL.into_iter().filter_map(|connection| self.handles.remove(&(node, connection))) {
            handle.task.abort();
        }
    }

    /// Returns when every queued frame has been sent.
    pub async fn close(self) {
        let tasks: Vec<_> = self.handles.into_values().map(|handle| handle.task).collect();
        for task in tasks {
            let _ = task.await;
        }
    }

    fn handle(&mut self, member: &Arc<Member>, connection: Connection) -> &Handle {
        self.handles.entry((member.id, connection)).or_insert_with(|| {
            let (outbox, outgoing) = link_io::outbox();
            let (new_links, arriving_links) = mpsc::channel(MOST_WAITING_LINKS);
            let dialler = Dialler {
                context: self.context.clone(),
                member: member.clone(),
                connection,
                new_links: new_links.clone(),
            };
            let peer = Peer { dialler, outgoing, arriving_links, background_tasks: JoinSet::new() };
            Handle { outbox, new_links, task: self.context.threads.of(connection.lane()).spawn(peer.run()) }
        })
    }
}

struct Peer {
    dialler: Dialler,
    outgoing: Outgoing,
    arriving_links: mpsc::Receiver<NewLink>,
    /// The tasks that dial, and the tasks that read from duplicate links. They are aborted when the peer is dropped.
    background_tasks: JoinSet<()>,
}

impl Peer {
    async fn run(mut self) {
        let mut redialled: Option<Instant> = None;
        let mut next = self.connect_on_demand().await;
        while let Some(link_io) = next {
            if self.carry(link_io).await.is_ok() {
                return;
            }
            // Redialling at once detects a dead node quickly, because its port refuses the connection. The rate is
            // limited so that a link which keeps breaking cannot cause a busy loop.
            next = None;
            if redialled.is_none_or(|when| when.elapsed() > LINK_ESTABLISHED_AFTER) {
                redialled = Some(Instant::now());
                next = self.connect(FIRST_DIAL_PAUSES_MS.into()).await;
            }
            if next.is_none() {
                next = self.connect_on_demand().await;
            }
        }
    }

    /// Waits until there is a link, and dials only while there are frames to send. Returns `None` when this node is
    /// leaving.
    async fn connect_on_demand(&mut self) -> Option<LinkIo> {
        let mut pauses = Vec::from(FIRST_DIAL_PAUSES_MS);
        loop {
            let first = tokio::select! {
                biased;
                Some(new_link) = self.arriving_links.recv() => match new_link {
                    NewLink::Accepted(link, _) | NewLink::Dialled(Some(link)) => return Some(self.link_io(*link)),
                    NewLink::Dialled(None) => continue,
                },
                frame = self.outgoing.recv() => frame?,
            };
            if let Some(mut link_io) = self.connect(pauses).await {
                link_io.queue(&first);
                return Some(link_io);
            }
            (0..self.outgoing.len()).for_each(|_| drop(self.outgoing.try_recv()));
            pauses = vec![LATER_DIAL_PAUSE_MS];
        }
    }

    /// Dials, and returns the first link that is made in either direction. This node's dial continues even if the
    /// peer's link comes first, because the peer may have chosen to send on the link that this node dialled.
    async fn connect(&mut self, pauses_ms: Vec<u64>) -> Option<LinkIo> {
        while self.background_tasks.try_join_next().is_some() {}
        self.background_tasks.spawn(self.dialler.clone().run(pauses_ms));
        match self.arriving_links.recv().await? {
            NewLink::Accepted(link, _) | NewLink::Dialled(Some(link)) => Some(self.link_io(*link)),
            NewLink::Dialled(None) => None,
        }
    }

    async fn carry(&mut self, mut link_io: LinkIo) -> Result<(), Error> {
        let mut since = Instant::now();
        loop {
            let new_link = tokio::select! {
                biased;
                ending = link_io.run(Some(&mut self.outgoing)) => return ending,
                Some(new_link) = self.arriving_links.recv() => new_link,
            };
            match new_link {
                NewLink::Accepted(link, at) if at > since + LINK_ESTABLISHED_AFTER => {
                    (link_io, since) = (self.link_io(*link), Instant::now())
                }
                NewLink::Accepted(link, _) | NewLink::Dialled(Some(link)) => {
                    let mut spare = self.link_io(*link);
                    self.background_tasks.spawn(async move { drop(spare.run(None).await) });
                }
                NewLink::Dialled(None) => {}
            }
        }
    }

    fn link_io(&self, mut link: Link) -> LinkIo {
        let Dialler { context, member, connection, .. } = &self.dialler;
        if *connection == Connection::Bulk {
            let most = context.threads.most_connections_to(member.resources.cpu / UNIT);
            link.allow_strands(context.connector.clone(), self.dialler.address(), most);
        }
        LinkIo::new(link, member.id.into(), context.inbox.clone())
            .with_sampler(LinkSampler::new(Some((member.id, connection.lane()))))
    }
}

#[derive(Clone)]
struct Dialler {
    context: Arc<Context>,
    member: Arc<Member>,
    connection: Connection,
    new_links: mpsc::Sender<NewLink>,
}

impl Dialler {
    async fn run(self, pauses_ms: Vec<u64>) {
        let link = self.dial(pauses_ms).await;
        let _ = self.new_links.send(NewLink::Dialled(link.map(Box::new))).await;
    }

    fn address(&self) -> String {
        loopback::socket_of(&self.member).map_or_else(|| self.member.address(), |socket| socket.to_string())
    }

    async fn dial(&self, pauses_ms: Vec<u64>) -> Option<Link> {
        let (node, inbox) = (self.member.id, &self.context.inbox);
        let hello = Hello::Node { member: self.context.member.clone(), connection: self.connection, to: Some(node) };
        let own_socket = loopback::socket_of(&self.member);
        let address = self.address();
        let refusal = || if own_socket.is_some() { Event::ProvedDead(node) } else { Event::Refused(node) };
        for pause in pauses_ms {
            let began = Instant::now();
            if pause > 0 {
                sleep(with_jitter(Duration::from_millis(pause))).await;
            }
            match with_handshake_timeout(self.context.connector.dial(&address, &hello)).await {
                Ok((link, welcome)) if welcome.member.id == node => {
                    inbox.send(Event::HandshakeCompleted(self.member.clone())).await;
                    return Some(link);
                }
                // An attacker on the path can redirect a connection to another node. So the answer proves a death only
                // if the node that answered advertises the same address.
                Ok((_, welcome)) if loopback::share_an_address(&welcome.member, &self.member) => {
                    inbox.send(Event::Replaced { node, by: welcome.member.id }).await;
                }
                Ok(_) => inbox.send(refusal()).await,
                Err(error) if error.is_refused() || error.is_mismatch() => inbox.send(refusal()).await,
                Err(error) => {
                    tracing::debug!(%node, %error, "cannot dial");
                    let sample = LinkSample::stalled(began.elapsed());
                    inbox.send(Event::LinkSample { node, lane: self.connection.lane(), sample }).await;
                }
            }
        }
        None
    }
}

/// Shortens a pause by up to half, so that the nodes that lost their links together do not all dial together.
fn with_jitter(pause: Duration) -> Duration {
    pause.mul_f32(1.0 - f32::from(u8::from_le_bytes(random())) / 512.0)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tokio::net::TcpListener;
    use treadle_core::protocol::ids::Endpoint;
    use treadle_net::{ClusterKey, Connector, Welcome};

    use super::super::inbox::{self, Inbox, Input};
    use super::super::jobs::Jobs;
    use super::super::threads::Threads;
    use super::super::zygote::tests::config_in;
    use super::*;

    /// Returns this node's end of a new connection. The far end sends a frame at once, and forwards the frames that it
    /// receives to `heard`, labelled as coming from `name`.
    async fn call(context: &Context, name: Endpoint, heard: Inbox) -> Link {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let answer = async {
            let caller = context.connector.answer_tcp(listener.accept().await.unwrap().0).await.unwrap();
            caller.welcome(&Welcome { member: context.member.clone(), owner: None }).await.unwrap()
        };
        let hello = Hello::Node { member: context.member.clone(), connection: Connection::Main, to: None };
        let (ours, theirs) = tokio::join!(answer, context.connector.dial(&address, &hello));
        let mut far_end = LinkIo::new(theirs.unwrap().0, name, heard);
        far_end.queue(&Frame::KeepAlive);
        tokio::spawn(async move {
            let (_kept_open, mut outgoing) = link_io::outbox();
            far_end.run(Some(&mut outgoing)).await
        });
        ours
    }

    #[test]
    fn a_later_call_replaces_a_link_but_a_slow_handshake_does_not() {
        let ((runtime, threads), key) = (Threads::start(1).unwrap(), ClusterKey::generate());
        let id = NodeId::from_bits(1);
        let member = Member::clone(&Member::sample(id));
        let ((inbox, mut ours), (heard, mut theirs)) = (inbox::channel(), inbox::channel());
        let (peer, connector, heartbeats) =
            (Arc::new(member.clone()), Connector::new(key.clone()).into(), Default::default());
        let (has_joined, departure, drain_callers) = Default::default();
        let (jobs, drivers) = (Jobs::new(&config_in(Path::new("unused")), &member), Default::default());
        let context = Arc::new(Context {
            program_metrics: runtime.block_on(async { crate::daemon::ProgramMetrics::start() }),
            member,
            _machine: treadle_net::Machine::claim(&key),
            key,
            connector,
            heartbeats,
            inbox,
            threads,
            has_joined,
            sponsors: Default::default(),
            departure,
            drain_callers,
            jobs,
            drivers,
        });
        let (mut peers, [first, slow, later]) = (Peers::new(context.clone()), [1, 2, 3].map(NodeId::from_bits));
        let mut link_in_use_after = async |name: NodeId, called_at| {
            peers.adopt(&peer, Connection::Main, called_at, call(&context, name.into(), heard.clone()).await);
            ours.recv().await;
            peers.send(id, Frame::KeepAlive, || None);
            let Some(Input::Frames(link, _)) = theirs.recv().await else { panic!("nothing was sent") };
            link
        };
        runtime.block_on(async {
            let began = Instant::now();
            assert_eq!(link_in_use_after(first, began).await, first.into());
            sleep(LINK_ESTABLISHED_AFTER).await;
            assert_eq!(link_in_use_after(slow, began).await, first.into());
            assert_eq!(link_in_use_after(later, Instant::now()).await, later.into());
        });
    }
}
