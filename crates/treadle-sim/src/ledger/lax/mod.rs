//! The earlier, laxer rules. They apply unless `TREADLE_SIM_STRICT` is set, and go once the core passes the strict ones.

mod deadlines;
mod excuses;
mod harms;

pub use self::harms::{Harm, HarmKind};
