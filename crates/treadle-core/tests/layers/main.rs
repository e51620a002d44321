//! Refuses an import that goes upward, or sideways, between the layers of a folder.
//!
//! A folder of any crate declares its layers in a file named `layers.txt`:
//!
//! ```text
//! # One layer on each line, the lowest first. Modules on the same line may not import each other.
//! objects
//! tasks placement
//! root: inbox poll
//! machine: Owner
//! ```
//!
//! A module may import only from lower lines, so the modules cannot form a cycle. The folder's own `mod.rs` or `lib.rs`
//! is above every line, together with the modules after `root:`. An import through a re-export counts as an import of
//! the module that defines the item. An inherent `impl` must be in the same layer as its type, because its methods could
//! otherwise be called from below without an import. Only the root may implement the type after `machine:`, or borrow
//! it mutably. Code under `#[cfg(test)]` is exempt.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "this test reads the source files")]

mod declaration;
mod modules;
mod planted;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use self::declaration::Layers;
use self::modules::Modules;

/// The text of a crate's files, by their paths under `src`.
type Files = BTreeMap<String, String>;

/// Returns one sentence for each violation of any `layers.txt` among the files.
fn violations(files: &Files) -> Vec<String> {
    let modules = Modules::parse(files);
    let declarations = files.iter().filter_map(|(path, text)| Some((path.strip_suffix("layers.txt")?, text)));
    let mut found: Vec<_> =
        declarations.flat_map(|(folder, text)| Layers::parse(folder, text).check(&modules)).collect();
    found.sort();
    found.dedup();
    found
}

fn read_files(folder: &Path, prefix: &str, files: &mut Files) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = format!("{prefix}{}", entry.file_name().display());
        if entry.path().is_dir() {
            read_files(&entry.path(), &format!("{name}/"), files);
        } else if name.ends_with(".rs") || name.ends_with("layers.txt") {
            files.insert(name, fs::read_to_string(entry.path()).unwrap());
        }
    }
}

#[test]
fn every_crate_keeps_to_its_declared_layers() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    assert!(crates.join("treadle-core/src/layers.txt").exists());
    let mut found = Vec::new();
    for entry in fs::read_dir(crates).unwrap().map(Result::unwrap) {
        let mut files = Files::new();
        read_files(&entry.path().join("src"), "", &mut files);
        found
            .extend(violations(&files).iter().map(|violation| format!("{}: {violation}", entry.file_name().display())));
    }
    assert!(found.is_empty(), "{} violations:\n{}", found.len(), found.join("\n"));
}
