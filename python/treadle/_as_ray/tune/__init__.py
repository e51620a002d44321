"""Ray Tune's adapter. Tune imports Train, whose adapter does the rest."""

from collections.abc import Mapping
from types import SimpleNamespace

from treadle import remote_function
from treadle._as_ray import core
from treadle._as_ray.adapter import Adapter
from treadle._as_ray.tune import restoring
from treadle._options import groups
from treadle.util import get_current_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy


def _prepare(tune: object) -> None:
    groups.checks_of_capturable_work.append(_check_that_trial_has_room)
    core.prepare_for_library(tune)


def _check_that_trial_has_room(resources: Mapping[str, float]) -> None:
    """In a trial, Tune sets this hook. It refuses work that would wait for ever, since nothing is reserved for it."""
    if check := getattr(remote_function, "_task_launch_hook", None):
        call = SimpleNamespace(class_name=None, module_name="", function_name="remote()")
        check(call, resources, PlacementGroupSchedulingStrategy(get_current_placement_group()))


ADAPTER = Adapter(
    patches=[{"ray.tune": _prepare}, restoring.PATCHES], from_wheel=["ray.air", "ray.tune", *core.WHEEL_HELPERS]
)
