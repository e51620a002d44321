"""Runs the main job, bench/shuffle.py, unchanged in a process of its own, and checks its answer."""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from runpy import run_path
from typing import Any

from faultkit import Member
from support.processes import paused

SCRIPT = Path(__file__).parents[2] / "bench" / "shuffle.py"
MEAN_BYTES = 2048
# A job that takes this long has hung, since no fault may cost nearly this much.
HUNG_AFTER_S = 90


@dataclass(frozen=True)
class Shuffle:
    size: int
    seed: int
    form: str = "returns"
    idempotent: bool = False

    def command(self, *arguments: str) -> list[str]:
        return [
            sys.executable,
            str(SCRIPT),
            f"--size={self.size}",
            f"--seed={self.seed}",
            f"--form={self.form}",
            *arguments,
        ]

    @cached_property
    def digest(self) -> str:
        """The digest of the right answer, computed without Treadle."""
        return str(json.loads(subprocess.check_output(self.command("--runtime=none")))["digest"])

    def pieces_of(self, map_index: int) -> list[bytes]:
        script = run_path(str(SCRIPT))
        return list(script["make_pieces"](script["Job"](self.size, self.size, MEAN_BYTES, self.seed), map_index))

    @contextlib.contextmanager
    def running(self, node: Member, environment: Mapping[str, str] | None = None) -> Iterator["Run"]:
        command = self.command("--defer-check", f"--address={node.address}")
        environment = {**(environment or os.environ), "TREADLE_IDEMPOTENT": str(int(self.idempotent))}
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
            try:
                yield Run(self, process)
            finally:
                process.kill()

    def run(self, node: Member, environment: Mapping[str, str] | None = None) -> float:
        with self.running(node, environment) as run:
            return run.finish()

    @contextlib.contextmanager
    def as_load(self, node: Member) -> Iterator[None]:
        """Runs the job over and over during the `with` block, and checks every answer."""
        enough = threading.Event()

        def repeat() -> None:
            while not enough.is_set():
                self.run(node)

        with ThreadPoolExecutor(1) as pool:
            runs = pool.submit(repeat)
            try:
                yield
            finally:
                enough.set()
            runs.result()


@dataclass(frozen=True)
class Run:
    job: Shuffle
    process: "subprocess.Popen[bytes]"

    def await_first_task(self, node: Member) -> None:
        """Returns once the job has reached `node`, or has ended. The node must have no other job."""
        while not node.metrics()["jobs"] and self.process.poll() is None:
            time.sleep(0.003)

    def paused(self) -> contextlib.AbstractContextManager[None]:
        return paused(self.process)

    def finish(self) -> float:
        """Waits for the job and checks its answer. Returns the seconds that it took by the script's own clock."""
        output, _ = self.process.communicate(timeout=HUNG_AFTER_S)
        assert self.process.returncode == 0, f"{self.job} ended with status {self.process.returncode}"
        report: dict[str, Any] = json.loads(output.splitlines()[-1])
        assert report["digest"] == self.job.digest, f"{self.job} gave a wrong answer"
        return float(report["wall_s"])
