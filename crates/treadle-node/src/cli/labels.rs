//! Reads a node's labels from `--labels`, `--labels-file` and `--zone`.

use std::fs;

use treadle_core::protocol::labels::{Labels, NODE_ID_LABEL, ZONE_LABEL, check_label};

/// Parses `key=value` pairs that are separated by commas, or a JSON object.
pub fn from_text(text: &str) -> Result<Labels, String> {
    let pairs = text.split_terminator(',').map(|pair| pair.split_once('='));
    let pairs = pairs.map(|pair| pair.map(|(key, value)| (key.trim().to_owned(), value.trim().to_owned())));
    let labels = serde_json::from_str(text).ok().or_else(|| pairs.collect());
    checked(labels.ok_or(r#"write it as zone=a,disk=ssd or as '{"zone": "a"}'"#)?)
}

pub fn from_file(path: &str) -> Result<Labels, String> {
    from_yaml(&fs::read_to_string(path).map_err(|error| error.to_string())?)
}

pub fn zone(name: &str) -> Result<String, String> {
    if name.is_empty() {
        return Err("name the zone, or leave the option out".to_owned());
    }
    check_label(ZONE_LABEL, name).map(|()| name.to_owned()).map_err(|error| error.to_string())
}

fn from_yaml(text: &str) -> Result<Labels, String> {
    let labels = serde_norway::from_str(text.trim_start_matches('\u{feff}'));
    checked(labels.map_err(|error| format!("write YAML, such as `zone: a`: {error}"))?)
}

fn checked(labels: Labels) -> Result<Labels, String> {
    if labels.contains_key(NODE_ID_LABEL) {
        return Err(format!("leave out {NODE_ID_LABEL}, which each node sets by itself"));
    }
    labels.iter().try_for_each(|(key, value)| check_label(key, value)).map_err(|error| error.to_string())?;
    Ok(labels)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_pairs_or_json_or_yaml() {
        let expected = Ok(Labels::from([("a.io/zone".to_owned(), "1".to_owned()), ("spot".to_owned(), String::new())]));
        assert_eq!(from_text("a.io/zone=1, spot="), expected);
        assert_eq!(from_text(r#"{"a.io/zone": "1", "spot": ""}"#), expected);
        assert_eq!(from_yaml("a.io/zone: '1'  # A comment.\nspot: ''"), expected);
        assert_eq!(from_yaml("\u{feff}a.io/zone: 1\r\nspot:\r\n"), expected);
        assert_eq!(from_yaml("---\n"), Ok(Labels::new()));
        assert_eq!(from_yaml("a: 010\nb: true\nc: null"), from_text("a=010,b=true,c=null"));
        assert_eq!(from_text(""), Ok(Labels::new()));
        for bad in ["zone", "zone=a=b", "=a", r#"{"zone": 1}"#, "ray.io/node-id=1"] {
            assert!(from_text(bad).is_err(), "{bad}");
        }
        for bad in ["zone", "- zone", "zone: [", "zone: -a"] {
            assert!(from_yaml(bad).is_err(), "{bad}");
        }
    }
}
