//! The placement group of this worker's actor, or of its latest function. All of the worker's threads are in that group.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use treadle_core::protocol::resources::BundleChoice;
use treadle_core::protocol::task::{Kind, Template};

use crate::sync::lock;

static CHOICE: Mutex<Option<BundleChoice>> = Mutex::new(None);
/// This spares the lock to the tasks that are in no group.
static IS_IN_GROUP: AtomicBool = AtomicBool::new(false);

pub fn enter(template: &Template) {
    let choice = template.resources.bundle.as_deref().or(template.left_bundle.as_deref()).copied();
    if template.kind != Kind::Method && (choice.is_some() || IS_IN_GROUP.load(Ordering::Relaxed)) {
        *lock(&CHOICE) = choice;
        IS_IN_GROUP.store(choice.is_some(), Ordering::Relaxed);
    }
}

pub fn get() -> Option<BundleChoice> {
    IS_IN_GROUP.load(Ordering::Relaxed).then(|| *lock(&CHOICE))?
}
