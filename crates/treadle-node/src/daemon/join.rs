//! Joins a cluster through any one of its members, or through the sponsor that a busy member names (`sponsors`).

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use treadle_core::Set;
use treadle_core::node::Event;
use treadle_core::protocol::frame::Connection;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_net::{Hello, Link};

use super::accept::with_handshake_timeout;
use super::admin::{self, Reply, Request};
use super::inbox::Input;
use super::jobs::{JobReply, JobRequest};
use super::{Context, Error, loopback};
use crate::timing::{BETWEEN_GREETINGS, KEEP_JOINING_FOR, MEMBERSHIP_LIMIT, PAUSE_BETWEEN_JOINS, SPONSOR_LIMIT};

const FURTHER_TRIES: u32 = 2;
const GREETINGS_AT_ONCE: usize = 8;

struct Reached {
    /// The listed address that has answered.
    address: String,
    /// The address of the node that takes this one in.
    host: String,
}

pub async fn join(addresses: Vec<String>, context: &Context, mut joined: oneshot::Receiver<()>) -> Result<(), Error> {
    let reached = tokio::select! {
        biased;
        reached = reach_any(addresses, context) => reached?,
        outcome = &mut joined => return outcome.map_err(|_| Error::Stopped),
    };
    let Some(Reached { address, host }) = reached else {
        // A node that joins through itself is a cluster of one.
        context.inbox.send(Event::JoinThrough(Arc::new(context.member.clone()))).await;
        return Ok(());
    };
    if host != address {
        if let Ok(outcome) = timeout(SPONSOR_LIMIT, &mut joined).await {
            return outcome.map_err(|_| Error::Stopped);
        }
        if let Ok(Some(member)) = open_link(&address, context).await {
            context.inbox.send(Event::JoinThrough(member)).await;
        }
    }
    match timeout(MEMBERSHIP_LIMIT, joined).await {
        Ok(outcome) => outcome.map_err(|_| Error::Stopped),
        Err(_) => Err(Error::Join { address, cause: treadle_net::Error::TimedOut }),
    }
}

/// Goes on dialling the listed addresses until a member of this node's cluster has been found at each.
///
/// Two nodes that start together may join each other, while a third address on their lists belongs to a cluster that is
/// already running, and that may be out of reach for now. A handshake adds each end to the other's membership, and gossip
/// then merges the two parts.
pub async fn greet_the_rest(addresses: Vec<String>, context: Arc<Context>) -> Option<()> {
    let mut addresses = VecDeque::from(addresses);
    loop {
        let membership = context.inbox.membership().await?;
        let running = || membership.iter().filter(|state| state.status.is_running()).map(|state| &state.member);
        let (known_addresses, known_nodes): (Set<_>, Set<_>) = running().map(|it| (it.address(), it.id)).unzip();
        addresses.retain(|address| !known_addresses.contains(address));
        let greet = |address: String| {
            let (context, known_nodes) = (context.clone(), known_nodes.clone());
            async move {
                let nodes = nodes_behind(&address).await;
                let is_left = nodes.is_empty() && greet(&address, &context, &known_nodes).await.is_err();
                if is_left { vec![address] } else { nodes }
            }
        };
        let greetings: JoinSet<_> = addresses.drain(..addresses.len().min(GREETINGS_AT_ONCE)).map(greet).collect();
        addresses.extend(greetings.join_all().await.into_iter().flatten());
        if addresses.is_empty() {
            return Some(());
        }
        sleep(BETWEEN_GREETINGS).await;
    }
}

/// Opens a link to the node at the address, unless that node is known already under another name. A list may name every
/// machine of a large cluster, and a node must not keep a link to each of them.
async fn greet(address: &str, context: &Context, known_nodes: &Set<NodeId>) -> Result<(), treadle_net::Error> {
    let (_, welcome) = with_handshake_timeout(context.connector.dial(address, &Hello::Admin)).await?;
    if !known_nodes.contains(&welcome.member.id) {
        open_link(address, context).await?;
    }
    Ok(())
}

/// Returns `None` if the list has no address other than this node's own.
///
/// A node that is still joining cannot say whether this one must catch up, so the next few addresses are tried first. If
/// it is on this machine, it is not used while the list names another. A machine that was restarted out of its cluster's
/// reach would otherwise be a new cluster, and would report that the next machine can be restarted.
async fn reach_any(mut addresses: Vec<String>, context: &Context) -> Result<Option<Reached>, Error> {
    let (give_up, mut further_tries) = (Instant::now() + KEEP_JOINING_FOR, 0..FURTHER_TRIES);
    let (mut failure, mut put_off, me) = (None, Set::default(), context.member.id);
    // These listed hosts have not turned out to be this machine.
    let mut other_hosts: Set<String> = addresses.iter().map(|address| host_of(address).to_owned()).collect();
    while !addresses.is_empty() {
        let address = addresses.remove(0);
        let asked = ask_to_be_taken_in(&address, context).await;
        let has_answered = asked.is_ok();
        let (host, members) = match async { find_host(&address, asked?).await }.await {
            Ok((host, members)) => (host, Ok(members)),
            Err(cause) => (address.clone(), Err(cause)),
        };
        if let Ok(states) = &members
            && states.iter().all(|state| state.is_catching_up && state.member.id.machine() == me.machine())
        {
            other_hosts.remove(host_of(&address));
            if !other_hosts.is_empty() && states.iter().any(|state| state.member.id != me) {
                addresses.extend((Instant::now() <= give_up).then_some(address));
                sleep(PAUSE_BETWEEN_JOINS).await;
                continue;
            }
        }
        let reached = match members {
            Ok(states) if states.iter().all(|state| state.is_catching_up) && put_off.insert(address.clone()) => {
                addresses.insert(addresses.len().min(GREETINGS_AT_ONCE), address);
                continue;
            }
            Ok(states) => {
                let mut running = states.iter().filter(|state| state.status.is_running());
                // This comes before the link, which makes this node a member that the others would wait for.
                if let Some(hidden) = running.find_map(|it| loopback::hidden_one_of(&context.member, &it.member)) {
                    return Err(Error::HiddenOnLoopback(hidden.address()));
                }
                let is_mistaken_for_mine =
                    |it: &&Arc<Member>| it.id.shares_zone_with(me) && it.zone_name() != context.member.zone_name();
                if let Some(other) =
                    states.iter().filter(|it| it.status.is_running()).map(|it| &it.member).find(is_mistaken_for_mine)
                {
                    return Err(Error::ZonesCollide(other.zone_name().unwrap_or_default().to_owned()));
                }
                if states.iter().any(|state| is_namesake(&context.member, state)) {
                    match with_handshake_timeout(reached_at_own_address(&host, context)).await {
                        Ok(node) if node == me => {}
                        Ok(_) => return Err(Error::AddressTaken(context.member.address())),
                        Err(_) => {
                            failure = Some(Error::AddressMayBeTaken(context.member.address()));
                            addresses.extend((Instant::now() <= give_up).then_some(address));
                            sleep(PAUSE_BETWEEN_JOINS).await;
                            continue;
                        }
                    }
                }
                open_link(&host, context).await
            }
            Err(cause) => Err(cause),
        };
        match reached {
            // A name that has led to this node may lead to others too.
            Ok(None) => addresses.extend(nodes_behind(&address).await),
            Ok(Some(member)) => {
                context.inbox.send(Event::JoinThrough(member)).await;
                return Ok(Some(Reached { address, host }));
            }
            // Anyone can listen at the address of a node that is down, so a wrong answer rules out only that address.
            Err(cause) if cause.is_mismatch() => failure = Some(Error::Join { address, cause }),
            // A sponsor or a busy node may have used up the time, but the cluster is there.
            Err(_) if has_answered && further_tries.next().is_some() => {
                addresses.push(address);
                sleep(PAUSE_BETWEEN_JOINS).await;
            }
            // An address that drops packets can use up all the time, so each remaining address still gets one try.
            Err(cause) if Instant::now() > give_up => _ = failure.get_or_insert(Error::Join { address, cause }),
            Err(_) => {
                addresses.push(address);
                sleep(PAUSE_BETWEEN_JOINS).await;
            }
        }
    }
    failure.map_or(Ok(None), Err)
}

/// Returns the node that the one at `seed` reaches at this node's address.
///
/// Once it has joined, this node takes its own answer at that address for proof that any other member which advertises it is
/// dead. But a name may lead to each of two machines from itself, and the other's silence proves nothing.
async fn reached_at_own_address(seed: &str, context: &Context) -> Result<NodeId, treadle_net::Error> {
    match Host::dial(seed, context).await?.ask(Request::Dial(context.member.address())).await? {
        Reply::Reached(Some(node)) => Ok(node),
        _ => Err(treadle_net::Error::Closed),
    }
}

async fn nodes_behind(name: &str) -> Vec<String> {
    let name = name.to_owned();
    spawn_blocking(move || treadle_net::nodes_behind(&name)).await.unwrap_or_default()
}

fn is_namesake(me: &Member, state: &MemberState) -> bool {
    state.status != MemberStatus::Dead && state.member.id != me.id && loopback::share_an_address(me, &state.member)
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

async fn ask_to_be_taken_in<'a>(address: &str, context: &'a Context) -> Result<(Host<'a>, Reply), treadle_net::Error> {
    with_handshake_timeout(async {
        let mut host = Host::dial(address, context).await?;
        host.ask(Request::TakeIn(Arc::new(context.member.clone()))).await.map(|reply| (host, reply))
    })
    .await
}

/// Returns the address of the node that will take this one in, and the members of its cluster. That is the node at `address`,
/// unless its reply names a sponsor that goes on to join.
async fn find_host(
    address: &str,
    (mut host, reply): (Host<'_>, Reply),
) -> Result<(String, Vec<MemberState>), treadle_net::Error> {
    let context = host.context;
    if let Reply::Sponsor(Some(sponsor)) = reply {
        drop(host);
        if let Ok(Some(members)) = timeout(MEMBERSHIP_LIMIT, members_at_sponsor(&sponsor, context)).await {
            return Ok((sponsor.address(), members));
        }
        host = with_handshake_timeout(Host::dial(address, context)).await?;
    }
    Ok((address.to_owned(), with_handshake_timeout(members_at(&mut host)).await?))
}

async fn members_at_sponsor(sponsor: &Member, context: &Context) -> Option<Vec<MemberState>> {
    let dialled = with_handshake_timeout(Host::dial(&sponsor.address(), context)).await;
    let mut host = dialled.ok().filter(|host| host.member.id == sponsor.id)?;
    while let Reply::HasJoined(false) = with_handshake_timeout(host.ask(Request::AwaitJoin)).await.ok()? {}
    with_handshake_timeout(members_at(&mut host)).await.ok()
}

/// An administrative link to a node that may take this one in.
struct Host<'a> {
    context: &'a Context,
    member: Member,
    link: Option<Link>,
}

impl<'a> Host<'a> {
    async fn dial(address: &str, context: &'a Context) -> Result<Self, treadle_net::Error> {
        let (link, welcome) = context.connector.dial(address, &Hello::Admin).await?;
        Ok(Self { context, member: welcome.member, link: Some(link) })
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, treadle_net::Error> {
        admin::ask_peer(self.context, &self.member, &mut self.link, request).await.ok_or(treadle_net::Error::Closed)
    }
}

/// Returns the members of the host's cluster, without joining it. This node also takes that cluster's
/// reading of the job history's clock, so that it has the reading before any other node can send it a job, and
/// copies its facts about ids and stops.
async fn members_at(host: &mut Host<'_>) -> Result<Vec<MemberState>, treadle_net::Error> {
    let context = host.context;
    let clock = host.ask(Request::Jobs(JobRequest::Clock)).await?;
    let Reply::Jobs(JobReply::Clock(reading)) = clock else { return Err(treadle_net::Error::Closed) };
    context.jobs.history.update(|recorder| recorder.set_clock(reading));
    let briefing = host.ask(Request::Jobs(JobRequest::Briefing)).await?;
    let Reply::Jobs(JobReply::Briefing(briefing)) = briefing else { return Err(treadle_net::Error::Closed) };
    context.jobs.starts.change(|arbiter, now| arbiter.take_briefing(now, briefing));
    match host.ask(Request::Membership).await? {
        Reply::Membership(states) => Ok(states),
        _ => Err(treadle_net::Error::Closed),
    }
}

/// Opens a link to whichever node is at the address, and returns that node. Returns `None` if it is this node.
async fn open_link(address: &str, context: &Context) -> Result<Option<Arc<Member>>, treadle_net::Error> {
    let hello = Hello::Node { member: context.member.clone(), connection: Connection::Main, to: None };
    let (link, welcome) = with_handshake_timeout(context.connector.dial(address, &hello)).await?;
    if welcome.member.id == context.member.id {
        return Ok(None);
    }
    let (member, link, called_at) = (Arc::new(welcome.member), Box::new(link), Instant::now());
    context
        .inbox
        .send(Input::PeerLinked { member: member.clone(), connection: Connection::Main, called_at, link })
        .await;
    Ok(Some(member))
}
