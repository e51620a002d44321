//! Creates, awaits, describes and removes placement groups. Python knows a group by its id in hex.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use treadle_core::owner::{Answer, Owner};
use treadle_core::protocol::failure::{Loss, lost};
use treadle_core::protocol::groups::{Bundle, GroupQuestion, GroupShape, GroupStrategy, GroupView};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::timing::KILLED_CALLS_LIMIT;

use super::failure::Failure;
use crate::clock;
use crate::convert::{Alternatives, amounts, label_selector, parse_group_id, parse_node_id, resources};
use crate::refs::ObjectRef;
use crate::session;
use crate::session::waiting::SlotPolicy;
use crate::timing::CHECK_HOOKS_EVERY;
use crate::values::encode::Encoded;
use crate::values::pack;
use crate::worker::current_group;

const STRATEGIES: [(&str, GroupStrategy); 4] = [
    ("PACK", GroupStrategy::Pack),
    ("SPREAD", GroupStrategy::Spread),
    ("STRICT_PACK", GroupStrategy::StrictPack),
    ("STRICT_SPREAD", GroupStrategy::StrictSpread),
];

#[pyfunction]
pub fn create_group(
    py: Python<'_>,
    bundles: Vec<(BTreeMap<String, f64>, Alternatives)>,
    strategy: &str,
    name: String,
    preferred_node: Option<&str>,
    domain_label: Option<String>,
) -> PyResult<String> {
    let Some(&(_, strategy)) = STRATEGIES.iter().find(|(name, _)| *name == strategy) else {
        let names = STRATEGIES.map(|(name, _)| name).join(", ");
        return Err(PyValueError::new_err(format!("Invalid placement group strategy {strategy}. Use one of {names}.")));
    };
    let bundle =
        |(amounts, selector)| Bundle { resources: resources(&amounts), label_selector: label_selector(selector) };
    let preferred_node = preferred_node.map(parse_node_id).transpose()?;
    let shape =
        GroupShape { bundles: bundles.into_iter().map(bundle).collect(), strategy, preferred_node, domain_label };
    let session = session::connect::current_with_job(py)?;
    let group = session.with(|owner| owner.create_group(shape, name))?;
    session.note_new_record();
    session.flush_later();
    Ok(group.to_string())
}

/// `value` must have no refs inside.
#[pyfunction]
pub fn when_group_is_ready(py: Python<'_>, group: &str, value: &Bound<'_, PyAny>) -> PyResult<ObjectRef> {
    let (group, session) = (parse_group_id(group)?, session::connect::current_with_job(py)?);
    let ready = pack::when_group_is_ready(py, &session, group, Encoded::with_hints(value, &session)?);
    session.flush_later();
    ready
}

#[pyfunction]
#[pyo3(signature = (group = None))]
pub fn describe_groups<'py>(py: Python<'py>, group: Option<&str>) -> PyResult<Vec<Bound<'py, PyDict>>> {
    ask(py, group.map(parse_group_id).transpose()?.map_or(GroupQuestion::List, GroupQuestion::Describe))
}

#[pyfunction]
#[pyo3(signature = (name, claimant = None))]
pub fn find_group<'py>(py: Python<'py>, name: String, claimant: Option<&str>) -> PyResult<Option<Bound<'py, PyDict>>> {
    Ok(ask(py, GroupQuestion::Name { name, claimant: claimant.map(parse_group_id).transpose()? })?.pop())
}

#[pyfunction]
pub fn remove_group(py: Python<'_>, group: &str, handles: Vec<Bound<'_, ObjectRef>>) -> PyResult<()> {
    let (group, session) = (parse_group_id(group)?, session::connect::current_with_job(py)?);
    // An actor whose last handle has just been dropped ends for that reason, and so owes its hook.
    session.apply_drops()?;
    // A weak handle does not count, and nor does one of an earlier session.
    let handles = handles.into_iter().filter_map(|it| Some(it.borrow().locate().ok()?.0));
    let held = Vec::from_iter(handles.filter(|it| *it == it.record.object(0)).map(|it| it.record));
    session.with(|owner| owner.announce_removal(group, &held))?;
    await_hooks_in(py, &session, group)?;
    ask(py, GroupQuestion::Remove(group)).map(drop)
}

/// Only an actor's creator gives it its turn, and the driver knows the creators. A turn waits for the actor's calls, so this waits no
/// longer than a removal would for those.
fn await_hooks_in(py: Python<'_>, session: &session::Session, group: RecordId) -> PyResult<()> {
    let deadline = clock::now() + KILLED_CALLS_LIMIT;
    let (own, driver) = session.with(|owner| (owner.id(), owner.job().map_or(owner.id(), |job| job.id.driver)))?;
    let mut creators = BTreeSet::from([own, driver]);
    session.flush();
    while clock::now() < deadline {
        let mut must_ask_again = false;
        for creator in creators.clone() {
            let ask = |owner: &mut Owner| owner.advance_hooks_in(creator, group);
            if let Some(Answer::HooksInGroup(are_due, others)) =
                session.ask_until(py, deadline, ask, |_| SlotPolicy::Keep)?
            {
                must_ask_again |= are_due || others.iter().any(|it| !creators.contains(it));
                creators.extend(others);
            }
        }
        if !must_ask_again {
            break;
        }
        session.flush();
        py.detach(|| thread::sleep(CHECK_HOOKS_EVERY));
        py.check_signals()?;
    }
    Ok(())
}

#[pyfunction(name = "current_group")]
pub fn id_of_current_group() -> Option<(String, bool)> {
    current_group::get().map(|choice| (choice.group.to_string(), choice.captures_children))
}

fn ask(py: Python<'_>, question: GroupQuestion) -> PyResult<Vec<Bound<'_, PyDict>>> {
    let session = session::connect::current_with_job(py)?;
    let answer = session.ask(py, |owner| owner.ask_about_groups(question.clone()))?;
    session.flush_later();
    let group =
        if let GroupQuestion::Describe(group) | GroupQuestion::Remove(group) = question { Some(group) } else { None };
    match (answer, group) {
        (Answer::Groups(views), _) => views.iter().map(|view| describe(py, view)).collect(),
        (Answer::Unanswered(Loss::OwnerDied), Some(group)) => Ok(vec![describe(py, &GroupView::forgotten(group))?]),
        (Answer::Unanswered(cause), _) => {
            let driver = session.with(|owner| owner.job().map_or(owner.id(), |job| job.id.driver))?;
            let object = group.unwrap_or(RecordId { owner: driver, serial: 0, item: 0 }).object(0);
            Err(Failure::new(object, &lost(object, cause)).into_error(py))
        }
        (answer, _) => unreachable!("groups were described as {answer:?}"),
    }
}

fn describe<'py>(py: Python<'py>, view: &GroupView) -> PyResult<Bound<'py, PyDict>> {
    let bundles = view.shape.bundles.iter().map(|bundle| amounts(&bundle.resources));
    let nodes = view.nodes.iter().map(|node| node.map(|node| node.to_string()).unwrap_or_default());
    let entry = PyDict::new(py);
    entry.set_item("placement_group_id", view.id.to_string())?;
    entry.set_item("name", &view.name)?;
    entry.set_item("bundles", BTreeMap::from_iter(bundles.enumerate()))?;
    entry.set_item("bundles_to_node_id", BTreeMap::from_iter(nodes.enumerate()))?;
    entry.set_item("strategy", STRATEGIES.iter().find(|(_, it)| *it == view.shape.strategy).map(|(name, _)| name))?;
    entry.set_item("state", format!("{:?}", view.state).to_uppercase())?;
    Ok(entry)
}
