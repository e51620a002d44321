//! Submits tasks, actors and method calls.
//!
//! A template holds everything that calls with the same function and options share. It is prepared once, so that each
//! call has only its arguments to encode.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{mem, slice};

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::gc::{PyTraverseError, PyVisit};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList, PyTuple};
use treadle_core::owner::{Call, LONG_ARGUMENT_BYTES, Status, Submission, Target, Verdict};
use treadle_core::protocol::ids::{FunctionId, RecordId};
use treadle_core::protocol::piece;
use treadle_core::protocol::resources::BundleChoice;
use treadle_core::protocol::task::{self, Kind, Returns, Strategy};

use super::actors;
use super::stream::Stream;
use crate::convert::{self, parse_node_id};
use crate::current_folder;
use crate::hooks::Problem;
use crate::own_code;
use crate::refs::{ObjectRef, lazy};
use crate::session::{self, Session};
use crate::sync::lock;
use crate::values::arguments::Arguments;
use crate::values::encode::Encoded;
use crate::values::pack;
use crate::worker::current_group;
use crate::worker::task::{ancestry, running};
use crate::{hooks, interpreter};

/// A pickled function or class, with the refs that it has captured.
#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Function {
    code: bytes::Bytes,
    captured: Vec<Py<ObjectRef>>,
    /// All templates of this function share one value, because nodes keep the code for as long as that value lives. The
    /// first template to submit a task sets its id.
    shared: OnceLock<Arc<task::Function>>,
    stored: Mutex<Option<Arc<StoredFunction>>>,
}

/// A function whose code has been put, so that finished tasks do not keep the code in this process's memory.
#[derive(Debug)]
struct StoredFunction {
    code: Py<ObjectRef>,
    /// It has only the ref to the code, and an id that no other function has.
    stand_in: Arc<task::Function>,
}

impl Function {
    /// Returns `None` if the code is to travel with its tasks, as it does unless the lineage is large.
    fn stored(&self, py: Python<'_>, session: &Session) -> PyResult<Option<Arc<StoredFunction>>> {
        if self.code.len() <= LONG_ARGUMENT_BYTES || self.shared.get().is_some() {
            return Ok(None);
        }
        let stored = lock(&self.stored).clone();
        if let Some(stored) = stored
            && let Ok(object) = stored.code.get().id()
            && !matches!(session.with(|owner| owner.status_of(object))?, Status::Failed(_))
        {
            return Ok(Some(stored));
        }
        if !session.with(|owner| owner.prefers_stored_arguments())? {
            return Ok(None);
        }
        let code = pack::put_for_lineage(py, session, Encoded::with_hints(&PyBytes::new(py, &self.code), session)?)?;
        let (name, code) = (code.object().to_string(), Bound::new(py, code)?);
        let stand_in = pack::pieces(py, &[Encoded::with_hints(&code, session)?])?;
        let halves = [name.as_bytes(), &self.code].map(|bytes| piece::block_sum(bytes).to_le_bytes());
        let id = FunctionId(halves.concat().try_into().expect("an id has two halves"));
        let stand_in = Arc::new(task::Function { id, code: stand_in.into() });
        let stored = Arc::new(StoredFunction { code: code.unbind(), stand_in });
        let _dropped_once_unlocked = lock(&self.stored).replace(Arc::clone(&stored));
        Ok(Some(stored))
    }
}

#[pymethods]
impl Function {
    #[new]
    fn new(target: &Bound<'_, PyAny>, dumps: &Bound<'_, PyAny>) -> PyResult<Self> {
        let encoded = Encoded::function(target, dumps)?;
        let code = pack::pieces(target.py(), slice::from_ref(&encoded))?;
        Ok(Self { code, captured: encoded.nested.refs, shared: Default::default(), stored: Default::default() })
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        self.captured.iter().try_for_each(|reference| visit.call(reference))
    }

    #[getter]
    fn captured<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyList>> {
        PyList::new(py, &self.captured)
    }

    #[getter]
    fn digest<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &piece::block_sum(&self.code).to_le_bytes())
    }
}

/// The part of a template that does not depend on which actor it is bound to.
#[derive(Debug)]
struct Prepared {
    template: Arc<task::Template>,
    function: Option<Py<Function>>,
    /// The archives that the environment names. Each task keeps them alive, as it does what its function has captured.
    archives: Vec<Py<ObjectRef>>,
    returns_nothing: bool,
    /// In the driver of a named run, a hash of a class or a plain function with its options, or why its tasks always run.
    fingerprint: Option<Result<[u8; 16], Verdict>>,
    is_marked: bool,
    /// The user has not said where the task runs, so it follows a parent whose placement group captures its children.
    may_be_captured: bool,
    check: Option<Py<PyAny>>,
    /// The number of positional arguments that `check` last accepted.
    accepted: AtomicUsize,
    /// Returns the function's id and its pickle, which are new if the driver has reloaded a module.
    pickled: Option<Py<PyAny>>,
    last_used: Mutex<Option<(Surroundings, Current)>>,
    last_variant: Mutex<Option<Arc<task::Template>>>,
}

/// What a task takes from its submitter's process. A method takes no folder.
#[derive(Debug)]
struct Surroundings {
    folder: Option<PathBuf>,
    code_changes: u64,
}

/// What is submitted in certain surroundings.
#[derive(Debug)]
struct Current {
    template: Arc<task::Template>,
    function: Option<Py<Function>>,
    /// The stored members of the classes that have changed.
    members: Vec<Py<ObjectRef>>,
    /// Whether any code or member has been replaced, so that no description of the call says what it runs.
    has_replaced_code: bool,
}

impl Current {
    fn clone_ref(&self, py: Python<'_>) -> Self {
        let function = self.function.as_ref().map(|it| it.clone_ref(py));
        let members = self.members.iter().map(|it| it.clone_ref(py)).collect();
        Self { template: Arc::clone(&self.template), function, members, has_replaced_code: self.has_replaced_code }
    }
}

impl Prepared {
    fn has_fingerprint(&self) -> bool {
        matches!(self.fingerprint, Some(Ok(_)))
    }

    /// Consecutive calls of the same shape share one template.
    fn shared_variant(&self, template: Arc<task::Template>) -> Arc<task::Template> {
        let mut last = lock(&self.last_variant);
        last.take_if(|last| *last != template);
        Arc::clone(last.get_or_insert(template))
    }

    /// A task runs the code that its submitter has in its modules. A task or an actor also starts in the folder that its
    /// submitter is in, unless that has been removed.
    fn current(&self, py: Python<'_>) -> PyResult<Current> {
        let code_changes = own_code::changes(py);
        if let Some((last, current)) = &*lock(&self.last_used)
            && last.code_changes == code_changes
            && last.folder.as_deref().is_none_or(current_folder::is)
        {
            return Ok(current.clone_ref(py));
        }
        let mut template = task::Template::clone(&self.template);
        let folder = (template.kind != Kind::Method).then(current_folder::get);
        let settings = folder.is_some().then(|| &template.environment.settings[..]);
        let (settings, modules, members, has_replaced_code): (Vec<u8>, Vec<u8>, _, bool) =
            hooks::call(py, "describe_code", (settings,))?.extract()?;
        (template.environment.settings, template.environment.modules) = (settings.into(), modules.into());
        if let Some(folder) = &folder {
            template.folder = hooks::call(py, "describe_folder", (folder.as_os_str(),))?.extract::<Vec<u8>>()?.into();
        }
        let mut function = self.function.as_ref().map(|it| it.clone_ref(py));
        if let Some(pickled) = self.pickled.as_ref().filter(|_| has_replaced_code) {
            (template.function.0, function) = interpreter::call(pickled.bind(py), (), None)?.extract()?;
        }
        let template = if template == *self.template { Arc::clone(&self.template) } else { Arc::new(template) };
        let current = Current { template, function, members, has_replaced_code };
        // In a worker, a removed folder stands for that of whichever task is running.
        let is_lasting = folder.as_ref().is_none_or(|it| !it.as_os_str().is_empty());
        let used = is_lasting.then(|| (Surroundings { folder, code_changes }, current.clone_ref(py)));
        let _dropped_once_unlocked = mem::replace(&mut *lock(&self.last_used), used);
        Ok(current)
    }
}

#[pyclass(frozen, module = "treadle._native")]
#[derive(Debug)]
pub struct Template {
    prepared: Arc<Prepared>,
    actor: Option<Py<ObjectRef>>,
    max_pending_calls: Option<usize>,
}

#[pymethods]
impl Template {
    #[new]
    #[pyo3(signature = (
        kind, function_id, name, *, function = None, num_returns = 1, resources = None, spread = false, node_id = None,
        soft = false, retries = 0, idempotent = Some(false), max_calls = 0, timeout = None, second_copy = true, may_be_passed = false,
        concurrency = 1,
        concurrency_group = 0, details = b"".as_slice(), preload = b"".as_slice(), environment = b"".as_slice(),
        installs_packages = false, archives = Vec::new(),
        label_selector = Vec::new(), check = None, collects_items = false, resume = None,
        bundle = None, may_be_captured = false, pickled = None,
    ))]
    #[expect(clippy::too_many_arguments, reason = "they are Python's keyword arguments")]
    fn new(
        py: Python<'_>,
        kind: &str,
        function_id: [u8; 16],
        name: String,
        function: Option<Py<Function>>,
        num_returns: Option<u32>,
        resources: Option<BTreeMap<String, f64>>,
        spread: bool,
        node_id: Option<&str>,
        soft: bool,
        retries: i64,
        idempotent: Option<bool>,
        max_calls: u32,
        timeout: Option<f64>,
        second_copy: bool,
        may_be_passed: bool,
        concurrency: u64,
        concurrency_group: u16,
        details: &[u8],
        preload: &[u8],
        environment: &[u8],
        installs_packages: bool,
        archives: Vec<Py<ObjectRef>>,
        label_selector: convert::Alternatives,
        check: Option<Py<PyAny>>,
        collects_items: bool,
        resume: Option<(Option<[u8; 16]>, Option<bool>)>,
        bundle: Option<(String, Option<u32>, bool)>,
        may_be_captured: bool,
        pickled: Option<Py<PyAny>>,
    ) -> PyResult<Self> {
        let kind = match (kind, &function) {
            ("function", Some(_)) => Kind::Function,
            ("actor", Some(_)) => Kind::Actor,
            ("method", None) => Kind::Method,
            _ => return Err(PyValueError::new_err("A template is of a method, or has a function or class to call.")),
        };
        let strategy = match node_id {
            Some(node) => Strategy::OnNode { node: parse_node_id(node)?, soft },
            None if spread => Strategy::Spread,
            None => Strategy::Default,
        };
        let is_idempotent = match idempotent {
            Some(is_idempotent) => is_idempotent,
            None => {
                session::connect::current(py)?.with(|owner| owner.job().is_some_and(|job| job.origin.is_idempotent))?
            }
        };
        let fingerprint = resume.filter(|_| num_returns.is_some() && !collects_items).map(|resume| match resume {
            (_, Some(false)) => Err(Verdict::Declined),
            (fingerprint, _) => fingerprint.ok_or(Verdict::Indescribable),
        });
        let mut resources = convert::resources(&resources.unwrap_or_default());
        if let Some((group, index, captures_children)) = bundle {
            resources.bundle =
                Some(BundleChoice { group: convert::parse_group_id(&group)?, index, captures_children }.into());
        }
        let template = Arc::new(task::Template {
            kind,
            function: FunctionId(function_id),
            name,
            returns: match num_returns {
                _ if collects_items => Returns::Dynamic,
                Some(count) => Returns::Fixed(count.max(1)),
                None => Returns::Stream,
            },
            resources,
            strategy,
            label_selector: convert::label_selector(label_selector),
            retries: retries.try_into().unwrap_or(u32::MAX),
            is_idempotent,
            max_calls,
            timeout: timeout.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()),
            second_copy,
            may_be_passed,
            concurrency,
            replaces: None,
            serves_rerun: None,
            refused_nodes: Default::default(),
            suspect_parent: None,
            left_bundle: None,
            tenure: None,
            streams_inputs_from: None,
            concurrency_group,
            details: details.to_vec().into(),
            folder: Default::default(),
            preload: preload.to_vec().into(),
            environment: task::Environment {
                settings: environment.to_vec().into(),
                installs_packages,
                modules: Default::default(),
            },
        });
        let (returns_nothing, accepted) = (num_returns == Some(0), AtomicUsize::new(usize::MAX));
        Ok(Self {
            prepared: Arc::new(Prepared {
                template,
                function,
                archives,
                returns_nothing,
                fingerprint,
                is_marked: matches!(resume, Some((_, Some(true)))),
                may_be_captured,
                check,
                accepted,
                pickled,
                last_used: Mutex::default(),
                last_variant: Mutex::default(),
            }),
            actor: None,
            max_pending_calls: None,
        })
    }

    #[pyo3(signature = (actor, max_pending_calls = None))]
    fn bind(&self, actor: Py<ObjectRef>, max_pending_calls: Option<usize>) -> Self {
        Self { prepared: Arc::clone(&self.prepared), actor: Some(actor), max_pending_calls }
    }

    /// Lets a worker see which refs a cached function holds. Only the templates of methods share what is prepared.
    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.actor)?;
        if Arc::strong_count(&self.prepared) > 1 {
            return Ok(());
        }
        visit.call(&self.prepared.function)?;
        visit.call(&self.prepared.pickled)?;
        let last_used = self.prepared.last_used.try_lock();
        visit.call(last_used.as_ref().ok().and_then(|it| it.as_ref()?.1.function.as_ref()))
    }

    #[pyo3(signature = (*args, **kwargs))]
    fn __call__(&self, args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<Py<PyAny>> {
        let py = args.py();
        let (session, task) = self.submit(args, kwargs)?;
        match self.prepared.template.returns {
            Returns::Fixed(1) if self.prepared.returns_nothing => {
                session.drop_queue.release(task.span(0..1));
                Ok(py.None())
            }
            Returns::Fixed(1) | Returns::Dynamic => ObjectRef::adopt(&session, task.object(0)).into_py_any(py),
            Returns::Fixed(count) => Ok(lazy::of_returns(py, &session, task, count)?.unbind()),
            Returns::Stream => Stream::adopt(py, &session, task)?.into_py_any(py),
        }
    }

    fn call_lazily(&self, args: &Bound<'_, PyTuple>, kwargs: &Bound<'_, PyDict>) -> PyResult<lazy::LazyRefs> {
        let Returns::Fixed(count) = self.prepared.template.returns else {
            return Err(PyTypeError::new_err("This call needs a fixed number of returns."));
        };
        self.submit(args, Some(kwargs)).map(|(session, task)| lazy::LazyRefs::adopt(&session, task, count))
    }

    #[pyo3(signature = (args, kwargs, name = None, description = b"".as_slice(), get_if_exists = false))]
    fn create_actor<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        kwargs: &Bound<'py, PyDict>,
        name: Option<String>,
        description: &[u8],
        get_if_exists: bool,
    ) -> PyResult<(ObjectRef, Option<Bound<'py, PyBytes>>)> {
        let py = args.py();
        self.check(args, Some(kwargs))?;
        let session = self.session(py)?;
        let mut arguments = Arguments::encode(&session, args, Some(kwargs), self.prepared.has_fingerprint())?;
        let constructor = self.submission(py, &session, &mut arguments, name.is_some())?;
        actors::create(py, &session, constructor, name, description, get_if_exists)
    }
}

impl Template {
    #[inline]
    fn submit(
        &self,
        args: &Bound<'_, PyTuple>,
        kwargs: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<(Arc<Session>, RecordId)> {
        let py = args.py();
        self.check(args, kwargs)?;
        let session = self.session(py)?;
        // `arguments` keeps the refs that the task needs alive until the task has been submitted.
        let mut arguments = Arguments::encode(&session, args, kwargs, self.prepared.has_fingerprint())?;
        let submission = self.submission(py, &session, &mut arguments, false)?;
        let task = session.submit(py, submission, || self.check_pending_calls(&session))?;
        Ok((session, task))
    }

    fn session(&self, py: Python<'_>) -> PyResult<Arc<Session>> {
        match &self.actor {
            Some(actor) => Ok(actor.get().locate()?.1),
            None => session::connect::current_with_job(py),
        }
    }

    fn check_pending_calls(&self, session: &Session) -> PyResult<()> {
        let Some((actor, limit)) = self.actor.as_ref().zip(self.max_pending_calls) else { return Ok(()) };
        if session.with(|owner| owner.unfinished_calls(actor.get().object().record))? < limit {
            return Ok(());
        }
        Err(Problem::PendingCalls.error(format_args!(
            "{}() was refused, because this process already has {limit} unfinished calls to the actor, which is its \
             max_pending_calls. Wait for one of them, and then call again.",
            self.prepared.template.name
        )))
    }

    /// Raises if the arguments do not fit the signature. Python is asked only about calls whose shape may be new.
    fn check(&self, args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<()> {
        let Prepared { check: Some(check), accepted, .. } = &*self.prepared else { return Ok(()) };
        let py = args.py();
        if let Some(kwargs) = kwargs.filter(|kwargs| !kwargs.is_empty()) {
            interpreter::call(check.bind(py), (args, kwargs), None)?;
        } else if accepted.load(Ordering::Relaxed) != args.len() {
            interpreter::call(check.bind(py), (args, PyDict::new(py)), None)?;
            accepted.store(args.len(), Ordering::Relaxed);
        }
        Ok(())
    }

    fn submission(
        &self,
        py: Python<'_>,
        session: &Session,
        arguments: &mut Arguments,
        is_named: bool,
    ) -> PyResult<Submission> {
        let Current { mut template, function, members, has_replaced_code } = self.prepared.current(py)?;
        let mut nested = arguments.nested();
        let call = self.prepared.fingerprint.zip(function.as_ref()).map(|(fingerprint, function)| {
            Box::new(Call {
                fingerprint: fingerprint.and_then(|it| {
                    arguments
                        .fingerprint(it, &template.folder)
                        .filter(|_| !has_replaced_code)
                        .ok_or(Verdict::Indescribable)
                }),
                is_marked: self.prepared.is_marked,
                nested_inputs: nested.len() + function.get().captured.len(),
            })
        });
        for member in members {
            let member = ObjectRef::acquire(session, member.get().id()?)?;
            nested.push(member.object().span());
            arguments.keep_alive(member);
        }
        let target = match (&function, &self.actor) {
            (Some(function), _) => {
                let Function { code, captured, shared, .. } = function.get();
                for reference in captured.iter().chain(&self.prepared.archives) {
                    nested.push(reference.get().id()?.span());
                }
                let may_be_kept = template.kind == Kind::Function && template.retries > 0;
                if let Some(stored) = may_be_kept.then(|| function.get().stored(py, session)).transpose()?.flatten() {
                    // Another thread may put the code again, and drop the function's own ref to it.
                    let code = ObjectRef::acquire(session, stored.code.get().id()?)?;
                    nested.push(code.object().span());
                    arguments.keep_alive(code);
                    Arc::make_mut(&mut template).function = stored.stand_in.id;
                    Target::Function(Arc::clone(&stored.stand_in))
                } else {
                    let share = || Arc::new(task::Function { id: template.function, code: code.clone().into() });
                    Target::Function(Arc::clone(shared.get_or_init(share)))
                }
            }
            (None, Some(actor)) => Target::Actor(actor.get().id()?.record),
            (None, None) => return Err(PyTypeError::new_err("Bind a method's template to an actor, and call that.")),
        };
        let captor = current_group::get().filter(|it| it.captures_children && self.prepared.may_be_captured);
        if arguments.streams_inputs_from.is_some() || captor.is_some() {
            let variant = Arc::make_mut(&mut template);
            variant.streams_inputs_from = arguments.streams_inputs_from;
            if let Some(captor) = captor {
                variant.resources.bundle = Some(BundleChoice { index: None, ..captor }.into());
            }
            template = self.prepared.shared_variant(template);
        }
        let parent = if session.is_worker { running::submitting_task(py)? } else { None };
        if session.is_worker
            && !is_named
            && let Some(ancestry) = ancestry::of_child(py)?
        {
            arguments.set_ancestry(ancestry);
            if template.kind == Kind::Actor || template.needs_tenure() {
                Arc::make_mut(&mut template).tenure = Some(ancestry::tenure_of_child(py)?.into());
            }
        }
        let (inputs, put_bytes, arguments) =
            (mem::take(&mut arguments.inputs), arguments.put_bytes, arguments.to_bytes(py)?);
        Ok(Submission { template, target, arguments, inputs, put_bytes, nested, parent, call })
    }
}
