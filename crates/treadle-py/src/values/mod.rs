//! Encodes Python values as pieces, and decodes them again.
//!
//! A piece's tag says how its body is encoded. Scalars, NumPy arrays, tables and lists of refs are written directly,
//! and other values are pickled. A piece's checksum is verified before it is decoded, and arrays and tables are read in
//! place. Storing and moving pieces is left to the owner and the nodes.

pub mod arguments;
mod array;
pub mod arrivals;
mod dataframe;
pub mod decode;
pub mod encode;
mod format;
pub mod pack;
pub mod partitioned;
pub mod piece_list;
pub mod published;
pub mod table;
pub mod view;
