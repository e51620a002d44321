"""Refuses `local://` where it would mean another machine's disk. Data reaches it by tasks on the caller's node."""

from __future__ import annotations

from typing import Any

from treadle import _native
from treadle._session import lifecycle
from treadle.exceptions import UnsupportedError


def _patch_paths(module: Any) -> None:
    is_local = module._is_local_scheme

    def is_local_and_in_reach(paths: Any) -> bool:
        if not is_local(paths):
            return False
        lifecycle.ensure_connected()
        if not _native.identity()["is_beside_node"]:
            raise UnsupportedError(
                "Treadle does not support local:// for a driver whose node is on another machine, since no task can "
                "reach its disk. Use a folder that the nodes share or an object store, or start a node on this machine."
            )
        return True

    module._is_local_scheme = is_local_and_in_reach


PATCHES = {"ray.data._internal.util": _patch_paths}
