"""The `runtime_env` of a task or an actor, which is laid over the environment of the process that submits it.

As in Ray, `env_vars` are merged, and each other field replaces the inherited one. The result travels in the task's
template, and is empty if it equals the job's. A node gives each worker tasks of only one environment, so whatever a
worker submits inherits that environment.
"""

from __future__ import annotations

import os
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

from treadle import _native
from treadle._runtime_env import namesakes, submitted_env, variables
from treadle._runtime_env.job_setup import JobSetup, working_copy
from treadle._runtime_env.requirements import Requirements

if TYPE_CHECKING:
    from treadle._runtime_env.packages import PackedArchive

# The environment of the tasks that this worker runs. It is empty in a driver.
_inherited = b""
# The archives of that environment that are not the job's, by name. The tasks that this worker submits will need them.
_inherited_archives: dict[str, _native.ObjectRef[bytes]] = {}


class PackedRuntimeEnv(NamedTuple):
    """A `runtime_env` with the contents of the files that it names, so that it can be pickled and used elsewhere."""

    env_vars: dict[str, str]
    archives: list[PackedArchive]
    requirements: Requirements | None

    @staticmethod
    def of(runtime_env: Mapping[str, Any] | PackedRuntimeEnv) -> PackedRuntimeEnv:
        """Reads the files that a checked `runtime_env` names. This needs no cluster."""
        if isinstance(runtime_env, PackedRuntimeEnv):
            return runtime_env
        has_job = names_files(runtime_env) and _native.is_connected() and _native.job_setup() is not None
        archives, setups = [], [setup_of_this_process(), JobSetup.of_this_job()] if has_job else []
        if not runtime_env.keys().isdisjoint(["working_dir", "py_modules"]):
            from treadle._runtime_env import packages

            archives = packages.pack(runtime_env, setups)
        sources = [package.source for setup in setups[:1] for package in setup.code_packages if package.is_working_dir]
        requirements = Requirements.of(runtime_env, list(filter(None, [working_copy(), *sources])))
        return PackedRuntimeEnv(dict(runtime_env.get("env_vars") or {}), archives, requirements)

    def laid_over(self, setup: JobSetup, refs: dict[str, _native.ObjectRef[bytes]], *, is_for_job: bool) -> JobSetup:
        """Ships the archives, adds their refs to `refs`, and returns `setup` with this `runtime_env` on top."""
        replaced = {archive.is_working_dir for archive in self.archives}
        kept = [package for package in setup.code_packages if package.is_working_dir not in replaced]
        added = self.archives
        if replaced == {True} and not kept and str(added[0].source) != setup.submitted_folder:
            added = [*added, *submitted_env.modules_inside(setup)]
        setup = setup._replace(
            env_entries=variables.merged(setup.env_entries, self.env_vars),
            code_packages=[*kept, *(archive.ship(setup.code_packages, refs, is_for_job) for archive in added)],
            requirements=self.requirements or setup.requirements,
        )
        if not is_for_job:
            return setup
        namesakes.note_sent(added)
        return setup.with_namesakes()


def adopt(environment: bytes) -> None:
    """Call this while a task that has the environment is waiting for this worker, and so keeps its archives alive."""
    global _inherited, _inherited_archives
    _inherited, names = environment, set()
    if environment:
        job = JobSetup.of_this_job()
        names = _archive_names(job.with_environment(environment)) - _archive_names(job)
    _inherited_archives = {name: _native.ref_named(bytes.fromhex(name)) for name in names}


def _archive_names(setup: JobSetup) -> set[str]:
    return {name for package in setup.code_packages for name in (package.ref, package.original) if name is not None}


def setup_of_this_process() -> JobSetup:
    return JobSetup.of_this_job().with_environment(_inherited)


def template_keywords(runtime_env: Mapping[str, Any] | PackedRuntimeEnv | None) -> dict[str, Any]:
    """Returns the keywords of a `Template` that say which environment its worker needs."""
    job = JobSetup.of_this_job()
    setup, refs = job.with_environment(_inherited).with_namesakes(), dict(_inherited_archives)
    if runtime_env:
        packed = PackedRuntimeEnv.of(runtime_env)
        setup = packed.laid_over(setup, refs, is_for_job=False)
        if packed.requirements is not None:
            working_dir = setup.runtime_env().get("working_dir")
            requirements = packed.requirements.with_local_digest(working_dir, setup.env_vars, _has_every_node)
            setup = setup._replace(requirements=requirements)
    return {
        "environment": b"" if setup == job else setup.encode_environment(),
        "installs_packages": setup.requirements is not None,
        "archives": [refs[name] for name in _archive_names(setup) & refs.keys()],
    }


def has_code(environment: bytes) -> bool:
    """Whether a worker of this environment needs a `working_dir` or `py_modules`."""
    return bool(JobSetup.of_this_job().with_environment(environment).code_packages)


def _has_every_node() -> bool:
    """Whether the whole cluster is on this process's machine."""
    hosts = {member["host"] for member in _native.membership() if member["status"] != "dead"}
    return _native.identity()["is_beside_node"] and len(hosts) == 1


def names_files(runtime_env: Mapping[str, Any] | PackedRuntimeEnv | None) -> bool:
    """Whether what a checked `runtime_env` stands for may depend on the contents of files."""
    return isinstance(runtime_env, Mapping) and any(map(runtime_env.get, ("working_dir", "py_modules", "pip", "uv")))


def portable(options: dict[str, Any]) -> dict[str, Any]:
    """Returns a function's or a class's options in a form that a process on another machine can use."""
    if not options.get("runtime_env"):
        return options
    return options | {"runtime_env": PackedRuntimeEnv.of(options["runtime_env"])}


# A forked child may start a job of its own.
os.register_at_fork(after_in_child=lambda: adopt(b""))
