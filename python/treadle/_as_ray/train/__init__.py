"""Ray Train's adapter. Tune is built on Train, so this is loaded for either.

| Module | What it is for |
|---|---|
| `accelerators`, `addresses` | Stand in for Ray's knowledge of devices and of the network. |
| `controllers` | Restarts a run's controller when its node fails. |
| `housekeeping` | Gives Train a folder to work in, and leaves the clearing up after a controller to the nodes. |
| `reports` | Keeps the last reports of a training run inside a trial. |
| `trial_folders` | Keeps what a trial writes in its own folder. |
"""

import re

from treadle._as_ray import core
from treadle._as_ray.adapter import Adapter
from treadle._as_ray.train import accelerators, controllers, housekeeping, reports, trial_folders

ADAPTER = Adapter(
    patches=[
        {"ray.train": core.prepare_for_library},
        controllers.PATCHES,
        housekeeping.PATCHES,
        reports.PATCHES,
        trial_folders.PATCHES,
    ],
    from_wheel=["ray.air", "ray.train", *core.WHEEL_HELPERS],
    stand_ins={
        **accelerators.STAND_INS,
        "ray._common.network_utils": f"{__name__}.addresses",
        # The real package imports Ray's extension. The submodule that Train wants does not.
        "ray._common.observability": {},
        # Workers' errors that differ only in numbers are shown once.
        "ray._private.ray_logging": {"NUMBERS": re.compile(r"0x[0-9a-f]+|[0-9]+", re.IGNORECASE)},
        # This is the type of a field that only Ray's dashboard fills in.
        "ray.dashboard.modules.job": {},
        "ray.dashboard.modules.job.pydantic_models": {"JobDetails": dict},
    },
)
