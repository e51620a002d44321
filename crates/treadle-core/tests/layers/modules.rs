//! A crate's module tree, the paths that each module mentions, and where those paths lead.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use proc_macro2::{TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Attribute, Item, Type, UseTree};

use crate::Files;

/// The names from the crate's root to a module. The root's own path is empty.
pub type ModulePath = Vec<String>;
/// A path as the source spells it. The last segment of a glob import is `*`.
type Mention = Vec<String>;

/// Re-exports and globs can form loops, so resolution gives up after following this many.
const MOST_REEXPORTS: usize = 6;

#[derive(Default)]
pub struct Module {
    pub file: String,
    pub mentions: BTreeSet<Mention>,
    /// The types to which the module adds methods.
    pub inherent_impls: Vec<Mention>,
    /// The names of the types that the module implements anything for, or borrows mutably.
    pub mutable_types: BTreeSet<String>,
    definitions: BTreeSet<String>,
    imports: BTreeMap<String, Mention>,
    globs: Vec<Mention>,
}

pub struct Modules(BTreeMap<ModulePath, Module>);

impl Modules {
    pub fn parse(files: &Files) -> Self {
        let mut modules = Self(BTreeMap::new());
        modules.add(files, Vec::new(), "lib.rs", &parse_file(files, "lib.rs"));
        modules
    }

    fn add(&mut self, files: &Files, path: ModulePath, file: &str, items: &[Item]) {
        let mut module = Module { file: file.to_owned(), ..Module::default() };
        for item in items.iter().filter(|item| !is_test(name_and_attributes(item).1)) {
            let Item::Mod(child) = item else {
                module.definitions.extend(name_and_attributes(item).0.map(ToString::to_string));
                module.visit_item(item);
                continue;
            };
            let child_path = [&path[..], &[child.ident.to_string()]].concat();
            if let Some((_, items)) = &child.content {
                self.add(files, child_path, file, items);
            } else {
                let candidates = [".rs", "/mod.rs"].map(|ending| child_path.join("/") + ending);
                let file = candidates.iter().find(|file| files.contains_key(*file)).expect("a module has a file");
                self.add(files, child_path, file, &parse_file(files, file));
            }
        }
        self.0.insert(path, module);
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ModulePath, &Module)> {
        self.0.iter()
    }

    pub fn children(&self, parent: &[String]) -> impl Iterator<Item = &String> {
        self.0.keys().filter_map(|path| path.split_last()).filter(move |(_, it)| *it == parent).map(|(name, _)| name)
    }

    /// Returns the modules on which a mention makes `from` depend: those that the path passes through, other than the
    /// ancestors of `from`, and last the module that defines the item. The list is empty for an item of another crate.
    pub fn resolve(&self, from: &[String], mention: &[String]) -> Vec<ModulePath> {
        let mut passed = Vec::new();
        let home = self.follow(from.to_vec(), mention, MOST_REEXPORTS, &mut passed);
        passed.retain(|module| !from.starts_with(module));
        passed.extend(home);
        passed
    }

    fn follow(&self, at: ModulePath, path: &[String], hops: usize, passed: &mut Vec<ModulePath>) -> Option<ModulePath> {
        let Some((name, rest)) = path.split_first().filter(|(name, _)| *name != "*") else { return Some(at) };
        let (module, child) = (&self.0[&at], [&at[..], std::slice::from_ref(name)].concat());
        let next = match name.as_str() {
            "crate" => Vec::new(),
            "self" => at,
            "super" => at.split_last()?.1.to_vec(),
            _ if self.0.contains_key(&child) => child,
            _ if module.definitions.contains(name) => return Some(at),
            _ => {
                let hops = hops.checked_sub(1)?;
                if let Some(import) = module.imports.get(name) {
                    return self.follow(at, &[import, rest].concat(), hops, passed);
                }
                return module.globs.iter().find_map(|glob| {
                    let mut passed_here = Vec::new();
                    let source =
                        self.follow(at.clone(), glob, hops, &mut passed_here).filter(|source| *source != at)?;
                    self.follow(source, path, hops, &mut passed_here).inspect(|_| passed.append(&mut passed_here))
                });
            }
        };
        passed.push(next.clone());
        self.follow(next, rest, hops, passed)
    }
}

impl Module {
    fn add_import(&mut self, mut prefix: Mention, tree: &UseTree) {
        let (name, alias) = match tree {
            UseTree::Path(path) => return self.add_import([prefix, vec![path.ident.to_string()]].concat(), &path.tree),
            UseTree::Group(group) => return group.items.iter().for_each(|tree| self.add_import(prefix.clone(), tree)),
            UseTree::Glob(_) => {
                self.mentions.insert([&prefix[..], &["*".to_owned()]].concat());
                return self.globs.push(prefix);
            }
            UseTree::Name(name) => (&name.ident, None),
            UseTree::Rename(rename) => (&rename.ident, Some(rename.rename.to_string())),
        };
        prefix.extend((name != "self").then(|| name.to_string()));
        self.imports.insert(alias.or(prefix.last().cloned()).unwrap(), prefix.clone());
        self.mentions.insert(prefix);
    }

    /// A macro's arguments are not parsed, so every run of names joined by `::` in them counts as a mention.
    fn add_mentions_in(&mut self, tokens: TokenStream) {
        let (mut path, mut colons) = (Vec::new(), 0);
        for token in tokens {
            if matches!(&token, TokenTree::Punct(punct) if punct.as_char() == ':') {
                colons += 1;
                continue;
            }
            if mem::take(&mut colons) != 2 {
                self.add_qualified(mem::take(&mut path));
            }
            match token {
                TokenTree::Ident(name) => path.push(name.to_string()),
                TokenTree::Group(group) => self.add_mentions_in(group.stream()),
                _ => {}
            }
        }
        self.add_qualified(path);
    }

    /// A bare name is skipped. Either the module defines that name, or its import is a mention already.
    fn add_qualified(&mut self, path: Mention) {
        self.mentions.extend((path.len() > 1).then_some(path));
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.add_import(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.add_qualified(segments(path));
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.visit_path(&call.path);
        self.add_mentions_in(call.tokens.clone());
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_impl_item_fn(&mut self, method: &syn::ImplItemFn) {
        if !is_test(&method.attrs) {
            visit::visit_impl_item_fn(self, method);
        }
    }

    fn visit_item_impl(&mut self, item: &syn::ItemImpl) {
        if let Type::Path(implemented) = &*item.self_ty {
            self.mutable_types.extend(segments(&implemented.path).pop());
            self.inherent_impls.extend(item.trait_.is_none().then(|| segments(&implemented.path)));
        }
        visit::visit_item_impl(self, item);
    }

    fn visit_type_reference(&mut self, reference: &syn::TypeReference) {
        if let (Some(_), Type::Path(borrowed)) = (reference.mutability, &*reference.elem) {
            self.mutable_types.extend(segments(&borrowed.path).pop());
        }
        visit::visit_type_reference(self, reference);
    }
}

fn parse_file(files: &Files, file: &str) -> Vec<Item> {
    syn::parse_file(&files[file]).unwrap_or_else(|error| panic!("{file}: {error}")).items
}

fn segments(path: &syn::Path) -> Mention {
    path.segments.iter().map(|segment| segment.ident.to_string()).collect()
}

fn name_and_attributes(item: &Item) -> (Option<&syn::Ident>, &[Attribute]) {
    match item {
        Item::Const(item) => (Some(&item.ident), &item.attrs),
        Item::Enum(item) => (Some(&item.ident), &item.attrs),
        Item::Fn(item) => (Some(&item.sig.ident), &item.attrs),
        Item::Impl(item) => (None, &item.attrs),
        Item::Macro(item) => (item.ident.as_ref(), &item.attrs),
        Item::Mod(item) => (None, &item.attrs),
        Item::Static(item) => (Some(&item.ident), &item.attrs),
        Item::Struct(item) => (Some(&item.ident), &item.attrs),
        Item::Trait(item) => (Some(&item.ident), &item.attrs),
        Item::Type(item) => (Some(&item.ident), &item.attrs),
        Item::Use(item) => (None, &item.attrs),
        _ => (None, &[]),
    }
}

fn is_test(attributes: &[Attribute]) -> bool {
    let is_cfg_test =
        |it: &Attribute| it.path().is_ident("cfg") && it.parse_args::<syn::Ident>().is_ok_and(|it| it == "test");
    attributes.iter().any(is_cfg_test)
}
