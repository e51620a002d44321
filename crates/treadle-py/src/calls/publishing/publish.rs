//! Implements `publish` and `unpublish`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use treadle_core::owner::{Answer, Owner, PinOutcome, StoredPieces};
use treadle_core::protocol::failure::{self, Loss};
use treadle_core::protocol::ids::Span;
use treadle_core::protocol::message::Catalogue;
use treadle_core::protocol::outcome::Outcome;
use treadle_core::protocol::publishing::{Label, Root, Version, VersionId};
use treadle_core::protocol::wire;

use super::gathering::{Gatherer, lost, merged};
use super::names;
use crate::calls::failure::Failure;
use crate::refs::packed::PackedRefs;
use crate::refs::{self, ObjectRef};
use crate::session::{self, Session};
use crate::values::{pack, published};
use crate::{hooks, interpreter};

/// A value that has been pickled, and the objects that it refers to.
struct Pickled<'py> {
    pickle: Bound<'py, PyBytes>,
    buffers: Vec<Bound<'py, PyAny>>,
    spans: Vec<Span>,
}

#[pyfunction]
pub fn publish(name: &str, pickle: &Bound<'_, PyAny>, ttl: Option<f64>, clock: &Bound<'_, PyAny>) -> PyResult<u64> {
    names::check(name)?;
    let (py, ttl) = (pickle.py(), ttl.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()));
    let session = &session::connect::current(py)?;
    let (pickled, singles) = refs::collect_pickled(|| interpreter::call(pickle, (), None));
    let (pickle, buffers, lists): (_, _, Vec<Bound<PackedRefs>>) = pickled?.extract()?;
    let listed = lists.iter().flat_map(|list| list.get().spans.unfold());
    let spans = merged(listed.chain(singles.iter().map(|it| it.get().object().span())));
    let (value, mut gatherer) = (Pickled { pickle, buffers, spans }, Gatherer::new(py, session)?);
    // This may take as long as the job does, so it comes before the registry hears of the version.
    let catalogue = gatherer.catalogue_of(value.spans.clone())?;

    let user = |owner: &Owner| owner.job().map(|job| job.origin.user.clone()).unwrap_or_default();
    let (id, user) = session.with(|owner| (owner.new_version_id(), user(owner)))?;
    let label = Label { name: name.to_owned(), user: user.clone() };
    let published_at = interpreter::call(clock, (), None)?.extract::<f64>()? as u64;
    names::change(py, name, |entry| entry.announce(id))?;
    let (root, catalogue) = pin(session, &mut gatherer, (id, &label, ttl), &value, catalogue).inspect_err(|_| {
        // If these fail too, the nodes clean up once this process has ended.
        _ = withdraw(py, session, id);
        _ = names::change(py, name, |entry| entry.abandon(id));
    })?;
    let (objects, bytes) = (catalogue.objects(), catalogue.bytes() + root.locations.bytes);
    let version = Version { id, number: 0, revision: 0, user, published_at, ttl, objects, bytes, root };
    // After an error here the version may yet become current, so its pins must stay.
    let [before, after] = names::change(py, name, |entry| entry.commit(&version))?;
    let Some(current) = after.current.filter(|it| it.id == id) else {
        withdraw(py, session, id)?;
        let message = "The registry has lost track of this version, and nothing was published. Publish it again.";
        return Err(hooks::error(py, "registry_error", (message, false)));
    };
    session.with(|owner| owner.confirm_version(current.clone()))?;
    session.flush();
    before.current.into_iter().try_for_each(|replaced| withdraw(py, session, replaced.id))?;
    Ok(current.number)
}

/// Stores the version's root, and has it pinned with all that its catalogue names. A result that is lost meanwhile is made again
/// under another attempt, which takes a new catalogue.
fn pin(
    session: &Arc<Session>,
    gatherer: &mut Gatherer,
    (id, label, ttl): (VersionId, &Label, Option<Duration>),
    value: &Pickled,
    mut catalogue: Catalogue,
) -> PyResult<(Root, Catalogue)> {
    let (py, mut last_root) = (value.pickle.py(), None::<(Bytes, ObjectRef)>);
    loop {
        let encoded = Bytes::from(wire::to_bytes(&catalogue));
        let root = match last_root.take() {
            Some((same, root)) if same == encoded => root,
            _ => pack::put_in_store(
                py,
                session,
                published::encode_root(&value.pickle, &value.buffers, encoded.clone())?,
            )?,
        };
        let Some(root_piece) = stored_pieces(&gatherer.catalogue_of(vec![root.object().span()])?).next() else {
            return Err(lost(py, root.object(), Loss::Unreachable));
        };
        let records = stored_pieces(&catalogue).chain([root_piece.clone()]).collect();
        match session.ask(py, |owner| owner.pin_version(id, label.clone(), ttl, records))? {
            Answer::Pinned(PinOutcome::Pinned) => {
                let (record, locations, _) = root_piece;
                return Ok((Root { record, locations, records_inside: catalogue.contents.len() as u32 }, catalogue));
            }
            Answer::Pinned(PinOutcome::Missing(object)) if object == root.object() => {}
            Answer::Pinned(PinOutcome::Missing(object)) => {
                gatherer.reader.for_each_piece(&[object.span()], drop)?;
                (catalogue, last_root) = (gatherer.catalogue_of(value.spans.clone())?, Some((encoded, root)));
            }
            Answer::Pinned(PinOutcome::NoRoom(object)) => {
                let node = session.with(|owner| owner.node().id)?;
                return Err(Failure::new(object, &failure::Failure::NoRoom { node }).into_error(py));
            }
            Answer::Pinned(PinOutcome::NodesSilent) => return Err(lost(py, root.object(), Loss::Unreachable)),
            answer => unreachable!("pinning was answered with {answer:?}"),
        }
    }
}

fn stored_pieces(catalogue: &Catalogue) -> impl Iterator<Item = StoredPieces> {
    catalogue.records.0.iter().zip(&catalogue.contents).filter_map(|((id, outcome), (indices, _))| match outcome {
        Outcome::Stored(locations) => Some((*id, locations.clone(), indices.clone())),
        _ => None,
    })
}

#[pyfunction]
pub fn unpublish(py: Python<'_>, name: &str) -> PyResult<bool> {
    let [before, _] = names::change(py, name, |entry| entry.current = None)?;
    let session = session::connect::current(py)?;
    Ok(before.current.map(|version| withdraw(py, &session, version.id)).transpose()?.is_some())
}

fn withdraw(py: Python<'_>, session: &Session, id: VersionId) -> PyResult<()> {
    session.ask(py, Owner::membership)?;
    session.with(|owner| owner.withdraw_version(id))?;
    session.flush();
    Ok(())
}
