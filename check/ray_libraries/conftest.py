"""These tests run Ray's own libraries on Treadle, in an environment that has Ray's wheel. None uses the network.

`make test-ray-libraries` runs those marked `short`, and `make check-libraries` runs them all.
"""

import os
import shutil
import tempfile

import pytest

import treadle


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "short: is run by CI")
    os.environ["TREADLE_HOME"] = home = tempfile.mkdtemp(prefix="treadle-", dir="/tmp")
    config.add_cleanup(lambda: shutil.rmtree(home, ignore_errors=True))
    os.environ.update(RAY_USAGE_STATS_ENABLED="0", AWS_EC2_METADATA_DISABLED="true")
    for inherited in ("TREADLE_ADDRESS", "TREADLE_KEY_FILE", "TREADLE_IDEMPOTENT", "TREADLE_PATIENCE"):
        os.environ.pop(inherited, None)
    treadle.install_as_ray()
    config.pluginmanager.import_plugin("support.fixtures")
