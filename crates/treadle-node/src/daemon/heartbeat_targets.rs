//! Tells the heartbeat thread which nodes to ping, and forwards the thread's events to the core loop. Host names are
//! resolved here, because neither the core loop nor the heartbeat thread may wait for DNS.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use tokio::net::lookup_host;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::link_quality::StallNotice;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::time::Time;
use treadle_core::{Map, Set};
use treadle_net::heartbeat::Heartbeats;

use super::Context;
use crate::timing::{LOOK_UP_AGAIN_AFTER, PAUSE_AFTER_FAILED_LOOKUP};

/// The number of the heartbeat thread's events that may wait for room in the inbox. Further events are dropped, since
/// newer ones will follow.
const MOST_BATCHES: usize = 64;
/// When more addresses than this are cached, those of the nodes that are no longer pinged are forgotten.
const MOST_REMEMBERED: usize = 4096;

pub struct HeartbeatTargets {
    heartbeats: Arc<Heartbeats>,
    members: watch::Sender<Vec<Arc<Member>>>,
}

impl HeartbeatTargets {
    pub fn start(socket: UdpSocket, context: &Context) -> io::Result<Self> {
        let local = socket.local_addr()?;
        let (answers, mut answered) = mpsc::channel(MOST_BATCHES);
        let report = move |event| drop(answers.try_send(event));
        let (key, metrics) = (context.key.clone(), context.heartbeats.clone());
        let heartbeats = Arc::new(Heartbeats::start(socket, key, context.member.id, metrics, report)?);
        let inbox = context.inbox.clone();
        tokio::spawn(async move {
            while let Some(event) = answered.recv().await {
                inbox.send(event).await;
            }
        });
        let (members, changes) = watch::channel(Vec::new());
        tokio::spawn(resolve(changes, heartbeats.clone(), local));
        Ok(Self { heartbeats, members })
    }

    pub fn set(&self, members: Vec<Arc<Member>>) {
        self.members.send_replace(members);
    }

    pub fn set_notices(&self, notices: Vec<(NodeId, StallNotice)>) {
        self.heartbeats.set_notices(notices);
    }

    pub fn note_progress(&self, now: Time) {
        self.heartbeats.note_progress(now);
    }
}

/// Gives each node to the heartbeat thread as soon as its address is known, without waiting for the other nodes'
/// lookups.
async fn resolve(mut members: watch::Receiver<Vec<Arc<Member>>>, heartbeats: Arc<Heartbeats>, local: SocketAddr) {
    let mut addresses: Map<NodeId, SocketAddr> = Map::default();
    let (mut lookups, mut being_looked_up) = (JoinSet::new(), Set::default());
    loop {
        tokio::select! {
            changed = members.changed() => if changed.is_err() { return },
            Some(Ok((node, address))) = lookups.join_next() => {
                being_looked_up.remove(&node);
                addresses.extend(Option::map(address, |address| (node, address)));
            }
        }
        let mut address_of = |member: &Arc<Member>| {
            member.address().parse().ok().or_else(|| {
                let known = addresses.get(&member.id).copied();
                if being_looked_up.insert(member.id) {
                    lookups.spawn(look_up(member.clone(), known, local));
                }
                known
            })
        };
        let members = members.borrow_and_update();
        heartbeats.watch(members.iter().filter_map(|member| Some((member.id, address_of(member)?))).collect());
        if addresses.len() > MOST_REMEMBERED.max(2 * members.len()) {
            addresses.retain(|node, _| members.iter().any(|member| member.id == *node));
        }
    }
}

/// The known address is kept for as long as it is one of the name's.
async fn look_up(member: Arc<Member>, known: Option<SocketAddr>, local: SocketAddr) -> (NodeId, Option<SocketAddr>) {
    if known.is_some() {
        sleep(LOOK_UP_AGAIN_AFTER).await;
    }
    let found = lookup_host(member.address()).await.into_iter().flatten();
    let address = found.min_by_key(|&address| (address.is_ipv4() != local.is_ipv4(), Some(address) != known));
    if address.is_none() {
        sleep(PAUSE_AFTER_FAILED_LOOKUP).await;
    }
    (member.id, address)
}
