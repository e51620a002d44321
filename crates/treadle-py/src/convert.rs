//! Converts node ids and resources between the core's types and Python's.

use std::collections::BTreeMap;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::resources::Resources;

pub fn parse_node_id(hex: &str) -> PyResult<NodeId> {
    let bits = u64::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 16);
    bits.map(NodeId::from_bits)
        .ok_or_else(|| PyValueError::new_err(format!("{hex:?} is not a node's id. Take a \"NodeID\" from nodes().")))
}

pub fn amounts(resources: &Resources) -> BTreeMap<&str, f64> {
    resources.amounts().collect()
}
