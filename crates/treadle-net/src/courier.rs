//! Carries a driver's last report to the cluster, over new connections, until it is safe from the loss of any one node.
//!
//! A [`Courier`] can be written to a pipe, so that another process can go on where the driver's had to stop.

use std::mem;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::job::{DriverReport, Receipt};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{FAILOVER_DIAL_LIMIT, FORGET_AFTER, GIVE_UP_AFTER};

use crate::client::{connect_tls, connect_unix};
use crate::discovery::{Home, split_address};
use crate::error::{Error, Result};
use crate::handshake::Hello;
use crate::key::ClusterKey;
use crate::loss_notices;
use crate::system::now;
use crate::timing::{PAUSE_AFTER_COURIER_ROUND, PAUSE_AFTER_LATE_COURIER_ROUND, TIME_TO_COPY_REPORT};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Courier {
    pub job: JobId,
    pub report: DriverReport,
    /// When the report was made, by [`now`].
    pub made_at: Time,
    pub key: ClusterKey,
    /// The addresses to try, best first.
    pub addresses: Vec<String>,
}

/// A way to a node. A node on this machine has a Unix socket for as long as it runs.
struct Route {
    address: String,
    socket: Option<PathBuf>,
}

impl Route {
    fn is_local(&self) -> bool {
        let is_loopback = |host: &str| host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        self.socket.is_some() || split_address(&self.address).is_ok_and(|(host, _)| is_loopback(host))
    }
}

impl Courier {
    /// Calls `on_answered` whenever waiting any longer is unlikely to help: a node has taken the report but could not
    /// copy it, or every address has refused. Gives up when no node is left to try, or when the cluster would have ended
    /// the silent job by itself. `warn` is given what a node says of the job's end, once.
    pub fn deliver(mut self, on_answered: impl Fn(), warn: impl Fn(&str)) {
        let mut has_warned = false;
        // This counts as one more move, so that the report wins over whatever the driver's own node has concluded.
        self.report.moves += 1;
        let (began_at, mut time_limit, home) = (Instant::now(), FAILOVER_DIAL_LIMIT, Home::open().ok());
        let socket_of = |address: &str| Some(home.as_ref()?.find(address).ok()??.socket);
        // Most reports are confirmed at the first address, so the others are looked up only when their turn comes.
        let addresses = mem::take(&mut self.addresses).into_iter();
        let mut routes: Box<dyn Iterator<Item = Route>> =
            Box::new(addresses.map(|address| Route { socket: socket_of(&address), address }));
        loop {
            let (mut to_try_again, mut has_met_silence) = (Vec::new(), false);
            for route in routes {
                let receipt = self.send_by(&route, time_limit).map(|(receipt, warnings)| {
                    warnings
                        .iter()
                        .filter(|it| !has_warned && loss_notices::pass_on(it).is_none())
                        .for_each(|warning| warn(warning));
                    has_warned |= !warnings.is_empty();
                    receipt
                });
                match receipt {
                    Ok(Receipt::Safe) => return,
                    Ok(Receipt::OnlyHere) => {
                        on_answered();
                        to_try_again.push(route);
                    }
                    // A firewall can refuse a connection too, except on this machine. But if the key has gone as well,
                    // the cluster has been taken down.
                    Err(error) if error.is_refused() => {
                        let may_be_false = !route.is_local() && self.key.file().is_some_and(Path::exists);
                        to_try_again.extend(may_be_false.then_some(route));
                    }
                    Err(error) if !error.is_mismatch() => {
                        has_met_silence = true;
                        to_try_again.push(route);
                    }
                    Ok(Receipt::Leaving) | Err(_) => {}
                }
            }
            if to_try_again.is_empty() || began_at.elapsed() > FORGET_AFTER {
                return;
            }
            if !has_met_silence {
                on_answered();
            }
            (routes, time_limit) = (Box::new(to_try_again.into_iter()), GIVE_UP_AFTER.min(2 * time_limit));
            let is_late = began_at.elapsed() > GIVE_UP_AFTER;
            thread::sleep(if is_late { PAUSE_AFTER_LATE_COURIER_ROUND } else { PAUSE_AFTER_COURIER_ROUND });
        }
    }

    fn send_by(&mut self, route: &Route, time_limit: Duration) -> Result<(Receipt, Vec<String>)> {
        let hello = Hello::ExitingDriver { job: self.job };
        let connect_locally = |socket: &PathBuf| connect_unix(socket, &self.key, hello.clone(), time_limit);
        let mut connection = match route.socket.as_ref().map(connect_locally) {
            None | Some(Err(Error::Unreachable { .. })) => connect_tls(&route.address, &self.key, hello, time_limit)?,
            Some(connected) => connected?,
        };
        self.report.delay = now() - self.made_at;
        connection.request(&self.report, time_limit + TIME_TO_COPY_REPORT)
    }
}
