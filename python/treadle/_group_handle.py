"""The handle to a placement group, which options refer to. `util.placement_group` has the calls that return one."""

from __future__ import annotations

from treadle import _native
from treadle._ids import PlacementGroupID
from treadle._native import ObjectRef
from treadle.exceptions import GetTimeoutError


class PlacementGroup:
    """A handle to a placement group. It may be passed to any process of the job. Dropping it removes nothing."""

    def __init__(self, id: PlacementGroupID, bundle_cache: list[dict[str, float]] | None = None) -> None:
        self.id = id
        self.bundle_cache = bundle_cache

    @staticmethod
    def empty() -> PlacementGroup:
        """Returns the handle that stands for no group."""
        return PlacementGroup(PlacementGroupID.nil(), [])

    @property
    def is_empty(self) -> bool:
        return self.id.is_nil()

    def ready(self) -> ObjectRef[PlacementGroup]:
        """Returns a ref to this handle, which is ready once all the bundles are reserved."""
        return _native.put(self) if self.is_empty else _native.when_group_is_ready(self.id.hex(), self)

    def wait(self, timeout_seconds: float = 30) -> bool:
        """Returns whether the group is ready in time. Raises `TaskPlacementGroupRemoved` if it has been removed."""
        try:
            return self.is_empty or bool(
                _native.get(_native.when_group_is_ready(self.id.hex(), True), timeout=timeout_seconds)
            )
        except GetTimeoutError:
            return False

    @property
    def bundle_specs(self) -> list[dict[str, float]]:
        if self.bundle_cache is None:
            self.bundle_cache = list(_native.describe_groups(self.id.hex())[0]["bundles"].values())
        return self.bundle_cache

    @property
    def bundle_count(self) -> int:
        return len(self.bundle_specs)

    def _remove(self) -> None:
        _native.remove_group(self.id.hex())

    def _treadle_describe(self) -> object:
        """What stands for this in a named run, in each life of which it has another id."""
        return self.bundle_specs

    def __eq__(self, other: object) -> bool:
        return isinstance(other, PlacementGroup) and self.id == other.id

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return f"PlacementGroup({self.id.hex()})"
