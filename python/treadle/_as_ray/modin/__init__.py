"""Modin's adapter. Its writers are not safe to run twice, and its tasks' results differ between machines."""

from typing import NoReturn

from treadle._as_ray import wheel
from treadle._as_ray.adapter import Adapter
from treadle._as_ray.modin import addresses, writers
from treadle.exceptions import UnsupportedError


def _refuse_ray_data(*_args: object, **_keywords: object) -> NoReturn:
    raise UnsupportedError(f"This needs Ray Data, but {wheel.obstacle()}. Run `pip install 'treadle[ray]'`.")


ADAPTER = Adapter(
    patches=[addresses.PATCHES, writers.PATCHES],
    # Modin imports this name whether or not it is used.
    stand_ins={"ray.data": {"from_pandas_refs": _refuse_ray_data}} if wheel.obstacle() else {},
)
