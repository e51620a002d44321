//! Node labels, and the selectors with which a task chooses among nodes. Both have the syntax of Kubernetes, as in Ray.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Every node has this label, whose value is the node's id.
pub const NODE_ID_LABEL: &str = "ray.io/node-id";
/// A node that has found GPUs on its machine has this label, whose value is their model.
pub const ACCELERATOR_TYPE_LABEL: &str = "ray.io/accelerator-type";
/// A node that was given a zone has this label, whose value is the zone's name.
pub const ZONE_LABEL: &str = "ray.io/availability-zone";

const LONGEST_NAME: usize = 63;
const LONGEST_PREFIX: usize = 253;
const NAME_RULE: &str =
    "1 to 63 letters, digits, dashes, underscores or dots, of which the first and the last are letters or digits";

pub type Labels = BTreeMap<String, String>;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidLabel {
    #[error("Invalid label key prefix `{0}`. Before the slash, write a domain name of at most 253 characters.")]
    Prefix(String),
    #[error("Invalid label key name `{0}`. Use {NAME_RULE}.")]
    Name(String),
    #[error("Invalid label value `{0}`. Leave it empty, or use {NAME_RULE}.")]
    Value(String),
}

/// Checks the syntax of a label. A key is a name, which may follow a domain and a slash. A value is a name or is empty.
pub fn check_label(key: &str, value: &str) -> Result<(), InvalidLabel> {
    let (prefix, name) = key.rsplit_once('/').map_or((None, key), |(prefix, name)| (Some(prefix), name));
    match prefix {
        Some(prefix) if prefix.len() > LONGEST_PREFIX || !prefix.split('.').all(is_name) => {
            Err(InvalidLabel::Prefix(prefix.to_owned()))
        }
        _ if !is_name(name) => Err(InvalidLabel::Name(name.to_owned())),
        _ if !value.is_empty() && !is_name(value) => Err(InvalidLabel::Value(value.to_owned())),
        _ => Ok(()),
    }
}

fn is_name(text: &str) -> bool {
    let is_alphanumeric = |character: char| character.is_ascii_alphanumeric();
    text.len() <= LONGEST_NAME
        && text.starts_with(is_alphanumeric)
        && text.ends_with(is_alphanumeric)
        && text.chars().all(|character| is_alphanumeric(character) || "-_.".contains(character))
}

/// A condition on one of a node's labels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LabelRequirement {
    pub key: String,
    /// The node must have the label with one of these values. If the list is empty, any value will do.
    pub values: Vec<String>,
    /// Whether the condition is reversed. A node that lacks the label meets every reversed condition.
    pub is_negated: bool,
}

impl LabelRequirement {
    fn is_met_by(&self, labels: &Labels) -> bool {
        let has_value = labels.get(&self.key).is_some_and(|it| self.values.is_empty() || self.values.contains(it));
        has_value != self.is_negated
    }
}

impl fmt::Display for LabelRequirement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (key, not) = (&self.key, if self.is_negated { "!" } else { "" });
        match &self.values[..] {
            [] => write!(formatter, "{not}{key}"),
            [value] => write!(formatter, "{key}{not}={value}"),
            values => write!(formatter, "{key} {not}in({})", values.join(", ")),
        }
    }
}

/// The nodes that a task may run on. The default selector allows every node.
///
/// Ray's `label_selector`, `fallback_strategy` and `NodeLabelSchedulingStrategy` all reduce to this form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LabelSelector {
    /// A node must meet every requirement of one alternative. The most preferred alternative comes first.
    pub alternatives: Vec<Vec<LabelRequirement>>,
}

impl LabelSelector {
    pub fn is_empty(&self) -> bool {
        self.alternatives.is_empty()
    }

    /// Whether the selector prefers some of the nodes that it allows to others.
    pub fn has_fallbacks(&self) -> bool {
        self.alternatives.len() > 1
    }

    /// If the selector allows only nodes that it names by their ids, returns those ids as they were written.
    pub fn named_nodes(&self) -> Option<Vec<&str>> {
        let names_nodes = |it: &&LabelRequirement| it.key == NODE_ID_LABEL && !it.is_negated && !it.values.is_empty();
        let mut ids = Vec::new();
        for requirements in &self.alternatives {
            ids.extend(requirements.iter().find(names_nodes)?.values.iter().map(String::as_str));
        }
        (!ids.is_empty()).then_some(ids)
    }

    /// Returns the position of the first alternative that a node meets, or `None` if the node meets none. `labels` is
    /// not called if the selector is empty.
    pub fn rank(&self, labels: impl FnOnce() -> Labels) -> Option<usize> {
        if self.is_empty() {
            return Some(0);
        }
        let labels = labels();
        self.alternatives.iter().position(|requirements| requirements.iter().all(|it| it.is_met_by(&labels)))
    }
}

impl fmt::Display for LabelSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |requirements: &Vec<LabelRequirement>| {
            format!("{{{}}}", requirements.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "))
        };
        formatter.write_str(&self.alternatives.iter().map(describe).collect::<Vec<_>>().join(" or "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn zone(values: &[&str], is_negated: bool) -> LabelRequirement {
        LabelRequirement { key: "zone".to_owned(), values: values.iter().map(|&it| it.into()).collect(), is_negated }
    }

    #[test]
    fn keys_and_values_have_the_syntax_of_kubernetes() {
        for (key, value) in [("a", ""), ("ray.io/zone", "us-east_1.a"), (&"k".repeat(63), "1")] {
            assert_eq!(check_label(key, value), Ok(()));
        }
        for key in ["", "-a", "a_", "a b", "é", "a/", "/a", "a..b/c", "a/b/c", &"k".repeat(64)] {
            assert!(check_label(key, "").is_err(), "{key}");
        }
        assert_eq!(check_label("a", "!b"), Err(InvalidLabel::Value("!b".to_owned())));
    }

    #[test]
    fn a_node_that_lacks_a_label_meets_only_negated_requirements() {
        let nodes = [Labels::from([("zone".into(), "a".into())]), [("zone".into(), "c".into())].into(), Labels::new()];
        let met = |requirement: LabelRequirement| nodes.each_ref().map(|labels| requirement.is_met_by(labels));
        assert_eq!(met(zone(&["a", "b"], false)), [true, false, false]);
        assert_eq!(met(zone(&["a", "b"], true)), [false, true, true]);
        assert_eq!(met(zone(&[], false)), [true, true, false]);
        assert_eq!(met(zone(&[], true)), [false, false, true]);
    }

    #[test]
    fn a_node_is_ranked_by_the_first_alternative_that_it_meets_in_full() {
        let alternatives = vec![vec![zone(&["a", "b"], false), zone(&["b"], true)], vec![zone(&[], false)]];
        let selector = LabelSelector { alternatives };
        let rank = |key: &str, value: &str| selector.rank(|| [(key.into(), value.into())].into());
        assert_eq!([rank("zone", "a"), rank("zone", "b"), rank("disk", "a")], [Some(0), Some(1), None]);
        assert_eq!(selector.to_string(), "{zone in(a, b), zone!=b} or {zone}");
    }
}
