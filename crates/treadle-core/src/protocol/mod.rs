//! The vocabulary that owners and nodes share: ids, messages, their encoding, and the durations that both rely on.
//! Nothing here depends on either state machine.

pub mod backlog;
pub mod failure;
pub mod frame;
pub mod groups;
pub mod ids;
pub mod job;
pub mod labels;
pub mod link_quality;
pub mod member;
pub mod message;
pub mod metrics;
pub mod outcome;
pub mod output_tail;
pub mod patience;
pub mod piece;
pub mod portion;
pub mod profile;
pub mod progress;
pub mod replica_locations;
pub mod report;
pub mod resources;
pub mod resume;
pub mod ring;
pub mod scale;
pub mod segment;
pub mod share;
pub mod speed;
pub mod striping;
pub mod task;
pub mod time;
pub mod timing;
pub mod wire;

/// Raise this whenever the encoding of a message changes. The handshake refuses a peer that has another version.
pub const PROTOCOL_VERSION: u32 = 25;
