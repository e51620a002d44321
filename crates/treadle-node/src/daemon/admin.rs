//! What the command line may ask of a node: connect with `Hello::Admin`, then call `Connection::request`.

use serde::{Deserialize, Serialize};
use treadle_core::member::Listing;
use treadle_core::node::Report;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Roster,
    Report,
    /// Move the copies away, and then leave. Also what SIGTERM does, the first time.
    Drain,
    /// Leave now. Also what SIGINT does.
    Shutdown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Roster(Vec<Listing>),
    Report(Box<Report>),
    /// The node has begun to drain or to leave. The link closes when it has gone.
    Accepted,
}
