"""The main job as a process of its own, unchanged, and the answer that it must give."""

import contextlib
import json
import signal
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

SCRIPT = Path(__file__).parents[2] / "bench" / "shuffle.py"
MEAN_BYTES = 2048
# Far beyond what any fault may cost: a job that takes this long has hung.
HUNG_AFTER_S = 90


@dataclass(frozen=True)
class Shuffle:
    size: int
    seed: int
    form: str = "returns"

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
        """Worked out with no runtime."""
        return str(json.loads(subprocess.check_output(self.command("--runtime=none")))["digest"])

    def pieces_of(self, map_index: int) -> list[bytes]:
        script = run_path(str(SCRIPT))
        return list(script["make_pieces"](script["Job"](self.size, self.size, MEAN_BYTES, self.seed), map_index))

    @contextlib.contextmanager
    def running(self, node: Member, environment: Mapping[str, str] | None = None) -> Iterator["Run"]:
        command = self.command("--defer-check", f"--address={node.address}")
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
        """Runs it over and over meanwhile. Every answer must be right."""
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
        """The node must have had no job before."""
        while not node.metrics()["jobs"] and self.process.poll() is None:
            time.sleep(0.003)

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def finish(self) -> float:
        """Checks the answer, and returns the seconds that the script's own clock gave."""
        output, _ = self.process.communicate(timeout=HUNG_AFTER_S)
        assert self.process.returncode == 0, f"{self.job} ended with status {self.process.returncode}"
        report: dict[str, Any] = json.loads(output.splitlines()[-1])
        assert report["digest"] == self.job.digest, f"{self.job} gave a wrong answer"
        return float(report["wall_s"])
