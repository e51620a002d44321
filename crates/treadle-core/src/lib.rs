//! Every decision that Treadle makes, as two pure state machines: the [`owner::Owner`] inside each Python process, and
//! the [`node::Node`] inside each daemon.
//!
//! A caller passes in events and the time, and gets effects back as data. This crate knows nothing of sockets, threads,
//! clocks or Python. It takes no callbacks, so neither machine can be re-entered.
//!
//! The two machines share only what is below them: [`protocol`] has the ids and messages, and `transport` delivers the
//! messages exactly once. `layers.txt` gives the order of the modules, and a test enforces that order.
//! [`job_history`] and [`job_starts`] stand beside the machines. They have the rules by which daemons remember past jobs, and
//! by which they start a submitted job once.

#![forbid(unsafe_code)]
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod collections;
pub mod job_history;
pub mod job_starts;
pub mod node;
pub mod owner;
pub mod protocol;
mod ref_counts;
mod serial_map;
mod steps;
mod transport;

use self::collections::{BUDGET, count_down};
pub use self::collections::{Map, Set};
pub use self::protocol::PROTOCOL_VERSION;

pub static DBG: std::sync::Mutex<std::collections::BTreeMap<String, u64>> = std::sync::Mutex::new(std::collections::BTreeMap::new());
pub fn dbg(k: String, n: u64) { *DBG.lock().unwrap().entry(k).or_default() += n; }
pub fn head(it: &impl std::fmt::Debug) -> String { struct W(String); impl std::fmt::Write for W { fn write_str(&mut self, s: &str) -> std::fmt::Result { self.0.push_str(s); Err(std::fmt::Error) } } let mut w = W(String::new()); let _ = std::fmt::write(&mut w, format_args!("{it:?}")); w.0 }
