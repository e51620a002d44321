"""With this folder on the path, `import treadle` gives Ray: in the tests, their workers and the drivers they start."""

import importlib
import sys

for name in ("", ".actor", ".cluster_utils", ".exceptions", ".job_config", ".util", ".util.scheduling_strategies"):
    sys.modules[f"treadle{name}"] = importlib.import_module(f"ray{name}")
