"""With this folder on the path, `import treadle` gives Ray: in the tests, their workers and the drivers they start."""

import importlib
import sys

MODULES = (
    "",
    ".actor",
    ".cloudpickle",
    ".cluster_utils",
    ".exceptions",
    ".job_config",
    ".runtime_env",
    ".types",
    ".util",
    ".util.accelerators",
    ".util.annotations",
    ".util.multiprocessing",
    ".util.queue",
    ".util.scheduling_strategies",
)
for name in MODULES:
    sys.modules[f"treadle{name}"] = importlib.import_module(f"ray{name}")
