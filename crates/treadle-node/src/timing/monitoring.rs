//! What the daemon tells operators and their tools.

use std::time::Duration;

// HTTP and readiness.

pub const TIME_FOR_AN_HTTP_REQUEST: Duration = Duration::from_secs(10);
pub const LONGEST_STATUS_PAUSE: Duration = Duration::from_secs(1);
pub const POLL_READINESS_EVERY: Duration = Duration::from_millis(200);

// The dashboard's overview.

/// A session of polling ends this long after the last overview was built.
pub const OVERVIEW_SESSION_LINGERS_FOR: Duration = Duration::from_secs(6);
/// The least time between two requests to one node, and between two overviews.
pub const SHORTEST_OVERVIEW_PERIOD: Duration = Duration::from_secs(1);
/// The least time between two requests to any nodes. Each node of a larger cluster is therefore polled less often, and
/// the cost to this node stays the same.
pub const OVERVIEW_REQUEST_SPACING: Duration = Duration::from_millis(2);
pub const OVERVIEW_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

// Incidents and programs' metrics.

pub const LOG_INCIDENTS_EVERY: Duration = Duration::from_secs(1);
pub const KEEP_INCIDENTS_FOR: Duration = Duration::from_secs(3600);
/// An ended job's last values stay for this long, so that Prometheus sees them.
pub const KEEP_METRICS_AFTER_END: Duration = Duration::from_secs(120);
