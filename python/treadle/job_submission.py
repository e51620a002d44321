"""Ray's Jobs API, which the Ray operators of Airflow and Dagster call.

Each method runs the `treadle` command, so a job is the same whichever way it was submitted.
"""

from __future__ import annotations

import asyncio
import codecs
import contextlib
import enum
import json
import secrets
import shlex
import subprocess
import warnings
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass
from typing import Any

from treadle import _daemon
from treadle._options import checks
from treadle._runtime_env import submitted_env
from treadle._session.lifecycle import chosen_address
from treadle.exceptions import UnsupportedError

__all__ = ["JobDetails", "JobInfo", "JobStatus", "JobSubmissionClient", "JobType"]

_SHELL = ["sh", "-c"]
_ALL_LINES = f"--lines={2**31}"
_READ_BYTES = 1 << 16
_MOST_METADATA_BYTES = 16 << 10
# Linux takes no longer string as one argument or one variable.
_MOST_TEXT_BYTES = 127 << 10


class JobStatus(enum.StrEnum):
    """A job starts as it is submitted, so it is `PENDING` only while it waits to be started again."""

    PENDING = "PENDING"
    RUNNING = "RUNNING"
    STOPPED = "STOPPED"
    SUCCEEDED = "SUCCEEDED"
    FAILED = "FAILED"

    def is_terminal(self) -> bool:
        return self not in (JobStatus.PENDING, JobStatus.RUNNING)


class JobType(enum.StrEnum):
    """Whether a job was submitted, or is a driver that someone started."""

    SUBMISSION = "SUBMISSION"
    DRIVER = "DRIVER"


@dataclass(frozen=True)
class JobDetails:
    """What the job history says of a job. The times are in milliseconds since 1970."""

    type: JobType
    job_id: str
    submission_id: str | None
    status: JobStatus
    entrypoint: str
    message: str
    error_type: str | None
    start_time: int
    end_time: int | None
    metadata: dict[str, str]
    driver_exit_code: int | None
    # The history does not keep these. A `runtime_env` may hold secrets.
    runtime_env: None = None
    driver_info: None = None
    driver_node_id: None = None
    driver_agent_http_address: None = None


JobInfo = JobDetails


class JobSubmissionClient:
    """Submits jobs to a cluster and follows them. As in Ray, a request that fails raises `RuntimeError`.

    `address` is any node's, with or without `http://`. The default is `$TREADLE_ADDRESS`, or else a cluster on this
    machine. The cluster's key takes the place of `cookies`, `headers` and `verify`, which have no effect. On a
    machine with no node, name it in `key_file` or `$TREADLE_KEY_FILE`.
    """

    def __init__(
        self,
        address: str | None = None,
        create_cluster_if_needed: bool = False,
        cookies: Mapping[str, Any] | None = None,
        metadata: Mapping[str, str] | None = None,
        headers: Mapping[str, Any] | None = None,
        verify: str | bool | None = True,
        *,
        key_file: str | None = None,
    ) -> None:
        if create_cluster_if_needed:
            raise UnsupportedError("Treadle does not support create_cluster_if_needed. Run `treadle up` first.")
        self._metadata = dict(metadata or {})
        self._address = chosen_address(address) or "auto"
        self._options = [f"--address={self._address.rpartition('://')[2].rstrip('/')}"]
        self._options += [f"--key-file={key_file}"] if key_file else []
        try:
            self._run("status", "--brief")
        except RuntimeError as error:
            raise ConnectionError(f"{error}. Give a node's own address, and not that of a dashboard.") from None

    def get_address(self) -> str:
        return self._address

    def submit_job(
        self,
        *,
        entrypoint: str,
        job_id: str | None = None,
        runtime_env: Mapping[str, Any] | None = None,
        metadata: Mapping[str, str] | None = None,
        submission_id: str | None = None,
        entrypoint_num_cpus: float | None = None,
        entrypoint_num_gpus: float | None = None,
        entrypoint_memory: int | None = None,
        entrypoint_resources: Mapping[str, float] | None = None,
        entrypoint_label_selector: Mapping[str, str] | None = None,
        retries: int = 0,
        discard_files: bool = False,
        kill_leftovers: bool = False,
    ) -> str:
        """Has a node run the shell command `entrypoint`, and returns the job's `submission_id`.

        As with `treadle submit --id`, nothing is started if a job with that id is running or has succeeded.
        `retries`, `discard_files` and `kill_leftovers` are that command's options.
        """
        wants = (entrypoint_num_cpus, entrypoint_num_gpus, entrypoint_memory, entrypoint_resources)
        if any(wants) or entrypoint_label_selector:
            raise UnsupportedError(
                "Treadle does not support resources or labels for an entrypoint. Ask for them in the job's tasks."
            )
        checks.runtime_env("runtime_env", runtime_env or {})
        metadata = {**(metadata or {}), **self._metadata}
        if not all(isinstance(text, str) for text in (entrypoint, *metadata, *metadata.values())):
            raise TypeError("The entrypoint, and each key and value of the metadata, must be a str.")
        fields, archive = submitted_env.pack(runtime_env or {})
        _check_length("metadata", json.dumps(metadata), _MOST_METADATA_BYTES)
        _check_length("entrypoint", entrypoint, _MOST_TEXT_BYTES)
        _check_length("runtime_env", fields, _MOST_TEXT_BYTES)
        header = json.dumps({"runtime_env": fields, "metadata": metadata, "is_id_new": not (submission_id or job_id)})
        submission_id = submission_id or job_id or f"job-{secrets.token_hex(8)}"
        options = ["--no-wait", "--from-client", f"--id={submission_id}", f"--retries={retries}"]
        options += ["--discard-files"] if discard_files else []
        options += ["--kill-leftovers"] if kill_leftovers else []
        self._run("submit", *options, "--", *_SHELL, entrypoint, given=f"{header}\n".encode() + archive)
        return submission_id

    def stop_job(self, job_id: str) -> bool:
        """Stops a job, and returns whether it had not yet ended."""
        # A lost job counts as failed, but may be running behind a partition. So it is stopped all the same.
        had_ended = self.get_job_status(job_id).is_terminal()
        try:
            self._run("stop", "--", job_id)
        except RuntimeError:
            if self.get_job_status(job_id).is_terminal():
                return False
            raise
        return not had_ended

    def delete_job(self, job_id: str) -> bool:
        raise UnsupportedError(f"Treadle does not support deleting a job. To end it, call stop_job({job_id!r}).")

    def get_job_info(self, job_id: str) -> JobDetails:
        return _details_of(json.loads(self._run("jobs", "--json", "--", job_id)))

    def get_job_status(self, job_id: str) -> JobStatus:
        return self.get_job_info(job_id).status

    def list_jobs(self) -> list[JobDetails]:
        return list(map(_details_of, json.loads(self._run("jobs", "--json", "--all"))["jobs"]))

    def get_job_logs(self, job_id: str) -> str:
        """Returns the end of the job's output, of which the history keeps 64 KiB."""
        return self._run("logs", "--output", "--verbatim", _ALL_LINES, f"--job={job_id}")

    async def tail_job_logs(self, job_id: str) -> AsyncIterator[str]:
        """Yields what `get_job_logs` would return, and then the job's further output until it ends.

        If the reader has fallen so far behind that some output was missed, this raises `RuntimeError` at the end.
        It warns then if the job's first output was already gone.
        """
        command = ["logs", *self._options, "--output", "--verbatim", "--follow", _ALL_LINES, f"--job={job_id}"]
        pipe, decoder = subprocess.PIPE, codecs.getincrementaldecoder("utf-8")()
        process = await asyncio.create_subprocess_exec(
            _daemon.PROGRAM, *command, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe
        )
        assert process.stdout and process.stderr
        complaint = asyncio.ensure_future(process.stderr.read())
        try:
            unfinished = ""
            while chunk := await process.stdout.read(_READ_BYTES):
                # Dagster looks for its messages in each chunk's lines, so no line is split between two.
                lines, newline, unfinished = (unfinished + decoder.decode(chunk)).rpartition("\n")
                if newline:
                    yield lines + newline
            if await process.wait():
                raise _failure(await complaint)
            for line in (await complaint).decode(errors="replace").splitlines():
                warnings.warn(line.removeprefix("warning: "), stacklevel=2)
        finally:
            complaint.cancel()
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.stdout.read()
            await process.wait()

    def _run(self, command: str, *arguments: str, given: bytes = b"") -> str:
        done = subprocess.run([_daemon.PROGRAM, command, *self._options, *arguments], input=given, capture_output=True)
        if done.returncode:
            raise _failure(done.stderr)
        return done.stdout.decode()


def _failure(complaint: bytes) -> RuntimeError:
    return RuntimeError(complaint.decode(errors="replace").removeprefix("error: ").strip())


def _check_length(name: str, text: str, most_bytes: int) -> None:
    if len(text.encode()) > most_bytes:
        raise ValueError(f"The {name} may take at most {most_bytes >> 10} KiB. Put the rest in the job's working_dir.")


def _details_of(job: Mapping[str, Any]) -> JobDetails:
    outcome, command = job["outcome"], job["command"] or []
    if outcome != "lost":
        status = JobStatus(outcome.upper())
    elif job["retries_left"]:
        status = JobStatus.PENDING
    else:
        status = JobStatus.FAILED
    ending = f", with exit status {job['exit_status']}" if job["exit_status"] else ""
    return JobDetails(
        type=JobType.SUBMISSION if job["is_submitted"] else JobType.DRIVER,
        job_id=job["job_id"],
        submission_id=job["submission_id"] or (job["job_id"] if job["is_submitted"] else None),
        status=status,
        entrypoint=command[-1] if command[:-1] == _SHELL else shlex.join(command),
        message=f"The job is listed as {outcome}{ending}.\n{job['traceback'] or ''}".strip(),
        error_type=job["exception"] and job["exception"].partition(":")[0],
        start_time=job["started"] * 1000,
        end_time=job["last_seen"] * 1000 if status.is_terminal() else None,
        metadata=job["metadata"],
        driver_exit_code=job["exit_status"],
    )
