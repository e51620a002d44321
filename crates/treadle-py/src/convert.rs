//! Converts ids, resources and label selectors between the core's types and Python's.

use std::collections::BTreeMap;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use treadle_core::protocol::ids::{JobId, NodeId, RecordId};
use treadle_core::protocol::labels::{LabelRequirement, LabelSelector};
use treadle_core::protocol::resources::Resources;

pub fn parse_node_id(hex: &str) -> PyResult<NodeId> {
    let bits = u64::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 16);
    bits.map(NodeId::from_bits)
        .ok_or_else(|| PyValueError::new_err(format!("{hex:?} is not a node's id. Take a \"NodeID\" from nodes().")))
}

pub fn amounts(resources: &Resources) -> BTreeMap<&str, f64> {
    resources.amounts().collect()
}

pub fn resources(amounts: &BTreeMap<String, f64>) -> Resources {
    Resources::from_amounts(amounts.iter().map(|(name, &amount)| (name.as_str(), amount)))
}

/// For each alternative, the key, the values and the negation of each requirement.
pub type Alternatives = Vec<Vec<(String, Vec<String>, bool)>>;

pub fn label_selector(alternatives: Alternatives) -> LabelSelector {
    let requirement = |(key, values, is_negated)| LabelRequirement { key, values, is_negated };
    LabelSelector {
        alternatives: alternatives.into_iter().map(|it| it.into_iter().map(requirement).collect()).collect(),
    }
}

pub fn parse_group_id(hex: &str) -> PyResult<RecordId> {
    let parsed = || {
        let (creator, serial) = hex.strip_suffix("00000000")?.split_at_checked(24)?;
        Some(RecordId { owner: JobId::parse(creator)?.driver, serial: u64::from_str_radix(serial, 16).ok()?, item: 0 })
    };
    parsed().ok_or_else(|| PyValueError::new_err(format!("{hex:?} is not the id of a placement group.")))
}
