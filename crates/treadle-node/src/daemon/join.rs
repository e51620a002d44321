//! Joins a cluster through any one of its members.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::node::Event;
use treadle_core::protocol::frame::Lane;
use treadle_core::protocol::member::Member;
use treadle_net::Hello;

use super::accept::with_handshake_timeout;
use super::inbox::Input;
use super::{Context, Error};

/// Joining is retried for long enough that machines which were all started at the same moment find each other.
const KEEP_TRYING_FOR: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);
const MEMBERSHIP_LIMIT: Duration = Duration::from_secs(30);
/// A list may name every machine of a large cluster, and a node must not keep a link to each of them.
const MOST_GREETINGS: usize = 8;

pub async fn join(addresses: Vec<String>, context: &Context, mut joined: oneshot::Receiver<()>) -> Result<(), Error> {
    let reached = tokio::select! {
        biased;
        reached = reach_any(addresses, context) => reached?,
        outcome = &mut joined => return outcome.map_err(|_| Error::Stopped),
    };
    let Some(address) = reached else {
        // A node that joins through itself is a cluster of one.
        context.inbox.send(Event::JoinThrough(Arc::new(context.member.clone()))).await;
        return Ok(());
    };
    match timeout(MEMBERSHIP_LIMIT, joined).await {
        Ok(outcome) => outcome.map_err(|_| Error::Stopped),
        Err(_) => Err(Error::Join { address, cause: treadle_net::Error::TimedOut }),
    }
}

/// Dials, once each, the listed addresses that belong to no running member that this node knows of.
///
/// Two nodes that start together may join each other, while a third address on their lists belongs to a cluster that is
/// already running. A handshake adds each end to the other's membership, and gossip then merges the two parts.
pub async fn greet_the_rest(mut addresses: Vec<String>, context: Arc<Context>) -> Option<()> {
    let membership = context.inbox.membership().await?;
    let running: Vec<String> =
        membership.iter().filter(|state| state.status.is_running()).map(|state| state.member.address()).collect();
    addresses.retain(|address| !running.contains(address));
    for address in addresses.iter().take(MOST_GREETINGS) {
        _ = open_link(address, &context).await;
    }
    Some(())
}

/// Returns the address that answered, or `None` if the list has no address other than this node's own.
async fn reach_any(mut addresses: Vec<String>, context: &Context) -> Result<Option<String>, Error> {
    let give_up = Instant::now() + KEEP_TRYING_FOR;
    let mut failure = None;
    while !addresses.is_empty() {
        let address = addresses.remove(0);
        match open_link(&address, context).await {
            Ok(None) => {}
            Ok(Some(member)) => {
                context.inbox.send(Event::JoinThrough(member)).await;
                return Ok(Some(address));
            }
            Err(cause) if cause.is_mismatch() => return Err(Error::Join { address, cause }),
            // An address that drops packets can use up all the time, so each remaining address still gets one try.
            Err(cause) if Instant::now() > give_up => failure = Some(Error::Join { address, cause }),
            Err(_) => {
                addresses.push(address);
                sleep(PAUSE).await;
            }
        }
    }
    failure.map_or(Ok(None), Err)
}

/// Opens a link to whichever node is at the address, and returns that node. Returns `None` if it is this node.
async fn open_link(address: &str, context: &Context) -> Result<Option<Arc<Member>>, treadle_net::Error> {
    let hello = Hello::Node { member: context.member.clone(), lane: Lane::Main, to: None };
    let (link, welcome) = with_handshake_timeout(context.connector.dial(address, &hello)).await?;
    if welcome.member.id == context.member.id {
        return Ok(None);
    }
    let (member, link, called_at) = (Arc::new(welcome.member), Box::new(link), Instant::now());
    context.inbox.send(Input::PeerLinked { member: member.clone(), lane: Lane::Main, called_at, link }).await;
    Ok(Some(member))
}
