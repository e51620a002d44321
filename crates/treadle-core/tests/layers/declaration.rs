//! One `layers.txt`, and the rules that it sets for the modules of its folder.

use std::collections::BTreeMap;

use crate::modules::{ModulePath, Modules};

pub struct Layers {
    folder: ModulePath,
    /// The position of each listed module's line, where the lowest layer is zero.
    heights: BTreeMap<String, usize>,
    root_modules: Vec<String>,
    machine: Option<String>,
}

/// Where a module stands among the layers of one folder.
#[derive(Clone, Copy, PartialEq)]
enum Position<'a> {
    Layer { name: &'a str, height: usize },
    Root,
}

impl Layers {
    pub fn parse(folder: &str, text: &str) -> Self {
        let folder = folder.split_terminator('/').map(String::from).collect();
        let mut layers = Self { folder, heights: BTreeMap::new(), root_modules: Vec::new(), machine: None };
        for (height, line) in text.lines().enumerate() {
            let mut words = line.split('#').next().unwrap().split_whitespace().map(String::from).peekable();
            match words.next_if(|word| word.ends_with(':')).as_deref() {
                Some("root:") => layers.root_modules.extend(words),
                Some("machine:") => layers.machine = words.next(),
                Some(other) => panic!("layers.txt has no directive `{other}`"),
                None => layers.heights.extend(words.map(|name| (name, height))),
            }
        }
        layers
    }

    /// Returns `None` for a module outside the folder, and for one that is not listed.
    fn position<'a>(&self, module: &'a [String]) -> Option<Position<'a>> {
        match module.strip_prefix(&self.folder[..])?.first() {
            Some(name) if !self.root_modules.contains(name) => {
                self.heights.get(name).map(|&height| Position::Layer { name, height })
            }
            _ => Some(Position::Root),
        }
    }

    pub fn check(&self, modules: &Modules) -> Vec<String> {
        let mut found = self.check_list(modules);
        for (path, module) in modules.iter() {
            let Some(position) = self.position(path) else { continue };
            let mut refuse = |what: String| found.push(format!("{} {what}", module.file));
            for implemented in &module.inherent_impls {
                let home = modules.resolve(path, implemented).pop();
                if home.is_some_and(|home| self.position(&home).is_some_and(|home| home != position)) {
                    refuse(format!("adds methods to `{}`, which is in another layer", implemented.join("::")));
                }
            }
            let Position::Layer { height, .. } = position else { continue };
            for mention in &module.mentions {
                let is_forbidden = |target: &ModulePath| match self.position(target) {
                    Some(Position::Root) => true,
                    Some(other @ Position::Layer { height: theirs, .. }) => other != position && theirs >= height,
                    None => false,
                };
                if modules.resolve(path, mention).iter().any(is_forbidden) {
                    refuse(format!("imports `{}`, which is not in a lower layer", mention.join("::")));
                }
            }
            if let Some(machine) = self.machine.as_ref().filter(|machine| module.mutable_types.contains(*machine)) {
                refuse(format!("implements or mutably borrows `{machine}`, which only the root may do"));
            }
        }
        found
    }

    /// The file must list exactly the folder's modules, so that a new module cannot escape the rules.
    fn check_list(&self, modules: &Modules) -> Vec<String> {
        let file = [&self.folder[..], &["layers.txt".to_owned()]].concat().join("/");
        let present: Vec<&String> = modules.children(&self.folder).collect();
        let listed: Vec<&String> = self.heights.keys().chain(&self.root_modules).collect();
        let missing = present.iter().filter(|name| !listed.contains(name));
        let stale = listed.iter().filter(|name| !present.contains(name));
        let missing = missing.map(|name| format!("{file} does not list `{name}`"));
        missing.chain(stale.map(|name| format!("{file} lists `{name}`, which is not a module"))).collect()
    }
}
