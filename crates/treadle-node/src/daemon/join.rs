//! Joins a cluster through any one of its members.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use treadle_core::node::Event;
use treadle_core::protocol::frame::Lane;
use treadle_net::Hello;

use super::accept::with_handshake_timeout;
use super::inbox::Input;
use super::{Context, Error};

/// Joining is retried for long enough that machines which were all started at the same moment find each other.
const KEEP_TRYING_FOR: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);
const MEMBERSHIP_LIMIT: Duration = Duration::from_secs(30);

pub async fn join(addresses: Vec<String>, context: &Context, mut joined: oneshot::Receiver<()>) -> Result<(), Error> {
    let reached = tokio::select! {
        biased;
        reached = reach_any(addresses, context) => reached?,
        outcome = &mut joined => return outcome.map_err(|_| Error::Stopped),
    };
    let Some(address) = reached else { return Ok(()) };
    match timeout(MEMBERSHIP_LIMIT, joined).await {
        Ok(outcome) => outcome.map_err(|_| Error::Stopped),
        Err(_) => Err(Error::Join { address, cause: treadle_net::Error::TimedOut }),
    }
}

/// Returns the address that answered, or `None` if the list has no address other than this node's own.
async fn reach_any(mut addresses: Vec<String>, context: &Context) -> Result<Option<String>, Error> {
    let hello = Hello::Node { member: context.member.clone(), lane: Lane::Main, to: None };
    let give_up = Instant::now() + KEEP_TRYING_FOR;
    let mut failure = None;
    while !addresses.is_empty() {
        let address = addresses.remove(0);
        match with_handshake_timeout(context.connector.dial(&address, &hello)).await {
            Ok((_, welcome)) if welcome.member.id == context.member.id => {}
            Ok((link, welcome)) => {
                let (member, link) = (Arc::new(welcome.member), Box::new(link));
                context
                    .inbox
                    .send(Input::PeerLinked {
                        member: member.clone(),
                        lane: Lane::Main,
                        called_at: Instant::now(),
                        link,
                    })
                    .await;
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
