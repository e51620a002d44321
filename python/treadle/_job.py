"""What a driver tells its workers about itself."""

from __future__ import annotations

import contextlib
import json
import os
import sys
from typing import NamedTuple

from treadle import _native
from treadle.exceptions import RuntimeEnvSetupError


class Setup(NamedTuple):
    """Travels as JSON, so that a worker on the wrong Python can still read it and say so."""

    python: str
    folder: str
    module_path: list[str]
    env_vars: dict[str, str]
    namespace: str

    @staticmethod
    def of_this_process(env_vars: dict[str, str], namespace: str | None) -> Setup:
        module_path = [os.path.abspath(entry) for entry in sys.path]
        return Setup(_python_version(), os.getcwd(), module_path, env_vars, namespace or os.urandom(16).hex())

    @staticmethod
    def of_this_job() -> Setup:
        encoded = _native.job_setup()
        assert encoded is not None, "a worker learns its job before it runs any of the job's code"
        return Setup(*json.loads(encoded))

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def adopt(self) -> None:
        """Makes this process import and open what the driver would, as far as this machine has the same files."""
        if self.python != _python_version():
            raise RuntimeEnvSetupError(
                f"The driver runs Python {self.python}, but the node at {_native.identity()['address']} runs "
                f"{_python_version()}. Start the nodes and the driver with the same version."
            )
        os.environ.update(self.env_vars)
        extra = [entry for entry in self.env_vars.get("PYTHONPATH", "").split(os.pathsep) if entry]
        sys.path[:] = dict.fromkeys([*extra, *self.module_path, *sys.path])
        with contextlib.suppress(OSError):
            os.chdir(self.folder)


def _python_version() -> str:
    return f"{sys.version_info.major}.{sys.version_info.minor}"
