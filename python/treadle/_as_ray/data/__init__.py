"""Ray Data's adapter.

| Module | What it is for |
|---|---|
| `retries` | Makes a task's second attempt yield the same bytes as its first. |
| `scheduling` | Tells Data's scheduling loop of freed blocks and of finished tasks. |
"""

import treadle
from treadle._as_ray import core
from treadle._as_ray.adapter import Adapter
from treadle._as_ray.data import retries, scheduling

# Data imports these names, and asks whether it runs in a placement group. No task does, since Treadle has none.
vars(treadle.util).setdefault("get_current_placement_group", lambda: None)
vars(treadle.util.scheduling_strategies).setdefault("SchedulingStrategyT", object)
_NO_GROUPS = {
    "PlacementGroup": treadle.util.scheduling_strategies.PlacementGroupSchedulingStrategy,
    "remove_placement_group": treadle.util.placement_group,
}
_KEEP_REFUSAL = {"ray.air": lambda _: vars(treadle.util).update(placement_group=_NO_GROUPS["remove_placement_group"])}

ADAPTER = Adapter(
    patches=[{"ray.data": core.prepare_for_library}, retries.PATCHES, scheduling.PATCHES, _KEEP_REFUSAL],
    stand_ins={"ray.util.placement_group": _NO_GROUPS},
    from_wheel=["ray.air", "ray.data", *core.WHEEL_HELPERS],
)
