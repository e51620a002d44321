//! Keeping an object alive while refs to it are in other processes, or on their way there.
//!
//! In the order to read them: `borrowers`, `holds`, `lull`, `loans`, `grace`.

pub(super) mod borrowers;
pub(super) mod grace;
pub(super) mod holds;
pub(super) mod loans;
mod lull;
