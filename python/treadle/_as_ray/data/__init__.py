"""Ray Data's adapter.

| Module | What it is for |
|---|---|
| `retries` | Makes a task's second attempt yield the same bytes as its first. |
| `scheduling` | Tells Data's scheduling loop of freed blocks and of finished tasks. |
"""

from treadle._as_ray import core
from treadle._as_ray.adapter import Adapter
from treadle._as_ray.data import retries, scheduling

ADAPTER = Adapter(
    patches=[{"ray.data": core.prepare_for_library}, retries.PATCHES, scheduling.PATCHES],
    from_wheel=["ray.air", "ray.data", *core.WHEEL_HELPERS],
)
