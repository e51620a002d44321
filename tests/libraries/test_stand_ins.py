"""The modules that stand in for Ray's when its wheel is missing."""

import sys
from types import ModuleType

import pytest

from treadle._runtime_env import preloading

pytestmark = [pytest.mark.treadle_only("Ray has no stand-ins"), pytest.mark.usefixtures("job")]


@pytest.mark.parametrize("is_real", [False, True])
def test_a_zygote_is_asked_for_ray_data_only_if_the_driver_has_the_real_one(monkeypatch, is_real):
    module = ModuleType("ray.data")
    if is_real:
        module.__file__ = "ray/data/__init__.py"
    monkeypatch.setitem(sys.modules, "ray.data", module)
    monkeypatch.setattr(preloading, "_request_of", lambda _job, uses_ray_data: uses_ray_data)
    assert preloading.encode_request(1) is is_real
