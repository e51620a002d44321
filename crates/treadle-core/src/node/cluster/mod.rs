//! Who is in the cluster, and who is answering.
//!
//! In the order to read them: `membership`, `gossip`, `reunion`, `failure_detector`, `process_monitor`, `local_health`,
//! `transfer_monitor`, `transfers`, `speed_monitor`, `outliers`, `speed`, `health_report`, `witness`, `expiry`, `drain`.

pub(super) mod drain;
pub(super) mod expiry;
pub(super) mod failure_detector;
pub(super) mod gossip;
pub(super) mod health_report;
pub(super) mod local_health;
pub(super) mod membership;
pub(super) mod outliers;
mod process_monitor;
pub(super) mod reunion;
mod speed;
pub(super) mod speed_monitor;
pub(super) mod transfer_monitor;
pub(super) mod transfers;
pub(super) mod witness;
