//! Shows that the check can fail, by planting one violation at a time in a small crate that has none.

use crate::{Files, violations};

const CLEAN: [(&str, &str); 10] = [
    ("lib.rs", "mod machine;"),
    ("machine/layers.txt", "low # A comment.\nleft right\nhigh\nroot: inbox\nmachine: Machine"),
    (
        "machine/mod.rs",
        "mod high; mod inbox; mod left; mod low; mod right;
         pub use high::High as Renamed; pub use self::high::*; pub use low::Low; pub struct Machine;",
    ),
    ("machine/inbox.rs", "use super::Machine; impl Machine { fn route(&mut self, _: super::high::High) {} }"),
    ("machine/high.rs", "pub use super::low::Low; pub struct High; pub fn act(_: &mut super::left::Left) {}"),
    ("machine/left.rs", "use crate::machine::Low; pub(in crate::machine) struct Left(Low);"),
    ("machine/right.rs", "pub struct Right; #[cfg(test)] mod tests { use crate::machine::Machine; }"),
    ("machine/low/mod.rs", "mod deep; pub use deep::Low;"),
    ("machine/low/deep.rs", "use std::fmt::*; pub struct Low; impl Low { fn f() -> std::fmt::Result { Ok(()) } }"),
    ("machine/unused.rs", ""),
];

fn violations_with(file: &str, planted: &str) -> Vec<String> {
    let mut files: Files = CLEAN.into_iter().map(|(path, text)| (path.to_owned(), text.to_owned())).collect();
    files.get_mut(&format!("machine/{file}")).unwrap().push_str(planted);
    violations(&files)
}

#[test]
fn downward_imports_and_tests_are_allowed() {
    assert_eq!(violations_with("mod.rs", ""), [""; 0]);
}

#[test]
fn each_planted_violation_is_refused() {
    const UPWARD: &str = "not in a lower layer";
    const MACHINE: &str = "only the root may do";
    let cases = [
        ("left.rs", "use crate::machine::high::High;", UPWARD),
        ("left.rs", "use super::right::Right;", UPWARD),
        ("left.rs", "use super::{low, high::{self, act}};", UPWARD),
        ("low/deep.rs", "use super::super::left::Left;", UPWARD),
        ("low/deep.rs", "fn f() { super::super::high::act(); }", UPWARD),
        ("low/deep.rs", "fn f() { use crate::machine::high; }", UPWARD),
        ("low/deep.rs", "fn f() { assert!(matches!(1, crate::machine::high::High)); }", UPWARD),
        ("low/deep.rs", "mod inline { type T = Vec<crate::machine::right::Right>; }", UPWARD),
        ("left.rs", "use super::Renamed;", UPWARD),
        ("left.rs", "use crate::machine::act;", UPWARD),
        ("left.rs", "use super::high::Low as Same;", UPWARD),
        ("left.rs", "use crate as top; fn f(_: top::machine::High) {}", UPWARD),
        ("low/mod.rs", "pub use crate::machine::high::High;", UPWARD),
        ("high.rs", "use super::*;", UPWARD),
        ("high.rs", "use super::inbox;", UPWARD),
        ("high.rs", "fn f(_: &super::Machine) {}", UPWARD),
        ("high.rs", "impl crate::machine::Machine {}", MACHINE),
        ("high.rs", "fn f(machine: &mut Machine) {}", MACHINE),
        ("high.rs", "impl Low { fn calls_up(&self) {} }", "in another layer"),
        ("mod.rs", "mod unused;", "does not list `unused`"),
        ("layers.txt", "\ngone", "is not a module"),
    ];
    for (file, planted, expected) in cases {
        let found = violations_with(file, planted);
        assert!(found.iter().any(|violation| violation.contains(expected)), "{planted} in {file} gave {found:?}");
    }
}
