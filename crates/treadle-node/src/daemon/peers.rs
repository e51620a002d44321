//! Links to other nodes: a task for each node and lane, which dials when there is something to send.
//!
//! When both sides dial at once, each sends on the link that it had first, and reads both.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep};
use treadle_core::Map;
use treadle_core::node::Event;
use treadle_core::protocol::frame::{Frame, Lane};
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::link_quality::LinkSample;
use treadle_core::protocol::member::Member;
use treadle_net::{Error, Hello, Link, random};

use super::Context;
use super::accept::in_time;
use super::pump::{self, Outbox, Outgoing, Pump};
use super::sampler::Sampler;

/// The pause before each try of the first attempt to reach a node. They are quick, because a process that is being
/// killed still accepts calls for a moment after its links have closed.
const FIRST_PAUSES_MS: [u64; 5] = [0, 5, 50, 250, 500];
/// Each later attempt is one try, after this pause. A longer one would delay the news of a heal.
const LATER_PAUSE_MS: u64 = 1500;
/// A call from a node whose link was older than this when the call began means that it has given that link up. On a
/// starved machine the handshake itself can take longer.
const SETTLED_AFTER: Duration = Duration::from_secs(3);
const MOST_LINKS_ON_OFFER: usize = 4;

pub struct Peers {
    context: Arc<Context>,
    handles: Map<(NodeId, Lane), Handle>,
}

struct Handle {
    outbox: Outbox,
    offers: mpsc::Sender<Offer>,
    task: JoinHandle<()>,
}

enum Offer {
    Called(Box<Link>, Instant),
    Dialled(Option<Box<Link>>),
}

impl Peers {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, handles: Map::default() }
    }

    pub fn send<'a>(&mut self, node: NodeId, frame: Frame, member: impl FnOnce() -> Option<&'a Arc<Member>>) {
        if let Some(handle) = self.handles.get(&(node, frame.lane())) {
            handle.outbox.send(frame);
        } else if let Some(member) = member() {
            self.handle(member, frame.lane()).outbox.send(frame);
        }
    }

    pub fn adopt(&mut self, member: &Arc<Member>, lane: Lane, called_at: Instant, link: Link) {
        let runtime = self.context.threads.of(lane);
        let _entered = runtime.enter();
        // If it is dropped, the other side dials again.
        if let Ok(link) = link.adopted() {
            let _ = self.handle(member, lane).offers.try_send(Offer::Called(Box::new(link), called_at));
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        for handle in [Lane::Main, Lane::Bulk].into_iter().filter_map(|lane| self.handles.remove(&(node, lane))) {
            handle.task.abort();
        }
    }

    /// Returns when all that was queued has been sent.
    pub async fn close(self) {
        let tasks: Vec<_> = self.handles.into_values().map(|handle| handle.task).collect();
        for task in tasks {
            let _ = task.await;
        }
    }

    fn handle(&mut self, member: &Arc<Member>, lane: Lane) -> &Handle {
        self.handles.entry((member.id, lane)).or_insert_with(|| {
            let (outbox, outgoing) = pump::outbox();
            let (offers, offered) = mpsc::channel(MOST_LINKS_ON_OFFER);
            let dialler =
                Dialler { context: self.context.clone(), member: member.clone(), lane, offers: offers.clone() };
            let peer = Peer { dialler, outgoing, offered, errands: JoinSet::new() };
            Handle { outbox, offers, task: self.context.threads.of(lane).spawn(peer.run()) }
        })
    }
}

struct Peer {
    dialler: Dialler,
    outgoing: Outgoing,
    offered: mpsc::Receiver<Offer>,
    /// Dials, and links that are only read. They end with the peer.
    errands: JoinSet<()>,
}

impl Peer {
    async fn run(mut self) {
        let mut redialled: Option<Instant> = None;
        let mut next = self.connect_on_demand().await;
        while let Some(pump) = next {
            if self.carry(pump).await.is_ok() {
                return;
            }
            // Dialling at once is what turns a death into news, but it must not become a spin.
            next = None;
            if redialled.is_none_or(|when| when.elapsed() > SETTLED_AFTER) {
                redialled = Some(Instant::now());
                next = self.connect(FIRST_PAUSES_MS.into()).await;
            }
            if next.is_none() {
                next = self.connect_on_demand().await;
            }
        }
    }

    /// `None` when the node is leaving.
    async fn connect_on_demand(&mut self) -> Option<Pump> {
        let mut pauses = Vec::from(FIRST_PAUSES_MS);
        loop {
            let first = tokio::select! {
                biased;
                Some(offer) = self.offered.recv() => match offer {
                    Offer::Called(link, _) | Offer::Dialled(Some(link)) => return Some(self.pump(*link)),
                    Offer::Dialled(None) => continue,
                },
                frame = self.outgoing.recv() => frame?,
            };
            if let Some(mut pump) = self.connect(pauses).await {
                pump.queue(&first);
                return Some(pump);
            }
            (0..self.outgoing.len()).for_each(|_| drop(self.outgoing.try_recv()));
            pauses = vec![LATER_PAUSE_MS];
        }
    }

    /// Takes whichever link comes first. Our dial goes on, because the other side may have chosen to send on it.
    async fn connect(&mut self, pauses_ms: Vec<u64>) -> Option<Pump> {
        while self.errands.try_join_next().is_some() {}
        self.errands.spawn(self.dialler.clone().run(pauses_ms));
        match self.offered.recv().await? {
            Offer::Called(link, _) | Offer::Dialled(Some(link)) => Some(self.pump(*link)),
            Offer::Dialled(None) => None,
        }
    }

    async fn carry(&mut self, mut pump: Pump) -> Result<(), Error> {
        let mut since = Instant::now();
        loop {
            let offer = tokio::select! {
                biased;
                ending = pump.run(Some(&mut self.outgoing)) => return ending,
                Some(offer) = self.offered.recv() => offer,
            };
            match offer {
                Offer::Called(link, at) if at > since + SETTLED_AFTER => {
                    (pump, since) = (self.pump(*link), Instant::now())
                }
                Offer::Called(link, _) | Offer::Dialled(Some(link)) => {
                    let mut spare = self.pump(*link);
                    self.errands.spawn(async move { drop(spare.run(None).await) });
                }
                Offer::Dialled(None) => {}
            }
        }
    }

    fn pump(&self, link: Link) -> Pump {
        let Dialler { context, member, lane, .. } = &self.dialler;
        Pump::new(link, member.id.into(), context.inbox.clone()).with_sampler(Sampler::new(member.id, *lane))
    }
}

#[derive(Clone)]
struct Dialler {
    context: Arc<Context>,
    member: Arc<Member>,
    lane: Lane,
    offers: mpsc::Sender<Offer>,
}

impl Dialler {
    async fn run(self, pauses_ms: Vec<u64>) {
        let link = self.dial(pauses_ms).await;
        let _ = self.offers.send(Offer::Dialled(link.map(Box::new))).await;
    }

    async fn dial(&self, pauses_ms: Vec<u64>) -> Option<Link> {
        let (node, inbox) = (self.member.id, &self.context.inbox);
        let hello = Hello::Node { member: self.context.member.clone(), lane: self.lane, to: Some(node) };
        for pause in pauses_ms {
            let began = Instant::now();
            if pause > 0 {
                sleep(with_jitter(Duration::from_millis(pause))).await;
            }
            match in_time(self.context.connector.dial(&self.member.address(), &hello)).await {
                Ok((link, welcome)) if welcome.member.id == node => {
                    inbox.send(Event::HandshakeCompleted(self.member.clone())).await;
                    return Some(link);
                }
                // Anyone on the path can lead a call astray, so a successor must itself lay claim to the address.
                Ok((_, welcome)) if welcome.member.address() == self.member.address() => {
                    inbox.send(Event::ProvedDead(node)).await;
                }
                Ok(_) => inbox.send(self.refusal()).await,
                Err(error) if error.is_refused() || error.is_mismatch() => inbox.send(self.refusal()).await,
                Err(error) => {
                    tracing::debug!(%node, %error, "cannot dial");
                    let sample = LinkSample::stalled(began.elapsed());
                    inbox.send(Event::LinkSample { node, lane: self.lane, sample }).await;
                }
            }
        }
        None
    }

    fn refusal(&self) -> Event {
        if self.is_local() { Event::ProvedDead(self.member.id) } else { Event::Refused(self.member.id) }
    }

    /// No firewall stands between us and such a node.
    fn is_local(&self) -> bool {
        self.member.host == "localhost" || self.member.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

/// Shortens a pause by up to half, so that the nodes that lost their links together do not all dial together.
fn with_jitter(pause: Duration) -> Duration {
    pause.mul_f32(1.0 - f32::from(u8::from_le_bytes(random())) / 512.0)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use treadle_core::protocol::ids::Endpoint;
    use treadle_net::{ClusterKey, Connector, Welcome};

    use super::super::inbox::{self, Inbox, Input};
    use super::super::threads::Threads;
    use super::*;

    /// Our end of a new call. The far end says something at once, and passes what it hears to `heard`, as from `name`.
    async fn call(context: &Context, name: Endpoint, heard: Inbox) -> Link {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let answer = async {
            let arrival = context.connector.answer_tcp(listener.accept().await.unwrap().0).await.unwrap();
            arrival.welcome(&Welcome { member: context.member.clone(), owner: None }).await.unwrap()
        };
        let hello = Hello::Node { member: context.member.clone(), lane: Lane::Main, to: None };
        let (ours, theirs) = tokio::join!(answer, context.connector.dial(&address, &hello));
        let mut far_end = Pump::new(theirs.unwrap().0, name, heard);
        far_end.queue(&Frame::KeepAlive);
        tokio::spawn(async move {
            let (_kept_open, mut outgoing) = pump::outbox();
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
        let (peer, connector, heartbeats) = (Arc::new(member.clone()), Connector::new(key.clone()), Default::default());
        let (has_joined, departure) = Default::default();
        let context = Arc::new(Context { member, key, connector, heartbeats, inbox, threads, has_joined, departure });
        let (mut peers, [first, slow, later]) = (Peers::new(context.clone()), [1, 2, 3].map(NodeId::from_bits));
        let mut link_in_use_after = async |name: NodeId, called_at| {
            peers.adopt(&peer, Lane::Main, called_at, call(&context, name.into(), heard.clone()).await);
            ours.recv().await;
            peers.send(id, Frame::KeepAlive, || None);
            let Some(Input::Frames(link, _)) = theirs.recv().await else { panic!("nothing was sent") };
            link
        };
        runtime.block_on(async {
            let began = Instant::now();
            assert_eq!(link_in_use_after(first, began).await, first.into());
            sleep(SETTLED_AFTER).await;
            assert_eq!(link_in_use_after(slow, began).await, first.into());
            assert_eq!(link_in_use_after(later, Instant::now()).await, later.into());
        });
    }
}
